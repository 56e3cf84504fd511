//! Serves the requests of one stream by user and in arrival order, and opens segments as their backlog requires.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use shinglefs_placement::{PlacementRequest, Purpose};
use shinglefs_protocol::cluster::AllocationReport;
use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::grant::{
    BUSY_DRIVES_REASON, GrantEvent, GrantId, GrantStripe, GrantedStripe, Lag, ReserveSpace,
};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::share::Requester;
use shinglefs_protocol::{
    BLOCK_PAYLOAD_BYTES, Error, MAX_COLUMN_COUNT, PARITY_COLUMN_COUNT, Result, ShardId,
};
use tokio::time::Instant;

use crate::admission::AdmissionQueue;
use crate::headroom::{Headrooms, find_sustained_bytes, needs_admission};
use crate::open_segment::{Condition, OpenSegment, Phase};
use crate::reservations::Reservations;
use crate::segment_set::{SegmentSet, compute_backlog_cell_count};
use crate::user_turns::{Turn, UserTurns};
use crate::waiter::Waiter;
use crate::{Context, MAX_HOLD_DURATION, Reply, ShardTables};

/// A shard whose writers have waited this much longer gets the next writable segment first.
const PRIORITY_MARGIN: Duration = Duration::from_millis(1500);
/// Only repeated requests and reservations are retired, so this outlasts any retransmission.
const MAX_RETIRED_ID_COUNT: usize = 16_384;

/// See [`GrantEvent::Retired`].
#[derive(Default)]
struct RetiredIds {
    ids: BTreeSet<GrantId>,
    /// The oldest first.
    queue: VecDeque<GrantId>,
}

impl RetiredIds {
    fn add_id(&mut self, id: GrantId) {
        if self.ids.insert(id) {
            self.queue.push_back(id);
        }
        if let Some(oldest) = (self.queue).pop_front_if(|_| self.ids.len() > MAX_RETIRED_ID_COUNT) {
            self.ids.remove(&oldest);
        }
    }

    fn check_id(&self, id: GrantId) -> Result<()> {
        match self.ids.contains(&id) {
            true => Err(Error::InvalidRequest {
                reason: format!("the writer has retired {id:?}"),
            }),
            false => Ok(()),
        }
    }
}

pub(crate) struct Pool {
    stream: Stream,
    pub segments: SegmentSet,
    pub reservations: Reservations,
    retired_ids: RetiredIds,
    /// The longest wait first.
    waiters: VecDeque<Waiter>,
    turns: UserTurns,
    pub admissions: AdmissionQueue,
    /// Why no segment can be opened for requests that have none.
    refusal: Option<String>,
    /// Whether no healthy segment has space or can be opened.
    lacks_healthy_segment: bool,
    /// Whether another stream has a tail to lend.
    pub has_lender: bool,
}

impl Pool {
    pub fn new(stream: Stream) -> Self {
        Self {
            stream,
            segments: SegmentSet::new(stream),
            reservations: Reservations::default(),
            retired_ids: RetiredIds::default(),
            waiters: VecDeque::new(),
            turns: UserTurns::default(),
            admissions: AdmissionQueue::default(),
            refusal: None,
            lacks_healthy_segment: false,
            has_lender: false,
        }
    }

    pub fn get_longest_wait(&self, now: Instant) -> Duration {
        (self.waiters.front()).map_or(Duration::ZERO, |waiter| waiter.get_wait_duration(now))
    }

    /// `granted_stripe` is the answer to an earlier copy of `request`.
    pub fn add_waiter(
        &mut self,
        request: GrantStripe,
        requester: Option<Requester>,
        granted_stripe: Option<GrantedStripe>,
        reply: Reply<GrantedStripe>,
        context: &mut Context,
    ) {
        if let Err(error) = self.retired_ids.check_id(request.id) {
            let _ = reply.send(Err(error));
            return;
        }
        if let Some(stripe) = granted_stripe {
            let _ = reply.send(Ok(stripe));
            return;
        }
        let now = context.now;
        if let Some(lag) = &request.lag {
            if let Lag::Gap(address) = lag {
                self.segments.record_gap(*address);
            }
            context.placer.record_lag(lag, self.stream, now);
            self.segments.update_conditions(context);
        }
        self.waiters
            .retain(|waiter| waiter.request.id != request.id);
        let index = (self.waiters)
            .partition_point(|other| other.get_wait_duration(now) >= request.wait_duration);
        self.waiters.insert(
            index,
            Waiter {
                request,
                requester,
                arrival_time: now,
                has_lacked_space: false,
                headroom_count: 0,
                reply,
            },
        );
    }

