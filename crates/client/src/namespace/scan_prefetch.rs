//! Starts the prefetches that `directory_scans` asks for.

use std::time::Duration;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::DirectoryEntry;
use shinglefs_rpc::inherit_requester;
use tokio_util::task::AbortOnDropHandle;

use crate::Access;
use crate::Client;

/// A prefetched file is closed after this time, so an abandoned scan delays no deletion for long.
const HOLD_DURATION: Duration = Duration::from_secs(1);

impl Client {
    /// Call it when an application has looked up `file`.
    pub(crate) fn advance_scan(&self, directory: InodeId, file: InodeId) {
        let start_prefetch = |entry: DirectoryEntry, is_data_needed| {
            let client = self.clone();
            AbortOnDropHandle::new(tokio::spawn(inherit_requester(async move {
                if client.resolve_entry(directory, &entry.name).await.is_ok()
                    && is_data_needed
                    && let Ok(file) = client.open_file(entry.target.inode, Access::ReadOnly).await
                {
                    file.inode.prefetch_small_file();
                    tokio::time::sleep(HOLD_DURATION).await;
                }
            })))
        };
        self.state
            .directory_scans
            .lock()
            .record_lookup(directory, file, start_prefetch);
    }
}
