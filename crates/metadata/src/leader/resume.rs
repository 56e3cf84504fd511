//! Continues an open segment after a restart has closed one or two of its zones, or appends have missed them.
//!
//! Each such column is copied to a new zone of its drive, up to the length at which the others are fenced.
//!
//! Invariants:
//! - Every stripe that a writer may still commit lies below that length, so the new zone has it (I3).
//! - The old zone has never had a block beyond that length. The allocator proves that from a fence or from
//!   its grants, and otherwise seals the segment (I6).
//! - The old zone has its last committed block. Otherwise it is evidence of a drive with old contents,
//!   which reconciliation must find.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_allocation::ResumeTask;
use shinglefs_erasure::{BlockAddress, verify_block};
use shinglefs_protocol::drive::{ColumnLocation, IoClass, ReadBlocks};
use shinglefs_protocol::loss::ColumnLoss;
use shinglefs_protocol::maintenance::ReplaceColumn;
use shinglefs_protocol::segment::{Segment, SegmentLayout};
use shinglefs_protocol::worker::RebuildColumn;
use shinglefs_protocol::{Error, Result};

use super::columns::ColumnService;
use super::context::{BACKGROUND_DRIVE_TIMEOUT, LeaderContext};

/// A copy that takes longer is on a slow drive, where the segment would get no stripes.
const COPY_TIMEOUT: Duration = Duration::from_secs(30);

fn create_refusal(reason: String) -> Error {
    Error::Unavailable { reason }
}

pub struct SegmentResumer {
    context: Arc<LeaderContext>,
    columns: Arc<ColumnService>,
}

impl SegmentResumer {
    pub fn new(context: Arc<LeaderContext>, columns: Arc<ColumnService>) -> Self {
        Self { context, columns }
    }

    pub async fn replace_columns(&self, task: &ResumeTask) -> Result<SegmentLayout> {
        let segment = task.layout.id;
        let row =
            (self.context.group).read(|state| state.segments.get_segment(segment).cloned())?;
        if row.live_bytes == 0 {
            return Err(create_refusal(format!("{segment} is freed without a copy")));
        }
        let copies = task.columns.iter().map(async |&column| {
            let destination = self
                .columns
                .bind_column(
                    &row,
                    column,
                    Some(task.layout.columns[usize::from(column)].drive),
                )
                .await?;
            Result::<_>::Ok((
                column,
                destination,
                self.copy_column(task, column, destination).await,
            ))
        });
        let (mut layout, mut result) = (task.layout.clone(), Ok(()));
        for copy in join_all(Vec::from_iter(copies)).await {
            let (column, destination, copy_result) = match copy {
                Ok(copy) => copy,
                Err(error) => {
                    result = Err(error);
                    continue;
                }
            };
            let source = std::mem::replace(&mut layout.columns[usize::from(column)], destination);
            let request = ReplaceColumn {
                segment,
                column,
                // The column is not at `destination`, so that source releases the zone.
                source: if copy_result.is_ok() {
                    source
                } else {
                    destination
                },
                destination,
                loss: ColumnLoss::default(),
            };
            let is_replaced = self.columns.clone().replace_column(request).await?;
            let refusal = || create_refusal(format!("column {column} of {segment} has changed"));
            result = result
                .and(copy_result)
                .and(is_replaced.then_some(()).ok_or_else(refusal));
        }
        result.map(|()| layout)
    }

    async fn copy_column(
        &self,
        task: &ResumeTask,
        column: u8,
        destination: ColumnLocation,
    ) -> Result<()> {
        let (layout, block_count) = (&task.layout, task.block_count);
        let request = RebuildColumn {
            layout: layout.clone(),
            column,
            block_count,
            destination,
            // Wrong parity passes its CRC.
            is_decoded: column >= layout.data_column_count(),
            class: IoClass::Clean,
        };
        let loss = (self
            .context
            .call_drive(destination.drive, &request, COPY_TIMEOUT))
        .await?;
        let row: Arc<Segment> =
            (self.context.group).read(|state| state.segments.get_segment(layout.id).cloned())?;
        let last_block = row.committed_block_count.saturating_sub(1);
        if !loss.blocks.is_empty() || !self.has_valid_block(layout, column, last_block).await? {
            return Err(create_refusal(format!("column {column} has lost blocks")));
        }
        Ok(())
    }

    async fn has_valid_block(
        &self,
        layout: &SegmentLayout,
        column: u8,
        block: u32,
    ) -> Result<bool> {
        let location = layout.columns[usize::from(column)];
        let request = ReadBlocks {
            location,
            first_block: block,
            block_count: 1,
            class: IoClass::Clean,
            slack: Duration::ZERO,
        };
        let read = (self.context.cluster).call_drive(
            location.drive,
            &request,
            Vec::new(),
            BACKGROUND_DRIVE_TIMEOUT,
        );
        let address = BlockAddress {
            segment: layout.id,
            column,
            block,
        };
        Ok(verify_block(
            address,
            layout.data_column_count(),
            &read.await?.1,
        ))
    }
}
