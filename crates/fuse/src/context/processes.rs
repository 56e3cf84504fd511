//! Caches what decides whether a process shares another one's locks: its ancestors, descriptors and mappings.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::InodeId;

use crate::context::callers::{Caller, READ_WRITE_MODE};
use crate::expiring_map::ExpiringMap;
use crate::kernel::notify::run_kernel_call;
use crate::requests::files::FileHandles;

pub const CACHE_TTL: Duration = Duration::from_secs(10);
/// The scan can wait for an `execve`, which can wait for the request that needs the scan.
const SCAN_TIMEOUT: Duration = Duration::from_secs(2);

/// The id of a process, and then those of its ancestors.
pub type ProcessIds = Arc<[i32]>;
/// The ids of inodes.
pub type InheritedFiles = Arc<BTreeSet<u64>>;

/// The files to which a process can store without a request.
pub enum MappableFiles {
    /// By the kernel's inode number.
    Known(BTreeSet<u64>),
    /// The scan has timed out.
    Unknown,
}

impl MappableFiles {
    pub fn may_contain(&self, inode: InodeId) -> bool {
        match self {
            // The kernel has the inode id as the number after a `LOOKUP`.
            Self::Known(numbers) => {
                numbers.contains(&inode.0) || numbers.contains(&inode.to_number())
            }
            Self::Unknown => true,
        }
    }
}

pub struct Processes {
    /// That of the mount.
    device: (u32, u32),
    process_ids: ExpiringMap<Caller, ProcessIds>,
    /// The result for a process depends on its ancestors.
    inherited_files: ExpiringMap<ProcessIds, InheritedFiles>,
}

/// Lists the ancestors in `process_ids` that no `execve` separates from its first process.
pub fn list_fork_parents(process_ids: &[i32]) -> Vec<i32> {
    let is_forked = |id: i32| Caller::from_thread_id(id as u32).is_some_and(Caller::is_forked);
    (process_ids.windows(2))
        .map_while(|pair| is_forked(pair[0]).then_some(pair[1]))
        .collect()
}

/// Orders the open file descriptions of two descriptors. Without `kcmp`, all are equal.
fn compare_descriptions(process_id: i32, first: u32, second: u32) -> Ordering {
    const KCMP_FILE: libc::c_int = 0;
    let [first, second] = [first, second].map(libc::c_ulong::from);
    // SAFETY: the call takes no pointer.
    match unsafe {
        libc::syscall(
            libc::SYS_kcmp,
            process_id,
            process_id,
            KCMP_FILE,
            first,
            second,
        )
    } {
        1 => Ordering::Less,
        2 => Ordering::Greater,
        _ => Ordering::Equal,
    }
}

/// Counts the handles of a process by the inode number of their file on `device`. It blocks.
fn count_handles(process_id: i32, device: (u32, u32)) -> Option<BTreeMap<u64, usize>> {
    let process = Caller::from_thread_id(process_id as u32)?;
    let mut descriptors = BTreeMap::<u64, Vec<u32>>::new();
    for descriptor in process.list_descriptors() {
        if let Some((file_device, inode_number)) = process.identify_file(descriptor)
            && file_device == device
            && process.read_access_mode(&format!("fd/{descriptor}")) != 0
        {
            let distinct = descriptors.entry(inode_number).or_default();
            let compare = |other: &u32| compare_descriptions(process_id, *other, descriptor);
            if let Err(index) = distinct.binary_search_by(compare) {
                distinct.insert(index, descriptor);
            }
        }
    }
    Some(
        descriptors
            .iter()
            .map(|(number, list)| (*number, list.len()))
            .collect(),
    )
}

/// Lists the inode numbers of a process's `O_RDWR` descriptors and shared mappings on `device`. It blocks.
fn scan_mappable_files(process_id: i32, device: (u32, u32)) -> BTreeSet<u64> {
    let Some(process) = Caller::from_thread_id(process_id as u32) else {
        return BTreeSet::new();
    };
    // Descriptors come first, because another thread can map one and close it.
    let mut files = Vec::from_iter(
        (process.list_descriptors())
            .filter(|descriptor| {
                process.read_access_mode(&format!("fd/{descriptor}")) == READ_WRITE_MODE
            })
            .filter_map(|descriptor| process.identify_file(descriptor)),
    );
    files.extend(process.list_mapped_files().unwrap_or_default());
    (files.into_iter())
        .filter_map(|(file_device, number)| (file_device == device).then_some(number))
        .collect()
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

    pub async fn list_mappable_files(&self, process_id: i32) -> MappableFiles {
        let device = self.device;
        let scan = run_kernel_call(move || Ok(scan_mappable_files(process_id, device)));
        match tokio::time::timeout(SCAN_TIMEOUT, scan).await {
            Ok(Ok(numbers)) => MappableFiles::Known(numbers),
            _ => MappableFiles::Unknown,
        }
    }

    /// Returns the cached result of [`Self::list_inherited_files`].
    pub fn find_inherited_files(&self, process_ids: &[i32]) -> Option<InheritedFiles> {
        self.inherited_files.get(&process_ids.into())
    }

    /// Lists the files of which the first of `process_ids` has more handles than all of them have
    /// opened. It has the others from a process that is no longer its ancestor, or through a socket.
    pub async fn list_inherited_files(
        &self, process_ids: &[i32], files: &FileHandles,
    ) -> InheritedFiles {
        if let Some(inodes) = self.find_inherited_files(process_ids) {
            return inodes;
        }
        let (process_id, device) = (process_ids[0], self.device);
        let scan = run_kernel_call(move || Ok(count_handles(process_id, device)));
        let Ok(Ok(Some(counts))) = tokio::time::timeout(SCAN_TIMEOUT, scan).await else {
            return InheritedFiles::default();
        };
        let mut remaining_counts = BTreeMap::new();
        for open in (files.files.read().values()).take_while(|_| !counts.is_empty()) {
            let inode = open.cache.inode;
            // The kernel has the inode id as the number after a `LOOKUP`.
            if let Some(count) = counts.get(&inode.to_number()).or(counts.get(&inode.0)) {
                let is_own =
                    (open.opener_process_id.get()).is_some_and(|id| process_ids.contains(id));
                let count = remaining_counts.entry(inode.0).or_insert(*count);
                *count = count.saturating_sub(is_own.into());
            }
        }
        remaining_counts.retain(|_, count| *count > 0);
        let inodes = InheritedFiles::new(remaining_counts.into_keys().collect());
        self.inherited_files
            .insert(process_ids.into(), inodes.clone());
        inodes
    }
}
