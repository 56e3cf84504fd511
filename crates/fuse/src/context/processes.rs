//! Caches what decides whether a process shares another one's locks: its ancestors, descriptors and mappings.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shinglefs_protocol::InodeId;

use crate::context::RequestContext;
use crate::context::callers::{Caller, READ_WRITE_MODE};
use crate::expiring_map::ExpiringMap;
use crate::kernel::notify::run_kernel_call;
use crate::requests::files::FileHandles;

pub const CACHE_TTL: Duration = Duration::from_secs(10);
/// The scan can wait for an `execve`, which can wait for the request that needs the scan.
const SCAN_TIMEOUT: Duration = Duration::from_secs(2);

/// The id of a process, and then those of its ancestors.
pub type ProcessIds = Arc<[i32]>;

/// A process, as far as the mount can identify it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pub uid: u32,
    /// `None` stands for all unknown processes of the user.
    pub ids: Option<ProcessIds>,
}

/// The files of which a process has a handle that neither it nor an ancestor has opened.
#[derive(Clone)]
pub enum InheritedFiles {
    /// By inode id.
    Known(Arc<BTreeSet<u64>>),
    /// The descriptors cannot be read.
    Unknown {
        /// That of the process, in `CLOCK_BOOTTIME`.
        start_time: Option<Duration>,
    },
}

/// A process whose parent has exited, so that its ancestors no longer show from which process it descends.
#[derive(Clone, Copy)]
pub struct Orphan {
    pub session_id: i32,
    /// The parent, if that is a namespace's `init` in the same session.
    pub init: Option<NamespaceInit>,
    /// In `CLOCK_BOOTTIME`.
    pub start_time: Duration,
}

/// The first process of a pid namespace. It adopts the orphans of its descendants, and of the processes that
/// have entered the namespace.
#[derive(Clone, Copy)]
pub struct NamespaceInit {
    process_id: i32,
    /// `None` if the mount may not trace it.
    namespace_id: Option<u64>,
}

/// What the orphaned descendants of some processes still have in common with those.
#[derive(Default)]
pub struct Lineage {
    session_ids: BTreeSet<i32>,
    /// It includes the processes themselves.
    ancestor_ids: BTreeSet<i32>,
    namespace_ids: BTreeSet<u64>,
}

impl Lineage {
    /// Adds the first of `process_ids`. The others are its ancestors.
    pub fn add_process(&mut self, process_ids: &[i32]) {
        self.ancestor_ids.extend(process_ids);
        if let Some(&id) = process_ids.first() {
            self.session_ids.extend(find_session_id(id));
            self.namespace_ids.extend(find_namespace_id(id));
        }
    }

    pub fn may_include(&self, orphan: Orphan) -> bool {
        self.session_ids.contains(&orphan.session_id)
            && orphan.init.is_none_or(|init| {
                self.ancestor_ids.contains(&init.process_id)
                    || (init.namespace_id).is_some_and(|id| self.namespace_ids.contains(&id))
            })
    }
}

/// What can give a process the locks of another one that is not its ancestor.
#[derive(Clone)]
pub struct ProcessScan {
    pub inherited_files: InheritedFiles,
    pub orphan: Option<Orphan>,
}

