//! The handles of directories, and their listings.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fuser::{Errno, FileHandle, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_client::{Client, Directory};
use shinglefs_protocol::file::DirectoryEntry;
use shinglefs_protocol::{Error, FileError, InodeId};

use crate::convert::{RequestResult, to_entry_error};
use crate::inodes::table::Nodes;

pub struct DirectoryHandles {
    client: Client,
    nodes: Arc<Nodes>,
    directories: Mutex<FxHashMap<u64, Arc<Directory>>>,
    next_handle: AtomicU64,
}

impl DirectoryHandles {
    pub fn new(client: Client, nodes: Arc<Nodes>) -> Self {
        Self {
            client,
            nodes,
            directories: Mutex::default(),
            next_handle: AtomicU64::new(0),
        }
    }

    /// Refreshes the directory's times, by which an archiver detects a change during its listing.
    pub async fn open_directory(&self, node: INodeNo, inode: InodeId) -> RequestResult<FileHandle> {
        match self.client.refresh_directory(inode).await {
            Ok(()) | Err(Error::File(FileError::StaleInode)) => {}
            Err(error) => return Err(error.into()),
        }
        let handle = self.next_handle.fetch_add(1, Ordering::Relaxed);
        let directory = Arc::new(self.client.open_directory(inode));
        self.directories.lock().insert(handle, directory);
        self.nodes.directories.write().add_handle(node);
        Ok(FileHandle(handle))
    }

    /// Returns the directory's parent, and up to `max_count` entries.
    pub async fn list_entries(
        &self, handle: FileHandle, after_cookie: u64, max_count: usize,
    ) -> RequestResult<(InodeId, Vec<DirectoryEntry>)> {
        let directory = self
            .directories
            .lock()
            .get(&handle.0)
            .cloned()
            .ok_or(Errno::EBADF)?;
        directory
            .list_entries(after_cookie, max_count)
            .await
            .map_err(to_entry_error)
    }

    pub fn release_directory(&self, node: INodeNo, handle: FileHandle) {
        self.nodes.directories.write().remove_handle(node);
        self.directories.lock().remove(&handle.0);
    }
}
