//! Decides which segments a shard has open, and which writer gets their next stripes.
//!
//! It does no I/O and reads no clock: the shard's leader runs the [`Task`]s and reports their results.
//!
//! Invariants:
//! - Under one epoch of a segment, no block is granted twice (I6).
//! - A new epoch starts only where all columns have accepted the same number of blocks. So the blocks
//!   below it are whole stripes (I2), whoever granted them.
//! - A segment is sealed only after its durable stripes are released, or their sessions have ended. If a
//!   drive has restarted or writers lack its zones, it is sealed earlier, and the stripes are written again.
//! - A sustained writer leaves writable segments for the paced writes of other users, and never starves.
//!   That delays the acceptance of its bytes, and never a grant.
//! - Avoiding a drive is a preference. A writer that gets no other segment gets one on that drive (I13).

mod admission;
mod drive_claims;
mod epoch;
mod headroom;
mod open_segment;
mod pacing;
mod pool;
mod reservations;
mod segment_set;
mod task;
mod user_turns;
mod waiter;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use shinglefs_placement::Placer;
use shinglefs_protocol::cluster::{AllocationReport, ClusterMap, ClusterUsage};
use shinglefs_protocol::grant::{
    AdmitStripe, GrantEvent, GrantId, GrantStripe, GrantedStripe, ReserveSpace,
};
use shinglefs_protocol::segment::{Segment, SegmentLayout, Stream};
use shinglefs_protocol::share::Requester;
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::{DriveId, Error, Result, SegmentId, SessionId};
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use epoch::get_next_epoch;
use headroom::PacedDemand;
use open_segment::Condition;
use pool::Pool;
pub use task::{FenceTask, OpenTask, ResumeTask, Task};

/// A request is answered within this time, which is below the timeout after which its sender resends it.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(2);
/// While a shard lacks open-zone slots, each shard closes one segment per heartbeat.
const EVICTION_INTERVAL: Duration = Duration::from_millis(250);
/// A shard gives up its open segments without live bytes once a writer of another has waited this long.
const EMPTY_SEGMENT_RELEASE_DELAY: Duration = Duration::from_secs(1);
/// A commit that takes this long, while a write waits as long for space, probably waits for that write.
const BLOCKED_COMMIT_TIMEOUT: Duration = Duration::from_secs(15);

pub type Reply<T> = oneshot::Sender<Result<T>>;

/// The replicated state that the allocator follows.
pub trait ShardTables {
    /// Returns `None` if the segment is sealed or freed.
    fn find_open_segment(&self, segment: SegmentId) -> Option<&Segment>;
    fn has_session(&self, session: SessionId) -> bool;
}

/// What the pools of all streams share.
struct Context {
    term: u64,
    now: Instant,
    placer: Placer,
    paced_demand: PacedDemand,
    tasks: Vec<Task>,
}

/// The allocation state of one shard in one term.
pub struct Allocator {
    context: Context,
    pools: BTreeMap<Stream, Pool>,
    changed_streams: BTreeSet<Stream>,
    next_eviction_time: Instant,
}

