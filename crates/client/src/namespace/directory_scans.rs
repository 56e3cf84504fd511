//! Fetches the next entries of a directory that an application visits in the order of its listing.
//!
//! A prefetch only fills the lease cache and the prefetch cache, so it changes no result.

use std::collections::VecDeque;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{DirectoryEntry, DirectoryPage, FileKind};
use tokio_util::task::AbortOnDropHandle;

/// Enough for the directories on the paths of several traversals.
const MAX_SCAN_COUNT: usize = 32;
/// Of all scans together: about 8 MB. Later entries of a longer listing are not prefetched.
const MAX_ENTRY_COUNT: usize = 64 * 1024;
/// Hides a seek of 12 ms from a thread that reads a cached file in 0.4 ms.
const MAX_WINDOW_ENTRY_COUNT: usize = 32;

/// The regular files of one listing that have not been visited.
struct Scan<T> {
    directory: InodeId,
    entries: VecDeque<DirectoryEntry>,
    /// One for each of the first `entries`.
    prefetches: VecDeque<T>,
    /// The file that was visited last, and its prefetch.
    current: Option<(InodeId, Option<T>)>,
    visited_count: usize,
    /// Whether the last visited file needed its data.
    is_reading: bool,
}

/// The most recently used scan is the first. Dropping a `T` cancels its prefetch.
pub(crate) struct DirectoryScans<T = AbortOnDropHandle<()>>(VecDeque<Scan<T>>);

impl<T> DirectoryScans<T> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    pub fn record_page(&mut self, directory: InodeId, is_first: bool, page: &DirectoryPage) {
        if is_first {
            self.0
                .retain(|scan| scan.directory != directory && !scan.entries.is_empty());
            while self.0.len() >= MAX_SCAN_COUNT || 2 * self.count_entries() > MAX_ENTRY_COUNT {
                self.0.pop_back();
            }
            self.0.push_front(Scan {
                directory,
                entries: VecDeque::new(),
                prefetches: VecDeque::new(),
                current: None,
                visited_count: 0,
                is_reading: false,
            });
        }
        let free_count = MAX_ENTRY_COUNT - self.count_entries();
        if let Some(scan) = self.0.iter_mut().find(|scan| scan.directory == directory) {
            let files = page
                .entries
                .iter()
                .filter(|entry| entry.target.kind == FileKind::Regular);
            scan.entries.extend(files.take(free_count).cloned());
        }
    }

    fn count_entries(&self) -> usize {
        self.0.iter().map(|scan| scan.entries.len()).sum()
    }

    /// If `file` is the next of its listing, calls `start_prefetch` for the files that enter the window,
    /// with whether to fetch their data.
    pub(super) fn record_lookup(
        &mut self,
        directory: InodeId,
        file: InodeId,
        start_prefetch: impl Fn(DirectoryEntry, bool) -> T,
    ) {
        let is_continued = |scan: &Scan<T>| {
            scan.directory == directory
                && scan
                    .entries
                    .front()
                    .is_some_and(|entry| entry.target.inode == file)
        };
        let Some(mut scan) = self
            .0
            .iter()
            .position(is_continued)
            .and_then(|index| self.0.remove(index))
        else {
            return;
        };
        scan.entries.pop_front();
        scan.current = Some((file, scan.prefetches.pop_front()));
        let window_count = MAX_WINDOW_ENTRY_COUNT.min(4 * scan.visited_count);
        let entries = scan
            .entries
            .iter()
            .take(window_count)
            .skip(scan.prefetches.len());
        scan.prefetches
            .extend(entries.map(|entry| start_prefetch(entry.clone(), scan.is_reading)));
        (scan.visited_count, scan.is_reading) = (scan.visited_count + 1, false);
        self.0.push_front(scan);
    }

    pub fn record_read(&mut self, file: InodeId) {
        for scan in &mut self.0 {
            scan.is_reading |= scan
                .current
                .as_ref()
                .is_some_and(|current| current.0 == file);
        }
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::file::EntryTarget;

    use super::*;

    #[test]
    fn window_grows_only_while_lookups_follow_the_listing() {
        let create_entry = |cookie| DirectoryEntry {
            cookie,
            name: "name".into(),
            target: EntryTarget {
                inode: InodeId(cookie),
                kind: FileKind::Regular,
            },
        };
        let page = DirectoryPage {
            parent: InodeId::ROOT,
            entries: (100..200).map(create_entry).collect(),
            is_last: true,
        };
        let mut scans = DirectoryScans::new();
        scans.record_page(InodeId::ROOT, true, &page);
        let mut visit_files = |inodes: Vec<u64>, is_read| {
            for file in inodes.into_iter().map(InodeId) {
                scans.record_lookup(InodeId::ROOT, file, |entry, is_data_needed| {
                    (entry.cookie, is_data_needed)
                });
                if is_read {
                    scans.record_read(file);
                }
            }
            Vec::from(scans.0[0].prefetches.clone())
        };
        assert_eq!(visit_files(vec![150, 151, 100, 100], false), []);
        assert_eq!(
            visit_files(vec![101], false),
            [102, 103, 104, 105].map(|inode| (inode, false))
        );
        let expected = Vec::from_iter((130..162).map(|inode| (inode, true)));
        assert_eq!(visit_files((102..130).collect(), true), expected);
    }
}
