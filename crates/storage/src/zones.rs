//! The zone table of a drive: bindings, empty zones, open-zone slots and their reserves.
//!
//! Invariants:
//! - A zone holds a slot from its bind until the device has finished or reset it, so the device's
//!   open-zone limit is never reached by a write.
//! - A zone's generation changes whenever its contents may be replaced. Whatever was queued or
//!   cached under another generation is void.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU32;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::drive::{AllocationClass, BindZone, ColumnLocation, DriveReport};
use shinglefs_protocol::{AllocationId, DriveId, Error, Result, ZoneId};
use shinglefs_zone::{LABEL_ZONE, ZoneCondition, ZoneReport};

use crate::state::get_block_offset;
use crate::{COMMIT_MARK_SEGMENT, ZoneHeader};

/// One in this many zones is refused to mounts. Each 1% adds about 0.25 to write amplification.
const RESERVED_ZONE_DIVISOR: u32 = 384;
/// Repair and the cleaner each have one in this many open-zone slots reserved.
const RESERVED_SLOT_DIVISOR: u32 = 16;
/// A retried bind is recognized until this many other binds have passed.
const REMEMBERED_BIND_COUNT: usize = 1024;
/// Each costs a restart one seek.
const MAX_WELL_KNOWN_ZONE_COUNT: u32 = 8;

