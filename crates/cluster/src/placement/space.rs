//! Capacity, writable space, and the amount of it that the cleaner maintains.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterMap, DriveHealth, DriveInfo};
use shinglefs_protocol::{DriveId, MAX_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT};
use tokio::time::Instant;

use super::MIN_COLUMN_COUNT;

/// The share of the capacity that stays free, so that the cleaner always has a net yield.
const MIN_RESERVE_FRACTION: f64 = 0.04;
const BUCKET_DURATION: Duration = Duration::from_secs(2);
/// Longer than the interval between checkpoints.
const BURST_MEMORY: Duration = Duration::from_secs(3600);
/// A burst that has not recurred while mounts wrote one in this many segments is forgotten.
const BURST_MEMORY_CAPACITY_DIVISOR: u64 = 8;

/// Returns how many segments of `width` columns on distinct nodes fit into `node_zone_counts`.
///
/// `n` segments fit if and only if the nodes offer `n * width` zones, counting at most `n` each.
pub(crate) fn count_segments(node_zone_counts: &[u64], width: usize) -> u64 {
    let width = width.max(1) as u64;
    let (mut low, mut high) = (0, node_zone_counts.iter().sum::<u64>() / width);
    while low < high {
        let middle = (low + high).div_ceil(2);
        let usable_count: u64 = node_zone_counts
            .iter()
            .map(|&count| count.min(middle))
            .sum();
        if usable_count >= middle * width {
            low = middle;
        } else {
            high = middle - 1;
        }
    }
    low
}

fn list_counted_drives(map: &ClusterMap) -> impl Iterator<Item = (&DriveId, &DriveInfo)> {
    map.drives.iter().filter(|(id, _)| {
        matches!(
            map.get_drive_health(**id),
            DriveHealth::Healthy | DriveHealth::Down
        )
    })
}

fn list_node_zone_counts(map: &ClusterMap) -> Vec<u64> {
    let mut node_zone_counts = BTreeMap::<NodeId, u64>::new();
    for (_, drive) in list_counted_drives(map) {
        *node_zone_counts.entry(drive.node).or_default() += u64::from(drive.zone_count);
    }
    node_zone_counts.into_values().collect()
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
            .map(|(&id, _)| u64::from(get_reserved_zone_count(id)) + 1)
            .sum();
        let reserve_fraction = (reserved_zone_count as f64
            / zone_counts.iter().sum::<u64>() as f64)
            .clamp(MIN_RESERVE_FRACTION, 1.0);
        let segment_count = count_segments(&zone_counts, width);
        let segment_bytes =
            (width - PARITY_COLUMN_COUNT) as u64 * map.parameters.column_payload_bytes();
        Self {
            segment_count,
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

    /// Returns the writable segments to maintain: 1.5 bursts, within a fifth of the free space.
    pub fn compute_target(&self, live_bytes: u64, burst_segment_count: u64) -> u64 {
        let free_segment_count =
            self.total_bytes().saturating_sub(live_bytes) / self.segment_bytes.max(1);
        let idle_target = (self.segment_count / 512).max(4);
        (3 * burst_segment_count)
            .div_ceil(2)
            .max(idle_target)
            .min(free_segment_count / 5)
            .max(2)
    }
}

/// Measures bursts of new bulk segments.
///
/// A burst is the count in a window of two buckets minus the count in the busier adjacent window.
/// So sustained ingest is no burst: empty zones that are held for it would only cost cleaning.
pub(crate) struct BurstHistory {
    bucket_start_time: Instant,
    /// The last one is current.
    buckets: [u64; 6],
    /// All segments that mounts have opened.
    clock_segment_count: u64,
    /// Sizes descend and times ascend, so the front is the largest that is remembered.
    bursts: VecDeque<Burst>,
}

struct Burst {
    segment_count: u64,
    time: Instant,
    clock_segment_count: u64,
}

impl BurstHistory {
    pub fn new(now: Instant) -> Self {
        Self {
            bucket_start_time: now,
            buckets: [0; 6],
            clock_segment_count: 0,
            bursts: VecDeque::new(),
        }
    }

    pub fn record_segment(&mut self, is_bulk: bool) {
        self.clock_segment_count += 1;
        self.buckets[5] += u64::from(is_bulk);
    }

    pub fn record_burst(&mut self, segment_count: u64, now: Instant) {
        while self
            .bursts
            .pop_back_if(|burst| burst.segment_count <= segment_count)
            .is_some()
        {}
        self.bursts.push_back(Burst {
            segment_count,
            time: now,
            clock_segment_count: self.clock_segment_count,
        });
    }

    pub fn advance_time(&mut self, now: Instant, capacity_segment_count: u64) {
        while now >= self.bucket_start_time + BUCKET_DURATION {
            self.bucket_start_time += BUCKET_DURATION;
            let sum_window = |index: usize| self.buckets[index] + self.buckets[index + 1];
            let excess_count = sum_window(2).saturating_sub(sum_window(0).max(sum_window(4)));
            self.record_burst(excess_count, now);
            self.buckets.rotate_left(1);
            self.buckets[5] = 0;
        }
        let is_expired = |burst: &mut Burst| {
            // The next burst is measured only after it has advanced the clock.
            let max_age_segment_count = (capacity_segment_count / BURST_MEMORY_CAPACITY_DIVISOR)
                .max(2 * burst.segment_count);
            now > burst.time + BURST_MEMORY
                || self.clock_segment_count - burst.clock_segment_count > max_age_segment_count
        };
        while self.bursts.pop_front_if(is_expired).is_some() {}
    }

    pub fn get_largest_burst(&self) -> u64 {
        self.bursts.front().map_or(0, |burst| burst.segment_count)
    }
}
