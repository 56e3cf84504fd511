//! Writes the queued records of all groups as one batch, and reclaims the log's oldest zone.
//!
//! Invariants:
//! - Each frame is flushed before the next is written, so a crash can tear only the last frame.
//! - A zone is reset only after its live entries and all replica headers are durable in later
//!   zones, together with a frame whose tag excludes it.

use std::collections::VecDeque;
use std::mem;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shinglefs_protocol::ZoneId;
use shinglefs_zone::{IDLE_PROBE_INTERVAL, probe_drive};
use tokio::time::{Instant, timeout};

use super::frame::{FrameHeader, FrameKind, Position, encode_frame};
use super::record::Record;
use super::{Store, StoreError, StoreState};

pub(crate) const SLOW_COMMIT_DURATION: Duration = Duration::from_millis(100);
/// Relocated bytes per batch, beyond the batch's own size. Bounds the latency that reclamation adds.
const RELOCATION_STEP_BYTES: u64 = 128 << 10;
/// Entries that one batch examines for relocation. Bounds the time that the store is locked.
const RELOCATION_SCAN_COUNT: usize = 8 << 10;
/// Exceeds a flush without a seek.
const SLOW_BATCH_DURATION: Duration = Duration::from_millis(10);
const MAX_SLOW_BATCH_COUNT: usize = 64;

pub struct BatchTimes {
    end_time: Instant,
    /// The wait for a snapshot's writes.
    lock_duration: Duration,
    /// The writes and their flushes.
    flush_duration: Duration,
}

impl Store {
    /// Returns the wait for the drive's lock and the flush time of the slowest batch that has ended
    /// since `start_time`. Both are zero if none took [`SLOW_BATCH_DURATION`].
    pub fn find_slowest_batch(&self, start_time: Instant) -> (Duration, Duration) {
        let state = self.state.lock();
        (state.slow_batches.iter())
            .filter(|batch| batch.end_time >= start_time)
            .map(|batch| (batch.lock_duration, batch.flush_duration))
            .max_by_key(|(lock_duration, flush_duration)| *lock_duration + *flush_duration)
            .unwrap_or_default()
    }

    fn record_batch(&self, number: u64, start_time: Instant, lock_time: Instant) {
        let (mut state, end_time) = (self.state.lock(), Instant::now());
        state.durable_batch_count = number + 1;
        let (lock_duration, flush_duration) = (lock_time - start_time, end_time - lock_time);
        if end_time - start_time >= SLOW_BATCH_DURATION {
            if state.slow_batches.len() == MAX_SLOW_BATCH_COUNT {
                state.slow_batches.pop_front();
            }
            state.slow_batches.push_back(BatchTimes {
                end_time,
                lock_duration,
                flush_duration,
            });
        }
        drop(state);
        if end_time - start_time >= SLOW_COMMIT_DURATION {
            let (lock_ms, flush_ms) = (lock_duration.as_millis(), flush_duration.as_millis());
            tracing::info!(lock_ms, flush_ms, "slow flush of the Raft log");
        }
    }
}

pub struct LogZone {
    pub zone: ZoneId,
    pub first_sequence: u64,
    /// No later batch starts in this zone.
    pub last_batch: u64,
}

#[derive(Default)]
pub struct LogWriter {
    /// Oldest first.
    pub zones: VecDeque<LogZone>,
    /// The write pointer of the newest zone, if that zone is writable.
    pub head: Option<Position>,
    pub next_sequence: u64,
    /// The zones that start below this sequence number are reclaimed, however much of them is live.
    pub reclaim_sequence: u64,
    /// The least dead bytes since the last pass of [`Self::plan_compaction`]. They are mostly padding.
    pub min_dead_bytes: u64,
}

