//! `tree copy` and `tree clone`.
//!
//! Invariants:
//! - A file gets its name when it is complete and durable, so a repeated copy may skip it by size and time.
//! - Two names become links only if they have named one version of one inode, when it was copied and afterwards.
//! - A new directory is private until its entries are copied.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, ResolveFlags, Stat};
use rustix::io::Errno;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::batch::{
    EntryChange, ListedEntry, MAX_COPIED_FILE_BYTES, count_fitting_entries,
};
use shinglefs_protocol::file::FileKind;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;

use crate::attributes::InodeAttributes;
use crate::copy_entry::{
    LinkSources, clone_file, copy_file, copy_node, link_inode, update_existing,
};
use crate::directory::{Cursor, Directory, NO_TOKEN, get_descriptor_path, get_file_id};
use crate::walk::{Visitor, report_children, walk_tree};
use crate::{Progress, count_fitting_tasks, run_blocking};

/// An entry takes one permit, and one more for each MiB, up to all of its batch.
const PERMIT_COUNT: usize = 768;
const BATCH_PERMIT_COUNT: u64 = 64;

/// The first copy of an inode with several links.
#[derive(Clone)]
struct FirstCopy {
    /// Below the destination.
    path: PathBuf,
    /// That of the source after the copy. It is `None` on shinglefs, which never reuses an inode id.
    source_status: Option<Stat>,
}

type LinkTarget = Option<FirstCopy>;

/// Tells the other links of an inode about its first copy. Dropping it fails them.
struct LinkSender {
    channel: watch::Sender<LinkTarget>,
    source_id: (u64, InodeId),
    source_status: Option<Stat>,
}

struct Job {
    root: OwnedFd,
    root_id: (u64, InodeId),
    is_clone: bool,
    permits: Arc<Semaphore>,
    link_targets: Mutex<HashMap<(u64, InodeId), watch::Receiver<LinkTarget>>>,
    link_sources: LinkSources,
    progress: Arc<dyn Progress>,
}

struct Copier {
    source: Directory,
    destination: Directory,
    relative_path: PathBuf,
    /// Whether `destination` had entries, or a batch has failed in part.
    may_have_entries: AtomicBool,
    job: Arc<Job>,
}

/// An entry to copy, and the sender for the other links of its inode.
type BatchEntry = (ListedEntry, Option<LinkSender>);

/// Makes `destination` a copy of the directory `source`, and keeps its other entries.
pub async fn copy_tree(
    source: &Path,
    destination: &Path,
    progress: Arc<dyn Progress>,
) -> Result<()> {
    run_job(source, destination, false, progress).await
}

/// Does the same within one mount, where each file shares the stored bytes of its source.
pub async fn clone_tree(
    source: &Path,
    destination: &Path,
    progress: Arc<dyn Progress>,
) -> Result<()> {
    run_job(source, destination, true, progress).await
}

/// A clone's inode is on the shard of its source, so an entry on that shard saves a transaction.
fn describe_directory(source: InodeId, is_clone: bool) -> EntryChange {
    EntryChange::CreateDirectory(is_clone.then_some(source.shard()))
}

