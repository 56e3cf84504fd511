//! Admits the connections to an SQLite database in WAL mode on one mount at a time.
//!
//! They share the index `DATABASE-shm` as memory, which two hosts cannot. Each process holds a shared
//! lock of one byte of it while it is connected, and repeats a refused request for 10 s.
//!
//! Invariant: only one mount has granted locks of that byte.

use std::sync::Arc;

use fuser::Errno;
use shinglefs_client::Access;
use shinglefs_protocol::file::{FileLock, LockMode};

use crate::convert::RequestResult;
use crate::requests::files::FileHandles;
use crate::requests::open_file::OpenFile;

/// `UNIX_SHM_DMS` in SQLite's `os_unix.c`.
const CONNECTION_LOCK_OFFSET: u64 = 128;

impl FileHandles {
    /// Whether SQLite connects to a database with `lock`, if that is its owner's first one of the file.
    pub fn is_wal_connection(&self, open: &OpenFile, lock: &FileLock) -> bool {
        [lock.first_offset, lock.last_offset] == [CONNECTION_LOCK_OFFSET; 2]
            && (self.nodes).access_node(open.cache.inode, |node| node.is_wal_index) == Some(true)
    }

    /// Call it after the shard has granted `lock`, and before this mount's next lock request of the file.
    /// Each other local holder has then been admitted, so any one holder shows which mount is connected.
    pub async fn admit_wal_connection(&self, open: &OpenFile, lock: FileLock) -> RequestResult<()> {
        let query = FileLock {
            mode: LockMode::Exclusive,
            ..lock
        };
        let holder = open.file.find_lock_conflict(query).await?;
        if holder.is_some_and(|holder| !open.file.is_lock_holder(&holder)) {
            return Err(Errno::EAGAIN.into());
        }
        self.revalidate_database(open).await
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
            if parents.is_none_or(|(first, second)| first == second) {
                self.client.get_attributes(open.cache.inode).await?;
                open.revalidate_cache().await?;
            }
        }
        Ok(())
    }
}
