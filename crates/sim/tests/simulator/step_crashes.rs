//! A power loss at each step of the two-phase commit and of cleaning, and conflicting commits.

use std::time::Duration;

use shinglefs_client::{Access, File, WritePosition};
use shinglefs_maintenance::purge_trash;
use shinglefs_protocol::file::{RenameEntry, RenameMode, SetAttributes};
use shinglefs_protocol::segment::{Segment, Stream};
use shinglefs_protocol::{Error, FileError, InodeId, SegmentId};
use shinglefs_sim::audit::Auditor;
use shinglefs_sim::crash_points::{CLEANING_STEPS, TRANSACTION_STEPS};
use shinglefs_sim::files::{
    create_directory_on, create_path, find_inode, generate_content, open_path, read_file,
    read_to_end, remove_path,
};
use shinglefs_sim::{Cluster, ClusterOptions, CrashTrigger};
use shinglefs_zone::Fault;
use tokio::time::sleep;

use crate::fixture::{get_path, list_column_nodes, list_live_segments, write_files};

/// Runs until a node emits `event` and loses power, and restarts that node.
pub fn crash_at_event(cluster: &mut Cluster, event: &'static str) {
    let observer = cluster.observer.clone();
    let name = format!("crash during {event}");
    let crash_count = observer.get_event_count(&name);
    observer.set_crash_trigger(Some(CrashTrigger { event, delay_ms: 0 }));
    cluster.wait_until(&name, || observer.get_event_count(&name) > crash_count);
    let node = (cluster.hosts.iter()).position(|host| host.process.is_none());
    cluster.start_node(node.expect("the trigger has halted a node"));
}

/// Each of two clients moves one directory into the other one, on a different shard.
#[test]
fn one_of_two_opposing_renames_succeeds_after_a_crash_at_each_step() {
    for (seed, &step) in (0..).zip(TRANSACTION_STEPS) {
        let options = ClusterOptions {
            node_count: 5,
            shard_count: 3,
            ..ClusterOptions::default()
        };
        let mut cluster = Cluster::start(seed, options);
        let directories = cluster.run_on_client(0, async |client| {
            let mut directories = Vec::new();
            for shard in [1, 2] {
                let path = create_path(InodeId::ROOT, shard);
                let path = create_path(create_directory_on(&client, &path, shard).await, "moved");
                directories.push((create_directory_on(&client, &path, shard).await, path));
            }
            directories
        });
        // The leases of the creating client expire, so that neither rename waits for them.
        cluster.run_for(Duration::from_secs(2));
        let targets = [1, 0].map(|index: usize| create_path(directories[index].0, "target"));
        let clients = [0, 1].map(|index| cluster.run_on_client(index, async |client| client));
        let tasks = [0, 1].map(|index| {
            let (client, source) = (clients[index].clone(), &directories[index].1);
            let request = RenameEntry {
                source_parent: source.0,
                source_name: source.1.clone(),
                target_parent: targets[index].0,
                target_name: targets[index].1.clone(),
                mode: RenameMode::NoReplace,
            };
            let host_index = cluster.options.node_count + index;
            cluster.spawn_task(
                host_index,
                async move { client.rename_entry(request).await },
            )
        });
        if step == "GetDecision" {
            crash_at_event(&mut cluster, "transaction prepared");
        }
        crash_at_event(&mut cluster, step);
        let is_in_flight = tasks.iter().any(|task| !task.is_finished());
        assert!(is_in_flight, "both renames returned before {step}");

        let results = tasks.map(|task| cluster.wait_for_task("a rename", task));
        let refusal = Err(Error::File(FileError::InvalidArgument));
        assert!(
            results.contains(&Ok(())) && results.contains(&refusal),
            "{step}: {results:?}"
        );
        for (((inode, source), target), result) in directories.into_iter().zip(targets).zip(results)
        {
            let actual = cluster.run_on_client(1, async move |client| {
                [
                    find_inode(&client, &source).await,
                    find_inode(&client, &target).await,
                ]
            });
            let expected =
                [result.is_err(), result.is_ok()].map(|exists| Ok(exists.then_some(inode)));
            assert_eq!(actual, expected, "{step}");
        }
        let report = cluster.run_on_admin(Auditor::check_filesystem);
        assert!(report.is_clean(), "{step}: {report:?}");
    }
}

