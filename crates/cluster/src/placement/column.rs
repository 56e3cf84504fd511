//! Places one rebuilt or moved column.

use std::collections::BTreeMap;

use shinglefs_protocol::cluster::PlaceColumn;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::{DriveId, NodeId, Result};
use tokio::time::Instant;

use super::candidates::{NO_OPEN_SLOT_PENALTY, compute_rack_limit, rank_candidates};
use super::grants::WriterKind;
use super::{Placer, create_wait_error};

impl Placer {
    pub fn place_column(&mut self, request: &PlaceColumn, now: Instant) -> Result<DriveId> {
        self.expire_grants(now);
        let is_urgent = (request.sibling_drives.iter())
            .any(|&drive| !self.map.get_drive_health(drive).is_readable());
        let is_writer_turn =
            !is_urgent && self.queue.is_writer_turn() && self.exhaustion_start_time.is_none();
        let sibling_nodes: Vec<NodeId> = (request.sibling_drives.iter())
            .filter_map(|drive| Some(self.map.drives.get(drive)?.node))
            .collect();
        let sibling_racks: Vec<usize> = (sibling_nodes.iter())
            .filter_map(|&node| self.find_rack_index(node))
            .collect();
        let rack_limit = compute_rack_limit(request.sibling_drives.len() + 1, self.racks.len());
        let load_weight = self.compute_load_weight();
        let drives = &self.drives;
        let node_costs: BTreeMap<NodeId, f32> = (self.nodes.iter())
            .filter(|node| !sibling_nodes.contains(&node.id))
            .filter(|node| {
                !is_writer_turn
                    || node.count_available_zones(drives, AllocationClass::Foreground) > 1
            })
            .map(|node| {
                let column_counts = node
                    .drive_indexes
                    .iter()
                    .map(|&index| drives[index].column_count);
                let rack_columns = sibling_racks
                    .iter()
                    .filter(|&&rack| Some(rack) == node.rack_index);
                let rack_cost =
                    f32::from(rack_columns.count() >= rack_limit) * NO_OPEN_SLOT_PENALTY;
                // Relative to the node's drive count, so that equal drives get equal shares.
                let column_cost = column_counts.sum::<f32>() / node.drive_indexes.len() as f32;
                (node.id, column_cost + rack_cost)
            })
            .collect();
        let candidates = rank_candidates(
            &self.nodes,
            drives,
            AllocationClass::Repair,
            WriterKind::Light,
            load_weight,
            &mut self.generator,
            |node, index| {
                let is_excluded = request.excluded_drives.contains(&drives[index].id);
                let node_cost = node_costs.get(&node.id)?;
                (!is_excluded).then_some(node_cost + drives[index].column_count)
            },
        );
        let Some(candidate) = candidates.first() else {
            return Err(create_wait_error(format!(
                "no node other than {sibling_nodes:?} has an empty zone for a column"
            )));
        };
        self.drives[candidate.drive_index].column_count += 1.0;
        self.queue.record_column();
        self.light_share.record_grant(WriterKind::Bulk, 1);
        Ok(self.grant_zones(&[candidate.drive_index], WriterKind::Light, now)[0])
    }
}
