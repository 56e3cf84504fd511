//! Slows the writers that never pause while the cleaner is behind, so that a burst finds space.

use std::time::Duration;

use shinglefs_placement::Placer;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::grant::GrantStripe;

/// The unit of delay is the time that a writer's unsent bytes take at this share of one drive's rate.
const DRIVE_SHARE: f64 = 0.5;
const MAX_UNIT_SECONDS: f64 = 1.0;
/// Bounds what pacing adds to a flush.
const MAX_STRIPE_DELAY: Duration = Duration::from_secs(10);

/// A burst of n segments leaves the last n writable ones to others, up to the lower watermark. The
/// delay of its requests rises with the square of the number that is missing, so that such writers
/// together reach the cleaner's rate while segments remain; see `journal/fair-sharing.md`.
pub(crate) fn compute_delay(request: &GrantStripe, placer: &Placer) -> Duration {
    let (usage, parameters) = (&placer.usage, placer.map.parameters);
    let kept_count = (request.burst.sent_bytes / parameters.max_segment_payload_bytes())
        .min(usage.target_writable_segment_count.div_ceil(2));
    if usage.writable_segment_count >= kept_count
        || request.stream.allocation_class() != AllocationClass::Foreground
        || usage.sum_shards(|shard| shard.maintenance.reclaimable_zone_count) == 0
            && usage.slow_drives.is_empty()
    {
        return Duration::ZERO;
    }
    let missing_count = (kept_count - usage.writable_segment_count) as f64;
    let unit_seconds =
        request.burst.unsent_bytes as f64 * usage.median_seconds_per_byte / DRIVE_SHARE;
    let seconds = unit_seconds.min(MAX_UNIT_SECONDS) * missing_count.powi(2) / kept_count as f64;
    Duration::from_secs_f64(seconds).min(MAX_STRIPE_DELAY)
}
