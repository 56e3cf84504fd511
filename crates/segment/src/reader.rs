//! Reads a column from its drive, or decodes it from the segment's other columns.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use shinglefs_erasure::{
    BlockAddress, check_block_versions, convert_to_payload, reconstruct_column, verify_block,
};
use shinglefs_protocol::cluster::DriveHealth;
use shinglefs_protocol::drive::{IoClass, MAX_READ_SLACK, ReadBlocks, URGENT_READ_SLACK};
use shinglefs_protocol::segment::{Extent, GetSegment, SegmentLayout};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, DriveId, Error, Result};
use shinglefs_routing::ClusterClient;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::drive_caller::DriveCaller;
use crate::drive_delays::Delay;
use crate::hedge_budget::ReadHedgeBudget;
use crate::stripe_read::{StripeRead, select_omitted_columns};
use crate::suspects::SuspectReporter;

/// How often a waiting read compares its drive with the alternative. About the time of one cell.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A hedge beside a healthy drive adds k reads and removes none, so it needs a delay that no queue
/// explains: longer than a burst of writes, and this many times that of the other drives.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1500);
const HEDGE_DELAY_FACTOR: u32 = 16;
/// Before this delay, it also needs a token of the budget below. A mount with one reader knows too few
/// drives to tell a fault from an overload, which the hedges of many such mounts would sustain.
const UNBUDGETED_HEDGE_DELAY: Duration = Duration::from_secs(6);
/// A decode instead of a read relieves a busy drive, so a few reads do that at smaller delays.
const MIN_BYPASS_DELAY: Duration = Duration::from_millis(800);
/// The same budget hedges urgent reads. Idle drives have served a whole restore after this time.
const MIN_URGENT_HEDGE_DELAY: Duration = Duration::from_millis(500);
const BYPASS_DELAY_FACTOR: u32 = 2;
const BYPASSES_PER_READ: f64 = 0.02;
/// Only a read that returns within this time adds to that budget. Its drive had next to no queue. If
/// all drives have one, the k reads of a decode only lengthen them.
const MAX_UNQUEUED_LATENCY: Duration = Duration::from_millis(150);
const MAX_BYPASS_BURST: f64 = 6.0;
/// The hedged reads of a process total at most this many full cells. Each adds k times its bytes to a
/// link whose saturation may not be known yet.
const MAX_HEDGED_CELL_COUNT: u32 = 4;
/// How long a read waits for unreachable nodes to return before it fails. Time in which the shard
/// is unavailable too, or a node waits for the cluster map, does not count, so a read outlasts a restart of the whole cluster.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct SegmentReader {
    pub(crate) drives: Arc<DriveCaller>,
    bypass_budget: Arc<ReadHedgeBudget>,
    /// With one permit for each block of [`MAX_HEDGED_CELL_COUNT`] cells.
    hedge_permits: Arc<Semaphore>,
    max_cell_block_count: u32,
    suspects: SuspectReporter,
}

/// Consecutive blocks of one column.
#[derive(Clone)]
struct ColumnRange {
    column: u8,
    blocks: Range<u32>,
    class: IoClass,
    /// See [`ReadBlocks::slack`].
    slack: Duration,
    is_direct_read_allowed: bool,
    stripe: Option<Arc<StripeRead>>,
}

impl ColumnRange {
    fn is_omitted(&self, column: u8) -> bool {
        (self.stripe.as_ref()).is_some_and(|stripe| stripe.omitted_columns.contains(&column))
    }

