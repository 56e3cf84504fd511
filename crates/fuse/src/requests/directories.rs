//! The handles of directories, and their listings.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fuser::{Errno, FileHandle, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_client::{Client, Directory, OpenHandle};
use shinglefs_protocol::file::DirectoryEntry;
use shinglefs_protocol::{Error, FileError, InodeId};

use crate::convert::{RequestResult, to_entry_error};
use crate::inodes::table::Nodes;

struct OpenDirectory {
    listing: Arc<Directory>,
    /// Keeps the attributes on the shard after a removal. `None` if the inode was deleted before the open.
    _handle: Option<OpenHandle>,
}

pub struct DirectoryHandles {
    client: Client,
    nodes: Arc<Nodes>,
    directories: Mutex<FxHashMap<u64, OpenDirectory>>,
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
        let shard_handle = match self.client.hold_directory(inode).await {
            Err(Error::File(FileError::StaleInode)) => None,
            result => Some(result?),
        };
        let handle = self.next_handle.fetch_add(1, Ordering::Relaxed);
        let directory = OpenDirectory {
            listing: Arc::new(self.client.open_directory(inode)),
            _handle: shard_handle,
        };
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
            .map(|directory| directory.listing.clone())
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
