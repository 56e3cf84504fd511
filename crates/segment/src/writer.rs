//! Makes bytes durable: cuts them into stripes, and rewrites a stripe that fails or is late.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{BoxFuture, try_join};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shinglefs_environment::MovingMean;
use shinglefs_protocol::cluster::ClusterParameters;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::grant::{BurstSize, Lag};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{DriveId, Result, ShardId};
use shinglefs_session::Sessions;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep};

use crate::admission::{AdmissionSuspension, Allowances};
use crate::append::{AppendPermits, Lateness, append_stripe};
use crate::burst::BurstMeter;
use crate::drive_caller::DriveCaller;
use crate::grants::GrantClient;
use crate::hedge_budget::HedgeBudget;
use crate::{Reservation, SegmentReader, WaitLog, WrittenPiece};

/// The full stripes of one stream that wait for a grant, for the encoder or for the link. That keeps
/// each of them busy. With more, the stripes that other writers were granted next would wait for them.
const MAX_UNSENT_STRIPE_COUNT: usize = 4;
/// How far one column can trail the others on healthy drives: by a long read and a batch of writes.
const FOREGROUND_MAX_LAG: Duration = Duration::from_millis(250);
/// The same for maintenance, which also waits for a whole burst.
const BACKGROUND_MAX_LAG: Duration = Duration::from_secs(2);
/// A burst that lasts longer, and has filled a segment, leaves class `Bulk` to shorter ones. By then it
/// has used up the drives' allowance for that class.
const MAX_PRIORITY_DURATION: Duration = Duration::from_secs(2);
/// A saturated link divides a full stripe into at most this many.
const MAX_SPLIT_COUNT: usize = 64;
const HEDGES_PER_STRIPE: f64 = 0.1;
/// The budget applies only to hedges without a known fault.
const MAX_HEDGE_BURST: f64 = 16.0;
/// Beyond the budget, a late stripe is hedged after this multiple of its time so far. Its last
/// columns have then taken ten times as long as the others, which no general overload explains.
const UNBUDGETED_HEDGE_DELAY_FACTOR: u32 = 4;
/// The share of one append in the mean of their durations.
const APPEND_WEIGHT: f64 = 0.25;
const RETRY_BACKOFF_STEP: Duration = Duration::from_millis(20);
const MAX_RETRY_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct SegmentWriter(Arc<Inner>);

struct Inner {
    sessions: Sessions,
    drives: Arc<DriveCaller>,
    parameters: ClusterParameters,
    /// By user id and stream.
    bursts: Mutex<BTreeMap<(Option<u32>, Stream), BurstMeter>>,
    allowances: Arc<Allowances>,
    hedge_budget: HedgeBudget,
    waits: WaitLog,
    /// The moving average of the appends that were not hedged. Busy drives differ by about as much.
    append_duration: Mutex<MovingMean>,
    /// With one permit for each byte of [`MAX_UNSENT_STRIPE_COUNT`] stripes.
    streams: Mutex<BTreeMap<(ShardId, Stream), StreamEntry>>,
}

type StreamEntry = (Arc<GrantClient>, Arc<Semaphore>);

/// The turn of one write among the unsent stripes of its stream.
pub struct SendPermit {
    shard: ShardId,
    stream: Stream,
    permit: OwnedSemaphorePermit,
}

impl SegmentWriter {
    pub fn new(sessions: Sessions) -> Self {
        Self::with_reader(&SegmentReader::new(sessions.cluster().clone()), sessions)
    }

    /// Shares the estimates of the drives' delays with `reader`.
    pub fn with_reader(reader: &SegmentReader, sessions: Sessions) -> Self {
        Self(Arc::new(Inner {
            drives: reader.drives.clone(),
            parameters: sessions.cluster().get_map().parameters,
            bursts: Mutex::default(),
            allowances: Arc::default(),
            waits: sessions.waits().clone(),
            sessions,
            hedge_budget: HedgeBudget::new(HEDGES_PER_STRIPE, MAX_HEDGE_BURST),
            append_duration: Mutex::default(),
            streams: Mutex::default(),
        }))
    }

    pub fn waits(&self) -> &WaitLog {
        &self.0.waits
    }

    /// Writes `pieces` back to back and returns where each one is. It waits while no segment is writable.
    pub async fn write_pieces(
        &self,
        shard: ShardId,
        stream: Stream,
        class: IoClass,
        pieces: Vec<Bytes>,
    ) -> Result<Vec<WrittenPiece>> {
        let permit = self.acquire_send_permit(shard, stream, &pieces).await;
        self.write_with_permit(permit, class, pieces).await
    }

