//! Keeps the bytes of an extending cached write on kernels whose write-backs zero them.
//!
//! The kernel copies such a write into the last page, unlocks that page, and raises its size only at the end
//! of the call. From Linux 6.17 until 7.3, a write-back in between zeroes the page from the old size on.
//! The request refers to the page, so it can have those zeros too.
//!
//! Invariants, for the bytes of a write above the old size in that page:
//! - A zero is buffered only if the caller's memory has it, or if the page has had no write-back.
//! - The page is dropped before the reply. Its next fill raises the size first; see `zeroing`.
//! - Until that fill they are padding, so a late write-back commits no zeros there.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use fuser::Errno;
use procfs::KernelVersion;
use shinglefs_client::RangeChange;
use shinglefs_protocol::range_lease::intersect_ranges;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::cache::cached_writes::CachedWrite;
use crate::cache::pages::{PageCache, round_to_pages};
use crate::cache::size::SIZE_CHANGE_TIMEOUT;
use crate::context::callers::SystemCall;
use crate::context::write_calls::WriteCall;
use crate::convert::RequestResult;

/// No FUSE version identifies the fix of the regression.
static MAY_LACK_KERNEL_FIX: LazyLock<bool> = LazyLock::new(|| {
    let release = rustix::system::uname()
        .release()
        .to_string_lossy()
        .into_owned();
    !KernelVersion::from_str(&release).is_ok_and(|version| version >= KernelVersion::new(7, 3, 0))
});

/// Returns the bytes that `call` writes to `part` of the `range` of one of its requests. It blocks.
fn read_caller_bytes(
    call: SystemCall, range: Range<u64>, part: Range<u64>, is_append: bool,
) -> Option<Vec<u8>> {
    let write = WriteCall::new(call)?;
    let [descriptor, _, _, offset, ..] = call.arguments;
    let has_offset = ![libc::SYS_write, libc::SYS_writev].contains(&call.number);
    let length_bytes = (range.end - range.start) as usize;
    let has_one_request = || write.read_bytes(length_bytes..length_bytes + 1) == Some(Vec::new());
    let call_offset = if has_one_request() {
        range.start
    } else if is_append || write.append_override == Some(true) {
        return None;
    } else if has_offset && offset != u64::MAX {
        offset
    } else {
        // The kernel advances it at the end of the call.
        call.caller.read_file_position(descriptor as u32)?
    };
    let start = part.start.checked_sub(call_offset)? as usize;
    let part_bytes = (part.end - part.start) as usize;
    (write.read_bytes(start..start + part_bytes)).filter(|bytes| bytes.len() == part_bytes)
}

/// Returns the part of a cached write of `range` that a write-back can zero, or may have zeroed.
pub(super) fn find_zeroable_range(cache: &PageCache, range: &Range<u64>) -> Option<Range<u64>> {
    if !(cache.kernel.features.is_write_back_awaited && *MAY_LACK_KERNEL_FIX) {
        return None;
    }
    let state = cache.state.lock();
    let (min_bytes, max_bytes) = state.get_size_bounds();
    let end_offset = max_bytes.next_multiple_of(rustix::param::page_size() as u64);
    let part = intersect_ranges(
        range,
        &(min_bytes.max(state.get_confirmed_size())..end_offset),
    )?;
    let pages = round_to_pages(&part)?;
    // Otherwise the page is unreadable, so it is clean, and the writer keeps it locked.
    let may_be_dirty = state.has_padded_page()
        || range.start <= pages.start && pages.end <= range.end
        || cache.racing_requests.find_write_back(&pages).is_some();
    (state.is_mappable() && may_be_dirty).then_some(part)
}

impl CachedWrite<'_> {
    /// Returns the bytes to write instead of the request's `data`, if the kernel has zeroed some of its `part`.
    /// Fails with `EINTR` if it may have, and the caller's bytes are unknown. It ends `change` before it waits.
    pub async fn restore_zeroed_bytes(
        &self, data: &Bytes, part: Range<u64>, call: Option<SystemCall>, is_append: bool,
        change: &mut Option<RangeChange>,
    ) -> RequestResult<Option<Vec<u8>>> {
        let indexes = self.get_indexes(&part);
        if !data[indexes.clone()].contains(&0) {
            return Ok(None);
        }
        // The caller's memory may be a page of this file, whose fill waits for the change, as a write-back does.
        *change = None;
        let (range, caller_part) = (self.range.clone(), part.clone());
        let read = spawn_blocking(move || read_caller_bytes(call?, range, caller_part, is_append));
        // That page may also be the one that the write has locked.
        if let Ok(Ok(Some(bytes))) = timeout(SIZE_CHANGE_TIMEOUT, read).await {
            return Ok((bytes != data[indexes.clone()])
                .then(|| [&data[..indexes.start], &bytes, &data[indexes.end..]].concat()));
        }
        // This waits for a write-back in progress.
        let pages = round_to_pages(&part).expect("the part is not empty");
        self.drop_unlocked_pages(pages.clone()).await;
        let requests = &self.open.cache.racing_requests;
        requests.find_write_back(&pages).map_or(Ok(None), |id| {
            requests.report_write_back(id);
            Err(Errno::EINTR.into())
        })
    }
}
