//! `WRITE` and `FALLOCATE`.
//!
//! A `WRITE` has the descriptor's flags and at most 256 pages. So the mount takes the flags of the
//! call, and the rest of a larger append, from the calling thread: an append must be one write to
//! the buffer, or the appends of other mounts could be committed inside it.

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

fn is_append(flags: OpenFlags, call: Option<SystemCall>) -> bool {
    let append_override = call.and_then(|call| call.get_append_override());
    append_override.unwrap_or(has_flag(flags, OFlags::APPEND))
}

/// Returns the position of a request, unless it may be a part of a larger append.
fn find_position(
    open: &OpenFile, flags: OpenFlags, call: Option<SystemCall>, offset: u64, length_bytes: usize,
) -> Option<WritePosition> {
    if open.split_append.lock().is_some() {
        return None;
    } else if !is_append(flags, call) {
        return Some(WritePosition::At(offset));
    }
    let may_be_split = call.is_some_and(|call| call.may_exceed_request(length_bytes));
    (!may_be_split).then_some(WritePosition::Append)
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

        let fast_position = match self.system_calls.poll_call(thread_id) {
            Poll::Ready(call) if !is_synchronous && !is_privilege_cleared => {
                find_position(&open, flags, call, offset, data.len())
            }
            _ => None,
        };
        let unbuffered_data =
            match fast_position.and_then(|position| open.file.try_write(position, data)) {
                Some(Ok(())) if self.try_extend_size(attributes.inode, end_offset) => {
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
                state
                    .buffer_request(&open, thread_id, flags, offset, data)
                    .await?;
            }
            if is_synchronous {
                open.file.flush().await?;
            }
            state
                .prepare_local_change(thread_id, attributes.inode, offset..end_offset)
                .await
        };
        self.dispatch(thread_id, reply, operation, move |reply, _guard| {
            reply.written(length_bytes)
        });
    }

    /// The first request of an append buffers all bytes of its call, and the later ones nothing.
    async fn buffer_request(
        &self, open: &OpenFile, thread_id: u32, flags: OpenFlags, offset: u64, mut data: Bytes,
    ) -> RequestResult<()> {
        let call = self.system_calls.read_call(thread_id).await;
        let end_offset = offset + data.len() as u64;
        let mut append = open.split_append.lock().take().filter(|append| {
            append.remaining_range.start == offset && call.is_none_or(|call| call == append.call)
        });
        let is_buffered = append.as_ref().is_some_and(|append| append.is_buffered);
        let mut _permit = None;
        if append.is_none() && !is_append(flags, call) {
            return Ok(open
                .file
                .write_owned(WritePosition::At(offset), data)
                .await?);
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
        Ok(())
    }

    /// The write-back of mapped pages has no caller, no flags of a descriptor, and no effect on the
    /// kernel's size.
    fn write_back_pages(
        self: &Arc<Self>, open: Arc<OpenFile>, offset: u64, data: &[u8], reply: ReplyWrite,
    ) {
        let (position, length_bytes) = (WritePosition::At(offset), data.len() as u32);
        let attempt = open.file.try_write(position, data);
        let attempt = attempt.ok_or_else(|| self.write_copies.copy_data(data));
        let operation = move |state: Arc<Self>| async move {
            let result = match attempt {
                Ok(result) => result,
                Err((data, _guard)) => open.file.write_owned(position, data).await,
            };
            let inode = open.file.get_cached_attributes().inode;
            result.map_err(|error| state.record_lost_stores(inode, error))
        };
        self.dispatch(0, reply, operation, move |reply, ()| {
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
}
