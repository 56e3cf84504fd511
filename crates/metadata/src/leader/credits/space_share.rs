//! Derives a shard's share of the free space from the map leader's summary, so that it takes no request.

use std::cmp::Reverse;
use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, ShardReport};
use shinglefs_protocol::segment::{Segment, Stream};
use shinglefs_protocol::{
    BLOCK_PAYLOAD_BYTES, MAX_DATA_COLUMN_COUNT, PARITY_COLUMN_COUNT, ShardId,
};

/// Within this fraction of the capacity, the cleaner is not trusted to turn garbage into zones. Credit is
/// then granted only against segments that are writable. The margin is at least one segment for each shard,
/// which its unwritten tails can take.
const MARGIN_DIVISOR: u64 = 20;
/// Reservations use up a share at once, and each summary renews it before it has the other shards' latest
/// grants. A shard's reserved bytes therefore reduce its share, down to this fraction. With a larger
/// one, those grants can sum to more than the available bytes.
const RESERVING_SHARE_DIVISOR: u64 = 4;
/// Exceeds the time in which a waiting request reaches the other shards, and their next reports return.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(600);

/// The free space as one shard sees it, without its own credit. The default has none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SpaceShare {
    /// A write that exceeds this cannot be stored, whatever credit returns. `None` before the drives have reported.
    pub available_bytes: Option<u64>,
    /// The part of that which does not depend on the cleaner's yield.
    pub deliverable_bytes: u64,
    /// The part of that which the other shards have not granted, and do not wait for since earlier.
    pub unclaimed_bytes: u64,
    /// The part of that which they do not grant unless they first publish a waiting write.
    pub exclusive_bytes: u64,
    /// The bytes of the writes that wait on the other shards.
    pub remote_waiting_bytes: u64,
    /// Those on this shard, as far as the others know of them.
    pub published_waiting_bytes: u64,
    /// Whether a write on another shard waits, and this shard has no segment to itself. Unused credit must
    /// then return, because any amount of it claims a whole segment.
    pub is_contended: bool,
    /// Whether any shard has a reservation, or another has outstanding credit.
    pub has_promises: bool,
    /// Whether a shard has not reported since the cluster started, so that its bytes count as available.
    pub has_unknown_shard: bool,
    /// The file bytes of one segment.
    pub segment_bytes: u64,
}

