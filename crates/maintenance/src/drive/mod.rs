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
use shinglefs_cluster::ClusterClient;
use shinglefs_erasure::{BlockAddress, check_block_versions, is_placeholder, verify_block};
use shinglefs_protocol::drive::{IoClass, ReadBlocks};
use shinglefs_protocol::maintenance::ReportDamagedColumn;
use shinglefs_protocol::worker::ColumnReference;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, Error, NodeId, Result};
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

/// Returns false if the column starts and ends with placeholders. A restored shard has no record of
/// that loss, so it must not take the zone for its column.
pub async fn has_column_data(
    drive: &DriveService,
    reference: ColumnReference,
    class: IoClass,
) -> Result<bool> {
    for block in [0, reference.committed_block_count.saturating_sub(1)] {
        let address = BlockAddress {
            segment: reference.segment,
            column: reference.column,
            block,
        };
        let data = read_intact_blocks(drive, reference, block..block + 1, class).await?;
        if data.is_some_and(|data| !is_placeholder(address, &data)) {
            return Ok(true);
        }
    }
    Ok(false)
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
