//! Keeps an unknown caller's `RWF_APPEND` from replacing the bytes that another mount has committed.
//!
//! Its request is that of a `pwrite` at the kernel's size. So the mount raises that size and refuses it
//! with `EINTR`. A repeated append then has the new size as its offset, and a `pwrite` still has the old one.

use std::ops::Range;
use std::time::Instant;

use fuser::Errno;
use shinglefs_client::RangeLease;

use crate::cache::racing_requests::LOCKED_PAGE_TIMEOUT;
use crate::cache::size::InodeLock;
use crate::cache::state::CacheState;
use crate::convert::RequestResult;
use crate::requests::open_file::OpenFile;

/// A write that may be a part of an append.
pub struct AmbiguousWrite {
    range: Range<u64>,
    /// The kernel's size at the request's arrival, or a lower one.
    known_size_bytes: u64,
    may_be_first: bool,
}

impl OpenFile {
    /// Hosts that rewrite one file at once send the same requests as appenders. So no write is ambiguous
    /// through a handle whose mount has truncated the file.
    pub fn is_rewriting(&self, state: &CacheState) -> bool {
        self.is_opened_for_rewrite || state.is_truncated_since(self.open_time)
    }
}

impl AmbiguousWrite {
    /// Call it when the request arrives.
    pub fn new(open: &OpenFile, range: &Range<u64>) -> Option<Self> {
        let state = open.cache.state.lock();
        let is_repeated = state.get_suspected_offset() == Some(range.start);
        let (known_size_bytes, _) = state.get_size_bounds();
        let is_exempt = open.is_rewriting(&state);
        (!is_exempt && (is_repeated || range.start >= known_size_bytes)).then(|| Self {
            range: range.clone(),
            known_size_bytes: known_size_bytes.min(range.start),
            may_be_first: is_repeated || state.may_have_size(range.start),
        })
    }

    /// Call it when a request arrives that this worker or the next will execute later, maybe after a raise.
    pub fn record_deferral(open: &OpenFile, range: &Range<u64>) {
        if Self::new(open, range).is_some_and(|write| write.may_be_first) {
            (open.cache.state.lock()).set_suspected_offset(Some(range.start));
        }
    }

    /// A write-back also commits the zeros around its stores, and some programs allocate by writing zeros.
    async fn has_nonzero_byte(&self, open: &OpenFile) -> bool {
        let Range { start, end } = self.range;
        let result = open.file.read(start, (end - start) as usize).await;
        result.is_ok_and(|buffers| buffers.iter().flatten().any(|byte| *byte != 0))
    }

    /// Whether the write needs [`Self::check_range`]. Call it under the write's lease.
    pub async fn has_file_grown(&self, open: &OpenFile) -> RequestResult<bool> {
        let attributes = open.cache.client.get_attributes(open.cache.inode).await?;
        let has_grown = attributes.size_bytes > self.known_size_bytes;
        let mut state = open.cache.state.lock();
        if !has_grown && state.get_suspected_offset() == Some(self.range.start) {
            state.set_suspected_offset(None);
        }
        Ok(has_grown)
    }

    /// Call it after the earlier requests of the call. Returns the write's `lease`, unless it is refused.
    pub async fn check_range(
        self, open: &OpenFile, lease: RangeLease,
    ) -> RequestResult<RangeLease> {
        let (cache, request_time) = (open.cache.clone(), Instant::now());
        let attributes = cache.client.get_attributes(cache.inode).await?;
        let may_be_append = self.may_be_first || cache.state.lock().may_have_size(self.range.start);
        let is_refused = may_be_append
            && open.file.has_committed_data(self.range.clone()).await?
            && open.has_remote_change(attributes.data_version).await
            && self.has_nonzero_byte(open).await;
        let lease = (!is_refused).then_some(lease);
        if is_refused {
            // The call's other requests must arrive before the raise, so that they fail too.
            let _ = cache.kernel.wait_for_requests().await;
            (cache.state.lock()).set_suspected_offset(Some(self.range.start));
        }
        let raise = tokio::spawn(async move {
            cache
                .raise_size(&attributes, request_time, InodeLock::MayBeHeld)
                .await
        });
        if let Some(lease) = lease {
            return Ok(lease);
        }
        // The raise may wait for a page that this write has locked.
        if let Ok(Ok(Ok(()))) = tokio::time::timeout(LOCKED_PAGE_TIMEOUT, raise).await {
            open.cache.state.lock().set_suspected_offset(None);
        }
        Err(Errno::EINTR.into())
    }
}
