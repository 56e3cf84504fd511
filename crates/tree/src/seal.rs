//! `tree seal` and `tree unseal`. A directory changes before its entries, which then cannot move.

use std::path::Path;
use std::sync::Arc;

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

struct Sealer {
    directory: Directory,
    is_sealed: bool,
    progress: Arc<dyn Progress>,
}

/// Seals or unseals the directory `path` and all below it. A run can be repeated.
pub async fn set_tree_seal(
    path: &Path,
    is_sealed: bool,
    progress: Arc<dyn Progress>,
) -> Result<()> {
    let sealer = Sealer {
        directory: Directory::open(path)?,
        is_sealed,
        progress,
    };
    let verb = sealer.get_verb();
    let walk = async {
        sealer.send_batch(&[])?;
        walk_tree(sealer).await.map(drop)
    };
    walk.await
        .with_context(|| format!("cannot {verb} {path:?}"))
}

impl Sealer {
    fn get_verb(&self) -> &'static str {
        if self.is_sealed { "seal" } else { "unseal" }
    }

    /// Without `names`, it changes the directory itself.
    fn send_batch(&self, names: &[Bytes]) -> Result<()> {
        let batch = SealBatch {
            directory: self.directory.inode,
            names: names.to_vec(),
            is_sealed: self.is_sealed,
        };
        let (descriptor, value) = (&self.directory.descriptor, codec::encode(&batch));
        match rustix::fs::fsetxattr(descriptor, SEAL_XATTR, &value, XattrFlags::empty()) {
            Ok(()) => self.progress.add_entries(names.len().max(1), 0),
            Err(Errno::OPNOTSUPP) => bail!("it is not in a shinglefs mount that supports seals"),
            Err(Errno::PERM) => bail!("only its owner and root may do that"),
            Err(Errno::BUSY) => bail!("its parent is sealed; unseal the top of that tree"),
            Err(Errno::STALE) => {
                bail!("another command has changed it meanwhile; run this one again")
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn change_entries(&self, mut names: &[Bytes]) -> bool {
        let mut results = Vec::new();
        while !names.is_empty() {
            let batch;
            (batch, names) =
                names.split_at(count_fitting_entries(names.iter()).min(MAX_SEAL_COUNT));
            if self.send_batch(batch).is_err() {
                results.extend(
                    batch
                        .chunks(1)
                        .map(|name| (name[0].clone(), self.send_batch(name).map(|()| true))),
                );
            }
        }
        self.finish_children(results)
    }
}

impl Visitor for Sealer {
    fn directory(&self) -> &Directory {
        &self.directory
    }

    async fn visit_page(self: Arc<Self>, entries: Vec<ListedEntry>) -> bool {
        let names = list_file_names(entries);
        run_blocking(move || self.change_entries(&names)).await
    }

    fn enter_child(&self, _: &Bytes, directory: Directory) -> Result<Self> {
        let child = Self {
            directory,
            is_sealed: self.is_sealed,
            progress: self.progress.clone(),
        };
        child.send_batch(&[]).map(|()| child)
    }

    fn finish_children(&self, results: Vec<(Bytes, Result<bool>)>) -> bool {
        report_children(&self.directory, results, &*self.progress, self.get_verb())
    }
}
