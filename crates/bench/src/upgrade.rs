//! Rolling upgrades of all nodes and mounts beside a measurement (T13).

use std::time::{Duration, Instant};

use anyhow::Result;

use crate::local_cluster::LocalCluster;
use crate::parallel::StopFlag;

const MOUNT_UPGRADE_PAUSE: Duration = Duration::from_secs(1);

/// Returns the seconds that each call of `upgrade` has taken.
fn repeat_upgrade(
    stop: &StopFlag,
    pause: Duration,
    upgrade: impl Fn(usize) -> Result<()>,
) -> Result<Vec<f64>> {
    let mut seconds = Vec::new();
    while stop.sleep_until(Instant::now() + pause) {
        let start = Instant::now();
        upgrade(seconds.len()).inspect_err(|error| eprintln!("{error:#}"))?;
        seconds.push(start.elapsed().as_secs_f64());
    }
    Ok(seconds)
}

/// Repeats `local upgrade` for as long as `work` runs. That reaches the mounts only after minutes, so they
/// are also upgraded in turn meanwhile. Returns the seconds of the cluster's and of the mounts' upgrades.
pub fn run_with_upgrades<T>(
    cluster: &LocalCluster,
    work: impl FnOnce() -> Result<T>,
) -> Result<(T, [Vec<f64>; 2])> {
    let stop = StopFlag::default();
    let upgrade_mount = |index| cluster.upgrade_mount(index % cluster.options().mount_count);
    let (output, [cluster_seconds, mount_seconds]) = std::thread::scope(|scope| {
        let threads = [
            scope.spawn(|| repeat_upgrade(&stop, Duration::ZERO, |_| cluster.upgrade_processes())),
            scope.spawn(|| repeat_upgrade(&stop, MOUNT_UPGRADE_PAUSE, upgrade_mount)),
        ];
        let output = work();
        stop.set();
        eprintln!("waiting for the end of the upgrade");
        (
            output,
            threads.map(|thread| thread.join().expect("an upgrade panicked")),
        )
    });
    Ok((output?, [cluster_seconds?, mount_seconds?]))
}
