//! The open segments of one stream, and the grants that writers hold on them.

use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_placement::{ColumnPlacement, ParityBalance};
use shinglefs_protocol::grant::{GrantEvent, GrantId, GrantStripe, GrantedStripe};
use shinglefs_protocol::segment::{Segment, SegmentLayout, Stream, StripeAddress};
use shinglefs_protocol::{
    Error, LeaseEpoch, NodeId, PARITY_COLUMN_COUNT, Result, SegmentId, SessionId,
};
use tokio::time::Instant;

use crate::drive_claims::{DriveBacklogs, DriveClaims};
use crate::open_segment::{BATCH_CELL_COUNT, Condition, OpenSegment, Phase};
use crate::{Context, FenceTask, OpenTask, ShardTables, Task, get_next_epoch};

/// The full cells that may wait for one drive. It writes a batch, and the others keep it busy until their
/// successors have been granted, encoded and sent.
const BACKLOG_CELL_COUNT: u32 = 4;
/// A hard disk writes those cells in this time. Faster drives and smaller cells need as long a backlog.
const BACKLOG_SECONDS: f64 = 0.16;
/// A whole segment.
const MAX_BACKLOG_CELL_COUNT: u32 = 32;
/// A bulk segment takes a stripe once its estimated backlog is this many cells below the limit. On hard
/// disks, that leaves a batch, and half a cell's time for the stripe's arrival.
const REFILL_CELL_COUNT: f64 = 1.5;
/// The time until the drives of an idle segment begin a stripe, in cells: its transfer, and a seek.
const START_CELL_COUNT: f64 = 0.45;
/// The time between a segment's last cell and its successor's first: a flush and a seek, and a margin.
/// A stripe that arrives before its predecessor's last batch has begun costs two more seeks.
const SUCCESSION_CELL_COUNT: f64 = 0.75;

/// A bind and a commit take less than this, which is about the time that a drive needs for a cell.
const OPENING_DURATION: Duration = Duration::from_millis(40);
/// A stripe that is not durable by then has failed. Its request may be a copy that was delayed
/// beyond the term in which its writer retired it.
const GRANT_TIMEOUT: Duration = Duration::from_secs(300);

struct Grant {
    deadline: Instant,
    session: SessionId,
    stripe: GrantedStripe,
    is_durable: bool,
}

/// A segment whose [`OpenTask`] is running.
struct Opening {
    nodes: Vec<NodeId>,
    condition: Condition,
    start_time: Instant,
}

/// The segments that take stripes now or soon.
#[derive(Default)]
pub(crate) struct Supply {
    /// Of those that are active or being opened.
    pub segment_count: u64,
    pub free_bytes: u64,
    /// The part of `free_bytes` that can be granted now.
    pub writable_bytes: u64,
    /// The segments' backlogs, each up to [`SegmentSet::get_busy_backlog`].
    pub backlog: u64,
}

pub(crate) struct SegmentSet {
    stream: Stream,
    /// The oldest first.
    segments: BTreeMap<SegmentId, OpenSegment>,
    claims: DriveClaims,
    parity_balance: ParityBalance,
    openings: BTreeMap<u64, Opening>,
    last_opening_sequence: u64,
    grants: BTreeMap<GrantId, Grant>,
    /// Whether a further disjoint segment was refused, and no drive has become unused since.
    pub is_saturated: bool,
    /// Whether the healthy segments that share drives with the active ones take stripes too.
    pub allows_overlap: bool,
    /// Whether a segment may have become usable or unusable since [`Self::activate_segments`].
    has_changed: bool,
}

