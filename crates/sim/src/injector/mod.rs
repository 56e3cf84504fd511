//! Injects one round of faults, and ends them.
//!
//! A round has two victim nodes. Only they lose state, are damaged or stay away for long; any
//! other node only crashes and restarts promptly. The next round starts after repair.

mod faults;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::cluster::{AdminAction, ChangeCluster, NodeMode};
use shinglefs_protocol::{MIN_COLUMN_COUNT, NodeId};
use shinglefs_zone::Fault;
use tokio::task::JoinHandle;

use crate::Cluster;
use crate::audit::Auditor;
use crate::kinds::FaultKind;
use crate::platform::drive::{DriveSnapshot, PendingFaults, SimulatedDrive};
use crate::profile::choose_value;
use crate::workload::Model;

/// How long a host counts as disturbed after its return.
const EXEMPTION_MS: u64 = 4000;
/// The time from a node's start to its first heartbeat.
const REJOIN_MS: u64 = 500;
/// A failed drive must be readable this long after it works again.
const DRIVE_REOPEN_MS: u64 = 10_000;

pub struct Injector {
    pub cluster: Cluster,
    /// The task that runs each client host's workloads.
    pub workload_tasks: BTreeMap<usize, JoinHandle<()>>,
    generator: ChaCha8Rng,
    model: Arc<Model>,
    victims: Vec<usize>,
    /// Earlier contents of each victim's drives, with the drive that had them.
    snapshots: BTreeMap<usize, Vec<(Arc<SimulatedDrive>, DriveSnapshot)>>,
    /// When each crashed, paused or partitioned host returns.
    return_times_ms: BTreeMap<usize, u64>,
    /// The time before which a client that has just returned gets no fault.
    exemption_end_times_ms: BTreeMap<usize, u64>,
    /// Node and drive indexes.
    dead_drives: BTreeSet<(usize, usize)>,
    /// The data drives among those that serve no read.
    unreadable_drives: BTreeSet<(usize, usize)>,
    /// Nodes whose metadata drive has damage that only a restart finds.
    damaged_nodes: BTreeSet<usize>,
    admin_tasks: Vec<JoinHandle<()>>,
}

impl Injector {
    pub fn new(cluster: Cluster, model: Arc<Model>, generator: ChaCha8Rng) -> Self {
        let mut injector = Self {
            cluster,
            model,
            generator,
            workload_tasks: BTreeMap::new(),
            victims: Vec::new(),
            snapshots: BTreeMap::new(),
            return_times_ms: BTreeMap::new(),
            exemption_end_times_ms: BTreeMap::new(),
            dead_drives: BTreeSet::new(),
            unreadable_drives: BTreeSet::new(),
            damaged_nodes: BTreeSet::new(),
            admin_tasks: Vec::new(),
        };
        for index in injector.cluster.options.node_count..injector.cluster.get_admin_index() {
            injector.start_host(index);
        }
        injector
    }

    fn get_time_ms(&self) -> u64 {
        self.cluster.observer.get_time_ms()
    }

    fn choose_nodes(&mut self, count: usize) -> Vec<usize> {
        let mut nodes: Vec<_> = (0..self.cluster.options.node_count).collect();
        nodes.shuffle(&mut self.generator);
        nodes.truncate(count);
        nodes
    }

