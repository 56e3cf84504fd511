//! The soft state of one open segment: its next free block, its backlog and its condition.

use std::collections::BTreeSet;
use std::time::Duration;

use shinglefs_protocol::cluster::{ClusterMap, ClusterParameters, DriveHealth, NodeMode};
use shinglefs_protocol::grant::GrantedStripe;
use shinglefs_protocol::segment::{Segment, SegmentLayout, Stream, StripeAddress};
use shinglefs_protocol::{BLOCK_PAYLOAD_BYTES, LeaseEpoch, PARITY_COLUMN_COUNT, Result};
use tokio::time::Instant;

use crate::{Context, ResumeTask, get_next_epoch};

/// The cells that a drive writes with one flush.
pub(crate) const BATCH_CELL_COUNT: u32 = 2;
/// A healthy drive completes an append within this time, even behind another shard's burst.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a copy's append, which also waits for a whole burst and its restore. Each stall opens a
/// further segment.
const SURVIVOR_STALL_TIMEOUT: Duration = Duration::from_secs(4);
/// A segment outlasts an outage that is shorter than this. Sealing turns its tail into garbage, and
/// on a small cluster one node is in half of all open segments. Appends time out after as long.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(15);
const FENCE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// After an append has failed on one drive, the cells in transit reach the others within this time.
const FAILURE_FENCE_DELAY: Duration = Duration::from_millis(500);
/// A segment is resumed only if at least one in this many of its blocks is unwritten.
const MIN_RESUMED_TAIL_DIVISOR: u32 = 8;
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long without a grant, a staging segment is sealed so that it can be converted. So is
/// any segment while open-zone slots are scarce.
const SEALING_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Bounds the mixing of data of different ages.
const MAX_AGE: Duration = Duration::from_secs(600);
/// A segment in use keeps its open-zone slots for this long, so that waiting shards cannot take them
/// from each other faster than they commit.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(3);
/// The writers of an earlier leader's grants retry their commits within this time.
const INHERITED_GRANT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Phase {
    /// The lengths of the columns are unknown. A fence may start at the given time.
    Unfenced(Instant),
    Fencing,
    /// Its [`ResumeTask`] is running.
    Resuming,
    Writable,
    /// It takes no further stripe. It is sealed once its grants have ended, or a drive has restarted.
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    Healthy,
    /// It has stalled, or has a gap or an avoided drive, and is used only if no healthy one can be opened.
    Impaired,
    /// A node is down or in maintenance.
    Unavailable,
}

/// The expected time until the drives of a segment begin its backlog.
#[derive(Clone, Copy)]
struct StartDelay {
    estimate_time: Instant,
    duration: Duration,
    /// The drives' time for a block, from which `duration` was computed.
    block_duration: Duration,
}

impl StartDelay {
    /// The delay shrinks with `block_duration`, so that the cost of stalled drives does not outlast
    /// their stall (K904).
    fn compute_end_time(&self, block_duration: Duration) -> Instant {
        let ratio = block_duration.div_duration_f64(self.block_duration);
        self.estimate_time + self.duration.mul_f64(ratio.min(1.0))
    }
}

pub(crate) struct OpenSegment {
    pub layout: SegmentLayout,
    pub epoch: LeaseEpoch,
    pub phase: Phase,
    pub condition: Condition,
    /// Whether the segment is in its stream's set of healthy segments that share no drive.
    pub is_active: bool,
    /// The grants that have not ended.
    pub grant_count: usize,
    /// Whether the segment is sealed without waiting for the commits of those grants.
    pub are_grants_revoked: bool,
    /// When a writer last had or could expect a grant.
    pub use_time: Instant,
    granted_block_count: u32,
    /// Whether an earlier leader may have granted blocks beyond `granted_block_count`.
    has_unknown_grants: bool,
    durable_block_count: u32,
    /// A drive has reported that it lacks a block before this one.
    gap_end_block: u32,
    open_time: Instant,
    min_seal_time: Instant,
    /// When the backlog last fell or was empty.
    progress_time: Instant,
    start_delay: Option<StartDelay>,
    /// When the segment was last available and writable.
    writable_time: Instant,
    /// A version of the map in which no column is unavailable.
    healthy_map_version: Option<u64>,
    /// The unverified starts of its drives in the last map. `None` before the first.
    start_ids: Option<BTreeSet<u64>>,
    /// Whether a drive has restarted since the last successful fence, and may have lost durable stripes.
    has_unverified_column: bool,
}

