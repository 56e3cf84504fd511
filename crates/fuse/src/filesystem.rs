//! Translates each FUSE request into a client call.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::{
    Errno, FallocateFlags, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, InitFlags,
    KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId, SecurityContext, SetAttr, Whence,
    WriteFlags, XattrFlags,
};
use shinglefs_client::{Access, SeekTarget};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{
    CreateLink, FileLock, RemoveEntry, RenameEntry, RenameMode, SetXattr, XattrPrecondition,
};

use crate::convert::{
    MAX_REQUEST_BYTES, to_bytes, to_file_kind, to_lock_mode, to_lock_type, to_new_inode,
};
use crate::dispatch::MountState;
use crate::metadata::{is_xattr_supported, join_xattr_names, send_entries, send_xattr};
use crate::page_cache::{Caller, PinnedAttributes};
use crate::replies::{
    send_attributes, send_created_file, send_empty, send_new_entry, send_statistics,
};

const MAX_BACKGROUND_REQUEST_COUNT: u16 = 1024;
/// The size of the shortest entry in a `READDIR` reply.
const MIN_DIRECTORY_ENTRY_BYTES: usize = 32;
/// `OFFSET_MAX`, which stands for the end of the file in a lock range.
const MAX_LOCK_OFFSET: u64 = i64::MAX as u64;

/// Without these, locks would be local to the host and truncating opens would lose atomicity.
const REQUIRED_CAPABILITIES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
/// Shared mappings of writable files need Linux 6.6, and `syncfs` needs FUSE 7.47.
const OPTIONAL_CAPABILITIES: InitFlags =
    InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP.union(InitFlags::FUSE_HAS_SYNCFS);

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

fn create_range_lock(
    owner: LockOwner, first_offset: u64, last_offset: u64, lock_type: LockType, pid: u32,
) -> FileLock {
    FileLock {
        is_flock: false,
        owner: owner.0,
        pid,
        mode: to_lock_mode(lock_type),
        first_offset,
        last_offset,
    }
}

impl FuseFilesystem {
    fn remove_entry(
        &self, request: &Request, parent: INodeNo, name: &OsStr, is_directory: bool,
        reply: ReplyEmpty,
    ) {
        let removal = RemoveEntry {
            parent: self.0.get_inode(parent),
            name: to_bytes(name),
            is_directory,
        };
        dispatch!(
            self,
            request,
            reply,
            |state| state.client.remove_entry(removal).await,
            send_empty
        );
    }

    fn change_xattr(&self, request: &Request, change: SetXattr, reply: ReplyEmpty) {
        if !is_xattr_supported(&change.name) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        dispatch!(
            self,
            request,
            reply,
            |state| state.client.set_xattr(change).await,
            send_empty
        );
    }
}

