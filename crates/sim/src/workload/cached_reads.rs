//! Bursts of lookups and listings, which leases answer, of entries that all clients rename.
//!
//! An entry's name and a file's size only increase. No client may see an earlier one than any client
//! had seen or set when its call began.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand::Rng;
use shinglefs_client::Access;
use shinglefs_protocol::file::{Attributes, FileKind, RenameEntry, RenameMode};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use tokio::time::sleep;

use super::Application;
use crate::files::{Path, create_path, find_inode, list_directory, verify_credit};

const BURST_LENGTH: usize = 12;

#[derive(Default)]
pub struct VersionedEntry {
    prefix: &'static str,
    issued_version: AtomicU64,
    seen_version: AtomicU64,
    seen_size_bytes: AtomicU64,
}

impl VersionedEntry {
    pub fn new(prefix: &'static str) -> Self {
        Self {
            prefix,
            ..Self::default()
        }
    }

    /// Every second version has another parent.
    pub fn get_path(&self, parents: &[InodeId], version: u64) -> Path {
        let parent = parents[version as usize / 2 % parents.len()];
        create_path(parent, format!("{}-{version}", self.prefix))
    }
}

impl Application {
    pub(super) async fn run_cached_reads(&mut self) -> Result<()> {
        let model = self.model.clone();
        let entry = self.choose_item(&model.versioned_entries);
        for _ in 0..BURST_LENGTH {
            self.verify_previous_name(entry).await?;
            let (version, attributes) = self.find_current_name(entry).await?;
            match self.generator.random_range(0..BURST_LENGTH) {
                0 => self.advance_name(entry, version).await?,
                1 if attributes.kind == FileKind::Regular => {
                    let file = self
                        .client
                        .open_file(attributes.inode, Access::ReadWrite)
                        .await?;
                    file.change_range(attributes.size_bytes, 1, true, true)
                        .await?;
                    entry
                        .seen_size_bytes
                        .fetch_max(attributes.size_bytes + 1, Relaxed);
                    verify_credit(file.close().await)?;
                }
                _ => sleep(self.generate_delay(10)).await,
            }
        }
        Ok(())
    }

    async fn verify_previous_name(&self, entry: &VersionedEntry) -> Result<()> {
        let Some(version) = entry.seen_version.load(Relaxed).checked_sub(1) else {
            return Ok(());
        };
        let (parent, name) = entry.get_path(&self.model.directories, version);
        let inode = find_inode(&self.client, &(parent, name.clone())).await?;
        assert_eq!(inode, None, "P2: {name:?} exists after its rename");
        let listing = list_directory(&self.client, parent).await?;
        assert!(
            listing.iter().all(|listed| listed.name != name),
            "P2: {name:?} is listed after its rename"
        );
        Ok(())
    }

    /// A name that is absent has been renamed, so a search in ascending order finds one.
    async fn find_current_name(&self, entry: &VersionedEntry) -> Result<(u64, Attributes)> {
        let mut version = entry.seen_version.load(Relaxed);
        loop {
            let (parent, name) = entry.get_path(&self.model.directories, version);
            let min_size_bytes = entry.seen_size_bytes.load(Relaxed);
            match self.client.look_up(parent, name.clone()).await {
                Err(Error::File(FileError::NotFound)) => version += 1,
                result => {
                    let attributes = result?;
                    assert!(
                        attributes.size_bytes >= min_size_bytes,
                        "P3: {name:?} has {} bytes after it had {min_size_bytes}",
                        attributes.size_bytes
                    );
                    entry.seen_version.fetch_max(version, Relaxed);
                    entry
                        .seen_size_bytes
                        .fetch_max(attributes.size_bytes, Relaxed);
                    return Ok((version, attributes));
                }
            }
            assert!(
                version <= entry.issued_version.load(Relaxed),
                "P2: {name:?} is absent but was not renamed"
            );
        }
    }

    async fn advance_name(&self, entry: &VersionedEntry, version: u64) -> Result<()> {
        let [(source_parent, source_name), (target_parent, target_name)] =
            [version, version + 1].map(|version| entry.get_path(&self.model.directories, version));
        entry.issued_version.fetch_max(version + 1, Relaxed);
        let request = RenameEntry {
            source_parent,
            source_name,
            target_parent,
            target_name,
            mode: RenameMode::Replace,
        };
        match self.client.rename_entry(request).await {
            // Another client was faster.
            Ok(()) | Err(Error::File(FileError::NotFound)) => {}
            Err(error) => return Err(error),
        }
        entry.seen_version.fetch_max(version + 1, Relaxed);
        Ok(())
    }
}
