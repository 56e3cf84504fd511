//! Encodes one granted stripe and appends its cells to the segment's columns.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shinglefs_erasure::StripeEncoder;
use shinglefs_protocol::activity::WaitCause;
use shinglefs_protocol::cluster::DriveHealth;
use shinglefs_protocol::drive::{AppendBlocks, IoClass};
use shinglefs_protocol::grant::{GrantedStripe, Lag};
use shinglefs_protocol::{DriveId, Error, PARITY_COLUMN_COUNT};
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::drive_caller::{DriveCaller, PROBE_INTERVAL};
use crate::drive_delays::Delay;
use crate::grants::StripeGuard;
use crate::link_window::TransferPermit;

/// An append outlasts a pause of its node that is shorter than this, and the segment then continues.
/// A hedge serves the writer meanwhile.
const APPEND_TIMEOUT: Duration = Duration::from_secs(15);
/// If all columns take this many times `max_lag`, the append is late without any report of a gap.
const GAP_LAG_FACTOR: u32 = 4;
/// A busy drive gives the cleaner a quarter of its time, so its columns may trail by this many times `max_lag`.
/// A hedge would only add load and garbage, and open a further segment.
const CLEANER_LAG_FACTOR: u32 = 5;
/// A saturated link explains this delay after a cell has entered its socket's buffer.
const SATURATED_LINK_MAX_LAG: Duration = Duration::from_secs(10);

/// Says that an append is worth a second copy.
pub(crate) struct Lateness {
    pub(crate) elapsed: Duration,
    pub(crate) lag: Lag,
}

