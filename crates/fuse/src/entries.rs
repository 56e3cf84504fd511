//! Looks up and creates entries, and chooses the node ids under which they are returned.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use fuser::INodeNo;
use shinglefs_client::{Client, Entry, NewInode, OpenHandle};
use shinglefs_protocol::file::{Attributes, FileKind};
use shinglefs_protocol::{Error, FileError, InodeId};
use tokio_util::task::AbortOnDropHandle;

use crate::convert::{RequestResult, to_entry_error};
use crate::directory_nodes::{Location, hash_location};
use crate::kernel_size::InodeLock;
use crate::nodes::Nodes;
use crate::recent_lookups::RecentLookups;
use crate::stale_retries::{RETRY_TIMEOUT, StaleRetries};

/// An entry whose lookup has been counted, so it must be sent.
pub type NodeEntry = (INodeNo, Entry);

pub enum NewContent {
    Directory,
    /// It has the link's target.
    Symlink(Bytes),
    /// It has the device number.
    Node(FileKind, u32),
}

pub struct Entries {
    pub client: Client,
    pub nodes: Arc<Nodes>,
    pub recent_lookups: RecentLookups,
    pub stale_retries: StaleRetries,
}

fn to_unleased_entry(attributes: Attributes) -> Entry {
    Entry {
        target: attributes.into(),
        lease_expiry: None,
    }
}

impl Entries {
    pub async fn look_up_entry(
        &self, thread_id: u32, location: Location,
    ) -> RequestResult<NodeEntry> {
        let (request_time, location_hash) = (Instant::now(), hash_location(&location));
        let is_retry = self.stale_retries.is_retry_expected(location_hash);
        let result = self.look_up_and_hold(&location, is_retry).await;
        let is_location_cleared = match &result {
            Ok((entry, _)) => entry.target.attributes.kind != FileKind::Directory,
            Err(error) => *error == FileError::NotFound.into(),
        };
        if is_location_cleared
            && self
                .nodes
                .directories
                .read()
                .find_inode(&location)
                .is_some()
        {
            self.nodes.directories.write().clear_location(&location);
        }
        let (mut entry, handle) = result.map_err(to_entry_error)?;
        self.nodes
            .prepare_report(
                &mut entry.target.attributes,
                request_time,
                InodeLock::NotHeld,
            )
            .await?;
        let attributes = entry.target.attributes;
        let is_alias_possible = match attributes.kind {
            FileKind::Directory => true,
            // An alias would be another channel for a call that is no `rename`.
            FileKind::Fifo | FileKind::Socket => false,
            _ => attributes.link_count == 1,
        };
        if is_retry {
            // An open of an alias would fail for the second time.
            self.recent_lookups.forget_inode(attributes.inode);
        }
        if is_alias_possible
            && !self
                .recent_lookups
                .try_record_lookup(thread_id, location_hash, attributes.inode)
        {
            let node = self
                .nodes
                .directories
                .write()
                .add_alias(location, attributes);
            return Ok((node, to_unleased_entry(attributes)));
        }
        let node_entry = self.add_entry(location, entry);
        if let Some(handle) = handle {
            let hold = AbortOnDropHandle::new(tokio::spawn(async move {
                tokio::time::sleep(RETRY_TIMEOUT).await;
                drop(handle);
            }));
            self.nodes
                .access_node(attributes.inode, |node| node.hold = Some(hold));
        }
        Ok(node_entry)
    }

    pub async fn create_entry(
        &self, parent: INodeNo, new_inode: NewInode, content: NewContent,
    ) -> RequestResult<NodeEntry> {
        let (client, location) = (&self.client, (parent, new_inode.name.clone()));
        let result = match content {
            NewContent::Directory => client.create_directory(new_inode).await,
            NewContent::Symlink(target) => client.create_symlink(new_inode, target).await,
            NewContent::Node(kind, number) => client.create_node(new_inode, kind, number).await,
        };
        Ok(self.add_new_entry(location, result.map_err(to_entry_error)?))
    }

    pub fn add_new_entry(&self, location: Location, attributes: Attributes) -> NodeEntry {
        self.add_entry(location, to_unleased_entry(attributes))
    }

    /// Call it for a request that a `rename` would not send, so that later lookups return no new alias.
    pub fn record_node_use(&self, node: INodeNo) {
        let inode = self.nodes.resolve_alias(node);
        if inode.0 != node.0 {
            self.recent_lookups.forget_inode(inode);
        }
    }

    /// Call it before a request on `node` fails with `ESTALE`.
    pub fn expect_retry(&self, node: INodeNo) {
        let alias_location = self
            .nodes
            .directories
            .read()
            .find_location(node)
            .map(hash_location);
        let location = alias_location.or_else(|| {
            self.nodes
                .access_node(InodeId(node.0), |node| node.location)
        });
        if let Some(location) = location {
            self.stale_retries.expect_retry(location);
        }
    }

    fn add_entry(&self, location: Location, mut entry: Entry) -> NodeEntry {
        let attributes = entry.target.attributes;
        let mut node = INodeNo(attributes.inode.0);
        if attributes.kind == FileKind::Directory {
            let mut directories = self.nodes.directories.write();
            // A recall cannot invalidate a node that the kernel is still to create.
            (entry.target.lease_expiry).take_if(|_| directories.find_location(node).is_none());
            node = directories.add_lookup(location.clone(), attributes);
            if directories.has_alias(directories.get_inode(location.0))
                || directories.has_alias(attributes.inode)
            {
                entry = to_unleased_entry(attributes);
            }
        }
        if node.0 == attributes.inode.0 {
            self.nodes.add_lookup(&location, &attributes);
        }
        (node, entry)
    }

    async fn look_up_and_hold(
        &self, (parent, name): &Location, is_held: bool,
    ) -> Result<(Entry, Option<OpenHandle>), Error> {
        loop {
            let entry = self
                .client
                .look_up(self.nodes.get_inode(*parent), name.clone())
                .await?;
            let attributes = entry.target.attributes;
            if !is_held || attributes.kind != FileKind::Regular {
                return Ok((entry, None));
            }
            match self.client.hold_file(attributes.inode).await {
                Err(Error::File(FileError::StaleInode)) => {}
                result => return Ok((entry, Some(result?))),
            }
        }
    }
}
