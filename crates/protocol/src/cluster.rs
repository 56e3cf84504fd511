//! The cluster map, space accounting, and placement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::drive::{AllocationClass, DriveReport};
use crate::{
    Address, BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, ClusterId, DriveId, GroupId,
    MAX_DATA_COLUMN_COUNT, NodeId, ShardId, define_requests,
};

/// Fixed when the cluster is created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterParameters {
    pub cluster: ClusterId,
    /// The writable size of every data zone.
    pub zone_size_bytes: u64,
}

impl ClusterParameters {
    /// Blocks in one column: the zone without its header.
    pub fn column_block_count(&self) -> u32 {
        (self.zone_size_bytes / BLOCK_SIZE_BYTES as u64) as u32 - 1
    }

    /// Blocks in the tallest cell: 1/32 of a zone, and at most 8 MiB.
    pub fn max_cell_block_count(&self) -> u32 {
        ((self.column_block_count() + 1) / 32).clamp(1, 2048)
    }

    pub fn max_cell_payload_bytes(&self) -> usize {
        self.max_cell_block_count() as usize * BLOCK_PAYLOAD_BYTES
    }

    pub fn max_stripe_payload_bytes(&self) -> usize {
        self.max_cell_payload_bytes() * MAX_DATA_COLUMN_COUNT
    }

    pub fn max_segment_payload_bytes(&self) -> u64 {
        self.column_payload_bytes() * MAX_DATA_COLUMN_COUNT as u64
    }

