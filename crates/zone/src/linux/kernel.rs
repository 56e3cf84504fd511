//! The kernel's interface to zoned block devices: `<linux/blkzoned.h>` and the sysfs queue limits.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::ioctl::{Opcode, Setter, Updater, ioctl, opcode};
use shinglefs_protocol::drive::DriveHardware;

use crate::block_device::is_block_device;
use crate::device::ZoneAction;
use crate::{ZoneCondition, ZoneReport};

const SECTOR_BYTES: u64 = 512;
/// `BLK_ZONE_TYPE_SEQWRITE_REQ` and `_PREF`. Other zones are conventional or invalid.
const SEQUENTIAL_ZONE_TYPES: [u8; 2] = [2, 3];
const BLK_ZONE_REP_CAPACITY: u32 = 1;
const MAX_ZONES_PER_REPORT: usize = 1024;

const BLKREPORTZONE: Opcode = opcode::read_write::<ReportHeader>(0x12, 130);
const BLKRESETZONE: Opcode = opcode::write::<ZoneRange>(0x12, 131);
const BLKOPENZONE: Opcode = opcode::write::<ZoneRange>(0x12, 134);
const BLKCLOSEZONE: Opcode = opcode::write::<ZoneRange>(0x12, 135);
const BLKFINISHZONE: Opcode = opcode::write::<ZoneRange>(0x12, 136);

/// `struct blk_zone`, in sectors.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct ZoneDescriptor {
    start: u64,
    length: u64,
    write_pointer: u64,
    zone_type: u8,
    condition: u8,
    _flags: [u8; 6],
    capacity: u64,
    _reserved: [u8; 24],
}

/// `struct blk_zone_report` without its flexible array.
#[repr(C)]
struct ReportHeader {
    sector: u64,
    zone_count: u32,
    flags: u32,
}

#[repr(C)]
struct ReportBuffer {
    header: ReportHeader,
    zones: [ZoneDescriptor; MAX_ZONES_PER_REPORT],
}

/// `struct blk_zone_range`.
#[repr(C)]
struct ZoneRange {
    sector: u64,
    sector_count: u64,
}

const _: () = assert!(size_of::<ZoneDescriptor>() == 64 && size_of::<ReportHeader>() == 16);

/// A zone that has a write pointer.
#[derive(Clone, Copy)]
pub(super) struct SequentialZone {
    pub start_bytes: u64,
    length_bytes: u64,
    /// At most the length: the rest of the zone cannot be written.
    pub capacity_bytes: u64,
    pub report: ZoneReport,
}

impl SequentialZone {
    fn from_descriptor(zone: &ZoneDescriptor, has_capacity: bool) -> Self {
        let capacity = if has_capacity {
            zone.capacity
        } else {
            zone.length
        };
        let written_sectors = zone.write_pointer.saturating_sub(zone.start);
        let (condition, write_pointer) = match zone.condition {
            0x1 => (ZoneCondition::Empty, 0),
            0x2 | 0x3 => (ZoneCondition::Open, written_sectors),
            0x4 => (ZoneCondition::Closed, written_sectors),
            0xd => (ZoneCondition::ReadOnly, capacity),
            0xe => (ZoneCondition::Full, capacity),
            _ => (ZoneCondition::Offline, capacity),
        };
        Self {
            start_bytes: zone.start * SECTOR_BYTES,
            length_bytes: zone.length * SECTOR_BYTES,
            capacity_bytes: capacity * SECTOR_BYTES,
            report: ZoneReport {
                condition,
                write_pointer_bytes: write_pointer * SECTOR_BYTES,
            },
        }
    }
}

