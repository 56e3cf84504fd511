//! The request handlers of one drive. They validate a request, queue it and await the worker.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::MutexGuard;
use shinglefs_erasure::{BlockAddress, find_crc_failure};
use shinglefs_protocol::drive::{
    AllocationClass, AppendBlocks, BindZone, ColumnLocation, DriveReport, FenceZone, FinishZone,
    IoClass, MAX_READ_SLACK, ReadBlocks, ResetZone,
};
use shinglefs_protocol::share::DriveShares;
use shinglefs_protocol::{DriveId, Error, Result, ZoneId};
use shinglefs_zone::{DeviceGeometry, DriveLabel, ZonedDevice};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::append::{OpenZone, Position, create_refusal, wait_until_durable};
use crate::cache::{ContentId, PendingRead};
use crate::demand::get_current_owner;
use crate::hot_blocks::ReadCounter;
use crate::neighbors::split_range;
use crate::state::{
    BLOCK_BYTES, DriveState, Mutation, ReadJob, Reply, SharedDrive, get_block_offset,
};
use crate::worker::Worker;
use crate::zones::create_mismatch_error;
use crate::{DriveFindings, ReadCache, ZoneHeader, ZoneState, ZoneSummary};

const MAX_READ_BYTES: u64 = shinglefs_rpc::MAX_PAYLOAD_BYTES as u64;
/// How long an append waits for the blocks before it.
const REORDER_TIMEOUT: Duration = Duration::from_secs(5);
/// Exceeds the time in which a running mount sends the stripes that it has been granted.
const GAP_REPORT_INTERVAL: Duration = Duration::from_millis(100);
const SLOW_APPEND_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub struct DriveConfig {
    /// Clones of one configuration share the cache.
    pub read_cache: ReadCache,
    /// The most drive time that [`IoClass::Repair`] gets in any 10 s, between 0.01 and 1.
    pub max_repair_share: f64,
    /// A command that takes longer marks the drive as failed until it answers again. Linux starts
    /// its own recovery only after 30 s, or 60 s for a flush.
    pub hang_timeout: Duration,
    /// The fewest empty zones that mounts must leave to the cleaner and to repair.
    pub min_reserved_zone_count: u32,
    /// Distinguishes this start of the drive from all earlier ones.
    pub start_id: u64,
}

impl Default for DriveConfig {
    fn default() -> Self {
        Self {
            read_cache: ReadCache::default(),
            // A node of 23 drives among 80 needs an average of a quarter to be rebuilt in 12 h.
            max_repair_share: 0.6,
            hang_timeout: Duration::from_secs(90),
            min_reserved_zone_count: 2,
            start_id: 0,
        }
    }
}

/// Returns the bytes of `request`.
pub(crate) fn check_read_length(request: &ReadBlocks) -> Result<u64> {
    match u64::from(request.block_count) * BLOCK_BYTES {
        length_bytes @ ..=MAX_READ_BYTES => Ok(length_bytes),
        length_bytes => Err(Error::InvalidRequest {
            reason: format!("a read of {length_bytes} bytes exceeds {MAX_READ_BYTES} bytes"),
        }),
    }
}

/// Serves one data drive until it is dropped.
pub struct DriveService {
    device: Arc<dyn ZonedDevice>,
    shared: Arc<SharedDrive>,
    cache: ReadCache,
    cache_owner: u32,
    read_counter: ReadCounter,
    start_id: u64,
    _worker: AbortOnDropHandle<()>,
}

impl DriveService {
    /// Finishes every partly written zone and serves from the zone report, without reading a header.
    pub async fn start(
        device: Arc<dyn ZonedDevice>,
        label: DriveLabel,
        config: DriveConfig,
    ) -> Result<Arc<Self>> {
        if !(0.01..=1.0).contains(&config.max_repair_share) {
            let share = config.max_repair_share;
            return Err(Error::InvalidRequest {
                reason: format!("max_repair_share is {share}, expected between 0.01 and 1"),
            });
        }
        let shared = Arc::new(SharedDrive::new(
            label,
            device.geometry(),
            config.min_reserved_zone_count,
        ));
        let result = Worker::start(device.clone(), shared.clone(), &config).await;
        let worker = result.map_err(|error| Error::DriveFailed {
            drive: label.drive,
            reason: error.to_string(),
        })?;
        Ok(Arc::new(Self {
            device,
            shared,
            cache_owner: config.read_cache.register_owner(),
            cache: config.read_cache,
            read_counter: ReadCounter::default(),
            start_id: config.start_id,
            _worker: AbortOnDropHandle::new(tokio::spawn(worker.run())),
        }))
    }

