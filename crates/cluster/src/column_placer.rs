//! Places rebuilt columns so that a rebuild writes to all drives. It does no I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shinglefs_protocol::cluster::PlaceColumn;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::{DriveId, Error, NodeId, Result};

use crate::SpaceTracker;

/// Gives the drives columns in turn.
#[derive(Default)]
pub struct ColumnPlacer {
    column_count: u64,
    /// The `column_count` at which each drive and each node last received a column.
    drive_turns: BTreeMap<DriveId, u64>,
    node_turns: BTreeMap<NodeId, u64>,
}

impl ColumnPlacer {
    pub fn place_column(&mut self, space: &SpaceTracker, request: &PlaceColumn) -> Result<DriveId> {
        let (map, usage) = (&space.map, space.get_usage());
        let sibling_nodes: Vec<NodeId> = (request.sibling_drives.iter())
            .filter_map(|drive| Some(map.drives.get(drive)?.node))
            .collect();
        let excluded_drives = BTreeSet::from_iter(&request.excluded_drives);
        let rack_limit = space.nodes.get_rack_limit(request.sibling_drives.len() + 1);
        let is_urgent = (request.sibling_drives.iter())
            .any(|&drive| !map.get_drive_health(drive).is_readable());
        // Repair takes single zones, so it would otherwise win every race for a freed segment.
        let yields_to_writers = !is_urgent
            && usage.space_timeout.is_none()
            && usage.sum_shards(|shard| shard.allocation.waiting_request_count) > 0;
        let has_space = |node| match yields_to_writers {
            true => usage.count_available_zones(node, AllocationClass::Foreground) > 1,
            false => usage.count_available_zones(node, AllocationClass::Repair) > 0,
        };
        let mut candidates = Vec::new();
        for (&node, drives) in &space.nodes.drives {
            if sibling_nodes.contains(&node) || !has_space(node) {
                continue;
            }
            let rack = &map.nodes[&node].rack;
            let is_in_rack =
                |sibling: &&NodeId| rack.is_some() && map.nodes[*sibling].rack == *rack;
            let is_rack_full = sibling_nodes.iter().filter(is_in_rack).count() >= rack_limit;
            for report in drives.iter().filter_map(|drive| space.reports.get(drive)) {
                if report.empty_zone_count > 0 && !excluded_drives.contains(&report.drive) {
                    let rank = (
                        report.open_zone_count >= report.foreground_open_zone_limit,
                        is_rack_full,
                        usage.slow_drives.contains(&report.drive),
                        self.drive_turns.get(&report.drive).copied(),
                        self.node_turns.get(&node).copied(),
                        Reverse(report.empty_zone_count),
                    );
                    candidates.push((rank, node, report.drive));
                }
            }
        }
        let Some((_, node, drive)) = candidates.into_iter().min() else {
            let reason =
                format!("no node other than {sibling_nodes:?} has an empty zone for a column");
            return Err(Error::NoWritableSegment { reason });
        };
        self.column_count += 1;
        self.drive_turns.insert(drive, self.column_count);
        self.node_turns.insert(node, self.column_count);
        Ok(drive)
    }
}
