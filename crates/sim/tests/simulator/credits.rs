//! An accepted write commits, a reservation holds, and the credit of all mounts stays within each limit.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::file::{FileKind, SetAttributes};
use shinglefs_protocol::{Error, FileError, GroupId, InodeId, Result};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{create_directory_on, create_path, describe_inode, read_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::DeviceGeometry;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{get_log_level, get_seed, wait_for_status};
use crate::metadata_drives::{ROOT_GROUP, list_voters};
use crate::quotas::{EXCEEDED, create_file, limit_bytes, set_limit, start_cluster, write_bytes};

const NO_SPACE: Result<()> = Err(Error::File(FileError::NoSpace));
const SECOND: Duration = Duration::from_secs(1);

fn open_new_file(cluster: &mut Cluster, client_index: usize, parent: InodeId) -> File {
    cluster.run_on_client(client_index, async move |client| {
        create_file(&client, parent, &format!("file-{client_index}")).await
    })
}

fn assert_consistent(cluster: &mut Cluster) {
    assert_eq!(
        cluster.run_on_admin(Auditor::check_filesystem).errors,
        [""; 0]
    );
    cluster.compare_replicas();
}

/// Writes records of `record_bytes` from `offset` on until one fails. Returns the end offset and the error.
async fn fill_file(file: &File, mut offset: u64, record_bytes: usize) -> (u64, Result<()>) {
    let record = vec![1; record_bytes];
    loop {
        match file.write(WritePosition::At(offset), &record).await {
            Ok(()) => offset += record_bytes as u64,
            error => return (offset, error),
        }
    }
}

#[test]
fn accepted_write_commits_after_its_quota_is_lowered() {
    let (mut cluster, [outer, _, inner]) = start_cluster(1);
    limit_bytes(&mut cluster, outer, 100_000);
    let file = open_new_file(&mut cluster, 0, inner);
    let file = cluster.run_on_client(0, async move |_| {
        file.write(WritePosition::Append, &[1; 500]).await.unwrap();
        file
    });
    assert_eq!(limit_bytes(&mut cluster, outer, 1).bytes, 0);
    cluster.run_on_client(0, async move |_| {
        assert_eq!(file.write(WritePosition::At(500), &[2]).await, EXCEEDED);
        assert_eq!(file.write(WritePosition::At(0), &[2; 100]).await, Ok(()));
        assert_eq!(file.close().await, Ok(()));
    });
    let content = cluster.run_on_client(1, async move |client| {
        read_file(&client, &create_path(inner, "file-0")).await
    });
    assert_eq!(content.unwrap(), [&[2; 100][..], &[1; 400]].concat());
}

#[test]
fn created_file_takes_writes_without_a_request() {
    let (mut cluster, [outer, _, inner]) = start_cluster(2);
    limit_bytes(&mut cluster, outer, 1 << 40);
    cluster.run_for(SECOND);
    cluster.run_on_client(0, async move |client| {
        for round in 0..3 {
            for rank in 0..8 {
                let file = create_file(&client, inner, &format!("{round}-{rank}")).await;
                assert_eq!(
                    file.try_write(WritePosition::At(0), &[1; 100_000]),
                    Some(Ok(()))
                );
                file.close().await.unwrap();
            }
            sleep(5 * SECOND).await;
        }
    });
}

#[test]
fn writers_fill_a_quota_exactly_across_shards_and_failovers() {
    const LIMIT_BYTES: u64 = 300_000;
    for seed in 0..6 {
        let (mut cluster, directories) = start_cluster(seed);
        limit_bytes(&mut cluster, directories[0], LIMIT_BYTES);
        let tasks = Vec::from_iter((0..6).map(|index| {
            cluster.spawn_on_client(index % 2, async move |client| {
                let file = create_file(&client, directories[index % 3], &index.to_string()).await;
                let mut generator = ChaCha8Rng::seed_from_u64(seed * 6 + index as u64);
                let mut offset = 0;
                while let record = vec![1; generator.random_range(1..2000)]
                    && file.write(WritePosition::At(offset), &record).await.is_ok()
                {
                    offset += record.len() as u64;
                    sleep(Duration::from_millis(generator.random_range(0..400))).await;
                }
                let (end_offset, error) = fill_file(&file, offset, 1).await;
                assert_eq!(
                    (error, file.close().await),
                    (EXCEEDED, Ok(())),
                    "seed {seed}"
                );
                end_offset
            })
        }));
        for shard in directories.map(InodeId::shard) {
            cluster.run_for(3 * SECOND);
            let leader = list_voters(&mut cluster, GroupId::Shard(shard))[0];
            cluster.start_node(leader);
        }
        let accepted_bytes: u64 = (tasks.into_iter())
            .map(|task| cluster.wait_for_task("the writer", task))
            .sum();
        let used_bytes = limit_bytes(&mut cluster, directories[0], LIMIT_BYTES).bytes;
        assert_eq!(
            [accepted_bytes, used_bytes],
            [LIMIT_BYTES; 2],
            "seed {seed}"
        );
    }
}

/// Returns the bytes and the inodes that it has added to `directory` within `duration`.
async fn fill_directory(client: Client, directory: InodeId, duration: Duration) -> (u64, u64) {
    let (file, mut counts) = (create_file(&client, directory, "file").await, (0, 1));
    let writes = async {
        while file.write(WritePosition::Append, &[1; 100]).await.is_ok() {
            counts.0 += 100;
        }
    };
    let creations = async {
        let describe = |index: u64| describe_inode(&create_path(directory, index));
        while client
            .create_node(describe(counts.1), FileKind::Regular, 0)
            .await
            .is_ok()
        {
            counts.1 += 1;
        }
    };
    let _ = timeout(duration, async { futures::join!(writes, creations) }).await;
    file.close().await.unwrap();
    counts
}

#[test]
fn shards_stay_within_a_quota_while_the_root_has_no_leader() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(3);
    set_limit(&mut cluster, outer, 60_000, 63);
    cluster.run_for(SECOND);
    let groups = [
        GroupId::ClusterMap,
        GroupId::Shard(middle.shard()),
        GroupId::Shard(inner.shard()),
    ];
    let required_voters = groups
        .map(|group| list_voters(&mut cluster, group))
        .concat();
    let mut nodes = list_voters(&mut cluster, ROOT_GROUP);
    nodes.sort_by_key(|node| {
        required_voters
            .iter()
            .filter(|voter| *voter == node)
            .count()
    });
    nodes.truncate(3);
    nodes.iter().for_each(|&node| cluster.cut_power(node));
    cluster.run_for(10 * SECOND);
    let tasks = [middle, inner].map(|directory| {
        cluster.spawn_on_client(0, move |client| {
            fill_directory(client, directory, 20 * SECOND)
        })
    });
    let [first, second] = tasks.map(|task| cluster.wait_for_task("the writer", task));
    // Each shard has spent its allotment without the root.
    assert!(
        first.0.min(second.0) >= 5000 && first.1.min(second.1) >= 5,
        "{first:?} {second:?}"
    );
    assert!(
        first.0 + second.0 <= 60_000 && first.1 + second.1 <= 60,
        "{first:?} {second:?}"
    );
}

