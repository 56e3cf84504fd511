//! Finds the drives that writers and readers should avoid.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shinglefs_environment::DelayEstimator;
use shinglefs_protocol::cluster::{AVOIDED_PART_DIVISOR, ClusterMap};
use shinglefs_protocol::drive::{DriveReport, MAX_HEALTHY_CELL_SECONDS};
use shinglefs_protocol::{DriveId, NodeId};
use tokio::time::Instant;

/// The outer and inner tracks of one drive differ by this factor.
const SLOW_DRIVE_FACTOR: f64 = 2.0;

/// The drives that were slow recently. The cost of a moderately slow one falls below the threshold with
/// each large batch, and the segments that were placed on it meanwhile would all be abandoned.
#[derive(Default)]
pub(super) struct SlowDriveHistory(BTreeMap<DriveId, DelayEstimator>);

impl SlowDriveHistory {
    fn add_samples(
        &mut self,
        map: &ClusterMap,
        slow_drives: &BTreeSet<DriveId>,
        elapsed: Duration,
    ) {
        for &drive in slow_drives {
            (self.0.entry(drive)).or_insert_with(|| DelayEstimator::new(Duration::ZERO));
        }
        self.0.retain(|drive, estimator| {
            // Only the time in slow samples matters here, not their length.
            let delay = elapsed * u32::from(slow_drives.contains(drive));
            estimator.add_sample(delay, elapsed);
            !estimator.get_recent_delay().is_zero() && map.drives.contains_key(drive)
        });
    }
}

/// Returns the slow drives, those of `flapping_nodes` and those of `history`, as far as the others can
/// take their load. `elapsed` is the time since the previous call.
/// Also returns the cost above which a drive is slow, unless too many are, and the median cost.
pub(super) fn list_slow_drives(
    map: &ClusterMap,
    reports: &[&DriveReport],
    flapping_nodes: &BTreeSet<(Option<Instant>, NodeId)>,
    history: &mut SlowDriveHistory,
    elapsed: Duration,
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
    history.add_samples(map, &drives, elapsed);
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
    let union = BTreeSet::from_iter(history.0.keys().chain(&drives).copied());
    if is_minority(&union) {
        drives = union;
    }
    (drives, Some(threshold), median)
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::cluster::{ClusterParameters, DriveInfo};

    use super::*;

    #[test]
    fn drive_stays_listed_between_slow_reports_until_it_has_recovered() {
        let map = ClusterMap {
            parameters: ClusterParameters {
                zone_size_bytes: 1 << 20,
                ..Default::default()
            },
            drives: (0..10)
                .map(|id| {
                    (
                        DriveId(id),
                        DriveInfo {
                            node: NodeId(id as _),
                            zone_count: 64,
                            is_failed: false,
                            is_draining: false,
                            unverified_start_id: None,
                        },
                    )
                })
                .collect(),
            ..ClusterMap::default()
        };
        let mut history = SlowDriveHistory::default();
        let mut is_listed = |seconds_per_byte| {
            let reports = Vec::from_iter(map.drives.keys().map(|&drive| DriveReport {
                drive,
                seconds_per_byte: if drive.0 == 0 { seconds_per_byte } else { 0.0 },
                ..DriveReport::default()
            }));
            let (reports, elapsed) = (Vec::from_iter(&reports), Duration::from_millis(250));
            let (drives, ..) =
                list_slow_drives(&map, &reports, &BTreeSet::new(), &mut history, elapsed);
            drives.contains(&DriveId(0))
        };
        assert_eq!(
            [1.0, 0.0, 0.0, 0.0, 0.0].map(&mut is_listed),
            [true, true, true, true, false]
        );
    }
}
