//! Ends the records of dropped writes whose files have been deleted, or rewritten by other mounts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::range_lease::{ListNewerRanges, NewerRanges};
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use tokio::time::sleep;

use super::FileBuffer;
use super::shard_buffer::ShardBuffer;

const PASS_INTERVAL: Duration = Duration::from_secs(10);
const BATCH_INTERVAL: Duration = Duration::from_secs(1);
const BATCH_FILE_COUNT: usize = 64;

impl ShardBuffer {
    pub(super) async fn refresh_incomplete_files(self: Arc<Self>) {
        loop {
            sleep(PASS_INTERVAL).await;
            for inodes in Vec::from_iter(self.list_incomplete_files()).chunks(BATCH_FILE_COUNT) {
                // The next pass repeats a failed request.
                join_all(
                    inodes
                        .iter()
                        .map(|inode| self.refresh_dropped_writes(*inode)),
                )
                .await;
                sleep(BATCH_INTERVAL).await;
            }
        }
    }

    /// Removes what has been deleted, or replaced by other mounts, from the record of an incomplete file.
    pub(super) async fn refresh_dropped_writes(&self, inode: InodeId) -> Result<()> {
        let latest_drop = self.change_file(inode, |file| file.dropped_writes.get_latest_drop());
        let Some((data_version, drop_count)) = latest_drop.flatten() else {
            return Ok(());
        };
        let changes = match self.list_remote_changes(inode, data_version).await {
            Err(Error::File(FileError::StaleInode)) => None,
            result => Some(result?),
        };
        self.change_file(inode, |file| {
            let record = &mut file.dropped_writes;
            match changes {
                None => record.remove_range(0..u64::MAX),
                Some(changes) if record.drop_count() == drop_count => {
                    let writes = changes
                        .ranges
                        .into_iter()
                        .filter(|newer| newer.is_single_write);
                    let truncation = changes
                        .truncated_size_bytes
                        .map(|size_bytes| size_bytes..u64::MAX);
                    (writes.map(|newer| newer.range).chain(truncation))
                        .for_each(|range| record.remove_range(range));
                }
                Some(_) => {}
            }
        });
        Ok(())
    }

    /// Lists the committed ranges after `data_version`, except for those that this mount is known to have written.
    async fn list_remote_changes(&self, inode: InodeId, data_version: u64) -> Result<NewerRanges> {
        let cluster = self.context.sessions.cluster();
        let create_request = |offset| ListNewerRanges {
            inode,
            data_version,
            offset,
        };
        let mut changes = cluster.call_shard(&create_request(0)).await?;
        while let Some(offset) = changes.next_offset {
            let page = cluster.call_shard(&create_request(offset)).await?;
            changes.ranges.extend(page.ranges);
            changes.next_offset = page.next_offset;
        }
        self.change_file(inode, |file| {
            changes.ranges = (changes.ranges.iter())
                .flat_map(|newer| file.local_versions.list_remote_parts(newer, data_version))
                .collect();
        });
        Ok(changes)
    }
}

impl FileBuffer {
    /// Returns the ranges with data that other mounts may have committed after `data_version`.
    pub(crate) async fn list_remote_ranges(&self, data_version: u64) -> Result<Vec<Range<u64>>> {
        let changes = self
            .0
            .shard
            .list_remote_changes(self.0.inode, data_version)
            .await?;
        Ok(changes
            .ranges
            .into_iter()
            .map(|newer| newer.range)
            .collect())
    }
}
