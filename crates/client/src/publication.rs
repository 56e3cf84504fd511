//! What a rename or a link requires of the files that it publishes (P2).
//!
//! Invariant: only the shards say which files are below a directory. No lease keeps the paths current
//! under which this mount has opened them.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::join_all;
use shinglefs_protocol::data_changes::ListDataChanges;
use shinglefs_protocol::file::{EntryTarget, FileKind, ReadDirectory};
use shinglefs_protocol::{Error, FileError, InodeId, Result};

use crate::Client;

/// For a tree with more pages of entries, committing unrelated files is cheaper than listing it.
const MAX_LISTED_PAGE_COUNT: usize = 16;
/// The incomplete files that each rename of a directory checks for a deletion or a rewrite.
const REFRESHED_FILE_COUNT: usize = 16;

impl Client {
    /// Returns those of `files` that a rename of the entry `name` in `parent` may move.
    pub async fn select_moved_files(
        &self,
        (parent, name): (InodeId, &Bytes),
        files: BTreeSet<InodeId>,
    ) -> Result<BTreeSet<InodeId>> {
        if files.is_empty() {
            return Ok(files);
        }
        let root = self.find_entry_target(parent, name).await?;
        let selection = self.search_tree(root, &files, MAX_LISTED_PAGE_COUNT);
        Ok(selection.await?.unwrap_or(files))
    }

    /// Commits the buffered writes of `inode`, and fails if it is incomplete.
    pub(crate) async fn commit_file(&self, inode: InodeId) -> Result<()> {
        self.flush_inode(inode).await?;
        self.refresh_dropped_writes(inode).await?;
        let pipeline = &self.state.pipeline;
        (pipeline.access_dropped_writes(inode, |record| record.check_file())).unwrap_or(Ok(()))
    }

    /// Does the same for each file at or below an entry. It sends no request if all files are committed.
    pub(crate) async fn commit_entry(&self, (parent, name): (InodeId, &Bytes)) -> Result<()> {
        let mut inodes = self.list_writable_inodes();
        inodes.retain(|inode| inode.buffer.get_pending().is_some() || inode.buffer.has_stores());
        // In this order, a file whose writes are being dropped is in at least one of the sets.
        let mut files = BTreeSet::from_iter(inodes.iter().map(|inode| inode.id));
        files.extend(self.state.pipeline.list_incomplete_files());
        if files.is_empty() {
            return Ok(());
        }
        let root = self.find_entry_target(parent, name).await?;
        if root.kind == FileKind::Directory {
            self.refresh_incomplete_files(root.inode).await?;
        }
        let mut selection = self
            .search_tree(root, &files, MAX_LISTED_PAGE_COUNT)
            .await?;
        if selection.is_none() {
            // A failure leaves its file incomplete, or with refused stores.
            join_all(inodes.iter().map(|inode| inode.buffer.flush())).await;
            inodes.retain(|inode| inode.buffer.has_stores());
            files = self.state.pipeline.list_incomplete_files();
            files.extend(inodes.iter().map(|inode| inode.id));
            selection = self.search_tree(root, &files, usize::MAX).await?;
        }
        let commits = selection.into_iter().flatten();
        let results = join_all(commits.map(|inode| self.commit_file(inode))).await;
        results.into_iter().collect()
    }

    /// Removes what has been deleted, or replaced by other mounts, from the record of an incomplete file.
    pub(crate) async fn refresh_dropped_writes(&self, inode: InodeId) -> Result<()> {
        let pipeline = &self.state.pipeline;
        let latest_drop = pipeline.access_dropped_writes(inode, |record| record.get_latest_drop());
        let Some((data_version, drop_time)) = latest_drop.flatten() else {
            return Ok(());
        };
        let request = ListDataChanges {
            inode,
            data_version,
            mount_id: self.mount_id(),
        };
        let reply = match self.cluster().call_shard(&request).await {
            Err(Error::File(FileError::StaleInode)) => None,
            result => Some(result?),
        };
        let wall_time = self.cluster().environment().get_wall_time();
        pipeline.access_dropped_writes(inode, |record| match reply {
            None => record.remove_range(0..u64::MAX),
            Some(_)
                if record
                    .get_latest_drop()
                    .is_none_or(|(_, time)| time != drop_time) => {}
            Some(reply) => record.record_remote_changes(&reply, drop_time.elapsed(), wall_time),
        });
        Ok(())
    }

    /// Refreshes some records on the shard of `directory`, so that those of deleted files end.
    async fn refresh_incomplete_files(&self, directory: InodeId) -> Result<()> {
        let mut files = Vec::from_iter(self.state.pipeline.list_incomplete_files());
        files.retain(|inode| inode.shard() == directory.shard());
        if files.len() > REFRESHED_FILE_COUNT {
            let first_index = self.cluster().environment().generate_u64() as usize % files.len();
            files.rotate_left(first_index);
            files.truncate(REFRESHED_FILE_COUNT);
        }
        let refreshes = files
            .into_iter()
            .map(|inode| self.refresh_dropped_writes(inode));
        join_all(refreshes).await.into_iter().collect()
    }

    /// Resolves a name without fetching the attributes of its inode.
    pub async fn find_entry_target(&self, parent: InodeId, name: &Bytes) -> Result<EntryTarget> {
        match self.leases().find_target(parent, name) {
            Some(target) => Ok(target),
            None => Ok((self.state.sessions.look_up(parent, name, false).await?).target),
        }
    }

    /// Returns those of `files` that are at or below `root`, or `None` after `max_page_count` requests.
    async fn search_tree(
        &self,
        root: EntryTarget,
        files: &BTreeSet<InodeId>,
        max_page_count: usize,
    ) -> Result<Option<BTreeSet<InodeId>>> {
        let (mut found_files, mut page_count) = (BTreeSet::new(), 0);
        let mut positions = vec![(root, 0)];
        while found_files.len() < files.len()
            && let Some((target, after_cookie)) = positions.pop()
        {
            if target.kind != FileKind::Directory {
                found_files.extend(files.get(&target.inode).copied());
                continue;
            } else if page_count == max_page_count {
                return Ok(None);
            }
            page_count += 1;
            let request = ReadDirectory {
                directory: target.inode,
                after_cookie,
            };
            let page = match self.cluster().call_shard(&request).await {
                Err(Error::File(FileError::StaleInode | FileError::NotFound)) => continue,
                result => result?,
            };
            let last_entry = page.entries.last().filter(|_| !page.is_last);
            positions.extend(last_entry.map(|entry| (target, entry.cookie)));
            positions.extend(page.entries.iter().map(|entry| (entry.target, 0)));
        }
        Ok(Some(found_files))
    }
}
