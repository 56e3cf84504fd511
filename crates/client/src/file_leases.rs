//! The results of recent lookups that are leased, which answer lookups, attribute queries and opens.
//! The lease of a created file is in its `OpenInode`, and answers only attribute queries.
//!
//! Invariants:
//! - A lease is counted from before its request was sent, so it ends here before it ends on the
//!   shard.
//! - A shard does not make a mount wait for its own leases. So a record is used only if no local
//!   change of its name or inode has begun since its request, or was in progress then.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, ExtentPage, FILE_LEASE_DURATION};
use shinglefs_session::OpenHandle;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::Client;
use crate::change_clock::LogicalTime;
use crate::directory_cache::LeaseRequest;

/// Expired records are removed this often, which closes their handles.
const PURGE_INTERVAL: Duration = Duration::from_millis(50);
/// Further leases are not recorded.
const MAX_RECORD_COUNT: usize = 32 * 1024;

pub(crate) struct LeasedFile {
    pub location: (InodeId, Bytes),
    pub attributes: Attributes,
    pub content: Option<(OpenHandle, ExtentPage)>,
    pub request: LeaseRequest,
    pub write_clock_time: LogicalTime,
}

impl LeasedFile {
    fn is_expired(&self, now: Instant) -> bool {
        now >= self.request.start_time + FILE_LEASE_DURATION
    }
}

#[derive(Default)]
struct Tables {
    by_location: FxHashMap<(InodeId, Bytes), Arc<LeasedFile>>,
    by_inode: FxHashMap<InodeId, Arc<LeasedFile>>,
}

#[derive(Default)]
struct Shared {
    tables: Mutex<Tables>,
    /// Notified when a record is added to empty tables.
    filled: Notify,
}

pub(crate) struct FileLeases {
    shared: Arc<Shared>,
    _purge_task: AbortOnDropHandle<()>,
}

impl FileLeases {
    pub fn start() -> Self {
        let shared = Arc::new(Shared::default());
        let _purge_task = AbortOnDropHandle::new(tokio::spawn(purge_records(shared.clone())));
        Self {
            shared,
            _purge_task,
        }
    }

    pub fn insert_file(&self, file: LeasedFile) {
        let (file, mut tables) = (Arc::new(file), self.shared.tables.lock());
        if tables.count_records() == 0 {
            self.shared.filled.notify_one();
        }
        if tables.count_records() < MAX_RECORD_COUNT {
            tables
                .by_location
                .insert(file.location.clone(), file.clone());
            tables.by_inode.insert(file.attributes.inode, file);
        }
    }
}

impl Tables {
    fn count_records(&self) -> usize {
        self.by_location.len().max(self.by_inode.len())
    }
}

async fn purge_records(shared: Arc<Shared>) {
    loop {
        if shared.tables.lock().count_records() == 0 {
            shared.filled.notified().await;
        }
        tokio::time::sleep(PURGE_INTERVAL).await;
        let (now, mut tables) = (Instant::now(), shared.tables.lock());
        tables.by_location.retain(|_, file| !file.is_expired(now));
        tables.by_inode.retain(|_, file| !file.is_expired(now));
    }
}

impl Client {
    pub(crate) fn find_leased_entry(
        &self,
        parent: InodeId,
        name: &Bytes,
    ) -> Option<Arc<LeasedFile>> {
        self.find_valid_lease(|tables| tables.by_location.get(&(parent, name.clone())))
    }

    pub(crate) fn find_leased_inode(&self, inode: InodeId) -> Option<Arc<LeasedFile>> {
        self.find_valid_lease(|tables| tables.by_inode.get(&inode))
    }

    /// Returns the leased attributes of a file that this mount has created and not yet written.
    pub(crate) fn find_created_attributes(&self, id: InodeId) -> Option<Attributes> {
        let inode = self.find_open_inode(id)?;
        let file = inode.creation_lease.get()?;
        // Writes are in this buffer, or have left it, or belonged to an earlier `OpenInode`.
        let is_valid = inode.buffer.get_pending().is_none()
            && inode.buffer.get_commit_count() == 0
            && !(self.state.open_inodes.lock().write_clock)
                .has_change_ended(&id, file.write_clock_time)
            && self.is_lease_valid(file);
        is_valid.then_some(file.attributes)
    }

    fn is_lease_valid(&self, file: &LeasedFile) -> bool {
        let cache = &self.state.directory_cache;
        let environment = self.state.cluster.environment();
        environment.is_lease_valid(file.request.start_time, FILE_LEASE_DURATION)
            && cache.is_unchanged(file.request, &file.location, file.attributes.inode)
    }

    fn find_valid_lease(
        &self,
        find: impl FnOnce(&Tables) -> Option<&Arc<LeasedFile>>,
    ) -> Option<Arc<LeasedFile>> {
        let state = &self.state;
        let file = find(&state.file_leases.shared.tables.lock())?.clone();
        let inode = file.attributes.inode;
        let is_valid = self.is_lease_valid(&file)
            && state
                .open_inodes
                .lock()
                .write_clock
                .is_unchanged(&inode, file.write_clock_time);
        is_valid.then_some(file)
    }
}
