//! The leader of one shard in one term.
//!
//! Each feature is a service with private state. It holds the [`LeaderContext`] and the services that it
//! calls, which form no cycle. [`ShardLeader`] composes them.

mod admission;
pub(crate) mod allocation;
mod announced_closes;
mod background;
mod capacity;
pub(crate) mod columns;
pub(crate) mod context;
pub(crate) mod coordinator;
pub(crate) mod credits;
pub(crate) mod drain;
mod expiry_clock;
mod garbage;
mod handles;
mod inode_placement;
mod keyed_mutex;
pub(crate) mod leased_reads;
mod leases;
pub(crate) mod lock_queue;
pub(crate) mod mutations;
mod open_transactions;
pub(crate) mod participant;
mod pending_zones;
pub(crate) mod quotas;
pub(crate) mod range_leases;
pub(crate) mod reads;
mod resume;
pub(crate) mod seals;
pub(crate) mod sessions;
pub(crate) mod trash;
mod zone_tasks;

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use shinglefs_protocol::cluster::ShardReport;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::{AllocationId, DriveId, InodeId, Result, SegmentId, ShardId};
use tokio::sync::mpsc;

use self::allocation::AllocationService;
use self::columns::ColumnService;
use self::context::LeaderContext;
use self::coordinator::Coordinator;
use self::credits::CreditService;
use self::drain::DrainService;
use self::garbage::GarbageCollector;
use self::leased_reads::LeasedReadService;
use self::lock_queue::LockService;
use self::mutations::MutationService;
use self::participant::IntentService;
use self::quotas::QuotaService;
use self::range_leases::RangeLeases;
use self::reads::ReadService;
use self::resume::SegmentResumer;
use self::seals::SealService;
use self::sessions::SessionService;
use self::trash::TrashService;
use self::zone_tasks::ZoneTaskRunner;

pub struct ShardLeader {
    pub(crate) context: Arc<LeaderContext>,
    credits: Arc<CreditService>,
    range_leases: Arc<RangeLeases>,
    quotas: Arc<QuotaService>,
    mutations: Arc<MutationService>,
    trash: Arc<TrashService>,
    garbage: Arc<GarbageCollector>,
    columns: Arc<ColumnService>,
    allocation: Arc<AllocationService>,
    coordinator: Arc<Coordinator>,
    intents: Arc<IntentService>,
    locks: Arc<LockService>,
    sessions: Arc<SessionService>,
    seals: Arc<SealService>,
    reads: Arc<ReadService>,
    leased_reads: Arc<LeasedReadService>,
    drain: Arc<DrainService>,
    zone_tasks: Arc<ZoneTaskRunner>,
}

/// A part of a [`ShardLeader`] that handles requests.
pub(crate) trait Service: Send + Sync + 'static {
    fn select_from(leader: &ShardLeader) -> Arc<Self>;
}

macro_rules! declare_services {
    ($($field:ident: $service:ty,)*) => {
        $(impl Service for $service {
            fn select_from(leader: &ShardLeader) -> Arc<Self> {
                leader.$field.clone()
            }
        })*
    };
}

declare_services! {
    credits: CreditService,
    range_leases: RangeLeases,
    quotas: QuotaService,
    mutations: MutationService,
    trash: TrashService,
    columns: ColumnService,
    allocation: AllocationService,
    coordinator: Coordinator,
    intents: IntentService,
    locks: LockService,
    sessions: SessionService,
    seals: SealService,
    reads: ReadService,
    leased_reads: LeasedReadService,
    drain: DrainService,
}