    pub fn id(&self) -> DriveId {
        self.shared.label.drive
    }

    pub fn geometry(&self) -> DeviceGeometry {
        self.shared.geometry
    }

    /// Returns the most blocks that one command writes.
    pub fn get_max_transfer_block_count(&self) -> u32 {
        (self.shared.max_transfer_bytes / BLOCK_BYTES) as u32
    }

    /// Returns the empty zones beyond the reserve of `class`, or 0 for a failed drive.
    pub fn count_spare_zones(&self, class: AllocationClass) -> i64 {
        self.lock_state(self.id())
            .map_or(0, |state| state.zones.count_spare_zones(class))
    }

    pub fn get_report(&self) -> DriveReport {
        let statistics = self.device.get_statistics();
        let state = self.shared.state.lock();
        DriveReport {
            unverified_start_id: (!state.is_verified).then_some(self.start_id),
            zone_size_bytes: self.geometry().zone_size_bytes,
            rejected_write_count: statistics.rejected_write_count,
            max_open_zone_count: statistics.max_open_zone_count,
            read_count: statistics.read_count,
            read_bytes: statistics.read_bytes,
            written_bytes: statistics.written_bytes,
            busy_seconds: statistics.busy_time.as_secs_f64(),
            ..state.create_report()
        }
    }

    pub(crate) fn estimate_seconds_per_byte(&self) -> f64 {
        self.shared
            .state
            .lock()
            .load
            .estimate_seconds_per_byte(Instant::now())
    }

    pub fn get_shares(&self) -> DriveShares {
        DriveShares {
            drive_count: 1,
            busy_drive_counts: (self.shared.state.lock().load).list_user_loads(Instant::now()),
        }
    }

    pub fn get_failure_reason(&self) -> Option<String> {
        self.shared.state.lock().failure_reason.clone()
    }

    /// Returns the findings since the last call.
    pub fn take_findings(&self) -> DriveFindings {
        std::mem::take(&mut self.shared.state.lock().findings)
    }

    /// Adds `zone` to the damaged zones if it is written, and its header was read and is invalid.
    pub fn record_invalid_header(&self, zone: ZoneId) {
        let mut state = self.shared.state.lock();
        let entry = state.zones.get_entry(zone);
        if entry.state == ZoneState::Finished && entry.is_header_loaded && entry.header.is_none() {
            state.findings.damaged_zones.insert(zone);
        }
    }

    /// Makes the drive unverified, as a restart does.
    pub fn require_verification(&self) {
        self.shared.state.lock().require_verification();
    }

    /// Has no effect if the drive has restarted since the last [`Self::take_findings`].
    pub fn finish_verification(&self) {
        let mut state = self.shared.state.lock();
        if !state.is_verified && !state.findings.has_restarted {
            state.is_verified = true;
            state.changed.send_replace(());
        }
    }

    /// Lists every zone except the label's, in zone order.
    pub fn list_zones(&self) -> Vec<ZoneSummary> {
        self.shared.state.lock().zones.list_zones()
    }

    /// Records the term of the allocation that a shard has in each zone whose header is unread, so that
    /// a search for other contents needs no seek there.
    pub fn record_listed_columns(&self, locations: impl Iterator<Item = ColumnLocation>) {
        let zones = &mut self.shared.state.lock().zones;
        for ColumnLocation {
            zone, allocation, ..
        } in locations
        {
            if zones
                .find_entry(zone)
                .is_ok_and(|entry| !entry.is_header_loaded)
            {
                zones.get_entry_mut(zone).listed_term = (allocation.term() as u32).try_into().ok();
            }
        }
    }

    pub(crate) fn set_change_sender(&self, changed: watch::Sender<()>) {
        self.shared.state.lock().changed = changed;
    }

