//! `COPY_FILE_RANGE`. After `EOPNOTSUPP`, the kernel reads and writes the bytes instead.

use std::time::Instant;

use fuser::Errno;
use shinglefs_client::{ChangeKind, WritePosition};
use shinglefs_protocol::{Error, FileError};

use super::{FileWriter, filter_caller};
use crate::cache::size::InodeLock;
use crate::convert::RequestResult;
use crate::requests::open_file::OpenFile;
use crate::requests::privileges::UnprivilegedCaller;

/// A clone waits for its commit, so a series of shorter ranges is faster as buffered writes.
const MIN_PARTIAL_CLONE_BYTES: u64 = 1 << 20;
/// The reply of older kernels has 32 bits, and the next call must start at a page.
const MAX_CLONE_BYTES: u64 = (4 << 30) - (1 << 20);

impl FileWriter {
    /// Returns the number of bytes that `output` now shares with `input`.
    pub async fn clone_range(
        &self, (input, source_offset): (&OpenFile, u64), (output, offset): (&OpenFile, u64),
        length_bytes: u64, caller: Option<UnprivilegedCaller>,
    ) -> RequestResult<u64> {
        let (source, page_bytes) = (input.cache.inode, rustix::param::page_size() as u64);
        // The kernel limits each call to the size that it has, and sends no request for an empty one.
        if source_offset + length_bytes >= input.cache.state.lock().get_min_size() {
            let inode_lock = match source == output.cache.inode {
                true => InodeLock::Held,
                // The lock's holder may be a copy in the other direction.
                false => InodeLock::MayBeHeld,
            };
            let request_time = Instant::now();
            let attributes = self.client.get_attributes(source).await?;
            (input
                .cache
                .raise_size(&attributes, request_time, inode_lock))
            .await?;
        }
        if source.shard() != output.cache.inode.shard()
            || source == output.cache.inode
            || !offset.is_multiple_of(page_bytes)
        {
            return Err(Errno::EOPNOTSUPP.into());
        }
        let source_size_bytes = self.client.get_attributes(source).await?.size_bytes;
        let length_bytes = length_bytes.min(source_size_bytes.saturating_sub(source_offset));
        let length_bytes = length_bytes.min(MAX_CLONE_BYTES);
        let range = offset..offset + length_bytes;
        // After the reply, the kernel discards the pages that the range overlaps, with all their stores.
        let has_partial_page = !length_bytes.is_multiple_of(page_bytes)
            && range.end < output.cache.state.lock().get_max_size();
        if has_partial_page || length_bytes < MIN_PARTIAL_CLONE_BYTES.min(source_size_bytes).max(1)
        {
            return Err(Errno::EOPNOTSUPP.into());
        }
        // The kernel has started the write-back of both ranges.
        input.cache.wait_for_write_backs().await?;
        output.cache.wait_for_write_backs().await?;
        // A read reports a dropped write only if it lies in the range.
        (self.client.commit_file(source).await)
            .and_then(|()| input.file.check_read(&(0..u64::MAX)))
            .map_err(|_| Errno::EOPNOTSUPP)?;

        output.cache.state.lock().record_change_request(false);
        self.clear_privileges(output, filter_caller(output, caller))
            .await?;
        let mut lease = None;
        if output.cache.state.lock().is_mappable() {
            let position = WritePosition::At(offset);
            lease = Some(output.file.lease_write(position, length_bytes, None).await);
        }
        let change = output.file.begin_change(ChangeKind::Direct, range.clone());
        change.wait_for_predecessors().await;
        let guard = output.cache.begin_change(range);
        let result = (output.file)
            .clone_range(source, source_offset, offset, length_bytes)
            .await;
        guard.finish_change(&result);
        drop(lease);
        let range = match result {
            Ok(0)
            | Err(Error::File(
                FileError::WriteConflict | FileError::QuotaExceeded | FileError::NoSpace,
            )) => return Err(Errno::EOPNOTSUPP.into()),
            result => offset..offset + result?,
        };
        change.mark_visible();
        output.cache.drop_written_pages(&range, false).await?;
        output.cache.prepare_extension(range.end).await?;
        Ok(range.end - range.start)
    }
}
