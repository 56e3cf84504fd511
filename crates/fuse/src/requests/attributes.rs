//! `GETATTR` and `SETATTR`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{INodeNo, SetAttr, TimeOrNow};
use shinglefs_client::Client;
use shinglefs_protocol::file::{Attributes, SetAttributes};
use shinglefs_protocol::{Error, FileError};

use crate::cache::pages::WHOLE_FILE;
use crate::cache::size::InodeLock;
use crate::context::RequestContext;
use crate::context::callers::Caller;
use crate::convert::RequestResult;
use crate::inodes::table::InodeTable;
use crate::requests::permissions::fetch_access_rules;
use crate::requests::privileges::{SETGID, UnprivilegedCaller};

/// How long `umount` waits for the current attributes of the mount point.
const UMOUNT_TIMEOUT: Duration = Duration::from_secs(1);

/// A `SETATTR` request.
pub struct AttributeChange {
    pub node: INodeNo,
    pub values: SetAttr,
    pub is_privilege_cleared: bool,
    pub has_handle: bool,
    pub requester: RequestContext,
    pub caller: Option<UnprivilegedCaller>,
}

pub struct InodeAttributes {
    pub client: Client,
    pub nodes: Arc<InodeTable>,
}

impl InodeAttributes {
    pub async fn get_attributes(
        &self, node: INodeNo, inode_lock: InodeLock,
    ) -> RequestResult<Attributes> {
        let request_time = Instant::now();
        let attributes = self.report_attributes(node, inode_lock).await?;
        // A report that overlaps a truncation raises no size, and the truncating thread may not have run yet.
        let cache = self.nodes.find_cache(attributes.inode);
        match cache.is_some_and(|cache| cache.state.lock().is_truncated_since(request_time)) {
            true => self.report_attributes(node, inode_lock).await,
            false => Ok(attributes),
        }
    }

    /// Returns the root's last attributes after [`UMOUNT_TIMEOUT`] if `thread` is `umount`, whose `stat` needs
    /// only the file type. For any other `node` or `thread`, it stays pending.
    pub async fn wait_for_umount_timeout(
        &self, node: INodeNo, thread: Option<Caller>,
    ) -> Attributes {
        if node == INodeNo::ROOT {
            tokio::time::sleep(UMOUNT_TIMEOUT).await;
            if thread.is_some_and(Caller::is_umount)
                && let Some(attributes) = self.nodes.find_attributes(node)
            {
                return attributes;
            }
        }
        std::future::pending().await
    }

    async fn report_attributes(
        &self, node: INodeNo, inode_lock: InodeLock,
    ) -> RequestResult<Attributes> {
        let request_time = Instant::now();
        let mut attributes = self.fetch_attributes(node).await?;
        self.nodes
            .prepare_report(&mut attributes, request_time, inode_lock)
            .await?;
        Ok(attributes)
    }

    /// Answers a `SETATTR` of the mount itself, which changes nothing.
    pub async fn get_forced_attributes(&self, node: INodeNo) -> RequestResult<Attributes> {
        let request_time = Instant::now();
        let mut attributes = self.fetch_attributes(node).await?;
        self.nodes
            .prepare_unconditional_report(&mut attributes, request_time, Some(node))
            .await?;
        if let Some(latest) =
            (self.nodes).access_permissions(node, |state| state.begin_forced_reply())
        {
            (attributes.mode, attributes.uid, attributes.gid) =
                (latest.mode, latest.uid, latest.gid);
        }
        Ok(attributes)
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
        let changes = SetAttributes {
            inode,
            mode: values.mode.map(|mode| mode.bits()),
            is_privilege_cleared: change.is_privilege_cleared,
            uid: values.uid,
            gid: values.gid,
            size_bytes: values.size,
            access_time: values.atime.map(to_timestamp),
            modification_time: values.mtime.map(to_timestamp),
            is_time_current: matches!(values.mtime, Some(TimeOrNow::Now)),
            ..SetAttributes::default()
        };
        let cache = self.nodes.find_cache(inode);
        // A later write-back of mapped pages would replace the modification time. The kernel
        // suspends write-back during a change of size, so waiting for it then would deadlock.
        if values.mtime.is_some()
            && values.size.is_none()
            && let Some(cache) = &cache
        {
            cache.collect_stores(WHOLE_FILE).await?;
        }
        let mut attributes = self.commit_if_permitted(&change, changes).await?;
        self.nodes
            .prepare_unconditional_report(&mut attributes, request_time, Some(change.node))
            .await?;
        Ok(attributes)
    }