impl SpaceShare {
    /// `current` is the shard's report now, which may be ahead of that in `usage`.
    pub fn from_usage(usage: &ClusterUsage, map: &ClusterMap, current: &ShardReport) -> Self {
        let published = usage.shards.get(usize::from(current.shard.0));
        let get_used_bytes = |report: &ShardReport| report.live_bytes + report.fallocated_bytes;
        let growth_bytes =
            get_used_bytes(current).saturating_sub(published.map_or(0, get_used_bytes));
        let sum_others = |get_bytes: fn(&ShardReport) -> u64| {
            let reports = (0..).map(ShardId).zip(&usage.shards);
            (reports.filter(|(shard, _)| *shard != current.shard))
                .map(|(_, report)| get_bytes(report))
                .sum::<u64>()
        };
        let data_column_count =
            (usage.nodes.len().saturating_sub(PARITY_COLUMN_COUNT)).clamp(1, MAX_DATA_COLUMN_COUNT);
        let segment_bytes = data_column_count as u64 * map.parameters.column_payload_bytes();
        // Writers also take borrowed zones and those of slow drives, which do not count as writable.
        let has_last_resort = usage.can_borrow_reserve || !usage.slow_drives.is_empty();
        let writable_count = usage.writable_segment_count.max(has_last_resort.into());
        let shard_count = map.shards.len().max(1) as u64;
        let available_bytes = usage.get_reported_available_bytes();
        let margin_bytes = (usage.capacity_bytes / MARGIN_DIVISOR).max(shard_count * segment_bytes);
        let trusted_bytes = available_bytes.saturating_sub(margin_bytes);
        let deliverable_bytes = available_bytes.min(trusted_bytes + writable_count * segment_bytes);
        // Shards cannot share a segment. Of those that only wait, the one with the oldest request goes first.
        let get_rank = |shard, report: Option<&ShardReport>| {
            (Reverse(report.and_then(|report| report.credit_wait)), shard)
        };
        let is_waiting = published.is_some_and(|report| report.awaited_credit_bytes > 0);
        let (mut rival_count, mut claimed_bytes) = (0, 0);
        for (shard, report) in (0..).map(ShardId).zip(&usage.shards) {
            let is_earlier = get_rank(shard, Some(report)) < get_rank(current.shard, published);
            if shard != current.shard {
                let has_claim = report.outstanding_credit_bytes > 0
                    || is_earlier && report.awaited_credit_bytes > 0;
                rival_count += u64::from(has_claim);
                claimed_bytes += report.outstanding_credit_bytes
                    + report.awaited_credit_bytes * u64::from(is_earlier || !is_waiting);
            }
        }
        let unclaimed_count = writable_count.saturating_sub(rival_count);
        let unclaimed_bytes = deliverable_bytes
            .saturating_sub(claimed_bytes)
            .min(trusted_bytes + unclaimed_count * segment_bytes);
        let exclusive_bytes = unclaimed_bytes
            .min(deliverable_bytes / shard_count)
            .min(trusted_bytes / shard_count + writable_count / shard_count * segment_bytes);
        let withheld_bytes = match shard_count {
            1 => 0,
            _ => (current.fallocated_bytes)
                .min(exclusive_bytes - exclusive_bytes / RESERVING_SHARE_DIVISOR),
        };
        let remote_waiting_bytes = sum_others(|report| report.awaited_credit_bytes);
        Self {
            available_bytes: (usage.capacity_bytes > 0)
                .then(|| available_bytes.saturating_sub(growth_bytes)),
            deliverable_bytes: deliverable_bytes.saturating_sub(growth_bytes),
            unclaimed_bytes: unclaimed_bytes.saturating_sub(growth_bytes),
            exclusive_bytes: exclusive_bytes.saturating_sub(growth_bytes + withheld_bytes),
            remote_waiting_bytes,
            is_contended: remote_waiting_bytes > 0 && exclusive_bytes < segment_bytes,
            published_waiting_bytes: published.map_or(0, |report| report.awaited_credit_bytes),
            has_promises: current.fallocated_bytes > 0
                || sum_others(|report| report.fallocated_bytes + report.outstanding_credit_bytes)
                    > 0,
            has_unknown_shard: usage.is_space_returning
                && (usage.shards.iter()).any(|report| {
                    let shard = report.shard;
                    shard != current.shard
                        && *report
                            == ShardReport {
                                shard,
                                ..ShardReport::default()
                            }
                }),
            segment_bytes,
        }
    }

