//! The handles of directories, and their listings.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use fuser::{Errno, FileHandle, INodeNo};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shinglefs_client::{Client, Directory, OpenHandle, Record, RecordKind, RecordValue};
use shinglefs_protocol::file::DirectoryEntry;
use shinglefs_protocol::{Error, FileError, InodeId};

use crate::convert::{RequestResult, to_entry_error};
use crate::inodes::table::InodeTable;

struct OpenDirectory {
    listing: Arc<Directory>,
    /// Keeps the attributes on the shard after a removal. `None` if the inode was deleted before the open.
    _handle: Option<OpenHandle>,
    _record: Record,
}

/// The kernel keeps the position of a listing.
#[derive(Serialize, Deserialize)]
pub struct RecordedDirectoryHandle {
    handle: u64,
    node: u64,
    pub inode: InodeId,
}

impl RecordValue for RecordedDirectoryHandle {
    const KIND: RecordKind = RecordKind::DirectoryHandle;
}

pub struct DirectoryHandles {
    client: Client,
    nodes: Arc<InodeTable>,
    directories: Mutex<FxHashMap<u64, OpenDirectory>>,
    next_handle: AtomicU64,
}

impl DirectoryHandles {
    pub fn new(client: Client, nodes: Arc<InodeTable>) -> Self {
        Self {
            // The mount id is random, so no predecessor has used these.
            next_handle: AtomicU64::new(client.mount_id() >> 2),
            client,
            nodes,
            directories: Mutex::default(),
        }
    }

    /// Refreshes the directory's times, by which an archiver detects a change during its listing.
    pub async fn open_directory(&self, node: INodeNo, inode: InodeId) -> RequestResult<FileHandle> {
        let shard_handle = match self.client.hold_directory(inode).await {
            Err(Error::File(FileError::StaleInode)) => None,
            result => Some(result?),
        };
        let handle = self.next_handle.fetch_add(1, Ordering::Relaxed);
        let node = node.0;
        self.add_handle(
            RecordedDirectoryHandle {
                handle,
                node,
                inode,
            },
            shard_handle,
        );
        Ok(FileHandle(handle))
    }

    pub fn add_handle(&self, value: RecordedDirectoryHandle, shard_handle: Option<OpenHandle>) {
        let directory = OpenDirectory {
            listing: Arc::new(self.client.open_directory(value.inode)),
            _handle: shard_handle,
            _record: self.client.records().add_record(&value, [0; 3]),
        };
        self.directories.lock().insert(value.handle, directory);
        self.nodes
            .directories
            .write()
            .add_handle(INodeNo(value.node));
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
        // A predecessor may have released it without a reply.
        if self.directories.lock().remove(&handle.0).is_some() {
            self.nodes.directories.write().remove_handle(node);
        }
    }
}