    /// Injects faults of the given kinds for a while, and returns with every fault ended.
    pub fn run_round(&mut self, kinds: &[FaultKind]) {
        let leaders = self.cluster.list_leaders();
        self.victims = self.choose_nodes(2);
        let leader = choose_value(&mut self.generator, &leaders);
        if !self.victims.contains(&leader) {
            self.victims[0] = leader;
        }
        tracing::info!(victims = ?self.victims, "starting a round of faults");
        self.snapshots.clear();
        self.victims
            .clone()
            .into_iter()
            .for_each(|node| self.take_snapshots(node));
        let end_time_ms = self.get_time_ms() + self.generator.random_range(5000..16_000);
        let max_gap_ms = choose_value(&mut self.generator, &[600, 2000, 4000]);
        while self.get_time_ms() < end_time_ms {
            let gap_ms = self.generator.random_range(0..max_gap_ms);
            self.run_for(gap_ms);
            let kind = choose_value(&mut self.generator, kinds);
            self.inject_fault(kind, &leaders);
        }
        if self.model.profile.is_repair_unaided {
            self.wait_for_rebuilds();
        }
        self.end_faults();
        if self.model.profile.is_repair_unaided {
            // The next round must find no latent damage on a metadata drive.
            self.cluster.run_on_admin(Auditor::wait_until_repaired);
            self.cluster
                .run_on_admin(async |auditor| auditor.scrub_drives().await);
        }
        self.wait_for_admin_tasks();
        for node in self.victims.clone() {
            self.start_admin_task(AdminAction::SetNodeMode(
                NodeId(node as u32),
                NodeMode::Active,
            ));
        }
        self.wait_for_admin_tasks();
    }

    /// The cluster may refuse the action, for example a drain that leaves too few nodes.
    fn start_admin_task(&mut self, action: AdminAction) {
        let admin = self.cluster.get_auditor().cluster;
        let task = self
            .cluster
            .spawn_task(self.cluster.get_admin_index(), async move {
                if let Err(error) = admin
                    .call_map_leader(&ChangeCluster {
                        action,
                        is_dry_run: false,
                    })
                    .await
                {
                    tracing::info!(%error, "an administrative action was refused");
                }
            });
        self.admin_tasks.push(task);
    }

    fn wait_for_admin_tasks(&mut self) {
        for task in std::mem::take(&mut self.admin_tasks) {
            self.cluster.wait_for_task("an administrative action", task);
        }
    }

    /// Takes away the data drives or the power of three to five nodes, and gives them back.
    pub fn exceed_tolerance(&mut self) {
        let node_count = self.generator.random_range(3..=5);
        let duration_ms = self.generator.random_range(5000..25_000);
        tracing::info!(node_count, "exceeding the fault tolerance");
        self.model.conditions.lock().outage_end_ms =
            self.get_time_ms() + duration_ms + DRIVE_REOPEN_MS;
        let mut dead_drives = Vec::new();
        for node in self.choose_nodes(node_count) {
            self.model.conditions.lock().outage_nodes.insert(node);
            if self.generator.random_bool(0.3) {
                self.cluster.cut_power(node);
                self.schedule_return(node, duration_ms);
            } else {
                dead_drives.extend_from_slice(&self.cluster.hosts[node].drives[1..]);
            }
        }
        for drive in &dead_drives {
            drive.inject_fault(Fault::DeadDrive);
        }
        self.run_for(duration_ms);
        // Only these drives are recovered. On another, a dead zone would return open, unknown to its node.
        for drive in &dead_drives {
            drive.emulator.clear_faults();
        }
        self.end_faults();
    }

    /// Waits until no live byte has a column on a drive that is still unreadable.
    fn wait_for_rebuilds(&mut self) {
        let drives = std::mem::take(&mut self.unreadable_drives);
        let profile = &self.model.profile;
        // The data must fit on the other nodes, and a node without its metadata drive reports no drive.
        if drives.is_empty()
            || profile.is_filling
            || profile.has_ballast
            || profile.cluster.node_count < MIN_COLUMN_COUNT + self.victims.len()
            || self
                .dead_drives
                .iter()
                .any(|(_, drive_index)| *drive_index == 0)
        {
            return;
        }
        let rebuild = self.cluster.get_auditor().wait_until_evacuated(drives);
        let task = self
            .cluster
            .spawn_task(self.cluster.get_admin_index(), rebuild);
        while !task.is_finished() {
            self.run_for(100);
        }
        self.cluster
            .wait_for_task("the rebuild of dead drives", task);
        self.cluster.observer.count_event("dead drive rebuilt");
    }

