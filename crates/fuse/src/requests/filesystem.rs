//! Translates each FUSE request into a call of the service that answers it.

use std::ffi::OsStr;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FileType, Filesystem, FopenFlags,
    INodeNo, KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCopyFileRange, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock,
    ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId,
    SecurityContext, SetAttr, Whence, WriteFlags, XattrFlags,
};
use rustix::fs::OFlags;
use rustix::thread::CapabilitySet;
use shinglefs_client::{ChangeKind, SeekTarget};
use shinglefs_protocol::activity::Operation;
use shinglefs_protocol::activity::wait_history::WAIT_HISTORY_XATTR;
use shinglefs_protocol::file::{Attributes, CLUSTER_XATTR, FileLock, LINK_XATTR, RenameMode};
use shinglefs_protocol::{InodeId, codec};
use shinglefs_rpc::{call_for_requester, run_for_requester};
use tokio_util::sync::CancellationToken;

use crate::cache::size::InodeLock;
use crate::context::RequestContext;
use crate::context::callers::Caller;
use crate::context::descriptors::send_handle;
use crate::convert::{
    READ_BLOCK_BYTES, RequestResult, has_flag, to_bytes, to_file_kind, to_new_inode,
};
use crate::inodes::aliases::convert_for_removed_node;
use crate::kernel::barrier::MARKER_NAME;
use crate::kernel::loopback::{NodeCall, WRITE_BACK_NODE};
use crate::mount::capabilities::{KernelFeatures, request_capabilities};
use crate::mount::commit::{COMMIT_XATTR, commit_all_files, prepare_unmount};
use crate::mount::services::Services;
use crate::requests::accounting::Call;
use crate::requests::attributes::AttributeChange;
use crate::requests::dispatch::RequestKind::{Commit, Mutation, Repeatable, Write};
use crate::requests::dispatch::poll_or_spawn;
use crate::requests::early_creates::{CreationReply, EarlyCreate};
use crate::requests::entries::NewContent;
use crate::requests::files::{OpenRequest, get_required_access};
use crate::requests::flushes::FlushReply;
use crate::requests::locks::{create_flock, create_range_lock, send_conflict, set_lock};
use crate::requests::open_file::OpenFile;
use crate::requests::privileges::{SETGID, SETUID, UnprivilegedCaller};
use crate::requests::replies::{
    MIN_DIRECTORY_ENTRY_BYTES, send_attributes, send_buffers, send_cached_attributes,
    send_cached_entry, send_created_file, send_empty, send_entry, send_listing, send_statistics,
    send_xattr,
};
use crate::requests::write::WriteRequest;
use crate::requests::write::ambiguous::AmbiguousWrite;
use crate::requests::xattrs::{Xattrs, is_xattr_readable};
use crate::takeover::gate::{RequestClass, get_original_id};
use crate::takeover::{CONTROL_XATTR, find_opened_handle};

/// `FUSE_INIT` sets `features`. The caller then sets `services`, before the session runs.
#[derive(Clone, Default)]
pub struct FuseFilesystem {
    pub features: Arc<OnceLock<KernelFeatures>>,
    pub services: Arc<OnceLock<Arc<Services>>>,
}

/// Runs `$operation`, an expression that may await and use `?`, for a request on `$node`. Then calls
/// `$respond` with `$reply` and the value, or sends the error. `$count_bytes` returns the bytes that
/// the value stands for.
macro_rules! dispatch {
    ($context:tt, $call:expr, |$services:ident| $operation:expr, $respond:expr) => {
        dispatch!($context, $call, |$services| $operation, $respond, |_| 0)
    };
    (($self:ident, $request:ident, $kind:expr, $node:expr, $reply:ident), $($rest:tt)*) => {{
        let gate = &$self.get_services().dispatcher.gate;
        let admission = gate.create_admission($request, $kind.get_class());
        dispatch!(($self, $request, $kind, $node, $reply, admission), $($rest)*)
    }};
    (($self:ident, $request:ident, $kind:expr, $node:expr, $reply:ident, $admission:ident), $call:expr, |$services:ident| $operation:expr, $respond:expr, $count_bytes:expr) => {{
        let $services = $self.get_services().clone();
        let (reply_services, thread_id, call) = ($services.clone(), $request.pid(), $call);
        let (requester, fence_services) =
            (RequestContext::from_request($request), $services.clone());
        $self.get_services().dispatcher.run_request(
            requester.caller,
            $kind,
            $admission,
            async move {
                let operation = async move {
                    let value = $operation;
                    RequestResult::Ok(value)
                };
                let user = fence_services.client.create_requester(requester.uid);
                let requester = matches!($kind, Mutation).then_some(requester);
                let fence = fence_services.create_fence(requester);
                run_for_requester(Some(user), fence.run_change(pin!(operation))).await
            },
            move |result| match result {
                Ok(value) => {
                    let transferred_bytes = $count_bytes(&value);
                    $respond($reply, value);
                    call.record_reply(&reply_services.client, transferred_bytes);
                }
                Err(error) => {
                    call.record_reply(&reply_services.client, 0);
                    if error.0 == Errno::ESTALE {
                        reply_services.entries.expect_retry($node);
                        reply_services.early_creates.expect_retry(thread_id);
                    }
                    $reply.error(error.0)
                }
            },
        );
        let services = $self.get_services();
        (services.busy_poller).wait_for_next_request(services.kernel.device.as_fd(), $request.pid())
    }};
}

