//! The periodic work of a leader. All of it is driven by replicated state, so a new leader resumes
//! it, and a failed attempt is repeated at the next tick.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::Result;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::ShardLeader;
use crate::state::{Action, Garbage, ShardState};
use crate::transaction::TransactionId;

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
pub const GARBAGE_INTERVAL: Duration = Duration::from_millis(100);
/// An intent or decision that outlasts one interval is assumed to have lost its message.
const RECOVERY_INTERVAL: Duration = Duration::from_millis(250);
/// The most items of each kind in one log entry.
const MAX_GARBAGE_COUNT: usize = 4096;

/// The transactions that existed at the previous tick, each with its recovery task if started.
type RecoveryTasks = BTreeMap<TransactionId, Option<AbortOnDropHandle<Result<()>>>>;

/// Keeps a task from `recover` running for each of `transactions` that `tasks` already had.
fn update_recovery_tasks<F: Future<Output = Result<()>> + Send + 'static>(
    tasks: &mut RecoveryTasks,
    transactions: impl IntoIterator<Item = TransactionId>,
    recover: impl Fn(TransactionId) -> F,
) {
    let mut previous_tasks = std::mem::take(tasks);
    for transaction in transactions {
        let task = previous_tasks.remove(&transaction).map(|task| {
            task.filter(|task| !task.is_finished())
                .unwrap_or_else(|| AbortOnDropHandle::new(tokio::spawn(recover(transaction))))
        });
        tasks.insert(transaction, task);
    }
}

impl ShardLeader {
    pub(super) fn start_background_tasks(self: &Arc<Self>) {
        self.advance_allocator();
        self.spawn_in_term(self.clone().run_allocator());
        self.spawn_in_term(self.clone().run_expiry());
        self.spawn_in_term(self.clone().run_holder_logging());
        self.spawn_in_term(self.clone().run_garbage_collection());
        self.spawn_in_term(self.clone().run_transaction_recovery());
        self.spawn_in_term(self.clone().run_zone_tasks());
        self.spawn_in_term(self.clone().run_lock_queue_recording());
        self.spawn_in_term(self.clone().run_quota_exchange());
        self.spawn_in_term(self.clone().run_tree_scans());
        self.spawn_in_term(self.clone().run_link_searches());
    }

    async fn run_expiry(self: Arc<Self>) {
        loop {
            sleep(EXPIRY_INTERVAL).await;
            self.request_rate.decay_average();
            self.leases.remove_expired_leases();
            self.expire_pending_columns();
            self.expire_credits();
            if let Err(error) = self.expire_sessions(EXPIRY_INTERVAL).await {
                tracing::debug!(shard = %self.shard, %error, "expiry failed");
            }
        }
    }

    async fn run_garbage_collection(self: Arc<Self>) {
        loop {
            match self.collect_garbage().await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(shard = %self.shard, %error, "garbage collection failed")
                }
            }
            sleep(GARBAGE_INTERVAL).await;
        }
    }

    /// Whether the data of deleted files will be freed without any program's action.
    pub(super) fn is_freeing_space(&self) -> bool {
        let soft = self.soft_state.lock();
        self.group.read(|state| {
            let mut orphans = soft.handles.list_unused_orphans(state.orphans());
            let has_data = |inode| {
                (state.inodes.get_attributes(inode)).is_ok_and(|file| file.allocated_bytes > 0)
            };
            state.extents.has_discarded_extents() || orphans.any(has_data)
        })
    }

    /// Commits one batch, and returns whether more remains. The commit also settles earlier proposals.
    async fn collect_garbage(&self) -> Result<bool> {
        let orphans = self.group.read(ShardState::list_deletable_orphans);
        let horizon_ns = self.compute_trash_horizon();
        let (garbage, indeterminate_count, is_in_doubt) = {
            let soft = &mut *self.soft_state.lock();
            if !orphans.is_empty() {
                // The request that created an orphan may have been cancelled before it added its handle.
                let recorded_handles = self
                    .group
                    .read(|state| state.sessions.list_recorded_handles());
                soft.handles.add_recorded_handles(recorded_handles);
            }
            let garbage = Garbage {
                trash_horizon_ns: Some(horizon_ns),
                orphans: soft.handles.choose_orphans(&orphans, MAX_GARBAGE_COUNT),
                decisions: soft
                    .finished_decisions
                    .iter()
                    .copied()
                    .take(MAX_GARBAGE_COUNT)
                    .collect(),
                zone_tasks: soft
                    .finished_zone_tasks
                    .iter()
                    .copied()
                    .take(MAX_GARBAGE_COUNT)
                    .collect(),
            };
            let indeterminate_count = soft.indeterminate_proposal_count;
            (
                garbage,
                indeterminate_count,
                soft.settled_proposal_count < indeterminate_count,
            )
        };
        let counts = [
            garbage.orphans.len(),
            garbage.decisions.len(),
            garbage.zone_tasks.len(),
        ];
        let has_removals = |state: &ShardState| {
            state.extents.has_discarded_extents() || state.trash.has_item_up_to(horizon_ns)
        };
        if counts == [0; 3] && !is_in_doubt && !self.group.read(has_removals) {
            return Ok(false);
        }
        self.commit_action(Action::CollectGarbage(garbage)).await?;
        self.zone_tasks_changed.notify_one();
        let mut soft = self.soft_state.lock();
        soft.settled_proposal_count = indeterminate_count;
        soft.finished_decisions.drain(..counts[1]);
        soft.finished_zone_tasks.drain(..counts[2]);
        let (deferred_count, has_removals) = self.group.read(|state| {
            (
                soft.handles.release_chosen(state.orphans()),
                has_removals(state),
            )
        });
        Ok(counts.contains(&MAX_GARBAGE_COUNT)
            || has_removals
            || (1..counts[0]).contains(&deferred_count))
    }

    async fn run_transaction_recovery(self: Arc<Self>) {
        let (mut intent_tasks, mut decision_tasks) = (RecoveryTasks::new(), RecoveryTasks::new());
        // A previous leader's transactions are recovered at once.
        let (intents, decisions) = self.group.read(|state| {
            (
                state.intents.list_intents(),
                state.intents.decisions().clone(),
            )
        });
        intent_tasks.extend(intents.into_iter().map(|transaction| (transaction, None)));
        decision_tasks.extend(decisions.keys().map(|transaction| (*transaction, None)));
        loop {
            let intents = self.group.read(|state| state.intents.list_intents());
            update_recovery_tasks(&mut intent_tasks, intents, |transaction| {
                self.clone().resolve_intent(transaction)
            });
            let decisions = self.group.read(|state| state.intents.decisions().clone());
            update_recovery_tasks(
                &mut decision_tasks,
                decisions.keys().copied(),
                |transaction| {
                    let shards = decisions[&transaction]
                        .iter()
                        .map(|(shard, _)| *shard)
                        .collect();
                    self.clone().notify_participants(transaction, shards)
                },
            );
            sleep(RECOVERY_INTERVAL).await;
        }
    }
}
