//! One replica on this node, and the handlers of the messages that it receives.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use openraft::async_runtime::WatchReceiver;
use openraft::errors::{InitializeError, RaftError};
use openraft::raft::{TransferLeaderRequest, TransferLeaderResponse, VoteResponse};
use openraft::{EntryPayload, LinearizerOption};
use parking_lot::{Mutex, RwLock};
use shinglefs_protocol::{Error, GroupId, NodeId, Result};
use tokio::sync::{Notify, watch};
use tokio::time::{Duration, Instant, sleep_until, timeout};

use crate::contacts::Contacts;
use crate::context::HostContext;
use crate::election::ElectionTimer;
use crate::messages::{Append, AppendReply, PollReplica, ReplicaReport, RequestVote};
use crate::rejoin::{ApplyGate, Generations, MinState};
use crate::slow_commits::CommitHistory;
use crate::snapshots::IncomingSnapshot;
use crate::state_machine::{Raft, RaftAdapter};
use crate::store::{RaftLog, StoreError};
use crate::types::{
    LogId, Member, Membership, RaftTypes, ReplicaId, Vote, create_membership, get_entry_size_bytes,
};

pub(crate) struct Replica {
    pub context: Arc<HostContext>,
    pub group: GroupId,
    pub member: Member,
    pub log: RaftLog,
    /// Whether the replica was read from the drive, and so may have lost state.
    pub is_restarted: bool,
    pub incarnation: u64,
    /// `Some` while Raft runs. Raft references this replica, so the supervisor clears it on exit.
    pub running: RwLock<Option<(Raft, RaftAdapter)>>,
    /// `Some` until a restarted replica has caught up.
    pub min_state: Mutex<Option<MinState>>,
    /// Whether the replica cannot rejoin without the answer of a silent node, however long that takes.
    pub is_blocked: AtomicBool,
    pub apply_gate: Arc<ApplyGate>,
    pub commit_history: CommitHistory,
    /// The peers to poll while the log is empty, learned from incoming messages.
    pub membership_hint: watch::Sender<Membership>,
    pub contacts: Mutex<Contacts>,
    pub election_timer: Mutex<ElectionTimer>,
    pub leadership: watch::Sender<Option<u64>>,
    pub incoming_snapshot: tokio::sync::Mutex<Option<IncomingSnapshot>>,
    pub snapshot_request: Notify,
    /// When this replica last applied an entry, had none to commit and refused none, or did not lead.
    pub progress_time: Mutex<Instant>,
    /// Requests with entries below this index fail, because openraft purges no entry that is in flight.
    pub min_replicated_index: watch::Sender<u64>,
    /// Whether the last snapshot did not fit on the drive.
    pub is_out_of_space: AtomicBool,
    /// Whether the latest entries or snapshot from a leader did not fit on the drive.
    pub is_drive_full: AtomicBool,
}

pub(crate) fn convert_raft_error(error: impl std::fmt::Display) -> Error {
    Error::Unavailable {
        reason: error.to_string(),
    }
}

impl Replica {
    pub fn new(
        context: Arc<HostContext>,
        group: GroupId,
        replica: ReplicaId,
        is_restarted: bool,
    ) -> Arc<Self> {
        Arc::new(Self {
            group,
            member: Member {
                replica,
                node: context.node,
                address: context.address.clone(),
                max_pinned_id: None,
            },
            log: RaftLog::new(context.store.clone(), replica),
            is_restarted,
            incarnation: context.environment.generate_u64(),
            running: RwLock::default(),
            min_state: Mutex::default(),
            is_blocked: AtomicBool::new(false),
            apply_gate: Arc::default(),
            commit_history: CommitHistory::default(),
            membership_hint: watch::Sender::default(),
            contacts: Mutex::new(Contacts::new(
                context.environment.clone(),
                context.config.get_term_timeout(),
            )),
            election_timer: Mutex::new(ElectionTimer::new()),
            leadership: watch::Sender::default(),
            incoming_snapshot: tokio::sync::Mutex::default(),
            snapshot_request: Notify::new(),
            progress_time: Mutex::new(Instant::now()),
            min_replicated_index: watch::Sender::default(),
            is_out_of_space: AtomicBool::new(false),
            is_drive_full: AtomicBool::new(false),
            context,
        })
    }

    pub fn read_running<T>(&self, read: impl FnOnce(&Raft, &RaftAdapter) -> T) -> Result<T> {
        let running = self.running.read();
        let (raft, adapter) = running.as_ref().ok_or_else(|| Error::Unavailable {
            reason: format!(
                "the replica of the {} on {} is not running",
                self.group, self.member.node
            ),
        })?;
        Ok(read(raft, adapter))
    }

    pub fn get_raft(&self) -> Result<Raft> {
        self.read_running(|raft, _| raft.clone())
    }

