//! Sequence numbers of one session's mutations.
//!
//! Invariants:
//! - Each new sequence number is within the window's size of the oldest pending one that is not retained.
//! - A mutation that waits at the shard delays no other: once the window is full, the shard retains the pending
//!   ones, and they leave the window. That request has a sequence number of its own, one above the window.
//! - Each method has its own permits, so waiting truncations cannot exclude the commit that ends their wait.
//! - A mutation that ends without an answer is *abandoned*. Each later request fences it by its `completed_below`,
//!   so it takes effect before that one or never. If older mutations are pending, they leave the window first.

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
    /// The abandoned ones that the shard may still execute.
    abandoned: BTreeSet<u64>,
    /// Whether the session has ended, which fences all of its mutations.
    is_ended: bool,
    /// Whether the active protocol version has no retention. A pending mutation may wait for a new
    /// one, so that cannot wait for a fence instead.
    lacks_retention: bool,
    method_permits: BTreeMap<u16, Arc<Semaphore>>,
}

/// A pending sequence number. Dropping it lets the shard forget the result, and abandons it if it has none.
pub(crate) struct Slot<'a> {
    window: &'a Window,
    sequence: u64,
    completed_below: u64,
    is_answered: bool,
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

    /// Whether a pending sequence number keeps the next request from fencing an abandoned one.
    fn is_fence_blocked(&self) -> bool {
        (self.pending.first().zip(self.abandoned.last()))
            .is_some_and(|(oldest, last)| oldest < last)
    }

    fn may_add_slot(&self, size: u64) -> bool {
        !self.is_full(size)
            && (self.lacks_retention || !self.is_fence_blocked())
            && self.abandoned.is_disjoint(&self.listed)
    }

    /// Call it once the shard has applied a request with `completed_below`.
    fn remove_fenced(&mut self, completed_below: u64) {
        let listed = &self.listed;
        (self.abandoned)
            .retain(|sequence| *sequence >= completed_below || listed.contains(sequence));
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
                if state.may_add_slot(self.size) {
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
            is_answered: false,
            _permit: permit,
        }
    }

    /// Whether the shard may execute `sequence` even after a request with a higher `completed_below`.
    pub(crate) fn may_be_retained(&self, sequence: u64) -> bool {
        self.state.lock().listed.contains(&sequence)
    }

    pub(crate) fn set_retention_support(&self, is_supported: bool) {
        self.state.lock().lacks_retention = !is_supported;
        self.advanced.notify_waiters();
    }

    /// Call it when no further retention follows, so that the waiting mutations learn of the session's end.
    pub(crate) fn end_session(&self) {
        let mut state = self.state.lock();
        (state.is_ended, state.abandoned) = (true, BTreeSet::new());
        self.advanced.notify_waiters();
    }

    /// Waits until the shard can no longer execute any mutation that has been abandoned so far.
    pub(crate) async fn wait_for_fences(&self) {
        let end_sequence = self.state.lock().last_sequence + 1;
        loop {
            let advanced = self.advanced.notified();
            if self
                .state
                .lock()
                .abandoned
                .range(..end_sequence)
                .next()
                .is_none()
            {
                return;
            }
            advanced.await;
        }
    }

    /// Waits until the window is full, a mutation is abandoned, or the shard retains one that has ended.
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
        let sequences = match state.is_full(self.size) || state.is_fence_blocked() {
            true => &state.retained | &state.pending,
            false if state.listed.len() > state.retained.len() || !state.abandoned.is_empty() => {
                state.retained.clone()
            }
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
        let mut state = self.slot.window.state.lock();
        for sequence in &self.sequences {
            if state.pending.remove(sequence) {
                state.retained.insert(*sequence);
            }
        }
        state.listed = self.sequences;
        drop(state);
        self.slot.finish_slot(true);
    }
}

impl Slot<'_> {
    /// Call it with the shard's answer. An error need not show that the request `is_applied`.
    pub(crate) fn finish_slot(mut self, is_applied: bool) {
        self.is_answered = true;
        if is_applied {
            self.window.state.lock().remove_fenced(self.completed_below);
        }
    }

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
        if !self.is_answered && !state.is_ended {
            state.abandoned.insert(self.sequence);
        }
        if state.retained.remove(&self.sequence) || !self.is_answered {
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
    fn abandoned_mutation_blocks_no_other_without_retention() {
        let window = Window::new(SIZE);
        let _pending = try_acquire_slot(&window, 0).unwrap();
        drop(try_acquire_slot(&window, 0));
        assert!(try_acquire_slot(&window, 1).is_none());
        window.set_retention_support(false);
        assert!(try_acquire_slot(&window, 1).is_some());
    }

    #[test]
    fn oldest_pending_slot_bounds_window() {
        let window = Window::new(MAX_PENDING_MUTATION_COUNT);
        let oldest = try_acquire_slot(&window, 0).unwrap();
        for _ in 1..MAX_PENDING_MUTATION_COUNT {
            let slot = try_acquire_slot(&window, 0).unwrap();
            assert_eq!(slot.completed_below, oldest.sequence);
            slot.finish_slot(true);
        }
        assert!(try_acquire_slot(&window, 0).is_none());
        drop(oldest);
        let next = try_acquire_slot(&window, 0).unwrap();
        assert_eq!(next.completed_below, next.sequence);
    }

    /// Tries each sequence of 7 steps.
    #[test]
    fn each_request_fences_all_abandoned_ones_and_no_pending_one() {
        for mut steps in 0..6u32.pow(7) {
            let (window, mut slots, mut abandoned) = (Window::new(3), Vec::new(), Vec::new());
            let (mut retention, mut shard_list) = (None::<Retention>, BTreeSet::new());
            for _ in 0..7 {
                match steps % 6 {
                    0 | 1 => {
                        if let Some(slot) = try_acquire_slot(&window, slots.len() as u16) {
                            let is_valid = |sequence| {
                                sequence >= slot.completed_below || shard_list.contains(&sequence)
                            };
                            let may_be_listed = |sequence| {
                                (retention.iter()).any(|next| next.sequences.contains(&sequence))
                            };
                            assert!(
                                !abandoned
                                    .iter()
                                    .any(|old| is_valid(*old) || may_be_listed(*old))
                            );
                            assert!(slots.iter().all(|other: &Slot| is_valid(other.sequence)));
                            slots.push(slot);
                        }
                    }
                    2 => abandoned.extend(slots.pop().map(|slot| slot.sequence)),
                    3 if !slots.is_empty() => abandoned.push(slots.remove(0).sequence),
                    4 if !slots.is_empty() => slots.remove(0).finish_slot(true),
                    _ => match retention.take() {
                        Some(retention) => {
                            shard_list = retention.sequences.clone();
                            retention.finish_retention();
                        }
                        None => retention = window.try_begin_retention(),
                    },
                }
                steps /= 6;
            }
            for _ in 0..3 {
                let next = retention.take().or_else(|| window.try_begin_retention());
                next.into_iter().for_each(Retention::finish_retention);
            }
            assert!(window.wait_for_fences().now_or_never().is_some());
            assert!(try_acquire_slot(&window, u16::MAX).is_some());
        }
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
            slot.finish_slot(true);
        }
        assert!(window.try_begin_retention().is_none());
        waiting.into_iter().for_each(|slot| slot.finish_slot(true));
        let release = window.try_begin_retention().unwrap();
        assert!(release.sequences.is_empty() && window.may_be_retained(1));
        release.finish_retention();
        assert!(!window.may_be_retained(1) && window.try_begin_retention().is_none());
    }
}