impl SegmentSet {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            segments: BTreeMap::new(),
            claims: DriveClaims::default(),
            parity_balance: ParityBalance::default(),
            openings: BTreeMap::new(),
            last_opening_sequence: 0,
            grants: BTreeMap::new(),
            is_saturated: false,
            allows_overlap: false,
            has_changed: false,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &OpenSegment> {
        self.segments.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut OpenSegment> {
        self.segments.values_mut()
    }

    pub fn inherit_segment(&mut self, row: &Segment, now: Instant) {
        self.segments
            .insert(row.layout.id, OpenSegment::inherit(row, now));
    }

    /// Lists the segments whose seal would cost no writer a durable stripe. The pending stripes on a
    /// faulty drive have been hedged.
    pub fn list_idle_segments(&self, context: &Context) -> impl Iterator<Item = SegmentId> {
        let is_abandoned = move |segment: &OpenSegment| {
            let slow_drives = &context.placer.usage.slow_drives;
            let is_faulty = segment.condition == Condition::Unavailable
                || segment
                    .layout
                    .list_drives()
                    .any(|drive| slow_drives.contains(&drive));
            let is_needed =
                |grant: &Grant| grant.is_durable && grant.stripe.layout.id == segment.layout.id;
            is_faulty && segment.is_unused(context.now) && !self.grants.values().any(is_needed)
        };
        (self.iter())
            .filter(move |segment| segment.is_idle(context.now) || is_abandoned(segment))
            .map(|segment| segment.layout.id)
    }

    fn list_usable_segments(&self, worst: Condition) -> impl Iterator<Item = &OpenSegment> {
        self.iter().filter(move |segment| segment.is_usable(worst))
    }

    /// Extends the active segments to a maximal set. The others wait until their drives are unused,
    /// because one that overlaps several active segments would slow all of them.
    pub fn activate_segments(&mut self, context: &Context) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        self.is_saturated = false;
        let cell_block_count = context.placer.map.parameters.max_cell_block_count();
        let is_occupant = |segment: &OpenSegment| segment.occupies_drives(cell_block_count);
        (self.claims).release_drives(|id| !self.segments.get(&id).is_some_and(is_occupant));
        let mut activated_ids = Vec::new();
        for segment in self.segments.values_mut() {
            let was_active = segment.is_active;
            segment.is_active = is_occupant(segment)
                && (was_active || self.claims.claim_drives(&segment.layout, &context.placer));
            activated_ids.extend((segment.is_active && !was_active).then_some(segment.layout.id));
        }
        if !activated_ids.is_empty() {
            self.postpone_successors(&activated_ids, context);
        }
    }

    /// Makes each segment of `ids` start after the full segments that its drives are still writing.
    fn postpone_successors(&mut self, ids: &[SegmentId], context: &Context) {
        let block_duration = estimate_block_duration(context);
        let gap_duration = estimate_write_duration(SUCCESSION_CELL_COUNT, context);
        let mut start_times = BTreeMap::new();
        for segment in self.iter().filter(|segment| {
            segment.phase == Phase::Closed
                && segment.condition == Condition::Healthy
                && segment.get_backlog() > 0
        }) {
            let drain_duration = segment.estimate_drain_duration(block_duration, context);
            let time = context.now + drain_duration + gap_duration;
            for drive in segment.layout.list_drives() {
                let start_time = start_times.entry(drive).or_insert(time);
                *start_time = time.max(*start_time);
            }
        }
        for id in ids {
            let segment = self.segments.get_mut(id).expect("the segment is active");
            let times = (segment.layout.list_drives()).filter_map(|drive| start_times.get(&drive));
            if let Some(&time) = times.max() {
                segment.postpone_start(time, block_duration, context.now);
            }
        }
    }

    /// Includes the running opens.
    pub fn count_healthy_segments(&self) -> usize {
        self.list_usable_segments(Condition::Healthy).count() + self.openings.len()
    }

    /// Whether the active segments and the running opens leave over a quarter of the drives unused. That
    /// costs more than an overlap does.
    pub fn leaves_drives_idle(&self, context: &Context) -> bool {
        let column_count: u32 = self.count_node_columns().values().sum();
        4 * (column_count as usize) < 3 * context.placer.map.drives.len()
    }

    /// Returns the backlog at which the next stripe is worth another segment: a quarter cell, which takes
    /// as long as a seek.
    pub fn get_busy_backlog(context: &Context) -> u32 {
        context
            .placer
            .map
            .parameters
            .max_cell_block_count()
            .div_ceil(4)
    }

    pub fn get_supply(&self, worst: Condition, context: &Context) -> Supply {
        let parameters = &context.placer.map.parameters;
        let mut supply = Supply::default();
        for segment in self.list_usable_segments(worst) {
            let free_bytes = segment.get_free_bytes(parameters);
            supply.segment_count += u64::from(segment.is_active);
            supply.free_bytes += free_bytes;
            supply.writable_bytes += free_bytes * u64::from(segment.phase == Phase::Writable);
            supply.backlog += u64::from(segment.get_backlog().min(Self::get_busy_backlog(context)));
        }
        for opening in self
            .openings
            .values()
            .filter(|opening| opening.condition <= worst)
        {
            let data_column_count = (opening.nodes.len() - PARITY_COLUMN_COUNT) as u64;
            supply.segment_count += 1;
            supply.free_bytes += data_column_count * parameters.column_payload_bytes();
        }
        supply
    }

