//! Keeps a process from acting on a lock that its mount's session may have lost.
//!
//! A lock can protect other files than its own, as SQLite's protects the journal. So while the session
//! of an exclusive lock is in doubt, each change by its holder waits. Once the session has ended, each
//! fails until the holder closes the locked file. The commits of its buffered writes and stores wait and
//! fail in the same way.

mod writer_locks;

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use fuser::FileHandle;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use shinglefs_client::{
    Access, Client, ExclusiveLock, LockRequirement, LockSet, Record, RecordKind, RecordValue,
};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{FileLock, LockMode};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::cache::unconfirmed_pages::drop_unconfirmed_pages;
use crate::context::RequestContext;
use crate::context::callers::Caller;
use crate::context::processes::{
    CACHE_TTL, InheritedFiles, Lineage, Orphan, Process, ProcessIds, ProcessScan, Processes,
    list_fork_parents,
};
use crate::convert::RequestResult;
use crate::expiring_map::ExpiringMap;
use crate::requests::files::FileHandles;
use crate::requests::open_file::OpenFile;
use writer_locks::WriterLocks;

/// A mount doubts a session well over this long before its shard can grant its locks again.
const CONFIRMATION_TTL: Duration = Duration::from_millis(2);
/// The kernel reports the last close of a file only after `close` has returned.
const RELEASE_GRACE_PERIOD: Duration = Duration::from_millis(50);
const MAX_MAPPER_COUNT: usize = 64;

/// Mappable handles, each with its inode.
type HandleSet = BTreeSet<(InodeId, u64)>;

/// Those who hold an exclusive lock.
struct Holder {
    lock: Arc<ExclusiveLock>,
    /// It has only `lock`.
    set: Arc<LockSet>,
    identity: HolderIdentity,
    /// That of its `process_ids`.
    lineage: Lineage,
    record: Record,
}

#[derive(Serialize, Deserialize)]
pub struct HolderIdentity {
    inode: InodeId,
    pub handle: u64,
    /// It has the lock's owner.
    request: FileLock,
    /// The processes that have opened the handle or taken the lock. Their descendants count as holders
    /// too, as do those of a process that has inherited a descriptor of the file.
    process_ids: BTreeSet<i32>,
    /// Whether one of those is unknown.
    has_unknown_process: bool,
    /// The users that have taken the lock.
    uids: BTreeSet<u32>,
    /// That of the handle, in `CLOCK_BOOTTIME`.
    open_time: Duration,
    /// The processes whose mappings one that has taken the lock may have inherited.
    fork_parent_ids: BTreeSet<i32>,
    /// The handles that any of `process_ids` may have inherited.
    inherited_handles: HandleSet,
}

impl RecordValue for HolderIdentity {
    const KIND: RecordKind = RecordKind::LockHolder;
}

impl std::ops::Deref for Holder {
    type Target = HolderIdentity;

    fn deref(&self) -> &HolderIdentity {
        &self.identity
    }
}

#[derive(Default)]
struct State {
    holders: Vec<Holder>,
    writer_locks: WriterLocks,
    /// By the handle through which any lock has been taken.
    cache_tasks: BTreeMap<u64, AbortOnDropHandle<()>>,
    /// By inode and handle that [`can_change_pages`]: its opener, and then the processes that have filled pages.
    mappers: BTreeMap<(InodeId, u64), Vec<Process>>,
    /// When no session of `holders` was last found to be in doubt.
    confirmation_time: Option<Instant>,
}

pub struct LockHolders {
    client: Client,
    processes: Processes,
    /// By process id.
    inherited_handles: ExpiringMap<i32, HandleSet>,
    state: Mutex<State>,
}

fn is_valid(lock: &ExclusiveLock) -> bool {
    lock.poll_validity() == Poll::Ready(Ok(()))
}

impl Holder {
    fn new(lock: Arc<ExclusiveLock>, identity: HolderIdentity, record: Record) -> Self {
        let set = Arc::new(LockSet::default());
        set.add_lock(&lock);
        let mut lineage = Lineage::default();
        (identity.process_ids.iter())
            .filter_map(|id| Caller::from_thread_id(*id as u32)?.list_process_ids())
            .for_each(|ids| lineage.add_process(&ids));
        Self {
            lock,
            set,
            lineage,
            identity,
            record,
        }
    }

    fn may_share_mappings(&self, process: &Process) -> bool {
        (process.ids.as_ref()).is_some_and(|ids| self.fork_parent_ids.contains(&ids[0]))
    }

