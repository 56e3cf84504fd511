//! The status report.

use std::collections::BTreeMap;

use shinglefs_protocol::cluster::{ClusterMap, ClusterStatus, Health};
use shinglefs_protocol::{NodeId, Result};
use tokio::time::Instant;

use super::Monitor;
use super::problems::HealthCheck;

impl Monitor {
    pub fn get_status(&mut self, now: Instant) -> Result<ClusterStatus> {
        let usage = self.update_usage(now)?;
        let groups = self.list_group_reports(now);
        let list_shards_before = |version| {
            (self.map.list_shards())
                .filter(|&shard| self.find_survey_version(shard, now) < Some(version))
                .collect()
        };
        let drives = Vec::from_iter(
            (self.map.drives.keys()).filter_map(|drive| self.space.find_report(*drive).cloned()),
        );
        let mut status = ClusterStatus {
            health: Health::Healthy,
            problems: Vec::new(),
            unknown_shards: list_shards_before(0),
            outdated_shards: list_shards_before(self.redundancy_version),
            degraded_segment_count: usage
                .sum_shards(|shard| shard.maintenance.degraded_segment_count),
            rejected_write_count: drives.iter().map(|drive| drive.rejected_write_count).sum(),
            max_open_zone_count: drives
                .iter()
                .map(|drive| drive.max_open_zone_count)
                .max()
                .unwrap_or(0),
            user_bytes_written: usage.sum_shards(|shard| shard.user_bytes_written),
            cleaner_bytes_written: usage.sum_shards(|shard| shard.cleaner_bytes_written),
            can_rebuild_largest_node: usage.get_used_bytes()
                < self.compute_usable_bytes_after_node_loss(),
            map: self.map.clone(),
            usage,
            drives,
            groups,
            metadata_drive_faults: (self.nodes.iter())
                .filter_map(|(&node, record)| Some((node, record.metadata_drive_fault.clone()?)))
                .collect(),
            slot_indexes: (self.nodes.values())
                .flat_map(|record| record.drive_slots.iter().enumerate())
                .filter_map(|(index, slot)| Some((slot.drive?, index)))
                .collect(),
            last_rebuild: self.rebuilds.get_progress(now),
        };
        let check = HealthCheck {
            status: &status,
            nodes: &self.nodes,
            writable_nodes: self.space.writable_nodes(),
            drive_failure_time: self.drive_failure_time,
            slow_start_times: &self.slow_start_times,
            now,
        };
        status.problems = check.list_problems();
        status.health = (status.problems.first()).map_or(Health::Healthy, |problem| problem.health);
        Ok(status)
    }

    fn compute_usable_bytes_after_node_loss(&self) -> u64 {
        let mut zone_counts = BTreeMap::<NodeId, u64>::new();
        for (&id, drive) in &self.map.drives {
            if self.map.get_drive_health(id).is_readable() {
                *zone_counts.entry(drive.node).or_default() += u64::from(drive.zone_count);
            }
        }
        let largest_node = zone_counts
            .into_iter()
            .max_by_key(|&(_, count)| count)
            .map(|(node, _)| node);
        let mut map = ClusterMap::clone(&self.map);
        map.drives
            .retain(|_, drive| Some(drive.node) != largest_node);
        self.space.compute_usable_bytes(&map)
    }
}
