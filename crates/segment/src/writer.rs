//! Makes bytes durable: cuts them into stripes, and rewrites a stripe that fails or is late.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{BoxFuture, join_all, try_join};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shinglefs_protocol::cluster::ClusterParameters;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, MAX_COLUMN_COUNT, Result, SegmentId, ShardId};
use shinglefs_session::Sessions;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::WrittenPiece;
use crate::drive_caller::DriveCaller;
use crate::hedge_budget::HedgeBudget;
use crate::open_segment::{StripeGuard, append_stripe, is_hedged};
use crate::stream_writer::StreamWriter;

const MAX_OPEN_SEGMENT_COUNT: usize = 256;
const HEDGES_PER_STRIPE: f64 = 0.1;
/// Enough for all pending stripes of a burst when one node goes silent.
const MAX_HEDGE_BURST: f64 = 16.0;
/// Beyond the budget, a late stripe is hedged after this multiple of its time so far. Its last
/// columns have then taken ten times as long as the others, which no general overload explains.
const UNBUDGETED_HEDGE_DELAY_FACTOR: u32 = 4;
const RETRY_BACKOFF_STEP: Duration = Duration::from_millis(20);
const MAX_RETRY_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct WriterConfig {
    /// The most segments to which one `Stream::Bulk` of one shard writes at once.
    pub bulk_segment_count: usize,
    /// An unused segment returns to its shard's pool after this long.
    pub idle_timeout: Duration,
    /// The most encoded bytes that wait for a socket. It is raised to two stripes.
    pub max_unsent_bytes: usize,
}

impl Default for WriterConfig {
    fn default() -> Self {
        Self {
            bulk_segment_count: 2,
            idle_timeout: Duration::from_secs(1),
            max_unsent_bytes: 200 << 20,
        }
    }
}

/// What all streams of one writer share.
pub(crate) struct WriterContext {
    pub(crate) sessions: Sessions,
    pub(crate) drives: DriveCaller,
    pub(crate) parameters: ClusterParameters,
    pub(crate) config: WriterConfig,
    pub(crate) segment_permits: Semaphore,
    /// One permit for each encoded block that may wait for a socket.
    pub(crate) unsent_block_permits: Semaphore,
    hedge_budget: HedgeBudget,
    shutdown: CancellationToken,
}

impl WriterContext {
    /// Runs `future` until it completes or the writer is dropped.
    pub(crate) fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(future))
    }
}

#[derive(Clone)]
pub struct SegmentWriter(Arc<Inner>);

struct Inner {
    context: Arc<WriterContext>,
    streams: Mutex<BTreeMap<(ShardId, Stream), Arc<StreamWriter>>>,
    _shutdown_guard: DropGuard,
}

impl SegmentWriter {
    pub fn new(sessions: Sessions, config: WriterConfig) -> Self {
        let shutdown = CancellationToken::new();
        let parameters = sessions.cluster().get_map().parameters;
        let stripe_block_count = parameters.max_cell_block_count() as usize * MAX_COLUMN_COUNT;
        let unsent_block_count =
            (config.max_unsent_bytes / BLOCK_SIZE_BYTES).max(2 * stripe_block_count);
        let context = Arc::new(WriterContext {
            drives: DriveCaller::new(sessions.cluster().clone()),
            parameters,
            unsent_block_permits: Semaphore::new(unsent_block_count),
            sessions,
            config,
            segment_permits: Semaphore::new(MAX_OPEN_SEGMENT_COUNT),
            hedge_budget: HedgeBudget::new(HEDGES_PER_STRIPE, MAX_HEDGE_BURST),
            shutdown: shutdown.clone(),
        });
        Self(Arc::new(Inner {
            context,
            streams: Mutex::default(),
            _shutdown_guard: shutdown.drop_guard(),
        }))
    }

    /// Writes `pieces` back to back and returns where each one is. Fails only with `NoSpace`.
    pub async fn write_pieces(
        &self,
        shard: ShardId,
        stream: Stream,
        class: IoClass,
        pieces: Vec<Bytes>,
    ) -> Result<Vec<WrittenPiece>> {
        let context = &self.0.context;
        let stream = self.get_stream(shard, stream);
        let written = Write {
            context,
            stream: &stream,
            class,
        }
        .write_buffers(pieces.clone(), None, 0)
        .await?;
        let mut offset = 0;
        let slice_next = |piece: &Bytes| {
            let start = offset;
            offset += piece.len() as u64;
            written.slice(start..offset)
        };
        Ok(pieces.iter().map(slice_next).collect())
    }

    /// Leases segments until `length_bytes`, at least 1, fit into them. Returns the data column
    /// count of the first. Fails with `NoWritableSegment` if only a part is available.
    pub async fn reserve_space(
        &self,
        shard: ShardId,
        stream: Stream,
        length_bytes: usize,
    ) -> Result<usize> {
        let stream = self.get_stream(shard, stream);
        stream.reserve_space(length_bytes.max(1)).await
    }

