//! The periodic work of a leader. All of it is driven by replicated state, so a new leader resumes
//! it, and a failed attempt is repeated at the next tick.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::Result;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::ShardLeader;
use crate::transaction::TransactionId;

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// An intent or decision that outlasts one interval is assumed to have lost its message.
const RECOVERY_INTERVAL: Duration = Duration::from_millis(250);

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
        self.allocation.advance_allocator();
        self.context
            .spawn_in_term(self.allocation.clone().run_allocator());
        self.context.spawn_in_term(self.clone().run_expiry());
        self.context
            .spawn_in_term(self.range_leases.clone().run_holder_logging());
        self.context
            .spawn_in_term(self.garbage.clone().run_garbage_collection());
        self.context
            .spawn_in_term(self.clone().run_transaction_recovery());
        self.context
            .spawn_in_term(self.zone_tasks.clone().run_zone_tasks());
        self.context
            .spawn_in_term(self.locks.clone().run_lock_queue_recording());
        self.context
            .spawn_in_term(self.quotas.clone().run_quota_exchange());
        self.context
            .spawn_in_term(self.quotas.clone().run_tree_scans());
        self.context
            .spawn_in_term(self.quotas.clone().run_link_searches());
    }

    async fn run_expiry(self: Arc<Self>) {
        loop {
            sleep(EXPIRY_INTERVAL).await;
            self.context.capacity.request_rate.decay_average();
            self.context.leases.remove_expired_leases();
            self.columns.expire_pending_columns();
            self.credits.expire_credits();
            if let Err(error) = self.sessions.expire_sessions(EXPIRY_INTERVAL).await {
                tracing::debug!(shard = %self.context.shard, %error, "expiry failed");
            }
        }
    }

    async fn run_transaction_recovery(self: Arc<Self>) {
        let (mut intent_tasks, mut decision_tasks) = (RecoveryTasks::new(), RecoveryTasks::new());
        // A previous leader's transactions are recovered at once.
        let (intents, decisions) = self.context.group.read(|state| {
            (
                state.intents.list_intents(),
                state.intents.decisions().clone(),
            )
        });
        intent_tasks.extend(intents.into_iter().map(|transaction| (transaction, None)));
        decision_tasks.extend(decisions.keys().map(|transaction| (*transaction, None)));
        loop {
            let intents = self
                .context
                .group
                .read(|state| state.intents.list_intents());
            update_recovery_tasks(&mut intent_tasks, intents, |transaction| {
                self.intents.clone().resolve_intent(transaction)
            });
            let decisions = self
                .context
                .group
                .read(|state| state.intents.decisions().clone());
            update_recovery_tasks(
                &mut decision_tasks,
                decisions.keys().copied(),
                |transaction| {
                    let shards = decisions[&transaction]
                        .iter()
                        .map(|(shard, _)| *shard)
                        .collect();
                    self.coordinator
                        .clone()
                        .notify_participants(transaction, shards)
                },
            );
            sleep(RECOVERY_INTERVAL).await;
        }
    }
}
