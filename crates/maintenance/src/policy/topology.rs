//! The cluster map, indexed for a scan of a segment table.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use shinglefs_placement::{RackRule, WritableNodes};
use shinglefs_protocol::cluster::{
    ClusterMap, ClusterParameters, ClusterUsage, DriveHealth, DriveInfo, NodeLiveness, NodeMode,
};
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::{DriveId, MIN_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT};

use super::cleaning::{compute_max_utilization, compute_utilization};

#[derive(Clone, Copy)]
struct DriveCondition {
    node: NodeId,
    health: DriveHealth,
    is_overdue: bool,
    is_recently_down: bool,
    /// If no node of the drive's rack is up, the first of them.
    failed_rack: Option<NodeId>,
}

pub struct Topology {
    pub parameters: ClusterParameters,
    /// Nodes that can receive new columns.
    pub writable_nodes: BTreeSet<NodeId>,
    slow_drives: BTreeSet<DriveId>,
    /// Those of them that already have more empty zones than segments can use.
    stranded_drives: BTreeSet<DriveId>,
    drives: FxHashMap<DriveId, DriveCondition>,
    nodes: WritableNodes,
    /// See `ClusterUsage::is_rack_limited`.
    pub is_rack_limited: bool,
    /// Whether the writable segments are below the lower watermark.
    pub is_space_scarce: bool,
    /// One drive of each writable node that has an empty zone outside its reserve.
    spare_drives: Vec<(NodeId, DriveId)>,
    /// The writable nodes without any empty zone.
    depleted_nodes: BTreeSet<NodeId>,
    /// The writable nodes that have no empty zone outside the cleaner's reserve.
    full_nodes: BTreeSet<NodeId>,
    /// The writable nodes whose empty zones are all reserved, for the cleaner or for repair.
    reserved_nodes: BTreeSet<NodeId>,
}

impl Topology {
    /// `overdue_nodes` have been down for longer than a restart takes.
    pub fn new(map: &ClusterMap, overdue_nodes: &BTreeSet<NodeId>) -> Self {
        let mut writable_nodes = BTreeSet::new();
        let mut drives = FxHashMap::default();
        let mut failed_racks = FxHashMap::default();
        for (&node, info) in map.nodes.iter().filter(|(_, info)| info.rack.is_some()) {
            let first_node = failed_racks.entry(&info.rack).or_insert(Some(node));
            first_node.take_if(|_| info.liveness == NodeLiveness::Up);
        }
        for (drive, &DriveInfo { node, .. }, health) in map.list_drives() {
            let Some(info) = map.nodes.get(&node) else {
                continue;
            };
            if health == DriveHealth::Healthy && info.mode == NodeMode::Active {
                writable_nodes.insert(node);
            }
            let is_overdue = overdue_nodes.contains(&node) && info.mode != NodeMode::Maintenance;
            drives.insert(
                drive,
                DriveCondition {
                    node,
                    health,
                    is_overdue,
                    is_recently_down: health == DriveHealth::Down && !overdue_nodes.contains(&node),
                    failed_rack: failed_racks.get(&info.rack).copied().flatten(),
                },
            );
        }
        Self {
            parameters: map.parameters,
            writable_nodes,
            slow_drives: BTreeSet::new(),
            stranded_drives: BTreeSet::new(),
            drives,
            nodes: WritableNodes::new(map),
            is_rack_limited: false,
            is_space_scarce: false,
            spare_drives: Vec::new(),
            depleted_nodes: BTreeSet::new(),
            full_nodes: BTreeSet::new(),
            reserved_nodes: BTreeSet::new(),
        }
    }

    pub fn record_usage(&mut self, usage: &ClusterUsage) {
        let destinations = usage.move_destinations.iter().map(|entry| entry.drive);
        self.stranded_drives = &destinations.collect() & &usage.slow_drives;
        self.slow_drives = usage.slow_drives.clone();
        self.is_rack_limited = usage.is_rack_limited;
        self.is_space_scarce = usage.is_below_lower_watermark();
        self.spare_drives = (self.nodes.drives.iter())
            .filter(|(node, _)| {
                usage.count_available_zones(**node, AllocationClass::Foreground) > 0
            })
            .map(|(&node, drives)| (node, drives[0]))
            .collect();
        self.full_nodes = (self.writable_nodes.iter().copied())
            .filter(|&node| usage.count_available_zones(node, AllocationClass::Repair) == 0)
            .collect();
        self.reserved_nodes = (self.writable_nodes.iter().copied())
            .filter(|&node| usage.count_available_zones(node, AllocationClass::Foreground) == 0)
            .collect();
        self.depleted_nodes = (usage.nodes.iter())
            .filter_map(|(&node, space)| (space.empty_zone_count == 0).then_some(node))
            .collect();
    }

    /// Whether `segment` has a column on a node that has lost the cleaner's reserve.
    pub fn has_depleted_node(&self, segment: &Segment) -> bool {
        self.count_columns_on(segment, &self.depleted_nodes) > 0
    }

    pub fn get_rack_rule(&self) -> &RackRule {
        &self.nodes.rack_rule
    }

    /// Whether a node with space can receive `column` within the rack limit.
    pub fn has_rack_destination(&self, segment: &Segment, column: u8) -> bool {
        let sibling_drives = segment.layout.list_sibling_drives(column);
        self.spare_drives.iter().any(|&(node, drive)| {
            self.get_rack_rule()
                .can_place_column(&sibling_drives, drive)
                && self.can_receive_column(node, segment, column)
        })
    }