    pub fn column_payload_bytes(&self) -> u64 {
        u64::from(self.column_block_count()) * BLOCK_PAYLOAD_BYTES as u64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeLiveness {
    Up,
    /// Its heartbeats stopped. It gets no new columns, and readers decode around it.
    Down,
    /// Down for longer than the grace period. Its columns are rebuilt.
    Lost,
}

/// What the operator has asked of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeMode {
    Active,
    /// It gets no new columns and is never declared lost.
    Maintenance,
    /// Its columns and voters move to other nodes.
    Draining,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub address: Address,
    pub rack: Option<String>,
    pub liveness: NodeLiveness,
    pub mode: NodeMode,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveInfo {
    pub node: NodeId,
    pub zone_count: u32,
    /// Its node reports it dead or no longer has it. Cleared if the drive returns.
    pub is_failed: bool,
    pub is_draining: bool,
    /// The `DriveReport::unverified_start_id` of the drive's first start since it was last verified.
    #[serde(default)]
    pub unverified_start_id: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardInfo {
    pub voters: Vec<NodeId>,
}

/// Whether a drive's columns can be read, and whether they must move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DriveHealth {
    Healthy,
    /// Readable. Its columns move elsewhere.
    Draining,
    /// Unreadable, and expected to return.
    Down,
    /// Unreadable. Its columns are rebuilt.
    Lost,
}

impl DriveHealth {
    pub fn is_readable(self) -> bool {
        matches!(self, Self::Healthy | Self::Draining)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub version: u64,
    pub parameters: ClusterParameters,
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    pub drives: BTreeMap<DriveId, DriveInfo>,
    /// Indexed by [`ShardId`].
    pub shards: Vec<ShardInfo>,
    /// Serial numbers of revoked certificates.
    pub revoked_serials: BTreeSet<u64>,
    /// The voters of the cluster map's own Raft group.
    #[serde(default)]
    pub map_voters: Vec<NodeId>,
    /// The ids of the latest evicted mounts, which get no session.
    #[serde(default)]
    pub evicted_mounts: Vec<u64>,
    /// A term of each group that was restored or planned again. It fences the earlier replicas.
    #[serde(default)]
    pub min_terms: BTreeMap<GroupId, u64>,
    /// Distinguishes filesystems with one cluster id. Zero if 8881a29 or 2004859 has created it.
    #[serde(default)]
    pub creation_time: crate::file::Timestamp,
    /// The protocol version that all processes follow. Zero in a map of a4452cf6 or an earlier release.
    #[serde(default)]
    pub active_protocol_version: u16,
    /// By user id, of the users whose share is not the default.
    #[serde(default)]
    pub user_shares: BTreeMap<u32, crate::share::UserShare>,
}

/// A decode costs k reads, so at most one in this many parts of a large cluster is avoided.
pub const AVOIDED_PART_DIVISOR: usize = 10;

impl ClusterMap {
    /// Whether the other nodes can take the load of `node_count` slow ones.
    pub fn can_avoid_nodes(&self, node_count: usize) -> bool {
        node_count <= crate::PARITY_COLUMN_COUNT.max(self.nodes.len() / AVOIDED_PART_DIVISOR)
    }

    /// Returns the node that has, or last had, `drive`.
    pub fn find_drive_node(&self, drive: DriveId) -> Option<(NodeId, &NodeInfo)> {
        let node = self.drives.get(&drive)?.node;
        Some((node, self.nodes.get(&node)?))
    }

    /// A drive that this map lacks is `Down`, not `Lost`, because the map may be older than it.
    pub fn get_drive_health(&self, drive: DriveId) -> DriveHealth {
        (self.drives.get(&drive)).map_or(DriveHealth::Down, |info| self.compute_health(info))
    }

    /// Unlike [`DriveHealth::Draining`], this also holds while the drive is unreadable.
    pub fn is_drive_draining(&self, drive: DriveId) -> bool {
        (self.find_drive_node(drive)).is_some_and(|(_, node)| {
            node.mode == NodeMode::Draining || self.drives[&drive].is_draining
        })
    }

    /// Is several times faster than [`Self::get_drive_health`] for each drive.
    pub fn list_drives(&self) -> impl Iterator<Item = (DriveId, &DriveInfo, DriveHealth)> {
        (self.drives.iter()).map(|(&drive, info)| (drive, info, self.compute_health(info)))
    }

    fn compute_health(&self, drive: &DriveInfo) -> DriveHealth {
        let Some(node) = self.nodes.get(&drive.node) else {
            return DriveHealth::Down;
        };
        if drive.is_failed || node.liveness == NodeLiveness::Lost {
            DriveHealth::Lost
        } else if node.liveness == NodeLiveness::Down {
            DriveHealth::Down
        } else if drive.is_draining || node.mode == NodeMode::Draining {
            DriveHealth::Draining
        } else {
            DriveHealth::Healthy
        }
    }

    /// Returns no node for a shard that this map lacks.
    pub fn get_voters(&self, group: GroupId) -> &[NodeId] {
        match group {
            GroupId::ClusterMap => &self.map_voters,
            GroupId::Shard(shard) => self
                .shards
                .get(usize::from(shard.0))
                .map_or(&[], |shard| &shard.voters),
        }
    }

    /// A leader of `group` with a lower term is deposed.
    pub fn get_min_term(&self, group: GroupId) -> u64 {
        self.min_terms.get(&group).copied().unwrap_or(0)
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len()).map(|index| ShardId(index as u16))
    }
}

/// What a shard's leader reports with its node's heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub inode_count: u64,
    pub extent_count: u64,
    pub memory_bytes: u64,
    pub empty_directory_count: u64,
    /// An average over about 8 s, in whole thousands.
    pub requests_per_second: u64,
    /// Whether it takes no new inodes, at its memory cap or because most voters' drives are full.
    pub is_full: bool,
    /// Whether `live_bytes` includes deleted data that no running program has open.
    pub is_freeing_space: bool,
    pub session_count: u64,
    pub segment_count: u64,
    pub open_segment_count: u64,
    /// File bytes that extents refer to.
    pub live_bytes: u64,
    /// File bytes that `fallocate` has reserved, and that are not written yet.
    pub fallocated_bytes: u64,
    /// What mounts may write without asking the shard, or have buffered.
    pub outstanding_credit_bytes: u64,
    /// The bytes of the writes that wait for credit.
    pub awaited_credit_bytes: u64,
    /// File bytes that a rebuild or the cleaner could not decode.
    pub lost_bytes: u64,
    /// `live_bytes` with parity and block trailers, at each segment's present width.
    pub live_raw_bytes: u64,
    /// File bytes that mounts have ever committed. Persistent.
    pub user_bytes_written: u64,
    /// File bytes that the cleaner has ever copied. Persistent.
    pub cleaner_bytes_written: u64,
    /// Column bytes that have ever been rebuilt or moved. Persistent.
    pub repair_bytes_written: u64,
    /// Filled in by the maintenance planner of the shard.
    pub maintenance: MaintenanceReport,
    pub allocation: AllocationReport,
    pub trash: crate::trash::TrashReport,
    /// The lowest ticket of the requests that wait for credit. A new request's ticket exceeds those of all
    /// reports. Since protocol version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credit_ticket: Option<u64>,
}

impl ShardReport {
    /// Returns the bytes that mounts may write without a refusal, or have buffered.
    pub fn get_promised_bytes(&self) -> u64 {
        self.outstanding_credit_bytes + self.fallocated_bytes
    }
}

/// The writers to which a shard cannot grant a stripe.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AllocationReport {
    /// Requests of mounts that wait because no segment can be opened.
    pub waiting_request_count: u64,
    pub longest_wait: Duration,
    /// Whether a write has been refused credit with `FileError::NoSpace` in the last 10 s.
    pub has_refused_writes: bool,
    /// Whether a request waits for an open-zone slot, which any shard can free.
    pub lacks_open_zones: bool,
    /// By user id, for the users with the most: the bytes granted in the last one to two hours within the
    /// first segment of a mount's burst. Since protocol version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paced_bytes: Option<BTreeMap<u32, u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MaintenanceReport {
    /// The segments were counted under this map version or a later one, and no placement by an earlier
    /// one is in progress. `None`: they are not counted yet.
    pub map_version: Option<u64>,
    /// Segments with a column that is unreadable or damaged, or with two columns on one node.
    pub degraded_segment_count: u64,
    /// Those of them with exactly two unreadable or damaged columns, or with fewer that one node's failure
    /// would raise above two.
    pub unprotected_segment_count: u64,
    /// Those of them with more than two unreadable or damaged columns.
    pub unreadable_segment_count: u64,
    /// Retained segments with a column that cannot be rebuilt or moved. No other count includes them.
    pub unrepairable_trash_segment_count: u64,
    /// Segments with live bytes that have more columns in one rack than the rack limit.
    pub rack_violation_segment_count: u64,
    /// Column bytes that wait for a rebuild or a move.
    pub pending_repair_bytes: u64,
    /// Zones that cleaning all sealed segments would yield.
    pub reclaimable_zone_count: u64,
    /// The part of them for which the cleaner needs no zone outside its own reserve.
    pub refillable_zone_count: u64,
    /// The capacity, in file bytes, that the shard's segments occupy beyond their live bytes and that no
    /// copy returns: padding, garbage below the minimum yield, and the tail of an idle shard.
    pub unreclaimable_bytes: u64,
    /// The cleaner's score of the shard's best victim; zero if there is none.
    pub best_victim_score: f64,
    /// Running copies of victims, each of which holds a destination.
    pub cleaning_task_count: u64,
    /// Freed segments whose zones are not reset yet.
    pub pending_reset_count: u64,
}

