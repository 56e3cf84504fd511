//! The map leader's record of heartbeats, and the map changes that follow from it. It does no I/O.
//!
//! Silence is counted in ticks, not read from a clock. So a leader that is new, paused, unreachable or
//! cut off from its quorum never declares a node down early.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_placement::{ColumnPlacer, SpaceTracker};
use shinglefs_protocol::cluster::{
    ClusterMap, ClusterUsage, DelayCause, DriveInfo, GroupReport, MetadataDriveFault, NodeLiveness,
    NodeMode, ShardReport,
};
use shinglefs_protocol::cluster_update::{
    ClusterUpdate, MapDifference, MapUpdate, TableVersion, UsageUpdate,
};
use shinglefs_protocol::drive::{DriveReport, DriveSlot};
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_protocol::{Address, DriveId, Error, GroupId, NodeId, Result, ShardId};
use shinglefs_replication::is_term_superseded;
use shinglefs_routing::MapHistory;
use tokio::time::Instant;

use super::balance::{
    Eviction, LeaderTransfer, VoterPlanner, choose_eviction, choose_leader_transfer, is_active,
    list_groups,
};
use super::flapping::OutageSeries;
use super::mounts::MountTable;
use super::publisher::UsagePublisher;
use super::rebuilds::RebuildTracker;
use crate::ClusterConfig;
use crate::messages::{Heartbeat, HeartbeatReply, NodeIdentity, create_refusal};
use crate::state::MapChange;

/// About 20 times what an update of the summary takes.
const USAGE_AGE_PER_DRIVE: Duration = Duration::from_micros(10);
/// A row of a drive or a node has about 20 bytes, so whole copies take 40 MB/s and a fifth of a core.
const TRANSFER_TIME_PER_ROW: Duration = Duration::from_nanos(500);
/// The size of a shard's report, in such rows.
const ROWS_PER_SHARD: usize = 5;
/// Suffices for 80 nodes at once.
const MAX_TRANSFER_BACKLOG: Duration = Duration::from_millis(100);
const BALANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Balancing waits until no node or drive has failed or returned for this long. Each new leader postpones the
/// expiry of sessions, so those of the mounts that failed with a node must expire first.
const BALANCE_QUIET_PERIOD: Duration = SESSION_TIMEOUT.saturating_add(Duration::from_secs(10));

#[derive(Default)]
pub(super) struct NodeRecord {
    /// The heartbeats of a node that `is_unreachable` do not end it.
    pub silence: Duration,
    pub is_unreachable: bool,
    pub relayed_addresses: Vec<Address>,
    pub outages: OutageSeries,
    pub delay_cause: Option<DelayCause>,
    /// `None` until the node's first heartbeat to this leader.
    pub identity: Option<NodeIdentity>,
    /// The accepted drives of the last heartbeat.
    pub drives: BTreeMap<DriveId, DriveReport>,
    /// Whether the map has been found to agree with `drives`, and neither has changed since.
    are_drives_registered: bool,
    /// Why the other drives of the last heartbeat were refused.
    pub drive_refusals: Vec<(DriveId, String)>,
    /// The metadata drive, then the data drives.
    pub drive_slots: Vec<DriveSlot>,
    pub metadata_drive_fault: Option<MetadataDriveFault>,
    /// `None` until the first heartbeat.
    pub max_replica_count: Option<usize>,
    /// The last refusal of another process that claimed this node's id.
    pub duplicate_refusal: Option<(String, Instant)>,
}

impl NodeRecord {
    /// A damaged label lasts until an operator formats the drive, and affects no replica.
    pub fn has_working_metadata_drive(&self) -> bool {
        matches!(
            self.metadata_drive_fault,
            None | Some(
                MetadataDriveFault::DamagedLabel | MetadataDriveFault::UnusableLogMark { .. }
            )
        )
    }
}

