//! Orders the writes, hole punches and write-backs of one file that are in progress.
//!
//! Invariants:
//! - A write-back and another change that overlap enter the write buffer in the order of their arrival.
//! - A fill has either all or none of a change's bytes. Until the kernel has dropped a page that has
//!   none, its write-backs omit the change's range.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::sync::Notify;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ChangeKind {
    /// A write or hole punch that has bypassed the kernel's pages.
    Direct,
    /// A write that the kernel has copied into its pages.
    Cached,
    WriteBack,
}

struct Change {
    kind: ChangeKind,
    range: Range<u64>,
    /// Whether reads return its bytes.
    is_visible: bool,
    /// The pages that have been filled since then.
    filled_ranges: RangeSet<u64>,
    /// The bytes of a cached write, once they are buffered.
    data: Option<Bytes>,
}

#[derive(Default)]
struct State {
    /// By the order of their arrival.
    changes: BTreeMap<u64, Change>,
    next_id: u64,
}

#[derive(Default)]
pub(super) struct ChangeTable {
    state: Mutex<State>,
    progressed: Notify,
}

/// A change in progress. Drop it once no page of the kernel lacks its bytes.
pub struct RangeChange {
    table: Arc<ChangeTable>,
    id: u64,
}

impl Change {
    fn overlaps(&self, range: &Range<u64>) -> bool {
        self.range.start.max(range.start) < self.range.end.min(range.end)
    }

    fn is_write_back(&self) -> bool {
        self.kind == ChangeKind::WriteBack
    }
}

impl ChangeTable {
    pub fn begin_change(self: &Arc<Self>, kind: ChangeKind, range: Range<u64>) -> RangeChange {
        let change = Change {
            kind,
            range,
            is_visible: false,
            filled_ranges: RangeSet::new(),
            data: None,
        };
        let mut state = self.state.lock();
        let (table, id) = (self.clone(), state.next_id);
        state.changes.insert(id, change);
        state.next_id += 1;
        RangeChange { table, id }
    }

    /// Waits until the changes of `kind` in `range` that have begun have ended.
    pub async fn wait_for_changes(&self, kind: ChangeKind, range: &Range<u64>) {
        let next_id = self.state.lock().next_id;
        let is_awaited = |change: &Change| change.kind == kind && change.overlaps(range);
        self.wait_until(|state| !state.has_change(next_id, is_awaited))
            .await;
    }

    /// Waits until the changes of `range` are visible. Returns the id to pass to [`Self::finish_fill`].
    pub async fn begin_fill(&self, range: &Range<u64>) -> u64 {
        let next_id = self.state.lock().next_id;
        let is_awaited = |change: &Change| !change.is_visible && change.overlaps(range);
        self.wait_until(|state| !state.has_change(next_id, is_awaited))
            .await;
        next_id
    }

    /// Returns `false` if the fill must be repeated, because a change of `range` has begun during it.
    pub fn finish_fill(&self, range: &Range<u64>, next_id: u64) -> bool {
        let changes = &mut self.state.lock().changes;
        if (changes.range(next_id..)).any(|(_, change)| change.overlaps(range)) {
            return false;
        }
        for change in changes.values_mut().filter(|change| change.overlaps(range)) {
            change.filled_ranges.insert(range.clone());
        }
        true
    }

    async fn wait_until(&self, is_met: impl Fn(&State) -> bool) {
        loop {
            let progressed = self.progressed.notified();
            if is_met(&self.state.lock()) {
                return;
            }
            progressed.await;
        }
    }
}

impl State {
    fn has_change(&self, end_id: u64, is_matching: impl Fn(&Change) -> bool) -> bool {
        (self.changes.range(..end_id)).any(|(_, change)| is_matching(change))
    }

    fn has_predecessor(&self, id: u64) -> bool {
        let change = &self.changes[&id];
        self.has_change(id, |other| {
            (change.is_write_back() || other.is_write_back())
                && !other.is_visible
                && other.overlaps(&change.range)
        })
    }
}

impl RangeChange {
    /// Whether [`Self::wait_for_predecessors`] would wait.
    pub fn has_predecessor(&self) -> bool {
        self.table.state.lock().has_predecessor(self.id)
    }

    /// Call it before the change enters the write buffer.
    pub async fn wait_for_predecessors(&self) {
        (self
            .table
            .wait_until(|state| !state.has_predecessor(self.id)))
        .await;
    }

    /// Call it once reads return the new bytes.
    pub fn mark_visible(&self) {
        let mut state = self.table.state.lock();
        (state.changes.entry(self.id)).and_modify(|change| change.is_visible = true);
        self.table.progressed.notify_waiters();
    }

    /// Records the buffered `data` of a cached write. Call it before [`Self::mark_visible`].
    pub fn record_data(&self, data: Bytes) {
        let mut state = self.table.state.lock();
        (state.changes.entry(self.id)).and_modify(|change| change.data = Some(data));
    }

    /// Returns the offsets and bytes of the earlier cached writes, except in pages that were filled with them.
    pub(super) fn list_unfilled_data(&self) -> Vec<(u64, Bytes)> {
        let (state, mut writes) = (self.table.state.lock(), Vec::new());
        for (_, change) in state.changes.range(..self.id) {
            let Some(data) = &change.data else { continue };
            let get_index = |offset| (offset - change.range.start) as usize;
            let get_part = |gap: Range<u64>| {
                (
                    gap.start,
                    data.slice(get_index(gap.start)..get_index(gap.end)),
                )
            };
            writes.extend(change.filled_ranges.gaps(&change.range).map(get_part));
        }
        writes
    }

    /// Returns the ranges of the earlier changes of `kind`, except in pages that were filled with their bytes.
    pub(super) fn list_unfilled_ranges(&self, kind: ChangeKind) -> RangeSet<u64> {
        let state = self.table.state.lock();
        (state.changes.range(..self.id))
            .filter(|(_, change)| change.kind == kind)
            .flat_map(|(_, change)| change.filled_ranges.gaps(&change.range))
            .collect()
    }
}

impl Drop for RangeChange {
    fn drop(&mut self) {
        self.table.state.lock().changes.remove(&self.id);
        self.table.progressed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn write_back_omits_write_only_in_pages_that_precede_it() {
        let (table, first_page) = (Arc::<ChangeTable>::default(), 0..4096);
        let early_fill = table.begin_fill(&first_page).now_or_never().unwrap();
        let write = table.begin_change(ChangeKind::Direct, 4000..5000);
        assert!(!table.finish_fill(&first_page, early_fill));
        assert_eq!(table.begin_fill(&first_page).now_or_never(), None);
        let begin_write_back = || table.begin_change(ChangeKind::WriteBack, 0..8192);
        assert!(begin_write_back().has_predecessor());
        write.mark_visible();
        let fill = table.begin_fill(&first_page).now_or_never().unwrap();
        assert!(table.finish_fill(&first_page, fill));
        let actual = begin_write_back().list_unfilled_ranges(ChangeKind::Direct);
        assert_eq!((actual.len(), actual.first()), (1, Some(&(4096..5000))));
    }
}