    fn may_map_file(&self, inode: InodeId, state: &State) -> bool {
        let mut handles = self.inherited_handles.range((inode, 0)..=(inode, u64::MAX));
        handles.any(|key| state.mappers.contains_key(key))
    }

    /// Whether a process of `uid` may be one that has taken the lock, or descend from it. A process can
    /// change to or from root.
    fn may_have_user(&self, uid: u32) -> bool {
        uid == 0 || self.uids.contains(&0) || self.uids.contains(&uid)
    }

    fn is_related_to(&self, process: &Process) -> bool {
        let is_listed = |id| self.process_ids.contains(id);
        (process.ids.as_ref()).is_some_and(|ids| ids.iter().any(is_listed))
            || (self.has_unknown_process || process.ids.is_none())
                && self.may_have_user(process.uid)
    }

    fn may_be_ancestor_of(&self, orphan: Orphan) -> bool {
        orphan.start_time >= self.open_time && self.lineage.may_include(orphan)
    }

    /// `scans` has that of `process`, and then those of its ancestors.
    fn may_be_inherited_by(&self, process: &Process, scans: &[ProcessScan]) -> bool {
        (scans.iter().enumerate()).any(|(index, scan)| match &scan.inherited_files {
            _ if scan
                .orphan
                .is_some_and(|orphan| self.may_be_ancestor_of(orphan)) =>
            {
                true
            }
            InheritedFiles::Known(inodes) => inodes.contains(&self.inode.0),
            // An ancestor from before the handle, such as `sshd`, has not inherited it.
            InheritedFiles::Unknown { start_time } => {
                self.may_have_user(process.uid)
                    && (index == 0 || start_time.is_none_or(|time| time >= self.open_time))
            }
        })
    }
}

/// The kernel copies a cached write into its pages before it sends the request, so a write-back can have its bytes.
fn can_change_pages(open: &OpenFile) -> bool {
    open.mode.is_mappable || open.mode.is_cached && open.file.access() != Access::ReadOnly
}

fn compute_open_time(open: &OpenFile) -> Duration {
    let now = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    now.saturating_sub(open.open_time.elapsed())
}

impl LockHolders {
    pub fn new(client: Client, device: (u32, u32)) -> Self {
        Self {
            client,
            processes: Processes::new(device),
            inherited_handles: ExpiringMap::new(CACHE_TTL),
            state: Mutex::default(),
        }
    }

    /// Call it before `sender` sets `request` through `open`, and pass the result to [`Self::add_lock`].
    /// A store to a cached page needs no request, so only a scan finds an inherited mapping.
    pub async fn list_inherited_handles(
        &self, open: &OpenFile, sender: RequestContext, request: &FileLock,
    ) -> HandleSet {
        let mut handles = HandleSet::new();
        if request.mode == LockMode::Exclusive {
            let ids = self
                .processes
                .identify_process(sender)
                .ids
                .unwrap_or_default();
            for id in [ids.first(), open.opener_process_id.get()]
                .into_iter()
                .flatten()
            {
                handles.extend(self.scan_inherited_handles(*id).await);
            }
        }
        handles
    }

    /// Lists other processes' handles of the files that `process_id` has open or mapped.
    async fn scan_inherited_handles(&self, process_id: i32) -> HandleSet {
        if let Some(handles) = self.inherited_handles.get(&process_id) {
            return handles;
        }
        let is_own = |mappers: &[Process]| matches!(mappers.first(), Some(Process { ids: Some(ids), .. }) if ids.contains(&process_id));
        let mut handles = HandleSet::from_iter(
            (self.state.lock().mappers.iter())
                .filter_map(|(key, mappers)| (!is_own(mappers)).then_some(*key)),
        );
        if !handles.is_empty() {
            let files = self.processes.list_mappable_files(process_id).await;
            handles.retain(|(inode, _)| files.may_contain(*inode));
            self.inherited_handles.insert(process_id, handles.clone());
        }
        handles
    }

    /// Call it once any lock has been taken through `open`.
    pub fn watch_locks(&self, open: &Arc<OpenFile>) {
        (self.state.lock().cache_tasks.entry(open.file.id())).or_insert_with(|| {
            AbortOnDropHandle::new(tokio::spawn(drop_unconfirmed_pages(Arc::downgrade(open))))
        });
    }

    /// Adds a holder that a predecessor has recorded, unless its lock has been released.
    pub fn adopt_holder(&self, open: &OpenFile, identity: HolderIdentity) {
        if let Some(lock) = open.file.find_exclusive_lock(&identity.request) {
            let record = self.client.records().add_record(&identity, [0; 3]);
            let (holder, mut state) = (Holder::new(lock, identity, record), self.state.lock());
            (state.writer_locks).add_lock(&holder.lock, |process| holder.is_related_to(process));
            state.holders.push(holder);
        }
    }

