//! `RENAME` and `LINK`, which publish files under a new name.
//!
//! Invariant: a name is published only after this mount's writes and stores to the file, or to the
//! files that it has opened below the directory, are committed. If any were lost, the request fails.

use std::sync::Arc;
use std::time::Instant;

use fuser::INodeNo;
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{CreateLink, RenameEntry, RenameMode};

use crate::convert::{RequestResult, to_entry_error};
use crate::directory_nodes::{Location, hash_location};
use crate::entries::{Entries, NodeEntry};
use crate::lost_stores::LostStores;
use crate::nodes::Nodes;
use crate::page_cache::WHOLE_FILE;

pub struct Publisher {
    pub client: Client,
    pub nodes: Arc<Nodes>,
    pub entries: Arc<Entries>,
    pub lost_stores: Arc<LostStores>,
}

impl Publisher {
    pub async fn create_link(&self, node: INodeNo, location: Location) -> RequestResult<NodeEntry> {
        let (request_time, inode) = (Instant::now(), self.nodes.get_inode(node));
        let link = CreateLink {
            parent: self.nodes.get_inode(location.0),
            name: location.1.clone(),
            inode,
        };
        self.commit_file(inode).await?;
        let mut attributes = self.client.create_link(link).await?;
        self.nodes
            .prepare_report(&mut attributes, request_time)
            .await?;
        // After an unlink of the old name, the new one must not pass for a move.
        self.entries.recent_lookups.forget_inode(inode);
        Ok(self.entries.add_new_entry(location, attributes))
    }

    pub async fn rename_entry(
        &self, source: Location, target: Location, mode: RenameMode,
    ) -> RequestResult<()> {
        let is_exchange = mode == RenameMode::Exchange;
        let moves = [(&source, &target), (&target, &source)];
        for (origin, destination) in moves.into_iter().take(1 + usize::from(is_exchange)) {
            let directory = self.nodes.directories.read().find_inode(origin);
            match directory {
                Some(directory) => self.commit_tree(directory).await?,
                None => self.prepare_file_move(origin, destination.0).await?,
            }
        }
        let rename = RenameEntry {
            source_parent: self.nodes.get_inode(source.0),
            source_name: source.1.clone(),
            target_parent: self.nodes.get_inode(target.0),
            target_name: target.1.clone(),
            mode,
        };
        let may_contain = |directory, file| self.is_below(file, directory) != Some(false);
        self.client
            .rename_entry_with(rename, may_contain)
            .await
            .map_err(to_entry_error)?;
        for location in [&source, &target] {
            self.entries
                .recent_lookups
                .forget_location(hash_location(location));
        }
        self.nodes
            .directories
            .write()
            .record_rename(source, target, is_exchange);
        Ok(())
    }

    /// Makes the kernel write back the stores to shared mappings, and commits all writes.
    async fn commit_file(&self, inode: InodeId) -> RequestResult<()> {
        if let Some(cache) = self.nodes.find_cache(inode) {
            cache.collect_stores(WHOLE_FILE).await?;
        }
        self.client.flush_inode(inode).await?;
        self.lost_stores.check_file(inode)
    }

    fn list_written_files(&self) -> Vec<InodeId> {
        let mut inodes = self.client.list_writable_inode_ids();
        inodes.extend(self.lost_stores.list_files());
        inodes
    }

    /// The client commits the buffered writes. So the name is resolved here only if the file may
    /// have stores, or may be written under its new parent.
    async fn prepare_file_move(
        &self, (parent, name): &Location, new_parent: INodeNo,
    ) -> RequestResult<()> {
        let is_affected = |inode| {
            *parent != new_parent
                || self
                    .nodes
                    .find_cache(inode)
                    .is_some_and(|cache| cache.may_have_stores())
                || self.lost_stores.check_file(inode).is_err()
        };
        if !self.list_written_files().into_iter().any(is_affected) {
            return Ok(());
        }
        let entry = self
            .client
            .look_up(self.nodes.get_inode(*parent), name.clone());
        let (inode, new_parent) = (
            entry.await.map_err(to_entry_error)?.target.attributes.inode,
            self.nodes.get_inode(new_parent),
        );
        self.nodes
            .access_node(inode, |node| node.add_parent(new_parent));
        self.commit_file(inode).await
    }

    /// The error of a file that may be elsewhere does not fail the rename.
    async fn commit_tree(&self, directory: InodeId) -> RequestResult<()> {
        let commit_if_below = async |inode| match self.is_below(inode, directory) {
            Some(true) => self.commit_file(inode).await,
            Some(false) => Ok(()),
            None => self.commit_file(inode).await.or(Ok(())),
        };
        let commits = self.list_written_files().into_iter().map(commit_if_below);
        futures::future::join_all(commits)
            .await
            .into_iter()
            .collect()
    }

    /// Returns `None` if the kernel has held `file`, or a directory above it, under several parents.
    fn is_below(&self, file: InodeId, directory: InodeId) -> Option<bool> {
        let parent = self.nodes.access_node(file, |node| node.parent)??;
        self.nodes.directories.read().is_within(parent, directory)
    }
}