    /// Waits until `pieces` may be sent. Calls return in their order.
    pub async fn acquire_send_permit(
        &self,
        shard: ShardId,
        stream: Stream,
        pieces: &[Bytes],
    ) -> SendPermit {
        let permit_count = count_bytes(pieces).min(self.0.parameters.max_stripe_payload_bytes());
        let (_, send_permits) = self.get_stream(shard, stream);
        let permit = send_permits.acquire_many_owned(permit_count as u32).await;
        SendPermit {
            shard,
            stream,
            permit: permit.expect("the semaphore is never closed"),
        }
    }

    /// Like [`Self::write_pieces`], with the `permit` for `pieces`.
    pub async fn write_with_permit(
        &self,
        SendPermit {
            shard,
            stream,
            permit,
        }: SendPermit,
        class: IoClass,
        pieces: Vec<Bytes>,
    ) -> Result<Vec<WrittenPiece>> {
        let (grants, send_permits) = self.get_stream(shard, stream);
        let (length_bytes, parameters) = (count_bytes(&pieces), self.0.parameters);
        let (burst, _burst_guard) = (self.get_burst_meter(stream))
            .start_write(length_bytes, parameters.max_stripe_payload_bytes());
        let is_sustained = burst.start_time.elapsed() > MAX_PRIORITY_DURATION
            && burst.length_bytes > parameters.max_segment_payload_bytes();
        let write = Write {
            writer: &self.0,
            grants: &grants,
            class: match class {
                IoClass::Bulk if is_sustained => IoClass::Write,
                _ => class,
            },
            burst: BurstSize {
                sent_bytes: burst.length_bytes,
                unsent_bytes: (MAX_UNSENT_STRIPE_COUNT * parameters.max_stripe_payload_bytes()
                    - send_permits.available_permits()) as u64,
            },
            start_time: Instant::now(),
        };
        let first_copy = NextCopy::First(permit);
        let written = write.write_buffers(pieces.clone(), first_copy, 0).await?;
        let mut offset = 0;
        let slice_next = |piece: &Bytes| {
            let start = offset;
            offset += piece.len() as u64;
            written.slice(start..offset)
        };
        Ok(pieces.iter().map(slice_next).collect())
    }

    /// Reserves `length_bytes` for this writer's stripes of `stream`, in open segments or in new ones
    /// of at least `min_column_count` columns. Fails with `NoWritableSegment` if they do not fit.
    pub async fn reserve_space(
        &self,
        shard: ShardId,
        stream: Stream,
        length_bytes: usize,
        min_column_count: usize,
        wait_duration: Duration,
        victim_drives: Vec<DriveId>,
    ) -> Result<Reservation> {
        let (grants, _) = self.get_stream(shard, stream);
        grants
            .reserve_space(length_bytes, min_column_count, wait_duration, victim_drives)
            .await
    }

    /// Waits until the current requester may add `length_bytes` to the mount's buffer for `shard`.
    pub async fn admit_write(&self, shard: ShardId, length_bytes: u64) {
        let request_stripe = |stream| self.request_admission(shard, stream);
        (self
            .0
            .allowances
            .admit_write(shard, length_bytes, request_stripe))
        .await;
    }

    /// Like [`Self::admit_write`]. Returns `false`, and does nothing, if that would wait.
    pub fn try_admit_write(&self, shard: ShardId, length_bytes: u64) -> bool {
        self.0.allowances.try_admit_write(shard, length_bytes)
    }

    pub fn suspend_admission(&self) -> AdmissionSuspension {
        self.0.allowances.suspend_admission()
    }

    async fn request_admission(&self, shard: ShardId, stream: Stream) -> Option<usize> {
        let (burst, _burst_guard) = self.get_burst_meter(stream).start_wait();
        if burst.length_bytes < self.0.parameters.max_segment_payload_bytes() {
            return None;
        }
        // Accepted bytes take the headroom, so few of them may be without a grant.
        self.wait_for_queued_stripes(shard, stream).await;
        let (grants, _) = self.get_stream(shard, stream);
        (grants.request_admission(burst.length_bytes).await)
            .then(|| self.0.parameters.max_stripe_payload_bytes())
    }

    fn get_burst_meter(&self, stream: Stream) -> BurstMeter {
        let uid = shinglefs_rpc::get_requester().map(|requester| requester.uid);
        self.0
            .bursts
            .lock()
            .entry((uid, stream))
            .or_default()
            .clone()
    }

    /// Waits until each stripe of `stream` that is queued now is being sent.
    pub async fn wait_for_queued_stripes(&self, shard: ShardId, stream: Stream) {
        drop(self.get_stream(shard, stream).1.acquire().await);
    }

    pub fn has_queued_stripes(&self, shard: ShardId, stream: Stream) -> bool {
        self.get_stream(shard, stream).1.available_permits() == 0
    }

