//! The list of scenarios. Each one starts under load and ends with its faults healed.

use std::collections::BTreeSet;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::Deserialize;
use shinglefs_bench::DriveFault;
use shinglefs_metadata::TRANSACTION_STEPS;

use super::cleaning::{crash_at_each_step, race_with_delayed_copies};
use super::drives::Corruption;
use super::full_cluster::run_full_cluster;
use super::harness::{
    Harness, MOUNT_COUNT, ZONE_SIZE_BYTES, get_mount_scope, get_session_scope, list_nodes, log_step,
};
use super::links::{block_ports, break_leader_links, limit_mount_links};
use super::node_faults::{
    DriveKind, NODE_FAULTS, NodeFault, erase_drives, list_drive_paths, run_fault_pair,
    set_drive_faults,
};
use super::outage::run_outage;
use super::process::{STEP_TIMEOUT, wait_for_value};
use super::slow_nodes::run_slow_nodes;
use super::upgrades::{kill_workers, upgrade_and_roll_back, upgrade_workers};
use crate::content::Source;
use crate::history::{ExemptionScope, History, Outcome, get_time};
use crate::workload::ROOT_NAME;

pub const BEYOND_SESSION_TIMEOUT: Duration = Duration::from_secs(35);
/// Below a mount's timeout for an append, after which it would discard the stripe by itself.
const REBUILD_PAUSE: Duration = Duration::from_secs(10);
/// In many rounds the segments of all late commits have been freed before they arrive.
const REBUILD_ROUND_COUNT: usize = 6;
const LEADER_KILL_COUNT: usize = 20;

type Script = fn(&mut Harness) -> Result<()>;

#[derive(Clone, Copy)]
pub enum Scenario {
    Pair([NodeFault; 2]),
    Script(Script),
    /// A script that needs the packet filter.
    NetworkScript(Script),
    ManyShards,
    /// Its cluster runs a copy of the executable, which it replaces.
    Upgrades,
}

impl Scenario {
    pub fn uses_partitions(self) -> bool {
        matches!(self, Self::NetworkScript(_))
            || matches!(self, Self::Pair(faults) if faults.contains(&NodeFault::Partition))
    }

    pub fn get_shard_count(self) -> usize {
        match self {
            // Each metadata drive holds 20 replicas.
            Self::ManyShards => 47,
            _ => 4,
        }
    }

    pub fn run_steps(self, harness: &mut Harness) -> Result<()> {
        match self {
            Self::Pair(faults) => run_fault_pair(harness, faults),
            Self::Script(script) | Self::NetworkScript(script) => script(harness),
            Self::ManyShards => fail_shared_metadata_drives(harness),
            Self::Upgrades => upgrade_and_roll_back(harness),
        }
    }
}

pub fn list_scenarios() -> Vec<(String, Scenario)> {
    let scripts: [(&str, Script); 16] = [
        ("quick", run_quick_faults),
        ("outage", run_outage),
        ("mount-pause", pause_mount),
        ("mount-pause-rebuild", rebuild_under_paused_mounts),
        ("mount-kill", kill_mounts),
        ("worker-kills", kill_workers),
        ("worker-upgrades", upgrade_workers),
        ("leader-kills", kill_leaders),
        ("transaction-crashes", crash_transactions),
        ("cleaning-crashes", crash_at_each_step),
        ("cleaning-races", race_with_delayed_copies),
        ("cluster-crash", crash_cluster),
        ("cluster-crash-two-lost", crash_cluster_and_lose_two_nodes),
        ("three-dead", lose_three_columns),
        ("three-corrupt", corrupt_three_columns),
        ("full-cluster", run_full_cluster),
    ];
    let network_scripts: [(&str, Script); 4] = [
        ("slow-nodes", run_slow_nodes),
        ("leader-links", break_leader_links),
        ("blocked-ports", block_ports),
        ("slow-mount-links", limit_mount_links),
    ];
    let mut scenarios: Vec<_> = (scripts.into_iter())
        .map(|(name, script)| (name.to_owned(), Scenario::Script(script)))
        .chain(
            network_scripts
                .map(|(name, script)| (name.to_owned(), Scenario::NetworkScript(script))),
        )
        .chain([
            ("many-shards".to_owned(), Scenario::ManyShards),
            ("upgrades".to_owned(), Scenario::Upgrades),
        ])
        .collect();
    for (index, &(first_name, first)) in NODE_FAULTS.iter().enumerate() {
        for &(second_name, second) in &NODE_FAULTS[index..] {
            let name = format!("{first_name}+{second_name}");
            scenarios.push((name, Scenario::Pair([first, second])));
        }
    }
    scenarios
}

