//! The RPCs of replication.

use std::time::Duration;

use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Address, GroupId, NodeId, define_requests};

use crate::comparison::Verification;
use crate::rejoin::{CommitMark, Evidence, Generation, Generations};
use crate::store::Tombstones;
use crate::types::{
    Entry, LogId, Member, RaftTypes, ReplicaId, SnapshotMeta, StoredMembership, Vote,
};

/// A message to one replica. The response is `None` if the node does not have that replica.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<T> {
    pub group: GroupId,
    pub target: ReplicaId,
    pub sender: Member,
    pub body: T,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub request: AppendEntriesRequest<RaftTypes>,
    /// Whether the request continues another one, which it may have overtaken.
    pub is_pipelined: bool,
    /// The members' generations that the leader knows. Empty if `is_pipelined`.
    pub generations: Generations,
    /// No commit mark up to this entry is needed any longer.
    pub released_log_id: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AppendReply {
    pub response: AppendResponse,
    /// Whether the replica's drive is nearly full, or had no space for the latest entries or snapshot.
    pub is_drive_full: bool,
    /// See [`crate::store::Store::get_fill_ratio`].
    pub fill_ratio: f64,
    pub readiness: Readiness,
    pub verification: Verification,
    /// See [`Member::max_pinned_id`].
    pub max_pinned_id: Option<u64>,
    /// How long the drive has not completed a command, or zero if that is below the term timeout.
    pub stall_duration: Duration,
    /// The delay that the node would add as a leader, or zero if it is not slow.
    pub delay: Duration,
    /// The time between the request's arrival and this reply.
    pub handling_duration: Duration,
    /// The members' generations that the replica knows. Empty if the request was pipelined.
    pub generations: Generations,
}

/// Whether a replica could take over as the leader and accept commands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Readiness {
    Ready,
    /// It has free space, but has not caught up since its restart, or is divergent.
    Recovering,
    /// Its drive has no space for commands or for its snapshot.
    OutOfSpace,
    /// Its node was recently slow, paused, cut off or deposed.
    Unreliable,
    /// Its node accepts no new connections, or no large packets.
    Unreachable,
}

