//! Which segments to clean, where their data goes, and how many tasks run.
//!
//! `journal/cleaning-policy.md` derives the score and measures the constants.

use shinglefs_protocol::segment::{Lifetime, OLDEST_GENERATION, Stream};

use super::layout::PADDING_DIVISOR;

/// Three further generations halve the copies under skewed churn, but keep three more segments of each
/// shard open. With fewer free segments per shard, writers need those tails while two nodes are slow.
const MIN_GENERATIONAL_FREE_SEGMENT_COUNT: u64 = 48;
/// A copy reads from ten drives while it writes to ten.
const DRIVES_PER_TASK: usize = 20;
/// Urgent victims double the cleaning tasks, and as many conversions run beside them.
const PEAK_TASK_FACTOR: usize = 4;
/// A shard cleans a victim only if it scores at least this fraction of the cluster's best.
pub const MIN_SCORE_RATIO: f64 = 0.7;
/// Above any result of [`score_victim`].
pub const MIN_URGENT_SCORE: f64 = 1e28;
/// An urgent victim with at most this utilization reserves little space, and its copy is short.
const MAX_SHORT_COPY_UTILIZATION: f64 = 0.25;

/// Returns the fraction of a victim's zones that a copy of its live bytes would occupy.
///
/// The unwritten tail, and the surplus parity of a narrow segment, thus count as garbage.
pub fn compute_utilization(
    live_bytes: u64,
    column_count: usize,
    destination_column_count: usize,
    column_payload_bytes: u64,
) -> f64 {
    let data_column_count = destination_column_count - shinglefs_protocol::PARITY_COLUMN_COUNT;
    // One division, so that a copy without yield gives exactly 1.
    live_bytes as f64 * destination_column_count as f64
        / ((data_column_count * column_count) as u64 * column_payload_bytes) as f64
}

/// Returns the highest utilization at which a copy still frees a row after its own padding.
pub fn compute_max_utilization(column_block_count: u32) -> f64 {
    let min_yield = 1.0 / f64::from(column_block_count) + 1.0 / PADDING_DIVISOR as f64;
    1.0 - min_yield.clamp(1.0 / 64.0, 0.5)
}

/// Converts an age on one shard's write clock to bytes written to the whole cluster, so that the
/// scores of busy and idle shards are comparable.
pub fn scale_age(age_bytes: u64, shard_written_bytes: u64, cluster_written_bytes: u64) -> f64 {
    let shard_share = (shard_written_bytes + 1) as f64 / (cluster_written_bytes + 1) as f64;
    (age_bytes + 1) as f64 / shard_share.min(1.0)
}

/// Returns the space-time that a segment's garbage has occupied per byte that must be copied.
///
/// It assumes exponential decay from full to `utilization` over `age`. Higher is a better victim.
pub fn score_victim(utilization: f64, age: f64) -> f64 {
    let utilization = utilization.clamp(1e-6, 1.0 - 1e-6);
    let mean_utilization = (utilization - 1.0) / utilization.ln();
    age * (mean_utilization - utilization) / utilization
}

/// Returns the space that a victim frees per byte to copy, scaled to at least [`MIN_URGENT_SCORE`].
pub fn score_urgent_victim(utilization: f64) -> f64 {
    MIN_URGENT_SCORE * (100.0 * (1.0 - utilization) / utilization.max(1e-6)).max(1.0)
}

/// Returns the survivor generation that receives the live data of a victim of `stream`.
///
/// `free_segment_count` is the capacity beyond the live data, per shard.
pub fn select_generation(stream: Stream, free_segment_count: u64) -> u8 {
    match stream {
        // It will die soon. Among old data, its garbage would cost another copy of all that.
        Stream::Bulk(Lifetime::Short) => 0,
        _ if free_segment_count < MIN_GENERATIONAL_FREE_SEGMENT_COUNT => OLDEST_GENERATION,
        Stream::Survivor(generation) => generation.saturating_add(1).min(OLDEST_GENERATION),
        _ => 0,
    }
}

/// Returns the most copy tasks that the whole cluster runs at once.
///
/// Each holds a partly written destination, so the limit follows the capacity in segments. It
/// always allows as many as occupy all drives.
pub fn compute_max_task_count(
    capacity_segment_count: u64,
    drive_count: usize,
    worker_count: usize,
) -> usize {
    ((capacity_segment_count / 512) as usize)
        .max(drive_count / DRIVES_PER_TASK)
        .max(6)
        .min(2 * worker_count)
}