    /// The hedging rule: whether to ask other columns for a read whose drive has `delay`.
    fn should_hedge(
        &self,
        delay: Delay,
        deadline: Instant,
        estimate_alternative: impl Fn() -> Delay,
    ) -> bool {
        match delay.max(Delay::Queued(deadline.elapsed())) {
            Delay::Unavailable => true,
            // Of two drives that count as slow, one may have recovered.
            Delay::Slow if deadline.elapsed() >= MIN_HEDGE_DELAY => {
                estimate_alternative() <= Delay::Slow
            }
            Delay::Slow => estimate_alternative() < Delay::Slow,
            Delay::Queued(lateness) => {
                self.class == IoClass::Read
                    && lateness >= MIN_HEDGE_DELAY
                    && estimate_alternative() < Delay::Queued(lateness / HEDGE_DELAY_FACTOR)
            }
        }
    }
}

struct DecodeFailure {
    error: Error,
    /// The drives that did not answer, and are not known to be lost.
    silent_drives: Vec<DriveId>,
    /// One of those is on a node that waits for the cluster map.
    has_starting_node: bool,
    /// A drive could not read some block, so shorter ranges may be readable.
    has_media_error: bool,
}

impl From<Error> for DecodeFailure {
    fn from(error: Error) -> Self {
        Self {
            error,
            silent_drives: Vec::new(),
            has_starting_node: false,
            has_media_error: false,
        }
    }
}

enum FetchError {
    /// Other columns can replace this one.
    Erasure(Error),
    /// Ends the read, because a decode would hide blocks of a newer format.
    UnknownVersion(Error),
}

impl SegmentReader {
    pub fn new(cluster: ClusterClient) -> Self {
        let max_cell_block_count = cluster.get_map().parameters.max_cell_block_count();
        let permit_count = MAX_HEDGED_CELL_COUNT * max_cell_block_count;
        Self {
            hedge_permits: Arc::new(Semaphore::new(permit_count as usize)),
            max_cell_block_count,
            drives: Arc::new(DriveCaller::new(cluster)),
            bypass_budget: Arc::new(ReadHedgeBudget::new(BYPASSES_PER_READ, MAX_BYPASS_BURST)),
            suspects: SuspectReporter::default(),
        }
    }

    /// Returns the extent's bytes, in one buffer for each cell that it touches.
    ///
    /// `Error::UnknownSegment` means that the extent was moved or deleted.
    pub async fn read_extent(
        &self,
        extent: &Extent,
        layout: &SegmentLayout,
        class: IoClass,
    ) -> Result<Vec<Bytes>> {
        self.read_cells(extent, layout, class, Duration::ZERO, None)
            .await
    }

    /// Returns a plan for the cells of `extent` if it is a whole stripe, and parity would arrive sooner
    /// than some of its data.
    pub fn plan_stripe_read(
        &self,
        extent: &Extent,
        layout: &SegmentLayout,
        slack: Duration,
    ) -> Option<Arc<StripeRead>> {
        let data_column_count = layout.data_column_count();
        if extent.length_bytes != extent.stripe.cell_payload_bytes() * u32::from(data_column_count)
        {
            return None;
        }
        let estimate_latency = |drive| match self.drives.estimate_delay(drive) {
            Delay::Queued(_) => self.drives.delays.lock().estimate_latency(drive),
            Delay::Slow | Delay::Unavailable => Duration::MAX,
        };
        let latencies = Vec::from_iter(layout.list_drives().map(estimate_latency));
        tracing::trace!(target: "shinglefs_x", latencies = %format!("{:?}", latencies.iter().map(|l| l.as_millis()).collect::<Vec<_>>()).replace(' ', ""), "plan");
        Some(Arc::new(StripeRead {
            omitted_columns: select_omitted_columns(&latencies, data_column_count).or_else(|| (crate::knob("KE") > 0.0 && slack < URGENT_READ_SLACK).then(|| vec![data_column_count, data_column_count + 1]))?,
            cell_block_count: extent.stripe.cell_block_count,
            cells: vec![Default::default(); latencies.len()],
        }))
    }

    /// Like [`Self::read_extent`], for bytes that an application needs only after `slack`.
    pub async fn prefetch_extent(
        &self,
        extent: &Extent,
        layout: &SegmentLayout,
        slack: Duration,
        stripe: Option<&Arc<StripeRead>>,
    ) -> Result<Vec<Bytes>> {
        self.read_cells(
            extent,
            layout,
            IoClass::Read,
            slack.min(MAX_READ_SLACK),
            stripe,
        )
        .await
    }

