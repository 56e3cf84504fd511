//! Chooses the shard of a new inode. It does no I/O.
//!
//! A file stays on its directory's shard unless that is full, or the directory is large. Such a file,
//! and any directory, follows its previous sibling, or else its parent, while that shard is about as
//! large and as busy as the others. So the files of a tree share stripes and commits, and successive
//! checkpoints continue the same open segments.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shinglefs_protocol::cluster::ShardReport;
use shinglefs_protocol::{InodeId, ShardId};
use tokio::time::Instant;

/// An empty directory counts as this fraction of a full shard, so that directories that are created
/// together and filled later do not share a shard.
const EMPTY_DIRECTORY_DIVISOR: u64 = 1024;
/// A shard keeps its directories until it exceeds the mean size by this fraction and one empty directory.
const SIZE_TOLERANCE_DIVISOR: u64 = 16;
/// A tenth of a leader's throughput. A lower load delays no request, however uneven it is.
const MIN_BUSY_REQUESTS_PER_SECOND: u64 = 10_000;
/// A change reaches the other shards' copies of a report within this time.
const REPORT_DELAY: Duration = Duration::from_secs(1);
const MAX_PARENT_COUNT: usize = 65_536;

/// What the choice needs of a [`ShardReport`].
#[derive(Clone, Copy, Default)]
pub struct ShardLoad {
    size_bytes: u64,
    requests_per_second: u64,
    pub is_full: bool,
}

pub struct InodePlacer {
    empty_directory_bytes: u64,
    /// The shard that each parent's latest child went to, if it is another one.
    sibling_shards: FxHashMap<InodeId, ShardId>,
    /// The size of another shard after each directory that its report may lack, the oldest first.
    recent_directories: VecDeque<(Instant, ShardId, u64)>,
}

impl InodePlacer {
    pub fn new(memory_cap_bytes: u64) -> Self {
        Self {
            empty_directory_bytes: memory_cap_bytes / EMPTY_DIRECTORY_DIVISOR,
            sibling_shards: FxHashMap::default(),
            recent_directories: VecDeque::new(),
        }
    }

    pub fn compute_load(&self, report: &ShardReport) -> ShardLoad {
        let expected_bytes = report.empty_directory_count * self.empty_directory_bytes;
        ShardLoad {
            size_bytes: report.memory_bytes + expected_bytes,
            requests_per_second: report.requests_per_second,
            is_full: report.is_full,
        }
    }

    /// `loads` is indexed by shard. Returns the parent's shard if all are full.
    pub fn choose_shard(
        &mut self,
        parent: InodeId,
        is_directory: bool,
        mut loads: Vec<ShardLoad>,
        random_value: u64,
    ) -> ShardId {
        let now = Instant::now();
        while (self.recent_directories)
            .pop_front_if(|(time, ..)| now >= *time + REPORT_DELAY)
            .is_some()
        {}
        for &(_, shard, size_bytes) in &self.recent_directories {
            let load = &mut loads[usize::from(shard.0)];
            load.size_bytes = load.size_bytes.max(size_bytes);
        }
        let mut candidates = Vec::from_iter((0..).map(ShardId).zip(loads.iter().copied()));
        candidates.retain(|(_, load)| !load.is_full);
        if candidates.is_empty() {
            return parent.shard();
        }
        let mean_rate = compute_mean(&candidates, |load| load.requests_per_second);
        let max_rate = MIN_BUSY_REQUESTS_PER_SECOND.max(mean_rate * 3 / 2);
        candidates.retain(|(_, load)| load.requests_per_second <= max_rate);
        let mean_bytes = compute_mean(&candidates, |load| load.size_bytes);
        let directory_bytes = self.empty_directory_bytes * u64::from(is_directory);
        let max_bytes = mean_bytes + mean_bytes / SIZE_TOLERANCE_DIVISOR + directory_bytes;

        let mut shard = (self.sibling_shards.remove(&parent)).unwrap_or(parent.shard());
        if !(candidates.iter()).any(|(other, load)| *other == shard && load.size_bytes <= max_bytes)
        {
            // All leaders see the same sizes, and would all choose the smallest.
            candidates.retain(|(_, load)| load.size_bytes <= mean_bytes);
            shard = candidates[random_value as usize % candidates.len()].0;
        }
        if shard != parent.shard() {
            if self.sibling_shards.len() == MAX_PARENT_COUNT {
                self.sibling_shards.clear();
            }
            self.sibling_shards.insert(parent, shard);
            let size_bytes = loads[usize::from(shard.0)].size_bytes + self.empty_directory_bytes;
            (self.recent_directories).extend(is_directory.then_some((now, shard, size_bytes)));
        }
        shard
    }
}

fn compute_mean(shards: &[(ShardId, ShardLoad)], get_value: fn(&ShardLoad) -> u64) -> u64 {
    let sum: u64 = shards.iter().map(|(_, load)| get_value(load)).sum();
    sum / shards.len() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAP_BYTES: u64 = 1 << 30;

    fn create_loads<const N: usize>(sizes_mib: [u64; N]) -> Vec<ShardLoad> {
        let create_load = |size_mib| ShardLoad {
            size_bytes: size_mib << 20,
            ..ShardLoad::default()
        };
        sizes_mib.map(create_load).to_vec()
    }

    #[tokio::test(start_paused = true)]
    async fn directory_follows_its_sibling_until_that_shard_is_large_busy_or_full() {
        let changes: [fn(&mut ShardLoad); 3] = [
            |load| load.size_bytes = 500 << 20,
            |load| load.requests_per_second = 30_000,
            |load| load.is_full = true,
        ];
        for change in changes {
            let mut placer = InodePlacer::new(CAP_BYTES);
            let mut choose_shard = |loads| placer.choose_shard(InodeId::ROOT, true, loads, 0);
            assert_eq!(choose_shard(create_loads([104, 100, 100])), ShardId(0));
            assert_eq!(choose_shard(create_loads([200, 100, 100])), ShardId(1));
            let mut loads = create_loads([100, 102, 100]);
            assert_eq!(choose_shard(loads.clone()), ShardId(1));
            change(&mut loads[1]);
            assert_eq!(choose_shard(loads), ShardId(0));
        }
    }
}
