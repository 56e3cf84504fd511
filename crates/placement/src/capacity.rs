//! Capacity, writable space, and the amount of it that the cleaner maintains.

use std::collections::BTreeMap;

use shinglefs_protocol::cluster::{ClusterMap, DriveHealth, DriveInfo, ShardReport};
use shinglefs_protocol::drive::DriveReport;
use shinglefs_protocol::{
    DriveId, MAX_COLUMN_COUNT, MIN_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT,
};

use crate::racks::{RackRule, group_by_rack};

/// The share of the capacity that stays free, so that the cleaner always has a net yield.
const MIN_RESERVE_FRACTION: f64 = 0.04;
/// The padding that is expected of reserved bytes, as a fraction. Small zones have the most.
const RESERVATION_PADDING_DIVISOR: u64 = 32;
/// The cleaner keeps one segment in this many writable.
const TARGET_CAPACITY_DIVISOR: u64 = 512;
/// On small drives it keeps this many zones each, which a burst at the drives' full rate fills in 5 s.
const TARGET_ZONES_PER_DRIVE: u64 = 4;

/// Returns how many segments of `width` columns on distinct nodes fit into `zone_counts`, with at most
/// `rack_limit` columns in each rack.
///
/// `n` segments fit if and only if the racks offer `n * width` zones, counting at most `n` of each node
/// and `n * rack_limit` of each rack.
pub(crate) fn count_segments(
    map: &ClusterMap,
    zone_counts: &BTreeMap<NodeId, u64>,
    width: usize,
    rack_limit: Option<usize>,
) -> u64 {
    let racks = group_by_rack(map, zone_counts.iter().map(|(&node, &count)| (node, count)));
    let rack_limit = rack_limit.unwrap_or(MAX_COLUMN_COUNT);
    let width = width.max(1) as u64;
    let (mut low, mut high) = (0, racks.iter().flatten().sum::<u64>() / width);
    while low < high {
        let middle = (low + high).div_ceil(2);
        let count_usable_zones = |node_zone_counts: &Vec<u64>| {
            let counts = node_zone_counts.iter().map(|&count| count.min(middle));
            counts.sum::<u64>().min(middle * rack_limit as u64)
        };
        let usable_count: u64 = racks.iter().map(count_usable_zones).sum();
        if usable_count >= middle * width {
            low = middle;
        } else {
            high = middle - 1;
        }
    }
    low
}

pub(crate) fn list_counted_drives(map: &ClusterMap) -> impl Iterator<Item = (DriveId, &DriveInfo)> {
    map.list_drives().filter_map(|(drive, info, health)| {
        matches!(health, DriveHealth::Healthy | DriveHealth::Down).then_some((drive, info))
    })
}

pub(crate) fn count_node_zones<'a>(
    drives: impl Iterator<Item = (DriveId, &'a DriveInfo)>,
) -> BTreeMap<NodeId, u64> {
    let mut zone_counts = BTreeMap::<NodeId, u64>::new();
    for (_, drive) in drives {
        *zone_counts.entry(drive.node).or_default() += u64::from(drive.zone_count);
    }
    zone_counts
}

fn count_data_zones(
    map: &ClusterMap,
    zone_counts: &BTreeMap<NodeId, u64>,
    width: usize,
    rack_limit: Option<usize>,
) -> u64 {
    count_segments(map, zone_counts, width, rack_limit) * (width - PARITY_COLUMN_COUNT) as u64
}

/// Returns the column count at which `zone_counts` store the most file bytes within `rack_limit`.
///
/// That is ten, or the node count if it is lower, unless a small node or rack would limit the number of
/// such segments. Otherwise one lost drive of two would halve the capacity of a cluster of ten nodes.
pub(crate) fn select_width(
    map: &ClusterMap,
    zone_counts: &BTreeMap<NodeId, u64>,
    rack_limit: Option<usize>,
) -> usize {
    (MIN_COLUMN_COUNT..=MAX_COLUMN_COUNT)
        .max_by_key(|&width| count_data_zones(map, zone_counts, width, rack_limit))
        .expect("the range is not empty")
}

/// What fits within the rack limit on the drives that are neither lost nor draining.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Capacity {
    pub segment_count: u64,
    /// File bytes in one full-width segment.
    pub segment_bytes: u64,
    /// See `ClusterUsage::rack_limited_bytes`.
    pub rack_limited_bytes: u64,
    zone_count: u64,
    /// For the cleaner and for repair.
    reserved_zone_count: u64,
    drive_count: u64,
    /// What the zones of metadata copies take from the capacity. If every segment needs every node, the
    /// node with the most copies decides that.
    metadata_copy_bytes: u64,
}