    /// Returns the number of columns that the first cell of `extent` would be decoded from, or 0.
    pub fn count_decode_sources(&self, extent: &Extent, layout: &SegmentLayout) -> u8 {
        let is_decoded = split_into_cells(extent)
            .next()
            .is_some_and(|(column, _)| self.estimate_delay(layout, column) >= Delay::Slow);
        u8::from(is_decoded) * layout.data_column_count()
    }

    async fn read_cells(
        &self,
        extent: &Extent,
        layout: &SegmentLayout,
        class: IoClass,
        slack: Duration,
        stripe: Option<&Arc<StripeRead>>,
    ) -> Result<Vec<Bytes>> {
        try_join_all(
            split_into_cells(extent).map(|(column, cell_range)| async move {
                let first_block =
                    extent.stripe.first_block + (cell_range.start / BLOCK_PAYLOAD_BYTES) as u32;
                let end_block =
                    extent.stripe.first_block + cell_range.end.div_ceil(BLOCK_PAYLOAD_BYTES) as u32;
                let first = BlockAddress {
                    segment: layout.id,
                    column,
                    block: first_block,
                };
                let extract = |blocks| {
                    let skip_bytes = cell_range.start % BLOCK_PAYLOAD_BYTES;
                    convert_to_payload(first, blocks, skip_bytes, cell_range.len()).ok()
                };
                self.read_verified(
                    layout,
                    ColumnRange {
                        column,
                        blocks: first_block..end_block,
                        class,
                        slack,
                        is_direct_read_allowed: true,
                        stripe: stripe.cloned(),
                    },
                    extract,
                )
                .await
            }),
        )
        .await
    }

    /// Returns whole, verified blocks of a data or parity column. If `is_damaged`, they are
    /// decoded, since wrong parity passes its CRC.
    pub async fn read_column(
        &self,
        layout: &SegmentLayout,
        column: u8,
        blocks: Range<u32>,
        class: IoClass,
        is_damaged: bool,
    ) -> Result<Bytes> {
        let (first_block, block_count) = (blocks.start, blocks.len());
        let verify = |blocks: Bytes| {
            let is_valid = |(block, bytes)| {
                verify_block(
                    BlockAddress {
                        segment: layout.id,
                        column,
                        block,
                    },
                    layout.data_column_count(),
                    bytes,
                )
            };
            let is_complete = blocks.len() == block_count * BLOCK_SIZE_BYTES;
            (is_complete
                && (first_block..)
                    .zip(blocks.chunks(BLOCK_SIZE_BYTES))
                    .all(is_valid))
            .then_some(blocks)
        };
        let range = ColumnRange {
            column,
            blocks,
            is_direct_read_allowed: !is_damaged,
            stripe: None,
            class,
            slack: Duration::ZERO,
        };
        self.read_verified(layout, range, verify).await
    }

    /// Retries with the shard's current layout until `verify` accepts the blocks.
    async fn read_verified(
        &self,
        layout: &SegmentLayout,
        range: ColumnRange,
        verify: impl Fn(Bytes) -> Option<Bytes>,
    ) -> Result<Bytes> {
        let mut layout = Cow::Borrowed(layout);
        let mut waited = Duration::ZERO;
        loop {
            let start_time = Instant::now();
            let failure = match self.read_or_decode(&layout, &range, &verify).await {
                Ok(bytes) => return Ok(bytes),
                Err(failure) => failure,
            };
            waited += start_time.elapsed().min(UNAVAILABLE_TIMEOUT / 3) + RETRY_INTERVAL;
            let current = self
                .drives
                .cluster
                .call_shard(&GetSegment { segment: layout.id })
                .await?
                .layout;
            let is_retryable = (failure.silent_drives.iter())
                .any(|&drive| !self.drives.delays.lock().has_timed_out(drive));
            if current != *layout {
                layout = Cow::Owned(current);
            } else if failure.has_starting_node {
                waited = Duration::ZERO;
                sleep(RETRY_INTERVAL).await;
            } else if is_retryable && waited < UNAVAILABLE_TIMEOUT {
                sleep(RETRY_INTERVAL).await;
            } else {
                self.drives
                    .delays
                    .lock()
                    .record_timeout(&failure.silent_drives);
                tracing::error!(error = %failure.error, "read failed");
                return Err(failure.error);
            }
        }
    }

