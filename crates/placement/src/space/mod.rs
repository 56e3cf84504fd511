//! Summarizes the reports of drives and shards, for the shards that place segments. It does no I/O.

mod backing;
mod exhaustion;
mod imbalance;
mod reserve;
mod slow_drives;
pub mod tails;

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, NodeSpace, ShardReport};
use shinglefs_protocol::drive::{AllocationClass, DriveReport};
use shinglefs_protocol::{DriveId, NodeId};
use tokio::time::Instant;

use crate::WritableNodes;
use crate::capacity::{Capacity, count_segments};

pub use backing::SpaceBacking;
use exhaustion::ExhaustionDetector;
pub use exhaustion::can_free_zones;
use reserve::{RepairTimer, can_refill_reserve};

/// Below this, a copy that opens two destinations could take the last of the cleaner's reserve.
const LOW_RESERVE_SEGMENT_COUNT: u64 = 3;

/// The latest report of each drive, and the summary of them.
pub struct SpaceTracker {
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) nodes: WritableNodes,
    readable_drives: Vec<DriveId>,
    pub(crate) reports: FxHashMap<DriveId, DriveReport>,
    /// Each after the time at which it counts as recovered.
    pub flapping_nodes: BTreeSet<(Option<Instant>, NodeId)>,
    /// `None` if the map, a reserve or the size of the metadata copies has changed.
    capacity: Option<Capacity>,
    usage: Arc<ClusterUsage>,
    exhaustion: ExhaustionDetector,
    repair: RepairTimer,
    start_time: Instant,
    /// Of `usage`.
    pub(crate) update_time: Instant,
}

fn list_readable_drives(map: &ClusterMap) -> Vec<DriveId> {
    let drives = map.list_drives();
    Vec::from_iter(drives.filter_map(|(drive, _, health)| health.is_readable().then_some(drive)))
}

