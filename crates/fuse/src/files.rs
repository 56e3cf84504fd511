//! Requests on open files, and the coherence of the kernel's page cache.
//!
//! Handles that can write bypass the page cache, and the mount invalidates the pages that they
//! overwrite. Changes by other mounts invalidate it at open and after a lock is taken.
//!
//! A read-only handle bypasses it too if the file is open for writing on this mount, which keeps
//! those writes fast, or if its thread is invisible to the mount, which a grace period needs.

use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    Errno, FallocateFlags, FileHandle, FopenFlags, OpenAccMode, OpenFlags, ReplyData, ReplyEmpty,
    ReplyWrite, Request, WriteFlags,
};
use rustix::fs::OFlags;
use shinglefs_client::{Access, File, NewInode, WritePosition};
use shinglefs_protocol::file::{
    Attributes, FileKind, FileLock, LockMode, SetAttributes, clear_privilege_bits,
};
use shinglefs_protocol::{Error, FileError, InodeId};
use tokio_util::sync::CancellationToken;

use crate::convert::{RequestError, RequestResult};
use crate::dispatch::{ErrorReply, MountState};
use crate::kernel_files::{CachedHandle, KernelFile};
use crate::lazy_task::spawn_lazily;
use crate::page_cache::{Caller, PinnedAttributes};
use crate::replies::send_empty;

/// How long a non-blocking lock request waits. The kernel reports the last close of a file only
/// after `close` has returned, so the closed file's lock may still be on its way out.
const LOCK_RELEASE_GRACE_PERIOD: Duration = Duration::from_millis(50);
/// The bits of `O_SYNC`, which include the bit of `O_DSYNC`.
const SYNC_FLAGS: OFlags = OFlags::SYNC;

pub struct OpenFile {
    pub file: File,
    /// Present if the handle reads through the page cache.
    cached_handle: Option<CachedHandle>,
    opened_version: u64,
    is_version_recorded: AtomicBool,
}

fn has_flag(flags: OpenFlags, flag: OFlags) -> bool {
    flags.0 as u32 & flag.bits() != 0
}

fn has_privilege_bits(attributes: &Attributes) -> bool {
    clear_privilege_bits(attributes.mode) != attributes.mode
}

fn get_access(flags: OpenFlags) -> Access {
    match flags.acc_mode() {
        OpenAccMode::O_RDONLY => Access::ReadOnly,
        OpenAccMode::O_WRONLY | OpenAccMode::O_RDWR => Access::ReadWrite,
    }
}

/// Whether the mode permits the open whatever the caller's supplementary groups are.
fn is_open_permitted(attributes: &Attributes, uid: u32, flags: OpenFlags) -> bool {
    let mut required_bits = match flags.acc_mode() {
        OpenAccMode::O_RDONLY => 0o4,
        OpenAccMode::O_WRONLY => 0o2,
        OpenAccMode::O_RDWR => 0o6,
    };
    if has_flag(flags, OFlags::TRUNC) {
        required_bits |= 0o2;
    }
    required_bits *= if attributes.uid == uid { 0o100 } else { 0o011 };
    uid == 0 || attributes.mode & required_bits == required_bits
}

impl MountState {
    /// Does what [`MountState::dispatch`] does, for an operation on the file of `handle`.
    pub fn dispatch_file<R: ErrorReply, T, F>(
        self: &Arc<Self>, thread_id: u32, handle: FileHandle, reply: R,
        operation: impl FnOnce(Arc<Self>, Arc<OpenFile>) -> F,
        respond: impl FnOnce(R, T) + Send + 'static,
    ) where
        F: Future<Output = RequestResult<T>> + Send + 'static,
    {
        match self.find_file(handle) {
            Some(open) => self.dispatch(thread_id, reply, |state| operation(state, open), respond),
            None => reply.send_error(Errno::EBADF),
        }
    }

    fn find_file(&self, handle: FileHandle) -> Option<Arc<OpenFile>> {
        self.files.read().get(&handle.0).cloned()
    }

    pub async fn open_file(
        &self, caller: Caller, inode: InodeId, flags: OpenFlags, is_unprivileged: bool,
    ) -> RequestResult<(FileHandle, FopenFlags)> {
        let file = self
            .open_and_truncate(inode, flags, is_unprivileged)
            .await?;
        self.end_stale_retry(caller.thread_id);
        let open = self.prepare_handle(caller, file, flags).await?;
        Ok(self.register_handle(open))
    }

