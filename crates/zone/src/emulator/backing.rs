//! The storage under an emulated drive, and its in-memory implementation.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use shinglefs_protocol::ZoneId;

use crate::ZoneError;

/// The persistent state of a zone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct ZonePointer {
    pub written_bytes: u64,
    pub is_full: bool,
}

/// The statistics that survive a restart.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PersistentCounters {
    pub rejected_write_count: u64,
    pub max_open_zone_count: u32,
}

/// Stores bytes and pointers. It enforces no zone rule.
pub(super) trait Backing: Send {
    /// `offset_bytes` is at most the zone's written length.
    fn write(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: &[Bytes],
    ) -> Result<(), ZoneError>;

    /// Reads a range that was written.
    fn read(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Vec<u8>, ZoneError>;

    /// Discards the zone's data.
    fn reset(&mut self, zone: ZoneId) -> Result<(), ZoneError>;

    /// Restores the data that the zone had before its first reset since the last commit. Returns
    /// false if this backing's resets are durable at once.
    fn undo_reset(&mut self, zone: ZoneId) -> bool;

    /// Makes all written data durable, and then `pointers`.
    fn commit(&mut self, pointers: &[(ZoneId, ZonePointer)]) -> Result<(), ZoneError>;

    fn store_counters(&mut self, counters: PersistentCounters) -> Result<(), ZoneError>;

    fn as_memory(&mut self) -> Option<&mut MemoryBacking> {
        None
    }
}

/// Zones are copy-on-write, so a clone is cheap.
#[derive(Clone, Default)]
pub(super) struct MemoryBacking {
    zones: BTreeMap<ZoneId, Arc<Vec<Box<[u8]>>>>,
    zones_before_reset: BTreeMap<ZoneId, Arc<Vec<Box<[u8]>>>>,
}

impl Backing for MemoryBacking {
    fn write(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: &[Bytes],
    ) -> Result<(), ZoneError> {
        let data = Arc::make_mut(self.zones.entry(zone).or_default());
        let bytes = buffers.concat();
        assert!(offset_bytes % 4096 == 0 && bytes.len() % 4096 == 0);
        for (index, block) in (offset_bytes as usize / 4096..).zip(bytes.chunks(4096)) {
            static ZEROS: [u8; 4064] = [0; 4064];
            let block = block.strip_prefix(&ZEROS[..]).unwrap_or(block).into();
            match data.get_mut(index) {
                Some(old) => *old = block,
                None => data.push(block),
            }
        }
        Ok(())
    }

    fn read(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Vec<u8>, ZoneError> {
        let mut data = vec![0; length_bytes];
        let blocks = &self.zones[&zone][offset_bytes as usize / 4096..];
        for (target, block) in data.chunks_mut(4096).zip(blocks) {
            target[4096 - block.len()..].copy_from_slice(block);
        }
        Ok(data)
    }

    fn reset(&mut self, zone: ZoneId) -> Result<(), ZoneError> {
        let data = self.zones.remove(&zone).unwrap_or_default();
        self.zones_before_reset.entry(zone).or_insert(data);
        Ok(())
    }

    fn undo_reset(&mut self, zone: ZoneId) -> bool {
        let data = self.zones_before_reset.remove(&zone).unwrap_or_default();
        self.zones.insert(zone, data);
        true
    }

    fn commit(&mut self, _pointers: &[(ZoneId, ZonePointer)]) -> Result<(), ZoneError> {
        self.zones_before_reset.clear();
        Ok(())
    }

    fn store_counters(&mut self, _counters: PersistentCounters) -> Result<(), ZoneError> {
        Ok(())
    }

    fn as_memory(&mut self) -> Option<&mut MemoryBacking> {
        Some(self)
    }
}