impl OpenSegment {
    pub fn new(layout: SegmentLayout, epoch: LeaseEpoch, now: Instant) -> Self {
        Self {
            layout,
            epoch,
            phase: Phase::Writable,
            condition: Condition::Healthy,
            is_active: false,
            grant_count: 0,
            are_grants_revoked: false,
            use_time: now,
            granted_block_count: 0,
            has_unknown_grants: false,
            durable_block_count: 0,
            gap_end_block: 0,
            open_time: now,
            min_seal_time: now,
            progress_time: now,
            start_delay: None,
            writable_time: now,
            healthy_map_version: None,
            start_ids: None,
            has_unverified_column: false,
        }
    }

    /// Returns a segment whose stripes an earlier leader granted.
    pub fn inherit(row: &Segment, now: Instant) -> Self {
        Self {
            phase: Phase::Unfenced(now),
            has_unknown_grants: true,
            min_seal_time: now + INHERITED_GRANT_TIMEOUT,
            ..Self::new(row.layout.clone(), row.epoch, now)
        }
    }

    /// Returns the blocks of each column that are granted and not durable.
    pub fn get_backlog(&self) -> u32 {
        self.granted_block_count
            .saturating_sub(self.durable_block_count)
    }

    /// Estimates the time until the backlog is durable, for drives that write a block in `block_duration`.
    ///
    /// Drives report whole batches, so the backlog alone overstates that time by up to one of them. Only
    /// that batch is assumed to progress without a report, which bounds the backlog of a stalled segment.
    pub fn estimate_drain_duration(&self, block_duration: Duration, context: &Context) -> Duration {
        let cell_block_count = context.placer.map.parameters.max_cell_block_count();
        let batch_block_count = self.get_backlog().min(BATCH_CELL_COUNT * cell_block_count);
        let start_time = self.start_delay.map_or(self.progress_time, |delay| {
            self.progress_time
                .max(delay.compute_end_time(block_duration))
        });
        let batch_end_time = start_time + block_duration * batch_block_count;
        batch_end_time.saturating_duration_since(context.now)
            + block_duration * (self.get_backlog() - batch_block_count)
    }

    /// Records that drives with `block_duration` cannot begin the backlog before `time`.
    pub fn postpone_start(&mut self, time: Instant, block_duration: Duration, now: Instant) {
        if (self.start_delay).is_none_or(|delay| delay.compute_end_time(block_duration) < time) {
            self.start_delay = Some(StartDelay {
                estimate_time: now,
                duration: time - now,
                block_duration,
            });
        }
    }

    pub fn get_free_bytes(&self, parameters: &ClusterParameters) -> u64 {
        u64::from(parameters.column_block_count() - self.granted_block_count) * self.get_row_bytes()
    }

    fn get_row_bytes(&self) -> u64 {
        u64::from(self.layout.data_column_count()) * BLOCK_PAYLOAD_BYTES as u64
    }

    /// Whether the segment takes stripes now or after its fence.
    pub fn is_usable(&self, worst: Condition) -> bool {
        matches!(self.phase, Phase::Writable | Phase::Fencing) && self.condition <= worst
    }

    /// Whether another segment on the same drives would compete with this one. A full segment keeps them
    /// until its last batch, which leaves time to open the next.
    pub fn occupies_drives(&self, cell_block_count: u32) -> bool {
        self.is_usable(Condition::Healthy)
            || self.condition == Condition::Healthy
                && self.get_backlog() > BATCH_CELL_COUNT * cell_block_count
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        self.grant_count == 0 && self.is_unused(now)
    }

    pub fn is_unused(&self, now: Instant) -> bool {
        self.phase != Phase::Resuming && now >= self.use_time + IDLE_TIMEOUT
    }

    pub fn is_evictable(&self, now: Instant) -> bool {
        self.phase != Phase::Closed
            && (self.is_idle(now) || now >= self.open_time + MIN_EVICTION_AGE)
    }

    pub fn is_sealable(&self, now: Instant) -> bool {
        self.phase == Phase::Closed
            && (self.has_unverified_column
                || self.are_grants_revoked
                || self.grant_count == 0 && now >= self.min_seal_time)
    }