    async fn open_and_truncate(
        &self, inode: InodeId, flags: OpenFlags, is_unprivileged: bool,
    ) -> Result<File, Error> {
        let file = self.client.open_file(inode, get_access(flags)).await?;
        if has_flag(flags, OFlags::TRUNC) {
            let changes = SetAttributes {
                inode,
                size_bytes: Some(0),
                is_privilege_cleared: is_unprivileged,
                ..SetAttributes::default()
            };
            self.client.set_attributes(changes).await?;
            self.kernel_files
                .access_file(inode, |file| file.set_local_size(0));
        }
        Ok(file)
    }

    /// The kernel found no entry, but another mount may have created or removed one since.
    pub async fn create_file(
        &self, caller: Caller, new_inode: NewInode, flags: OpenFlags, is_unprivileged: bool,
    ) -> RequestResult<(PinnedAttributes, (FileHandle, FopenFlags))> {
        loop {
            match self
                .client
                .create_file(new_inode.clone(), get_access(flags))
                .await
            {
                Ok(file) => {
                    let attributes = file.get_cached_attributes();
                    self.kernel_files.add_lookup(&attributes);
                    let open = self.prepare_handle(caller, file, flags).await?;
                    return Ok((attributes.into(), self.register_handle(open)));
                }
                Err(Error::File(FileError::AlreadyExists)) if !has_flag(flags, OFlags::EXCL) => {}
                Err(error) => return Err(error.into()),
            }
            let existing = match self
                .client
                .look_up(new_inode.parent, new_inode.name.clone())
                .await
            {
                Err(Error::File(FileError::NotFound)) => continue,
                result => result?.target.attributes,
            };
            // The kernel checks no permission on a file that it takes for new. `ESTALE` makes it
            // resolve the path again and decide by itself.
            if existing.kind != FileKind::Regular
                || !is_open_permitted(&existing, new_inode.uid, flags)
            {
                return Err(Errno::ESTALE.into());
            }
            let file = match self
                .open_and_truncate(existing.inode, flags, is_unprivileged)
                .await
            {
                Err(Error::File(FileError::StaleInode)) => continue,
                result => result?,
            };
            let attributes = self.client.get_attributes(existing.inode).await?.attributes;
            self.kernel_files.add_lookup(&attributes);
            let open = self.prepare_handle(caller, file, flags).await?;
            let pinned = self.pin_size_report(caller, attributes).await?;
            return Ok((pinned, self.register_handle(open)));
        }
    }

    async fn prepare_handle(
        &self, caller: Caller, file: File, flags: OpenFlags,
    ) -> RequestResult<OpenFile> {
        let attributes = file.get_cached_attributes();
        let cached_handle = self.kernel_files.add_cached_handle(attributes.inode, || {
            caller.thread_id != 0
                && !has_flag(flags, OFlags::DIRECT)
                && !self.client.is_writable(attributes.inode)
        });
        // A cached handle must be able to read up to this size (P3). A writable one must not map the
        // last byte while a raise may still store it.
        let is_raise_due = |file: &mut KernelFile| file.is_raise_due(attributes.size_bytes);
        if self
            .kernel_files
            .access_file(attributes.inode, is_raise_due)
            == Some(true)
        {
            self.prepare_size_report(caller, attributes).await?;
        }
        Ok(OpenFile {
            file,
            cached_handle,
            opened_version: attributes.data_version,
            is_version_recorded: AtomicBool::new(false),
        })
    }

    fn register_handle(&self, open: OpenFile) -> (FileHandle, FopenFlags) {
        let file = &open.file;
        let is_read_only = file.access() == Access::ReadOnly;
        let is_cache_current = self.is_page_cache_current(&file.get_cached_attributes());
        let mut fopen_flags = FopenFlags::empty();
        fopen_flags.set(FopenFlags::FOPEN_KEEP_CACHE, is_cache_current);
        fopen_flags.set(FopenFlags::FOPEN_NOFLUSH, is_read_only && !file.has_locks());
        fopen_flags.set(
            FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES,
            open.cached_handle.is_none(),
        );
        if is_read_only && !is_cache_current {
            file.prefetch_small_file();
        }
        let handle = FileHandle(file.id());
        self.files.write().insert(handle.0, Arc::new(open));
        (handle, fopen_flags)
    }

    fn is_page_cache_current(&self, attributes: &Attributes) -> bool {
        let page_version = self
            .kernel_files
            .access_file(attributes.inode, |file| file.page_version);
        page_version.flatten() == Some(attributes.data_version)
    }

