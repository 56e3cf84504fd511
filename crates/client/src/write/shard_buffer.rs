//! The files of one shard, and the task that writes and commits their chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use shinglefs_protocol::activity::WaitCause;
use shinglefs_protocol::file::{Attributes, CommitWrites, MAX_EXTENT_COUNT};
use shinglefs_protocol::segment::{Lifetime, Stream};
use shinglefs_protocol::share::Requester;
use shinglefs_protocol::{Error, FileError, InodeId, Result, SessionId, ShardId};
use shinglefs_rpc::{get_requester, run_for_requester};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::bulk_order::BulkOrder;
use super::dispatch::{self, Batch, BatchCounts, BatchDelay, MAX_QUEUE_TIME, count_bulk_bytes};
use super::file_state::FileState;
use super::leases::ShardLeases;
use super::required_locks::poll_requirements;
use super::{Context, Registration};
use crate::RecordStore;

/// Commits of different files that may be in flight at once.
const MAX_COMMIT_COUNT: usize = 4;
/// A dispatch visits every dirty file under the lock. This rate leaves the lock mostly free.
const SCANNED_FILES_PER_MS: usize = 256;

pub(super) struct ShardBuffer {
    pub(super) context: Arc<Context>,
    shard: ShardId,
    pub(super) state: Mutex<State>,
    /// Wakes [`Self::run`].
    pub(super) changed: Notify,
}

pub(super) struct State {
    pub(super) leases: ShardLeases,
    /// A file stays here while it is open, dirty, incomplete, or part of a batch or commit in flight.
    files: BTreeMap<InodeId, FileState>,
    dirty_inodes: BTreeSet<InodeId>,
    /// The user who last wrote to each of `files`. A stripe or a commit counts for that of its first file.
    writers: BTreeMap<InodeId, Requester>,
    /// The files that lack dropped bytes.
    incomplete_inodes: BTreeSet<InodeId>,
    batch_counts: BatchCounts,
    delay: BatchDelay,
    bulk_order: BulkOrder,
    commit_count: usize,
    /// The queued bulk bytes that the last dispatch has left in queues that are not full, and those of each
    /// write since.
    bulk_bytes: usize,
    records: RecordStore,
}

impl State {
    pub(super) fn split_file(&mut self, inode: InodeId) -> (&mut FileState, &mut ShardLeases) {
        let file = self.files.get_mut(&inode);
        (
            file.expect("a referenced file has a state"),
            &mut self.leases,
        )
    }

    pub(super) fn get_file(&mut self, inode: InodeId) -> &mut FileState {
        self.split_file(inode).0
    }

    /// Drops one reference: a buffer's, a batched chunk's or a commit's.
    fn release_file(&mut self, inode: InodeId) {
        self.get_file(inode).reference_count -= 1;
        self.update_indexes(inode);
    }

    /// Call it after a file may have become clean, complete, incomplete or unreferenced.
    pub(super) fn update_indexes(&mut self, inode: InodeId) {
        let (file, leases) = self.split_file(inode);
        leases.close_unused(inode, file);
        let file = (self.files.get_mut(&inode)).expect("a referenced file has a state");
        file.release_charges();
        file.update_record(&self.records, inode);
        let is_incomplete = file.dropped_writes.is_incomplete();
        match is_incomplete {
            true => self.incomplete_inodes.insert(inode),
            false => self.incomplete_inodes.remove(&inode),
        };
        if file.is_clean() {
            self.dirty_inodes.remove(&inode);
            if file.reference_count == 0 && !is_incomplete && file.leases.is_none() {
                self.files.remove(&inode);
                self.writers.remove(&inode);
            }
        }
    }
}

impl ShardBuffer {
    pub(super) fn new(context: Arc<Context>, shard: ShardId) -> Self {
        let state = State {
            leases: ShardLeases::new(
                context.sessions.leases().get_channel(shard),
                context.lease_clock.clone(),
            ),
            files: BTreeMap::new(),
            dirty_inodes: BTreeSet::new(),
            writers: BTreeMap::new(),
            incomplete_inodes: BTreeSet::new(),
            batch_counts: BatchCounts::new(),
            delay: BatchDelay::default(),
            bulk_order: BulkOrder::default(),
            commit_count: 0,
            bulk_bytes: 0,
            records: context.records.clone(),
        };
        Self {
            context,
            shard,
            state: Mutex::new(state),
            changed: Notify::new(),
        }
    }

