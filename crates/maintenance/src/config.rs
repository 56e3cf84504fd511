//! The settings of background maintenance.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct MaintenanceConfig {
    /// For all copy tasks on this node. One task needs at least three full stripes.
    pub cleaner_memory_bytes: usize,
    /// For all rebuilds on this node. A third is reserved for urgent ones.
    pub repair_memory_bytes: usize,
    /// The most that this node reads from its peers for rebuilds that are not urgent.
    pub repair_bytes_per_second: u64,
    /// The time in which scrub reads each drive once.
    pub scrub_period: Duration,
}

impl Default for MaintenanceConfig {
    fn default() -> Self {
        Self {
            cleaner_memory_bytes: 1 << 30,
            // Eight steps of ordinary rebuilds, which is one for every three drives of a node with 24.
            repair_memory_bytes: 1792 << 20,
            // A tenth of 100 GbE.
            repair_bytes_per_second: 1_250_000_000,
            // At most 243 TB a year on a 20 TB drive.
            scrub_period: Duration::from_secs(30 * 24 * 3600),
        }
    }
}
