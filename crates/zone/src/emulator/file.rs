//! An emulated drive in one sparse file or conventional block device.
//!
//! Layout: the header block, the counter block, one `u32` per zone, then the zones.
//!
//! Invariants, which hold under power loss of the host:
//! - A pointer is written only after an `fdatasync` of the data below it.
//! - A zone's data is discarded or overwritten only after an `fdatasync` of its zero pointer.

use std::fs::File;
use std::io::{self, IoSlice, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use rustix::buffer::spare_capacity;
use rustix::fs::{FallocateFlags, OFlags};
use rustix::io::Errno;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, ZoneId};

use super::backing::{Backing, PersistentCounters, ZonePointer};
use crate::block_device::{is_block_device, open_exclusively};
use crate::device::BLOCK_BYTES;
use crate::linux::is_zoned_block_device;
use crate::record::{decode_record, encode_record};
use crate::{DeviceGeometry, ZoneError};

const FILE_MAGIC: &[u8; 8] = b"SHGLDRIV";
const COUNTERS_OFFSET: u64 = BLOCK_BYTES;
const TABLE_OFFSET: u64 = 2 * BLOCK_BYTES;
const TABLE_ENTRY_BYTES: u64 = 4;
/// Set in the table entry of a full zone. The other bits count the written blocks.
const FULL_FLAG: u32 = 1 << 31;
/// Lets the page cache use huge pages for zones.
const DATA_ALIGNMENT_BYTES: u64 = 2 << 20;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

pub(super) struct FileBacking {
    file: File,
    path: PathBuf,
    pub geometry: DeviceGeometry,
    /// No system call on the file waits for a device.
    pub is_on_tmpfs: bool,
}

fn get_table_end(geometry: DeviceGeometry) -> u64 {
    TABLE_OFFSET + u64::from(geometry.zone_count) * TABLE_ENTRY_BYTES
}

fn get_zone_position(geometry: DeviceGeometry, zone_index: u32) -> u64 {
    get_table_end(geometry).next_multiple_of(DATA_ALIGNMENT_BYTES)
        + u64::from(zone_index) * geometry.zone_size_bytes
}

/// Allocates the table, so that a reset needs no space, and then writes the header.
fn write_blank_drive(file: &File, geometry: DeviceGeometry) -> io::Result<()> {
    file.write_all_at(&vec![0; get_table_end(geometry) as usize], 0)?;
    file.sync_all()?;
    file.write_all_at(&encode_record(FILE_MAGIC, &geometry), 0)?;
    file.sync_all()
}

fn create_sparse_file(path: &Path, geometry: DeviceGeometry, size_bytes: u64) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let temporary_file = tempfile::NamedTempFile::new_in(directory)?;
    temporary_file.as_file().set_len(size_bytes)?;
    write_blank_drive(temporary_file.as_file(), geometry)?;
    temporary_file.persist_noclobber(&path)?;
    File::open(directory)?.sync_all()
}

