//! The rack limit: a rack holds at most two columns of a segment, so that its loss loses no data.
//!
//! Capacity, placement, moves, repair, the status and fsck all take it from here.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::segment::{Segment, SegmentLayout};
use shinglefs_protocol::{
    DriveId, MAX_COLUMN_COUNT, MIN_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT,
};

use crate::capacity::{count_node_zones, list_counted_drives, select_width};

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

    /// Returns the fewest columns per rack, from two, at which a segment of `width` fits.
    pub fn get_min_columns_per_rack(&self, width: usize) -> usize {
        (PARITY_COLUMN_COUNT..width)
            .find(|&limit| self.get_max_width(limit) >= width)
            .unwrap_or(width)
    }
}

/// Whether the racks of `map` permit a limit without narrowing the segments of an empty cluster.
///
/// Lost nodes count until they are drained or removed, so only an operator can end the limit.
fn has_rack_limit(map: &ClusterMap) -> bool {
    let get_max_width = |zone_counts: &BTreeMap<NodeId, u64>| {
        RackSizes::new(map, zone_counts.keys().copied()).get_max_width(PARITY_COLUMN_COUNT)
    };
    let permits_limit = |zone_counts: &BTreeMap<NodeId, u64>| {
        let max_width = get_max_width(zone_counts);
        max_width >= MAX_COLUMN_COUNT || max_width >= select_width(map, zone_counts, None)
    };
    let installed_drives = (map.drives.iter())
        .filter(|(drive, _)| !map.is_drive_draining(**drive))
        .map(|(&drive, info)| (drive, info));
    let usable_counts = count_node_zones(list_counted_drives(map));
    permits_limit(&usable_counts)
        || permits_limit(&count_node_zones(installed_drives))
            && get_max_width(&usable_counts) >= MIN_COLUMN_COUNT
}

/// The rack limit of one map. It ignores lost and draining drives, whose columns move anyway.
pub struct RackRule {
    drive_racks: FxHashMap<DriveId, usize>,
    limit: Option<usize>,
}

impl RackRule {
    pub fn new(map: &ClusterMap) -> Self {
        let drives = list_counted_drives(map).map(|(id, info)| (info.node, id));
        let racks = group_by_rack(map, drives).into_iter().enumerate();
        Self {
            drive_racks: racks
                .flat_map(|(rack, drives)| drives.into_iter().map(move |drive| (drive, rack)))
                .collect(),
            limit: has_rack_limit(map).then_some(PARITY_COLUMN_COUNT),
        }
    }

    /// Returns the most columns of a segment that one rack may hold. `None`: the cluster has too few
    /// racks to survive the loss of one, and spreading the columns is only a preference.
    pub fn get_limit(&self) -> Option<usize> {
        self.limit
    }

    pub(crate) fn count_rack_columns(
        &self,
        drive: DriveId,
        drives: impl Iterator<Item = DriveId>,
    ) -> usize {
        self.drive_racks.get(&drive).map_or(0, |rack| {
            drives
                .filter(|other| self.drive_racks.get(other) == Some(rack))
                .count()
        })
    }

    /// Returns the bit set of the columns that must leave their racks.
    pub fn find_excess_columns(&self, layout: &SegmentLayout) -> u16 {
        let Some(limit) = self.limit else {
            return 0;
        };
        let (mut racks, mut excess_columns) = ([None; MAX_COLUMN_COUNT], 0);
        for (column, drive) in layout.list_drives().enumerate() {
            let rack = self.drive_racks.get(&drive);
            let earlier_count = racks.iter().filter(|other| **other == rack).count();
            excess_columns |= u16::from(rack.is_some() && earlier_count >= limit) << column;
            racks[column] = rack;
        }
        excess_columns
    }

    /// Whether the loss of a rack could lose live bytes of `segment` in spite of the limit.
    pub fn is_violated_by(&self, segment: &Segment) -> bool {
        !segment.is_retained() && self.find_excess_columns(&segment.layout) != 0
    }

    /// Whether a column on `destination` is within the limit, given the segment's other columns.
    pub fn can_place_column(&self, sibling_drives: &[DriveId], destination: DriveId) -> bool {
        let count = self.count_rack_columns(destination, sibling_drives.iter().copied());
        self.limit.is_none_or(|limit| count < limit)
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
            || self.can_place_column(&layout.list_sibling_drives(column), destination)
    }
}
