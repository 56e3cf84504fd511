//! The shard's size and load, and what follows from them for new names.
//!
//! A full shard puts new inodes on other shards, and keeps only their entries. Those use its headroom,
//! the eighth above its memory cap. A large directory's inodes leave earlier, so that its entries fit.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use shinglefs_protocol::cluster::ShardReport;
use shinglefs_protocol::file::{CreateInode, FileKind};
use shinglefs_protocol::{InodeId, ShardId};

use super::ShardLeader;
use crate::state::{Action, Change, HEADROOM_DIVISOR, Operation, ShardState};

/// The load is an average over about this many seconds, so that one burst moves no directory.
const LOAD_AVERAGE_SECONDS: u64 = 8;
/// The memory of an entry with the longest name.
const MAX_ENTRY_BYTES: u64 = 360;
/// A directory is large if its inodes take this fraction of the shard's capacity.
const LARGE_DIRECTORY_RATIO: f64 = 0.25;
/// On a tiny drive, the logs alone can reach that fraction.
const MIN_LARGE_ENTRY_COUNT: u64 = 1024;

/// An exponential moving average of the requests to a leader.
#[derive(Default)]
pub struct RequestRate(AtomicU64);

impl RequestRate {
    pub fn count_request(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Call it once a second.
    pub fn decay_average(&self) {
        let expired_count = self.0.load(Relaxed).div_ceil(LOAD_AVERAGE_SECONDS);
        self.0.fetch_sub(expired_count, Relaxed);
    }

    /// Rounds down to thousands, so that the report of an idle shard does not change.
    fn get_rate(&self) -> u64 {
        self.0.load(Relaxed) / LOAD_AVERAGE_SECONDS / 1000 * 1000
    }
}

impl ShardLeader {
    /// Returns the report without the parts that need a lock on soft state.
    pub fn get_load_report(&self) -> ShardReport {
        let report = self.group.read(ShardState::get_report);
        ShardReport {
            is_full: report.memory_bytes >= self.get_memory_cap_bytes(),
            requests_per_second: self.request_rate.get_rate(),
            ..report
        }
    }

    /// Returns the setting, or less if the voters' drives can hold no larger snapshot.
    pub(super) fn get_memory_cap_bytes(&self) -> u64 {
        let cap_bytes = self.config.shard_memory_cap_bytes;
        let fill_ratio = self.group.get_fill_ratio();
        if fill_ratio < 1.0 {
            return cap_bytes;
        }
        let memory_bytes = self.group.read(ShardState::estimate_memory_bytes);
        cap_bytes.min((memory_bytes as f64 / fill_ratio) as u64)
    }

    /// Returns the cap under which `action` is applied. A link adds only an entry, so it may use the headroom.
    pub(super) fn get_action_cap_bytes(&self, action: &Action) -> u64 {
        let cap_bytes = self.get_memory_cap_bytes();
        if let Action::Mutate(_, Change::Namespace(change)) = action
            && let Operation::Link(request) = &change.operation
            && self.has_headroom(request.parent)
        {
            return cap_bytes.saturating_add(cap_bytes / HEADROOM_DIVISOR);
        }
        cap_bytes
    }

    pub(super) fn is_below_cap(&self) -> bool {
        self.group.read(ShardState::estimate_memory_bytes) < self.get_memory_cap_bytes()
    }

    /// In the second half of the headroom, a directory grows only while it is smaller than what remains.
    /// So the directory that has filled the shard leaves space for the others.
    fn has_headroom(&self, directory: InodeId) -> bool {
        let cap_bytes = self.get_memory_cap_bytes();
        let headroom_bytes = cap_bytes / HEADROOM_DIVISOR;
        self.group.read(|state| {
            let free_bytes = (cap_bytes.saturating_add(headroom_bytes))
                .saturating_sub(state.estimate_memory_bytes());
            free_bytes
                > (state.directories.count_entries(directory) * MAX_ENTRY_BYTES)
                    .min(headroom_bytes / 2)
        })
    }

    /// Assumes that all inodes have the same size. The capacity is that of the memory cap or of the
    /// voters' drives, whichever is fuller.
    fn is_large_directory(&self, directory: InodeId) -> bool {
        let entry_count = self
            .group
            .read(|state| state.directories.count_entries(directory));
        if entry_count < MIN_LARGE_ENTRY_COUNT {
            return false;
        }
        let report = self.group.read(ShardState::get_report);
        let memory_ratio = report.memory_bytes as f64 / self.config.shard_memory_cap_bytes as f64;
        let share = (entry_count as f64 / report.inode_count as f64).min(1.0);
        share * memory_ratio.max(self.group.get_fill_ratio()) >= LARGE_DIRECTORY_RATIO
    }

    /// Returns `None` for this shard. `refusing_shards` have failed to create the inode.
    pub(super) fn choose_inode_shard(
        &self,
        request: &CreateInode,
        refusing_shards: &[ShardId],
        is_below_cap: bool,
    ) -> Option<ShardId> {
        let is_directory = request.kind == FileKind::Directory;
        let may_leave = match is_below_cap {
            false => self.has_headroom(request.parent),
            true => {
                refusing_shards.is_empty()
                    && (is_directory || self.is_large_directory(request.parent))
            }
        };
        if !may_leave {
            return None;
        }
        let (usage, own_report) = (self.cluster.get_usage(), self.get_load_report());
        let mut placer = self.inode_placer.lock();
        let loads = Vec::from_iter(self.cluster.get_map().list_shards().map(|shard| {
            let report = match shard == self.shard {
                true => Some(&own_report),
                false => usage.shards.get(usize::from(shard.0)),
            };
            let mut load =
                report.map_or_else(Default::default, |report| placer.compute_load(report));
            load.is_full |= refusing_shards.contains(&shard);
            load
        }));
        let random_value = self.environment.generate_u64();
        Some(placer.choose_shard(request.parent, is_directory, loads, random_value))
            .filter(|shard| *shard != self.shard)
    }
}
