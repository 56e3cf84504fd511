//! Records what the writes of one process wait for, so that a slow flush can name its cause.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use shinglefs_protocol::ShardId;
use shinglefs_protocol::activity::{Wait, WaitCause};
use tokio::time::Instant;

const MAX_ENDED_WAIT_COUNT: usize = 64;

#[derive(Clone, Default)]
pub struct WaitLog(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    last_sequence: u64,
    shards: BTreeMap<ShardId, ShardWaits>,
}

#[derive(Default)]
struct ShardWaits {
    /// The start time and cause, by sequence number.
    pending: BTreeMap<u64, (Instant, WaitCause)>,
    /// With their end times. Each is longer than all later ones.
    ended: VecDeque<(Instant, Wait)>,
}

impl ShardWaits {
    fn find_pending_wait(&self) -> Option<Wait> {
        let &(start_time, cause) = self.pending.values().next()?;
        let duration = start_time.elapsed();
        Some(Wait { duration, cause })
    }
}

/// The wait ends when this is dropped.
pub struct WaitGuard {
    log: WaitLog,
    shard: ShardId,
    sequence: u64,
}

impl WaitLog {
    pub fn begin_wait(&self, shard: ShardId, cause: WaitCause) -> WaitGuard {
        let mut state = self.0.lock();
        state.last_sequence += 1;
        let (log, sequence) = (self.clone(), state.last_sequence);
        let waits = state.shards.entry(shard).or_default();
        waits.pending.insert(sequence, (Instant::now(), cause));
        WaitGuard {
            log,
            shard,
            sequence,
        }
    }

    /// Returns the longest wait that has not ended.
    pub fn find_pending_wait(&self) -> Option<Wait> {
        (self.0.lock().shards.values())
            .filter_map(ShardWaits::find_pending_wait)
            .max()
    }

    /// Returns the longest wait of the writes to `shard`, counting only the time after `start_time`.
    pub fn find_longest_wait(&self, shard: ShardId, start_time: Instant) -> Option<Wait> {
        let state = self.0.lock();
        let waits = state.shards.get(&shard)?;
        let pending = waits.find_pending_wait().map(|wait| (Instant::now(), wait));
        let clip_wait = |&(end_time, wait): &(Instant, Wait)| {
            let duration = wait
                .duration
                .min(end_time.checked_duration_since(start_time)?);
            Some(Wait { duration, ..wait })
        };
        waits
            .ended
            .iter()
            .chain(&pending)
            .filter_map(clip_wait)
            .max()
    }
}

impl WaitGuard {
    pub fn set_cause(&self, cause: WaitCause) {
        let mut state = self.log.0.lock();
        let pending = &mut state.shards.entry(self.shard).or_default().pending;
        pending
            .entry(self.sequence)
            .and_modify(|wait| wait.1 = cause);
    }
}

impl Drop for WaitGuard {
    fn drop(&mut self) {
        let mut state = self.log.0.lock();
        let ShardWaits { pending, ended } = state.shards.entry(self.shard).or_default();
        let (start_time, cause) = pending.remove(&self.sequence).expect("the wait is pending");
        let duration = start_time.elapsed();
        ended.truncate(ended.partition_point(|(_, wait)| wait.duration > duration));
        if ended.len() == MAX_ENDED_WAIT_COUNT {
            ended.pop_front();
        }
        ended.push_back((Instant::now(), Wait { duration, cause }));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn longest_wait_counts_only_its_overlap_with_the_flush() {
        let (log, shard, second) = (WaitLog::default(), ShardId(1), Duration::from_secs(1));
        let early = log.begin_wait(shard, WaitCause::Shard(shard));
        advance(9 * second).await;
        let (start_time, late) = (
            Instant::now(),
            log.begin_wait(shard, WaitCause::Shard(shard)),
        );
        advance(second).await;
        drop(early);
        late.set_cause(WaitCause::Space);
        advance(second).await;
        let expected = Some(Wait {
            duration: 2 * second,
            cause: WaitCause::Space,
        });
        assert_eq!(log.find_pending_wait(), expected);
        drop(late);
        assert_eq!(log.find_pending_wait(), None);
        assert_eq!(log.find_longest_wait(shard, start_time), expected);
        assert_eq!(log.find_longest_wait(ShardId(2), start_time), None);
    }
}
