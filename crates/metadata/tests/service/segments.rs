//! Stripe grants, fences, open-zone pressure, column moves and orphan zones.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_erasure::encode_stripe;
use shinglefs_protocol::drive::{AppendBlocks, ColumnLocation, IoClass};
use shinglefs_protocol::file::{CommitWrites, FileUpdate};
use shinglefs_protocol::grant::{GrantEvent, GrantId, GrantStripe, GrantedStripe, ReportGrants};
use shinglefs_protocol::maintenance::{
    AllocateColumn, FindOrphanZones, ReplaceColumn, SealSegment,
};
use shinglefs_protocol::segment::{
    Extent, GetSegment, Lifetime, SegmentLease, SegmentState, Stream,
};
use shinglefs_protocol::trash::PurgeTrash;
use shinglefs_protocol::{AllocationId, Error, InodeId, Result, ShardId};
use tokio::time::Instant;

use crate::fixture::{Mount, SHARD_COUNT, TestCluster, wait_until};

const SHARD: ShardId = ShardId::ROOT;

async fn build_request(mount: &Mount, shard: ShardId, stream: Stream) -> GrantStripe {
    GrantStripe {
        burst: Default::default(),
        shard,
        stream,
        session: mount.sessions.wait_for_session(shard).await,
        id: GrantId(mount.cluster.environment().generate_u64()),
        length_bytes: 10,
        wait_duration: Duration::ZERO,
        lag: None,
        reservation: None,
        events: Vec::new(),
    }
}

async fn request_stripe(mount: &Mount) -> (GrantStripe, GrantedStripe) {
    let request = build_request(mount, SHARD, Stream::Staging).await;
    let stripe = mount.cluster.call_shard(&request).await.unwrap();
    (request, stripe)
}

async fn report_event(mount: &Mount, request: &GrantStripe, event: GrantEvent) {
    let report = ReportGrants {
        shard: request.shard,
        stream: request.stream,
        events: vec![(request.id, event)],
    };
    mount.cluster.call_shard(&report).await.unwrap();
}

async fn append_cell(mount: &Mount, stripe: &GrantedStripe, column: usize) -> Result<()> {
    let (location, first_block) = (stripe.layout.columns[column], stripe.address.first_block);
    let request = AppendBlocks {
        location,
        epoch: stripe.epoch,
        first_block,
        class: IoClass::Write,
    };
    let payload = encode_stripe(stripe.layout.id, first_block, 1, 1, &[]).remove(column);
    let call = mount
        .cluster
        .call_drive(location.drive, &request, payload, Duration::from_secs(5));
    call.await.map(drop)
}

async fn append_stripe(mount: &Mount, stripe: &GrantedStripe) {
    for column in 0..stripe.layout.columns.len() {
        append_cell(mount, stripe, column).await.unwrap();
    }
}

/// Commits `stripe` to a new file, and releases it.
async fn commit_stripe(mount: &Mount, request: &GrantStripe, stripe: &GrantedStripe, name: &str) {
    let update = FileUpdate {
        inode: mount.create_file(InodeId::ROOT, name).await,
        extents: vec![Extent {
            file_offset: 0,
            length_bytes: 10,
            stripe: stripe.address,
            stripe_offset: 0,
        }],
        is_append: false,
        is_exclusive: false,
        preconditions: Vec::new(),
        is_privilege_cleared: false,
        change_time: None,
        is_time_implicit: false,
        write_times: Vec::new(),
        min_size_bytes: 0,
        stored_ranges: Vec::new(),
        write_age: None,
        is_time_superseded: false,
        local_versions: Vec::new(),
        send_times: Vec::new(),
        min_write_time: None,
        modification_time: Default::default(),
    };
    let lease = SegmentLease {
        segment: stripe.layout.id,
        epoch: stripe.epoch,
        session: Some(request.session),
    };
    let commit = CommitWrites {
        shard: SHARD,
        leases: vec![lease],
        updates: vec![update],
    };
    assert!(mount.sessions.mutate(commit).await.unwrap()[0].is_ok());
    report_event(mount, request, GrantEvent::Released).await;
}

async fn write_file(mount: &Mount, name: &str) -> GrantedStripe {
    let (request, stripe) = request_stripe(mount).await;
    append_stripe(mount, &stripe).await;
    commit_stripe(mount, &request, &stripe, name).await;
    stripe
}

async fn get_state(mount: &Mount, stripe: &GrantedStripe) -> Result<SegmentState> {
    Ok(mount
        .cluster
        .call_shard(&GetSegment {
            segment: stripe.layout.id,
        })
        .await?
        .state)
}

