//! The term of the last restore of the cluster map that the node has learned of, by which it refuses
//! the superseded group before it has a map.
//!
//! Invariant: the term only rises.

use super::record::Record;
use super::{Store, StoreState};
use crate::types::NULL_REPLICA;

impl StoreState {
    pub(super) fn queue_min_map_term(&mut self) {
        if self.min_map_term > 0 {
            self.queue_record(NULL_REPLICA, Record::MinMapTerm(self.min_map_term));
        }
    }
}

impl Store {
    pub fn get_min_map_term(&self) -> u64 {
        self.state.lock().min_map_term
    }

    /// It becomes durable with the next batch.
    pub fn raise_min_map_term(&self, term: u64) {
        let mut state = self.state.lock();
        if term > state.min_map_term {
            state.min_map_term = term;
            state.queue_min_map_term();
            self.queue_signal.notify_one();
        }
    }
}