    /// Returns the term of the last vote, durable or not. Raft's metrics lag while that is written.
    pub fn get_stored_term(&self) -> u64 {
        let vote = (self.context.store).read_log(self.member.replica, |log| log.get_header().vote);
        vote.ok().flatten().map_or(0, |vote| vote.leader_id.term)
    }

    pub fn list_voters(&self) -> Result<Vec<Member>> {
        let metrics = self.get_raft()?.server_metrics();
        let membership = metrics.borrow_watched().membership_config.clone();
        let voters = membership.voter_ids();
        Ok(voters
            .filter_map(|voter| membership.get_node(&voter).cloned())
            .collect())
    }

    /// Returns the node from which the drive was moved or copied. Such a replica never takes part in
    /// Raft, because that node may still run one with the same id.
    pub fn find_other_owner(&self) -> Option<NodeId> {
        let stored = (self.context.store).read_log(self.member.replica, |log| log.get_membership());
        let owner = stored.ok()?.get_node(&self.member.replica)?.node;
        (owner != self.member.node).then_some(owner)
    }

    pub fn permits_candidate(&self, last_log_id: Option<LogId>) -> bool {
        self.min_state
            .lock()
            .is_none_or(|min_state| min_state.permits_candidate(last_log_id))
    }

    fn check_candidate(&self, last_log_id: Option<LogId>) -> Result<()> {
        if self.permits_candidate(last_log_id) {
            return Ok(());
        }
        Err(Error::Unavailable {
            reason: format!(
                "{} may have lost entries of the {} beyond {last_log_id:?}",
                self.member.node, self.group
            ),
        })
    }

    pub fn record_leader_contact(&self) {
        self.contacts.lock().leader_contact_time = Instant::now();
    }

    /// Ignores the `vote` of a deposed leader.
    fn restart_election_timer(&self, vote: Vote) {
        let lease = self.context.config.leader_lease;
        if vote.leader_id.term < self.get_stored_term() {
            return;
        }
        let mut timer = self.election_timer.lock();
        timer.record_term(vote.leader_id.term);
        // A leader that outlasts a silence of a lease has reached the others meanwhile.
        if timer.record_leader(vote.leader_id.voted_for, lease) > lease {
            self.context.delays.record_fault();
        }
    }

    pub fn is_leader_silent(&self) -> bool {
        self.contacts.lock().leader_contact_time.elapsed()
            >= self.context.config.get_leader_silence_timeout()
    }

    pub fn suggest_peers(&self, members: &[Member]) {
        if self.running.read().is_none() {
            self.membership_hint
                .send_replace(create_membership(members));
        }
    }

    /// Records why entries or a snapshot from the leader cannot be stored. Returns `error`.
    pub fn record_store_error(&self, error: StoreError) -> StoreError {
        if matches!(error, StoreError::Full { .. }) {
            self.is_drive_full.store(true, Ordering::Relaxed);
        }
        self.context.stop_on_drive_failure(error)
    }

    /// Returns the generations for an append or its reply. Heartbeats and the first request of each
    /// stream carry them, so a replica stores them before it acknowledges an entry of that stream.
    pub fn list_append_generations(&self, is_pipelined: bool) -> Result<Generations> {
        if is_pipelined {
            return Ok(Generations::new());
        }
        Ok((self.context.store).list_member_generations(self.member.replica)?)
    }

    pub fn raise_generations(&self, generations: Generations) -> Result<()> {
        Ok((self.context.store).raise_generations(self.member.replica, generations)?)
    }

    pub async fn handle_append(
        &self,
        Append {
            request,
            is_pipelined,
            generations,
            released_log_id,
        }: Append,
    ) -> Result<AppendReply> {
        let raft = self.get_raft()?;
        let (start_time, vote) = (Instant::now(), request.vote);
        let append_time = (self.election_timer.lock()).find_append_time(vote.leader_id.term);
        if let Some(time) = append_time {
            sleep_until(time).await;
        }
        self.record_leader_contact();
        self.restart_election_timer(vote);
        self.raise_generations(generations)?;
        self.release_commit_mark(released_log_id);
        let commands = request
            .entries
            .iter()
            .filter(|entry| matches!(entry.payload, EntryPayload::Normal(_)));
        let command_bytes = commands.map(get_entry_size_bytes).sum();
        if command_bytes > 0 {
            (self.context.store.check_reserve_space(command_bytes))
                .map_err(|error| self.record_store_error(error))?;
        }
        if is_pipelined {
            // RPC handlers run concurrently, so the preceding request may not have been appended yet.
            let preceding = self.log.wait_for_log_id(request.prev_log_id);
            timeout(self.context.config.get_response_timeout(), preceding)
                .await
                .map_err(convert_raft_error)??;
        }
        let has_entries = !request.entries.is_empty();
        let result = (raft.append_entries(request).await).map_err(convert_raft_error)?;
        if has_entries && result.is_ok() {
            self.is_drive_full.store(false, Ordering::Relaxed);
        }
        // The leader sends its next heartbeat only after this reply, which has waited for the drive.
        if start_time.elapsed() > self.context.config.get_heartbeat_interval() {
            self.restart_election_timer(vote);
        }
        Ok(AppendReply {
            delay: self.context.delays.get_expected_delay(),
            handling_duration: start_time.elapsed(),
            response: result.into(),
            generations: self.list_append_generations(is_pipelined)?,
            is_drive_full: self.is_drive_full.load(Ordering::Relaxed)
                || self.context.store.is_nearly_full(),
            fill_ratio: self.context.store.get_fill_ratio(),
            readiness: self.get_readiness(),
            verification: self.get_verification(),
            max_pinned_id: self.get_max_pinned_id(),
            stall_duration: Some(self.context.store.get_stall_duration())
                .filter(|duration| *duration >= self.context.config.get_term_timeout())
                .unwrap_or_default(),
        })
    }

