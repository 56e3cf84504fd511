//! `tree usage`.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::batch::ListedEntry;
use shinglefs_protocol::file::FileKind;

use crate::directory::{Directory, describe_entry};
use crate::walk::{Visitor, report_children, walk_tree};
use crate::{Progress, run_blocking};

/// An inode with several links counts once.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Usage {
    /// Of all kinds but directories.
    pub file_count: u64,
    /// With the root of the tree.
    pub directory_count: u64,
    /// Of regular files.
    pub size_bytes: u64,
    /// Without holes and parity.
    pub allocated_bytes: u64,
}

#[derive(Default)]
struct Totals {
    usage: Usage,
    linked_inodes: HashSet<(u64, InodeId)>,
}

impl Totals {
    fn add_entry(&mut self, entry: &ListedEntry, link_id: Option<(u64, InodeId)>) {
        if entry.kind == FileKind::Directory {
            self.usage.directory_count += 1;
        } else if link_id.is_none_or(|id| self.linked_inodes.insert(id)) {
            self.usage.file_count += 1;
            if entry.kind == FileKind::Regular {
                self.usage.size_bytes = self.usage.size_bytes.saturating_add(entry.size_bytes);
                self.usage.allocated_bytes += entry.allocated_bytes;
            }
        }
    }
}

struct Counter {
    directory: Directory,
    totals: Arc<Mutex<Totals>>,
    progress: Arc<dyn Progress>,
}

/// The result lacks the entries that `progress` has received as failures.
pub async fn measure_tree(path: &Path, progress: Arc<dyn Progress>) -> Result<Usage> {
    let status = rustix::fs::stat(path).with_context(|| format!("cannot read {path:?}"))?;
    let (root, totals) = (
        describe_entry(Bytes::new(), &status),
        Arc::<Mutex<Totals>>::default(),
    );
    totals.lock().add_entry(&root, None);
    if root.kind == FileKind::Directory {
        let counter = Counter {
            directory: Directory::open(path)?,
            totals: totals.clone(),
            progress,
        };
        walk_tree(counter)
            .await
            .with_context(|| format!("cannot read {path:?}"))?;
    }
    Ok(totals.lock().usage)
}

impl Visitor for Counter {
    fn directory(&self) -> &Directory {
        &self.directory
    }

    async fn visit_page(self: Arc<Self>, entries: Vec<ListedEntry>) -> bool {
        self.progress.add_entries(entries.len(), 0);
        run_blocking(move || {
            let link_ids = Vec::from_iter(
                entries
                    .iter()
                    .map(|entry| self.directory.find_link_id(entry)),
            );
            let mut totals = self.totals.lock();
            for (entry, link_id) in entries.iter().zip(link_ids) {
                totals.add_entry(entry, link_id);
            }
        })
        .await;
        true
    }

    fn enter_child(&self, _: &Bytes, directory: Directory) -> Result<Self> {
        Ok(Self {
            directory,
            totals: self.totals.clone(),
            progress: self.progress.clone(),
        })
    }

    fn finish_children(&self, results: Vec<(Bytes, Result<bool>)>) -> bool {
        report_children(&self.directory, results, &*self.progress, "read")
    }
}
