//! Group commit: a leader appends its proposals in batches.
//!
//! Each append costs a message to and from every follower, whose drives flush in batches anyway.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use openraft::raft::WriteOption;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::replica::Replica;
use crate::state_machine::Raft;
use crate::types::EncodedCommand;

/// Up to this many batches are appended at once. A delay would make serial callers miss a flush.
const MAX_UNPACED_BATCH_COUNT: usize = 8;
/// Further batches follow at this interval, which is half a flush of a hard disk.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);

type Response = Box<dyn Any + Send>;

struct Proposal {
    term: u64,
    command: EncodedCommand,
    time: Instant,
    reply: oneshot::Sender<Response>,
}

/// Its length is bounded by the callers' permits.
pub(crate) struct ProposalQueue {
    sender: mpsc::UnboundedSender<Proposal>,
    _task: AbortOnDropHandle<()>,
}

impl ProposalQueue {
    pub fn new(raft: Raft, replica: Arc<Replica>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let task = tokio::spawn(append_batches(raft, replica, receiver));
        Self {
            sender,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Returns `None` if `term` has ended. `command` is appended in that term or not at all.
    pub async fn commit_command(
        &self,
        term: u64,
        command: EncodedCommand,
        time: Instant,
    ) -> Option<Response> {
        let (reply, response) = oneshot::channel();
        let proposal = Proposal {
            term,
            command,
            time,
            reply,
        };
        self.sender.send(proposal).ok()?;
        response.await.ok()
    }
}

async fn append_batches(
    raft: Raft,
    replica: Arc<Replica>,
    mut receiver: mpsc::UnboundedReceiver<Proposal>,
) {
    let (mut batch, mut commits) = (Vec::new(), JoinSet::new());
    while receiver.recv_many(&mut batch, usize::MAX).await > 0 {
        if let Some(commit) = append_batch(&raft, replica.clone(), std::mem::take(&mut batch)).await
        {
            commits.spawn(commit);
        }
        while commits.try_join_next().is_some() {}
        if commits.len() > MAX_UNPACED_BATCH_COUNT {
            let _ = timeout(BATCH_INTERVAL, commits.join_next()).await;
        }
    }
}

/// Returns the future that answers the proposals. It drops the replies of those that fail.
async fn append_batch(
    raft: &Raft,
    replica: Arc<Replica>,
    mut batch: Vec<Proposal>,
) -> Option<impl Future<Output = Option<()>> + use<>> {
    let term = batch.iter().map(|proposal| proposal.term).max()?;
    batch.retain(|proposal| proposal.term == term);
    let commands = Vec::from_iter(batch.iter().map(|proposal| proposal.command.clone()));
    let append_time = Instant::now();
    let results = raft.client_write_many(commands, WriteOption::expect_leader(term));
    let mut results = results.await.ok()?;
    Some(async move {
        for proposal in batch {
            let result = results.try_next().await.ok()??.ok()?;
            let _ = proposal.reply.send(result.response.value.into_inner()?);
            replica.log_slow_commit(result.log_id, proposal.time, append_time);
        }
        Some(())
    })
}
