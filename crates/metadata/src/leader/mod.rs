//! The leader of one shard in one term, and its soft state.
//!
//! Invariants:
//! - Every command carries the term, so nothing that relies on this soft state applies in another.
//! - `soft_state` is locked before the replicated state is read, never after.
//! - An answer that relies on the absence of a proposal in flight (a lease, an abort, an orphan
//!   zone) is given only while no proposal is in doubt; see [`ShardLeader::read_settled`].

mod admission;
mod allocation;
mod announced_closes;
mod background;
mod capacity;
mod columns;
mod coordinator;
mod credits;
mod drain;
mod expiry_clock;
mod handles;
mod inode_placement;
mod keyed_mutex;
mod leased_reads;
mod leases;
mod link_searches;
mod lock_queue;
mod participant;
mod quota_ledger;
mod quota_refusals;
mod quotas;
mod range_leases;
mod reads;
mod resume;
mod seals;
mod sessions;
mod trash;
mod zone_tasks;
mod zones;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use shinglefs_allocation::Allocator;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::ShardReport;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::maintenance::{RelocateExtents, RepairNamespace};
use shinglefs_protocol::segment::{Segment, SegmentState};
use shinglefs_protocol::session::WORKER_MOUNT_ID;
use shinglefs_protocol::session::{RequestId, ShardRequest, TermTime};
use shinglefs_protocol::{
    AllocationId, Error, FileError, GroupId, InodeId, Result, SegmentId, SessionId, ShardId, codec,
};
use shinglefs_replication::Group;
use shinglefs_routing::ClusterClient;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::MetadataConfig;
use crate::state::{
    Action, Applied, Change, Command, ReadScope, Refusal, RequestResult, RulesVersion, ShardState,
    ZoneTask,
};
use crate::transaction::TransactionId;
use announced_closes::AnnouncedCloses;
use capacity::RequestRate;
use columns::PendingColumn;
use handles::HandleTable;
use inode_placement::InodePlacer;
use keyed_mutex::KeyedMutex;
use leases::{Leases, list_changed_keys};
use lock_queue::LockQueues;

/// The timeout of a request to another shard. It exceeds a lease wait plus a failover.
const SHARD_CALL_TIMEOUT: Duration = Duration::from_secs(5);
const SLOW_COMMIT_DURATION: Duration = Duration::from_millis(100);
/// Extent moves in flight. Other commands and all reads wait while they are applied.
const MAX_PENDING_MOVE_COUNT: usize = 1024;
/// Other commands and all reads wait while these are removed.
const MAX_REMOVED_EXTENT_COUNT: u32 = 4096;

struct SoftState {
    handles: HandleTable,
    /// The last keep-alive of any mount.
    renewal_time: Option<Instant>,
    /// Those of the cluster map at the latest check for expired sessions.
    evicted_mounts: BTreeSet<u64>,
    last_allocation_sequence: u64,
    last_transaction_sequence: u64,
    undecided_transactions: BTreeSet<TransactionId>,
    /// Decisions that all participants have applied, until the next garbage collection.
    finished_decisions: Vec<TransactionId>,
    finished_zone_tasks: Vec<(ColumnLocation, ZoneTask)>,
    /// Allocations that a request in progress may still commit (I8).
    pending_allocations: BTreeSet<AllocationId>,
    pending_columns: BTreeMap<AllocationId, PendingColumn>,
    fragmented_inode_cursor: InodeId,
    /// Proposals that failed with `NotLeader`, and so may still be committed.
    indeterminate_proposal_count: u64,
    /// Those of them that precede a later commit of this term, and so are no longer in doubt.
    settled_proposal_count: u64,
}

pub struct ShardLeader {
    shard: ShardId,
    term: u64,
    group: Arc<Group<ShardState>>,
    cluster: ClusterClient,
    environment: Environment,
    config: MetadataConfig,
    start_time: Instant,
    term_end: CancellationToken,
    soft_state: Mutex<SoftState>,
    leases: Leases,
    range_leases: range_leases::RangeLeases,
    intent_finished: Notify,
    lock_changed: Notify,
    /// Nothing else is locked while this is.
    lock_queues: Mutex<LockQueues>,
    announced_closes: Mutex<AnnouncedCloses>,
    /// Orders the commits of [`Action::RecordIdleTimes`]. `true` if the last one failed or was cancelled.
    idle_time_mutex: tokio::sync::Mutex<bool>,
    zone_tasks_changed: Notify,
    /// Makes a duplicate of a mutation wait for the first.
    request_mutex: KeyedMutex<(SessionId, u64)>,
    /// Makes transactions on one name queue here instead of aborting each other.
    name_mutex: KeyedMutex<(InodeId, Bytes)>,
    segment_mutex: KeyedMutex<SegmentId>,
    /// Locked before the replicated state is read, and never together with `soft_state`.
    allocator: Mutex<Allocator>,
    allocator_changes: mpsc::UnboundedSender<allocation::AllocatorChange>,
    move_permits: Semaphore,
    admission: admission::Admission,
    /// Nothing else is locked while this is.
    inode_placer: Mutex<InodePlacer>,
    pub(crate) request_rate: RequestRate,
    credits: credits::Credits,
    quota_state: quotas::QuotaState,
    poll_state: quota_refusals::PollState,
    trash_limits: trash::TrashLimits,
}

