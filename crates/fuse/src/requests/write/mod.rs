//! `WRITE` and `FALLOCATE`.
//!
//! A write appends if its descriptor has `O_APPEND`, unless the flags of its call say otherwise.

pub(crate) mod ambiguous;
pub(crate) mod append_order;
mod range_copies;
mod record_copy;
pub(crate) mod stalled;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use fuser::{Errno, FallocateFlags, RequestId};
use shinglefs_client::{ChangeKind, Client, ErrorReport, RangeChange, RangeLease, WritePosition};
use shinglefs_protocol::Error;
use tokio::task::spawn_blocking;

use crate::cache::cached_writes::CachedWrite;
use crate::cache::open_record::OpenRecord;
use crate::context::callers::{Caller, SLEEP_TIMEOUT, SystemCall};
use crate::context::submitted_writes::{SubmittedRequest, hash_data};
use crate::context::write_calls::WriteCall;
use crate::convert::RequestResult;
use crate::mount::capabilities::REQUEST_PAGE_COUNT;
use crate::requests::dispatch::wait_for_kill;
use crate::requests::lock_holders::Fence;
use crate::requests::open_file::OpenFile;
use crate::requests::privileges::UnprivilegedCaller;
use crate::requests::write::ambiguous::AmbiguousWrite;
use crate::requests::write::append_order::{PendingWrite, QueuedAppend};
use crate::requests::write::record_copy::RecordCopy;
use crate::requests::write::stalled::{LoadPurpose, StalledData, StalledWrites};

/// A thread that uses this much CPU time after its request has written asynchronously, and need not sleep.
const MAX_RUNNING_TICKS: u64 = 2;
const CPU_TIME_POLL_INTERVAL: Duration = Duration::from_millis(4);

pub struct WriteRequest {
    pub id: RequestId,
    /// An append starts at the kernel's size, which need not be its offset in the file.
    pub range: Range<u64>,
    pub is_append: bool,
    pub is_synchronous: bool,
    /// Whether the descriptor has `O_DIRECT`, with which the kernel may send a call's requests at once.
    pub is_direct: bool,
    /// Whether the write must wait for the confirmation of its process's locks.
    pub is_fenced: bool,
    pub thread: Option<Caller>,
    /// Whether the kernel has copied the data into its pages, of which it may have locked one.
    pub is_cached: bool,
    pub caller: Option<UnprivilegedCaller>,
}

/// A write that must wait for something before its reply.
pub struct UnfinishedWrite {
    request: WriteRequest,
    change: RangeChange,
    is_awaited: bool,
    call: Poll<Option<SystemCall>>,
    /// Set if the call may be an `io_submit`.
    data_hash: Option<u64>,
    ambiguous_write: Option<AmbiguousWrite>,
    queued_append: Option<QueuedAppend>,
    pending_write: PendingWrite,
    /// `None` if the data is in the write buffer.
    data: RequestResult<Option<StalledData>>,
}

pub struct FileWriter {
    pub client: Client,
    pub stalled_writes: StalledWrites,
}

impl WriteRequest {
    /// Whether the thread certainly stays in its call until the reply.
    fn is_awaited(&self, open: &OpenFile) -> bool {
        self.is_cached
            || self.is_append
            || open.cache.state.lock().is_extended_by(&self.range)
            || (self.thread)
                .is_some_and(|thread| open.whole_appends.expects_request(thread, self.range.start))
    }

    /// The call of any other thread is pending, because its read can block.
    fn poll_call(&self, open: &OpenFile, is_awaited: bool) -> Poll<Option<SystemCall>> {
        let offset = self.range.start;
        match self.thread {
            Some(thread) if is_awaited => thread.poll_system_call(),
            Some(_) if open.cache.state.lock().may_be_append(offset) => Poll::Pending,
            Some(_) if open.append_order.has_predecessor(offset) => Poll::Pending,
            _ => Poll::Ready(None),
        }
    }

