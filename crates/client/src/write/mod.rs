//! Buffers writes, packs them into stripes, and commits them.
//!
//! Invariants (I4):
//! - Bytes stay buffered until their commit is acknowledged, and are written again if it is refused.
//! - A file's writes commit in issue order, so a size never precedes its bytes.
//! - Each accepted byte that is dropped enters the file's [`DroppedWrites`].

mod bulk_order;
mod copied_writes;
mod dispatch;
mod dropped_writes;
mod file_state;
mod handle_checks;
mod incomplete_files;
mod leases;
mod local_versions;
mod packing;
pub(crate) mod records;
mod refused_stores;
mod required_locks;
mod shard_buffer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::cluster::ClusterParameters;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::segment::{Lifetime, Stream};
use shinglefs_protocol::{Error, InodeId, Result, SessionId, ShardId};
use shinglefs_segment::{SegmentWriter, WaitLog};
use shinglefs_session::{ChangeClock, Sessions};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::RecordStore;
pub(crate) use dropped_writes::DroppedWrites;
pub use dropped_writes::ErrorReport;
use file_state::FileState;
pub(crate) use file_state::charges::WriteCharge;
pub(crate) use file_state::stores::{ConflictingChunk, PagePart, Stores};
pub(crate) use leases::MmapWriteOwner;
pub use leases::{PageInvalidator, RangeLease, RecordLease};
pub use required_locks::LockRequirement;
use shard_buffer::ShardBuffer;

/// Charged to the budget for each write, to bound the bookkeeping of tiny writes.
const WRITE_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WritePosition {
    At(u64),
    /// At the end of the file when the write commits.
    Append,
}

impl WritePosition {
    pub(crate) fn get_offset(self) -> Option<u64> {
        match self {
            Self::At(offset) => Some(offset),
            Self::Append => None,
        }
    }
}

/// The effect of a file's uncommitted writes on its attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingWrites {
    /// The highest end of the writes at an explicit offset.
    pub end_offset: u64,
    pub appended_bytes: u64,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
}

/// The uncommitted bytes of one range.
pub(crate) struct BufferSample {
    /// In issue order.
    pub writes: Vec<(u64, Bytes)>,
    /// As in [`PendingWrites`].
    pub end_offset: u64,
    pub refused_parts: Vec<PagePart>,
}

/// What the buffers of all shards share.
struct Context {
    writer: SegmentWriter,
    sessions: Sessions,
    parameters: ClusterParameters,
    budget: Arc<Semaphore>,
    budget_bytes: usize,
    /// The number of writes that wait for `budget`.
    stalled_write_count: watch::Sender<usize>,
    is_closed: AtomicBool,
    lease_clock: Arc<Mutex<ChangeClock>>,
    handle_lister: std::sync::OnceLock<handle_checks::HandleLister>,
    records: RecordStore,
}

impl Context {
    fn get_time(&self) -> Timestamp {
        self.sessions.cluster().environment().get_wall_time().into()
    }

    fn count_buffered_bytes(&self) -> usize {
        self.budget_bytes - self.budget.available_permits()
    }
}

type ShardEntry = (Arc<ShardBuffer>, AbortOnDropHandle<()>);

struct Shards {
    context: Arc<Context>,
    buffers: Mutex<BTreeMap<ShardId, ShardEntry>>,
    runtime: tokio::runtime::Handle,
}

impl Shards {
    fn find_buffer(&self, shard: ShardId) -> Option<Arc<ShardBuffer>> {
        Some(self.buffers.lock().get(&shard)?.0.clone())
    }

    fn get_buffer(&self, shard: ShardId) -> Arc<ShardBuffer> {
        let start_shard = || {
            let buffer = Arc::new(ShardBuffer::new(self.context.clone(), shard));
            let task = self.runtime.spawn(buffer.clone().run());
            (buffer, AbortOnDropHandle::new(task))
        };
        (self
            .buffers
            .lock()
            .entry(shard)
            .or_insert_with(start_shard)
            .0)
            .clone()
    }
}

pub struct WritePipeline {
    context: Arc<Context>,
    shards: Arc<Shards>,
    _recall_task: AbortOnDropHandle<()>,
}