/// Reports the sequential zones from `start_bytes` onwards, at most `max_zone_count` of them.
pub(super) fn report_sequential_zones(
    file: &File,
    start_bytes: u64,
    max_zone_count: usize,
) -> io::Result<Vec<SequentialZone>> {
    let mut zones = Vec::new();
    let mut sector = start_bytes / SECTOR_BYTES;
    while zones.len() < max_zone_count {
        let mut buffer = Box::new(ReportBuffer {
            header: ReportHeader {
                sector,
                zone_count: (max_zone_count - zones.len()).min(MAX_ZONES_PER_REPORT) as u32,
                flags: 0,
            },
            zones: [ZoneDescriptor::default(); MAX_ZONES_PER_REPORT],
        });
        // SAFETY: `buffer` is a `blk_zone_report` followed by at least `zone_count` descriptors.
        unsafe { ioctl(file, Updater::<BLKREPORTZONE, _>::new(&mut *buffer)) }?;
        let descriptors = &buffer.zones[..buffer.header.zone_count as usize];
        let Some(last) = descriptors.last() else {
            break;
        };
        sector = last.start + last.length;
        let has_capacity = buffer.header.flags & BLK_ZONE_REP_CAPACITY != 0;
        zones.extend(
            descriptors
                .iter()
                .filter(|zone| SEQUENTIAL_ZONE_TYPES.contains(&zone.zone_type))
                .map(|zone| SequentialZone::from_descriptor(zone, has_capacity)),
        );
    }
    Ok(zones)
}

pub(super) fn change_zone(
    file: &File,
    zone: &SequentialZone,
    action: ZoneAction,
) -> io::Result<()> {
    let range = ZoneRange {
        sector: zone.start_bytes / SECTOR_BYTES,
        sector_count: zone.length_bytes / SECTOR_BYTES,
    };
    // SAFETY: each of these opcodes only reads one `blk_zone_range`.
    let result = unsafe {
        match action {
            ZoneAction::Open => ioctl(file, Setter::<BLKOPENZONE, _>::new(range)),
            ZoneAction::Close => ioctl(file, Setter::<BLKCLOSEZONE, _>::new(range)),
            ZoneAction::Finish => ioctl(file, Setter::<BLKFINISHZONE, _>::new(range)),
            ZoneAction::Reset => ioctl(file, Setter::<BLKRESETZONE, _>::new(range)),
        }
    };
    Ok(result?)
}

/// Returns the text of a block device's sysfs attribute, after a binary header of `header_bytes`.
fn read_attribute(path: &Path, name: &str, header_bytes: usize) -> io::Result<String> {
    let device = path.metadata()?.rdev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let value = std::fs::read(format!("/sys/dev/block/{major}:{minor}/{name}"))?;
    let text = String::from_utf8_lossy(value.get(header_bytes..).unwrap_or_default());
    Ok(text.trim_matches([' ', '\n', '\0']).to_owned())
}

fn read_queue_attribute(path: &Path, name: &str) -> io::Result<String> {
    read_attribute(path, &format!("queue/{name}"), 0)
}

/// Returns what the kernel remembers of the block device at `path`. It sends no command, so it
/// works on a dead drive.
pub fn read_hardware(path: &Path) -> DriveHardware {
    // SCSI and SATA, NVMe, virtio.
    let serial_number = [("device/vpd_pg80", 4), ("device/serial", 0), ("serial", 0)]
        .into_iter()
        .filter_map(|(name, header_bytes)| read_attribute(path, name, header_bytes).ok())
        .find(|text| !text.is_empty());
    let cache_mode = read_queue_attribute(path, "write_cache");
    DriveHardware {
        serial_number,
        is_write_cache_disabled: cache_mode.is_ok_and(|mode| mode == "write through"),
    }
}

pub(super) fn read_queue_limit(path: &Path, name: &str) -> io::Result<u64> {
    read_queue_attribute(path, name)
        .and_then(|value| value.parse().map_err(io::Error::other))
        .map_err(|error| io::Error::other(format!("sysfs attribute queue/{name}: {error}")))
}

pub(crate) fn is_zoned_block_device(path: &Path) -> bool {
    is_block_device(path) && read_queue_attribute(path, "zoned").is_ok_and(|model| model != "none")
}
