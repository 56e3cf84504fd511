//! `tree copy`.
//!
//! Invariants:
//! - A file gets its name when it is complete and durable, so a repeated copy may skip it by size and time.
//! - A new directory is private until its entries are copied.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::batch::{EntryChange, ListedEntry};
use shinglefs_protocol::file::FileKind;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;

use crate::attributes::InodeAttributes;
use crate::copy_entry::{copy_file, copy_node, link_inode, update_existing};
use crate::directory::{Cursor, Directory};
use crate::walk::{Visitor, report_children, walk_tree};
use crate::{Progress, run_blocking};

/// An entry takes one permit, and one more for each MiB, up to all of its batch.
const PERMIT_COUNT: usize = 768;
const BATCH_PERMIT_COUNT: u64 = 64;

/// The path of an inode's first copy below the destination, once that exists.
type LinkTarget = Option<PathBuf>;

struct Job {
    root: OwnedFd,
    root_id: (u64, InodeId),
    permits: Arc<Semaphore>,
    link_targets: Mutex<HashMap<(u64, InodeId), watch::Receiver<LinkTarget>>>,
    progress: Arc<dyn Progress>,
}

struct Copier {
    source: Directory,
    destination: Directory,
    relative_path: PathBuf,
    has_existing_entries: bool,
    job: Arc<Job>,
}

/// An entry to copy, and the sender for the other links of its inode.
type BatchEntry = (ListedEntry, Option<watch::Sender<LinkTarget>>);

/// Makes `destination` a copy of the directory `source`, and keeps its other entries.
pub async fn copy_tree(
    source: &Path,
    destination: &Path,
    progress: Arc<dyn Progress>,
) -> Result<()> {
    let context = || format!("cannot copy {source:?} to {destination:?}");
    let input = Directory::open(source)?;
    let is_absent = !destination.try_exists().with_context(context)?;
    let mut ancestor = match is_absent {
        true => Directory::locate_parent(destination)?.0,
        false => Directory::locate(destination)?,
    };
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
        rustix::fs::mkdir(destination, Mode::RWXU).with_context(context)?;
    }
    let output = Directory::open(destination)?;
    let job = Job {
        root: output.descriptor.try_clone()?,
        root_id: output.get_id(),
        permits: Arc::new(Semaphore::new(PERMIT_COUNT)),
        link_targets: Mutex::default(),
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
        let has_existing_entries = !destination.list_page(&mut Cursor::Start)?.is_empty();
        Ok(Self {
            source,
            destination,
            relative_path,
            has_existing_entries,
            job,
        })
    }

    fn report_entry(&self, entry: ListedEntry, result: Result<()>) -> bool {
        if result.is_ok() {
            self.job.progress.add_entries(1, entry.allocated_bytes);
        }
        self.finish_children(vec![(entry.name, result.map(|()| true))])
    }

    /// Returns a file that still needs its name.
    fn copy_entry(&self, entry: &ListedEntry) -> Result<Option<OwnedFd>> {
        let Self {
            source,
            destination,
            ..
        } = self;
        if self.has_existing_entries && update_existing(source, destination, &entry.name)? {
            return Ok(None);
        }
        match entry.kind {
            FileKind::Regular => copy_file(source, destination, &entry.name).map(Some),
            _ => copy_node(source, destination, &entry.name).map(|()| None),
        }
    }

    async fn copy_batch(self: Arc<Self>, batch: Vec<BatchEntry>) -> bool {
        let copies = batch.into_iter().map(|(entry, sender)| {
            let copier = self.clone();
            run_blocking(move || (copier.copy_entry(&entry), entry, sender))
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
                if let Some(sender) = sender.filter(|_| result.is_ok()) {
                    sender.send_replace(Some(
                        self.relative_path.join(OsStr::from_bytes(&entry.name)),
                    ));
                }
                is_complete &= self.report_entry(entry, result);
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
                let target = target.context("another link of its inode has failed")?;
                let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                let inode = rustix::fs::openat2(
                    &self.job.root,
                    target,
                    flags,
                    Mode::empty(),
                    ResolveFlags::NO_SYMLINKS,
                )?;
                link_inode(&inode, &self.destination, &entry.name)
            };
            let result = create_link();
            self.report_entry(
                ListedEntry {
                    allocated_bytes: 0,
                    ..entry
                },
                result,
            )
        })
        .await
    }
}

impl Visitor for Copier {
    fn directory(&self) -> &Directory {
        &self.source
    }

    async fn visit_page(self: Arc<Self>, mut entries: Vec<ListedEntry>) -> bool {
        // Files that were created in turn are neighbors on the drives.
        entries.sort_unstable_by_key(|entry| entry.inode);
        let (mut tasks, mut batches, mut directories) =
            (JoinSet::new(), Vec::<(u64, Vec<_>)>::new(), Vec::new());
        for entry in entries {
            let mut sender = None;
            if entry.kind == FileKind::Directory {
                directories.push((entry.name, EntryChange::CreateDirectory));
                continue;
            } else if entry.link_count > 1 {
                match self
                    .job
                    .link_targets
                    .lock()
                    .entry((self.source.device, entry.inode))
                {
                    Entry::Occupied(target) => {
                        tasks.spawn(self.clone().copy_link(entry, target.get().clone()));
                        continue;
                    }
                    Entry::Vacant(slot) => {
                        _ = slot.insert(sender.insert(watch::Sender::new(None)).subscribe())
                    }
                }
            }
            let permit_count = (1 + (entry.allocated_bytes >> 20)).min(BATCH_PERMIT_COUNT);
            match batches.last_mut() {
                Some((total, batch)) if *total + permit_count <= BATCH_PERMIT_COUNT => {
                    *total += permit_count;
                    batch.push((entry, sender));
                }
                _ => batches.push((permit_count, vec![(entry, sender)])),
            }
        }
        // `enter_child` creates those that this does not.
        let copier = self.clone();
        run_blocking(move || copier.destination.try_batch(&directories)).await;
        for (permit_count, batch) in batches {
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