    /// Records that `sender` has set `request` through `open`.
    pub fn add_lock(
        &self, open: &Arc<OpenFile>, sender: RequestContext, request: &FileLock,
        inherited_handles: HandleSet,
    ) {
        if request.mode == LockMode::Unlocked {
            return;
        }
        let (inode, handle) = (open.cache.inode, open.file.id());
        self.watch_locks(open);
        let lock = open.file.find_exclusive_lock(request);
        let Some(lock) = lock.filter(|_| request.mode == LockMode::Exclusive) else {
            return;
        };
        let ids = self
            .processes
            .identify_process(sender)
            .ids
            .unwrap_or_default();
        let process_ids = [ids.first(), open.opener_process_id.get()];
        let fork_parent_ids = list_fork_parents(&ids);
        let mut state = self.state.lock();
        let State {
            holders,
            writer_locks,
            ..
        } = &mut *state;
        holders.retain(|holder| !holder.lock.is_released());
        let index = (holders.iter()).position(|holder| Arc::ptr_eq(&holder.lock, &lock));
        let index = index.unwrap_or_else(|| {
            let identity = HolderIdentity {
                inode,
                handle,
                request: *request,
                process_ids: BTreeSet::new(),
                has_unknown_process: false,
                uids: BTreeSet::new(),
                open_time: compute_open_time(open),
                fork_parent_ids: BTreeSet::new(),
                inherited_handles: HandleSet::new(),
            };
            holders.push(Holder::new(lock.clone(), identity, Record::default()));
            holders.len() - 1
        });
        let Holder {
            identity,
            lineage,
            record,
            ..
        } = &mut holders[index];
        lineage.add_process(&ids);
        if let Some(opener_id) = open
            .opener_process_id
            .get()
            .filter(|id| ids.first() != Some(id))
        {
            lineage.add_process(&[*opener_id]);
        }
        (identity.process_ids).extend(process_ids.into_iter().flatten());
        identity.fork_parent_ids.extend(fork_parent_ids);
        identity.inherited_handles.extend(inherited_handles);
        identity.has_unknown_process |= process_ids.contains(&None);
        identity.uids.insert(sender.uid);
        self.client.records().set_value(record, identity);
        writer_locks.add_lock(&lock, |process| holders[index].is_related_to(process));
        drop(state);
        self.client.record_required_locks();
    }

    pub fn record_opener(&self, open: &OpenFile, sender: RequestContext) {
        if let Some(ids) = self.processes.identify_process(sender).ids {
            open.opener_process_id.get_or_init(|| ids[0]);
        }
        self.add_mapper(open, sender);
    }

    /// Records that `sender` has opened `open` or filled pages through it. A write-back names no sender.
    pub fn add_mapper(&self, open: &OpenFile, sender: RequestContext) {
        if !can_change_pages(open) {
            return;
        }
        let (process, key) = (
            self.processes.identify_process(sender),
            (open.cache.inode, open.file.id()),
        );
        // A readahead can outlast its thread.
        if process.ids.is_none() && sender.caller.is_some_and(Caller::has_exited) {
            return;
        }
        let mut state = self.state.lock();
        let mappers = state.mappers.entry(key).or_default();
        if !mappers.contains(&process) {
            if mappers.len() == MAX_MAPPER_COUNT {
                mappers.remove(1);
            }
            mappers.push(process);
        }
    }

    pub fn remove_handle(&self, open: &OpenFile) {
        let (mut state, handle) = (self.state.lock(), open.file.id());
        state.mappers.remove(&(open.cache.inode, handle));
        if state.cache_tasks.remove(&handle).is_some() {
            let State {
                holders,
                writer_locks,
                ..
            } = &mut *state;
            let closed = holders.extract_if(.., |holder| holder.handle == handle);
            for holder in closed.filter(|holder| !holder.lock.is_released()) {
                writer_locks.remove_lock(&holder.lock);
            }
        }
    }

    /// Whether an exclusive lock of `handle` may have been lost.
    pub fn has_unconfirmed_lock(&self, handle: u64) -> bool {
        let holders = &self.state.lock().holders;
        (holders.iter()).any(|holder| holder.handle == handle && !is_valid(&holder.lock))
    }