    pub async fn handle_vote(
        &self,
        RequestVote {
            request,
            is_pre_vote,
        }: RequestVote,
    ) -> Result<VoteResponse<RaftTypes>> {
        let raft = self.get_raft()?;
        self.check_candidate(request.last_log_id)?;
        let term = request.vote.leader_id.term;
        let response = if is_pre_vote {
            raft.pre_vote(request).await
        } else {
            raft.vote(request).await
        };
        let response = response.map_err(convert_raft_error)?;
        if response.vote_granted {
            // The candidate needs a round trip after a pre-vote, and a flush after a vote.
            let (config, mut timer) = (&self.context.config, self.election_timer.lock());
            match is_pre_vote {
                true => timer.record_pre_vote(term, config.get_heartbeat_interval()),
                false => timer.postpone_election(config.leader_lease),
            }
        }
        Ok(response)
    }

    pub async fn handle_transfer(
        &self,
        request: TransferLeaderRequest<RaftTypes>,
    ) -> Result<TransferLeaderResponse<RaftTypes>> {
        let raft = self.get_raft()?;
        self.check_candidate(self.log.get_last_log_id()?)?;
        raft.handle_transfer_leader(request)
            .await
            .map_err(convert_raft_error)
    }

    pub async fn handle_initialize(&self, members: &[Member]) -> Result<()> {
        self.suggest_peers(members);
        let raft = self.get_raft()?;
        self.check_candidate(None)?;
        match raft.initialize(create_membership(members)).await {
            Ok(()) | Err(RaftError::APIError(InitializeError::NotAllowed(_))) => Ok(()),
            Err(RaftError::APIError(error)) => Err(Error::InvalidRequest {
                reason: error.to_string(),
            }),
            Err(error) => Err(convert_raft_error(error)),
        }
    }

    /// Answers from the log store, so it works before Raft runs and before a snapshot is loaded.
    pub async fn handle_poll(&self, request: &PollReplica) -> Result<ReplicaReport> {
        let (store, sender) = (&self.context.store, request.sender);
        let generations = store.list_member_generations(self.member.replica)?;
        if let Some(generation) = request.new_generation {
            self.raise_generations(Generations::from([(sender, generation)]))?;
        }
        let mut confirmed_term = None;
        let mut is_sender_member = true;
        if let Ok(raft) = self.get_raft()
            && raft.is_leader()
        {
            let confirmation =
                raft.ensure_linearizable(LinearizerOption::new(Some(Duration::ZERO), true));
            if let Ok(Ok(read_log_id)) =
                timeout(self.context.config.get_response_timeout() / 2, confirmation).await
            {
                confirmed_term = Some(read_log_id.committed_leader_id().term);
                let metrics = raft.metrics();
                let metrics = metrics.borrow_watched();
                let memberships = [
                    &metrics.membership_config,
                    &metrics.committed_membership_config,
                ];
                is_sender_member = memberships
                    .iter()
                    .any(|membership| membership.get_node(&sender).is_some());
            }
        }
        let evidence = self.get_evidence();
        let last_log_id = self.log.get_last_log_id()?;
        let (vote, membership) = self.context.store.read_log(self.member.replica, |log| {
            (log.get_header().vote, log.get_membership())
        })?;
        let term = vote.map_or(0, |vote| vote.leader_id.term);
        let is_confirmed_leader = confirmed_term == Some(term);
        let (sender_generation, is_generation_durable) =
            store.get_generation(self.member.replica, sender)?;
        Ok(ReplicaReport {
            replica: self.member.replica,
            incarnation: self.incarnation,
            evidence,
            term,
            last_log_id,
            is_confirmed_leader,
            is_leader_silent: self.is_leader_silent(),
            is_sender_removed: is_confirmed_leader
                && !is_sender_member
                && membership.get_node(&sender).is_none(),
            membership,
            sender_generation,
            // A reboot erases the mark, but this replica then polls its peers for the generations.
            is_generation_stored: is_generation_durable
                || store.get_stall_duration() >= self.context.config.get_term_timeout(),
            generations,
        })
    }
}
