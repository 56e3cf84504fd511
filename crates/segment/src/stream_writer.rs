//! The leased segments of one stream on one shard: acquisition, selection and release.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::segment::{AcquireSegment, ReleaseSegment, Stream};
use shinglefs_protocol::{Error, FileError, PARITY_COLUMN_COUNT, Result, SegmentId, ShardId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::open_segment::{OpenSegment, StripeGuard};
use crate::writer::WriterContext;

/// Stripes that may be pending on one segment. Further ones wait for the first segment with space.
const MAX_BACKLOG: usize = 4;
/// The pause after a refused acquisition grows by this much with each consecutive refusal, because
/// every refusal costs the shard a log entry.
const ACQUIRE_RETRY_STEP: Duration = Duration::from_millis(25);
const MAX_ACQUIRE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A stream other than bulk that fills its segments faster than this may be paced to this rate.
const FAIR_SEGMENT_TIME: Duration = Duration::from_secs(10);
/// A stripe that has waited this long for a segment logs the reason.
const MIN_LOGGED_WAIT: Duration = Duration::from_secs(3);

pub(crate) struct StreamWriter {
    context: Arc<WriterContext>,
    shard: ShardId,
    stream: Stream,
    state: Mutex<State>,
    /// Serves reservations in arrival order.
    queue: tokio::sync::Mutex<()>,
    /// The calls of [`Self::reserve_stripe`] in progress.
    reservation_count: AtomicUsize,
    changed: Arc<Notify>,
}

#[derive(Default)]
struct State {
    segments: Vec<Arc<OpenSegment>>,
    acquisition_count: usize,
    /// When the latest acquisition that ended with `NoSpace` was refused.
    no_space_time: Option<Instant>,
    /// Refused acquisitions since the last successful one.
    refusal_count: u32,
    /// When the oldest reservation began, while no segment takes its stripe.
    wait_start_time: Option<Instant>,
    /// The `wait_start_time` of the latest wait that was logged.
    logged_wait_start_time: Option<Instant>,
    /// When the stripes so far would have been written at one segment per [`FAIR_SEGMENT_TIME`].
    fair_finish_time: Option<Instant>,
}

impl State {
    fn record_stripe(&mut self, cell_block_count: u32, column_block_count: u32) {
        let now = Instant::now();
        let finish_time = self.fair_finish_time.map_or(now, |time| time.max(now))
            + FAIR_SEGMENT_TIME * cell_block_count / column_block_count;
        self.fair_finish_time = Some(finish_time.min(now + FAIR_SEGMENT_TIME));
    }

    /// Returns the duration of a wait of at least [`MIN_LOGGED_WAIT`], once for each wait.
    fn take_unlogged_wait(&mut self) -> Option<Duration> {
        let start_time = (self.wait_start_time).filter(|time| time.elapsed() >= MIN_LOGGED_WAIT)?;
        (self.logged_wait_start_time.replace(start_time) != Some(start_time))
            .then(|| start_time.elapsed())
    }

    /// See [`AcquireSegment::wait_duration`].
    fn get_wait_duration(&self) -> Duration {
        self.wait_start_time.map_or(Duration::ZERO, |start_time| {
            (self.fair_finish_time)
                .map_or(start_time, |time| time.max(start_time))
                .elapsed()
        })
    }
}

impl StreamWriter {
    pub(crate) fn new(context: Arc<WriterContext>, shard: ShardId, stream: Stream) -> Self {
        Self {
            context,
            shard,
            stream,
            state: Mutex::default(),
            queue: tokio::sync::Mutex::new(()),
            reservation_count: AtomicUsize::new(0),
            changed: Arc::default(),
        }
    }

    /// Reserves a stripe for up to `length_bytes` on the segment with the smallest backlog.
    pub(crate) async fn reserve_stripe(
        self: &Arc<Self>,
        length_bytes: usize,
    ) -> Result<StripeGuard> {
        let start_time = Instant::now();
        self.reservation_count.fetch_add(1, Relaxed);
        let _count = scopeguard::guard((), |()| _ = self.reservation_count.fetch_sub(1, Relaxed));
        self.changed.notify_waiters();
        let _turn = self.queue.lock().await;
        loop {
            let changed = self.changed.notified();
            if let Some(result) = self.try_reserve_stripe(length_bytes, start_time) {
                return result;
            }
            changed.await;
        }
    }

    fn try_reserve_stripe(
        self: &Arc<Self>,
        length_bytes: usize,
        start_time: Instant,
    ) -> Option<Result<StripeGuard>> {
        let mut state = self.state.lock();
        let backlogs: Vec<_> = state
            .segments
            .iter()
            .filter_map(|segment| Some((segment.get_backlog()?, segment)))
            .collect();
        let writable_count = backlogs.len();
        // The cleaner fills its reserved segments in order, so that only the last one has a tail.
        let is_ordered = matches!(self.stream, Stream::Survivor(_));
        let best = backlogs
            .into_iter()
            .min_by_key(|(backlog, _)| if is_ordered { 0 } else { *backlog })
            .map(|(backlog, segment)| (backlog, segment.clone()));
        state.wait_start_time = best.is_none().then_some(start_time);
        if best.is_none() && state.no_space_time.is_some_and(|time| time > start_time) {
            return Some(Err(FileError::NoSpace.into()));
        }
        let max_segment_count = match self.stream {
            Stream::Bulk(_) => self.context.config.bulk_segment_count,
            _ => 1,
        };
        // One segment serves a writer that it keeps up with; a backlog calls for all of them.
        let backlog = best.as_ref().map_or(0, |(backlog, _)| *backlog);
        let needed_count = match backlog + self.reservation_count.load(Relaxed) {
            0..=2 => 1,
            _ => max_segment_count,
        };
        while writable_count + state.acquisition_count < needed_count {
            state.acquisition_count += 1;
            self.context.spawn(self.clone().lease_segment());
        }
        let (_, segment) = best.filter(|(backlog, _)| *backlog < MAX_BACKLOG)?;
        let stripe =
            segment.reserve_stripe(length_bytes, self.context.parameters.max_cell_block_count());
        let Some(stripe) = stripe else {
            // The segment stopped being writable after the selection, so select again.
            self.changed.notify_waiters();
            return None;
        };
        if !matches!(self.stream, Stream::Bulk(_)) {
            let column_block_count = self.context.parameters.column_block_count();
            state.record_stripe(stripe.address.cell_block_count, column_block_count);
        }
        Some(Ok(stripe))
    }

    /// See [`crate::SegmentWriter::reserve_space`].
    pub(crate) async fn reserve_space(self: &Arc<Self>, length_bytes: usize) -> Result<usize> {
        loop {
            let changed = self.changed.notified();
            if let Some(result) = self.try_reserve_space(length_bytes) {
                return result;
            }
            changed.await;
        }
    }

    fn try_reserve_space(self: &Arc<Self>, length_bytes: usize) -> Option<Result<usize>> {
        let mut state = self.state.lock();
        let free_bytes: usize = state
            .segments
            .iter()
            .map(|segment| segment.get_free_bytes())
            .sum();
        if free_bytes >= length_bytes {
            let next = state
                .segments
                .iter()
                .find(|segment| segment.get_free_bytes() > 0);
            return next.map(|segment| Ok(segment.layout.data_column_count().into()));
        }
        if state.acquisition_count > 0 {
            return None;
        }
        // Writers that each wait with a part of their space would block each other.
        if free_bytes > 0 && state.refusal_count > 0 {
            // In this shard's pool, an empty segment would withhold its zones from the others.
            let empty_segments = state.segments.iter().filter(|segment| segment.is_empty());
            empty_segments.for_each(|segment| segment.mark_failed());
            let reason = format!("only {free_bytes} of length_bytes={length_bytes} are available");
            return Some(Err(Error::NoWritableSegment { reason }));
        }
        state.acquisition_count += 1;
        self.context.spawn(self.clone().lease_segment());
        None
    }

    pub(crate) fn discard_leases(&self, lost_segments: &[SegmentId]) {
        let state = self.state.lock();
        let is_lost = |segment: &&Arc<OpenSegment>| lost_segments.contains(&segment.layout.id);
        state
            .segments
            .iter()
            .filter(is_lost)
            .for_each(|segment| segment.mark_failed());
    }

    /// Releases every segment as soon as it is unused, and waits for that.
    pub(crate) async fn release_segments(&self) {
        loop {
            let changed = self.changed.notified();
            {
                // A waiting write goes first, or it would lose each segment that it acquires.
                let _turn = self.queue.lock().await;
                let state = self.state.lock();
                if state.segments.is_empty() && state.acquisition_count == 0 {
                    return;
                }
                state.segments.iter().for_each(|segment| segment.close());
            }
            changed.await;
        }
    }

    /// Acquires one segment, holds it while it is in use, and releases it.
    async fn lease_segment(self: Arc<Self>) {
        let _permit = self
            .context
            .segment_permits
            .acquire()
            .await
            .expect("the semaphore is never closed");
        let result = self.acquire_segment().await;
        let is_no_space = matches!(result, Err(Error::File(FileError::NoSpace)));
        if let Err(error) = &result {
            tracing::debug!(shard = %self.shard, stream = ?self.stream, %error, "cannot acquire a segment");
            if let Some(wait_duration) = self.state.lock().take_unlogged_wait() {
                tracing::warn!(shard = %self.shard, stream = ?self.stream, ?wait_duration, %error, "a write is waiting for a segment");
            }
            let refusal_count = self.state.lock().refusal_count;
            let interval = MAX_ACQUIRE_RETRY_INTERVAL.min(ACQUIRE_RETRY_STEP * (refusal_count + 1));
            sleep(
                self.context
                    .sessions
                    .cluster()
                    .environment()
                    .add_jitter(interval),
            )
            .await;
        }
        {
            let mut state = self.state.lock();
            state.acquisition_count -= 1;
            state.refusal_count = result.as_ref().map_or(state.refusal_count + 1, |_| 0);
            state.no_space_time = is_no_space.then(Instant::now);
            state.segments.extend(result.iter().cloned());
        }
        self.changed.notify_waiters();
        let Ok(segment) = result else { return };

        let flushed_block_count = segment
            .wait_until_releasable(self.context.config.idle_timeout)
            .await;
        let request = ReleaseSegment {
            lease: segment.lease,
            flushed_block_count,
        };
        if let Err(error) = self
            .context
            .sessions
            .mutate_in(segment.session, request)
            .await
        {
            tracing::debug!(segment = %segment.layout.id, %error, "cannot release the segment");
        }
        self.state
            .lock()
            .segments
            .retain(|other| !Arc::ptr_eq(other, &segment));
        self.changed.notify_waiters();
    }

    async fn acquire_segment(&self) -> Result<Arc<OpenSegment>> {
        let WriterContext {
            sessions,
            drives,
            parameters,
            ..
        } = &*self.context;
        let mut avoided_nodes = drives.list_suspected_nodes();
        let lagging_drives: Vec<_> = self
            .state
            .lock()
            .segments
            .iter()
            .flat_map(|segment| segment.list_lagging_drives())
            .collect();
        // Many lagging nodes mean overload, which a narrower segment would make worse.
        for node in lagging_drives
            .into_iter()
            .filter_map(|drive| drives.find_node(drive))
        {
            if avoided_nodes.len() < PARITY_COLUMN_COUNT && !avoided_nodes.contains(&node) {
                avoided_nodes.push(node);
            }
        }
        let session = sessions.wait_for_session(self.shard).await;
        // A burst stays on its drives. Other writers move on, or their files would pile up there.
        let filled_segments = (self.state.lock().segments.iter())
            .filter(|segment| matches!(self.stream, Stream::Bulk(_)) && segment.is_filled())
            .map(|segment| segment.layout.id)
            .collect();
        let request = AcquireSegment {
            shard: self.shard,
            stream: self.stream,
            avoided_nodes,
            filled_segments,
            wait_duration: self.state.lock().get_wait_duration(),
        };
        let acquired = sessions.mutate_in(session, request).await?;
        tracing::trace!(stream = ?self.stream, ?acquired, "leased a segment");
        Ok(Arc::new(OpenSegment::new(
            acquired,
            session,
            parameters.column_block_count(),
            self.changed.clone(),
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_long_wait_is_logged_once() {
        let mut state = State::default();
        for _ in 0..2 {
            state.wait_start_time = Some(Instant::now());
            for expected_duration in [None, Some(MIN_LOGGED_WAIT), None] {
                assert_eq!(state.take_unlogged_wait(), expected_duration);
                sleep(MIN_LOGGED_WAIT).await;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn wait_counts_from_the_time_that_the_written_stripes_take_at_the_fair_rate() {
        for (stripe_count, expected_seconds) in [(0, 30), (5, 25), (10, 20), (500, 20)] {
            let mut state = State::default();
            (0..stripe_count).for_each(|_| state.record_stripe(3, 30));
            state.wait_start_time = Some(Instant::now());
            assert_eq!(state.get_wait_duration(), Duration::ZERO);
            sleep(Duration::from_secs(30)).await;
            assert_eq!(state.get_wait_duration().as_secs(), expected_seconds);
        }
    }
}
