//! The drives that a stream's active segments use. Each drive belongs to at most one of them.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_placement::Placer;
use shinglefs_protocol::segment::SegmentLayout;
use shinglefs_protocol::{DriveId, NodeId, SegmentId};

#[derive(Default)]
pub(crate) struct DriveClaims {
    columns: BTreeMap<SegmentId, Vec<(DriveId, NodeId)>>,
    drives: BTreeSet<DriveId>,
    /// With the columns of the segments that are being opened.
    node_column_counts: BTreeMap<NodeId, u32>,
}

impl DriveClaims {
    pub fn is_claimed(&self, drive: DriveId) -> bool {
        self.drives.contains(&drive)
    }

    pub fn get_node_column_counts(&self) -> &BTreeMap<NodeId, u32> {
        &self.node_column_counts
    }

    pub fn adjust_column_counts(&mut self, nodes: &[NodeId], change: i32) {
        for &node in nodes {
            let count = self.node_column_counts.entry(node).or_default();
            *count = count.strict_add_signed(change);
        }
    }

    /// Returns `false` if a drive of `layout` is claimed already.
    pub fn claim_drives(&mut self, layout: &SegmentLayout, placer: &Placer) -> bool {
        if layout.list_drives().any(|drive| self.is_claimed(drive)) {
            return false;
        }
        let columns =
            (layout.list_drives()).filter_map(|drive| Some((drive, placer.find_node(drive)?)));
        let columns = Vec::from_iter(columns);
        for &(drive, node) in &columns {
            self.drives.insert(drive);
            *self.node_column_counts.entry(node).or_default() += 1;
        }
        self.columns.insert(layout.id, columns);
        true
    }

    pub fn release_drives(&mut self, is_released: impl Fn(SegmentId) -> bool) {
        let released = self.columns.extract_if(.., |&id, _| is_released(id));
        for (drive, node) in released.flat_map(|(_, columns)| columns) {
            self.drives.remove(&drive);
            *self.node_column_counts.entry(node).or_default() -= 1;
        }
    }
}