    async fn read_call(&self, is_awaited: bool) -> Option<SystemCall> {
        let thread = self.thread?;
        if is_awaited {
            return thread.read_system_call(SLEEP_TIMEOUT).await;
        }
        let mut first_ticks = None;
        for _ in 0..SLEEP_TIMEOUT.div_duration_f64(CPU_TIME_POLL_INTERVAL) as u64 {
            if let Poll::Ready(call) = thread.wait_for_sleep(CPU_TIME_POLL_INTERVAL).await {
                return call;
            }
            let ticks = thread.read_cpu_ticks().await?;
            if ticks >= *first_ticks.get_or_insert(ticks) + MAX_RUNNING_TICKS {
                break;
            }
        }
        None
    }

    /// Returns the write of `call` that has sent this request.
    async fn find_write(
        &self, open: &OpenFile, call: Option<SystemCall>, data_hash: Option<u64>, is_awaited: bool,
    ) -> Option<WriteCall> {
        let call = call?;
        if call.number != libc::SYS_io_submit {
            return WriteCall::new(call);
        }
        let request = SubmittedRequest {
            call,
            range: self.range.clone(),
            data_hash: data_hash?,
            is_append: self.is_append,
            is_awaited,
        };
        let cache = open.cache.clone();
        spawn_blocking(move || request.find_write(&cache))
            .await
            .ok()?
    }

    /// Whether the kernel sends each request of `call` after the reply to the previous one.
    fn is_serial(&self, call: Option<WriteCall>) -> bool {
        self.is_cached || call.is_some_and(|call| !call.is_asynchronous) && !self.is_direct
    }

    /// Returns whether that changes `is_append`.
    fn apply_flags(&mut self, call: Option<WriteCall>) -> bool {
        let is_append = call.and_then(|call| call.append_override);
        is_append
            .is_some_and(|is_append| std::mem::replace(&mut self.is_append, is_append) != is_append)
    }

    fn begin_change(&self, open: &OpenFile) -> RangeChange {
        match (self.is_cached, self.is_append) {
            (true, _) => open
                .file
                .begin_change(ChangeKind::Cached, self.range.clone()),
            (false, false) => open
                .file
                .begin_change(ChangeKind::Direct, self.range.clone()),
            // It replaces no byte. Another mount may have written at the kernel's size.
            (false, true) => open.file.begin_change(ChangeKind::Direct, 0..0),
        }
    }

    /// Returns the position, the length and the copied range of its lease.
    fn describe_lease(&self, is_append: bool) -> (WritePosition, u64, Option<Range<u64>>) {
        let position = match is_append {
            true => WritePosition::Append,
            false => WritePosition::At(self.range.start),
        };
        let copied_range = self.is_cached.then(|| self.range.clone());
        (position, self.range.end - self.range.start, copied_range)
    }

    fn try_lease_range(&self, open: &OpenFile, is_append: bool) -> Option<RangeLease> {
        let (position, length_bytes, copied_range) = self.describe_lease(is_append);
        (open.file).try_lease_write(position, length_bytes, copied_range)
    }

    /// Ends `change` if it must wait, because a write-back waits for that change, and a recall for the write-back.
    async fn lease_range(
        &self, open: &OpenFile, is_append: bool, change: &mut Option<RangeChange>,
    ) -> RequestResult<RangeLease> {
        if let Some(lease) = self.try_lease_range(open, is_append) {
            return Ok(lease);
        }
        let (file, (position, length_bytes, copied_range)) =
            (&open.file, self.describe_lease(is_append));
        *change = None;
        // The new holder of a lost lock must not be recalled for a write that fails anyway.
        file.confirm_locks().await?;
        Ok(Box::pin(file.lease_write(position, length_bytes, copied_range)).await)
    }

    /// Whether an unknown call may have a further request. The kernel ends a direct one after a number of
    /// pages, each of which can hold a single byte. It ends a cached one also at a page that is not present.
    fn may_have_successor(&self) -> bool {
        self.is_cached || self.range.end - self.range.start >= *REQUEST_PAGE_COUNT as u64
    }

