//! Encodes one granted stripe and appends its cells to the segment's columns.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shinglefs_cluster::ClusterClient;
use shinglefs_erasure::StripeEncoder;
use shinglefs_protocol::cluster::DriveHealth;
use shinglefs_protocol::drive::{AppendBlocks, IoClass};
use shinglefs_protocol::grant::GrantedStripe;
use shinglefs_protocol::{DriveId, Error, PARITY_COLUMN_COUNT};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::grants::StripeGuard;

/// An append outlasts a pause of its node that is shorter than this, and the segment then continues.
/// A hedge serves the writer meanwhile.
const APPEND_TIMEOUT: Duration = Duration::from_secs(15);
/// If all columns take this many times `max_lag`, an earlier stripe of the segment is probably missing.
const GAP_LAG_FACTOR: u32 = 4;

/// Says that an append is worth a second copy.
pub(crate) struct Lateness {
    pub(crate) elapsed: Duration,
    /// Empty if more than two columns are outstanding.
    pub(crate) lagging_drives: Vec<DriveId>,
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

/// Returns the stripe once every column is durable. Holds `send_permit` until k cells have been sent.
/// Sends to `late` if the last two columns trail the others by `max_lag`, and by their own time.
///
/// This must run to completion, because the segment's later stripes wait for its blocks.
pub(crate) async fn append_stripe(
    cluster: &ClusterClient,
    mut guard: StripeGuard,
    buffers: Vec<Bytes>,
    class: IoClass,
    max_lag: Duration,
    mut send_permit: Option<OwnedSemaphorePermit>,
    late: oneshot::Sender<Lateness>,
) -> Option<StripeGuard> {
    let GrantedStripe {
        layout,
        epoch,
        address,
    } = guard.stripe.clone();
    let first_block = address.first_block;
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
    let append_cell = async |(location, cell)| {
        let request = AppendBlocks {
            location,
            epoch,
            first_block,
            class,
        };
        let drive = request.location.drive;
        (
            drive,
            cluster
                .call_drive(drive, &request, cell, APPEND_TIMEOUT)
                .await,
        )
    };
    let mut appends =
        FuturesUnordered::from_iter(std::iter::zip(layout.columns, cells).map(append_cell));
    let (start_time, mut late, mut maps) = (Instant::now(), Some(late), cluster.watch_map());
    let mut late_time = start_time + GAP_LAG_FACTOR * max_lag;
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
                    if outstanding.len() == PARITY_COLUMN_COUNT {
                        late_time = Instant::now() + start_time.elapsed().max(max_lag);
                    }
                }
                Some((drive, Err(error))) => break (drive, error),
            },
            Some(_) = unsent_cells.next() => {
                send_permit.take_if(|_| unsent_cells.len() <= PARITY_COLUMN_COUNT);
            }
            () = sleep_until(late_time), if late.is_some() => {
                let is_minority = outstanding.len() <= PARITY_COLUMN_COUNT;
                let lagging_drives = outstanding.iter().copied().filter(|_| is_minority).collect();
                // The receiver is gone if the write was cancelled.
                late.take().map(|late| late.send(Lateness { elapsed: start_time.elapsed(), lagging_drives }));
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
    None
}
