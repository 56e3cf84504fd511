//! The leases that a handle takes for its writes and its cached pages.

use std::ops::Range;
use std::sync::{Arc, Weak};

use shinglefs_protocol::file::MAX_FILE_SIZE_BYTES;
use shinglefs_protocol::range_lease::LeaseMode::Map;

use super::table::{LeaseRequest, PageUse};
use super::{PageInvalidator, RangeLease, create_write_request};
use crate::write::WritePosition;
use crate::{File, PAGE_BYTES};

impl File {
    /// Waits until no other mount has buffered changes or mapped pages that a write of `length_bytes` at
    /// `position` must follow. `copied_range` is where the kernel has copied that write into its pages.
    pub async fn lease_write(
        &self,
        position: WritePosition,
        length_bytes: u64,
        copied_range: Option<Range<u64>>,
    ) -> RangeLease {
        let request = create_write_request(position, length_bytes, copied_range);
        self.buffer.acquire_lease(request).await.0
    }

    /// Does the same, or returns `None` and does nothing if that would wait.
    pub fn try_lease_write(
        &self,
        position: WritePosition,
        length_bytes: u64,
        copied_range: Option<Range<u64>>,
    ) -> Option<RangeLease> {
        let request = create_write_request(position, length_bytes, copied_range);
        self.buffer.add_request(request, false)
    }

    /// Returns the offset of the next append, by the sizes that this mount knows. Call it under its lease.
    pub(crate) fn estimate_append_offset(&self) -> u64 {
        let cached_bytes = self.get_cached_attributes().size_bytes;
        self.buffer.access_file(|file| {
            let granted = file.leases.as_ref().and_then(|leases| leases.attributes);
            let (end_offset, appended_bytes) = (file.get_pending()).map_or((0, 0), |pending| {
                (pending.end_offset, pending.appended_bytes)
            });
            let size_bytes = granted.map_or(0, |granted| granted.size_bytes);
            let size_bytes = size_bytes.max(file.committed_size_bytes);
            size_bytes.max(cached_bytes).max(end_offset) + appended_bytes
        })
    }

    /// Whether a write needs a [`super::RecordLease`], because other mounts' appends could make it exceed the
    /// size limit. No write buffers hold half of that limit. Call it under the write's lease.
    pub fn is_near_max_size(&self, position: WritePosition) -> bool {
        position == WritePosition::Append && self.estimate_append_offset() > MAX_FILE_SIZE_BYTES / 2
    }

    /// Waits until reads of `range` include every change that another mount has accepted, except for stores.
    /// Any later one first drops its pages through the file's [`PageInvalidator`].
    pub async fn lease_pages(&self, range: Range<u64>) -> RangeLease {
        debug_assert!(range.start.is_multiple_of(PAGE_BYTES as u64));
        let request = LeaseRequest {
            page_use: PageUse::Fill,
            ..LeaseRequest::new(Map, range)
        };
        let (lease, attributes) = self.buffer.acquire_lease(request).await;
        if let Some(attributes) = attributes {
            self.inode
                .extent_cache
                .lock()
                .observe_attributes(attributes);
        }
        lease
    }

    /// Call it on a writable handle, before it caches a page.
    pub fn set_page_invalidator(&self, invalidator: Weak<dyn PageInvalidator>) {
        let owner = (invalidator, Arc::downgrade(&self.inode) as _);
        (self.buffer).access_file(|file| file.get_leases().page_owner = Some(owner));
    }

    /// Whether each change of another mount since the fill of a page, except for stores, has dropped it.
    pub fn has_intact_leases(&self) -> bool {
        self.buffer.has_intact_leases()
    }
}
