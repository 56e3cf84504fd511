//! The set of inodes that this process has open on one shard.

use std::collections::BTreeSet;
use std::ops::Range;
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
    /// The number of each inode's handles from [`OpenHandle::clone_for_own_use`].
    own_use_counts: FxHashMap<InodeId, u32>,
}

/// The open inodes at one instant, and the handles for which that list is complete.
#[derive(Debug, PartialEq)]
pub(crate) struct HandleList {
    pub inodes: FxHashSet<InodeId>,
    /// It precedes the oldest pending handle.
    pub sequence: u64,
    /// The later handles that are not pending.
    pub resolved_sequences: Vec<Range<u64>>,
}

/// Why a process has an inode open.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HandleUse {
    /// See [`OpenHandle::clone_for_own_use`].
    Own,
    Other,
}

/// Keeps an inode usable after it is unlinked, until this is dropped.
pub struct OpenHandle {
    set: Arc<HandleSet>,
    inode: InodeId,
    is_close_expedited: bool,
    is_for_own_use: bool,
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
                is_for_own_use: false,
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

    pub(crate) fn list_inodes(&self) -> HandleList {
        let state = self.state.lock();
        let pending = state.pending_sequences.iter().copied();
        let ends = pending.clone().skip(1).chain([state.last_sequence + 1]);
        let gaps = pending.zip(ends).map(|(sequence, end)| sequence + 1..end);
        HandleList {
            inodes: state.handle_counts.keys().copied().collect(),
            sequence: (state.pending_sequences.first())
                .map_or(state.last_sequence, |oldest| oldest - 1),
            resolved_sequences: gaps.filter(|gap| !gap.is_empty()).collect(),
        }
    }

    pub(crate) fn find_use(&self, inode: InodeId) -> Option<HandleUse> {
        let state = self.state.lock();
        match state.own_use_counts.contains_key(&inode) {
            true => Some(HandleUse::Own),
            false => (state.handle_counts.contains_key(&inode)).then_some(HandleUse::Other),
        }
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
    /// While the result exists, the inode is in use by this process itself, without a program's descriptor.
    pub fn clone_for_own_use(&self) -> Self {
        let mut handle = self.clone();
        *self
            .set
            .state
            .lock()
            .own_use_counts
            .entry(self.inode)
            .or_default() += 1;
        handle.is_for_own_use = true;
        handle
    }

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

/// Returns whether that was the last handle of `inode`.
fn decrement_count(counts: &mut FxHashMap<InodeId, u32>, inode: InodeId) -> bool {
    let count = counts.get_mut(&inode).expect("the handle is counted");
    *count -= 1;
    *count == 0 && counts.remove(&inode).is_some()
}

impl Drop for OpenHandle {
    fn drop(&mut self) {
        let mut state = self.set.state.lock();
        if self.is_for_own_use {
            decrement_count(&mut state.own_use_counts, self.inode);
        }
        if decrement_count(&mut state.handle_counts, self.inode) {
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
    fn list_is_complete_except_for_pending_handles() {
        let set = Arc::new(HandleSet::default());
        let pending = set.reserve_handle();
        let (handle, _) = set.open(InodeId(7));
        let (others, _) = ([set.reserve_handle(), set.reserve_handle()], handle.clone());
        let create_list = |inode, sequence, resolved_sequences| HandleList {
            inodes: FxHashSet::from_iter([InodeId(inode)]),
            sequence,
            resolved_sequences,
        };
        assert_eq!(set.list_inodes(), create_list(7, 0, vec![2..3, 5..6]));
        let _created = pending.into_open_handle(InodeId(8));
        drop((handle, others));
        assert_eq!(set.list_inodes(), create_list(8, 6, Vec::new()));
    }
}