    /// Returns the set of the locks to whose holders `process` is related, and the processes whose descriptors
    /// can give it a further lock.
    fn get_writer_locks<'a>(&self, process: &'a Process) -> (Arc<LockSet>, &'a [i32]) {
        let (set, has_other_locks) = {
            let State {
                holders,
                writer_locks,
                ..
            } = &mut *self.state.lock();
            let locks =
                (holders.iter()).map(|holder| (&holder.lock, holder.is_related_to(process)));
            writer_locks.get_set(process, locks)
        };
        match has_other_locks {
            true => (set, self.list_scan_targets(process)),
            false => (set, &[]),
        }
    }

    /// Lists the sets of the locks that `process` holds only through a descriptor, or as an orphan.
    fn list_inherited_sets(&self, process: &Process, scans: &[ProcessScan]) -> Vec<Arc<LockSet>> {
        match scans {
            [] => Vec::new(),
            _ => self.list_holder_sets(|holder, _| {
                holder.may_be_inherited_by(process, scans) && !holder.is_related_to(process)
            }),
        }
    }

    fn list_holder_sets(&self, is_listed: impl Fn(&Holder, &State) -> bool) -> Vec<Arc<LockSet>> {
        let state = self.state.lock();
        let holders = (state.holders.iter())
            .filter(|holder| !holder.lock.is_released() && is_listed(holder, &state));
        holders.map(|holder| holder.set.clone()).collect()
    }

    /// Does what [`Fence::require_locks`] does. Returns `None` if that or the write would have to wait.
    pub fn try_require_locks(
        &self, open: &OpenFile, sender: RequestContext,
    ) -> Option<Vec<LockRequirement>> {
        let process = self.processes.identify_process(sender);
        let (set, ids) = self.get_writer_locks(&process);
        let scans: Vec<_> = (0..ids.len())
            .map(|index| self.processes.find_scan(&ids[index..]))
            .collect::<Option<_>>()?;
        let mut sets = self.list_inherited_sets(&process, &scans);
        sets.push(set);
        (sets
            .iter()
            .all(|set| set.poll_validity() == Poll::Ready(Ok(()))))
        .then(|| Vec::from_iter(sets.into_iter().map(|set| open.file.require_locks(set))))
    }

    async fn require_locks(
        &self, open: &OpenFile, sender: Option<RequestContext>, files: &FileHandles,
    ) -> Vec<LockRequirement> {
        let (mut sets, inode) = (Vec::new(), open.cache.inode);
        let processes = match sender {
            Some(sender) => vec![self.processes.identify_process(sender)],
            None if !self.has_holders() => Vec::new(),
            None => (self
                .state
                .lock()
                .mappers
                .range((inode, 0)..=(inode, u64::MAX)))
            .flat_map(|(_, mappers)| mappers.clone())
            .collect(),
        };
        for process in &processes {
            let (set, ids) = self.get_writer_locks(process);
            let scans = Box::pin(self.scan_processes(ids, files)).await;
            sets.extend(self.list_inherited_sets(process, &scans));
            sets.push(set);
        }
        if sender.is_none() {
            sets.extend(self.list_holder_sets(|holder, state| {
                (processes.iter()).any(|process| holder.may_share_mappings(process))
                    || holder.may_map_file(inode, state)
            }));
            let scan = self.scan_unconfirmed_holders(inode, files, std::time::Instant::now());
            sets.extend(Box::pin(scan).await);
        }
        Vec::from_iter(sets.into_iter().map(|set| open.file.require_locks(set)))
    }

    /// Ties the stores that were written back under valid locks to those that are now unconfirmed.
    pub async fn fence_buffered_stores(&self, files: &FileHandles) {
        if self.are_all_locks_valid() {
            return;
        }
        let start_time = std::time::Instant::now();
        let handles = Vec::from_iter(files.storing_handles.read().iter().copied());
        for open in (handles.into_iter()).filter_map(|handle| files.find_file(FileHandle(handle))) {
            if open.file.has_buffered_stores() {
                let scan = self.scan_unconfirmed_holders(open.cache.inode, files, start_time);
                for set in scan.await {
                    open.file.require_locks(set);
                }
            }
        }
    }

    /// Lists the sets of the unconfirmed locks whose holders can change the pages of `inode` after
    /// `request_time`. No request shows that a holder has received a descriptor since it took its lock.
    async fn scan_unconfirmed_holders(
        &self, inode: InodeId, files: &FileHandles, request_time: std::time::Instant,
    ) -> Vec<Arc<LockSet>> {
        let holders = Vec::from_iter(
            (self.state.lock().holders.iter())
                .filter(|holder| !holder.lock.is_released() && !is_valid(&holder.lock))
                .map(|holder| {
                    (
                        holder.set.clone(),
                        ProcessIds::from_iter(holder.process_ids.clone()),
                    )
                }),
        );
        let has_cached_writer = !holders.is_empty()
            && (files.files.read().values()).any(|open| {
                open.cache.inode == inode && !open.mode.is_mappable && can_change_pages(open)
            });
        let mut sets = Vec::new();
        for (set, process_ids) in holders {
            let scan = self.processes.list_files_of_descendants(
                process_ids,
                has_cached_writer,
                request_time,
            );
            sets.extend(scan.await.may_contain(inode).then_some(set));
        }
        sets
    }

    /// Waits until the exclusive locks of `sender` are certain, and returns them.
    async fn confirm_locks(
        &self, sender: RequestContext, files: &FileHandles,
    ) -> RequestResult<Vec<Arc<ExclusiveLock>>> {
        let (process, mut has_waited) = (self.processes.identify_process(sender), false);
        loop {
            let locks = self.list_locks(&process, files).await;
            match (locks.iter().find(|lock| !is_valid(lock))).map(|lock| lock.poll_validity()) {
                None => return Ok(locks),
                Some(Poll::Ready(Err(error))) if has_waited => return Err(error.into()),
                Some(_) => sleep(RELEASE_GRACE_PERIOD).await,
            }
            has_waited = true;
        }
    }

    fn has_holders(&self) -> bool {
        (self.state.lock().holders.iter()).any(|holder| !holder.lock.is_released())
    }

    fn are_all_locks_valid(&self) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let environment = self.client.cluster().environment();
        let is_recent = |time| environment.is_lease_valid(time, CONFIRMATION_TTL);
        if state.holders.is_empty() || state.confirmation_time.is_some_and(is_recent) {
            return true;
        }
        let are_valid = state.holders.iter().all(|holder| is_valid(&holder.lock));
        state.confirmation_time = are_valid.then_some(now);
        are_valid
    }

    /// Returns the processes whose descriptors can give `process` a further lock.
    fn list_scan_targets<'a>(&self, process: &'a Process) -> &'a [i32] {
        let is_decided =
            |holder: &Holder| holder.lock.is_released() || holder.is_related_to(process);
        match &process.ids {
            Some(ids) if !self.state.lock().holders.iter().all(is_decided) => ids,
            _ => &[],
        }
    }

    async fn scan_processes(&self, ids: &[i32], files: &FileHandles) -> Vec<ProcessScan> {
        let mut scans = Vec::new();
        for index in 0..ids.len() {
            let scan = self.processes.scan_inheritance(&ids[index..], files);
            scans.push(scan.await);
        }
        scans
    }

    async fn list_locks(&self, process: &Process, files: &FileHandles) -> Vec<Arc<ExclusiveLock>> {
        let ids = self.list_scan_targets(process);
        let scans = self.scan_processes(ids, files).await;
        let is_holder = |holder: &&Holder| {
            holder.is_related_to(process) || holder.may_be_inherited_by(process, &scans)
        };
        (self.state.lock().holders.iter().filter(is_holder))
            .map(|holder| holder.lock.clone())
            .collect()
    }
}

