//! Finds the drives that writers and readers should avoid.

use std::collections::BTreeSet;

use shinglefs_protocol::cluster::{AVOIDED_PART_DIVISOR, ClusterMap};
use shinglefs_protocol::drive::{DriveReport, MAX_HEALTHY_CELL_SECONDS};
use shinglefs_protocol::{DriveId, NodeId};
use tokio::time::Instant;

/// The outer and inner tracks of one drive differ by this factor.
const SLOW_DRIVE_FACTOR: f64 = 2.0;

/// Returns the slow drives and those of `flapping_nodes`, as far as the others can take their load.
/// Also returns the cost above which a drive is slow, unless too many are, and the median cost.
pub(super) fn list_slow_drives(
    map: &ClusterMap,
    reports: &[&DriveReport],
    flapping_nodes: &BTreeSet<(Option<Instant>, NodeId)>,
) -> (BTreeSet<DriveId>, Option<f64>, f64) {
    let mut costs = Vec::from_iter(reports.iter().map(|report| report.seconds_per_byte));
    if costs.is_empty() {
        return Default::default();
    }
    let middle = costs.len() / 2;
    let median = *costs.select_nth_unstable_by(middle, f64::total_cmp).1;
    let cell_bytes = map.parameters.max_cell_payload_bytes() as f64;
    let threshold = (median * SLOW_DRIVE_FACTOR).max(MAX_HEALTHY_CELL_SECONDS / cell_bytes);
    let mut drives: BTreeSet<_> = (reports.iter())
        .filter_map(|report| (report.seconds_per_byte > threshold).then_some(report.drive))
        .collect();
    let is_minority = |drives: &BTreeSet<DriveId>| {
        let nodes = BTreeSet::from_iter(drives.iter().map(|drive| map.drives[drive].node));
        drives.len() <= map.drives.len() / AVOIDED_PART_DIVISOR || map.can_avoid_nodes(nodes.len())
    };
    if !is_minority(&drives) {
        return (BTreeSet::new(), None, median);
    }
    // The latest faults go first, because the earlier ones have probably ended.
    for (_, node) in flapping_nodes.iter().rev() {
        let node_drives = map.drives.iter().filter(|(_, info)| info.node == *node);
        let union =
            BTreeSet::from_iter(node_drives.map(|(drive, _)| drive).chain(&drives).copied());
        if !is_minority(&union) {
            break;
        }
        drives = union;
    }
    (drives, Some(threshold), median)
}
