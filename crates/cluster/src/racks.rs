//! The rack limit: how many columns of a segment one rack may hold.
//!
//! Placement, moves, repair, the status and fsck all take it from here.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::segment::SegmentLayout;
use shinglefs_protocol::{DriveId, MAX_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT};

use crate::space::list_counted_drives;

/// Groups `values` by the racks of their nodes. A node without a rack is a rack of its own.
pub(crate) fn group_by_rack<T>(
    map: &ClusterMap,
    values: impl IntoIterator<Item = (NodeId, T)>,
) -> Vec<Vec<T>> {
    let mut racks = BTreeMap::<_, Vec<T>>::new();
    for (node, value) in values {
        let rack = map.nodes.get(&node).and_then(|info| info.rack.as_ref());
        racks.entry(rack.ok_or(node)).or_default().push(value);
    }
    racks.into_values().collect()
}

/// The number of nodes in each rack.
pub(crate) struct RackSizes(Vec<usize>);

impl RackSizes {
    pub fn new(map: &ClusterMap, nodes: impl IntoIterator<Item = NodeId>) -> Self {
        let racks = group_by_rack(map, nodes.into_iter().map(|node| (node, ())));
        Self(racks.iter().map(Vec::len).collect())
    }

    /// Returns the width of the widest segment that has at most `limit` columns in each rack.
    pub fn get_max_width(&self, limit: usize) -> usize {
        self.0.iter().map(|&size| size.min(limit)).sum()
    }

    /// Returns the lowest limit, from two, under which a segment of `width` fits.
    pub fn get_limit(&self, width: usize) -> usize {
        (PARITY_COLUMN_COUNT..width)
            .find(|&limit| self.get_max_width(limit) >= width)
            .unwrap_or(width)
    }
}

/// The rack limit of one map. It ignores lost and draining drives, whose columns move anyway. Nodes
/// that are down or in maintenance count, so an outage does not raise the limit.
pub struct RackRule {
    drive_racks: FxHashMap<DriveId, usize>,
    /// Indexed by the segment's width.
    limits: [usize; MAX_COLUMN_COUNT + 1],
}

impl RackRule {
    pub fn new(map: &ClusterMap) -> Self {
        let drives = Vec::from_iter(list_counted_drives(map).map(|(id, info)| (info.node, id)));
        let sizes = RackSizes::new(map, BTreeSet::from_iter(drives.iter().map(|entry| entry.0)));
        let racks = group_by_rack(map, drives).into_iter().enumerate();
        Self {
            drive_racks: racks
                .flat_map(|(rack, drives)| drives.into_iter().map(move |drive| (drive, rack)))
                .collect(),
            limits: std::array::from_fn(|width| sizes.get_limit(width)),
        }
    }

    /// Returns the most columns of a segment of `width` that one rack may hold.
    pub fn get_limit(&self, width: usize) -> usize {
        self.limits.get(width).copied().unwrap_or(width)
    }

    fn count_rack_columns(&self, drive: DriveId, drives: impl Iterator<Item = DriveId>) -> usize {
        self.drive_racks.get(&drive).map_or(0, |rack| {
            drives
                .filter(|other| self.drive_racks.get(other) == Some(rack))
                .count()
        })
    }

    /// Returns the bit set of the columns that must leave their racks.
    pub fn find_excess_columns(&self, layout: &SegmentLayout) -> u16 {
        let limit = self.get_limit(layout.columns.len());
        let (mut racks, mut excess_columns) = ([None; MAX_COLUMN_COUNT], 0);
        for (column, drive) in layout.list_drives().enumerate() {
            let rack = self.drive_racks.get(&drive);
            let earlier_count = racks.iter().filter(|other| **other == rack).count();
            excess_columns |= u16::from(rack.is_some() && earlier_count >= limit) << column;
            racks[column] = rack;
        }
        excess_columns
    }

    /// Whether a column on `destination` is within the limit, given the segment's other columns.
    pub fn can_place_column(&self, sibling_drives: &[DriveId], destination: DriveId) -> bool {
        self.count_rack_columns(destination, sibling_drives.iter().copied())
            < self.get_limit(sibling_drives.len() + 1)
    }

    /// Whether a move of `column` to `destination` stays in its rack or within the limit.
    pub fn can_move_column(
        &self,
        layout: &SegmentLayout,
        column: u8,
        destination: DriveId,
    ) -> bool {
        let source = layout.columns[usize::from(column)].drive;
        self.drive_racks.get(&source) == self.drive_racks.get(&destination)
            || self.count_rack_columns(destination, layout.list_drives())
                < self.get_limit(layout.columns.len())
    }
}
