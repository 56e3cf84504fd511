//! `tree remove`.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use rustix::fs::{AtFlags, FileType};
use rustix::io::Errno;
use shinglefs_protocol::batch::{EntryChange, ListedEntry};

use crate::directory::Directory;
use crate::walk::{Visitor, list_file_names, report_children, walk_tree};
use crate::{Progress, run_blocking};

struct Remover {
    directory: Directory,
    progress: Arc<dyn Progress>,
}

/// Removes `path` itself if it is a symbolic link. An absent `path` is no error, so a run can be repeated.
pub async fn remove_tree(path: &Path, progress: Arc<dyn Progress>) -> Result<()> {
    let (directory, name) = Directory::locate_parent(path)?;
    // No other filesystem has the trash.
    directory
        .check_batch_support()
        .with_context(|| format!("{path:?} is not below a shinglefs mount point"))?;
    let parent = Remover {
        directory,
        progress,
    };
    match parent
        .directory
        .find_status(&name)
        .with_context(|| format!("cannot remove {path:?}"))?
    {
        Some(status) if FileType::from_raw_mode(status.st_mode).is_dir() => {
            let walk = async {
                walk_tree(parent.enter_child(&name, parent.directory.open_child(&name)?)?).await
            };
            let result = walk.await;
            parent.finish_children(vec![(name, result)]);
        }
        Some(_) => _ = parent.remove_entries(vec![name], false),
        None => {}
    }
    Ok(())
}

impl Remover {
    fn remove_entry(&self, name: &[u8], is_directory: bool) -> Result<bool> {
        let flags = if is_directory {
            AtFlags::REMOVEDIR
        } else {
            AtFlags::empty()
        };
        match rustix::fs::unlinkat(&self.directory.descriptor, name, flags) {
            Ok(()) | Err(Errno::NOENT) => self.progress.add_entries(1, 0),
            Err(error) => return Err(error.into()),
        }
        Ok(true)
    }

    fn remove_entries(&self, names: Vec<Bytes>, is_directory: bool) -> bool {
        let change = EntryChange::Remove { is_directory };
        let changes = Vec::from_iter(names.into_iter().map(|name| (name, change)));
        if self.directory.try_batch(&changes) {
            self.progress.add_entries(changes.len(), 0);
            return true;
        }
        let results = changes
            .iter()
            .map(|(name, _)| (name.clone(), self.remove_entry(name, is_directory)));
        report_children(
            &self.directory,
            results.collect(),
            &*self.progress,
            "remove",
        )
    }
}

impl Visitor for Remover {
    fn directory(&self) -> &Directory {
        &self.directory
    }

    async fn visit_page(self: Arc<Self>, entries: Vec<ListedEntry>) -> bool {
        run_blocking(move || self.remove_entries(list_file_names(entries), false)).await
    }

    fn enter_child(&self, _: &Bytes, directory: Directory) -> Result<Self> {
        Ok(Self {
            directory,
            progress: self.progress.clone(),
        })
    }

    fn finish_children(&self, results: Vec<(Bytes, Result<bool>)>) -> bool {
        let (mut empty_names, mut other_results) = (Vec::new(), Vec::new());
        for (name, result) in results {
            match result {
                Ok(true) => empty_names.push(name),
                Ok(false) => other_results.push((name, Ok(false))),
                // An unreadable directory may be empty.
                Err(error) => other_results
                    .push((name.clone(), self.remove_entry(&name, true).or(Err(error)))),
            }
        }
        self.remove_entries(empty_names, true)
            & report_children(&self.directory, other_results, &*self.progress, "remove")
    }
}
