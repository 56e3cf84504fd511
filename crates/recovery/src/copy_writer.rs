//! Writes a node's copy of a group, and finds the zones for it (K831, K730).
//!
//! A copy is written beside its predecessor if the node has the empty zones. Otherwise the predecessor's
//! own zones suffice, so only the growth of the metadata needs new ones.
//!
//! Invariants:
//! - A complete copy is overwritten only if its successor fits, another holder has a more recent one,
//!   and no other holder overwrites its own. The successor has all its other zones before it takes the
//!   first of those. Before protocol version 10, other overwrites and the successor's length are not known.
//! - A copy that does not fit keeps no zone (K862). After another failure, a holder without a complete copy
//!   keeps the attempt's zones for its retry, because they may be the predecessor's.
//! - A copy takes zones of the cleaner's reserve only if its predecessor returns as many.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{Error, GroupId, NodeId, Result};

use crate::archive::{ArchiveHeader, ArchiveReader, ByteStream};
use crate::copy_schedule::list_holders;
use crate::copy_store::{CopyStore, CopyZone};
use crate::export::{download_from_leader, download_measured_archive};
use crate::messages::{CALL_TIMEOUT, DriveScan, ScanDataDrives};

/// The result of one download of an archive.
enum Attempt {
    Stored,
    /// The archive needs `zone_count` zones, and `error` names a drive that had none.
    Incomplete {
        zone_count: usize,
        error: Error,
    },
}

/// Its caller writes one copy at a time.
pub(crate) struct CopyWriter {
    node: NodeId,
    pub store: CopyStore,
    /// How long the shard keeps the segments that a copy refers to.
    retention: Duration,
    overwritten_group: Mutex<Option<GroupId>>,
}

/// Clears [`CopyWriter::overwritten_group`], also if the copy is cancelled.
struct OverwriteGuard<'a>(&'a CopyWriter);

impl Drop for OverwriteGuard<'_> {
    fn drop(&mut self) {
        *self.0.overwritten_group.lock() = None;
    }
}

impl CopyWriter {
    pub fn new(node: NodeId, store: CopyStore, retention: Duration) -> Self {
        Self {
            node,
            store,
            retention,
            overwritten_group: Mutex::default(),
        }
    }

    /// Answers [`ScanDataDrives`].
    pub async fn report_drive_scan(&self) -> Result<DriveScan> {
        let (_, mut scan) = self.store.scan_drives().await?;
        if self.store.cluster.get_map().active_protocol_version >= PROTOCOL_VERSION_10 {
            scan.overwritten_group = *self.overwritten_group.lock();
        }
        Ok(scan)
    }

    /// Stores a new copy of `group`. The caller deletes what it supersedes.
    pub async fn copy_group(&self, group: GroupId) -> Result<()> {
        let zones = self.store.list_group_zones(group).await?;
        // The predecessor's zones refill the reserve. Without one, the trash and the cleaner do,
        // unless the cluster is full.
        let available_bytes = (self.store.cluster.get_usage()).get_reported_available_bytes();
        let class = match zones.header.is_some()
            || available_bytes > self.store.get_part_capacity_bytes() as u64
        {
            true => AllocationClass::Repair,
            false => AllocationClass::Foreground,
        };
        let result = match self.write_copy(group, zones.incomplete_zones, class).await {
            Ok(Attempt::Incomplete { zone_count, error }) => {
                match self.copy_to_full_node(group, zone_count).await {
                    Ok(false) => Err(error),
                    result => result.map(drop),
                }
            }
            result => result.map(drop),
        };
        if let Err(Error::NoEmptyZone { .. }) = result {
            for zone in self.store.list_group_zones(group).await?.incomplete_zones {
                zone.reset_zone().await?;
            }
        }
        result
    }

    async fn write_copy(
        &self,
        group: GroupId,
        reused_zones: Vec<CopyZone>,
        class: AllocationClass,
    ) -> Result<Attempt> {
        let frames = download_from_leader(&self.store.cluster, group, Some(self.retention)).await?;
        let reused_zones = reused_zones.into_iter().map(Some).collect();
        self.write_frames(frames, reused_zones, class).await
    }