impl Capacity {
    pub fn from_map<'a>(
        map: &ClusterMap,
        find_report: impl Fn(DriveId) -> Option<&'a DriveReport>,
    ) -> Self {
        let zone_counts = count_node_zones(list_counted_drives(map));
        let rack_limit = RackRule::new(map).get_limit();
        let width = select_width(map, &zone_counts, rack_limit);
        if zone_counts.len() < width {
            return Self::default();
        }
        let column_bytes = map.parameters.column_payload_bytes();
        let count_bytes = |width, rack_limit| {
            count_data_zones(map, &zone_counts, width, rack_limit) * column_bytes
        };
        let (mut reserved_zone_count, mut file_zone_counts) = (0, zone_counts.clone());
        for (drive, info) in list_counted_drives(map) {
            if let Some(report) = find_report(drive) {
                reserved_zone_count += u64::from(report.reserved_zone_count);
                let count = file_zone_counts.entry(info.node).or_default();
                *count = count.saturating_sub(report.metadata_copy_zone_count.into());
            }
        }
        let file_bytes = count_data_zones(map, &file_zone_counts, width, rack_limit) * column_bytes;
        Self {
            segment_count: count_segments(map, &zone_counts, width, rack_limit),
            segment_bytes: (width - PARITY_COLUMN_COUNT) as u64 * column_bytes,
            rack_limited_bytes: count_bytes(select_width(map, &zone_counts, None), None)
                - count_bytes(width, rack_limit),
            zone_count: zone_counts.values().sum(),
            reserved_zone_count,
            metadata_copy_bytes: count_bytes(width, rack_limit) - file_bytes,
            drive_count: list_counted_drives(map).count() as u64,
        }
    }

    pub fn total_bytes(&self) -> u64 {
        self.segment_count * self.segment_bytes
    }

    /// Returns [`shinglefs_protocol::cluster::ClusterUsage::reserved_bytes`].
    pub fn compute_reserved_bytes(&self, shards: &[ShardReport]) -> u64 {
        let shard_bytes = shards
            .iter()
            .map(|shard| shard.maintenance.unreclaimable_bytes);
        let reserved_bytes =
            self.compute_reserve(shard_bytes.sum::<u64>() + self.metadata_copy_bytes);
        (reserved_bytes + self.estimate_reservation_overhead(shards)).min(self.total_bytes())
    }

    /// Returns the padding and the partly written segments that writes into the ranges of `fallocate` may add.
    /// Unlike other writes, those cannot be refused when the last segments are taken.
    fn estimate_reservation_overhead(&self, shards: &[ShardReport]) -> u64 {
        let overheads = shards.iter().map(|shard| {
            let fallocated_bytes = shard.fallocated_bytes;
            fallocated_bytes.min(self.segment_bytes)
                + fallocated_bytes / RESERVATION_PADDING_DIVISOR
        });
        overheads.sum()
    }

    fn compute_reserve(&self, unreclaimable_bytes: u64) -> u64 {
        let get_reserved_fraction = |extra_zone_count: u64| {
            (self.reserved_zone_count + extra_zone_count) as f64 / self.zone_count.max(1) as f64
        };
        let to_bytes = |fraction: f64| (self.total_bytes() as f64 * fraction) as u64;
        // One more zone per drive covers the partly written segments.
        let min_fraction = get_reserved_fraction(self.drive_count).max(MIN_RESERVE_FRACTION);
        (to_bytes(get_reserved_fraction(0)) + unreclaimable_bytes)
            .clamp(to_bytes(min_fraction.min(1.0)), self.total_bytes())
    }

    /// Returns the most live bytes that fit while the reserve is at its minimum.
    pub fn usable_bytes(&self) -> u64 {
        self.total_bytes() - self.compute_reserve(0)
    }

    /// Returns the writable segments to maintain. They take at most a fifth of the free space, because
    /// the rest must age as garbage for cleaning to be cheap.
    pub fn compute_target(&self, live_bytes: u64, drive_count: usize) -> u64 {
        let free_segment_count =
            self.total_bytes().saturating_sub(live_bytes) / self.segment_bytes.max(1);
        (TARGET_ZONES_PER_DRIVE * drive_count as u64 / MAX_COLUMN_COUNT as u64)
            .max(self.segment_count / TARGET_CAPACITY_DIVISOR)
            .min(free_segment_count / 5)
            .max(2)
    }
}