async fn run_job(
    source: &Path,
    destination: &Path,
    is_clone: bool,
    progress: Arc<dyn Progress>,
) -> Result<()> {
    let context = || format!("cannot copy {source:?} to {destination:?}");
    let input = Directory::open(source)?;
    let is_absent = !destination.try_exists().with_context(context)?;
    let mut ancestor = match is_absent {
        true => Directory::locate_parent(destination)?.0,
        false => Directory::locate(destination)?,
    };
    ensure!(
        !is_clone || ancestor.device == input.device && input.is_on_shinglefs,
        "{source:?} and {destination:?} are not in one shinglefs mount"
    );
    loop {
        ensure!(
            ancestor.get_id() != input.get_id(),
            "{destination:?} is inside {source:?}"
        );
        match ancestor.locate_ancestor() {
            Ok(parent) if parent.get_id() != ancestor.get_id() => ancestor = parent,
            _ => break,
        }
    }
    if is_absent {
        let (parent, name) = Directory::locate_parent(destination)?;
        let change = (name, describe_directory(input.inode, is_clone));
        let parent = Directory::open(&get_descriptor_path(&parent.descriptor));
        if !parent.is_ok_and(|parent| parent.try_batch(&[change])) {
            rustix::fs::mkdir(destination, Mode::RWXU).with_context(context)?;
        }
    }
    let output = Directory::open(destination)?;
    let job = Job {
        root: output.descriptor.try_clone()?,
        root_id: output.get_id(),
        is_clone,
        permits: Arc::new(Semaphore::new(
            count_fitting_tasks(1).clamp(BATCH_PERMIT_COUNT as usize, PERMIT_COUNT),
        )),
        link_targets: Mutex::default(),
        link_sources: LinkSources::default(),
        progress,
    };
    let walk = async { walk_tree(Copier::new(input, output, PathBuf::new(), job.into())?).await };
    walk.await.map(drop).with_context(context)
}

impl Copier {
    fn new(
        source: Directory,
        destination: Directory,
        relative_path: PathBuf,
        job: Arc<Job>,
    ) -> Result<Self> {
        // An earlier copy may have made it read-only.
        let mode = Mode::from_raw_mode(rustix::fs::fstat(&destination.descriptor)?.st_mode);
        if !mode.contains(Mode::RWXU) {
            rustix::fs::fchmod(&destination.descriptor, mode | Mode::RWXU)?;
        }
        let is_empty = destination.list_entries(&mut Cursor::Start, 1)?.is_empty();
        Ok(Self {
            source,
            destination,
            relative_path,
            may_have_entries: AtomicBool::new(!is_empty),
            job,
        })
    }

    fn report_entry(&self, (entry, sender): BatchEntry, result: Result<()>) -> bool {
        if result.is_ok() {
            if let Some(sender) = sender {
                sender.channel.send_replace(Some(FirstCopy {
                    path: self.relative_path.join(OsStr::from_bytes(&entry.name)),
                    source_status: sender.source_status,
                }));
            }
            self.job.progress.add_entries(1, entry.allocated_bytes);
        }
        self.finish_children(vec![(entry.name, result.map(|()| true))])
    }

    /// Call it after a step that has opened the source by its name. Removes the sender if the name has
    /// another inode by now.
    fn check_link_source(&self, (entry, sender): BatchEntry) -> BatchEntry {
        let sender = sender.and_then(|sender| {
            let status = self.source.find_status(&entry.name).ok()??;
            (get_file_id(&status) == sender.source_id).then(|| LinkSender {
                source_status: (entry.token == NO_TOKEN).then_some(status),
                ..sender
            })
        });
        (entry, sender)
    }

    /// Returns a file that still needs its name.
    fn copy_entry(&self, entry: &ListedEntry) -> Result<Option<OwnedFd>> {
        let Self {
            source,
            destination,
            ..
        } = self;
        if self.may_have_entries.load(Relaxed)
            && update_existing(&self.job.link_sources, source, destination, &entry.name)?
                == Some(true)
        {
            return Ok(None);
        }
        match entry.kind {
            FileKind::Regular if self.job.is_clone => clone_file(source, destination, &entry.name),
            FileKind::Regular => copy_file(source, destination, &entry.name).map(Some),
            _ => copy_node(source, destination, &entry.name).map(|()| None),
        }
    }

    /// Whether the mount can copy `entry` by itself.
    fn is_delegable(&self, entry: &ListedEntry) -> bool {
        entry.kind == FileKind::Regular
            && entry.token != NO_TOKEN
            && self.source.device == self.destination.device
            && (self.job.is_clone || entry.size_bytes <= MAX_COPIED_FILE_BYTES)
    }