    pub(super) fn open_file(&self, inode: InodeId, lifetime: Lifetime) {
        let mut state = self.state.lock();
        let file = state.files.entry(inode).or_default();
        file.reference_count += 1;
        file.lifetime = lifetime;
    }

    pub(super) fn close_file(&self, inode: InodeId) {
        self.state.lock().release_file(inode);
    }

    pub(super) fn access_file<T>(
        &self,
        inode: InodeId,
        access: impl FnOnce(&mut FileState) -> T,
    ) -> T {
        access(self.state.lock().get_file(inode))
    }

    /// Runs a `change` that may drop writes or replace dropped ones. Returns `None` for an unknown file.
    pub(super) fn change_file<T>(
        &self,
        inode: InodeId,
        change: impl FnOnce(&mut FileState) -> T,
    ) -> Option<T> {
        let mut state = self.state.lock();
        let result = change(state.files.get_mut(&inode)?);
        state.update_indexes(inode);
        Some(result)
    }

    pub(super) fn list_incomplete_files(&self) -> BTreeSet<InodeId> {
        self.state.lock().incomplete_inodes.clone()
    }

    /// Lists the dirty files that `is_listed`.
    pub(super) fn list_dirty_files(&self, is_listed: impl Fn(&FileState) -> bool) -> Vec<InodeId> {
        let state = self.state.lock();
        let inodes = state.dirty_inodes.iter().copied();
        Vec::from_iter(inodes.filter(|inode| is_listed(&state.files[inode])))
    }

    pub(super) fn record_required_locks(&self) {
        let state = &mut *self.state.lock();
        for inode in &state.dirty_inodes {
            let file = state
                .files
                .get_mut(inode)
                .expect("a dirty file has a state");
            file.record_required_locks(&self.context.records, *inode);
        }
    }

    /// Runs `push` unless the handle has a sticky error. Wakes the task only if it may have work.
    pub(super) fn write_file(
        &self,
        handle: &Registration,
        push: impl FnOnce(&mut FileState),
    ) -> Result<()> {
        let (inode, parameters) = (handle.inode, &self.context.parameters);
        let mut state = self.state.lock();
        if self.context.is_closed.load(Ordering::SeqCst) {
            let reason = "the mount is ending and accepts no more writes".into();
            return Err(Error::Unavailable { reason });
        }
        let file = state.get_file(inode);
        file.dropped_writes.check_handle(handle.drop_count)?;
        file.known_version = (file.known_version).max(handle.known_version.load(Ordering::Relaxed));
        let previous_bytes = count_bulk_bytes(file, parameters);
        file.remove_unused_locks();
        file.record_required_locks(&self.context.records, inode);
        file.record.create_record(&self.context.records, inode);
        push(file);
        state.bulk_bytes += count_bulk_bytes(file, parameters).saturating_sub(previous_bytes);
        let was_clean = state.dirty_inodes.is_empty();
        state.dirty_inodes.insert(inode);
        state
            .writers
            .extend(get_requester().map(|requester| (inode, requester)));
        if was_clean
            || state.bulk_bytes >= parameters.max_stripe_payload_bytes()
            || *self.context.stalled_write_count.borrow() > 0
        {
            self.changed.notify_one();
        }
        Ok(())
    }

    /// Fails if the file has a drop during the call, or has had more drops than `drop_count`.
    pub(super) async fn flush_file(&self, inode: InodeId, drop_count: u64) -> Result<()> {
        let (sequence, drop_count) = self.access_file(inode, |file| {
            (
                file.begin_flush(),
                drop_count.min(file.dropped_writes.drop_count()),
            )
        });
        let poll = |file: &mut FileState| {
            file.poll_flush(sequence)?;
            Some(file.dropped_writes.check_handle(drop_count))
        };
        self.wait_for_file(inode, poll).await
    }

