//! The task that issues all of a drive's commands, one batch at a time.
//!
//! A batch is as many merged reads as the device can reorder, or the queued mutations of one class
//! followed by one flush.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::{Result, ZoneId};
use shinglefs_zone::{IDLE_PROBE_INTERVAL, ZoneError, ZonedDevice, probe_drive};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::demand::{Owner, get_uid, list_demands};
use crate::health::HealthMonitor;
use crate::load::Direction;
use crate::read_order::ReadOrder;
use crate::scheduler::{Decision, Scheduler, Turn};
use crate::state::{
    BLOCK_BYTES, Job, Mutation, MutationJob, ReadJob, Reply, SharedDrive, get_block_offset,
};
use crate::user_shares::BurstKind;
use crate::{DriveConfig, ZoneState};

/// A batch starts no further mutation after this time, so a read never waits long for one batch.
const MAX_BATCH_TIME: Duration = Duration::from_millis(80);
/// A long read is a series of commands of this fraction of the largest transfer, about the time of a
/// seek. A burst waits for only one of them.
const READ_SLICE_COUNT: u64 = 8;
/// A device that reads a slice faster is no hard disk, and joining the slices would only cost a copy.
const MIN_READ_SLICE_TIME: Duration = Duration::from_millis(4);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// For an idle drive that was slow. It equals the interval of the reports.
const SLOW_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A read that fails after this long has gone through the drive's error recovery.
const SLOW_FAILURE_DURATION: Duration = Duration::from_secs(1);
const MAX_SLOW_FAILURE_COUNT: usize = 1024;
/// A slow failure may be transient. All are forgotten after this many times their total duration,
/// so their repetition takes 1% of the drive's time.
const SLOW_FAILURE_RETENTION_FACTOR: u32 = 100;

/// What becomes true with the flush at the end of a batch.
enum Completion {
    Appended { block_count: u32 },
    Reset(Reply<()>),
}

pub(crate) struct Worker {
    device: Arc<dyn ZonedDevice>,
    shared: Arc<SharedDrive>,
    scheduler: Scheduler,
    health: HealthMonitor,
    read_order: ReadOrder,
    /// The zone, generation and range of reads that failed slowly. They are not repeated, since the
    /// drive serves nothing else meanwhile.
    slow_failures: VecDeque<((ZoneId, u32), Range<u64>)>,
    slow_failure_expiry: Instant,
}

impl Worker {
    /// Prepares the drive, and fails if it does not work.
    pub async fn start(
        device: Arc<dyn ZonedDevice>,
        shared: Arc<SharedDrive>,
        config: &DriveConfig,
    ) -> Result<Self, ZoneError> {
        let health = HealthMonitor::new(device.clone(), shared.clone(), config.hang_timeout);
        health.start_drive().await?;
        Ok(Self {
            device,
            shared,
            scheduler: Scheduler::new(config.max_repair_share, Instant::now()),
            health,
            read_order: ReadOrder::default(),
            slow_failures: VecDeque::new(),
            slow_failure_expiry: Instant::now(),
        })
    }