/// The files to which a process can store without a request.
pub enum MappableFiles {
    /// By the kernel's inode number.
    Known(BTreeSet<u64>),
    /// The descriptors or mappings cannot be read.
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

/// The start and the result of the latest scan of some processes' descendants. It is locked during a scan.
type DescendantScan = Arc<tokio::sync::Mutex<Option<(Instant, Arc<MappableFiles>)>>>;

pub struct Processes {
    /// That of the mount.
    device: (u32, u32),
    process_ids: ExpiringMap<Caller, ProcessIds>,
    /// The result for a process depends on its ancestors.
    scans: ExpiringMap<ProcessIds, ProcessScan>,
    /// By the process ids, and whether `O_WRONLY` descriptors count.
    descendant_scans: ExpiringMap<(ProcessIds, bool), DescendantScan>,
}

/// Lists the ancestors in `process_ids` that no `execve` is known to separate from its first process.
pub fn list_fork_parents(process_ids: &[i32]) -> Vec<i32> {
    let may_be_forked =
        |id: i32| Caller::from_thread_id(id as u32).is_none_or(Caller::may_be_forked);
    (process_ids.windows(2))
        .map_while(|pair| may_be_forked(pair[0]).then_some(pair[1]))
        .collect()
}

fn find_session_id(process_id: i32) -> Option<i32> {
    // SAFETY: the call takes no pointer.
    Some(unsafe { libc::getsid(process_id) }).filter(|id| *id >= 0)
}

/// Returns the inode number of the pid namespace of `process_id`.
fn find_namespace_id(process_id: i32) -> Option<u64> {
    let status = rustix::fs::stat(format!("/proc/{process_id}/ns/pid")).ok()?;
    Some(status.st_ino)
}

fn read_start_time(process_id: i32) -> Option<Duration> {
    Caller::from_thread_id(process_id as u32)?.read_start_time()
}

/// Whether `process_id` is the first process of a pid namespace, and so adopts that namespace's orphans.
fn is_namespace_init(process_id: i32) -> bool {
    let status = Caller::from_thread_id(process_id as u32).and_then(Caller::read_status);
    process_id == 1 || status.and_then(|status| status.nspid?.pop()) == Some(1)
}

/// Inspects the first of `process_ids`. A process has the session of its original parent, unless it leads
/// its own. Nothing distinguishes an `init`'s own children from the orphans of its session. It blocks.
fn identify_orphan(process_ids: &[i32]) -> Option<Orphan> {
    let &[id, parent_id, ..] = process_ids else {
        return None;
    };
    let session_id = find_session_id(id).filter(|session_id| *session_id != id)?;
    let init_id = (Some(session_id) == find_session_id(parent_id)).then_some(parent_id);
    if !init_id.is_none_or(is_namespace_init) {
        return None;
    }
    Some(Orphan {
        session_id,
        init: init_id.map(|process_id| NamespaceInit {
            process_id,
            namespace_id: find_namespace_id(process_id),
        }),
        start_time: read_start_time(id)?,
    })
}

/// Lists `process_ids` and their descendants. It blocks.
fn list_descendants(mut process_ids: Vec<i32>) -> BTreeSet<i32> {
    let mut descendant_ids = BTreeSet::new();
    while let Some(id) = process_ids.pop() {
        if descendant_ids.insert(id)
            && let Ok(threads) =
                procfs::process::Process::new(id).and_then(|process| process.tasks())
        {
            let child_ids = threads
                .flatten()
                .flat_map(|thread| thread.children())
                .flatten();
            process_ids.extend(child_ids.map(|id| id as i32));
        }
    }
    descendant_ids
}

/// Orders the open file descriptions of two descriptors. If `kcmp` fails, they differ.
fn compare_descriptions(thread_id: i32, first: u32, second: u32) -> Ordering {
    const KCMP_FILE: libc::c_int = 0;
    let [first, second] = [first, second].map(libc::c_ulong::from);
    // SAFETY: the call takes no pointer.
    match unsafe {
        libc::syscall(
            libc::SYS_kcmp,
            thread_id,
            thread_id,
            KCMP_FILE,
            first,
            second,
        )
    } {
        0 => Ordering::Equal,
        2 => Ordering::Greater,
        _ => Ordering::Less,
    }
}

/// An open descriptor of a file in the mount, other than with `O_PATH`.
struct Descriptor {
    number: u32,
    inode_number: u64,
    /// Bits of [`READ_WRITE_MODE`].
    mode: u32,
}

/// Runs `scan` on a thread of a process, whose id it also gets. A process that has exited has the default
/// result. It blocks.
fn scan_process<T: Default>(process_id: i32, scan: impl Fn(Caller, i32) -> Option<T>) -> Option<T> {
    let leader = Caller::from_thread_id(process_id as u32)?;
    // A thread that has ended shows no descriptor and no mapping, although others may keep those.
    let is_alive = |thread: Caller| Some(thread.read_status()?.vmsize.is_some());
    let scan_thread = |id: i32| {
        let thread = Caller::from_thread_id(id as u32)?;
        scan(thread, id).filter(|_| is_alive(thread) == Some(true))
    };
    scan_thread(process_id).or_else(|| match leader.read_status() {
        Some(status) if status.vmsize.is_some() => None,
        Some(status) if status.threads == 1 => Some(T::default()),
        Some(_) => {
            let threads = procfs::process::Process::new(process_id)
                .ok()?
                .tasks()
                .ok()?;
            threads.flatten().find_map(|thread| scan_thread(thread.tid))
        }
        None => leader.has_exited().then(T::default),
    })
}

fn list_descriptors(thread: Caller, device: (u32, u32)) -> Option<Vec<Descriptor>> {
    let inspect_descriptor = |number: u32| -> io::Result<_> {
        let (file_device, inode_number) = thread.query_file(number)?;
        if file_device != device {
            return Ok(None);
        }
        let mode = thread.read_access_mode(&format!("fd/{number}"))?;
        Ok((mode != 0).then_some(Descriptor {
            number,
            inode_number,
            mode,
        }))
    };
    let mut descriptors = Vec::new();
    for number in thread.list_descriptors().ok()? {
        match inspect_descriptor(number) {
            // It has been closed since the listing.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => descriptors.extend(result.ok()?),
        }
    }
    Some(descriptors)
}

/// Counts the handles of a process by the inode number of their file on `device`. It blocks.
fn count_handles(process_id: i32, device: (u32, u32)) -> Option<BTreeMap<u64, usize>> {
    scan_process(process_id, |thread, thread_id| {
        let mut numbers = BTreeMap::<u64, Vec<u32>>::new();
        for Descriptor {
            number,
            inode_number,
            ..
        } in list_descriptors(thread, device)?
        {
            let distinct = numbers.entry(inode_number).or_default();
            let compare = |other: &u32| compare_descriptions(thread_id, *other, number);
            if let Err(index) = distinct.binary_search_by(compare) {
                distinct.insert(index, number);
            }
        }
        Some(
            (numbers
                .iter()
                .map(|(inode_number, list)| (*inode_number, list.len())))
            .collect(),
        )
    })
}

/// Lists the inode numbers of a process's shared mappings on `device`, and of its descriptors that have all bits
/// of `mode`. It blocks.
fn scan_writable_files(process_id: i32, device: (u32, u32), mode: u32) -> Option<BTreeSet<u64>> {
    scan_process(process_id, |thread, _| {
        // Descriptors come first, because another thread can map one and close it.
        let opened = (list_descriptors(thread, device)?.into_iter()).filter_map(|descriptor| {
            (descriptor.mode & mode == mode).then_some(descriptor.inode_number)
        });
        let mapped = (thread.list_mapped_files()?.into_iter())
            .filter_map(|(file_device, number)| (file_device == device).then_some(number));
        Some(opened.chain(mapped).collect())
    })
}

impl Processes {
    pub fn new(device: (u32, u32)) -> Self {
        Self {
            device,
            process_ids: ExpiringMap::new(CACHE_TTL),
            scans: ExpiringMap::new(CACHE_TTL),
            descendant_scans: ExpiringMap::new(CACHE_TTL),
        }
    }

