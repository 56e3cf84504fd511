//! Allocation, the pool, open-zone pressure, column moves and orphan zones.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_erasure::{BlockAddress, add_outer_trailers};
use shinglefs_protocol::drive::{AppendBlocks, ColumnLocation, IoClass};
use shinglefs_protocol::file::{CommitWrites, FileUpdate};
use shinglefs_protocol::maintenance::{AllocateColumn, FindOrphanZones, ReplaceColumn};
use shinglefs_protocol::segment::{
    AcquireSegment, AcquiredSegment, Extent, GetSegment, ReleaseSegment, SegmentLease,
    SegmentState, Stream, StripeAddress,
};
use shinglefs_protocol::session::{OpenSession, RequestId, SessionRequest};
use shinglefs_protocol::{AllocationId, BLOCK_SIZE_BYTES, Error, InodeId, Result, ShardId};
use tokio::time::sleep;

use crate::fixture::{Mount, TestCluster, wait_until};

const SHARD: ShardId = ShardId::ROOT;

fn build_acquire(shard: ShardId) -> AcquireSegment {
    AcquireSegment {
        shard,
        stream: Stream::Staging,
        avoided_nodes: Vec::new(),
        filled_segments: Vec::new(),
        wait_duration: Duration::ZERO,
    }
}

fn get_lease(segment: &AcquiredSegment) -> SegmentLease {
    SegmentLease {
        segment: segment.layout.id,
        epoch: segment.epoch,
    }
}

async fn append_block(
    mount: &Mount,
    segment: &AcquiredSegment,
    location: ColumnLocation,
) -> Result<()> {
    let request = AppendBlocks {
        location,
        epoch: segment.epoch,
        first_block: segment.committed_block_count,
        class: IoClass::Write,
    };
    let column = (segment.layout.columns.iter()).position(|column| *column == location);
    let first = BlockAddress {
        segment: segment.layout.id,
        column: column.unwrap() as u8,
        block: request.first_block,
    };
    let payload = vec![add_outer_trailers(first, vec![0; BLOCK_SIZE_BYTES])];
    mount
        .cluster
        .call_drive(location.drive, &request, payload, Duration::from_secs(5))
        .await
        .map(drop)
}

/// Acquires a segment, and commits one stripe of it to a new file.
async fn write_file(mount: &Mount, name: &str) -> AcquiredSegment {
    let segment = mount.sessions.mutate(build_acquire(SHARD)).await.unwrap();
    for location in &segment.layout.columns {
        append_block(mount, &segment, *location).await.unwrap();
    }
    let stripe = StripeAddress {
        segment: segment.layout.id,
        first_block: segment.committed_block_count,
        cell_block_count: 1,
    };
    let update = FileUpdate {
        inode: mount.create_file(InodeId::ROOT, name).await,
        extents: vec![Extent {
            file_offset: 0,
            length_bytes: 10,
            stripe,
            stripe_offset: 0,
        }],
        is_append: false,
        is_exclusive: false,
        preconditions: Vec::new(),
        modification_time: Default::default(),
    };
    let request = CommitWrites {
        shard: SHARD,
        leases: vec![get_lease(&segment)],
        updates: vec![update],
    };
    assert!(mount.sessions.mutate(request).await.unwrap()[0].is_ok());
    segment
}

async fn release_segment(
    mount: &Mount,
    segment: &AcquiredSegment,
    flushed_block_count: Option<u32>,
) {
    mount
        .sessions
        .mutate(ReleaseSegment {
            lease: get_lease(segment),
            flushed_block_count,
        })
        .await
        .unwrap();
    // Placement does not offer a segment again within 100 ms.
    sleep(Duration::from_millis(200)).await;
}

async fn get_state(mount: &Mount, segment: &AcquiredSegment) -> Result<SegmentState> {
    Ok(mount
        .cluster
        .call_shard(&GetSegment {
            segment: segment.layout.id,
        })
        .await?
        .state)
}

