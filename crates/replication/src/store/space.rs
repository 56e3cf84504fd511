//! The three levels at which the metadata drive is full.
//!
//! At a fill ratio of 1 the states must stop growing, while commands, snapshots and reclamation
//! continue. The other two levels stop commands, and are reached only if a state grows further, as
//! on a drive that is smaller than those of its group's majority. Commands that shrink a state then still
//! use a part of the log's reserve.

use std::sync::atomic::Ordering::Relaxed;

use super::{Store, StoreError, StoreState};
use crate::types::ReplicaId;

/// One in this many zones is left to the log.
const LOG_ZONE_DIVISOR: u64 = 8;
/// One in this many zones covers the labels, and a log that exceeds its share until it is compacted.
const MARGIN_ZONE_DIVISOR: u64 = 16;
/// The states grow by up to this fraction while their snapshots are written in turn.
const GROWTH_DIVISOR: u64 = 8;

impl Store {
    /// Free bytes below which commands are refused: the proposals in flight and one relocated zone fit.
    pub(super) fn get_log_reserve_bytes(&self) -> u64 {
        self.in_flight_limit_bytes + 2 * self.pool.zone_size_bytes
    }

    /// Free bytes below which the proposals that a leader has in flight could reach the reserve.
    fn get_min_free_bytes(&self) -> u64 {
        self.get_log_reserve_bytes() + self.round_to_zones(self.in_flight_limit_bytes)
    }

    fn round_to_zones(&self, size_bytes: u64) -> u64 {
        size_bytes.next_multiple_of(self.pool.zone_size_bytes)
    }

    /// Returns the space that no snapshot may count on.
    fn get_overhead_bytes(&self) -> u64 {
        self.capacity_bytes / LOG_ZONE_DIVISOR
            + self.capacity_bytes / MARGIN_ZONE_DIVISOR
            + self.get_min_free_bytes()
    }

    /// Returns the space that replicas need to run indefinitely. Each item is the size of a snapshot and
    /// of the entries by which its successor may be larger.
    fn compute_required_bytes(
        &self,
        sizes_bytes: impl ExactSizeIterator<Item = (u64, u64)>,
    ) -> u64 {
        let is_above_limit = sizes_bytes.len() > self.get_max_replica_count();
        let (mut total_bytes, mut max_snapshot_bytes, mut max_successor_bytes) = (0, 0, 0);
        for (snapshot_bytes, entry_bytes) in sizes_bytes {
            let successor_bytes = match snapshot_bytes {
                // Such a replica takes a zone only once its log is about as large.
                0 if is_above_limit => entry_bytes,
                _ => self.round_to_zones((snapshot_bytes + entry_bytes).max(1)),
            };
            total_bytes += successor_bytes;
            max_snapshot_bytes = snapshot_bytes.max(max_snapshot_bytes);
            max_successor_bytes = successor_bytes.max(max_successor_bytes);
        }
        // A snapshot is written beside its predecessor, and the states grow until that completes.
        let spare_bytes =
            (max_snapshot_bytes * 3 / 2).max(max_successor_bytes + total_bytes / GROWTH_DIVISOR);
        total_bytes + spare_bytes + self.get_overhead_bytes()
    }

    /// Returns the space that the states need, as a fraction of what empty replicas leave to them.
    /// It is infinite once leaders must stop sending even the commands that shrink a state.
    pub fn get_fill_ratio(&self) -> f64 {
        if self.get_writable_bytes() < self.pool.zone_size_bytes * 3 / 2 {
            return f64::INFINITY;
        }
        let state = self.state.lock();
        let sizes_bytes = (state.logs.values())
            .map(|log| (log.get_snapshot_bytes(), log.entries.get_size_bytes()));
        let empty_bytes = self.compute_required_bytes(sizes_bytes.clone().map(|_| (0, 0)));
        let usable_bytes =
            (self.capacity_bytes.saturating_sub(empty_bytes)).max(self.pool.zone_size_bytes);
        let preserved_bytes =
            (state.logs.values()).map(|log| self.round_to_zones(log.get_preserved_bytes()));
        let excess_bytes = (self.compute_required_bytes(sizes_bytes) + preserved_bytes.sum::<u64>())
            as f64
            - self.capacity_bytes as f64;
        1.0 + excess_bytes / usable_bytes as f64
    }