#[test]
fn dead_mount_delays_only_a_write_that_needs_its_credit() {
    for has_failover in [false, true] {
        let (mut cluster, [outer, middle, inner]) = start_cluster(4);
        limit_bytes(&mut cluster, outer, 100_000);
        cluster.run_for(SECOND);
        let _idle_file = open_new_file(&mut cluster, 1, inner);
        cluster.set_paused(cluster.options.node_count + 1, true);
        if has_failover {
            let leader = list_voters(&mut cluster, GroupId::Shard(inner.shard()))[0];
            cluster.start_node(leader);
            cluster.run_for(5 * SECOND);
        }
        cluster.run_on_client(0, async move |client| {
            let measure_write = async |parent, length_bytes: usize| {
                let file = create_file(&client, parent, &length_bytes.to_string()).await;
                let start_time = Instant::now();
                file.write(WritePosition::At(0), &vec![1; length_bytes])
                    .await
                    .unwrap();
                let duration = start_time.elapsed();
                file.close().await.unwrap();
                duration
            };
            assert!(measure_write(inner, 30_000).await < SECOND);
            assert!(measure_write(middle, 31_000).await < SECOND);
            let duration = measure_write(middle, 39_000).await;
            assert!(
                (10 * SECOND..35 * SECOND).contains(&duration),
                "{duration:?} with has_failover={has_failover}"
            );
        });
    }
}

#[test]
fn reservation_holds_its_quota_until_it_is_written_or_removed() {
    let (mut cluster, [outer, middle, inner]) = start_cluster(5);
    limit_bytes(&mut cluster, outer, 1000);
    let file = open_new_file(&mut cluster, 1, inner);
    let inode = file.get_cached_attributes().inode;
    let file = cluster.run_on_client(1, async move |_| {
        file.write(WritePosition::At(100), &[1; 100]).await.unwrap();
        assert_eq!(file.change_range(0, 1001, false, true).await, EXCEEDED);
        assert_eq!(file.change_range(0, 600, false, true).await, Ok(()));
        assert_eq!(file.change_range(500, 300, false, false).await, Ok(()));
        assert_eq!(file.zero_range(150, 100, false).await, Ok(()));
        let attributes = file.get_cached_attributes();
        assert_eq!(
            (attributes.size_bytes, attributes.allocated_bytes),
            (600, 800)
        );
        file.close().await.map(|()| file)
    });
    cluster.run_on_client(1, async move |_| drop(file));
    (0..cluster.options.node_count).for_each(|node| cluster.start_node(node));
    assert_eq!(write_bytes(&mut cluster, middle, 201), EXCEEDED);
    assert_eq!(write_bytes(&mut cluster, middle, 200), Ok(()));
    assert_eq!(limit_bytes(&mut cluster, outer, 1).bytes, 1000);
    assert_consistent(&mut cluster);
    cluster.run_on_client(0, async move |client| {
        let file = client.open_file(inode, Access::ReadWrite).await.unwrap();
        assert_eq!(file.write(WritePosition::At(300), &[2; 400]).await, Ok(()));
        assert_eq!(
            file.write(WritePosition::At(700), &[2; 101]).await,
            EXCEEDED
        );
        file.change_range(0, 50, true, false).await.unwrap();
        assert_eq!(file.get_cached_attributes().allocated_bytes, 750);
        for (size_bytes, expected) in [(750, 750), (280, 230)] {
            let truncation = client.set_attributes(SetAttributes {
                inode,
                size_bytes: Some(size_bytes),
                ..SetAttributes::default()
            });
            assert_eq!(truncation.await.unwrap().allocated_bytes, expected);
        }
    });
    assert_eq!(limit_bytes(&mut cluster, outer, 1).bytes, 430);
    assert_consistent(&mut cluster);
}

