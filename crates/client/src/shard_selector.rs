//! Chooses the shard of a new directory.
//!
//! Directories that are created in quick succession share a shard, so that the files of a tree
//! share stripes and commits and `mkdir` needs no cross-shard transaction. After a burst of
//! writes to one shard, up to `MAX_BURST_DIRECTORY_COUNT` directories that each follow a pause go
//! to that shard, so that the next checkpoints continue the same segments.

use std::time::Duration;

use shinglefs_protocol::ShardId;
use shinglefs_protocol::cluster::ClusterUsage;
use tokio::time::Instant;

const MAX_BATCH_DIRECTORY_COUNT: u32 = 256;
const MAX_BURST_DIRECTORY_COUNT: u32 = 32;
const BATCH_IDLE_TIMEOUT: Duration = Duration::from_millis(250);

struct Batch {
    shard: ShardId,
    directory_count: u32,
}

#[derive(Default)]
pub struct ShardSelector {
    batch: Option<Batch>,
    /// The shard of the latest burst, and the directories that have followed it.
    burst: Option<(ShardId, u32)>,
    previous_selection_time: Option<Instant>,
}

impl ShardSelector {
    pub fn record_burst(&mut self, shard: ShardId) {
        self.burst.take_if(|(previous, _)| *previous != shard);
        self.burst.get_or_insert((shard, 0));
    }

    /// Continues the current batch, follows a burst, or takes the smaller of two shards that
    /// `random_value` selects.
    pub fn select_shard(
        &mut self,
        shard_count: usize,
        usage: &ClusterUsage,
        random_value: u64,
    ) -> ShardId {
        let now = Instant::now();
        // Only a directory that follows a pause follows the burst. A whole tree could fill that shard.
        let previous_time = self.previous_selection_time.replace(now);
        let is_after_pause = previous_time.is_none_or(|time| now >= time + BATCH_IDLE_TIMEOUT);
        self.batch
            .take_if(|batch| is_after_pause || batch.directory_count >= MAX_BATCH_DIRECTORY_COUNT);
        if is_after_pause
            && let Some((shard, directory_count)) = &mut self.burst
            && *directory_count < MAX_BURST_DIRECTORY_COUNT
        {
            *directory_count += 1;
            return *shard;
        }
        let batch = self.batch.get_or_insert_with(|| {
            let [first, second] = [random_value, random_value >> 32]
                .map(|value| ShardId((value as u32 % shard_count.max(1) as u32) as u16));
            Batch {
                shard: std::cmp::min_by_key(first, second, |&shard| get_memory_bytes(usage, shard)),
                directory_count: 0,
            }
        });
        batch.directory_count += 1;
        batch.shard
    }

    /// Moves the batch from `full_shard`, which is at its memory cap, to the smallest other shard.
    pub fn replace_full_shard(
        &mut self,
        full_shard: ShardId,
        shard_count: usize,
        usage: &ClusterUsage,
    ) -> Option<ShardId> {
        let shard = (0..shard_count)
            .map(|index| ShardId(index as u16))
            .filter(|&shard| shard != full_shard)
            .min_by_key(|&shard| get_memory_bytes(usage, shard))?;
        if let Some(batch) = &mut self.batch {
            batch.shard = shard;
        }
        Some(shard)
    }
}

fn get_memory_bytes(usage: &ClusterUsage, shard: ShardId) -> u64 {
    let report = usage.shards.get(usize::from(shard.0));
    report.map_or(0, |report| report.memory_bytes)
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::cluster::ShardReport;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn batch_ends_at_count_limit_and_after_idle_timeout() {
        let usage = ClusterUsage::default();
        let mut selector = ShardSelector::default();
        assert_eq!(selector.select_shard(4, &usage, 1), ShardId(1));
        for _ in 1..MAX_BATCH_DIRECTORY_COUNT {
            assert_eq!(selector.select_shard(4, &usage, 2), ShardId(1));
        }
        assert_eq!(selector.select_shard(4, &usage, 2), ShardId(2));
        tokio::time::advance(BATCH_IDLE_TIMEOUT).await;
        assert_eq!(selector.select_shard(4, &usage, 3), ShardId(3));
    }

    #[tokio::test(start_paused = true)]
    async fn directories_follow_latest_burst_up_to_limit() {
        let usage = ClusterUsage::default();
        let mut selector = ShardSelector::default();
        for _ in 0..MAX_BURST_DIRECTORY_COUNT {
            selector.record_burst(ShardId(3));
            assert_eq!(selector.select_shard(4, &usage, 1), ShardId(3));
            assert_eq!(selector.select_shard(4, &usage, 2), ShardId(2));
            tokio::time::advance(BATCH_IDLE_TIMEOUT).await;
        }
        assert_eq!(selector.select_shard(4, &usage, 1), ShardId(1));
    }

    #[tokio::test(start_paused = true)]
    async fn full_shard_is_replaced_by_smallest_other_shard() {
        let create_report = |memory_bytes| ShardReport {
            memory_bytes,
            ..Default::default()
        };
        let usage = ClusterUsage {
            shards: [9, 5, 1].map(create_report).to_vec(),
            ..Default::default()
        };
        let mut selector = ShardSelector::default();
        assert_eq!(selector.select_shard(3, &usage, 1), ShardId(1));
        assert_eq!(
            selector.replace_full_shard(ShardId(1), 3, &usage),
            Some(ShardId(2))
        );
        assert_eq!(selector.select_shard(3, &usage, 1), ShardId(2));
    }
}