pub(crate) struct Monitor {
    pub space: SpaceTracker,
    pub columns: ColumnPlacer,
    pub mounts: MountTable,
    pub(super) rebuilds: RebuildTracker,
    pub(super) config: ClusterConfig,
    pub(super) map: Arc<ClusterMap>,
    pub(super) nodes: BTreeMap<NodeId, NodeRecord>,
    pub(super) drive_failure_time: Option<Instant>,
    /// Since when each slow drive has been listed.
    pub(super) slow_start_times: BTreeMap<DriveId, Instant>,
    groups: BTreeMap<GroupId, (GroupReport, Instant)>,
    shards: BTreeMap<ShardId, ShardReport>,
    /// The term of the leader that sent each of `shards` to this map leader.
    shard_terms: BTreeMap<ShardId, u64>,
    /// The latest map version that can have changed the redundancy of a segment.
    pub(super) redundancy_version: u64,
    /// The keys of the map's drives by node.
    node_drives: BTreeMap<NodeId, Vec<DriveId>>,
    map_history: MapHistory,
    publisher: UsagePublisher,
    term: u64,
    /// When the whole copies that were admitted have been sent, at their rate.
    transfer_end_time: Instant,
    start_time: Instant,
    topology_change_time: Instant,
    next_balance_time: Instant,
    /// The time until which the last summary is reused.
    usage_expiry: Option<Instant>,
    leader_transfer: Option<LeaderTransfer>,
    eviction: Option<Eviction>,
}

fn group_drives(map: &ClusterMap) -> BTreeMap<NodeId, Vec<DriveId>> {
    let mut node_drives = BTreeMap::<_, Vec<_>>::new();
    for (&drive, info) in &map.drives {
        node_drives.entry(info.node).or_default().push(drive);
    }
    node_drives
}

fn list_redundancy_inputs(map: &ClusterMap) -> impl Iterator<Item = impl PartialEq> {
    map.list_drives()
        .map(|entry| (entry, map.nodes.get(&entry.1.node).map(|info| &info.rack)))
}

impl Monitor {
    /// `usage` is the last summary of the previous leader, and is used until nodes have reported.
    pub fn new(
        config: ClusterConfig,
        term: u64,
        map: Arc<ClusterMap>,
        usage: Arc<ClusterUsage>,
        now: Instant,
    ) -> Self {
        let shards = usage
            .shards
            .iter()
            .map(|report| (report.shard, report.clone()))
            .collect();
        Self {
            space: SpaceTracker::new(map.clone(), usage, now),
            columns: ColumnPlacer::default(),
            shard_terms: BTreeMap::new(),
            redundancy_version: map.version,
            node_drives: group_drives(&map),
            map_history: MapHistory::default(),
            publisher: UsagePublisher::new(term, now),
            term,
            transfer_end_time: now,
            mounts: MountTable::new(&map.parameters, now),
            rebuilds: RebuildTracker::default(),
            config,
            nodes: map
                .nodes
                .keys()
                .map(|&node| (node, NodeRecord::default()))
                .collect(),
            map,
            drive_failure_time: None,
            slow_start_times: BTreeMap::new(),
            groups: BTreeMap::new(),
            shards,
            start_time: now,
            topology_change_time: now,
            usage_expiry: None,
            next_balance_time: now,
            leader_transfer: None,
            eviction: None,
        }
    }

    pub fn set_map(&mut self, map: Arc<ClusterMap>, now: Instant) {
        if map.version <= self.map.version {
            return;
        }
        if map.nodes != self.map.nodes || map.drives != self.map.drives {
            self.topology_change_time = now;
        }
        if !list_redundancy_inputs(&map).eq(list_redundancy_inputs(&self.map)) {
            self.redundancy_version = map.version;
        }
        self.space.set_map(map.clone());
        let reports = self.nodes.values().flat_map(|node| node.drives.values());
        for report in reports.filter(|report| !self.map.drives.contains_key(&report.drive)) {
            self.space.record_report(report);
        }
        for record in self.nodes.values_mut() {
            record.are_drives_registered = false;
        }
        if let Some(difference) = MapDifference::new(&self.map, &map) {
            self.map_history.add_difference(Arc::new(difference));
        }
        self.node_drives = group_drives(&map);
        self.map = map;
    }

