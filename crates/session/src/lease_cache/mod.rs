//! The entries, attributes and listings that a mount has leased. It does no I/O.
//!
//! Invariants:
//! - Leases and renewals are counted from before the shard granted them, so they end here first.
//! - A renewal counts only once its recalls are applied, and a reply that a later recall has
//!   overtaken is not cached.
//! - A shard does not wait for the leases that a mutation implies to its own sender. So a local
//!   mutation removes them, and no reply that overlapped it is cached.
//! - A file's attributes are cached only while the entry is with which they were leased, unless they are sealed.
//! - A sealed value stays through the end of its lease, and is usable again under one of the same epoch.

mod watches;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use shinglefs_environment::Environment;
use shinglefs_protocol::file::{
    Attributes, DirectoryPage, EntryTarget, ExtentPage, FileKind, LookUpResponse,
};
use shinglefs_protocol::lease::{
    CacheKey, DIRECTORY_RENEWAL_DURATION, Leased, POLL_HOLD_TIME, RENEWAL_DURATION, RecallCursor,
    Recalls, SEAL_LEASE_MARGIN,
};
use shinglefs_protocol::seal::SealEpoch;
use shinglefs_protocol::{InodeId, ShardId};
use tokio::time::Instant;

pub use self::watches::Watcher;
use crate::OpenHandle;
use crate::change_clock::{ChangeClock, LogicalTime};

/// The most records and entries of listings together. A full cache is cleared.
const MAX_WEIGHT: usize = 96 * 1024;
/// No lease covers a directory's times and link count. This keeps them under 1 s old.
const MAX_DIRECTORY_AGE: Duration = Duration::from_millis(880);

/// Taken before a request that may return a lease is sent.
#[derive(Clone, Copy)]
pub(crate) struct LeaseRequest {
    shard: ShardId,
    clock_time: LogicalTime,
    start_time: Instant,
}

/// A lease whose value may be inserted.
#[derive(Clone, Copy)]
pub(crate) struct Lease {
    request: LeaseRequest,
    duration: Duration,
    seal_epoch: Option<SealEpoch>,
}

enum Value {
    Entry {
        location: (InodeId, Bytes),
        target: Option<EntryTarget>,
    },
    Inode(Attributes),
    Listing(InodeId, Arc<DirectoryPage>),
}

impl Value {
    fn get_renewal_duration(&self) -> Duration {
        match self {
            Self::Entry {
                target: Some(EntryTarget { kind, .. }),
                ..
            }
            | Self::Inode(Attributes { kind, .. })
                if *kind == FileKind::Directory =>
            {
                DIRECTORY_RENEWAL_DURATION
            }
            _ => RENEWAL_DURATION,
        }
    }

    fn get_weight(&self) -> usize {
        match self {
            Self::Listing(_, page) => 1 + page.entries.len(),
            _ => 1,
        }
    }
}

struct Record {
    shard: ShardId,
    start_time: Instant,
    duration: Duration,
    /// If set, the shard's lease of sealed inodes replaces the two fields above.
    seal_epoch: Option<SealEpoch>,
    /// When the latest reply about `value` arrived.
    reply_time: Instant,
    /// See `watches`.
    use_count: u8,
    value: Value,
}

#[derive(Default)]
struct ShardLeases {
    applied: RecallCursor,
    renewal_time: Option<Instant>,
    /// That of [`CacheKey::SEALS`].
    seal_lease: Option<Lease>,
    /// Until when an unseal may wait for this mount's acknowledgement.
    seal_poll_end: Option<Instant>,
    /// Handles and extents that came with leased attributes, and the time of their request.
    opened_files: FxHashMap<InodeId, (OpenHandle, ExtentPage, Instant)>,
}

pub(crate) struct LeaseCache {
    environment: Environment,
    clock: ChangeClock,
    shards: FxHashMap<ShardId, ShardLeases>,
    records: FxHashMap<CacheKey, Record>,
    weight: usize,
    max_weight: usize,
    watcher: Watcher,
}

impl LeaseCache {
    pub fn new(environment: Environment) -> Self {
        Self {
            environment,
            clock: ChangeClock::default(),
            shards: FxHashMap::default(),
            records: FxHashMap::default(),
            weight: 0,
            max_weight: MAX_WEIGHT,
            watcher: Box::new(|_| ()),
        }
    }

