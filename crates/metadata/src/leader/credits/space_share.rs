//! Derives a shard's share of the free space from the map leader's summary, so that it takes no request.

use std::time::Duration;

use shinglefs_placement::{SpaceBacking, can_free_zones};
use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, DriveHealth, NodeMode, ShardReport};
use shinglefs_protocol::segment::{Segment, Stream};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, ShardId};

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
    /// The part of that on the shards with a lower id. Of two large reservations that exclude each other,
    /// that of the lower shard is granted. Tickets do not decide that, because a shard has only one.
    pub preceding_waiting_bytes: u64,
    /// The part of that which `unclaimed_bytes` does not exclude.
    pub overtaking_bytes: u64,
    /// See [`ShardReport::credit_ticket`].
    pub next_ticket: u64,
    /// The bytes of the writes that wait on this shard, as far as the others know of them.
    pub published_waiting_bytes: u64,
    /// Whether a write on another shard waits, and this shard has no segment to itself. Unused credit must
    /// then return, because any amount of it claims a whole segment.
    pub is_contended: bool,
    /// Whether any shard has a reservation, or another has outstanding credit.
    pub has_promises: bool,
    /// Half of what the writable segments hold beyond all promises, also if no byte is available. The other
    /// half is for padding and for the other shards.
    pub surplus_bytes: u64,
    /// Whether a shard has not reported since the cluster started, so that its live bytes count as available.
    pub has_unknown_shard: bool,
    /// The file bytes of one segment.
    pub segment_bytes: u64,
}

