//! The entries of a shard's log, and the results of applying them.

use serde::{Deserialize, Serialize};
use shinglefs_protocol::clone::{CloneFile, CloneRange};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::{
    ChangeRange, CommitWrites, CreateInode, CreateLink, EntryTarget, ExpectedEntry, RemoveEntry,
    RenameEntry, SetAttributes, SetLock, SetXattr, Timestamp,
};
use shinglefs_protocol::loss::{ColumnLoss, MarkExtentsLost, RecordLostBlocks};
use shinglefs_protocol::maintenance::{NamespaceRepair, RelocateExtents, ReportDamagedColumn};
use shinglefs_protocol::seal::ChangeSeals;
use shinglefs_protocol::segment::{SegmentLayout, SegmentLease, Stream};
use shinglefs_protocol::session::{RequestId, RetainRequests, TermTime};
use shinglefs_protocol::trash::RestoreEntry;
use shinglefs_protocol::{Error, InodeId, SegmentId, SessionId, ShardId, TreeId};

use super::rules::RulesVersion;
use super::tables::intents::ReadScope;
use super::tables::lease_holders::HolderChanges;
use super::tables::locks::HeldLock;
use super::tables::segments::ZoneTask;
use super::tables::segments::exclusive_leases::ReleaseSegment;
use super::tables::sessions::RequestResult;
use super::tables::trees::QuotaAction;
use crate::transaction::{
    FinishTransaction, LeaseKey, PrepareTransaction, Step, TransactionId, Vote,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command {
    /// The term whose soft state the command relies on. In any other term it has no effect.
    pub term: u64,
    pub time: Timestamp,
    /// The leader's setting, so that all replicas refuse the same requests.
    pub memory_cap_bytes: u64,
    pub action: Action,
    /// Deletions, truncations and holes leave further extents to [`Action::CollectGarbage`].
    #[serde(default)]
    pub max_removed_extent_count: Option<u32>,
    /// Absent before [`RulesVersion::V3`].
    #[serde(default)]
    pub rules_version: Option<RulesVersion>,
    /// Whether a command that may exceed a quota yields [`Refusal::UnconfirmedUsage`].
    #[serde(default)]
    pub is_usage_unconfirmed: bool,
    /// Dates a change of file data under the rules before [`RulesVersion::V7`].
    #[serde(default)]
    pub term_time: Option<TermTime>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    OpenSession {
        mount_id: u64,
        hash_seed: u64,
    },
    EndSessions(Vec<SessionId>),
    ReplaceSessions {
        mount_id: u64,
        predecessor_ids: Vec<u64>,
        hash_seed: u64,
    },
    Mutate(RequestId, Change),
    Prepare(PrepareTransaction),
    Finish(FinishTransaction),
    SealSegments(Vec<SegmentId>),
    /// See `exclusive_leases`.
    SealPooledSegments(Vec<SegmentLease>),
    MarkDamagedColumn(ReportDamagedColumn),
    /// Has no effect unless the segment still has `expected_layout`.
    ReplaceColumn {
        expected_layout: SegmentLayout,
        column: u8,
        destination: ColumnLocation,
        #[serde(default)]
        loss: ColumnLoss,
    },
    CollectGarbage(Garbage),
    RepairNamespace(Vec<NamespaceRepair>),
    MarkExtentsLost(MarkExtentsLost),
    /// Adds a shared segment whose zones are bound.
    OpenSegment {
        layout: SegmentLayout,
        stream: Stream,
        column_block_count: u32,
    },
    Quota(QuotaAction),
    /// Frees those of the segments that exist only for the trash or a pin.
    ReleaseSegments(Vec<SegmentId>),
    /// Replaces the silent sessions and their idle seconds, which the next leader continues to count.
    RecordIdleTimes(Vec<(SessionId, u64)>),
    /// Replaces the waiters of these inodes, whose order the next leader keeps.
    RecordLockQueues(Vec<(InodeId, Vec<HeldLock>)>),
    RecordLostBlocks(RecordLostBlocks),
    ChangeLeaseHolders(HolderChanges),
    /// Pins all segments, and ends the retention of those that the cleaner emptied before `expiry_ns`.
    PinSegments {
        expiry_ns: u64,
    },
    /// Skips this many inode ids, which a mount then assigns.
    ReserveInodes(u64),
}

/// State that the leader has found to be no longer needed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Garbage {
    pub orphans: Vec<InodeId>,
    /// Decisions that every participant has applied.
    pub decisions: Vec<TransactionId>,
    pub zone_tasks: Vec<(ColumnLocation, ZoneTask)>,
    /// What was deleted up to this time is purged. Without it, `orphans` bypass the trash.
    #[serde(default)]
    pub trash_horizon_ns: Option<u64>,
}

