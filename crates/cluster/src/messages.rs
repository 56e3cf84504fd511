//! The RPCs that only this crate sends and serves.

use serde::{Deserialize, Serialize};
use shinglefs_protocol::cluster::{
    ClusterParameters, DelayCause, GroupReport, LeaderHint, MetadataDriveFault, ShardReport,
};
use shinglefs_protocol::cluster_update::{ClusterUpdate, TableVersion};
use shinglefs_protocol::drive::{DriveReport, DriveSlot};
use shinglefs_protocol::{Address, ClusterId, Error, GroupId, NodeId, define_requests};

/// What the other layers of a node contribute to its heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    /// Every data drive of the node. A drive that is missing here has failed.
    pub drives: Vec<DriveReport>,
    /// The metadata drive, then the data drives of the configuration.
    pub drive_slots: Vec<DriveSlot>,
    /// The shards that the node leads.
    pub shards: Vec<ShardReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeIdentity {
    pub cluster: ClusterId,
    pub node: NodeId,
    pub address: Address,
    pub rack: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub identity: NodeIdentity,
    pub known_map_version: u64,
    pub known_tables: TableVersion,
    pub report: NodeReport,
    pub led_groups: Vec<GroupReport>,
    pub metadata_drive_fault: Option<MetadataDriveFault>,
    pub max_replica_count: usize,
    pub delay_cause: Option<DelayCause>,
    /// Whether other nodes cannot call this one.
    pub is_unreachable: bool,
    /// The nodes that this one can call only through a relay.
    pub relayed_addresses: Vec<Address>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HeartbeatReply {
    pub update: ClusterUpdate,
    /// A group that the node leads, and the voter that should lead it.
    pub leader_transfer: Option<(GroupId, NodeId)>,
    /// A node whose voters should leave the groups that this node leads.
    pub evicted_node: Option<NodeId>,
}

/// Sent by the map leader to the nodes that it does not hear, whose seeds may all be down. A node
/// that knows of a later recovery returns its own leader.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceLeader(pub LeaderHint);

#[derive(Serialize, Deserialize)]
pub struct InspectNode;

#[derive(Serialize, Deserialize)]
pub struct NodeInspection {
    pub(crate) identity: NodeIdentity,
    /// Whether the node has received a cluster map or stores a replica of a shard.
    pub is_cluster_member: bool,
    /// Whether the node stores a log of the cluster map's group.
    pub has_map_log: bool,
    pub metadata_drive_fault: Option<MetadataDriveFault>,
    pub max_replica_count: usize,
}

/// Commits the first map, unless there is one. Returns whether it did.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct InitializeMap {
    pub parameters: ClusterParameters,
    pub nodes: Vec<NodeIdentity>,
    pub map_voters: Vec<NodeId>,
    pub shard_count: u16,
}

define_requests! {
    310: Heartbeat => HeartbeatReply, Node, Control, IS_POINT_READ;
    311: AnnounceLeader => Option<LeaderHint>, Node, Control;
    312: InspectNode => NodeInspection, Admin, Control;
    313: InitializeMap => bool, Admin, Control;
}

pub(crate) fn create_refusal(reason: String) -> Error {
    Error::InvalidRequest { reason }
}