    pub fn handle_heartbeat(
        &mut self,
        heartbeat: Heartbeat,
        now: Instant,
    ) -> Result<HeartbeatReply> {
        let node = heartbeat.identity.node;
        self.check_identity(&heartbeat.identity, now)?;
        let mut drives = BTreeMap::new();
        let mut drive_refusals = Vec::new();
        for report in heartbeat.report.drives {
            if let Some(reason) = self.find_drive_refusal(node, &report) {
                drive_refusals.push((report.drive, reason));
            } else {
                self.space.record_report(&report);
                drives.insert(report.drive, report);
            }
        }
        let is_silent = heartbeat.is_unreachable && self.can_avoid_unreachable_nodes();
        let record = self.nodes.entry(node).or_default();
        let get_info = |report: &DriveReport| {
            (
                report.drive,
                report.zone_count,
                report.is_failed,
                report.unverified_start_id,
            )
        };
        *record = NodeRecord {
            are_drives_registered: record.are_drives_registered
                && (record.drives.values().map(get_info)).eq(drives.values().map(get_info)),
            silence: record.silence * u32::from(is_silent),
            is_unreachable: heartbeat.is_unreachable,
            relayed_addresses: heartbeat.relayed_addresses,
            outages: record.outages,
            delay_cause: heartbeat.delay_cause,
            identity: Some(heartbeat.identity),
            drives,
            drive_refusals,
            drive_slots: heartbeat.report.drive_slots,
            metadata_drive_fault: heartbeat.metadata_drive_fault,
            max_replica_count: Some(heartbeat.max_replica_count),
            duplicate_refusal: record.duplicate_refusal.take(),
        };
        for report in heartbeat.led_groups {
            let previous = self.groups.get(&report.group);
            if previous.is_none_or(|(previous, _)| previous.term <= report.term)
                && report.term >= self.map.get_min_term(report.group)
            {
                self.groups.insert(report.group, (report, now));
            }
        }
        for report in heartbeat.report.shards {
            let group = self.groups.get(&GroupId::Shard(report.shard));
            if let Some((group, _)) = group.filter(|(group, _)| group.leader == Some(node)) {
                self.shard_terms.insert(report.shard, group.term);
                (self.rebuilds).record_report(self.shards.get(&report.shard), &report, now);
                self.shards.insert(report.shard, report);
            }
        }
        let transfer = self
            .leader_transfer
            .take_if(|transfer| transfer.source == node);
        Ok(HeartbeatReply {
            update: self.create_update(heartbeat.known_map_version, heartbeat.known_tables, now),
            leader_transfer: transfer.map(|transfer| (transfer.group, transfer.destination)),
            evicted_node: (self.eviction)
                .filter(|eviction| eviction.leader == node)
                .map(|eviction| eviction.node),
        })
    }

    /// If many nodes accept no new connection, their established ones are all that serves callers.
    fn can_avoid_unreachable_nodes(&self) -> bool {
        let records = self.nodes.values().filter(|record| record.is_unreachable);
        self.map.can_avoid_nodes(records.count())
    }

    /// Whether another node's heartbeat has arrived recently. A leader with a quorum has running
    /// peers, so if it hears none, the fault is its own.
    pub fn has_recent_heartbeat(&self, now: Instant) -> bool {
        let max_silence = self.config.down_timeout / 2;
        (self.nodes.iter()).any(|(&node, record)| {
            let is_refused = (record.duplicate_refusal.as_ref())
                .is_some_and(|(_, time)| now < *time + max_silence);
            node != self.config.node && (record.silence < max_silence || is_refused)
        })
    }

    /// Withholds whole maps and tables beyond a rate. After a power cut all nodes need them at once, and
    /// a node whose reply is late would ask again.
    fn create_update(
        &mut self,
        known_map_version: u64,
        known_tables: TableVersion,
        now: Instant,
    ) -> ClusterUpdate {
        let mut admit_rows = |row_count: usize| {
            let is_admitted = self.transfer_end_time < now + MAX_TRANSFER_BACKLOG;
            if is_admitted {
                self.transfer_end_time =
                    self.transfer_end_time.max(now) + TRANSFER_TIME_PER_ROW * row_count as u32;
            }
            is_admitted
        };
        let map = (self
            .map_history
            .create_update(self.map.clone(), known_map_version))
        .filter(|update| {
            matches!(update, MapUpdate::Differences(_)) || admit_rows(self.map.drives.len())
        });
        let has_tables = known_tables.term == self.term
            || admit_rows(self.map.nodes.len() + ROWS_PER_SHARD * self.map.shards.len());
        let usage = has_tables.then(|| self.publisher.create_update(Some(known_tables)));
        ClusterUpdate {
            map,
            usage: usage.flatten(),
        }
    }