/// Whether the map leader has substituted `report` for a shard that has not reported since the cluster started.
fn is_placeholder(usage: &ClusterUsage, report: &ShardReport) -> bool {
    let placeholder = ShardReport {
        shard: report.shard,
        fallocated_bytes: report.fallocated_bytes,
        ..ShardReport::default()
    };
    usage.is_space_returning && *report == placeholder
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
        let has_unknown_shard = (usage.shards.iter())
            .any(|report| report.shard != current.shard && is_placeholder(usage, report));
        let SpaceBacking {
            trusted_bytes,
            segment_count: writable_count,
            segment_bytes,
        } = SpaceBacking::from_usage(usage, map);
        let trusted_bytes = trusted_bytes * u64::from(!has_unknown_shard);
        let shard_count = map.shards.len().max(1) as u64;
        let available_bytes = usage.get_reported_available_bytes();
        // `available_bytes` then include live bytes, so only the writable segments back the reservations.
        let fallocated_bytes =
            usage.sum_shards(|report| report.fallocated_bytes) * u64::from(has_unknown_shard);
        let deliverable_bytes = available_bytes
            .min((trusted_bytes + writable_count * segment_bytes).saturating_sub(fallocated_bytes));
        // Shards cannot share a segment. Of those that only wait, the one with the oldest request goes first.
        let get_rank = |shard, report: Option<&ShardReport>| {
            (
                report
                    .and_then(|report| report.credit_ticket)
                    .unwrap_or(u64::MAX),
                shard,
            )
        };
        let is_waiting = published.is_some_and(|report| report.awaited_credit_bytes > 0);
        let (mut rival_count, mut claimed_bytes) = (0, 0);
        let (mut preceding_waiting_bytes, mut overtaking_bytes) = (0, 0);
        for (shard, report) in (0..).map(ShardId).zip(&usage.shards) {
            let is_earlier = get_rank(shard, Some(report)) < get_rank(current.shard, published);
            if shard != current.shard {
                let has_claim = report.outstanding_credit_bytes > 0
                    || is_earlier && report.awaited_credit_bytes > 0;
                rival_count += u64::from(has_claim);
                let is_claimed = is_earlier || !is_waiting;
                claimed_bytes += report.outstanding_credit_bytes
                    + report.awaited_credit_bytes * u64::from(is_claimed);
                if shard < current.shard {
                    preceding_waiting_bytes += report.awaited_credit_bytes;
                    overtaking_bytes += report.awaited_credit_bytes * u64::from(!is_claimed);
                }
            }
        }
        let unclaimed_count = writable_count.saturating_sub(rival_count);
        let unclaimed_bytes = deliverable_bytes
            .saturating_sub(claimed_bytes)
            .min(trusted_bytes + unclaimed_count * segment_bytes);
        let exclusive_bytes = unclaimed_bytes
            .min(deliverable_bytes / shard_count)
            .min(trusted_bytes / shard_count + writable_count / shard_count * segment_bytes);
        let withheld_bytes = (current.fallocated_bytes)
            .min(exclusive_bytes - exclusive_bytes / RESERVING_SHARE_DIVISOR)
            * u64::from(shard_count > 1);
        let tickets = usage
            .shards
            .iter()
            .filter_map(|report| report.credit_ticket);
        let promised_bytes = current.fallocated_bytes + sum_others(ShardReport::get_promised_bytes);
        let remote_waiting_bytes = sum_others(|report| report.awaited_credit_bytes);
        Self {
            available_bytes: (usage.capacity_bytes > 0)
                .then(|| available_bytes.saturating_sub(growth_bytes)),
            deliverable_bytes: deliverable_bytes.saturating_sub(growth_bytes),
            unclaimed_bytes: unclaimed_bytes.saturating_sub(growth_bytes),
            exclusive_bytes: exclusive_bytes.saturating_sub(growth_bytes + withheld_bytes),
            remote_waiting_bytes,
            preceding_waiting_bytes,
            overtaking_bytes,
            next_ticket: tickets.max().map_or(0, |ticket| ticket + 1),
            is_contended: remote_waiting_bytes > 0 && exclusive_bytes < segment_bytes,
            published_waiting_bytes: published.map_or(0, |report| report.awaited_credit_bytes),
            has_promises: promised_bytes > 0,
            surplus_bytes: (writable_count * segment_bytes).saturating_sub(promised_bytes) / 2,
            has_unknown_shard,
            segment_bytes,
        }
    }

    /// Adds the unwritten rest of the shard's open segments, which no other shard can use. That includes the
    /// tails into which the cleaner has turned the last garbage, although `usage` is then exhausted.
    pub fn add_open_segments<'a>(
        &mut self,
        segments: impl Iterator<Item = &'a Segment>,
        shard: ShardId,
        usage: &ClusterUsage,
        map: &ClusterMap,
    ) {
        let mut available_bytes = self.available_bytes.unwrap_or(0);
        if self.deliverable_bytes >= available_bytes.min(self.segment_bytes) && !usage.is_exhausted
        {
            return;
        }
        // The padding of a stripe takes up to one row, for which no credit is charged.
        let block_count = map.parameters.column_block_count() - 1;
        let is_cleaner_idle = usage.writable_segment_count == 0
            && usage
                .shards
                .get(usize::from(shard.0))
                .is_some_and(|report| {
                    !can_free_zones(report) && report.maintenance.cleaning_task_count == 0
                });
        let is_writable = |drive| {
            map.get_drive_health(drive) == DriveHealth::Healthy
                && (map.find_drive_node(drive))
                    .is_some_and(|(_, node)| node.mode == NodeMode::Active)
        };
        let unwritten_bytes: u64 = segments
            .filter(|segment| segment.layout.list_drives().all(is_writable))
            .filter(|segment| match segment.stream {
                Stream::Bulk(_) | Stream::Packed(_) => true,
                // A cleaner that still has work fills this tail itself. Until a copy has committed, its
                // destination may be the cleaner's reserve (I13).
                Stream::Survivor(_) => {
                    (usage.is_exhausted || is_cleaner_idle) && segment.committed_block_count > 0
                }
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
    /// the cleaner. It also counts the requests that wait on lower shards.
    pub fn is_exceeded(&self, required_bytes: u64, is_reservation: bool) -> bool {
        self.available_bytes.is_some_and(|available_bytes| {
            required_bytes > available_bytes
                || is_reservation
                    && required_bytes > self.segment_bytes
                    && (self.has_unknown_shard
                        || required_bytes + self.preceding_waiting_bytes > self.deliverable_bytes)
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
            true => (required_bytes, self.overtaking_bytes),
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

    fn create_cluster(shard_count: usize) -> (ClusterMap, ClusterUsage) {
        let mut map = ClusterMap::default();
        map.parameters.zone_size_bytes = 1 << 20;
        map.shards = vec![ShardInfo { voters: Vec::new() }; shard_count];
        let usage = ClusterUsage {
            capacity_bytes: CAPACITY_BYTES,
            writable_segment_count: CAPACITY_BYTES >> 20,
            shards: Vec::from_iter(map.list_shards().map(|shard| ShardReport {
                shard,
                ..ShardReport::default()
            })),
            ..ClusterUsage::default()
        };
        (map, usage)
    }

    /// Each shard has announced a reservation, and any two exceed the space. The refused ones stop waiting.
    #[test]
    fn exactly_one_of_exclusive_reservations_is_granted_for_any_tickets() {
        const LENGTH_BYTES: u64 = CAPACITY_BYTES / 10 * 6;
        for seed in 0..200 {
            let mut generator = ChaCha8Rng::seed_from_u64(seed);
            let (map, mut usage) = create_cluster(generator.random_range(2..=16));
            for report in &mut usage.shards {
                report.awaited_credit_bytes = LENGTH_BYTES;
                report.credit_ticket = Some(generator.random_range(0..4));
            }
            let mut granted_count = 0;
            for _ in 0..2 {
                let summary = usage.clone();
                granted_count = 0;
                for report in
                    (usage.shards.iter_mut()).filter(|report| report.awaited_credit_bytes > 0)
                {
                    let share = SpaceShare::from_usage(&summary, &map, report);
                    granted_count +=
                        u32::from(share.can_grant(LENGTH_BYTES, true, 0, ANNOUNCEMENT_DELAY));
                    if share.is_exceeded(LENGTH_BYTES, true) {
                        (report.awaited_credit_bytes, report.credit_ticket) = (0, None);
                    }
                }
                assert!(granted_count <= 1, "seed {seed}");
            }
            assert_eq!(granted_count, 1, "seed {seed}");
        }
    }

    /// In its turn, a shard publishes its report, and then grants all that the new summary allows at once.
    #[test]
    fn concurrent_reservations_stay_within_available_bytes() {
        for seed in 0..200 {
            let mut generator = ChaCha8Rng::seed_from_u64(seed);
            let (map, mut usage) = create_cluster(generator.random_range(2..=16));
            let mut reports = usage.shards.clone();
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
