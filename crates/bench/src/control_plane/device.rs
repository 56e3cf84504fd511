//! A data drive without payload. It computes the headers of its columns, and discards writes.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use shinglefs_erasure::{BlockAddress, create_placeholder};
use shinglefs_protocol::{AllocationId, BLOCK_SIZE_BYTES, ZoneId};
use shinglefs_storage::ZoneHeader;
use shinglefs_zone::{
    DEFAULT_MAX_OPEN_ZONE_COUNT, DeviceGeometry, DeviceStatistics, DriveLabel, ZoneCondition,
    ZoneError, ZoneReport, ZonedDevice,
};

use super::layout::{Layout, PARAMETERS};
use crate::settings::DRIVE_SEEK_SECONDS;

type Result<T = ()> = std::result::Result<T, ZoneError>;

pub struct SyntheticDevice {
    pub layout: Layout,
    pub label: DriveLabel,
    pub zone_count: u32,
    pub used_zone_count: u32,
    pub read_count: AtomicU64,
}

#[async_trait]
impl ZonedDevice for SyntheticDevice {
    fn geometry(&self) -> DeviceGeometry {
        DeviceGeometry {
            zone_count: self.zone_count,
            zone_size_bytes: PARAMETERS.zone_size_bytes,
            max_open_zone_count: DEFAULT_MAX_OPEN_ZONE_COUNT,
        }
    }

    fn get_statistics(&self) -> DeviceStatistics {
        DeviceStatistics {
            read_count: self.read_count.load(Relaxed),
            ..DeviceStatistics::default()
        }
    }

    async fn report_zones(&self) -> Result<Vec<ZoneReport>> {
        self.refresh_zones(0..self.zone_count).await
    }

    async fn refresh_zones(&self, zone_indexes: Range<u32>) -> Result<Vec<ZoneReport>> {
        Ok(Vec::from_iter(zone_indexes.map(|index| {
            let (condition, write_pointer_bytes) = match index <= self.used_zone_count {
                true => (ZoneCondition::Full, PARAMETERS.zone_size_bytes),
                false => (ZoneCondition::Empty, 0),
            };
            ZoneReport {
                condition,
                write_pointer_bytes,
            }
        })))
    }

    async fn read(&self, zone: ZoneId, offset_bytes: u64, length_bytes: usize) -> Result<Bytes> {
        self.read_count.fetch_add(1, Relaxed);
        if !(1..=self.used_zone_count).contains(&zone.0) {
            return Ok(vec![0; length_bytes].into());
        }
        tokio::time::sleep(Duration::from_secs_f64(DRIVE_SEEK_SECONDS)).await;
        let (segment, column) = self.layout.find_column(self.label.drive, zone);
        let header = ZoneHeader {
            segment,
            column,
            allocation: AllocationId(segment.0),
        };
        let first_index = (offset_bytes / BLOCK_SIZE_BYTES as u64) as u32;
        let mut data = Vec::with_capacity(length_bytes);
        for index in (first_index..).take(length_bytes / BLOCK_SIZE_BYTES) {
            match index.checked_sub(1) {
                None => data.extend_from_slice(&header.encode_block(self.label, zone)),
                Some(block) => data.extend(create_placeholder(BlockAddress {
                    segment,
                    column,
                    block,
                })),
            }
        }
        Ok(data.into())
    }

    async fn write(&self, _: ZoneId, _: u64, _: Vec<Bytes>) -> Result {
        Ok(())
    }

    async fn flush(&self) -> Result {
        Ok(())
    }

    async fn open_zone(&self, _: ZoneId) -> Result {
        Ok(())
    }

    async fn close_zone(&self, _: ZoneId) -> Result {
        Ok(())
    }

    async fn finish_zone(&self, _: ZoneId) -> Result {
        Ok(())
    }

    async fn reset_zone(&self, _: ZoneId) -> Result {
        Ok(())
    }
}