    async fn write_frames(
        &self,
        mut frames: ByteStream,
        reused_zones: Vec<Option<CopyZone>>,
        class: AllocationClass,
    ) -> Result<Attempt> {
        let first_frame = stream::iter(frames.try_next().await?.map(Ok));
        let (header, _) = ArchiveReader::open(first_frame.clone().boxed()).await?;
        let length_bytes = Arc::new(AtomicUsize::new(0));
        let counter = length_bytes.clone();
        let mut bytes = (first_frame.chain(frames))
            .inspect_ok(move |frame| _ = counter.fetch_add(frame.len(), Ordering::Relaxed))
            .fuse()
            .boxed();
        match (self
            .store
            .write_copy(header, &mut bytes, reused_zones, class))
        .await
        {
            Err(error @ Error::NoEmptyZone { .. }) => {
                // This also ends the transfer, which holds a clone of the leader's state.
                while bytes.try_next().await?.is_some() {}
                let capacity_bytes = self.store.get_part_capacity_bytes();
                let zone_count = length_bytes
                    .load(Ordering::Relaxed)
                    .div_ceil(capacity_bytes);
                Ok(Attempt::Incomplete { zone_count, error })
            }
            result => result.map(|()| Attempt::Stored),
        }
    }

    /// Replaces the predecessor with a copy of `zone_count` zones, which has not fitted beside it.
    /// Returns whether it has.
    async fn copy_to_full_node(&self, group: GroupId, zone_count: usize) -> Result<bool> {
        let zones = self.store.list_group_zones(group).await?;
        let count_spare_zones = |class| {
            let counts = self.store.list_spare_counts(class);
            counts.map(|count| count.max(0) as usize).sum::<usize>()
        };
        let Some(header) = zones.header.filter(|_| {
            zone_count <= zones.count_zones() + count_spare_zones(AllocationClass::Repair)
        }) else {
            return Ok(false);
        };
        let reused_zones = zones.incomplete_zones;
        if zone_count <= reused_zones.len() + count_spare_zones(AllocationClass::Clean) {
            let attempt = self.write_copy(group, reused_zones, AllocationClass::Clean);
            return Ok(matches!(attempt.await?, Attempt::Stored));
        }
        // Of two holders that do this at once, at least one sees the other.
        *self.overwritten_group.lock() = Some(group);
        let _guard = OverwriteGuard(self);
        if !self.can_overwrite_copy(header).await {
            return Ok(false);
        }
        let (zone_count, frames) = self.download_successor(group, zone_count).await?;
        tracing::info!(%group, zone_count, "overwriting a metadata copy");
        let mut reused_zones = Vec::from_iter(reused_zones.into_iter().map(Some));
        let other_count = zone_count.saturating_sub(zones.complete_zones.len());
        reused_zones.resize(other_count.max(reused_zones.len()), None);
        reused_zones.extend(zones.complete_zones.into_iter().map(Some));
        let attempt = self.write_frames(frames, reused_zones, AllocationClass::Repair);
        Ok(matches!(attempt.await?, Attempt::Stored))
    }

    /// Returns the zones that a new archive needs, and its frames. The metadata may have grown since an
    /// earlier one needed `earlier_count` (K860).
    async fn download_successor(
        &self,
        group: GroupId,
        earlier_count: usize,
    ) -> Result<(usize, ByteStream)> {
        let (cluster, retention) = (&self.store.cluster, Some(self.retention));
        if cluster.get_map().active_protocol_version < PROTOCOL_VERSION_10 {
            return Ok((
                earlier_count,
                download_from_leader(cluster, group, retention).await?,
            ));
        }
        let (length_bytes, frames) = download_measured_archive(cluster, group, retention).await?;
        Ok((
            (length_bytes as usize).div_ceil(self.store.get_part_capacity_bytes()),
            frames,
        ))
    }

    async fn can_overwrite_copy(&self, header: ArchiveHeader) -> bool {
        let (map, mut has_successor) = (self.store.cluster.get_map(), false);
        for holder in list_holders(&map, header.group) {
            if holder != self.node {
                let address = &map.nodes[&holder].address;
                let call = (self.store.cluster.rpc()).call(address, &ScanDataDrives, CALL_TIMEOUT);
                match call.await {
                    Ok(scan) if scan.overwritten_group != Some(header.group) => {
                        // The node id orders equal copies.
                        has_successor |= (scan.copies.iter()).any(|&copy| {
                            copy.group == header.group && (copy, holder) > (header, self.node)
                        });
                    }
                    _ => return false,
                }
            }
        }
        has_successor
    }
}
