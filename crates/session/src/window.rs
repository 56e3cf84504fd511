//! Sequence numbers of one session's mutations.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use shinglefs_protocol::SessionId;
use shinglefs_protocol::session::{MAX_PENDING_MUTATION_COUNT, RequestId};
use tokio::sync::Notify;

/// Keeps every sequence number within `MAX_PENDING_MUTATION_COUNT` of the oldest pending one.
#[derive(Default)]
pub(crate) struct Window {
    state: Mutex<State>,
    advanced: Notify,
}

#[derive(Default)]
struct State {
    last_sequence: u64,
    pending: BTreeSet<u64>,
}

/// A pending sequence number. Dropping it lets the shard forget the result.
pub(crate) struct Slot<'a> {
    window: &'a Window,
    sequence: u64,
    completed_below: u64,
}

impl Window {
    pub(crate) async fn acquire_slot(&self) -> Slot<'_> {
        loop {
            let advanced = self.advanced.notified();
            if let Some(slot) = self.try_acquire_slot() {
                return slot;
            }
            advanced.await;
        }
    }

    fn try_acquire_slot(&self) -> Option<Slot<'_>> {
        let mut state = self.state.lock();
        let sequence = state.last_sequence + 1;
        let completed_below = state.pending.first().copied().unwrap_or(sequence);
        (sequence - completed_below < MAX_PENDING_MUTATION_COUNT).then(|| {
            state.last_sequence = sequence;
            state.pending.insert(sequence);
            Slot {
                window: self,
                sequence,
                completed_below,
            }
        })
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
        self.window.state.lock().pending.remove(&self.sequence);
        self.window.advanced.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_pending_slot_bounds_window() {
        let window = Window::default();
        let oldest = window.try_acquire_slot().unwrap();
        for _ in 1..MAX_PENDING_MUTATION_COUNT {
            assert_eq!(
                window.try_acquire_slot().unwrap().completed_below,
                oldest.sequence
            );
        }
        assert!(window.try_acquire_slot().is_none());
        drop(oldest);
        let next = window.try_acquire_slot().unwrap();
        assert_eq!(next.completed_below, next.sequence);
    }
}
