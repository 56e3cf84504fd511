//! One cluster under load, and the checks that end every scenario.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use shinglefs_bench::{ClusterOptions, ClusterStatus, LocalCluster};

use super::nodes::{Nodes, get_process_directory};
use super::process::{STEP_TIMEOUT, run_command, wait_for_success, wait_for_value};
use super::scenarios::Scenario;
use super::upgrades::Release;
use super::{ScenarioOptions, network};
use crate::check::check_history;
use crate::history::{
    Event, Exemption, ExemptionScope, History, HistoryWriter, Outcome, Time, get_time,
    list_history_files, parse_events,
};

pub const NODE_COUNT: usize = 12;
pub const DRIVES_PER_NODE: usize = 2;
/// The workload runs on these mounts. One more mount is idle.
pub const MOUNT_COUNT: usize = 3;
pub const ZONE_SIZE_BYTES: u64 = 256 << 10;
const WORKLOAD_CLIENT_ID: u8 = 0;
const PREPARE_CLIENT_ID: u8 = 1;

#[derive(Deserialize)]
struct GroupStatus {
    leader: Option<usize>,
    voters: Vec<usize>,
}

#[derive(Deserialize)]
struct GroupStatuses {
    cluster_map: GroupStatus,
    shards: Vec<GroupStatus>,
}

pub struct Harness {
    pub cluster: LocalCluster,
    pub random: ChaCha8Rng,
    nodes: Nodes,
    /// Also holds the breakpoints of the nodes.
    directory: PathBuf,
    seed: u64,
    workload: Option<Child>,
    last_client_id: u8,
    exemptions: HistoryWriter,
    cleaner_bytes_at_start: u64,
}

pub fn log_step(message: impl std::fmt::Display) {
    println!("{} {message}", get_time());
}

pub fn list_nodes() -> Vec<usize> {
    (0..NODE_COUNT).collect()
}

/// Returns the scope of errors on a mount of the running workload.
pub fn get_mount_scope(mount: usize) -> ExemptionScope {
    ExemptionScope::Mount(format!("{WORKLOAD_CLIENT_ID}.{mount}"))
}

/// Returns the scope of errors after such a mount has lost its sessions or its worker.
pub fn get_session_scope(mount: usize) -> ExemptionScope {
    ExemptionScope::Session(format!("{WORKLOAD_CLIENT_ID}.{mount}"))
}

/// Whether an operation in `text`, a suffix of a history file, began after `time` and succeeded.
fn has_progress(text: &str, time: Time) -> bool {
    parse_events(text).any(|event| match event {
        Ok(Event::Completion { outcome, calls, .. }) => {
            !matches!(outcome, Outcome::Failed(_)) && calls[0].start_time > time
        }
        _ => false,
    })
}

impl Harness {
    /// Starts a cluster, fills it to about half, and starts the workload.
    pub fn start(options: &ScenarioOptions, scenario: Scenario) -> Result<Self> {
        let uses_partitions = scenario.uses_partitions();
        let cluster_options = ClusterOptions {
            node_count: NODE_COUNT,
            drives_per_node: DRIVES_PER_NODE,
            zones_per_drive: 128,
            zone_size_bytes: ZONE_SIZE_BYTES,
            metadata_drive_size_bytes: 128 << 20,
            shard_count: scenario.get_shard_count(),
            mount_count: MOUNT_COUNT + 1,
            ..ClusterOptions::default()
        };
        if uses_partitions {
            network::install_connection_marks(NODE_COUNT)?;
        }
        let directory = options.directory.clone();
        let mut binary = std::env::current_exe()?;
        if matches!(scenario, Scenario::Upgrades) {
            binary = directory.join("shinglefs");
            Release::Own.install_binary(&binary)?;
        }
        let cluster = LocalCluster::start(&binary, &directory.join("cluster"), cluster_options)?;
        cluster.keep_directory();
        let mut hasher = DefaultHasher::new();
        (&options.name, options.seed).hash(&mut hasher);
        let mut harness = Self {
            nodes: Nodes::adopt_processes(&cluster, uses_partitions)?,
            cluster,
            random: ChaCha8Rng::seed_from_u64(hasher.finish()),
            exemptions: HistoryWriter::create(&directory.join("history"), "exemptions")?,
            directory,
            seed: hasher.finish(),
            workload: None,
            last_client_id: PREPARE_CLIENT_ID,
            cleaner_bytes_at_start: 0,
        };
        if uses_partitions {
            harness.kill_nodes(&list_nodes())?;
            harness.start_nodes(&list_nodes())?;
        }
        if let Err(error) = harness.start_workload() {
            harness.save_evidence();
            return Err(error);
        }
        Ok(harness)
    }

