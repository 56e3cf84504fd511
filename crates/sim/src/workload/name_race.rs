//! Unsynchronized namespace operations on a few shared names.
//!
//! Any of them may lose its race. The final fsck and the deletion of the whole tree find the
//! orphans, loops and wrong link counts that a broken transaction leaves.

use rand::Rng;
use shinglefs_protocol::file::{CreateLink, FileKind, RenameEntry, RenameMode};
use shinglefs_protocol::{Error, FileError, Result};

use super::Application;
use crate::files::{Path, create_path, find_inode, remove_path, write_file};
use crate::profile::choose_value;

impl Application {
    pub(super) async fn run_name_race(&mut self) -> Result<()> {
        for _ in 0..4 {
            let has_dropped_writes = self.client.count_incomplete_files() > 0;
            let mut is_rename_or_link = false;
            match self.change_shared_name(&mut is_rename_or_link).await {
                Ok(()) => self.model.observer.count_event("racing name changed"),
                Err(Error::File(
                    FileError::NotFound
                    | FileError::StaleInode
                    | FileError::AlreadyExists
                    | FileError::NotDirectory
                    | FileError::IsDirectory
                    | FileError::NotEmpty
                    | FileError::InvalidArgument
                    | FileError::NotPermitted,
                )) => {}
                // A rename or link of an incomplete file repeats the error of its dropped writes.
                Err(error) if is_rename_or_link && has_dropped_writes => {
                    self.check_error("a racing change", 0, &error).await
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Descends through the shared names while they are directories.
    async fn choose_shared_path(&mut self) -> Result<Path> {
        let mut parent = choose_value(&mut self.generator, &self.model.directories[..2]);
        loop {
            let path = create_path(parent, choose_value(&mut self.generator, &["a", "b"]));
            if self.generator.random_bool(0.4) {
                return Ok(path);
            }
            match self.client.look_up(parent, path.1.clone()).await {
                Ok(attributes) if attributes.kind == FileKind::Directory => {
                    parent = attributes.inode
                }
                Ok(_) | Err(Error::File(FileError::NotFound)) => return Ok(path),
                Err(error) => return Err(error),
            }
        }
    }

    /// Sets `is_rename_or_link` before it makes such a call.
    async fn change_shared_name(&mut self, is_rename_or_link: &mut bool) -> Result<()> {
        let (path, other) = (
            self.choose_shared_path().await?,
            self.choose_shared_path().await?,
        );
        let client = &self.client;
        match self.generator.random_range(0..12) {
            0..=2 => super::create_directory(client, &path).await.map(drop),
            3 => write_file(client, &path, b"racing").await,
            4 => {
                let inode = find_inode(client, &other)
                    .await?
                    .ok_or(FileError::NotFound)?;
                *is_rename_or_link = true;
                client
                    .create_link(CreateLink {
                        parent: path.0,
                        name: path.1,
                        inode,
                    })
                    .await
                    .map(drop)
            }
            5..=8 => remove_path(client, &path, self.generator.random()).await,
            _ => {
                let modes = [
                    RenameMode::Replace,
                    RenameMode::Replace,
                    RenameMode::NoReplace,
                    RenameMode::Exchange,
                ];
                let request = RenameEntry {
                    source_parent: path.0,
                    source_name: path.1,
                    target_parent: other.0,
                    target_name: other.1,
                    mode: choose_value(&mut self.generator, &modes),
                };
                *is_rename_or_link = true;
                client.rename_entry(request).await
            }
        }
    }
}
