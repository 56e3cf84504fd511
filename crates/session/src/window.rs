//! Sequence numbers of one session's mutations.
//!
//! Invariants:
//! - Each new sequence number is within the window's size of the oldest pending one that is not retained.
//! - A mutation that waits at the shard delays no other: once the window is full, the shard retains the pending
//!   ones, and they leave the window. That request has a sequence number of its own, one above the window.
//! - Each method has its own permits, so waiting truncations cannot exclude the commit that ends their wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use shinglefs_protocol::SessionId;
use shinglefs_protocol::session::{MAX_PENDING_MUTATION_COUNT, RequestId};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

pub(crate) struct Window {
    size: u64,
    state: Mutex<State>,
    advanced: Notify,
    retention_needed: Notify,
}

#[derive(Default)]
struct State {
    last_sequence: u64,
    /// The pending sequence numbers in the window.
    pending: BTreeSet<u64>,
    /// Those that have left it.
    retained: BTreeSet<u64>,
    /// All that the shard may retain, including those that are no longer pending.
    listed: BTreeSet<u64>,
    method_permits: BTreeMap<u16, Arc<Semaphore>>,
}

/// A pending sequence number. Dropping it lets the shard forget the result.
pub(crate) struct Slot<'a> {
    window: &'a Window,
    sequence: u64,
    completed_below: u64,
    _permit: Option<OwnedSemaphorePermit>,
}

/// A `RetainRequests` in progress. A window has at most one, which lasts until it succeeds or the session ends.
pub(crate) struct Retention<'a> {
    pub slot: Slot<'a>,
    pub sequences: BTreeSet<u64>,
}

impl State {
    fn is_full(&self, size: u64) -> bool {
        (self.pending.first()).is_some_and(|oldest| self.last_sequence + 1 - oldest >= size)
    }
}

impl Window {
    pub(crate) fn new(size: u64) -> Self {
        assert!(
            (2..=MAX_PENDING_MUTATION_COUNT).contains(&size),
            "size={size}"
        );
        Self {
            size,
            state: Mutex::default(),
            advanced: Notify::new(),
            retention_needed: Notify::new(),
        }
    }

    pub(crate) async fn acquire_slot(&self, method: u16) -> Slot<'_> {
        let permits = (self.state.lock().method_permits.entry(method))
            .or_insert_with(|| Arc::new(Semaphore::new(self.size as usize)))
            .clone();
        let permit = permits.acquire_owned().await;
        let permit = permit.expect("the semaphore is never closed");
        loop {
            let advanced = self.advanced.notified();
            {
                let mut state = self.state.lock();
                if !state.is_full(self.size) {
                    return self.add_slot(&mut state, Some(permit));
                }
            }
            advanced.await;
        }
    }

    fn add_slot(&self, state: &mut State, permit: Option<OwnedSemaphorePermit>) -> Slot<'_> {
        state.last_sequence += 1;
        let sequence = state.last_sequence;
        state.pending.insert(sequence);
        if state.is_full(self.size) {
            self.retention_needed.notify_one();
        }
        Slot {
            window: self,
            sequence,
            completed_below: *state.pending.first().expect("the slot is pending"),
            _permit: permit,
        }
    }

    /// Whether the shard may execute `sequence` even after a request with a higher `completed_below`.
    pub(crate) fn may_be_retained(&self, sequence: u64) -> bool {
        self.state.lock().listed.contains(&sequence)
    }

    /// Waits until the window is full, or the shard retains a mutation that has ended.
    pub(crate) async fn wait_for_retention(&self) -> Retention<'_> {
        loop {
            if let Some(retention) = self.try_begin_retention() {
                return retention;
            }
            self.retention_needed.notified().await;
        }
    }

    fn try_begin_retention(&self) -> Option<Retention<'_>> {
        let state = &mut *self.state.lock();
        let sequences = match state.is_full(self.size) {
            true => &state.retained | &state.pending,
            false if state.listed.len() > state.retained.len() => state.retained.clone(),
            false => return None,
        };
        state.listed.extend(&sequences);
        let slot = self.add_slot(state, None);
        Some(Retention { slot, sequences })
    }
}

impl Retention<'_> {
    /// Call it once the shard has applied the request.
    pub(crate) fn finish_retention(self) {
        let state = &mut *self.slot.window.state.lock();
        for sequence in &self.sequences {
            if state.pending.remove(sequence) {
                state.retained.insert(*sequence);
            }
        }
        state.listed = self.sequences;
    }
}

impl Slot<'_> {
    pub(crate) fn create_request_id(&self, session: SessionId) -> RequestId {
        RequestId {
            session,
            sequence: self.sequence,
            completed_below: self.completed_below,
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.pending.remove(&self.sequence);
        if state.retained.remove(&self.sequence) {
            self.window.retention_needed.notify_one();
        }
        drop(state);
        self.window.advanced.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const SIZE: u64 = 8;

    fn try_acquire_slot(window: &Window, method: u16) -> Option<Slot<'_>> {
        window.acquire_slot(method).now_or_never()
    }

    #[test]
    fn oldest_pending_slot_bounds_window() {
        let window = Window::new(MAX_PENDING_MUTATION_COUNT);
        let oldest = try_acquire_slot(&window, 0).unwrap();
        for _ in 1..MAX_PENDING_MUTATION_COUNT {
            assert_eq!(
                try_acquire_slot(&window, 0).unwrap().completed_below,
                oldest.sequence
            );
        }
        assert!(try_acquire_slot(&window, 0).is_none());
        drop(oldest);
        let next = try_acquire_slot(&window, 0).unwrap();
        assert_eq!(next.completed_below, next.sequence);
    }

    #[test]
    fn waiting_mutations_of_one_method_leave_the_window_to_other_methods() {
        let window = Window::new(SIZE);
        let waiting = Vec::from_iter((0..SIZE).map(|_| try_acquire_slot(&window, 0).unwrap()));
        let retention = window.try_begin_retention().unwrap();
        assert_eq!(retention.sequences, BTreeSet::from_iter(1..=SIZE));
        assert!(try_acquire_slot(&window, 1).is_none());
        retention.finish_retention();
        assert!(try_acquire_slot(&window, 0).is_none());
        for _ in 0..3 * SIZE {
            let slot = try_acquire_slot(&window, 1).unwrap();
            assert_eq!(slot.completed_below, slot.sequence);
        }
        assert!(window.try_begin_retention().is_none());
        drop(waiting);
        let release = window.try_begin_retention().unwrap();
        assert!(release.sequences.is_empty() && window.may_be_retained(1));
        release.finish_retention();
        assert!(!window.may_be_retained(1) && window.try_begin_retention().is_none());
    }
}
