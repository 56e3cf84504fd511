//! The main job's readers, on 1/64 of the deployment's drives.

use std::time::Duration;

use shinglefs_sim::main_job::{MainJob, MainJobOptions};

const MIN_WINDOW_PERCENT: f64 = 90.0;

fn create_options() -> MainJobOptions {
    MainJobOptions {
        node_count: 10,
        drives_per_node: 3,
        shard_count: 1,
        rank_mount_count: 1,
        ..MainJobOptions::default()
    }
}

/// K421. Their pace takes 62% of the nodes' links, so any further byte delays them.
#[test]
fn readers_on_their_own_mounts_keep_their_pace_from_the_start() {
    let mut job = MainJob::start(MainJobOptions {
        background_mount_count: 22,
        link_gigabits: 2,
        ..create_options()
    });
    job.cluster.run_for(Duration::from_secs(7));
    let percent = job.find_worst_reader_percent();
    assert!(percent >= MIN_WINDOW_PERCENT, "percent={percent}");
}

/// K470. The ranks' files hold about 15 s of each drive's time, and fit in their mounts' buffers.
#[test]
fn readers_keep_their_pace_beside_a_save_and_a_restore_on_all_hosts() {
    let mut job = MainJob::start(MainJobOptions {
        rank_mount_count: 24,
        read_bytes: 32_768.try_into().unwrap(),
        background_mount_count: 2,
        ..create_options()
    });
    job.save_checkpoint(|_, _| Vec::new());
    let percent = job.find_worst_reader_percent();
    assert!(percent >= MIN_WINDOW_PERCENT, "percent={percent}");
}