impl Allocator {
    /// `segments` are the shared segments of earlier terms.
    pub fn new<'a>(
        term: u64,
        segments: impl Iterator<Item = &'a Segment>,
        generator: ChaCha8Rng,
        now: Instant,
    ) -> Self {
        let mut pools = BTreeMap::new();
        for segment in segments {
            let pool = (pools.entry(segment.stream)).or_insert_with(|| Pool::new(segment.stream));
            pool.segments.inherit_segment(segment, now);
        }
        let context = Context {
            term,
            now,
            placer: Placer::new(generator),
            paced_demand: PacedDemand::new(now),
            tasks: Vec::new(),
        };
        Self {
            context,
            pools,
            changed_streams: BTreeSet::new(),
            next_eviction_time: now,
        }
    }

    /// Call it before every other method.
    pub fn set_inputs(&mut self, map: Arc<ClusterMap>, usage: Arc<ClusterUsage>, now: Instant) {
        self.context.now = now;
        self.context.placer.set_inputs(map, usage, now);
    }

    /// Answers the requests that the calls so far permit, and returns the I/O that they require. It visits
    /// all waiters and open segments of the changed streams, so one call should follow a batch of others.
    pub fn dispatch_requests(&mut self) -> Vec<Task> {
        while let Some(stream) = self.changed_streams.pop_first() {
            let pool = self
                .pools
                .get_mut(&stream)
                .expect("pools are never removed");
            pool.dispatch_requests(&mut self.context);
        }
        std::mem::take(&mut self.context.tasks)
    }

    pub fn request_stripe(
        &mut self,
        mut request: GrantStripe,
        requester: Option<Requester>,
        reply: Reply<GrantedStripe>,
    ) {
        self.record_events(request.stream, std::mem::take(&mut request.events));
        let stripe = (self.pools.values()).find_map(|pool| pool.segments.find_grant(request.id));
        self.change_pool(request.stream, |pool, context| {
            pool.add_waiter(request, requester, stripe, reply, context);
        });
    }

    pub fn request_admission(
        &mut self,
        request: AdmitStripe,
        requester: Requester,
        reply: Reply<bool>,
    ) {
        self.change_pool(request.stream, |pool, context| {
            (pool.admissions).add_waiter(request, requester, reply, context.now);
        });
    }

    pub fn request_reservation(&mut self, request: ReserveSpace, reply: Reply<u8>) {
        self.change_pool(request.stream, |pool, _| {
            pool.add_reservation(request, reply)
        });
    }

    pub fn record_events(&mut self, stream: Stream, events: Vec<(GrantId, GrantEvent)>) {
        for (id, event) in events {
            // The grant may be in the segment of another stream.
            let owner = (self.pools.iter())
                .find(|(_, pool)| event != GrantEvent::Retired && pool.segments.has_grant(id))
                .map_or(stream, |(owner, _)| *owner);
            self.change_pool(owner, |pool, context| pool.record_event(id, event, context));
        }
    }

    /// `result` has the committed layout, or a drive of each node that failed to bind a zone.
    pub fn finish_open(
        &mut self,
        task: OpenTask,
        result: Result<SegmentLayout, Vec<(DriveId, Error)>>,
    ) {
        self.change_pool(task.stream, |pool, context| {
            for (drive, error) in result.as_ref().err().into_iter().flatten() {
                context.placer.record_refusal(*drive, error, context.now);
            }
            pool.segments.finish_open(&task, result.ok(), context);
        });
    }

    /// `results` has the accepted block count of each column.
    pub fn finish_fence(&mut self, task: FenceTask, results: Vec<Result<u32>>) {
        self.change_pool(task.stream, |pool, context| {
            for (drive, result) in task.layout.list_drives().zip(&results) {
                if let Err(error) = result {
                    context.placer.record_failure(drive, error, context.now);
                }
            }
            pool.segments
                .finish_fence(task.layout.id, &results, context);
        });
    }

    /// `layout` has the committed replacements of all of the task's columns. Without it, the segment is sealed.
    pub fn finish_resume(&mut self, task: ResumeTask, layout: Option<SegmentLayout>) {
        self.change_pool(task.stream, |pool, context| {
            pool.segments.finish_resume(task.layout.id, layout, context)
        });
    }

    /// Follows `tables`, the inputs and the time. Call it periodically.
    pub fn advance_time(&mut self, tables: &impl ShardTables) {
        self.context.paced_demand.advance_time(self.context.now);
        self.evict_segment();
        self.close_empty_segments(tables);
        self.revoke_blocked_grants();
        // The longest wait gets the first of the segments that have been freed.
        let mut pools = Vec::from_iter(self.pools.values_mut());
        pools.sort_by_key(|pool| Reverse(pool.get_longest_wait(self.context.now)));
        for pool in &mut pools {
            pool.reservations.expire_sessions(tables);
            let is_reserved = !pool.reservations.is_empty();
            pool.segments
                .follow_tables(tables, is_reserved, &mut self.context);
            pool.dispatch_requests(&mut self.context);
        }
        let [healthy_lenders, lenders] = [Condition::Healthy, Condition::Impaired].map(|worst| {
            Vec::from_iter((0..pools.len()).filter(|&index| {
                let mut segments =
                    pools[index].list_lendable_segments(worst, tables, &self.context);
                segments.next().is_some()
            }))
        });
        for index in 0..pools.len() {
            pools[index].has_lender = healthy_lenders.iter().any(|&lender| lender != index);
            for &lender_index in healthy_lenders.iter().chain(&lenders) {
                if let Ok([pool, lender]) = pools.get_disjoint_mut([index, lender_index]) {
                    pool.borrow_stripes(lender, tables, &mut self.context);
                }
            }
        }
    }

    pub fn get_report(&self) -> AllocationReport {
        let mut report = AllocationReport::default();
        for pool in self.pools.values() {
            pool.add_to_report(&mut report, &self.context);
        }
        if self.context.placer.map.active_protocol_version >= PROTOCOL_VERSION_10 {
            report.paced_bytes = self.context.paced_demand.get_report();
        }
        report
    }

    /// Lists the open segments that no writer is using, which the cleaner may seal.
    pub fn list_idle_segments(&self) -> BTreeSet<SegmentId> {
        (self.pools.values())
            .flat_map(|pool| pool.segments.list_idle_segments(&self.context))
            .collect()
    }

    /// Lists the open segments that take no stripes of a burst, because others have their drives.
    pub fn list_inactive_segments(&self) -> BTreeSet<SegmentId> {
        let segments = self.pools.values().flat_map(|pool| pool.segments.iter());
        (segments.filter(|segment| !segment.is_active))
            .map(|segment| segment.layout.id)
            .collect()
    }

    /// Closes the idle segments without live bytes, if only other shards wait for space. Their writers
    /// cannot borrow these tails, and the zones are freed without a copy.
    fn close_empty_segments(&mut self, tables: &impl ShardTables) {
        let (now, usage) = (self.context.now, &self.context.placer.usage);
        if usage.writable_segment_count > 0
            || (usage.shards.iter())
                .all(|shard| shard.allocation.longest_wait < EMPTY_SEGMENT_RELEASE_DELAY)
            || self.get_report().waiting_request_count > 0
        {
            return;
        }
        for segment in (self.pools.values_mut()).flat_map(|pool| pool.segments.iter_mut()) {
            let row = tables.find_open_segment(segment.layout.id);
            if segment.is_idle(now) && row.is_some_and(|row| row.live_bytes == 0) {
                segment.close();
            }
        }
    }

    /// A mount commits a file's writes in order (I4), so its durable stripes can hold the zones for which an
    /// earlier stripe waits. That one has waited longest, and thus gets the first segment that the seals free.
    fn revoke_blocked_grants(&mut self) {
        if self.get_report().longest_wait < BLOCKED_COMMIT_TIMEOUT {
            return;
        }
        // A copy commits only at its end, and waits for no space (I13).
        let pools = (self.pools.values_mut()).filter(|pool| pool.reservations.is_empty());
        for segment in pools.flat_map(|pool| pool.segments.iter_mut()) {
            segment.are_grants_revoked |= segment.is_awaiting_commits()
                && self.context.now >= segment.use_time + BLOCKED_COMMIT_TIMEOUT;
        }
    }

    /// Closes the least recently used segment, if any shard waits for an open-zone slot.
    fn evict_segment(&mut self) {
        let (now, shards) = (self.context.now, &self.context.placer.usage.shards);
        if now < self.next_eviction_time
            || !shards.iter().any(|shard| shard.allocation.lacks_open_zones)
        {
            return;
        }
        self.next_eviction_time = now + EVICTION_INTERVAL;
        // A writer may commit only after a further stripe, which would wait for these slots for ever.
        let segments = self.pools.values().flat_map(|pool| pool.segments.iter());
        let written_segments = segments.filter(|segment| segment.is_awaiting_commits());
        let tasks = written_segments.map(|segment| Task::FinishZones(segment.layout.clone()));
        self.context.tasks.extend(tasks);
        let segments = self
            .pools
            .values_mut()
            .flat_map(|pool| pool.segments.iter_mut());
        let candidates = segments.filter(|segment| segment.is_evictable(now));
        if let Some(segment) = candidates.min_by_key(|segment| segment.use_time) {
            segment.close();
        }
    }

    fn change_pool(&mut self, stream: Stream, change: impl FnOnce(&mut Pool, &mut Context)) {
        let pool = self
            .pools
            .entry(stream)
            .or_insert_with(|| Pool::new(stream));
        change(pool, &mut self.context);
        self.changed_streams.insert(stream);
    }
}
