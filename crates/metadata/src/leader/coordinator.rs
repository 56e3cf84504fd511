//! Executes namespace operations, and coordinates those that span shards.
//!
//! An operation on one shard is one log entry. Otherwise the client waits for two serial commits:
//! the participants' intents, and the decision. The participants apply it in the background.
//!
//! No cycle of waits exists: a transaction that holds intents waits only for leases, which expire,
//! and, under the topology lock, for directory moves that are decided or will abort.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use shinglefs_protocol::file::{
    Attributes, Conditional, CreateInode, CreateLeasedFile, CreatedEntry, CreatedFile,
    ExpectedEntry, FileKind, RESERVED_INODE_COUNT, RenameEntry, ReserveInodes,
};
use shinglefs_protocol::session::RequestId;
use shinglefs_protocol::{Error, FileError, InodeId, Result, SessionId, ShardId, TreeId};
use tokio::time::Instant;

use super::context::{LeaderContext, SoftGuard};
use super::credits::CreditService;
use super::garbage::GarbageCollector;
use super::inode_placement::InodePlacer;
use super::keyed_mutex::{KeyedGuard, KeyedMutex};
use super::mutations::MutationService;
use super::quotas::QuotaService;
use crate::state::{
    Action, Applied, Change, NamespaceChange, Operation, Participant, Plan, Refusal, RequestResult,
    ShardState,
};
use crate::transaction::{
    FindAncestor, FinishTransaction, GetDecision, PrepareTransaction, ReadEntry, Step,
    TransactionId,
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// After two conflicts a retry also waits as long as its attempt took, up to this. Attempts that
/// hold an intent while they wait for a slow shard would otherwise abort each other for ever.
const MAX_ATTEMPT_BACKOFF: Duration = Duration::from_secs(3);

/// Returns the entry that `operation` changes on the coordinator.
fn get_entry_key(operation: &Operation) -> (InodeId, Bytes) {
    match operation {
        Operation::Create(request) => (request.parent, request.name.clone()),
        Operation::Clone(request) => (request.parent, request.name.clone()),
        Operation::Link(request) => (request.parent, request.name.clone()),
        Operation::Remove(request) => (request.parent, request.name.clone()),
        Operation::Restore(request) => (request.parent, request.name.clone()),
        Operation::Rename(request) => (request.source_parent, request.source_name.clone()),
    }
}

type StepsByShard = BTreeMap<ShardId, Vec<Step>>;

/// Returns steps without effect that require what a failed `change` has read from other shards:
/// the target of a rename, and that the directory which `plan` removes is not empty.
fn list_failure_conditions(change: &NamespaceChange, plan: Option<&Plan>) -> StepsByShard {
    let mut conditions = Vec::new();
    if let (Operation::Rename(request), Some((_, target))) =
        (&change.operation, change.observed_entries)
    {
        conditions.push(Step::SetEntry {
            parent: request.target_parent,
            name: request.target_name.clone(),
            expected: target,
            target,
        });
    }
    for step in plan
        .iter()
        .flat_map(|plan| plan.prepared_steps.values().flatten())
    {
        if let Step::DropLink { inode, .. } = step {
            conditions.push(Step::RequireNonEmpty(*inode));
        }
    }
    let mut steps = StepsByShard::new();
    for step in conditions {
        steps.entry(step.shard()).or_default().push(step);
    }
    steps
}

/// A transaction that is undecided until this is dropped.
struct OpenTransaction {
    id: TransactionId,
    shards: Vec<ShardId>,
    guard: SoftGuard,
}

/// What a mount contributes to a file that it creates and opens.
#[derive(Default)]
pub struct Creator {
    /// The one on the file's shard becomes its first lease holder.
    pub writer_sessions: Vec<SessionId>,
    pub reserved_inode: Option<InodeId>,
}

pub struct Coordinator {
    context: Arc<LeaderContext>,
    credits: Arc<CreditService>,
    quotas: Arc<QuotaService>,
    mutations: Arc<MutationService>,
    garbage: Arc<GarbageCollector>,
    /// Makes transactions on one name queue here instead of aborting each other.
    name_mutex: KeyedMutex<(InodeId, Bytes)>,
    /// Nothing else is locked while this is.
    inode_placer: Mutex<InodePlacer>,
}

impl Coordinator {
    pub fn new(
        context: Arc<LeaderContext>,
        credits: Arc<CreditService>,
        quotas: Arc<QuotaService>,
        mutations: Arc<MutationService>,
        garbage: Arc<GarbageCollector>,
    ) -> Self {
        Self {
            name_mutex: KeyedMutex::default(),
            inode_placer: Mutex::new(InodePlacer::new(context.config.shard_memory_cap_bytes)),
            context,
            credits,
            quotas,
            mutations,
            garbage,
        }
    }

    pub async fn reserve_inodes(self: Arc<Self>, _: ReserveInodes) -> Result<InodeId> {
        match self
            .context
            .commit_uncharged(Action::ReserveInodes(RESERVED_INODE_COUNT))
            .await?
        {
            Ok(Applied::InodesReserved(first_inode)) => Ok(first_inode),
            response => unreachable!("reserving inodes yielded {response:?}"),
        }
    }

    pub async fn change_namespace(
        self: Arc<Self>,
        id: RequestId,
        mut operation: Operation,
        expected_entries: Vec<ExpectedEntry>,
        creator: Creator,
    ) -> Result<RequestResult> {
        let mut is_placed_below_cap = false;
        if let Operation::Create(request) = &mut operation {
            is_placed_below_cap = self.context.capacity.is_below_cap();
            let shard_count = || self.context.cluster.get_map().shards.len();
            request.inode_shard = (request.inode_shard)
                .filter(|shard| usize::from(shard.0) < shard_count())
                .or_else(|| self.choose_inode_shard(request, &[], is_placed_below_cap));
        }
        let mut refusing_shards = Vec::new();
        let mut transient_error = None;
        let mut last_scanned_tree = TreeId::NONE;
        let mut retry_delay = MIN_RETRY_DELAY;
        // Held during the backoff too, so that other requests for the name do not overtake this one.
        let mut name_guard = None;
        loop {
            let start_time = Instant::now();
            let inode_shard = match &operation {
                Operation::Create(request) => request.inode_shard.unwrap_or(self.context.shard),
                _ => self.context.shard,
            };
            if creator.reserved_inode.is_some() && inode_shard != self.context.shard {
                let error = FileError::PreconditionFailed.into();
                return self.mutations.clone().record_failure(id, error).await;
            }
            let change = Box::new(NamespaceChange {
                operation: operation.clone(),
                creation_time: self.context.environment.get_wall_time().into(),
                hash_seed: self.context.environment.generate_u64(),
                observed_entries: None,
                expired_leases: Vec::new(),
                transaction: TransactionId::default(),
                participants: Vec::new(),
                has_trash: true,
                is_placed_below_cap,
                last_scanned_tree: Some(last_scanned_tree),
                expected_entries: expected_entries.clone(),
                reserved_inode: creator.reserved_inode,
                writer: (creator.writer_sessions.iter().copied())
                    .find(|session| session.shard() == inode_shard),
            });
            let mut outcome = self.try_operation(id, change, &mut name_guard).await;
            if outcome == Err(FileError::CrossesQuotaTrees.into()) {
                let confirmation = self.quotas.confirm_trees(&operation, last_scanned_tree);
                outcome = Box::pin(confirmation).await.map(|tree| {
                    last_scanned_tree = tree;
                    None
                });
            }
            match outcome {
                Ok(Some(result)) => return Ok(result),
                Ok(None) => {
                    let mut delay = retry_delay;
                    if retry_delay > MIN_RETRY_DELAY * 2 {
                        delay += start_time.elapsed().min(MAX_ATTEMPT_BACKOFF);
                    }
                    tokio::time::sleep(self.context.environment.add_jitter(delay)).await;
                    retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
                    if !is_placed_below_cap || self.context.capacity.is_below_cap() {
                        continue;
                    }
                }
                Err(error) => {
                    // An inode whose shard is full or unreachable is created on another one.
                    if let Operation::Create(request) = &operation
                        && let Some(shard) = request.inode_shard
                        && !matches!(
                            error,
                            Error::QuotaUnconfirmed | Error::File(FileError::QuotaExceeded)
                        )
                    {
                        refusing_shards.push(shard);
                        transient_error = transient_error.or(error.is_transient().then_some(error));
                    } else {
                        return self.mutations.clone().record_failure(id, error).await;
                    }
                }
            }
            if let Operation::Create(request) = &mut operation {
                is_placed_below_cap = self.context.capacity.is_below_cap();
                request.inode_shard =
                    self.choose_inode_shard(request, &refusing_shards, is_placed_below_cap);
                // `NoSpace` would be wrong, because the unreachable shard may have space.
                if request.inode_shard.is_none()
                    && !is_placed_below_cap
                    && let Some(error) = transient_error
                {
                    return Err(error);
                }
            }
        }
    }

    /// Makes one attempt. Returns `None` after a conflict.
    async fn try_operation<'a>(
        self: &'a Arc<Self>,
        id: RequestId,
        mut change: Box<NamespaceChange>,
        name_guard: &mut Option<KeyedGuard<'a, (InodeId, Bytes)>>,
    ) -> Result<Option<RequestResult>> {
        let (plan, mount_id) = loop {
            let planned = self
                .context
                .wait_until(&self.context.intent_finished, |state| {
                    plan_request(state, id, &change)
                });
            match planned.await {
                Planned::Ready(plan, mount_id)
                    if plan.prepared_steps.is_empty() || name_guard.is_some() =>
                {
                    break (plan, mount_id);
                }
                Planned::Failed(error) if change.observed_entries.is_some() => {
                    let plan = Err(Refusal::Failed(error.clone()));
                    return self.confirm_failure(&change, plan, error).await;
                }
                // The state machine finds the same result, or else refuses the change as outdated.
                Planned::Failed(_) | Planned::Concluded => {
                    *name_guard = None;
                    return self
                        .mutations
                        .try_change(id, Change::Namespace(change))
                        .await;
                }
                _ if name_guard.is_none() => {
                    *name_guard =
                        Some(self.name_mutex.lock(get_entry_key(&change.operation)).await);
                }
                _ if change.observed_entries.is_none()
                    && self.observe_entries(&mut change).await? => {}
                _ => return Ok(None),
            }
        };
        change.expired_leases.clone_from(&plan.lease_keys);
        let _hold = self.credits.hold_restored_space(&plan.local_steps).await?;
        if plan.prepared_steps.is_empty() {
            return self
                .mutations
                .try_change(id, Change::Namespace(change))
                .await;
        }

        let transaction = self.begin_transaction(&plan.prepared_steps);
        change.transaction = transaction.id;
        let prepared = self.prepare_participants(transaction.id, mount_id, &plan.prepared_steps);
        let result = match prepared.await {
            Ok(Some(participants)) => {
                tracing::trace!(transaction = ?transaction.id, "transaction prepared");
                change.participants = participants;
                let result = self
                    .mutations
                    .try_change(id, Change::Namespace(change))
                    .await;
                tracing::trace!(transaction = ?transaction.id, "transaction decided");
                result
            }
            // The intents, which include the topology lock, still hold the loop in place.
            Err(error @ Error::File(FileError::InvalidArgument))
                if matches!(change.operation, Operation::Rename(_)) =>
            {
                self.fail_if_plan_is_current(&change, &Ok(plan), error)
                    .await
            }
            Err(error @ Error::File(FileError::NotEmpty)) => {
                // Its intents would conflict with those of the confirmation.
                self.end_transaction(transaction).await?;
                return self.confirm_failure(&change, Ok(plan), error).await;
            }
            result => result.map(|_| None),
        };
        self.context
            .spawn_in_term(self.end_transaction(transaction));
        result
    }

    fn begin_transaction(self: &Arc<Self>, steps: &StepsByShard) -> OpenTransaction {
        let id = self
            .context
            .soft_state
            .lock()
            .transactions
            .begin_transaction();
        OpenTransaction {
            id,
            shards: steps.keys().copied().collect(),
            guard: self
                .context
                .create_guard(move |soft| soft.transactions.end_transaction(id)),
        }
    }

    /// Aborts `transaction` unless its decision was committed, and returns the notification of the
    /// participants.
    fn end_transaction(
        self: &Arc<Self>,
        transaction: OpenTransaction,
    ) -> impl Future<Output = Result<()>> + use<> {
        let OpenTransaction { id, shards, guard } = transaction;
        drop(guard);
        self.clone().notify_participants(id, shards)
    }

    /// Fails with `error`, which was derived from reads on several shards at different times, if all
    /// of them hold at one instant. Intents that change nothing keep the remote ones true meanwhile.
    async fn confirm_failure(
        self: &Arc<Self>,
        change: &NamespaceChange,
        plan: Result<Plan, Refusal>,
        error: Error,
    ) -> Result<Option<RequestResult>> {
        let steps = list_failure_conditions(change, plan.as_ref().ok());
        let transaction = self.begin_transaction(&steps);
        // No mount's leases are waited for, so its id is irrelevant.
        let result = match self.prepare_participants(transaction.id, 0, &steps).await {
            Ok(Some(_)) => self.fail_if_plan_is_current(change, &plan, error).await,
            result => result.map(|_| None),
        };
        self.context
            .spawn_in_term(self.end_transaction(transaction));
        result
    }

    /// Fails with `error` if planning `change` still yields `plan`, and otherwise returns `None`.
    ///
    /// The caller records the failure in this term, which proves that no later leader had aborted
    /// its intents at the time of this read.
    async fn fail_if_plan_is_current(
        &self,
        change: &NamespaceChange,
        plan: &Result<Plan, Refusal>,
        error: Error,
    ) -> Result<Option<RequestResult>> {
        self.context.confirm_leadership().await?;
        if self
            .context
            .group
            .read(|state| state.plan_operation(change))
            == *plan
        {
            return Err(error);
        }
        Ok(None)
    }

    /// Reads both entries of a rename into another shard's directory. Returns whether it did.
    async fn observe_entries(&self, change: &mut NamespaceChange) -> Result<bool> {
        let Operation::Rename(request) = &change.operation else {
            return Ok(false);
        };
        let source = self
            .context
            .group
            .read(|state| state.read_entry(request.source_parent, &request.source_name));
        let Ok(Some(source)) = source else {
            return Ok(false);
        };
        let read = ReadEntry {
            parent: request.target_parent,
            name: request.target_name.clone(),
        };
        change.observed_entries = Some((source, self.context.call_shard(&read).await?));
        Ok(true)
    }

    /// Returns `None` if a participant has a conflict.
    async fn prepare_participants(
        &self,
        transaction: TransactionId,
        mount_id: u64,
        steps_by_shard: &StepsByShard,
    ) -> Result<Option<Vec<Participant>>> {
        let preparations = steps_by_shard.iter().map(|(&shard, steps)| async move {
            let request = PrepareTransaction {
                shard,
                transaction,
                mount_id,
                steps: steps.clone(),
            };
            let vote = self.context.call_shard(&request).await?;
            Ok(vote.map(|vote| Participant {
                shard,
                steps: request.steps,
                vote,
            }))
        });
        let votes: Vec<Result<Option<Participant>>> = join_all(preparations).await;
        // A failure counts only if the plan that caused it was current on all participants.
        let Some(participants) = votes
            .into_iter()
            .map(Result::transpose)
            .collect::<Option<Vec<_>>>()
        else {
            return Ok(None);
        };
        let participants = participants.into_iter().collect::<Result<Vec<_>>>()?;
        for step in participants
            .iter()
            .flat_map(|participant| &participant.steps)
        {
            if let Step::LockTopology(moves) = step {
                for (directory, new_parent) in moves {
                    self.check_no_loop(transaction, *directory, *new_parent)
                        .await?;
                }
            }
        }
        Ok(Some(participants))
    }

    /// Fails if `directory` is `new_parent` or one of its ancestors.
    async fn check_no_loop(
        &self,
        transaction: TransactionId,
        directory: InodeId,
        new_parent: InodeId,
    ) -> Result<()> {
        let mut ancestor = new_parent;
        while ancestor != InodeId::ROOT {
            if ancestor == directory {
                return Err(FileError::InvalidArgument.into());
            }
            let request = FindAncestor {
                transaction,
                directory: ancestor,
                stop_at: directory,
            };
            ancestor = self.context.call_shard(&request).await?;
        }
        Ok(())
    }

    /// Tells `shards` the outcome of a transaction that is no longer undecided.
    ///
    /// If that fails, a participant asks for the decision, or the background task repeats this.
    pub async fn notify_participants(
        self: Arc<Self>,
        transaction: TransactionId,
        shards: Vec<ShardId>,
    ) -> Result<()> {
        let notifications = shards.into_iter().map(|shard| {
            let service = &self;
            async move {
                let committed_sequence = service.read_decision(transaction, shard)?;
                service
                    .context
                    .call_shard(&FinishTransaction {
                        shard,
                        transaction,
                        committed_sequence,
                    })
                    .await?;
                Ok(committed_sequence.is_some())
            }
        });
        let commits = join_all(notifications)
            .await
            .into_iter()
            .collect::<Result<Vec<_>>>()?;
        if commits.contains(&true) {
            tracing::trace!(?transaction, "transaction finished");
            self.garbage.add_decision(transaction);
        }
        Ok(())
    }

    fn read_decision(
        &self,
        transaction: TransactionId,
        participant: ShardId,
    ) -> Result<Option<u64>> {
        self.context.read_settled(|soft, state| {
            if soft.transactions.is_undecided(transaction) {
                return Err(Error::Unavailable {
                    reason: format!("{transaction:?} is undecided"),
                });
            }
            Ok(state.intents.find_decision(transaction, participant))
        })
    }

    pub async fn get_decision(self: Arc<Self>, request: GetDecision) -> Result<Option<u64>> {
        self.context.confirm_leadership().await?;
        self.read_decision(request.transaction, request.participant)
    }

    pub async fn rename_entry(
        self: Arc<Self>,
        id: RequestId,
        rename: Conditional<RenameEntry>,
    ) -> Result<Attributes> {
        let (operation, entries) = (Operation::Rename(rename.request), rename.expected_entries);
        let execution = self
            .clone()
            .change_namespace(id, operation, entries, Creator::default());
        self.mutations.execute_mutation(id, execution).await
    }

    pub async fn create_leased_file(
        self: Arc<Self>,
        id: RequestId,
        mutation: CreateLeasedFile,
    ) -> Result<CreatedFile> {
        let execution = self.clone().change_namespace(
            id,
            Operation::Create(mutation.request),
            Vec::new(),
            Creator {
                writer_sessions: mutation.writer_sessions,
                reserved_inode: mutation.reserved_inode,
            },
        );
        let entry: CreatedEntry = self.mutations.execute_mutation(id, execution).await?;
        let credit = self.credits.grant_creation_credit(
            id.session,
            entry.attributes.inode,
            mutation.balance,
        );
        Ok(CreatedFile { entry, credit })
    }

    /// Returns `None` for this shard. `refusing_shards` have failed to create the inode.
    fn choose_inode_shard(
        &self,
        request: &CreateInode,
        refusing_shards: &[ShardId],
        is_below_cap: bool,
    ) -> Option<ShardId> {
        let is_directory = request.kind == FileKind::Directory;
        let may_leave = match is_below_cap {
            false => self.context.capacity.has_headroom(request.parent),
            true => {
                refusing_shards.is_empty()
                    && (is_directory || self.context.capacity.is_large_directory(request.parent))
            }
        };
        if !may_leave {
            return None;
        }
        let (usage, own_report) = (
            self.context.cluster.get_usage(),
            self.context.capacity.get_load_report(),
        );
        let mut placer = self.inode_placer.lock();
        let loads = Vec::from_iter(self.context.cluster.get_map().list_shards().map(|shard| {
            let report = match shard == self.context.shard {
                true => Some(&own_report),
                false => usage.shards.get(usize::from(shard.0)),
            };
            let mut load =
                report.map_or_else(Default::default, |report| placer.compute_load(report));
            load.is_full |= refusing_shards.contains(&shard);
            load
        }));
        let random_value = self.context.environment.generate_u64();
        Some(placer.choose_shard(request.parent, is_directory, loads, random_value))
            .filter(|shard| *shard != self.context.shard)
    }
}

enum Planned {
    /// The plan, and the id of the requesting mount.
    Ready(Plan, u64),
    Failed(Error),
    /// The request already has a result, or its session has expired.
    Concluded,
    /// The plan needs an entry of another shard, or a more recent one.
    Incomplete,
}

/// Plans on the local state, which may be stale. Returns `None` while an intent blocks the plan.
fn plan_request(state: &ShardState, id: RequestId, change: &NamespaceChange) -> Option<Planned> {
    let (Ok(None), Ok(mount_id)) = (
        state.sessions.find_result(id),
        state.sessions.get_mount_id(id.session),
    ) else {
        return Some(Planned::Concluded);
    };
    match state.plan_operation(change) {
        Ok(plan) => Some(Planned::Ready(plan, mount_id)),
        Err(Refusal::Failed(error)) => Some(Planned::Failed(error)),
        Err(Refusal::Blocked) => None,
        Err(_) => Some(Planned::Incomplete),
    }
}
