//! The types that parameterize openraft.
//!
//! Commands are opaque bytes and responses are type-erased, so that all groups share one log and
//! one set of RPCs whatever their state machines are.

use std::any::Any;
use std::fmt;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::impls::{OneshotResponder, TokioRuntime, leader_id_std};
use openraft::type_config::alias;
use openraft_rt::deterministic_rng::DeterministicRng;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Address, NodeId};

/// Number of voters in a group, if the cluster has that many nodes.
pub const VOTER_COUNT: usize = 5;

/// A replica's Raft id. Generated at random when the replica is created, so a replica that lost its
/// state never returns under its previous id.
pub type ReplicaId = u64;

/// The id of no replica. A vote for it consumes a term without electing a leader.
pub(crate) const NULL_REPLICA: ReplicaId = 0;

/// An upper bound of the encoded size of a command entry without its command.
pub(crate) const ENTRY_OVERHEAD_BYTES: u64 = 40;

/// One replica of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub replica: ReplicaId,
    pub node: NodeId,
    pub address: Address,
    /// `Some` if the replica has or preserves a divergent state. That state refers to no resource
    /// with a higher id. See [`crate::StateMachine::find_max_resource_id`].
    #[serde(default)]
    pub max_pinned_id: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EncodedCommand(pub Bytes);

impl fmt::Display for EncodedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command of {} bytes", self.0.len())
    }
}

/// A state machine's response. openraft requires `Sync` and serde, but never serializes it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ErasedResponse {
    #[serde(skip)]
    pub value: Mutex<Option<Box<dyn Any + Send>>>,
}

/// Draws election timeouts from a task-local seed.
pub(crate) type SeededRuntime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) RaftTypes:
        D = EncodedCommand,
        R = ErasedResponse,
        NodeId = ReplicaId,
        Node = Member,
        LeaderId = leader_id_std::LeaderId<u64, ReplicaId>,
        Responder<T> = OneshotResponder<Self, T>,
        AsyncRuntime = SeededRuntime,
);

pub(crate) type Entry = alias::EntryOf<RaftTypes>;
pub(crate) type LogId = alias::LogIdOf<RaftTypes>;
pub(crate) type Membership = alias::MembershipOf<RaftTypes>;
pub(crate) type Metrics = openraft::RaftMetrics<RaftTypes>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<RaftTypes>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<RaftTypes>;
pub(crate) type Vote = alias::VoteOf<RaftTypes>;

pub(crate) fn create_log_id(term: u64, index: u64) -> LogId {
    LogId::new(term.into(), index)
}

/// Returns the membership in which each of `members` is a voter.
pub(crate) fn create_membership(members: &[Member]) -> Membership {
    let members = members
        .iter()
        .map(|member| (member.replica, member.clone()));
    members.collect::<std::collections::BTreeMap<_, _>>().into()
}

/// Returns an upper bound of the encoded size of a command entry. Other entries are rare and small.
pub(crate) fn get_entry_size_bytes(entry: &Entry) -> u64 {
    match &entry.payload {
        EntryPayload::Normal(command) => ENTRY_OVERHEAD_BYTES + command.0.len() as u64,
        EntryPayload::Blank | EntryPayload::Membership(_) => ENTRY_OVERHEAD_BYTES,
    }
}

/// The last entry of a log or a state. The greater of two is the more recent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

impl LogPosition {
    pub(crate) fn new(log_id: Option<LogId>) -> Self {
        log_id.map_or_else(Self::default, |log_id| Self {
            term: log_id.leader_id.term,
            index: log_id.index,
        })
    }
}

/// A node that may host a replica.
#[derive(Clone, Debug, PartialEq)]
pub struct Candidate {
    pub node: NodeId,
    pub address: Address,
    pub rack: Option<String>,
    /// Up and not draining.
    pub is_available: bool,
    /// The node's voters stay in their groups however long it is down.
    pub is_in_maintenance: bool,
    /// By an operator's command. The node's divergent voters are then kept only while they respond.
    pub is_draining: bool,
    /// The node is unavailable only because the balancer moves voters away from it.
    pub is_evicted: bool,
    pub replica_count: usize,
}
