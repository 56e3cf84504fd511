//! Blocking commands on a zoned block device.
//!
//! Invariants:
//! - The copy of the zone table follows every command, and is reread after a failed one.
//! - A write is issued in pieces that the kernel does not split, one at a time, so its order does
//!   not depend on the I/O scheduler.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes, BytesMut};
use rustix::fs::OFlags;
use rustix::io::Errno;
use shinglefs_buffer::{allocate_aligned, is_aligned};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, ZoneId};

use super::kernel::{self, SequentialZone, read_queue_limit};
use crate::block_device::{SIGNATURE_AREA_BYTES, open_exclusively};
use crate::device::{BLOCK_BYTES, FILLER_BYTE, ZoneAction, sum_lengths};
use crate::dispatch::{Zones, get_writable_report};
use crate::{DEFAULT_MAX_OPEN_ZONE_COUNT, DeviceGeometry, ZoneCondition, ZoneError, ZoneReport};

/// The 256 pages of one `bio`.
const MAX_REQUEST_BYTES: u64 = 1 << 20;

pub(crate) struct BlockDrive {
    file: File,
    path: PathBuf,
    pub geometry: DeviceGeometry,
    /// Indexed by [`ZoneId`]. Conventional zones are not part of it.
    zones: Vec<SequentialZone>,
    pub active_zone_count: u32,
    /// Aligned for `O_DIRECT`, and as large as the largest write request.
    write_buffer: BytesMut,
}

fn allocate_aligned_zeros(length_bytes: usize) -> BytesMut {
    let mut buffer = allocate_aligned(length_bytes);
    buffer.resize(length_bytes, 0);
    buffer
}

