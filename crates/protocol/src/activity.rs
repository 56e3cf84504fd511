//! What mounts report about their work, and the queries that attribute load and locks to them.
//!
//! Reports are soft state of the map leader. One that fails is not sent again.

pub mod wait_history;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cluster::ClusterMap;
use crate::file::{Attributes, FileLock};
use crate::share::RateLimit;
use crate::version::BinaryVersion;
use crate::{DriveId, InodeId, SegmentId, ShardId, define_queries, define_requests};
use wait_history::{WaitKind, WaitTimes};

/// The upper bounds of a latency histogram's buckets. One further bucket has none.
pub const LATENCY_BOUNDS_SECONDS: [f64; 9] =
    [0.00025, 0.001, 0.004, 0.016, 0.064, 0.25, 1.0, 4.0, 16.0];
/// Stands for the users beyond [`MAX_SERIES_COUNT`], and for requests without a user.
pub const OTHER_UID: u32 = u32::MAX;
/// The most pairs of user and operation in one [`OperationTable`], besides those of [`OTHER_UID`].
pub const MAX_SERIES_COUNT: usize = 2048;
/// The most directories in one report.
pub const MAX_REPORTED_BURST_COUNT: usize = 16;
/// A longer host name or path is cut.
pub const MAX_REPORTED_TEXT_BYTES: usize = 512;
/// The most rows in a reply to [`ListHolders`].
pub const MAX_HOLDER_COUNT: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Operation {
    Lookup,
    Stat,
    Open,
    List,
    Read,
    Write,
    Fsync,
    Close,
    Create,
    Rename,
    Remove,
    Lock,
    Other,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OperationStatistics {
    pub transferred_bytes: u64,
    pub total_seconds: f64,
    pub bucket_counts: [u64; LATENCY_BOUNDS_SECONDS.len() + 1],
}

impl OperationStatistics {
    pub fn record_call(&mut self, duration: Duration, transferred_bytes: u64) {
        let seconds = duration.as_secs_f64();
        self.transferred_bytes += transferred_bytes;
        self.total_seconds += seconds;
        self.bucket_counts[LATENCY_BOUNDS_SECONDS.partition_point(|bound| *bound < seconds)] += 1;
    }

    pub fn add_statistics(&mut self, other: &Self) {
        self.transferred_bytes = self
            .transferred_bytes
            .saturating_add(other.transferred_bytes);
        self.total_seconds += other.total_seconds;
        for (count, addend) in self.bucket_counts.iter_mut().zip(other.bucket_counts) {
            *count = count.saturating_add(addend);
        }
    }

    pub fn count_calls(&self) -> u64 {
        self.bucket_counts.into_iter().fold(0, u64::saturating_add)
    }

    /// Returns the bound that 99% of the calls do not exceed, or `None` if there is no such bound.
    pub fn find_p99_seconds(&self) -> Option<f64> {
        let mut remaining_count = self.count_calls();
        let max_count = remaining_count / 100;
        std::iter::zip(LATENCY_BOUNDS_SECONDS, self.bucket_counts).find_map(|(bound, count)| {
            remaining_count = remaining_count.saturating_sub(count);
            (remaining_count <= max_count).then_some(bound)
        })
    }
}

/// Statistics by user id and operation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OperationTable(pub BTreeMap<(u32, Operation), OperationStatistics>);

impl OperationTable {
    pub fn get_series(&mut self, uid: u32, operation: Operation) -> &mut OperationStatistics {
        let is_listed = self.0.len() < MAX_SERIES_COUNT || self.0.contains_key(&(uid, operation));
        let uid = if is_listed { uid } else { OTHER_UID };
        self.0.entry((uid, operation)).or_default()
    }

    pub fn add_table(&mut self, other: &Self) {
        for (&(uid, operation), statistics) in &other.0 {
            self.get_series(uid, operation).add_statistics(statistics);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WaitCause {
    Space,
    Drive(DriveId),
    /// For a commit.
    Shard(ShardId),
    /// For a stripe or for credit.
    Grant(ShardId),
    /// For an earlier stripe of the segment.
    Gap(SegmentId),
}

/// One step of making bytes durable. Waits are ordered by their duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Wait {
    pub duration: Duration,
    pub cause: WaitCause,
}

impl WaitCause {
    pub fn get_kind(self) -> WaitKind {
        match self {
            Self::Space => WaitKind::Space,
            Self::Drive(_) => WaitKind::Drive,
            Self::Shard(_) => WaitKind::Commit,
            Self::Grant(_) => WaitKind::Grant,
            Self::Gap(_) => WaitKind::Gap,
        }
    }

    pub fn describe_in(self, map: &ClusterMap) -> String {
        match self {
            Self::Space => "space".to_owned(),
            Self::Shard(shard) | Self::Grant(shard) => shard.to_string(),
            Self::Gap(segment) => format!("a missing stripe of {segment}"),
            Self::Drive(drive) => match map.find_drive_node(drive) {
                Some((node, _)) => format!("{drive} of {node}"),
                None => drive.to_string(),
            },
        }
    }
}

impl Wait {
    pub fn describe_in(&self, map: &ClusterMap) -> String {
        let seconds = self.duration.as_secs_f64();
        format!("{seconds:.2} s for {}", self.cause.describe_in(map))
    }
}

/// Writes to the files of one directory without a pause, from the first write to the last flush.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteBurst {
    pub directory: InodeId,
    /// From the root of the filesystem.
    pub path: String,
    pub size_bytes: u64,
    pub duration: Duration,
    /// The time since its end.
    pub age: Duration,
    pub longest_wait: Option<Wait>,
    /// Of the mount whose flush ended last, since the first write to that file.
    pub wait_times: WaitTimes,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MountIdentity {
    pub mount_id: u64,
    pub host: String,
    pub mount_point: String,
    pub process_id: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MountActivity {
    pub identity: MountIdentity,
    pub binary: BinaryVersion,
    /// The time that `operations` covers.
    pub interval: Duration,
    pub operations: OperationTable,
    /// The longest wait that has not ended.
    pub pending_wait: Option<Wait>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReportActivity {
    pub activity: MountActivity,
    pub bursts: Vec<WriteBurst>,
    /// Whether the mount has ended.
    pub is_final: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActivityReply {
    /// The time until the next report.
    pub interval: Duration,
    /// By user id: the part of each user's limit that this mount may use.
    pub limits: BTreeMap<u32, RateLimit>,
}

/// Returns each mount's last report and its age, for one page of mount ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMounts {
    pub after_mount_id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetActivitySummary;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActivitySummary {
    pub mount_count: usize,
    /// The longest [`MountActivity::pending_wait`].
    pub pending_wait: Option<Wait>,
    /// The sum of all reports to this leader.
    pub operations: OperationTable,
    /// The latest first.
    pub bursts: Vec<WriteBurst>,
}

/// Lists the locks and handles of `inode`. Without one, it lists all locks of the shard, and the
/// handles of its deleted files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListHolders {
    pub shard: ShardId,
    pub inode: Option<InodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    pub mount_id: u64,
    pub attributes: Attributes,
    /// `None` for a handle.
    pub lock: Option<FileLock>,
}

define_requests! {
    330: ReportActivity => ActivityReply, Client, Control;
    331: ListMounts => Vec<(MountActivity, Duration)>, Admin, Bulk;
    332: GetActivitySummary => ActivitySummary, Admin, Bulk;
}

define_queries! {
    408: ListHolders => Vec<Holder>, Admin, |request| request.shard;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p99_ignores_only_the_slowest_hundredth() {
        let mut statistics = OperationStatistics::default();
        (0..99).for_each(|_| statistics.record_call(Duration::from_millis(4), 0));
        statistics.record_call(Duration::from_secs(17), 0);
        assert_eq!(statistics.find_p99_seconds(), Some(0.004));
        statistics.record_call(Duration::from_secs(17), 0);
        assert_eq!(statistics.find_p99_seconds(), None);
    }

    #[test]
    fn users_beyond_the_limit_share_one_series() {
        let mut table = OperationTable::default();
        for uid in 0..MAX_SERIES_COUNT as u32 + 5 {
            (table.get_series(uid, Operation::Read)).record_call(Duration::ZERO, 1);
        }
        assert_eq!(table.0.len(), MAX_SERIES_COUNT + 1);
        assert_eq!(table.0[&(OTHER_UID, Operation::Read)].transferred_bytes, 5);
    }
}