    /// Each snapshot takes at least a zone. The limit leaves some more to their growth.
    pub fn get_max_replica_count(&self) -> usize {
        let zone_count =
            (self.capacity_bytes - self.get_overhead_bytes()) / self.pool.zone_size_bytes;
        ((zone_count - 1) * GROWTH_DIVISOR / (GROWTH_DIVISOR + 2)) as usize
    }

    pub fn count_replicas(&self) -> usize {
        self.state.lock().logs.len()
    }

    /// Whether the log must shrink at any write amplification, so that the next snapshot fits.
    pub fn is_space_scarce(&self) -> bool {
        self.is_space_scarce_in(&self.state.lock())
    }

    pub(super) fn is_space_scarce_in(&self, state: &StoreState) -> bool {
        let sizes_bytes = (state.logs.values())
            .map(|log| log.get_snapshot_bytes() + log.entries.get_size_bytes());
        self.pool.get_free_bytes()
            < sizes_bytes.max().unwrap_or(0)
                + self.get_min_free_bytes()
                + self.capacity_bytes / MARGIN_ZONE_DIVISOR
    }

    /// Whether leaders must stop sending commands.
    pub fn is_nearly_full(&self) -> bool {
        self.pool.get_free_bytes() < self.get_min_free_bytes()
    }

    /// Whether a snapshot of `state_bytes` would leave space for commands in place of `replica`, and the
    /// replica is large enough to be a cause of a full drive.
    pub fn can_recreate_replica(
        &self,
        replica: ReplicaId,
        state_bytes: u64,
    ) -> Result<bool, StoreError> {
        let stored_bytes = self.read_log(replica, |log| {
            log.get_snapshot_bytes() + log.entries.get_size_bytes()
        })?;
        let other_bytes: u64 = (self.state.lock().logs.iter())
            .filter(|(id, _)| **id != replica)
            .map(|(_, log)| {
                self.round_to_zones(log.get_snapshot_bytes())
                    + self.round_to_zones(log.get_preserved_bytes())
                    + log.entries.get_size_bytes()
            })
            .sum();
        let required_bytes = self.round_to_zones(state_bytes)
            + self.get_min_free_bytes()
            + self.capacity_bytes / MARGIN_ZONE_DIVISOR;
        Ok(other_bytes + required_bytes <= self.capacity_bytes
            && stored_bytes * self.count_replicas() as u64 >= other_bytes / 2)
    }

    fn get_writable_bytes(&self) -> u64 {
        self.pool.get_free_bytes() + self.pool.head_free_bytes.load(Relaxed)
    }

    /// Fails if `size_bytes` of commands would leave too little to relocate a zone of the log.
    pub fn check_reserve_space(&self, size_bytes: u64) -> Result<(), StoreError> {
        let required_bytes =
            self.pool.zone_size_bytes * 5 / 4 + self.state.lock().queue.len() as u64 + size_bytes;
        let free_bytes = self.get_writable_bytes();
        if free_bytes < required_bytes {
            return Err(StoreError::Full {
                free_bytes,
                required_bytes,
            });
        }
        Ok(())
    }

    /// Fails if `size_bytes` of commands would use the reserve.
    pub fn check_space(&self, size_bytes: u64) -> Result<(), StoreError> {
        let required_bytes =
            self.get_log_reserve_bytes() + self.state.lock().queue.len() as u64 + size_bytes;
        let free_bytes = self.pool.get_free_bytes();
        if free_bytes < required_bytes {
            return Err(StoreError::Full {
                free_bytes,
                required_bytes,
            });
        }
        Ok(())
    }
}