    pub fn limit_records(&mut self, max_count: usize) {
        self.max_weight = MAX_WEIGHT.min(max_count);
    }

    fn get_shard(&mut self, shard: ShardId) -> &mut ShardLeases {
        self.shards.entry(shard).or_default()
    }

    pub fn begin_request(&self, shard: ShardId) -> LeaseRequest {
        LeaseRequest {
            shard,
            clock_time: self.clock.get_time(),
            start_time: Instant::now(),
        }
    }

    /// Makes the leases of `request` count from `delay` after its start, which the shard has measured.
    pub fn postpone_request(&self, mut request: LeaseRequest, delay: Duration) -> LeaseRequest {
        // A suspend stops this clock, which may also run 2% slower than the shard's.
        if (self.environment).is_lease_valid(request.start_time, Duration::MAX) {
            request.start_time += (delay - delay / 50).min(request.start_time.elapsed());
        }
        request
    }

    /// Returns the position to acknowledge.
    pub fn get_recall_cursor(&mut self, shard: ShardId) -> RecallCursor {
        self.get_shard(shard).applied
    }

    pub fn apply_recalls(&mut self, shard: ShardId, recalls: &Recalls) {
        let (applied, end) = (self.get_shard(shard).applied, recalls.get_end());
        if applied >= end {
            return;
        }
        if applied < recalls.start {
            self.end_seal_lease(shard);
            self.remove_records(|record| record.shard == shard && record.seal_epoch.is_none());
        } else {
            let applied_count = (applied.recall_count - recalls.start.recall_count) as usize;
            for &key in &recalls.keys[applied_count..] {
                match key {
                    CacheKey::SEALS => self.end_seal_lease(shard),
                    _ => self.remove_record(key),
                }
            }
        }
        self.get_shard(shard).applied = end;
    }

    fn end_seal_lease(&mut self, shard: ShardId) {
        if self.get_shard(shard).seal_lease.take().is_some() {
            (self.records.values_mut())
                .filter(|record| record.shard == shard && record.seal_epoch.is_some())
                .for_each(|record| record.end_watch(&self.watcher));
        }
    }

    pub fn apply_renewal<T>(&mut self, request: LeaseRequest, reply: &Leased<T>) -> Option<Lease> {
        self.apply_recalls(request.shard, &reply.recalls);
        if self.weight >= self.max_weight {
            self.remove_records(|_| true);
        }
        let leases = self.get_shard(request.shard);
        if let Some(duration) = reply.duration.filter(|_| reply.seal_epoch.is_some()) {
            let end =
                Instant::now() + (duration + SEAL_LEASE_MARGIN + POLL_HOLD_TIME).mul_f64(1.05);
            leases.seal_poll_end = leases.seal_poll_end.max(Some(end));
        }
        if leases.applied != reply.recalls.get_end() {
            return None;
        }
        leases.renewal_time = leases.renewal_time.max(Some(request.start_time));
        let lease = Lease {
            request,
            duration: reply.duration?,
            seal_epoch: reply.seal_epoch,
        };
        if lease.seal_epoch.is_some() {
            leases.seal_lease = Some(lease);
        }
        Some(lease)
    }

    /// Closes the handles that no open has taken. Returns whether a change may wait for this mount.
    pub fn maintain_shard(&mut self, shard: ShardId) -> bool {
        let leases = self.get_shard(shard);
        let is_active = (leases.renewal_time).is_some_and(|time| time.elapsed() < POLL_HOLD_TIME);
        (leases.opened_files).retain(|_, (.., time)| time.elapsed() < RENEWAL_DURATION);
        is_active || leases.seal_poll_end > Some(Instant::now())
    }

    pub fn begin_mutation(&mut self, keys: &[CacheKey]) {
        for key in keys {
            self.clock.begin_change(key);
            self.remove_record(*key);
        }
    }

    pub fn end_mutation(&mut self, keys: &[CacheKey]) {
        keys.iter().for_each(|key| self.clock.end_change(key));
    }

    fn remove_records(&mut self, is_removed: impl Fn(&Record) -> bool) {
        let records = self.records.iter().filter(|(_, record)| is_removed(record));
        for key in Vec::from_iter(records.map(|(key, _)| *key)) {
            self.remove_record(key);
        }
    }

