//! `GETATTR` and `SETATTR`.

use std::sync::Arc;
use std::time::Instant;

use fuser::{INodeNo, SetAttr, TimeOrNow};
use shinglefs_client::{Client, LeasedAttributes};
use shinglefs_protocol::file::{Attributes, SetAttributes};
use shinglefs_protocol::{Error, FileError, InodeId};

use crate::convert::RequestResult;
use crate::kernel_size::InodeLock;
use crate::nodes::Nodes;
use crate::page_cache::WHOLE_FILE;
use crate::privileges::UnprivilegedCaller;

/// A `SETATTR` request.
pub struct AttributeChange {
    pub node: INodeNo,
    pub values: SetAttr,
    pub is_privilege_cleared: bool,
    /// `None` for root.
    pub uid: Option<u32>,
    pub caller: Option<UnprivilegedCaller>,
}

pub struct InodeAttributes {
    pub client: Client,
    pub nodes: Arc<Nodes>,
}

impl InodeAttributes {
    pub async fn get_attributes(
        &self, node: INodeNo, inode_lock: InodeLock,
    ) -> RequestResult<LeasedAttributes> {
        let (request_time, inode) = (Instant::now(), self.nodes.resolve_alias(node));
        let mut record = match self.client.get_attributes(inode).await {
            Ok(record) => record,
            Err(error) => self.find_removed_directory(inode, error)?.into(),
        };
        record
            .lease_expiry
            .take_if(|_| self.nodes.directories.read().has_alias(inode));
        self.nodes
            .prepare_report(&mut record.attributes, request_time, inode_lock)
            .await?;
        Ok(record)
    }

    pub async fn set_attributes(&self, change: AttributeChange) -> RequestResult<Attributes> {
        let (request_time, now, values) = (Instant::now(), self.client.get_time(), change.values);
        let inode = match values.size {
            Some(_) => self.nodes.get_inode(change.node),
            None => self.nodes.resolve_alias(change.node),
        };
        let to_timestamp = |time| match time {
            TimeOrNow::SpecificTime(time) => time.into(),
            TimeOrNow::Now => now,
        };
        // For a call on a descriptor, the kernel has checked the owner that it last saw. If that is
        // another user, the caller has a capability.
        let is_for_owner = values.mode.is_some() || values.uid.or(values.gid).is_some();
        let known_uid = self.nodes.access_node(inode, |node| node.uid).flatten();
        let changes = SetAttributes {
            inode,
            mode: values.mode.map(|mode| mode.bits()),
            is_privilege_cleared: change.is_privilege_cleared,
            uid: values.uid,
            gid: values.gid,
            size_bytes: values.size,
            access_time: values.atime.map(to_timestamp),
            modification_time: values.mtime.map(to_timestamp),
            expected_permissions: None,
            required_owner: change
                .uid
                .filter(|uid| is_for_owner && known_uid.is_none_or(|owner| owner == *uid)),
        };
        // A later write-back of mapped pages would replace the modification time. The kernel
        // suspends write-back during a change of size, so waiting for it then would deadlock.
        if values.mtime.is_some()
            && values.size.is_none()
            && let Some(cache) = self.nodes.find_cache(inode)
        {
            cache.collect_stores(WHOLE_FILE).await?;
        }
        let mut attributes = match self.commit_changes(changes.clone(), change.caller).await {
            Ok(attributes) => attributes,
            Err(error) => {
                let old = self.find_removed_directory(inode, error)?;
                Attributes {
                    mode: changes.mode.unwrap_or(old.mode),
                    uid: changes.uid.unwrap_or(old.uid),
                    gid: changes.gid.unwrap_or(old.gid),
                    access_time: changes.access_time.unwrap_or(old.access_time),
                    modification_time: changes.modification_time.unwrap_or(old.modification_time),
                    change_time: now,
                    ..old
                }
            }
        };
        self.nodes
            .prepare_unconditional_report(&mut attributes, request_time)
            .await?;
        // The kernel applies this reply unconditionally.
        self.nodes.access_node(InodeId(change.node.0), |node| {
            node.uid = Some(attributes.uid)
        });
        Ok(attributes)
    }

    /// Commits a `SETATTR` or an `O_TRUNC`.
    pub async fn commit_changes(
        &self, mut changes: SetAttributes, caller: Option<UnprivilegedCaller>,
    ) -> Result<Attributes, Error> {
        let (inode, size_bytes) = (changes.inode, changes.size_bytes);
        if let Some(caller) = caller {
            let mode = self.nodes.access_node(inode, |node| node.mode);
            caller
                .add_changes(&self.client, mode.unwrap_or(0), &mut changes)
                .await?;
        }
        let attributes = self.client.set_attributes(changes).await?;
        if let Some(cache) = size_bytes.and_then(|_| self.nodes.find_cache(inode)) {
            cache.record_truncation(&attributes).await;
        }
        Ok(attributes)
    }

    /// A shard deletes a directory at once, but descriptors and working directories still refer to it.
    /// Returns `error` unless it means that.
    fn find_removed_directory(&self, inode: InodeId, error: Error) -> Result<Attributes, Error> {
        match (self.nodes.directories.read().find_attributes(inode), error) {
            (Some(attributes), Error::File(FileError::StaleInode)) => Ok(Attributes {
                link_count: 0,
                ..attributes
            }),
            (_, error) => Err(error),
        }
    }
}
