//! Checkpoints whose shard has a leader behind a slow, lossy or blocked link (T2).

use std::time::Duration;

use shinglefs_protocol::cluster::GroupReport;
use shinglefs_sim::main_job::{BARRIER_MS, MainJob, MainJobOptions};
use shinglefs_sim::{NodeFault, NodeFaultKind};

use crate::fixture::{get_log_level, get_seed};

const MAX_CHECKPOINT_MS: u64 = 1500;

/// Each of `kinds` hits the leader `delay_ms` after the barrier of one checkpoint.
fn check_checkpoints(seed: u64, delay_ms: u64, kinds: &[NodeFaultKind]) {
    check_fault_sets(seed, kinds.len(), |index, group| {
        vec![NodeFault {
            kind: kinds[index],
            node: group.leader.unwrap().0 as usize,
            start_ms: BARRIER_MS + delay_ms,
        }]
    });
}

/// `list_faults` gets the index of each checkpoint, and the report of its shard.
fn check_fault_sets(
    seed: u64,
    checkpoint_count: usize,
    list_faults: impl Fn(usize, &GroupReport) -> Vec<NodeFault>,
) {
    let mut job = MainJob::start(MainJobOptions {
        seed,
        shard_count: 1,
        background_mount_count: 0,
        log_level: get_log_level(),
        ..MainJobOptions::default()
    });
    job.save_checkpoint(|_, _| Vec::new());
    let mut violations = Vec::new();
    for index in 0..checkpoint_count {
        let times = job.save_checkpoint(|status, _| list_faults(index, &status.groups[1]));
        println!("{times}");
        violations.extend((times.get_duration_ms() > MAX_CHECKPOINT_MS).then(|| times.to_string()));
        job.cluster.run_for(Duration::from_secs(5));
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn checkpoint_keeps_its_limit_if_the_link_of_the_leader_becomes_slow() {
    let kinds = [45, 150, 250].map(|delay_ms| NodeFaultKind::SlowLink { delay_ms });
    check_checkpoints(get_seed(), 0, &kinds);
}

#[test]
fn checkpoint_keeps_its_limit_if_the_link_of_the_leader_becomes_lossy() {
    let kinds = [5, 10, 30].map(|percent| NodeFaultKind::LossyLink { percent });
    check_checkpoints(get_seed(), 0, &kinds);
}

#[test]
fn checkpoint_keeps_its_limit_if_the_delay_of_the_leader_jumps_by_a_lease() {
    for seed in [get_seed(), get_seed() + 3] {
        check_checkpoints(seed, 432, &[NodeFaultKind::SlowLink { delay_ms: 373 }]);
    }
}

/// Each follower in turn is cut off, so that one of them is the successor.
#[test]
#[ignore = "K430 is open: with some seeds, a checkpoint takes up to 1.7 s"]
fn checkpoint_keeps_its_limit_if_the_successor_of_a_paused_leader_is_cut_off_from_the_mounts() {
    check_fault_sets(get_seed(), 8, |index, group| {
        let mut followers = (group.voters.iter()).filter(|&&voter| Some(voter) != group.leader);
        let faults = [
            (NodeFaultKind::Pause, group.leader.unwrap()),
            (
                NodeFaultKind::PartitionFromMounts,
                *followers.nth(index % 4).unwrap(),
            ),
        ];
        Vec::from_iter(faults.map(|(kind, node)| NodeFault {
            kind,
            node: node.0 as usize,
            start_ms: BARRIER_MS,
        }))
    });
}
