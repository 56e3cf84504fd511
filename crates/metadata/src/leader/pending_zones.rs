//! The allocation ids under which this leader binds zones, and those that it may still commit.
//!
//! Invariant: an allocation id is pending from before its first bind until its commit is applied (I8).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::{AllocationId, SegmentId, ShardId};
use tokio::time::Instant;

/// Counts from the bind or the latest renewal.
const PENDING_COLUMN_TIMEOUT: Duration = Duration::from_secs(600);

/// A bound zone that a `ReplaceColumn` may still commit.
pub struct PendingColumn {
    pub segment: SegmentId,
    pub column: u8,
    pub source: ColumnLocation,
    pub location: ColumnLocation,
}

pub struct PendingZones {
    shard: ShardId,
    term: u64,
    last_sequence: u64,
    /// Those that a request in progress may still commit.
    allocations: BTreeSet<AllocationId>,
    /// Each with its deadline.
    columns: BTreeMap<AllocationId, (PendingColumn, Instant)>,
}

impl PendingZones {
    pub fn new(shard: ShardId, term: u64) -> Self {
        Self {
            shard,
            term,
            last_sequence: 0,
            allocations: BTreeSet::new(),
            columns: BTreeMap::new(),
        }
    }

    pub fn allocations(&self) -> &BTreeSet<AllocationId> {
        &self.allocations
    }

    pub fn issue_allocation(&mut self) -> AllocationId {
        self.last_sequence += 1;
        let allocation = AllocationId::new(self.shard, self.term, self.last_sequence);
        self.allocations.insert(allocation);
        allocation
    }

    pub fn release_allocation(&mut self, allocation: AllocationId) {
        self.allocations.remove(&allocation);
    }

    /// Whether this shard has issued `allocation`, and no later command can commit it.
    ///
    /// An allocation of an earlier term can no longer be committed, because commands carry their term.
    /// No leader has term 0, which marks the zones of metadata copies.
    pub fn is_concluded(&self, allocation: AllocationId) -> bool {
        allocation.shard() == self.shard
            && allocation.term() > 0
            && allocation <= AllocationId::new(self.shard, self.term, self.last_sequence)
            && !self.allocations.contains(&allocation)
            && !self.columns.contains_key(&allocation)
    }

    pub fn count_columns(&self) -> usize {
        self.columns.len()
    }

    pub fn insert_column(&mut self, allocation: AllocationId, column: PendingColumn) {
        self.columns.insert(
            allocation,
            (column, Instant::now() + PENDING_COLUMN_TIMEOUT),
        );
    }

    pub fn renew_column(&mut self, allocation: AllocationId) {
        if let Some((_, deadline)) = self.columns.get_mut(&allocation) {
            *deadline = Instant::now() + PENDING_COLUMN_TIMEOUT;
        }
    }

    /// Returns whether `location` is pending for that column. If so, no timeout can end that state any
    /// longer, but only [`Self::release_allocation`].
    pub fn claim_column(
        &mut self,
        segment: SegmentId,
        column: u8,
        location: ColumnLocation,
    ) -> bool {
        let is_pending = self
            .columns
            .get(&location.allocation)
            .is_some_and(|(pending, _)| {
                (pending.segment, pending.column, pending.location) == (segment, column, location)
            });
        if is_pending {
            self.columns.remove(&location.allocation);
            self.allocations.insert(location.allocation);
        }
        is_pending
    }

    /// Removes the columns that are overdue or not `is_needed`, and returns their zones.
    pub fn remove_expired_columns(
        &mut self,
        is_needed: impl Fn(&PendingColumn) -> bool,
    ) -> Vec<ColumnLocation> {
        let now = Instant::now();
        let expired = self.columns.extract_if(.., |_, (pending, deadline)| {
            *deadline <= now || !is_needed(pending)
        });
        expired.map(|(_, (pending, _))| pending.location).collect()
    }
}