/// The map leader's summary of space. It is soft state, at most about a second old.
/// A mount's copy has empty `nodes`, `shards`, `move_destinations` and `underfilled_drives`, and its
/// `live_bytes` include the reservations of `fallocate`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterUsage {
    /// File bytes that the data drives could hold at full width and within the rack limit, reserves included.
    pub capacity_bytes: u64,
    /// The part of `capacity_bytes` that applications cannot fill. It covers the reserved zones, the
    /// copies of the metadata and the shards' `unreclaimable_bytes`.
    pub reserved_bytes: u64,
    /// File bytes that the drives could hold beyond `capacity_bytes` without the rack limit.
    pub rack_limited_bytes: u64,
    /// The sum over `shards`, as is `inode_count`.
    pub live_bytes: u64,
    pub inode_count: u64,
    /// Segments that foreground writers could allocate now, without a slow drive.
    pub writable_segment_count: u64,
    /// The cleaner runs while `writable_segment_count` is below this.
    pub target_writable_segment_count: u64,
    /// Whether the cleaner has used most of its reserve, and must write only one generation.
    pub is_reserve_low: bool,
    /// Whether mounts may bind zones as `AllocationClass::Repair`.
    pub can_borrow_reserve: bool,
    /// Whether writers get `FileError::NoSpace` because the available bytes cannot form a segment.
    pub is_exhausted: bool,
    /// Whether `writable_segment_count` is below its target only because of the rack limit.
    pub is_rack_limited: bool,
    /// Whether over half of the drives' open-zone slots are in use.
    pub are_open_zones_scarce: bool,
    /// Whether the live bytes may fall by themselves: a shard is freeing space, or has not reported.
    pub is_space_returning: bool,
    /// The writable nodes whose drives have reported.
    pub nodes: BTreeMap<NodeId, NodeSpace>,
    /// The drives that have too many empty zones.
    pub move_destinations: Vec<MoveDestination>,
    /// Those, and the drives that one more empty zone would add to them. No move takes their columns.
    pub underfilled_drives: BTreeSet<DriveId>,
    /// Indexed by [`ShardId`].
    pub shards: Vec<ShardReport>,
    /// Drives that are so slow that readers decode their columns instead.
    #[serde(default)]
    pub slow_drives: BTreeSet<DriveId>,
    /// A drive is slow above this cost. `None` if too many are slow to avoid them.
    #[serde(default)]
    pub slow_seconds_per_byte: Option<f64>,
    /// The median cost of the drives, or 0 before they have measured it.
    pub median_seconds_per_byte: f64,
}