    fn start_workload(&mut self) -> Result<()> {
        self.wait_until_healthy()?;
        let seed = format!("--seed={}", self.seed);
        let mut prepare = self.create_command("prepare", PREPARE_CLIENT_ID);
        run_command(prepare.arg(&seed), STEP_TIMEOUT)?;
        self.cleaner_bytes_at_start = self.wait_until_healthy()?.cleaner_bytes_written;
        let mut workload = self.create_command("workload", WORKLOAD_CLIENT_ID);
        workload.args([&seed, "--duration-seconds=86400", "--stop-file"]);
        self.workload = Some(workload.arg(self.directory.join("stop")).spawn()?);
        log_step("the workload started");
        self.sleep_random_duration(2000, 4000);
        Ok(())
    }

    pub fn get_history_directory(&self) -> PathBuf {
        self.directory.join("history")
    }

    fn create_command(&self, subcommand: &str, client_id: u8) -> Command {
        let mut command = Command::new(&self.cluster.admin().binary);
        command.args([
            "fault-test",
            subcommand,
            &format!("--client-id={client_id}"),
        ]);
        command.arg("--history").arg(self.get_history_directory());
        for mount in 0..MOUNT_COUNT {
            command.arg("--mount").arg(self.cluster.mount_path(mount));
        }
        command
    }

    pub fn sleep_random_duration(&mut self, min_ms: u64, max_ms: u64) {
        sleep(Duration::from_millis(
            self.random.random_range(min_ms..=max_ms),
        ));
    }

