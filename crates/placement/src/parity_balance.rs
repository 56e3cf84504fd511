//! Gives every drive the same share of a stream's parity columns, which serve few reads.

use std::collections::BTreeMap;

use shinglefs_protocol::segment::SegmentLayout;
use shinglefs_protocol::{DriveId, PARITY_COLUMN_COUNT};

/// By how much each drive's data columns exceed its share.
#[derive(Default)]
pub struct ParityBalance(BTreeMap<DriveId, i64>);

impl ParityBalance {
    pub fn record_segment(&mut self, layout: &SegmentLayout) {
        let data_column_count = layout.data_column_count();
        for (column, drive) in (0..).zip(layout.list_drives()) {
            *self.0.entry(drive).or_default() += match column < data_column_count {
                true => PARITY_COLUMN_COUNT as i64,
                false => -i64::from(data_column_count),
            };
        }
    }

    /// Moves the nodes that should take parity to the end. Each has the drives of its `BindNodeZone`, and
    /// takes the first of those that it ranks equally.
    pub fn sort_columns(&self, columns: &mut [Vec<(DriveId, bool)>]) {
        let get_excess = |drive| self.0.get(&drive).copied().unwrap_or(0);
        columns.sort_by_cached_key(|drives| {
            let unused = drives.iter().filter(|(_, is_used)| !is_used);
            let excess: i64 = unused.clone().map(|&(drive, _)| get_excess(drive)).sum();
            excess / unused.count().max(1) as i64
        });
        for (index, drives) in columns.iter_mut().rev().enumerate() {
            let sign = if index < PARITY_COLUMN_COUNT { -1 } else { 1 };
            drives.sort_by_cached_key(|&(drive, _)| sign * get_excess(drive));
        }
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::drive::ColumnLocation;
    use shinglefs_protocol::{AllocationId, SegmentId, ZoneId};

    use super::*;

    #[test]
    fn five_segments_give_each_of_ten_drives_one_parity_column() {
        let (mut balance, mut parity_drives) = (ParityBalance::default(), Vec::new());
        for _ in 0..5 {
            let mut columns = Vec::from_iter((0..10).map(|drive| vec![(DriveId(drive), false)]));
            balance.sort_columns(&mut columns);
            let locations = columns.iter().map(|drives| ColumnLocation {
                drive: drives[0].0,
                zone: ZoneId(1),
                allocation: AllocationId(1),
            });
            let layout = SegmentLayout {
                id: SegmentId(1),
                columns: locations.collect(),
            };
            balance.record_segment(&layout);
            parity_drives.extend(layout.list_drives().skip(8));
        }
        parity_drives.sort();
        assert_eq!(parity_drives, Vec::from_iter((0..10).map(DriveId)));
    }
}
