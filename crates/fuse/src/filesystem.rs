//! Translates each FUSE request into a call of the module that serves it.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{
    Errno, FallocateFlags, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, KernelConfig,
    LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs,
    ReplyWrite, ReplyXattr, Request, RequestId, SecurityContext, SetAttr, Whence, WriteFlags,
    XattrFlags,
};
use shinglefs_client::{Access, SeekTarget};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{CreateLink, RenameMode};

use crate::capabilities::request_capabilities;
use crate::convert::{to_bytes, to_file_kind, to_new_inode};
use crate::dispatch::MountState;
use crate::locks::{create_flock, create_range_lock, send_conflict};
use crate::page_cache::{Caller, PinnedAttributes};
use crate::replies::{
    send_attributes, send_created_file, send_empty, send_new_entry, send_statistics,
};

pub struct FuseFilesystem(pub Arc<MountState>);

/// Dispatches `$operation`, a `Result` expression that may await, with `$state` (and `$open`, the
/// file of `$handle`) in scope.
macro_rules! dispatch {
    ($self:ident, $request:ident, $reply:ident, |$state:ident| $operation:expr, $respond:expr) => {
        $self.0.dispatch(
            $request.pid(),
            $reply,
            |$state| async move { Ok($operation?) },
            $respond,
        )
    };
    ($self:ident, $request:ident, $handle:ident, $reply:ident, |$open:ident| $operation:expr, $respond:expr) => {
        $self.0.dispatch_file(
            $request.pid(),
            $handle,
            $reply,
            |_, $open| async move { Ok($operation?) },
            $respond,
        )
    };
}

