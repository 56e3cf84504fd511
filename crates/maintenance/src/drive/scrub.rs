//! Verifies every header and committed block of one drive, and compares the parity of its segments with their data.
//!
//! The first drive whose scrub reaches a segment has all columns verified, each by its own node, and
//! compares their digests. The other drives skip the segment once. So a period reads each block
//! once, and sends 0.1% of the bytes over the network.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use shinglefs_erasure::{ColumnDigest, DIGEST_BYTES, find_suspect_parity};
use shinglefs_protocol::drive::{ColumnLocation, IoClass};
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::worker::{
    MAX_SCRUB_BLOCK_COUNT, ReportSuspectBlocks, ScrubBlocks, ScrubStatus,
};
use shinglefs_protocol::{AllocationId, Error, NodeId, Result, ZoneId};
use shinglefs_routing::ClusterClient;
use shinglefs_storage::DriveService;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::{create_header, is_drive_accepted, read_intact_blocks, report_damage};
use crate::query::find_segment;
use crate::worker::is_parity_wrong;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_secs(60);
/// A scrub that has sent no request for this long counts as ended.
const SCRUB_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SUSPECT_COUNT: usize = 1024;

pub struct Scrubber {
    cluster: ClusterClient,
    node: NodeId,
    drive: Arc<DriveService>,
    state: Mutex<State>,
    requested: Notify,
    suspect_queued: Notify,
}

struct State {
    /// The zones that remain of a requested pass, the current one last.
    requested_zones: Vec<ZoneId>,
    /// By zone: the column that was verified since this drive's own last visit.
    verified_allocations: Vec<AllocationId>,
    /// The zone of the last [`ScrubBlocks`], and when that arrived.
    last_request: Option<(ZoneId, Instant)>,
    /// Keeps concurrent scrubs of one segment from counting its damage twice.
    damaged_allocations: BTreeMap<ZoneId, AllocationId>,
    /// At most one for each segment.
    suspects: VecDeque<ReportSuspectBlocks>,
    counters: ScrubStatus,
}

impl Scrubber {
    pub fn new(cluster: ClusterClient, node: NodeId, drive: Arc<DriveService>) -> Self {
        let state = State {
            requested_zones: Vec::new(),
            verified_allocations: vec![
                AllocationId::default();
                drive.geometry().zone_count as usize
            ],
            last_request: None,
            damaged_allocations: BTreeMap::new(),
            suspects: VecDeque::new(),
            counters: ScrubStatus::default(),
        };
        Self {
            cluster,
            node,
            drive,
            state: Mutex::new(state),
            requested: Notify::new(),
            suspect_queued: Notify::new(),
        }
    }

    /// Zone 0 holds the label.
    fn count_data_zones(&self) -> u32 {
        self.drive.geometry().zone_count - 1
    }

    /// Omits a failed drive, whose columns are rebuilt anyway.
    pub fn request_pass(&self) {
        if self.drive.get_failure_reason().is_some() {
            return;
        }
        // In a common order, the drives of a segment would all reach it at the same time.
        let mut zones = Vec::from_iter((1..=self.count_data_zones()).map(ZoneId));
        zones.sort_by_cached_key(|_| self.cluster.environment().generate_u64());
        let mut state = self.state.lock();
        state.requested_zones = zones;
        state.verified_allocations.fill(AllocationId::default());
        self.requested.notify_one();
    }

    pub fn add_to_status(&self, status: &mut ScrubStatus) {
        let state = self.state.lock();
        status.pending_drive_count += u32::from(!state.requested_zones.is_empty());
        status.skipped_zone_count += state.counters.skipped_zone_count;
        status.verified_bytes += state.counters.verified_bytes;
        status.damaged_column_count += state.counters.damaged_column_count;
        status.damaged_label_count += state.counters.damaged_label_count;
        status.wrong_parity_column_count += state.counters.wrong_parity_column_count;
    }

    /// Visits each zone once per `period`, and all zones within the first half of it.
    pub async fn run_periodic_scrubs(self: Arc<Self>, period: Duration) {
        let zone_count = self.count_data_zones();
        let interval = (period / zone_count).max(Duration::from_millis(1));
        // The position follows from the wall time, so a restart resumes without stored state. The
        // offset keeps the drives of a segment, whose zones have similar indexes, from reaching it together.
        let wall_time = self.cluster.environment().get_wall_time();
        let elapsed = wall_time.duration_since(UNIX_EPOCH).unwrap_or_default();
        let mut index = ((elapsed.as_millis() / interval.as_millis()
            + u128::from(self.drive.id().0))
            % u128::from(zone_count)) as u32;
        // The length of the downtime is unknown, so a second cursor moves backward through the zones
        // that it may have skipped, until it meets the first. The unvisited zones start at `index`.
        let mut unvisited_count = zone_count;
        let mut deadline = Instant::now() + self.cluster.environment().add_jitter(interval);
        loop {
            tokio::select! {
                biased;
                () = self.requested.notified() => self.run_requested_pass().await,
                () = sleep_until(deadline) => {
                    deadline = Instant::now() + interval;
                    self.scrub_zone(ZoneId(index + 1)).await;
                    if unvisited_count >= 2 {
                        let last_index = (index + unvisited_count - 1) % zone_count;
                        self.scrub_zone(ZoneId(last_index + 1)).await;
                        unvisited_count -= 2;
                    }
                    index = (index + 1) % zone_count;
                    if self.drive.get_report().is_failed {
                        unvisited_count = zone_count;
                    }
                }
            }
        }
    }

