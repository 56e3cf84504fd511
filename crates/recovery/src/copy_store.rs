//! Archives in zones of a node's data drives, which can be found and read without any metadata.
//!
//! Each zone holds one part as column 0 of a segment with one data column: a [`PartDescriptor`] in
//! block 0, then the part's bytes. The ids in its header have term 0, so no shard claims or resets it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shinglefs_erasure::{BlockAddress, convert_to_payload, encode_stripe};
use shinglefs_protocol::cluster::DriveHealth;
use shinglefs_protocol::drive::{
    AllocationClass, AppendBlocks, BindZone, ColumnLocation, FinishZone, IoClass, ReadBlocks,
    ResetZone,
};
use shinglefs_protocol::{
    AllocationId, BLOCK_PAYLOAD_BYTES, DriveId, Error, GroupId, LeaseEpoch, Result, SegmentId,
    ShardId, ZoneId, codec,
};
use shinglefs_routing::ClusterClient;
use shinglefs_storage::{
    COMMIT_MARK_SEGMENT, DriveService, StorageService, ZoneHeader, ZoneState, ZoneSummary,
};

use crate::archive::{ArchiveHeader, ByteStream};
use crate::messages::DriveScan;

/// Blocks in one read or append: 1 MiB.
const TRANSFER_BLOCK_COUNT: usize = 256;
const TRANSFER_BYTES: usize = TRANSFER_BLOCK_COUNT * BLOCK_PAYLOAD_BYTES;
const IO_CLASS: IoClass = IoClass::Clean;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PartDescriptor {
    header: ArchiveHeader,
    index: u32,
    is_last: bool,
    length_bytes: u64,
}

#[derive(Clone)]
pub(crate) struct CopyZone {
    drive: Arc<DriveService>,
    segment: SegmentId,
    location: ColumnLocation,
}

impl CopyZone {
    /// `range` counts the payload bytes of all blocks.
    async fn read_payload(&self, range: Range<usize>) -> Result<Bytes> {
        let (location, block) = (self.location, (range.start / BLOCK_PAYLOAD_BYTES) as u32);
        let request = ReadBlocks {
            location,
            first_block: block,
            block_count: range.end.div_ceil(BLOCK_PAYLOAD_BYTES) as u32 - block,
            class: IO_CLASS,
            slack: Duration::ZERO,
        };
        let first = BlockAddress {
            segment: self.segment,
            column: 0,
            block,
        };
        let blocks = self.drive.read_blocks(request).await?;
        convert_to_payload(
            first,
            blocks,
            range.start % BLOCK_PAYLOAD_BYTES,
            range.len(),
        )
        .map_err(|_| Error::ZoneFailed {
            drive: location.drive,
            zone: location.zone,
            reason: format!("bytes {range:?} of a metadata copy are corrupt"),
        })
    }

    /// Fails unless the part was written to its end.
    async fn read_descriptor(&self) -> Result<PartDescriptor> {
        let descriptor: PartDescriptor =
            codec::decode(&self.read_payload(0..BLOCK_PAYLOAD_BYTES).await?)?;
        let end = BLOCK_PAYLOAD_BYTES + descriptor.length_bytes as usize;
        self.read_payload(end - 1..end).await.map(|_| descriptor)
    }

    async fn write_part(&self, descriptor: PartDescriptor, bytes: Bytes) -> Result<()> {
        let (location, mut first_block) = (self.location, 0);
        let mut pieces = vec![Bytes::from(codec::encode(&descriptor))];
        pieces.extend(
            bytes
                .chunks(TRANSFER_BYTES)
                .map(|piece| bytes.slice_ref(piece)),
        );
        for piece in pieces {
            let block_count = piece.len().div_ceil(BLOCK_PAYLOAD_BYTES) as u32;
            let blocks =
                encode_stripe(self.segment, first_block, block_count, 1, &[piece])[0].concat();
            let request = AppendBlocks {
                location,
                epoch: LeaseEpoch(0),
                first_block,
                class: IO_CLASS,
            };
            self.drive.append_blocks(request, blocks.into()).await?;
            first_block += block_count;
        }
        self.drive.finish_zone(FinishZone { location }).await
    }

    pub async fn reset_zone(&self) -> Result<()> {
        let location = self.location;
        self.drive.reset_zone(ResetZone { location }).await
    }
}

/// The zones of one copy, each with its descriptor if it is valid, in the order of their parts.
#[derive(Default)]
pub(crate) struct StoredCopy(Vec<(CopyZone, Option<PartDescriptor>)>);

impl StoredCopy {
    /// Returns `None` unless the copy is complete.
    pub fn get_header(&self) -> Option<ArchiveHeader> {
        let last = self.0.last()?.1?;
        let has_all_parts = (0..)
            .zip(&self.0)
            .all(|(index, (_, part))| part.is_some_and(|part| part.index == index));
        (has_all_parts && last.is_last).then_some(last.header)
    }

