//! The command set of a host-managed zoned drive.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, ZoneId};

use crate::ZoneError;

pub(crate) const BLOCK_BYTES: u64 = BLOCK_SIZE_BYTES as u64;
/// What an unwritten block contains. Not zero, so that no reader can mistake it for padding.
pub(crate) const FILLER_BYTE: u8 = 0xa5;

/// The open-zone limit of current host-managed SMR drives.
pub const DEFAULT_MAX_OPEN_ZONE_COUNT: u32 = 128;
const MAX_ZONE_COUNT: u32 = 1 << 24;
const MIN_ZONE_SIZE_BYTES: u64 = 2 * BLOCK_BYTES;
const MAX_ZONE_SIZE_BYTES: u64 = 64 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceGeometry {
    pub zone_count: u32,
    /// Writable bytes of each zone.
    pub zone_size_bytes: u64,
    /// Limit on the zones that are open or closed at the same time.
    pub max_open_zone_count: u32,
}

impl DeviceGeometry {
    pub fn validate(&self) -> Result<(), ZoneError> {
        let reason = if !(2..=MAX_ZONE_COUNT).contains(&self.zone_count) {
            format!("zone_count must be between 2 and {MAX_ZONE_COUNT}")
        } else if !(MIN_ZONE_SIZE_BYTES..=MAX_ZONE_SIZE_BYTES).contains(&self.zone_size_bytes)
            || !self.zone_size_bytes.is_multiple_of(BLOCK_BYTES)
        {
            format!(
                "zone_size_bytes must be a multiple of {BLOCK_BYTES} between \
                 {MIN_ZONE_SIZE_BYTES} and {MAX_ZONE_SIZE_BYTES}"
            )
        } else if self.max_open_zone_count == 0 {
            "max_open_zone_count must be at least 1".to_owned()
        } else {
            return Ok(());
        };
        Err(ZoneError::InvalidGeometry {
            geometry: *self,
            reason,
        })
    }

    pub(crate) fn check_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        if zone.0 < self.zone_count {
            return Ok(());
        }
        Err(ZoneError::UnknownZone {
            zone,
            zone_count: self.zone_count,
        })
    }

    /// Checks that a transfer is one or more whole blocks within one zone.
    pub(crate) fn check_range(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: u64,
    ) -> Result<(), ZoneError> {
        self.check_zone(zone)?;
        if length_bytes == 0 || !(offset_bytes | length_bytes).is_multiple_of(BLOCK_BYTES) {
            return Err(ZoneError::Unaligned {
                zone,
                offset_bytes,
                length_bytes,
            });
        }
        if offset_bytes.saturating_add(length_bytes) > self.zone_size_bytes {
            return Err(ZoneError::ZoneBoundaryCrossed {
                zone,
                offset_bytes,
                length_bytes,
                zone_size_bytes: self.zone_size_bytes,
            });
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ZoneCondition {
    Empty,
    Open,
    Closed,
    Full,
    ReadOnly,
    Offline,
}

impl ZoneCondition {
    /// Whether the zone counts against [`DeviceGeometry::max_open_zone_count`].
    pub fn is_active(self) -> bool {
        matches!(self, Self::Open | Self::Closed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZoneReport {
    pub condition: ZoneCondition,
    /// Relative to the zone's start. The zone size for a full, read-only or offline zone, whose
    /// written length the drive does not report.
    pub write_pointer_bytes: u64,
}

impl ZoneReport {
    pub(crate) fn check_offset(&self, zone: ZoneId, offset_bytes: u64) -> Result<(), ZoneError> {
        if offset_bytes == self.write_pointer_bytes {
            return Ok(());
        }
        Err(ZoneError::NonSequentialWrite {
            zone,
            offset_bytes,
            write_pointer_bytes: self.write_pointer_bytes,
        })
    }
}

/// Counters since the device was opened. The emulator also keeps the first two across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceStatistics {
    /// Writes and zone commands that violated a zone rule.
    pub rejected_write_count: u64,
    /// High-water mark of the zones that were open or closed at the same time.
    pub max_open_zone_count: u32,
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub written_bytes: u64,
    pub flush_count: u64,
    pub reset_count: u64,
    pub busy_time: Duration,
}

impl DeviceStatistics {
    pub(crate) fn record_success(&mut self, command: Command) {
        match command {
            Command::Read(_, _, length_bytes) => {
                self.read_count += 1;
                self.read_bytes += length_bytes;
            }
            Command::Write(_, _, length_bytes) => {
                self.write_count += 1;
                self.written_bytes += length_bytes;
            }
            Command::Flush => self.flush_count += 1,
            Command::Change(ZoneAction::Reset) => self.reset_count += 1,
            Command::Change(_) | Command::Report => {}
        }
    }
}

/// A command as statistics and timing see it. A transfer has a zone, an offset and a length.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Command {
    Read(ZoneId, u64, u64),
    Write(ZoneId, u64, u64),
    Flush,
    Change(ZoneAction),
    Report,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ZoneAction {
    Open,
    Close,
    Finish,
    Reset,
}

impl Command {
    /// Whether `error` counts in [`DeviceStatistics::rejected_write_count`].
    pub fn is_rejected_write(self, error: &ZoneError) -> bool {
        error.is_rejection() && !matches!(self, Self::Read(..))
    }
}

/// A drive whose zones are written sequentially, in blocks of 4096 bytes.
///
/// A write, finish or reset is durable only after a later [`flush`](Self::flush). A command whose
/// future is dropped may still execute, but before any command that is issued afterwards.
#[async_trait]
pub trait ZonedDevice: Send + Sync {
    fn geometry(&self) -> DeviceGeometry;

    fn get_statistics(&self) -> DeviceStatistics;

    /// Returns the host's zone table, which was read at open and has followed every command.
    async fn report_zones(&self) -> Result<Vec<ZoneReport>, ZoneError>;

    /// Rereads `zone_indexes` of that table from the drive, which takes about 25 ms per 1,000 zones.
    async fn refresh_zones(&self, zone_indexes: Range<u32>) -> Result<Vec<ZoneReport>, ZoneError>;

    /// Writes the concatenation of `buffers`, a whole number of blocks, at the write pointer.
    async fn write(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: Vec<Bytes>,
    ) -> Result<(), ZoneError>;

    /// Reads whole blocks. Blocks that were not written since the last reset contain filler, which
    /// in a full zone of a real drive is a pattern of the drive's choice.
    async fn read(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Bytes, ZoneError>;

    /// How many concurrent reads the drive can reorder to shorten its seeks.
    fn get_read_queue_depth(&self) -> usize {
        1
    }

    /// Makes every completed command durable.
    async fn flush(&self) -> Result<(), ZoneError>;

    async fn open_zone(&self, zone: ZoneId) -> Result<(), ZoneError>;

    /// Closes the zone. It still counts against the open-zone limit unless it is empty.
    async fn close_zone(&self, zone: ZoneId) -> Result<(), ZoneError>;

    /// Makes the zone full, which erases its write pointer. An empty zone needs a free open slot.
    async fn finish_zone(&self, zone: ZoneId) -> Result<(), ZoneError>;

    async fn reset_zone(&self, zone: ZoneId) -> Result<(), ZoneError>;
}

pub(crate) fn sum_lengths(buffers: &[Bytes]) -> u64 {
    buffers.iter().map(|buffer| buffer.len() as u64).sum()
}