    async fn read_or_decode(
        &self,
        layout: &SegmentLayout,
        range: &ColumnRange,
        verify: &impl Fn(Bytes) -> Option<Bytes>,
    ) -> Result<Bytes, DecodeFailure> {
        // Boxed, so that the common path's future stays small.
        let rescue = async {
            if let Some(stripe) = &range.stripe && crate::knob("KE") > 0.0 && range.slack < URGENT_READ_SLACK && stripe.cell_block_count == range.blocks.len() as u32 {
                sleep(Duration::from_millis(crate::knob("KE") as u64)).await;
                let k = usize::from(layout.data_column_count());
                let list = || Vec::from_iter(stripe.cells.iter().map(|cell| cell.get().cloned()));
                while list().iter().flatten().count() + 2 < k { sleep(CHECK_INTERVAL).await; }
                let mut fetches: FuturesUnordered<_> = (0..layout.columns.len() as u8).map(|column| self.fetch_blocks(layout, column, range)).collect();
                while fetches.next().await.is_some() {
                    if list().iter().flatten().count() >= k && let Ok(blocks) = reconstruct_column(layout.id, range.blocks.start, stripe.cell_block_count, k as u8, &list(), range.column) && let Some(bytes) = verify(blocks) { return bytes; }
                }
            }
            std::future::pending().await
        };
        tokio::select! { biased; result = self.read_or_decode2(layout, range, verify) => result, bytes = Box::pin(rescue) => Ok(bytes) }
    }

    async fn read_or_decode2(
        &self,
        layout: &SegmentLayout,
        range: &ColumnRange,
        verify: &impl Fn(Bytes) -> Option<Bytes>,
    ) -> Result<Bytes, DecodeFailure> {
        let decode = |slack| {
            Box::pin(async move {
                let range = ColumnRange {
                    slack,
                    ..range.clone()
                };
                let blocks = self.decode_range(layout, &range).await?;
                Ok(verify(blocks).expect("decoded blocks are verified"))
            })
        };
        if range.is_direct_read_allowed && !self.try_bypass_drive(layout, range) {
            self.bypass_budget.record_start();
            let start_time = Instant::now();
            let deadline = start_time + range.slack;
            let hedge = async {
                // A prefetch leaves half of its slack to the decode.
                sleep(CHECK_INTERVAL.max(range.slack / 2)).await;
                let estimate_alternative = || self.estimate_decode_delay(layout, range.column);
                let should_hedge = || {
                    let delay = self.estimate_delay(layout, range.column);
                    range.should_hedge(delay, deadline, estimate_alternative)
                };
                let permit_count = self.max_cell_block_count.min(range.blocks.len() as u32);
                let _permits = loop {
                    if should_hedge() {
                        let permits = self.hedge_permits.acquire_many(permit_count).await;
                        if should_hedge() && self.try_admit_hedge(layout, range, deadline) {
                            break permits;
                        }
                    } else if range.slack < URGENT_READ_SLACK
                        && deadline.elapsed() >= MIN_URGENT_HEDGE_DELAY + Duration::from_millis(crate::knob("KH") as u64)
                        && self.try_take_bypass_token(layout, range, deadline.elapsed())
                    {
                        return decode(Duration::ZERO).await;
                    }
                    sleep(CHECK_INTERVAL).await;
                };
                let result = decode(deadline - Instant::now()).await;
                if result.is_ok()
                    && self.estimate_delay(layout, range.column) < Delay::Slow
                    && deadline.elapsed() > MIN_HEDGE_DELAY
                {
                    // No probe shows this fault, which may be in the node's link.
                    let drive = layout.columns[usize::from(range.column)].drive;
                    self.drives.delays.lock().record_slow_drive(drive);
                }
                result
            };
            tokio::select! {
                biased;
                result = self.fetch_blocks(layout, range.column, range) => match result.map(verify) {
                    Ok(Some(bytes)) => {
                        if start_time.elapsed() <= MAX_UNQUEUED_LATENCY {
                            self.bypass_budget.record_unqueued_read();
                        }
                        return Ok(bytes);
                    }
                    Ok(None) => self.report_suspect(layout, range.column, range),
                    Err(FetchError::Erasure(_)) => {}
                    Err(FetchError::UnknownVersion(error)) => return Err(error.into()),
                },
                result @ (Ok(_) | Err(DecodeFailure { error: Error::UnknownSegment { .. }, .. })) = hedge => {
                    return result;
                }
            }
        }
        decode(range.slack).await
    }