/// An idle staging segment is sealed, and then copied like any other victim.
fn find_staging_segment(cluster: &mut Cluster) -> Segment {
    let segments = list_live_segments(cluster);
    let victim = (segments.iter()).find(|segment| segment.stream == Stream::Staging);
    victim.expect("small files are staged").clone()
}

/// The trash keeps the copied victim for its unlinked file, so it is purged then.
pub fn wait_until_freed(cluster: &mut Cluster, victim: SegmentId) {
    cluster.run_on_admin(async move |auditor| {
        while let Some(segment) =
            (auditor.audit_segments().await.iter()).find(|segment| segment.layout.id == victim)
        {
            if segment.is_retained() {
                purge_trash(&auditor.cluster).await.unwrap();
            }
            sleep(Duration::from_millis(500)).await;
        }
    });
}

const LENGTHS: [usize; 4] = [5001, 5002, 5003, 5004];

/// Stages four files, and returns their segment and the last of them, opened by another client.
fn write_victim(cluster: &mut Cluster) -> (Segment, File) {
    write_files(cluster, &LENGTHS);
    let open_file = cluster.run_on_client(1, async move |client| {
        open_path(&client, &get_path(LENGTHS[3]))
            .await
            .unwrap()
            .unwrap()
    });
    // The writer releases its lease, so that only the copy causes the events.
    cluster.run_for(Duration::from_secs(3));
    (find_staging_segment(cluster), open_file)
}

fn change_victim_files(cluster: &mut Cluster) {
    let [overwritten, truncated, unlinked, _] = LENGTHS;
    cluster.run_on_client(0, async move |client| {
        let inode = find_inode(&client, &get_path(truncated)).await.unwrap();
        let truncation = SetAttributes {
            inode: inode.unwrap(),
            size_bytes: Some(100),
            ..SetAttributes::default()
        };
        client.set_attributes(truncation).await.unwrap();
        remove_path(&client, &get_path(unlinked), false)
            .await
            .unwrap();
        let inode = find_inode(&client, &get_path(overwritten)).await.unwrap();
        let file = client
            .open_file(inode.unwrap(), Access::ReadWrite)
            .await
            .unwrap();
        file.write(WritePosition::At(10), b"new").await.unwrap();
        file.close().await.unwrap();
    });
}

fn verify_victim_files(cluster: &mut Cluster, open_file: File, step: &str) {
    let [overwritten, truncated, unlinked, opened] = LENGTHS;
    let create_content = |length_bytes: usize| generate_content(length_bytes as u64, length_bytes);
    let actual = cluster.run_on_client(1, async move |client| {
        assert_eq!(find_inode(&client, &get_path(unlinked)).await, Ok(None));
        [
            read_file(&client, &get_path(overwritten)).await,
            read_file(&client, &get_path(truncated)).await,
            read_to_end(&open_file, 1 << 20).await,
        ]
    });
    let mut expected = [overwritten, truncated, opened].map(create_content);
    expected[0][10..13].copy_from_slice(b"new");
    expected[1].truncate(100);
    assert!(actual == expected.map(Ok), "{step}: wrong contents");
    let report = cluster.run_on_admin(Auditor::check_filesystem);
    assert!(report.is_clean(), "{step}: {report:?}");
}

/// The interrupted copy races with an overwrite, a truncation, an unlink and an open file.
#[test]
fn files_are_intact_after_a_crash_at_each_step_of_cleaning() {
    for (seed, &step) in (0..).zip(CLEANING_STEPS) {
        let options = ClusterOptions {
            node_count: 5,
            shard_count: 1,
            ..ClusterOptions::default()
        };
        let mut cluster = Cluster::start(seed, options);
        let (victim, open_file) = write_victim(&mut cluster);
        crash_at_event(&mut cluster, step);
        change_victim_files(&mut cluster);
        wait_until_freed(&mut cluster, victim.layout.id);
        verify_victim_files(&mut cluster, open_file, step);
    }
}