fn run_quick_faults(harness: &mut Harness) -> Result<()> {
    kill_mount(harness)?;
    run_fault_pair(
        harness,
        [NodeFault::Pause, NodeFault::OldDrives(DriveKind::Metadata)],
    )?;
    harness.wait_until_healthy()?;
    run_fault_pair(
        harness,
        [NodeFault::Kill, NodeFault::EmptyDrives(DriveKind::Data)],
    )
}

fn fail_shared_metadata_drives(harness: &mut Harness) -> Result<()> {
    let faults = [NodeFault::EmptyDrives, NodeFault::OldDrives];
    run_fault_pair(
        harness,
        faults.map(|create_fault| create_fault(DriveKind::Metadata)),
    )?;
    harness.wait_until_healthy()?;
    crash_cluster_and_lose_two_nodes(harness)
}

fn kill_mount(harness: &mut Harness) -> Result<()> {
    let mount = harness.random.random_range(0..MOUNT_COUNT);
    let start_time = get_time();
    harness.kill_mount(mount)?;
    harness.sleep_random_duration(0, 1000);
    harness.cluster.start_missing_processes()?;
    harness.record_exemption(get_mount_scope(mount), start_time)
}

/// Each kill happens while a node is paused, so that the mount's stripes are partly written.
fn kill_mounts(harness: &mut Harness) -> Result<()> {
    for _ in 0..4 {
        let node = harness.choose_victim(&[])?;
        let mount = harness.random.random_range(0..MOUNT_COUNT);
        harness.cluster.pause_node(node)?;
        harness.sleep_random_duration(20, 200);
        let start_time = get_time();
        harness.kill_mount(mount)?;
        harness.cluster.resume_node(node)?;
        harness.cluster.start_missing_processes()?;
        harness.record_exemption(get_mount_scope(mount), start_time)?;
        harness.sleep_random_duration(1000, 3000);
    }
    Ok(())
}

/// A short pause allows no error. After a long one the mount resumes with expired leases.
fn pause_mount(harness: &mut Harness) -> Result<()> {
    for duration in [Duration::from_secs(5), BEYOND_SESSION_TIMEOUT] {
        let node = harness.choose_victim(&[])?;
        harness.cluster.pause_node(node)?;
        harness.sleep_random_duration(20, 200);
        log_step(format_args!("pausing mount 0 for {duration:?}"));
        let start_time = get_time();
        harness.cluster.pause_mount(0)?;
        harness.cluster.resume_node(node)?;
        harness.wait_for_threads(&["checkpoint-0.1", "churn-0.2", "names-0.1", "append-0.2"])?;
        sleep(duration);
        harness.cluster.resume_mount(0)?;
        if duration == BEYOND_SESSION_TIMEOUT {
            // The mount learns of the expiry only from its next request to each shard.
            sleep(Duration::from_secs(1));
            harness.record_exemption(get_session_scope(0), start_time)?;
        }
        harness.wait_for_progress()?;
    }
    Ok(())
}

/// Leaves the mounts paused, within their sessions, with stripes that are durable and not committed.
/// Two columns of those segments are rebuilt meanwhile, up to the committed length only.
fn pause_mounts_and_erase_drives(harness: &mut Harness, victims: &[usize]) -> Result<()> {
    log_step(format_args!("pausing nodes {victims:?}, then all mounts"));
    (victims.iter()).try_for_each(|&node| harness.cluster.pause_node(node))?;
    harness.sleep_random_duration(150, 200);
    (0..MOUNT_COUNT).try_for_each(|mount| harness.cluster.pause_mount(mount))?;
    let resume_time = Instant::now() + REBUILD_PAUSE;
    (victims.iter()).try_for_each(|&node| harness.cluster.resume_node(node))?;
    // The victims complete the appends, whose replies wait in the mounts' sockets.
    sleep(Duration::from_secs(1));
    harness.kill_nodes(victims)?;
    (victims.iter()).try_for_each(|&node| erase_drives(harness, node, DriveKind::Data))?;
    harness.start_nodes(victims)?;
    sleep(resume_time.saturating_duration_since(Instant::now()));
    Ok(())
}

