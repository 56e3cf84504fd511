//! Group commit: a leader appends its proposals in batches, one batch at a time.
//!
//! A drive flushes one batch at a time anyway. So further batches in flight would commit little
//! sooner, and each would cost a message to and from every follower.

use std::any::Any;
use std::time::Duration;

use futures::TryStreamExt;
use openraft::raft::WriteOption;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::types::{EncodedCommand, Raft};

/// A batch waits for the callers of the previous one for this fraction of a commit's time. A caller
/// that just misses a batch waits for two commits.
const GATHERING_DIVISOR: u32 = 4;
/// The resolution of tokio's timers.
const MIN_GATHERING_TIME: Duration = Duration::from_millis(1);

type Response = Box<dyn Any + Send>;

struct Proposal {
    term: u64,
    command: EncodedCommand,
    reply: oneshot::Sender<Response>,
}

/// Its length is bounded by the callers' permits.
pub(crate) struct ProposalQueue {
    sender: mpsc::UnboundedSender<Proposal>,
    _task: AbortOnDropHandle<()>,
}

impl ProposalQueue {
    pub fn new(raft: Raft) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        let task = tokio::spawn(append_batches(raft, receiver));
        Self {
            sender,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Returns `None` if `term` has ended. `command` is appended in that term or not at all.
    pub async fn commit_command(&self, term: u64, command: EncodedCommand) -> Option<Response> {
        let (reply, response) = oneshot::channel();
        let proposal = Proposal {
            term,
            command,
            reply,
        };
        self.sender.send(proposal).ok()?;
        response.await.ok()
    }
}

async fn append_batches(raft: Raft, mut receiver: mpsc::UnboundedReceiver<Proposal>) {
    let gather = std::env::var("X_GATHER").is_ok();
    let interval = Duration::from_millis(std::env::var("X_INTERVAL").map_or(2, |v| v.parse().unwrap()));
    let mut batch = Vec::new();
    while !batch.is_empty() || receiver.recv_many(&mut batch, usize::MAX).await > 0 {
        let (start_time, batch_size) = (Instant::now(), batch.len());
        let Some(commit) = append_batch(&raft, std::mem::take(&mut batch)).await else {
            continue;
        };
        let is_committed = timeout(interval, commit).await.is_ok();
        let expected_size = batch_size + receiver.len();
        if gather && is_committed && start_time.elapsed() / GATHERING_DIVISOR >= MIN_GATHERING_TIME {
            let gather_proposals = async {
                while batch.len() < expected_size
                    && receiver.recv_many(&mut batch, usize::MAX).await > 0
                {}
            };
            let _ = timeout(MIN_GATHERING_TIME, gather_proposals).await;
        }
    }
}

/// Returns the task that answers the proposals. It drops the replies of those that fail.
async fn append_batch(raft: &Raft, mut batch: Vec<Proposal>) -> Option<JoinHandle<Option<()>>> {
    let term = batch.iter().map(|proposal| proposal.term).max()?;
    batch.retain(|proposal| proposal.term == term);
    let commands = Vec::from_iter(batch.iter().map(|proposal| proposal.command.clone()));
    let results = raft.client_write_many(commands, WriteOption::expect_leader(term));
    let mut results = results.await.ok()?;
    Some(tokio::spawn(async move {
        for proposal in batch {
            let response = results.try_next().await.ok()??.ok()?.response;
            let _ = proposal.reply.send(response.value.into_inner()?);
        }
        Some(())
    }))
}
