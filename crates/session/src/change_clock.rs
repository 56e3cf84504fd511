//! Detects that a local change overlapped a request, so that its reply must not be trusted.
//!
//! Keys share a fixed number of slots. A collision reports a change that did not happen, which
//! costs a request and never correctness.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;

const SLOT_COUNT: usize = 1024;

/// The logical time at which a request started.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogicalTime(u64);

#[derive(Clone, Copy, Default)]
struct Slot {
    active_count: u32,
    end_time: u64,
}

pub struct ChangeClock {
    time: u64,
    slots: Vec<Slot>,
}

impl Default for ChangeClock {
    fn default() -> Self {
        Self {
            time: 0,
            slots: vec![Slot::default(); SLOT_COUNT],
        }
    }
}

impl ChangeClock {
    pub fn get_time(&self) -> LogicalTime {
        LogicalTime(self.time)
    }

    pub fn begin_change(&mut self, key: &impl Hash) {
        self.slots[get_slot_index(key)].active_count += 1;
    }

    pub fn end_change(&mut self, key: &impl Hash) {
        self.time += 1;
        let slot = &mut self.slots[get_slot_index(key)];
        slot.active_count -= 1;
        slot.end_time = self.time;
    }

    pub fn count_active_changes(&self, key: &impl Hash) -> u32 {
        self.slots[get_slot_index(key)].active_count
    }

    /// Whether no change of `key` was in progress at any time since `clock_time`.
    pub fn is_unchanged(&self, key: &impl Hash, clock_time: LogicalTime) -> bool {
        self.count_active_changes(key) == 0 && !self.has_change_ended(key, clock_time)
    }

    /// Whether a change of `key` has ended since `clock_time`.
    pub fn has_change_ended(&self, key: &impl Hash, clock_time: LogicalTime) -> bool {
        self.slots[get_slot_index(key)].end_time > clock_time.0
    }
}

fn get_slot_index(key: &impl Hash) -> usize {
    FxBuildHasher.hash_one(key) as usize % SLOT_COUNT
}
