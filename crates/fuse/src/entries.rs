//! Requests that give the kernel a directory node or move one.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{FileAttr, INodeNo, ReplyAttr, ReplyEntry};
use shinglefs_client::{Entry, LeasedAttributes, NewInode};
use shinglefs_protocol::file::{
    Attributes, DIRECTORY_LEASE_DURATION, FileKind, RenameEntry, RenameMode,
};
use shinglefs_protocol::{Error, FileError, InodeId};

use crate::convert::{RequestResult, to_file_attr, to_ttl};
use crate::directory_nodes::Location;
use crate::dispatch::MountState;
use crate::page_cache::Caller;
use crate::replies::{GENERATION, send_attributes};

/// Half of the margin by which the client shortens each lease.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(25);

impl MountState {
    pub fn get_inode(&self, node: INodeNo) -> InodeId {
        self.directory_nodes.read().get_inode(node)
    }

    pub fn look_up_entry(self: &Arc<Self>, thread_id: u32, location: Location, reply: ReplyEntry) {
        let caller = Caller::new(thread_id);
        let operation = move |state: Arc<Self>| async move {
            let parent = state.get_inode(location.0);
            let result = state
                .look_up_and_hold(thread_id, parent, location.1.clone())
                .await;
            let is_location_cleared = match &result {
                Ok(entry) => entry.target.attributes.kind != FileKind::Directory,
                Err(error) => *error == FileError::NotFound.into(),
            };
            if is_location_cleared {
                state.directory_nodes.write().clear_location(&location);
            }
            let mut entry = result?;
            entry.target.attributes = state
                .prepare_size_report(caller, entry.target.attributes)
                .await?;
            Ok((state, location, entry))
        };
        self.dispatch(
            thread_id,
            reply,
            operation,
            |reply, (state, location, entry)| state.send_entry(reply, location, entry),
        );
    }

    pub fn create_directory(
        self: &Arc<Self>, thread_id: u32, parent: INodeNo, new_inode: NewInode, reply: ReplyEntry,
    ) {
        let (state, location) = (self.clone(), (parent, new_inode.name.clone()));
        let operation =
            |state: Arc<Self>| async move { Ok(state.client.create_directory(new_inode).await?) };
        self.dispatch(
            thread_id,
            reply,
            operation,
            move |reply, attributes: Attributes| {
                let entry = Entry {
                    target: attributes.into(),
                    lease_expiry: None,
                };
                state.send_entry(reply, location, entry);
            },
        );
    }

    pub async fn rename_entry(
        &self, rename: RenameEntry, (source_parent, target_parent): (INodeNo, INodeNo),
    ) -> Result<(), Error> {
        let source = (source_parent, rename.source_name.clone());
        let target = (target_parent, rename.target_name.clone());
        let is_exchange = rename.mode == RenameMode::Exchange;
        let moves = {
            let nodes = self.directory_nodes.read();
            let exchanged = nodes.find_inode(&target).filter(|_| is_exchange);
            [(nodes.find_inode(&source), &target), (exchanged, &source)]
        };
        self.client.rename_entry(rename).await?;
        for (directory, location) in moves {
            if let Some(directory) = directory {
                self.lease_moved_entry(directory, location).await;
            }
        }
        self.directory_nodes
            .write()
            .record_rename(source, target, is_exchange);
        Ok(())
    }

    /// The kernel moves a dentry with the rest of its TTL, which only the old name's lease covered.
    /// So the new name is leased before the reply, or else that TTL must pass.
    async fn lease_moved_entry(&self, directory: InodeId, (parent, name): &Location) {
        let result = self
            .client
            .look_up(self.get_inode(*parent), name.clone())
            .await;
        if !result.is_ok_and(|entry| {
            entry.lease_expiry.is_some() && entry.target.attributes.inode == directory
        }) {
            tokio::time::sleep(DIRECTORY_LEASE_DURATION).await;
        }
    }

    pub async fn get_cacheable_attributes(
        &self, caller: Caller, inode: InodeId,
    ) -> RequestResult<LeasedAttributes> {
        let mut record = self.client.get_attributes(inode).await?;
        record
            .lease_expiry
            .take_if(|_| self.directory_nodes.read().has_alias(inode));
        record.attributes = self.prepare_size_report(caller, record.attributes).await?;
        Ok(record)
    }

    /// fuser sends the node id as the inode number too. The attributes of an alias expire at once,
    /// so `stat` gets the true number from a `GETATTR`.
    fn send_entry(self: &Arc<Self>, reply: ReplyEntry, location: Location, entry: Entry) {
        let start_time = Instant::now();
        let attributes = entry.target.attributes;
        let mut ttls = [entry.target.lease_expiry, entry.lease_expiry].map(to_ttl);
        let mut ino = INodeNo(attributes.inode.0);
        if attributes.kind == FileKind::Directory {
            let mut nodes = self.directory_nodes.write();
            let parent = nodes.get_inode(location.0);
            ino = nodes.add_lookup(location.clone(), attributes.inode);
            if nodes.has_alias(parent) || nodes.has_alias(attributes.inode) {
                ttls = [Duration::ZERO; 2];
            }
        }
        self.kernel_files.add_lookup(&attributes);
        let file_attr = FileAttr {
            ino,
            ..to_file_attr(&attributes)
        };
        reply.entry_with_ttls(&ttls[0], &ttls[1], &file_attr, GENERATION);
        if ttls != [Duration::ZERO; 2] {
            self.expire_late_reply(start_time, ino, Some(location));
        }
    }

    pub fn send_leased_attributes(
        self: &Arc<Self>, reply: ReplyAttr, node: INodeNo, record: LeasedAttributes,
    ) {
        let start_time = Instant::now();
        send_attributes(reply, record);
        if record.lease_expiry.is_some() {
            self.expire_late_reply(start_time, node, None);
        }
    }

    /// The kernel counts a TTL from the reply's arrival. So if this process was paused after it
    /// computed the TTL at `start_time`, the kernel's copy would outlive the lease.
    fn expire_late_reply(
        self: &Arc<Self>, start_time: Instant, node: INodeNo, location: Option<Location>,
    ) {
        if start_time.elapsed() <= MAX_REPLY_DELAY {
            return;
        }
        let state = self.clone();
        // It fails if the kernel has forgotten the node, or is older than Linux 6.2.
        self.runtime.spawn(async move {
            let expiry = state.notify_kernel(move |notifier| {
                notifier.inval_inode(node, -1, 0)?;
                location.map_or(Ok(()), |(parent, name)| {
                    notifier.expire_entry(parent, OsStr::from_bytes(&name))
                })
            });
            expiry.await.ok()
        });
    }
}