    pub fn read_file(
        self: &Arc<Self>, thread_id: u32, handle: FileHandle, offset: u64, length_bytes: u32,
        reply: ReplyData,
    ) {
        let caller = Caller::new(thread_id);
        let operation = move |state: Arc<Self>, open: Arc<OpenFile>| async move {
            state
                .read_range(caller, &open, offset, length_bytes.into())
                .await
        };
        self.dispatch_file(
            thread_id,
            handle,
            reply,
            operation,
            |reply, buffers: Vec<Bytes>| {
                let slices: Vec<IoSlice> =
                    buffers.iter().map(|buffer| IoSlice::new(buffer)).collect();
                reply.data_vectored(&slices);
            },
        );
    }

    async fn read_range(
        &self, caller: Caller, open: &OpenFile, offset: u64, length_bytes: u64,
    ) -> RequestResult<Vec<Bytes>> {
        let (inode, is_cached) = (
            open.file.get_cached_attributes().inode,
            open.cached_handle.is_some(),
        );
        self.kernel_files.access_file(inode, |file| {
            // A mapping fills the page cache through any handle.
            file.may_have_pages = true;
            file.exposure_count += u64::from(offset + length_bytes > file.size_bytes());
            if is_cached {
                file.add_thread(caller.thread_id);
                // The kernel drops older pages after the reply to the open, so only a later
                // request proves that it has done so.
                if !open.is_version_recorded.swap(true, Ordering::Relaxed) {
                    file.page_version = Some(open.opened_version);
                }
            }
        });
        if !is_cached {
            return Ok(open.file.read(offset, length_bytes as usize).await?);
        }
        // The kernel has just refreshed the size, and rounds its reads up to whole pages.
        let clamped_bytes = open.file.clamp_to_known_size(offset, length_bytes);
        let buffers = open.file.read(offset, clamped_bytes as usize).await?;
        let read_bytes = buffers.iter().map(Bytes::len).sum::<usize>() as u64;
        if read_bytes < length_bytes {
            // The kernel lowers its size to the end of a short read.
            let attributes = Attributes {
                size_bytes: offset + read_bytes,
                ..open.file.get_cached_attributes()
            };
            self.kernel_files.access_file(inode, |file| {
                file.observe_size(&attributes, caller.request_time);
                file.exposure_count += 1;
            });
        }
        Ok(buffers)
    }

    pub fn write_file(
        self: &Arc<Self>, request: &Request, handle: FileHandle, offset: u64, data: &[u8],
        (write_flags, flags): (WriteFlags, OpenFlags), reply: ReplyWrite,
    ) {
        let Some(open) = self.find_file(handle) else {
            return reply.error(Errno::EBADF);
        };
        // The write-back of a mapped page has neither a caller nor the flags of a descriptor.
        let is_system_call = !write_flags.contains(WriteFlags::FUSE_WRITE_CACHE);
        let is_synchronous = is_system_call && has_flag(flags, SYNC_FLAGS);
        let position = if is_system_call && has_flag(flags, OFlags::APPEND) {
            WritePosition::Append
        } else {
            WritePosition::At(offset)
        };
        let attributes = open.file.get_cached_attributes();
        let is_privilege_cleared = write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID)
            && has_privilege_bits(&attributes);
        let length_bytes = data.len() as u32;
        let thread_id = if is_system_call { request.pid() } else { 0 };

