//! Injects one round of faults, and ends them.
//!
//! A round has two victim nodes. Only they lose state, are damaged or stay away for long; any
//! other node only crashes and restarts promptly. The next round starts after repair.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::cluster::{AdminAction, ChangeCluster, NodeMode};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, NodeId, ZoneId};
use shinglefs_zone::{Fault, ZonedDevice};
use tokio::task::JoinHandle;

use crate::Cluster;
use crate::crash_points::{CLEANING_STEPS, OTHER_STEPS, TRANSACTION_STEPS};
use crate::platform::drive::{DriveSnapshot, PendingFaults, SimulatedDrive};
use crate::platform::observer::CrashTrigger;
use crate::profile::choose_value;
use crate::workload::Model;

/// A client that is silent for less than this keeps its sessions.
const MAX_HARMLESS_SILENCE_MS: u64 = 8000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    NodeCrash,
    NodePause,
    CrashAtDriveCommand,
    CrashAtRequest,
    LeaderCrash,
    ClusterCrash,
    ClientCrash,
    ClientPause,
    ClientIsolation,
    Partition,
    ConnectionReset,
    ClockStep,
    DriveStall,
    DeadDrive,
    DeadZone,
    BitFlip,
    UnreadableBlock,
    MisdirectedWrite,
    OldDrives,
    EmptyDrives,
    Drain,
    AddShard,
}

