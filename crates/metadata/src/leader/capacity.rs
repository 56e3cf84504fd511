//! The shard's size and load, and what follows from them for new names.
//!
//! A full shard puts new inodes on other shards, and keeps only their entries. Those use its headroom,
//! the eighth above its memory cap. A large directory's inodes leave earlier, so that its entries fit.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::cluster::ShardReport;
use shinglefs_replication::Group;

use crate::state::{Action, Change, HEADROOM_DIVISOR, Operation, ShardState};

/// The load is an average over about this many seconds, so that one burst moves no directory.
const LOAD_AVERAGE_SECONDS: u64 = 8;
/// The memory of an entry with the longest name.
const MAX_ENTRY_BYTES: u64 = 360;
/// A directory is large if its inodes take this fraction of the shard's capacity.
const LARGE_DIRECTORY_RATIO: f64 = 0.25;
/// On a tiny drive, the logs alone can reach that fraction.
const MIN_LARGE_ENTRY_COUNT: u64 = 1024;
/// Locks may use this fraction of the cap however full the shard is, so that readers keep working.
const LOCK_BUDGET_DIVISOR: u64 = 64;

/// The writes whose extents the shard can still store.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum MemoryLevel {
    #[default]
    Available,
    /// The headroom is used up. Half as much again is kept for writes that fill a reserved range.
    ReservedOnly,
    Exhausted,
}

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

pub struct ShardCapacity {
    group: Arc<Group<ShardState>>,
    /// The setting.
    memory_cap_bytes: u64,
    pub request_rate: RequestRate,
}

impl ShardCapacity {
    pub fn new(group: Arc<Group<ShardState>>, memory_cap_bytes: u64) -> Self {
        Self {
            group,
            memory_cap_bytes,
            request_rate: RequestRate::default(),
        }
    }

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
    pub fn get_memory_cap_bytes(&self) -> u64 {
        let cap_bytes = self.memory_cap_bytes;
        let fill_ratio = self.group.get_fill_ratio();
        if fill_ratio < 1.0 {
            return cap_bytes;
        }
        let memory_bytes = self.group.read(ShardState::estimate_memory_bytes);
        cap_bytes.min((memory_bytes as f64 / fill_ratio) as u64)
    }

    /// Returns the cap under which `action` is applied. A link adds only an entry, so it may use the headroom.
    pub fn get_action_cap_bytes(&self, action: &Action) -> u64 {
        let cap_bytes = self.get_memory_cap_bytes();
        if let Action::Mutate(_, Change::Namespace(change)) = action
            && let Operation::Link(request) = &change.operation
            && self.has_headroom(request.parent)
        {
            return cap_bytes.saturating_add(cap_bytes / HEADROOM_DIVISOR);
        }
        if let Action::Mutate(_, Change::SetLock(_)) = action
            && self.group.read(|state| state.locks.estimate_memory_bytes())
                < cap_bytes / LOCK_BUDGET_DIVISOR
        {
            return u64::MAX;
        }
        cap_bytes
    }

    pub fn get_memory_level(&self) -> MemoryLevel {
        let cap_bytes = self.get_memory_cap_bytes();
        let headroom_bytes = cap_bytes / HEADROOM_DIVISOR;
        let memory_bytes = self.group.read(ShardState::estimate_memory_bytes);
        match memory_bytes.checked_sub(cap_bytes.saturating_add(headroom_bytes)) {
            None => MemoryLevel::Available,
            Some(excess_bytes) if excess_bytes < headroom_bytes / 2 => MemoryLevel::ReservedOnly,
            Some(_) => MemoryLevel::Exhausted,
        }
    }

    pub fn is_below_cap(&self) -> bool {
        self.group.read(ShardState::estimate_memory_bytes) < self.get_memory_cap_bytes()
    }

    /// In the second half of the headroom, a directory grows only while it is smaller than what remains.
    /// So the directory that has filled the shard leaves space for the others.
    pub fn has_headroom(&self, directory: InodeId) -> bool {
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
    pub fn is_large_directory(&self, directory: InodeId) -> bool {
        let entry_count = self
            .group
            .read(|state| state.directories.count_entries(directory));
        if entry_count < MIN_LARGE_ENTRY_COUNT {
            return false;
        }
        let report = self.group.read(ShardState::get_report);
        let memory_ratio = report.memory_bytes as f64 / self.memory_cap_bytes as f64;
        let share = (entry_count as f64 / report.inode_count as f64).min(1.0);
        share * memory_ratio.max(self.group.get_fill_ratio()) >= LARGE_DIRECTORY_RATIO
    }
}
