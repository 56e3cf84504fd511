//! The set of inodes that this process has open on one shard.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use shinglefs_protocol::InodeId;
use tokio::sync::{Notify, watch};

#[derive(Default)]
pub(crate) struct HandleSet {
    state: Mutex<State>,
    /// Notified when an inode's last handle closes or a pending handle is resolved.
    pub(crate) changed: Notify,
    /// Notified when a handle closes after [`OpenHandle::expedite_close`], or a caller waits for a report.
    pub(crate) close_expedited: Notify,
    /// The number of closed inodes that an acknowledged keep-alive has covered.
    pub(crate) reported_close_count: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    last_sequence: u64,
    close_count: u64,
    handle_counts: FxHashMap<InodeId, u32>,
    /// Sequence numbers of the pending handles.
    pending_sequences: BTreeSet<u64>,
}

/// Keeps an inode usable after it is unlinked, until this is dropped.
pub struct OpenHandle {
    set: Arc<HandleSet>,
    inode: InodeId,
    is_close_expedited: bool,
}

/// A request that may return a handle on an inode whose id is not known yet.
pub struct PendingHandle {
    set: Arc<HandleSet>,
    sequence: u64,
}

impl HandleSet {
    /// Returns the handle and its sequence number.
    pub(crate) fn open(self: &Arc<Self>, inode: InodeId) -> (OpenHandle, u64) {
        let mut state = self.state.lock();
        state.last_sequence += 1;
        *state.handle_counts.entry(inode).or_default() += 1;
        (
            OpenHandle {
                set: self.clone(),
                inode,
                is_close_expedited: false,
            },
            state.last_sequence,
        )
    }

    pub(crate) fn reserve_handle(self: &Arc<Self>) -> PendingHandle {
        let mut state = self.state.lock();
        state.last_sequence += 1;
        let sequence = state.last_sequence;
        state.pending_sequences.insert(sequence);
        PendingHandle {
            set: self.clone(),
            sequence,
        }
    }

    pub(crate) fn get_last_sequence(&self) -> u64 {
        self.state.lock().last_sequence
    }

    pub(crate) fn get_close_count(&self) -> u64 {
        self.state.lock().close_count
    }

    pub(crate) async fn wait_for_reported_closes(&self) {
        let close_count = self.get_close_count();
        let mut receiver = self.reported_close_count.subscribe();
        if *receiver.borrow() < close_count {
            self.close_expedited.notify_one();
        }
        let result = receiver.wait_for(|count| *count >= close_count).await;
        result.expect("self holds the sender");
    }

    /// Returns the open inodes, and the sequence number up to which that list is complete.
    pub(crate) fn list_inodes(&self) -> (FxHashSet<InodeId>, u64) {
        let state = self.state.lock();
        let sequence = state
            .pending_sequences
            .first()
            .map_or(state.last_sequence, |oldest| oldest - 1);
        (state.handle_counts.keys().copied().collect(), sequence)
    }
}

impl PendingHandle {
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    pub fn into_open_handle(self, inode: InodeId) -> OpenHandle {
        self.set.open(inode).0
    }
}

impl Drop for PendingHandle {
    fn drop(&mut self) {
        self.set
            .state
            .lock()
            .pending_sequences
            .remove(&self.sequence);
        self.set.changed.notify_one();
    }
}

impl OpenHandle {
    /// Makes a keep-alive follow the drop of this handle without the usual delay.
    pub fn expedite_close(&mut self) {
        self.is_close_expedited = true;
    }
}

impl Clone for OpenHandle {
    fn clone(&self) -> Self {
        self.set.open(self.inode).0
    }
}

impl Drop for OpenHandle {
    fn drop(&mut self) {
        let mut state = self.set.state.lock();
        let handle_count = state
            .handle_counts
            .get_mut(&self.inode)
            .expect("the handle is counted");
        *handle_count -= 1;
        if *handle_count == 0 {
            state.handle_counts.remove(&self.inode);
            state.close_count += 1;
            self.set.changed.notify_one();
        }
        if self.is_close_expedited {
            self.set.close_expedited.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_is_complete_only_below_pending_handle() {
        let set = Arc::new(HandleSet::default());
        let pending = set.reserve_handle();
        let (handle, _) = set.open(InodeId(7));
        assert_eq!(set.list_inodes(), (FxHashSet::from_iter([InodeId(7)]), 0));
        let _created = pending.into_open_handle(InodeId(8));
        drop(handle);
        assert_eq!(set.list_inodes(), (FxHashSet::from_iter([InodeId(8)]), 3));
    }
}
