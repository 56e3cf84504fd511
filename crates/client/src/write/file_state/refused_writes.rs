//! Keeps the accepted writes that a quota or a full cluster has refused.
//!
//! Programs rely on those bytes before any call can report the refusal. So the chunks stay buffered, where
//! reads and attributes include them, until a flush commits them or the last writable handle is closed.
//!
//! Invariant: while refused chunks are buffered, the file has no others.

use std::ops::Range;
use std::sync::Arc;

use shinglefs_protocol::{Error, FileError, Result};
use tokio::sync::Semaphore;

use super::{Chunk, FileState};
use crate::write::{ChangeReport, ErrorReport, FileBuffer, Registration, WritePosition};

#[derive(Default)]
pub(crate) struct RefusedWrites {
    /// The cause of the latest refusal.
    error: Option<Error>,
    refusal_count: u64,
    /// The chunks below this sequence number have been refused.
    end_sequence: u64,
    /// Whether they are queued, being written or being committed.
    is_retrying: bool,
    /// No retry starts during a truncation or a hole punch, which it could undo.
    pub removal_count: usize,
    report: ErrorReport,
    /// Whether the `close` of a descriptor has returned the error.
    has_failed_close: bool,
}

impl RefusedWrites {
    pub fn refusal_count(&self) -> u64 {
        self.refusal_count
    }

    /// Fails if there have been more than `refusal_count` refusals.
    pub fn check_refusals(&self, refusal_count: u64) -> Result<()> {
        let error = self
            .error
            .as_ref()
            .filter(|_| self.refusal_count > refusal_count);
        error.cloned().map_or(Ok(()), Err)
    }

    pub fn record_report(&mut self, report: ErrorReport) {
        self.report = self.report.max(report);
        self.has_failed_close |= report == ErrorReport::Close;
    }
}

impl Chunk {
    /// Moves the bytes in `file_range`, and their charge, to a new chunk.
    fn take_part(&mut self, file_range: Range<u64>) -> Option<Self> {
        let range = self.get_range();
        let (start, end) = (
            range.start.max(file_range.start),
            range.end.min(file_range.end),
        );
        (start < end).then(|| {
            let indexes = (start - range.start) as usize..(end - range.start) as usize;
            let charge_bytes = indexes.len().min(self.permit.num_permits());
            Self {
                position: WritePosition::At(start),
                data: self.data.slice(indexes.clone()),
                time: self.time,
                permit: self
                    .permit
                    .split(charge_bytes)
                    .expect("the count is bounded"),
                written: None,
                stores: None,
                order: self.order.skip_bytes(indexes.start),
            }
        })
    }
}

impl FileState {
    /// Handles a failed write or commit. It drops the writes unless `error` is for lack of space, they fit
    /// into `budget`, and none is an append, which has no offset at which a read could return it.
    pub(crate) fn refuse_writes(&mut self, error: Error, budget: &Arc<Semaphore>) {
        self.close_tail();
        let writes = self.chunks.iter().filter(|chunk| chunk.stores.is_none());
        let charge_bytes: usize = writes.map(|chunk| chunk.permit.num_permits()).sum();
        let may_keep = matches!(
            error,
            Error::File(FileError::NoSpace | FileError::QuotaExceeded)
        ) && charge_bytes > 0
            && self.appended_bytes == 0
            && self.dropped_writes.has_writers();
        let permit = (u32::try_from(charge_bytes).ok().filter(|_| may_keep))
            .and_then(|count| budget.clone().try_acquire_many_owned(count).ok());
        let Some(mut permit) = permit else {
            return self.fail_writes(error);
        };
        if !self.has_refused_writes() {
            self.refused_writes.report = ErrorReport::None;
            self.refused_writes.has_failed_close = false;
        }
        let (mut writes, dropped_ranges) = self.take_writes(&error);
        let has_lock = self.required_session.is_some() || !self.required_locks.is_empty();
        for chunk in &mut writes {
            chunk.permit = (permit.split(chunk.permit.num_permits())).expect("it has their sum");
            chunk.written = None;
            chunk.order.is_refused_under_lock |= has_lock;
        }
        self.refused_writes.refusal_count += 1;
        self.refused_writes.error = Some(error.clone());
        self.refused_writes.is_retrying = false;
        self.set_refused_chunks(writes);
        if !dropped_ranges.is_empty() {
            self.record_drop(dropped_ranges, error);
        }
    }