    /// Stops writing to the segments that an `Error::LeaseLost` names.
    pub fn discard_leases(&self, lost_segments: &[SegmentId]) {
        self.list_streams()
            .iter()
            .for_each(|stream| stream.discard_leases(lost_segments));
    }

    /// Returns every segment to its shard's pool. It waits for all [`WrittenPiece`]s to be dropped.
    pub async fn release_segments(&self) {
        join_all(
            self.list_streams()
                .iter()
                .map(|stream| stream.release_segments()),
        )
        .await;
    }

    fn get_stream(&self, shard: ShardId, stream: Stream) -> Arc<StreamWriter> {
        let create_stream = || Arc::new(StreamWriter::new(self.0.context.clone(), shard, stream));
        let mut streams = self.0.streams.lock();
        streams
            .entry((shard, stream))
            .or_insert_with(create_stream)
            .clone()
    }

    fn list_streams(&self) -> Vec<Arc<StreamWriter>> {
        self.0.streams.lock().values().cloned().collect()
    }
}

#[derive(Clone, Copy)]
struct Write<'a> {
    context: &'a Arc<WriterContext>,
    stream: &'a Arc<StreamWriter>,
    class: IoClass,
}

/// An append in progress. Dropping it does not stop the append, which would leave a gap.
struct Append {
    /// Yields `None` if the append fails.
    result: BoxFuture<'static, Option<WrittenPiece>>,
    /// See [`append_stripe`].
    late: oneshot::Receiver<Duration>,
}

enum Attempt {
    Written(WrittenPiece),
    Failed,
    Late(BoxFuture<'static, Option<WrittenPiece>>),
}

impl<'a> Write<'a> {
    /// Writes `buffers` until one copy is durable. `append` is a copy that has been started.
    fn write_buffers(
        self,
        buffers: Vec<Bytes>,
        mut append: Option<Append>,
        mut failure_count: u32,
    ) -> BoxFuture<'a, Result<WrittenPiece>> {
        Box::pin(async move {
            if count_bytes(&buffers) == 0 {
                return Ok(WrittenPiece::default());
            }
            let mut late_appends = FuturesUnordered::new();
            // Retries and hedges iterate, because their number has no limit. Only a split recurses.
            loop {
                let mut late_copies = late_appends.by_ref().filter_map(ready);
                let attempt = tokio::select! {
                    biased;
                    Some(written) = late_copies.next() => return Ok(written),
                    attempt = self.write_copy(buffers.clone(), append.take(), failure_count) => attempt,
                };
                match attempt {
                    Ok(Attempt::Written(written)) => return Ok(written),
                    Ok(Attempt::Failed) => failure_count += 1,
                    Ok(Attempt::Late(result)) => late_appends.push(result),
                    Err(error) => return late_copies.next().await.ok_or(error),
                }
            }
        })
    }

    async fn write_copy(
        self,
        mut buffers: Vec<Bytes>,
        append: Option<Append>,
        failure_count: u32,
    ) -> Result<Attempt> {
        if let Some(append) = append {
            return Ok(self.wait_for_append(append, failure_count).await);
        }
        let stripe = self.stream.reserve_stripe(count_bytes(&buffers)).await?;
        let remainder = split_off_buffers(&mut buffers, stripe.capacity_bytes());
        let append = self.start_append(stripe, buffers.clone());
        if remainder.is_empty() {
            return Ok(self.wait_for_append(append, failure_count).await);
        }
        let head = self.write_buffers(buffers, Some(append), failure_count);
        let tail = self.write_buffers(remainder, None, failure_count);
        let (head, tail) = try_join(head, tail).await?;
        Ok(Attempt::Written(head.concatenate(tail)))
    }

    fn start_append(self, stripe: StripeGuard, buffers: Vec<Bytes>) -> Append {
        let length_bytes = count_bytes(&buffers);
        let (late_sender, late) = oneshot::channel();
        let task = self.context.spawn(append_stripe(
            self.context.clone(),
            stripe,
            buffers,
            self.class,
            late_sender,
        ));
        self.context.hedge_budget.record_request();
        let result = Box::pin(async move {
            let stripe = task.await.expect("the append does not panic").flatten()?;
            Some(WrittenPiece::from_stripe(stripe, length_bytes))
        });
        Append { result, late }
    }

    /// Returns `Attempt::Failed` only after a backoff.
    async fn wait_for_append(self, mut append: Append, failure_count: u32) -> Attempt {
        let wait_for_hedge = async {
            let elapsed = append.late.await.ok()?;
            if !self.context.hedge_budget.try_take_token() {
                sleep(elapsed * UNBUDGETED_HEDGE_DELAY_FACTOR).await;
            }
            Some(())
        };
        let result = tokio::select! {
            biased;
            result = &mut append.result => result,
            Some(()) = wait_for_hedge, if is_hedged(self.class) => {
                return Attempt::Late(append.result);
            }
        };
        if result.is_none() {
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
