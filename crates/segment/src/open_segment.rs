//! One leased segment, and the append of a stripe to its columns.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shinglefs_erasure::encode_stripe;
use shinglefs_protocol::drive::{AppendBlocks, IoClass};
use shinglefs_protocol::segment::{AcquiredSegment, SegmentLayout, SegmentLease, StripeAddress};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, DriveId, PARITY_COLUMN_COUNT, Result, SessionId};
use tokio::sync::{Notify, SemaphorePermit, oneshot};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::drive_caller::DriveCaller;
use crate::writer::WriterContext;

/// The least time by which the last two columns trail the others before a stripe counts as late.
const MIN_LAG: Duration = Duration::from_millis(250);

pub(crate) struct OpenSegment {
    pub(crate) layout: SegmentLayout,
    pub(crate) lease: SegmentLease,
    pub(crate) session: SessionId,
    end_block: u32,
    state: Mutex<State>,
    failure: CancellationToken,
    /// Notified when the segment may have become releasable.
    released: Notify,
    /// The stream's notifier, for writers that wait for a segment with space.
    stream_changed: Arc<Notify>,
}

struct State {
    next_block: u32,
    /// Stripes that are reserved and not yet durable.
    pending_stripe_count: usize,
    /// Live [`StripeGuard`]s.
    guard_count: usize,
    /// The first block and a lagging drive of each late stripe.
    lagging_drives: BTreeSet<(u32, DriveId)>,
    idle_since: Instant,
    is_closed: bool,
}

/// A reserved stripe. The segment's lease is not released while this exists.
pub(crate) struct StripeGuard {
    pub(crate) segment: Arc<OpenSegment>,
    pub(crate) address: StripeAddress,
}

impl OpenSegment {
    pub(crate) fn new(
        acquired: AcquiredSegment,
        session: SessionId,
        end_block: u32,
        stream_changed: Arc<Notify>,
    ) -> Self {
        Self {
            lease: SegmentLease {
                segment: acquired.layout.id,
                epoch: acquired.epoch,
            },
            layout: acquired.layout,
            session,
            end_block,
            state: Mutex::new(State {
                next_block: acquired.committed_block_count,
                pending_stripe_count: 0,
                guard_count: 0,
                lagging_drives: BTreeSet::new(),
                idle_since: Instant::now(),
                is_closed: false,
            }),
            failure: CancellationToken::new(),
            released: Notify::new(),
            stream_changed,
        }
    }

    /// Returns the number of pending stripes, or `None` if the segment takes no stripe now.
    pub(crate) fn get_backlog(&self) -> Option<usize> {
        let state = self.state.lock();
        self.is_writable(&state)
            .then_some(state.pending_stripe_count)
    }

    /// Returns the payload that still fits, which is 0 if the segment takes no stripe now.
    pub(crate) fn get_free_bytes(&self) -> usize {
        let state = self.state.lock();
        let row_count = match self.is_writable(&state) {
            true => self.end_block - state.next_block,
            false => 0,
        };
        row_count as usize * self.get_row_bytes()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.state.lock().next_block == 0
    }

    pub(crate) fn is_filled(&self) -> bool {
        self.state.lock().next_block == self.end_block
    }

    fn get_row_bytes(&self) -> usize {
        usize::from(self.layout.data_column_count()) * BLOCK_PAYLOAD_BYTES
    }

    pub(crate) fn list_lagging_drives(&self) -> Vec<DriveId> {
        self.state
            .lock()
            .lagging_drives
            .iter()
            .map(|(_, drive)| *drive)
            .collect()
    }

    fn is_writable(&self, state: &State) -> bool {
        !state.is_closed
            && !self.failure.is_cancelled()
            && state.next_block < self.end_block
            && state.lagging_drives.is_empty()
    }

    /// Reserves a stripe for up to `length_bytes`. The caller must pass it to [`append_stripe`].
    pub(crate) fn reserve_stripe(
        self: &Arc<Self>,
        length_bytes: usize,
        max_cell_block_count: u32,
    ) -> Option<StripeGuard> {
        let mut state = self.state.lock();
        if !self.is_writable(&state) {
            return None;
        }
        let row_bytes = self.get_row_bytes();
        let limit = max_cell_block_count.min(self.end_block - state.next_block);
        let address = StripeAddress {
            segment: self.layout.id,
            first_block: state.next_block,
            cell_block_count: length_bytes.div_ceil(row_bytes).min(limit as usize) as u32,
        };
        state.next_block = address.end_block();
        state.pending_stripe_count += 1;
        state.guard_count += 1;
        Some(StripeGuard {
            segment: self.clone(),
            address,
        })
    }

    /// Aborts the pending appends and refuses further stripes. The segment will be sealed.
    pub(crate) fn mark_failed(&self) {
        self.failure.cancel();
        self.released.notify_one();
        self.stream_changed.notify_waiters();
    }

    /// Refuses further stripes, so that the segment is released as soon as it is unused.
    pub(crate) fn close(&self) {
        self.state.lock().is_closed = true;
        self.released.notify_one();
    }

    /// Waits until the segment is unused, and is closed, failed, full or idle for `idle_timeout`.
    /// Returns the number of blocks on every column, or `None` if an append failed.
    pub(crate) async fn wait_until_releasable(&self, idle_timeout: Duration) -> Option<u32> {
        loop {
            let deadline = {
                let mut state = self.state.lock();
                let deadline = state.idle_since + idle_timeout;
                if state.guard_count > 0 {
                    None
                } else if self.is_writable(&state) && Instant::now() < deadline {
                    Some(deadline)
                } else {
                    state.is_closed = true;
                    return (!self.failure.is_cancelled()).then_some(state.next_block);
                }
            };
            tokio::select! {
                biased;
                () = self.released.notified() => {}
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {}
            }
        }
    }
}