    /// Lets the mount copy the entries that are absent from the destination. Returns those that remain.
    async fn delegate_batch(self: Arc<Self>, mut batch: Vec<BatchEntry>) -> Vec<BatchEntry> {
        let mut remainder = Vec::new();
        if self.may_have_entries.load(Relaxed) {
            let updates = std::mem::take(&mut batch).into_iter().map(|entry| {
                let copier = self.clone();
                run_blocking(move || {
                    let result = update_existing(
                        &copier.job.link_sources,
                        &copier.source,
                        &copier.destination,
                        &entry.0.name,
                    );
                    match result {
                        Ok(Some(true)) => (result, copier.check_link_source(entry)),
                        _ => (result, entry),
                    }
                })
            });
            for (result, entry) in join_all(updates).await {
                match result {
                    Ok(None) => batch.push(entry),
                    Ok(Some(true)) => _ = self.report_entry(entry, Ok(())),
                    Ok(Some(false)) | Err(_) => remainder.push(entry),
                }
            }
        }
        let changes = Vec::from_iter(batch.iter().map(|(entry, _)| {
            let change = EntryChange::Copy {
                source: entry.inode,
                token: entry.token,
                is_clone: self.job.is_clone,
            };
            (entry.name.clone(), change)
        }));
        let copier = self.clone();
        if run_blocking(move || copier.destination.try_batch(&changes)).await {
            for entry in batch {
                self.report_entry(entry, Ok(()));
            }
        } else {
            self.may_have_entries.store(true, Relaxed);
            remainder.extend(batch);
        }
        remainder
    }

    async fn copy_batch(self: Arc<Self>, batch: Vec<BatchEntry>) -> bool {
        let copies = batch.into_iter().map(|(entry, sender)| {
            let copier = self.clone();
            run_blocking(move || {
                let result = copier.copy_entry(&entry);
                let (entry, sender) = copier.check_link_source((entry, sender));
                (result, entry, sender)
            })
        });
        let copies = join_all(copies).await;
        run_blocking(move || {
            let links = copies.iter().filter_map(|(result, entry, _)| {
                let status = rustix::fs::fstat(result.as_ref().ok()?.as_ref()?);
                Some(status.map(|status| {
                    (
                        entry.name.clone(),
                        EntryChange::Link(InodeId::from_number(status.st_ino)),
                    )
                }))
            });
            let links: Result<Vec<_>, _> = links.collect();
            let is_linked = links.is_ok_and(|links| self.destination.try_batch(&links));
            let mut is_complete = true;
            for (result, entry, sender) in copies {
                let result = result.and_then(|file| match file {
                    Some(file) if !is_linked => link_inode(&file, &self.destination, &entry.name),
                    _ => Ok(()),
                });
                is_complete &= self.report_entry((entry, sender), result);
            }
            is_complete
        })
        .await
    }

    async fn copy_link(
        self: Arc<Self>,
        entry: ListedEntry,
        mut target: watch::Receiver<LinkTarget>,
    ) -> bool {
        let target = target
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|path| path.clone());
        run_blocking(move || {
            let create_link = || {
                let target =
                    target.context("another link of its inode has failed, or has been replaced")?;
                if let Some(expected) = &target.source_status {
                    // A new file can have the number of a removed one, but not its change time.
                    let get_version = |status: &Stat| {
                        (get_file_id(status), status.st_ctime, status.st_ctime_nsec)
                    };
                    let actual = self.source.find_status(&entry.name)?;
                    ensure!(
                        actual.as_ref().map(get_version) == Some(get_version(expected)),
                        "the source has changed during the copy"
                    );
                }
                let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                let inode = rustix::fs::openat2(
                    &self.job.root,
                    target.path,
                    flags,
                    Mode::empty(),
                    ResolveFlags::NO_SYMLINKS,
                )?;
                link_inode(&inode, &self.destination, &entry.name)
            };
            let result = create_link();
            let entry = ListedEntry {
                allocated_bytes: 0,
                ..entry
            };
            self.report_entry((entry, None), result)
        })
        .await
    }
}

