//! Slows the writers that never pause while the cleaner is behind, so that a burst finds space.

use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_protocol::SessionId;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::grant::GrantStripe;
use tokio::time::Instant;

use crate::placement::Placer;

/// Longer than any gap between the stripes of a writer that has a backlog.
const PAUSE_DURATION: Duration = Duration::from_millis(500);
/// A mount waits for four stripes at once, so this delay leaves it about the rate of one drive.
const FULL_STRIPE_DELAY: Duration = Duration::from_secs(1);

/// What a session has written since its last pause.
struct BusyPeriod {
    granted_bytes: u64,
    end_time: Instant,
}

#[derive(Default)]
pub(crate) struct Pacer {
    periods: BTreeMap<SessionId, BusyPeriod>,
}

impl Pacer {
    pub fn record_activity(&mut self, session: SessionId, granted_bytes: u64, now: Instant) {
        let period = self.periods.entry(session).or_insert(BusyPeriod {
            granted_bytes: 0,
            end_time: now,
        });
        period.granted_bytes += granted_bytes;
        period.end_time = now + PAUSE_DURATION;
    }

    pub fn expire_sessions(&mut self, now: Instant) {
        self.periods.retain(|_, period| now < period.end_time);
    }

    /// A session that has written n segments without a pause leaves the last n writable segments to
    /// others, up to half of the cleaner's target. Below that, its requests are delayed.
    pub fn get_delay(&self, request: &GrantStripe, placer: &Placer) -> Duration {
        let (usage, parameters) = (&placer.usage, placer.map.parameters);
        if usage.writable_segment_count >= usage.target_writable_segment_count / 2
            || request.stream.allocation_class() != AllocationClass::Foreground
        {
            return Duration::ZERO;
        }
        let segment_bytes = parameters.max_segment_payload_bytes();
        let period = self.periods.get(&request.session);
        let written_count = period.map_or(0, |period| period.granted_bytes / segment_bytes);
        if usage.writable_segment_count >= written_count
            || usage.sum_shards(|shard| shard.maintenance.reclaimable_zone_count) == 0
        {
            return Duration::ZERO;
        }
        let fraction = request.length_bytes as f64 / parameters.max_stripe_payload_bytes() as f64;
        FULL_STRIPE_DELAY.mul_f64(fraction.min(1.0))
    }
}
