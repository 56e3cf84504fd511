//! The nodes and drives of a cluster map that can take new columns.

use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::cluster::{ClusterMap, DriveHealth, NodeMode};
use shinglefs_protocol::{DriveId, MIN_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT};

use crate::capacity::{count_node_zones, list_counted_drives, select_width};
use crate::racks::{RackRule, RackSizes};

pub struct WritableNodes {
    /// The healthy drives of each node that is up and active.
    pub drives: BTreeMap<NodeId, Vec<DriveId>>,
    /// The column count that stores the most file bytes within the rack limit.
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
        let rack_rule = RackRule::new(map);
        let zone_counts = count_node_zones(list_counted_drives(map));
        Self {
            full_width: select_width(map, &zone_counts, rack_rule.get_limit()),
            absent_node_count: absent_nodes.len(),
            rack_rule,
            rack_sizes: RackSizes::new(map, drives.keys().copied()),
            drives,
        }
    }

    /// Returns the column count of a new segment while all writable nodes have space. Absent nodes
    /// cost it columns, and not its tolerance of a rack's loss.
    pub fn get_width(&self) -> usize {
        let max_width = match self.rack_rule.get_limit() {
            Some(limit) => self.rack_sizes.get_max_width(limit),
            None => self.drives.len(),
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

    /// Returns the rack limit, or without one the columns per rack that spread a segment of `width` best.
    pub fn get_columns_per_rack(&self, width: usize) -> usize {
        (self.rack_rule.get_limit())
            .unwrap_or_else(|| self.rack_sizes.get_min_columns_per_rack(width))
    }
}
