//! The state that all handles of one inode share on a mount.
//!
//! Invariants:
//! - An inode has at most one live [`OpenInode`], so all handles see one write buffer.
//! - No `OpenInode` is dropped while the table is locked, because its destructor locks the table.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::segment::Lifetime;
use shinglefs_session::{ChangeClock, FileCredit, OpenHandle};
use tokio::time::Instant;

use crate::Client;
use crate::locks::state::LockState;
use crate::mmap::pages::MappedPages;
use crate::read::{ConsumerPace, ExtentCache, Readahead};
use crate::write::FileBuffer;

/// For this long after an open, a lookup is expected to be followed by another.
const OPEN_PREDICTION_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct OpenInode {
    pub id: InodeId,
    pub client: Client,
    pub buffer: FileBuffer,
    pub extent_cache: Mutex<ExtentCache>,
    pub readahead: Mutex<Readahead>,
    pub consumer_pace: Mutex<ConsumerPace>,
    pub locks: LockState,
    pub mapped_pages: MappedPages,
    pub has_small_read_cache: AtomicBool,
    pub credit: FileCredit,
    is_writable: AtomicBool,
    /// Keeps the inode alive on its shard after its last link is removed.
    pub handle: OpenHandle,
}

#[derive(Default)]
pub(crate) struct OpenInodeTable {
    inodes: BTreeMap<InodeId, Weak<OpenInode>>,
    /// Those of `inodes` that have been opened for writing.
    writable_inodes: BTreeMap<InodeId, Weak<OpenInode>>,
    /// A change of an inode lasts from its first open for writing to its last close.
    pub write_clock: ChangeClock,
    next_file_id: u64,
    last_open_time: Option<Instant>,
}

impl OpenInodeTable {
    /// Makes later files get ids above `last_id`.
    pub fn skip_file_ids(&mut self, last_id: u64) {
        self.next_file_id = self.next_file_id.max(last_id);
    }

    pub fn generate_file_id(&mut self) -> u64 {
        self.next_file_id += 1;
        self.next_file_id
    }

    pub fn is_open_expected(&self) -> bool {
        (self.last_open_time).is_some_and(|time| time.elapsed() < OPEN_PREDICTION_DURATION)
    }
}

impl Client {
    /// Adds a handle. Returns the inode's shared state and a file id that is unique on this mount.
    pub(crate) fn register_handle(
        &self,
        handle: OpenHandle,
        attributes: Attributes,
        lifetime: Lifetime,
        access: Access,
    ) -> (Arc<OpenInode>, u64) {
        let id = attributes.inode;
        let mut table = self.state.open_inodes.lock();
        let inode = match table.inodes.get(&id).and_then(Weak::upgrade) {
            Some(inode) => inode,
            None => Arc::new(OpenInode {
                id,
                client: self.clone(),
                buffer: self.state.pipeline.open_buffer(id, lifetime),
                extent_cache: Mutex::new(ExtentCache::new(attributes)),
                readahead: Mutex::default(),
                consumer_pace: Mutex::default(),
                locks: LockState::default(),
                mapped_pages: MappedPages::default(),
                has_small_read_cache: AtomicBool::new(false),
                credit: self.state.sessions.open_file_credit(id.shard()),
                is_writable: AtomicBool::new(false),
                handle,
            }),
        };
        table.inodes.insert(id, Arc::downgrade(&inode));
        if access == Access::ReadWrite && !inode.is_writable.swap(true, Ordering::Relaxed) {
            table.writable_inodes.insert(id, Arc::downgrade(&inode));
            table.write_clock.begin_change(&id);
        }
        table.last_open_time = Some(Instant::now());
        (inode, table.generate_file_id())
    }

    /// Whether `id` is open, and has been opened for writing since it was last fully closed.
    pub fn is_writable(&self, id: InodeId) -> bool {
        self.state
            .open_inodes
            .lock()
            .writable_inodes
            .contains_key(&id)
    }

    /// Lists the inodes for which [`Client::is_writable`] holds.
    pub fn list_writable_inode_ids(&self) -> Vec<InodeId> {
        Vec::from_iter(
            self.state
                .open_inodes
                .lock()
                .writable_inodes
                .keys()
                .copied(),
        )
    }

    pub(crate) fn find_open_inode(&self, id: InodeId) -> Option<Arc<OpenInode>> {
        self.state.open_inodes.lock().inodes.get(&id)?.upgrade()
    }

    pub(crate) fn list_writable_inodes(&self) -> Vec<Arc<OpenInode>> {
        let table = self.state.open_inodes.lock();
        let inodes = table.writable_inodes.values();
        inodes.filter_map(Weak::upgrade).collect()
    }
}

impl OpenInode {
    pub fn is_writable(&self) -> bool {
        self.is_writable.load(Ordering::Relaxed)
    }
}

impl Drop for OpenInode {
    fn drop(&mut self) {
        self.finish_reads();
        self.buffer.drop_refused_stores();
        // A written file without a link counts toward its quotas until the shard learns of the close.
        if *self.is_writable.get_mut()
            && self.credit.has_quota()
            && self.extent_cache.get_mut().attributes().link_count == 0
        {
            self.handle.expedite_close();
        }
        let state = &self.client.state;
        let table = &mut *state.open_inodes.lock();
        if *self.is_writable.get_mut() {
            table.write_clock.end_change(&self.id);
        }
        for inodes in [&mut table.inodes, &mut table.writable_inodes] {
            // A concurrent open may already have replaced the entry.
            if inodes
                .get(&self.id)
                .is_some_and(|inode| inode.strong_count() == 0)
            {
                inodes.remove(&self.id);
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    ReadOnly,
    ReadWrite,
}
