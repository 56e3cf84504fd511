//! `RENAME` and `LINK`, which publish files under a new name.
//!
//! Invariant: a name is published only after this mount's writes and stores to the file, or to the
//! files below the directory, are committed. If any were dropped, the request fails.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, INodeNo};
use shinglefs_client::Client;
use shinglefs_protocol::file::{Conditional, CreateLink, RenameEntry, RenameMode};
use shinglefs_protocol::{Error, FileError, InodeId};

use crate::cache::pages::WHOLE_FILE;
use crate::context::RequestContext;
use crate::convert::{RequestResult, to_entry_error};
use crate::inodes::aliases::Location;
use crate::inodes::table::InodeTable;
use crate::requests::entries::Entries;
use crate::requests::permissions::PermissionChecker;
use crate::requests::replies::NodeEntry;

pub struct Publisher {
    pub client: Client,
    pub nodes: Arc<InodeTable>,
    pub entries: Arc<Entries>,
    pub permissions: Arc<PermissionChecker>,
}

impl Publisher {
    pub async fn create_link(&self, node: INodeNo, location: Location) -> RequestResult<NodeEntry> {
        let (request_time, inode) = (Instant::now(), self.nodes.resolve_alias(node));
        let link = CreateLink {
            parent: self.nodes.get_inode(location.0),
            name: location.1.clone(),
            inode,
        };
        self.collect_stores([inode]).await?;
        let parent = link.parent;
        let mut attributes = match self.client.create_link(link).await {
            // For a deleted source, `ESTALE` makes the kernel find the file that has replaced it.
            Err(Error::File(FileError::StaleInode)) if self.is_removed(parent).await => {
                return Err(Errno::ENOENT.into());
            }
            result => result?,
        };
        self.nodes
            .prepare_unconditional_report(&mut attributes, request_time, Some(node))
            .await?;
        // A removal of the source's name may be waiting for the inode's lock.
        if let Some(source) = self.nodes.access_node(inode, |node| node.location) {
            self.entries.link_counts.record_name(source, &attributes);
        }
        Ok((self.nodes.add_lookup(&location, &attributes), attributes))
    }

    async fn is_removed(&self, directory: InodeId) -> bool {
        match self.client.get_attributes(directory).await {
            Ok(attributes) => attributes.link_count == 0,
            Err(error) => error == Error::File(FileError::StaleInode),
        }
    }

    pub async fn rename_entry(
        &self, requester: RequestContext, locations: [Location; 2], mode: RenameMode,
    ) -> RequestResult<()> {
        let is_exchange = mode == RenameMode::Exchange;
        let [source, target] = &locations;
        // A concurrent lookup can see the rename, and change the table, before the reply arrives.
        let [source_node, target_node] =
            [source, target].map(|location| self.nodes.directories.read().find_node(location));
        for (parent, name) in &locations[..1 + usize::from(is_exchange)] {
            let entry = (self.nodes.get_inode(*parent), name);
            let files = self
                .client
                .select_moved_files(entry, self.list_mapped_files());
            self.collect_stores(files.await.map_err(to_entry_error)?)
                .await?;
        }
        let rename = RenameEntry {
            source_parent: self.nodes.get_inode(source.0),
            source_name: source.1.clone(),
            target_parent: self.nodes.get_inode(target.0),
            target_name: target.1.clone(),
            mode,
        };
        let send_rename = |expected_entries| {
            self.client.rename_entry(Conditional {
                request: rename.clone(),
                expected_entries,
            })
        };
        let changed_locations = &locations[..1 + usize::from(mode != RenameMode::NoReplace)];
        let _removal = match mode {
            RenameMode::Replace => self.entries.link_counts.begin_removal(target).await,
            _ => None,
        };
        self.permissions
            .change_entries(requester, changed_locations, send_rename)
            .await?;
        if let Some(node) = target_node.filter(|_| !is_exchange && source_node.is_some()) {
            self.nodes.directories.write().record_removal(node);
        }
        let exchanged_node = target_node.filter(|_| is_exchange);
        for (node, old, new) in [
            (source_node, source, target),
            (exchanged_node, target, source),
        ] {
            // The kernel moves a dentry together with its TTL.
            self.entries.ttls.wait_for_outdated_names(old.0).await;
            self.entries
                .rename_detector
                .record_lock_release(old.0, Instant::now());
            if let Some(node) = node {
                self.nodes.directories.write().move_node(node, new.clone());
                self.entries.record_former_node(old.clone(), node);
                self.entries.ttls.set_cached_location(node, None);
            }
        }
        Ok(())
    }

    /// Lists the files whose mappings may have stores.
    pub fn list_mapped_files(&self) -> BTreeSet<InodeId> {
        let inodes = self.client.list_writable_inode_ids().into_iter();
        let caches = inodes.filter_map(|inode| self.nodes.find_cache(inode));
        (caches.filter_map(|cache| cache.may_have_stores().then_some(cache.inode))).collect()
    }

    /// Makes the kernel write back the stores to shared mappings, which the client then commits.
    pub async fn collect_stores(
        &self, files: impl IntoIterator<Item = InodeId>,
    ) -> RequestResult<()> {
        let caches = Vec::from_iter(
            files
                .into_iter()
                .filter_map(|inode| self.nodes.find_cache(inode)),
        );
        let collections = caches.iter().map(|cache| cache.collect_stores(WHOLE_FILE));
        futures::future::join_all(collections)
            .await
            .into_iter()
            .collect()
    }
}