    /// Has the node of `column`, which has just answered, verify `range` in all columns.
    fn report_suspect(&self, layout: &SegmentLayout, column: u8, range: &ColumnRange) {
        (self.suspects).report_blocks(&self.drives.cluster, layout, column, range.blocks.clone());
    }

    fn estimate_delay(&self, layout: &SegmentLayout, column: u8) -> Delay {
        self.drives
            .estimate_delay(layout.columns[usize::from(column)].drive)
    }

    /// Returns the delay of the slowest among the k fastest columns other than `target_column`.
    fn estimate_decode_delay(&self, layout: &SegmentLayout, target_column: u8) -> Delay {
        let sources = (0..layout.columns.len() as u8).filter(|&column| column != target_column);
        let mut delays = Vec::from_iter(sources.map(|column| self.estimate_delay(layout, column)));
        delays.sort();
        delays[usize::from(layout.data_column_count()) - 1]
    }

    /// Succeeds if `range` should be decoded without a request to its own drive.
    fn try_bypass_drive(&self, layout: &SegmentLayout, range: &ColumnRange) -> bool {
        let delay = self.estimate_delay(layout, range.column);
        let estimate_alternative = || self.estimate_decode_delay(layout, range.column);
        range.is_omitted(range.column)
            || range.should_hedge(delay, Instant::now(), estimate_alternative)
            || matches!(delay, Delay::Queued(lateness) if lateness >= MIN_BYPASS_DELAY
                && self.try_take_bypass_token(layout, range, lateness))
    }

    fn try_admit_hedge(
        &self,
        layout: &SegmentLayout,
        range: &ColumnRange,
        deadline: Instant,
    ) -> bool {
        self.estimate_delay(layout, range.column) >= Delay::Slow
            || deadline.elapsed() >= UNBUDGETED_HEDGE_DELAY
            || self.bypass_budget.try_take_token()
    }

    fn try_take_bypass_token(
        &self,
        layout: &SegmentLayout,
        range: &ColumnRange,
        lateness: Duration,
    ) -> bool {
        range.class == IoClass::Read
            && range.stripe.is_none()
            && self.estimate_decode_delay(layout, range.column)
                < Delay::Queued(lateness / BYPASS_DELAY_FACTOR)
            && self.bypass_budget.try_take_token()
    }