impl WritePipeline {
    pub fn new(writer: SegmentWriter, sessions: Sessions, buffer_bytes: usize) -> Self {
        let deliveries = (sessions.take_lease_deliveries()).expect("a mount has one pipeline");
        let context = Context {
            writer,
            parameters: sessions.cluster().get_map().parameters,
            sessions,
            budget: Arc::new(Semaphore::new(buffer_bytes)),
            budget_bytes: buffer_bytes,
            stalled_write_count: watch::Sender::new(0),
            is_closed: AtomicBool::new(false),
            lease_clock: Arc::default(),
            handle_lister: Default::default(),
            records: RecordStore::default(),
        };
        let shards = Arc::new(Shards {
            context: Arc::new(context),
            buffers: Mutex::default(),
            runtime: tokio::runtime::Handle::current(),
        });
        Self {
            context: shards.context.clone(),
            _recall_task: AbortOnDropHandle::new(tokio::spawn(leases::receive_events(
                shards.clone(),
                deliveries,
            ))),
            shards,
        }
    }

    /// All buffers of one inode share their state.
    pub fn open_buffer(&self, inode: InodeId, lifetime: Lifetime) -> FileBuffer {
        let shard = self.shards.get_buffer(inode.shard());
        shard.open_file(inode, lifetime);
        FileBuffer::new(shard, inode, u64::MAX)
    }

    pub(crate) fn writer(&self) -> &SegmentWriter {
        &self.context.writer
    }

    pub(crate) fn waits(&self) -> &WaitLog {
        self.context.writer.waits()
    }

    /// Makes every later write fail.
    pub(crate) fn refuse_writes(&self) {
        self.context.is_closed.store(true, Ordering::SeqCst);
    }

    /// Returns `None` if `inode` is neither open nor incomplete.
    pub(crate) fn access_dropped_writes<T>(
        &self,
        inode: InodeId,
        access: impl FnOnce(&mut DroppedWrites) -> T,
    ) -> Option<T> {
        let shard = self.shards.find_buffer(inode.shard())?;
        shard.change_file(inode, |file| access(&mut file.dropped_writes))
    }

    /// See [`ShardBuffer::refresh_dropped_writes`].
    pub(crate) async fn refresh_dropped_writes(&self, inode: InodeId) -> Result<()> {
        let shard = self.shards.find_buffer(inode.shard());
        match shard {
            Some(shard) => shard.refresh_dropped_writes(inode).await,
            None => Ok(()),
        }
    }

    /// Lists the files that lack bytes which this mount has accepted and dropped.
    pub(crate) fn list_incomplete_files(&self) -> BTreeSet<InodeId> {
        let shards = self.shards.buffers.lock();
        (shards
            .values()
            .flat_map(|(shard, _)| shard.list_incomplete_files()))
        .collect()
    }

    pub(crate) fn count_buffered_bytes(&self) -> usize {
        self.context.count_buffered_bytes()
    }
}

/// The uncommitted writes of one file.
#[derive(Clone)]
pub struct FileBuffer(Arc<Registration>);

struct Registration {
    shard: Arc<ShardBuffer>,
    inode: InodeId,
    /// Writes and flushes fail once the file has had more drops than this.
    drop_count: u64,
    /// Whether this is the buffer of a writable handle that is still open.
    is_writer: AtomicBool,
    /// Whether it keeps the file's leases open, as that of a writable handle does also after its close.
    has_leases: AtomicBool,
    write_pattern: Mutex<leases::WritePattern>,
    is_unprivileged: AtomicBool,
    /// The sequence number of the first chunk that is being merged.
    merge_sequence: AtomicU64,
    /// Later writes follow each change up to this data version.
    known_version: AtomicU64,
}

impl Registration {
    fn close_writer(&self) {
        if self.is_writer.swap(false, Ordering::Relaxed) {
            self.shard.change_file(self.inode, |file| {
                file.dropped_writes.remove_writer(self.drop_count);
            });
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.close_writer();
        if *self.has_leases.get_mut() {
            self.shard.change_handle_count(self.inode, -1);
        }
        self.shard.close_file(self.inode);
    }
}

/// Counts one write as stalled, in its file and in `Context::stalled_write_count`.
struct Stall<'a>(&'a Registration);

impl<'a> Stall<'a> {
    fn new(registration: &'a Registration) -> Self {
        let Registration { shard, inode, .. } = registration;
        shard.access_file(*inode, FileState::begin_stall);
        shard
            .context
            .stalled_write_count
            .send_modify(|count| *count += 1);
        Self(registration)
    }
}

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        let Registration { shard, inode, .. } = self.0;
        shard.access_file(*inode, FileState::end_stall);
        shard
            .context
            .stalled_write_count
            .send_modify(|count| *count -= 1);
    }
}