    fn check_identity(&mut self, identity: &NodeIdentity, now: Instant) -> Result<()> {
        let (node, cluster) = (identity.node, self.map.parameters.cluster);
        if identity.cluster != cluster {
            return Err(create_refusal(format!(
                "{node} belongs to {}, expected {cluster}",
                identity.cluster
            )));
        }
        let Some(record) = self.nodes.get_mut(&node) else {
            return Ok(());
        };
        let owner_address = match &record.identity {
            Some(owner) => Some(&owner.address),
            None => self.map.nodes.get(&node).map(|info| &info.address),
        };
        if let Some(owner_address) = owner_address
            && *owner_address != identity.address
            && record.silence < self.config.down_timeout
        {
            let reason = format!(
                "{} claims to be {node}, which is up at {owner_address}",
                identity.address
            );
            record.duplicate_refusal = Some((reason.clone(), now));
            return Err(create_refusal(reason));
        }
        Ok(())
    }

    fn find_drive_refusal(&self, node: NodeId, report: &DriveReport) -> Option<String> {
        let expected_bytes = self.map.parameters.zone_size_bytes;
        if report.zone_size_bytes != expected_bytes {
            return Some(format!(
                "its zone size is {} bytes, expected {expected_bytes}",
                report.zone_size_bytes
            ));
        }
        let owner = self.map.drives.get(&report.drive)?.node;
        let record = self.nodes.get(&owner)?;
        let is_claimed = record.identity.is_none() || record.drives.contains_key(&report.drive);
        (owner != node && is_claimed && record.silence < self.config.down_timeout)
            .then(|| format!("{owner} has a drive with the same label"))
    }

    /// Counts `tick` as silence of every node, and returns the changes that the map needs.
    pub fn advance_time(&mut self, tick: Duration, now: Instant) -> Vec<MapChange> {
        let max_silence = self.config.get_heartbeat_interval() * 2;
        // If many nodes report a delay, the cause is this leader or a common overload.
        let delayed_nodes = self
            .nodes
            .values()
            .filter(|record| record.delay_cause.is_some());
        let are_delays_local = self.map.can_avoid_nodes(delayed_nodes.count());
        self.space.flapping_nodes.clear();
        self.nodes.retain(|node, record| {
            let was_up = record.silence <= max_silence;
            record.silence += tick;
            if record.silence > max_silence && record.identity.is_some() {
                let duration = if was_up { max_silence } else { tick };
                record
                    .outages
                    .record_outage(DelayCause::Outages, duration, was_up, now);
            }
            let reported_cause = record.delay_cause.filter(|_| are_delays_local && was_up);
            if let Some(cause) = reported_cause {
                record.outages.record_outage(cause, tick, true, now);
            }
            let cause = reported_cause.or(record.outages.find_cause(now));
            if cause.is_some_and(|cause| cause != DelayCause::MetadataDrive)
                && record.silence < self.config.down_timeout
            {
                self.space
                    .flapping_nodes
                    .insert((record.outages.end_time, *node));
            }
            self.map.nodes.contains_key(node) || record.silence < self.config.down_timeout
        });
        if self.refresh_usage(now).is_ok() && now >= self.next_balance_time {
            self.next_balance_time = now + BALANCE_INTERVAL;
            let groups = self.list_group_reports(now);
            let is_stable = now >= self.topology_change_time + BALANCE_QUIET_PERIOD
                && self
                    .nodes
                    .values()
                    .all(NodeRecord::has_working_metadata_drive)
                && groups
                    .iter()
                    .all(|group| group.healthy_voter_count == group.voters.len());
            self.leader_transfer = choose_leader_transfer(&self.map, &groups, is_stable);
            let find_replica_limit = |node| self.nodes.get(&node)?.max_replica_count;
            self.eviction = (is_stable && self.leader_transfer.is_none())
                .then(|| choose_eviction(&self.map, &groups, find_replica_limit))
                .flatten();
        }
        let mut changes = Vec::new();
        for (&node, record) in &self.nodes {
            self.list_node_changes(node, record, &mut changes);
        }
        if changes.is_empty() {
            for record in self.nodes.values_mut() {
                record.are_drives_registered =
                    record.identity.is_some() && record.silence < self.config.down_timeout;
            }
        }
        if changes
            .iter()
            .any(|change| matches!(change, MapChange::RegisterDrive(_, info) if info.is_failed))
        {
            self.drive_failure_time = Some(now);
        }
        for group in list_groups(&self.map) {
            let Some((report, _)) = self.groups.get(&group) else {
                continue;
            };
            if is_term_superseded(self.map.get_min_term(group), report.term) {
                changes.push(MapChange::SetMinTerm(group, report.term));
            }
            if report.voters != self.map.get_voters(group) {
                changes.push(MapChange::SetVoters(group, report.voters.clone()));
            }
        }
        changes
    }

