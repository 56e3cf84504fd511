//! Rolling upgrades of all nodes and mounts beside a measurement (T13).

use std::time::Instant;

use anyhow::Result;

use crate::local_cluster::LocalCluster;
use crate::parallel::StopFlag;

/// Repeats `local upgrade` for as long as `work` runs. Also returns the seconds of each.
pub fn run_with_upgrades<T>(
    cluster: &LocalCluster,
    work: impl FnOnce() -> Result<T>,
) -> Result<(T, Vec<f64>)> {
    let stop = StopFlag::default();
    let repeat_upgrade = || -> Result<Vec<f64>> {
        let mut seconds = Vec::new();
        while !stop.is_set() {
            let start = Instant::now();
            (cluster.upgrade_processes()).inspect_err(|error| eprintln!("{error:#}"))?;
            seconds.push(start.elapsed().as_secs_f64());
        }
        Ok(seconds)
    };
    let (output, seconds) = std::thread::scope(|scope| {
        let upgrades = scope.spawn(repeat_upgrade);
        let output = work();
        stop.set();
        (output, upgrades.join().expect("the upgrade panicked"))
    });
    Ok((output?, seconds?))
}
