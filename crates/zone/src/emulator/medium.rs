//! The zone table, the volatile write cache and the faults of the medium, over any backing.
//!
//! Invariants:
//! - A rejected command changes nothing but the rejection counter.
//! - A crash leaves each zone in a state that it had at or after the last flush, or with a prefix
//!   of a write since then. It never leaves more active zones than the limit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, ZoneId};

use super::backing::{Backing, MemoryBacking, PersistentCounters, ZonePointer};
use super::fault::MediumFaults;
use crate::device::{BLOCK_BYTES, FILLER_BYTE, ZoneAction, sum_lengths};
use crate::dispatch::Zones;
use crate::{DeviceGeometry, ZoneCondition, ZoneError, ZoneReport};

/// What a crash can revert a zone to.
#[derive(Clone, Copy)]
struct UnflushedZone {
    flushed_pointer: ZonePointer,
    was_reset: bool,
}

#[derive(Clone)]
struct ZoneTable {
    pointers: Vec<ZonePointer>,
    /// The zones that count against the open-zone limit, each `Open` or `Closed`.
    active_zones: BTreeMap<ZoneId, ZoneCondition>,
    /// Zones that ceased to be active since the last flush. A crash can reactivate them.
    deactivated_zones: BTreeSet<ZoneId>,
    unflushed_zones: BTreeMap<ZoneId, UnflushedZone>,
    /// What the host still believes of the zones whose writes a flush has lost.
    stale_reports: BTreeMap<ZoneId, ZoneReport>,
}

impl ZoneTable {
    /// Returns the table after power-on, when every partly written zone is closed.
    fn new(pointers: Vec<ZonePointer>) -> Self {
        let active_zones = (0..)
            .zip(&pointers)
            .filter(|(_, pointer)| pointer.written_bytes > 0 && !pointer.is_full)
            .map(|(index, _)| (ZoneId(index), ZoneCondition::Closed))
            .collect();
        Self {
            pointers,
            active_zones,
            deactivated_zones: BTreeSet::new(),
            unflushed_zones: BTreeMap::new(),
            stale_reports: BTreeMap::new(),
        }
    }

    fn get_pointer(&self, zone: ZoneId) -> ZonePointer {
        self.pointers[zone.0 as usize]
    }

    fn set_pointer(&mut self, zone: ZoneId, pointer: ZonePointer) {
        let flushed_pointer = std::mem::replace(&mut self.pointers[zone.0 as usize], pointer);
        let is_reset = pointer == ZonePointer::default();
        let unflushed = self.unflushed_zones.entry(zone).or_insert(UnflushedZone {
            flushed_pointer,
            was_reset: false,
        });
        unflushed.was_reset |= is_reset;
        if (is_reset || pointer.is_full) && self.active_zones.remove(&zone).is_some() {
            self.deactivated_zones.insert(zone);
        }
    }
}

/// A copy of the contents of an in-memory drive.
#[derive(Clone)]
pub struct DriveImage {
    geometry: DeviceGeometry,
    table: ZoneTable,
    backing: MemoryBacking,
}

pub(crate) struct Medium {
    geometry: DeviceGeometry,
    table: ZoneTable,
    backing: Box<dyn Backing>,
    generator: ChaCha8Rng,
    pub(super) counters: PersistentCounters,
    pub(super) faults: MediumFaults,
}

impl Medium {
    pub(super) fn new(
        geometry: DeviceGeometry,
        backing: Box<dyn Backing>,
        pointers: Vec<ZonePointer>,
        counters: PersistentCounters,
        generator: ChaCha8Rng,
    ) -> Self {
        Self {
            geometry,
            table: ZoneTable::new(pointers),
            backing,
            generator,
            counters,
            faults: MediumFaults::default(),
        }
    }

    pub fn count_rejection(&mut self) -> Result<(), ZoneError> {
        self.counters.rejected_write_count += 1;
        self.backing.store_counters(self.counters)
    }

    /// Prepares for `zone` to become active, so that no crash exceeds the open-zone limit.
    fn claim_open_slot(&mut self, zone: ZoneId) -> Result<(), ZoneError> {
        if self.table.active_zones.contains_key(&zone) {
            return Ok(());
        }
        let active_count = self.count_active_zones();
        let max_open_zone_count = self.geometry.max_open_zone_count;
        if active_count + self.table.deactivated_zones.len() as u32 >= max_open_zone_count {
            self.flush()?;
        }
        if active_count >= self.counters.max_open_zone_count {
            self.counters.max_open_zone_count = active_count + 1;
            self.backing.store_counters(self.counters)?;
        }
        Ok(())
    }