/// A session's request, whose result is recorded (I11).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Namespace(Box<NamespaceChange>),
    /// `is_lease_expired`: the leader has ended the leases on the inode.
    SetAttributes {
        request: SetAttributes,
        is_lease_expired: bool,
    },
    ChangeRange(ChangeRange),
    CommitWrites(CommitWrites),
    SetXattr(SetXattr),
    SetLock(SetLock),
    RelocateExtents(RelocateExtents),
    /// This variant and the next two are applied by `exclusive_leases`.
    CreateSegment {
        layout: SegmentLayout,
        stream: Stream,
        column_block_count: u32,
    },
    ResumeSegment(SegmentLease),
    ReleaseSegment(ReleaseSegment),
    /// Records a failure that the leader found, so that a duplicate cannot succeed later.
    Fail(Error),
    ChangeSeals(ChangeSeals),
    CloneRange(CloneRange),
    RetainRequests(RetainRequests),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Create(CreateInode),
    Link(CreateLink),
    Remove(RemoveEntry),
    Rename(RenameEntry),
    Restore(RestoreEntry),
    Clone(CloneFile),
}

/// A namespace operation with all that the leader contributes to it.
///
/// The state machine plans the operation again, and refuses it as `Outdated` unless `participants`
/// and `expired_leases` cover that plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamespaceChange {
    pub operation: Operation,
    /// The times of a new inode.
    pub creation_time: Timestamp,
    /// The hash seed of a new directory.
    pub hash_seed: u64,
    /// The source and target that the leader read for a rename into another shard's directory.
    pub observed_entries: Option<(EntryTarget, Option<EntryTarget>)>,
    pub expired_leases: Vec<LeaseKey>,
    pub transaction: TransactionId,
    /// Ordered by shard.
    pub participants: Vec<Participant>,
    /// Whether a removed entry goes to the trash. Unset in the commands of 8881a29.
    #[serde(default)]
    pub has_trash: bool,
    /// Whether the leader chose the shard of a new inode while this one was below its memory cap.
    #[serde(default)]
    pub is_placed_below_cap: bool,
    /// The quota trees after this one may not have reached all of their inodes yet.
    #[serde(default)]
    pub last_scanned_tree: Option<TreeId>,
    /// Those of a conditional request.
    #[serde(default)]
    pub expected_entries: Vec<ExpectedEntry>,
    /// The first holder of range leases on a new file.
    #[serde(default)]
    pub writer: Option<SessionId>,
    /// The id of a new file, from [`Action::ReserveInodes`].
    #[serde(default)]
    pub reserved_inode: Option<InodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Participant {
    pub shard: ShardId,
    pub steps: Vec<Step>,
    pub vote: Vote,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Applied {
    Done,
    SessionOpened(SessionId),
    SessionsReplaced {
        session: SessionId,
        ended: Vec<SessionId>,
    },
    Recorded(RequestResult),
    Prepared(Vote),
    /// It has the first id.
    InodesReserved(InodeId),
}

impl Command {
    pub(super) fn get_rules_version(&self) -> RulesVersion {
        match (self.rules_version, self.max_removed_extent_count) {
            (Some(version), _) => version,
            (None, Some(_)) => RulesVersion::V2,
            (None, None) => RulesVersion::V1,
        }
    }
}

impl Change {
    /// Returns the state on which a change of one inode must wait for intents.
    pub(crate) fn find_blocking_scope(&self) -> Option<ReadScope<'static>> {
        match self {
            Self::SetAttributes {
                request: SetAttributes { inode, .. },
                ..
            }
            | Self::SetXattr(SetXattr { inode, .. })
            | Self::SetLock(SetLock { inode, .. }) => Some(ReadScope::Inode(*inode)),
            _ => None,
        }
    }
}