impl Filesystem for FuseFilesystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        request_capabilities(config)
    }

    /// A lock wait registers itself before its handler returns, and fuser repeats an interrupt
    /// that arrived earlier.
    fn interrupt(&self, _: &Request, request_id: RequestId) -> Result<(), Errno> {
        if let Some(interrupt) = self.0.lock_waits.lock().get(&request_id) {
            interrupt.cancel();
        }
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let location = (parent, to_bytes(name));
        self.0.look_up_entry(request.pid(), location, reply);
    }

    fn forget(&self, _: &Request, node: INodeNo, lookup_count: u64) {
        self.0
            .kernel_files
            .forget_lookups(InodeId(node.0), lookup_count);
        self.0
            .directory_nodes
            .write()
            .forget_lookups(node, lookup_count);
    }

    fn getattr(&self, request: &Request, node: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.0.get_attributes(request.pid(), node, reply);
    }

    fn setattr(
        &self, request: &Request, inode: INodeNo, changes: SetAttr, handle: Option<FileHandle>,
        is_privilege_cleared: bool, reply: ReplyAttr,
    ) {
        if let Some(attributes) = self.0.report_lowered_size(request.pid(), Some(inode)) {
            return send_attributes(reply, attributes);
        }
        let inode = match changes.size {
            Some(_) => self.0.get_inode(inode),
            None => self.0.directory_nodes.read().resolve_alias(inode),
        };
        let (caller, uid) = (Caller::new(request.pid()), request.uid());
        dispatch!(
            self,
            request,
            reply,
            |state| state
                .set_attributes(caller, uid, inode, changes, handle, is_privilege_cleared)
                .await,
            |reply, pinned: PinnedAttributes| send_attributes(reply, pinned.attributes)
        );
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        let respond = |reply: ReplyData, target: Bytes| reply.data(&target);
        dispatch!(
            self,
            request,
            reply,
            |state| state.client.read_symlink(InodeId(inode.0)).await,
            respond
        );
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, file_type: FileType, mode: Mode,
        _: Mode, device_number: u32, owner: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let new_inode = to_new_inode(self.0.get_inode(parent), name, mode, owner);
        let kind = to_file_kind(file_type);
        self.0
            .create_node(request.pid(), new_inode, kind, device_number, reply);
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode, owner: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let new_inode = to_new_inode(self.0.get_inode(parent), name, mode, owner);
        self.0
            .create_directory(request.pid(), parent, new_inode, reply);
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.0.remove_entry(request, parent, name, false, reply);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.0.remove_entry(request, parent, name, true, reply);
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, owner: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let new_inode = to_new_inode(
            self.0.get_inode(parent),
            name,
            Mode::from_bits_truncate(0o777),
            owner,
        );
        let target = to_bytes(target.as_os_str());
        dispatch!(
            self,
            request,
            reply,
            |state| state.client.create_symlink(new_inode, target).await,
            send_new_entry
        );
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
        dispatch!(
            self,
            request,
            reply,
            |state| state.rename_entry(source, target, mode).await,
            send_empty
        );
    }

    fn link(
        &self, request: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry,
    ) {
        let caller = Caller::new(request.pid());
        let link = CreateLink {
            parent: self.0.get_inode(parent),
            name: to_bytes(name),
            inode: self.0.get_inode(inode),
        };
        dispatch!(
            self,
            request,
            reply,
            |state| state.create_link(caller, link).await,
            send_new_entry
        );
    }

    fn open(
        &self, request: &Request, inode: INodeNo, flags: OpenFlags, is_unprivileged: bool,
        reply: ReplyOpen,
    ) {
        let (inode, caller) = (InodeId(inode.0), Caller::new(request.pid()));
        let respond = |reply: ReplyOpen, (handle, flags)| reply.opened(handle, flags);
        dispatch!(
            self,
            request,
            reply,
            |state| state.open_file(caller, inode, flags, is_unprivileged).await,
            respond
        );
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode,
        flags: OpenFlags, is_unprivileged: bool, owner: Owner, _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let new_inode = to_new_inode(self.0.get_inode(parent), name, mode, owner);
        let caller = Caller::new(request.pid());
        dispatch!(
            self,
            request,
            reply,
            |state| state
                .create_file(caller, new_inode, flags, is_unprivileged)
                .await,
            send_created_file
        );
    }

    fn tmpfile(
        &self, request: &Request, parent: INodeNo, mode: Mode, _: Mode, flags: OpenFlags, _: bool,
        owner: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let new_inode = to_new_inode(self.0.get_inode(parent), OsStr::new(""), mode, owner);
        // The kernel decrements the link count of this reply.
        let respond = |reply, (mut pinned, handle): (PinnedAttributes, _)| {
            pinned.attributes.link_count = 1;
            send_created_file(reply, (pinned, handle));
        };
        let caller = Caller::new(request.pid());
        dispatch!(
            self,
            request,
            reply,
            |state| state.create_file(caller, new_inode, flags, false).await,
            respond
        );
    }

    fn read(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, length_bytes: u32,
        _: OpenFlags, owner: Option<LockOwner>, reply: ReplyData,
    ) {
        self.0.read_file(
            request.pid(),
            handle,
            offset,
            length_bytes,
            owner.is_some(),
            reply,
        );
    }

    fn write(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, data: &[u8],
        write_flags: WriteFlags, flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        self.0
            .write_file(request, handle, offset, data, (write_flags, flags), reply);
    }

    fn flush(
        &self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        dispatch!(
            self,
            request,
            handle,
            reply,
            |open| {
                let flush_result = match open.file.access() {
                    Access::ReadWrite => open.file.flush().await,
                    Access::ReadOnly => Ok(()),
                };
                flush_result.and(open.file.release_owner_locks(owner.0).await)
            },
            send_empty
        );
    }

    fn release(
        &self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>,
        _: bool, reply: ReplyEmpty,
    ) {
        self.0.release_file(handle, reply);
    }

    fn fsync(&self, request: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        let state = self.0.clone();
        dispatch!(
            self,
            request,
            handle,
            reply,
            |open| state.sync_file(&open).await,
            send_empty
        );
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        dispatch!(
            self,
            request,
            reply,
            |state| state.client.flush_all().await,
            send_empty
        );
    }

    fn opendir(&self, _: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(self.0.open_directory(inode), FopenFlags::empty());
    }

    fn readdir(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, after_cookie: u64,
        reply: ReplyDirectory,
    ) {
        self.0
            .read_directory(request.pid(), inode, handle, after_cookie, reply);
    }

    fn releasedir(
        &self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty,
    ) {
        self.0.directories.lock().remove(&handle.0);
        reply.ok();
    }

    /// Every change to a directory is durable before its reply.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        let operation =
            |state: Arc<MountState>| async move { Ok(state.client.get_space_statistics().await) };
        self.0
            .dispatch(request.pid(), reply, operation, send_statistics);
    }

    fn setxattr(
        &self, request: &Request, inode: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags,
        _: u32, _: bool, reply: ReplyEmpty,
    ) {
        self.0
            .change_xattr(request, inode, name, Some(value), flags, reply);
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let flags = XattrFlags::XATTR_REPLACE;
        self.0
            .change_xattr(request, inode, name, None, flags, reply);
    }

    fn getxattr(
        &self, request: &Request, inode: INodeNo, name: &OsStr, capacity_bytes: u32,
        reply: ReplyXattr,
    ) {
        self.0
            .get_xattr(request, inode, name, capacity_bytes, reply);
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, capacity_bytes: u32, reply: ReplyXattr) {
        self.0.list_xattrs(request, inode, capacity_bytes, reply);
    }

    fn getlk(
        &self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner,
        first_offset: u64, last_offset: u64, lock_type: LockType, reply: ReplyLock,
    ) {
        let lock = create_range_lock(owner, first_offset, last_offset, lock_type, 0);
        dispatch!(
            self,
            request,
            handle,
            reply,
            |open| open.file.find_lock_conflict(lock).await,
            send_conflict
        );
    }

    fn setlk(
        &self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner,
        first_offset: u64, last_offset: u64, lock_type: LockType, pid: u32, is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let lock = create_range_lock(owner, first_offset, last_offset, lock_type, pid);
        self.0.set_lock(request, handle, lock, is_blocking, reply);
    }

    fn flock(
        &self, request: &Request, _: INodeNo, handle: FileHandle, _: LockOwner,
        lock_type: LockType, pid: u32, is_blocking: bool, reply: ReplyEmpty,
    ) {
        let lock = create_flock(handle, lock_type, pid);
        self.0.set_lock(request, handle, lock, is_blocking, reply);
    }

    fn fallocate(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, length_bytes: u64,
        flags: FallocateFlags, reply: ReplyEmpty,
    ) {
        self.0
            .allocate_range(request, handle, offset, length_bytes, flags, reply);
    }

    fn lseek(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, whence: Whence,
        reply: ReplyLseek,
    ) {
        let target = match whence {
            Whence::Data => SeekTarget::Data,
            Whence::Hole => SeekTarget::Hole,
        };
        dispatch!(
            self,
            request,
            handle,
            reply,
            |open| open.file.seek(offset, target).await,
            ReplyLseek::offset
        );
    }
}