/// The worker pauses with the old bytes in memory, and continues after the files have changed. In
/// the later cases a column of the victim is lost too, and the pause reaches into the rebuild.
#[test]
fn delayed_copy_loses_no_change_and_survives_rebuild() {
    let step = "copy window read";
    let rebuild_delays_ms = [None, None, Some(0), Some(1000), Some(3000), Some(10_000)];
    for (seed, rebuild_delay_ms) in (0..).zip(rebuild_delays_ms) {
        let options = ClusterOptions {
            node_count: 12,
            shard_count: 1,
            lost_timeout: Duration::from_secs(2),
            ..ClusterOptions::default()
        };
        let mut cluster = Cluster::start(seed, options);
        // The rebuild has these segments to repair, whether or not the victim is freed first.
        write_files(&mut cluster, &[6 << 20]);
        let (victim, open_file) = write_victim(&mut cluster);
        let observer = cluster.observer.clone();
        observer.watch_event(step);
        cluster.wait_until(step, || observer.find_event_source().is_some());
        let source = observer.find_event_source().unwrap();
        let worker = (cluster.hosts.iter()).position(|host| host.name == source);
        let worker = worker.expect("a node has emitted the event");
        cluster.set_paused(worker, true);
        change_victim_files(&mut cluster);
        if let Some(delay_ms) = rebuild_delay_ms {
            let status = cluster.run_on_admin(async |auditor| auditor.get_status().await);
            let mut nodes = (victim.layout.columns.iter())
                .map(|column| status.map.drives[&column.drive].node.0 as usize);
            let repaired_nodes = list_column_nodes(&mut cluster);
            let node = nodes
                .find(|node| *node != worker && repaired_nodes.contains(node))
                .unwrap();
            for drive in &cluster.hosts[node].drives[1..] {
                drive.inject_fault(Fault::DeadDrive);
            }
            cluster.run_for(Duration::from_millis(delay_ms));
        }
        cluster.set_paused(worker, false);
        if rebuild_delay_ms.is_some() {
            cluster.wait_until("a rebuild", || {
                observer.get_event_count("RebuildColumn") > 0
            });
        }
        wait_until_freed(&mut cluster, victim.layout.id);
        cluster.run_on_admin(Auditor::wait_until_repaired);
        verify_victim_files(&mut cluster, open_file, step);
    }
}

/// Each attempt waits out a lease on one shard while it holds an intent on another. Unless the
/// backoff exceeds that wait, the two transactions abort each other for ever.
#[test]
fn conflicting_directory_exchanges_both_finish() {
    (0..4).for_each(exchange_directories);
}

fn exchange_directories(seed: u64) {
    let options = ClusterOptions {
        node_count: 5,
        shard_count: 3,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(seed, options);
    let paths = cluster.run_on_client(0, async |client| {
        let mut paths = Vec::new();
        for shard in 0..3 {
            let parent_path = create_path(InodeId::ROOT, shard);
            let parent = create_directory_on(&client, &parent_path, shard).await;
            let path = create_path(parent, "moved");
            create_directory_on(&client, &path, 2).await;
            paths.push(path);
        }
        paths
    });
    cluster.run_for(Duration::from_secs(2));
    let tasks = [1, 0].map(|index| {
        let client = cluster.run_on_client(index, async |client| client);
        let (source, target) = (paths[index].clone(), paths[index + 1].clone());
        let request = RenameEntry {
            source_parent: source.0,
            source_name: source.1,
            target_parent: target.0,
            target_name: target.1,
            mode: RenameMode::Exchange,
        };
        let host_index = cluster.options.node_count + index;
        let task = cluster.spawn_task(
            host_index,
            async move { client.rename_entry(request).await },
        );
        cluster.run_for(Duration::from_millis(170));
        task
    });
    cluster.run_for(Duration::from_secs(30));
    for task in tasks {
        assert!(
            task.is_finished(),
            "seed={seed}: an exchange is still being retried"
        );
        assert_eq!(cluster.wait_for_task("an exchange", task), Ok(()));
    }
    assert!(cluster.run_on_admin(Auditor::check_filesystem).is_clean());
}