    fn end_faults(&mut self) {
        tracing::info!("ending the faults");
        self.cluster.observer.set_crash_trigger(None);
        for drive in self.cluster.hosts.iter().flat_map(|host| &host.drives) {
            *drive.pending_faults.lock() = PendingFaults::default();
        }
        for (node, drive_index) in std::mem::take(&mut self.dead_drives) {
            self.cluster.hosts[node].drives[drive_index].clear_faults();
            if (drive_index == 0 && !self.model.profile.is_repair_unaided)
                || self.generator.random()
            {
                self.damaged_nodes.insert(node);
            }
            if self.damaged_nodes.contains(&node) && self.generator.random() {
                self.replace_drive(node, drive_index);
            }
        }
        for node in std::mem::take(&mut self.damaged_nodes) {
            self.cluster.kill_process(node);
        }
        // A crash trigger that has fired takes effect within this time.
        self.run_for(100);
        let is_down = |cluster: &Cluster| cluster.hosts.iter().any(|host| host.process.is_none());
        let deadline_ms = self.get_time_ms() + 120_000;
        while !self.return_times_ms.is_empty() || is_down(&self.cluster) {
            assert!(
                self.get_time_ms() < deadline_ms,
                "a node cannot start on working drives"
            );
            self.run_for(100);
        }
    }

    /// Also restarts the hosts that have crashed, and ends the pauses and partitions that are due.
    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.cluster.run_step();
            let now_ms = self.get_time_ms();
            for index in 0..self.cluster.hosts.len() {
                match self.return_times_ms.get(&index) {
                    Some(&time_ms) if time_ms <= now_ms => self.restore_host(index),
                    None if self.cluster.hosts[index].process.is_none() => {
                        let mut delay_ms = self.generator.random_range(1..2500);
                        // Two outages with no heartbeat between them could make a third node lost.
                        let may_lack_heartbeat = (self.exemption_end_times_ms.get(&index))
                            .is_some_and(|end_ms| now_ms < end_ms - EXEMPTION_MS + REJOIN_MS);
                        if may_lack_heartbeat && !self.victims.contains(&index) {
                            delay_ms = delay_ms.min(100);
                        }
                        self.schedule_return(index, delay_ms);
                    }
                    _ => {}
                }
            }
        }
    }

    fn schedule_return(&mut self, index: usize, delay_ms: u64) {
        self.return_times_ms
            .insert(index, self.get_time_ms() + delay_ms);
    }

    fn restore_host(&mut self, index: usize) {
        tracing::info!(host = self.cluster.hosts[index].name, "a host returns");
        self.return_times_ms.remove(&index);
        self.exemption_end_times_ms
            .insert(index, self.get_time_ms() + EXEMPTION_MS);
        self.cluster
            .network
            .heal_host(&self.cluster.hosts[index].name);
        (self.cluster.network).clear_host_rate(&self.cluster.hosts[index].name);
        self.cluster.set_paused(index, false);
        if self.cluster.hosts[index].process.is_none() {
            self.start_host(index);
        }
    }

    fn start_host(&mut self, index: usize) {
        if index < self.cluster.options.node_count {
            return self.cluster.start_node(index);
        }
        let model = self.model.clone();
        model.conditions.lock().expiry_end_times_ms.remove(&index);
        let task = self
            .cluster
            .start_client(index, move |client| model.run_workloads(client, index));
        self.workload_tasks.insert(index, task);
    }

    fn take_snapshots(&mut self, node: usize) {
        let drives = self.cluster.hosts[node].drives.iter();
        self.snapshots.insert(
            node,
            drives
                .map(|drive| (drive.clone(), drive.take_snapshot()))
                .collect(),
        );
    }

    fn replace_drive(&mut self, node: usize, drive_index: usize) {
        tracing::info!(node, drive_index, "replacing a drive with an empty one");
        self.cluster.kill_process(node);
        self.unreadable_drives.remove(&(node, drive_index));
        // The auditor reads the old drive for as long as a segment refers to it.
        self.cluster.hosts[node].drives[drive_index].inject_fault(Fault::DeadDrive);
        self.cluster.hosts[node].drives[drive_index] = self.cluster.create_drive(node, drive_index);
    }
}