    /// Counts the columns of the active segments and the running opens on each node.
    pub fn count_node_columns(&self) -> &BTreeMap<NodeId, u32> {
        self.claims.get_node_column_counts()
    }

    pub fn start_open(
        &mut self,
        placements: Vec<ColumnPlacement>,
        condition: Condition,
        is_disjoint: bool,
        wait_duration: Duration,
        context: &mut Context,
    ) {
        let mark_drives = |placement: &ColumnPlacement| {
            let marked =
                (placement.drives.iter()).map(|&drive| (drive, self.claims.is_claimed(drive)));
            (
                placement.node,
                marked
                    .filter(|&(_, is_used)| !(is_disjoint && is_used))
                    .collect(),
            )
        };
        let (nodes, mut columns): (Vec<_>, Vec<_>) = placements.iter().map(mark_drives).unzip();
        self.claims.adjust_column_counts(&nodes, 1);
        self.parity_balance.sort_columns(&mut columns);
        let classes = Vec::from_iter(columns.iter().map(|drives| {
            let placement =
                (placements.iter()).find(|placement| placement.drives.contains(&drives[0].0));
            placement.expect("each column has a placement").class
        }));
        self.last_opening_sequence += 1;
        self.openings.insert(
            self.last_opening_sequence,
            Opening {
                nodes,
                condition,
                start_time: context.now,
            },
        );
        context.tasks.push(Task::Open(OpenTask {
            sequence: self.last_opening_sequence,
            stream: self.stream,
            classes,
            epoch: get_next_epoch(LeaseEpoch(0), context.term)
                .expect("the term fits an allocation id"),
            columns,
            wait_duration,
        }));
    }

    pub fn finish_open(
        &mut self,
        task: &OpenTask,
        layout: Option<SegmentLayout>,
        context: &mut Context,
    ) {
        if let Some(opening) = self.openings.remove(&task.sequence) {
            self.claims.adjust_column_counts(&opening.nodes, -1);
        }
        let Some(layout) = layout else {
            return self.update_conditions(context);
        };
        self.parity_balance.record_segment(&layout);
        let mut segment = OpenSegment::new(layout, task.epoch, context.now);
        segment.update_condition(self.stream, context);
        self.segments.insert(segment.layout.id, segment);
        self.has_changed = true;
    }

    pub fn finish_fence(&mut self, id: SegmentId, results: &[Result<u32>], context: &mut Context) {
        let stream = self.stream;
        let task =
            self.change_segment(id, |segment| segment.finish_fence(stream, results, context));
        context.tasks.extend(task.flatten().map(Task::Resume));
        if results.iter().any(Result::is_err) {
            self.update_conditions(context);
        }
    }

    /// Takes effect with the next [`Self::update_conditions`].
    pub fn record_gap(&mut self, address: StripeAddress) {
        self.change_segment(address.segment, |segment| {
            segment.record_gap(address.first_block)
        });
    }

    pub fn finish_resume(
        &mut self,
        id: SegmentId,
        layout: Option<SegmentLayout>,
        context: &mut Context,
    ) {
        self.change_segment(id, |segment| segment.finish_resume(layout, context.now));
        self.update_conditions(context);
    }

    pub fn has_grant(&self, id: GrantId) -> bool {
        self.grants.contains_key(&id)
    }

    pub fn find_grant(&self, id: GrantId) -> Option<GrantedStripe> {
        Some(self.grants.get(&id)?.stripe.clone())
    }

    /// Returns the writable segment with the smallest backlog, or the oldest of equals. A bulk stream
    /// compares the estimated times of the backlogs.
    /// The cleaner fills its segments in order, so that few have a tail, until one has a whole batch queued.
    /// If `waiter_count` segments are about to be opened, the waiters do not queue behind a full cell.
    pub fn choose_segment(
        &self,
        worst: Condition,
        waiter_count: usize,
        context: &Context,
    ) -> Option<&OpenSegment> {
        let is_recent = |opening: &&Opening| context.now < opening.start_time + OPENING_DURATION;
        let max_cell_count = match self.openings.values().filter(is_recent).count() >= waiter_count
        {
            true => 1,
            false => compute_backlog_cell_count(context),
        };
        let cell_block_count = context.placer.map.parameters.max_cell_block_count();
        let max_backlog = max_cell_count * cell_block_count;
        let is_ordered = matches!(self.stream, Stream::Survivor(_));
        if self.allows_overlap && !is_ordered && worst == Condition::Healthy {
            return self.choose_overlapping_segment(max_backlog);
        }
        let is_timed = matches!(self.stream, Stream::Bulk(_));
        let candidates = self.list_usable_segments(worst).filter(|segment| {
            (segment.is_active || is_ordered || worst != Condition::Healthy)
                && segment.phase == Phase::Writable
                && (is_timed && max_cell_count > 1 || segment.get_backlog() < max_backlog)
        });
        if is_timed {
            return choose_earliest_segment(candidates, context);
        }
        let backlog_unit = match is_ordered {
            false => 1,
            // On the last zones, a segment that stays empty is worth more than the throughput.
            true if context.placer.usage.is_reserve_low => u32::MAX,
            true => BATCH_CELL_COUNT * cell_block_count,
        };
        candidates.min_by_key(|segment| (segment.condition, segment.get_backlog() / backlog_unit))
    }