    /// Whether no further append is expected, and only commits delay the seal.
    pub fn is_awaiting_commits(&self) -> bool {
        self.phase == Phase::Closed && self.grant_count > 0 && self.get_backlog() == 0
    }

    pub fn close(&mut self) {
        self.phase = Phase::Closed;
    }

    pub fn grant_stripe(
        &mut self,
        length_bytes: u64,
        parameters: &ClusterParameters,
        now: Instant,
    ) -> GrantedStripe {
        assert_eq!(self.phase, Phase::Writable, "{} (I6)", self.layout.id);
        let free_block_count = parameters.column_block_count() - self.granted_block_count;
        let max_block_count = parameters.max_cell_block_count().min(free_block_count);
        let row_count = length_bytes.div_ceil(self.get_row_bytes());
        let address = StripeAddress {
            segment: self.layout.id,
            first_block: self.granted_block_count,
            cell_block_count: row_count.clamp(1, max_block_count.into()) as u32,
        };
        if self.get_backlog() == 0 {
            self.progress_time = now;
        }
        if address.cell_block_count == free_block_count {
            self.close();
        }
        self.granted_block_count = address.end_block();
        self.grant_count += 1;
        self.use_time = now;
        GrantedStripe {
            layout: self.layout.clone(),
            epoch: self.epoch,
            address,
            has_waited_for_space: false,
            needs_admission: None,
        }
    }

    pub fn record_durable_blocks(&mut self, block_count: u32, now: Instant) {
        if block_count > self.durable_block_count {
            (self.durable_block_count, self.progress_time) = (block_count, now);
        }
    }

    /// Makes the segment impaired until the blocks before `end_block` are durable.
    pub fn record_gap(&mut self, end_block: u32) {
        self.gap_end_block = (self.gap_end_block).max(end_block.min(self.granted_block_count));
    }

    /// Stops the grants until a fence, because a stripe may be missing from some columns.
    pub fn require_fence(&mut self, start_time: Instant) {
        self.durable_block_count = self.granted_block_count;
        if self.phase == Phase::Writable {
            self.phase = Phase::Unfenced(start_time);
        }
    }

    /// Like [`Self::require_fence`], after a drive has failed an append or has restarted.
    pub fn record_drive_failure(&mut self, now: Instant) {
        self.require_fence(now + FAILURE_FENCE_DELAY);
    }

    /// Raises the epoch and returns `true` if a fence is due.
    pub fn start_fence(&mut self, context: &Context) -> bool {
        let is_due = matches!(self.phase, Phase::Unfenced(time) if context.now >= time);
        if !is_due || self.condition == Condition::Unavailable {
            return false;
        }
        match get_next_epoch(self.epoch, context.term) {
            Some(epoch) => (self.epoch, self.phase) = (epoch, Phase::Fencing),
            None => self.close(),
        }
        self.phase == Phase::Fencing
    }

    /// Returns a task if the segment can continue once the columns that are short or closed are replaced.
    pub fn finish_fence(
        &mut self,
        stream: Stream,
        results: &[Result<u32>],
        context: &Context,
    ) -> Option<ResumeTask> {
        let block_count = results.iter().flatten().copied().max().unwrap_or(0);
        let is_silent =
            |result: &Result<u32>| result.as_ref().is_err_and(|error| error.is_transient());
        let columns = (0..).zip(results).filter_map(|(column, result)| {
            (*result != Ok(block_count) && !is_silent(result)).then_some(column)
        });
        let columns = Vec::from_iter(columns);
        let column_block_count = context.placer.map.parameters.column_block_count();
        let tail_block_count = column_block_count.saturating_sub(block_count);
        // A closed zone may have held any granted block. Its drive cannot disprove that, because it may
        // have old or corrupt contents, and a block's hash covers only its address (I6).
        let may_reuse_address = (self.has_unknown_grants || self.granted_block_count > block_count)
            && (columns.iter()).any(|&column| results[usize::from(column)].is_err());
        // A staging segment is converted soon, and an empty one is freed without a copy.
        let is_resumable = columns.len() <= PARITY_COLUMN_COUNT
            && !may_reuse_address
            && stream != Stream::Staging
            && block_count > 0
            && tail_block_count >= column_block_count / MIN_RESUMED_TAIL_DIVISOR;
        if self.phase != Phase::Fencing
            || tail_block_count == 0
            || !columns.is_empty() && !is_resumable
        {
            self.close();
        } else if results.iter().any(is_silent) {
            self.phase = Phase::Unfenced(context.now + FENCE_RETRY_INTERVAL);
        } else if columns.is_empty() {
            (self.phase, self.gap_end_block) = (Phase::Writable, 0);
            (self.has_unverified_column, self.has_unknown_grants) = (false, false);
            (self.granted_block_count, self.durable_block_count) = (block_count, block_count);
        } else {
            self.phase = Phase::Resuming;
            return Some(ResumeTask {
                stream,
                layout: self.layout.clone(),
                columns,
                block_count,
            });
        }
        None
    }