    /// For a call on a descriptor, the kernel has checked the permissions that it last saw. If the inode
    /// has others, the mount checks those.
    async fn commit_if_permitted(
        &self, change: &AttributeChange, requested: SetAttributes,
    ) -> RequestResult<Attributes> {
        let AttributeChange {
            node,
            values,
            has_handle,
            ..
        } = *change;
        let checked = self
            .nodes
            .access_permissions(node, |state| state.get_applied())
            .flatten();
        // Only these changes are unsafe if a concurrent one precedes them.
        let is_conditional = values.mode.is_some() || values.uid.or(values.gid).is_some();
        let mut assumed = checked.filter(|_| is_conditional || values.size.is_some());
        loop {
            let mut changes = requested.clone();
            let (current, acl) = match assumed.take() {
                Some(permissions) => (permissions, None),
                None => {
                    fetch_access_rules(&self.client, self.fetch_attributes(node).await?).await?
                }
            };
            let is_checked = checked == Some(current);
            if !is_checked {
                let mut credentials = change.requester.read_credentials();
                if let Some(checked) = checked {
                    credentials.infer_from_approval(checked, &values);
                }
                credentials.check_change(current, acl.as_ref(), &values, has_handle)?;
                if !credentials.may_set_setgid(current) {
                    changes.mode = changes.mode.map(|mode| mode & !SETGID);
                }
            }
            changes.expected_permissions = is_conditional.then_some(current);
            let attributes = match self.commit_changes(changes.clone(), change.caller).await {
                Ok(attributes) => attributes,
                Err(Error::File(FileError::PreconditionFailed)) => continue,
                Err(error) => {
                    let old = self.find_removed_inode(node, error)?;
                    Attributes {
                        mode: changes.mode.unwrap_or(old.mode),
                        uid: changes.uid.unwrap_or(old.uid),
                        gid: changes.gid.unwrap_or(old.gid),
                        access_time: changes.access_time.unwrap_or(old.access_time),
                        modification_time: changes
                            .modification_time
                            .unwrap_or(old.modification_time),
                        change_time: self.client.get_time(),
                        ..old
                    }
                }
            };
            if is_conditional && is_checked {
                // The kernel applies this reply before the call returns.
                self.nodes.access_permissions(node, |state| {
                    state.record_report(attributes.permissions(), Some(Instant::now()));
                    state.record_applied(attributes.permissions());
                });
            }
            return Ok(attributes);
        }
    }

    /// Commits a `SETATTR` or an `O_TRUNC`.
    pub async fn commit_changes(
        &self, changes: SetAttributes, caller: Option<UnprivilegedCaller>,
    ) -> Result<Attributes, Error> {
        let (inode, size_bytes) = (changes.inode, changes.size_bytes);
        let mode = self
            .nodes
            .access_node(inode, |node| node.permissions.latest.mode);
        let cache = size_bytes.and_then(|_| self.nodes.find_cache(inode));
        if let Some(cache) = &cache {
            cache.state.lock().has_been_extended |= size_bytes > Some(0);
        }
        let guard = (cache.as_ref().zip(size_bytes))
            .map(|(cache, size_bytes)| cache.begin_change(size_bytes..u64::MAX));
        let result = match caller {
            Some(caller) => {
                caller
                    .set_attributes(&self.client, mode.unwrap_or(0), changes)
                    .await
            }
            None => self.client.set_attributes(changes).await,
        };
        if let Some(guard) = guard {
            guard.finish_change(&result);
        }
        let attributes = result?;
        if let Some(cache) = &cache {
            cache.record_truncation(&attributes).await;
        }
        Ok(attributes)
    }

    async fn fetch_attributes(&self, node: INodeNo) -> Result<Attributes, Error> {
        let result = self
            .client
            .get_attributes(self.nodes.resolve_alias(node))
            .await;
        result.or_else(|error| self.find_removed_inode(node, error))
    }

    /// A shard keeps only regular files for their descriptors. Returns `error` unless it means that
    /// another kind of inode has been deleted.
    fn find_removed_inode(&self, node: INodeNo, error: Error) -> Result<Attributes, Error> {
        match (self.nodes.find_attributes(node), error) {
            (Some(attributes), Error::File(FileError::StaleInode)) => Ok(Attributes {
                link_count: 0,
                ..attributes
            }),
            (_, error) => Err(error),
        }
    }
}