    /// Bisects `range` after a media error, since a bad block erases only its own codeword.
    async fn decode_range(
        &self,
        layout: &SegmentLayout,
        range: &ColumnRange,
    ) -> Result<Bytes, DecodeFailure> {
        let mut remaining = vec![range.blocks.clone()];
        let mut parts = Vec::new();
        while let Some(blocks) = remaining.pop() {
            match self
                .decode_blocks(
                    layout,
                    &ColumnRange {
                        blocks: blocks.clone(),
                        ..range.clone()
                    },
                )
                .await
            {
                Ok(part) if blocks == range.blocks => return Ok(part),
                Ok(part) => parts.push(part),
                Err(failure) if failure.has_media_error && blocks.len() > 1 => {
                    let middle = blocks.start.midpoint(blocks.end);
                    remaining.extend([middle..blocks.end, blocks.start..middle]);
                }
                Err(failure) => return Err(failure),
            }
        }
        Ok(parts.concat().into())
    }

    /// Fetches k columns, and one more after each failure or delay, until the decode succeeds.
    async fn decode_blocks(
        &self,
        layout: &SegmentLayout,
        range: &ColumnRange,
    ) -> Result<Bytes, DecodeFailure> {
        let data_column_count = layout.data_column_count();
        let mut columns = vec![None; layout.columns.len()];
        let reconstruct = |columns: &[Option<Bytes>]| {
            let block_count = range.blocks.len() as u32;
            reconstruct_column(
                layout.id,
                range.blocks.start,
                block_count,
                data_column_count,
                columns,
                range.column,
            )
        };
        let fetch =
            |column: u8| async move { (column, self.fetch_blocks(layout, column, range).await) };
        let ranking = self.rank_sources(layout, range);
        let (first_sources, spare_sources) = ranking.split_at(data_column_count.into());
        let mut sources = VecDeque::from(spare_sources.to_vec());
        // The columns that have answered, or for which another one has been requested.
        let (mut is_settled, deadline) = (vec![false; ranking.len()], Instant::now() + range.slack);
        // A slow drive may be the only one that has not yet reset a freed segment's zone.
        let mut segment_check = std::pin::pin!(async {
            loop {
                sleep(RETRY_INTERVAL).await;
                if let Err(error) = self
                    .drives
                    .cluster
                    .call_shard(&GetSegment { segment: layout.id })
                    .await
                {
                    return error;
                }
            }
        });
        let mut fetches: FuturesUnordered<_> = first_sources.iter().copied().map(fetch).collect();
        let (mut silent_drives, mut has_media_error) = (Vec::new(), false);
        let (mut has_reset_zone, mut has_starting_node) = (false, false);
        loop {
            let next = tokio::select! {
                biased;
                next = fetches.next() => next,
                () = sleep(CHECK_INTERVAL) => {
                    // A spare that has turned slow since the ranking must not hide the one behind it.
                    (sources.make_contiguous())
                        .sort_by_cached_key(|&source| self.estimate_delay(layout, source) >= Delay::Slow);
                    for &column in &ranking {
                        if let Some(&source) = sources.front()
                            && !sources.contains(&column)
                            && !is_settled[usize::from(column)]
                            && range.should_hedge(self.estimate_delay(layout, column), deadline, || {
                                self.estimate_delay(layout, source)
                            })
                        {
                            is_settled[usize::from(column)] = true;
                            fetches.extend(sources.pop_front().map(fetch));
                        }
                    }
                    continue;
                }
                error = &mut segment_check, if has_reset_zone => return Err(error.into()),
            };
            if let Some((column, _)) = next {
                is_settled[usize::from(column)] = true;
            }
            match next {
                Some((_, Err(FetchError::UnknownVersion(error)))) => return Err(error.into()),
                Some((column, Ok(blocks))) => {
                    columns[usize::from(column)] = Some(blocks);
                    if columns.iter().flatten().count() < data_column_count.into() {
                        continue;
                    }
                    if let Ok(blocks) = reconstruct(&columns) {
                        return Ok(blocks);
                    }
                    self.report_suspect(layout, column, range);
                }
                Some((column, Err(FetchError::Erasure(error)))) => {
                    let drive = layout.columns[usize::from(column)].drive;
                    let health = self.drives.cluster.get_map().get_drive_health(drive);
                    // With an outdated map, the request may have reached a node without the drive.
                    let is_retryable =
                        error.is_transient() || matches!(error, Error::DriveFailed { .. });
                    if is_retryable && health != DriveHealth::Lost {
                        silent_drives.push(drive);
                        has_starting_node |= error.is_node_waiting();
                    }
                    has_reset_zone |= matches!(error, Error::AllocationMismatch { .. });
                    has_media_error |= matches!(error, Error::ZoneFailed { .. });
                }
                None => {
                    return reconstruct(&columns).map_err(|error| DecodeFailure {
                        error,
                        silent_drives,
                        has_starting_node,
                        has_media_error,
                    });
                }
            }
            fetches.extend(sources.pop_front().map(fetch));
        }
    }

