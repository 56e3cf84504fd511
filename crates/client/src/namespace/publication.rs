//! What a rename or a link requires of the files that it publishes (P2).
//!
//! Invariant: only the shards say which files are below a directory. No lease keeps the paths current
//! under which this mount has opened them.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::join_all;
use shinglefs_protocol::file::{EntryTarget, FileKind, ReadDirectory};
use shinglefs_protocol::{Error, FileError, InodeId, Result};

use crate::Client;
use crate::write::FileBuffer;

/// For a tree with more pages of entries, committing unrelated files is cheaper than listing it.
const MAX_LISTED_PAGE_COUNT: usize = 16;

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
    pub async fn commit_file(&self, inode: InodeId) -> Result<()> {
        self.flush_inode(inode).await?;
        self.state.pipeline.refresh_dropped_writes(inode).await?;
        let pipeline = &self.state.pipeline;
        (pipeline.access_dropped_writes(inode, |record| record.check_file())).unwrap_or(Ok(()))
    }

    /// Does the same for each file at or below an entry. It sends no request if all files are committed.
    pub(crate) async fn commit_entry(&self, (parent, name): (InodeId, &Bytes)) -> Result<()> {
        let mut inodes = self.list_writable_inodes();
        let is_dirty = |buffer: &FileBuffer| buffer.get_pending().is_some() || buffer.has_stores();
        inodes.retain(|inode| is_dirty(&inode.buffer));
        // In this order, a file whose writes are being dropped is in at least one of the sets.
        let mut files = BTreeSet::from_iter(inodes.iter().map(|inode| inode.id));
        files.extend(self.state.pipeline.list_incomplete_files());
        if files.is_empty() {
            return Ok(());
        }
        let root = self.find_entry_target(parent, name).await?;
        let mut selection = self
            .search_tree(root, &files, MAX_LISTED_PAGE_COUNT)
            .await?;
        if selection.is_none() {
            // A failure leaves its file incomplete, or with refused writes or stores.
            join_all(inodes.iter().map(|inode| inode.buffer.flush())).await;
            inodes.retain(|inode| is_dirty(&inode.buffer));
            files = self.state.pipeline.list_incomplete_files();
            files.extend(inodes.iter().map(|inode| inode.id));
            selection = self.search_tree(root, &files, usize::MAX).await?;
        }
        let commits = selection.into_iter().flatten();
        let results = join_all(commits.map(|inode| self.commit_file(inode))).await;
        results.into_iter().collect()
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