/// Returns the zones that may hold commit marks. Columns take them last, so they tend to be the reserve.
pub(crate) fn get_well_known_zones(zone_count: u32) -> Range<u32> {
    zone_count / 2..zone_count / 2 + MAX_WELL_KNOWN_ZONE_COUNT.min(zone_count / 4)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ZoneState {
    Empty,
    Open,
    Finished,
    /// Offline or read-only. It is never bound again.
    Offline,
}

impl ZoneState {
    /// Returns the character that stands for this state in a zone map.
    pub fn get_symbol(self) -> char {
        match self {
            Self::Empty => '.',
            Self::Open => 'o',
            Self::Finished => '#',
            Self::Offline => 'X',
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneSummary {
    pub zone: ZoneId,
    pub state: ZoneState,
    /// `None` unless a valid header is in memory.
    pub header: Option<ZoneHeader>,
    /// See [`crate::DriveService::record_listed_columns`].
    pub listed_term: Option<NonZeroU32>,
}

#[derive(Clone, Copy)]
pub(crate) struct ZoneEntry {
    pub state: ZoneState,
    pub header: Option<ZoneHeader>,
    /// Whether `header` is known. If not, it has to be read from the zone.
    pub is_header_loaded: bool,
    pub listed_term: Option<NonZeroU32>,
    /// Whether the zone may hold data on the device.
    pub is_written: bool,
    pub generation: u32,
    /// Blocks that were acknowledged since the table was loaded.
    pub durable_block_count: u32,
}

impl ZoneEntry {
    fn new(state: ZoneState, generation: u32) -> Self {
        Self {
            state,
            header: None,
            is_header_loaded: state == ZoneState::Empty,
            listed_term: None,
            is_written: state != ZoneState::Empty,
            generation,
            durable_block_count: 0,
        }
    }

    /// Returns a lower bound of the write pointer.
    pub fn get_durable_bytes(&self) -> u64 {
        match self.durable_block_count {
            0 => 0,
            block_count => get_block_offset(block_count),
        }
    }

    pub fn is_bound_to(&self, allocation: AllocationId) -> bool {
        self.header
            .is_some_and(|header| header.allocation == allocation)
    }
}

pub(crate) struct ZoneTable {
    drive: DriveId,
    /// Indexed by zone. The entry of the label zone is unused.
    entries: Vec<ZoneEntry>,
    /// Low zone numbers are on the outer tracks.
    empty_zones: BTreeSet<ZoneId>,
    /// The zones whose header is in memory and names a copy of the metadata.
    metadata_copy_zones: BTreeSet<ZoneId>,
    slot_holders: BTreeSet<ZoneId>,
    slot_count: u32,
    usable_zone_count: u32,
    min_reserved_zone_count: u32,
    recent_binds: VecDeque<(ZoneHeader, ZoneId)>,
    refused_bind_count: u64,
    /// See `DriveReport::is_filesystem_full`.
    pub is_filesystem_full: bool,
}

impl ZoneTable {
    pub fn new(
        drive: DriveId,
        zone_count: u32,
        slot_count: u32,
        min_reserved_zone_count: u32,
    ) -> Self {
        Self {
            drive,
            entries: vec![ZoneEntry::new(ZoneState::Offline, 0); zone_count as usize],
            empty_zones: BTreeSet::new(),
            metadata_copy_zones: BTreeSet::new(),
            slot_holders: BTreeSet::new(),
            slot_count,
            usable_zone_count: 0,
            min_reserved_zone_count,
            recent_binds: VecDeque::new(),
            refused_bind_count: 0,
            is_filesystem_full: false,
        }
    }

    /// Replaces the table with the state of a device that has no partly written zone.
    pub fn load_reports(&mut self, reports: &[ZoneReport]) {
        self.empty_zones.clear();
        self.slot_holders.clear();
        self.recent_binds.clear();
        self.usable_zone_count = 0;
        for (zone, report) in (0..).map(ZoneId).zip(reports).skip(1) {
            let state = match report.condition {
                ZoneCondition::Empty => ZoneState::Empty,
                ZoneCondition::ReadOnly | ZoneCondition::Offline => ZoneState::Offline,
                _ => ZoneState::Finished,
            };
            self.usable_zone_count += u32::from(state != ZoneState::Offline);
            self.replace_entry(zone, state);
        }
    }

    fn replace_entry(&mut self, zone: ZoneId, state: ZoneState) {
        let entry = self.get_entry_mut(zone);
        *entry = ZoneEntry::new(state, entry.generation.wrapping_add(1));
        self.metadata_copy_zones.remove(&zone);
        if state == ZoneState::Empty {
            self.empty_zones.insert(zone);
        }
    }

    /// `header` is `None` if the zone has no valid one.
    pub fn set_header(&mut self, zone: ZoneId, header: Option<ZoneHeader>) {
        let entry = self.get_entry_mut(zone);
        (entry.header, entry.is_header_loaded) = (header, true);
        // A zone of commit marks returns within seconds, so it must not reduce the available bytes.
        if header.is_some_and(|header| {
            header.allocation.term() == 0 && header.segment != COMMIT_MARK_SEGMENT
        }) {
            self.metadata_copy_zones.insert(zone);
        }
    }

    /// Returns the entry of a zone that a request names.
    pub fn find_entry(&self, zone: ZoneId) -> Result<ZoneEntry> {
        let entry = self.entries.get(zone.0 as usize);
        entry
            .filter(|_| zone != LABEL_ZONE)
            .copied()
            .ok_or_else(|| Error::InvalidRequest {
                reason: format!(
                    "{zone} is no data zone of {}, whose zone_count is {}",
                    self.drive,
                    self.entries.len()
                ),
            })
    }

    /// Fails if the zone is known not to be bound to `location.allocation`.
    pub fn check_binding(&self, location: ColumnLocation) -> Result<ZoneEntry> {
        let entry = self.find_entry(location.zone)?;
        let is_bound_elsewhere = entry.header.is_some() && !entry.is_bound_to(location.allocation);
        if entry.state == ZoneState::Empty || is_bound_elsewhere {
            return Err(create_mismatch_error(location));
        }
        Ok(entry)
    }

    pub fn get_entry(&self, zone: ZoneId) -> ZoneEntry {
        self.entries[zone.0 as usize]
    }

    pub fn get_entry_mut(&mut self, zone: ZoneId) -> &mut ZoneEntry {
        &mut self.entries[zone.0 as usize]
    }

    /// Counts the empty zones that can be written.
    fn count_empty_zones(&self) -> u32 {
        self.empty_zones.len() as u32 * u32::from(!self.is_filesystem_full)
    }

    pub fn find_empty_zone(&self) -> Option<ZoneId> {
        self.empty_zones.last().copied()
    }

    /// Returns the empty zones beyond the reserve; negative if other drives hold part of it.
    pub fn count_spare_zones(&self, class: AllocationClass) -> i64 {
        i64::from(self.count_empty_zones()) - i64::from(self.get_reserved_zone_count(class))
    }

    fn get_reserved_zone_count(&self, class: AllocationClass) -> u32 {
        let reserve = self
            .usable_zone_count
            .div_ceil(RESERVED_ZONE_DIVISOR)
            .max(self.min_reserved_zone_count);
        class.count_reserved_zones(reserve)
    }

    fn get_slot_limit(&self, class: AllocationClass) -> u32 {
        let share = (self.slot_count / RESERVED_SLOT_DIVISOR).max(1);
        let reserve = match class {
            AllocationClass::Foreground => 2 * share,
            AllocationClass::Repair => share,
            AllocationClass::Clean => 0,
        };
        self.slot_count.saturating_sub(reserve).max(1)
    }

    /// Returns the zone, and whether this call bound it.
    pub fn bind_zone(
        &mut self,
        request: &BindZone,
        other_spare_zone_count: i64,
    ) -> Result<(ZoneId, bool)> {
        let drive = self.drive;
        let header = ZoneHeader {
            segment: request.segment,
            column: request.column,
            allocation: request.allocation,
        };
        let holders = self.slot_holders.iter();
        let earlier_bind = holders
            .filter_map(|&zone| Some((self.get_entry(zone).header?, zone)))
            .chain(self.recent_binds.iter().copied())
            .find(|(earlier, _)| earlier.allocation == header.allocation);
        match earlier_bind {
            Some((earlier, zone)) if earlier == header => return Ok((zone, false)),
            Some((earlier, zone)) => {
                return Err(Error::InvalidRequest {
                    reason: format!("cannot bind {header:?}: {zone} of {drive} has {earlier:?}"),
                });
            }
            None => {}
        }
        if self.count_empty_zones() == 0
            || self.count_spare_zones(request.class) + other_spare_zone_count <= 0
        {
            return Err(Error::NoEmptyZone { drive });
        }
        if self.slot_holders.len() as u32 >= self.get_slot_limit(request.class) {
            self.refused_bind_count += 1;
            return Err(Error::NoOpenZoneSlot { drive });
        }
        let zone = (self.select_zone(request)).ok_or(Error::NoEmptyZone { drive })?;
        self.empty_zones.remove(&zone);
        self.get_entry_mut(zone).state = ZoneState::Open;
        self.set_header(zone, Some(header));
        self.slot_holders.insert(zone);
        if self.recent_binds.len() == REMEMBERED_BIND_COUNT {
            self.recent_binds.pop_front();
        }
        self.recent_binds.push_back((header, zone));
        Ok((zone, true))
    }

    fn select_zone(&self, request: &BindZone) -> Option<ZoneId> {
        let Range { start, end } = get_well_known_zones(self.entries.len() as u32);
        let (start, end) = (ZoneId(start), ZoneId(end));
        let mut other_zones =
            (self.empty_zones.range(..start)).chain(self.empty_zones.range(end..));
        let other_zone = match request.is_outer_zone_preferred {
            _ if request.segment == COMMIT_MARK_SEGMENT => None,
            true => other_zones.next(),
            false => other_zones.next_back(),
        };
        (other_zone.or_else(|| self.empty_zones.range(start..end).next())).copied()
    }

    pub fn has_slot(&self, zone: ZoneId) -> bool {
        self.slot_holders.contains(&zone)
    }

    pub fn release_slot(&mut self, zone: ZoneId) {
        self.slot_holders.remove(&zone);
    }

    /// Makes a zone available whose reset is durable.
    pub fn release_zone(&mut self, zone: ZoneId) {
        self.replace_entry(zone, ZoneState::Empty);
    }

    /// Takes a failed zone out of use. It keeps its slot, since the device may still count it.
    /// Returns whether it was in use.
    pub fn retire_zone(&mut self, zone: ZoneId) -> bool {
        let state = std::mem::replace(&mut self.get_entry_mut(zone).state, ZoneState::Offline);
        if state == ZoneState::Empty {
            self.empty_zones.remove(&zone);
        }
        self.usable_zone_count -= u32::from(state != ZoneState::Offline);
        state != ZoneState::Offline
    }

    /// Whether failed zones hold so many slots that the table has to be reloaded from the device.
    pub fn has_lost_slots(&self) -> bool {
        let holders = self.slot_holders.iter();
        let retired = holders.filter(|&&zone| self.get_entry(zone).state == ZoneState::Offline);
        retired.count() as u32 > (self.slot_count / 4).max(1)
    }

    pub fn list_zones(&self) -> Vec<ZoneSummary> {
        let entries = (0..).map(ZoneId).zip(&self.entries).skip(1);
        entries
            .map(|(zone, entry)| ZoneSummary {
                zone,
                state: entry.state,
                header: entry.header,
                listed_term: entry.listed_term,
            })
            .collect()
    }

    /// Returns a report in which only the zone counts are set.
    pub fn create_report(&self) -> DriveReport {
        DriveReport {
            drive: self.drive,
            zone_count: self.usable_zone_count,
            failed_zone_count: self.entries.len() as u32 - 1 - self.usable_zone_count,
            empty_zone_count: self.count_empty_zones(),
            is_filesystem_full: self.is_filesystem_full,
            reserved_zone_count: self.get_reserved_zone_count(AllocationClass::Foreground),
            metadata_copy_zone_count: self.metadata_copy_zones.len() as u32,
            open_zone_count: self.slot_holders.len() as u32,
            foreground_open_zone_limit: self.get_slot_limit(AllocationClass::Foreground),
            refused_bind_count: self.refused_bind_count,
            ..DriveReport::default()
        }
    }
}

pub(crate) fn create_mismatch_error(location: ColumnLocation) -> Error {
    Error::AllocationMismatch {
        drive: location.drive,
        zone: location.zone,
        allocation: location.allocation,
    }
}
