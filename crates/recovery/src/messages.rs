//! The RPCs of a node's recovery service. None of them but [`RefreshCopies`] needs a cluster map.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::{
    Address, ClusterId, DriveId, GroupId, NodeId, ShardId, ZoneId, define_requests,
};
use shinglefs_replication::{LogPosition, Member, PlanSummary, ReplicaSummary};
use shinglefs_storage::ZoneHeader;

use crate::ArchiveHeader;

/// The timeout of a request that reads one chunk at most.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of a request that reads a whole state, or the header of each of a drive's zones.
pub const DRIVE_SCAN_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
pub(crate) struct InspectReplicas;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReplicaInspection {
    pub cluster: ClusterId,
    pub node: NodeId,
    pub address: Address,
    pub rack: Option<String>,
    pub is_metadata_drive_usable: bool,
    pub cached_map: Arc<ClusterMap>,
    pub replicas: Vec<ReplicaSummary>,
    pub failed_replicas: Vec<(GroupId, LogPosition)>,
    pub revoked_serials: BTreeSet<u64>,
    pub displayed_plan: Option<PlanSummary>,
}

/// Replaces the plan that the node stores as the last one that an operator has read.
#[derive(Serialize, Deserialize)]
pub(crate) struct SetDisplayedPlan(pub Option<PlanSummary>);

#[derive(Serialize, Deserialize)]
pub(crate) struct ScanDataDrives;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DriveScan {
    /// The complete copies.
    pub copies: Vec<ArchiveHeader>,
    /// The highest term in which any shard has allocated one of the node's zones.
    pub max_allocation_term: u64,
    /// The last shard that a zone header names. It omits the zones that a shard has listed.
    pub max_shard: Option<ShardId>,
    /// Without the failed ones.
    pub drives: Vec<DriveId>,
    /// The group whose copy the node overwrites, or is about to. Since protocol version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overwritten_group: Option<GroupId>,
}

/// Lists the zones of `drive` whose headers are readable and name `shard`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListShardZones {
    pub shard: ShardId,
    pub drive: DriveId,
}

/// Replaces the copies that the node should hold now, instead of at the end of the period.
#[derive(Serialize, Deserialize)]
pub struct RefreshCopies;

/// Verifies every block of the node's copies, and replaces them if any is damaged. Returns the number
/// of damaged ones. It continues if the caller stops waiting.
#[derive(Serialize, Deserialize)]
pub struct ScrubCopies {
    /// If false, it returns 0 at once.
    pub is_waiting: bool,
}

/// Returns once the copies on the node's draining drives have a successor elsewhere. Such a copy
/// stays while one of its group's holders is too full for its own.
#[derive(Serialize, Deserialize)]
pub struct HandOverCopies;

/// Starts the transfer of an archive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum OpenExport {
    /// The committed state. Fails with `NotLeader` on any other node.
    Leader(GroupId),
    /// The state after the replica's whole log.
    Replica(GroupId),
    /// The state that the replica preserved when it was divergent.
    Preserved(GroupId),
    Copy(ArchiveHeader),
    /// Like `Leader`. The length of each frame comes first, as a big-endian `u64` in a payload of its own.
    /// Since protocol version 10.
    MeasuredLeader(GroupId),
}

/// Identifies the next step of a transfer. A step is executed at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cursor(pub u64);

/// Returns the next bytes as the payload, or no cursor after the last.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadExport(pub Cursor);

#[derive(Serialize, Deserialize)]
pub(crate) struct BeginRestore(pub GroupId);

/// The payload is a snapshot chunk.
#[derive(Serialize, Deserialize)]
pub(crate) struct RestoreChunk(pub Cursor);

#[derive(Serialize, Deserialize)]
pub(crate) struct StoreRestoredReplica {
    pub cursor: Cursor,
    pub term: u64,
    pub members: Vec<Member>,
}

/// The only step of a restore that changes anything.
#[derive(Serialize, Deserialize)]
pub(crate) struct StartRestoredReplica(pub Cursor);

define_requests! {
    850: InspectReplicas => ReplicaInspection, Admin, Control;
    851: ScanDataDrives => DriveScan, Admin, Control;
    852: RefreshCopies => (), Admin, Control;
    853: OpenExport => (Address, Cursor), Admin, Control;
    854: ReadExport => Option<Cursor>, Admin, Bulk;
    855: BeginRestore => Cursor, Admin, Control;
    856: RestoreChunk => Cursor, Admin, Bulk;
    857: StoreRestoredReplica => Cursor, Admin, Control;
    858: StartRestoredReplica => (), Admin, Control;
    859: SetDisplayedPlan => (), Admin, Control;
    860: ListShardZones => Vec<(ZoneId, ZoneHeader)>, Admin, Bulk;
    861: ScrubCopies => u64, Admin, Control;
    862: HandOverCopies => (), Admin, Control;
}