/// What admitted an append.
pub(crate) struct AppendPermits {
    /// Held until k cells have been sent.
    pub(crate) send: Option<OwnedSemaphorePermit>,
    /// Held until k columns are durable, or the append is hedged.
    pub(crate) transfer: TransferPermit,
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

/// Returns a channel that closes once `payload` has been sent.
fn track_payload(payload: &mut Vec<Bytes>) -> oneshot::Receiver<()> {
    let (_sent, sent) = oneshot::channel();
    let cell = payload.pop().expect("a cell has a block");
    payload.push(Bytes::from_owner(TrackedCell { cell, _sent }));
    sent
}

/// Returns the stripe once every column is durable.
/// Sends to `late` if a column waits for a faulty drive or for another stripe, or the last two trail the
/// others by `max_lag` and by their own time.
///
/// This must run to completion, because the segment's later stripes wait for its blocks.
pub(crate) async fn append_stripe(
    drives: &DriveCaller,
    mut guard: StripeGuard,
    buffers: Vec<Bytes>,
    class: IoClass,
    max_lag: Duration,
    permits: AppendPermits,
    late: oneshot::Sender<Lateness>,
) -> Option<StripeGuard> {
    let GrantedStripe {
        layout,
        epoch,
        address,
        ..
    } = guard.stripe.clone();
    let (mut send_permit, mut transfer_permit) = (permits.send, Some(permits.transfer));
    let (cluster, first_block) = (&drives.cluster, address.first_block);
    let mut encoder = StripeEncoder::new(
        layout.id,
        first_block,
        address.cell_block_count,
        layout.data_column_count(),
        &buffers,
    );
    while encoder.encode_step() {
        tokio::task::yield_now().await;
    }
    let mut cells = encoder.into_cells();
    drop(buffers);
    let mut unsent_cells = FuturesUnordered::from_iter(cells.iter_mut().map(track_payload));
    let mut outstanding = BTreeSet::from_iter(layout.list_drives());
    let gap_notices = Arc::new(Notify::new());
    let append_cell = |(location, cell)| {
        let request = AppendBlocks {
            location,
            epoch,
            first_block,
            class,
        };
        let (cluster, notices) = (cluster.clone(), Some(gap_notices.clone()));
        async move {
            let drive = request.location.drive;
            let call =
                cluster.call_drive_with_notices(drive, &request, cell, APPEND_TIMEOUT, notices);
            (drive, call.await)
        }
    };
    let mut appends =
        FuturesUnordered::from_iter(std::iter::zip(layout.columns, cells).map(append_cell));
    let (start_time, mut late, mut maps) = (Instant::now(), Some(late), cluster.watch_map());
    let mut late_time = start_time + GAP_LAG_FACTOR * max_lag;
    let mut send_time = start_time;
    let mut wait = Some(guard.begin_drive_wait());
    let (mut check_time, mut probes) = (start_time + PROBE_INTERVAL, FuturesUnordered::new());
    let (drive, error) = loop {
        tokio::select! {
            biased;
            next = appends.next() => match next {
                None => {
                    tracing::trace!(?address, elapsed = ?start_time.elapsed(), "appended a stripe");
                    guard.report_durable(start_time.elapsed());
                    return Some(guard);
                }
                Some((drive, Ok(_))) => {
                    outstanding.remove(&drive);
                    if let Some(wait) = &wait {
                        wait.set_cause(WaitCause::Drive(*outstanding.first().unwrap_or(&drive)));
                    }
                    drives.record_reply(drive);
                    if outstanding.len() == PARITY_COLUMN_COUNT {
                        if let Some(permit) = transfer_permit.take() {
                            permit.record_completion();
                        }
                        let lag_factor = if class == IoClass::Clean { CLEANER_LAG_FACTOR } else { 1 };
                        late_time = Instant::now() + start_time.elapsed().max(lag_factor.min(shinglefs_protocol::lab::knob("LAG", 5.0) as u32) * max_lag);
                        // One cell's time explains no more than this lag.
                        let deadline = Instant::now() - PROBE_INTERVAL / 2;
                        probes.extend(outstanding.iter().map(|&drive| drives.probe_drive(drive, deadline)));
                    }
                }
                Some((drive, Err(error))) => break (drive, error),
            },
            Some(_) = unsent_cells.next() => {
                send_time = Instant::now();
                send_permit.take_if(|_| unsent_cells.len() <= PARITY_COLUMN_COUNT);
            }
            () = gap_notices.notified(), if late.is_some() && class <= IoClass::Write => {
                // The earlier stripe may need as long for its link as this one did.
                let is_overdue = unsent_cells.is_empty() && send_time.elapsed() >= send_time - start_time;
                if is_overdue && !drives.is_link_saturated() {
                    transfer_permit = None;
                    if let Some(wait) = wait.take() {
                        wait.set_cause(WaitCause::Gap(layout.id));
                    }
                    late.take().map(|late| late.send(Lateness { elapsed: start_time.elapsed(), lag: Lag::Gap(address) }));
                }
            }
            Some(never) = probes.next(), if late.is_some() => match never {},
            () = sleep_until(check_time), if late.is_some() => {
                check_time = Instant::now() + PROBE_INTERVAL / 4;
                let is_in_transit = !unsent_cells.is_empty() || send_time.elapsed() < SATURATED_LINK_MAX_LAG;
                let is_late = Instant::now() >= late_time && !(is_in_transit && drives.is_link_saturated());
                if let Some(lag) = find_lag(drives, &outstanding, is_late) {
                    transfer_permit = None;
                    // The receiver is gone if the write was cancelled.
                    late.take().map(|late| late.send(Lateness { elapsed: start_time.elapsed(), lag }));
                }
            }
            Ok(()) = maps.changed() => {
                let map = cluster.get_map();
                if let Some(&drive) = outstanding.iter().find(|&&drive| map.get_drive_health(drive) == DriveHealth::Lost) {
                    let reason = "the cluster map lists it as lost".to_owned();
                    break (drive, Error::DriveFailed { drive, reason });
                }
            }
        }
    };
    tracing::warn!(segment = %layout.id, %error, "append failed");
    guard.report_failure(drive, error);
    // The segment can continue only if the other columns end at the same block.
    tokio::spawn(appends.count());
    None
}

/// The hedging rule: returns `Some` if an append that waits for `outstanding` is worth a second copy.
fn find_lag(drives: &DriveCaller, outstanding: &BTreeSet<DriveId>, is_late: bool) -> Option<Lag> {
    let is_faulty = |drive: &DriveId| drives.estimate_delay(*drive) >= Delay::Slow;
    let faulty_drives = Vec::from_iter(outstanding.iter().copied().filter(is_faulty));
    if (1..=PARITY_COLUMN_COUNT).contains(&faulty_drives.len()) {
        return Some(Lag::Faulty(faulty_drives));
    }
    let is_minority = outstanding.len() <= PARITY_COLUMN_COUNT;
    is_late.then(|| {
        Lag::Unexplained(
            outstanding
                .iter()
                .copied()
                .filter(|_| is_minority)
                .collect(),
        )
    })
}