    /// Locks the state for a request that names `drive`.
    fn lock_state(&self, drive: DriveId) -> Result<MutexGuard<'_, DriveState>> {
        if drive != self.id() {
            return Err(Error::InvalidRequest {
                reason: format!("a request for {drive} reached {}", self.id()),
            });
        }
        let state = self.shared.state.lock();
        state.check_alive()?;
        Ok(state)
    }

    /// Returns the byte range of the blocks within their zone.
    fn check_block_range(&self, first_block: u32, length_bytes: u64) -> Result<Range<u64>> {
        let start = get_block_offset(first_block);
        let zone_size_bytes = self.shared.geometry.zone_size_bytes;
        if length_bytes == 0
            || !length_bytes.is_multiple_of(BLOCK_BYTES)
            || start + length_bytes > zone_size_bytes
        {
            return Err(Error::InvalidRequest {
                reason: format!(
                    "first_block={first_block} and length_bytes={length_bytes} do not describe \
                     one or more whole blocks of a column of {} blocks",
                    zone_size_bytes / BLOCK_BYTES - 1
                ),
            });
        }
        Ok(start..start + length_bytes)
    }

    /// `other_spare_zone_count` is the sum of [`Self::count_spare_zones`] over the node's other drives.
    pub fn bind_zone(&self, request: BindZone, other_spare_zone_count: i64) -> Result<ZoneId> {
        let mut state = self.lock_state(request.drive)?;
        let (zone, is_new) = state.zones.bind_zone(&request, other_spare_zone_count)?;
        if is_new {
            let location = ColumnLocation {
                drive: request.drive,
                zone,
                allocation: request.allocation,
            };
            let open_zone = OpenZone::new(location, request.epoch);
            state.open_zones.insert(zone, open_zone);
            state.changed.send_replace(());
        }
        Ok(zone)
    }

    pub fn fence_zone(&self, request: FenceZone) -> Result<u32> {
        self.lock_state(request.location.drive)?
            .get_open_zone(request.location, request.epoch)?
            .raise_epoch(request.epoch)
    }

    fn check_crcs(&self, request: &AppendBlocks, payload: &[u8]) -> Result<()> {
        let (location, epoch) = (request.location, request.epoch);
        let header = {
            let mut state = self.lock_state(location.drive)?;
            state.get_open_zone(location, epoch)?;
            state.zones.get_entry(location.zone).header
        };
        let ZoneHeader {
            segment, column, ..
        } = header.expect("an open zone has a header");
        let first = BlockAddress {
            segment,
            column,
            block: request.first_block,
        };
        let Some(block) = find_crc_failure(first, payload) else {
            return Ok(());
        };
        self.shared.state.lock().corrupt_append_count += 1;
        let reason = format!("{segment} column {column} block {block} fails its CRC");
        Err(create_refusal(location, epoch, reason))
    }

    pub async fn append_blocks(&self, request: AppendBlocks, payload: Bytes) -> Result<()> {
        self.append_reporting_gap(request, payload, || {}).await
    }

    /// Calls `report_gap` periodically while earlier blocks of the zone have not arrived.
    pub(crate) async fn append_reporting_gap(
        &self,
        request: AppendBlocks,
        payload: Bytes,
        report_gap: impl Fn(),
    ) -> Result<()> {
        let AppendBlocks {
            location,
            epoch,
            first_block,
            class,
        } = request;
        let range = self.check_block_range(first_block, payload.len() as u64)?;
        self.check_crcs(&request, &payload)?;
        let block_count = (payload.len() as u64 / BLOCK_BYTES) as u32;
        let deadline = Instant::now() + REORDER_TIMEOUT;
        let mut report_time = Instant::now() + GAP_REPORT_INTERVAL;
        let (progress, duplicate_payload) = loop {
            let mut progress = {
                let mut state = self.lock_state(location.drive)?;
                let piece_count = state.get_open_zone(location, epoch)?.count_queued_pieces();
                state.check_queue_length(class, piece_count)?;
                let open_zone = state.get_open_zone(location, epoch)?;
                let progress = open_zone.progress.subscribe();
                match open_zone.locate_append(epoch, first_block, block_count)? {
                    Position::Early => progress,
                    Position::Duplicate => break (progress, Some(payload)),
                    Position::Next => {
                        let owner = get_current_owner(class);
                        let has_job = open_zone.find_queue_time(owner).is_some();
                        open_zone.accept_payload(
                            payload,
                            owner,
                            self.shared.max_transfer_bytes as usize,
                        );
                        if !has_job {
                            state.queue_append(class, location.zone, owner);
                            self.shared.job_queued.notify_one();
                        } else if class == IoClass::SmallWrite {
                            state.promote_append(location.zone, owner);
                        }
                        break (progress, None);
                    }
                }
            };
            if timeout_at(report_time, progress.changed()).await.is_ok() {
                continue;
            }
            if report_time >= deadline {
                let reason = format!(
                    "the blocks before first_block={first_block} did not arrive within \
                     {REORDER_TIMEOUT:?}"
                );
                return Err(create_refusal(location, epoch, reason));
            }
            report_gap();
            report_time = deadline.min(Instant::now() + GAP_REPORT_INTERVAL);
        };
        let accept_time = Instant::now();
        wait_until_durable(progress, first_block + block_count).await?;
        if accept_time.elapsed() >= SLOW_APPEND_DURATION {
            let queue_lengths = self
                .shared
                .state
                .lock()
                .queues
                .each_ref()
                .map(VecDeque::len);
            tracing::debug!(target: "slow", drive = %self.id(), ?class, queued = ?accept_time.elapsed(), ?queue_lengths, "slow append");
        }
        if let Some(payload) = duplicate_payload
            && self
                .read_range(location, range, class, Instant::now(), false)
                .await?
                .concat()
                != payload
        {
            let reason = format!("other data was written at first_block={first_block}");
            return Err(create_refusal(location, epoch, reason));
        }
        Ok(())
    }

    /// Only [`IoClass::Read`] uses the cache. The other classes always read the medium.
    pub async fn read_blocks(&self, request: ReadBlocks) -> Result<Bytes> {
        let mut pieces = self.read_pieces(request).await?;
        Ok(match pieces.len() {
            1 => pieces.remove(0),
            _ => pieces.concat().into(),
        })
    }

    /// Counts `request`, and returns whether its caller should read a copy of the blocks instead.
    pub(crate) fn should_redirect(&self, request: &ReadBlocks) -> bool {
        let is_durable = || {
            let state = self.lock_state(request.location.drive).ok()?;
            state.zones.check_binding(request.location).ok()?;
            let end_block = request.first_block.checked_add(request.block_count)?;
            let open_zone = state.open_zones.get(&request.location.zone);
            Some(
                open_zone
                    .is_none_or(|zone| end_block <= zone.progress.borrow().durable_block_count),
            )
        };
        self.read_counter
            .record_read(request, self.geometry().zone_size_bytes)
            && is_durable() == Some(true)
    }

    pub(crate) async fn read_pieces(&self, request: ReadBlocks) -> Result<Vec<Bytes>> {
        let length_bytes = check_read_length(&request)?;
        let range = self.check_block_range(request.first_block, length_bytes)?;
        let is_cacheable = request.class == IoClass::Read;
        let deadline = Instant::now() + request.slack.min(MAX_READ_SLACK);
        self.read_range(
            request.location,
            range,
            request.class,
            deadline,
            is_cacheable,
        )
        .await
    }

    async fn read_range(
        &self,
        location: ColumnLocation,
        range: Range<u64>,
        class: IoClass,
        deadline: Instant,
        is_cacheable: bool,
    ) -> Result<Vec<Bytes>> {
        let zone = location.zone;
        let (mut has_neighbor, mut has_cache_hit) = (None, false);
        let (generation, reads) = {
            let mut state = self.lock_state(location.drive)?;
            let generation = state.zones.check_binding(location)?.generation;
            state.admit_job(class, get_current_owner(class))?;
            let content = ContentId::Zone {
                owner: self.cache_owner,
                zone,
                generation,
            };
            // The blocks of an open zone beyond its durable ones are still to be written.
            let immutable_end = state
                .open_zones
                .get(&zone)
                .map_or(self.geometry().zone_size_bytes, |open_zone| {
                    get_block_offset(open_zone.progress.borrow().durable_block_count)
                });
            let is_cacheable = is_cacheable && range.end <= immutable_end;
            let window_bytes = self.shared.get_window_bytes();
            let is_short = is_cacheable && range.end - range.start <= window_bytes / 2;
            let pieces = if is_short {
                split_range(
                    range.clone(),
                    range.start - range.start % window_bytes,
                    window_bytes,
                )
            } else {
                split_range(range.clone(), range.start, self.shared.max_transfer_bytes)
            };
            let reads = pieces.map(|piece| {
                let (window_index, mut transfer) = (piece.start / window_bytes, piece.clone());
                let window_start = window_index * window_bytes;
                if is_short && let Some(read) = self.cache.find_range(content, window_start, &piece)
                {
                    has_cache_hit = true;
                    return read;
                }
                if is_short
                    && *has_neighbor
                        .get_or_insert_with(|| state.recent_misses.record_miss(zone, window_index))
                {
                    transfer = window_start..immutable_end.min(window_start + window_bytes);
                }
                let mut start_read =
                    || self.queue_data_read(&mut state, zone, transfer.clone(), class, deadline);
                if !is_cacheable {
                    return start_read();
                }
                let part =
                    (piece.start - transfer.start) as usize..(piece.end - transfer.start) as usize;
                let read = self
                    .cache
                    .get_or_read(content, transfer.clone(), start_read);
                read.map(|result| Ok(result?.slice(part))).boxed()
            });
            (generation, reads.collect::<Vec<_>>())
        };
        let mut pieces = Vec::with_capacity(reads.len());
        for read in reads {
            match read.await {
                // The bad block may be a neighbor's.
                Err(Error::ZoneFailed { .. }) if has_cache_hit || has_neighbor == Some(true) => {
                    return Box::pin(self.read_range(location, range, class, deadline, false))
                        .await;
                }
                result => pieces.push(result?),
            }
        }
        if self.shared.state.lock().zones.get_entry(zone).generation != generation {
            return Err(create_mismatch_error(location));
        }
        Ok(pieces)
    }

    /// Returns a reply channel for a job, and wakes the worker. The caller holds the state's lock.
    fn create_reply<T>(&self) -> (Reply<T>, impl Future<Output = Result<T>> + use<T>) {
        let (reply, receiver) = oneshot::channel();
        let drive = self.id();
        self.shared.job_queued.notify_one();
        let result = receiver.map(move |result| {
            result.unwrap_or_else(|_| {
                let reason = "it failed while the request was queued".to_owned();
                Err(Error::DriveFailed { drive, reason })
            })
        });
        (reply, result)
    }

    /// The future yields `None` for a medium error.
    fn queue_read(
        &self,
        state: &mut DriveState,
        zone: ZoneId,
        range: Range<u64>,
        class: IoClass,
        deadline: Instant,
    ) -> impl Future<Output = Result<Option<Bytes>>> + use<> {
        let (reply, result) = self.create_reply();
        state.queue_read(
            class,
            ReadJob {
                owner: get_current_owner(class),
                zone,
                range,
                prefix: Vec::new(),
                deadline,
                slack: deadline - Instant::now(),
                reply,
            },
        );
        result
    }

    fn queue_data_read(
        &self,
        state: &mut DriveState,
        zone: ZoneId,
        range: Range<u64>,
        class: IoClass,
        deadline: Instant,
    ) -> PendingRead {
        let (drive, read) = (
            self.id(),
            self.queue_read(state, zone, range.clone(), class, deadline),
        );
        Box::pin(async move {
            read.await?.ok_or_else(|| Error::ZoneFailed {
                drive,
                zone,
                reason: format!("medium error in bytes {range:?}"),
            })
        })
    }

    /// Returns the zone's header, which costs a seek the first time after a restart.
    ///
    /// `None` means that the zone is empty, or that its header is corrupt or unreadable. In the
    /// latter case its other blocks may still be live.
    pub async fn load_header(&self, zone: ZoneId) -> Result<Option<ZoneHeader>> {
        self.load_header_as(zone, IoClass::Scrub).await
    }

    /// Like [`Self::load_header`], but always reads the medium.
    pub async fn read_header(&self, zone: ZoneId, class: IoClass) -> Result<Option<ZoneHeader>> {
        let read = {
            let mut state = self.lock_state(self.id())?;
            state.zones.find_entry(zone)?;
            state.admit_job(class, get_current_owner(class))?;
            self.queue_read(&mut state, zone, 0..BLOCK_BYTES, class, Instant::now())
        };
        match read.await {
            Ok(Some(block)) => ZoneHeader::decode_block(self.shared.label, zone, &block),
            Ok(None) | Err(Error::ZoneFailed { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns whether both copies of the label are intact. Damage counts as a read error.
    pub async fn verify_label(&self) -> Result<bool> {
        use shinglefs_zone::{LABEL_ZONE, decode_label};
        let read = {
            let mut state = self.lock_state(self.id())?;
            self.queue_read(
                &mut state,
                LABEL_ZONE,
                0..2 * BLOCK_BYTES,
                IoClass::Scrub,
                Instant::now(),
            )
        };
        let is_intact = match read.await {
            Ok(Some(blocks)) => (blocks.chunks(BLOCK_BYTES as usize))
                .all(|block| decode_label(LABEL_ZONE, block).ok() == Some(self.shared.label)),
            Ok(None) | Err(Error::ZoneFailed { .. }) => false,
            Err(error) => return Err(error),
        };
        self.shared.state.lock().read_error_count += u64::from(!is_intact);
        Ok(is_intact)
    }

    pub async fn load_header_as(&self, zone: ZoneId, class: IoClass) -> Result<Option<ZoneHeader>> {
        loop {
            let generation = {
                let state = self.lock_state(self.id())?;
                let entry = state.zones.find_entry(zone)?;
                if entry.is_header_loaded {
                    return Ok(entry.header);
                }
                entry.generation
            };
            let header = self.read_header(zone, class).await?;
            let mut state = self.shared.state.lock();
            let entry = state.zones.get_entry(zone);
            if entry.generation == generation && !entry.is_header_loaded {
                state.zones.set_header(zone, header);
            }
        }
    }

    /// Closes the zone and queues a finish or a reset.
    fn queue_zone_command(
        &self,
        state: &mut DriveState,
        zone: ZoneId,
        create_mutation: fn(Reply<()>) -> Mutation,
    ) -> Result<impl Future<Output = Result<()>> + use<>> {
        let class = IoClass::Write;
        state.admit_job(class, None)?;
        state.close_zone(zone, None);
        let (reply, result) = self.create_reply();
        state.queue_mutation(class, zone, create_mutation(reply));
        Ok(result)
    }

    /// Appends that are not durable yet fail. Does nothing if the zone is bound otherwise.
    pub async fn finish_zone(&self, request: FinishZone) -> Result<()> {
        let location = request.location;
        let result = {
            let mut state = self.lock_state(location.drive)?;
            let entry = state.zones.find_entry(location.zone)?;
            if !entry.is_bound_to(location.allocation) || !state.zones.has_slot(location.zone) {
                return Ok(());
            }
            self.queue_zone_command(&mut state, location.zone, Mutation::Finish)?
        };
        result.await
    }

    pub async fn reset_zone(&self, request: ResetZone) -> Result<()> {
        let location = request.location;
        self.reset_zone_if(location.drive, location.zone, |header| {
            header.is_some_and(|header| header.allocation == location.allocation)
        })
        .await
    }

    /// Empties a written zone that has no valid header, and does nothing to any other zone.
    ///
    /// The caller must know that no segment refers to the zone.
    pub async fn reset_headerless_zone(&self, zone: ZoneId) -> Result<()> {
        self.reset_zone_if(self.id(), zone, |header| header.is_none())
            .await
    }

    async fn reset_zone_if(
        &self,
        drive: DriveId,
        zone: ZoneId,
        is_expected_header: impl Fn(Option<ZoneHeader>) -> bool,
    ) -> Result<()> {
        let result = loop {
            {
                let mut state = self.lock_state(drive)?;
                let entry = state.zones.find_entry(zone)?;
                if matches!(entry.state, ZoneState::Empty | ZoneState::Offline)
                    || (entry.is_header_loaded && !is_expected_header(entry.header))
                {
                    return Ok(());
                }
                if entry.is_header_loaded {
                    break self.queue_zone_command(&mut state, zone, Mutation::Reset)?;
                }
            }
            self.load_header_as(zone, IoClass::Clean).await?;
        };
        result.await
    }
}