/// Changes the soft state when it is dropped.
struct SoftGuard {
    leader: Arc<ShardLeader>,
    release: Option<ReleaseFunction>,
}

type ReleaseFunction = Box<dyn FnOnce(&mut SoftState) + Send + Sync>;

impl Drop for SoftGuard {
    fn drop(&mut self) {
        if let Some(release) = self.release.take() {
            release(&mut self.leader.soft_state.lock());
        }
    }
}

struct NotifyOnDrop<'a>(&'a Notify);

impl Drop for NotifyOnDrop<'_> {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

impl ShardLeader {
    pub(crate) fn start(
        shard: ShardId,
        term: u64,
        group: Arc<Group<ShardState>>,
        cluster: ClusterClient,
        environment: Environment,
        config: MetadataConfig,
    ) -> Arc<Self> {
        let handles = group.read(|state| {
            let mut sessions = state.sessions.list_sessions();
            sessions.retain(|session| state.sessions.get_mount_id(*session) != Ok(WORKER_MOUNT_ID));
            let first_new_inode = InodeId::new(shard, state.last_sequence() + 1);
            let mut table = HandleTable::new(
                sessions,
                state.sessions.list_recorded_handles(),
                first_new_inode,
            );
            table.inherit_idle_times(state.sessions.idle_times());
            table
        });
        let soft_state = SoftState {
            renewal_time: None,
            handles,
            evicted_mounts: BTreeSet::new(),
            last_allocation_sequence: 0,
            last_transaction_sequence: 0,
            undecided_transactions: BTreeSet::new(),
            finished_decisions: Vec::new(),
            finished_zone_tasks: Vec::new(),
            pending_allocations: BTreeSet::new(),
            pending_columns: BTreeMap::new(),
            fragmented_inode_cursor: InodeId::default(),
            indeterminate_proposal_count: 0,
            settled_proposal_count: 0,
        };
        let allocator = group.read(|state| {
            let segments = state
                .segments
                .list_open_segments()
                .map(|segment| &**segment);
            let shared_segments = segments.filter(|segment| segment.state == SegmentState::Shared);
            Allocator::new(
                term,
                shared_segments,
                environment.create_generator(),
                Instant::now(),
            )
        });
        let (allocator_changes, change_receiver) = mpsc::unbounded_channel();
        let leader = Arc::new(Self {
            shard,
            term,
            lock_queues: Mutex::new(group.read(LockQueues::new)),
            idle_time_mutex: Default::default(),
            credits: group.read(credits::Credits::new),
            trash_limits: group.read(trash::TrashLimits::new),
            range_leases: range_leases::RangeLeases::new(term, group.clone()),
            group,
            cluster,
            environment,
            inode_placer: Mutex::new(InodePlacer::new(config.shard_memory_cap_bytes)),
            request_rate: RequestRate::default(),
            quota_state: Default::default(),
            poll_state: Default::default(),
            config,
            start_time: Instant::now(),
            term_end: CancellationToken::new(),
            soft_state: Mutex::new(soft_state),
            leases: Leases::new(term),
            intent_finished: Notify::new(),
            announced_closes: Mutex::default(),
            lock_changed: Notify::new(),
            zone_tasks_changed: Notify::new(),
            request_mutex: KeyedMutex::default(),
            name_mutex: KeyedMutex::default(),
            segment_mutex: KeyedMutex::default(),
            allocator: Mutex::new(allocator),
            allocator_changes,
            move_permits: Semaphore::new(MAX_PENDING_MOVE_COUNT),
            admission: admission::Admission::default(),
        });
        leader.start_background_tasks();
        leader.spawn_in_term(leader.clone().run_allocator_changes(change_receiver));
        leader
    }