    /// Returns how many of the `length_bytes` at `offset_bytes` are written.
    fn clip_to_pointer(&self, zone: ZoneId, offset_bytes: u64, length_bytes: usize) -> usize {
        let written_bytes = self.table.get_pointer(zone).written_bytes;
        length_bytes.min(written_bytes.saturating_sub(offset_bytes) as usize)
    }

    /// Corrupts the written part of a range.
    fn overwrite_range(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        mut data: Vec<u8>,
    ) -> Result<(), ZoneError> {
        data.truncate(self.clip_to_pointer(zone, offset_bytes, data.len()));
        if data.is_empty() {
            return Ok(());
        }
        self.backing.write(zone, offset_bytes, &[data.into()])
    }

    fn read_with_filler(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Vec<u8>, ZoneError> {
        let mut data = match self.clip_to_pointer(zone, offset_bytes, length_bytes) {
            0 => Vec::new(),
            written_length => self.backing.read(zone, offset_bytes, written_length)?,
        };
        data.resize(length_bytes, FILLER_BYTE);
        Ok(data)
    }

    pub fn flip_bit(&mut self, zone: ZoneId, block: u32, bit: u32) -> Result<(), ZoneError> {
        let offset_bytes = u64::from(block) * BLOCK_BYTES;
        let mut data = self.read_with_filler(zone, offset_bytes, BLOCK_SIZE_BYTES)?;
        data[bit as usize / 8 % BLOCK_SIZE_BYTES] ^= 1 << (bit % 8);
        self.overwrite_range(zone, offset_bytes, data)
    }

    /// Keeps a random prefix of each zone's unflushed commands and closes all zones.
    pub fn lose_write_cache(&mut self) -> Result<(), ZoneError> {
        for (&zone, unflushed) in &self.table.unflushed_zones {
            let pointer = &mut self.table.pointers[zone.0 as usize];
            let flushed_pointer = unflushed.flushed_pointer;
            *pointer = if !unflushed.was_reset {
                choose_prefix(&mut self.generator, flushed_pointer, *pointer)
            } else if self.generator.random() && self.backing.undo_reset(zone) {
                flushed_pointer
            } else {
                choose_prefix(&mut self.generator, ZonePointer::default(), *pointer)
            };
        }
        self.flush()?;
        self.table = ZoneTable::new(std::mem::take(&mut self.table.pointers));
        Ok(())
    }

    /// Applies [`Fault::LostFlush`](super::Fault::LostFlush).
    fn lose_writes_silently(&mut self) {
        for (zone, unflushed) in self.table.unflushed_zones.clone() {
            let report = self.get_report(zone);
            if report.condition.is_active() && !unflushed.was_reset {
                self.table.stale_reports.insert(zone, report);
                self.table.pointers[zone.0 as usize] = unflushed.flushed_pointer;
            }
            self.faults.is_next_flush_lost = false;
        }
    }

    fn get_memory_backing(&mut self) -> &mut MemoryBacking {
        self.backing
            .as_memory()
            .expect("only an in-memory drive has images")
    }

    pub fn copy_image(&mut self) -> DriveImage {
        DriveImage {
            geometry: self.geometry,
            table: self.table.clone(),
            backing: self.get_memory_backing().clone(),
        }
    }

    pub fn restore_image(&mut self, image: &DriveImage) {
        assert_eq!(image.geometry, self.geometry, "geometry of the image");
        *self.get_memory_backing() = image.backing.clone();
        self.table = image.table.clone();
    }
}

impl Zones for Medium {
    fn geometry(&self) -> DeviceGeometry {
        self.geometry
    }

    fn refresh_zones(&mut self, zone_indexes: Range<u32>) -> Result<(), ZoneError> {
        let stale_reports = &mut self.table.stale_reports;
        stale_reports.retain(|zone, _| !zone_indexes.contains(&zone.0));
        Ok(())
    }