    /// Returns the healthy segment whose drives have the least to write, and applies `max_backlog` to each
    /// drive. A limit for each segment would multiply the queue of a drive by the segments that share it.
    fn choose_overlapping_segment(&self, max_backlog: u32) -> Option<&OpenSegment> {
        let mut backlogs = DriveBacklogs::default();
        // The backlog of an impaired segment waits for its faulty drive only.
        for segment in (self.iter()).filter(|segment| segment.condition == Condition::Healthy) {
            backlogs.add_segment(&segment.layout, segment.get_backlog());
        }
        let candidates = (self.list_usable_segments(Condition::Healthy))
            .filter(|segment| segment.phase == Phase::Writable)
            .filter_map(|segment| {
                Some((
                    backlogs.sum_backlogs(&segment.layout, max_backlog)?,
                    segment,
                ))
            });
        let best = candidates.min_by_key(|(backlog, segment)| (*backlog, !segment.is_active));
        best.map(|(_, segment)| segment)
    }

    pub fn grant_stripe(
        &mut self,
        request: &GrantStripe,
        worst: Condition,
        waiter_count: usize,
        context: &Context,
    ) -> Option<GrantedStripe> {
        let id = self.choose_segment(worst, waiter_count, context)?.layout.id;
        self.grant_segment_stripe(id, request, context)
    }

    /// The segment `id` is writable.
    pub fn grant_segment_stripe(
        &mut self,
        id: SegmentId,
        request: &GrantStripe,
        context: &Context,
    ) -> Option<GrantedStripe> {
        let parameters = &context.placer.map.parameters;
        let stripe = self.change_segment(id, |segment| {
            if segment.get_backlog() == 0 {
                let time = context.now + estimate_write_duration(START_CELL_COUNT, context);
                segment.postpone_start(time, estimate_block_duration(context), context.now);
            }
            segment.grant_stripe(request.length_bytes, parameters, context.now)
        })?;
        let grant = Grant {
            deadline: context.now + GRANT_TIMEOUT,
            session: request.session,
            stripe: stripe.clone(),
            is_durable: false,
        };
        self.grants.insert(request.id, grant);
        Some(stripe)
    }

    /// Ignores an unknown `id`: its grant has ended, or is one of an earlier leader.
    pub fn record_event(&mut self, id: GrantId, event: GrantEvent, context: &mut Context) {
        let now = context.now;
        if let GrantEvent::Failed(Some((drive, error))) = &event {
            context.placer.record_failure(*drive, error, now);
        }
        if let Some(grant) = self.grants.get_mut(&id) {
            grant.is_durable = true;
            let GrantedStripe { address, epoch, .. } = grant.stripe;
            let has_ended = event != GrantEvent::Durable && self.grants.remove(&id).is_some();
            self.change_segment(address.segment, |segment| {
                segment.grant_count -= usize::from(has_ended);
                segment.use_time = now;
                match event {
                    _ if epoch != segment.epoch => {}
                    // A drive that is this slow has accepted the blocks, so a fence would succeed.
                    GrantEvent::Failed(Some((_, Error::Timeout { .. }))) => {
                        segment.require_fence(now);
                        segment.close();
                    }
                    GrantEvent::Failed(Some(_)) => segment.record_drive_failure(now),
                    GrantEvent::Failed(None) => segment.require_fence(now),
                    _ => segment.record_durable_blocks(address.end_block(), now),
                }
            });
        }
        if matches!(event, GrantEvent::Failed(_)) {
            self.update_conditions(context);
        }
    }