#[tokio::test(start_paused = true)]
async fn segment_is_shared_by_mounts_then_sealed_when_idle_then_freed() {
    let cluster = TestCluster::start(1).await;
    let (mount, other_mount) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("other").await,
    );
    let empty_zone_count = cluster.sum_drive_reports(|report| report.empty_zone_count);
    let first = write_file(&mount, "first").await;
    let second = write_file(&other_mount, "second").await;
    assert_eq!(
        (&second.layout, second.address.first_block),
        (&first.layout, 1)
    );

    wait_until(async || cluster.sum_drive_reports(|report| report.open_zone_count) == 0).await;
    assert_eq!(get_state(&mount, &second).await, Ok(SegmentState::Sealed));
    for name in ["first", "second"] {
        mount
            .remove_entry(InodeId::ROOT, name, false)
            .await
            .unwrap();
    }
    cluster.replace_leader(SHARD).await;
    (mount.cluster.call_shard(&PurgeTrash { shard: SHARD }).await).unwrap();
    wait_until(async || {
        cluster.sum_drive_reports(|report| report.empty_zone_count) == empty_zone_count
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn new_leader_keeps_complete_stripes_and_fences_unwritten_ones() {
    let cluster = TestCluster::start(7).await;
    let mount = cluster.create_mount("mount").await;
    let (request, complete) = request_stripe(&mount).await;
    append_stripe(&mount, &complete).await;
    let (_, unwritten) = request_stripe(&mount).await;
    cluster.replace_leader(SHARD).await;
    wait_until(async || {
        write_file(&mount, &format!("{:?}", Instant::now()))
            .await
            .address
            == unwritten.address
    })
    .await;
    let stale_append = append_cell(&mount, &unwritten, 0).await;
    assert!(
        matches!(stale_append, Err(Error::AppendRefused { .. })),
        "{stale_append:?}"
    );
    commit_stripe(&mount, &request, &complete, "complete").await;
}

#[tokio::test(start_paused = true)]
async fn torn_stripe_seals_the_segment_once_earlier_stripes_are_committed() {
    let cluster = TestCluster::start(2).await;
    let mount = cluster.create_mount("mount").await;
    let (request, complete) = request_stripe(&mount).await;
    append_stripe(&mount, &complete).await;
    let (torn_request, torn) = request_stripe(&mount).await;
    append_cell(&mount, &torn, 1).await.unwrap();
    report_event(&mount, &torn_request, GrantEvent::Failed(None)).await;
    assert_ne!(write_file(&mount, "later").await.layout.id, torn.layout.id);
    tokio::time::sleep(Duration::from_secs(5)).await;
    commit_stripe(&mount, &request, &complete, "complete").await;
    wait_until(async || get_state(&mount, &torn).await == Ok(SegmentState::Sealed)).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_requests_get_distinct_stripes_of_shared_segments_and_duplicates_get_the_same() {
    let cluster = TestCluster::start(3).await;
    let mount = cluster.create_mount("mount").await;
    let requests = join_all((0..4).map(|_| build_request(&mount, SHARD, Stream::Staging))).await;
    let calls = requests
        .iter()
        .flat_map(|request| [request; 2])
        .map(|request| mount.cluster.call_shard(request));
    let results = join_all(calls).await;
    assert!(results.chunks(2).all(|pair| pair[0] == pair[1]));
    let stripes = results
        .into_iter()
        .map(|result| result.unwrap().address)
        .map(|address| (address.segment, address.first_block));
    assert_eq!(BTreeSet::from_iter(stripes).len(), 4);
    // Four blocks are half a cell, and each quarter gets a segment of three columns.
    assert_eq!(
        cluster.sum_drive_reports(|report| report.open_zone_count),
        6
    );
}

#[tokio::test(start_paused = true)]
async fn placement_avoids_a_silent_node_and_releases_its_partial_binds() {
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
    let request = build_request(&mount, SHARD, Stream::Packed(Lifetime::Long)).await;
    let layout = mount.cluster.call_shard(&request).await.unwrap().layout;
    assert!(
        layout
            .list_drives()
            .all(|drive| map.drives[&drive].node != *silent_node)
    );
    cluster.network.heal_partitions();
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert_eq!(
        cluster.sum_drive_reports(|report| report.open_zone_count),
        5
    );
}

#[tokio::test(start_paused = true)]
async fn open_zone_pressure_seals_segments_of_other_shards() {
    let cluster = TestCluster::start(5).await;
    let mount = cluster.create_mount("mount").await;
    let survivors = (0..4).map(Stream::Survivor);
    let streams = survivors.chain([Lifetime::Long, Lifetime::Short].map(Stream::Packed));
    let mut stripes = Vec::new();
    // Each of the 18 segments takes one of the 16 slots of every drive.
    for shard in (0..SHARD_COUNT).map(ShardId) {
        for stream in streams.clone() {
            let request = build_request(&mount, shard, stream).await;
            let wait_duration =
                wait_until(async || mount.cluster.call_shard(&request).await.is_ok()).await;
            assert!(wait_duration < Duration::from_secs(3), "{wait_duration:?}");
            stripes.push(mount.cluster.call_shard(&request).await.unwrap());
            report_event(&mount, &request, GrantEvent::Released).await;
        }
    }
    let segment = stripes[0].layout.id;
    assert_eq!(
        get_state(&mount, &stripes[0]).await,
        Err(Error::UnknownSegment { segment })
    );
    assert_eq!(
        get_state(&mount, &stripes[17]).await,
        Ok(SegmentState::Shared)
    );
}

#[tokio::test(start_paused = true)]
async fn zone_is_an_orphan_only_if_issued_and_neither_referenced_nor_pending() {
    let cluster = TestCluster::start(6).await;
    let mount = cluster.create_mount("mount").await;
    let stripe = write_file(&mount, "file").await;
    let seal = SealSegment {
        segment: stripe.layout.id,
    };
    mount.cluster.call_shard(&seal).await.unwrap();
    let (segment, source) = (stripe.layout.id, stripe.layout.columns[0]);
    let allocate = AllocateColumn {
        segment,
        column: 0,
        drive: None,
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
