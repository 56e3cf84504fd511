//! Requests that look up, create or remove an entry, and `GETATTR`.

use std::ffi::OsStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{FileAttr, INodeNo, ReplyAttr, ReplyEmpty, ReplyEntry, Request};
use shinglefs_client::{Entry, LeasedAttributes, NewInode};
use shinglefs_protocol::file::{Attributes, FileKind, RemoveEntry};
use shinglefs_protocol::{FileError, InodeId};

use crate::convert::{to_bytes, to_file_attr, to_ttl};
use crate::directory_nodes::Location;
use crate::dispatch::MountState;
use crate::lease_expiry::LeasedReply;
use crate::page_cache::Caller;
use crate::replies::{GENERATION, send_attributes, send_empty, send_new_entry};

impl MountState {
    pub fn get_inode(&self, node: INodeNo) -> InodeId {
        self.directory_nodes.read().get_inode(node)
    }

    pub fn look_up_entry(self: &Arc<Self>, thread_id: u32, location: Location, reply: ReplyEntry) {
        if let Some(attributes) = self.report_lowered_size(thread_id, None) {
            // After this invalidation of the attributes alone, the kernel ignores the reply's size.
            // Applying it would wait for the fill that waits for this lookup.
            let _ = (self.notifier.wait()).inval_inode(INodeNo(attributes.inode.0), -1, 0);
            return send_new_entry(reply, attributes);
        }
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
            let attributes = result.as_ref().ok().map(|entry| entry.target.attributes);
            let is_alias = match attributes {
                Some(attributes) => {
                    state
                        .is_rename_overtaken(thread_id, &location, &attributes)
                        .await
                }
                None => false,
            };
            if !is_alias {
                let inode = attributes.map(|attributes| attributes.inode);
                (state.recent_lookups).record_lookup(thread_id, location.clone(), inode);
            }
            let mut entry = result?;
            entry.target.attributes = state
                .prepare_size_report(caller, entry.target.attributes)
                .await?;
            Ok((state, location, entry, is_alias))
        };
        self.dispatch(
            thread_id,
            reply,
            operation,
            move |reply, (state, location, entry, is_alias)| match is_alias {
                true => state.send_alias(reply, location, entry.target.attributes),
                false => state.send_entry(thread_id, reply, location, entry),
            },
        );
    }

    /// Whether another mount may have moved the inode between the two lookups of a `rename`. If
    /// they return one node, the kernel reports success without a request.
    async fn is_rename_overtaken(
        &self, thread_id: u32, location: &Location, attributes: &Attributes,
    ) -> bool {
        // The alias of a FIFO or a socket would be another channel for a call that is no `rename`.
        let is_alias_usable = !matches!(attributes.kind, FileKind::Fifo | FileKind::Socket);
        (attributes.kind == FileKind::Directory || attributes.link_count == 1)
            && self
                .recent_lookups
                .has_moved(thread_id, location, attributes.inode)
            && (self.system_calls.read_call(thread_id).await)
                .map_or(is_alias_usable, |call| call.is_rename())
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
                state.send_entry(thread_id, reply, location, entry);
            },
        );
    }

    pub fn create_node(
        self: &Arc<Self>, thread_id: u32, new_inode: NewInode, kind: FileKind, device_number: u32,
        reply: ReplyEntry,
    ) {
        let operation = move |state: Arc<Self>| async move {
            let parent = new_inode.parent;
            let attributes = state
                .client
                .create_node(new_inode, kind, device_number)
                .await?;
            state.kernel_files.add_lookup(parent, &attributes);
            Ok(attributes)
        };
        self.dispatch(thread_id, reply, operation, send_new_entry);
    }

    pub fn remove_entry(
        self: &Arc<Self>, request: &Request, parent: INodeNo, name: &OsStr, is_directory: bool,
        reply: ReplyEmpty,
    ) {
        // Another link of the removed file must not pass for its new location.
        self.recent_lookups.forget_thread(request.pid());
        let removal = RemoveEntry {
            parent: self.get_inode(parent),
            name: to_bytes(name),
            is_directory,
        };
        let operation =
            |state: Arc<Self>| async move { Ok(state.client.remove_entry(removal).await?) };
        self.dispatch(request.pid(), reply, operation, send_empty);
    }

    pub fn get_attributes(self: &Arc<Self>, thread_id: u32, node: INodeNo, reply: ReplyAttr) {
        if let Some(attributes) = self.report_lowered_size(thread_id, Some(node)) {
            return send_attributes(reply, attributes);
        }
        let inode = self.directory_nodes.read().resolve_alias(node);
        let caller = Caller::new(thread_id);
        let operation = move |state: Arc<Self>| async move {
            let mut record = state.client.get_attributes(inode).await?;
            record
                .lease_expiry
                .take_if(|_| state.directory_nodes.read().has_alias(inode));
            record.attributes = state.prepare_size_report(caller, record.attributes).await?;
            Ok((state, record))
        };
        let respond = move |reply, (state, record): (Arc<Self>, LeasedAttributes)| {
            let (start_time, ttl) = (Instant::now(), to_ttl(record.lease_expiry));
            send_attributes(reply, record);
            state.watch_leased_reply(LeasedReply {
                thread_id,
                start_time,
                ttl,
                node,
                location: None,
            });
        };
        self.dispatch(thread_id, reply, operation, respond);
    }

    /// Replies with a new node id, which the next lookup of `location` replaces.
    fn send_alias(&self, reply: ReplyEntry, location: Location, attributes: Attributes) {
        let is_directory = attributes.kind == FileKind::Directory;
        let ino =
            (self.directory_nodes.write()).add_alias(location, attributes.inode, is_directory);
        let file_attr = FileAttr {
            ino,
            ..to_file_attr(&attributes)
        };
        reply.entry(&Duration::ZERO, &file_attr, GENERATION);
    }

    /// fuser sends the node id as the inode number too. The attributes of an alias expire at once,
    /// so `stat` gets the true number from a `GETATTR`.
    fn send_entry(
        self: &Arc<Self>, thread_id: u32, reply: ReplyEntry, location: Location, entry: Entry,
    ) {
        let start_time = Instant::now();
        let attributes = entry.target.attributes;
        let mut ttls = [entry.target.lease_expiry, entry.lease_expiry].map(to_ttl);
        let (mut ino, parent) = (INodeNo(attributes.inode.0), self.get_inode(location.0));
        if attributes.kind == FileKind::Directory {
            let mut nodes = self.directory_nodes.write();
            ino = nodes.add_lookup(location.clone(), attributes.inode);
            if nodes.has_alias(parent) || nodes.has_alias(attributes.inode) {
                ttls = [Duration::ZERO; 2];
            }
        }
        self.kernel_files.add_lookup(parent, &attributes);
        let file_attr = FileAttr {
            ino,
            ..to_file_attr(&attributes)
        };
        reply.entry_with_ttls(&ttls[0], &ttls[1], &file_attr, GENERATION);
        // The earlier lease ends both copies.
        let ttl = ttls
            .into_iter()
            .filter(|ttl| !ttl.is_zero())
            .min()
            .unwrap_or_default();
        self.watch_leased_reply(LeasedReply {
            thread_id,
            start_time,
            ttl,
            node: ino,
            location: Some(location),
        });
    }
}