    fn remove_record(&mut self, key: CacheKey) {
        let Some(mut record) = self.records.remove(&key) else {
            return;
        };
        record.end_watch(&self.watcher);
        self.weight -= record.value.get_weight();
        let leases = self.get_shard(record.shard);
        match record.value {
            Value::Entry {
                target: Some(target),
                ..
            } => self.remove_record(CacheKey::for_inode(target.inode)),
            Value::Inode(attributes) => drop(leases.opened_files.remove(&attributes.inode)),
            Value::Entry { .. } | Value::Listing(..) => {}
        }
    }

    /// Returns a value that may be used now.
    fn find_value(&mut self, key: CacheKey) -> Option<&mut Value> {
        Some(&mut self.find_record(key, Duration::ZERO)?.value)
    }

    /// Returns a record that may be used for `min_duration` more, unless it is recalled.
    fn find_record(&mut self, key: CacheKey, min_duration: Duration) -> Option<&mut Record> {
        let record = self.records.get_mut(&key)?;
        let leases = self.shards.get(&record.shard)?;
        let (renewal_duration, start_time, duration) = match record.seal_epoch {
            None => (
                record.value.get_renewal_duration(),
                record.start_time,
                record.duration,
            ),
            epoch => {
                let lease = (leases.seal_lease).filter(|lease| lease.seal_epoch == epoch)?;
                (
                    DIRECTORY_RENEWAL_DURATION,
                    lease.request.start_time,
                    lease.duration,
                )
            }
        };
        let is_valid = |start_time, duration: Duration| {
            (self.environment).is_lease_valid(start_time, duration.saturating_sub(min_duration))
        };
        (is_valid(leases.renewal_time?, renewal_duration) && is_valid(start_time, duration))
            .then_some(record)
    }

    /// Replaces a record. If `is_continued` accepts the old value, the records that depend on it stay.
    fn insert_record(
        &mut self,
        key: CacheKey,
        Lease {
            request,
            duration,
            seal_epoch,
        }: Lease,
        mut value: Value,
        is_continued: impl FnOnce(&Record, &mut Value) -> bool,
    ) {
        if !(self.records.get(&key)).is_some_and(|old| is_continued(old, &mut value)) {
            self.remove_record(key);
            self.weight += value.get_weight();
        }
        let use_count = self.records.get_mut(&key).map_or(0, |old| {
            if matches!((&old.value, &value), (Value::Inode(old), Value::Inode(new)) if old != new)
            {
                old.end_watch(&self.watcher);
            }
            old.use_count
        });
        let LeaseRequest {
            shard, start_time, ..
        } = request;
        self.records.insert(
            key,
            Record {
                shard,
                start_time,
                duration,
                reply_time: Instant::now(),
                use_count,
                seal_epoch,
                value,
            },
        );
    }

    /// Returns `Some(None)` if the name is known to be absent.
    pub fn find_entry(&mut self, parent: InodeId, name: &[u8]) -> Option<Option<EntryTarget>> {
        match self.find_value(CacheKey::for_entry(parent, name))? {
            Value::Entry {
                location, target, ..
            } if location.0 == parent && location.1 == name => Some(*target),
            _ => None,
        }
    }

    /// Whether another local change than that of `own_keys` has overlapped the request of `lease`.
    fn has_local_change(&self, key: CacheKey, lease: Lease, own_keys: &[CacheKey]) -> bool {
        self.clock.count_active_changes(&key) > u32::from(own_keys.contains(&key))
            || self.clock.has_change_ended(&key, lease.request.clock_time)
    }

    /// Inserts an entry, and the attributes of its target if they are leased with it. `own_keys` are those
    /// of a mutation that is still in progress, and after which the shard has made this lookup.
    pub fn insert_entry(
        &mut self,
        lease: Lease,
        location: (InodeId, Bytes),
        found: &LookUpResponse,
        own_keys: &[CacheKey],
    ) {
        let (key, target) = (CacheKey::for_entry(location.0, &location.1), found.target);
        if self.has_local_change(key, lease, own_keys) {
            return;
        }
        let value = Value::Entry { location, target };
        self.insert_record(key, lease, value, |old, _| {
            matches!(old.value, Value::Entry { target: old_target, .. } if old_target == target)
        });
        if let Some(attributes) = found.attributes
            && (attributes.is_leased_with_entry() || lease.seal_epoch.is_some())
            && !self.has_local_change(CacheKey::for_inode(attributes.inode), lease, own_keys)
        {
            self.replace_attributes(lease, attributes);
        }
    }