/// How long writers to a full cluster wait for the expiry of the sessions that hold deleted files.
pub const RETURNING_SPACE_TIMEOUT: Duration = Duration::from_secs(60);

/// The zones of a node's writable drives, which pool their reserves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeSpace {
    pub zone_count: u32,
    pub empty_zone_count: u32,
    /// The empty zones on `ClusterUsage::slow_drives`.
    pub slow_zone_count: u32,
    /// Empty zones that `AllocationClass::Foreground` may not bind.
    pub reserved_zone_count: u32,
}

/// Asks `shard` to move columns to `drive`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MoveDestination {
    pub drive: DriveId,
    pub shard: ShardId,
    /// The share of the drive's zones that is empty after one move.
    pub empty_fraction: f32,
}

impl ClusterUsage {
    /// Returns how long a writer waits if `available_bytes` is too small.
    pub fn get_full_timeout(&self) -> Duration {
        RETURNING_SPACE_TIMEOUT * u32::from(self.is_space_returning)
    }

    /// Returns the zones of `node` that `class` may bind, or 1 if its drives have not reported.
    pub fn count_available_zones(&self, node: NodeId, class: AllocationClass) -> u32 {
        self.nodes.get(&node).map_or(1, |space| {
            let reserved_count = class.count_reserved_zones(space.reserved_zone_count);
            space.empty_zone_count.saturating_sub(reserved_count)
        })
    }

    /// Like [`Self::count_available_zones`], without the zones of slow drives.
    pub fn count_fast_zones(&self, node: NodeId, class: AllocationClass) -> u32 {
        let slow_count = (self.nodes.get(&node)).map_or(0, |space| space.slow_zone_count);
        (self.count_available_zones(node, class)).saturating_sub(slow_count)
    }

    /// Whether the cleaner is behind, so that the writable segments are kept for bursts.
    pub fn is_below_lower_watermark(&self) -> bool {
        2 * self.writable_segment_count < self.target_writable_segment_count
    }

    pub fn sum_shards(&self, get_value: impl Fn(&ShardReport) -> u64) -> u64 {
        self.shards.iter().map(get_value).sum()
    }

    /// Returns the available bytes that users and operators are shown.
    pub fn get_reported_available_bytes(&self) -> u64 {
        self.available_bytes() * u64::from(!self.is_exhausted)
    }

