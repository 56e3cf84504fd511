//! The nodes and drives of a cluster map that can take new columns.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::cluster::{ClusterMap, DriveHealth, NodeMode};
use shinglefs_protocol::{DriveId, MIN_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT};

use crate::space::compute_full_width;

pub struct WritableNodes {
    /// The healthy drives of each node that is up and active.
    pub drives: BTreeMap<NodeId, Vec<DriveId>>,
    /// See [`compute_full_width`].
    pub full_width: usize,
    /// Nodes that would be writable if they were not down or in maintenance.
    pub absent_node_count: usize,
    rack_count: usize,
}

impl WritableNodes {
    pub fn new(map: &ClusterMap) -> Self {
        let mut drives = BTreeMap::<NodeId, Vec<DriveId>>::new();
        let mut absent_nodes = BTreeSet::new();
        for (id, drive, health) in map.list_drives() {
            let mode = map.nodes[&drive.node].mode;
            match health {
                DriveHealth::Healthy if mode == NodeMode::Active => {
                    drives.entry(drive.node).or_default().push(id);
                }
                DriveHealth::Healthy | DriveHealth::Down if mode != NodeMode::Draining => {
                    absent_nodes.insert(drive.node);
                }
                _ => {}
            }
        }
        let racks = drives
            .keys()
            .filter_map(|node| map.nodes[node].rack.as_ref());
        Self {
            full_width: compute_full_width(map),
            absent_node_count: absent_nodes.len(),
            rack_count: BTreeSet::from_iter(racks).len(),
            drives,
        }
    }

    /// Returns the column count of a new segment while all writable nodes have space.
    pub fn get_width(&self) -> usize {
        self.drives.len().clamp(MIN_COLUMN_COUNT, self.full_width)
    }

    /// Returns the full width, less one column for each absent node and for up to two avoided ones.
    pub fn get_min_width(&self, avoided_node_count: usize) -> usize {
        (self.drives.len() + self.absent_node_count)
            .min(self.full_width)
            .saturating_sub(self.absent_node_count + avoided_node_count.min(PARITY_COLUMN_COUNT))
            .max(MIN_COLUMN_COUNT)
    }

    /// Returns the most columns of a segment of `width` that one rack should hold.
    pub fn get_rack_limit(&self, width: usize) -> usize {
        width
            .div_ceil(self.rack_count.max(1))
            .max(PARITY_COLUMN_COUNT)
    }
}
