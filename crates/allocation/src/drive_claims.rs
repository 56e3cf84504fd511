//! The drives that a stream's segments use. Each drive belongs to at most one active segment.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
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

/// The blocks that each drive has yet to write, for all segments that share it.
#[derive(Default)]
pub(crate) struct DriveBacklogs(FxHashMap<DriveId, u32>);

impl DriveBacklogs {
    pub fn add_segment(&mut self, layout: &SegmentLayout, block_count: u32) {
        for drive in layout.list_drives().filter(|_| block_count > 0) {
            *self.0.entry(drive).or_default() += block_count;
        }
    }

    /// Sums the backlogs of the drives of `layout`. Returns `None` if one has reached `max_block_count`.
    pub fn sum_backlogs(&self, layout: &SegmentLayout, max_block_count: u32) -> Option<u32> {
        let backlogs = (layout.list_drives()).map(|drive| self.0.get(&drive).copied().unwrap_or(0));
        (backlogs.map(|block_count| (block_count < max_block_count).then_some(block_count))).sum()
    }
}
