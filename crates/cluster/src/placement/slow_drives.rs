//! Finds the drives that writers and readers should avoid.

use std::collections::BTreeSet;

use shinglefs_protocol::{DriveId, PARITY_COLUMN_COUNT};

use super::Placer;

/// A drive is slow if it is this much slower than the median, and needs `SLOW_CELL_SECONDS`.
const SLOW_DRIVE_FACTOR: f64 = 3.0;
const SLOW_CELL_SECONDS: f64 = 0.1;
/// A decode costs k reads, so readers avoid slow drives only while at most one in this many is slow,
/// or while they are on no more nodes than may be down.
const SLOW_DRIVE_DIVISOR: usize = 10;

impl Placer {
    pub(super) fn mark_slow_drives(&mut self) {
        let mut costs: Vec<f64> = (self.list_reports())
            .map(|report| report.seconds_per_byte)
            .filter(|&cost| cost > 0.0)
            .collect();
        if costs.is_empty() {
            return;
        }
        let middle = costs.len() / 2;
        let median = *costs.select_nth_unstable_by(middle, f64::total_cmp).1;
        let cell_bytes = self.map.parameters.max_cell_payload_bytes() as f64;
        let threshold = (median * SLOW_DRIVE_FACTOR).max(SLOW_CELL_SECONDS / cell_bytes);
        for drive in &mut self.drives {
            drive.is_slow =
                (drive.report.as_ref()).is_some_and(|report| report.seconds_per_byte > threshold);
        }
    }

    pub(super) fn list_slow_drives(&self) -> BTreeSet<DriveId> {
        let slow_drives = self.drives.iter().filter(|drive| drive.is_slow);
        let slow_nodes = BTreeSet::from_iter(
            slow_drives
                .clone()
                .map(|drive| self.map.drives[&drive.id].node),
        );
        let is_minority = slow_drives.clone().count() <= self.drives.len() / SLOW_DRIVE_DIVISOR
            || slow_nodes.len() <= PARITY_COLUMN_COUNT;
        slow_drives
            .filter(|_| is_minority)
            .map(|drive| drive.id)
            .collect()
    }
}
