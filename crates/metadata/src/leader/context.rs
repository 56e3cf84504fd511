//! What all services of a leader share: the term, its commits and linearizable reads, and the soft state.
//!
//! Invariants:
//! - Every command carries the term, so nothing that relies on this soft state applies in another.
//! - `soft_state` is locked before the replicated state is read, never after.
//! - An answer that relies on the absence of a proposal in flight (a lease, an abort, an orphan
//!   zone) is given only while no proposal is in doubt; see [`LeaderContext::read_settled`].
//! - A read waits for the intents on its scope that existed when it began. A later intent belongs to
//!   a transaction that had not committed by then, so the read may precede it, and never starves.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::session::{ShardRequest, TermTime, WORKER_MOUNT_ID};
use shinglefs_protocol::{
    AllocationId, DriveId, Error, FileError, GroupId, InodeId, Request, Result, SegmentId,
    SessionId, ShardId,
};
use shinglefs_replication::Group;
use shinglefs_routing::ClusterClient;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::capacity::ShardCapacity;
use super::handles::HandleTable;
use super::leases::{Leases, list_changed_keys};
use super::open_transactions::OpenTransactions;
use super::pending_zones::PendingZones;
use crate::MetadataConfig;
use crate::state::{
    Action, Applied, Change, Command, QuotaTable, ReadScope, Refusal, RulesVersion, ShardState,
};

/// The timeout of a request to another shard. It exceeds a lease wait plus a failover.
pub const SHARD_CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeout of a drive request that no writer waits for.
pub const BACKGROUND_DRIVE_TIMEOUT: Duration = Duration::from_secs(10);
const SLOW_COMMIT_DURATION: Duration = Duration::from_millis(100);
/// Other commands and all reads wait while these are removed.
const MAX_REMOVED_EXTENT_COUNT: u32 = 4096;

/// The tables that must be read at one instant with the replicated state.
pub struct SoftState {
    pub handles: HandleTable,
    pub transactions: OpenTransactions,
    pub zones: PendingZones,
    /// Proposals that failed with `NotLeader`, and so may still be committed.
    indeterminate_proposal_count: u64,
    /// Those of them that precede a later commit of this term, and so are no longer in doubt.
    settled_proposal_count: u64,
}

impl SoftState {
    pub fn is_in_doubt(&self) -> bool {
        self.settled_proposal_count < self.indeterminate_proposal_count
    }

    pub fn indeterminate_proposal_count(&self) -> u64 {
        self.indeterminate_proposal_count
    }

    /// `count` is the [`Self::indeterminate_proposal_count`] from before a proposal that has committed.
    pub fn settle_proposals(&mut self, count: u64) {
        self.settled_proposal_count = count;
    }
}

pub struct LeaderContext {
    pub shard: ShardId,
    pub term: u64,
    pub group: Arc<Group<ShardState>>,
    pub cluster: ClusterClient,
    pub environment: Environment,
    pub config: MetadataConfig,
    pub capacity: ShardCapacity,
    pub soft_state: Mutex<SoftState>,
    pub leases: Leases,
    pub intent_finished: Notify,
    pub lock_changed: Notify,
    pub zone_tasks_changed: Notify,
    start_time: Instant,
    term_end: CancellationToken,
}

/// Changes the soft state when it is dropped.
pub struct SoftGuard {
    context: Arc<LeaderContext>,
    release: Option<ReleaseFunction>,
}

type ReleaseFunction = Box<dyn FnOnce(&mut SoftState) + Send + Sync>;

impl Drop for SoftGuard {
    fn drop(&mut self) {
        if let Some(release) = self.release.take() {
            release(&mut self.context.soft_state.lock());
        }
    }
}

struct NotifyOnDrop<'a>(&'a Notify);

impl Drop for NotifyOnDrop<'_> {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