    fn set_refused_chunks(&mut self, chunks: Vec<Chunk>) {
        self.refused_writes.end_sequence = self.first_sequence + chunks.len() as u64;
        self.chunks = chunks.into();
        self.update_refused_end();
    }

    fn update_refused_end(&mut self) {
        self.end_offset = (self.chunks.iter().map(Chunk::get_untruncated_end).max()).unwrap_or(0);
    }

    fn has_refused_writes(&self) -> bool {
        self.first_sequence < self.refused_writes.end_sequence
    }

    /// Whether the buffered chunks wait for [`Self::retry_refused_writes`].
    pub(crate) fn is_awaiting_retry(&self) -> bool {
        self.has_refused_writes() && !self.refused_writes.is_retrying
    }

    /// Fails while refused writes are buffered.
    pub(crate) fn check_refused_writes(&self) -> Result<()> {
        match self.has_refused_writes() {
            true => self.refused_writes.check_refusals(0),
            false => Ok(()),
        }
    }

    /// Queues the refused writes again. Fails if a removal prevents that.
    pub(crate) fn retry_refused_writes(&mut self) -> Result<()> {
        if self.is_awaiting_retry() {
            if self.refused_writes.removal_count > 0 {
                return self.check_refused_writes();
            }
            self.refused_writes.is_retrying = true;
            (0..self.chunks.len()).for_each(|index| self.requeue_chunk(index));
            self.burst_bytes = self.queued_bytes;
        }
        Ok(())
    }

    /// Records that this mount has truncated `range`, or has punched a hole there.
    pub(crate) fn remove_refused_range(&mut self, range: &Range<u64>, is_size_kept: bool) {
        if self.is_awaiting_retry() && !range.is_empty() {
            let chunks = self.chunks.drain(..).flat_map(|mut chunk| {
                let [head, tail] =
                    [0..range.start, range.end..u64::MAX].map(|rest| chunk.take_part(rest));
                let last_offset = chunk.get_range().end - 1;
                let hole = (is_size_kept && range.contains(&last_offset))
                    .then(|| chunk.take_part(last_offset..range.end));
                [head, tail, hole.flatten().map(Chunk::convert_to_hole)]
            });
            let chunks = chunks.flatten().collect();
            self.set_refused_chunks(chunks);
        }
    }

    /// Whether `close` has reported the refused writes, so that the release of the handle need not retry them.
    pub(crate) fn has_failed_close(&self) -> bool {
        self.has_refused_writes() && self.refused_writes.has_failed_close
    }

    pub(crate) fn drop_refused_writes(&mut self) {
        if let Err(error) = self.check_refused_writes() {
            self.fail_writes(error);
            self.dropped_writes
                .record_report(self.refused_writes.report);
        }
    }
}

impl FileBuffer {
    /// Does what [`Self::order_refused_writes`] does if another mount has set the size, which the refused writes
    /// would otherwise raise again. Returns whether it has.
    pub(crate) async fn order_refused_size(&self, data_version: u64) -> Result<bool> {
        let (Registration { shard, inode, .. }, range) = (&*self.0, 0..u64::MAX);
        let Some(base_version) =
            self.access_file(|file| file.find_refusal_base(&range, data_version))
        else {
            return Ok(false);
        };
        let report = Box::pin(ChangeReport::fetch(
            &shard.context.sessions,
            *inode,
            base_version,
        ))
        .await?;
        if report.has_size_change() {
            Box::pin(self.order_refused_writes(&range, data_version)).await?;
        }
        Ok(report.has_size_change())
    }

    /// Orders the refused writes as their commit would, if another mount's change up to `data_version` may
    /// replace one in `range`.
    pub(crate) async fn order_refused_writes(
        &self,
        range: &Range<u64>,
        data_version: u64,
    ) -> Result<()> {
        let Registration { shard, inode, .. } = &*self.0;
        let sessions = &shard.context.sessions;
        let find_base = |file: &mut FileState| file.find_refusal_base(range, data_version);
        while let Some(base_version) = self.access_file(find_base) {
            let report = ChangeReport::fetch(sessions, *inode, base_version).await?;
            let order = |file: &mut FileState| {
                let is_awaiting_retry = file.is_awaiting_retry();
                if is_awaiting_retry && file.order_chunks(&report, base_version, sessions) {
                    file.update_refused_end();
                }
                is_awaiting_retry
            };
            if shard.change_file(*inode, order) == Some(true) {
                break;
            }
            // A retry is in progress, and can be refused again.
            self.wait_for_commits().await;
        }
        Ok(())
    }
}
