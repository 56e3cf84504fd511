//! Capacity, writable space, and the amount of it that the cleaner maintains.

use std::collections::BTreeMap;

use shinglefs_protocol::cluster::{ClusterMap, DriveHealth, DriveInfo};
use shinglefs_protocol::{
    DriveId, MAX_COLUMN_COUNT, MIN_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT,
};

use crate::racks::{RackRule, group_by_rack};

/// Above this fill of the racks that limit placement, the cleaner cannot keep space in them.
const MAX_RACK_FILL: f64 = 0.9;
/// Full racks stay so down to this fill. Otherwise each checkpoint would start and undo moves.
const MIN_FULL_RACK_FILL: f64 = 0.85;
/// The share of the capacity that stays free, so that the cleaner always has a net yield.
const MIN_RESERVE_FRACTION: f64 = 0.04;
/// The cleaner keeps one segment in this many writable.
const TARGET_CAPACITY_DIVISOR: u64 = 512;
/// On small drives it keeps this many zones each, which a burst at the drives' full rate fills in 5 s.
const TARGET_ZONES_PER_DRIVE: u64 = 4;

/// Returns how many segments of `width` columns on distinct nodes fit into `node_zone_counts`.
///
/// `n` segments fit if and only if the nodes offer `n * width` zones, counting at most `n` each.
pub(crate) fn count_segments(node_zone_counts: &[u64], width: usize) -> u64 {
    count_segments_in_racks(&[node_zone_counts.to_vec()], width, width.max(1))
}

/// Like [`count_segments`], with at most `rack_limit` columns in each of `racks`.
pub(crate) fn count_segments_in_racks(racks: &[Vec<u64>], width: usize, rack_limit: usize) -> u64 {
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

fn list_node_zone_counts(map: &ClusterMap) -> Vec<u64> {
    count_node_zones(map).into_values().collect()
}

fn count_node_zones(map: &ClusterMap) -> BTreeMap<NodeId, u64> {
    let mut node_zone_counts = BTreeMap::<NodeId, u64>::new();
    for (_, drive) in list_counted_drives(map) {
        *node_zone_counts.entry(drive.node).or_default() += u64::from(drive.zone_count);
    }
    node_zone_counts
}

/// Returns the column count of a full-width segment: the one that stores the most file bytes.
///
/// That is ten, or the node count if it is lower, unless a small node would be in every segment.
/// Otherwise one lost drive of two would halve the capacity of a cluster of ten nodes.
pub fn compute_full_width(map: &ClusterMap) -> usize {
    let zone_counts = list_node_zone_counts(map);
    let count_data_zones =
        |&width: &usize| count_segments(&zone_counts, width) * (width - PARITY_COLUMN_COUNT) as u64;
    (MIN_COLUMN_COUNT..=MAX_COLUMN_COUNT)
        .max_by_key(count_data_zones)
        .expect("the range is not empty")
}

/// The size of the drives that are neither lost nor draining.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Capacity {
    pub segment_count: u64,
    /// The segments that fit within the rack limit.
    rack_limited_segment_count: u64,
    /// Whether a segment within the rack limit survives the loss of a rack.
    tolerates_rack_loss: bool,
    /// File bytes in one full-width segment.
    pub segment_bytes: u64,
    pub reserved_bytes: u64,
}

impl Capacity {
    pub fn from_map(map: &ClusterMap, get_reserved_zone_count: impl Fn(DriveId) -> u32) -> Self {
        let (zone_counts, width) = (list_node_zone_counts(map), compute_full_width(map));
        if zone_counts.len() < width {
            return Self::default();
        }
        // One more zone per drive covers the partly written segments.
        let reserved_zone_count: u64 = list_counted_drives(map)
            .map(|(id, _)| u64::from(get_reserved_zone_count(id)) + 1)
            .sum();
        let reserve_fraction = (reserved_zone_count as f64
            / zone_counts.iter().sum::<u64>() as f64)
            .clamp(MIN_RESERVE_FRACTION, 1.0);
        let segment_count = count_segments(&zone_counts, width);
        let segment_bytes =
            (width - PARITY_COLUMN_COUNT) as u64 * map.parameters.column_payload_bytes();
        let rack_limit = RackRule::new(map).get_limit(width);
        Self {
            segment_count,
            rack_limited_segment_count: count_segments_in_racks(
                &group_by_rack(map, count_node_zones(map)),
                width,
                rack_limit,
            ),
            tolerates_rack_loss: rack_limit <= PARITY_COLUMN_COUNT,
            segment_bytes,
            reserved_bytes: ((segment_count * segment_bytes) as f64 * reserve_fraction) as u64,
        }
    }

    pub fn total_bytes(&self) -> u64 {
        self.segment_count * self.segment_bytes
    }

    pub fn usable_bytes(&self) -> u64 {
        self.total_bytes() - self.reserved_bytes
    }

    /// See `ClusterUsage::are_racks_full`. A limit that protects no data never restricts the space.
    pub fn are_racks_full(&self, live_bytes: u64, were_racks_full: bool) -> bool {
        let max_fill = match were_racks_full {
            true => MIN_FULL_RACK_FILL,
            false => MAX_RACK_FILL,
        };
        let limited_bytes = self.rack_limited_segment_count * self.segment_bytes;
        limited_bytes + self.reserved_bytes / 2 < self.total_bytes()
            && (!self.tolerates_rack_loss || live_bytes as f64 > max_fill * limited_bytes as f64)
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