impl FileBuffer {
    /// The caller has added a reference to the file.
    fn new(shard: Arc<ShardBuffer>, inode: InodeId, drop_count: u64) -> Self {
        Self(Arc::new(Registration {
            shard,
            inode,
            drop_count,
            is_writer: AtomicBool::new(false),
            has_leases: AtomicBool::new(false),
            write_pattern: Mutex::default(),
            is_unprivileged: AtomicBool::new(false),
            merge_sequence: AtomicU64::new(0),
            known_version: AtomicU64::new(0),
        }))
    }

    /// Returns the buffer of a new handle, for which each later drop is a sticky error.
    pub(crate) fn open_handle(&self, is_writer: bool) -> Self {
        let drop_count = self.access_file(|file| {
            file.reference_count += 1;
            if is_writer {
                file.dropped_writes.add_writer();
            }
            file.dropped_writes.drop_count()
        });
        let buffer = Self::new(self.0.shard.clone(), self.0.inode, drop_count);
        buffer.0.is_writer.store(is_writer, Ordering::Relaxed);
        if is_writer {
            buffer.0.has_leases.store(true, Ordering::Relaxed);
            self.0.shard.change_handle_count(self.0.inode, 1);
        }
        buffer
    }

    /// Records the close of a handle.
    pub(crate) fn close_writer(&self) {
        self.0.close_writer();
    }

    /// Waits until every earlier write is committed or dropped.
    pub(crate) async fn wait_for_commits(&self) {
        let Registration { shard, inode, .. } = &*self.0;
        let sequence = self.access_file(FileState::begin_flush);
        (shard.wait_for_file(*inode, |file| file.poll_flush(sequence))).await;
    }

    /// Returns the buffered and the refused stores in `range`.
    pub(crate) fn list_uncommitted_parts(&self, range: &Range<u64>) -> Vec<PagePart> {
        self.access_file(|file| file.list_uncommitted_parts(range))
    }

    pub(crate) fn set_unprivileged(&self, is_unprivileged: bool) {
        (self.0.is_unprivileged).store(is_unprivileged, Ordering::Relaxed);
    }

    pub(crate) fn is_unprivileged(&self) -> bool {
        self.0.is_unprivileged.load(Ordering::Relaxed)
    }

    /// Buffers `data`. It waits while the mount's budget is used up.
    pub async fn write(&self, position: WritePosition, data: &[u8]) -> Result<()> {
        if let Some(result) = self.try_write(position, data) {
            return result;
        }
        self.write_owned(position, Bytes::copy_from_slice(data))
            .await
    }

    /// Like [`Self::write`], without a copy.
    ///
    /// Bytes at an explicit offset enter the buffer cell by cell, so that the drives stay busy
    /// while a write waits that is large for the budget.
    pub async fn write_owned(&self, position: WritePosition, data: Bytes) -> Result<()> {
        let cell_bytes = self.0.shard.context.parameters.max_cell_payload_bytes();
        if let Some(stream) = self.find_congested_stream() {
            let Registration { shard, inode, .. } = &*self.0;
            shard
                .context
                .writer
                .wait_for_queued_stripes(inode.shard(), stream)
                .await;
        }
        for (position, data) in file_state::split_write(position, data, cell_bytes) {
            let permit = self.acquire_budget(&data).await;
            self.push_write(position, &data, None, || data.clone(), permit)?;
        }
        Ok(())
    }

    /// Like [`Self::write`], for a part of one mapped page.
    pub(crate) async fn write_stores(
        &self,
        position: WritePosition,
        data: &[u8],
        stores: Stores,
    ) -> Result<()> {
        let permit = self.acquire_store_budget(data).await;
        let to_bytes = || Bytes::copy_from_slice(data);
        self.push_write(position, data, Some(stores), to_bytes, permit)
    }

    /// Returns `None`, and does nothing, if the write would have to wait.
    pub fn try_write(&self, position: WritePosition, data: &[u8]) -> Option<Result<()>> {
        if self.find_congested_stream().is_some() {
            return None;
        }
        let permit = self.try_acquire_budget(data)?;
        Some(self.push_write(
            position,
            data,
            None,
            || Bytes::copy_from_slice(data),
            permit,
        ))
    }

