//! Ends the records of dropped writes whose files have been deleted, or rewritten by other mounts.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::data_changes::ListDataChanges;
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use tokio::time::sleep;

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
        let Some((data_version, drop_time)) = latest_drop.flatten() else {
            return Ok(());
        };
        let sessions = &self.context.sessions;
        let request = ListDataChanges {
            inode,
            data_version,
            mount_id: sessions.mount_id(),
        };
        let reply = match sessions.cluster().call_shard(&request).await {
            Err(Error::File(FileError::StaleInode)) => None,
            result => Some(result?),
        };
        let wall_time = sessions.cluster().environment().get_wall_time();
        self.change_file(inode, |file| {
            let record = &mut file.dropped_writes;
            match reply {
                None => record.remove_range(0..u64::MAX),
                Some(_)
                    if record
                        .get_latest_drop()
                        .is_none_or(|(_, time)| time != drop_time) => {}
                Some(reply) => record.record_remote_changes(&reply, drop_time.elapsed(), wall_time),
            }
        });
        Ok(())
    }
}
