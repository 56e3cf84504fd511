//! Checkpoints whose shard has a leader behind a slow or lossy link (T2).

use std::time::Duration;

use shinglefs_sim::main_job::{BARRIER_MS, MainJob, MainJobOptions};
use shinglefs_sim::{NodeFault, NodeFaultKind};

use crate::fixture::{get_log_level, get_seed};

const MAX_CHECKPOINT_MS: u64 = 1500;

/// Each of `kinds` hits the leader `delay_ms` after the barrier of one checkpoint.
fn check_checkpoints(delay_ms: u64, kinds: &[NodeFaultKind]) {
    let mut job = MainJob::start(MainJobOptions {
        seed: get_seed(),
        shard_count: 1,
        background_mount_count: 0,
        log_level: get_log_level(),
        ..MainJobOptions::default()
    });
    job.save_checkpoint(|_, _| Vec::new());
    let mut violations = Vec::new();
    for &kind in kinds {
        let times = job.save_checkpoint(|status, _| {
            let node = status.groups[1].leader.unwrap().0 as usize;
            let start_ms = BARRIER_MS + delay_ms;
            vec![NodeFault {
                kind,
                node,
                start_ms,
            }]
        });
        println!("{times}");
        violations.extend((times.get_duration_ms() > MAX_CHECKPOINT_MS).then(|| times.to_string()));
        job.cluster.run_for(Duration::from_secs(5));
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn checkpoint_keeps_its_limit_if_the_link_of_the_leader_becomes_slow() {
    let kinds = [45, 150, 250].map(|delay_ms| NodeFaultKind::SlowLink { delay_ms });
    check_checkpoints(0, &kinds);
}

#[test]
fn checkpoint_keeps_its_limit_if_the_link_of_the_leader_becomes_lossy() {
    let kinds = [5, 10, 30].map(|percent| NodeFaultKind::LossyLink { percent });
    check_checkpoints(0, &kinds);
}

#[test]
fn checkpoint_keeps_its_limit_if_the_delay_of_the_leader_jumps_by_a_lease() {
    check_checkpoints(432, &[NodeFaultKind::SlowLink { delay_ms: 373 }]);
}