    /// Keeps other mounts' appends out until the end of the call. It ends `change` as [`Self::lease_range`] does.
    async fn lease_record(
        &self, open: &OpenFile, change: &mut Option<RangeChange>,
    ) -> RequestResult<()> {
        let file = &open.file;
        if open.cache.open_record.extend_record(file.id()) {
            return Ok(());
        }
        let lease = match file.try_lease_record() {
            Some(lease) => lease,
            None => {
                *change = None;
                file.confirm_locks().await?;
                Box::pin(file.lease_record(self.is_cached.then(|| self.range.clone()))).await
            }
        };
        OpenRecord::begin_record(&open.cache, file.id(), lease);
        Ok(())
    }

    fn get_position(&self) -> WritePosition {
        match self.is_append {
            true => WritePosition::Append,
            false => WritePosition::At(self.range.start),
        }
    }
}

/// Returns `caller` if its change clears a bit of the mode that this mount knows. The commit clears the
/// bits that another mount has set since.
fn filter_caller(
    open: &OpenFile, caller: Option<UnprivilegedCaller>,
) -> Option<UnprivilegedCaller> {
    open.file.set_unprivileged(caller.is_some());
    caller.filter(|caller| {
        let attributes = open.file.get_cached_attributes();
        caller.get_cleared_mode(&attributes) != attributes.mode
    })
}

impl OpenFile {
    /// Call it before the error reply to a write that ends at `end_offset`.
    pub fn record_failed_write(&self, end_offset: u64) {
        self.whole_appends.end_call();
        self.record_append_progress();
        self.append_order.record_failure(end_offset);
        (self.may_undo_write).fetch_or(!self.mode.is_cached, Ordering::Relaxed);
        self.file.record_error_report(ErrorReport::Explicit);
    }
}

impl FileWriter {
    /// Does all of a write that needs no wait. Returns `None` if that completes it.
    pub fn begin_write(
        &self, open: &OpenFile, mut request: WriteRequest, data: &[u8],
    ) -> Option<UnfinishedWrite> {
        open.cache
            .state
            .lock()
            .record_change_request(!request.is_cached);
        request.caller = filter_caller(open, request.caller);
        open.may_undo_write
            .fetch_or(request.is_direct, Ordering::Relaxed);
        let is_awaited = request.is_awaited(open);
        let call = request.poll_call(open, is_awaited);
        let write_call = match call {
            Poll::Ready(Some(call)) if call.number == libc::SYS_io_submit => Poll::Pending,
            call => call.map(|call| WriteCall::new(call?)),
        };
        if let Poll::Ready(Some(WriteCall {
            append_override: None,
            ..
        })) = write_call
        {
            open.cache.state.lock().record_inode_lock();
        }
        let is_placed = write_call.map(|call| {
            request.apply_flags(call);
            let is_next = || {
                request.is_serial(call)
                    || open.append_order.is_next(&open.cache, request.range.start)
            };
            let is_kept_whole = || match call {
                Some(call) => !call.may_exceed_request(data.len()),
                None => {
                    !request.may_have_successor()
                        || open.cache.open_record.extend_record(open.file.id())
                }
            };
            !request.is_append || is_kept_whole() && is_next()
        });
        let (range, change) = (&request.range, request.begin_change(open));
        let ambiguous_write = match write_call {
            Poll::Ready(Some(_)) => None,
            _ if request.is_append => None,
            _ => AmbiguousWrite::new(open, range),
        };
        let is_ready = request.caller.is_none()
            && ambiguous_write.is_none()
            && !change.has_predecessor()
            && !request.is_cached
            && !request.is_fenced
            && is_placed == Poll::Ready(true)
            && !open.whole_appends.has_buffered_remainder();
        let data_hash = write_call.is_pending().then(|| hash_data(data));
        let attempt = is_ready.then(|| open.file.try_write(request.get_position(), data));
        let data = match attempt.flatten() {
            Some(Ok(())) => {
                change.mark_visible();
                let mut state = open.cache.state.lock();
                let invalidation = state.begin_invalidation(state.get_affected_range(range));
                if invalidation.is_none() && !request.is_synchronous {
                    state.finish_write(range.end, request.is_append);
                    return None;
                }
                Ok(None)
            }
            Some(Err(error)) => Err(error.into()),
            None => self.stalled_writes.hold_data(data).map(Some),
        };
        let queued_append =
            (request.is_append || write_call.is_pending() || ambiguous_write.is_some())
                .then(|| open.append_order.add_request(range.start));
        Some(UnfinishedWrite {
            pending_write: PendingWrite::new(open.cache.clone(), range.clone()),
            request,
            change,
            is_awaited,
            call,
            data_hash,
            ambiguous_write,
            queued_append,
            data,
        })
    }

