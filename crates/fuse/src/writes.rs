//! `WRITE` and `FALLOCATE`.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::{
    Errno, FallocateFlags, FileHandle, OpenFlags, ReplyEmpty, ReplyWrite, Request, WriteFlags,
};
use rustix::fs::OFlags;
use scopeguard::ScopeGuard;
use shinglefs_client::WritePosition;
use shinglefs_protocol::file::{Attributes, SetAttributes, clear_privilege_bits};
use shinglefs_protocol::{Error, InodeId};

use crate::appends::WriteRequest;
use crate::dispatch::MountState;
use crate::files::{OpenFile, has_flag};

/// The bits of `O_SYNC`, which include the bit of `O_DSYNC`.
const SYNC_FLAGS: OFlags = OFlags::SYNC;

fn has_privilege_bits(attributes: &Attributes) -> bool {
    clear_privilege_bits(attributes.mode) != attributes.mode
}

impl MountState {
    pub fn write_file(
        self: &Arc<Self>, request: &Request, handle: FileHandle, offset: u64, data: &[u8],
        (write_flags, flags): (WriteFlags, OpenFlags), reply: ReplyWrite,
    ) {
        let Some(open) = self.find_file(handle) else {
            return reply.error(Errno::EBADF);
        };
        let _context = self.runtime.enter();
        if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return self.write_back_pages(open, offset, data, reply);
        }
        let attributes = open.file.get_cached_attributes();
        let is_synchronous = has_flag(flags, SYNC_FLAGS);
        let is_privilege_cleared = write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID)
            && has_privilege_bits(&attributes);
        let (thread_id, length_bytes) = (request.pid(), data.len() as u32);
        let (inode, range) = (attributes.inode, offset..offset + u64::from(length_bytes));
        let request = WriteRequest {
            thread_id,
            is_append_mode: has_flag(flags, OFlags::APPEND),
            change: self
                .kernel_files
                .begin_change(inode, handle.0, range.clone()),
        };
        let may_follow_write_back = request.change.may_follow_write_back;
        let fast_position = match is_synchronous || is_privilege_cleared || may_follow_write_back {
            true => None,
            false => self.find_position(&open, &request),
        };
        let mut is_append = fast_position == Some(WritePosition::Append);
        let attempt = fast_position.and_then(|position| open.file.try_write(position, data));
        if attempt == Some(Ok(())) && self.try_extend_size(inode, range.clone(), is_append) {
            drop(request);
            return reply.written(length_bytes);
        }
        let attempt = attempt.ok_or_else(|| self.write_copies.copy_data(data));
        let operation = move |state: Arc<Self>| async move {
            let failure_guard = scopeguard::guard(&open.has_failed_write, |has_failed_write| {
                has_failed_write.store(true, Ordering::Relaxed)
            });
            state.wait_for_write_backs(&request.change).await?;
            if is_privilege_cleared {
                state.remove_privilege_bits(inode).await?;
            }
            match attempt {
                Ok(result) => result?,
                Err((data, _guard)) => {
                    is_append = state.buffer_request(&open, &request, data).await?
                }
            }
            if is_synchronous {
                open.file.flush().await?;
            }
            let size_guard = state
                .prepare_local_change(thread_id, inode, range, is_append)
                .await?;
            ScopeGuard::into_inner(failure_guard);
            Ok(size_guard)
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
            let (inode, range) = (attributes.inode, offset..offset + length_bytes);
            let change = is_hole_punched.then(|| {
                state
                    .kernel_files
                    .begin_change(inode, handle.0, range.clone())
            });
            if let Some(change) = &change {
                state.wait_for_write_backs(change).await?;
            }
            file.change_range(offset, length_bytes, is_hole_punched, is_size_extended)
                .await?;
            if is_size_extended {
                return state
                    .prepare_local_change(thread_id, inode, range, false)
                    .await;
            } else if is_hole_punched {
                state.invalidate_range(inode, offset, length_bytes).await?;
            }
            Ok(None)
        };
        self.dispatch_file(thread_id, handle, reply, operation, |reply, _guard| {
            reply.ok()
        });
    }
}