    fn get_stream(&self, shard: ShardId, stream: Stream) -> StreamEntry {
        let create_stream = || {
            let permits = Semaphore::new(
                MAX_UNSENT_STRIPE_COUNT * self.0.parameters.max_stripe_payload_bytes(),
            );
            (
                GrantClient::new(self.0.sessions.clone(), self.0.waits.clone(), shard, stream),
                Arc::new(permits),
            )
        };
        self.0
            .streams
            .lock()
            .entry((shard, stream))
            .or_insert_with(create_stream)
            .clone()
    }
}

#[derive(Clone, Copy)]
struct Write<'a> {
    writer: &'a Inner,
    grants: &'a Arc<GrantClient>,
    class: IoClass,
    burst: BurstSize,
    start_time: Instant,
}

/// An append in progress. Dropping it does not stop the append, which would leave a gap.
struct Append {
    /// Yields `None` if the append fails.
    result: BoxFuture<'static, Option<WrittenPiece>>,
    late: oneshot::Receiver<Lateness>,
}

enum NextCopy {
    First(OwnedSemaphorePermit),
    /// Of bytes that have had their turn: after a failure, or as the remainder of a short stripe.
    Repeated,
    /// With the drives that delay the previous copy.
    Hedge(Lag),
    Started(Append),
}

enum Attempt {
    Written(WrittenPiece),
    Failed,
    Late(BoxFuture<'static, Option<WrittenPiece>>, Lag),
}

impl<'a> Write<'a> {
    /// Writes `buffers` until one copy is durable.
    fn write_buffers(
        self,
        buffers: Vec<Bytes>,
        mut copy: NextCopy,
        mut failure_count: u32,
    ) -> BoxFuture<'a, Result<WrittenPiece>> {
        Box::pin(async move {
            if count_bytes(&buffers) == 0 {
                return Ok(WrittenPiece::default());
            }
            let mut late_appends = FuturesUnordered::new();
            // Retries and hedges iterate, because their number has no limit. Only a split recurses.
            loop {
                let is_hedge = matches!(copy, NextCopy::Hedge(_));
                let mut late_copies = late_appends.by_ref().filter_map(ready);
                let wait_for_late_copy = async {
                    match late_copies.next().await {
                        Some(written) => Attempt::Written(written),
                        // A hedge gets no segment that is a last resort, so it must not be the only copy.
                        None if is_hedge => Attempt::Failed,
                        None => std::future::pending().await,
                    }
                };
                let attempt = tokio::select! {
                    biased;
                    attempt = wait_for_late_copy => Ok(attempt),
                    attempt = self.write_copy(buffers.clone(), copy, failure_count) => attempt,
                };
                copy = match attempt {
                    Ok(Attempt::Written(written)) => return Ok(written),
                    Ok(Attempt::Failed) => {
                        failure_count += 1;
                        NextCopy::Repeated
                    }
                    Ok(Attempt::Late(result, lag)) => {
                        late_appends.push(result);
                        NextCopy::Hedge(lag)
                    }
                    Err(error) => return late_copies.next().await.ok_or(error),
                }
            }
        })
    }

    async fn write_copy(
        mut self,
        mut buffers: Vec<Bytes>,
        copy: NextCopy,
        failure_count: u32,
    ) -> Result<Attempt> {
        let (mut send_permit, lag) = match copy {
            NextCopy::Started(append) => {
                return Ok(self.wait_for_append(append, failure_count).await);
            }
            NextCopy::First(permit) => (Some(permit), None),
            NextCopy::Repeated => (None, None),
            NextCopy::Hedge(drives) => (None, Some(drives)),
        };
        let (length_bytes, queue_time) = (count_bytes(&buffers), Instant::now());
        let min_length_bytes = self.writer.parameters.max_stripe_payload_bytes() / MAX_SPLIT_COUNT;
        let uplink = &self.writer.drives.uplink;
        let transfer = uplink.admit_transfer(length_bytes, min_length_bytes).await;
        // The wait for the link must not count as a wait for space.
        self.start_time += queue_time.elapsed();
        let remainder_permit = send_permit.take_if(|_| transfer.length_bytes < length_bytes);
        let permits = AppendPermits {
            send: send_permit,
            transfer,
        };
        let (append, capacity_bytes) = self.start_append(buffers.clone(), permits, lag).await?;
        let remainder = split_off_buffers(&mut buffers, capacity_bytes);
        if remainder.is_empty() {
            drop(remainder_permit);
            return Ok(self.wait_for_append(append, failure_count).await);
        }
        let head = self.write_buffers(buffers, NextCopy::Started(append), failure_count);
        let tail_copy = remainder_permit.map_or(NextCopy::Repeated, NextCopy::First);
        let tail = self.write_buffers(remainder, tail_copy, failure_count);
        let (head, tail) = try_join(head, tail).await?;
        Ok(Attempt::Written(head.concatenate(tail)))
    }