    /// Does all of a write that a drain has held back. Returns the number of written bytes.
    pub async fn run_deferred_write(
        &self, open: &Arc<OpenFile>, mut request: WriteRequest, data: StalledData, fence: Fence<'_>,
    ) -> RequestResult<u32> {
        request.is_fenced = true;
        let loaded_data = data.load_data(LoadPurpose::Inspection).await?;
        let write = self.begin_write(open, request, &loaded_data.0);
        drop((loaded_data, data));
        self.finish_write(open, write.expect("a fenced write waits"), fence)
            .await
    }

    /// Returns the number of written bytes. It fails if its caller is killed, after it has undone the kernel's copy.
    pub async fn finish_write(
        &self, open: &Arc<OpenFile>, write: UnfinishedWrite, fence: Fence<'_>,
    ) -> RequestResult<u32> {
        let WriteRequest {
            range,
            is_cached,
            thread,
            ..
        } = &write.request;
        let thread = *thread;
        let cached_write = is_cached.then(|| CachedWrite::new(open, range.clone(), thread));
        let _request = is_cached.then(|| {
            open.cache
                .racing_requests
                .locked_ranges
                .add_request(range.end - 1..range.end)
        });
        let length_bytes = (range.end - range.start) as u32;
        let result = {
            let change = pin!(async {
                let _locks = fence.require_locks(open).await;
                self.apply_write(open, write, cached_write.as_ref()).await
            });
            tokio::select! {
                biased;
                result = fence.run_change(change) => result,
                () = wait_for_kill(thread) => Err(Errno::EIO.into()),
            }
        };
        let is_complete = matches!(result, Ok(written_bytes) if written_bytes == length_bytes);
        if let Some(cached_write) = cached_write.filter(|_| !is_complete) {
            cached_write.undo_copy().await;
        }
        result
    }

