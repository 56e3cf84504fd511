//! `WRITE` and `FALLOCATE`.
//!
//! A `WRITE` has the descriptor's flags and at most 256 pages. So the mount takes the flags of the
//! call, and the rest of a larger append, from the calling thread: an append must be one write to
//! the buffer, or the appends of other mounts could be committed inside it.
//!
//! If the call is unknown, only the offset can tell: an append starts at the kernel's size.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use fuser::{
    Errno, FallocateFlags, FileHandle, OpenFlags, ReplyEmpty, ReplyWrite, Request, WriteFlags,
};
use rustix::fs::OFlags;
use shinglefs_client::WritePosition;
use shinglefs_protocol::file::{Attributes, SetAttributes, clear_privilege_bits};
use shinglefs_protocol::{Error, InodeId};

use crate::convert::{RequestError, RequestResult};
use crate::dispatch::MountState;
use crate::files::{OpenFile, has_flag};
use crate::kernel_files::KernelFile;
use crate::size_history::SizeEpoch;
use crate::system_calls::SystemCall;

/// The bits of `O_SYNC`, which include the bit of `O_DSYNC`.
const SYNC_FLAGS: OFlags = OFlags::SYNC;
/// A larger append is buffered request by request.
pub const MAX_ATOMIC_APPEND_BYTES: usize = 64 << 20;

/// An append whose first request has been answered. The kernel holds the inode's lock until its last.
pub struct SplitAppend {
    call: SystemCall,
    /// The kernel's offsets of the later requests.
    remaining_range: Range<u64>,
    is_buffered: bool,
}

fn has_privilege_bits(attributes: &Attributes) -> bool {
    clear_privilege_bits(attributes.mode) != attributes.mode
}

/// What a `WRITE` says about its position.
#[derive(Clone, Copy)]
struct WriteTarget {
    offset: u64,
    is_append_mode: bool,
    /// The last epoch in which `offset` may have been the kernel's size.
    size_epoch: Option<SizeEpoch>,
}

impl WriteTarget {
    fn get_position(
        self, open: &OpenFile, call: Option<SystemCall>,
    ) -> Result<WritePosition, Errno> {
        let append_override = call.and_then(|call| call.get_append_override());
        let is_append = append_override.unwrap_or(self.is_append_mode);
        match (call, is_append) {
            // Only `RWF_NOAPPEND` explains the offset. Kernels without that flag return this errno.
            (None, true) if self.size_epoch.is_none() => Err(Errno::EOPNOTSUPP),
            (_, true) => Ok(WritePosition::Append),
            // The call may have `RWF_APPEND`, and must then not replace bytes.
            (None, false) if self.size_epoch >= Some(*open.size_epoch.lock()) => {
                Ok(WritePosition::Exclusive(self.offset))
            }
            (_, false) => Ok(WritePosition::At(self.offset)),
        }
    }