    /// Calls `poll` now and after each commit or failure, until it returns a value.
    pub(super) async fn wait_for_file<T>(
        &self,
        inode: InodeId,
        poll: impl Fn(&mut FileState) -> Option<T>,
    ) -> T {
        let progressed = self.access_file(inode, |file| file.progressed.clone());
        loop {
            let notified = progressed.notified();
            if let Some(result) = self.access_file(inode, &poll) {
                return result;
            }
            self.changed.notify_one();
            notified.await;
        }
    }

    pub(super) async fn run(self: Arc<Self>) {
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().refresh_incomplete_files());
        let mut stalled_write_count = self.context.stalled_write_count.subscribe();
        loop {
            let is_stalled = *stalled_write_count.borrow_and_update() > 0;
            let (dirty_count, deadline) = {
                let mut state = self.state.lock();
                for batch in self.take_batches(&mut state, is_stalled) {
                    let writer = (batch.chunks.first())
                        .and_then(|(inode, _)| state.writers.get(inode).copied());
                    tasks.spawn(run_for_requester(writer, self.clone().write_batch(batch)));
                }
                while let Some(session) = state.leases.find_session()
                    && let Some((inodes, request)) = self.take_commit(&mut state)
                {
                    let writer = state.writers.get(&inodes[0]).copied();
                    let commit = self.clone().send_commit(session, inodes, request);
                    tasks.spawn(run_for_requester(writer, commit));
                }
                (state.dirty_inodes.len(), state.delay.deadline)
            };
            let (is_dirty, pause_ms) = (dirty_count > 0, dirty_count / SCANNED_FILES_PER_MS);
            if pause_ms > 0 {
                tokio::time::sleep(std::time::Duration::from_millis(pause_ms as u64)).await;
            }
            let deadline = deadline.unwrap_or_else(|| Instant::now() + MAX_QUEUE_TIME / 4);
            tokio::select! {
                biased;
                // The shutdown of the runtime cancels the tasks.
                Some(result) = tasks.join_next() => {
                    assert!(!result.is_err_and(|error| error.is_panic()), "a write or commit has panicked");
                }
                () = self.changed.notified() => {}
                _ = stalled_write_count.changed(), if is_dirty && !is_stalled => {}
                () = sleep_until(deadline), if is_dirty => {}
            }
        }
    }

    fn take_batches(&self, state: &mut State, is_stalled: bool) -> Vec<Batch> {
        let parameters = &self.context.parameters;
        let State {
            files,
            dirty_inodes,
            batch_counts,
            delay,
            bulk_order,
            commit_count,
            ..
        } = state;
        let is_stalled = is_stalled && *commit_count == 0;
        delay.record_usage(&self.context.sessions.cluster().get_usage());
        let batches = dispatch::take_batches(
            files,
            dirty_inodes.iter().copied(),
            batch_counts,
            delay,
            bulk_order,
            is_stalled,
            parameters,
        );
        state.bulk_bytes = dirty_inodes
            .iter()
            .map(|inode| &files[inode])
            .filter(|file| !bulk_order.is_full(Stream::Bulk(file.lifetime)))
            .map(|file| count_bulk_bytes(file, parameters))
            .sum();
        for (inode, _) in batches.iter().flat_map(|batch| &batch.chunks) {
            state.get_file(*inode).reference_count += 1;
        }
        batches
    }

    async fn write_batch(self: Arc<Self>, batch: Batch) {
        let writer = &self.context.writer;
        let permit = (writer.acquire_send_permit(self.shard, batch.stream, &batch.pieces)).await;
        if self.state.lock().bulk_order.finish_wait(batch.queue) {
            self.changed.notify_one();
        }
        let result = (writer.write_with_permit(permit, batch.class, batch.pieces)).await;
        let mut result = result.map(Vec::into_iter);
        let mut state = self.state.lock();
        *state
            .batch_counts
            .entry((batch.queue, batch.is_partial))
            .or_default() -= 1;
        for (inode, sequence) in batch.chunks {
            let file = state.get_file(inode);
            match result
                .as_mut()
                .map(|pieces| pieces.next().expect("each chunk has a piece"))
            {
                _ if !file.has_chunk(sequence) => {}
                Ok(written) => file.mark_written(sequence, written),
                Err(error) => file.fail_writes(error.clone()),
            }
            state.release_file(inode);
        }
    }

    fn take_commit(&self, state: &mut State) -> Option<(Vec<InodeId>, CommitWrites)> {
        if state.commit_count == MAX_COMMIT_COUNT {
            return None;
        }
        let (mut updates, mut leases) = (Vec::new(), BTreeSet::new());
        // The other half is slack for the extents of the last chunk.
        let mut extent_allowance = MAX_EXTENT_COUNT / 2;
        let mut inodes = Vec::new();
        for inode in state.dirty_inodes.iter().copied().collect::<Vec<_>>() {
            let file = state.get_file(inode);
            file.reference_count += 1;
            if file.begin_commit(inode, &mut updates, &mut leases, &mut extent_allowance) {
                inodes.push(inode);
            } else {
                state.release_file(inode);
            }
        }
        (!inodes.is_empty()).then(|| {
            state.commit_count += 1;
            (
                inodes,
                CommitWrites {
                    shard: self.shard,
                    leases: leases.into_iter().collect(),
                    updates,
                },
            )
        })
    }

    /// `session` holds the leases of all files in `request`.
    async fn send_commit(
        self: Arc<Self>,
        session: SessionId,
        inodes: Vec<InodeId>,
        request: CommitWrites,
    ) {
        let wait =
            (self.context.writer.waits()).begin_wait(self.shard, WaitCause::Shard(self.shard));
        let mut locations = Vec::new();
        for &inode in &inodes {
            self.access_file(inode, |file| {
                locations.extend_from_slice(file.list_expected_lookups())
            });
        }
        let poll_locks = || {
            let mut state = self.state.lock();
            let requirements = Vec::from_iter(
                (inodes.iter())
                    .flat_map(|inode| state.get_file(*inode).required_locks.clone().into_values()),
            );
            drop(state);
            poll_requirements(&requirements)
        };
        let result = (self
            .context
            .sessions
            .try_mutate_with_lookups(session, request, locations, poll_locks))
        .await;
        drop(wait);
        self.apply_commit_result(session, inodes, result);
    }

    /// `result` has one element for each of `inodes`, and is `None` if `session` has ended before the commit.
    fn apply_commit_result(
        &self,
        session: SessionId,
        inodes: Vec<InodeId>,
        result: Option<Result<Vec<Result<Attributes, FileError>>>>,
    ) {
        let mut state = self.state.lock();
        state.commit_count -= 1;
        if result.is_none() || result == Some(Err(Error::SessionExpired { session })) {
            state.leases.ended_session = state.leases.ended_session.max(Some(session));
        }
        for (index, inode) in inodes.into_iter().enumerate() {
            let file = state.get_file(inode);
            file.is_commit_in_flight = false;
            let result: Option<Result<Attributes>> =
                (result.as_ref()).map(|result| Ok(result.as_ref().map_err(Clone::clone)?[index]?));
            if let Some(Ok(attributes)) = &result {
                file.record_commit_version(attributes.data_version);
            }
            match result {
                // Dropped chunks may have been committed, so readers must fetch the extents again.
                _ if !file.has_committing_chunks() => file.commit_count += 1,
                Some(Ok(attributes)) => file.finish_commit(attributes.size_bytes),
                Some(Err(Error::File(FileError::WriteConflict))) if file.begin_merge() => {}
                Some(Err(Error::LeaseLost { segments })) => file.retry_commit(&segments),
                // Voters whose drives are full have logged nothing.
                None | Some(Err(Error::File(FileError::NoSpace))) => file.retry_commit(&[]),
                Some(Err(Error::SessionExpired { .. })) if file.is_commit_idempotent() => {
                    file.retry_commit(&[])
                }
                Some(Err(error)) => {
                    tracing::error!(%inode, %error, "dropping buffered writes after a failed commit");
                    file.fail_writes(error);
                }
            }
            file.progressed.notify_waiters();
            state.release_file(inode);
        }
    }
}