/// A late commit that is accepted leaves two columns short. `fsck` reports that, and two more
/// failures make the bytes unreadable.
fn rebuild_under_paused_mounts(harness: &mut Harness) -> Result<()> {
    let mut victims = Vec::new();
    for round in 1..=REBUILD_ROUND_COUNT {
        harness.wait_for_progress()?;
        victims = harness.choose_victims(2)?;
        pause_mounts_and_erase_drives(harness, &victims)?;
        if round == REBUILD_ROUND_COUNT {
            // Further operations would replace the files of the late commits.
            harness.request_workload_stop()?;
        }
        log_step("resuming all mounts");
        (0..MOUNT_COUNT).try_for_each(|mount| harness.cluster.resume_mount(mount))?;
        harness.sleep_random_duration(500, 1000);
        harness.wait_until_healthy()?;
        harness.cluster.admin().run_fsck()?;
    }
    harness.stop_workload()?;
    // New mounts have no cached pages.
    (0..MOUNT_COUNT).try_for_each(|mount| harness.kill_mount(mount))?;
    harness.cluster.start_missing_processes()?;
    let others: Vec<_> = (list_nodes().into_iter())
        .filter(|node| !victims.contains(node))
        .choose_multiple(&mut harness.random, 2);
    harness.kill_nodes(&others)?;
    harness.read_back_files()?;
    harness.start_nodes(&others)
}

/// Interrupts two-phase commits and cleaning tasks at many random points.
fn kill_leaders(harness: &mut Harness) -> Result<()> {
    for _ in 0..LEADER_KILL_COUNT {
        let node = harness.choose_victim(&[])?;
        harness.kill_nodes(&[node])?;
        harness.sleep_random_duration(0, 500);
        harness.start_nodes(&[node])?;
        harness.sleep_random_duration(1000, 2500);
    }
    Ok(())
}

/// Kills a node at each step of a two-phase commit, among the workload's opposing renames.
fn crash_transactions(harness: &mut Harness) -> Result<()> {
    let (recovery_step, steps) = TRANSACTION_STEPS.split_last().expect("there are steps");
    let crash_at_step = |harness: &mut Harness, step: &str, next_step: Option<&str>| {
        let node = harness.wait_for_breakpoint(step)?;
        if let Some(next_step) = next_step {
            harness.set_breakpoint(next_step)?;
        }
        harness.kill_nodes(&[node])?;
        harness.start_nodes(&[node])
    };
    for step in steps {
        harness.set_breakpoint(step)?;
        // A participant asks for the decision only after its coordinator has crashed.
        let next_step = (*step == "transaction prepared").then_some(*recovery_step);
        crash_at_step(harness, step, next_step)?;
        if let Some(next_step) = next_step {
            crash_at_step(harness, next_step, None)?;
        }
        harness.sleep_random_duration(2000, 3000);
    }
    Ok(())
}

/// The first crashes spare the mounts, whose applications must see no error.
fn crash_cluster(harness: &mut Harness) -> Result<()> {
    for _ in 0..2 {
        harness.kill_nodes(&list_nodes())?;
        harness.sleep_random_duration(0, 3000);
        harness.start_nodes(&list_nodes())?;
        harness.wait_for_progress()?;
    }
    let start_time = get_time();
    harness.kill_all_processes()?;
    harness.start_all_processes()?;
    (0..MOUNT_COUNT)
        .try_for_each(|mount| harness.record_exemption(get_mount_scope(mount), start_time))
}

fn crash_cluster_and_lose_two_nodes(harness: &mut Harness) -> Result<()> {
    let victims = harness.choose_victims(2)?;
    harness.kill_nodes(&list_nodes())?;
    for node in victims {
        log_step(format_args!("blanking all drives of node {node}"));
        erase_drives(harness, node, DriveKind::Data)?;
        erase_drives(harness, node, DriveKind::Metadata)?;
    }
    harness.start_nodes(&list_nodes())
}

/// Lists the churned files of one directory that have no segment on all `victims`.
fn list_decodable_paths(harness: &Harness, victims: &[usize]) -> Result<BTreeSet<String>> {
    let mut paths = BTreeSet::new();
    for entry in std::fs::read_dir(harness.cluster.mount_path(0).join(ROOT_NAME).join("0"))? {
        let entry = entry?;
        let path = format!("0/{}", entry.file_name().display());
        let has_all_victims = |nodes: &Vec<usize>| victims.iter().all(|node| nodes.contains(node));
        if path.contains("churn")
            && !harness
                .list_segment_nodes(&entry.path())?
                .iter()
                .any(has_all_victims)
        {
            paths.insert(path);
        }
    }
    Ok(paths)
}

