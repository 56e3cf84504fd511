//! Upgrades, rollbacks and killed workers. Only a kill allows errors.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use rand::Rng;
use shinglefs_protocol::version::VersionRange;

use super::harness::{Harness, MOUNT_COUNT, NODE_COUNT, get_session_scope, log_step};
use super::node_faults::{DriveKind, NodeFault, run_fault_pair};
use super::nodes::get_process_directory;
use super::process::{STEP_TIMEOUT, wait_for_value};
use crate::history::get_time;
use crate::release::install_release;

const WORKER_KILL_COUNT: usize = 200;
const WORKER_UPGRADE_COUNT: usize = 100;

#[derive(Clone, Copy, Debug)]
pub enum Release {
    Own,
    Next,
}

impl Release {
    pub fn install_binary(self, path: &Path) -> Result<()> {
        log_step(format_args!("installing the release {self:?}"));
        let own = VersionRange::get_supported();
        let versions = match self {
            Self::Own => own,
            Self::Next => VersionRange {
                min: own.max,
                max: own.max + 1,
            },
        };
        install_release(&std::env::current_exe()?, versions, path)
    }
}

/// Ends with the next release, finalized.
pub fn upgrade_and_roll_back(harness: &mut Harness) -> Result<()> {
    let binary = harness.cluster.admin().binary.clone();
    for release in [Release::Next, Release::Own] {
        release.install_binary(&binary)?;
        harness.upgrade_processes()?;
        harness.wait_for_progress()?;
    }
    // In the mix, a replica of one release gets its snapshot from a leader of either.
    Release::Next.install_binary(&binary)?;
    harness.cluster.upgrade_mount(0)?;
    for node in (0..NODE_COUNT).step_by(2) {
        harness.kill_nodes(&[node])?;
        harness.start_nodes(&[node])?;
        harness.wait_until_healthy()?;
    }
    let faults = [
        NodeFault::Pause,
        NodeFault::EmptyDrives(DriveKind::Metadata),
    ];
    run_fault_pair(harness, faults)?;
    harness.wait_until_healthy()?;
    harness.upgrade_processes()?;
    log_step("finalizing the upgrade");
    (harness.cluster.admin()).run_subcommand("upgrade finalize", &[])?;
    Ok(())
}

pub fn upgrade_workers(harness: &mut Harness) -> Result<()> {
    for _ in 0..WORKER_UPGRADE_COUNT {
        let mount = harness.random.random_range(0..MOUNT_COUNT);
        log_step(format_args!("upgrading mount {mount}"));
        harness.cluster.upgrade_mount(mount)?;
        harness.sleep_random_duration(0, 400);
    }
    Ok(())
}

pub fn kill_workers(harness: &mut Harness) -> Result<()> {
    for _ in 0..WORKER_KILL_COUNT {
        let mount = harness.random.random_range(0..MOUNT_COUNT);
        let (cluster, name) = (&harness.cluster, format!("mount-{mount}-worker"));
        let old_directory = get_process_directory(cluster, &name)?;
        let (start_time, start) = (get_time(), Instant::now());
        cluster.kill_worker(mount)?;
        wait_for_value(STEP_TIMEOUT, || {
            Ok((get_process_directory(cluster, &name)? != old_directory).then_some(()))
        })
        .and_then(|()| Ok(rustix::fs::statvfs(cluster.mount_path(mount))?))
        .with_context(|| format!("the worker of mount {mount} was not replaced"))?;
        log_step(format_args!(
            "killed the worker of mount {mount}; the next has answered after {:.3} s",
            start.elapsed().as_secs_f64()
        ));
        harness.record_exemption(get_session_scope(mount), start_time)?;
        harness.sleep_random_duration(0, 600);
    }
    Ok(())
}