    pub fn kill_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        log_step(format_args!("killing nodes {nodes:?}"));
        self.nodes.kill_nodes(&self.cluster, nodes)
    }

    pub fn start_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        log_step(format_args!("starting nodes {nodes:?}"));
        self.nodes.start_nodes(&self.cluster, nodes)
    }

    pub fn upgrade_processes(&mut self) -> Result<()> {
        log_step("upgrading all nodes and mounts");
        self.cluster.upgrade_processes()?;
        self.nodes = Nodes::adopt_processes(&self.cluster, false)?;
        Ok(())
    }

    /// Makes the first node that reaches `step` stop there.
    pub fn set_breakpoint(&self, step: &str) -> Result<()> {
        File::create(self.directory.join(step))?;
        Ok(())
    }

    /// Returns the node that has stopped at the breakpoint of `step`.
    pub fn wait_for_breakpoint(&self, step: &str) -> Result<usize> {
        let node = wait_for_value(STEP_TIMEOUT, || self.nodes.find_stopped_node(&self.cluster))
            .with_context(|| format!("no node reached the step {step:?}"))?;
        log_step(format_args!("node {node} stopped at the step {step:?}"));
        Ok(node)
    }

    pub fn wait_for_mount_exit(&self, mount: usize, timeout: Duration) -> Result<()> {
        let directory = get_process_directory(&self.cluster, &format!("mount-{mount}"))?;
        wait_for_value(timeout, || Ok((!directory.exists()).then_some(())))
            .with_context(|| format!("mount {mount} did not exit"))
    }

    pub fn kill_mount(&self, mount: usize) -> Result<()> {
        log_step(format_args!("killing mount {mount}"));
        self.cluster.kill_mount(mount)?;
        self.wait_for_mount_exit(mount, STEP_TIMEOUT)
    }

    /// Returns a node that is not in `victims`: usually a leader, or a voter beside a victim.
    pub fn choose_victim(&mut self, victims: &[usize]) -> Result<usize> {
        let status: GroupStatuses = wait_for_value(STEP_TIMEOUT, || {
            let text = self.cluster.admin().run_subcommand("status", &["--json"]);
            Ok(text.ok().and_then(|text| serde_json::from_str(&text).ok()))
        })
        .context("status reports no leaders")?;
        let groups = status.shards.iter().chain([&status.cluster_map]);
        let mut candidates: Vec<_> = match self.random.random_range(0..4) {
            0 => Vec::new(),
            1 if !victims.is_empty() => groups
                .filter(|group| group.voters.contains(&victims[0]))
                .flat_map(|group| group.voters.clone())
                .collect(),
            _ => groups.filter_map(|group| group.leader).collect(),
        };
        if candidates.iter().all(|node| victims.contains(node)) {
            candidates = list_nodes();
        }
        candidates.retain(|node| !victims.contains(node));
        Ok(*candidates.choose(&mut self.random).expect("a node remains"))
    }

    pub fn choose_victims(&mut self, count: usize) -> Result<Vec<usize>> {
        let mut victims = Vec::new();
        for _ in 0..count {
            victims.push(self.choose_victim(&victims)?);
        }
        Ok(victims)
    }

    /// Returns the nodes of each segment of a file, from the tables `COLUMN NODE ...` of `file-info`.
    pub fn list_segment_nodes(&self, path: &Path) -> Result<Vec<Vec<usize>>> {
        let text =
            (self.cluster.admin()).run_subcommand("file-info", &[&path.to_string_lossy()])?;
        let list_nodes = |table: &str| {
            let rows = table.lines().skip(1);
            Vec::from_iter(rows.map_while(|row| row.split_whitespace().nth(1)?.parse().ok()))
        };
        Ok(text.split("\nCOLUMN").skip(1).map(list_nodes).collect())
    }

    /// Allows the errors of `scope` in operations that overlap the time since `start_time`.
    pub fn record_exemption(&self, scope: ExemptionScope, start_time: Time) -> Result<()> {
        self.exemptions.write_event(&Event::Exemption(Exemption {
            scope,
            start_time,
            end_time: get_time(),
        }))
    }

    /// Waits until each thread whose history name starts with one of `prefixes` has completed an
    /// operation that it began after this call.
    pub fn wait_for_threads(&self, prefixes: &[impl AsRef<str>]) -> Result<()> {
        let time = get_time();
        let mut threads = Vec::new();
        for path in list_history_files(&self.get_history_directory())? {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if (prefixes.iter()).any(|prefix| name.starts_with(prefix.as_ref())) {
                let mut file = File::open(&path)?;
                file.seek(SeekFrom::End(0))?;
                threads.push((name.into_owned(), file, String::new()));
            }
        }
        ensure!(!threads.is_empty(), "the workload has no matching thread");
        let result = wait_for_value(STEP_TIMEOUT, || {
            for (_, file, text) in &mut threads {
                file.read_to_string(text)?;
            }
            threads.retain(|(_, _, text)| !has_progress(text, time));
            Ok(threads.is_empty().then_some(()))
        });
        let names: Vec<_> = threads.iter().map(|(name, ..)| name).collect();
        result.with_context(|| format!("threads {names:?} make no progress"))?;
        log_step("the workload makes progress");
        Ok(())
    }

    pub fn wait_for_progress(&self) -> Result<()> {
        self.wait_for_threads(&crate::workload::ROLES.map(|(role, ..)| role))
    }

    /// Also checks P4 and the open-zone limit.
    pub fn wait_until_healthy(&mut self) -> Result<ClusterStatus> {
        let result = self
            .cluster
            .admin()
            .wait_for_status(STEP_TIMEOUT, |status| {
                status.health == "healthy" && status.degraded_segment_count == Some(0)
            });
        self.nodes.ensure_running(&self.cluster)?;
        let status = result?;
        log_step("the cluster is healthy");
        ensure!(
            status.rejected_write_count == 0 && status.max_open_zone_count <= 128,
            "rejected_write_count={}, expected 0; max_open_zone_count={}, expected at most 128",
            status.rejected_write_count,
            status.max_open_zone_count
        );
        Ok(status)
    }

    /// Each thread ends after its current step.
    pub fn request_workload_stop(&self) -> Result<()> {
        File::create(self.directory.join("stop"))?;
        Ok(())
    }

    pub fn stop_workload(&mut self) -> Result<()> {
        if let Some(mut workload) = self.workload.take() {
            self.request_workload_stop()?;
            wait_for_success(&mut workload, STEP_TIMEOUT).context("the workload did not stop")?;
            log_step("the workload stopped");
        }
        Ok(())
    }

    /// Kills every node and every mount of the workload, so that no cache survives.
    pub fn kill_all_processes(&mut self) -> Result<()> {
        self.kill_nodes(&list_nodes())?;
        (0..MOUNT_COUNT).try_for_each(|mount| self.kill_mount(mount))
    }

    pub fn start_all_processes(&mut self) -> Result<()> {
        self.start_nodes(&list_nodes())?;
        self.cluster.start_missing_processes()
    }

    /// Returns the prefix of the mount names in the read-back's history.
    pub fn read_back_files(&mut self) -> Result<String> {
        self.last_client_id += 1;
        let mut command = self.create_command("read-back", self.last_client_id);
        run_command(&mut command, STEP_TIMEOUT)?;
        log_step("the read-back finished");
        Ok(format!("{}.", self.last_client_id))
    }

    /// Checks recovery, then that everything survives a full crash and two further lost nodes.
    pub fn verify_recovery(&mut self) -> Result<()> {
        if self.workload.is_some() {
            self.wait_for_progress()?;
        }
        self.wait_until_healthy()?;
        self.stop_workload()?;
        self.cluster.admin().run_fsck()?;
        let status = self.wait_until_healthy()?;
        let cleaned_bytes = status.cleaner_bytes_written - self.cleaner_bytes_at_start;
        ensure!(cleaned_bytes > 0, "the cleaner copied nothing");
        self.kill_all_processes()?;
        self.start_all_processes()?;
        self.wait_until_healthy()?;
        let victims = self.choose_victims(2)?;
        self.kill_nodes(&victims)?;
        self.read_back_files()?;
        self.start_nodes(&victims)?;
        self.wait_until_healthy()?;
        let report = crate::check_directories(&[self.get_history_directory()], 0)?;
        println!(
            "{report}, {} MB cleaned, {} MB repaired",
            cleaned_bytes / 1_000_000,
            status.repair_bytes_written / 1_000_000
        );
        Ok(())
    }

    /// Saves the status and what the history shows so far, and deletes the drives.
    pub fn save_evidence(&self) {
        let status = self.cluster.admin().run_subcommand("status", &["--json"]);
        let text = status.unwrap_or_else(|error| format!("{error:#}"));
        let report = History::load(&[self.get_history_directory()], 0).map(|history| {
            let report = check_history(&history);
            format!("{report}\n")
        });
        let report = report.unwrap_or_else(|error| format!("{error:#}"));
        let result = fs::write(self.directory.join("status.json"), text)
            .and_then(|()| fs::write(self.directory.join("partial-check.txt"), report))
            .and_then(|()| fs::remove_dir_all(self.cluster.directory().join("nodes")));
        if let Err(error) = result {
            println!("cannot save the evidence: {error}");
        }
    }
}
