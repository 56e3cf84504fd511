//! A shard's part in the transactions that another shard coordinates.

use std::sync::Arc;

use shinglefs_protocol::file::EntryTarget;
use shinglefs_protocol::{InodeId, Result};

use super::context::LeaderContext;
use super::credits::CreditService;
use super::quotas::QuotaService;
use crate::state::{Action, Applied, Refusal, ShardState};
use crate::transaction::{
    FindAncestor, FinishTransaction, GetDecision, PrepareTransaction, ReadEntry, TransactionId,
    Vote,
};

/// Bounds the work of one `FindAncestor`.
const MAX_ANCESTOR_STEP_COUNT: usize = 1024;

/// Converts a read for `LeaderContext::wait_until`: `None` while an intent blocks it.
fn wait_if_blocked<T>(result: Result<T, Refusal>) -> Option<Result<T>> {
    match result {
        Ok(value) => Some(Ok(value)),
        Err(Refusal::Failed(error)) => Some(Err(error)),
        Err(_) => None,
    }
}

pub struct IntentService {
    context: Arc<LeaderContext>,
    credits: Arc<CreditService>,
    quotas: Arc<QuotaService>,
}

impl IntentService {
    pub fn new(
        context: Arc<LeaderContext>,
        credits: Arc<CreditService>,
        quotas: Arc<QuotaService>,
    ) -> Self {
        Self {
            context,
            credits,
            quotas,
        }
    }

    pub async fn prepare_transaction(
        self: Arc<Self>,
        request: PrepareTransaction,
    ) -> Result<Option<Vote>> {
        self.context.confirm_leadership().await?;
        let (vote, checked) = self.context.group.read(|state| {
            (
                state.intents.find_vote(request.transaction),
                state.check_steps(&request.steps),
            )
        });
        match checked {
            _ if vote.is_some() => return Ok(vote),
            Ok(_) => {}
            Err(Refusal::Failed(error)) => return Err(error),
            Err(_) => return Ok(None),
        }
        if (request.steps.iter()).any(|step| step.find_new_inode().is_some()) {
            self.quotas.check_quotas_known()?;
        }
        let _hold = self.credits.hold_restored_space(&request.steps).await?;
        let transaction = request.transaction;
        let applied = self.quotas.propose(Action::Prepare(request)).await?;
        tracing::trace!(?transaction, "intent applied");
        Ok(match applied {
            Ok(Applied::Prepared(vote)) => Some(vote),
            _ => None,
        })
    }

    pub async fn finish_transaction(self: Arc<Self>, request: FinishTransaction) -> Result<()> {
        // An abort needs no log entry here: an intent that appears later asks for its decision.
        let (has_intent, new_file) = self.context.group.read(|state| {
            let has_intent = state.intents.find_vote(request.transaction).is_some();
            (
                has_intent,
                state.intents.find_prepared_file(request.transaction),
            )
        });
        if !has_intent && request.committed_sequence.is_none() {
            return Ok(());
        }
        let transaction = request.transaction;
        if let Some(inode) = new_file {
            self.context
                .soft_state
                .lock()
                .handles
                .expect_first_open(inode);
        }
        self.context.commit_action(Action::Finish(request)).await?;
        tracing::trace!(?transaction, "intent finished");
        Ok(())
    }

    /// Finishes an intent whose coordinator has not sent the decision.
    pub async fn resolve_intent(self: Arc<Self>, transaction: TransactionId) -> Result<()> {
        let shard = self.context.shard;
        let committed_sequence = self
            .context
            .call_shard(&GetDecision {
                transaction,
                participant: shard,
            })
            .await?;
        self.finish_transaction(FinishTransaction {
            shard,
            transaction,
            committed_sequence,
        })
        .await
    }

    pub async fn read_entry(self: Arc<Self>, request: ReadEntry) -> Result<Option<EntryTarget>> {
        self.context.confirm_leadership().await?;
        let read =
            |state: &ShardState| wait_if_blocked(state.read_entry(request.parent, &request.name));
        self.context
            .wait_until(&self.context.intent_finished, read)
            .await
    }

    pub async fn find_ancestor(self: Arc<Self>, request: FindAncestor) -> Result<InodeId> {
        self.context.confirm_leadership().await?;
        let mut ancestor = request.directory;
        for _ in 0..MAX_ANCESTOR_STEP_COUNT {
            let read = move |state: &ShardState| {
                wait_if_blocked(state.read_parent(ancestor, request.transaction))
            };
            ancestor = self
                .context
                .wait_until(&self.context.intent_finished, read)
                .await?;
            if [InodeId::ROOT, request.stop_at].contains(&ancestor)
                || ancestor.shard() != self.context.shard
            {
                break;
            }
        }
        Ok(ancestor)
    }
}
