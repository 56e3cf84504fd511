//! Executes the tasks that planners send to this node.
//!
//! A worker keeps no state between tasks. A task that fails, runs twice or outlives its planner is
//! harmless, because only a conditional commit on the shard makes its output visible.

mod budget;
mod copy;
mod destination;
mod moves;
mod rebuild;
mod salvage;

use std::time::Duration;

use shinglefs_routing::ClusterClient;
use shinglefs_segment::SegmentReader;
use shinglefs_session::Sessions;

use budget::{BandwidthBudget, MemoryBudget};

use crate::config::MaintenanceConfig;

pub use salvage::{is_parity_wrong, retry_lost_blocks};

/// A task fails when one read, write or commit takes this long.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Worker {
    pub cluster: ClusterClient,
    sessions: Sessions,
    reader: SegmentReader,
    copy_memory: MemoryBudget,
    repair_memory: MemoryBudget,
    /// Separate, so that an urgent repair never waits for a throttled one.
    urgent_repair_memory: MemoryBudget,
    repair_bandwidth: BandwidthBudget,
}

impl Worker {
    pub fn new(cluster: ClusterClient, config: &MaintenanceConfig) -> Self {
        Self {
            sessions: Sessions::for_worker(cluster.clone()),
            reader: SegmentReader::new(cluster.clone()),
            cluster,
            copy_memory: MemoryBudget::new(config.cleaner_memory_bytes),
            repair_memory: MemoryBudget::new(config.repair_memory_bytes / 3 * 2),
            urgent_repair_memory: MemoryBudget::new(config.repair_memory_bytes / 3),
            repair_bandwidth: BandwidthBudget::new(config.repair_bytes_per_second),
        }
    }
}