    pub fn add_reservation(&mut self, request: ReserveSpace, reply: Reply<u8>) {
        match self.retired_ids.check_id(request.id) {
            Ok(()) => self.reservations.add_request(request, reply),
            Err(error) => drop(reply.send(Err(error))),
        }
    }

    pub fn record_event(&mut self, id: GrantId, event: GrantEvent, context: &mut Context) {
        if event == GrantEvent::Retired {
            self.retired_ids.add_id(id);
            self.waiters.retain(|waiter| waiter.request.id != id);
            return;
        }
        self.reservations.remove_reservation(id);
        self.segments.record_event(id, event, context);
    }

    pub fn add_to_report(&self, report: &mut AllocationReport, context: &Context) {
        let now = context.now;
        report.lacks_open_zones |= self.refusal.is_some() && context.placer.lacks_open_zones();
        if self.refusal.is_some() && self.is_foreground() {
            report.waiting_request_count += self.waiters.len() as u64;
            report.longest_wait = report.longest_wait.max(self.get_longest_wait(now));
        }
    }

    fn find_shard(&self) -> Option<ShardId> {
        Some(self.waiters.front()?.request.shard)
    }

    fn is_foreground(&self) -> bool {
        self.stream.allocation_class() == AllocationClass::Foreground
    }

    /// Opens segments and answers requests until neither is possible.
    pub fn dispatch_requests(&mut self, context: &mut Context) {
        self.apply_headrooms(context);
        loop {
            let worst = self.open_segments(context);
            self.lacks_healthy_segment = worst != Condition::Healthy;
            self.answer_reservations(worst, context);
            if !self.answer_waiters(worst, context) {
                return;
            }
        }
    }

    /// Grants stripes of `lender` to the mounts' waiters for which no healthy segment can be opened.
    pub fn borrow_stripes(
        &mut self,
        lender: &mut Self,
        tables: &impl ShardTables,
        context: &mut Context,
    ) {
        if !self.lacks_healthy_segment || !self.is_foreground() {
            return;
        }
        while let Some(index) = self.select_borrower(context)
            && let waiter = &self.waiters[index]
            && let Some(stripe) = (lender.lend_stripe(
                &waiter.request,
                Condition::Healthy,
                tables,
                context,
            ))
            .or_else(|| {
                // Without any segment of its own, a slow drive is better than none.
                let is_last_resort = self.refusal.is_some()
                    && !waiter.is_hedge()
                    && waiter.get_wait_duration(context.now)
                        >= context.placer.get_last_resort_delay();
                is_last_resort.then(|| {
                    lender.lend_stripe(&waiter.request, Condition::Impaired, tables, context)
                })?
            })
        {
            self.waiters[index].has_lacked_space = true;
            self.finish_grant(index, stripe, context);
        }
    }

    /// Returns the index of the first waiter that has its turn, among those that may borrow a stripe.
    fn select_borrower(&self, context: &Context) -> Option<usize> {
        let sharing_delay = context.placer.get_sharing_delay();
        let can_borrow = |waiter: &&Waiter| {
            waiter.get_wait_duration(context.now) >= sharing_delay && waiter.is_admitted(context)
        };
        let turn = self.choose_turn(self.waiters.iter().filter(can_borrow), context);
        (self.waiters.iter())
            .position(|waiter| can_borrow(&waiter) && waiter.has_turn(turn, context))
    }

