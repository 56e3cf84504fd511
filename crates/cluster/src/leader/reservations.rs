//! Records the shards' reservations in the replicated state, because a start of all nodes loses their reports.

use shinglefs_protocol::cluster::ClusterUsage;
use shinglefs_protocol::version::PROTOCOL_VERSION_10;

use crate::state::{MapChange, MapState};

/// The records of all shards together may lack this fraction of the capacity, which the reserve covers.
const TOLERANCE_DIVISOR: u64 = 100;

/// Each change increments the map's version, so a record falls only once it is twice too high.
pub(super) fn list_reservation_changes(state: &MapState, usage: &ClusterUsage) -> Vec<MapChange> {
    if state.map.active_protocol_version < PROTOCOL_VERSION_10 || usage.capacity_bytes == 0 {
        return Vec::new();
    }
    let changes = usage.shards.iter().filter_map(|report| {
        let tolerance_bytes = usage.capacity_bytes / TOLERANCE_DIVISOR / usage.shards.len() as u64;
        let recorded_bytes = (state.fallocated_bytes.as_ref())
            .and_then(|records| records.get(&report.shard).copied())
            .unwrap_or(0);
        let bytes = report.fallocated_bytes;
        (bytes > recorded_bytes + tolerance_bytes || 2 * bytes + tolerance_bytes < recorded_bytes)
            .then_some(MapChange::SetFallocatedBytes(report.shard, bytes))
    });
    changes.collect()
}
