//! The cleaner on a cluster that has lost drives.

use std::cmp::Reverse;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use shinglefs_client::Client;
use shinglefs_protocol::cluster::ClusterStatus;
use shinglefs_protocol::drive::{IoClass, ReadBlocks};
use shinglefs_protocol::maintenance::SealSegment;
use shinglefs_protocol::segment::{OLDEST_GENERATION, Segment, Stream};
use shinglefs_protocol::worker::CleanSegment;
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, InodeId, ShardId};
use shinglefs_segment::SegmentWriter;
use shinglefs_session::Sessions;
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::files::{
    clone_file, create_directory_on, create_path, generate_content, remove_path, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::{DeviceGeometry, Fault, TimingModel};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{
    STRIPE_BYTES, fill_cluster, get_log_level, get_path, get_seed, list_live_segments,
    verify_files, wait_for_status, write_files,
};

/// Removes every file whose index is a multiple of `interval`, which empties no segment.
fn remove_files(cluster: &mut Cluster, lengths: &mut Vec<usize>, interval: usize) {
    let removed_lengths: Vec<_> = lengths.iter().copied().step_by(interval).collect();
    lengths.retain(|length_bytes| !removed_lengths.contains(length_bytes));
    cluster.run_on_client(0, async |client| {
        for length_bytes in removed_lengths {
            let path = get_path(length_bytes);
            remove_path(&client, &path, false).await.unwrap();
        }
    });
}

fn start_cluster(seed: u64, node_count: usize) -> Cluster {
    let data_geometry = DeviceGeometry {
        zone_count: 24,
        zone_size_bytes: 128 << 10,
        max_open_zone_count: 128,
    };
    let options = ClusterOptions {
        node_count,
        data_geometry,
        lost_timeout: Duration::from_secs(4),
        ..ClusterOptions::default()
    };
    Cluster::start(seed, options)
}

#[test]
fn full_cluster_with_a_dead_drive_is_repaired_once_its_data_fits() {
    for (seed, node_count) in [(0, 7), (1, 10), (2, 11), (3, 12)] {
        let mut cluster = start_cluster(seed, node_count);
        let mut lengths = fill_cluster(&mut cluster);
        cluster.hosts[0].drives[1].inject_fault(Fault::DeadDrive);
        // This gives the cleaner victims, and too little space for the repair.
        remove_files(&mut cluster, &mut lengths, 16);
        cluster.run_for(Duration::from_secs(70));
        remove_files(&mut cluster, &mut lengths, 3);
        cluster.run_on_admin(Auditor::wait_until_repaired);
        verify_files(&mut cluster, &lengths);
        assert!(cluster.run_on_admin(Auditor::check_filesystem).is_clean());
    }
}

#[test]
fn copy_to_narrow_segments_adds_no_garbage() {
    let mut cluster = start_cluster(4, 10);
    let lengths = [100 * STRIPE_BYTES];
    write_files(&mut cluster, &lengths);
    cluster.hosts[0].drives[1].inject_fault(Fault::DeadDrive);
    cluster.run_for(Duration::from_secs(10));
    cluster.run_on_admin(Auditor::wait_until_repaired);
    let mut block_count = 0;
    for segment in list_live_segments(&mut cluster) {
        assert_eq!(segment.layout.data_column_count(), 7);
        block_count += 7 * segment.committed_block_count as usize;
    }
    let written_bytes = block_count * BLOCK_PAYLOAD_BYTES;
    assert!(
        written_bytes < lengths[0] * 21 / 20,
        "written_bytes={written_bytes}, expected about {lengths:?}"
    );
    verify_files(&mut cluster, &lengths);
}

/// The situation of seed 7301592: an outage leaves a narrow open survivor segment on a full cluster.
#[test]
fn copy_that_starts_in_a_narrow_segment_keeps_the_reserve() {
    const FILE_BYTES: usize = 3 * BLOCK_PAYLOAD_BYTES;
    let mut options = ClusterOptions {
        node_count: 5,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_count = 20;
    options.data_geometry.zone_size_bytes = 64 << 10;
    let mut cluster = Cluster::start(5, options);
    let write_numbered_file = async |client: &Client, index: usize| {
        let content = generate_content(index as u64, FILE_BYTES);
        write_file(client, &create_path(InodeId::ROOT, index), &content).await
    };
    let file_count = cluster.run_on_client(0, async move |client| {
        let mut file_count = 0;
        while write_numbered_file(&client, file_count).await.is_ok() {
            file_count += 1;
        }
        // This empties a segment, so that a full-width one fits beside the narrow one.
        for index in 0..15 {
            (remove_path(&client, &create_path(InodeId::ROOT, index), false).await).unwrap();
        }
        file_count
    });
    cluster.run_for(Duration::from_secs(5));
    (3..5).for_each(|node| cluster.set_paused(node, true));
    cluster.run_for(Duration::from_secs(3));
    cluster.run_on_client(0, async |client| {
        let writer = SegmentWriter::new(Sessions::new(client.cluster().clone()));
        let (stream, pieces) = (Stream::Survivor(OLDEST_GENERATION), vec![vec![1].into()]);
        (writer
            .write_pieces(ShardId::ROOT, stream, IoClass::Clean, pieces)
            .await)
            .unwrap();
    });
    (3..5).for_each(|node| cluster.set_paused(node, false));
    cluster.run_for(Duration::from_secs(3));
    cluster.run_on_client(0, async move |client| {
        for index in (15..file_count).step_by(4) {
            (remove_path(&client, &create_path(InodeId::ROOT, index), false).await).unwrap();
        }
        for index in 1000..1000 + file_count / 6 {
            let write = timeout(Duration::from_secs(20), write_numbered_file(&client, index));
            assert_eq!(write.await, Ok(Ok(())), "index={index}");
        }
    });
}

#[test]
fn status_reports_a_cleaner_that_is_behind_before_a_writer_waits() {
    let mut cluster = start_cluster(7, 12);
    let mut lengths = fill_cluster(&mut cluster);
    for host in &cluster.hosts[..12] {
        host.drives[1].pending_faults.lock().extra_latency_ms = 100;
    }
    remove_files(&mut cluster, &mut lengths, 3);
    let has_notice = |status: &ClusterStatus| {
        let suffix = "segments are writable, because the cleaner is behind";
        (status.problems.iter()).any(|problem| problem.description.ends_with(suffix))
    };
    let usage = wait_for_status(&mut cluster, has_notice).usage;
    assert_eq!(
        usage.sum_shards(|shard| shard.allocation.waiting_request_count),
        0
    );
    for host in &cluster.hosts[..12] {
        host.drives[1].pending_faults.lock().extra_latency_ms = 0;
    }
    let status = wait_for_status(&mut cluster, |status| {
        status.usage.writable_segment_count >= status.usage.target_writable_segment_count
    });
    assert!(!has_notice(&status), "{:?}", status.problems);
}

#[test]
fn padding_of_one_row_is_reclaimed_on_small_zones() {
    let mut options = ClusterOptions {
        node_count: 7,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_size_bytes = 32 << 10;
    let mut cluster = Cluster::start(6, options);
    // Each stripe takes two rows of five blocks, so at most 80% fit without a copy.
    let capacity_bytes = 63 * 7 * 5 * BLOCK_PAYLOAD_BYTES;
    let file_count = capacity_bytes * 81 / 100 / STRIPE_BYTES;
    write_files(
        &mut cluster,
        &Vec::from_iter((0..file_count).map(|index| STRIPE_BYTES - index)),
    );
}

#[test]
fn churn_continues_on_small_drives_at_85_percent_with_a_node_down() {
    const SHARD_COUNT: u16 = 4;
    const FILE_COUNT: usize = 318;
    let mut options = ClusterOptions {
        shard_count: SHARD_COUNT,
        log_level: get_log_level(),
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_size_bytes = 64 << 10;
    options.data_geometry.max_open_zone_count = 128;
    let mut cluster = Cluster::start(0, options);
    let directories = Vec::from_iter((0..SHARD_COUNT).map(|shard| {
        cluster.run_on_client(0, async move |client| {
            create_directory_on(&client, &create_path(InodeId::ROOT, shard), shard).await
        })
    }));
    for count in 0..FILE_COUNT + 300 {
        if count == FILE_COUNT {
            cluster.cut_power(11);
        }
        let index = count * if count < FILE_COUNT { 1 } else { 127 } % FILE_COUNT;
        let path = create_path(directories[index % directories.len()], index);
        let result = cluster.run_on_client(0, async move |client| {
            let _ = remove_path(&client, &path, false).await;
            write_file(&client, &path, &generate_content(0, 3 * STRIPE_BYTES)).await
        });
        assert_eq!(result, Ok(()), "count={count}");
    }
}

/// Returns a cluster of 29 segments in which the shards 1 to 6 each have an open one with a small file.
fn start_cluster_with_open_segments(seed: u64, are_files_removed: bool) -> Cluster {
    let mut options = ClusterOptions {
        node_count: 10,
        shard_count: 7,
        log_level: get_log_level(),
        ..ClusterOptions::default()
    };
    options.data_geometry = DeviceGeometry {
        zone_count: 30,
        zone_size_bytes: 128 << 10,
        max_open_zone_count: 128,
    };
    let mut cluster = Cluster::start(seed, options);
    cluster.run_on_client(0, async move |client| {
        let mut paths = Vec::new();
        for shard in 1..7 {
            let directory =
                create_directory_on(&client, &create_path(InodeId::ROOT, shard), shard).await;
            let path = create_path(directory, 0);
            write_file(&client, &path, &[1]).await.unwrap();
            paths.push(path);
        }
        // The staging segments are converted into survivor segments.
        tokio::time::sleep(Duration::from_secs(30)).await;
        for path in paths.iter().filter(|_| are_files_removed) {
            remove_path(&client, path, false).await.unwrap();
        }
    });
    cluster
}

#[test]
fn empty_open_segments_are_freed_for_a_writer_of_another_shard() {
    let mut cluster = start_cluster_with_open_segments(get_seed(), true);
    let lengths = fill_cluster(&mut cluster);
    let usage = cluster.run_on_admin(async |auditor| auditor.get_status().await.usage);
    assert!(
        usage.available_bytes() < usage.capacity_bytes / 10,
        "live_bytes={}, capacity_bytes={}",
        usage.live_bytes,
        usage.capacity_bytes
    );
    verify_files(&mut cluster, &lengths);
}

#[test]
fn less_than_a_segment_of_garbage_is_reclaimed_while_much_space_is_available() {
    for seed in [0, 1, 3] {
        let mut cluster = start_cluster_with_open_segments(get_seed() + seed, false);
        let mut lengths = fill_cluster(&mut cluster);
        // Two thirds of a segment in all.
        let interval = lengths.len().div_ceil(10);
        remove_files(&mut cluster, &mut lengths, interval);
        let new_lengths = [1, 2, 3, 4, 5, 6].map(|index| STRIPE_BYTES - index);
        write_files(&mut cluster, &new_lengths);
        lengths.extend(new_lengths);
        verify_files(&mut cluster, &lengths);
    }
}

#[test]
fn available_bytes_exclude_the_segments_of_idle_shards() {
    let mut cluster = start_cluster_with_open_segments(get_seed(), false);
    let usage = cluster.run_on_admin(async |auditor| auditor.get_status().await.usage);
    let written_bytes = fill_cluster(&mut cluster).iter().sum::<usize>() as u64;
    let segment_bytes = 31 * STRIPE_BYTES as u64;
    assert!(
        written_bytes.abs_diff(usage.available_bytes()) < segment_bytes,
        "written_bytes={written_bytes}, available_bytes={}",
        usage.available_bytes()
    );
}

/// Copies the two fullest segments on the first node, and returns the seconds of each. The process of
/// host 10 has been killed.
fn copy_two_segments(cluster: &mut Cluster) -> Vec<f64> {
    let mut victims = list_live_segments(cluster);
    victims.sort_by_key(|segment| Reverse(segment.live_bytes));
    victims.truncate(2);
    let task = cluster.start_client(10, async move |client| {
        let (cluster, start_time) = (client.cluster(), Instant::now());
        let map = cluster.get_map();
        let worker = &map.nodes.values().next().unwrap().address;
        let copies = victims.into_iter().map(async |Segment { layout, .. }| {
            let seal = SealSegment { segment: layout.id };
            cluster.call_shard(&seal).await.unwrap();
            let request = CleanSegment {
                layout,
                generation: 0,
                class: IoClass::Clean,
            };
            let call = (cluster.rpc()).call(worker, &request, Duration::from_secs(60));
            call.await.unwrap();
            start_time.elapsed().as_secs_f64()
        });
        join_all(copies).await
    });
    cluster.wait_for_task("two copies", task)
}

#[test]
fn node_with_many_drives_runs_two_copies_at_once() {
    const ZONE_BYTES: usize = 256 << 10;
    let options = ClusterOptions {
        data_drives_per_node: 10,
        data_drive_timing: Some(TimingModel::for_hard_disk(1024)),
        adjust_node_options: |options| options.maintenance.cleaner_memory_bytes = 3 * ZONE_BYTES,
        ..ClusterOptions::default()
    };
    let mut cluster = start_cluster_for_copies(options, ZONE_BYTES);
    let lengths = [32 * ZONE_BYTES];
    write_files(&mut cluster, &lengths);
    let durations = copy_two_segments(&mut cluster);
    // In sequence, one copy would end after half the time of the other.
    let ratio = durations[0] / durations[1];
    assert!((0.7..1.4).contains(&ratio), "durations={durations:?}");
    verify_files(&mut cluster, &lengths);
}

#[test]
fn full_destination_stays_open_until_the_last_commit_of_a_copy() {
    let mut cluster = start_cluster_for_copies(ClusterOptions::default(), 64 << 10);
    // A segment then has the extents for four commits.
    cluster.run_on_client(0, async |client| {
        let paths = Vec::from_iter((0..4000).map(|index| create_path(InodeId::ROOT, index)));
        let writes = (paths.iter()).map(|path| write_file(&client, path, &[1; 300]));
        try_join_all(writes).await.unwrap();
    });
    let latency = Duration::from_millis(30);
    cluster.network.set_latency(latency..=latency);
    let commit_count = cluster.observer.get_event_count("RelocateExtents");
    copy_two_segments(&mut cluster);
    assert!(cluster.observer.get_event_count("RelocateExtents") >= commit_count + 6);
}

/// Returns a cluster with one shard, whose host 10 is free for [`copy_two_segments`].
fn start_cluster_for_copies(mut options: ClusterOptions, zone_size_bytes: usize) -> Cluster {
    (options.node_count, options.shard_count) = (11, 1);
    options.data_geometry.zone_size_bytes = zone_size_bytes as u64;
    let mut cluster = Cluster::start(6, options);
    // Its host has the role that a planner needs.
    cluster.kill_process(10);
    cluster.run_for(Duration::from_secs(3));
    cluster
}

#[test]
fn clone_during_a_copy_moves_to_a_full_destination() {
    const ZONE_BYTES: usize = 64 << 10;
    let options = ClusterOptions {
        data_drive_timing: Some(TimingModel::for_hard_disk(8192)),
        ..ClusterOptions::default()
    };
    let mut cluster = start_cluster_for_copies(options, ZONE_BYTES);
    let length_bytes = 32 * ZONE_BYTES;
    write_files(&mut cluster, &[length_bytes]);
    let latency = Duration::from_millis(80);
    cluster.network.set_latency(latency..=latency);
    let observer = cluster.observer.clone();
    let read_count = observer.get_event_count("copy window read");
    let clone = cluster.spawn_on_client(0, async move |client| {
        while observer.get_event_count("copy window read") == read_count {
            sleep(Duration::from_millis(1)).await;
        }
        let path = create_path(InodeId::ROOT, "clone");
        clone_file(&client, &get_path(length_bytes), &path).await
    });
    copy_two_segments(&mut cluster);
    cluster.wait_for_task("a clone", clone).unwrap();
    let report = cluster.run_on_admin(Auditor::check_filesystem);
    assert_eq!(report.live_bytes as usize, length_bytes);
}

#[test]
fn copies_use_the_memory_of_absent_copies() {
    const ZONE_BYTES: usize = 64 << 10;
    // Each of four copies has a window of one stripe, and a victim has 15 stripes.
    let options = ClusterOptions {
        data_drives_per_node: 20,
        adjust_node_options: |options| options.maintenance.cleaner_memory_bytes = 5 * ZONE_BYTES,
        ..ClusterOptions::default()
    };
    let mut cluster = start_cluster_for_copies(options, ZONE_BYTES);
    let lengths = [255 * ZONE_BYTES];
    write_files(&mut cluster, &lengths);
    let initial_count = cluster.observer.get_event_count("copy window read");
    copy_two_segments(&mut cluster);
    let window_count = cluster.observer.get_event_count("copy window read") - initial_count;
    assert!(window_count <= 24, "window_count={window_count}");
    verify_files(&mut cluster, &lengths);
}

#[test]
fn copy_hedges_no_stripe_that_waits_behind_other_copies_on_one_drive() {
    const ZONE_BYTES: usize = 64 << 10;
    let options = ClusterOptions {
        data_drive_timing: Some(TimingModel::for_hard_disk(2048)),
        ..ClusterOptions::default()
    };
    let mut cluster = start_cluster_for_copies(options, ZONE_BYTES);
    write_files(&mut cluster, &[22 * 15 * STRIPE_BYTES]);
    // Each segment has a column on each of the ten remaining drives.
    let segments = list_live_segments(&mut cluster);
    let drive = segments[0].layout.columns[0].drive;
    let initial_count = cluster.observer.get_event_count("hedging a stripe");
    let task = cluster.start_client(10, async move |client| {
        let writer = SegmentWriter::new(Sessions::new(client.cluster().clone()));
        let write_stripe = async || {
            let (start_time, pieces) = (Instant::now(), vec![vec![1].into()]);
            let stream = Stream::Survivor(OLDEST_GENERATION);
            let write = writer.write_pieces(ShardId::ROOT, stream, IoClass::Clean, pieces);
            write.await.unwrap();
            start_time.elapsed().as_secs_f64()
        };
        write_stripe().await;
        // The drive merges no reads at this distance.
        let cells = (segments.iter()).flat_map(|segment| {
            (0..segment.committed_block_count)
                .step_by(3)
                .map(move |block| (segment, block))
        });
        let reads = cells.map(async |(segment, first_block)| {
            let mut columns = segment.layout.columns.iter();
            let request = ReadBlocks {
                location: *columns.find(|column| column.drive == drive).unwrap(),
                first_block,
                block_count: 1,
                class: IoClass::Clean,
                slack: Duration::ZERO,
            };
            let timeout = Duration::from_secs(60);
            let call = (client.cluster()).call_drive(drive, &request, Vec::new(), timeout);
            call.await.unwrap();
        });
        let write_after_reads = async {
            sleep(Duration::from_millis(100)).await;
            write_stripe().await
        };
        tokio::join!(join_all(reads), write_after_reads).1
    });
    let seconds = cluster.wait_for_task("a stripe", task);
    let hedge_count = cluster.observer.get_event_count("hedging a stripe") - initial_count;
    assert!(
        hedge_count == 0 && (4.5..10.0).contains(&seconds),
        "hedge_count={hedge_count}, seconds={seconds}"
    );
}

#[test]
fn short_copies_double_the_task_limit_of_a_full_cluster() {
    let mut options = ClusterOptions {
        shard_count: 1,
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_count = 24;
    options.data_geometry.zone_size_bytes = 128 << 10;
    let mut cluster = Cluster::start(7, options);
    let lengths = fill_cluster(&mut cluster);
    for host in &cluster.hosts[..12] {
        host.drives[1].pending_faults.lock().extra_latency_ms = 100;
    }
    let kept_lengths = Vec::from_iter(lengths.iter().copied().step_by(7));
    let mut removed_lengths = lengths;
    removed_lengths.retain(|length_bytes| !kept_lengths.contains(length_bytes));
    remove_files(&mut cluster, &mut removed_lengths, 1);
    let (mut max_count, mut task_limit) = (0, 2);
    for _ in 0..200 {
        let usage = cluster.run_on_admin(async |auditor| auditor.get_status().await.usage);
        max_count = max_count.max(usage.sum_shards(|shard| shard.maintenance.cleaning_task_count));
        // The reserve has one destination for each ordinary task.
        let zone_count: u64 = (usage.nodes.values())
            .map(|node| u64::from(node.reserved_zone_count))
            .sum();
        task_limit = task_limit.max(zone_count / 10);
        cluster.run_for(Duration::from_millis(100));
    }
    assert!(
        (task_limit + 1..=2 * task_limit).contains(&max_count),
        "max_count={max_count}, task_limit={task_limit}"
    );
    verify_files(&mut cluster, &kept_lengths);
}