    async fn apply_write(
        &self, open: &OpenFile, write: UnfinishedWrite, cached_write: Option<&CachedWrite<'_>>,
    ) -> RequestResult<u32> {
        let UnfinishedWrite {
            mut request,
            change,
            is_awaited,
            call,
            data_hash,
            ambiguous_write,
            queued_append,
            pending_write,
            data,
        } = write;
        let (range, cache) = (&request.range.clone(), &open.cache);
        let failure_guard = scopeguard::guard((), |()| open.record_failed_write(range.end));
        let mut change = Some(change);
        if let Some(mut stalled) = data? {
            // Its predecessors may wait for a lease.
            change.take_if(|_| !request.is_cached);
            let system_call = match call {
                Poll::Ready(call) => call,
                Poll::Pending => request.read_call(is_awaited).await,
            };
            let mut call = request
                .find_write(open, system_call, data_hash, is_awaited)
                .await;
            if let Some(candidate) =
                call.filter(|call| !is_awaited && call.append_override == Some(true))
            {
                let length_bytes = match request.is_serial(call) {
                    true => range.end - range.start,
                    false => candidate.count_bytes().await,
                };
                if Box::pin(pending_write.precedes_append(length_bytes)).await {
                    call = None;
                }
            }
            let mut refusal = Ok(());
            if let Some(write) = cached_write
                && let Some(part) = write.zeroable_range.clone()
            {
                let (data, _permit) = stalled.load_data(LoadPurpose::Inspection).await?;
                let is_append = request.is_append;
                let restoration =
                    write.restore_zeroed_bytes(&data, part, system_call, is_append, &mut change);
                match Box::pin(restoration).await {
                    Ok(Some(data)) => stalled = self.stalled_writes.hold_data(&data)?,
                    result => refusal = result.map(drop),
                }
            }
            let append_override = call.and_then(|call| call.append_override);
            if call.is_some_and(|call| !call.is_asynchronous) && append_override.is_none() {
                cache.state.lock().record_inode_lock();
            }
            if let Some(append) = &queued_append
                && append_override.unwrap_or(request.is_append)
                && !request.is_serial(call)
            {
                append.wait_for_predecessors(cache).await?;
            }
            self.clear_privileges(open, request.caller).await?;
            let is_append = append_override.unwrap_or(request.is_append);
            if is_append && call.is_none() && request.may_have_successor() {
                request.lease_record(open, &mut change).await?;
            }
            let mut lease = request.lease_range(open, is_append, &mut change).await?;
            // The lease has committed other mounts' appends, and keeps out further ones until the write.
            if let Some((write, append)) = ambiguous_write.zip(queued_append.as_ref())
                && system_call.is_none_or(|call| call.number == libc::SYS_io_uring_enter)
                && write.has_file_grown(open).await?
            {
                drop(lease);
                append.wait_for_predecessors(cache).await?;
                lease = request.lease_range(open, is_append, &mut change).await?;
                lease = Box::pin(write.check_range(open, lease)).await?;
            }
            // The caller's memory may map this file, or one whose writer waits for this one. Its fill queues behind
            // the requests that wait for this lease and change.
            let reads_memory = call.is_some() && (is_append || append_override.is_some());
            let mut lease = Some(lease).filter(|_| !reads_memory);
            change.take_if(|_| reads_memory);
            if let Some(candidate) = call.filter(|_| !is_awaited && append_override.is_some())
                && !candidate.is_asynchronous
                && !open
                    .whole_appends
                    .expects_request(candidate.caller, range.start)
                && !(candidate.has_prefix(&stalled.load_data(LoadPurpose::Inspection).await?.0))
                    .await
            {
                call = None;
            }
            request.apply_flags(call);
            let appender = request.thread.filter(|_| request.is_append);
            let (mut record, mut record_permit) = (None, None);
            if let Some(thread) = appender {
                let (data, _permit) = stalled.load_data(LoadPurpose::Inspection).await?;
                let selection =
                    open.whole_appends
                        .select_data(thread, call, range.start, data.clone());
                let selected_data;
                (selected_data, record_permit) = selection.await;
                record = (selected_data.len() != data.len()).then_some(selected_data);
            }
            open.record_append_progress();
            let has_remainder = appender.is_some()
                && open.whole_appends.has_unbuffered_remainder()
                && (call.is_some() || request.may_have_successor());
            if (has_remainder || open.file.is_near_max_size(request.get_position()))
                && !cache.open_record.extend_record(open.file.id())
            {
                lease = None;
                request.lease_record(open, &mut change).await?;
            }
            let lease = match lease.or_else(|| request.try_lease_range(open, request.is_append)) {
                Some(lease) => lease,
                None => {
                    // Another mount's append may need the permits before this one gets its lease.
                    drop(record_permit.take());
                    (request.lease_range(open, request.is_append, &mut change)).await?
                }
            };
            let begun_change = change.take().unwrap_or_else(|| {
                let change = request.begin_change(open);
                cached_write.inspect(|write| write.find_refills());
                change
            });
            begun_change.wait_for_predecessors().await;
            let length_bytes =
                (record.as_ref()).map_or(range.end - range.start, |record| record.len() as u64);
            let admission = open.file.admit_write(request.get_position(), length_bytes);
            let mut copy = RecordCopy::new(record, record_permit);
            let admission = (copy.wait_for_admission(admission, open, &self.stalled_writes)).await;
            let (request_data, _permit) = copy.load_request(&stalled, open).await?;
            let record = copy.take_record();
            let data = match cached_write {
                Some(cached_write) => cached_write.prepare_data(request.id, request_data.clone()),
                None => request_data.clone(),
            };
            let record = record.unwrap_or(if appender.is_some() {
                request_data
            } else {
                data.clone()
            });
            let buffering = async {
                refusal?;
                RequestResult::Ok(admission?.write_data(lease, record).await?)
            };
            if let Err(error) = buffering.await {
                drop(begun_change);
                let written_bytes = match cached_write.filter(|_| !request.is_append) {
                    Some(write) => Box::pin(write.keep_dirty_prefix(request.id, &data)).await?,
                    None => 0,
                };
                if written_bytes == 0 {
                    return Err(error);
                } else if request.is_synchronous {
                    open.file.flush().await?;
                }
                scopeguard::ScopeGuard::into_inner(failure_guard);
                return Ok(written_bytes);
            }
            if let Some(cached_write) = cached_write {
                cached_write.record_bases(&data, request.is_append);
                begun_change.record_data(data.clone());
            }
            // A fill that has waited for the write must reach its end.
            cache
                .state
                .lock()
                .record_write_end(range.end, request.is_append);
            begun_change.mark_visible();
            change = Some(begun_change);
        }
        match cached_write {
            Some(cached_write) => cached_write.finish_write(request.is_append).await,
            None => cache.drop_written_pages(range, request.is_append).await?,
        }
        drop(change);
        if request.is_synchronous {
            open.file.flush().await?;
        }
        scopeguard::ScopeGuard::into_inner(failure_guard);
        Ok((range.end - range.start) as u32)
    }