/// Guards the change of one request. Only one with a `sender` waits or fails.
pub struct Fence<'a> {
    pub holders: &'a LockHolders,
    pub files: &'a FileHandles,
    pub sender: Option<RequestContext>,
}

impl Fence<'_> {
    /// Until the result is dropped, the writes to `open` depend on the locks of the sender, or else on
    /// those of the file's mappers. Call it inside the change, so that a refused one has no effect.
    pub async fn require_locks(&self, open: &OpenFile) -> Vec<LockRequirement> {
        self.holders
            .require_locks(open, self.sender, self.files)
            .await
    }

    /// Polls `change` only while the exclusive locks of `sender` are certain. So it is not sent again
    /// under a later session.
    pub async fn run_change<T>(
        &self, mut change: Pin<&mut impl Future<Output = RequestResult<T>>>,
    ) -> RequestResult<T> {
        let Some(sender) = self.sender else {
            return change.await;
        };
        // They are listed once any lock of the mount is in doubt.
        let mut locks: Option<Vec<Arc<ExclusiveLock>>> = None;
        loop {
            let step = poll_fn(|context| {
                let is_confirmed = match &locks {
                    Some(locks) => locks.iter().all(|lock| is_valid(lock)),
                    None => self.holders.are_all_locks_valid(),
                };
                match is_confirmed {
                    true => change.as_mut().poll(context).map(Some),
                    false => Poll::Ready(None),
                }
            });
            if let Some(result) = step.await {
                return result;
            }
            locks = Some(Box::pin(self.holders.confirm_locks(sender, self.files)).await?);
        }
    }
}
