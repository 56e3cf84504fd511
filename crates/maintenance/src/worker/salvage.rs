//! Reads a column past the codewords that cannot be decoded.
//!
//! Invariants:
//! - A block counts as lost only if every drive has either answered, or is unreadable in the cluster
//!   map. Any other failure fails the read.
//! - No read error counts as permanent. A loss lists each zone that is absent or has failed on one of
//!   its blocks, so that zone is kept, and [`retry_lost_blocks`] reads it again.
//! - No block counts as lost while more than two columns are absent or corrupt throughout. A faulty
//!   controller or firmware causes that too, and placeholders for all its zones would fill the cluster.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use shinglefs_erasure::{
    BlockAddress, check_block_versions, create_placeholder, is_placeholder, reconstruct_column,
    verify_block,
};
use shinglefs_protocol::drive::{ColumnLocation, IoClass, ReadBlocks};
use shinglefs_protocol::loss::{ColumnLoss, append_range};
use shinglefs_protocol::maintenance::ReportDamagedColumn;
use shinglefs_protocol::segment::{GetSegment, Segment, SegmentLayout};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, Error, PARITY_COLUMN_COUNT, Result, SegmentId};
use shinglefs_routing::ClusterClient;

use super::{STEP_TIMEOUT, Worker};
use crate::query::{query_shard, run_with_timeout};

/// Bounds the memory of a retry or a parity check, which no budget covers, to about 3 MiB.
const MAX_RETRY_BLOCK_COUNT: u32 = 64;

enum SourceBlock {
    Valid(Bytes),
    /// A placeholder, or in a zone that has been reset.
    Erased,
    /// The drive returned an error or invalid bytes. A later read may succeed.
    Failed,
}

struct Salvage<'a> {
    cluster: &'a ClusterClient,
    segment: &'a Segment,
    blocks: Range<u32>,
    class: IoClass,
}

impl Worker {
    /// Returns verified blocks as `SegmentReader::read_column` does, but with a placeholder for
    /// each block of the loss.
    pub(super) async fn salvage_column(
        &self,
        layout: &SegmentLayout,
        column: u8,
        blocks: Range<u32>,
        class: IoClass,
        is_damaged: bool,
    ) -> Result<(Bytes, ColumnLoss)> {
        let read = (self.reader).read_column(layout, column, blocks.clone(), class, is_damaged);
        match run_with_timeout(STEP_TIMEOUT, "a column read", read).await {
            Err(Error::Undecodable { .. }) => {}
            result => return Ok((result?, ColumnLoss::default())),
        }
        let cluster = &self.cluster;
        let segment = query_shard(cluster, GetSegment { segment: layout.id }).await?;
        let salvage = Salvage {
            cluster,
            segment: &segment,
            blocks,
            class,
        };
        let (data, loss) = salvage.decode_column(column).await?;
        if !loss.blocks.is_empty() {
            tracing::error!(segment = %layout.id, column, blocks = ?loss.blocks, "blocks cannot be decoded");
        }
        Ok((data, loss))
    }
}

/// Reports the first undamaged column with a placeholder that can now be decoded, so that it is rebuilt.
/// Fails if there is none.
pub async fn retry_lost_blocks(cluster: ClusterClient, row: Segment) -> Result<()> {
    let segment = row.layout.id;
    for (&column, loss) in row.list_losses() {
        if row.is_column_damaged(column) {
            continue;
        }
        for lost in &loss.blocks {
            for first_block in lost.clone().step_by(MAX_RETRY_BLOCK_COUNT as usize) {
                let salvage = Salvage {
                    cluster: &cluster,
                    segment: &row,
                    blocks: first_block..lost.end.min(first_block + MAX_RETRY_BLOCK_COUNT),
                    class: IoClass::Repair,
                };
                let (_, remaining_loss) = salvage.decode_column(column).await?;
                if remaining_loss.blocks != [salvage.blocks] {
                    let location = row.layout.columns[usize::from(column)];
                    return query_shard(&cluster, ReportDamagedColumn { segment, location }).await;
                }
            }
        }
    }
    let reason = format!("the lost blocks of {segment} still cannot be decoded");
    Err(Error::Unavailable { reason })
}

