//! Opening, reading and closing files, and the coherence of the kernel's page cache.
//!
//! Every close sends a `FLUSH`, because only that request names the owner of the `fcntl` locks that
//! the close releases.
//!
//! Handles that can write bypass the page cache, and the mount invalidates the pages that they
//! overwrite. Changes by other mounts invalidate it at open and after a lock is taken.
//!
//! A read-only handle bypasses it too if the file is open for writing on this mount, which keeps
//! those writes fast, or if its thread is invisible to the mount, which a grace period needs.

use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use fuser::{Errno, FileHandle, FopenFlags, OpenAccMode, OpenFlags, ReplyData, ReplyEmpty};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use scopeguard::ScopeGuard;
use shinglefs_client::{Access, File, NewInode};
use shinglefs_protocol::file::{Attributes, FileKind, SetAttributes};
use shinglefs_protocol::{Error, FileError, InodeId};
use shinglefs_rpc::run_chained;

use crate::appends::SplitAppend;
use crate::convert::RequestResult;
use crate::dispatch::{ErrorReply, MountState};
use crate::kernel_files::CountedHandle;
use crate::page_cache::{Caller, PinnedAttributes};
use crate::write_history::WriteHistory;

pub struct OpenFile {
    pub file: File,
    pub split_append: Mutex<Option<SplitAppend>>,
    /// Whether a write has failed since the last truncation through this handle.
    pub has_failed_write: AtomicBool,
    /// A size that the kernel has reached by the end of the open.
    pub opened_size_bytes: u64,
    handle: CountedHandle,
    pub opened_version: u64,
    pub is_version_recorded: AtomicBool,
}

pub fn has_flag(flags: OpenFlags, flag: OFlags) -> bool {
    flags.0 as u32 & flag.bits() != 0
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

    pub fn find_file(&self, handle: FileHandle) -> Option<Arc<OpenFile>> {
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
                is_privilege_cleared: is_unprivileged,
                ..SetAttributes::default()
            };
            self.truncate_file(changes, 0).await?;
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
                    self.kernel_files.add_lookup(new_inode.parent, &attributes);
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
            self.kernel_files.add_lookup(new_inode.parent, &attributes);
            // The kernel counts no lookup for a request that fails.
            let forget_lookup = |inode| self.kernel_files.forget_lookups(inode, 1);
            let lookup_guard = scopeguard::guard(attributes.inode, forget_lookup);
            let open = self.prepare_handle(caller, file, flags).await?;
            let pinned = self.pin_size_report(caller, attributes).await?;
            ScopeGuard::into_inner(lookup_guard);
            return Ok((pinned, self.register_handle(open)));
        }
    }

    async fn prepare_handle(
        &self, caller: Caller, file: File, flags: OpenFlags,
    ) -> RequestResult<OpenFile> {
        let attributes = file.get_cached_attributes();
        let handle = self
            .kernel_files
            .add_handle(attributes.inode, file.id(), || {
                caller.thread_id != 0
                    && !has_flag(flags, OFlags::DIRECT)
                    && !self.client.is_writable(attributes.inode)
            });
        // A cached handle must be able to read up to this size (P3). A writable one must not map the
        // last byte while a raise may still store it.
        self.raise_size_if_due(caller, attributes).await?;
        self.kernel_files
            .record_known_size(attributes.inode, file.id());
        if has_flag(flags, OFlags::TRUNC) {
            self.kernel_files
                .access_history(attributes.inode, |history| history.has_truncation = true);
        }
        self.advance_page_version(&file, attributes).await;
        // The kernel does not get the open's size if the file has been truncated since.
        let raised_size_bytes =
            (self.kernel_files).access_file(attributes.inode, |file| file.size_bytes());
        Ok(OpenFile {
            file,
            split_append: Mutex::default(),
            has_failed_write: AtomicBool::new(false),
            opened_size_bytes: attributes.size_bytes.min(raised_size_bytes.unwrap_or(0)),
            handle,
            opened_version: attributes.data_version,
            is_version_recorded: AtomicBool::new(false),
        })
    }

    fn register_handle(&self, open: OpenFile) -> (FileHandle, FopenFlags) {
        let file = &open.file;
        let is_read_only = file.access() == Access::ReadOnly;
        let inode = file.get_cached_attributes().inode;
        let is_cache_current = self.is_page_cache_current(inode, open.opened_version);
        // The pages that were cached before the first open for writing have no recorded base.
        let is_first_writer = !is_read_only
            && self
                .kernel_files
                .access_history(inode, WriteHistory::create_page_bases)
                == Some(true);
        let is_cache_kept = is_cache_current && !is_first_writer && open.handle.try_keep_pages();
        let mut fopen_flags = FopenFlags::empty();
        fopen_flags.set(FopenFlags::FOPEN_KEEP_CACHE, is_cache_kept);
        fopen_flags.set(
            FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES,
            !open.handle.is_cached(),
        );
        if is_read_only && !is_cache_current {
            file.prefetch_small_file();
        }
        let handle = FileHandle(file.id());
        self.files.write().insert(handle.0, Arc::new(open));
        (handle, fopen_flags)
    }

    pub fn is_page_cache_current(&self, inode: InodeId, data_version: u64) -> bool {
        let page_version = self
            .kernel_files
            .access_file(inode, |file| file.page_version);
        page_version.flatten() >= Some(data_version)
    }

    pub fn read_file(
        self: &Arc<Self>, thread_id: u32, handle: FileHandle, offset: u64, length_bytes: u32,
        has_lock_owner: bool, reply: ReplyData,
    ) {
        let operation = move |state: Arc<Self>, open: Arc<OpenFile>| async move {
            // A mapping, and `splice` on some kernels, fill the page cache through any handle.
            // Only the reads that bypass it have a lock owner.
            if has_lock_owner {
                return Ok(open.file.read(offset, length_bytes as usize).await?);
            }
            state
                .fill_pages(thread_id, &open, offset..offset + u64::from(length_bytes))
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

    /// The kernel sends `FSYNC` only after it has reported the failed write-backs.
    pub async fn sync_file(&self, open: &OpenFile) -> Result<(), Error> {
        open.file.flush().await?;
        let inode = open.file.get_cached_attributes().inode;
        self.lost_stores.lock().remove(&inode);
        Ok(())
    }

    /// Replies at once, because an unanswered release occupies one of the kernel's background slots.
    pub fn release_file(self: &Arc<Self>, handle: FileHandle, reply: ReplyEmpty) {
        let open = self.files.write().remove(&handle.0);
        reply.ok();
        if let Some(open) = open {
            let inode = open.file.get_cached_attributes().inode;
            let state = self.clone();
            let _context = self.runtime.enter();
            run_chained(async move {
                if let Err(error) = open.file.close().await {
                    tracing::warn!(%error, "the last close of {inode} failed");
                    if state.may_have_stores(inode) {
                        state.record_lost_stores(inode, error);
                    }
                }
            });
        }
    }
}
