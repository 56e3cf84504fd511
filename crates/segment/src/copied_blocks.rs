//! Follows a node's redirect of hot blocks to one of their copies in other nodes' caches.
//!
//! Invariant: a copy only adds a source. If its node fails or is late, the blocks come from their own
//! node, and no error of it reaches the caller.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use shinglefs_protocol::cluster::NodeLiveness;
use shinglefs_protocol::drive::{
    IoClass, ReadBlocks, ReadCopiedBlocks, ReadOrRedirect, ReadOutcome,
};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, DriveId, MAX_DATA_COLUMN_COUNT, Result};
use tokio::time::{Instant, sleep};

use crate::drive_caller::{DriveCaller, PROBE_INTERVAL};
use crate::drive_delays::Delay;

/// Fewer copies of a cell would overload their nodes if it is a whole file, and more its own node.
const COPY_COUNTS: RangeInclusive<usize> = 8..=16;
/// A copy whose node still answers probes is late because of the readers' own load, until this time.
const MAX_COPY_DELAY: Duration = Duration::from_secs(3);

/// Returns the indexes of the nodes that hold the copies of `request`, which reads `column`. The cells of
/// a stripe have consecutive ranges of nodes, so each stripe loads all nodes equally.
fn list_copy_nodes(request: &ReadBlocks, column: u8, node_count: usize) -> Vec<usize> {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let address = [request.location.allocation.0, request.first_block.into(), if crate::knob("OLDCOPY", 0.0) > 0.0 { request.location.drive.0 } else { 0 }];
    let hash = (address.into_iter()).fold(0, |hash: u64, word| {
        (hash.rotate_left(32) ^ word).wrapping_mul(MULTIPLIER)
    });
    let node_count = node_count.max(1);
    let round_count = (COPY_COUNTS.start() * MAX_DATA_COLUMN_COUNT).div_ceil(node_count);
    let get_start = |column: usize| column * round_count * node_count / MAX_DATA_COLUMN_COUNT;
    (get_start(column.into())..if crate::knob("OLDCOPY", 0.0) > 0.0 { usize::MAX } else { get_start(usize::from(column) + 1) })
        .take(*COPY_COUNTS.end())
        .map(|offset| ((hash >> 32) as usize + offset) % node_count)
        .collect()
}

impl DriveCaller {
    /// Returns the payload of `request`, which reads `column`. Each call of its drive's node has `timeout`.
    pub(crate) async fn call_drive_or_copy(
        &self,
        request: &ReadBlocks,
        column: u8,
        timeout: Duration,
    ) -> Result<Bytes> {
        let drive = request.location.drive;
        let read_original = async || {
            Ok(self
                .cluster
                .call_drive(drive, request, Vec::new(), timeout)
                .await?
                .1)
        };
        if request.class != IoClass::Read {
            return read_original().await;
        }
        let redirectable = ReadOrRedirect(request.clone());
        if let (ReadOutcome::Blocks, payload) = self
            .cluster
            .call_drive(drive, &redirectable, Vec::new(), timeout)
            .await?
        {
            return Ok(payload);
        }
        // Boxed, so that the common path's future stays small.
        match Box::pin(self.read_copy(request, column)).await {
            Some(payload) => Ok(payload),
            None => Box::pin(read_original()).await,
        }
    }

    /// Returns a drive of a working node among those that all mounts derive from the address of `request`.
    fn choose_copy_drive(&self, request: &ReadBlocks, column: u8) -> Option<DriveId> {
        let map = self.cluster.get_map();
        let mut indexes = list_copy_nodes(request, column, map.nodes.len());
        let rotation = self.cluster.environment().generate_u64() as usize % indexes.len();
        indexes.rotate_left(rotation);
        indexes.into_iter().find_map(|index| {
            let (node, info) = map.nodes.iter().nth(index)?;
            let (&drive, _) = map
                .drives
                .iter()
                .find(|(_, drive)| drive.node == *node && !drive.is_failed)?;
            (info.liveness == NodeLiveness::Up && self.estimate_delay(drive) < Delay::Slow)
                .then_some(drive)
        })
    }

    async fn read_copy(&self, request: &ReadBlocks, column: u8) -> Option<Bytes> {
        let (drive, copy_request) = (
            self.choose_copy_drive(request, column)?,
            ReadCopiedBlocks(request.clone()),
        );
        let (start_time, max_delay) = (Instant::now(), request.slack + MAX_COPY_DELAY);
        let wait_for_fault = async {
            while self.estimate_delay(drive) < Delay::Slow && start_time.elapsed() < max_delay {
                sleep(PROBE_INTERVAL / 2).await;
            }
        };
        let (_, payload) = tokio::select! {
            biased;
            result = self.cluster.call_drive(drive, &copy_request, Vec::new(), max_delay) => result.ok()?,
            () = wait_for_fault => return None,
            never = self.probe_drive(drive, start_time) => match never {},
        };
        (payload.len() == request.block_count as usize * BLOCK_SIZE_BYTES).then_some(payload)
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::drive::ColumnLocation;
    use shinglefs_protocol::{AllocationId, ZoneId};

    use super::*;

    #[test]
    fn copies_of_one_stripe_load_all_nodes_equally() {
        for node_count in [10, 12, 32, 79, 80, 128] {
            let mut copy_counts = vec![0; node_count];
            for column in 0..MAX_DATA_COLUMN_COUNT as u8 {
                let request = ReadBlocks {
                    location: ColumnLocation {
                        drive: DriveId(column.into()),
                        zone: ZoneId(column.into()),
                        allocation: AllocationId(7),
                    },
                    first_block: 2048,
                    block_count: 2048,
                    class: IoClass::Read,
                    slack: Duration::ZERO,
                };
                let indexes = list_copy_nodes(&request, column, node_count);
                assert!(COPY_COUNTS.contains(&indexes.len()), "{indexes:?}");
                indexes.into_iter().for_each(|index| copy_counts[index] += 1);
            }
            assert_eq!(copy_counts.iter().min(), copy_counts.iter().max());
        }
    }
}