    pub async fn run(mut self) {
        loop {
            self.health.run_due_checks().await;
            if self.shared.is_failed() {
                sleep(PROBE_INTERVAL).await;
                if self.health.recover_drive().await.is_ok() {
                    tracing::info!(drive = %self.shared.label.drive, "drive recovered");
                }
                continue;
            }
            let start = Instant::now();
            let demands = list_demands(&self.shared.state.lock().queues, start);
            let decision = self.scheduler.choose_turn(&demands, start);
            let shared = self.shared.clone();
            let job_queued = shared.job_queued.notified();
            match decision {
                Decision::Idle(_) if self.health.is_check_due() => {}
                Decision::Idle(None) => {
                    let is_slow = shared.state.lock().load.is_slow();
                    let interval = if is_slow {
                        SLOW_PROBE_INTERVAL
                    } else {
                        IDLE_PROBE_INTERVAL
                    };
                    if timeout(interval, job_queued).await.is_err() {
                        self.measure_probe().await;
                    }
                }
                Decision::Idle(Some(deadline)) => drop(timeout_at(deadline, job_queued).await),
                Decision::Serve(turn) => {
                    let (class, owner) = (turn.class, turn.owner());
                    let is_urgent = {
                        let mut state = shared.state.lock();
                        state.load.start_batch(start);
                        let is_promoted =
                            (self.scheduler).allows_burst(owner, BurstKind::UrgentReads, start);
                        class == IoClass::Read && state.find_urgent_read(owner, is_promoted, start)
                    };
                    let direction = self.execute_batch(&turn, start).await;
                    let now = Instant::now();
                    tracing::trace!(drive = ?shared.label.drive, ?class, elapsed = ?(now - start), "served a batch");
                    shinglefs_protocol::lab::add(&format!("d.{class:?}{}", direction as usize), (now - start).as_secs_f64());
                    self.scheduler
                        .charge_turn(&turn, is_urgent, start, now - start);
                    let load = &mut self.shared.state.lock().load;
                    load.record_batch(class, direction, now - start, now);
                    if let Some(uid) = get_uid(owner).filter(|_| class <= IoClass::Read) {
                        load.record_user_time(uid, now - start, now);
                    }
                }
            }
        }
    }

    async fn measure_probe(&self) {
        let start = Instant::now();
        self.shared.state.lock().load.start_batch(start);
        self.health.check_command(probe_drive(&*self.device)).await;
        self.shared.state.lock().load.record_probe(start.elapsed());
    }

    async fn execute_batch(&mut self, turn: &Turn, start: Instant) -> Direction {
        let (class, owner) = (turn.class, turn.owner());
        if self.slow_failure_expiry <= Instant::now() {
            self.slow_failures.clear();
        }
        // A drive with bad sectors gets one read at a time, so that they delay no other.
        let queue_depth = if self.slow_failures.is_empty() {
            self.device.get_read_queue_depth()
        } else {
            1
        };
        let (mut transfers, mut length_bytes) = (Vec::new(), 0);
        while transfers.len() < queue_depth
            && length_bytes < self.shared.max_transfer_bytes / 2
            && let Some((range, reads)) = self.take_reads(turn)
        {
            length_bytes += range.end - range.start;
            transfers.push((range, reads));
        }
        if transfers.is_empty() {
            self.execute_mutations(class, owner, start).await;
            return Direction::Write;
        }
        // The slices of several transfers would alternate, with a seek each.
        let is_sliced = transfers.len() == 1;
        let commands = transfers
            .iter()
            .map(|(range, reads)| self.issue_read(class, reads[0].zone, range, is_sliced));
        for (result, (range, reads)) in join_all(commands).await.into_iter().zip(transfers) {
            let result = self
                .complete_read(reads[0].zone, &range, result, start)
                .await;
            self.answer_reads(class, range, reads, result).await;
        }
        Direction::Read
    }

    fn record_transfer(
        &self,
        class: IoClass,
        direction: Direction,
        length_bytes: u64,
        start: Instant,
    ) {
        let load = &mut self.shared.state.lock().load;
        load.record_transfer(class, direction, length_bytes, start.elapsed());
    }

    /// If the oldest job in `turn` is a read, takes the next read and those near it, and returns their range.
    fn take_reads(&mut self, turn: &Turn) -> Option<(Range<u64>, Vec<ReadJob>)> {
        let (class, owner) = (turn.class, turn.owner());
        let queue = &mut self.shared.state.lock().queues[class as usize];
        let jobs = queue.iter().filter(|job| job.is_in_turn(owner));
        let reads = jobs.map_while(|job| match job {
            Job::Read(read) => Some(read),
            Job::Mutation(_) => None,
        });
        let first = (self.read_order).choose_read(reads, turn.is_burst, Instant::now())?;
        let (zone, mut range) = (first.zone, first.range.clone());
        let max_bytes = self.shared.max_transfer_bytes;
        let max_gap_bytes = self.shared.get_window_bytes();
        let join = |range: &Range<u64>, other: &Range<u64>| {
            range.start.min(other.start)..range.end.max(other.end)
        };
        let is_mergeable = |range: &Range<u64>, job: &Job| match job {
            Job::Read(read) if read.zone == zone => {
                let joined = join(range, &read.range);
                read.range.start <= range.end + max_gap_bytes
                    && range.start <= read.range.end + max_gap_bytes
                    && joined.end - joined.start <= max_bytes
                    // Another user's read must not lengthen the transfer.
                    && (job.is_in_turn(owner) || joined == *range)
            }
            _ => false,
        };
        let mut reads = Vec::new();
        while let Some(index) = queue.iter().position(|job| is_mergeable(&range, job))
            && let Some(Job::Read(read)) = queue.remove(index)
        {
            range = join(&range, &read.range);
            reads.push(read);
        }
        self.read_order.last_read_end = Some((zone, range.end));
        Some((range, reads))
    }