impl Filesystem for FuseFilesystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let capabilities = REQUIRED_CAPABILITIES | OPTIONAL_CAPABILITIES & config.capabilities();
        config.add_capabilities(capabilities).map_err(|missing| {
            io::Error::other(format!(
                "the kernel lacks the FUSE capabilities {missing:?}"
            ))
        })?;
        config
            .set_max_write(MAX_REQUEST_BYTES)
            .expect("max_write is within fuser's limits");
        config
            .set_max_background(MAX_BACKGROUND_REQUEST_COUNT)
            .expect("max_background is positive");
        Ok(())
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
        let inode = self.0.get_inode(node);
        let (mount_state, caller) = (self.0.clone(), Caller::new(request.pid()));
        dispatch!(
            self,
            request,
            reply,
            |state| state.get_cacheable_attributes(caller, inode).await,
            move |reply, record| mount_state.send_leased_attributes(reply, node, record)
        );
    }

    fn setattr(
        &self, request: &Request, inode: INodeNo, changes: SetAttr, _: Option<FileHandle>,
        is_privilege_cleared: bool, reply: ReplyAttr,
    ) {
        let (inode, caller) = (self.0.get_inode(inode), Caller::new(request.pid()));
        dispatch!(
            self,
            request,
            reply,
            |state| state
                .set_attributes(caller, inode, changes, is_privilege_cleared)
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
        let (new_inode, kind) = (
            to_new_inode(self.0.get_inode(parent), name, mode, owner),
            to_file_kind(file_type),
        );
        dispatch!(
            self,
            request,
            reply,
            |state| state
                .client
                .create_node(new_inode, kind, device_number)
                .await
                .inspect(|attributes| state.kernel_files.add_lookup(attributes)),
            send_new_entry
        );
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
        self.remove_entry(request, parent, name, false, reply);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_entry(request, parent, name, true, reply);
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
        let rename = RenameEntry {
            source_parent: self.0.get_inode(source_parent),
            source_name: to_bytes(source_name),
            target_parent: self.0.get_inode(target_parent),
            target_name: to_bytes(target_name),
            mode,
        };
        dispatch!(
            self,
            request,
            reply,
            |state| state
                .rename_entry(rename, (source_parent, target_parent))
                .await,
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
            |state| {
                let attributes = state.client.create_link(link).await?;
                let pinned = state.pin_size_report(caller, attributes).await;
                pinned.inspect(|pinned| state.kernel_files.add_lookup(&pinned.attributes))
            },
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
        _: OpenFlags, _: Option<LockOwner>, reply: ReplyData,
    ) {
        self.0
            .read_file(request.pid(), handle, offset, length_bytes, reply);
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
        dispatch!(
            self,
            request,
            handle,
            reply,
            |open| open.file.flush().await,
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
        let handle = self.0.next_directory_handle.fetch_add(1, Ordering::Relaxed);
        let directory = Arc::new(self.0.client.open_directory(self.0.get_inode(inode)));
        self.0.directories.lock().insert(handle, directory);
        reply.opened(FileHandle(handle), FopenFlags::empty());
    }

    fn readdir(
        &self, request: &Request, inode: INodeNo, handle: FileHandle, after_cookie: u64,
        reply: ReplyDirectory,
    ) {
        let Some(directory) = self.0.directories.lock().get(&handle.0).cloned() else {
            return reply.error(Errno::EBADF);
        };
        let max_count = reply.remaining_capacity() / MIN_DIRECTORY_ENTRY_BYTES;
        let inode = self.0.get_inode(inode);
        let respond = move |reply, listing| send_entries(reply, inode, after_cookie, listing);
        dispatch!(
            self,
            request,
            reply,
            |_state| directory.list_entries(after_cookie, max_count).await,
            respond
        );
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
        let precondition = match flags {
            XattrFlags::XATTR_CREATE => XattrPrecondition::Absent,
            XattrFlags::XATTR_REPLACE => XattrPrecondition::Present,
            _ if flags.is_empty() => XattrPrecondition::None,
            _ => return reply.error(Errno::EINVAL),
        };
        let change = SetXattr {
            inode: self.0.get_inode(inode),
            name: to_bytes(name),
            value: Some(Bytes::copy_from_slice(value)),
            precondition,
        };
        self.change_xattr(request, change, reply);
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let change = SetXattr {
            inode: self.0.get_inode(inode),
            name: to_bytes(name),
            value: None,
            precondition: XattrPrecondition::Present,
        };
        self.change_xattr(request, change, reply);
    }

    fn getxattr(
        &self, request: &Request, inode: INodeNo, name: &OsStr, capacity_bytes: u32,
        reply: ReplyXattr,
    ) {
        let name = to_bytes(name);
        if !is_xattr_supported(&name) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let respond = move |reply: ReplyXattr, xattrs: Vec<(Bytes, Bytes)>| match xattrs
            .iter()
            .find(|xattr| xattr.0 == name)
        {
            Some((_, value)) => send_xattr(reply, value, capacity_bytes),
            None => reply.error(Errno::ENODATA),
        };
        dispatch!(
            self,
            request,
            reply,
            |state| state.client.get_xattrs(state.get_inode(inode)).await,
            respond
        );
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, capacity_bytes: u32, reply: ReplyXattr) {
        let is_root = request.uid() == Some(0);
        let respond = move |reply, xattrs: Vec<(Bytes, Bytes)>| {
            send_xattr(reply, &join_xattr_names(&xattrs, is_root), capacity_bytes);
        };
        dispatch!(
            self,
            request,
            reply,
            |state| state.client.get_xattrs(state.get_inode(inode)).await,
            respond
        );
    }

    fn getlk(
        &self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner,
        first_offset: u64, last_offset: u64, lock_type: LockType, reply: ReplyLock,
    ) {
        let lock = create_range_lock(owner, first_offset, last_offset, lock_type, 0);
        let respond = |reply: ReplyLock, conflict: Option<FileLock>| match conflict {
            Some(lock) => reply.locked(
                lock.first_offset,
                lock.last_offset.min(MAX_LOCK_OFFSET),
                to_lock_type(lock.mode),
                lock.pid,
            ),
            None => reply.locked(0, 0, LockType::Unlock, 0),
        };
        dispatch!(
            self,
            request,
            handle,
            reply,
            |open| open.file.find_lock_conflict(lock).await,
            respond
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
        // The kernel derives its owner from an address, which a new file can reuse before the
        // release of the old one has been processed. Handles are never reused.
        let lock = FileLock {
            is_flock: true,
            ..create_range_lock(LockOwner(handle.0), 0, MAX_LOCK_OFFSET, lock_type, pid)
        };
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