/// Returns batches with their permit counts.
fn split_batches(files: Vec<BatchEntry>) -> Vec<(u64, Vec<BatchEntry>)> {
    let mut batches = Vec::<(u64, Vec<_>)>::new();
    for file in files {
        let permit_count = (1 + (file.0.allocated_bytes >> 20)).min(BATCH_PERMIT_COUNT);
        match batches.last_mut() {
            Some((total, batch)) if *total + permit_count <= BATCH_PERMIT_COUNT => {
                *total += permit_count;
                batch.push(file);
            }
            _ => batches.push((permit_count, vec![file])),
        }
    }
    batches
}

impl Visitor for Copier {
    /// A listing has the order of hashes, so only a large part of it has neighbors on the drives.
    const MIN_PAGE_ENTRY_COUNT: usize = 32 << 10;

    fn directory(&self) -> &Directory {
        &self.source
    }

    async fn visit_page(self: Arc<Self>, mut entries: Vec<ListedEntry>) -> bool {
        // Files that were created in turn are neighbors on the drives.
        entries.sort_unstable_by_key(|entry| entry.inode);
        let (mut tasks, mut directories) = (JoinSet::new(), Vec::new());
        let (mut delegable_files, mut files) = (Vec::new(), Vec::new());
        let copier = self.clone();
        let entries = run_blocking(move || {
            Vec::from_iter(
                (entries.into_iter()).map(|entry| (copier.source.find_link_id(&entry), entry)),
            )
        });
        for (link_id, entry) in entries.await {
            let mut sender = None;
            if entry.kind == FileKind::Directory {
                directories.push((
                    entry.name,
                    describe_directory(entry.inode, self.job.is_clone),
                ));
                continue;
            } else if let Some(source_id) = link_id {
                match self.job.link_targets.lock().entry(source_id) {
                    Entry::Occupied(target) => {
                        tasks.spawn(self.clone().copy_link(entry, target.get().clone()));
                        continue;
                    }
                    Entry::Vacant(slot) => {
                        let channel = watch::Sender::new(None);
                        slot.insert(channel.subscribe());
                        sender = Some(LinkSender {
                            channel,
                            source_id,
                            source_status: None,
                        });
                    }
                }
            }
            match self.is_delegable(&entry) {
                true => delegable_files.push((entry, sender)),
                false => files.push((entry, sender)),
            }
        }
        // `enter_child` creates those that this does not.
        let copier = self.clone();
        run_blocking(move || copier.destination.try_batch(&directories)).await;
        while !delegable_files.is_empty() {
            let count = count_fitting_entries(delegable_files.iter().map(|file| &file.0.name));
            let batch = delegable_files.drain(..count).collect();
            files.extend(self.clone().delegate_batch(batch).await);
        }
        for (permit_count, batch) in split_batches(files) {
            let permits = self
                .job
                .permits
                .clone()
                .acquire_many_owned(permit_count as u32)
                .await;
            let copy = self.clone().copy_batch(batch);
            tasks.spawn(async move { (copy.await, permits).0 });
        }
        tasks
            .join_all()
            .await
            .into_iter()
            .all(|is_complete| is_complete)
    }

    fn enter_child(&self, name: &Bytes, source: Directory) -> Result<Self> {
        ensure!(source.get_id() != self.job.root_id, "it is the destination");
        if self.destination.find_status(name)?.is_none() {
            match rustix::fs::mkdirat(&self.destination.descriptor, &name[..], Mode::RWXU) {
                Err(Errno::EXIST) => {}
                result => result?,
            }
        }
        let destination = (self.destination.open_child(name))
            .with_context(|| format!("cannot open {:?}", self.destination.get_path(name)))?;
        let relative_path = self.relative_path.join(OsStr::from_bytes(name));
        Self::new(source, destination, relative_path, self.job.clone())
    }

    fn finish_children(&self, results: Vec<(Bytes, Result<bool>)>) -> bool {
        report_children(&self.source, results, &*self.job.progress, "copy")
    }

    fn leave_directory(&self) -> Result<()> {
        InodeAttributes::read(&self.source.descriptor)?.apply(&self.destination.descriptor)?;
        self.job.progress.add_entries(1, 0);
        Ok(())
    }
}
