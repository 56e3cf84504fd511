//! Leased entries that name directories, and leased directory attributes.
//!
//! Invariants:
//! - A lease is counted from before its request was sent, so it ends here before it ends on the
//!   shard.
//! - A shard does not make a session wait for its own leases. So a local mutation removes what it
//!   may change, and no reply to a request that overlapped the mutation is cached.
//! - Mutation replies update only times and counts, which no lease covers.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shinglefs_environment::Environment;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, DIRECTORY_LEASE_DURATION};
use tokio::time::Instant;

use crate::LeasedAttributes;
use crate::change_clock::{ChangeClock, LogicalTime};

/// The most entries, and the most attribute records. A full table is cleared.
const MAX_RECORD_COUNT: usize = 32 * 1024;
/// Subtracted from each lease, for clock rate differences and the kernel's timer granularity.
const LEASE_MARGIN: Duration = Duration::from_millis(50);
const LEASE_DURATION: Duration = DIRECTORY_LEASE_DURATION.saturating_sub(LEASE_MARGIN);

#[derive(Hash)]
enum Key {
    Entry(InodeId, Bytes),
    Attributes(InodeId),
}

/// Taken before a request that may return a lease is sent.
#[derive(Clone, Copy)]
pub struct LeaseRequest {
    clock_time: LogicalTime,
    pub start_time: Instant,
}

impl LeaseRequest {
    fn get_expiry(&self) -> Instant {
        self.start_time + LEASE_DURATION
    }
}

#[derive(Default)]
struct Tables {
    clock: ChangeClock,
    entries: FxHashMap<(InodeId, Bytes), (InodeId, Instant)>,
    attributes: FxHashMap<InodeId, LeasedAttributes>,
}

pub struct DirectoryCache {
    environment: Environment,
    tables: Mutex<Tables>,
}

/// Keeps its keys out of the cache until it is dropped.
pub struct MutationGuard<'a> {
    cache: &'a DirectoryCache,
    keys: Vec<Key>,
}

impl Drop for MutationGuard<'_> {
    fn drop(&mut self) {
        let mut tables = self.cache.tables.lock();
        for key in &self.keys {
            tables.clock.end_change(key);
        }
    }
}

impl DirectoryCache {
    pub fn new(environment: Environment) -> Self {
        Self {
            environment,
            tables: Mutex::default(),
        }
    }

    fn is_lease_valid(&self, expiry: Instant) -> bool {
        (self.environment).is_lease_valid(expiry - LEASE_DURATION, LEASE_DURATION)
    }

    pub fn begin_request(&self) -> LeaseRequest {
        LeaseRequest {
            clock_time: self.tables.lock().clock.get_time(),
            start_time: Instant::now(),
        }
    }

    /// Whether no local mutation of the entry or of `inode` has been in progress since `request`.
    pub fn is_unchanged(
        &self,
        request: LeaseRequest,
        (parent, name): &(InodeId, Bytes),
        inode: InodeId,
    ) -> bool {
        let keys = [Key::Entry(*parent, name.clone()), Key::Attributes(inode)];
        let clock = &self.tables.lock().clock;
        keys.iter()
            .all(|key| clock.is_unchanged(key, request.clock_time))
    }

    /// Returns the directory that the entry names, and the expiry of the entry's lease.
    pub fn get_entry(&self, parent: InodeId, name: &Bytes) -> Option<(InodeId, Instant)> {
        let entry = *self.tables.lock().entries.get(&(parent, name.clone()))?;
        self.is_lease_valid(entry.1).then_some(entry)
    }

    pub fn get_attributes(&self, inode: InodeId) -> Option<LeasedAttributes> {
        let record = *self.tables.lock().attributes.get(&inode)?;
        self.is_lease_valid(record.lease_expiry?).then_some(record)
    }

    /// Returns the expiry of the lease, or `None` if a local mutation has voided it.
    pub fn insert_entry(
        &self,
        request: LeaseRequest,
        parent: InodeId,
        name: &Bytes,
        directory: InodeId,
    ) -> Option<Instant> {
        let mut tables = self.tables.lock();
        let key = Key::Entry(parent, name.clone());
        if !tables.clock.is_unchanged(&key, request.clock_time) {
            return None;
        }
        if tables.entries.len() >= MAX_RECORD_COUNT {
            tables.entries.clear();
        }
        let record = (directory, request.get_expiry());
        tables.entries.insert((parent, name.clone()), record);
        Some(request.get_expiry())
    }

    pub fn insert_attributes(
        &self,
        request: LeaseRequest,
        attributes: Attributes,
    ) -> LeasedAttributes {
        let mut tables = self.tables.lock();
        let key = Key::Attributes(attributes.inode);
        if !tables.clock.is_unchanged(&key, request.clock_time) {
            return attributes.into();
        }
        let record = tables.get_or_insert_record(attributes);
        let previous = std::mem::replace(&mut record.attributes, attributes);
        copy_newer_times(&mut record.attributes, &previous);
        record.lease_expiry = Some(request.get_expiry());
        *record
    }