impl LeaderContext {
    pub fn new(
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
            handles,
            transactions: OpenTransactions::new(shard, term),
            zones: PendingZones::new(shard, term),
            indeterminate_proposal_count: 0,
            settled_proposal_count: 0,
        };
        Arc::new(Self {
            shard,
            term,
            capacity: ShardCapacity::new(group.clone(), config.shard_memory_cap_bytes),
            group,
            cluster,
            environment,
            config,
            soft_state: Mutex::new(soft_state),
            leases: Leases::new(term),
            intent_finished: Notify::new(),
            lock_changed: Notify::new(),
            zone_tasks_changed: Notify::new(),
            start_time: Instant::now(),
            term_end: CancellationToken::new(),
        })
    }

    /// Ends this term's requests and background tasks.
    pub fn end_term(&self) {
        self.term_end.cancel();
    }

    pub fn get_term_time(&self) -> TermTime {
        TermTime {
            term: self.term,
            elapsed: self.start_time.elapsed(),
        }
    }

    /// Returns an O(1) clone of the segment table.
    pub fn get_segments(&self) -> OrdMap<SegmentId, Arc<Segment>> {
        self.group.read(|state| state.segments.rows().clone())
    }

    pub fn create_not_leader_error(&self) -> Error {
        Error::NotLeader {
            group: GroupId::Shard(self.shard),
            leader: None,
        }
    }

    /// Runs `operation` until it completes or the term ends.
    pub async fn run_in_term<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let result = self.term_end.run_until_cancelled(operation).await;
        result.unwrap_or_else(|| Err(self.create_not_leader_error()))
    }

    pub fn spawn_in_term(&self, task: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.term_end.clone().run_until_cancelled_owned(task));
    }

    pub fn create_guard(
        self: &Arc<Self>,
        release: impl FnOnce(&mut SoftState) + Send + Sync + 'static,
    ) -> SoftGuard {
        SoftGuard {
            context: self.clone(),
            release: Some(Box::new(release)),
        }
    }

    pub async fn confirm_leadership(&self) -> Result<()> {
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
    pub fn read_settled<T>(
        &self,
        read: impl FnOnce(&mut SoftState, &ShardState) -> Result<T>,
    ) -> Result<T> {
        let mut soft = self.soft_state.lock();
        if self.term_end.is_cancelled() || soft.is_in_doubt() {
            return Err(self.create_not_leader_error());
        }
        self.group.read(|state| read(&mut soft, state))
    }

    /// Commits and applies `action`. Only a `NotLeader` error leaves it in doubt.
    pub async fn commit_command(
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
            memory_cap_bytes: self.capacity.get_action_cap_bytes(&action),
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

    /// Commits an action that is never blocked or outdated, and that no quota limits.
    pub async fn commit_action(&self, action: Action) -> Result<()> {
        self.commit_uncharged(action).await.map(drop)
    }

    /// Commits an action that no quota limits.
    pub async fn commit_uncharged(&self, action: Action) -> Result<Result<Applied, Refusal>> {
        self.commit_command(action, self.has_quotas()).await
    }

    pub fn has_quotas(&self) -> bool {
        self.group
            .read(|state| !state.quota_table().quotas().is_empty())
    }

    /// Waits until `check` returns a value. It is called again after each `notification`.
    pub async fn wait_until<T>(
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

    pub async fn call_shard<R: ShardRequest>(&self, request: &R) -> Result<R::Response> {
        (self.cluster)
            .call_shard_with_timeout(request, SHARD_CALL_TIMEOUT)
            .await
    }

    pub async fn wait_for_intents(&self, scope: ReadScope<'_>) {
        let max_sequence = self.group.read(|state| {
            state
                .intents
                .is_blocked(scope, u64::MAX)
                .then(|| state.last_sequence())
        });
        if let Some(max_sequence) = max_sequence {
            let check =
                |state: &ShardState| (!state.intents.is_blocked(scope, max_sequence)).then_some(());
            self.wait_until(&self.intent_finished, check).await;
        }
    }

    /// After this, the local state of `scope` reflects every operation that completed before it.
    pub async fn synchronize_scope(&self, scope: ReadScope<'_>) -> Result<()> {
        self.confirm_leadership().await?;
        self.wait_for_intents(scope).await;
        Ok(())
    }

    /// Does the same for the whole state.
    pub async fn synchronize_shard(&self) -> Result<()> {
        self.confirm_leadership().await?;
        let max_sequence = self.group.read(ShardState::last_sequence);
        self.wait_until(&self.intent_finished, |state| {
            (!state.intents.has_intent_up_to(max_sequence)).then_some(())
        })
        .await;
        Ok(())
    }

    pub async fn read_scope<T>(
        &self,
        scope: ReadScope<'_>,
        read: impl FnOnce(&ShardState) -> Result<T, FileError>,
    ) -> Result<T> {
        self.synchronize_scope(scope).await?;
        Ok(self.group.read(read)?)
    }

    pub async fn call_drive<R: Request>(
        &self,
        drive: DriveId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        Ok(self
            .cluster
            .call_drive(drive, request, Vec::new(), timeout)
            .await?
            .0)
    }

    pub fn is_evicted(&self, mount_id: u64) -> bool {
        self.cluster.get_map().evicted_mounts.contains(&mount_id)
    }

    /// Another shard may already have released the locks of an evicted mount.
    pub fn check_eviction(&self, session: SessionId) -> Result<()> {
        match self
            .group
            .read(|state| state.sessions.get_mount_id(session))
        {
            Ok(mount_id) if self.is_evicted(mount_id) => Err(Error::SessionExpired { session }),
            _ => Ok(()),
        }
    }

    /// The sender of a delayed mutation may have lost a lock on another shard.
    pub async fn check_deadline(&self, deadline: Option<TermTime>) -> Result<()> {
        let now = self.get_term_time();
        if deadline
            .is_none_or(|deadline| deadline.term == now.term && now.elapsed <= deadline.elapsed)
        {
            return Ok(());
        }
        // A deposed leader must send the caller to its successor.
        Box::pin(self.confirm_leadership()).await?;
        Err(Error::DeadlinePassed {
            time: self.get_term_time(),
        })
    }

    pub fn get_quota_table(&self) -> QuotaTable {
        self.group.read(|state| state.quota_table().clone())
    }

    /// Returns the last allocation that a divergent state may refer to. No zone up to it is reset.
    pub fn get_max_pinned_allocation(&self) -> Option<AllocationId> {
        self.group.get_max_pinned_id().map(AllocationId)
    }
}
