//! Reads a column from its drive, or decodes it from the segment's other columns.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use shinglefs_cluster::ClusterClient;
use shinglefs_erasure::{
    BlockAddress, check_block_versions, convert_to_payload, reconstruct_column, verify_block,
};
use shinglefs_protocol::cluster::DriveHealth;
use shinglefs_protocol::drive::{IoClass, MAX_READ_SLACK, ReadBlocks};
use shinglefs_protocol::segment::{Extent, GetSegment, SegmentLayout};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, DriveId, Error, Result};
use tokio::time::{Instant, sleep};

use crate::decode_policy::{DecodePolicy, HEDGE_DELAY};
use crate::drive_caller::DriveCaller;
use crate::drive_outages::DriveOutages;

/// One in this many reads still goes to a slow drive, so that its recovery is measured.
const SLOW_DRIVE_PROBE_DIVISOR: u64 = 16;
/// How long a read waits for unreachable nodes to return before it fails. Time in which the shard
/// is unavailable too, or a node waits for the cluster map, does not count, so a read outlasts a restart of the whole cluster.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct SegmentReader {
    drives: Arc<DriveCaller>,
    policy: Arc<DecodePolicy>,
    outages: Arc<DriveOutages>,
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
        Self {
            drives: Arc::new(DriveCaller::new(cluster)),
            policy: Arc::new(DecodePolicy::new()),
            outages: Arc::default(),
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
        self.read_cells(extent, layout, class, Duration::ZERO).await
    }

    /// Like [`Self::read_extent`], for bytes that an application needs only after `slack`.
    pub async fn prefetch_extent(
        &self,
        extent: &Extent,
        layout: &SegmentLayout,
        slack: Duration,
    ) -> Result<Vec<Bytes>> {
        self.read_cells(extent, layout, IoClass::Read, slack.min(MAX_READ_SLACK))
            .await
    }

    /// Returns the number of columns that the first cell of `extent` would be decoded from, or 0.
    pub fn count_decode_sources(&self, extent: &Extent, layout: &SegmentLayout) -> u8 {
        let is_decoded = split_into_cells(extent).next().is_some_and(|(column, _)| {
            !self
                .drives
                .is_available(layout.columns[usize::from(column)].drive)
                || self.is_slow_and_decodable(layout, column)
        });
        u8::from(is_decoded) * layout.data_column_count()
    }

    async fn read_cells(
        &self,
        extent: &Extent,
        layout: &SegmentLayout,
        class: IoClass,
        slack: Duration,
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
            let is_retryable =
                (failure.silent_drives.iter()).any(|&drive| !self.outages.has_timed_out(drive));
            if current != *layout {
                layout = Cow::Owned(current);
            } else if failure.has_starting_node {
                waited = Duration::ZERO;
                sleep(RETRY_INTERVAL).await;
            } else if is_retryable && waited < UNAVAILABLE_TIMEOUT {
                sleep(RETRY_INTERVAL).await;
            } else {
                self.outages.record_timeout(&failure.silent_drives);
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
        let drive = layout.columns[usize::from(range.column)].drive;
        let estimate_latency = || {
            let is_usable = |source| self.is_usable_source(source);
            (self.policy).estimate_decode_latency(layout, drive, is_usable)
        };
        if range.is_direct_read_allowed
            && self.is_direct_read_preferred(layout, range.column)
            && !(range.class == IoClass::Read
                && self.policy.try_bypass_drive(drive, estimate_latency))
        {
            self.policy.record_request();
            let hedge = async {
                let deadline = Instant::now() + range.slack;
                // Nothing waits for a probe of a slow drive.
                if !self.drives.is_slow(drive) {
                    sleep(HEDGE_DELAY).await;
                }
                // The drive may have been listed as slow only after this read was queued.
                while !self.is_slow_and_decodable(layout, range.column)
                    && (range.class != IoClass::Read
                        || !(self.policy).try_hedge_read(drive, deadline, estimate_latency()))
                {
                    sleep(HEDGE_DELAY).await;
                }
                decode(Duration::ZERO).await
            };
            tokio::select! {
                biased;
                result = self.fetch_blocks(layout, range.column, range) => match result.map(verify) {
                    Ok(Some(bytes)) => return Ok(bytes),
                    Ok(None) | Err(FetchError::Erasure(_)) => {}
                    Err(FetchError::UnknownVersion(error)) => return Err(error.into()),
                },
                result @ (Ok(_) | Err(DecodeFailure { error: Error::UnknownSegment { .. }, .. })) = hedge => {
                    return result;
                }
            }
        }
        decode(range.slack).await
    }

    fn is_direct_read_preferred(&self, layout: &SegmentLayout, column: u8) -> bool {
        let drive = layout.columns[usize::from(column)].drive;
        let is_probe = || {
            let random_value = self.drives.cluster.environment().generate_u64();
            random_value.is_multiple_of(SLOW_DRIVE_PROBE_DIVISOR)
        };
        self.drives.is_available(drive)
            && (!self.is_slow_and_decodable(layout, column) || is_probe())
    }

    fn is_usable_source(&self, drive: DriveId) -> bool {
        self.drives.is_available(drive) && !self.drives.is_slow(drive)
    }

    /// Whether the drive of `column` is slow, and k other columns are on available, fast drives.
    fn is_slow_and_decodable(&self, layout: &SegmentLayout, column: u8) -> bool {
        let drives = &self.drives;
        let sources = layout
            .list_drives()
            .filter(|&drive| self.is_usable_source(drive));
        drives.is_slow(layout.columns[usize::from(column)].drive)
            && sources.count() >= layout.data_column_count().into()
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
                        ..*range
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
        let mut sources = self.rank_sources(layout, range.column).into_iter();
        let mut fetches: FuturesUnordered<_> = sources
            .by_ref()
            .take(data_column_count.into())
            .map(fetch)
            .collect();
        let (mut silent_drives, mut has_media_error) = (Vec::new(), false);
        let (mut has_reset_zone, mut has_starting_node) = (false, false);
        loop {
            let next = tokio::select! {
                biased;
                next = fetches.next() => next,
                () = sleep(2 * HEDGE_DELAY), if sources.len() > 0 && fetches.len() == 1 => {
                    fetches.extend(sources.next().map(fetch));
                    continue;
                }
                // A slow drive may be the only one that has not yet reset a freed segment's zone.
                Err(error) = async {
                    sleep(HEDGE_DELAY).await;
                    self.drives.cluster.call_shard(&GetSegment { segment: layout.id }).await
                }, if has_reset_zone => return Err(error.into()),
            };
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
                }
                Some((column, Err(FetchError::Erasure(error)))) => {
                    let drive = layout.columns[usize::from(column)].drive;
                    let health = self.drives.cluster.get_map().get_drive_health(drive);
                    if error.is_transient() && health != DriveHealth::Lost {
                        silent_drives.push(drive);
                        has_starting_node |= matches!(error, Error::NodeStarting { .. });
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
            fetches.extend(sources.next().map(fetch));
        }
    }

    /// Orders the columns: available and fast ones first, then by recent latency, then at random.
    /// `target_column` is last, because its valid blocks help only if the others do not suffice.
    fn rank_sources(&self, layout: &SegmentLayout, target_column: u8) -> Vec<u8> {
        let mut columns: Vec<u8> = (0..layout.columns.len() as u8)
            .filter(|column| *column != target_column)
            .collect();
        let rotation = self.drives.cluster.environment().generate_u64() as usize % columns.len();
        columns.rotate_left(rotation);
        columns.sort_by_cached_key(|column| {
            self.policy
                .latencies
                .estimate_latency(layout.columns[usize::from(*column)].drive)
        });
        columns.push(target_column);
        columns.sort_by_cached_key(|column| {
            let drive = layout.columns[usize::from(*column)].drive;
            (!self.drives.is_available(drive), self.drives.is_slow(drive))
        });
        columns
    }

    async fn fetch_blocks(
        &self,
        layout: &SegmentLayout,
        column: u8,
        range: &ColumnRange,
    ) -> Result<Bytes, FetchError> {
        let location = layout.columns[usize::from(column)];
        let drive = location.drive;
        let get_health = || self.drives.cluster.get_map().get_drive_health(drive);
        if self.outages.has_timed_out(drive) && !get_health().is_readable() {
            let reason = format!("{drive} has been silent for {UNAVAILABLE_TIMEOUT:?}");
            return Err(FetchError::Erasure(Error::Unavailable { reason }));
        }
        let request = ReadBlocks {
            location,
            first_block: range.blocks.start,
            block_count: range.blocks.len() as u32,
            class: range.class,
            slack: range.slack,
        };
        let _timer = self.policy.latencies.start_timer(drive, range.slack);
        let result = self.drives.call(drive, &request, Vec::new()).await;
        let blocks = result.map_err(FetchError::Erasure)?;
        self.policy.record_reply(drive);
        self.outages.record_reply(drive);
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