    pub fn find_attributes(&mut self, inode: InodeId) -> Option<Attributes> {
        match self.find_value(CacheKey::for_inode(inode))? {
            &mut Value::Inode(attributes) if attributes.inode == inode => Some(attributes),
            _ => None,
        }
    }

    pub fn insert_attributes(&mut self, lease: Lease, attributes: Attributes) {
        if !self.has_local_change(CacheKey::for_inode(attributes.inode), lease, &[]) {
            self.replace_attributes(lease, attributes);
        }
    }

    fn replace_attributes(&mut self, mut lease: Lease, attributes: Attributes) {
        let key = CacheKey::for_inode(attributes.inode);
        let is_directory = attributes.kind == FileKind::Directory;
        if is_directory {
            lease.duration = lease.duration.min(MAX_DIRECTORY_AGE);
        }
        self.insert_record(key, lease, Value::Inode(attributes), |old, new| {
            // A reply to a later request is newer, even if the shard's clock has gone back.
            let is_concurrent = old.reply_time >= lease.request.start_time;
            match (&old.value, new) {
                (Value::Inode(old), Value::Inode(new))
                    if is_directory && old.inode == new.inode =>
                {
                    if is_concurrent {
                        copy_newer_times(new, old);
                    }
                    true
                }
                _ => false,
            }
        });
    }

    /// Records the times and the link count that a mutation returned for its parent. Without a lease
    /// they still override those of an older reply.
    pub fn refresh_parent(&mut self, attributes: Attributes) {
        let mut record = self.records.get_mut(&CacheKey::for_inode(attributes.inode));
        if let Some(record) = &mut record
            && !matches!(record.value, Value::Inode(cached) if cached == attributes)
        {
            record.end_watch(&self.watcher);
        }
        match record {
            Some(Record {
                value: Value::Inode(cached),
                reply_time,
                ..
            }) if cached.inode == attributes.inode => {
                *reply_time = Instant::now();
                copy_newer_times(cached, &attributes);
            }
            _ if self.weight >= self.max_weight => {}
            _ => {
                let request = self.begin_request(attributes.inode.shard());
                let (duration, seal_epoch) = (Duration::ZERO, None);
                self.insert_attributes(
                    Lease {
                        request,
                        duration,
                        seal_epoch,
                    },
                    attributes,
                );
            }
        }
    }

    /// Keeps a handle and the extents for an open that follows at once, if the file is leased.
    pub fn insert_opened_file(&mut self, lease: Lease, handle: OpenHandle, page: ExtentPage) {
        let inode = page.attributes.inode;
        if (self.find_attributes(inode)).is_some_and(|found| found == page.attributes) {
            let file = (handle, page, lease.request.start_time);
            self.get_shard(inode.shard())
                .opened_files
                .insert(inode, file);
        }
    }

    pub fn has_opened_file(&mut self, inode: InodeId) -> bool {
        self.get_shard(inode.shard())
            .opened_files
            .contains_key(&inode)
    }

    pub fn take_opened_file(&mut self, inode: InodeId) -> Option<(OpenHandle, ExtentPage)> {
        self.find_attributes(inode)?;
        let (handle, page, _) = self.get_shard(inode.shard()).opened_files.remove(&inode)?;
        Some((handle, page))
    }

    pub fn find_listing(&mut self, directory: InodeId) -> Option<Arc<DirectoryPage>> {
        match self.find_value(CacheKey::for_listing(directory))? {
            Value::Listing(inode, page) if *inode == directory => Some(page.clone()),
            _ => None,
        }
    }

    pub fn insert_listing(&mut self, lease: Lease, directory: InodeId, page: Arc<DirectoryPage>) {
        let key = CacheKey::for_listing(directory);
        if self.clock.is_unchanged(&key, lease.request.clock_time) {
            self.insert_record(key, lease, Value::Listing(directory, page), |_, _| false);
        }
    }
}

fn copy_newer_times(target: &mut Attributes, source: &Attributes) {
    if source.change_time >= target.change_time {
        *target = Attributes {
            mode: target.mode,
            uid: target.uid,
            gid: target.gid,
            acl_digest: target.acl_digest,
            ..*source
        };
    }
}

#[cfg(test)]
mod tests;
