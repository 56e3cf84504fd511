//! Sends a replica's Raft messages, and records which peers respond.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use shinglefs_protocol::{Error, Request, Result};
use tokio::time::{Instant, timeout_at};

use crate::contacts::PeerReport;
use crate::messages::{Append, Envelope, RequestVote, SnapshotStep};
use crate::replica::Replica;
use crate::state_machine::{Snapshot, SnapshotData};
use crate::types::{Member, RaftTypes, ReplicaId, Vote};

/// Unacknowledged append requests per follower. Entries accumulate into larger requests behind it.
const PIPELINE_DEPTH: usize = 16;
/// How long a request that only advances the commit index waits for a request that supersedes it.
const COMMIT_NOTIFICATION_DELAY: Duration = Duration::from_millis(5);
const APPEND_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const SNAPSHOT_STEP_TIMEOUT: Duration = Duration::from_secs(20);

type RaftResult<T> = std::result::Result<T, RPCError<RaftTypes>>;

pub(crate) struct ConnectionFactory(pub Arc<Replica>);

impl RaftNetworkFactory<RaftTypes> for ConnectionFactory {
    type Network = PeerConnection;

    async fn new_client(&mut self, _: ReplicaId, target: &Member) -> PeerConnection {
        PeerConnection {
            replica: self.0.clone(),
            target: target.clone(),
        }
    }
}

pub(crate) struct PeerConnection {
    pub replica: Arc<Replica>,
    pub target: Member,
}

fn convert_error(error: Error) -> RPCError<RaftTypes> {
    Unreachable::new(&error).into()
}

/// Omits a request without entries if another follows soon, because that one carries the commit
/// index too. Nothing waits for a follower to apply, and this halves the messages of a busy group.
fn coalesce_commit_notifications(
    requests: impl Stream<Item = AppendEntriesRequest<RaftTypes>> + Unpin,
) -> impl Stream<Item = AppendEntriesRequest<RaftTypes>> {
    // The first request of a stream may be a probe, whose response the leader waits for.
    futures::stream::unfold(
        (requests.fuse(), true),
        |(mut requests, is_first)| async move {
            let mut request = requests.next().await?;
            let deadline = Instant::now() + COMMIT_NOTIFICATION_DELAY;
            while !is_first
                && request.entries.is_empty()
                && let Ok(Some(next)) = timeout_at(deadline, requests.next()).await
            {
                request = next;
            }
            Some((request, (requests, false)))
        },
    )
}

impl PeerConnection {
    pub async fn call<B, T>(&self, body: B, payload: Vec<Bytes>, timeout: Duration) -> Result<T>
    where
        Envelope<B>: Request<Response = Option<T>>,
    {
        let Self { replica, target } = self;
        replica.context.store.check_failure()?;
        let envelope = Envelope {
            group: replica.group,
            target: target.replica,
            sender: replica.member.clone(),
            body,
        };
        let address = replica.context.directory.lock().resolve_address(target);
        let (response, _) = replica
            .context
            .rpc
            .call_with_payload(&address, &envelope, payload, timeout)
            .await?;
        replica
            .contacts
            .lock()
            .record_response(target.replica, response.is_some());
        response.ok_or_else(|| Error::Unavailable {
            reason: format!(
                "{} has no replica {:016x} of the {}",
                target.node, target.replica, replica.group
            ),
        })
    }

    pub fn is_local(&self) -> bool {
        self.target.replica == self.replica.member.replica
    }

    pub async fn call_with_term_timeout<B, T>(&self, body: B) -> Result<T>
    where
        Envelope<B>: Request<Response = Option<T>>,
    {
        let timeout = self.replica.context.config.get_term_timeout();
        self.call(body, Vec::new(), timeout).await
    }