        let _context = self.runtime.enter();
        let end_offset = offset + u64::from(length_bytes);
        let is_fast_path = !is_synchronous && !is_privilege_cleared;
        let unbuffered_data = match is_fast_path
            .then(|| open.file.try_write(position, data))
            .flatten()
        {
            // The kernel raises its size after a system call's write, and never in a write-back.
            Some(Ok(()))
                if !is_system_call || self.try_extend_size(attributes.inode, end_offset) =>
            {
                return reply.written(length_bytes);
            }
            Some(Ok(())) => None,
            Some(Err(error)) => return reply.error(RequestError::from(error).0),
            None => Some(self.write_copies.copy_data(data)),
        };
        let operation = move |state: Arc<Self>| async move {
            if is_privilege_cleared {
                state.remove_privilege_bits(attributes.inode).await?;
            }
            if let Some((data, _guard)) = unbuffered_data {
                open.file.write_owned(position, data).await?;
            }
            if is_synchronous {
                open.file.flush().await?;
            }
            if !is_system_call {
                return Ok(None);
            }
            state
                .prepare_local_change(thread_id, attributes.inode, offset..end_offset)
                .await
        };
        self.dispatch(thread_id, reply, operation, move |reply, _guard| {
            reply.written(length_bytes)
        });
    }

    async fn remove_privilege_bits(&self, inode: InodeId) -> Result<(), Error> {
        let changes = SetAttributes {
            inode,
            is_privilege_cleared: true,
            ..SetAttributes::default()
        };
        self.client.set_attributes(changes).await.map(drop)
    }

    pub fn allocate_range(
        self: &Arc<Self>, request: &Request, handle: FileHandle, offset: u64, length_bytes: u64,
        flags: FallocateFlags, reply: ReplyEmpty,
    ) {
        let (thread_id, is_root) = (request.pid(), request.uid() == Some(0));
        let is_hole_punched = flags.intersects(
            FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE,
        );
        let is_size_extended = !flags.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
        let operation = move |state: Arc<Self>, open: Arc<OpenFile>| async move {
            let (file, attributes) = (&open.file, open.file.get_cached_attributes());
            // The kernel leaves this to the mount, but has no flag for it in this request.
            if !is_root && has_privilege_bits(&attributes) {
                state.remove_privilege_bits(attributes.inode).await?;
            }
            file.change_range(offset, length_bytes, is_hole_punched, is_size_extended)
                .await?;
            if !is_size_extended {
                return Ok(None);
            }
            state
                .prepare_local_change(thread_id, attributes.inode, offset..offset + length_bytes)
                .await
        };
        self.dispatch_file(thread_id, handle, reply, operation, |reply, _guard| {
            reply.ok()
        });
    }

    /// Replies at once, because an unanswered release occupies one of the kernel's background slots.
    pub fn release_file(&self, handle: FileHandle, reply: ReplyEmpty) {
        let open = self.files.write().remove(&handle.0);
        reply.ok();
        if let Some(open) = open {
            let inode = open.file.get_cached_attributes().inode;
            spawn_lazily(&self.runtime, async move {
                if let Err(error) = open.file.close().await {
                    tracing::warn!(%error, "the last close of {inode} failed");
                }
            });
        }
    }

    pub fn set_lock(
        self: &Arc<Self>, request: &Request, handle: FileHandle, lock: FileLock, is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let request_id = request.request_id();
        let operation = move |state: Arc<Self>, open: Arc<OpenFile>| async move {
            if is_blocking {
                let wait = LockWait::register(&state, request_id);
                match open.file.set_lock(lock, wait.interrupt.cancelled()).await {
                    Err(Error::File(FileError::LockConflict)) => return Err(Errno::EINTR.into()),
                    result => result?,
                }
            } else if !lock.is_flock && open.file.is_lock_holder(&lock) {
                // The conflicting owner may be waiting for this one's range, as SQLite's writers do.
                open.file
                    .set_lock_unqueued(lock, std::future::ready(()))
                    .await?;
            } else {
                let grace_period = async { tokio::time::sleep(LOCK_RELEASE_GRACE_PERIOD).await };
                open.file.set_lock_unqueued(lock, grace_period).await?;
            }
            if lock.mode != LockMode::Unlocked {
                state
                    .invalidate_stale_pages(open.file.get_cached_attributes())
                    .await?;
            }
            Ok(())
        };
        self.dispatch_file(request.pid(), handle, reply, operation, send_empty);
    }

    async fn invalidate_stale_pages(&self, attributes: Attributes) -> RequestResult<()> {
        if !self.is_page_cache_current(&attributes) {
            self.invalidate_pages(attributes.inode, 0).await?;
            self.kernel_files.access_file(attributes.inode, |file| {
                file.page_version = Some(attributes.data_version);
            });
        }
        Ok(())
    }
}

/// An entry of [`MountState::lock_waits`], which is removed on drop.
struct LockWait<'a> {
    state: &'a MountState,
    request_id: fuser::RequestId,
    interrupt: CancellationToken,
}

impl<'a> LockWait<'a> {
    fn register(state: &'a MountState, request_id: fuser::RequestId) -> Self {
        let interrupt = CancellationToken::new();
        state
            .lock_waits
            .lock()
            .insert(request_id, interrupt.clone());
        Self {
            state,
            request_id,
            interrupt,
        }
    }
}

impl Drop for LockWait<'_> {
    fn drop(&mut self) {
        self.state.lock_waits.lock().remove(&self.request_id);
    }
}