/// Runs until the drive fails or is full.
pub async fn write_batches(store: &Store) -> Result<(), StoreError> {
    loop {
        store.state.lock().io_start_time = Some(Instant::now());
        let mut writer = store.log_writer.lock().await;
        let is_idle = {
            let state = store.state.lock();
            writer.plan_compaction(store, &state);
            state.queue.is_empty() && !writer.should_reclaim(store, &state)
        };
        if is_idle {
            drop(writer);
            store.state.lock().io_start_time = None;
            let record_queued = store.queue_signal.notified();
            if timeout(IDLE_PROBE_INTERVAL, record_queued).await.is_err() {
                let start_time = *store.state.lock().io_start_time.insert(Instant::now());
                probe_drive(store.pool.get_device()?).await?;
                store.state.lock().record_io_duration(start_time);
            }
        } else {
            writer.write_batch(store).await?;
            // An in-memory drive never blocks. `yield_now` would wake another worker thread.
            tokio::task::coop::consume_budget().await;
        }
    }
}

impl LogWriter {
    /// Returns the size of the zones before the head, and that of all live records.
    fn measure_log(&self, store: &Store, state: &StoreState) -> (u64, u64) {
        const HEADER_ALLOWANCE_BYTES: u64 = 1024;
        const ENCODED_GROUP_PLAN_BYTES: u64 = 32;
        const ENCODED_MARK_BYTES: u64 = 48;
        let live_bytes: u64 = state
            .logs
            .values()
            .map(|log| {
                let snapshot_zone_count = log
                    .get_header()
                    .snapshot
                    .as_ref()
                    .map_or(0, |(_, layout)| layout.zones.len());
                log.entries.get_size_bytes()
                    + HEADER_ALLOWANCE_BYTES
                    + 16 * snapshot_zone_count as u64
            })
            .sum();
        let older_bytes = self.zones.len().saturating_sub(1) as u64 * store.pool.zone_size_bytes;
        (
            older_bytes,
            live_bytes
                + HEADER_ALLOWANCE_BYTES * state.tombstones.len() as u64
                + ENCODED_MARK_BYTES * state.delegated_marks.len() as u64
                + state.node_record.estimate_encoded_bytes()
                + ENCODED_GROUP_PLAN_BYTES * state.displayed_plan.iter().flatten().count() as u64,
        )
    }

    /// While space is scarce, rewrites the whole log whenever that frees a zone and an eighth of it.
    fn plan_compaction(&mut self, store: &Store, state: &StoreState) {
        if self.should_reclaim(store, state) {
            return;
        }
        let (older_bytes, live_bytes) = self.measure_log(store, state);
        let dead_bytes = older_bytes.saturating_sub(live_bytes);
        self.min_dead_bytes = self.min_dead_bytes.min(dead_bytes);
        if dead_bytes - self.min_dead_bytes >= store.pool.zone_size_bytes.max(older_bytes / 8)
            && store.is_space_scarce_in(state)
        {
            (self.reclaim_sequence, self.min_dead_bytes) = (self.next_sequence, u64::MAX);
        }
    }

    /// Reclaiming only while half of the log is dead bounds the write amplification to 2.
    fn should_reclaim(&self, store: &Store, state: &StoreState) -> bool {
        let (older_bytes, live_bytes) = self.measure_log(store, state);
        older_bytes > 2 * live_bytes
            || older_bytes > 0 && self.zones[0].first_sequence < self.reclaim_sequence
    }

    pub async fn write_batch(&mut self, store: &Store) -> Result<(), StoreError> {
        // Records that arrive while a snapshot holds the drive still join this batch.
        let start_time = Instant::now();
        let _guard = store.pool.write_lock.lock().await;
        let lock_time = Instant::now();
        store.pool.pacer.record_commit();
        let (batch, number, completions, is_oldest_zone_dead) = {
            let mut state = store.state.lock();
            let is_dead = self.should_reclaim(store, &state)
                && relocate_records(&mut state, self.zones[0].last_batch);
            if state.queue.is_empty() && self.head.is_some() && !is_dead {
                return Ok(());
            }
            state.batch += 1;
            (
                mem::take(&mut state.queue),
                state.batch - 1,
                mem::take(&mut state.completions),
                is_dead,
            )
        };
        let result = self
            .write_frames(store, &batch, number, is_oldest_zone_dead)
            .await;
        for completion in completions {
            completion(result.clone());
        }
        result?;
        store.record_batch(number, start_time, lock_time);
        if is_oldest_zone_dead {
            let oldest = self.zones.pop_front().expect("the log has two zones");
            store.pool.reset_zone(oldest.zone).await?;
        }
        Ok(())
    }