/// Returns the file of `$handle`, or answers `$reply` and returns from the function.
macro_rules! find_file {
    ($self:ident, $handle:ident, $reply:ident) => {
        match $self.get_services().files.find_file($handle) {
            Some(open) => open,
            None => return $reply.error(Errno::EBADF),
        }
    };
}

/// For a request that has no flag for the caller's capability.
fn find_unprivileged_caller(request: &Request, open: &OpenFile) -> Option<UnprivilegedCaller> {
    let is_unprivileged = open.cache.state.lock().is_privilege_removal_announced
        || !RequestContext::from_request(request).has_global_capability(CapabilitySet::FSETID);
    UnprivilegedCaller::from_request(request, is_unprivileged)
}

impl FuseFilesystem {
    fn get_services(&self) -> &Arc<Services> {
        self.services
            .get()
            .expect("the services are set before the session runs")
    }

    fn is_loopback_request(&self, request: &Request) -> bool {
        (self.get_services().kernel.loopback.find_call(request)).is_some()
    }

    /// Releases the handle that a predecessor has opened for `request` without a reply. Returns the id to record.
    fn begin_open(&self, request: &Request) -> RequestId {
        let (services, id) = (self.get_services(), get_original_id(request));
        if id != request.request_id()
            && let Some(handle) = find_opened_handle(services, id)
        {
            services.release_file(handle, || ());
        }
        id
    }

    fn create_entry(
        &self, request: &Request, (parent, name): (INodeNo, &OsStr), mode: (Mode, Mode),
        owner: Owner, content: NewContent, reply: ReplyEntry,
    ) {
        let new_inode = to_new_inode(
            self.get_services().nodes.get_inode(parent),
            name,
            mode,
            owner,
        );
        dispatch!(
            (self, request, Mutation, parent, reply),
            Call::start(request, Operation::Create),
            |services| services
                .entries
                .create_entry(parent, new_inode, content)
                .await?,
            send_entry
        );
    }

    fn remove_entry(
        &self, request: &Request, parent: INodeNo, name: &OsStr, is_directory: bool,
        reply: ReplyEmpty,
    ) {
        let (requester, location) = (
            RequestContext::from_request(request),
            (parent, to_bytes(name)),
        );
        dispatch!(
            (self, request, Mutation, parent, reply),
            Call::start(request, Operation::Remove),
            |services| services
                .entries
                .remove_entry(requester, location, is_directory)
                .await?,
            send_empty
        );
    }

    fn change_xattr(
        &self, request: &Request, node: INodeNo, name: &OsStr, value: Option<&[u8]>,
        (flags, is_setgid_cleared): (XattrFlags, bool), reply: ReplyEmpty,
    ) {
        let requester = RequestContext::from_request(request);
        let (name, value) = (to_bytes(name), value.map(Bytes::copy_from_slice));
        dispatch!(
            (self, request, Mutation, node, reply),
            Call::start(request, Operation::Other),
            |services| Xattrs::new(&services.permissions, requester, node)
                .set_value(name, value, flags, is_setgid_cleared)
                .await?,
            send_empty
        );
    }

    fn change_lock(
        &self, request: &Request, node: INodeNo, handle: FileHandle, lock: FileLock,
        is_blocking: bool, reply: ReplyEmpty,
    ) {
        let (open, id) = (find_file!(self, handle, reply), request.request_id());
        let holder = RequestContext::from_request(request);
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Lock),
            |services| {
                let holders = &services.lock_holders;
                let inherited_handles = holders.list_inherited_handles(&open, holder, &lock).await;
                set_lock(
                    &services.files,
                    &open,
                    lock,
                    is_blocking.then(|| services.dispatcher.wait_for_interrupt(id)),
                )
                .await?;
                holders.add_lock(&open, holder, &lock, inherited_handles);
            },
            send_empty
        );
    }
}