    /// Returns the stream of a large file if a segment's worth of bytes is buffered, and stripes wait to be
    /// sent. More bytes would leave no sooner, but would take new pages and drop out of the CPU's cache.
    fn find_congested_stream(&self) -> Option<Stream> {
        let context = &self.0.shard.context;
        if (context.count_buffered_bytes() as u64) < context.parameters.max_segment_payload_bytes()
        {
            return None;
        }
        let (burst_bytes, stream) =
            self.access_file(|file| (file.burst_bytes, Stream::Bulk(file.lifetime)));
        (burst_bytes >= context.parameters.max_stripe_payload_bytes()
            && context
                .writer
                .has_queued_stripes(self.0.inode.shard(), stream))
        .then_some(stream)
    }

    async fn acquire_budget(&self, data: &[u8]) -> OwnedSemaphorePermit {
        let (budget, _stall) = (self.0.shard.context.budget.clone(), Stall::new(&self.0));
        let result = budget.acquire_many_owned(self.calculate_charge(data)).await;
        result.expect("the semaphore is never closed")
    }

    /// Counts as a stall only if it waits.
    async fn acquire_store_budget(&self, data: &[u8]) -> OwnedSemaphorePermit {
        match self.try_acquire_budget(data) {
            Some(permit) => permit,
            None => self.acquire_budget(data).await,
        }
    }

    fn try_acquire_budget(&self, data: &[u8]) -> Option<OwnedSemaphorePermit> {
        let budget = self.0.shard.context.budget.clone();
        budget
            .try_acquire_many_owned(self.calculate_charge(data))
            .ok()
    }

    /// Returns whether the caller must start a task that serves [`Self::wait_for_conflict`].
    pub(crate) fn claim_merge_task(&self) -> bool {
        self.access_file(FileState::claim_merge_task)
    }

    /// Returns the chunks to pass to [`Self::finish_merge`], or `None` once no mapped page is buffered.
    pub(crate) async fn wait_for_conflict(&self) -> Option<Vec<ConflictingChunk>> {
        let Registration { shard, inode, .. } = &*self.0;
        let poll = |file: &mut FileState| Some((file.poll_conflict()?, file.first_sequence()));
        let (chunks, sequence) = shard.wait_for_file(*inode, poll).await;
        self.0.merge_sequence.store(sequence, Ordering::Relaxed);
        (!chunks.is_empty()).then_some(chunks)
    }

    /// See [`FileState::list_unwritten_ranges`].
    pub(crate) fn list_unwritten_ranges(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        self.access_file(|file| file.list_unwritten_ranges(range))
    }

    pub(crate) fn finish_merge(&self, chunks: Vec<ConflictingChunk>) {
        let sequence = self.0.merge_sequence.load(Ordering::Relaxed);
        self.access_file(|file| file.has_chunk(sequence).then(|| file.finish_merge(chunks)));
        self.0.shard.changed.notify_one();
    }

    /// Waits until every earlier write is durable and committed. Fails if one is dropped meanwhile, or
    /// with the handle's sticky error.
    pub async fn flush(&self) -> Result<()> {
        self.0
            .shard
            .flush_file(self.0.inode, self.0.drop_count)
            .await
    }

    /// Makes the buffered writes set the modification time to `time`, or returns `false`.
    pub fn set_modification_time(&self, time: Timestamp, change_time: Timestamp) -> bool {
        self.access_file(|file| {
            file.set_change_time(change_time);
            file.set_modification_time(time)
        })
    }

    /// Does nothing if the commit of the buffered writes has already been sent.
    pub fn set_change_time(&self, time: Timestamp) {
        self.access_file(|file| file.set_change_time(time));
    }

    /// Returns `None` if every write is committed.
    pub fn get_pending(&self) -> Option<PendingWrites> {
        self.access_file(|file| file.get_pending())
    }

    /// Returns the uncommitted bytes in `range`, in issue order. Returns `None` if only a commit
    /// determines them: appends have no offsets yet, and other bytes may precede `data_version`.
    pub(crate) fn sample_range(
        &self,
        range: &Range<u64>,
        data_version: u64,
    ) -> Option<BufferSample> {
        let shard = &self.0.shard;
        let is_suspended = shard.is_suspended(&shard.state.lock().leases);
        self.access_file(|file| {
            let writes = file.read_pending(range.clone())?;
            let is_stale = file.has_stale_pages(range, data_version)
                || !writes.is_empty() && file.may_have_replaced_writes(data_version, is_suspended);
            (!is_stale).then(|| BufferSample {
                writes,
                end_offset: file.get_pending().map_or(0, |pending| pending.end_offset),
                refused_parts: file.list_unbuffered_parts(range),
            })
        })
    }