/// Reads until `buffer`, which starts at `position` of `file`, has `length_bytes`.
fn fill_buffer(
    file: &File,
    position: u64,
    buffer: &mut BytesMut,
    length_bytes: usize,
) -> io::Result<()> {
    while let filled_bytes = buffer.len()
        && filled_bytes < length_bytes
    {
        let target = &mut buffer.spare_capacity_mut()[..length_bytes - filled_bytes];
        let read_bytes = match rustix::io::pread(file, target, position + filled_bytes as u64) {
            Ok(([], _)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(Errno::INTR) => 0,
            result => result?.0.len(),
        };
        // SAFETY: `pread` has initialized the first `read_bytes` of the spare capacity.
        unsafe { buffer.set_len(filled_bytes + read_bytes) };
    }
    Ok(())
}

/// Writes large aligned buffers in place, and merges the others in `write_buffer`.
fn write_requests(
    file: &File,
    write_buffer: &mut [u8],
    mut position: u64,
    buffers: &[Bytes],
) -> io::Result<()> {
    let mut filled_length = 0;
    for mut source in buffers.iter().map(|buffer| &buffer[..]) {
        if source.len() >= write_buffer.len()
            && is_aligned(source)
            && is_aligned(&write_buffer[..filled_length])
        {
            let copied = &write_buffer[..std::mem::take(&mut filled_length)];
            for request in [copied]
                .into_iter()
                .chain(source.chunks(write_buffer.len()))
            {
                file.write_all_at(request, position)?;
                position += request.len() as u64;
            }
            continue;
        }
        while !source.is_empty() {
            let length = source.len().min(write_buffer.len() - filled_length);
            source.copy_to_slice(&mut write_buffer[filled_length..][..length]);
            filled_length += length;
            if filled_length == write_buffer.len() {
                file.write_all_at(write_buffer, position)?;
                position += std::mem::take(&mut filled_length) as u64;
            }
        }
    }
    file.write_all_at(&write_buffer[..filled_length], position)
}

/// Returns zeros for the part of the signature area that precedes the sequential `zones`.
fn allocate_signature_buffer(zones: &[SequentialZone]) -> BytesMut {
    let conventional_bytes = zones.first().map_or(0, |zone| zone.start_bytes);
    allocate_aligned_zeros(conventional_bytes.min(SIGNATURE_AREA_BYTES) as usize)
}

/// Zeroes the superblocks in the conventional zones of `path`, if it is a zoned block device.
pub fn erase_conventional_zones(path: &Path) -> io::Result<()> {
    if !kernel::is_zoned_block_device(path) {
        return Ok(());
    }
    let file = open_exclusively(path, OFlags::DIRECT)?;
    let zones = kernel::report_sequential_zones(&file, 0, 1)?;
    file.write_all_at(&allocate_signature_buffer(&zones), 0)?;
    file.sync_data()
}

impl BlockDrive {
    pub fn open(path: &Path) -> Result<Self, ZoneError> {
        let convert_error = |error| ZoneError::from_io("open", path, error);
        let reject_drive = |reason: String| ZoneError::InvalidDrive {
            path: path.to_owned(),
            reason,
        };
        let read_limit = |name| read_queue_limit(path, name).map_err(convert_error);
        let file = open_exclusively(path, OFlags::DIRECT).map_err(convert_error)?;
        // Linux 5.11 lacks the first attribute.
        let granularity_bytes =
            read_limit("zone_write_granularity").or_else(|_| read_limit("physical_block_size"))?;
        if granularity_bytes > BLOCK_BYTES {
            return Err(reject_drive(format!(
                "zone_write_granularity is {granularity_bytes}, expected at most {BLOCK_BYTES}"
            )));
        }
        let mut zones =
            kernel::report_sequential_zones(&file, 0, usize::MAX).map_err(convert_error)?;
        let zone_size_bytes = zones.first().map_or(0, |zone| zone.capacity_bytes);
        // The last zone of a drive may be shorter than the others.
        zones.pop_if(|zone| zone.capacity_bytes < zone_size_bytes);
        if let Some(zone) = zones
            .iter()
            .find(|zone| zone.capacity_bytes != zone_size_bytes)
        {
            return Err(reject_drive(format!(
                "the zone at byte {} has a capacity of {} bytes, expected {zone_size_bytes}",
                zone.start_bytes, zone.capacity_bytes
            )));
        }
        // Zero means that the device has no such limit.
        let zone_limits = [
            read_limit("max_open_zones")?,
            read_limit("max_active_zones")?,
        ];
        let zone_limit = zone_limits.into_iter().filter(|&limit| limit > 0).min();
        let geometry = DeviceGeometry {
            zone_count: zones.len() as u32,
            zone_size_bytes,
            max_open_zone_count: zone_limit
                .map_or(DEFAULT_MAX_OPEN_ZONE_COUNT, |limit| limit as u32),
        };
        geometry.validate()?;
        if zones[0].report.condition == ZoneCondition::Empty {
            let mut signatures = allocate_signature_buffer(&zones);
            (file.read_exact_at(&mut signatures, 0)).map_err(convert_error)?;
            if signatures.iter().any(|&byte| byte != 0) {
                let path = path.to_owned();
                return Err(ZoneError::ConventionalData { path, geometry });
            }
        }
        let request_bytes = MAX_REQUEST_BYTES
            .min(read_limit("max_sectors_kb")? * 1024)
            .min(read_limit("max_segments")? * BLOCK_BYTES);
        let request_block_count = (request_bytes / BLOCK_BYTES).max(1) as usize;
        let active_zones = zones
            .iter()
            .filter(|zone| zone.report.condition.is_active());
        Ok(Self {
            file,
            path: path.to_owned(),
            geometry,
            active_zone_count: active_zones.count() as u32,
            zones,
            write_buffer: allocate_aligned_zeros(request_block_count * BLOCK_SIZE_BYTES),
        })
    }

    fn convert_fatal_error(&self, operation: &'static str, error: io::Error) -> ZoneError {
        ZoneError::from_fatal(ZoneError::from_io(operation, &self.path, error))
    }

    fn store_report(&mut self, zone_index: usize, report: ZoneReport) {
        let old_report = std::mem::replace(&mut self.zones[zone_index].report, report);
        self.active_zone_count += u32::from(report.condition.is_active());
        self.active_zone_count -= u32::from(old_report.condition.is_active());
    }

    /// Rereads the state of `zone` after a command, and attributes a failure to it if it failed.
    fn complete_command(
        &mut self,
        operation: &'static str,
        zone: ZoneId,
        result: io::Result<()>,
    ) -> Result<(), ZoneError> {
        self.refresh_zones(zone.0..zone.0 + 1)?;
        get_writable_report(self, zone)?;
        result.map_err(|error| ZoneError::from_io(operation, &self.path, error))
    }

    /// After `None`, call [`Self::explain_read_failure`].
    pub fn read_bytes(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Option<Bytes> {
        let descriptor = self.zones[zone.0 as usize];
        // Some drives refuse to read beyond the write pointer.
        let written_bytes = descriptor.report.write_pointer_bytes;
        let written_length = length_bytes.min(written_bytes.saturating_sub(offset_bytes) as usize);
        let mut buffer = allocate_aligned(length_bytes);
        let position = descriptor.start_bytes + offset_bytes;
        fill_buffer(&self.file, position, &mut buffer, written_length).ok()?;
        buffer.resize(length_bytes, FILLER_BYTE);
        (descriptor.report.condition != ZoneCondition::Offline).then(|| buffer.freeze())
    }

    pub fn explain_read_failure(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> ZoneError {
        if let Err(error) = self.refresh_zones(zone.0..zone.0 + 1) {
            return error;
        }
        match self.get_report(zone).condition {
            condition @ ZoneCondition::Offline => ZoneError::ZoneFailed { zone, condition },
            _ => ZoneError::Unreadable {
                zone,
                offset_bytes,
                length_bytes: length_bytes as u64,
            },
        }
    }
}

impl Zones for BlockDrive {
    fn geometry(&self) -> DeviceGeometry {
        self.geometry
    }

    fn get_report(&self, zone: ZoneId) -> ZoneReport {
        self.zones[zone.0 as usize].report
    }

    fn count_active_zones(&self) -> u32 {
        self.active_zone_count
    }

    fn refresh_zones(&mut self, zone_indexes: Range<u32>) -> Result<(), ZoneError> {
        let start_bytes = self.zones[zone_indexes.start as usize].start_bytes;
        let zones = kernel::report_sequential_zones(&self.file, start_bytes, zone_indexes.len())
            .map_err(|error| self.convert_fatal_error("report the zones of", error))?;
        // The kernel sets the capacity of a removed device to zero.
        if zones.len() < zone_indexes.len() {
            return Err(self.convert_fatal_error("report the zones of", Errno::NODEV.into()));
        }
        for (index, zone) in zone_indexes.zip(zones) {
            self.store_report(index as usize, zone.report);
        }
        Ok(())
    }

    fn write(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: &[Bytes],
    ) -> Result<(), ZoneError> {
        let length_bytes = sum_lengths(buffers);
        let descriptor = self.zones[zone.0 as usize];
        if let Err(error) = write_requests(
            &self.file,
            &mut self.write_buffer,
            descriptor.start_bytes + offset_bytes,
            buffers,
        ) {
            return self.complete_command("write", zone, Err(error));
        }
        let write_pointer_bytes = offset_bytes + length_bytes;
        let condition = if write_pointer_bytes == self.geometry.zone_size_bytes {
            ZoneCondition::Full
        } else {
            ZoneCondition::Open
        };
        let report = ZoneReport {
            condition,
            write_pointer_bytes,
        };
        self.store_report(zone.0 as usize, report);
        Ok(())
    }

    fn read(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Bytes, ZoneError> {
        self.read_bytes(zone, offset_bytes, length_bytes)
            .ok_or_else(|| self.explain_read_failure(zone, offset_bytes, length_bytes))
    }

    /// A failed flush may have dropped cached writes of any zone, so it fails the drive.
    fn flush(&mut self) -> Result<(), ZoneError> {
        self.file
            .sync_data()
            .map_err(|error| self.convert_fatal_error("flush", error))
    }

    fn change_zone(&mut self, zone: ZoneId, action: ZoneAction) -> Result<(), ZoneError> {
        let result = kernel::change_zone(&self.file, &self.zones[zone.0 as usize], action);
        self.complete_command("change a zone of", zone, result)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, RngCore, SeedableRng};

    use super::*;

    #[test]
    fn mixed_aligned_and_unaligned_buffers_are_written_in_order() {
        let mut generator = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut write_buffer = allocate_aligned_zeros(2 * BLOCK_SIZE_BYTES);
        for _ in 0..200 {
            let buffers = Vec::from_iter((0..6).map(|_| {
                let mut buffer =
                    allocate_aligned_zeros(generator.random_range(1..6) * BLOCK_SIZE_BYTES);
                generator.fill_bytes(&mut buffer);
                buffer
                    .freeze()
                    .slice(usize::from(generator.random_bool(0.2))..)
            }));
            let (file, expected) = (tempfile::tempfile().unwrap(), buffers.concat());
            write_requests(&file, &mut write_buffer, BLOCK_BYTES, &buffers).unwrap();
            let mut actual = allocate_aligned(expected.len() + 1);
            let error =
                fill_buffer(&file, BLOCK_BYTES, &mut actual, expected.len() + 1).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
            assert!(actual == expected);
        }
    }
}