    /// Like [`Self::call`], but fails if the term of `vote` has timed out before the response arrives.
    async fn call_in_term<B, T>(
        &self,
        vote: Vote,
        body: B,
        payload: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<T>
    where
        Envelope<B>: Request<Response = Option<T>>,
    {
        let check_term = || self.replica.contacts.lock().check_term(vote.leader_id.term);
        check_term()?;
        let response = self.call(body, payload, timeout).await?;
        check_term().map(|()| response)
    }

    async fn send_append(
        &self,
        request: AppendEntriesRequest<RaftTypes>,
        is_pipelined: bool,
    ) -> RaftResult<AppendResult<RaftTypes>> {
        // The next heartbeat is sent only after this one has returned.
        let is_heartbeat = request.entries.is_empty() && !is_pipelined;
        let timeout = if is_heartbeat {
            self.replica.context.config.get_response_timeout()
        } else {
            APPEND_TIMEOUT
        };
        let generations =
            (self.replica.list_append_generations(is_pipelined)).map_err(convert_error)?;
        let start_time = Instant::now();
        let (vote, first_index) = (request.vote, request.prev_log_id.next_index());
        let append = Append {
            request,
            is_pipelined,
            generations,
            released_log_id: self.replica.apply_gate.get_released_entry(),
        };
        let mut min_index = self.replica.min_replicated_index.subscribe();
        let response = tokio::select! {
            biased;
            _ = min_index.wait_for(|&min_index| first_index < min_index), if !is_heartbeat => {
                Err(Error::Unavailable { reason: format!("entry {first_index} is about to be purged") })
            }
            response = self.call_in_term(vote, append, Vec::new(), timeout) => response,
        };
        let reply = response.map_err(convert_error)?;
        (self.replica.raise_generations(reply.generations)).map_err(convert_error)?;
        let mut contacts = self.replica.contacts.lock();
        contacts.record_drive_state(self.target.replica, reply.is_drive_full);
        let report = PeerReport {
            readiness: reply.readiness,
            verification: reply.verification,
            fill_ratio: reply.fill_ratio,
            delay: reply.delay,
            stall_duration: reply.stall_duration,
        };
        let round_trip = start_time.elapsed().saturating_sub(reply.handling_duration);
        let round_trip = self.replica.context.delays.subtract_queueing(round_trip);
        (contacts.round_trips).record_reply(self.target.replica, round_trip);
        contacts.record_report(self.target.replica, report);
        contacts.record_verification(self.target.replica, reply.verification, reply.max_pinned_id);
        Ok(reply.response.into())
    }

    /// Returns the target's vote. Reads the next chunk while it sends the current one.
    async fn send_snapshot(&self, vote: Vote, snapshot: Snapshot) -> Result<Vote> {
        // The target would lose its own state, and add to the count of this one in a comparison.
        if self.replica.is_divergent() {
            let reason = format!("the leader of the {} is divergent", self.replica.group);
            return Err(Error::Unavailable { reason });
        }
        let transfer_id = self.replica.context.environment.generate_u64();
        let (meta, mut chunks) = match self.replica.is_out_of_space.load(Ordering::Relaxed) {
            // The stored snapshot and the log after it would fill the target's drive too.
            true => self.replica.read_running(|_, adapter| {
                let applied = adapter.applied.read();
                let (meta, state) = (applied.meta.clone(), applied.state.clone_state());
                drop(applied);
                (
                    meta,
                    stream::iter(state.encode_chunks().map(Ok)).fuse().boxed(),
                )
            })?,
            false => {
                let chunks = snapshot.snapshot.file.read_paced_chunks();
                (snapshot.meta, chunks.fuse().boxed())
            }
        };
        let mut next_chunk = chunks.try_next().await;
        let mut index = 0;
        loop {
            // The state in memory is intact, so an unreadable snapshot is written again.
            let chunk = next_chunk.inspect_err(|_| self.replica.snapshot_request.notify_one())?;
            let is_last = chunk.is_none();
            let step = SnapshotStep {
                vote,
                transfer_id,
                index,
                meta: is_last.then(|| meta.clone()),
            };
            let payload = chunk.map(Bytes::from).into_iter().collect();
            let response;
            (response, next_chunk) = futures::join!(
                self.call_in_term(vote, step, payload, SNAPSHOT_STEP_TIMEOUT),
                chunks.try_next()
            );
            let target_vote = response?;
            if is_last {
                return Ok(target_vote);
            }
            index += 1;
        }
    }
}

impl RaftNetworkV2<RaftTypes> for PeerConnection {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftResult<AppendResult<RaftTypes>> {
        self.send_append(request, false).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RaftResult<BoxStream<'s, RaftResult<AppendResult<RaftTypes>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<RaftTypes>> + Send + Unpin + 'static,
    {
        let connection = &*self;
        let calls = coalesce_commit_notifications(requests)
            .enumerate()
            .map(move |(index, request)| connection.send_append(request, index > 0));
        Box::pin(std::future::ready(Ok(calls
            .buffered(PIPELINE_DEPTH)
            .boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftResult<VoteResponse<RaftTypes>> {
        let timeout = self.replica.context.config.get_term_timeout();
        let response = self.call_in_term(
            request.vote,
            RequestVote {
                request,
                is_pre_vote: false,
            },
            Vec::new(),
            timeout,
        );
        response.await.map_err(convert_error)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftResult<VoteResponse<RaftTypes>> {
        let timeout = self.replica.context.config.get_response_timeout();
        (self.replica.contacts.lock().silent_peers).insert(self.target.replica);
        self.call(
            RequestVote {
                request,
                is_pre_vote: true,
            },
            Vec::new(),
            timeout,
        )
        .await
        .map_err(convert_error)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> std::result::Result<SnapshotResponse<RaftTypes>, StreamingError<RaftTypes>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            result = self.send_snapshot(vote, snapshot) => match result {
                Ok(vote) => Ok(SnapshotResponse::new(vote)),
                Err(error) => Err(Unreachable::new(&error).into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<RaftTypes>,
        _: RPCOption,
    ) -> RaftResult<TransferLeaderResponse<RaftTypes>> {
        let timeout = self.replica.context.config.get_term_timeout();
        self.call(request, Vec::new(), timeout)
            .await
            .map_err(convert_error)
    }
}