    /// Returns the position, unless the request is refused or may be a part of a larger append.
    fn find_fast_position(
        self, open: &OpenFile, call: Option<SystemCall>, length_bytes: usize,
    ) -> Option<WritePosition> {
        let position = self.get_position(open, call).ok()?;
        let may_be_split = position == WritePosition::Append
            && call.is_some_and(|call| call.may_exceed_request(length_bytes));
        (!may_be_split && open.split_append.lock().is_none()).then_some(position)
    }
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Option<T> {
    tokio::task::spawn_blocking(operation).await.ok()?.ok()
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
        let end_offset = offset + u64::from(length_bytes);
        let match_write = |file: &mut KernelFile| file.match_write(offset..end_offset);
        let target = WriteTarget {
            offset,
            is_append_mode: has_flag(flags, OFlags::APPEND),
            size_epoch: (self.kernel_files.access_file(attributes.inode, match_write)).flatten(),
        };

        let inode = attributes.inode;
        let change = self.kernel_files.begin_change(inode, offset..end_offset);
        let must_wait = is_synchronous || is_privilege_cleared || change.may_follow_write_back;
        let fast_position = match self.system_calls.poll_call(thread_id) {
            Poll::Ready(call) if !must_wait => target.find_fast_position(&open, call, data.len()),
            _ => None,
        };
        let mut is_append = fast_position == Some(WritePosition::Append);
        let unbuffered_data =
            match fast_position.and_then(|position| open.file.try_write(position, data)) {
                Some(Ok(())) if self.try_extend_size(inode, end_offset, is_append) => {
                    drop(change);
                    return reply.written(length_bytes);
                }
                Some(Ok(())) => None,
                Some(Err(error)) => {
                    drop(change);
                    return reply.error(RequestError::from(error).0);
                }
                None => Some(self.write_copies.copy_data(data)),
            };
        let operation = move |state: Arc<Self>| async move {
            let change = change;
            if change.may_follow_write_back {
                state
                    .invalidate_range(inode, offset, length_bytes.into())
                    .await?;
            }
            if is_privilege_cleared {
                state.remove_privilege_bits(inode).await?;
            }
            if let Some((data, _guard)) = unbuffered_data {
                is_append = state.buffer_request(&open, thread_id, target, data).await?;
            }
            if is_synchronous {
                open.file.flush().await?;
            }
            state
                .prepare_local_change(thread_id, inode, offset..end_offset, is_append)
                .await
        };
        self.dispatch(thread_id, reply, operation, move |reply, _guard| {
            reply.written(length_bytes)
        });
    }

    /// The first request of an append buffers all bytes of its call, and the later ones nothing.
    /// Returns whether the call appends.
    async fn buffer_request(
        &self, open: &OpenFile, thread_id: u32, target: WriteTarget, mut data: Bytes,
    ) -> RequestResult<bool> {
        let call = self.system_calls.read_call(thread_id).await;
        let (offset, end_offset) = (target.offset, target.offset + data.len() as u64);
        let mut append = open.split_append.lock().take().filter(|append| {
            append.remaining_range.start == offset && call.is_none_or(|call| call == append.call)
        });
        let is_buffered = append.as_ref().is_some_and(|append| append.is_buffered);
        let mut _permit = None;
        let position = target.get_position(open, call)?;
        if append.is_none() && position != WritePosition::Append {
            open.file.write_owned(position, data).await?;
            return Ok(false);
        } else if append.is_none()
            && let Some(call) = call.filter(|call| call.may_exceed_request(data.len()))
        {
            let describe_call = move || Ok((call.list_buffers()?, call.read_file_size_limit()?));
            let (buffers, limit_bytes) = run_blocking(describe_call).await.ok_or(Errno::EIO)?;
            let total_bytes: usize = buffers.iter().map(|buffer| buffer.1).sum();
            let append = append.insert(SplitAppend {
                call,
                remaining_range: offset..offset + total_bytes as u64,
                is_buffered: false,
            });
            if (data.len() + 1..=MAX_ATOMIC_APPEND_BYTES).contains(&total_bytes)
                && append.remaining_range.end <= limit_bytes
            {
                _permit = Some(self.append_budget.acquire_many(total_bytes as u32).await);
                // At an unreadable address, the kernel ends the call after the preceding requests.
                let content = run_blocking(move || call.read_buffers(&buffers)).await;
                // The content differs if the kernel writes bytes of its own during the call.
                if let Some(content) = content.filter(|content| content.starts_with(&data)) {
                    (data, append.is_buffered) = (content.into(), true);
                }
            }
        }
        if !is_buffered {
            open.file.write_owned(WritePosition::Append, data).await?;
        }
        if let Some(mut append) = append.filter(|append| end_offset < append.remaining_range.end) {
            append.remaining_range.start = end_offset;
            *open.split_append.lock() = Some(append);
        }
        Ok(true)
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
            let change =
                is_hole_punched.then(|| state.kernel_files.begin_change(inode, range.clone()));
            if change
                .as_ref()
                .is_some_and(|change| change.may_follow_write_back)
            {
                state.invalidate_range(inode, offset, length_bytes).await?;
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