#[test]
fn full_cluster_commits_each_accepted_write_and_a_reserved_range() {
    const RESERVED_BYTES: u64 = 30 << 20;
    const RECORD_BYTES: usize = 256 << 10;
    let mut cluster = Cluster::start(6, ClusterOptions::default());
    let directories = [0, 1].map(|shard| {
        cluster.run_on_client(0, async move |client| {
            create_directory_on(&client, &create_path(InodeId::ROOT, shard), shard).await
        })
    });
    let reserved_file = cluster.run_on_client(0, async move |client| {
        let file = create_file(&client, directories[0], "reserved").await;
        let capacity_bytes = client.get_space_statistics().await.capacity_bytes;
        assert_eq!(
            file.change_range(0, capacity_bytes, false, true).await,
            NO_SPACE
        );
        // It exceeds one shard's share.
        assert_eq!(
            file.change_range(0, capacity_bytes / 4 * 3, false, true)
                .await,
            Ok(())
        );
        file.change_range(RESERVED_BYTES, capacity_bytes, true, false)
            .await
            .unwrap();
        file
    });
    let tasks = [0, 1].map(|index| {
        cluster.spawn_on_client(index, async move |client| {
            let file = create_file(&client, directories[index], "filler").await;
            let (end_offset, error) = fill_file(&file, 0, RECORD_BYTES).await;
            assert_eq!((error, file.close().await), (NO_SPACE, Ok(())));
            end_offset
        })
    });
    let written_bytes: u64 = (tasks.map(|task| cluster.wait_for_task("the writer", task)))
        .iter()
        .sum();
    cluster.run_on_client(0, async move |client| {
        for offset in (0..RESERVED_BYTES).step_by(RECORD_BYTES) {
            reserved_file
                .write(WritePosition::At(offset), &[2; RECORD_BYTES])
                .await
                .unwrap();
        }
        reserved_file.close().await.unwrap();
        sleep(SECOND).await;
        let usage = client.cluster().fetch_usage().await;
        assert_eq!(usage.live_bytes, written_bytes + RESERVED_BYTES);
        assert!(
            usage.live_bytes > usage.capacity_bytes / 100 * 85,
            "{usage:?}"
        );
    });
}

/// Returns the error of the first refused write, or `None` if a `close` takes two minutes.
async fn write_files_until_error(client: Client, shard: u16, seed: u64) -> Option<Result<()>> {
    let directory = create_directory_on(&client, &create_path(InodeId::ROOT, shard), shard).await;
    let mut generator = ChaCha8Rng::seed_from_u64(seed * 8 + u64::from(shard));
    let (mut index, mut result) = (0, Ok(()));
    while result.is_ok() {
        let file = create_file(&client, directory, &index.to_string()).await;
        let content = vec![1; generator.random_range(1..200_000)];
        result = file.write(WritePosition::At(0), &content).await;
        timeout(120 * SECOND, file.close()).await.ok()?.unwrap();
        index += 1;
    }
    Some(result)
}

/// Each shard's last credit is a fraction of a segment, but it takes zones on several nodes (K413).
#[test]
fn accepted_writes_of_many_shards_commit_at_the_end_of_a_fill() {
    for (seed, shard_count) in [(6, 4), (7, 6), (17, 8)] {
        let seed = seed + get_seed();
        let options = ClusterOptions {
            shard_count,
            data_geometry: DeviceGeometry {
                zone_count: 64,
                zone_size_bytes: 64 << 10,
                max_open_zone_count: 32,
            },
            log_level: get_log_level(),
            ..ClusterOptions::default()
        };
        let mut cluster = Cluster::start(seed, options);
        let tasks = Vec::from_iter((0..shard_count).map(|shard| {
            cluster.spawn_on_client(usize::from(shard % 2), async move |client| {
                write_files_until_error(client, shard, seed).await
            })
        }));
        for task in tasks {
            let result = cluster.wait_for_task("the writer", task);
            let usage = wait_for_status(&mut cluster, |_| true).usage;
            assert_eq!(result, Some(NO_SPACE), "seed {seed}: {usage:?}");
        }
        assert_consistent(&mut cluster);
    }
}