    fn list_node_changes(&self, node: NodeId, record: &NodeRecord, changes: &mut Vec<MapChange>) {
        let info = self.map.nodes.get(&node);
        // A node needs some time to find a new leader.
        let discovery_time =
            self.config.get_heartbeat_interval() * 2 * u32::from(record.identity.is_none());
        if record.silence >= self.config.down_timeout + discovery_time {
            let Some(info) = info else { return };
            let is_lost = match info.mode {
                NodeMode::Active => record.silence >= self.config.lost_timeout,
                NodeMode::Maintenance => false,
                // Its columns move anyway, so waiting for it only prolongs the reduced redundancy.
                NodeMode::Draining => true,
            };
            match info.liveness {
                NodeLiveness::Up => changes.push(MapChange::SetLiveness(node, NodeLiveness::Down)),
                NodeLiveness::Down if is_lost => {
                    changes.push(MapChange::SetLiveness(node, NodeLiveness::Lost))
                }
                _ => {}
            }
            return;
        }
        let Some(identity) = &record.identity else {
            return;
        };
        if info.is_none_or(|info| {
            (&info.address, &info.rack, info.liveness)
                != (&identity.address, &identity.rack, NodeLiveness::Up)
        }) {
            changes.push(MapChange::RegisterNode(identity.clone()));
        }
        if record.are_drives_registered {
            return;
        }
        for (&id, report) in &record.drives {
            let known = self.map.drives.get(&id);
            let drive = DriveInfo {
                node,
                zone_count: report.zone_count,
                is_failed: report.is_failed,
                is_draining: known.is_some_and(|drive| drive.is_draining),
                unverified_start_id: (report.unverified_start_id).map(|id| {
                    known
                        .and_then(|drive| drive.unverified_start_id)
                        .unwrap_or(id)
                }),
            };
            if known != Some(&drive) {
                changes.push(MapChange::RegisterDrive(id, drive));
            }
        }
        for &id in self.node_drives.get(&node).into_iter().flatten() {
            let drive = &self.map.drives[&id];
            if !drive.is_failed && !record.drives.contains_key(&id) {
                changes.push(MapChange::RegisterDrive(
                    id,
                    DriveInfo {
                        is_failed: true,
                        ..*drive
                    },
                ));
            }
        }
    }

    /// Substitutes a report with only `fallocated_bytes` for each of those shards that has none.
    pub(super) fn add_recorded_reservations(&mut self, fallocated_bytes: BTreeMap<ShardId, u64>) {
        for (shard, fallocated_bytes) in fallocated_bytes {
            self.shards.entry(shard).or_insert(ShardReport {
                shard,
                fallocated_bytes,
                ..ShardReport::default()
            });
        }
    }

