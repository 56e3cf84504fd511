//! Slows the writers that never pause while the cleaner is behind, so that a burst finds space.

use std::time::Duration;

use shinglefs_placement::Placer;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::grant::GrantStripe;

/// A paced writer keeps at least this share of the rate of one drive.
const MIN_DRIVE_SHARE: f64 = 0.5;
/// Bounds what pacing adds to a flush.
const MAX_STRIPE_DELAY: Duration = Duration::from_secs(1);

/// A burst of n segments leaves the last n writable ones to others, up to the lower watermark. The
/// delay of its requests rises with the share of them that is missing.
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
    let missing_fraction = 1.0 - usage.writable_segment_count as f64 / kept_count as f64;
    let seconds =
        request.burst.unsent_bytes as f64 * usage.median_seconds_per_byte / MIN_DRIVE_SHARE;
    Duration::from_secs_f64(missing_fraction * seconds.min(MAX_STRIPE_DELAY.as_secs_f64()))
}