    /// Returns the header in any valid part, also of an incomplete copy.
    pub fn find_part_header(&self) -> Option<ArchiveHeader> {
        (self.0.iter()).find_map(|(_, part)| part.map(|part| part.header))
    }

    pub fn list_drives(&self) -> impl Iterator<Item = DriveId> {
        self.0.iter().map(|(zone, _)| zone.location.drive)
    }

    /// Reads the zone headers from the drives. A restart would not find a copy with a damaged one.
    pub async fn verify_zone_headers(&self) -> Result<()> {
        for (
            CopyZone {
                drive, location, ..
            },
            _,
        ) in &self.0
        {
            if drive
                .read_header(location.zone, IoClass::Scrub)
                .await?
                .is_none()
            {
                let reason = format!("the header of {location:?} is invalid");
                return Err(Error::DamagedMetadata { reason });
            }
        }
        Ok(())
    }

    pub fn into_bytes(self) -> ByteStream {
        let reads = self.0.into_iter().flat_map(|(zone, part)| {
            let end = BLOCK_PAYLOAD_BYTES + part.map_or(0, |part| part.length_bytes as usize);
            let starts = (BLOCK_PAYLOAD_BYTES..end).step_by(TRANSFER_BYTES);
            starts.map(move |start| (zone.clone(), start..end.min(start + TRANSFER_BYTES)))
        });
        stream::iter(reads)
            .then(|(zone, range)| async move { zone.read_payload(range).await })
            .boxed()
    }

    pub async fn reset_zones(&self) -> Result<()> {
        for (zone, _) in &self.0 {
            zone.reset_zone().await?;
        }
        Ok(())
    }
}

/// The zones that a node's copies of one group occupy on its healthy drives.
#[derive(Default)]
pub(crate) struct GroupZones {
    /// Of the most recent complete copy.
    pub header: Option<ArchiveHeader>,
    pub complete_zones: Vec<CopyZone>,
    /// What failed attempts have written.
    pub incomplete_zones: Vec<CopyZone>,
}

impl GroupZones {
    pub fn count_zones(&self) -> usize {
        self.complete_zones.len() + self.incomplete_zones.len()
    }
}

/// A full queue, or a drive that fails during a scan and may return, does not show that a zone is unreadable.
fn ignore_permanent_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_transient() || matches!(error, Error::DriveFailed { .. }) => {
            Err(error)
        }
        result => Ok(result.ok()),
    }
}

/// Returns the readable headers of `zones`. Each costs a seek, once after a restart.
pub(crate) async fn load_headers(
    drive: &DriveService,
    zones: Vec<ZoneSummary>,
) -> Result<Vec<(ZoneId, ZoneHeader)>> {
    let mut headers = Vec::new();
    for ZoneSummary { zone, state, .. } in zones {
        if state != ZoneState::Empty {
            let header = ignore_permanent_error(drive.load_header(zone).await)?;
            headers.extend(header.flatten().map(|header| (zone, header)));
        }
        tokio::task::coop::consume_budget().await;
    }
    Ok(headers)
}

pub(crate) struct CopyStore {
    pub storage: Arc<StorageService>,
    pub cluster: ClusterClient,
}

impl CopyStore {
    /// Returns all copies, and a summary of all zones. Omits what is unreadable.
    pub async fn scan_drives(&self) -> Result<(Vec<StoredCopy>, DriveScan)> {
        let mut drives = self.storage.list_drives();
        drives.retain(|drive| drive.get_failure_reason().is_none());
        let is_unlisted = |summary: &ZoneSummary| summary.listed_term.is_none();
        let mut scan = DriveScan::default();
        let mut loads = Vec::new();
        for drive in &drives {
            let (unlisted_zones, listed_zones): (Vec<_>, Vec<_>) =
                drive.list_zones().into_iter().partition(is_unlisted);
            let terms = listed_zones
                .iter()
                .filter_map(|summary| summary.listed_term);
            scan.max_allocation_term = terms
                .map(|term| term.get().into())
                .fold(scan.max_allocation_term, u64::max);
            scan.drives.push(drive.id());
            loads.push(load_headers(drive, unlisted_zones));
        }
        let mut copies = BTreeMap::<SegmentId, StoredCopy>::new();
        for (drive, headers) in drives.iter().zip(try_join_all(loads).await?) {
            for (
                zone,
                ZoneHeader {
                    segment,
                    allocation,
                    ..
                },
            ) in headers
            {
                scan.max_allocation_term = scan.max_allocation_term.max(allocation.term());
                scan.max_shard = scan.max_shard.max(Some(allocation.shard()));
                if allocation.term() > 0 || segment == COMMIT_MARK_SEGMENT {
                    continue;
                }
                let location = ColumnLocation {
                    drive: drive.id(),
                    zone,
                    allocation,
                };
                let zone = CopyZone {
                    drive: drive.clone(),
                    segment,
                    location,
                };
                let descriptor = ignore_permanent_error(zone.read_descriptor().await)?;
                let StoredCopy(parts) = copies.entry(segment).or_default();
                parts.push((zone, descriptor));
                parts.sort_by_key(|(_, part)| part.map(|part| part.index));
            }
        }
        scan.copies = copies.values().filter_map(StoredCopy::get_header).collect();
        Ok((copies.into_values().collect(), scan))
    }