    fn get_report(&self, zone: ZoneId) -> ZoneReport {
        if let Some(&report) = self.table.stale_reports.get(&zone) {
            return report;
        }
        let pointer = self.table.get_pointer(zone);
        let active_condition = self.table.active_zones.get(&zone).copied();
        let (condition, write_pointer_bytes) = match self.faults.failed_zones.get(&zone) {
            Some(&condition) => (condition, self.geometry.zone_size_bytes),
            None if pointer.is_full => (ZoneCondition::Full, self.geometry.zone_size_bytes),
            None => (
                active_condition.unwrap_or(ZoneCondition::Empty),
                pointer.written_bytes,
            ),
        };
        ZoneReport {
            condition,
            write_pointer_bytes,
        }
    }

    /// A failed zone gives up its slot.
    fn count_active_zones(&self) -> u32 {
        let zones = self.table.active_zones.keys();
        zones
            .filter(|zone| !self.faults.failed_zones.contains_key(zone))
            .count() as u32
    }

    fn write(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: &[Bytes],
    ) -> Result<(), ZoneError> {
        if self.table.stale_reports.remove(&zone).is_some() || self.faults.are_writes_failing {
            return Err(ZoneError::from_io(
                "write",
                "the medium".as_ref(),
                Errno::IO,
            ));
        }
        let length_bytes = sum_lengths(buffers);
        self.claim_open_slot(zone)?;
        if let Some((target_zone, target_offset_bytes)) = self.faults.misdirection.take() {
            let filler = vec![FILLER_BYTE; length_bytes as usize];
            self.backing.write(zone, offset_bytes, &[filler.into()])?;
            self.overwrite_range(target_zone, target_offset_bytes, buffers.concat())?;
        } else {
            self.backing.write(zone, offset_bytes, buffers)?;
        }
        let written_bytes = offset_bytes + length_bytes;
        let pointer = ZonePointer {
            written_bytes,
            is_full: written_bytes == self.geometry.zone_size_bytes,
        };
        self.table.active_zones.insert(zone, ZoneCondition::Open);
        self.table.set_pointer(zone, pointer);
        Ok(())
    }

    fn read(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Bytes, ZoneError> {
        self.faults
            .check_readable(zone, offset_bytes, length_bytes as u64)?;
        Ok(self
            .read_with_filler(zone, offset_bytes, length_bytes)?
            .into())
    }

    fn flush(&mut self) -> Result<(), ZoneError> {
        if self.faults.is_next_flush_lost {
            self.lose_writes_silently();
        }
        let zones = self.table.unflushed_zones.keys();
        let pointers: Vec<_> = zones
            .map(|&zone| (zone, self.table.get_pointer(zone)))
            .collect();
        self.backing.commit(&pointers)?;
        self.table.unflushed_zones.clear();
        self.table.deactivated_zones.clear();
        Ok(())
    }

    fn change_zone(&mut self, zone: ZoneId, action: ZoneAction) -> Result<(), ZoneError> {
        self.table.stale_reports.remove(&zone);
        let pointer = self.table.get_pointer(zone);
        match action {
            ZoneAction::Open => {
                self.claim_open_slot(zone)?;
                self.table.active_zones.insert(zone, ZoneCondition::Open);
            }
            ZoneAction::Close if pointer.written_bytes == 0 => {
                self.table.active_zones.remove(&zone);
            }
            ZoneAction::Close => {
                self.table.active_zones.insert(zone, ZoneCondition::Closed);
            }
            ZoneAction::Finish => {
                let is_full = true;
                (self.table).set_pointer(zone, ZonePointer { is_full, ..pointer });
            }
            ZoneAction::Reset => {
                self.backing.reset(zone)?;
                self.table.set_pointer(zone, ZonePointer::default());
                let unreadable_blocks = &mut self.faults.unreadable_blocks;
                unreadable_blocks.retain(|&(faulty_zone, _)| faulty_zone != zone);
            }
        }
        Ok(())
    }
}

/// Returns a state between `oldest` and `newest`, with extra weight on both ends.
fn choose_prefix(
    generator: &mut ChaCha8Rng,
    oldest: ZonePointer,
    newest: ZonePointer,
) -> ZonePointer {
    match generator.random_range(0..3) {
        0 => oldest,
        1 if oldest.written_bytes < newest.written_bytes => {
            let blocks = oldest.written_bytes / BLOCK_BYTES..newest.written_bytes / BLOCK_BYTES;
            ZonePointer {
                written_bytes: generator.random_range(blocks) * BLOCK_BYTES,
                is_full: false,
            }
        }
        _ => newest,
    }
}
