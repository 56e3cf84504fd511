//! Caches what decides whether a process shares another one's locks: its ancestors and descriptors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::callers::Caller;
use crate::expiring_map::ExpiringMap;
use crate::files::FileHandles;
use crate::kernel::run_kernel_call;

const CACHE_TTL: Duration = Duration::from_secs(10);
/// The scan can wait for an `execve`, which can wait for the request that needs the scan.
const SCAN_TIMEOUT: Duration = Duration::from_secs(2);

/// The id of a process, and then those of its ancestors.
pub type ProcessIds = Arc<[i32]>;
/// The ids of inodes.
pub type InheritedFiles = Arc<BTreeSet<u64>>;

pub struct Processes {
    /// That of the mount.
    device: (u32, u32),
    process_ids: ExpiringMap<Caller, ProcessIds>,
    inherited_files: ExpiringMap<i32, InheritedFiles>,
}

/// Counts the descriptors of `process` by the inode number of their file on `device`. It blocks.
fn count_descriptors(process: Caller, device: (u32, u32)) -> BTreeMap<u64, usize> {
    let mut counts = BTreeMap::new();
    let files = (process.list_descriptors()).filter_map(|number| process.identify_file(number));
    for (_, inode_number) in files.filter(|file| file.0 == device) {
        *counts.entry(inode_number).or_default() += 1;
    }
    counts
}

impl Processes {
    pub fn new(device: (u32, u32)) -> Self {
        Self {
            device,
            process_ids: ExpiringMap::new(CACHE_TTL),
            inherited_files: ExpiringMap::new(CACHE_TTL),
        }
    }

    pub fn list_process_ids(&self, thread: Caller) -> ProcessIds {
        self.process_ids.get(&thread).unwrap_or_else(|| {
            let process_ids = ProcessIds::from_iter(thread.list_process_ids());
            self.process_ids.insert(thread, process_ids.clone());
            process_ids
        })
    }

    /// Returns the cached result of [`Self::list_inherited_files`].
    pub fn find_inherited_files(&self, process_id: i32) -> Option<InheritedFiles> {
        self.inherited_files.get(&process_id)
    }

    /// Lists the files of which the first of `process_ids` has more descriptors than all of them have
    /// opened. It has the others from a process that is no longer its ancestor, or through a socket.
    pub async fn list_inherited_files(
        &self, process_ids: &[i32], files: &FileHandles,
    ) -> InheritedFiles {
        if let Some(inodes) = self.find_inherited_files(process_ids[0]) {
            return inodes;
        }
        let (process, device) = (Caller::from_thread_id(process_ids[0] as u32), self.device);
        let scan = run_kernel_call(move || Ok(process.map(|id| count_descriptors(id, device))));
        let Ok(Ok(Some(counts))) = tokio::time::timeout(SCAN_TIMEOUT, scan).await else {
            return InheritedFiles::default();
        };
        let (mut remaining_counts, mut openers) = (BTreeMap::new(), Vec::new());
        for open in (files.files.read().values()).take_while(|_| !counts.is_empty()) {
            let inode = open.cache.inode;
            // The kernel has the inode id as the number after a `LOOKUP`.
            if let Some(count) = counts.get(&inode.to_number()).or(counts.get(&inode.0)) {
                remaining_counts.insert(inode.0, *count);
                openers.extend(open.opener.get().map(|thread| (inode.0, *thread)));
            }
        }
        for (inode, thread) in openers {
            if (self.list_process_ids(thread).first()).is_some_and(|id| process_ids.contains(id)) {
                (remaining_counts.entry(inode))
                    .and_modify(|count| *count = count.saturating_sub(1));
            }
        }
        remaining_counts.retain(|_, count| *count > 0);
        let inodes = InheritedFiles::new(remaining_counts.into_keys().collect());
        self.inherited_files.insert(process_ids[0], inodes.clone());
        inodes
    }
}
