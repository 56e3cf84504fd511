//! Pairs of slow or flapping nodes in succession, which must stall no call.

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use shinglefs_bench::{DriveFault, sample_log_uniform};

use super::harness::{Harness, log_step};
use super::network;
use super::node_faults::{DriveKind, set_drive_faults};
use crate::history::{History, Time, get_time};

const ROUND_COUNT: usize = 6;
const MIN_ROUND_DURATION: Duration = Duration::from_secs(12);
const MAX_CALL_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
enum SlowFault {
    /// Each of these two lasts for half of every period.
    Pauses {
        period: Duration,
    },
    Partitions {
        period: Duration,
    },
    SlowDrives {
        kind: DriveKind,
        factor: u32,
    },
}

impl SlowFault {
    fn generate(random: &mut impl Rng, is_partition_allowed: bool) -> Self {
        let period = Duration::from_secs_f64(sample_log_uniform(0.1, 10.0, random));
        let factor = sample_log_uniform(3.0, 400.0, random) as u32;
        match random.random_range(0..4) {
            0 => Self::SlowDrives {
                kind: DriveKind::Data,
                factor,
            },
            1 => Self::SlowDrives {
                kind: DriveKind::Metadata,
                factor,
            },
            2 if is_partition_allowed => Self::Partitions { period },
            _ => Self::Pauses { period },
        }
    }

    fn run_round(self, harness: &Harness, node: usize) -> Result<()> {
        log_step(format_args!("injecting {self:?} on node {node}"));
        let start_time = Instant::now();
        while start_time.elapsed() < MIN_ROUND_DURATION {
            match self {
                Self::Pauses { period } => {
                    harness.cluster.pause_node(node)?;
                    sleep(period / 2);
                    harness.cluster.resume_node(node)?;
                    sleep(period / 2);
                }
                Self::Partitions { period } => {
                    network::isolate_node(node, true)?;
                    sleep(period / 2);
                    network::heal_partitions()?;
                    sleep(period / 2);
                }
                Self::SlowDrives { kind, factor } => {
                    set_drive_faults(harness, node, kind, DriveFault::Slow { factor })?;
                    sleep(MIN_ROUND_DURATION);
                    set_drive_faults(harness, node, kind, DriveFault::Clear)?;
                }
            }
        }
        Ok(())
    }
}

pub fn run_slow_nodes(harness: &mut Harness) -> Result<()> {
    let start_time = get_time();
    for _ in 0..ROUND_COUNT {
        let victims = harness.choose_victims(2)?;
        // Healing ends all partitions, so a round has at most one.
        let faults =
            [true, false].map(|is_first| SlowFault::generate(&mut harness.random, is_first));
        let run_round = |index: usize| faults[index].run_round(harness, victims[index]);
        thread::scope(|scope| {
            let second = scope.spawn(|| run_round(1));
            run_round(0).and(second.join().expect("a fault thread panicked"))
        })?;
        harness.wait_for_progress()?;
    }
    check_call_durations(harness, start_time)
}

fn check_call_durations(harness: &Harness, start_time: Time) -> Result<()> {
    let operations = History::load(&[harness.get_history_directory()], 0)?.operations;
    // An operation's second `flock` is its unlock.
    let unlocks = Vec::from_iter(operations.iter().filter_map(|operation| {
        (operation.calls.iter().filter(|call| call.name == "flock")).nth(1)
    }));
    for operation in &operations {
        let lock = operation.calls.iter().find(|call| call.name == "flock");
        for call in (operation.calls.iter()).filter(|call| call.start_time >= start_time) {
            // The wait for a lock counts from the previous holder's unlock.
            let is_lock = lock.is_some_and(|lock| std::ptr::eq(lock, call));
            let ready_time = (unlocks.iter())
                .filter(|unlock| is_lock && unlock.start_time < call.end_time)
                .fold(call.start_time, |time, unlock| time.max(unlock.end_time));
            let duration = Duration::from_micros((call.end_time - ready_time).max(0) as u64);
            ensure!(
                duration <= MAX_CALL_DURATION,
                "{} took {duration:?} in {operation}, expected at most {MAX_CALL_DURATION:?}",
                call.name
            );
        }
    }
    Ok(())
}
