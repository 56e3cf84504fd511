//! Delays and merges the append requests that no commit waits for (`journal/cpu-and-latency.md`).
//!
//! Invariant: pacing changes only when a follower receives an entry or the commit index. Every
//! follower receives both at most `PACING_DELAY` later than it otherwise would.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{Stream, StreamExt};
use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::VOTER_COUNT;
use crate::types::{LogId, RaftTypes};

const PACING_DELAY: Duration = Duration::from_millis(4);
/// A follower is fast if its latest response took less than this.
const MAX_FAST_LATENCY: Duration = Duration::from_millis(2);
/// The followers that form a majority with the leader.
const QUORUM_FOLLOWER_COUNT: usize = VOTER_COUNT / 2;

type AppendRequest = AppendEntriesRequest<RaftTypes>;

/// The newest entry that a leader has sent to a fast follower, and to how many of them.
#[derive(Default)]
pub(crate) struct QuorumTracker(Mutex<(Option<LogId>, usize)>);

impl QuorumTracker {
    /// Returns whether a majority had already been sent `log_id`.
    fn record_send(&self, log_id: LogId, is_fast: bool) -> bool {
        let (newest, follower_count) = &mut *self.0.lock();
        let is_redundant = Some(log_id) <= *newest && *follower_count >= QUORUM_FOLLOWER_COUNT;
        if is_fast && Some(log_id) > *newest {
            (*newest, *follower_count) = (Some(log_id), 1);
        } else if is_fast && Some(log_id) == *newest {
            *follower_count += 1;
        }
        is_redundant
    }
}

/// Paces the requests to one follower.
pub(crate) struct Pacer {
    quorum: Arc<QuorumTracker>,
    is_fast: AtomicBool,
}

impl Pacer {
    pub fn new(quorum: Arc<QuorumTracker>) -> Self {
        Self {
            quorum,
            is_fast: AtomicBool::new(false),
        }
    }

    pub async fn measure_call<T, E>(
        &self,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let start_time = Instant::now();
        let result = call.await;
        let is_fast = result.is_ok() && start_time.elapsed() < MAX_FAST_LATENCY;
        self.is_fast.store(is_fast, Ordering::Relaxed);
        result
    }

    /// `requests` builds each request from all entries that are unsent when it is polled.
    ///
    /// After a request that the majority did not need, the next one is delayed. A request without
    /// entries is omitted if another follows soon, because that one carries the commit index too.
    pub fn pace_requests(
        &self,
        requests: impl Stream<Item = AppendRequest> + Unpin,
    ) -> impl Stream<Item = AppendRequest> {
        let initial_state = (requests.fuse(), true, false);
        futures::stream::unfold(
            initial_state,
            move |(mut requests, is_first, is_delayed)| async move {
                if is_delayed {
                    sleep(PACING_DELAY).await;
                }
                let mut request = requests.next().await?;
                let deadline = Instant::now() + PACING_DELAY;
                // The first request may be a probe, whose response the leader waits for.
                while !is_first
                    && !is_delayed
                    && request.entries.is_empty()
                    && let Ok(Some(next)) = timeout_at(deadline, requests.next()).await
                {
                    request = next;
                }
                let is_fast = self.is_fast.load(Ordering::Relaxed);
                let is_redundant = (request.entries.last())
                    .is_some_and(|entry| self.quorum.record_send(entry.log_id, is_fast));
                // A follower that is catching up is not slowed down.
                let is_current =
                    request.entries.last().map(|entry| entry.log_id) >= request.leader_commit;
                Some((request, (requests, false, is_redundant && is_current)))
            },
        )
    }
}