/// Repeats [`list_decodable_paths`] until no data has moved meanwhile.
fn wait_for_decodable_paths(harness: &Harness, victims: &[usize]) -> Result<BTreeSet<String>> {
    let count_moved_bytes = || {
        let status = harness.cluster.admin().get_status();
        status.map(|status| status.cleaner_bytes_written + status.repair_bytes_written)
    };
    wait_for_value(STEP_TIMEOUT, || {
        let (moved_bytes, result) = (count_moved_bytes()?, list_decodable_paths(harness, victims));
        (count_moved_bytes()? == moved_bytes)
            .then_some(result)
            .transpose()
    })
    .context("cannot list the files that stay decodable")
}

/// Reads everything back. Some ranges must fail, but none of `decodable_paths`. Returns the affected paths.
fn read_back_with_losses(
    harness: &mut Harness,
    decodable_paths: &BTreeSet<String>,
) -> Result<BTreeSet<String>> {
    let mount_prefix = harness.read_back_files()?;
    let history = History::load(&[harness.get_history_directory()], 0)?;
    let mut affected_paths = BTreeSet::new();
    let (mut intact_count, mut partial_count) = (0, 0);
    for operation in history.operations {
        if let Outcome::Data(runs) = &operation.outcome
            && operation.mount.starts_with(&mount_prefix)
        {
            if runs.iter().any(|run| run.source == Source::Unreadable) {
                ensure!(
                    !decodable_paths.contains(&operation.path),
                    "{operation}, although no segment of it lacks three columns"
                );
                partial_count += usize::from(runs.len() > 1);
                affected_paths.insert(format!("/{ROOT_NAME}/{}", operation.path));
            } else {
                intact_count += 1;
            }
        }
    }
    let counts = format!(
        "{intact_count} files are intact; {} have unreadable ranges, {partial_count} of them \
         readable ones too",
        affected_paths.len()
    );
    log_step(&counts);
    ensure!(intact_count > 0 && partial_count > 0, "{counts}");
    Ok(affected_paths)
}

fn list_lost_paths(harness: &Harness) -> Result<BTreeSet<String>> {
    #[derive(Deserialize)]
    struct FsckReport {
        lost_paths: BTreeSet<String>,
    }
    let admin = harness.cluster.admin();
    let mut command = Command::new(&admin.binary);
    let output = command
        .args(["fsck", "--json", "--config"])
        .arg(&admin.config)
        .output()?;
    ensure!(
        !output.status.success(),
        "fsck succeeded despite lost files"
    );
    let report: FsckReport =
        serde_json::from_slice(&output.stdout).context("cannot parse the output of fsck")?;
    Ok(report.lost_paths)
}

fn lose_three_columns(harness: &mut Harness) -> Result<()> {
    let victims = harness.choose_victims(3)?;
    let start_time = get_time();
    log_step(format_args!("failing the data drives of nodes {victims:?}"));
    for &node in &victims {
        set_drive_faults(harness, node, DriveKind::Data, DriveFault::Dead)?;
    }
    harness.sleep_random_duration(3000, 5000);
    harness.wait_for_threads(&["checkpoint", "churn", "names"])?;
    harness.stop_workload()?;
    let decodable_paths = wait_for_decodable_paths(harness, &victims)?;
    let affected_paths = read_back_with_losses(harness, &decodable_paths)?;
    let lost_paths = list_lost_paths(harness)?;
    let unlisted_paths: Vec<_> = affected_paths.difference(&lost_paths).collect();
    ensure!(
        unlisted_paths.is_empty(),
        "fsck does not list {unlisted_paths:?}, which returned EIO"
    );
    for &node in &victims {
        set_drive_faults(harness, node, DriveKind::Data, DriveFault::Clear)?;
    }
    harness.record_exemption(ExemptionScope::Reads, start_time)
}

fn corrupt_three_columns(harness: &mut Harness) -> Result<()> {
    let victims = harness.choose_victims(3)?;
    harness.stop_workload()?;
    let decodable_paths = wait_for_decodable_paths(harness, &victims)?;
    harness.kill_all_processes()?;
    let start_time = get_time();
    log_step(format_args!(
        "corrupting the data drives of nodes {victims:?}"
    ));
    let corruptions = (victims.iter())
        .flat_map(|&node| list_drive_paths(harness, node, DriveKind::Data))
        .map(|path| Corruption::corrupt_drive(path, ZONE_SIZE_BYTES))
        .collect::<Result<Vec<_>>>()?;
    harness.start_all_processes()?;
    read_back_with_losses(harness, &decodable_paths)?;
    harness.kill_nodes(&list_nodes())?;
    corruptions
        .into_iter()
        .try_for_each(Corruption::restore_blocks)?;
    harness.record_exemption(ExemptionScope::Reads, start_time)?;
    harness.start_nodes(&list_nodes())
}