    /// A further fence then finds that all columns have the same length (I6).
    pub fn finish_resume(&mut self, layout: Option<SegmentLayout>, now: Instant) {
        match layout.filter(|_| self.phase == Phase::Resuming) {
            Some(layout) => {
                (self.layout, self.phase) = (layout, Phase::Unfenced(now));
                (self.writable_time, self.use_time) = (now, now);
            }
            None => self.close(),
        }
    }

    /// Recomputes the condition, and closes a segment that cannot recover.
    pub fn update_condition(&mut self, stream: Stream, context: &Context) {
        let (placer, now) = (&context.placer, context.now);
        if self.get_backlog() == 0 {
            self.progress_time = now;
        }
        let stall_timeout = match stream {
            Stream::Survivor(_) => SURVIVOR_STALL_TIMEOUT,
            _ => STALL_TIMEOUT,
        };
        let is_impaired = now >= self.progress_time + stall_timeout
            || self.durable_block_count < self.gap_end_block
            || self
                .layout
                .list_drives()
                .any(|drive| placer.impairs_open_segments(drive, stream));
        self.condition = if is_impaired {
            Condition::Impaired
        } else {
            Condition::Healthy
        };
        if self.healthy_map_version != Some(placer.map.version) {
            self.check_drives(&placer.map, now);
        }
        if now >= self.progress_time + OUTAGE_TIMEOUT {
            self.require_fence(now);
        }
        if matches!(self.phase, Phase::Writable | Phase::Resuming)
            && self.condition != Condition::Unavailable
        {
            self.writable_time = now;
        } else if now >= self.writable_time + OUTAGE_TIMEOUT {
            self.close();
        }
    }

    fn check_drives(&mut self, map: &ClusterMap, now: Instant) {
        // A restart closes the drive's zones, and its verification waits until no open segment has one.
        let start_ids = (self.layout.list_drives())
            .filter_map(|drive| map.drives.get(&drive)?.unverified_start_id);
        let start_ids = BTreeSet::from_iter(start_ids);
        if (self.start_ids.as_ref()).is_some_and(|known_ids| !start_ids.is_subset(known_ids)) {
            self.has_unverified_column = true;
            self.record_drive_failure(now);
        }
        self.start_ids = Some(start_ids);
        for drive in self.layout.list_drives() {
            let mode = map.find_drive_node(drive).map(|(_, node)| node.mode);
            match map.get_drive_health(drive) {
                DriveHealth::Healthy if mode == Some(NodeMode::Active) => {}
                DriveHealth::Healthy | DriveHealth::Down => self.condition = Condition::Unavailable,
                DriveHealth::Draining | DriveHealth::Lost => self.phase = Phase::Closed,
            }
        }
        self.healthy_map_version =
            (self.condition != Condition::Unavailable).then_some(map.version);
    }

