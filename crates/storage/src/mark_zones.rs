//! A small log of a node's commit marks on one data drive, which a restart finds in a few seeks.
//!
//! It is column 0 of [`COMMIT_MARK_SEGMENT`], in one of the drive's well-known zones.
//!
//! Invariant: each append holds all marks, and a zone is reset only after a later one has an append,
//! unless the drive has no other zone to offer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shinglefs_erasure::{BlockAddress, convert_to_payload, encode_stripe};
use shinglefs_protocol::drive::{
    AllocationClass, AppendBlocks, BindZone, ColumnLocation, IoClass, ReadBlocks, ResetZone,
};
use shinglefs_protocol::{
    AllocationId, BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, Error, LeaseEpoch, Result, SegmentId,
    ShardId, ZoneId,
};

use crate::DriveService;
use crate::state::BLOCK_BYTES;
use crate::zones::get_well_known_zones;

/// The last id of term 0, which no shard issues.
pub const COMMIT_MARK_SEGMENT: SegmentId = SegmentId((1 << 30) - 1);
/// Covers the last complete append, and a torn one after it.
const TAIL_BLOCK_COUNT: u32 = 16;

pub struct MarkZones {
    drive: Arc<DriveService>,
    /// Oldest first.
    locations: Vec<ColumnLocation>,
    /// The next block of the last zone, while that is open.
    next_block: Option<u32>,
}

pub struct LoadedMarks {
    pub zones: MarkZones,
    /// The payloads of the last blocks of each of `zones`.
    pub payloads: Vec<Bytes>,
    /// The zones with a medium error. Appends to `zones` do not reset them.
    pub unreadable_zones: MarkZones,
}

impl MarkZones {
    pub async fn load(drive: Arc<DriveService>) -> Result<LoadedMarks> {
        let [mut zones, mut unreadable_zones] = [drive.clone(), drive].map(|drive| Self {
            drive,
            locations: Vec::new(),
            next_block: None,
        });
        let mut payloads = Vec::new();
        for zone in get_well_known_zones(zones.drive.geometry().zone_count).map(ZoneId) {
            let header = zones.drive.load_header_as(zone, IoClass::Read).await?;
            if let Some(header) = header.filter(|header| header.segment == COMMIT_MARK_SEGMENT) {
                let location = ColumnLocation {
                    drive: zones.drive.id(),
                    zone,
                    allocation: header.allocation,
                };
                match zones.read_tail(location).await {
                    Err(Error::ZoneFailed { .. }) => unreadable_zones.locations.push(location),
                    result => {
                        payloads.extend(result?);
                        zones.locations.push(location);
                    }
                }
            }
        }
        Ok(LoadedMarks {
            zones,
            payloads,
            unreadable_zones,
        })
    }

    fn get_block_capacity(&self) -> u32 {
        (self.drive.geometry().zone_size_bytes / BLOCK_BYTES - 1) as u32
    }

    /// Returns the payloads of those blocks that are valid.
    async fn read_payloads(
        &self,
        location: ColumnLocation,
        first_block: u32,
        block_count: u32,
    ) -> Result<Vec<Bytes>> {
        let request = ReadBlocks {
            location,
            first_block,
            block_count,
            class: IoClass::UrgentRepair,
            slack: Duration::ZERO,
        };
        let blocks = self.drive.read_blocks(request).await?;
        let payloads = (first_block..).zip(blocks.chunks(BLOCK_SIZE_BYTES));
        Ok(Vec::from_iter(payloads.filter_map(|(block, bytes)| {
            let address = BlockAddress {
                segment: COMMIT_MARK_SEGMENT,
                column: 0,
                block,
            };
            convert_to_payload(address, blocks.slice_ref(bytes), 0, BLOCK_PAYLOAD_BYTES).ok()
        })))
    }

    /// A restart has finished the zone, so its end is searched. Each step reads several blocks, so
    /// that a corrupt one is not taken for the end.
    async fn read_tail(&self, location: ColumnLocation) -> Result<Vec<Bytes>> {
        let capacity = self.get_block_capacity();
        let read_window = |index: u32| {
            let first_block = index * TAIL_BLOCK_COUNT;
            let block_count = TAIL_BLOCK_COUNT.min(capacity - first_block);
            self.read_payloads(location, first_block, block_count)
        };
        let (mut last_index, mut end_index) = (0, capacity.div_ceil(TAIL_BLOCK_COUNT));
        while last_index + 1 < end_index {
            let index = last_index.midpoint(end_index);
            match read_window(index).await?.is_empty() {
                true => end_index = index,
                false => last_index = index,
            }
        }
        let mut payloads = Vec::new();
        for index in last_index.saturating_sub(1)..=last_index {
            payloads.extend(read_window(index).await?);
        }
        Ok(payloads)
    }

    /// Makes each of `payloads` durable in a block of its own. `random_value` names a new zone.
    pub async fn append_payloads(&mut self, payloads: &[Bytes], random_value: u64) -> Result<()> {
        let (capacity, block_count) = (self.get_block_capacity(), payloads.len() as u32);
        let first_block = match self.next_block.take() {
            Some(block) if block + block_count <= capacity => block,
            _ => self.open_zone(random_value).await.map(|()| 0)?,
        };
        let blocks = (first_block..).zip(payloads).flat_map(|(block, payload)| {
            encode_stripe(
                COMMIT_MARK_SEGMENT,
                block,
                1,
                1,
                std::slice::from_ref(payload),
            )[0]
            .concat()
        });
        let request = AppendBlocks {
            location: *self.locations.last().expect("a zone is open"),
            epoch: LeaseEpoch(0),
            first_block,
            class: IoClass::SmallWrite,
        };
        (self.drive.append_blocks(request, Bytes::from_iter(blocks))).await?;
        self.next_block = Some(first_block + block_count);
        self.reset_oldest_zones(self.locations.len() - 1).await
    }

    async fn open_zone(&mut self, random_value: u64) -> Result<()> {
        let request = BindZone {
            drive: self.drive.id(),
            allocation: AllocationId::new(ShardId::ROOT, 0, random_value % COMMIT_MARK_SEGMENT.0),
            segment: COMMIT_MARK_SEGMENT,
            column: 0,
            epoch: LeaseEpoch(0),
            class: AllocationClass::Repair,
            is_outer_zone_preferred: false,
        };
        let zone = match self.drive.bind_zone(request.clone(), 0) {
            Err(Error::NoEmptyZone { .. } | Error::NoOpenZoneSlot { .. })
                if !self.locations.is_empty() =>
            {
                self.reset_zones().await?;
                self.drive.bind_zone(request.clone(), 0)?
            }
            result => result?,
        };
        self.locations.push(ColumnLocation {
            drive: request.drive,
            zone,
            allocation: request.allocation,
        });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.locations.is_empty()
    }

    pub async fn reset_zones(&mut self) -> Result<()> {
        self.next_block = None;
        self.reset_oldest_zones(self.locations.len()).await
    }

    async fn reset_oldest_zones(&mut self, zone_count: usize) -> Result<()> {
        for _ in 0..zone_count {
            let location = self.locations[0];
            self.drive.reset_zone(ResetZone { location }).await?;
            self.locations.remove(0);
        }
        Ok(())
    }
}
