//! Finds the drives that writers and readers should avoid.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::drive::DriveReport;
use shinglefs_protocol::{DriveId, PARITY_COLUMN_COUNT};

/// A drive is slow if it is this much slower than the median, and needs `SLOW_CELL_SECONDS`.
const SLOW_DRIVE_FACTOR: f64 = 3.0;
const SLOW_CELL_SECONDS: f64 = 0.1;
/// A decode costs k reads, so slow drives are avoided only while at most one in this many is slow,
/// or while they are on no more nodes than may be down.
const SLOW_DRIVE_DIVISOR: usize = 10;

pub(super) fn list_slow_drives(
    map: &ClusterMap,
    reports: &BTreeMap<DriveId, DriveReport>,
) -> BTreeSet<DriveId> {
    let costs = reports.values().map(|report| report.seconds_per_byte);
    let mut costs = Vec::from_iter(costs.filter(|&cost| cost > 0.0));
    if costs.is_empty() {
        return BTreeSet::new();
    }
    let middle = costs.len() / 2;
    let median = *costs.select_nth_unstable_by(middle, f64::total_cmp).1;
    let cell_bytes = map.parameters.max_cell_payload_bytes() as f64;
    let threshold = (median * SLOW_DRIVE_FACTOR).max(SLOW_CELL_SECONDS / cell_bytes);
    let slow_drives: BTreeSet<_> = (reports.values())
        .filter_map(|report| (report.seconds_per_byte > threshold).then_some(report.drive))
        .collect();
    let slow_nodes = BTreeSet::from_iter(slow_drives.iter().map(|drive| map.drives[drive].node));
    let is_minority = slow_drives.len() <= map.drives.len() / SLOW_DRIVE_DIVISOR
        || slow_nodes.len() <= PARITY_COLUMN_COUNT;
    if is_minority {
        slow_drives
    } else {
        BTreeSet::new()
    }
}
