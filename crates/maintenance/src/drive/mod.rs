//! The checks that a node makes on its own drives.
//!
//! A check that fails is reported with the column's allocation id. The shard ignores the report
//! unless the column is still there, so a race with freeing or replacement marks nothing. A drive
//! that does not answer yields an error, never a report.

mod recent_columns;
pub mod reconcile;
pub mod scrub;

use std::ops::Range;

use bytes::Bytes;
use shinglefs_erasure::{BlockAddress, check_block_versions, is_placeholder, verify_block};
use shinglefs_protocol::drive::{IoClass, ReadBlocks};
use shinglefs_protocol::loss::{append_range, count_blocks};
use shinglefs_protocol::maintenance::ReportDamagedColumn;
use shinglefs_protocol::worker::ColumnReference;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, Error, NodeId, Result};
use shinglefs_routing::ClusterClient;
use shinglefs_storage::{DriveService, ZoneHeader};

use crate::query::query_shard;

/// Whether the map lists `drive` on `node`. A refused copy of a drive says nothing about its columns.
fn is_drive_accepted(cluster: &ClusterClient, node: NodeId, drive: &DriveService) -> bool {
    (cluster.get_map().drives.get(&drive.id())).is_some_and(|info| info.node == node)
}

fn create_header(reference: ColumnReference) -> ZoneHeader {
    let ColumnReference {
        segment,
        column,
        location,
        ..
    } = reference;
    ZoneHeader {
        segment,
        column,
        allocation: location.allocation,
    }
}

/// Returns `blocks` if each is valid or a placeholder. An unknown format version is an error.
async fn read_intact_blocks(
    drive: &DriveService,
    reference: ColumnReference,
    blocks: Range<u32>,
    class: IoClass,
) -> Result<Option<Bytes>> {
    let ColumnReference {
        segment,
        column,
        data_column_count,
        location,
        ..
    } = reference;
    let request = ReadBlocks {
        location,
        first_block: blocks.start,
        block_count: blocks.len() as u32,
        class,
        slack: std::time::Duration::ZERO,
    };
    let data = match drive.read_blocks(request).await {
        Err(Error::ZoneFailed { .. } | Error::AllocationMismatch { .. }) => return Ok(None),
        result => result?,
    };
    let get_address = |block| BlockAddress {
        segment,
        column,
        block,
    };
    check_block_versions(get_address(blocks.start), &data)?;
    let is_intact =
        (blocks.map(get_address).zip(data.chunks(BLOCK_SIZE_BYTES))).all(|(address, bytes)| {
            verify_block(address, data_column_count, bytes) || is_placeholder(address, bytes)
        });
    Ok(is_intact.then_some(data))
}

/// Returns whether the zone's header and its last committed block are valid.
pub async fn inspect_column(
    drive: &DriveService,
    reference: ColumnReference,
    class: IoClass,
) -> Result<bool> {
    // The header is written with the first append.
    let Some(last_block) = reference.committed_block_count.checked_sub(1) else {
        return Ok(true);
    };
    Ok(drive.load_header_as(reference.location.zone, class).await?
        == Some(create_header(reference))
        && read_intact_blocks(drive, reference, last_block..last_block + 1, class)
            .await?
            .is_some())
}

/// Serves `FindPlaceholders`. A restored shard has no record of the losses of later rebuilds.
pub async fn find_placeholders(
    drive: &DriveService,
    reference: ColumnReference,
) -> Result<Option<Vec<Range<u32>>>> {
    const READ_BLOCK_COUNT: u32 = 256;
    let (class, block_count) = (IoClass::Repair, reference.committed_block_count);
    if !inspect_column(drive, reference, class).await? {
        return Ok(None);
    }
    let mut placeholders = Vec::new();
    for first_block in (0..block_count).step_by(READ_BLOCK_COUNT as usize) {
        let blocks = first_block..block_count.min(first_block + READ_BLOCK_COUNT);
        // Scrub reports a column with invalid blocks, and its rebuild then records the whole loss.
        let data = read_intact_blocks(drive, reference, blocks.clone(), class).await?;
        for (block, bytes) in blocks.zip(data.unwrap_or_default().chunks(BLOCK_SIZE_BYTES)) {
            let address = BlockAddress {
                segment: reference.segment,
                column: reference.column,
                block,
            };
            if is_placeholder(address, bytes) {
                append_range(&mut placeholders, block..block + 1);
            }
        }
    }
    Ok((count_blocks(&placeholders) < block_count as usize).then_some(placeholders))
}

async fn report_damage(cluster: &ClusterClient, reference: ColumnReference) -> Result<()> {
    let ColumnReference {
        segment, location, ..
    } = reference;
    tracing::info!(%segment, ?location, "a column is damaged, unless it has just been freed");
    match query_shard(cluster, ReportDamagedColumn { segment, location }).await {
        Err(Error::UnknownSegment { .. }) => Ok(()),
        result => result,
    }
}
