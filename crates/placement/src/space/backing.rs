//! Derives from the summary which available bytes the present drives can place (I18).

use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, NodeLiveness, NodeMode};
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::{MAX_DATA_COLUMN_COUNT, PARITY_COLUMN_COUNT};

use super::exhaustion::can_free_zones;

/// Within this fraction of the capacity, the cleaner is not trusted to turn garbage into zones. The margin
/// is at least one segment for each shard, which its unwritten tails can take.
const MARGIN_DIVISOR: u64 = 20;
/// Nor is it trusted while a write has waited this long, although it has victims.
const CLEANER_STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The space against which shards grant credit.
pub struct SpaceBacking {
    /// The available bytes that the cleaner can turn into segments without an absent node.
    pub trusted_bytes: u64,
    /// The segments that writers can open now.
    pub segment_count: u64,
    /// The file bytes of one segment.
    pub segment_bytes: u64,
}

impl SpaceBacking {
    pub fn from_usage(usage: &ClusterUsage, map: &ClusterMap) -> Self {
        let data_column_count =
            (usage.nodes.len().saturating_sub(PARITY_COLUMN_COUNT)).clamp(1, MAX_DATA_COLUMN_COUNT);
        let segment_bytes = data_column_count as u64 * map.parameters.column_payload_bytes();
        let margin_bytes = (usage.capacity_bytes / MARGIN_DIVISOR)
            .max(map.shards.len().max(1) as u64 * segment_bytes);
        let is_cleaner_trusted = usage.writable_segment_count > 0
            || (usage.shards.iter())
                .any(|shard| can_free_zones(shard) || shard.trash.retained_segment_count > 0)
                && (usage.shards.iter())
                    .all(|shard| shard.allocation.longest_wait < CLEANER_STALL_TIMEOUT);
        Self {
            trusted_bytes: (usage.get_reported_available_bytes())
                .saturating_sub(margin_bytes + estimate_absent_bytes(usage, map))
                * u64::from(is_cleaner_trusted),
            segment_count: match usage.writable_segment_count {
                0 => has_last_resort_segment(usage, data_column_count).into(),
                count => count,
            },
            segment_bytes,
        }
    }
}

/// Returns the capacity that the absent nodes add. Their empty zones take no column, and a copy moves their
/// live bytes to the other nodes.
fn estimate_absent_bytes(usage: &ClusterUsage, map: &ClusterMap) -> u64 {
    let absent_nodes = map.nodes.values().filter(|node| {
        matches!(
            (node.liveness, node.mode),
            (NodeLiveness::Down, NodeMode::Active) | (_, NodeMode::Maintenance)
        )
    });
    let absent_count = absent_nodes.count();
    // Up to the full width, each absent node costs a data column.
    let divisor = (usage.nodes.len() + absent_count).saturating_sub(PARITY_COLUMN_COUNT);
    usage.capacity_bytes / divisor.max(1) as u64 * absent_count as u64
}

/// Whether borrowed zones and those of slow drives, which do not count as writable, make a segment.
fn has_last_resort_segment(usage: &ClusterUsage, min_column_count: usize) -> bool {
    let class = match usage.can_borrow_reserve {
        true => AllocationClass::Repair,
        false if usage.slow_drives.is_empty() => return false,
        false => AllocationClass::Foreground,
    };
    let nodes = (usage.nodes.keys()).filter(|&&node| usage.count_available_zones(node, class) > 0);
    nodes.count() >= min_column_count.max(PARITY_COLUMN_COUNT + 1)
}