    /// Orders the columns: available and fast ones first, then by recent latency, then at random.
    /// That of `range` is last, because its valid blocks help only if the others do not suffice.
    fn rank_sources(&self, layout: &SegmentLayout, range: &ColumnRange) -> Vec<u8> {
        let target_column = range.column;
        let mut columns: Vec<u8> = (0..layout.columns.len() as u8)
            .filter(|column| *column != target_column)
            .collect();
        let rotation = self.drives.cluster.environment().generate_u64() as usize % columns.len();
        columns.rotate_left(rotation);
        columns.push(target_column);
        columns.sort_by_cached_key(|&column| match self.estimate_delay(layout, column) {
            Delay::Queued(_) if column == target_column || range.is_omitted(column) => {
                Delay::Queued(Duration::MAX)
            }
            delay => delay,
        });
        columns
    }

    async fn fetch_blocks(
        &self,
        layout: &SegmentLayout,
        column: u8,
        range: &ColumnRange,
    ) -> Result<Bytes, FetchError> {
        let request = ReadBlocks {
            location: layout.columns[usize::from(column)],
            first_block: range.blocks.start,
            block_count: range.blocks.len() as u32,
            class: range.class,
            slack: range.slack,
        };
        let read_blocks = || self.drives.read_blocks(&request, column);
        let blocks = match &range.stripe {
            Some(stripe) if stripe.cell_block_count == request.block_count => {
                let cell = &stripe.cells[usize::from(column)];
                cell.get_or_try_init(read_blocks).await.cloned()
            }
            _ => read_blocks().await,
        };
        let blocks = blocks.map_err(FetchError::Erasure)?;
        let first = BlockAddress {
            segment: layout.id,
            column,
            block: range.blocks.start,
        };
        check_block_versions(first, &blocks).map_err(FetchError::UnknownVersion)?;
        Ok(blocks)
    }
}

/// Returns each data column that `extent` touches, with the byte range in that cell's payload.
fn split_into_cells(extent: &Extent) -> impl Iterator<Item = (u8, Range<usize>)> + use<> {
    let cell_bytes = extent.stripe.cell_payload_bytes() as usize;
    let start = extent.stripe_offset as usize;
    let end = start + extent.length_bytes as usize;
    (start / cell_bytes..end.div_ceil(cell_bytes)).map(move |column| {
        let cell_start = column * cell_bytes;
        (
            column as u8,
            start.saturating_sub(cell_start)..(end - cell_start).min(cell_bytes),
        )
    })
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::SegmentId;
    use shinglefs_protocol::segment::StripeAddress;

    use super::*;

    #[test]
    fn split_into_cells_covers_extent_exactly() {
        let stripe = StripeAddress {
            segment: SegmentId(1),
            first_block: 3,
            cell_block_count: 2,
        };
        let extent = Extent {
            file_offset: 0,
            length_bytes: 8200,
            stripe,
            stripe_offset: 16_300,
        };
        let cells: Vec<_> = split_into_cells(&extent).collect();
        assert_eq!(cells, [(1, 8140..8160), (2, 0..8160), (3, 0..20)]);
    }
}
