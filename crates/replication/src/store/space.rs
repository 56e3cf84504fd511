//! The three levels at which the metadata drive is full.
//!
//! At a fill ratio of 1 the states must stop growing, while commands, snapshots and reclamation
//! continue. The other two levels stop commands, and are reached only if a state grows further, as
//! on a drive that is smaller than those of its group's majority.

use super::{Store, StoreError};

/// One in this many zones is left to the log.
const LOG_ZONE_DIVISOR: u64 = 8;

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

    /// Returns the space that the replicas need to run indefinitely, as a fraction of the drive.
    pub fn get_fill_ratio(&self) -> f64 {
        let state = self.state.lock();
        let sizes_bytes = state.logs.values().map(|log| log.get_snapshot_bytes());
        // A snapshot is written beside its predecessor, and the state grows until that completes.
        let next_snapshot_bytes = sizes_bytes.clone().max().unwrap_or(0) * 3 / 2;
        let snapshot_bytes: u64 = (sizes_bytes.chain([next_snapshot_bytes]))
            .map(|size_bytes| self.round_to_zones(size_bytes))
            .sum();
        let log_bytes = self.capacity_bytes / LOG_ZONE_DIVISOR;
        (snapshot_bytes + log_bytes + self.get_min_free_bytes()) as f64 / self.capacity_bytes as f64
    }

    /// Whether leaders must stop sending commands.
    pub fn is_nearly_full(&self) -> bool {
        self.pool.get_free_bytes() < self.get_min_free_bytes()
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