    fn get_content(&self, zone: ZoneId) -> (ZoneId, u32) {
        (
            zone,
            self.shared.state.lock().zones.get_entry(zone).generation,
        )
    }

    /// Returns `None` if the read has failed slowly before. If `is_sliced`, a burst can end it early.
    async fn issue_read(
        &self,
        class: IoClass,
        zone: ZoneId,
        range: &Range<u64>,
        is_sliced: bool,
    ) -> Result<Option<Bytes>, ZoneError> {
        let content = self.get_content(zone);
        if self.slow_failures.iter().any(|(failed_content, failed)| {
            *failed_content == content && range.start <= failed.start && failed.end <= range.end
        }) {
            return Ok(None);
        }
        let mut slice_bytes =
            (self.shared.max_transfer_bytes / READ_SLICE_COUNT).next_multiple_of(BLOCK_BYTES);
        let slice_time = (self.shared.state.lock().load).estimate_transfer_time(slice_bytes);
        if !is_sliced || slice_time < MIN_READ_SLICE_TIME {
            slice_bytes = u64::MAX;
        }
        let (start, mut offset, mut slices) = (Instant::now(), range.start, Vec::new());
        while offset < range.end && (slices.is_empty() || !self.is_burst_waiting()) {
            let length_bytes = slice_bytes.min(range.end - offset);
            let command = self.device.read(zone, offset, length_bytes as usize);
            slices.push(self.health.await_command(command).await?);
            offset += length_bytes;
        }
        self.record_transfer(class, Direction::Read, offset - range.start, start);
        Ok(Some(match &slices[..] {
            [data] => data.clone(),
            _ => slices.concat().into(),
        }))
    }

    fn is_burst_waiting(&self) -> bool {
        let (now, state) = (Instant::now(), self.shared.state.lock());
        (state.queues[IoClass::Bulk as usize].iter())
            .any(|job| (self.scheduler).allows_burst(job.owner(), BurstKind::BulkWrites, now))
    }

    async fn read_range(
        &mut self,
        class: IoClass,
        zone: ZoneId,
        range: &Range<u64>,
    ) -> Result<Option<Bytes>> {
        self.shared.state.lock().check_alive()?;
        let (start, result) = (
            Instant::now(),
            self.issue_read(class, zone, range, false).await,
        );
        self.complete_read(zone, range, result, start).await
    }

    /// Returns `None` for a medium error.
    async fn complete_read(
        &mut self,
        zone: ZoneId,
        range: &Range<u64>,
        result: Result<Option<Bytes>, ZoneError>,
        start: Instant,
    ) -> Result<Option<Bytes>> {
        let error = match result {
            Ok(data) => return Ok(data),
            Err(error) => error,
        };
        let is_medium_error = matches!(error, ZoneError::Unreadable { .. });
        if is_medium_error && start.elapsed() >= SLOW_FAILURE_DURATION {
            self.slow_failures
                .push_front((self.get_content(zone), range.clone()));
            self.slow_failures.truncate(MAX_SLOW_FAILURE_COUNT);
            self.slow_failure_expiry = self.slow_failure_expiry.max(start)
                + start.elapsed() * SLOW_FAILURE_RETENTION_FACTOR;
        }
        let error = self.health.handle_error(zone, error);
        // A caller may give up an unreadable block, so a dead medium must not look like one.
        self.health.run_due_checks().await;
        self.shared.state.lock().check_alive()?;
        if is_medium_error {
            Ok(None)
        } else {
            Err(error)
        }
    }

