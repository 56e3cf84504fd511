//! Measures whether a host had CPU time for its ranks during a round.

use std::thread;
use std::time::{Duration, Instant};

use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use crate::parallel::StopFlag;

const STALL_PROBE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HostLoad {
    /// The longest time for which a thread that makes no filesystem call was runnable and did not run.
    pub stall_seconds: f64,
    /// The share of all CPUs' time in which they ran a thread or an interrupt.
    pub used_fraction: f64,
    /// The share of the CPU demand that the hypervisor withheld. It does so in slices that are too short
    /// for `stall_seconds`.
    pub steal_fraction: f64,
}

/// Returns the used, stolen and idle ticks of all CPUs.
fn read_cpu_ticks() -> [u64; 3] {
    KernelStats::current().map_or([0; 3], |KernelStats { total, .. }| {
        let interrupt_ticks = total.irq.unwrap_or(0) + total.softirq.unwrap_or(0);
        [
            total.user + total.nice + total.system + interrupt_ticks,
            total.steal.unwrap_or(0),
            total.idle + total.iowait.unwrap_or(0),
        ]
    })
}

/// Measures from `start` until `stop` is set.
pub fn measure_host_load(start: Instant, stop: &StopFlag) -> HostLoad {
    let mut longest_stall = start.elapsed();
    let before = read_cpu_ticks();
    let mut previous_time = Instant::now();
    while !stop.is_set() {
        thread::sleep(STALL_PROBE_INTERVAL);
        let elapsed = std::mem::replace(&mut previous_time, Instant::now()).elapsed();
        longest_stall = longest_stall.max(elapsed.saturating_sub(STALL_PROBE_INTERVAL));
    }
    let after = read_cpu_ticks();
    let [used, stolen, idle] =
        [0, 1, 2].map(|index| after[index].saturating_sub(before[index]) as f64);
    HostLoad {
        stall_seconds: longest_stall.as_secs_f64(),
        used_fraction: used / (used + stolen + idle).max(1.0),
        steal_fraction: stolen / (stolen + used).max(1.0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_includes_a_late_start() {
        let (stall, stop) = (Duration::from_secs(3), StopFlag::default());
        stop.set();
        assert!(measure_host_load(Instant::now() - stall, &stop).stall_seconds >= 3.0);
    }
}