impl FaultKind {
    pub const ALL: [Self; 22] = [
        Self::NodeCrash,
        Self::NodePause,
        Self::CrashAtDriveCommand,
        Self::CrashAtRequest,
        Self::LeaderCrash,
        Self::ClusterCrash,
        Self::ClientCrash,
        Self::ClientPause,
        Self::ClientIsolation,
        Self::Partition,
        Self::ConnectionReset,
        Self::ClockStep,
        Self::DriveStall,
        Self::DeadDrive,
        Self::DeadZone,
        Self::BitFlip,
        Self::UnreadableBlock,
        Self::MisdirectedWrite,
        Self::OldDrives,
        Self::EmptyDrives,
        Self::Drain,
        Self::AddShard,
    ];
}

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
    /// The time before which a client that has just returned is left alone.
    quiet_times_ms: BTreeMap<usize, u64>,
    /// Node and drive indexes.
    dead_drives: BTreeSet<(usize, usize)>,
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
            quiet_times_ms: BTreeMap::new(),
            dead_drives: BTreeSet::new(),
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

    fn list_leaders(&mut self) -> Vec<usize> {
        let status = self
            .cluster
            .run_on_admin(async |auditor| auditor.get_status().await);
        status
            .groups
            .iter()
            .filter_map(|group| Some(group.leader?.0 as usize))
            .collect()
    }

    /// Injects faults of the given kinds for a while, and returns with every fault ended.
    pub fn run_round(&mut self, kinds: &[FaultKind]) {
        let leaders = self.list_leaders();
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
        self.end_faults();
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
        for node in self.choose_nodes(node_count) {
            if self.generator.random_bool(0.3) {
                self.cluster.cut_power(node);
                self.schedule_return(node, duration_ms);
            } else {
                self.cluster.hosts[node].drives[1..]
                    .iter()
                    .for_each(|drive| drive.inject_fault(Fault::DeadDrive));
            }
        }
        self.run_for(duration_ms);
        let drives = self.cluster.hosts.iter().flat_map(|host| &host.drives);
        drives.for_each(|drive| drive.emulator.clear_faults());
        self.end_faults();
    }

    fn end_faults(&mut self) {
        tracing::info!("ending the faults");
        self.cluster.observer.set_crash_trigger(None);
        for drive in self.cluster.hosts.iter().flat_map(|host| &host.drives) {
            *drive.pending_faults.lock() = PendingFaults::default();
        }
        for (node, drive_index) in std::mem::take(&mut self.dead_drives) {
            self.cluster.hosts[node].drives[drive_index]
                .emulator
                .clear_faults();
            if drive_index == 0 || self.generator.random() {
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
            self.cluster.step();
            let now_ms = self.get_time_ms();
            for index in 0..self.cluster.hosts.len() {
                match self.return_times_ms.get(&index) {
                    Some(&time_ms) if time_ms <= now_ms => self.restore_host(index),
                    None if self.cluster.hosts[index].process.is_none() => {
                        let delay_ms = self.generator.random_range(1..2500);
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
        self.quiet_times_ms.insert(index, self.get_time_ms() + 4000);
        self.cluster
            .network
            .heal_host(&self.cluster.hosts[index].name);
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
        model.conditions.lock().silenced_hosts.remove(&index);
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
        // The auditor reads the old drive for as long as a segment refers to it.
        self.cluster.hosts[node].drives[drive_index].inject_fault(Fault::DeadDrive);
        self.cluster.hosts[node].drives[drive_index] = self.cluster.create_drive(node, drive_index);
    }

    fn crash_host(&mut self, index: usize) {
        if self.generator.random_bool(0.7) {
            self.cluster.cut_power(index);
        } else {
            self.cluster.kill_process(index);
        }
    }

    fn inject_fault(&mut self, kind: FaultKind, leaders: &[usize]) {
        let node_count = self.cluster.options.node_count;
        let victim = choose_value(&mut self.generator, &self.victims);
        let any_host = self
            .generator
            .random_range(0..self.cluster.get_admin_index());
        let max_duration_ms = choose_value(
            &mut self.generator,
            &[500, 500, 3000, 3000, 8000, 8000, 20_000, 50_000],
        );
        let duration_ms = self.generator.random_range(1..max_duration_ms);
        tracing::info!(?kind, victim, any_host, duration_ms, "injecting a fault");
        self.cluster
            .observer
            .count_event(&format!("fault {kind:?}"));
        let is_victim_present = !self.return_times_ms.contains_key(&victim);
        let (hosts, network) = (&self.cluster.hosts, &self.cluster.network);
        match kind {
            FaultKind::NodeCrash | FaultKind::NodePause | FaultKind::Partition
                if !is_victim_present => {}
            FaultKind::NodeCrash => {
                self.crash_host(victim);
                self.schedule_return(victim, duration_ms);
            }
            FaultKind::NodePause => {
                self.cluster.set_paused(victim, true);
                self.schedule_return(victim, duration_ms);
            }
            FaultKind::Partition => {
                let mut probabilities = [0.0, 0.4, 1.0];
                probabilities.shuffle(&mut self.generator);
                let is_symmetric = self.generator.random_bool(0.3);
                for (index, peer) in hosts.iter().enumerate() {
                    // A client that cannot reach a leader for long loses its session.
                    if index == victim
                        || (index >= node_count && duration_ms > MAX_HARMLESS_SILENCE_MS)
                    {
                        continue;
                    }
                    if is_symmetric || self.generator.random_bool(probabilities[0]) {
                        network.partition_one_way(&hosts[victim].name, &peer.name);
                    }
                    if is_symmetric || self.generator.random_bool(probabilities[1]) {
                        network.partition_one_way(&peer.name, &hosts[victim].name);
                    }
                }
                self.schedule_return(victim, duration_ms);
            }
            FaultKind::CrashAtDriveCommand => {
                let drives = &hosts[any_host % node_count].drives;
                let drive = &drives[self.generator.random_range(0..drives.len())];
                drive.pending_faults.lock().command_count_until_crash =
                    Some(self.generator.random_range(0..20));
            }
            FaultKind::CrashAtRequest => {
                let observer = &self.cluster.observer;
                let mut events = [TRANSACTION_STEPS, CLEANING_STEPS, OTHER_STEPS].concat();
                events.retain(|event| observer.get_event_count(event) > 0);
                let max_delay_ms = choose_value(&mut self.generator, &[0, 5, 20, 80]);
                let delay_ms = self.generator.random_range(0..=max_delay_ms);
                observer.set_crash_trigger(Some(CrashTrigger {
                    event: choose_value(&mut self.generator, &events),
                    delay_ms,
                }));
            }
            FaultKind::LeaderCrash => {
                let leader = choose_value(&mut self.generator, leaders);
                self.crash_host(leader);
            }
            FaultKind::ClusterCrash => {
                let host_count = if self.generator.random() {
                    node_count
                } else {
                    self.cluster.get_admin_index()
                };
                (0..host_count).for_each(|index| self.cluster.cut_power(index));
            }
            FaultKind::Drain => self.start_admin_task(AdminAction::SetNodeMode(
                NodeId(victim as u32),
                NodeMode::Draining,
            )),
            FaultKind::AddShard => self.start_admin_task(AdminAction::SetShardCount(
                self.cluster.options.shard_count + 1,
            )),
            FaultKind::ConnectionReset => network.reset_connections(&hosts[any_host].name),
            FaultKind::ClockStep => {
                let offset_ms = self.generator.random_range(-100_000_000..100_000_000);
                hosts[any_host]
                    .wall_clock_offset_ms
                    .store(offset_ms, Ordering::Relaxed);
            }
            FaultKind::ClientCrash | FaultKind::ClientPause | FaultKind::ClientIsolation => {
                self.inject_client_fault(kind, duration_ms)
            }
            FaultKind::OldDrives | FaultKind::EmptyDrives => {
                self.revert_drives(victim, kind == FaultKind::OldDrives)
            }
            _ => self.inject_drive_fault(kind, victim, duration_ms),
        }
    }

    fn inject_client_fault(&mut self, kind: FaultKind, mut duration_ms: u64) {
        let index = self
            .generator
            .random_range(self.cluster.options.node_count..self.cluster.get_admin_index());
        let is_quiet = self
            .quiet_times_ms
            .get(&index)
            .is_some_and(|time_ms| *time_ms > self.get_time_ms());
        if is_quiet || self.return_times_ms.contains_key(&index) {
            return;
        }
        // Most faults hit a client whose stripe has reached only some of its columns.
        let append_count = self.cluster.observer.get_event_count("AppendBlocks");
        for _ in 0..choose_value(&mut self.generator, &[0, 1000, 1000]) {
            if self.cluster.observer.get_event_count("AppendBlocks") == append_count {
                self.run_for(1);
            }
        }
        if kind == FaultKind::ClientCrash {
            return self.crash_host(index);
        }
        if duration_ms > MAX_HARMLESS_SILENCE_MS {
            duration_ms = 28_000 + duration_ms % 10_000;
            self.model.conditions.lock().silenced_hosts.insert(index);
        }
        match kind {
            FaultKind::ClientPause => self.cluster.set_paused(index, true),
            _ => self
                .cluster
                .network
                .isolate_host(&self.cluster.hosts[index].name),
        }
        tracing::info!(
            host = self.cluster.hosts[index].name,
            duration_ms,
            "silencing a client"
        );
        self.schedule_return(index, duration_ms);
    }

    /// Restarts the node with some of its drives old or empty.
    fn revert_drives(&mut self, node: usize, is_old: bool) {
        self.cluster.cut_power(node);
        let is_whole_node: bool = self.generator.random();
        for drive_index in 0..self.cluster.hosts[node].drives.len() {
            if !is_whole_node && self.generator.random() {
                continue;
            }
            self.replace_drive(node, drive_index);
            if is_old {
                tracing::info!(node, drive_index, "restoring an old drive");
                let (drive, snapshot) = &self.snapshots[&node][drive_index];
                drive.restore_snapshot(snapshot);
                drive.emulator.clear_faults();
                self.cluster.hosts[node].drives[drive_index] = drive.clone();
            }
        }
    }

    fn inject_drive_fault(&mut self, kind: FaultKind, node: usize, duration_ms: u64) {
        let drive_index = self
            .generator
            .random_range(0..self.cluster.hosts[node].drives.len());
        tracing::info!(node, drive_index, "damaging a drive");
        let drive = self.cluster.hosts[node].drives[drive_index].clone();
        let geometry = drive.emulator.geometry();
        let block_count = (geometry.zone_size_bytes / BLOCK_SIZE_BYTES as u64) as u32;
        let generator = &mut self.generator;
        let mut choose_block = || -> (ZoneId, u32, u32) {
            let block_limit = choose_value(generator, &[2, 4, block_count]);
            (
                ZoneId(generator.random_range(1..geometry.zone_count)),
                generator.random_range(0..block_limit),
                generator.random(),
            )
        };
        let (zone, block, _) = choose_block();
        match kind {
            FaultKind::DriveStall => {
                drive.pending_faults.lock().stall_end_ms =
                    self.cluster.observer.get_time_ms() + duration_ms;
                return;
            }
            FaultKind::DeadDrive => {
                drive.inject_fault(Fault::DeadDrive);
                self.dead_drives.insert((node, drive_index));
            }
            FaultKind::DeadZone if block % 2 == 0 => drive.inject_fault(Fault::DeadZone { zone }),
            FaultKind::DeadZone => drive.inject_fault(Fault::ReadOnlyZone { zone }),
            FaultKind::MisdirectedWrite => {
                drive.pending_faults.lock().next_write_fault =
                    Some(Fault::MisdirectedWrite { zone, block })
            }
            _ => {
                for _ in 0..40 {
                    let (zone, block, bit) = choose_block();
                    drive.damage_written_block(
                        zone,
                        block,
                        (kind == FaultKind::BitFlip).then_some(bit),
                    );
                }
            }
        }
        if drive_index == 0 {
            self.damaged_nodes.insert(node);
        }
    }
}
