//! The errors that an RPC can return.

use serde::{Deserialize, Serialize};

use crate::session::TermTime;
use crate::{
    Address, AllocationId, DriveId, GroupId, LeaseEpoch, NodeId, Role, SegmentId, SessionId, ZoneId,
};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The request may or may not have been executed.
    #[error("{address} is unreachable: {reason}")]
    Unreachable { address: Address, reason: String },
    /// The request may or may not have been executed.
    #[error("{address} did not reply within {timeout_ms} ms")]
    Timeout { address: Address, timeout_ms: u64 },
    #[error("method {method} requires role {required:?}, but the peer has role {actual:?}")]
    Unauthorized {
        method: u16,
        required: Role,
        actual: Role,
    },
    #[error("invalid request: {reason}")]
    InvalidRequest { reason: String },
    /// A transient condition. The caller retries the same request.
    #[error("temporarily unavailable: {reason}")]
    Unavailable { reason: String },
    /// A proposal that fails with this error may still be committed by the next leader.
    #[error("this node does not lead the {group}; last known leader: {leader:?}")]
    NotLeader {
        group: GroupId,
        leader: Option<Address>,
    },

    #[error("{drive} has failed or is absent: {reason}")]
    DriveFailed { drive: DriveId, reason: String },
    #[error("{zone} of {drive} failed: {reason}")]
    ZoneFailed {
        drive: DriveId,
        zone: ZoneId,
        reason: String,
    },
    #[error("{zone} of {drive} is not bound to {allocation}")]
    AllocationMismatch {
        drive: DriveId,
        zone: ZoneId,
        allocation: AllocationId,
    },
    #[error("{zone} of {drive} refused the append or hand-over under {epoch}: {reason}")]
    AppendRefused {
        drive: DriveId,
        zone: ZoneId,
        epoch: LeaseEpoch,
        reason: String,
    },
    #[error("{drive} has no empty zone outside its reserve")]
    NoEmptyZone { drive: DriveId },
    #[error("{drive} has used its open-zone budget")]
    NoOpenZoneSlot { drive: DriveId },

    /// No segment can be allocated now. The caller waits for the cleaner and retries.
    #[error("no segment can be allocated now: {reason}")]
    NoWritableSegment { reason: String },
    #[error("the write leases of {segments:?} are lost")]
    LeaseLost { segments: Vec<SegmentId> },
    #[error("{segment} does not exist")]
    UnknownSegment { segment: SegmentId },
    #[error(
        "{segment} block {block} has {valid_count} valid columns, but {required_count} are required"
    )]
    Undecodable {
        segment: SegmentId,
        block: u32,
        valid_count: u8,
        required_count: u8,
    },
    #[error("{session} has expired")]
    SessionExpired { session: SessionId },

    #[error(transparent)]
    File(#[from] FileError),

    /// The node runs, and serves its drives once the cluster map has a leader.
    #[error("{node} has no cluster map yet")]
    NodeStarting { node: NodeId },
    #[error("the bytes are lost; `shinglefs fsck` lists their ranges")]
    BytesLost,
    /// Reading the replica, copy or export again fails in the same way.
    #[error("the metadata is damaged: {reason}")]
    DamagedMetadata { reason: String },
    /// This attempt was not executed. `time` is that of the leader.
    #[error("the deadline of the mutation has passed at {time:?}")]
    DeadlinePassed { time: TermTime },
    /// The node may have missed a revocation or a recovery, so it serves and sends no request.
    #[error(
        "it reaches only {reached_count} of {member_count} nodes, and serves nothing without a majority; start \
         the others, or restart it with changed addresses in `seeds`, and with the nodes that never return in \
         `node_settings.destroyed_nodes`"
    )]
    NodeIsolated {
        reached_count: usize,
        member_count: usize,
    },
    /// The mutation had no effect. The caller sends it again as a new one, so that it holds no slot meanwhile.
    #[error("the other shards have not confirmed whether a quota allows the change")]
    QuotaUnconfirmed,
}

impl Error {
    /// Whether the same request may succeed later or on another replica.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Unreachable { .. }
                | Self::Timeout { .. }
                | Self::Unavailable { .. }
                | Self::NotLeader { .. }
        ) || self.is_node_waiting()
    }

    /// Whether the node runs, and has refused the request because it waits for other nodes.
    pub fn is_node_waiting(&self) -> bool {
        matches!(self, Self::NodeStarting { .. } | Self::NodeIsolated { .. })
    }
}

/// A filesystem operation's failure that an application can act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum FileError {
    #[error("no such file or directory")]
    NotFound,
    #[error("the inode no longer exists")]
    StaleInode,
    #[error("the name already exists")]
    AlreadyExists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("invalid argument")]
    InvalidArgument,
    #[error("operation not permitted")]
    NotPermitted,
    #[error("operation not supported")]
    NotSupported,
    #[error("the name exceeds its length limit")]
    NameTooLong,
    #[error("the file exceeds its size limit")]
    FileTooLarge,
    #[error("the inode exceeds its link limit")]
    TooManyLinks,
    #[error("no space left")]
    NoSpace,
    #[error("no such extended attribute")]
    NoAttribute,
    #[error("the extended attribute exceeds its size limit")]
    AttributeTooLarge,
    #[error("a conflicting lock is held")]
    LockConflict,
    #[error("the offset is at or beyond the end of the file")]
    OffsetBeyondEnd,
    #[error("a mapped page or a late write would replace bytes of another mount; use a lock")]
    WriteConflict,
    #[error("a quota is exceeded")]
    QuotaExceeded,
    #[error("the source and the target are in different quota trees")]
    CrossesQuotaTrees,
    #[error("the entry or its permissions have changed since the caller checked them")]
    PreconditionFailed,
    #[error("the inode is in a sealed tree")]
    Sealed,
}