    /// Whether the rack limit leaves `column` no node, or only the nodes of racks that lack empty zones.
    pub fn is_move_rack_limited(&self, segment: &Segment, column: u8) -> bool {
        let sibling_drives = segment.layout.list_sibling_drives(column);
        let is_permitted = |(&node, drives): (&NodeId, &Vec<DriveId>)| {
            (self.get_rack_rule()).can_place_column(&sibling_drives, drives[0])
                && self.can_receive_column(node, segment, column)
        };
        self.is_rack_limited || !self.nodes.drives.iter().any(is_permitted)
    }

    /// Returns the column count of the segments that `ClusterUsage::capacity_bytes` counts.
    pub fn get_full_width(&self) -> usize {
        self.nodes.full_width
    }

    /// Whether the drive is slow or unreadable.
    pub fn is_faulty(&self, drive: DriveId) -> bool {
        self.slow_drives.contains(&drive) || !self.get_health(drive).is_readable()
    }

    /// A drive that the map lacks is lost: a recovered shard can refer to a removed one, and a recovered
    /// map can lack a failed one. If the map is only outdated, that costs a needless rebuild.
    pub fn get_health(&self, drive: DriveId) -> DriveHealth {
        self.drives
            .get(&drive)
            .map_or(DriveHealth::Lost, |condition| condition.health)
    }

    /// Whether the drive's node has been down for a while, and is not in maintenance.
    pub fn is_overdue(&self, drive: DriveId) -> bool {
        self.drives
            .get(&drive)
            .is_some_and(|condition| condition.is_overdue)
    }

    /// Whether the drive's node has been down for no longer than a restart takes.
    pub fn is_recently_down(&self, drive: DriveId) -> bool {
        self.drives
            .get(&drive)
            .is_some_and(|condition| condition.is_recently_down)
    }

    /// If no node of the drive's rack is up, returns the first of them.
    pub fn find_failed_rack(&self, drive: DriveId) -> Option<NodeId> {
        self.drives.get(&drive)?.failed_rack
    }

    pub fn find_node(&self, drive: DriveId) -> Option<NodeId> {
        self.drives.get(&drive).map(|condition| condition.node)
    }

    /// Whether `node` is writable and holds no column of `segment` other than `column`.
    pub fn can_receive_column(&self, node: NodeId, segment: &Segment, column: u8) -> bool {
        self.writable_nodes.contains(&node)
            && segment.list_columns().all(|other| {
                other.column == column || self.find_node(other.location.drive) != Some(node)
            })
    }

    /// Whether any node can receive `column`. Live data waits for space there, but the trash does not:
    /// nothing frees a zone on one full node, and its reserve is for live data.
    pub fn has_destination(&self, segment: &Segment, column: u8) -> bool {
        (self.writable_nodes.iter())
            .filter(|node| !segment.is_retained() || !self.reserved_nodes.contains(node))
            .any(|&node| self.can_receive_column(node, segment, column))
    }

    /// Returns the width of a new segment, or `None` if too few nodes are writable for any.
    pub fn get_destination_column_count(&self) -> Option<usize> {
        let column_count = self.writable_nodes.len().min(self.nodes.get_width());
        (column_count > PARITY_COLUMN_COUNT).then_some(column_count)
    }

    /// Returns the utilization of `segment` as a victim, or `None` if nothing can be written.
    ///
    /// A node's reserve serves only victims with a column there, so the destination may be narrow.
    pub fn get_utilization(&self, segment: &Segment) -> Option<f64> {
        let max_width = self.get_destination_column_count()?;
        let mut width = self.writable_nodes.len() - self.full_nodes.len();
        if width < max_width {
            width += self.count_columns_on(segment, &self.full_nodes);
        }
        Some(self.compute_copy_utilization(segment, width.min(max_width)))
    }

    /// Like [`Self::get_utilization`], if all nodes had only the cleaner's reserve left.
    pub fn get_reserve_utilization(&self, segment: &Segment) -> Option<f64> {
        let width = self.count_writable_columns(segment);
        Some(
            self.compute_copy_utilization(segment, width.min(self.get_destination_column_count()?)),
        )
    }

    pub fn count_writable_columns(&self, segment: &Segment) -> usize {
        self.count_columns_on(segment, &self.writable_nodes)
    }

    fn count_columns_on(&self, segment: &Segment, nodes: &BTreeSet<NodeId>) -> usize {
        (segment.layout.list_drives())
            .filter(|&drive| {
                self.find_node(drive)
                    .is_some_and(|node| nodes.contains(&node))
            })
            .count()
    }

    fn compute_copy_utilization(&self, segment: &Segment, destination_width: usize) -> f64 {
        // Only these columns free a zone that a destination could use (I13).
        let freed_count = (segment.layout.list_drives())
            .filter(|drive| {
                self.get_health(*drive).is_readable() && !self.stranded_drives.contains(drive)
            })
            .count();
        compute_utilization(
            segment.live_bytes,
            freed_count.max(1),
            destination_width.max(MIN_COLUMN_COUNT),
            self.parameters.column_payload_bytes(),
        )
    }

    pub fn has_yield(&self, utilization: f64) -> bool {
        utilization <= compute_max_utilization(self.parameters.column_block_count())
    }
}
