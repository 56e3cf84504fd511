//! Leases on the byte ranges of regular files; `docs/internals/metadata.md` describes the protocol.
//!
//! A session and the leader of one term exchange [`LeaseMessage`]s and [`LeaseEvent`]s. Both are numbered, so
//! each takes effect once and in order, whichever request carries it. A grant lists only the ranges that it
//! adds, and a release only those that its sender holds. So the leader's record always includes the holder's.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::file::Attributes;
use crate::{InodeId, SessionId, ShardId, define_queries};

pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;
/// Stands for the bytes of an append in [`FindChangedRanges`]. Only a truncation changes it.
pub const APPEND_RANGE: Range<u64> = u64::MAX - 1..u64::MAX;
/// The most messages in one request, and the most events in one reply.
pub const MAX_BATCH_COUNT: usize = 4096;
/// How long the recall poll of a mount with range leases waits.
pub const LONG_POLL_HOLD_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LeaseMode {
    /// Permits buffered writes, and all that `Map` does. It excludes every lease of another session.
    Write,
    /// Permits cached pages that a mapping may store to. Sessions share it.
    Map,
    /// Permits buffered appends. Sessions share it. Its range is [`WHOLE_FILE`], but it excludes other
    /// modes only from the committed size on.
    Append,
    /// Keeps other sessions from changing the file's end between the parts of an appended record. It permits
    /// no change by itself. Its range is that of `Append`, and it excludes all modes but `Map`.
    Record,
}

impl LeaseMode {
    pub const ALL: [Self; 4] = [Self::Write, Self::Map, Self::Append, Self::Record];

    /// Whether it covers the file from the committed size on, instead of a fixed range.
    pub fn is_at_end(self) -> bool {
        matches!(self, Self::Append | Self::Record)
    }

    /// Whether two sessions cannot have the same byte in these modes.
    pub fn conflicts_with(self, other: Self) -> bool {
        use LeaseMode::{Append, Map, Record};
        !matches!(
            (self, other),
            (Map, Map | Record) | (Record, Map) | (Append, Append)
        )
    }
}

/// One value for each [`LeaseMode`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ByMode<T>([T; LeaseMode::ALL.len()]);

impl<T> std::ops::Index<LeaseMode> for ByMode<T> {
    type Output = T;

    fn index(&self, mode: LeaseMode) -> &T {
        &self.0[mode as usize]
    }
}

impl<T> std::ops::IndexMut<LeaseMode> for ByMode<T> {
    fn index_mut(&mut self, mode: LeaseMode) -> &mut T {
        &mut self.0[mode as usize]
    }
}

/// Returns the bytes that both ranges have, if any.
pub fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Option<Range<u64>> {
    Some(first.start.max(second.start)..first.end.min(second.end)).filter(|range| !range.is_empty())
}

/// From a session to the leader, about one inode.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeaseMessage {
    /// Waits for `range`. The grant also has those parts of `desired_ranges` that need no recall.
    Acquire {
        id: u64,
        mode: LeaseMode,
        range: Range<u64>,
        desired_ranges: Vec<Range<u64>>,
    },
    Cancel {
        id: u64,
    },
    Release(LeaseMode, Range<u64>),
    /// Answers [`LeaseEvent::Report`], or keeps `Map` of a `Write` lease whose release follows.
    Hold(LeaseMode, Range<u64>),
    FinishReport,
    /// Releases all leases, and lets the leader remove the session from the inode's logged holders.
    Close,
    /// Answers [`LeaseEvent::CheckHandle`] if the file is still open.
    ConfirmHandle {
        id: u64,
    },
}

/// From the leader to a session, about one inode.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeaseEvent {
    Grant {
        id: u64,
        mode: LeaseMode,
        ranges: Vec<Range<u64>>,
    },
    /// The holder commits its changes of `range`, drops its pages there if `mode` is `Map`, and releases it.
    Recall {
        mode: LeaseMode,
        range: Range<u64>,
        is_truncation: bool,
    },
    /// Asks for the leases of a logged holder: the inode's creator, or one of an earlier term. Until the
    /// answer, it counts as holding the whole file.
    Report,
    /// Asks whether a program has the file open, with or without a lease. If none has, a keep-alive reports that.
    CheckHandle { id: u64 },
}

/// The number of events that a session has received from the leader of `term`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventCursor {
    pub session: SessionId,
    /// Any other leader ignores the count, and the messages beside it.
    pub term: u64,
    pub event_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MessageBatch {
    pub cursor: EventCursor,
    /// The number of messages that precede `messages` in this term.
    pub first_index: u64,
    pub messages: Vec<(InodeId, LeaseMessage)>,
}

/// The events that a session has not acknowledged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventBatch {
    pub term: u64,
    /// The number of the session's messages that the leader has applied.
    pub message_count: u64,
    pub first_index: u64,
    pub events: Vec<(InodeId, LeaseEvent)>,
    /// Those of the inodes with a grant. They include every change under an earlier lease.
    pub attributes: Vec<Attributes>,
}

/// It waits for no recall. The recall poll or a keep-alive carries the later events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeLeases {
    pub shard: ShardId,
    pub batch: MessageBatch,
}

/// Finds the parts of `ranges` that were written or removed after `session` had expired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindChangedRanges {
    pub inode: InodeId,
    pub session: SessionId,
    /// `Map` ignores mapped pages, which a merge compares by value.
    pub mode: LeaseMode,
    /// At most [`MAX_BATCH_COUNT`].
    pub ranges: Vec<Range<u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangedRanges {
    pub ranges: Vec<Range<u64>>,
    /// `false` if `ranges` may have unchanged bytes, as when a recovery has lost the record of the session.
    pub is_exact: bool,
    /// Whether the modification time was set explicitly.
    pub is_time_set: bool,
}

/// Lists the committed ranges from `offset` on whose bytes are newer than `data_version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNewerRanges {
    pub inode: InodeId,
    pub data_version: u64,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewerRange {
    pub range: Range<u64>,
    /// The version of the commit that has written the bytes, unless they are mapped pages or stem from
    /// several commits. Then it is the latest of those.
    pub data_version: u64,
    pub is_single_write: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewerRanges {
    pub ranges: Vec<NewerRange>,
    /// The offset of the next page, if there is one.
    pub next_offset: Option<u64>,
    /// The present size, if the file has been truncated after the requested version.
    pub truncated_size_bytes: Option<u64>,
}

define_queries! {
    403: ExchangeLeases => EventBatch, Client, |request| request.shard, IS_POINT_READ;
    404: FindChangedRanges => ChangedRanges, Client, |request| request.inode.shard();
    405: ListNewerRanges => NewerRanges, Client, |request| request.inode.shard();
}
