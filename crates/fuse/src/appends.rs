//! Decides whether a `WRITE` appends, and keeps the requests of one append together and in order.
//!
//! A `WRITE` has the descriptor's flags and at most 256 pages. So the mount takes the flags of the
//! call, and the rest of a larger append, from the calling thread: an append must be one write to
//! the buffer, or the appends of other mounts could be committed inside it.

use std::io;
use std::ops::Range;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use shinglefs_client::WritePosition;

use crate::convert::RequestResult;
use crate::dispatch::MountState;
use crate::files::OpenFile;
use crate::range_change::RangeChange;
use crate::system_calls::SystemCall;

const PREDECESSOR_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// After this many polls without an earlier request, an append's offset is taken for the kernel's size.
const MAX_PREDECESSOR_POLL_COUNT: usize = 500;
/// A larger append is buffered request by request.
pub const MAX_ATOMIC_APPEND_BYTES: usize = 64 << 20;

/// An append whose first request has been answered. The kernel holds the inode's lock until its last.
pub struct SplitAppend {
    call: SystemCall,
    /// The kernel's offsets of the later requests.
    remaining_range: Range<u64>,
    is_buffered: bool,
}

/// A `WRITE` in progress, without its data.
pub struct WriteRequest {
    pub thread_id: u32,
    pub is_append_mode: bool,
    pub change: RangeChange,
}

impl WriteRequest {
    fn get_position(&self, call: Option<SystemCall>) -> WritePosition {
        let append_override = call.and_then(|call| call.get_append_override());
        if append_override.unwrap_or(self.is_append_mode) {
            WritePosition::Append
        } else if call.is_none() && self.change.is_unseen {
            // The call may have `RWF_APPEND`, and must then not replace bytes.
            WritePosition::Exclusive(self.change.range.start)
        } else {
            WritePosition::At(self.change.range.start)
        }
    }

    fn may_append(&self) -> bool {
        self.is_append_mode || self.change.is_unseen || self.change.is_at_likely_size()
    }

    /// The kernel sends all requests of an asynchronous append at once, and threads take them in any order.
    async fn wait_for_predecessor(&self) {
        let mut poll_count = 0;
        loop {
            if !self.change.has_predecessor() {
                poll_count += 1;
                if poll_count > MAX_PREDECESSOR_POLL_COUNT || self.change.is_at_likely_size() {
                    return;
                }
            }
            tokio::time::sleep(PREDECESSOR_POLL_INTERVAL).await;
        }
    }
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Option<T> {
    tokio::task::spawn_blocking(operation).await.ok()?.ok()
}

impl MountState {
    /// Returns the position of `request`, unless it needs [`Self::buffer_request`].
    pub fn find_position(&self, open: &OpenFile, request: &WriteRequest) -> Option<WritePosition> {
        let range = &request.change.range;
        if open.split_append.lock().is_some() {
            return None;
        } else if !request.may_append() {
            return Some(WritePosition::At(range.start));
        }
        let Poll::Ready(call) = self.system_calls.poll_call(request.thread_id) else {
            return None;
        };
        let call = call.filter(SystemCall::is_write);
        let is_whole_append = request.is_append_mode
            && call
                .is_some_and(|call| !call.may_exceed_request((range.end - range.start) as usize));
        Some(request.get_position(call))
            .filter(|position| *position != WritePosition::Append || is_whole_append)
    }

    /// A thread that has submitted asynchronous I/O can be in any other call by now.
    async fn read_write_call(
        &self, request: &WriteRequest, first_bytes: Option<Bytes>,
    ) -> Option<SystemCall> {
        let call = self
            .system_calls
            .read_call(request.thread_id)
            .await
            .filter(SystemCall::is_write)?;
        match first_bytes.filter(|_| call.get_append_override().is_some()) {
            Some(data) => run_blocking(move || call.has_prefix(&data))
                .await?
                .then_some(call),
            None => Some(call),
        }
    }

    /// The first request of an append buffers all bytes of its call, and the later ones nothing.
    /// Returns whether the call appends.
    pub async fn buffer_request(
        &self, open: &OpenFile, request: &WriteRequest, mut data: Bytes,
    ) -> RequestResult<bool> {
        let Range {
            start: offset,
            end: end_offset,
        } = request.change.range;
        let append = open
            .split_append
            .lock()
            .take_if(|append| append.remaining_range.start == offset || request.may_append());
        let mut append = append.filter(|append| append.remaining_range.start == offset);
        let mut call = None;
        if append.is_some() || request.may_append() {
            let may_set_append = append.is_none() && !request.is_append_mode;
            call = self
                .read_write_call(request, may_set_append.then(|| data.clone()))
                .await;
        }
        append.take_if(|append| call.is_some_and(|call| call != append.call));
        let is_buffered = append.as_ref().is_some_and(|append| append.is_buffered);
        let position = request.get_position(call);
        if append.is_none() && position != WritePosition::Append {
            open.file.write_owned(position, data).await?;
            return Ok(false);
        } else if append.is_none() && call.is_none() {
            // Only `RWF_NOAPPEND` explains such an offset. Kernels without that flag return this errno.
            if request.change.is_below_kernel_size(open.opened_size_bytes) {
                return Err(Errno::EOPNOTSUPP.into());
            }
            request.wait_for_predecessor().await;
        }
        let mut _permit = None;
        if append.is_none()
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
}