    /// Returns the file bytes that are written, or reserved by `fallocate`.
    pub fn get_used_bytes(&self) -> u64 {
        self.live_bytes + self.sum_shards(|shard| shard.fallocated_bytes)
    }

    pub fn available_bytes(&self) -> u64 {
        self.capacity_bytes
            .saturating_sub(self.reserved_bytes + self.get_used_bytes())
    }
}

/// Asks the map leader for the destination of a rebuilt column.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlaceColumn {
    /// The drives of the segment's other columns. Their nodes are excluded.
    pub sibling_drives: Vec<DriveId>,
    pub excluded_drives: Vec<DriveId>,
    /// Whether the column is intact where it is. It then takes no reserved zone.
    pub is_optional: bool,
    /// Whether another column is unreadable, or two columns share a node. It then yields to no writer.
    pub is_urgent: bool,
    /// Whether the column may exceed the rack limit if no drive within it has an empty zone.
    pub may_exceed_rack_limit: bool,
}

/// Asks any node which leader of `group` it knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLeader {
    pub group: GroupId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderHint {
    pub term: u64,
    pub address: Address,
}

/// Asks the map leader for everything that `shinglefs status` shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetClusterStatus;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// All nodes are up, and all data and metadata have full redundancy.
    Healthy,
    /// Everything can be read, but redundancy is reduced, or writes lack space.
    Degraded,
    /// Some data or metadata cannot be read or written.
    #[default]
    Unavailable,
}

/// One finding of the health check. `Health::Healthy` marks a notice that costs no redundancy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Problem {
    pub health: Health,
    pub kind: ProblemKind,
    pub description: String,
    /// What the operator should do. It has no count or duration, so that it can identify an alert.
    pub action: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProblemKind {
    Node,
    Drive,
    MetadataDrive,
    Group,
    Data,
    Space,
    /// A drive that works, but is draining or has had errors.
    Notice,
}

/// What the leader of a Raft group reports about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    pub group: GroupId,
    pub term: u64,
    /// `None` if no leader has reported recently.
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub healthy_voter_count: usize,
    /// The voters whose state is not the one that the group serves.
    pub divergent_voters: Vec<NodeId>,
    /// How long the leader has refused or not committed its commands. Zero below a few seconds.
    pub stall_duration: Duration,
}

impl GroupReport {
    /// Returns one message for each divergent voter.
    pub fn describe_divergence(&self) -> impl Iterator<Item = String> {
        let group = self.group;
        (self.divergent_voters.iter()).map(move |node| {
            format!("the replica of the {group} on {node} differs from the state that is served")
        })
    }
}

/// Why a node answers late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum DelayCause {
    #[error("is flapping: its heartbeats stop repeatedly")]
    Outages,
    #[error("is flapping: its process has paused")]
    Pauses,
    #[error("has a slow or flapping link")]
    Link,
    #[error("has a slow metadata drive")]
    MetadataDrive,
}

/// What a node reports about its metadata drive.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum MetadataDriveFault {
    /// The node has stopped its replicas until a restart.
    #[error("accepts no writes: {reason}")]
    Failed { reason: String },
    #[error("has not completed a command for {} s", stall_duration.as_secs())]
    Hung { stall_duration: Duration },
    /// Its snapshots must not grow.
    #[error("is full")]
    Full,
    /// Scrub has found invalid blocks, whose content is not written again yet.
    #[error("has damaged blocks")]
    Damaged,
    #[error("has a damaged label")]
    DamagedLabel,
    /// The node cannot tell after a restart whether the drive is an old copy.
    #[error("has no usable log mark: {reason}")]
    UnusableLogMark { reason: String },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub health: Health,
    /// The most severe first.
    pub problems: Vec<Problem>,
    /// The shards without a leader that has counted its segments. Their reports are old or empty, and so
    /// are all sums over shards.
    pub unknown_shards: Vec<ShardId>,
    /// Those, and the shards whose counts precede the latest change of a drive or a rack.
    pub outdated_shards: Vec<ShardId>,
    pub degraded_segment_count: u64,
    /// The sum over `drives`.
    pub rejected_write_count: u64,
    /// The maximum over `drives`.
    pub max_open_zone_count: u32,
    pub user_bytes_written: u64,
    pub cleaner_bytes_written: u64,
    /// Whether the live bytes would fit after the loss of the largest node.
    pub can_rebuild_largest_node: bool,
    pub map: Arc<ClusterMap>,
    pub usage: Arc<ClusterUsage>,
    /// The latest report of each drive that has reported to this map leader.
    pub drives: Vec<DriveReport>,
    /// The cluster map's group, then the shards.
    pub groups: Vec<GroupReport>,
    pub metadata_drive_faults: BTreeMap<NodeId, MetadataDriveFault>,
    /// The index of each drive in its node's configuration, the metadata drive being the first.
    pub slot_indexes: BTreeMap<DriveId, usize>,
    /// The running or latest one since this map leader's election.
    pub last_rebuild: Option<RebuildProgress>,
}