/// Returns the number of copies among which a worker divides its memory: its share of the cluster's peak.
///
/// A copy waits for the busiest of its drives, so one with a larger window is hardly faster.
pub fn compute_worker_copy_count(drive_count: usize, worker_count: usize) -> usize {
    (PEAK_TASK_FACTOR * drive_count / DRIVES_PER_TASK / worker_count.max(1)).max(shinglefs_protocol::lab::knob("MINC", 1.0) as usize)
}

/// Returns the most cleaning tasks that one shard may run, given the counts that the shards have reported.
///
/// All shards decide on the same reports, so each adds only its part of the unused tasks.
pub fn compute_shard_task_limit(
    max_task_count: usize,
    own_task_count: usize,
    other_task_count: usize,
    shard_count: usize,
) -> usize {
    let available_count = max_task_count.saturating_sub(other_task_count);
    let unused_count = available_count.saturating_sub(own_task_count);
    (available_count - unused_count + unused_count.div_ceil(shard_count)).max(1)
}

/// Returns one shard's share of the tasks that a deficit of writable segments calls for.
pub fn compute_task_count(
    deficit_segment_count: u64,
    max_task_count: usize,
    eligible_shard_count: usize,
) -> usize {
    (deficit_segment_count as usize)
        .min(max_task_count)
        .div_ceil(eligible_shard_count.max(1))
}

/// Returns the number of running tasks below which a victim with `score` starts, given the shard's `task_count`.
///
/// Short copies may double that count. They would otherwise wait for copies that take ten times as long.
pub fn compute_victim_task_limit(score: f64, task_count: usize) -> usize {
    task_count << (u32::from(score >= score_urgent_victim(shinglefs_protocol::lab::knob("CHEAPU", MAX_SHORT_COPY_UTILIZATION))) * shinglefs_protocol::lab::knob("CHEAP", 1.0) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn score_prefers_emptier_and_older_segments() {
        assert!(score_victim(0.3, 10.0) > score_victim(0.4, 10.0));
        assert!(score_victim(0.9, 1000.0) > score_victim(0.5, 10.0));
        for utilization in [0.0, 1.0, 1.5] {
            let score = score_victim(utilization, 1.0);
            assert!(score.is_finite() && score > 0.0, "{utilization}: {score}");
        }
    }

    #[test]
    fn utilization_counts_replicas_as_garbage() {
        assert_eq!(compute_utilization(8000, 10, 10, 1000), 1.0);
        assert_eq!(compute_utilization(1000, 3, 10, 1000), 1.25 / 3.0);
        assert!(compute_utilization(8000, 10, 8, 1000) > 1.0);
    }

    #[test]
    fn age_of_idle_shard_grows_with_cluster_writes() {
        assert!(scale_age(50, 100, 10_000) > 9.0 * scale_age(50, 100, 1000));
    }

    #[test]
    fn generation_saturates_at_oldest() {
        assert_eq!(select_generation(Stream::Staging, 48), 0);
        assert_eq!(select_generation(Stream::Survivor(0), 64), 1);
        assert_eq!(
            select_generation(Stream::Survivor(255), 64),
            OLDEST_GENERATION
        );
    }

    #[test]
    fn survivors_share_one_generation_in_little_free_space() {
        assert_eq!(select_generation(Stream::Staging, 47), OLDEST_GENERATION);
        assert_eq!(select_generation(Stream::Bulk(Lifetime::Short), 47), 0);
    }

    #[test]
    fn shards_that_decide_at_once_stay_within_the_task_limit() {
        let mut task_counts = [0; 16];
        for max_task_count in [96, 192, 96] {
            let total_count: usize = task_counts.iter().sum();
            task_counts = task_counts.map(|count| {
                compute_shard_task_limit(max_task_count, count, total_count - count, 16)
            });
            let total_count: usize = task_counts.iter().sum();
            assert!(total_count <= max_task_count, "{task_counts:?}");
        }
    }

    #[test]
    fn only_shard_with_victims_reaches_the_task_limit() {
        let task_count = (0..50).fold(0, |count, _| compute_shard_task_limit(92, count, 0, 16));
        assert_eq!(task_count, 92);
    }

    #[test]
    fn task_count_rises_with_deficit_up_to_limit() {
        let max_task_count = compute_max_task_count(768, 120, 20);
        let counts = [0, 1, 5, 500].map(|deficit| compute_task_count(deficit, max_task_count, 4));
        assert_eq!(counts, [0, 1, 2, 2]);
        assert_eq!(compute_max_task_count(11_592, 1840, 80), 92);
        assert_eq!(compute_max_task_count(12_000_000, 1840, 80), 160);
    }
}