    /// Waits for a stripe, and starts to append as much of `buffers` as fits. Returns that capacity.
    ///
    /// Both run in one task, so a stripe that is granted after a cancellation is still appended.
    async fn start_append(
        self,
        mut buffers: Vec<Bytes>,
        permits: AppendPermits,
        lag: Option<Lag>,
    ) -> Result<(Append, usize)> {
        let Self {
            class,
            burst,
            start_time,
            ..
        } = self;
        let (grants, drives) = (self.grants.clone(), self.writer.drives.clone());
        let allowances = self.writer.allowances.clone();
        let ((capacity_sender, capacity), (late_sender, late)) =
            (oneshot::channel(), oneshot::channel());
        let min_lag = match class {
            IoClass::Bulk | IoClass::SmallWrite | IoClass::Write => FOREGROUND_MAX_LAG,
            _ => BACKGROUND_MAX_LAG,
        };
        let max_lag = min_lag.max(2 * self.writer.append_duration.lock().get_mean());
        let task = tokio::spawn(shinglefs_rpc::inherit_requester(async move {
            let is_abandoned = || capacity_sender.is_closed();
            let grant = grants
                .request_stripe(
                    permits.transfer.length_bytes,
                    burst,
                    lag,
                    start_time,
                    is_abandoned,
                )
                .await;
            if (grant.as_ref()).is_ok_and(|guard| guard.stripe.needs_admission == Some(true)) {
                allowances.require_admission(grants.shard, grants.stream);
            }
            let capacity_bytes =
                (grant.as_ref().map(|guard| guard.stripe.capacity_bytes())).map_err(Clone::clone);
            let _ = capacity_sender.send(capacity_bytes.clone());
            split_off_buffers(&mut buffers, capacity_bytes.ok()?);
            let length_bytes = count_bytes(&buffers);
            let guard = append_stripe(
                &drives,
                grant.ok()?,
                buffers,
                class,
                max_lag,
                permits,
                late_sender,
            )
            .await?;
            Some(WrittenPiece::from_stripe(guard, length_bytes))
        }));
        self.writer.hedge_budget.record_request();
        // The task ends without an answer only when the runtime shuts down.
        let Ok(capacity_bytes) = capacity.await else {
            return std::future::pending().await;
        };
        let result = Box::pin(async move { task.await.ok().flatten() });
        Ok((Append { result, late }, capacity_bytes?))
    }

    /// Returns `Attempt::Failed` only after a backoff.
    async fn wait_for_append(self, mut append: Append, failure_count: u32) -> Attempt {
        let start_time = Instant::now();
        let wait_for_hedge = async {
            let lateness = append.late.await.ok()?;
            if !matches!(lateness.lag, Lag::Faulty(_)) && !self.writer.hedge_budget.try_take_token()
            {
                sleep(lateness.elapsed * UNBUDGETED_HEDGE_DELAY_FACTOR).await;
            }
            tracing::debug!(elapsed = ?lateness.elapsed, lag = ?lateness.lag, "hedging a stripe");
            Some(lateness.lag)
        };
        let result = tokio::select! {
            biased;
            result = &mut append.result => result,
            Some(lag) = wait_for_hedge => return Attempt::Late(append.result, lag),
        };
        if result.is_some() {
            (self.writer.append_duration.lock()).add_sample(start_time.elapsed(), APPEND_WEIGHT);
        } else {
            sleep(MAX_RETRY_BACKOFF.min(RETRY_BACKOFF_STEP * failure_count)).await;
        }
        result.map_or(Attempt::Failed, Attempt::Written)
    }
}

fn count_bytes(buffers: &[Bytes]) -> usize {
    buffers.iter().map(Bytes::len).sum()
}

/// Truncates `buffers` to `length_bytes` in total and returns the rest.
fn split_off_buffers(buffers: &mut Vec<Bytes>, mut length_bytes: usize) -> Vec<Bytes> {
    for index in 0..buffers.len() {
        if length_bytes < buffers[index].len() {
            let mut remainder = vec![buffers[index].split_off(length_bytes)];
            remainder.extend(buffers.drain(index + 1..));
            return remainder;
        }
        length_bytes -= buffers[index].len();
    }
    Vec::new()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_off_buffers_preserves_bytes_at_every_length() {
        for length_bytes in 0..=7 {
            let mut head = vec![Bytes::from("abc"), Bytes::new(), Bytes::from("def")];
            let tail = split_off_buffers(&mut head, length_bytes);
            assert_eq!(count_bytes(&head), length_bytes.min(6));
            assert_eq!([head.concat(), tail.concat()].concat(), b"abcdef");
        }
    }
}