impl ShardLeader {
    pub(crate) fn start(context: Arc<LeaderContext>) -> Arc<Self> {
        let (allocator_changes, change_receiver) = mpsc::unbounded_channel();
        let credits = Arc::new(CreditService::new(context.clone()));
        let range_leases = Arc::new(RangeLeases::new(context.clone()));
        let quotas = Arc::new(QuotaService::new(
            context.clone(),
            credits.clone(),
            range_leases.clone(),
        ));
        let mutations = Arc::new(MutationService::new(
            context.clone(),
            quotas.clone(),
            range_leases.clone(),
        ));
        let trash = Arc::new(TrashService::new(context.clone()));
        let garbage = Arc::new(GarbageCollector::new(context.clone(), trash.clone()));
        let columns = Arc::new(ColumnService::new(context.clone()));
        let resumer = Arc::new(SegmentResumer::new(context.clone(), columns.clone()));
        let allocation = Arc::new(AllocationService::new(
            context.clone(),
            columns.clone(),
            credits.clone(),
            resumer,
            allocator_changes,
        ));
        let coordinator = Arc::new(Coordinator::new(
            context.clone(),
            credits.clone(),
            quotas.clone(),
            mutations.clone(),
            garbage.clone(),
        ));
        let intents = Arc::new(IntentService::new(
            context.clone(),
            credits.clone(),
            quotas.clone(),
        ));
        let locks = Arc::new(LockService::new(context.clone(), mutations.clone()));
        let sessions = Arc::new(SessionService::new(
            context.clone(),
            credits.clone(),
            range_leases.clone(),
        ));
        let seals = Arc::new(SealService::new(
            context.clone(),
            mutations.clone(),
            range_leases.clone(),
        ));
        let reads = Arc::new(ReadService::new(context.clone()));
        let leased_reads = Arc::new(LeasedReadService::new(
            context.clone(),
            range_leases.clone(),
        ));
        let drain = Arc::new(DrainService::new(context.clone()));
        let zone_tasks = Arc::new(ZoneTaskRunner::new(context.clone(), garbage.clone()));
        let leader = Arc::new(Self {
            context,
            credits,
            range_leases,
            quotas,
            mutations,
            trash,
            garbage,
            columns,
            allocation,
            coordinator,
            intents,
            locks,
            sessions,
            seals,
            reads,
            leased_reads,
            drain,
            zone_tasks,
        });
        leader.start_background_tasks();
        let changes = (leader.allocation.clone()).run_allocator_changes(change_receiver);
        leader.context.spawn_in_term(changes);
        leader
    }

    pub fn shard(&self) -> ShardId {
        self.context.shard
    }

    pub fn term(&self) -> u64 {
        self.context.term
    }

    /// Returns the report without its `maintenance` part.
    pub fn get_report(&self) -> ShardReport {
        let report = self.get_load_report();
        let mut report = ShardReport {
            allocation: self.allocation.get_report(),
            is_freeing_space: self.garbage.is_freeing_space(),
            ..report
        };
        self.credits.add_to_report(&mut report);
        report
    }

    /// Returns the report without the parts that need a lock on soft state.
    pub fn get_load_report(&self) -> ShardReport {
        self.context.capacity.get_load_report()
    }

    /// Returns an O(1) clone of the segment table.
    pub fn get_segments(&self) -> OrdMap<SegmentId, Arc<Segment>> {
        self.context.get_segments()
    }

    /// See [`LeaderContext::get_max_pinned_allocation`].
    pub fn get_max_pinned_allocation(&self) -> Option<AllocationId> {
        self.context.get_max_pinned_allocation()
    }

    /// See [`ReadService::list_fragmented_inodes`].
    pub fn list_fragmented_inodes(&self) -> Vec<InodeId> {
        self.reads.list_fragmented_inodes()
    }

    /// See [`ReadService::has_shared_bytes`].
    pub fn has_shared_bytes(&self, inode: InodeId) -> bool {
        self.reads.has_shared_bytes(inode)
    }

    /// See [`AllocationService::list_idle_segments`].
    pub fn list_idle_segments(&self) -> BTreeSet<SegmentId> {
        self.allocation.list_idle_segments()
    }

    /// See [`AllocationService::list_inactive_segments`].
    pub fn list_inactive_segments(&self) -> BTreeSet<SegmentId> {
        self.allocation.list_inactive_segments()
    }

    /// See [`ColumnService::list_pending_allocations`].
    pub fn list_pending_allocations(&self) -> BTreeSet<AllocationId> {
        self.columns.list_pending_allocations()
    }

    /// See [`ColumnService::renew_pending_column`].
    pub fn renew_pending_column(&self, location: ColumnLocation) {
        self.columns.renew_pending_column(location);
    }

    /// See [`ZoneTaskRunner::count_pinned_zones`].
    pub fn count_pinned_zones(&self) -> usize {
        self.zone_tasks.count_pinned_zones()
    }

    /// See [`ZoneTaskRunner::count_pending_resets`].
    pub fn count_pending_resets(&self, is_counted: impl Fn(DriveId) -> bool) -> usize {
        self.zone_tasks.count_pending_resets(is_counted)
    }

    /// See [`TrashService::list_retained_segments`].
    pub fn list_retained_segments(&self, max_count: usize) -> Vec<SegmentId> {
        self.trash.list_retained_segments(max_count)
    }

    /// See [`TrashService::release_segments`].
    pub async fn release_segments(self: Arc<Self>, segments: Vec<SegmentId>) -> Result<()> {
        self.trash.clone().release_segments(segments).await
    }
}
