//! Places rebuilt columns so that a rebuild writes to all drives. It does no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shinglefs_protocol::cluster::PlaceColumn;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::{DriveId, Error, NodeId, Result};
use tokio::time::Instant;

use crate::SpaceTracker;

/// While it yields to writers, repair still gets one zone in this time.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(1);

/// Gives the drives columns in turn.
#[derive(Default)]
pub struct ColumnPlacer {
    /// The writable drives of the map with `map_version`. The last has received the latest column.
    queue: VecDeque<(NodeId, DriveId)>,
    map_version: Option<u64>,
    /// Of the first request since the latest placement.
    request_time: Option<Instant>,
}

impl ColumnPlacer {
    /// Keeps the order of known drives. New ones come first, and alternate between the nodes.
    fn update_queue(&mut self, space: &SpaceTracker) {
        let ranks = BTreeMap::from_iter(self.queue.drain(..).zip(0..));
        let mut drives = Vec::new();
        for (&node, node_drives) in &space.nodes.drives {
            for (index, &drive) in node_drives.iter().enumerate() {
                drives.push((ranks.get(&(node, drive)), index, (node, drive)));
            }
        }
        drives.sort_unstable();
        self.queue
            .extend(drives.into_iter().map(|(.., entry)| entry));
    }

    pub fn place_column(&mut self, space: &SpaceTracker, request: &PlaceColumn) -> Result<DriveId> {
        let (map, usage) = (&space.map, space.get_usage());
        if self.map_version.replace(map.version) != Some(map.version) {
            self.update_queue(space);
        }
        let sibling_nodes: Vec<NodeId> = (request.sibling_drives.iter())
            .filter_map(|drive| Some(map.drives.get(drive)?.node))
            .collect();
        let class = match request.is_optional {
            true => AllocationClass::Foreground,
            false => AllocationClass::Repair,
        };
        let request_time = *self.request_time.get_or_insert(space.update_time);
        let is_overdue = space.update_time >= request_time + MAX_YIELD_DURATION;
        // Repair takes single zones, so it would otherwise win every race for a freed segment.
        let yields_to_writers = !request.is_urgent
            && !usage.is_exhausted
            && (request.is_optional || !is_overdue)
            && usage.sum_shards(|shard| shard.allocation.waiting_request_count) > 0;
        let has_space = |node| match yields_to_writers {
            true => usage.count_available_zones(node, AllocationClass::Foreground) > 1,
            false => usage.count_available_zones(node, class) > 0,
        };
        let rack_rule = &space.nodes.rack_rule;
        let columns_per_rack = (space.nodes).get_columns_per_rack(request.sibling_drives.len() + 1);
        let mut best = None;
        for (index, (node, drive)) in self.queue.iter().enumerate() {
            let Some(report) = space
                .reports
                .get(drive)
                .filter(|report| report.empty_zone_count > 0)
            else {
                continue;
            };
            if sibling_nodes.contains(node)
                || !has_space(*node)
                || request.excluded_drives.contains(drive)
            {
                continue;
            }
            if !request.may_exceed_rack_limit
                && !rack_rule.can_place_column(&request.sibling_drives, *drive)
            {
                continue;
            }
            let sibling_drives = request.sibling_drives.iter().copied();
            let drawbacks = [
                rack_rule.count_rack_columns(*drive, sibling_drives) >= columns_per_rack,
                report.open_zone_count >= report.foreground_open_zone_limit,
                usage.slow_drives.contains(drive),
            ];
            best = best.into_iter().chain([(drawbacks, index)]).min();
            if !drawbacks.contains(&true) {
                break;
            }
        }
        let Some((node, drive)) = best.and_then(|(_, index)| self.queue.remove(index)) else {
            let reason =
                format!("no node other than {sibling_nodes:?} has an empty zone for a column");
            return Err(Error::NoWritableSegment { reason });
        };
        self.queue.push_back((node, drive));
        self.request_time = None;
        Ok(drive)
    }
}