impl StripeGuard {
    pub(crate) fn capacity_bytes(&self) -> usize {
        self.address.cell_payload_bytes() as usize
            * usize::from(self.segment.layout.data_column_count())
    }
}

impl Drop for StripeGuard {
    fn drop(&mut self) {
        let mut state = self.segment.state.lock();
        state.guard_count -= 1;
        if state.guard_count == 0 {
            state.idle_since = Instant::now();
            self.segment.released.notify_one();
        }
    }
}

/// The last buffer of a cell. It closes a channel when the transport drops it.
struct TrackedCell {
    cell: Bytes,
    _sent: oneshot::Sender<()>,
}

impl AsRef<[u8]> for TrackedCell {
    fn as_ref(&self) -> &[u8] {
        &self.cell
    }
}

/// Holds `permit` until the cell has been sent, or the append has ended.
async fn append_cell(
    drives: &DriveCaller,
    request: AppendBlocks,
    mut payload: Vec<Bytes>,
    permit: SemaphorePermit<'_>,
) -> (DriveId, Result<Bytes>) {
    let (_sent, sent) = oneshot::channel();
    let cell = payload.pop().expect("a cell has a block");
    payload.push(Bytes::from_owner(TrackedCell { cell, _sent }));
    let release_permit = async move {
        let _ = sent.await;
        drop(permit);
        std::future::pending().await
    };
    let drive = request.location.drive;
    tokio::select! {
        biased;
        result = drives.call(drive, &request, payload) => (drive, result),
        never = release_permit => never,
    }
}

/// Maintenance does not hedge, because a second copy would use up the cleaner's reserve. Its late
/// append fails instead, and only if a slow drive delays it.
pub(crate) fn is_hedged(class: IoClass) -> bool {
    matches!(class, IoClass::Bulk | IoClass::Write)
}

/// Encodes `buffers` and appends the cells. Returns the stripe once every column is durable.
///
/// This must run to completion, because the segment's later stripes wait for its blocks.
/// It sends its elapsed time to `late` if only the last two columns are outstanding for too long.
pub(crate) async fn append_stripe(
    context: Arc<WriterContext>,
    stripe: StripeGuard,
    buffers: Vec<Bytes>,
    class: IoClass,
    late: oneshot::Sender<Duration>,
) -> Option<StripeGuard> {
    let StripeGuard { segment, address } = &stripe;
    let layout = &segment.layout;
    let block_count = address.cell_block_count * layout.columns.len() as u32;
    let permit = context.unsent_block_permits.acquire_many(block_count).await;
    let mut permit = permit.expect("the semaphore is never closed");
    let cells = encode_stripe(
        layout.id,
        address.first_block,
        address.cell_block_count,
        layout.data_column_count(),
        &buffers,
    );
    drop(buffers);
    let start_time = Instant::now();
    let mut outstanding: BTreeSet<DriveId> = layout.list_drives().collect();

    let mut appends: FuturesUnordered<_> = std::iter::zip(&layout.columns, cells)
        .map(|(&location, cell)| {
            let request = AppendBlocks {
                location,
                epoch: segment.lease.epoch,
                first_block: address.first_block,
                class,
            };
            let permit = permit.split(address.cell_block_count as usize);
            append_cell(
                &context.drives,
                request,
                cell,
                permit.expect("each cell has its permits"),
            )
        })
        .collect();
    let mut late = Some(late);
    let mut lag_deadline = None;
    let is_durable = loop {
        tokio::select! {
            biased;
            next = appends.next() => match next {
                None => break true,
                Some((drive, Ok(_))) => {
                    outstanding.remove(&drive);
                    if outstanding.len() == PARITY_COLUMN_COUNT {
                        lag_deadline = Some(Instant::now() + start_time.elapsed().max(MIN_LAG));
                    }
                }
                Some((_, Err(error))) => {
                    tracing::warn!(segment = %layout.id, %error, "append failed");
                    segment.mark_failed();
                    break false;
                }
            },
            () = segment.failure.cancelled() => break false,
            () = sleep_until(lag_deadline.unwrap_or(start_time)), if lag_deadline.is_some() => {
                // A drive may be listed as slow only later.
                lag_deadline = (!is_hedged(class)).then(|| Instant::now() + MIN_LAG);
                let (column_count, elapsed) = (layout.columns.len(), start_time.elapsed());
                if !is_hedged(class) && context.drives.try_avoid_slow_drives(&outstanding, column_count, elapsed) {
                    tracing::warn!(segment = %layout.id, ?outstanding, "abandoned an append to a slow drive");
                    segment.mark_failed();
                    break false;
                }
                segment.state.lock().lagging_drives.extend(outstanding.iter().map(|drive| (address.first_block, *drive)));
                segment.stream_changed.notify_waiters();
                // The receiver is gone if the write was cancelled.
                late.take().map(|late| late.send(elapsed));
            }
        }
    };
    drop(appends);
    tracing::trace!(?address, elapsed = ?start_time.elapsed(), is_durable, "appended a stripe");
    {
        let mut state = segment.state.lock();
        state.pending_stripe_count -= 1;
        state
            .lagging_drives
            .retain(|(first_block, _)| *first_block != address.first_block);
    }
    segment.stream_changed.notify_waiters();
    is_durable.then_some(stripe)
}
