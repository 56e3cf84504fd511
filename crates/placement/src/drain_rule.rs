//! Decides which segments a drain or a removal must wait for.
//!
//! Without a spare node, only a copy vacates a drive, and the cleaner copies neither the trash nor
//! undecodable bytes. A segment of those keeps its other columns, for as long as they suffice.

use std::collections::BTreeSet;

use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage};
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::maintenance::DriveDependency;
use shinglefs_protocol::segment::{Extent, Segment};
use shinglefs_protocol::{DriveId, NodeId, PARITY_COLUMN_COUNT};

use crate::capacity::list_counted_drives;

pub struct DrainRule<'a> {
    map: &'a ClusterMap,
    /// The nodes that can receive a column now, or after their outage or maintenance.
    destination_nodes: BTreeSet<NodeId>,
    /// Those of them that have a zone outside their reserve. Only they receive the trash.
    trash_destination_nodes: BTreeSet<NodeId>,
}

impl<'a> DrainRule<'a> {
    pub fn new(map: &'a ClusterMap, usage: &ClusterUsage) -> Self {
        let drives = list_counted_drives(map).filter(|(drive, _)| !map.is_drive_draining(*drive));
        let destination_nodes = BTreeSet::from_iter(drives.map(|(_, info)| info.node));
        let has_space =
            |node: &NodeId| usage.count_available_zones(*node, AllocationClass::Foreground) > 0;
        Self {
            map,
            trash_destination_nodes: destination_nodes
                .iter()
                .copied()
                .filter(has_space)
                .collect(),
            destination_nodes,
        }
    }

    /// Whether `segment` can never be decoded, because more than two of its drives were removed.
    fn is_destroyed(&self, segment: &Segment) -> bool {
        let drives = segment.layout.list_drives();
        drives
            .filter(|drive| !self.map.drives.contains_key(drive))
            .count()
            > PARITY_COLUMN_COUNT
    }

    /// Whether `segment` holds only trash and is destroyed. Its parity then serves no restore, and a
    /// data column only that of a file without [`Self::is_extent_destroyed`] extents.
    pub fn is_destroyed_trash(&self, segment: &Segment) -> bool {
        segment.is_retained() && self.is_destroyed(segment)
    }

    /// Whether `extent`, which lies in `segment`, has bytes that no drive can return.
    pub fn is_extent_destroyed(&self, segment: &Segment, extent: Extent) -> bool {
        self.is_destroyed(segment)
            && (segment.layout.list_extent_drives(extent))
                .any(|drive| !self.map.drives.contains_key(&drive))
    }

    /// `segment` has a column on `drive`.
    pub fn find_dependency(&self, segment: &Segment, drive: DriveId) -> Option<DriveDependency> {
        let (map, id) = (self.map, segment.layout.id);
        if !segment.is_uncopyable() {
            return Some(DriveDependency::PendingMove(id));
        }
        let is_unreadable = |other| !map.get_drive_health(other).is_readable();
        let is_undecodable = segment.count_erasures(is_unreadable) > PARITY_COLUMN_COUNT;
        if segment.is_retained() && is_undecodable && is_unreadable(drive) {
            return None;
        }
        let siblings = segment.layout.list_drives().filter(|other| *other != drive);
        let sibling_nodes = siblings.filter_map(|other| Some(map.drives.get(&other)?.node));
        let destination_nodes = match segment.is_retained() {
            true => &self.trash_destination_nodes,
            false => &self.destination_nodes,
        };
        if !destination_nodes.is_subset(&sibling_nodes.collect()) {
            return Some(DriveDependency::PendingMove(id));
        }
        let is_leaving = |other: &DriveId| is_unreadable(*other) || map.is_drive_draining(*other);
        let leaving_count = segment.layout.list_drives().filter(is_leaving).count();
        // An undecodable codeword needs every valid block, in case another one returns.
        let is_needed = !segment.is_retained()
            && !is_unreadable(drive)
            && segment
                .list_absent_zones()
                .all(|(_, zone)| zone.drive != drive);
        // A drain, unlike a failure, leaves the trash one parity column.
        let is_last_parity = segment.is_retained()
            && !is_unreadable(drive)
            && segment.count_erasures(|other| is_leaving(&other)) >= PARITY_COLUMN_COUNT;
        (is_needed || is_last_parity || leaving_count > PARITY_COLUMN_COUNT)
            .then_some(DriveDependency::LastColumn(id))
    }
}