    async fn answer_reads(
        &mut self,
        class: IoClass,
        range: Range<u64>,
        reads: Vec<ReadJob>,
        result: Result<Option<Bytes>>,
    ) {
        for mut read in reads {
            let mut own_result = match &result {
                Ok(Some(data)) if range.start + (data.len() as u64) < read.range.end => {
                    let part = data
                        .get((read.range.start - range.start) as usize..)
                        .unwrap_or_default();
                    read.prefix.extend_from_slice(part);
                    read.range.start += part.len() as u64;
                    self.shared.state.lock().queue_read(class, read);
                    continue;
                }
                _ if read.range == range => result.clone(),
                // A copy, because a slice would keep the whole buffer in the cache.
                Ok(Some(data)) => {
                    let start = (read.range.start - range.start) as usize;
                    let end = (read.range.end - range.start) as usize;
                    Ok(Some(Bytes::copy_from_slice(&data[start..end])))
                }
                // The bad block may belong to another read.
                Ok(None) => self.read_range(class, read.zone, &read.range).await,
                Err(error) => Err(error.clone()),
            };
            if let Ok(Some(data)) = &mut own_result
                && !read.prefix.is_empty()
            {
                *data = [&read.prefix, &data[..]].concat().into();
            }
            let _ = read.reply.send(own_result);
        }
    }

    /// Takes the oldest mutation in the turn of `owner` among the first `*job_count` jobs, and reduces that count.
    fn take_mutation(
        &self,
        class: IoClass,
        owner: Owner,
        job_count: &mut usize,
    ) -> Option<MutationJob> {
        let queue = &mut self.shared.state.lock().queues[class as usize];
        let mut jobs = queue.iter().take(*job_count);
        let index =
            jobs.position(|job| matches!(job, Job::Mutation(_)) && job.is_in_turn(owner))?;
        *job_count -= 1;
        match queue.remove(index)? {
            Job::Mutation(job) => Some(job),
            Job::Read(_) => None,
        }
    }

    async fn execute_mutations(&mut self, class: IoClass, owner: Owner, start: Instant) {
        // Jobs that arrive during the batch wait for the next one, or they would delay the flush.
        let mut job_count = self.shared.state.lock().queues[class as usize].len();
        let mut completions = Vec::new();
        while start.elapsed() < MAX_BATCH_TIME
            && (class <= IoClass::SmallWrite || !self.is_burst_waiting())
            && let Some(job) = self.take_mutation(class, owner, &mut job_count)
        {
            let (zone, generation) = (job.zone, job.generation);
            let completion = self.execute_mutation(class, job).await;
            completions.extend(completion.map(|completion| (zone, generation, completion)));
        }
        if completions.is_empty()
            || self.shared.is_failed()
            || (self.health.check_command(self.device.flush()).await).is_none()
        {
            return;
        }
        let mut state = self.shared.state.lock();
        for (zone, generation, completion) in completions {
            match completion {
                Completion::Appended { block_count } => {
                    if let Some(open_zone) = state.open_zones.get(&zone) {
                        let progress = &open_zone.progress;
                        progress.send_modify(|progress| progress.durable_block_count = block_count);
                        state.zones.get_entry_mut(zone).durable_block_count = block_count;
                    }
                }
                Completion::Reset(reply) => {
                    let entry = state.zones.get_entry(zone);
                    if entry.generation == generation && entry.state == ZoneState::Finished {
                        state.zones.release_zone(zone);
                        state.changed.send_replace(());
                    }
                    let _ = reply.send(Ok(()));
                }
            }
        }
    }