impl ClusterStatus {
    /// Whether `voter` is missing from the healthy voters of `group` until an operator acts.
    pub fn is_voter_faulty(&self, group: &GroupReport, voter: NodeId) -> bool {
        let fault = self.metadata_drive_faults.get(&voter);
        group.leader != Some(voter)
            && (group.divergent_voters.contains(&voter)
                || matches!(fault, Some(MetadataDriveFault::Failed { .. })))
    }

    /// Lists the nodes with a readable drive that may have old contents, by the map or by a newer report.
    pub fn list_unverified_nodes(&self) -> BTreeSet<NodeId> {
        let mut nodes = self.list_nodes_by_report(|report| report.unverified_start_id.is_some());
        nodes.extend(self.map.list_drives().filter_map(|(_, info, health)| {
            (health.is_readable() && info.unverified_start_id.is_some()).then_some(info.node)
        }));
        nodes
    }

    /// Lists the nodes with a drive that is readable in the map, and whose report satisfies `predicate`.
    pub fn list_nodes_by_report(&self, predicate: fn(&DriveReport) -> bool) -> BTreeSet<NodeId> {
        (self.drives.iter())
            .filter(|report| {
                predicate(report) && self.map.get_drive_health(report.drive).is_readable()
            })
            .map(|report| self.map.drives[&report.drive].node)
            .collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RebuildProgress {
    /// Column bytes that were rebuilt or moved.
    pub rebuilt_bytes: u64,
    pub duration_seconds: f64,
    /// Since its end.
    pub age_seconds: f64,
}

/// An operator's change. Repeating one has no further effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminAction {
    /// Adds shards until there are this many. The map leader creates them in the background.
    SetShardCount(u16),
    SetNodeMode(NodeId, NodeMode),
    SetDriveDraining(DriveId, bool),
    /// Forgets a stopped node that holds no column and no voter.
    RemoveNode(NodeId),
    /// Forgets a failed or absent drive that holds no column.
    RemoveDrive(DriveId),
    RevokeCertificate(u64),
    /// Ends the mount with this id, and its sessions.
    EvictMount(u64),
    /// Replaces the share of the user with this id.
    SetUserShare(u32, crate::share::UserShare),
}

/// Fails with `Error::InvalidRequest` and the reason if `action` is unsafe, in a dry run too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeCluster {
    pub action: AdminAction,
    pub is_dry_run: bool,
}

/// What an [`AdminAction`] moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeEffect {
    pub moved_column_count: u64,
    /// An upper bound: `moved_column_count` whole zones.
    pub moved_bytes: u64,
    /// Groups that get a new voter.
    pub moved_groups: Vec<GroupId>,
    /// `ClusterUsage::available_bytes` after the action.
    pub available_bytes: u64,
}

// Methods 310 to 319 are private to the cluster crate.
define_requests! {
    301: PlaceColumn => DriveId, Node, Control;
    302: FindLeader => Option<LeaderHint>, Client, Control;
    305: GetClusterStatus => ClusterStatus, Admin, Control;
    306: ChangeCluster => ChangeEffect, Admin, Control;
}