impl Filesystem for FuseFilesystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let features = request_capabilities(config)?;
        self.features.get_or_init(|| features);
        Ok(())
    }

    fn interrupt(&self, _: &Request, request_id: RequestId) -> Result<(), Errno> {
        self.get_services().dispatcher.record_interrupt(request_id);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let Services { kernel, nodes, .. } = &**self.get_services();
        let (thread_id, location) = (request.pid(), (parent, to_bytes(name)));
        if let Some(call) = kernel.loopback.find_call(request) {
            return match call.node_call {
                Some(NodeCall::Directory(walk)) => walk.answer_lookup(nodes, location, reply),
                Some(NodeCall::File(node)) if parent != INodeNo::ROOT => dispatch!(
                    (self, request, Repeatable, parent, reply),
                    Call::start(request, Operation::Lookup),
                    |services| {
                        let attributes = services
                            .attributes
                            .get_attributes(node, InodeLock::MayBeHeld)
                            .await?;
                        services.entries.link_counts.hide_low_count(&attributes);
                        let is_held = services.nodes.count_lookup(node);
                        is_held.then_some((node, attributes)).ok_or(Errno::ENOENT)?
                    },
                    send_entry
                ),
                _ => call.answer_lookup(|node| _ = nodes.count_lookup(node), parent, reply),
            };
        }
        dispatch!(
            (self, request, Repeatable, parent, reply),
            Call::start(request, Operation::Lookup),
            |services| {
                let hash_location = || services.nodes.hash_location(&location);
                (services.early_creates.wait_for_location(hash_location)).await;
                let (entry, ttl) = services.entries.look_up_entry(thread_id, location).await?;
                services.files.record_lookup(&entry.1);
                (entry, ttl)
            },
            send_cached_entry
        );
    }

    fn forget(&self, _: &Request, node: INodeNo, lookup_count: u64) {
        self.get_services().nodes.forget_lookups(node, lookup_count);
    }

    fn getattr(
        &self, request: &Request, node: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr,
    ) {
        let open = handle.and_then(|handle| self.get_services().files.find_file(handle));
        let Services { kernel, nodes, .. } = &**self.get_services();
        let call = kernel.loopback.find_call(request);
        if let Some(call) = &call {
            match &call.node_call {
                Some(NodeCall::Directory(walk)) => return walk.answer_getattr(nodes, node, reply),
                Some(NodeCall::File(file)) if *file == node => {}
                _ if node == INodeNo::ROOT => {}
                _ => return call.answer_getattr(node, reply),
            }
        }
        (self.get_services().entries.ttls).record_request(request.pid());
        let is_removed = nodes.directories.read().is_removed(node);
        // A request with a handle precedes no permission check.
        let thread_id = (call.is_none() && handle.is_none()).then(|| request.pid());
        let inode_lock = match handle {
            Some(_) => {
                Caller::from_request(request).map_or(InodeLock::MayBeHeld, InodeLock::HeldIfSeeking)
            }
            None => InodeLock::RarelyHeld(thread_id.and_then(Caller::from_thread_id)),
        };
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Stat),
            |services| {
                if let Some(thread_id) = thread_id {
                    services
                        .early_creates
                        .wait_for_node(node, thread_id)
                        .await?;
                }
                let thread = thread_id.and_then(Caller::from_thread_id);
                let mut attributes = tokio::select! {
                    biased;
                    result = services.attributes.get_attributes(node, inode_lock) => result?,
                    expired = services.attributes.wait_for_umount_timeout(node, thread) => {
                        // The kernel then passes the reply to its caller, and does not cache it.
                        services.kernel.invalidate_attributes(node)?;
                        return Ok((expired, Duration::ZERO));
                    }
                };
                if let Some(open) = open {
                    open.file.confirm_locks().await?;
                    open.check_size(attributes.size_bytes)?;
                    if let InodeLock::HeldIfSeeking(reader) = inode_lock
                        && open.mode.is_cached
                    {
                        open.cache.state.lock().record_end_reader(reader);
                    }
                } else if thread_id.is_some() {
                    services.files.check_fstat(thread, &mut attributes).await?;
                }
                if let Some(thread_id) = thread_id {
                    services
                        .entries
                        .prepare_node_use(thread_id, node, &attributes)
                        .await;
                }
                match handle {
                    Some(_) => services
                        .entries
                        .link_counts
                        .raise_low_count(&mut attributes),
                    None => services.entries.link_counts.hide_low_count(&attributes),
                }
                let ttls = &services.entries.ttls;
                match thread_id {
                    _ if is_removed => (convert_for_removed_node(attributes), Duration::ZERO),
                    Some(_) => (attributes, ttls.grant_attributes(node, &attributes)),
                    None => (attributes, Duration::ZERO),
                }
            },
            send_cached_attributes
        );
    }

    fn setattr(
        &self, request: &Request, node: INodeNo, values: SetAttr, handle: Option<FileHandle>,
        is_privilege_cleared: bool, reply: ReplyAttr,
    ) {
        if self.is_loopback_request(request) {
            return dispatch!(
                (self, request, Repeatable, node, reply),
                Call::start(request, Operation::Stat),
                |services| services.attributes.get_forced_attributes(node).await?,
                send_attributes
            );
        }
        let (thread, size_bytes) = (Caller::from_request(request), values.size);
        let cache = self.get_services().nodes.find_cache(InodeId(node.0));
        if let Some(cache) = cache.as_ref().filter(|_| size_bytes.is_some()) {
            *cache.size_changes.truncating_thread.lock() = thread;
        }
        if let Some(cache) = &cache {
            let has_ids = values.uid.or(values.gid).is_some();
            let has_times = values.atime.or(values.mtime).is_some();
            let has_privileges = (self.get_services().nodes)
                .access_permissions(node, |state| state.latest.mode & (SETUID | SETGID) != 0);
            cache.state.lock().is_privilege_removal_announced = thread.is_none()
                && has_privileges == Some(true)
                && !has_ids
                && !has_times
                && values.mode.is_none()
                && size_bytes.is_none();
        }
        let is_announced = cache.is_some_and(|cache| cache.state.lock().take_truncation());
        let truncated_file = values
            .size
            .and(handle)
            .and_then(|handle| self.get_services().files.find_file(handle));
        let requester = RequestContext::from_request(request);
        // A change of owner has the flag whatever its caller's capabilities are.
        let is_unprivileged = is_privilege_cleared
            && (values.size.is_some() || !requester.has_global_capability(CapabilitySet::FSETID));
        let caller = UnprivilegedCaller::from_request(request, is_unprivileged);
        let change = AttributeChange {
            node,
            values,
            is_privilege_cleared,
            has_handle: handle.is_some(),
            requester,
            caller,
        };
        dispatch!(
            (self, request, Mutation, node, reply),
            Call::start(request, Operation::Other),
            |services| {
                if let Some((open, size_bytes)) = truncated_file.zip(size_bytes)
                    && let Some(attributes) = open
                        .check_truncation(&services.client, thread, size_bytes, is_announced)
                        .await?
                {
                    attributes
                } else {
                    services.attributes.set_attributes(change).await?
                }
            },
            send_attributes
        );
    }

    fn readlink(&self, request: &Request, node: INodeNo, reply: ReplyData) {
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Other),
            |services| vec![
                services
                    .client
                    .read_symlink(services.nodes.resolve_alias(node))
                    .await?
            ],
            send_buffers
        );
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, file_type: FileType, mode: Mode,
        umask: Mode, device_number: u32, owner: Owner, _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let content = NewContent::Node(to_file_kind(file_type), device_number);
        self.create_entry(
            request,
            (parent, name),
            (mode, umask),
            owner,
            content,
            reply,
        );
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode,
        owner: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        self.create_entry(
            request,
            (parent, name),
            (mode, umask),
            owner,
            NewContent::Directory,
            reply,
        );
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, owner: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let content = NewContent::Symlink(to_bytes(target.as_os_str()));
        self.create_entry(
            request,
            (parent, name),
            (Mode::from_bits_truncate(0o777), Mode::empty()),
            owner,
            content,
            reply,
        );
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_entry(request, parent, name, false, reply);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_entry(request, parent, name, true, reply);
    }

    fn rename(
        &self, request: &Request, source_parent: INodeNo, source_name: &OsStr,
        target_parent: INodeNo, target_name: &OsStr, flags: RenameFlags, _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let mode = match flags {
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            _ if flags.is_empty() => RenameMode::Replace,
            _ => return reply.error(Errno::EINVAL),
        };
        let source = (source_parent, to_bytes(source_name));
        let target = (target_parent, to_bytes(target_name));
        let requester = RequestContext::from_request(request);
        dispatch!(
            (self, request, Mutation, source_parent, reply),
            Call::start(request, Operation::Rename),
            |services| services
                .publisher
                .rename_entry(requester, [source, target], mode)
                .await?,
            send_empty
        );
    }

    fn link(
        &self, request: &Request, node: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry,
    ) {
        let location = (parent, to_bytes(name));
        dispatch!(
            (self, request, Mutation, node, reply),
            Call::start(request, Operation::Create),
            |services| services.publisher.create_link(node, location).await?,
            send_entry
        );
    }

    fn open(&self, request: &Request, node: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if let Some(call) = self.get_services().kernel.loopback.find_call(request) {
            return call.answer_open(reply);
        }
        let (requester, id) = (
            RequestContext::from_request(request),
            self.begin_open(request),
        );
        let respond = |reply: ReplyOpen, (handle, flags)| reply.opened(handle, flags);
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Open),
            |services| {
                services
                    .permissions
                    .check_access(requester, node, get_required_access(flags))
                    .await?;
                services.entries.prepare_open(node).await;
                let handle = services.files.open_file(InodeId(node.0), flags).await?;
                services.record_opener(handle.0, requester, id);
                handle
            },
            respond
        );
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode,
        flags: OpenFlags, is_unprivileged: bool, owner: Owner, _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let new_inode = to_new_inode(
            self.get_services().nodes.get_inode(parent),
            name,
            (mode, umask),
            owner,
        );
        let open = OpenRequest::new(request, owner, flags, is_unprivileged);
        let (sender, id) = (
            RequestContext::from_request(request),
            self.begin_open(request),
        );
        let services = self.get_services();
        let admission = (services.dispatcher.gate).create_admission(request, RequestClass::Change);
        let _context = services.dispatcher.runtime.enter();
        if admission.is_admitted()
            && !admission.is_in_doubt
            && !services.early_creates.may_be_retrying(request.pid())
            && let Some(file) = services.files.announce_file(parent, &new_inode, flags)
        {
            let node = INodeNo(file.ids.inode.0);
            let creation = services.early_creates.begin_creation(EarlyCreate {
                node: node.0,
                handle: file.ids.file_id,
                thread_id: request.pid(),
                location: (services.nodes).hash_location(&(parent, new_inode.name.clone())),
            });
            send_created_file(reply, file.get_reply());
            return dispatch!(
                (self, request, Mutation, node, creation, admission),
                Call::start(request, Operation::Create),
                |services| {
                    let handle = services
                        .files
                        .create_announced_file(new_inode, file)
                        .await?;
                    services.record_opener(handle, sender, id);
                },
                |creation: CreationReply, ()| creation.ok()
            );
        }
        dispatch!(
            (self, request, Mutation, parent, reply, admission),
            Call::start(request, Operation::Create),
            |services| {
                let (attributes, handle) =
                    services.files.create_file(parent, new_inode, open).await?;
                services.record_opener(handle.0, sender, id);
                (attributes, handle)
            },
            send_created_file
        );
    }

    fn tmpfile(
        &self, request: &Request, parent: INodeNo, mode: Mode, umask: Mode, flags: OpenFlags,
        _: bool, owner: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let new_inode = to_new_inode(
            self.get_services().nodes.get_inode(parent),
            OsStr::new(""),
            (mode, umask),
            owner,
        );
        let open = OpenRequest::new(request, owner, flags, false);
        let (sender, id) = (
            RequestContext::from_request(request),
            self.begin_open(request),
        );
        // The kernel decrements the link count of this reply.
        let respond = |reply, (attributes, handle)| {
            send_created_file(
                reply,
                (
                    Attributes {
                        link_count: 1,
                        ..attributes
                    },
                    handle,
                ),
            );
        };
        dispatch!(
            (self, request, Mutation, parent, reply),
            Call::start(request, Operation::Create),
            |services| {
                let (attributes, handle) =
                    services.files.create_file(parent, new_inode, open).await?;
                services.record_opener(handle.0, sender, id);
                if !has_flag(flags, OFlags::EXCL) {
                    (services.publisher).record_unnamed_file(attributes.inode, parent);
                }
                (attributes, handle)
            },
            respond
        );
    }

    /// A mapping, and `splice` on some kernels, fill the page cache through any handle. Only the reads
    /// and writes that bypass it have a lock owner.
    fn read(
        &self, request: &Request, node: INodeNo, handle: FileHandle, offset: u64,
        length_bytes: u32, _: OpenFlags, owner: Option<LockOwner>, reply: ReplyData,
    ) {
        if length_bytes > READ_BLOCK_BYTES {
            self.get_services().busy_poller.end_series();
        }
        let (thread, thread_id) = (Caller::from_request(request), request.pid());
        let (open, range) = (
            find_file!(self, handle, reply),
            offset..offset + u64::from(length_bytes),
        );
        if owner.is_none() {
            (self.get_services().lock_holders)
                .add_mapper(&open, RequestContext::from_request(request));
        }
        let class = match owner.is_none() && open.cache.state.lock().is_mappable() {
            true => RequestClass::Fill,
            false => RequestClass::Other,
        };
        let mut admission = (self.get_services().dispatcher.gate).create_admission(request, class);
        admission.locked_range = Some((open.cache.inode, range.clone()));
        dispatch!(
            (self, request, Repeatable, node, reply, admission),
            Call::start(request, Operation::Read),
            |services| {
                let read = pin!(async {
                    match owner {
                        Some(_) => {
                            (open.read_directly(range, services.kernel.features, thread)).await
                        }
                        None => open.fill_pages(range, thread).await,
                    }
                });
                services.reading_threads.run_read(thread_id, read).await?
            },
            send_buffers,
            |buffers: &Vec<Bytes>| buffers.iter().map(|buffer| buffer.len() as u64).sum()
        );
    }

    fn write(
        &self, request: &Request, node: INodeNo, handle: FileHandle, offset: u64, data: &[u8],
        write_flags: WriteFlags, flags: OpenFlags, owner: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (open, length_bytes) = (find_file!(self, handle, reply), data.len() as u32);
        let respond = move |reply: ReplyWrite, ()| reply.written(length_bytes);
        let Services {
            client,
            writer,
            dispatcher,
            ..
        } = &**self.get_services();
        let call = Call::start(request, Operation::Write);
        open.unflushed_writes.add_write(&call, length_bytes.into());
        let _context = dispatcher.runtime.enter();
        let range = offset..offset + u64::from(length_bytes);
        if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            self.get_services()
                .files
                .storing_handles
                .write()
                .insert(handle.0);
            open.cache.state.lock().may_be_mapped = true;
            (open.cache).record_write_back(get_original_id(request), range.clone());
            let (write_back, data) = (
                open.file.begin_change(ChangeKind::WriteBack, range.clone()),
                writer.stalled_writes.hold_pages(data),
            );
            return dispatch!(
                (self, request, Commit, node, reply),
                call,
                |services| {
                    // A write-back that a drain holds back is resent, so it has no record before this point.
                    let _record = open.file.record_write_back(range.clone());
                    let _locks = services.create_fence(None).require_locks(&open).await;
                    (services.writer)
                        .write_back_pages(&open, write_back, range, data)
                        .await?
                },
                respond,
                |_| length_bytes.into()
            );
        }
        let mut admission = dispatcher
            .gate
            .create_admission(request, RequestClass::Change);
        if admission.is_in_doubt {
            let (is_append, thread) = (
                has_flag(flags, OFlags::APPEND),
                Caller::from_request(request),
            );
            return poll_or_spawn(async move {
                open.refuse_repeated_write(range, is_append, thread).await;
                reply.error(Errno::EIO);
                drop(admission);
            });
        } else if !admission.is_admitted() && open.is_inside_append() {
            admission.force_admission();
        }
        admission.locked_range =
            (owner.is_none()).then(|| (open.cache.inode, range.end - 1..range.end));
        let is_unprivileged = write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let requester = RequestContext::from_request(request);
        let locks = (self.get_services().lock_holders).try_require_locks(&open, requester);
        let write = WriteRequest {
            thread: requester.caller,
            is_fenced: locks.is_none(),
            is_direct: has_flag(flags, OFlags::DIRECT),
            id: get_original_id(request),
            range,
            is_append: has_flag(flags, OFlags::APPEND),
            // The bits of `O_SYNC` include that of `O_DSYNC`.
            is_synchronous: has_flag(flags, OFlags::SYNC),
            is_cached: owner.is_none(),
            caller: UnprivilegedCaller::from_request(request, is_unprivileged),
        };
        if !admission.is_admitted() {
            if !write.is_append {
                AmbiguousWrite::record_deferral(&open, &write.range);
            }
            let data = writer.stalled_writes.hold_data(data);
            return dispatch!(
                (self, request, Write, node, reply, admission),
                call,
                |services| {
                    let fence = services.create_fence(Some(requester));
                    Box::pin(
                        services
                            .writer
                            .run_deferred_write(&open, write, data?, fence),
                    )
                    .await?
                },
                ReplyWrite::written,
                |written_bytes: &u32| u64::from(*written_bytes)
            );
        }
        let is_positioned = !write.is_cached && !write.is_append;
        let handoff = (is_positioned.then(|| open.cache.begin_handoff(handle.0))).flatten();
        let user = Some(client.create_requester(requester.uid));
        let write = call_for_requester(user, || writer.begin_write(&open, write, data));
        if write.is_none() && handoff.is_none() {
            reply.written(length_bytes);
            return call.record_reply(client, length_bytes.into());
        }
        dispatch!(
            (self, request, Write, node, reply, admission),
            call,
            |services| {
                let fence = services.create_fence(Some(requester));
                let written_bytes = match write {
                    Some(write) => services.writer.finish_write(&open, write, fence).await?,
                    None => length_bytes,
                };
                if let Some(handoff) = handoff {
                    handoff.await;
                }
                written_bytes
            },
            ReplyWrite::written,
            |written_bytes: &u32| u64::from(*written_bytes)
        );
    }

    /// Programs take `EINTR` from `close` for success.
    fn flush(
        &self, request: &Request, node: INodeNo, handle: FileHandle, owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        if self.is_loopback_request(request) {
            return reply.ok();
        }
        let open = find_file!(self, handle, reply);
        open.end_append(|thread| {
            Some(thread) == Caller::from_request(request) || thread.has_exited()
        });
        let reply = FlushReply {
            reply,
            open: open.clone(),
            owner,
            completion: CancellationToken::new(),
        };
        let (call, close) = (
            Call::start(request, Operation::Close),
            reply.completion.clone().drop_guard(),
        );
        dispatch!(
            (self, request, Commit, node, reply),
            call,
            |services| {
                // Stores under a lost lock must not stay in the kernel until their holder has none.
                if services.lock_holders.has_unconfirmed_lock(handle.0) {
                    let publisher = &services.publisher;
                    let _ = Box::pin(publisher.collect_stores(publisher.list_mapped_files())).await;
                }
                call.record_flush(&services, &open, open.flush_descriptor(owner))
                    .await?;
                drop(close);
                open.file.wait_for_rename_turn().await
            },
            |flush: FlushReply, ()| flush.reply.ok()
        );
    }

    /// Replies at once, because an unanswered release occupies one of the kernel's background slots.
    fn release(
        &self, _: &Request, node: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>,
        _: bool, reply: ReplyEmpty,
    ) {
        let services = self.get_services();
        let Some(creation) = services.early_creates.end_creation(node, handle) else {
            return services.release_file(handle, || reply.ok());
        };
        let (_context, services) = (services.dispatcher.runtime.enter(), services.clone());
        poll_or_spawn(async move {
            creation.await;
            services.release_file(handle, || reply.ok());
        });
    }

    fn fsync(
        &self, request: &Request, node: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty,
    ) {
        let open = find_file!(self, handle, reply);
        // Its caller holds the inode's lock.
        open.cache.state.lock().unapplied_reply = None;
        open.end_append(|_| true);
        let is_repeated = self.get_services().dispatcher.gate.may_be_repeated(request);
        let call = Call::start(request, Operation::Fsync);
        dispatch!(
            (self, request, Repeatable, node, reply),
            call,
            |services| {
                let sync = async {
                    match is_repeated {
                        true => Box::pin(open.file.repeat_sync()).await,
                        false => open.file.sync_data().await,
                    }
                };
                call.record_flush(&services, &open, sync).await?
            },
            send_empty
        );
    }

    fn syncfs(&self, request: &Request, node: INodeNo, reply: ReplyEmpty) {
        if self.is_loopback_request(request) {
            return reply.ok();
        }
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Fsync),
            |services| services.client.sync_all().await?,
            send_empty
        );
    }

    fn opendir(&self, request: &Request, node: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        if node == WRITE_BACK_NODE {
            return reply.opened(FileHandle(0), FopenFlags::empty());
        }
        let respond = |reply: ReplyOpen, handle| reply.opened(handle, FopenFlags::empty());
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::List),
            |services| services
                .directories
                .open_directory(node, services.nodes.get_inode(node))
                .await?,
            respond
        );
    }

    fn readdir(
        &self, request: &Request, node: INodeNo, handle: FileHandle, after_cookie: u64,
        reply: ReplyDirectory,
    ) {
        let max_count = reply.remaining_capacity() / MIN_DIRECTORY_ENTRY_BYTES;
        let inode = self.get_services().nodes.get_inode(node);
        let respond = move |reply, listing| send_listing(reply, inode, after_cookie, listing);
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::List),
            |services| services
                .directories
                .list_entries(handle, after_cookie, max_count)
                .await?,
            respond
        );
    }

    fn releasedir(
        &self, _: &Request, node: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty,
    ) {
        if node != WRITE_BACK_NODE {
            (self.get_services().directories).release_directory(node, handle);
        }
        reply.ok();
    }

    /// Every change to a directory is durable before its reply.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn statfs(&self, request: &Request, node: INodeNo, reply: ReplyStatfs) {
        let context = RequestContext::from_request(request);
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Other),
            |services| {
                prepare_unmount(&services, node, context).await?;
                let inode = services.nodes.resolve_alias(node);
                services.client.get_tree_statistics(inode).await
            },
            send_statistics
        );
    }

    fn setxattr(
        &self, request: &Request, node: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags,
        _: u32, is_setgid_cleared: bool, reply: ReplyEmpty,
    ) {
        if name == LINK_XATTR {
            let (requester, name) = (
                RequestContext::from_request(request),
                Bytes::copy_from_slice(value),
            );
            return dispatch!(
                (self, request, Mutation, node, reply),
                Call::start(request, Operation::Create),
                |services| (services.publisher.link_unnamed_file(requester, node, name)).await?,
                send_empty
            );
        }
        self.change_xattr(
            request,
            node,
            name,
            Some(value),
            (flags, is_setgid_cleared),
            reply,
        );
    }

    fn removexattr(&self, request: &Request, node: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if let Some(call) = self.get_services().kernel.loopback.find_call(request) {
            return call.answer_removexattr(reply);
        }
        self.change_xattr(
            request,
            node,
            name,
            None,
            (XattrFlags::XATTR_REPLACE, false),
            reply,
        );
    }

    fn getxattr(
        &self, request: &Request, node: INodeNo, name: &OsStr, capacity_bytes: u32,
        reply: ReplyXattr,
    ) {
        if name == CLUSTER_XATTR {
            let map = self.get_services().client.cluster().get_map();
            return send_xattr(
                reply,
                map.parameters.cluster.to_string().into(),
                capacity_bytes,
            );
        }
        if name == WAIT_HISTORY_XATTR {
            let history = self.get_services().client.activity().waits().get_history();
            return send_xattr(reply, codec::encode(&history).into(), capacity_bytes);
        }
        if name == CONTROL_XATTR {
            let address = self.get_services().control_address.clone();
            return send_xattr(reply, address, capacity_bytes);
        }
        if name == COMMIT_XATTR {
            return dispatch!(
                (self, request, Repeatable, node, reply),
                Call::start(request, Operation::Fsync),
                |services| commit_all_files(&services).await?,
                |reply, ()| send_xattr(reply, Bytes::new(), capacity_bytes)
            );
        }
        if name == MARKER_NAME {
            self.get_services().kernel.barrier.record_marker();
        } else if name == "security.capability"
            && let Some(cache) = self.get_services().nodes.find_cache(InodeId(node.0))
        {
            cache.state.lock().record_capability_query();
        }
        if !is_xattr_readable(name.as_bytes()) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        // The kernel then checks the mode alone, and caches no ACL.
        if self.is_loopback_request(request) {
            return reply.error(Errno::EAGAIN);
        }
        let (requester, name) = (RequestContext::from_request(request), to_bytes(name));
        let respond = move |reply, value| send_xattr(reply, value, capacity_bytes);
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Other),
            |services| Xattrs::new(&services.permissions, requester, node)
                .get_value(name)
                .await?,
            respond
        );
    }

    fn listxattr(&self, request: &Request, node: INodeNo, capacity_bytes: u32, reply: ReplyXattr) {
        let requester = RequestContext::from_request(request);
        let respond = move |reply, names| send_xattr(reply, names, capacity_bytes);
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Other),
            |services| Xattrs::new(&services.permissions, requester, node)
                .list_names()
                .await?,
            respond
        );
    }

    fn getlk(
        &self, request: &Request, node: INodeNo, handle: FileHandle, owner: LockOwner,
        first_offset: u64, last_offset: u64, lock_type: LockType, reply: ReplyLock,
    ) {
        if self.is_loopback_request(request) {
            return send_handle(reply, handle);
        }
        let open = find_file!(self, handle, reply);
        let lock = create_range_lock(owner, first_offset, last_offset, lock_type, 0);
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Lock),
            |services| open.file.find_lock_conflict(lock).await?,
            send_conflict
        );
    }

    fn setlk(
        &self, request: &Request, node: INodeNo, handle: FileHandle, owner: LockOwner,
        first_offset: u64, last_offset: u64, lock_type: LockType, pid: u32, is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let lock = create_range_lock(owner, first_offset, last_offset, lock_type, pid);
        self.change_lock(request, node, handle, lock, is_blocking, reply);
    }

    fn flock(
        &self, request: &Request, node: INodeNo, handle: FileHandle, _: LockOwner,
        lock_type: LockType, pid: u32, is_blocking: bool, reply: ReplyEmpty,
    ) {
        let lock = create_flock(handle, lock_type, pid);
        self.change_lock(request, node, handle, lock, is_blocking, reply);
    }

    fn fallocate(
        &self, request: &Request, node: INodeNo, handle: FileHandle, offset: u64,
        length_bytes: u64, flags: FallocateFlags, reply: ReplyEmpty,
    ) {
        let (open, range) = (
            find_file!(self, handle, reply),
            offset..offset + length_bytes,
        );
        let caller = find_unprivileged_caller(request, &open);
        dispatch!(
            (self, request, Mutation, node, reply),
            Call::start(request, Operation::Other),
            |services| services
                .writer
                .allocate_range(&open, range, flags, caller)
                .await?,
            send_empty
        );
    }

    fn copy_file_range(
        &self, request: &Request, _: INodeNo, source_handle: FileHandle, source_offset: u64,
        node: INodeNo, handle: FileHandle, offset: u64, length_bytes: u64, _: CopyFileRangeFlags,
        reply: ReplyCopyFileRange,
    ) {
        let input = find_file!(self, source_handle, reply);
        let output = find_file!(self, handle, reply);
        let caller = find_unprivileged_caller(request, &output);
        dispatch!(
            (self, request, Mutation, node, reply),
            Call::start(request, Operation::Other),
            |services| (services.writer)
                .clone_range(
                    (&input, source_offset),
                    (&output, offset),
                    length_bytes,
                    caller
                )
                .await?,
            ReplyCopyFileRange::copied
        );
    }

    fn lseek(
        &self, request: &Request, node: INodeNo, handle: FileHandle, offset: u64, whence: Whence,
        reply: ReplyLseek,
    ) {
        let open = find_file!(self, handle, reply);
        let target = match whence {
            Whence::Data => SeekTarget::Data,
            Whence::Hole => SeekTarget::Hole,
        };
        dispatch!(
            (self, request, Repeatable, node, reply),
            Call::start(request, Operation::Other),
            |services| open.seek_file(offset, target).await?,
            ReplyLseek::offset
        );
    }
}