#[tokio::test(start_paused = true)]
async fn pooled_segment_is_handed_over_then_sealed_when_idle_then_freed() {
    let cluster = TestCluster::start(1).await;
    let mount = cluster.create_mount("mount").await;
    let empty_zone_count = cluster.sum_drive_reports(|report| report.empty_zone_count);
    let first = write_file(&mount, "first").await;
    release_segment(&mount, &first, Some(1)).await;
    let second = write_file(&mount, "second").await;
    assert_eq!(
        (&second.layout, second.committed_block_count),
        (&first.layout, 1)
    );
    let stale = AcquiredSegment {
        committed_block_count: 2,
        ..first
    };
    let stale_append = append_block(&mount, &stale, stale.layout.columns[0]).await;
    assert!(matches!(stale_append, Err(Error::AppendRefused { .. })));
    release_segment(&mount, &second, Some(2)).await;

    wait_until(async || cluster.sum_drive_reports(|report| report.open_zone_count) == 0).await;
    assert_eq!(get_state(&mount, &second).await, Ok(SegmentState::Sealed));
    for name in ["first", "second"] {
        mount
            .remove_entry(InodeId::ROOT, name, false)
            .await
            .unwrap();
    }
    cluster.replace_leader(SHARD).await;
    wait_until(async || {
        cluster.sum_drive_reports(|report| report.empty_zone_count) == empty_zone_count
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn hand_over_seals_a_segment_with_an_uncommitted_block() {
    let cluster = TestCluster::start(2).await;
    let mount = cluster.create_mount("mount").await;
    let first = write_file(&mount, "first").await;
    let continued = AcquiredSegment {
        committed_block_count: 1,
        ..first.clone()
    };
    append_block(&mount, &continued, first.layout.columns[1])
        .await
        .unwrap();
    release_segment(&mount, &first, Some(1)).await;
    assert_ne!(
        write_file(&mount, "second").await.layout.id,
        first.layout.id
    );
    wait_until(async || get_state(&mount, &first).await == Ok(SegmentState::Sealed)).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_acquires_get_distinct_segments_and_duplicates_get_the_same() {
    let cluster = TestCluster::start(3).await;
    let mount = cluster.create_mount("mount").await;
    release_segment(&mount, &write_file(&mount, "file").await, Some(1)).await;
    let session = mount
        .cluster
        .call_shard(&OpenSession {
            shard: SHARD,
            mount_id: 1,
        })
        .await
        .unwrap();
    let requests = [0, 0, 1, 1, 2, 2, 3, 3].map(|sequence| SessionRequest {
        id: RequestId {
            session,
            sequence,
            completed_below: 0,
        },
        mutation: build_acquire(SHARD),
    });
    let results = join_all(
        requests
            .iter()
            .map(|request| mount.cluster.call_shard(request)),
    )
    .await;
    assert!(results.chunks(2).all(|pair| pair[0] == pair[1]));
    let segments: BTreeSet<_> = results
        .into_iter()
        .map(|result| result.unwrap().layout.id)
        .collect();
    assert_eq!(segments.len(), 4);
    assert_eq!(
        cluster.sum_drive_reports(|report| report.open_zone_count),
        4 * 3
    );
}

#[tokio::test(start_paused = true)]
async fn acquire_avoids_a_silent_node_and_releases_its_partial_binds() {
    let cluster = TestCluster::start(4).await;
    let mount = cluster.create_mount("mount").await;
    let leader_address = cluster.find_leader(SHARD).await.1;
    let map = mount.cluster.get_map();
    let (silent_node, silent) = map
        .nodes
        .iter()
        .rfind(|(_, node)| node.address != leader_address)
        .unwrap();
    cluster
        .network
        .partition_hosts(&leader_address, &silent.address);
    for result in join_all((0..6).map(|_| mount.sessions.mutate(build_acquire(SHARD)))).await {
        assert!(
            result
                .unwrap()
                .layout
                .columns
                .iter()
                .all(|column| map.drives[&column.drive].node != *silent_node)
        );
    }
    cluster.network.heal_partitions();
    wait_until(async || cluster.sum_drive_reports(|report| report.open_zone_count) == 6 * 3).await;
}

#[tokio::test(start_paused = true)]
async fn open_zone_pressure_seals_pooled_segments_and_old_leases_of_another_shard() {
    let cluster = TestCluster::start(5).await;
    let mount = cluster.create_mount("mount").await;
    let mut segments = Vec::new();
    while let Ok(segment) = mount.sessions.mutate(build_acquire(ShardId(1))).await {
        segments.push(segment);
    }
    let count_leases = async || {
        let states = join_all(segments.iter().map(|segment| get_state(&mount, segment))).await;
        states
            .iter()
            .filter(|state| matches!(state, Ok(SegmentState::Leased(_))))
            .count()
    };
    assert_eq!(count_leases().await, segments.len());
    sleep(Duration::from_secs(20)).await;
    release_segment(&mount, &segments[0], Some(0)).await;
    for _ in 0..8 {
        mount
            .sessions
            .mutate(build_acquire(ShardId(2)))
            .await
            .unwrap();
    }
    let freed = Err(Error::UnknownSegment {
        segment: segments[0].layout.id,
    });
    assert_eq!(get_state(&mount, &segments[0]).await, freed);
    assert!((segments.len() - 16..segments.len() - 4).contains(&count_leases().await));
}

#[tokio::test(start_paused = true)]
async fn zone_is_an_orphan_only_if_issued_and_neither_referenced_nor_pending() {
    let cluster = TestCluster::start(6).await;
    let mount = cluster.create_mount("mount").await;
    let acquired = write_file(&mount, "file").await;
    release_segment(&mount, &acquired, None).await;
    let (segment, source) = (acquired.layout.id, acquired.layout.columns[0]);
    let allocate = AllocateColumn {
        segment,
        column: 0,
        excluded_drives: vec![source.drive],
    };
    let [moved, abandoned] = [
        mount.cluster.call_shard(&allocate).await.unwrap(),
        mount.cluster.call_shard(&allocate).await.unwrap(),
    ];
    let unissued = ColumnLocation {
        allocation: AllocationId::new(SHARD, 1000, 1),
        ..source
    };
    let zones = [source, moved, abandoned, unissued]
        .map(|location| (segment, location))
        .to_vec();
    let find_orphans = FindOrphanZones {
        shard: SHARD,
        zones,
    };
    assert_eq!(
        mount.cluster.call_shard(&find_orphans).await,
        Ok(Vec::new())
    );

    for _ in 0..2 {
        let replace = ReplaceColumn {
            loss: Default::default(),
            segment,
            column: 0,
            source,
            destination: moved,
        };
        assert_eq!(mount.cluster.call_shard(&replace).await, Ok(true));
    }
    assert_eq!(
        mount.cluster.call_shard(&find_orphans).await,
        Ok(vec![source])
    );
    cluster.replace_leader(SHARD).await;
    let replace = ReplaceColumn {
        loss: Default::default(),
        segment,
        column: 0,
        source: moved,
        destination: abandoned,
    };
    assert_eq!(mount.cluster.call_shard(&replace).await, Ok(false));
    assert_eq!(
        mount.cluster.call_shard(&find_orphans).await,
        Ok(vec![source, abandoned])
    );
}
