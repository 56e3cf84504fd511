//! Lets a cache outside this process, the kernel's, depend on leases.
//!
//! Invariant: the watcher runs before a watched record changes or ends by a recall, and so before the
//! acknowledgement of that recall and before the reply to a local mutation.

use std::time::Duration;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::Attributes;
use shinglefs_protocol::lease::CacheKey;

use super::{LeaseCache, Record, Value};

/// Attributes are watched after this many uses without a change, so a scan and a checkpoint cause no calls.
pub(super) const MIN_USE_COUNT: u8 = 8;

/// Invalidates the attributes of an inode. It runs under the cache's lock, so it must not block.
pub type Watcher = Box<dyn Fn(InodeId) + Send>;

impl Record {
    pub(super) fn is_watched(&self) -> bool {
        self.use_count >= MIN_USE_COUNT
    }

    /// Call it when the value ends or changes. For an entry, the watcher gets both of its inodes.
    pub(super) fn end_watch(&mut self, watcher: &Watcher) {
        match self.value {
            _ if !self.is_watched() => {}
            Value::Entry {
                location: (parent, _),
                target: Some(target),
            } => [parent, target.inode].into_iter().for_each(watcher),
            Value::Inode(attributes) => watcher(attributes.inode),
            Value::Entry { .. } | Value::Listing(..) => {}
        }
        self.use_count = 0;
    }
}

impl LeaseCache {
    pub fn set_watcher(&mut self, watcher: Watcher) {
        self.watcher = watcher;
    }

    /// Returns whether `name` is leased as that of `inode` for `duration` more, and then watches it.
    pub fn watch_entry(
        &mut self,
        (parent, name): (InodeId, &[u8]),
        inode: InodeId,
        duration: Duration,
    ) -> bool {
        let record = self.find_record(CacheKey::for_entry(parent, name), duration);
        let record = record.filter(|record| {
            matches!(&record.value, Value::Entry { location, target: Some(target) }
                if location.0 == parent && location.1 == name && target.inode == inode)
        });
        (record.map(|record| record.use_count = MIN_USE_COUNT)).is_some()
    }

    /// Whether an unseal must wait for this mount before `inode` can change.
    pub fn has_seal_lease(&mut self, inode: InodeId) -> bool {
        let record = self.find_record(CacheKey::for_inode(inode), Duration::ZERO);
        record.is_some_and(|record| record.seal_epoch.is_some())
    }

    /// Counts a use of `attributes`. Returns whether they are watched, and leased for `duration` more.
    pub fn watch_attributes(&mut self, attributes: &Attributes, duration: Duration) -> bool {
        let record = self.find_record(CacheKey::for_inode(attributes.inode), duration);
        let Some(record) = record
            .filter(|record| matches!(record.value, Value::Inode(leased) if leased == *attributes))
        else {
            return false;
        };
        if record.is_watched() {
            return true;
        }
        record.use_count = match record.seal_epoch {
            Some(_) => MIN_USE_COUNT,
            None => record.use_count + 1,
        };
        if record.is_watched() {
            // The kernel may have an ACL from before this lease.
            (self.watcher)(attributes.inode);
        }
        false
    }
}