    /// Ends this term's requests and background tasks.
    pub(crate) fn stop(&self) {
        self.term_end.cancel();
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    fn get_term_time(&self) -> TermTime {
        TermTime {
            term: self.term,
            elapsed: self.start_time.elapsed(),
        }
    }

    /// Returns the report without its `maintenance` part.
    pub fn get_report(&self) -> ShardReport {
        let report = self.get_load_report();
        let allocation = self.allocator.lock().get_report();
        let mut report = ShardReport {
            allocation,
            is_freeing_space: self.is_freeing_space(),
            ..report
        };
        self.access_credits(|table, _| table.add_to_report(&mut report, Instant::now()));
        report
    }

    /// Returns an O(1) clone of the segment table.
    pub fn get_segments(&self) -> OrdMap<SegmentId, Arc<Segment>> {
        self.group.read(|state| state.segments.rows().clone())
    }

    /// Lists files with many small extents. If there are thousands, successive calls rotate.
    pub fn list_fragmented_inodes(&self) -> Vec<InodeId> {
        let cursor = self.soft_state.lock().fragmented_inode_cursor;
        let inodes = self
            .group
            .read(ShardState::clone)
            .list_fragmented_inodes(cursor);
        self.soft_state.lock().fragmented_inode_cursor = inodes.last().copied().unwrap_or_default();
        inodes
    }

    fn create_not_leader_error(&self) -> Error {
        Error::NotLeader {
            group: GroupId::Shard(self.shard),
            leader: None,
        }
    }

    /// Runs `operation` until it completes or the term ends.
    pub(crate) async fn run_in_term<T>(
        &self,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let result = self.term_end.run_until_cancelled(operation).await;
        result.unwrap_or_else(|| Err(self.create_not_leader_error()))
    }

    fn spawn_in_term(&self, task: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.term_end.clone().run_until_cancelled_owned(task));
    }

    fn create_guard(
        self: &Arc<Self>,
        release: impl FnOnce(&mut SoftState) + Send + Sync + 'static,
    ) -> SoftGuard {
        SoftGuard {
            leader: self.clone(),
            release: Some(Box::new(release)),
        }
    }

    async fn confirm_leadership(&self) -> Result<()> {
        if self.group.confirm_leadership().await? == self.term {
            Ok(())
        } else {
            Err(self.create_not_leader_error())
        }
    }

    /// Reads both states at one instant, unless a proposal is in doubt.
    ///
    /// A request releases its soft state when its proposal fails, but the next leader may still
    /// commit that proposal. So the soft state proves nothing until a later entry has committed.
    fn read_settled<T>(
        &self,
        read: impl FnOnce(&mut SoftState, &ShardState) -> Result<T>,
    ) -> Result<T> {
        let mut soft = self.soft_state.lock();
        if self.term_end.is_cancelled()
            || soft.settled_proposal_count < soft.indeterminate_proposal_count
        {
            return Err(self.create_not_leader_error());
        }
        self.group.read(|state| read(&mut soft, state))
    }

    /// Commits and applies `action`. Only a `NotLeader` error leaves it in doubt.
    async fn propose(&self, mut action: Action) -> Result<Result<Applied, Refusal>> {
        let (mut _waiter, mut _hold) = (None, None);
        if !matches!(action, Action::Mutate(_, Change::CommitWrites(_)))
            && (self.group).read(|state| !state.quota_table().quotas().is_empty())
        {
            if let Some((account, bytes)) =
                self.group.read(|state| state.find_clone_charge(&action))
            {
                match (Box::pin(self.hold_quota(account, bytes)).await, &mut action) {
                    (Err(error), Action::Mutate(_, change)) => *change = Change::Fail(error),
                    (result, _) => _hold = Some(result?),
                }
            }
            match self.commit_command(action.clone(), true).await? {
                Err(Refusal::UnconfirmedUsage) => Box::pin(self.confirm_usage()).await?,
                Err(Refusal::NoAllotment(account)) => {
                    _waiter = Some(Box::pin(self.wait_for_inode_allotment(account)).await)
                }
                outcome => return Ok(outcome),
            }
        }
        self.commit_command(action, false).await
    }

    async fn commit_command(
        &self,
        action: Action,
        is_usage_unconfirmed: bool,
    ) -> Result<Result<Applied, Refusal>> {
        let (keys, sender_id) = self.group.read(|state| list_changed_keys(&action, state));
        let start_time = Instant::now();
        let _lease_block = self.leases.recall_keys(keys, sender_id).await;
        let recall_time = Instant::now();
        if let Action::Mutate(id, _) = &action {
            self.check_eviction(id.session)?;
        }
        // A guard, because a recovery task is aborted as soon as its intent is gone.
        let _notification = match &action {
            Action::Finish(_) => Some(NotifyOnDrop(&self.intent_finished)),
            Action::EndSessions(_) | Action::Mutate(_, Change::SetLock(_)) => {
                Some(NotifyOnDrop(&self.lock_changed))
            }
            _ => None,
        };
        let command = Command {
            term: self.term,
            time: self.environment.get_wall_time().into(),
            memory_cap_bytes: self.get_action_cap_bytes(&action),
            action,
            max_removed_extent_count: Some(MAX_REMOVED_EXTENT_COUNT),
            rules_version: Some(RulesVersion::from_protocol_version(
                self.cluster.get_map().active_protocol_version,
            )),
            is_usage_unconfirmed,
            term_time: None,
        };
        let response = self.group.propose(command).await;
        if start_time.elapsed() >= SLOW_COMMIT_DURATION {
            let (recalls, consensus) = (recall_time - start_time, recall_time.elapsed());
            tracing::debug!(target: "slow", shard = %self.shard, ?recalls, ?consensus, "slow commit");
        }
        if matches!(response, Err(Error::NotLeader { .. })) {
            self.soft_state.lock().indeterminate_proposal_count += 1;
        }
        match response? {
            Err(Refusal::Failed(error)) => Err(error),
            response => Ok(response),
        }
    }