    /// Records the attributes that a mutation returned for its parent. The lease is not extended.
    pub fn refresh_parent(&self, attributes: Attributes) {
        let mut tables = self.tables.lock();
        let record = tables.get_or_insert_record(attributes);
        copy_newer_times(&mut record.attributes, &attributes);
    }

    /// Removes `entries`, the attributes of the directories that they name, and those of `inode`.
    pub fn begin_mutation(
        &self,
        entries: &[(InodeId, &Bytes)],
        inode: Option<InodeId>,
    ) -> MutationGuard<'_> {
        let mut tables = self.tables.lock();
        let mut keys = Vec::new();
        let mut inodes = Vec::from_iter(inode);
        for &(parent, name) in entries {
            let record = tables.entries.remove(&(parent, name.clone()));
            inodes.extend(record.map(|(directory, _)| directory));
            keys.push(Key::Entry(parent, name.clone()));
        }
        for inode in inodes {
            tables.attributes.remove(&inode);
            keys.push(Key::Attributes(inode));
        }
        for key in &keys {
            tables.clock.begin_change(key);
        }
        MutationGuard { cache: self, keys }
    }
}

impl Tables {
    fn get_or_insert_record(&mut self, attributes: Attributes) -> &mut LeasedAttributes {
        if self.attributes.len() >= MAX_RECORD_COUNT {
            self.attributes.clear();
        }
        self.attributes
            .entry(attributes.inode)
            .or_insert(attributes.into())
    }
}

fn copy_newer_times(target: &mut Attributes, source: &Attributes) {
    if source.change_time >= target.change_time {
        *target = Attributes {
            mode: target.mode,
            uid: target.uid,
            gid: target.gid,
            ..*source
        };
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::file::Timestamp;

    use super::*;
    use crate::attributes::tests::create_attributes;

    const NAME: Bytes = Bytes::from_static(b"name");
    const CHILD: InodeId = InodeId(2);

    fn create_cache() -> DirectoryCache {
        DirectoryCache::new(Environment::from_seed(1))
    }

    #[tokio::test(start_paused = true)]
    async fn suspend_ends_leases() {
        let (suspend_duration, receiver) = tokio::sync::watch::channel(Duration::ZERO);
        let environment = Environment::from_seed(1).with_suspend_clock(move || *receiver.borrow());
        let cache = DirectoryCache::new(environment);
        cache.insert_entry(cache.begin_request(), InodeId::ROOT, &NAME, CHILD);
        cache.insert_attributes(cache.begin_request(), create_attributes(CHILD));
        suspend_duration.send_replace(DIRECTORY_LEASE_DURATION);
        assert_eq!(cache.get_entry(InodeId::ROOT, &NAME), None);
        assert!(cache.get_attributes(CHILD).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn lease_is_counted_from_request_start() {
        let cache = create_cache();
        let request = cache.begin_request();
        tokio::time::advance(DIRECTORY_LEASE_DURATION / 2).await;
        cache.insert_entry(request, InodeId::ROOT, &NAME, CHILD);
        assert_eq!(cache.get_entry(InodeId::ROOT, &NAME).unwrap().0, CHILD);
        tokio::time::advance(DIRECTORY_LEASE_DURATION / 2).await;
        assert_eq!(cache.get_entry(InodeId::ROOT, &NAME), None);
    }

    #[tokio::test(start_paused = true)]
    async fn reply_is_not_cached_if_request_overlapped_mutation() {
        let cache = create_cache();
        let insert = |request| cache.insert_entry(request, InodeId::ROOT, &NAME, CHILD);
        let before = cache.begin_request();
        let guard = cache.begin_mutation(&[(InodeId::ROOT, &NAME)], None);
        let during = cache.begin_request();
        assert_eq!(insert(during), None);
        drop(guard);
        assert_eq!((insert(before), insert(during)), (None, None));
        assert!(insert(cache.begin_request()).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn mutation_of_entry_removes_attributes_of_its_directory() {
        let cache = create_cache();
        cache.insert_entry(cache.begin_request(), InodeId::ROOT, &NAME, CHILD);
        cache.insert_attributes(cache.begin_request(), create_attributes(CHILD));
        drop(cache.begin_mutation(&[(InodeId::ROOT, &NAME)], None));
        assert!(cache.get_attributes(CHILD).is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn parent_refresh_changes_times_but_not_mode_or_lease() {
        let cache = create_cache();
        let leased = create_attributes(CHILD);
        let change_time = Timestamp {
            seconds: 9,
            nanoseconds: 0,
        };
        let request = cache.begin_request();
        cache.refresh_parent(Attributes {
            mode: 0,
            change_time,
            ..leased
        });
        assert!(cache.get_attributes(CHILD).is_none());
        let actual = cache.insert_attributes(request, leased).attributes;
        assert_eq!(
            actual,
            Attributes {
                change_time,
                ..leased
            }
        );
    }
}
