//! `tree seal` and `tree unseal`. A directory changes before its entries, which then cannot move.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rustix::fs::XattrFlags;
use rustix::io::Errno;
use shinglefs_protocol::batch::{ListedEntry, count_fitting_entries};
use shinglefs_protocol::codec;
use shinglefs_protocol::seal::{MAX_SEAL_COUNT, SEAL_XATTR, SealBatch};

use crate::directory::Directory;
use crate::walk::{Visitor, list_file_names, report_children, walk_tree};
use crate::{Progress, run_blocking};

/// A file stays sealed until all its directories are unsealed, so only a second walk can report its result.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    Seal,
    Unseal,
    CheckLinks,
}

/// Discards the results that the other pass reports.
struct IgnoredProgress;

impl Progress for IgnoredProgress {
    fn add_entries(&self, _: usize, _: u64) {}
    fn add_failure(&self, _: anyhow::Error) {}
}

struct Job {
    pass: Pass,
    progress: Arc<dyn Progress>,
    /// For the files with several links.
    link_progress: Arc<dyn Progress>,
    has_links: AtomicBool,
}

struct Sealer {
    directory: Directory,
    job: Arc<Job>,
}

/// Seals or unseals the directory `path` and all below it. A run can be repeated.
pub async fn set_tree_seal(
    path: &Path,
    is_sealed: bool,
    progress: Arc<dyn Progress>,
) -> Result<()> {
    if is_sealed {
        run_pass(path, Pass::Seal, progress.clone(), progress).await?;
    } else if run_pass(
        path,
        Pass::Unseal,
        progress.clone(),
        Arc::new(IgnoredProgress),
    )
    .await?
    {
        run_pass(path, Pass::CheckLinks, Arc::new(IgnoredProgress), progress).await?;
    }
    Ok(())
}

/// Returns whether a file has several links.
async fn run_pass(
    path: &Path,
    pass: Pass,
    progress: Arc<dyn Progress>,
    link_progress: Arc<dyn Progress>,
) -> Result<bool> {
    let job = Arc::new(Job {
        pass,
        progress,
        link_progress,
        has_links: false.into(),
    });
    let directory = Directory::open(path)?;
    let walk = async { walk_tree(Sealer::change_directory(directory, job.clone())?).await };
    (walk.await).with_context(|| format!("cannot {} {path:?}", job.get_verb()))?;
    Ok(job.has_links.load(Relaxed))
}

impl Job {
    fn get_verb(&self) -> &'static str {
        if self.pass == Pass::Seal {
            "seal"
        } else {
            "unseal"
        }
    }
}

impl Sealer {
    fn change_directory(directory: Directory, job: Arc<Job>) -> Result<Self> {
        let sealer = Self { directory, job };
        if sealer.job.pass != Pass::CheckLinks {
            sealer.send_batch(&[], &*sealer.job.progress)?;
        }
        Ok(sealer)
    }

    /// Without `names`, it changes the directory itself.
    fn send_batch(&self, names: &[Bytes], progress: &dyn Progress) -> Result<()> {
        let batch = SealBatch {
            directory: self.directory.inode,
            names: names.to_vec(),
            is_sealed: self.job.pass == Pass::Seal,
        };
        let flags = match self.job.pass {
            Pass::CheckLinks => XattrFlags::REPLACE,
            _ => XattrFlags::empty(),
        };
        let (descriptor, value) = (&self.directory.descriptor, codec::encode(&batch));
        let send_request = |()| rustix::fs::fsetxattr(descriptor, SEAL_XATTR, &value, flags);
        match self.directory.check_batch_support().and_then(send_request) {
            Ok(()) => progress.add_entries(names.len().max(1), 0),
            Err(Errno::OPNOTSUPP) => bail!("it is not in a shinglefs mount that supports seals"),
            Err(Errno::PERM) => bail!("only its owner and root may do that"),
            Err(Errno::BUSY) => bail!("its parent is sealed; unseal the top of that tree"),
            Err(Errno::MLINK) => {
                bail!("it stays sealed, because another sealed tree has a link to it")
            }
            Err(Errno::XDEV) => bail!("a mount point in this filesystem has its name"),
            Err(Errno::STALE) => {
                bail!("another command has changed it meanwhile; run this one again")
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn change_entries(&self, mut names: &[Bytes], progress: &dyn Progress) -> bool {
        let mut results = Vec::new();
        while !names.is_empty() {
            let batch;
            (batch, names) =
                names.split_at(count_fitting_entries(names.iter()).min(MAX_SEAL_COUNT));
            if self.send_batch(batch, progress).is_err() {
                results.extend(batch.chunks(1).map(|name| {
                    (
                        name[0].clone(),
                        self.send_batch(name, progress).map(|()| true),
                    )
                }));
            }
        }
        report_children(&self.directory, results, progress, self.job.get_verb())
    }
}

impl Visitor for Sealer {
    fn directory(&self) -> &Directory {
        &self.directory
    }

    async fn visit_page(self: Arc<Self>, entries: Vec<ListedEntry>) -> bool {
        let pass = self.job.pass;
        let (links, others) =
            (entries.into_iter()).partition(|entry| pass != Pass::Seal && entry.link_count > 1);
        let (links, others) = (list_file_names(links), list_file_names(others));
        self.job.has_links.fetch_or(!links.is_empty(), Relaxed);
        run_blocking(move || {
            self.change_entries(&links, &*self.job.link_progress)
                & (pass == Pass::CheckLinks || self.change_entries(&others, &*self.job.progress))
        })
        .await
    }

    fn enter_child(&self, _: &Bytes, directory: Directory) -> Result<Self> {
        Self::change_directory(directory, self.job.clone())
    }

    fn finish_children(&self, results: Vec<(Bytes, Result<bool>)>) -> bool {
        report_children(
            &self.directory,
            results,
            &*self.job.progress,
            self.job.get_verb(),
        )
    }
}
