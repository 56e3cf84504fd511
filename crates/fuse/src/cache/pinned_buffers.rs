//! Keeps the bytes of a direct read whose buffer is a mapping of a file.
//!
//! The kernel pins the buffer's pages before it sends the request, and copies the reply into them even if an
//! invalidation has dropped them since. So the mount first stores the bytes through the caller's present
//! mapping. Those pages are then dirty, and an invalidation writes them back.
//!
//! Invariant: it stores only what the reply carries, to where the caller's call wants it, and before the reply.

use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use rustix::io::Errno;

use crate::cache::pages::PageCache;
use crate::context::callers::Caller;
use crate::context::write_calls::WriteSource;
use crate::convert::{RequestResult, run_blocking};

/// The store pins its pages too, so an invalidation during its copy makes it start again.
const MAX_ATTEMPT_COUNT: usize = 16;

/// Returns the addresses and lengths to which `thread` reads `length_bytes` at `offset` of the file of `cache`.
/// Returns `None` unless it sleeps in such a call. It blocks.
fn find_buffers(
    thread: Caller, cache: &PageCache, offset: u64, length_bytes: usize,
) -> Option<Vec<[usize; 2]>> {
    let Poll::Ready(Some(call)) = thread.poll_system_call() else {
        return None;
    };
    let [descriptor, address, count, call_offset, ..] = call.arguments;
    let (is_vectored, has_offset) = match call.number {
        libc::SYS_read => (false, false),
        libc::SYS_pread64 => (false, true),
        libc::SYS_readv => (true, false),
        libc::SYS_preadv | libc::SYS_preadv2 => (true, call_offset != u64::MAX),
        _ => return None,
    };
    let call_offset = match has_offset {
        true => call_offset,
        // The kernel advances it at the end of the call.
        false => thread.read_file_position(descriptor as u32)?,
    };
    let start = offset.checked_sub(call_offset)? as usize;
    let memory = WriteSource {
        address: address as usize,
        count: count as usize,
        is_vectored,
    };
    let buffers = memory.list_buffers(thread, start..start + length_bytes)?;
    let total_bytes: usize = buffers.iter().map(|[_, length_bytes]| length_bytes).sum();
    (total_bytes == length_bytes
        && !thread.has_private_pages(&buffers)
        && cache.has_descriptor(thread, descriptor as u32))
    .then_some(buffers)
}

/// Call it before `data` answers a direct read of `thread` at `offset`. It does nothing for a caller whose memory
/// the mount cannot access.
pub async fn store_read_data(
    thread: Caller, cache: Arc<PageCache>, offset: u64, data: Vec<Bytes>,
) -> RequestResult<()> {
    // It has no timeout, because a store after the reply could replace the caller's later bytes.
    run_blocking(move || {
        let length_bytes = data.iter().map(Bytes::len).sum();
        let Some(buffers) = find_buffers(thread, &cache, offset, length_bytes) else {
            return Ok(());
        };
        let data = data.concat();
        let is_finished = |_| {
            !thread.write_memory(&buffers, &data) || thread.read_memory(&buffers).is_none_or(|content| content == data)
        };
        if (0..MAX_ATTEMPT_COUNT).any(is_finished) {
            return Ok(());
        }
        tracing::error!(inode = %cache.inode, offset, "a read fails, because the pages of its buffer keep changing");
        Err(Errno::IO.into())
    })
    .await
}