    /// Rises with each commit, at the moment when its bytes leave the buffer.
    pub fn get_commit_count(&self) -> u64 {
        self.access_file(|file| file.commit_count)
    }

    /// Records that this handle's later writes follow each change up to `version`.
    pub(crate) fn observe_version(&self, version: u64) {
        self.0.known_version.fetch_max(version, Ordering::Relaxed);
    }

    /// Does the same for the later write-backs of all handles.
    pub(crate) fn observe_file_version(&self, version: u64) {
        self.access_file(|file| file.known_version = file.known_version.max(version));
    }

    /// Records the data version after a truncation or an `fallocate` by this mount, which has removed
    /// the bytes of `removed_range`.
    pub fn record_version(&self, version: u64, removed_range: Range<u64>) {
        self.0.shard.change_file(self.0.inode, |file| {
            file.local_versions.add_version(version);
            file.removal_version = file.removal_version.max(version);
            file.refused_stores.remove_range(&removed_range);
        });
    }

    /// Whether only this mount's writes have changed the file between two data versions.
    pub(crate) fn has_only_local_writes(&self, old_version: u64, new_version: u64) -> bool {
        self.access_file(|file| {
            file.removal_version <= old_version
                && new_version <= file.local_versions.advance_version(old_version)
        })
    }

    /// Returns the latest data version to which only this mount's changes lead from `version`.
    pub fn advance_version(&self, version: u64) -> u64 {
        self.access_file(|file| file.local_versions.advance_version(version))
    }

    /// While a lock is held under `session`, fails the writes that another session would commit,
    /// because another mount may hold the lock by then.
    pub fn require_session(&self, session: Option<SessionId>) {
        self.access_file(|file| file.required_session = session);
    }

    /// Drops every uncommitted write, with `error` as the cause.
    pub fn discard_writes(&self, error: Error) {
        (self.0.shard).change_file(self.0.inode, |file| file.fail_writes(error));
    }

    /// Records that the stores to `range` are lost, with `error` as the cause.
    pub fn record_dropped_range(&self, range: Range<u64>, error: Error) {
        (self.0.shard).change_file(self.0.inode, |file| file.record_drop(vec![range], error));
    }

    /// See [`DroppedWrites::check_range`].
    pub(crate) fn check_range(&self, range: &Range<u64>) -> Result<()> {
        self.access_file(|file| file.dropped_writes.check_range(range))
    }

    /// See [`DroppedWrites::check_read`].
    pub(crate) fn check_read(&self, range: &Range<u64>, is_append_expected: bool) -> Result<()> {
        self.access_file(|file| {
            (file.dropped_writes).check_read(self.0.drop_count, range, is_append_expected)
        })
    }

    fn access_file<T>(&self, access: impl FnOnce(&mut FileState) -> T) -> T {
        self.0.shard.access_file(self.0.inode, access)
    }

    fn calculate_charge(&self, data: &[u8]) -> u32 {
        (data.len() + WRITE_OVERHEAD_BYTES).min(self.0.shard.context.budget_bytes) as u32
    }

    /// Copies a large write, through `to_bytes`, before it takes the shard's lock.
    fn push_write(
        &self,
        position: WritePosition,
        data: &[u8],
        stores: Option<Stores>,
        to_bytes: impl FnOnce() -> Bytes,
        permit: OwnedSemaphorePermit,
    ) -> Result<()> {
        let shard = &self.0.shard;
        let time = shard.context.get_time();
        let chunk_bytes = shard.context.parameters.max_cell_payload_bytes();
        let is_unprivileged = stores.is_none() && self.is_unprivileged();
        if data.is_empty() {
            Ok(())
        } else if stores.is_some() || data.len() < file_state::get_coalescing_limit(chunk_bytes) {
            shard.write_file(&self.0, |file| {
                file.record_privilege(is_unprivileged);
                if file.order_after_refusals(position, data.len(), stores.as_ref()) {
                    file.push_small_write(position, data, stores, time, permit, chunk_bytes);
                }
            })
        } else {
            let data = to_bytes();
            shard.write_file(&self.0, |file| {
                file.record_privilege(is_unprivileged);
                file.order_after_refusals(position, data.len(), None);
                file.push_large_write(position, data, time, permit, chunk_bytes)
            })
        }
    }
}
