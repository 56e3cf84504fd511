//! Admits the connections to an SQLite database in WAL mode on one mount at a time.
//!
//! They share the index `DATABASE-shm` as memory, which two hosts cannot. Each process holds a shared
//! lock of one byte of it while it is connected, and repeats a refused request.
//!
//! Invariant: only one mount has granted locks of that byte.

use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use shinglefs_client::{Access, LockRequest};
use shinglefs_protocol::file::{FileLock, LockMode};
use shinglefs_protocol::session::SESSION_TIMEOUT;

use crate::convert::RequestResult;
use crate::requests::files::FileHandles;
use crate::requests::open_file::OpenFile;

/// `UNIX_SHM_DMS` in SQLite's `os_unix.c`.
const CONNECTION_LOCK_OFFSET: u64 = 128;
/// `WAL_RETRY_PROTOCOL_LIMIT` in SQLite's `wal.c`. It sleeps for 10 s in total between these attempts.
const ATTEMPT_COUNT: u32 = 100;
/// With it, SQLite's attempts outlast the lock of a dead mount.
const REFUSAL_DELAY: Duration = SESSION_TIMEOUT.checked_div(ATTEMPT_COUNT).unwrap();

impl FileHandles {
    /// Whether SQLite connects to a database with `lock`.
    pub fn is_wal_connection(&self, open: &OpenFile, lock: &FileLock) -> bool {
        [lock.first_offset, lock.last_offset] == [CONNECTION_LOCK_OFFSET; 2]
            && (self.nodes).access_node(open.cache.inode, |node| node.is_wal_index) == Some(true)
    }

    /// Call it after the shard has granted `lock`, and before this mount's next lock request of the file.
    /// Each other local holder has then been admitted, so any one holder shows which mount is connected.
    pub async fn admit_wal_connection(
        &self, open: &OpenFile, lock: FileLock, request: LockRequest,
    ) -> RequestResult<LockRequest> {
        let query = FileLock {
            mode: LockMode::Exclusive,
            ..lock
        };
        let holder = open.file.find_lock_conflict(query).await?;
        if holder.is_some_and(|holder| !open.file.is_lock_holder(&holder)) {
            drop(request);
            tokio::time::sleep(REFUSAL_DELAY).await;
            return Err(Errno::EAGAIN.into());
        }
        self.revalidate_database(open).await?;
        Ok(request)
    }

    /// SQLite has locked the database before, and another mount may have changed it since. Leases keep
    /// the pages of writable handles current.
    async fn revalidate_database(&self, index: &OpenFile) -> RequestResult<()> {
        let find_parent =
            |open: &OpenFile| (self.nodes).access_node(open.cache.inode, |node| node.parent)?;
        let may_be_database =
            |open: &&Arc<OpenFile>| open.file.access() == Access::ReadOnly && open.file.has_locks();
        let files = Vec::from_iter(self.files.read().values().filter(may_be_database).cloned());
        for open in files {
            let parents = find_parent(index).zip(find_parent(&open));
            // A file without attributes fails its own calls, and may be unrelated to the database.
            if parents.is_none_or(|(first, second)| first == second)
                && self.client.get_attributes(open.cache.inode).await.is_ok()
            {
                open.revalidate_cache().await?;
            }
        }
        Ok(())
    }
}