    /// Makes the empty `zone` the head. `batch` is the first that is written to it.
    pub fn start_zone(&mut self, zone: ZoneId, batch: u64) {
        self.zones.push_back(LogZone {
            zone,
            first_sequence: self.next_sequence,
            last_batch: batch,
        });
        self.head = Some(Position {
            zone,
            offset_bytes: 0,
        });
    }

    async fn write_frames(
        &mut self,
        store: &Store,
        mut batch: &[u8],
        number: u64,
        is_oldest_zone_dead: bool,
    ) -> Result<(), StoreError> {
        let pool = &store.pool;
        let mut is_first = true;
        while is_first || !batch.is_empty() {
            let writable = self
                .head
                .and_then(|head| Some((head, head.get_payload_capacity(pool.zone_size_bytes)?)));
            let Some((position, capacity)) = writable else {
                self.start_zone(pool.allocate_zone(0)?, number);
                continue;
            };
            let payload;
            (payload, batch) = batch.split_at(capacity.min(batch.len()));
            let is_last = batch.is_empty();
            let header = FrameHeader {
                kind: FrameKind::Log,
                is_first,
                is_last,
                sequence: self.next_sequence,
                tag: self.zones[usize::from(is_last && is_oldest_zone_dead)].first_sequence,
            };
            let frame = encode_frame(position, header, payload);
            let offset_bytes = position.offset_bytes + frame.len() as u64;
            self.head = Some(Position {
                offset_bytes,
                ..position
            });
            (pool.head_free_bytes).store(pool.zone_size_bytes - offset_bytes, Relaxed);
            self.zones
                .back_mut()
                .expect("the head is a log zone")
                .last_batch = number;
            self.next_sequence += 1;
            is_first = false;
            let start_time = *store.state.lock().io_start_time.insert(Instant::now());
            pool.get_device()?
                .write(position.zone, position.offset_bytes, vec![frame])
                .await?;
            pool.get_device()?.flush().await?;
            let mut state = store.state.lock();
            state.record_io_duration(start_time);
            store.save_mark(&mut state, self.next_sequence);
        }
        Ok(())
    }
}

/// Queues copies of some of the entries in batches up to `last_batch`. When none remains, it also
/// queues every replica header and the node's own records, and returns true.
fn relocate_records(state: &mut StoreState, last_batch: u64) -> bool {
    let mut remaining_bytes = RELOCATION_STEP_BYTES + 2 * state.queue.len() as u64;
    let replicas: Vec<_> = state.logs.keys().copied().collect();
    let mut is_complete = true;
    for &replica in &replicas {
        let log = state
            .logs
            .get_mut(&replica)
            .expect("the replica was just listed");
        let mut entries = Vec::new();
        for (scanned_count, stored) in log
            .entries
            .list_entries(log.relocation_index..u64::MAX)
            .enumerate()
        {
            if remaining_bytes == 0 || scanned_count == RELOCATION_SCAN_COUNT {
                is_complete = false;
                break;
            }
            log.relocation_index = stored.get_index() + 1;
            if stored.batch <= last_batch {
                remaining_bytes = remaining_bytes.saturating_sub(stored.get_size_bytes());
                entries.push(stored.entry);
            }
        }
        if !entries.is_empty() {
            state.queue_record(replica, Record::Entries(entries));
        }
    }
    if is_complete {
        for replica in replicas {
            let log = state
                .logs
                .get_mut(&replica)
                .expect("the replica was just listed");
            log.relocation_index = 0;
            let (header, is_divergent) = (Box::new(log.get_header().clone()), log.is_divergent);
            state.queue_record(replica, Record::Replica(header));
            if is_divergent {
                state.queue_record(replica, Record::Divergence(true));
            }
        }
        state.queue_node_record();
        state.queue_tombstones();
        state.queue_min_map_term();
        state.queue_mark_drives();
        state.queue_delegated_marks(state.delegated_marks.clone());
        if state.displayed_plan.is_some() {
            state.queue_displayed_plan();
        }
    }
    is_complete
}