    /// Whether the zones or the open-zone slots are worth more than the unwritten tail.
    pub fn is_expired(&self, row: &Segment, context: &Context) -> bool {
        let (placer, now) = (&context.placer, context.now);
        let half_block_count = placer.map.parameters.column_block_count() / 2;
        let is_unused =
            row.live_bytes == 0 && !(1..=half_block_count).contains(&self.granted_block_count);
        let has_timed_out = (row.stream == Stream::Staging || placer.usage.are_open_zones_scarce)
            && now >= self.use_time + SEALING_IDLE_TIMEOUT;
        let is_needlessly_narrow = row.stream != Stream::Staging
            && self.layout.columns.len() < placer.nodes.get_width()
            && self.layout.columns.len() < placer.count_unavoided_nodes(row.stream)
            && placer.usage.writable_segment_count > 0;
        let max_age = if is_needlessly_narrow {
            OUTAGE_TIMEOUT
        } else {
            MAX_AGE
        };
        now >= self.open_time + max_age || self.is_idle(now) && (is_unused || has_timed_out)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use shinglefs_placement::Placer;
    use shinglefs_protocol::drive::ColumnLocation;
    use shinglefs_protocol::segment::{Lifetime, SegmentState};
    use shinglefs_protocol::{AllocationId, ClusterId, DriveId, Error, SegmentId, ZoneId};

    use super::*;

    const COLUMN_COUNT: usize = 4;

    fn create_row() -> Segment {
        let columns = (0..COLUMN_COUNT as u64).map(|drive| ColumnLocation {
            drive: DriveId(drive),
            zone: ZoneId(1),
            allocation: AllocationId(1),
        });
        Segment {
            layout: SegmentLayout {
                id: SegmentId(1),
                columns: columns.collect(),
            },
            stream: Stream::Bulk(Lifetime::Long),
            state: SegmentState::Shared,
            epoch: LeaseEpoch(0),
            committed_block_count: 0,
            live_bytes: 1,
            damaged_columns: 0,
            creation_time: Default::default(),
            write_clock_bytes: 0,
            loss: None,
        }
    }

    /// Returns the number of stripes that were granted after the replacement of a closed zone.
    fn run_random_faults(seed: u64) -> usize {
        let (mut random, now, row) = (
            ChaCha8Rng::seed_from_u64(seed),
            Instant::now(),
            create_row(),
        );
        let parameters = ClusterParameters {
            cluster: ClusterId(1),
            zone_size_bytes: 256 << 20,
        };
        let map = ClusterMap {
            version: 1,
            parameters,
            ..ClusterMap::default()
        };
        let mut context = Context {
            term: 1,
            now,
            placer: Placer::new(random.clone()),
            paced_demand: crate::PacedDemand::new(now),
            tasks: Vec::new(),
        };
        (context.placer).set_inputs(Arc::new(map), Arc::default(), now);
        let mut segment = OpenSegment::new(row.layout.clone(), row.epoch, now);
        // A restart closes a zone, and its length is then unknown.
        let mut lengths = [Some(0); COLUMN_COUNT];
        let (mut written_block_count, mut is_resumed, mut resumed_stripe_count) = (0, false, 0);
        for _ in 0..100 {
            match (random.random_range(0..8), segment.phase) {
                (0, _) => segment = OpenSegment::inherit(&row, now),
                (1, _) => {
                    lengths[random.random_range(0..COLUMN_COUNT)] = None;
                    segment.require_fence(now);
                }
                (_, Phase::Writable) => {
                    let address = segment.grant_stripe(1, &parameters, now).address;
                    assert!(
                        address.first_block >= written_block_count,
                        "seed {seed}: {address:?} is below written_block_count={written_block_count}"
                    );
                    resumed_stripe_count += usize::from(is_resumed);
                    let probability = if random.random() { 1.0 } else { 0.4 };
                    for length in lengths.iter_mut().flatten() {
                        if *length == address.first_block && random.random_bool(probability) {
                            (*length, written_block_count) =
                                (address.end_block(), address.end_block());
                        }
                    }
                }
                _ => {
                    assert!(segment.start_fence(&context));
                    let error = Error::NoEmptyZone { drive: DriveId(0) };
                    let results = lengths.map(|length| length.ok_or(error.clone()));
                    if let Some(task) = segment.finish_fence(row.stream, &results, &context) {
                        is_resumed |= lengths.contains(&None);
                        lengths = [Some(task.block_count); COLUMN_COUNT];
                        segment.finish_resume(Some(task.layout), now);
                    }
                }
            }
            if segment.phase == Phase::Closed {
                break;
            }
        }
        resumed_stripe_count
    }

    #[test]
    fn written_address_is_never_granted_again() {
        let resumed_stripe_count: usize = (0..5000).map(run_random_faults).sum();
        assert!(resumed_stripe_count > 100, "{resumed_stripe_count}");
    }
}