fn format_block_device(path: &Path, geometry: DeviceGeometry, size_bytes: u64) -> io::Result<()> {
    let mut file = open_exclusively(path, OFlags::empty())?;
    if is_zoned_block_device(path) {
        return Err(io::Error::other("a zoned block device needs no emulator"));
    }
    if file.seek(SeekFrom::End(0))? < size_bytes {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let mut start = vec![0; DATA_ALIGNMENT_BYTES as usize];
    file.read_exact_at(&mut start, 0)?;
    if start.iter().any(|&byte| byte != 0) {
        return Err(io::Error::other(
            "the block device holds data in its first 2 MiB",
        ));
    }
    write_blank_drive(&file, geometry)
}

impl FileBacking {
    pub fn create(path: &Path, geometry: DeviceGeometry) -> Result<(), ZoneError> {
        geometry.validate()?;
        let size_bytes = get_zone_position(geometry, geometry.zone_count);
        let result = if is_block_device(path) {
            format_block_device(path, geometry, size_bytes)
        } else {
            create_sparse_file(path, geometry, size_bytes)
        };
        result.map_err(|error| match error.kind() {
            io::ErrorKind::FileTooLarge => ZoneError::FileTooLarge {
                path: path.to_owned(),
                size_bytes,
            },
            _ => ZoneError::from_io("create", path, error),
        })
    }

    pub fn open(path: &Path) -> Result<(Self, Vec<ZonePointer>, PersistentCounters), ZoneError> {
        let convert_error = |error: io::Error| ZoneError::from_io("open", path, error);
        let reject_drive = |reason: String| ZoneError::InvalidDrive {
            path: path.to_owned(),
            reason,
        };
        let mut file = open_exclusively(path, OFlags::empty()).map_err(convert_error)?;
        let size_bytes = file.seek(SeekFrom::End(0)).map_err(convert_error)?;
        let mut header = vec![0; size_bytes.min(BLOCK_BYTES) as usize];
        file.read_exact_at(&mut header, 0).map_err(convert_error)?;
        let geometry: DeviceGeometry = decode_record(FILE_MAGIC, &header)
            .map_err(|error| reject_drive(format!("invalid emulator header: {error}")))?;
        geometry.validate()?;
        let expected_bytes = get_zone_position(geometry, geometry.zone_count);
        if size_bytes < expected_bytes {
            return Err(reject_drive(format!(
                "its size is {size_bytes} bytes, expected {expected_bytes}"
            )));
        }

        // A killed process may have left pointers in the page cache only.
        file.sync_data().map_err(convert_error)?;
        let mut state = vec![0; (get_table_end(geometry) - COUNTERS_OFFSET) as usize];
        file.read_exact_at(&mut state, COUNTERS_OFFSET)
            .map_err(convert_error)?;
        let (mut counter_block, mut table) = state.split_at(BLOCK_SIZE_BYTES);
        let counters = PersistentCounters {
            rejected_write_count: counter_block.get_u64_le(),
            max_open_zone_count: counter_block.get_u32_le(),
        };
        let pointers = (0..geometry.zone_count)
            .map(|zone_index| {
                let entry = table.get_u32_le();
                let written_bytes = u64::from(entry & !FULL_FLAG) * BLOCK_BYTES;
                if written_bytes > geometry.zone_size_bytes {
                    return Err(reject_drive(format!(
                        "the write pointer of zone {zone_index} is {written_bytes}, \
                         beyond zone_size_bytes={}",
                        geometry.zone_size_bytes
                    )));
                }
                Ok(ZonePointer {
                    written_bytes,
                    is_full: entry & FULL_FLAG != 0,
                })
            })
            .collect::<Result<_, _>>()?;
        let is_on_tmpfs = !is_block_device(path)
            && rustix::fs::fstatfs(&file).is_ok_and(|status| status.f_type == TMPFS_MAGIC);
        let backing = Self {
            file,
            path: path.to_owned(),
            geometry,
            is_on_tmpfs,
        };
        Ok((backing, pointers, counters))
    }

    fn store_pointers(&self, pointers: &[(ZoneId, ZonePointer)]) -> io::Result<()> {
        for (zone, pointer) in pointers {
            let flags = if pointer.is_full { FULL_FLAG } else { 0 };
            let entry = (pointer.written_bytes / BLOCK_BYTES) as u32 | flags;
            let position = TABLE_OFFSET + u64::from(zone.0) * TABLE_ENTRY_BYTES;
            self.file.write_all_at(&entry.to_le_bytes(), position)?;
        }
        self.file.sync_data()
    }

    /// After a failed `fdatasync` the kernel may have dropped dirty pages, so the drive is lost.
    fn convert_sync_error(&self, error: io::Error) -> ZoneError {
        ZoneError::from_fatal(ZoneError::from_io("flush", &self.path, error))
    }
}

impl Backing for FileBacking {
    fn write(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: &[Bytes],
    ) -> Result<(), ZoneError> {
        let mut position = get_zone_position(self.geometry, zone.0) + offset_bytes;
        let mut slices: Vec<_> = buffers
            .iter()
            .filter(|buffer| !buffer.is_empty())
            .map(|buffer| IoSlice::new(buffer))
            .collect();
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            let written_length =
                rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, remaining, position))
                    .map_err(|error| ZoneError::from_io("write", &self.path, error))?;
            IoSlice::advance_slices(&mut remaining, written_length);
            position += written_length as u64;
        }
        Ok(())
    }

    fn read(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Vec<u8>, ZoneError> {
        let start = get_zone_position(self.geometry, zone.0) + offset_bytes;
        let mut data = Vec::with_capacity(length_bytes);
        while data.len() < length_bytes {
            let position = start + data.len() as u64;
            match rustix::io::pread(&self.file, spare_capacity(&mut data), position) {
                Ok(0) => {
                    return Err(ZoneError::DriveFailed {
                        reason: format!("{} was truncated", self.path.display()),
                    });
                }
                Ok(_) | Err(Errno::INTR) => {}
                Err(Errno::IO) => {
                    return Err(ZoneError::Unreadable {
                        zone,
                        offset_bytes,
                        length_bytes: length_bytes as u64,
                    });
                }
                Err(error) => return Err(ZoneError::from_io("read", &self.path, error)),
            }
        }
        data.truncate(length_bytes);
        Ok(data)
    }

    fn reset(&mut self, zone: ZoneId) -> Result<(), ZoneError> {
        self.store_pointers(&[(zone, ZonePointer::default())])
            .map_err(|error| self.convert_sync_error(error))?;
        // Only space depends on the hole: data beyond a pointer is never read.
        let _ = rustix::fs::fallocate(
            &self.file,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            get_zone_position(self.geometry, zone.0),
            self.geometry.zone_size_bytes,
        );
        Ok(())
    }

    fn undo_reset(&mut self, _zone: ZoneId) -> bool {
        false
    }

    fn commit(&mut self, pointers: &[(ZoneId, ZonePointer)]) -> Result<(), ZoneError> {
        self.file
            .sync_data()
            .and_then(|()| self.store_pointers(pointers))
            .map_err(|error| self.convert_sync_error(error))
    }

    fn store_counters(&mut self, counters: PersistentCounters) -> Result<(), ZoneError> {
        let mut encoded = Vec::new();
        encoded.put_u64_le(counters.rejected_write_count);
        encoded.put_u32_le(counters.max_open_zone_count);
        self.file
            .write_all_at(&encoded, COUNTERS_OFFSET)
            .map_err(|error| ZoneError::from_io("write", &self.path, error))
    }
}