    /// Buffers mapped pages. The request has no caller, and no effect on the kernel's size.
    pub async fn write_back_pages(
        &self, open: &OpenFile, write_back: RangeChange, range: Range<u64>, data: StalledData,
    ) -> RequestResult<()> {
        let _request = open
            .cache
            .racing_requests
            .locked_ranges
            .add_request(range.clone());
        let load_pages = || async {
            (data.load_data(LoadPurpose::Inspection).await).map_err(|error| Error::Unavailable {
                reason: format!("cannot load the mapped pages {range:?}: {error:?}"),
            })
        };
        let write = (open.file).write_loaded_pages(&write_back, range.start, load_pages);
        write.await.map_err(|error| {
            open.file.record_dropped_range(range.clone(), error);
            Errno::EIO.into()
        })
    }

    pub async fn allocate_range(
        &self, open: &OpenFile, range: Range<u64>, flags: FallocateFlags,
        caller: Option<UnprivilegedCaller>,
    ) -> RequestResult<()> {
        let is_hole_punched = flags.intersects(
            FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE,
        );
        let is_size_extended = !flags.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
        let changed_range = if is_hole_punched {
            range.clone()
        } else {
            range.end..range.end
        };
        open.cache.state.lock().record_change_request(false);
        open.cache.state.lock().has_been_extended |= is_size_extended;
        self.clear_privileges(open, filter_caller(open, caller))
            .await?;
        // The shard would recall the range too, but this mount's own recalls would wait for the change meanwhile.
        let mut lease = None;
        if is_hole_punched && open.cache.state.lock().is_mappable() {
            let position = WritePosition::At(range.start);
            lease = Some(
                (open
                    .file
                    .lease_write(position, range.end - range.start, None))
                .await,
            );
        }
        let change = open
            .file
            .begin_change(ChangeKind::Direct, changed_range.clone());
        change.wait_for_predecessors().await;
        let guard = open.cache.begin_change(changed_range.clone());
        let (file, length_bytes) = (&open.file, range.end - range.start);
        let result = match flags.contains(FallocateFlags::FALLOC_FL_ZERO_RANGE) {
            true => {
                file.zero_range(range.start, length_bytes, is_size_extended)
                    .await
            }
            false => {
                (file.change_range(range.start, length_bytes, is_hole_punched, is_size_extended))
                    .await
            }
        };
        guard.finish_change(&result);
        drop(lease);
        result?;
        if is_hole_punched {
            // The kernel zeroes the hole's partial pages after the reply, when another mount may have written there.
            open.cache.expect_zeroing(changed_range.clone());
        }
        change.mark_visible();
        if !is_size_extended {
            return open.cache.drop_pages(changed_range).await;
        }
        open.cache.drop_written_pages(&changed_range, false).await?;
        open.cache.prepare_extension(range.end).await
    }

    async fn clear_privileges(
        &self, open: &OpenFile, caller: Option<UnprivilegedCaller>,
    ) -> RequestResult<()> {
        if let Some(caller) = caller {
            let mode = open.file.get_cached_attributes().mode;
            caller
                .clear_bits(&self.client, open.cache.inode, mode)
                .await?;
        }
        Ok(())
    }
}