    /// Commits an action that is never blocked or outdated.
    async fn commit_action(&self, action: Action) -> Result<()> {
        self.propose(action).await.map(drop)
    }

    /// Returns the recorded result, or `None` if the change was blocked or outdated. Fails with
    /// `CrossesQuotaTrees` if that result needs [`Self::confirm_trees`] before it is recorded.
    async fn try_change(&self, id: RequestId, change: Change) -> Result<Option<RequestResult>> {
        Ok(match self.propose(Action::Mutate(id, change)).await? {
            Ok(Applied::Recorded(result)) => Some(result),
            Err(Refusal::UnscannedTree) => return Err(FileError::CrossesQuotaTrees.into()),
            _ => None,
        })
    }

    /// Commits a change that is never outdated, after the intents that block it.
    pub(crate) async fn commit_change(
        self: Arc<Self>,
        id: RequestId,
        change: Change,
    ) -> Result<RequestResult> {
        let Some(scope) = change.find_blocking_scope() else {
            let result = self.try_change(id, change).await?;
            return Ok(result.expect("only a change with a scope is blocked"));
        };
        if let Change::SetAttributes { request, .. } = &change
            && request.modification_time.is_some()
        {
            // The intent of a completed rename has yet to set its directory's modification time.
            self.wait_for_intents(ReadScope::InodeAndEntries(request.inode))
                .await;
        }
        loop {
            self.wait_for_intents(scope).await;
            if let Some(result) = self.try_change(id, change.clone()).await? {
                return Ok(result);
            }
        }
    }

    pub(crate) async fn repair_namespace(self: Arc<Self>, request: RepairNamespace) -> Result<()> {
        self.commit_action(Action::RepairNamespace(request.repairs))
            .await
    }

    pub(crate) async fn relocate_extents(
        self: Arc<Self>,
        id: RequestId,
        request: RelocateExtents,
    ) -> Result<RequestResult> {
        let move_count = request.moves.len().min(MAX_PENDING_MOVE_COUNT);
        let permits = self.move_permits.acquire_many(move_count as u32).await;
        let _permits = permits.expect("the semaphore is never closed");
        self.clone()
            .commit_change(id, Change::RelocateExtents(request))
            .await
    }

    /// Runs `execution`, the handler of mutation `id`. A duplicate waits for the request in progress
    /// and takes its result, so a client's resends add no log entries to an overloaded shard.
    pub(crate) async fn execute_mutation<T: DeserializeOwned>(
        &self,
        id: RequestId,
        execution: impl Future<Output = Result<RequestResult>>,
    ) -> Result<T> {
        let guard = self.request_mutex.lock((id.session, id.sequence)).await;
        let result = if guard.was_contended
            && let Ok(Some(result)) = self.group.read(|state| state.sessions.find_result(id))
        {
            result
        } else {
            execution.await?
        };
        if let Some((sequence, inode)) = result.handle {
            let handles = &mut self.soft_state.lock().handles;
            handles.add_handle(id.session, sequence, inode);
        }
        codec::decode(&result.response.map_err(|error| *error)?)
    }

    /// Records a permanent `error` as the result of `id`. A transient one is returned unrecorded.
    async fn record_failure(self: Arc<Self>, id: RequestId, error: Error) -> Result<RequestResult> {
        if error.is_transient() {
            return Err(error);
        }
        self.commit_change(id, Change::Fail(error)).await
    }

    /// Waits until `check` returns a value. It is called again after each `notification`.
    async fn wait_until<T>(
        &self,
        notification: &Notify,
        check: impl Fn(&ShardState) -> Option<T>,
    ) -> T {
        loop {
            let notified = notification.notified();
            if let Some(value) = self.group.read(&check) {
                return value;
            }
            notified.await;
        }
    }

    async fn call_shard<R: ShardRequest>(&self, request: &R) -> Result<R::Response> {
        (self.cluster)
            .call_shard_with_timeout(request, SHARD_CALL_TIMEOUT)
            .await
    }
}