    pub async fn list_group_zones(&self, group: GroupId) -> Result<GroupZones> {
        let (copies, _) = self.scan_drives().await?;
        let (mut zones, map) = (GroupZones::default(), self.cluster.get_map());
        for copy in copies {
            if (copy.find_part_header()).is_none_or(|header| header.group != group) {
                continue;
            }
            let header = copy.get_header();
            zones.header = zones.header.max(header);
            let target = match header {
                Some(_) => &mut zones.complete_zones,
                None => &mut zones.incomplete_zones,
            };
            let copy_zones = copy.0.into_iter().map(|(zone, _)| zone);
            target.extend(
                copy_zones
                    .filter(|zone| map.get_drive_health(zone.drive.id()) == DriveHealth::Healthy),
            );
        }
        Ok(zones)
    }

    /// Returns the bytes of an archive that one zone holds.
    pub fn get_part_capacity_bytes(&self) -> usize {
        self.cluster.get_map().parameters.column_payload_bytes() as usize - BLOCK_PAYLOAD_BYTES
    }

    fn list_healthy_drives(&self) -> Vec<Arc<DriveService>> {
        let (mut drives, map) = (self.storage.list_drives(), self.cluster.get_map());
        drives.retain(|drive| map.get_drive_health(drive.id()) == DriveHealth::Healthy);
        drives
    }

    /// Returns, for each healthy drive, its empty zones beyond the reserve of `class`.
    pub fn list_spare_counts(&self, class: AllocationClass) -> impl Iterator<Item = i64> {
        (self.list_healthy_drives().into_iter()).map(move |drive| drive.count_spare_zones(class))
    }

    /// Stores the archive `bytes`, which has `header`. A failure leaves an incomplete copy.
    ///
    /// Each part replaces one of `reused_zones`, in their order, so that no writer can take that
    /// space. A part with `None`, and any further one, takes an empty zone of `class`.
    pub async fn write_copy(
        &self,
        header: ArchiveHeader,
        bytes: &mut ByteStream,
        reused_zones: Vec<Option<CopyZone>>,
        class: AllocationClass,
    ) -> Result<()> {
        let capacity_bytes = self.get_part_capacity_bytes();
        let segment = SegmentId(self.generate_allocation().0);
        let mut reused_zones = reused_zones.into_iter();
        let (mut bytes, mut buffer) = (bytes.fuse(), BytesMut::new());
        for index in 0.. {
            while buffer.len() <= capacity_bytes
                && let Some(next) = bytes.try_next().await?
            {
                buffer.put(next);
            }
            let part = buffer.split_to(capacity_bytes.min(buffer.len())).freeze();
            let (is_last, length_bytes) = (buffer.is_empty(), part.len() as u64);
            let descriptor = PartDescriptor {
                header,
                index,
                is_last,
                length_bytes,
            };
            let class = match reused_zones.next().flatten() {
                Some(zone) => zone.reset_zone().await.map(|()| AllocationClass::Clean)?,
                None => class,
            };
            self.bind_zone(segment, class)?
                .write_part(descriptor, part)
                .await?;
            if is_last {
                break;
            }
        }
        Ok(())
    }

    fn generate_allocation(&self) -> AllocationId {
        AllocationId::new(
            ShardId::ROOT,
            0,
            self.cluster.environment().generate_u64() % (1 << 30),
        )
    }

    fn bind_zone(&self, segment: SegmentId, class: AllocationClass) -> Result<CopyZone> {
        let drive = (self.list_healthy_drives().into_iter())
            .max_by_key(|drive| drive.count_spare_zones(class))
            .ok_or_else(|| Error::Unavailable {
                reason: "the node has no healthy data drive".to_owned(),
            })?;
        let allocation = self.generate_allocation();
        let request = BindZone {
            is_outer_zone_preferred: false,
            drive: drive.id(),
            allocation,
            segment,
            column: 0,
            epoch: LeaseEpoch(0),
            class,
        };
        let location = ColumnLocation {
            drive: drive.id(),
            zone: drive.bind_zone(request, 0)?,
            allocation,
        };
        Ok(CopyZone {
            drive,
            segment,
            location,
        })
    }
}
