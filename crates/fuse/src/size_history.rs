//! The sizes of a file, besides the current one, that the kernel may put into a request. It does no I/O.
//!
//! The kernel loads its size under the inode's lock, for an append and for the truncation after a
//! failed asynchronous write. Replies change the size without that lock, and the kernel ignores some.
//! So an older size stays possible until a request that holds the lock proves otherwise.

/// Above this count, the two oldest entries become one range.
const MAX_ENTRY_COUNT: usize = 64;

/// Counts the opens and locks of a file. Each brings the kernel's size up to date for its handle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SizeEpoch(u64);

impl SizeEpoch {
    /// The last epoch of a size that the kernel may still have.
    pub const UNBOUNDED: Self = Self(u64::MAX);
}

struct Entry {
    min_bytes: u64,
    max_bytes: u64,
    last_epoch: SizeEpoch,
}

#[derive(Default)]
pub struct SizeHistory {
    entries: Vec<Entry>,
    epoch: SizeEpoch,
}

impl SizeHistory {
    pub fn add_size(&mut self, size_bytes: u64, last_epoch: SizeEpoch) {
        if self.find_last_epoch(size_bytes) >= Some(last_epoch) {
            return;
        }
        self.entries.push(Entry {
            min_bytes: size_bytes,
            max_bytes: size_bytes,
            last_epoch,
        });
        if self.entries.len() > MAX_ENTRY_COUNT {
            let oldest = self.entries.remove(0);
            let merged = &mut self.entries[0];
            merged.min_bytes = merged.min_bytes.min(oldest.min_bytes);
            merged.max_bytes = merged.max_bytes.max(oldest.max_bytes);
            merged.last_epoch = merged.last_epoch.max(oldest.last_epoch);
        }
    }

    /// Returns the last epoch in which the kernel may have had `size_bytes`.
    pub fn find_last_epoch(&self, size_bytes: u64) -> Option<SizeEpoch> {
        let entries = self.entries.iter();
        let matches =
            entries.filter(|entry| (entry.min_bytes..=entry.max_bytes).contains(&size_bytes));
        matches.map(|entry| entry.last_epoch).max()
    }

    pub fn remove_sizes_below(&mut self, size_bytes: u64) {
        self.entries.retain_mut(|entry| {
            entry.min_bytes = entry.min_bytes.max(size_bytes);
            entry.max_bytes >= size_bytes
        });
    }

    /// Starts an epoch in which the kernel's size is at least `size_bytes`.
    pub fn begin_epoch(&mut self, size_bytes: u64) -> SizeEpoch {
        // Only the oldest entry is a range. The kernel has long replaced any larger size in it.
        for entry in &mut self.entries {
            if entry.min_bytes < size_bytes {
                entry.last_epoch = entry.last_epoch.min(self.epoch);
            }
        }
        self.epoch.0 += 1;
        self.epoch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_ends_only_smaller_sizes() {
        let mut history = SizeHistory::default();
        let first_epoch = history.begin_epoch(0);
        history.add_size(10, SizeEpoch::UNBOUNDED);
        history.add_size(30, SizeEpoch::UNBOUNDED);
        assert!(history.begin_epoch(20) > first_epoch);
        let actual = [10, 20, 30].map(|size_bytes| history.find_last_epoch(size_bytes));
        assert_eq!(
            actual,
            [Some(first_epoch), None, Some(SizeEpoch::UNBOUNDED)]
        );
    }

    #[test]
    fn full_history_loses_no_size() {
        let mut history = SizeHistory::default();
        (0..1000).for_each(|size_bytes| history.add_size(size_bytes, SizeEpoch::UNBOUNDED));
        assert_eq!(history.entries.len(), MAX_ENTRY_COUNT);
        history.remove_sizes_below(500);
        let sizes = (0..2000).filter(|size_bytes| history.find_last_epoch(*size_bytes).is_some());
        assert!(sizes.eq(500..1000));
    }
}
