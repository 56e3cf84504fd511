//! Follows a node's redirect of hot blocks to one of their copies in other nodes' caches.
//!
//! Invariant: a copy only adds a source. If its node fails or is late, the blocks come from their own
//! node, and no error of it reaches the caller.

use std::time::Duration;

use bytes::Bytes;
use shinglefs_protocol::cluster::NodeLiveness;
use shinglefs_protocol::drive::{
    IoClass, ReadBlocks, ReadCopiedBlocks, ReadOrRedirect, ReadOutcome,
};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, DriveId, Result};
use tokio::time::{Instant, sleep};

use crate::drive_caller::{DriveCaller, PROBE_INTERVAL};
use crate::drive_delays::Delay;

/// With this many, the 28 cells of a rank's file load the busiest of 80 nodes about twice as much as the mean.
const COPY_COUNT: u64 = 16;
/// A copy whose node still answers probes is late because of the readers' own load, until this time.
const MAX_COPY_DELAY: Duration = Duration::from_secs(3);

impl DriveCaller {
    /// Returns the payload of `request`. Each call of its drive's node has `timeout`.
    pub(crate) async fn call_drive_or_copy(
        &self,
        request: &ReadBlocks,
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
        match Box::pin(self.read_copy(request)).await {
            Some(payload) => Ok(payload),
            None => Box::pin(read_original()).await,
        }
    }

    /// Returns a drive of a working node among those that all mounts derive from the address of `request`.
    fn choose_copy_drive(&self, request: &ReadBlocks) -> Option<DriveId> {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let (map, location) = (self.cluster.get_map(), request.location);
        let address = [
            location.drive.0,
            location.allocation.0,
            request.first_block.into(),
        ];
        let hash = (address.into_iter()).fold(0, |hash: u64, word| {
            (hash.rotate_left(32) ^ word).wrapping_mul(MULTIPLIER)
        });
        let first_copy = self.cluster.environment().generate_u64() % COPY_COUNT;
        (first_copy..first_copy + COPY_COUNT).find_map(|copy| {
            let index = ((hash >> 32) + copy % COPY_COUNT) as usize % map.nodes.len().max(1);
            let (node, info) = map.nodes.iter().nth(index)?;
            let (&drive, _) = map
                .drives
                .iter()
                .find(|(_, drive)| drive.node == *node && !drive.is_failed)?;
            (info.liveness == NodeLiveness::Up && self.estimate_delay(drive) < Delay::Slow)
                .then_some(drive)
        })
    }

    async fn read_copy(&self, request: &ReadBlocks) -> Option<Bytes> {
        let (drive, copy_request) = (
            self.choose_copy_drive(request)?,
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
