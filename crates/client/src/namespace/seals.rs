//! Seals and unseals directories and their files. A tree is changed from its top down.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use shinglefs_protocol::file::{Attributes, FileKind};
use shinglefs_protocol::seal::{ChangeSeals, MAX_SEAL_COUNT};
use shinglefs_protocol::{Error, FileError, InodeId, Result};

use crate::Client;

impl Client {
    /// Changes the seal of `directory` alone. Fails with `Sealed` for an unseal below a sealed parent, and with
    /// `NotPermitted` unless `is_permitted` accepts the directory.
    pub async fn set_directory_seal(
        &self,
        directory: InodeId,
        is_sealed: bool,
        is_permitted: impl Fn(&Attributes) -> bool,
    ) -> Result<()> {
        if !is_sealed && directory != InodeId::ROOT {
            let parent = self
                .read_directory(directory, i64::MAX as u64)
                .await?
                .parent;
            if self.get_attributes(parent).await?.is_sealed() {
                return Err(FileError::Sealed.into());
            }
        }
        let list_inodes = || async move {
            let attributes = self.get_attributes(directory).await?;
            match attributes.kind {
                FileKind::Directory => Ok(vec![attributes]),
                _ => Err(FileError::NotDirectory.into()),
            }
        };
        self.change_seals(directory, list_inodes, is_sealed, is_permitted)
            .await
            .map(drop)
    }

    /// Gives the entries `names` the state of their `directory`, which must be `is_sealed`. It skips
    /// directories and absent names. Returns false if another directory still seals one of them.
    pub async fn set_entry_seals(
        &self,
        directory: InodeId,
        names: &[Bytes],
        is_sealed: bool,
        is_permitted: impl Fn(&Attributes) -> bool,
    ) -> Result<bool> {
        if names.len() > MAX_SEAL_COUNT {
            return Err(FileError::InvalidArgument.into());
        } else if self.get_attributes(directory).await?.is_sealed() != is_sealed {
            return Err(FileError::PreconditionFailed.into());
        }
        let list_inodes = || async move {
            let lookups = names
                .iter()
                .map(|name| self.look_up(directory, name.clone()));
            let results = join_all(lookups).await.into_iter();
            let is_skipped = |result: &Result<Attributes>| match result {
                Ok(attributes) => attributes.kind == FileKind::Directory,
                Err(error) => *error == FileError::NotFound.into(),
            };
            results.filter(|result| !is_skipped(result)).collect()
        };
        let changed = self
            .change_seals(directory, list_inodes, is_sealed, &is_permitted)
            .await?;
        if changed.is_empty() {
            return Ok(true);
        }
        let mut entries = match list_inodes().await {
            Err(Error::File(FileError::StaleInode)) => Vec::new(),
            result => result?,
        };
        if is_sealed {
            // After a concurrent unseal of `directory`, a file can have left it, and no command would find its seal.
            let inodes = BTreeSet::from_iter(entries.iter().map(|entry| entry.inode));
            for inode in changed.into_iter().filter(|inode| !inodes.contains(inode)) {
                self.remove_seal(directory, inode).await?;
            }
            return Ok(true);
        }
        entries.retain(|entry| entry.is_sealed() && is_permitted(entry));
        // Release 7321e86e let a file seal itself.
        let removals = entries
            .iter()
            .map(|entry| self.remove_seal(entry.inode, entry.inode));
        try_join_all(removals).await?;
        Ok(entries.is_empty() || !list_inodes().await?.iter().any(Attributes::is_sealed))
    }

    async fn remove_seal(&self, directory: InodeId, inode: InodeId) -> Result<()> {
        let list_inodes = || async move { Ok(vec![self.get_attributes(inode).await?]) };
        self.change_seals(directory, list_inodes, false, |_| true)
            .await
            .map(drop)
    }

    /// Returns the inodes for which it has sent a change.
    async fn change_seals<F: Future<Output = Result<Vec<Attributes>>>>(
        &self,
        directory: InodeId,
        list_inodes: impl Fn() -> F,
        is_sealed: bool,
        is_permitted: impl Fn(&Attributes) -> bool,
    ) -> Result<Vec<InodeId>> {
        loop {
            let mut batches = BTreeMap::<_, Vec<_>>::new();
            let mut inodes = list_inodes().await?;
            inodes.retain(|attributes| is_sealed || attributes.is_sealed());
            if !inodes.iter().all(&is_permitted) {
                return Err(FileError::NotPermitted.into());
            }
            for &Attributes { inode, uid, .. } in &inodes {
                batches.entry(inode.shard()).or_default().push((inode, uid));
            }
            let changes = batches.into_iter().map(|(shard, inodes)| {
                self.state.sessions.mutate(ChangeSeals {
                    shard,
                    directory,
                    inodes,
                    is_sealed,
                })
            });
            match try_join_all(changes).await {
                Err(Error::File(FileError::PreconditionFailed)) => {}
                result => return result.map(|_| inodes.iter().map(|found| found.inode).collect()),
            }
        }
    }
}