    pub fn identify_process(&self, context: RequestContext) -> Process {
        let list_ids = |thread: Caller| {
            self.process_ids.get(&thread).or_else(|| {
                let process_ids = ProcessIds::from(thread.list_process_ids()?);
                self.process_ids.insert(thread, process_ids.clone());
                Some(process_ids)
            })
        };
        Process {
            uid: context.uid,
            ids: context.caller.and_then(list_ids),
        }
    }

    pub async fn list_mappable_files(&self, process_id: i32) -> MappableFiles {
        let device = self.device;
        Self::run_file_scan(move || scan_writable_files(process_id, device, READ_WRITE_MODE)).await
    }

    /// Does the same for `process_ids` and their descendants. If `includes_write_only`, their `O_WRONLY`
    /// descriptors count too. Calls share any scan that has begun after their `request_time`.
    pub async fn list_files_of_descendants(
        &self, process_ids: ProcessIds, includes_write_only: bool, request_time: Instant,
    ) -> Arc<MappableFiles> {
        let key = (process_ids.clone(), includes_write_only);
        let shared_scan = self.descendant_scans.get(&key).unwrap_or_default();
        self.descendant_scans.insert(key, shared_scan.clone());
        let mut last_scan = shared_scan.lock().await;
        if let Some((_, files)) = last_scan.as_ref().filter(|(time, _)| *time > request_time) {
            return files.clone();
        }
        let start_time = Instant::now();
        let scan = self.scan_descendants(process_ids.to_vec(), includes_write_only);
        last_scan.insert((start_time, scan.await.into())).1.clone()
    }