impl SpaceTracker {
    /// `usage` is the summary of an earlier map leader.
    pub fn new(map: Arc<ClusterMap>, usage: Arc<ClusterUsage>, now: Instant) -> Self {
        Self {
            nodes: WritableNodes::new(&map),
            readable_drives: list_readable_drives(&map),
            map,
            reports: FxHashMap::default(),
            capacity: None,
            flapping_nodes: BTreeSet::new(),
            usage,
            exhaustion: ExhaustionDetector::new(now),
            repair: RepairTimer::new(now),
            start_time: now,
            update_time: now,
        }
    }

    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        self.reports
            .retain(|drive, _| map.drives.contains_key(drive));
        self.nodes = WritableNodes::new(&map);
        self.readable_drives = list_readable_drives(&map);
        self.map = map;
        self.capacity = None;
    }

    /// Ignores a drive that the map lacks.
    pub fn record_report(&mut self, report: &DriveReport) {
        if let Some(known) = self.reports.get_mut(&report.drive)
            && known.reserved_zone_count == report.reserved_zone_count
            && known.metadata_copy_zone_count == report.metadata_copy_zone_count
        {
            known.clone_from(report);
        } else if self.map.drives.contains_key(&report.drive) {
            self.reports.insert(report.drive, report.clone());
            self.capacity = None;
        }
    }

    pub fn get_usage(&self) -> Arc<ClusterUsage> {
        self.usage.clone()
    }

    pub fn writable_nodes(&self) -> &WritableNodes {
        &self.nodes
    }

    pub fn find_report(&self, drive: DriveId) -> Option<&DriveReport> {
        self.reports.get(&drive)
    }

    fn compute_capacity(&self, map: &ClusterMap) -> Capacity {
        Capacity::from_map(map, |drive| self.reports.get(&drive))
    }

    /// Returns the usable capacity that `map`, which may be hypothetical, gives with the known reserves.
    pub fn compute_usable_bytes(&self, map: &ClusterMap) -> u64 {
        self.compute_capacity(map).usable_bytes()
    }

    /// Recomputes the summary. `is_complete` says that every shard's report is recent.
    pub fn update_usage(
        &mut self,
        shards: Vec<ShardReport>,
        is_complete: bool,
        now: Instant,
    ) -> Arc<ClusterUsage> {
        let capacity = self
            .capacity
            .unwrap_or_else(|| self.compute_capacity(&self.map));
        self.capacity = Some(capacity);
        let sum_drives =
            |get_count: fn(&DriveReport) -> u32| self.reports.values().map(get_count).sum::<u32>();
        let readable_reports = Vec::from_iter(
            self.readable_drives
                .iter()
                .filter_map(|drive| self.reports.get(drive)),
        );
        let (slow_drives, slow_seconds_per_byte, median_seconds_per_byte) =
            slow_drives::list_slow_drives(&self.map, &readable_reports, &self.flapping_nodes);
        let mut usage = ClusterUsage {
            capacity_bytes: capacity.total_bytes(),
            reserved_bytes: capacity.compute_reserved_bytes(&shards),
            rack_limited_bytes: capacity.rack_limited_bytes,
            live_bytes: shards.iter().map(|shard| shard.live_bytes).sum(),
            inode_count: shards.iter().map(|shard| shard.inode_count).sum(),
            are_open_zones_scarce: 2 * sum_drives(|report| report.open_zone_count)
                > sum_drives(|report| report.foreground_open_zone_limit),
            nodes: (self.nodes.drives.iter())
                .filter_map(|(&node, drives)| {
                    Some((node, self.sum_node_space(drives, &slow_drives)?))
                })
                .collect(),
            is_space_returning: !is_complete || shards.iter().any(|shard| shard.is_freeing_space),
            shards,
            slow_drives,
            slow_seconds_per_byte,
            median_seconds_per_byte,
            ..ClusterUsage::default()
        };
        let (writable_count, unlimited_count) =
            self.count_available_segments(&usage, AllocationClass::Foreground);
        usage.writable_segment_count = writable_count;
        usage.target_writable_segment_count =
            capacity.compute_target(usage.live_bytes, self.map.drives.len());
        usage.is_rack_limited = writable_count < usage.target_writable_segment_count
            && unlimited_count >= usage.target_writable_segment_count;
        usage.is_reserve_low = usage.writable_segment_count == 0
            && self
                .count_available_segments(&usage, AllocationClass::Clean)
                .0
                < LOW_RESERVE_SEGMENT_COUNT;
        (usage.move_destinations, usage.underfilled_drives) =
            imbalance::list_move_destinations(self, &usage, now - self.start_time);
        let has_faulty_node = self.nodes.absent_node_count > 0 || !usage.slow_drives.is_empty();
        usage.is_exhausted = self.exhaustion.update_state(
            &usage,
            !is_complete || has_faulty_node,
            capacity.segment_bytes,
            now,
        );
        // A busy cleaner would otherwise take every zone that it frees.
        let is_cleaning = usage.sum_shards(|shard| {
            shard.maintenance.cleaning_task_count + shard.maintenance.pending_reset_count
        }) > 0;
        usage.can_borrow_reserve = !self.repair.update_starvation(&usage, now)
            && usage.writable_segment_count == 0
            && is_cleaning
            && can_refill_reserve(&usage);
        (self.usage, self.update_time) = (Arc::new(usage), now);
        self.get_usage()
    }

    /// Returns `None` unless all `drives` have reported.
    fn sum_node_space(
        &self,
        drives: &[DriveId],
        slow_drives: &BTreeSet<DriveId>,
    ) -> Option<NodeSpace> {
        drives.iter().try_fold(NodeSpace::default(), |sum, drive| {
            let report = self.reports.get(drive)?;
            Some(NodeSpace {
                zone_count: sum.zone_count + report.zone_count,
                slow_zone_count: sum.slow_zone_count
                    + report.empty_zone_count * u32::from(slow_drives.contains(drive)),
                empty_zone_count: sum.empty_zone_count + report.empty_zone_count,
                reserved_zone_count: sum.reserved_zone_count + report.reserved_zone_count,
            })
        })
    }

    /// Returns the segments that `class` could open within the rack limit, and without it.
    fn count_available_segments(&self, usage: &ClusterUsage, class: AllocationClass) -> (u64, u64) {
        let zone_counts = (self.nodes.drives.keys())
            .map(|&node| (node, u64::from(usage.count_fast_zones(node, class))))
            .collect();
        let slow_nodes = (self.nodes.drives.values())
            .filter(|drives| drives.iter().any(|drive| usage.slow_drives.contains(drive)));
        let width = self.nodes.get_width();
        let min_width = self.nodes.get_min_width(slow_nodes.count());
        let count_full_segments = |rack_limit| {
            let count = count_segments(&self.map, &zone_counts, min_width, rack_limit);
            (count * min_width as u64).div_ceil(width as u64)
        };
        (
            count_full_segments(self.nodes.rack_rule.get_limit()),
            count_full_segments(None),
        )
    }
}