    /// A new request restarts the pass.
    async fn run_requested_pass(&self) {
        loop {
            let Some(&zone) = self.state.lock().requested_zones.last() else {
                return;
            };
            let is_skipped = !self.scrub_zone(zone).await;
            let mut state = self.state.lock();
            state.counters.skipped_zone_count += u64::from(is_skipped);
            state.requested_zones.pop_if(|last| *last == zone);
        }
    }

    pub fn queue_suspect_blocks(&self, request: ReportSuspectBlocks) -> Result<()> {
        let suspects = &mut self.state.lock().suspects;
        if let Some(queued) = suspects
            .iter_mut()
            .find(|queued| queued.segment == request.segment)
        {
            queued.blocks.start = queued.blocks.start.min(request.blocks.start);
            queued.blocks.end = queued.blocks.end.max(request.blocks.end);
        } else if suspects.len() < MAX_SUSPECT_COUNT {
            suspects.push_back(request);
            self.suspect_queued.notify_one();
        } else {
            let reason = format!("{} has {MAX_SUSPECT_COUNT} suspect segments", request.drive);
            return Err(Error::Unavailable { reason });
        }
        Ok(())
    }

    pub async fn run_suspect_checks(self: Arc<Self>) {
        loop {
            let Some(suspect) = self.state.lock().suspects.pop_front() else {
                self.suspect_queued.notified().await;
                continue;
            };
            if self
                .verify_suspect(&suspect)
                .await
                .is_err_and(|error| error.is_transient())
            {
                // If the queue is full, the next read reports the blocks again.
                let _ = self.queue_suspect_blocks(suspect);
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn verify_suspect(&self, suspect: &ReportSuspectBlocks) -> Result<()> {
        match find_segment(&self.cluster, suspect.segment).await? {
            Some(segment) if is_drive_accepted(&self.cluster, self.node, &self.drive) => {
                self.verify_segment(&segment, suspect.blocks.clone()).await
            }
            _ => Ok(()),
        }
    }

    /// Returns false if the zone may hold a column that it could not verify.
    async fn scrub_zone(&self, zone: ZoneId) -> bool {
        if !is_drive_accepted(&self.cluster, self.node, &self.drive) {
            return true;
        }
        while let Err(error) = self.verify_zone(zone).await {
            let drive = self.drive.id();
            if matches!(
                error,
                Error::InvalidRequest { .. } | Error::ZoneFailed { .. }
            ) {
                tracing::error!(%drive, %zone, %error, "scrub refuses the zone");
                return false;
            }
            tracing::debug!(%drive, %zone, %error, "cannot scrub the zone");
            if !error.is_transient() {
                return false;
            }
            sleep(RETRY_INTERVAL).await;
        }
        true
    }

    /// Returns when a scrub of `zone` counts as ended, if one is running and has not verified `allocation`.
    fn find_idle_time(&self, zone: ZoneId, allocation: AllocationId) -> Option<Instant> {
        let state = self.state.lock();
        let (last_zone, time) = state.last_request?;
        let is_running = last_zone == zone
            && time.elapsed() < SCRUB_IDLE_TIMEOUT
            && state.verified_allocations[zone.0 as usize] != allocation;
        is_running.then_some(time + SCRUB_IDLE_TIMEOUT)
    }

    /// Leaves zones that are unreferenced or have no valid header to reconciliation.
    /// The label is verified with the first data zone.
    async fn verify_zone(&self, zone: ZoneId) -> Result<()> {
        if zone == ZoneId(1) && !self.drive.verify_label().await? {
            tracing::error!(drive = %self.drive.id(), "the label is damaged");
            self.state.lock().counters.damaged_label_count += 1;
        }
        let Some(header) = self.drive.load_header(zone).await? else {
            self.drive.record_invalid_header(zone);
            return Ok(());
        };
        // Another drive's scrub of the segment sets the mark only at its end.
        while let Some(time) = self.find_idle_time(zone, header.allocation) {
            sleep_until(time).await;
        }
        let take_mark =
            || std::mem::take(&mut self.state.lock().verified_allocations[zone.0 as usize]);
        if take_mark() == header.allocation {
            return Ok(());
        }
        let location = ColumnLocation {
            drive: self.drive.id(),
            zone,
            allocation: header.allocation,
        };
        if let Some(segment) = find_segment(&self.cluster, header.segment).await?
            && segment.layout.columns.contains(&location)
        {
            let result = self.verify_segment(&segment, 0..u32::MAX).await;
            take_mark();
            result?;
        }
        Ok(())
    }

    /// Continues without a column that is damaged or does not answer, whose drive then gets no mark.
    async fn verify_segment(&self, segment: &Segment, range: Range<u32>) -> Result<()> {
        let mut columns = Vec::from_iter(segment.list_columns());
        let mut wrong_columns = BTreeSet::new();
        let seed = self.cluster.environment().generate_u64();
        let end_block = range.end.min(segment.committed_block_count);
        for first_block in (range.start..end_block).step_by(MAX_SCRUB_BLOCK_COUNT as usize) {
            let blocks = first_block..end_block.min(first_block + MAX_SCRUB_BLOCK_COUNT);
            let calls = columns.iter().map(|&reference| {
                self.fetch_digest(ScrubBlocks {
                    reference,
                    blocks: blocks.clone(),
                    is_last: range.start == 0 && blocks.end == segment.committed_block_count,
                    seed,
                })
            });
            let results = try_join_all(calls).await?;
            let mut digests = vec![None; segment.layout.columns.len()];
            for (reference, digest) in std::iter::zip(&columns, results) {
                digests[usize::from(reference.column)] = digest;
            }
            columns.retain(|reference| digests[usize::from(reference.column)].is_some());
            let has_placeholder = (segment.list_losses().flat_map(|(_, loss)| &loss.blocks))
                .any(|lost| lost.start < blocks.end && blocks.start < lost.end);
            if has_placeholder {
                continue;
            }
            let suspect_columns = find_suspect_parity(&digests);
            let data_column_count = usize::from(segment.layout.data_column_count());
            let is_data_absent = digests[..data_column_count].contains(&None);
            for &reference in &columns {
                let column = reference.column;
                if !suspect_columns.contains(&column) || wrong_columns.contains(&reference) {
                    continue;
                }
                // Without a data column, only a decode shows which of P and Q is wrong. After an
                // error, the next scrub of the segment repeats it.
                if !is_data_absent
                    || is_parity_wrong(&self.cluster, segment, column, blocks.clone()).await
                        == Ok(true)
                {
                    wrong_columns.insert(reference);
                }
            }
        }
        for column in wrong_columns {
            tracing::error!(?column, "parity does not match its data");
            report_damage(&self.cluster, column).await?;
            self.state.lock().counters.wrong_parity_column_count += 1;
        }
        Ok(())
    }

    /// Returns `None` for a damaged column, and for a column of another drive that does not answer.
    async fn fetch_digest(&self, request: ScrubBlocks) -> Result<Option<Bytes>> {
        let drive = request.reference.location.drive;
        if drive == self.drive.id() {
            return self.scrub_blocks(request).await;
        }
        if !self.cluster.get_map().get_drive_health(drive).is_readable() {
            return Ok(None);
        }
        let call = (self.cluster).call_drive(drive, &request, Vec::new(), PEER_TIMEOUT);
        let digest = call.await.ok().and_then(|(digest, _)| digest);
        Ok(digest.filter(|digest| digest.len() == DIGEST_BYTES))
    }

    pub async fn scrub_blocks(&self, request: ScrubBlocks) -> Result<Option<Bytes>> {
        let ScrubBlocks {
            reference,
            blocks,
            seed,
            is_last,
        } = request;
        let ColumnLocation {
            zone, allocation, ..
        } = reference.location;
        if !(1..=MAX_SCRUB_BLOCK_COUNT as usize).contains(&blocks.len()) {
            let reason =
                format!("blocks is {blocks:?}, expected 1 to {MAX_SCRUB_BLOCK_COUNT} blocks");
            return Err(Error::InvalidRequest { reason });
        }
        self.state.lock().last_request = Some((zone, Instant::now()));
        let cell_block_count = self.cluster.get_map().parameters.max_cell_block_count();
        let mut digest = ColumnDigest::new(seed);
        for first_block in blocks.clone().step_by(cell_block_count as usize) {
            let cell = first_block..blocks.end.min(first_block.saturating_add(cell_block_count));
            let mut data = read_intact_blocks(&self.drive, reference, cell, IoClass::Scrub).await?;
            if data.is_some() && first_block == 0 {
                let header = self.drive.read_header(zone, IoClass::Scrub).await?;
                data = data.filter(|_| header == Some(create_header(reference)));
            }
            let Some(data) = data else {
                report_damage(&self.cluster, reference).await?;
                // The zone of a freed or moved column has lost its header.
                let header = self.drive.load_header(zone).await?;
                let state = &mut *self.state.lock();
                state.counters.damaged_column_count += u64::from(
                    header == Some(create_header(reference))
                        && state.damaged_allocations.insert(zone, allocation) != Some(allocation),
                );
                return Ok(None);
            };
            digest.add_blocks(first_block, &data);
            self.state.lock().counters.verified_bytes += data.len() as u64;
        }
        if is_last {
            self.state.lock().verified_allocations[zone.0 as usize] = allocation;
        }
        Ok(Some(digest.into_bytes()))
    }
}