    /// Like [`Self::update_usage`], but reuses a recent summary. Every busy shard asks 50 times a
    /// second, and an update visits every drive.
    fn refresh_usage(&mut self, now: Instant) -> Result<()> {
        if Some(now) >= self.usage_expiry {
            self.update_usage(now)?;
        }
        Ok(())
    }

    pub fn get_usage_update(
        &mut self,
        known_tables: Option<TableVersion>,
        now: Instant,
    ) -> Result<UsageUpdate> {
        self.refresh_usage(now)?;
        Ok((self.publisher.create_update(known_tables)).expect("a summary has been published"))
    }

    /// Fails with `Unavailable` until the nodes have had time to report to this leader.
    pub fn update_usage(&mut self, now: Instant) -> Result<Arc<ClusterUsage>> {
        let has_all_heartbeats = self.nodes.values().all(|record| record.identity.is_some());
        if !has_all_heartbeats && now < self.start_time + self.config.get_heartbeat_interval() * 2 {
            return Err(Error::Unavailable {
                reason: "the map leader is waiting for its first heartbeats".to_owned(),
            });
        }
        let shards = self.map.list_shards().map(|shard| {
            self.shards.get(&shard).cloned().unwrap_or(ShardReport {
                shard,
                ..ShardReport::default()
            })
        });
        let is_complete =
            list_groups(&self.map).all(|group| self.find_group_report(group, now).is_some());
        let usage = self.space.update_usage(shards.collect(), is_complete, now);
        let find_start_time = |&drive| {
            (
                drive,
                self.slow_start_times.get(&drive).copied().unwrap_or(now),
            )
        };
        self.slow_start_times = usage.slow_drives.iter().map(find_start_time).collect();
        let max_age = USAGE_AGE_PER_DRIVE * self.map.drives.len() as u32;
        self.usage_expiry = Some(now + max_age);
        self.publisher.publish_usage(&usage, now);
        Ok(usage)
    }

    /// Returns the map version under which the present leader of `shard` has counted its segments.
    pub(super) fn find_survey_version(&self, shard: ShardId, now: Instant) -> Option<u64> {
        let term = self.find_group_report(GroupId::Shard(shard), now)?.term;
        let version = self.shards.get(&shard)?.maintenance.map_version;
        version.filter(|_| self.shard_terms.get(&shard) == Some(&term))
    }

    fn find_group_report(&self, group: GroupId, now: Instant) -> Option<&GroupReport> {
        let (report, time) = self.groups.get(&group)?;
        (now < *time + self.config.down_timeout).then_some(report)
    }

    pub(super) fn list_group_reports(&self, now: Instant) -> Vec<GroupReport> {
        list_groups(&self.map)
            .map(|group| {
                self.find_group_report(group, now)
                    .cloned()
                    .unwrap_or_else(|| GroupReport {
                        group,
                        term: self.groups.get(&group).map_or(0, |(report, _)| report.term),
                        leader: None,
                        voters: self.map.get_voters(group).to_vec(),
                        healthy_voter_count: 0,
                        divergent_voters: Vec::new(),
                        stall_duration: Duration::ZERO,
                    })
            })
            .collect()
    }

    pub fn list_silent_addresses(&self) -> Vec<Address> {
        let is_silent = |record: &NodeRecord| {
            record.identity.is_none() || record.silence > self.config.get_heartbeat_interval() * 2
        };
        (self.map.nodes.iter())
            .filter(|(node, _)| self.nodes.get(node).is_none_or(is_silent))
            .map(|(_, info)| info.address.clone())
            .collect()
    }

    pub fn create_voter_planner(&self) -> VoterPlanner {
        let nodes = self.map.nodes.iter().filter(|&(node, _)| {
            is_active(&self.map, *node)
                && (self.nodes.get(node)).is_some_and(NodeRecord::has_working_metadata_drive)
        });
        let mut planner = VoterPlanner::new(nodes.map(|(&node, info)| (node, info.rack.clone())));
        for group in list_groups(&self.map) {
            let leader = match self.groups.get(&group) {
                Some((report, _)) => report.leader,
                None => (group == GroupId::ClusterMap).then_some(self.config.node),
            };
            planner.record_group(self.map.get_voters(group), leader);
        }
        planner
    }
}