/// Whether `blocks` of the parity column `column` differ from the parity of the decoded data.
/// Valid blocks of undecodable codewords count as correct.
pub async fn is_parity_wrong(
    cluster: &ClusterClient,
    segment: &Segment,
    column: u8,
    blocks: Range<u32>,
) -> Result<bool> {
    let location = segment.layout.columns[usize::from(column)];
    for first_block in blocks.clone().step_by(MAX_RETRY_BLOCK_COUNT as usize) {
        let salvage = Salvage {
            cluster,
            segment,
            blocks: first_block..blocks.end.min(first_block + MAX_RETRY_BLOCK_COUNT),
            class: IoClass::Repair,
        };
        let stored = salvage
            .read_blocks(location, salvage.blocks.clone())
            .await?;
        let (expected, _) = salvage.decode_column(column).await?;
        if stored != expected {
            return Ok(true);
        }
    }
    Ok(false)
}

fn check_erasure_count(segment: SegmentId, column_count: usize) -> Result<()> {
    if column_count > PARITY_COLUMN_COUNT {
        let reason =
            format!("{column_count} columns of {segment} are absent or corrupt throughout");
        return Err(Error::Unavailable { reason });
    }
    Ok(())
}

impl Salvage<'_> {
    async fn decode_column(&self, column: u8) -> Result<(Bytes, ColumnLoss)> {
        let (layout, map) = (&self.segment.layout, self.cluster.get_map());
        let segment = layout.id;
        // An operator gives up an absent zone by removing its drive.
        let earlier_zones = (self.segment.list_absent_zones())
            .filter(|(_, zone)| map.drives.contains_key(&zone.drive));
        let (present_zones, absent_zones): (BTreeSet<_>, BTreeSet<_>) = (0..)
            .zip(layout.columns.iter().copied())
            .chain(earlier_zones)
            .partition(|(_, zone)| map.get_drive_health(zone.drive).is_readable());
        let absent_columns =
            (absent_zones.iter()).filter(|(_, zone)| layout.columns.contains(zone));
        let absent_count = absent_columns.count();
        check_erasure_count(segment, absent_count)?;
        let reads =
            (present_zones.iter()).map(|&(column, zone)| self.read_source_blocks(column, zone));
        let sources = try_join_all(reads).await?;
        // The zone of a column that has moved meanwhile may have been reset.
        if query_shard(self.cluster, GetSegment { segment })
            .await?
            .layout
            != *layout
        {
            let reason = format!("a column of {segment} has moved");
            return Err(Error::Unavailable { reason });
        }

        let mut output = Vec::with_capacity(self.blocks.len() * BLOCK_SIZE_BYTES);
        let mut loss = ColumnLoss::default();
        for (index, block) in self.blocks.clone().enumerate() {
            let mut codeword = vec![None; layout.columns.len()];
            let mut failed_zones = Vec::new();
            for (&(column, zone), blocks) in present_zones.iter().zip(&sources) {
                match &blocks[index] {
                    SourceBlock::Valid(bytes) => {
                        codeword[usize::from(column)] = Some(bytes.clone())
                    }
                    SourceBlock::Erased => {}
                    SourceBlock::Failed => failed_zones.push((column, zone)),
                }
            }
            // Stored parity of an undecodable codeword is kept, since an absent drive may return.
            let result = reconstruct_column(
                segment,
                block,
                1,
                layout.data_column_count(),
                &codeword,
                column,
            );
            match result.ok().or(codeword[usize::from(column)].take()) {
                Some(bytes) => output.extend_from_slice(&bytes),
                None => {
                    output.extend(create_placeholder(BlockAddress {
                        segment,
                        column,
                        block,
                    }));
                    append_range(&mut loss.blocks, block..block + 1);
                    loss.absent_zones.extend(failed_zones);
                }
            }
        }
        if !loss.blocks.is_empty() {
            let probes = (present_zones.iter())
                .filter(|(_, zone)| layout.columns.contains(zone))
                .map(|&(column, zone)| self.is_corrupt_throughout(column, zone));
            let results = try_join_all(probes).await?;
            let corrupt_count = results.iter().filter(|is_corrupt| **is_corrupt).count();
            check_erasure_count(segment, absent_count + corrupt_count)?;
            loss.absent_zones.extend(absent_zones);
        }
        Ok((output.into(), loss))
    }

    async fn read_blocks(&self, location: ColumnLocation, blocks: Range<u32>) -> Result<Bytes> {
        let request = ReadBlocks {
            location,
            first_block: blocks.start,
            block_count: blocks.len() as u32,
            class: self.class,
            slack: Duration::ZERO,
        };
        let call = (self.cluster).call_drive(location.drive, &request, Vec::new(), STEP_TIMEOUT);
        Ok(call.await?.1)
    }

    /// Samples the first, middle and last committed block. A zone that was reset or is short is
    /// not corrupt: its bytes cannot return.
    async fn is_corrupt_throughout(&self, column: u8, location: ColumnLocation) -> Result<bool> {
        let layout = &self.segment.layout;
        let last_block = self.segment.committed_block_count.saturating_sub(1);
        for block in BTreeSet::from([0, last_block / 2, last_block]) {
            let bytes = match self.read_blocks(location, block..block + 1).await {
                Err(Error::ZoneFailed { .. }) => continue,
                Err(Error::AllocationMismatch { .. }) => return Ok(false),
                result => result?,
            };
            let address = BlockAddress {
                segment: layout.id,
                column,
                block,
            };
            if bytes.iter().all(|byte| *byte == 0)
                || is_placeholder(address, &bytes)
                || verify_block(address, layout.data_column_count(), &bytes)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Reports the zone if it has new damage.
    async fn read_source_blocks(
        &self,
        column: u8,
        location: ColumnLocation,
    ) -> Result<Vec<SourceBlock>> {
        let layout = &self.segment.layout;
        let segment = layout.id;
        let (mut sources, mut is_damaged) = (Vec::new(), false);
        let mut remaining = vec![self.blocks.clone()];
        while let Some(blocks) = remaining.pop() {
            let result = self.read_blocks(location, blocks.clone()).await;
            let is_reset = matches!(result, Err(Error::AllocationMismatch { .. }));
            let mut data = match result {
                Err(Error::ZoneFailed { .. }) if blocks.len() > 1 => {
                    let middle = blocks.start.midpoint(blocks.end);
                    remaining.extend([middle..blocks.end, blocks.start..middle]);
                    continue;
                }
                Err(Error::ZoneFailed { .. } | Error::AllocationMismatch { .. }) => Bytes::new(),
                result => result?,
            };
            for block in blocks {
                let address = BlockAddress {
                    segment,
                    column,
                    block,
                };
                let bytes = data.split_to(data.len().min(BLOCK_SIZE_BYTES));
                check_block_versions(address, &bytes)?;
                sources.push(
                    if verify_block(address, layout.data_column_count(), &bytes) {
                        SourceBlock::Valid(bytes)
                    } else if is_reset || is_placeholder(address, &bytes) {
                        is_damaged |= is_reset;
                        SourceBlock::Erased
                    } else {
                        is_damaged = true;
                        SourceBlock::Failed
                    },
                );
            }
        }
        if is_damaged
            && layout.columns.contains(&location)
            && !self.segment.is_column_damaged(column)
        {
            query_shard(self.cluster, ReportDamagedColumn { segment, location }).await?;
        }
        Ok(sources)
    }
}