    fn choose_turn<'a>(
        &self,
        waiters: impl Iterator<Item = &'a Waiter>,
        context: &Context,
    ) -> Option<Turn> {
        let turns = waiters.filter_map(|waiter| waiter.find_turn(context));
        self.turns.choose_turn(turns, context.now)
    }

    /// Removes and answers the waiter at `index`, and charges `stripe` to its user.
    fn finish_grant(&mut self, index: usize, stripe: GrantedStripe, context: &mut Context) {
        let waiter = self.waiters.remove(index).expect("the index was checked");
        let (length_bytes, now) = (stripe.capacity_bytes(), context.now);
        if let Some(user) = waiter.find_user(context) {
            self.turns.record_grant(user, length_bytes, now);
        }
        if let Some(requester) = waiter.requester
            && self.is_foreground()
            && find_sustained_bytes(&waiter.request, &context.placer).is_none()
        {
            (context.paced_demand).record_grant(requester.uid, length_bytes);
        }
        let needs_admission = (waiter.find_sustained_user(context))
            .is_some_and(|(uid, _)| needs_admission(uid, context));
        let _ = waiter.reply.send(Ok(GrantedStripe {
            has_waited_for_space: waiter.has_lacked_space,
            needs_admission: needs_admission.then_some(true),
            ..stripe
        }));
    }

    /// Sets the `headroom_count` of each waiter, and answers the requests for admission.
    fn apply_headrooms(&mut self, context: &Context) {
        let grants = self.waiters.iter().filter_map(|waiter| {
            Some((
                waiter.find_sustained_user(context)?.0,
                waiter.request.session,
            ))
        });
        let admissions = (self.admissions.waiters.iter())
            .map(|waiter| (waiter.requester.uid, waiter.request.session));
        let headrooms = Headrooms::new(grants.chain(admissions), context);
        for waiter in &mut self.waiters {
            waiter.headroom_count = (waiter.find_sustained_user(context))
                .map_or(0, |(uid, bytes)| {
                    headrooms.compute_count(uid, bytes, context)
                });
        }
        self.admissions.answer_waiters(&headrooms, context);
    }

    /// Lists the segments whose tails the mounts of other streams may use.
    pub fn list_lendable_segments(
        &self,
        worst: Condition,
        tables: &impl ShardTables,
        context: &Context,
    ) -> impl Iterator<Item = &OpenSegment> {
        let supply = self.segments.get_supply(Condition::Healthy, context);
        let stripe_bytes = context.placer.map.parameters.max_stripe_payload_bytes() as u64;
        let is_reserved = !self.reservations.is_empty()
            && supply.writable_bytes < self.reservations.sum_bytes() + stripe_bytes;
        let can_lend = !is_reserved && self.stream != Stream::Staging;
        // Until a copy has committed, its destination may be the cleaner's reserve (I13).
        let has_commit =
            |id| (tables.find_open_segment(id)).is_some_and(|row| row.committed_block_count > 0);
        // A survivor segment stays healthy while only mounts suspect one of its drives.
        let is_avoided = |drive| context.placer.is_avoided(drive, self.stream);
        self.segments.iter().filter(move |segment| {
            can_lend
                && segment.phase == Phase::Writable
                && segment.condition <= worst
                && (worst != Condition::Healthy || !segment.layout.list_drives().any(is_avoided))
                && (self.is_foreground() || has_commit(segment.layout.id))
        })
    }

    fn lend_stripe(
        &mut self,
        request: &GrantStripe,
        worst: Condition,
        tables: &impl ShardTables,
        context: &Context,
    ) -> Option<GrantedStripe> {
        let cell_block_count = context.placer.map.parameters.max_cell_block_count();
        let max_backlog = compute_backlog_cell_count(context) * cell_block_count;
        let id = (self.list_lendable_segments(worst, tables, context))
            .find(|segment| segment.get_backlog() < max_backlog)
            .map(|segment| segment.layout.id)?;
        self.segments.grant_segment_stripe(id, request, context)
    }

    /// Returns the worst condition of the segments that must be used.
    fn open_segments(&mut self, context: &mut Context) -> Condition {
        self.refusal = None;
        self.segments.activate_segments(context);
        let row_bytes =
            (context.placer.get_max_width(self.stream) - PARITY_COLUMN_COUNT) * BLOCK_PAYLOAD_BYTES;
        let busy_backlog = u64::from(SegmentSet::get_busy_backlog(context));
        let (mut waiting_row_count, mut has_first_copy) = (0, false);
        let mut min_headroom_count = u64::MAX;
        for waiter in self
            .waiters
            .iter()
            .filter(|waiter| waiter.is_admitted(context))
        {
            waiting_row_count +=
                (waiter.request.length_bytes.div_ceil(row_bytes as u64)).clamp(1, busy_backlog);
            has_first_copy |= !waiter.is_hedge();
            min_headroom_count = min_headroom_count.min(waiter.headroom_count);
        }
        if self
            .open_for_space(Purpose::Space, waiting_row_count > 0, context)
            .is_err()
        {
            // On an exhausted cluster, the last resort takes the zones that are reserved for rebuilds.
            let awaits_lender =
                self.has_lender && self.is_foreground() && context.placer.usage.is_exhausted;
            self.refusal = self
                .open_for_space(
                    Purpose::LastResort,
                    has_first_copy && !awaits_lender,
                    context,
                )
                .err();
            return Condition::Impaired;
        }
        // Each further segment holds an unwritten tail, so only bursts get them from the last space.
        let usage = &context.placer.usage;
        let has_space = match self.stream {
            Stream::Bulk(_) => !usage.is_reserve_low,
            Stream::Packed(_) | Stream::Staging => {
                usage.writable_segment_count > usage.target_writable_segment_count / 2
            }
            Stream::Survivor(_) => false,
        };
        if waiting_row_count > 0 && !self.segments.is_saturated && has_space {
            let supply = self.segments.get_supply(Condition::Healthy, context);
            let needed_count = (waiting_row_count + supply.backlog).div_ceil(busy_backlog);
            // The published count lags behind these opens, so each would seem to leave the headroom.
            let needed_count = match min_headroom_count {
                0 => needed_count,
                count => needed_count.min(usage.writable_segment_count.saturating_sub(count)),
            };
            self.segments.is_saturated = (supply.segment_count..needed_count).any(|_| {
                self.open_segment(Purpose::Throughput, None, context)
                    .is_err()
            });
        }
        self.segments.allows_overlap =
            (self.segments.is_saturated || !has_space) && self.segments.leaves_drives_idle(context);
        Condition::Healthy
    }

    /// Opens segments until they cover the reservations, and have any space if `has_waiter`.
    fn open_for_space(
        &mut self,
        purpose: Purpose,
        has_waiter: bool,
        context: &mut Context,
    ) -> Result<(), String> {
        while has_waiter || !self.reservations.is_empty() {
            let free_bytes = self
                .segments
                .get_supply(get_condition(purpose), context)
                .free_bytes;
            let reservation = self.reservations.find_uncovered_request(free_bytes);
            if reservation.is_none() && (free_bytes > 0 || !has_waiter) {
                break;
            }
            // Hedges and repeated stripes can exceed a reservation.
            let reservation = reservation.or_else(|| {
                (self.reservations).find_stripe_request(&self.waiters.front()?.request)
            });
            self.open_segment(purpose, reservation, context)?;
        }
        Ok(())
    }

    fn open_segment(
        &mut self,
        purpose: Purpose,
        reservation: Option<ReserveSpace>,
        context: &mut Context,
    ) -> Result<(), String> {
        let wait_duration = self.get_longest_wait(context.now);
        self.check_turn(purpose, wait_duration, context)?;
        let reservation = reservation.as_ref();
        let columns = context.placer.choose_nodes(&PlacementRequest {
            shard: self.find_shard(),
            stream: self.stream,
            purpose,
            wait_duration: wait_duration
                .max(reservation.map_or(Duration::ZERO, |request| request.wait_duration)),
            reservation,
            node_column_counts: self.segments.count_node_columns(),
        })?;
        self.segments.start_open(
            columns,
            get_condition(purpose),
            purpose == Purpose::Throughput,
            wait_duration,
            context,
        );
        Ok(())
    }

    /// Fails if other shards have waited longer for the writable segments, or if so many segments have
    /// stalled without an avoided drive that the cause is overload. Those stay open after they recover,
    /// beside their replacements, so the two together have a limit too.
    fn check_turn(
        &self,
        purpose: Purpose,
        wait_duration: Duration,
        context: &Context,
    ) -> Result<(), String> {
        let placer = &context.placer;
        let stalled_count = (self.segments.iter())
            .filter(|segment| segment.condition == Condition::Impaired && segment.get_backlog() > 0)
            .filter(|segment| {
                !(segment.layout.list_drives()).any(|drive| placer.is_avoided(drive, self.stream))
            })
            .count();
        let max_stalled_count =
            placer.map.drives.len() / MAX_COLUMN_COUNT + 2 * PARITY_COLUMN_COUNT;
        if purpose != Purpose::LastResort && stalled_count > max_stalled_count {
            return Err(format!("{stalled_count} segments have stalled"));
        }
        if purpose == Purpose::Throughput {
            let open_count = stalled_count + self.segments.count_healthy_segments();
            let disjoint_count = placer.map.drives.len() / placer.get_max_width(self.stream);
            if open_count >= disjoint_count + disjoint_count / 2 + MAX_COLUMN_COUNT {
                return Err(format!("{open_count} segments are open"));
            }
        }
        let earlier_count = (placer.usage.shards.iter())
            .filter(|shard| shard.allocation.longest_wait > wait_duration + PRIORITY_MARGIN)
            .count() as u64;
        let writable_count = placer.usage.writable_segment_count;
        // A staging segment fits three nodes, so it would take each zone before a wider one fits.
        // The zones of rebuilds are only for accepted writes, and an earlier wait may be one for credit.
        if self.is_foreground()
            && earlier_count >= writable_count.max(1)
            && !placer.can_use_repair_zones(purpose, self.find_shard(), wait_duration)
        {
            return Err(format!(
                "{writable_count} segments are writable, and {earlier_count} shards have waited longer"
            ));
        }
        Ok(())
    }

    fn answer_reservations(&mut self, worst: Condition, context: &Context) {
        if self.reservations.is_empty() {
            return;
        }
        let supply = self.segments.get_supply(worst, context);
        let next_segment = self.segments.choose_segment(worst, usize::MAX, context);
        let column_count = next_segment
            .map_or(context.placer.get_max_width(self.stream), |segment| {
                segment.layout.columns.len()
            });
        let is_final = supply.writable_bytes == supply.free_bytes;
        self.reservations.answer_requests(
            supply.writable_bytes,
            (column_count - PARITY_COLUMN_COUNT) as u8,
            self.refusal.as_deref().filter(|_| is_final),
        );
    }

    /// Returns whether it granted a stripe.
    fn answer_waiters(&mut self, worst: Condition, context: &mut Context) -> bool {
        let (mut has_granted, mut may_grant) = (false, true);
        let mut index = 0;
        let admitted = self
            .waiters
            .iter()
            .filter(|waiter| waiter.is_admitted(context));
        let turn = self.choose_turn(admitted, context);
        while let Some(waiter) = self.waiters.get(index) {
            let mut stripe = None;
            let is_admitted = waiter.is_admitted(context);
            if may_grant && is_admitted && waiter.has_turn(turn, context) {
                // A second copy on an impaired segment would be no faster than the first.
                let own_worst = if waiter.is_hedge() {
                    Condition::Healthy
                } else {
                    worst
                };
                stripe = self.segments.grant_stripe(
                    &waiter.request,
                    own_worst,
                    self.waiters.len(),
                    context,
                );
                may_grant = stripe.is_some() || own_worst != worst;
            }
            if let Some(stripe) = stripe {
                (self.reservations)
                    .consume_bytes(waiter.request.reservation, stripe.capacity_bytes() as u64);
                self.finish_grant(index, stripe, context);
                has_granted = true;
            } else if let Some(error) = self.find_timeout(waiter, context) {
                let waiter = self.waiters.remove(index).expect("the index was checked");
                let _ = waiter.reply.send(Err(error));
            } else {
                self.waiters[index].has_lacked_space |= !is_admitted || self.refusal.is_some();
                index += 1;
            }
        }
        has_granted
    }

    /// Returns the error for a `waiter` that must not wait any longer.
    fn find_timeout(&self, waiter: &Waiter, context: &Context) -> Option<Error> {
        (context.now >= waiter.arrival_time + MAX_HOLD_DURATION).then(|| {
            let reason = (self.refusal.as_deref().unwrap_or(BUSY_DRIVES_REASON)).to_owned();
            Error::NoWritableSegment { reason }
        })
    }
}

fn get_condition(purpose: Purpose) -> Condition {
    match purpose {
        Purpose::LastResort | Purpose::AcceptedWrites => Condition::Impaired,
        Purpose::Space | Purpose::Throughput | Purpose::Narrowing => Condition::Healthy,
    }
}