/// The serializable form of [`AppendResult`].
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendResponse {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<RaftTypes>> for AppendResponse {
    fn from(result: AppendResult<RaftTypes>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendResponse> for AppendResult<RaftTypes> {
    fn from(response: AppendResponse) -> Self {
        match response {
            AppendResponse::Matched(log_id) => Ok(log_id),
            AppendResponse::Conflict(log_id, hint) => Err(AppendError::Conflict {
                log_id,
                hint: hint.map(ConflictHint::new),
            }),
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestVote {
    pub request: VoteRequest<RaftTypes>,
    pub is_pre_vote: bool,
}

/// One step of a snapshot transfer. The RPC's payload is a chunk, except in the last step.
#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotStep {
    pub vote: Vote,
    pub transfer_id: u64,
    pub index: u64,
    /// Set in the last step, which installs the snapshot.
    pub meta: Option<SnapshotMeta>,
}

/// Asks a replica for its shortest round trip to another voter.
#[derive(Serialize, Deserialize)]
pub(crate) struct MeasureRoundTrip;

/// Returns the position of the replica's state, and the result of its previous comparison.
#[derive(Serialize, Deserialize)]
pub(crate) struct BeginComparison {
    pub id: u64,
    /// Whether all voters are verified, so that nothing waits for the result.
    pub is_periodic: bool,
}

/// Asks for the digest of the state after the committed entry at `position`.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetDigest {
    pub id: u64,
    pub position: Option<LogId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DigestReply {
    /// `None` while it is being computed.
    pub digest: Option<u64>,
}

/// Sets the replica's result, and returns the previous one.
#[derive(Serialize, Deserialize)]
pub(crate) struct FinishComparison {
    pub id: u64,
    pub verification: Verification,
}

/// Returns the mark's entry once the data drives of the replica's node have this mark or a later one.
#[derive(Serialize, Deserialize)]
pub(crate) struct SaveCommitMark(pub CommitMark);

/// Returns once the log of `node` says that `group` has committed `log_id` or a later entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct SaveDelegatedMark {
    pub group: GroupId,
    pub node: NodeId,
    pub log_id: LogId,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FetchDelegatedMark {
    pub group: GroupId,
    pub node: NodeId,
}

/// Returns some entries that follow this one in the replica's log, or none if that lacks it. Needs
/// protocol version 10.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchEntries(pub LogId);

/// Asks a node for the state of its replica of `group`, whichever id that has.
#[derive(Serialize, Deserialize)]
pub(crate) struct PollReplica {
    pub group: GroupId,
    pub sender: ReplicaId,
    /// A generation of `sender` that the replica is to store.
    pub new_generation: Option<Generation>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PollReply {
    pub node: NodeId,
    /// The address that `node` advertises.
    pub address: Address,
    /// The group's voters in the node's cluster map.
    pub voter_addresses: Vec<Address>,
    /// `None` if the node has no replica of the group.
    pub report: Option<ReplicaReport>,
    /// Empty unless the group is the cluster map.
    pub tombstones: Tombstones,
    /// See [`crate::ReplicaHost::get_min_map_term`].
    pub min_map_term: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaReport {
    pub replica: ReplicaId,
    /// Changes with each restart of the replica.
    pub incarnation: u64,
    pub evidence: Evidence,
    pub term: u64,
    pub last_log_id: Option<LogId>,
    /// The newest membership in the log.
    pub membership: StoredMembership,
    /// Whether a quorum acknowledged this replica as its leader after the poll arrived.
    pub is_confirmed_leader: bool,
    /// Whether no leader has reached this replica for longer than the term timeout.
    pub is_leader_silent: bool,
    /// Set by a confirmed leader if the sender is in neither its committed nor its newest membership.
    pub is_sender_removed: bool,
    /// The highest generation of the sender that this replica knows.
    pub sender_generation: Generation,
    /// Whether `sender_generation` is durable, or in the log mark of a node whose drive hangs.
    pub is_generation_stored: bool,
    /// The members' generations that this replica knew before the poll.
    pub generations: Generations,
}

/// Returns the node's replica of `group`, after creating it if there is none.
#[derive(Serialize, Deserialize)]
pub(crate) struct CreateReplica {
    pub group: GroupId,
    pub node: NodeId,
    /// 0 for a new group.
    pub leader_term: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InitializeGroup {
    pub group: GroupId,
    pub target: ReplicaId,
    pub members: Vec<Member>,
    /// Above 0 if the group may have a predecessor.
    pub term: u64,
}

define_requests! {
    100: CreateReplica => ReplicaId, Admin, Control;
    101: InitializeGroup => (), Admin, Control;
    102: PollReplica => PollReply, Admin, Control;
    103: Envelope<Append> => Option<AppendReply>, Node, Control;
    104: Envelope<RequestVote> => Option<VoteResponse<RaftTypes>>, Node, Control;
    105: Envelope<TransferLeaderRequest<RaftTypes>> => Option<TransferLeaderResponse<RaftTypes>>, Node, Control;
    106: Envelope<SnapshotStep> => Option<Vote>, Node, Bulk;
    107: Envelope<MeasureRoundTrip> => Option<Duration>, Node, Control;
    108: Envelope<BeginComparison> => Option<(Option<LogId>, Verification)>, Node, Control;
    109: Envelope<GetDigest> => Option<DigestReply>, Node, Control;
    110: Envelope<FinishComparison> => Option<Verification>, Node, Control;
    111: Envelope<SaveCommitMark> => Option<LogId>, Node, Control;
    112: SaveDelegatedMark => (), Node, Control;
    113: FetchDelegatedMark => Option<LogId>, Node, Control;
    114: Envelope<FetchEntries> => Option<Vec<Entry>>, Node, Bulk;
}
