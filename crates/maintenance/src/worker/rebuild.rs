//! Rebuilds or moves one column into a zone of this node.

use bytes::Bytes;
use futures::future::try_join;
use shinglefs_protocol::drive::{AppendBlocks, IoClass};
use shinglefs_protocol::loss::ColumnLoss;
use shinglefs_protocol::worker::RebuildColumn;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, LeaseEpoch, Result};
use shinglefs_storage::DriveService;

use super::Worker;

/// The largest transfer of a drive. It saves half of the seeks, which are a quarter of a cell's time.
const REPAIR_STEP_CELL_COUNT: u32 = 2;

impl Worker {
    /// Appends only blocks that passed their writer's hashes (I9), and placeholders. Each step is
    /// appended while the next one is read, so a task holds one step outside the memory budget.
    /// The zone stays open: the shard finishes it, unless its segment takes further stripes.
    pub async fn rebuild_column(
        &self,
        drive: &DriveService,
        request: RebuildColumn,
    ) -> Result<ColumnLoss> {
        let RebuildColumn {
            layout,
            column,
            block_count,
            destination: location,
            is_decoded,
            class,
        } = request;
        let cell_block_count = self.cluster.get_map().parameters.max_cell_block_count();
        let step_block_count = match class {
            IoClass::Repair => REPAIR_STEP_CELL_COUNT * cell_block_count,
            // Writers wait for the zone that this move frees. Its destination is mostly slow or
            // flapping, and then the number of commands limits it.
            IoClass::Clean => drive.get_max_transfer_block_count(),
            _ => cell_block_count,
        };
        let source_count = usize::from(layout.data_column_count());
        let append_step = async |step: Option<(u32, Bytes)>| {
            let Some((first_block, blocks)) = step else {
                return Ok(());
            };
            let append = AppendBlocks {
                location,
                epoch: LeaseEpoch(0),
                first_block,
                class,
            };
            drive.append_blocks(append, blocks).await
        };
        let (mut previous_step, mut loss) = (None, ColumnLoss::default());
        for first_block in (0..block_count).step_by(step_block_count as usize) {
            let block_count = step_block_count.min(block_count - first_block);
            let length_bytes = block_count as usize * BLOCK_SIZE_BYTES;
            if class == IoClass::Repair {
                self.repair_bandwidth
                    .pace_transfer(source_count * length_bytes)
                    .await;
            }
            let memory = match class {
                IoClass::UrgentRepair => &self.urgent_repair_memory,
                _ => &self.repair_memory,
            };
            let _permit = memory
                .reserve_bytes((source_count + 1) * length_bytes)
                .await;
            let range = first_block..first_block + block_count;
            let read = self.salvage_column(&layout, column, range, class, is_decoded);
            let ((), (blocks, step_loss)) =
                try_join(append_step(previous_step.take()), read).await?;
            loss.append_loss(step_loss);
            previous_step = Some((first_block, blocks));
        }
        append_step(previous_step).await?;
        Ok(loss)
    }
}
