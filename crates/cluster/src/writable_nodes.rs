//! The nodes and drives of a cluster map that can take new columns.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::cluster::{ClusterMap, DriveHealth, NodeMode};
use shinglefs_protocol::{DriveId, MIN_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT};

use crate::racks::{RackRule, RackSizes};
use crate::space::compute_full_width;

pub struct WritableNodes {
    /// The healthy drives of each node that is up and active.
    pub drives: BTreeMap<NodeId, Vec<DriveId>>,
    /// See `compute_full_width`.
    pub full_width: usize,
    /// Nodes that would be writable if they were not down or in maintenance.
    pub absent_node_count: usize,
    pub rack_rule: RackRule,
    /// Of the writable nodes only.
    rack_sizes: RackSizes,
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
        Self {
            full_width: compute_full_width(map),
            absent_node_count: absent_nodes.len(),
            rack_rule: RackRule::new(map),
            rack_sizes: RackSizes::new(map, drives.keys().copied()),
            drives,
        }
    }

    /// Whether segments within the rack limit survive the loss of a rack.
    pub fn is_rack_tolerant(&self) -> bool {
        self.rack_rule.get_limit(self.full_width) <= PARITY_COLUMN_COUNT
    }

    /// Returns the column count of a new segment while all writable nodes have space. Absent nodes
    /// cost it columns, and not its tolerance of a rack's loss.
    pub fn get_width(&self) -> usize {
        let max_width = match self.is_rack_tolerant() {
            true => self.rack_sizes.get_max_width(PARITY_COLUMN_COUNT),
            false => self.drives.len(),
        };
        max_width.clamp(MIN_COLUMN_COUNT, self.full_width)
    }

    /// Returns the full width, less one column for each absent node and for up to two avoided ones.
    pub fn get_min_width(&self, avoided_node_count: usize) -> usize {
        (self.drives.len() + self.absent_node_count)
            .min(self.full_width)
            .saturating_sub(self.absent_node_count + avoided_node_count.min(PARITY_COLUMN_COUNT))
            .max(MIN_COLUMN_COUNT)
    }

    /// Returns the rack limit of a new segment of `width`. It exceeds that of `rack_rule` only if the
    /// writable nodes cannot meet that.
    pub fn get_rack_limit(&self, width: usize) -> usize {
        self.rack_sizes.get_limit(width)
    }
}