    async fn execute_mutation(&mut self, class: IoClass, job: MutationJob) -> Option<Completion> {
        let zone = job.zone;
        let (entry, has_slot) = {
            let zones = &self.shared.state.lock().zones;
            (zones.get_entry(zone), zones.has_slot(zone))
        };
        let is_current = entry.generation == job.generation;
        let (reply, result) = match job.mutation {
            Mutation::Append if is_current => {
                return self.write_pieces(class, zone, job.owner).await;
            }
            Mutation::Append => return None,
            // It needs no flush, since recovery repeats it.
            Mutation::Finish(reply) if is_current && has_slot => {
                (reply, self.finish_zone(zone).await)
            }
            Mutation::Reset(reply) if is_current && !entry.is_written => {
                return Some(Completion::Reset(reply));
            }
            Mutation::Reset(reply) if is_current => {
                self.shared
                    .state
                    .lock()
                    .zones
                    .get_entry_mut(zone)
                    .durable_block_count = 0;
                let result = self
                    .health
                    .await_command(self.device.reset_zone(zone))
                    .await;
                match self.complete_zone_command(zone, result) {
                    Ok(()) => return Some(Completion::Reset(reply)),
                    Err(error) => (reply, Err(error)),
                }
            }
            Mutation::Finish(reply) | Mutation::Reset(reply) => (reply, Ok(())),
        };
        let _ = reply.send(result);
        None
    }

    async fn finish_zone(&mut self, zone: ZoneId) -> Result<()> {
        // A finish erases the write pointer, which is the only cheap evidence of lost writes.
        self.health.verify_zones(zone.0..zone.0 + 1).await;
        self.shared.state.lock().check_alive()?;
        let result = self
            .health
            .await_command(self.device.finish_zone(zone))
            .await;
        self.complete_zone_command(zone, result)
    }

    /// Releases the zone's slot after a finish or reset. A failed zone needs neither.
    fn complete_zone_command(&mut self, zone: ZoneId, result: Result<(), ZoneError>) -> Result<()> {
        self.shared.state.lock().load.record_zone_command();
        match result {
            Ok(()) => self.shared.state.lock().zones.release_slot(zone),
            Err(error @ ZoneError::ZoneFailed { .. }) => {
                drop(self.health.handle_error(zone, error))
            }
            Err(error) => return Err(self.health.handle_error(zone, error)),
        }
        Ok(())
    }

    /// Writes the next pieces of `zone`, after its header if they are the first.
    async fn write_pieces(
        &mut self,
        class: IoClass,
        zone: ZoneId,
        owner: Owner,
    ) -> Option<Completion> {
        let (offset_bytes, buffers, block_count) = {
            let mut state = self.shared.state.lock();
            let open_zone = state.open_zones.get_mut(&zone)?;
            let mut offset_bytes = get_block_offset(open_zone.dispatched_block_count);
            let (mut buffers, has_other_owner) =
                open_zone.dispatch_pieces(owner, self.shared.max_transfer_bytes as usize);
            let block_count = open_zone.dispatched_block_count;
            if has_other_owner {
                state.remove_completed_appends(zone);
            }
            state.queue_append(class, zone, owner);
            let entry = state.zones.get_entry_mut(zone);
            if !std::mem::replace(&mut entry.is_written, true) {
                let header = entry.header.expect("an open zone has a header");
                buffers.insert(0, header.encode_block(self.shared.label, zone));
                offset_bytes = 0;
            }
            (offset_bytes, buffers, block_count)
        };
        let start = Instant::now();
        let command = self.device.write(zone, offset_bytes, buffers);
        let result = self.health.await_command(command).await;
        self.health.record_write(&result);
        if let Err(error) = result {
            // The write pointer is unknown now, so the zone takes no further append.
            let error = self.health.handle_error(zone, error);
            self.health.verify_zones(zone.0..zone.0 + 1).await;
            let mut state = self.shared.state.lock();
            if state.open_zones.contains_key(&zone) {
                state.close_zone(zone, Some(error));
                state.queue_mutation(class, zone, Mutation::Finish(oneshot::channel().0));
            }
            return None;
        }
        self.record_transfer(
            class,
            Direction::Write,
            get_block_offset(block_count) - offset_bytes,
            start,
        );
        Some(Completion::Appended { block_count })
    }
}
