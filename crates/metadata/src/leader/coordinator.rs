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
use shinglefs_protocol::file::DIRECTORY_LEASE_DURATION;
use shinglefs_protocol::session::RequestId;
use shinglefs_protocol::{Error, FileError, InodeId, Result, ShardId};
use tokio::time::Instant;

use super::ShardLeader;
use super::keyed_mutex::KeyedGuard;
use crate::state::{
    Change, NamespaceChange, Operation, Participant, Plan, Refusal, RequestResult, ShardState,
};
use crate::transaction::{
    FindAncestor, FinishTransaction, GetDecision, PrepareTransaction, ReadEntry, Step,
    TransactionId,
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// After two conflicts a retry also waits as long as its attempt took, up to this. Attempts that
/// hold an intent while they wait out a lease would otherwise abort each other for ever.
const MAX_ATTEMPT_BACKOFF: Duration = DIRECTORY_LEASE_DURATION.saturating_mul(3);

/// Returns the entry that `operation` changes on the coordinator.
fn get_entry_key(operation: &Operation) -> (InodeId, Bytes) {
    match operation {
        Operation::Create(request) => (request.parent, request.name.clone()),
        Operation::Link(request) => (request.parent, request.name.clone()),
        Operation::Remove(request) => (request.parent, request.name.clone()),
        Operation::Rename(request) => (request.source_parent, request.source_name.clone()),
    }
}

impl ShardLeader {
    pub(crate) async fn change_namespace(
        self: Arc<Self>,
        id: RequestId,
        mut operation: Operation,
    ) -> Result<RequestResult> {
        if let Operation::Create(request) = &mut operation {
            let shard_count = || self.cluster.get_map().shards.len();
            request
                .directory_shard
                .take_if(|shard| usize::from(shard.0) >= shard_count());
        }
        let mut retry_delay = MIN_RETRY_DELAY;
        // Held during the backoff too, or the client's resent requests would retry meanwhile.
        let mut name_guard = None;
        let result = loop {
            let start_time = Instant::now();
            match self.try_operation(id, &operation, &mut name_guard).await {
                Ok(Some(result)) => break result,
                Ok(None) => {
                    let mut delay = retry_delay;
                    if retry_delay > MIN_RETRY_DELAY * 2 {
                        delay += start_time.elapsed().min(MAX_ATTEMPT_BACKOFF);
                    }
                    tokio::time::sleep(self.environment.add_jitter(delay)).await;
                    retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
                }
                Err(error) => {
                    // A directory whose shard is full or unreachable is created on this one.
                    if let Operation::Create(request) = &mut operation
                        && request.directory_shard.take().is_some()
                    {
                        continue;
                    }
                    break self.clone().record_failure(id, error).await?;
                }
            }
        };
        if let Some((sequence, inode)) = result.handle {
            self.soft_state
                .lock()
                .handles
                .add_handle(id.session, sequence, inode);
        }
        Ok(result)
    }

    /// Makes one attempt. Returns `None` after a conflict.
    async fn try_operation<'a>(
        self: &'a Arc<Self>,
        id: RequestId,
        operation: &Operation,
        name_guard: &mut Option<KeyedGuard<'a, (InodeId, Bytes)>>,
    ) -> Result<Option<RequestResult>> {
        let mut change = Box::new(NamespaceChange {
            operation: operation.clone(),
            creation_time: self.environment.get_wall_time().into(),
            hash_seed: self.environment.generate_u64(),
            observed_entries: None,
            expired_leases: Vec::new(),
            transaction: TransactionId::default(),
            participants: Vec::new(),
        });
        let (plan, mount_id) = loop {
            let planned = self.wait_until(&self.intent_finished, |state| {
                plan_request(state, id, &change)
            });
            match planned.await {
                Planned::Ready(plan, mount_id)
                    if plan.prepared_steps.is_empty() || name_guard.is_some() =>
                {
                    break (plan, mount_id);
                }
                Planned::Failed(error) if change.observed_entries.is_some() => {
                    return self.confirm_failure(change, error, |_| true).await;
                }
                // The state machine finds the same result, or else refuses the change as outdated.
                Planned::Failed(_) | Planned::Concluded => {
                    *name_guard = None;
                    return self.try_change(id, Change::Namespace(change)).await;
                }
                _ if name_guard.is_none() => {
                    *name_guard = Some(self.name_mutex.lock(get_entry_key(operation)).await);
                }
                _ if change.observed_entries.is_none()
                    && self.observe_entries(&mut change).await? => {}
                _ => return Ok(None),
            }
        };
        change.expired_leases.clone_from(&plan.lease_keys);
        let lease_block = self.block_leases(plan.lease_keys, mount_id);
        if matches!(operation, Operation::Rename(_)) {
            self.transfer_leases(&plan.local_steps, mount_id).await;
        }
        if plan.prepared_steps.is_empty() {
            lease_block.wait_for_expiry().await;
            return self.try_change(id, Change::Namespace(change)).await;
        }

        let transaction = {
            let mut soft = self.soft_state.lock();
            soft.last_transaction_sequence += 1;
            change.transaction = TransactionId {
                coordinator: self.shard,
                term: self.term,
                sequence: soft.last_transaction_sequence,
            };
            soft.undecided_transactions.insert(change.transaction);
            change.transaction
        };
        let undecided_guard =
            self.create_guard(move |soft| _ = soft.undecided_transactions.remove(&transaction));
        let shards = Vec::from_iter(plan.prepared_steps.keys().copied());
        let finish_transaction = || {
            drop(undecided_guard);
            self.spawn_in_term(self.clone().notify_participants(transaction, shards));
        };
        let result = match self
            .prepare_participants(transaction, mount_id, plan.prepared_steps.clone())
            .await
        {
            Ok(Some(participants)) => {
                tracing::trace!(?transaction, "transaction prepared");
                change.participants = participants;
                lease_block.wait_for_expiry().await;
                let result = self.try_change(id, Change::Namespace(change)).await;
                tracing::trace!(?transaction, "transaction decided");
                result
            }
            // These two depend on which directories the names denote.
            Err(error @ Error::File(FileError::NotEmpty | FileError::InvalidArgument))
                if matches!(operation, Operation::Remove(_) | Operation::Rename(_)) =>
            {
                // The entries cannot be read while this transaction's intents exist.
                finish_transaction();
                let is_plan_current = |change: &NamespaceChange| {
                    let current = self.group.read(|state| state.plan_operation(change));
                    current.is_ok_and(|current| {
                        current.local_steps == plan.local_steps
                            && current.prepared_steps == plan.prepared_steps
                    })
                };
                return self.confirm_failure(change, error, is_plan_current).await;
            }
            result => result.map(|_| None),
        };
        finish_transaction();
        result
    }

    /// Fails with `error`, which was derived from reads on several shards, if the entries are the
    /// same after those reads as before them and `is_plan_current` holds. Otherwise returns `None`.
    async fn confirm_failure(
        &self,
        mut change: Box<NamespaceChange>,
        error: Error,
        is_plan_current: impl FnOnce(&NamespaceChange) -> bool,
    ) -> Result<Option<RequestResult>> {
        if let Some(previous_entries) = change.observed_entries.take() {
            self.observe_entries(&mut change).await?;
            if change.observed_entries != Some(previous_entries) {
                return Ok(None);
            }
        }
        if is_plan_current(&change) {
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
            .group
            .read(|state| state.read_entry(request.source_parent, &request.source_name));
        let Ok(Some(source)) = source else {
            return Ok(false);
        };
        let read = ReadEntry {
            parent: request.target_parent,
            name: request.target_name.clone(),
        };
        change.observed_entries = Some((source, self.call_shard(&read).await?));
        Ok(true)
    }

    /// Returns `None` if a participant has a conflict.
    async fn prepare_participants(
        &self,
        transaction: TransactionId,
        mount_id: u64,
        steps_by_shard: BTreeMap<ShardId, Vec<Step>>,
    ) -> Result<Option<Vec<Participant>>> {
        let preparations = steps_by_shard.into_iter().map(|(shard, steps)| async move {
            let request = PrepareTransaction {
                shard,
                transaction,
                mount_id,
                steps,
            };
            let vote = self.call_shard(&request).await?;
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
            ancestor = self.call_shard(&request).await?;
        }
        Ok(())
    }

    /// Tells `shards` the outcome of a transaction that is no longer undecided.
    ///
    /// If that fails, a participant asks for the decision, or the background task repeats this.
    pub(super) async fn notify_participants(
        self: Arc<Self>,
        transaction: TransactionId,
        shards: Vec<ShardId>,
    ) -> Result<()> {
        let notifications = shards.into_iter().map(|shard| {
            let leader = &self;
            async move {
                let committed_sequence = leader.read_decision(transaction, shard)?;
                leader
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
            self.soft_state.lock().finished_decisions.push(transaction);
        }
        Ok(())
    }

    /// All entries of earlier terms are applied, so only this term's transactions can be undecided.
    fn read_decision(
        &self,
        transaction: TransactionId,
        participant: ShardId,
    ) -> Result<Option<u64>> {
        self.read_settled(|soft, state| {
            if transaction.term > self.term || soft.undecided_transactions.contains(&transaction) {
                return Err(Error::Unavailable {
                    reason: format!("{transaction:?} is undecided"),
                });
            }
            Ok(state.find_decision(transaction, participant))
        })
    }

    pub(crate) async fn get_decision(self: Arc<Self>, request: GetDecision) -> Result<Option<u64>> {
        self.confirm_leadership().await?;
        self.read_decision(request.transaction, request.participant)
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
    let (Ok(None), Ok(mount_id)) = (state.find_result(id), state.get_mount_id(id.session)) else {
        return Some(Planned::Concluded);
    };
    match state.plan_operation(change) {
        Ok(plan) => Some(Planned::Ready(plan, mount_id)),
        Err(Refusal::Failed(error)) => Some(Planned::Failed(error)),
        Err(Refusal::Outdated) => Some(Planned::Incomplete),
        Err(Refusal::Blocked) => None,
    }
}