    async fn scan_descendants(
        &self, process_ids: Vec<i32>, includes_write_only: bool,
    ) -> MappableFiles {
        let device = self.device;
        let mode = if includes_write_only {
            libc::S_IWUSR
        } else {
            READ_WRITE_MODE
        };
        Self::run_file_scan(move || {
            let mut numbers = BTreeSet::new();
            for id in list_descendants(process_ids) {
                // A process that exits or may not be traced must not make every user's files count.
                numbers.extend(scan_writable_files(id, device, mode).unwrap_or_default());
            }
            Some(numbers)
        })
        .await
    }

    async fn run_file_scan(
        scan: impl FnOnce() -> Option<BTreeSet<u64>> + Send + 'static,
    ) -> MappableFiles {
        let scan = run_kernel_call(move || Ok(scan()));
        match tokio::time::timeout(SCAN_TIMEOUT, scan).await {
            Ok(Ok(Some(numbers))) => MappableFiles::Known(numbers),
            _ => MappableFiles::Unknown,
        }
    }

    /// Returns the cached result of [`Self::scan_inheritance`].
    pub fn find_scan(&self, process_ids: &[i32]) -> Option<ProcessScan> {
        self.scans.get(&process_ids.into())
    }

    /// Lists the files of which the first of `process_ids` has more handles than all of them have
    /// opened. It has the others from a process that is no longer its ancestor, or through a socket.
    pub async fn scan_inheritance(&self, process_ids: &[i32], files: &FileHandles) -> ProcessScan {
        if let Some(scan) = self.find_scan(process_ids) {
            return scan;
        }
        let (ids, device) = (ProcessIds::from(process_ids), self.device);
        let scan = run_kernel_call(move || {
            let counts = count_handles(ids[0], device).ok_or_else(|| read_start_time(ids[0]));
            Ok((counts, identify_orphan(&ids)))
        });
        let Ok(Ok((counts, orphan))) = tokio::time::timeout(SCAN_TIMEOUT, scan).await else {
            // A later scan may succeed.
            let inherited_files = InheritedFiles::Unknown { start_time: None };
            return ProcessScan {
                inherited_files,
                orphan: None,
            };
        };
        let inherited_files = match counts {
            Ok(counts) => {
                InheritedFiles::Known(subtract_own_handles(&counts, process_ids, files).into())
            }
            Err(start_time) => InheritedFiles::Unknown { start_time },
        };
        let scan = ProcessScan {
            inherited_files,
            orphan,
        };
        self.scans.insert(process_ids.into(), scan.clone());
        scan
    }
}

/// Returns the ids of the inodes that have more handles in `counts` than `process_ids` have opened.
fn subtract_own_handles(
    counts: &BTreeMap<u64, usize>, process_ids: &[i32], files: &FileHandles,
) -> BTreeSet<u64> {
    let mut remaining_counts = BTreeMap::new();
    for open in (files.files.read().values()).take_while(|_| !counts.is_empty()) {
        let inode = open.cache.inode;
        // The kernel has the inode id as the number after a `LOOKUP`.
        if let Some(count) = counts.get(&inode.to_number()).or(counts.get(&inode.0)) {
            let is_own = (open.opener_process_id.get()).is_some_and(|id| process_ids.contains(id));
            let count = remaining_counts.entry(inode.0).or_insert(*count);
            *count = count.saturating_sub(is_own.into());
        }
    }
    remaining_counts.retain(|_, count| *count > 0);
    remaining_counts.into_keys().collect()
}