    /// Adds the unwritten rest of the shard's open segments, which no other shard can use. That includes the
    /// tails into which the cleaner has turned the last garbage, although `usage` is then exhausted.
    pub fn add_open_segments<'a>(
        &mut self,
        segments: impl Iterator<Item = &'a Segment>,
        usage: &ClusterUsage,
        map: &ClusterMap,
    ) {
        let mut available_bytes = self.available_bytes.unwrap_or(0);
        if self.deliverable_bytes >= available_bytes.min(self.segment_bytes) && !usage.is_exhausted
        {
            return;
        }
        let block_count = map.parameters.column_block_count();
        let unwritten_bytes: u64 = segments
            .filter(|segment| match segment.stream {
                Stream::Bulk(_) | Stream::Packed(_) => true,
                // A cleaner that still has work fills this tail itself. Until a copy has committed, its
                // destination may be the cleaner's reserve (I13).
                Stream::Survivor(_) => usage.is_exhausted && segment.committed_block_count > 0,
                Stream::Staging => false,
            })
            .map(|segment| {
                u64::from(block_count.saturating_sub(segment.committed_block_count))
                    * u64::from(segment.layout.data_column_count())
                    * BLOCK_PAYLOAD_BYTES as u64
            })
            .sum();
        if usage.is_exhausted {
            available_bytes = unwritten_bytes.min(usage.available_bytes());
            self.available_bytes = Some(available_bytes);
        }
        for bytes in [
            &mut self.deliverable_bytes,
            &mut self.unclaimed_bytes,
            &mut self.exclusive_bytes,
        ] {
            *bytes = available_bytes.min(*bytes + unwritten_bytes);
        }
    }

    /// Whether `required_bytes` exceed what a wait can yield. Only a reservation can be too large to wait for
    /// the cleaner. Concurrent ones on several shards count each other.
    pub fn is_exceeded(&self, required_bytes: u64, is_reservation: bool) -> bool {
        self.available_bytes.is_some_and(|available_bytes| {
            required_bytes > available_bytes
                || is_reservation
                    && required_bytes > self.segment_bytes
                    && (self.has_unknown_shard
                        || required_bytes + self.remote_waiting_bytes > self.deliverable_bytes)
        })
    }

    /// Whether `required_bytes` may be granted beside this shard's `outstanding_bytes`.
    pub fn can_grant(
        &self,
        required_bytes: u64,
        is_reservation: bool,
        outstanding_bytes: u64,
        wait_duration: Duration,
    ) -> bool {
        let is_large_reservation = is_reservation && required_bytes > self.segment_bytes;
        let (backed_bytes, rival_bytes) = match is_large_reservation {
            true => (required_bytes, self.remote_waiting_bytes),
            false => (required_bytes.min(self.segment_bytes), 0),
        };
        // What the other shards reserved before they learned of this request must be in their reports.
        let is_announced = required_bytes <= self.published_waiting_bytes
            && (!is_reservation || wait_duration >= ANNOUNCEMENT_DELAY);
        let limit_bytes = match is_announced {
            true => (self.unclaimed_bytes.saturating_sub(rival_bytes)).max(self.exclusive_bytes),
            false => self.exclusive_bytes,
        };
        required_bytes == 0
            || !self.is_exceeded(required_bytes, is_reservation)
                && outstanding_bytes + backed_bytes <= limit_bytes
    }

    /// Returns what no write on any shard has or waits for, given the `claimed_bytes` of this one. Returns
    /// `None` if the claims exceed the space.
    pub fn find_spare_bytes(&self, claimed_bytes: u64) -> Option<u64> {
        let spare_bytes =
            (self.unclaimed_bytes).checked_sub(self.remote_waiting_bytes + claimed_bytes)?;
        (!self.is_contended)
            .then(|| spare_bytes.min(self.exclusive_bytes.saturating_sub(claimed_bytes)))
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use shinglefs_protocol::cluster::ShardInfo;

    use super::*;

    const CAPACITY_BYTES: u64 = 64 << 30;

    /// In its turn, a shard publishes its report, and then grants all that the new summary allows at once.
    #[test]
    fn concurrent_reservations_stay_within_available_bytes() {
        for seed in 0..200 {
            let mut generator = ChaCha8Rng::seed_from_u64(seed);
            let mut map = ClusterMap::default();
            map.parameters.zone_size_bytes = 1 << 20;
            map.shards = vec![ShardInfo { voters: Vec::new() }; generator.random_range(2..=16)];
            let mut reports = Vec::from_iter(map.list_shards().map(|shard| ShardReport {
                shard,
                ..ShardReport::default()
            }));
            let mut usage = ClusterUsage {
                capacity_bytes: CAPACITY_BYTES,
                writable_segment_count: CAPACITY_BYTES >> 20,
                shards: reports.clone(),
                ..ClusterUsage::default()
            };
            let length_bytes = generator.random_range(16 << 20..256 << 20);
            for _ in 0..40 {
                reports.shuffle(&mut generator);
                for report in &mut reports {
                    usage.shards[usize::from(report.shard.0)] = report.clone();
                    while SpaceShare::from_usage(&usage, &map, report).can_grant(
                        length_bytes,
                        true,
                        0,
                        Duration::ZERO,
                    ) {
                        report.fallocated_bytes += length_bytes;
                    }
                }
            }
            let reserved_bytes: u64 = reports.iter().map(|report| report.fallocated_bytes).sum();
            assert!(
                (CAPACITY_BYTES / 2..=CAPACITY_BYTES).contains(&reserved_bytes),
                "seed {seed}: {reserved_bytes} of {CAPACITY_BYTES} bytes are reserved"
            );
        }
    }
}