    /// Forgets sealed segments and abandoned grants, and closes expired segments.
    pub fn follow_tables(
        &mut self,
        tables: &impl ShardTables,
        is_reserved: bool,
        context: &mut Context,
    ) {
        let now = context.now;
        let abandoned = self.grants.iter().filter(|(_, grant)| {
            !tables.has_session(grant.session) || (!grant.is_durable && now >= grant.deadline)
        });
        let events = Vec::from_iter(abandoned.map(|(&id, grant)| {
            let address = grant.stripe.address;
            let is_committed = (tables.find_open_segment(address.segment))
                .is_none_or(|row| row.committed_block_count >= address.end_block());
            match grant.is_durable || is_committed {
                true => (id, GrantEvent::Released),
                false => (id, GrantEvent::Failed(None)),
            }
        }));
        for (id, event) in events {
            self.record_event(id, event, context);
        }
        self.segments.retain(|&id, segment| {
            let Some(row) = tables.find_open_segment(id) else {
                return false;
            };
            segment.record_durable_blocks(row.committed_block_count, now);
            if is_reserved && segment.condition == Condition::Healthy {
                segment.use_time = now;
            }
            if segment.is_expired(row, context) {
                segment.close();
            }
            true
        });
        self.grants
            .retain(|_, grant| self.segments.contains_key(&grant.stripe.address.segment));
        self.update_conditions(context);
    }

    /// Reassesses every segment, and starts the fences and seals that are due.
    pub fn update_conditions(&mut self, context: &mut Context) {
        self.has_changed = true;
        let mut sealed_segments = Vec::new();
        self.segments.retain(|&id, segment| {
            segment.update_condition(self.stream, context);
            if segment.start_fence(context) {
                let (stream, layout, epoch) = (self.stream, segment.layout.clone(), segment.epoch);
                context.tasks.push(Task::Fence(FenceTask {
                    stream,
                    layout,
                    epoch,
                }));
            }
            let is_sealed = segment.is_sealable(context.now);
            if is_sealed {
                sealed_segments.push(id);
            }
            !is_sealed
        });
        if !sealed_segments.is_empty() {
            context.tasks.push(Task::Seal(sealed_segments));
        }
    }

    fn change_segment<T>(
        &mut self,
        id: SegmentId,
        change: impl FnOnce(&mut OpenSegment) -> T,
    ) -> Option<T> {
        let segment = self.segments.get_mut(&id)?;
        let phase = segment.phase;
        let result = change(segment);
        self.has_changed |= segment.phase != phase || segment.is_active && phase == Phase::Closed;
        Some(result)
    }
}

/// Returns the one of `candidates` whose drives are expected to be idle first, unless that is not soon.
/// The segments of a burst then end within about one cell's time of each other.
fn choose_earliest_segment<'a>(
    candidates: impl Iterator<Item = &'a OpenSegment>,
    context: &Context,
) -> Option<&'a OpenSegment> {
    let block_duration = estimate_block_duration(context);
    let cell_count = f64::from(compute_backlog_cell_count(context)) - REFILL_CELL_COUNT;
    let max_duration = estimate_write_duration(cell_count, context);
    candidates
        .map(|segment| {
            (
                segment.estimate_drain_duration(block_duration, context),
                segment,
            )
        })
        .filter(|(duration, _)| *duration < max_duration)
        .min_by_key(|(duration, segment)| (segment.condition, *duration))
        .map(|(_, segment)| segment)
}

/// Returns the time of the median drive for a cell, or that of a hard disk if no drive has reported.
fn estimate_cell_seconds(context: &Context) -> f64 {
    let cell_bytes = context.placer.map.parameters.max_cell_payload_bytes();
    match context.placer.usage.median_seconds_per_byte * cell_bytes as f64 {
        0.0 => BACKLOG_SECONDS / f64::from(BACKLOG_CELL_COUNT),
        seconds => seconds.max(BACKLOG_SECONDS / f64::from(MAX_BACKLOG_CELL_COUNT)),
    }
}

fn estimate_write_duration(cell_count: f64, context: &Context) -> Duration {
    Duration::from_secs_f64(cell_count * estimate_cell_seconds(context))
}

fn estimate_block_duration(context: &Context) -> Duration {
    estimate_write_duration(1.0, context) / context.placer.map.parameters.max_cell_block_count()
}

pub(crate) fn compute_backlog_cell_count(context: &Context) -> u32 {
    BACKLOG_CELL_COUNT.max((BACKLOG_SECONDS / estimate_cell_seconds(context)) as u32)
}
