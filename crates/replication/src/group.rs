//! The typed handles through which a service uses its groups.

use std::any::Any;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::LinearizerOption;
use openraft::async_runtime::WatchReceiver;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Error, FileError, GroupId, NodeId, Result, codec};
use shinglefs_rpc::MAX_BODY_BYTES;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::comparison::Verification;
use crate::config::MIN_REPORTED_STALL_DURATION;
use crate::proposals::ProposalQueue;
use crate::replica::{Replica, convert_raft_error};
use crate::state_machine::{ErasedState, Raft, RaftAdapter, StateMachine};
use crate::types::{EncodedCommand, Member};

/// Charged to each proposal in addition to its command.
const PROPOSAL_OVERHEAD_BYTES: u64 = 256;
/// Proposals of one node that are inside Raft. More would only lengthen the queues in which
/// heartbeats and acknowledgements wait, until a follower starts an election.
const MAX_PROPOSAL_COUNT: u64 = 4096;
/// About one flush of a follower's drive.
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// One replica's view of its group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub group: GroupId,
    pub term: u64,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    /// The leader, and the verified voters that respond to it. Zero on a replica that does not lead.
    pub healthy_voter_count: usize,
    /// The voters that have or preserve another state than the one that the group serves. Only a leader knows them.
    pub divergent_voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// Bytes of the entries that are not purged.
    pub log_bytes: u64,
    pub snapshot_bytes: u64,
    /// Whether the replica has restarted and not yet caught up.
    pub is_recovering: bool,
    /// Whether the last snapshot did not fit on the metadata drive.
    pub is_out_of_space: bool,
    /// How long this leader has refused or not committed its commands. Zero below a few seconds.
    pub stall_duration: Duration,
}

impl Replica {
    pub(crate) fn get_status(&self) -> GroupStatus {
        let stored = self.context.store.read_log(self.member.replica, |log| {
            let header = log.get_header();
            (
                header.vote.map_or(0, |vote| vote.leader_id.term),
                log.get_membership(),
                log.entries.get_size_bytes(),
                log.get_snapshot_bytes(),
            )
        });
        let (term, stored_membership, log_bytes, snapshot_bytes) = stored.unwrap_or_default();
        let membership = stored_membership.membership();
        let list_nodes = |replicas: Vec<_>| {
            let nodes = replicas
                .iter()
                .filter_map(|replica| Some(membership.get_node(replica)?.node));
            Vec::from_iter(std::collections::BTreeSet::from_iter(nodes))
        };
        let raft = self.get_raft().ok();
        let is_leader = self.leadership.borrow().is_some();
        let (mut healthy_voter_count, mut divergent_voters) = (0, Vec::new());
        for voter in membership.voter_ids().filter(|_| is_leader) {
            let member = membership.get_node(&voter);
            let verification = member.and_then(|member| self.find_verification(member));
            let is_divergent = member.is_some_and(|member| self.find_pinned_id(member).is_some());
            divergent_voters.extend(is_divergent.then_some(voter));
            if voter == self.member.replica
                || verification == Some(Verification::Verified) && !is_divergent
            {
                healthy_voter_count += 1;
            }
        }
        GroupStatus {
            group: self.group,
            term,
            leader: self.get_leader().map(|leader| leader.node),
            voters: list_nodes(membership.voter_ids().collect()),
            healthy_voter_count,
            divergent_voters: list_nodes(divergent_voters),
            learners: list_nodes(membership.non_write_voter_ids().collect()),
            log_bytes,
            snapshot_bytes,
            is_recovering: raft.is_none() || self.min_state.lock().is_some(),
            is_out_of_space: self.is_out_of_space.load(Ordering::Relaxed),
            stall_duration: Some(self.progress_time.lock().elapsed())
                .filter(|duration| *duration >= MIN_REPORTED_STALL_DURATION)
                .unwrap_or_default(),
        }
    }

    pub(crate) fn create_not_leader_error(&self) -> Error {
        let leader = self
            .get_leader()
            .filter(|leader| leader.replica != self.member.replica);
        Error::NotLeader {
            group: self.group,
            leader: leader.map(|leader| leader.address),
        }
    }

    /// Runs `operation` with the current term. Fails when this replica does not lead or stops leading.
    async fn run_as_leader<T, F: Future<Output = Result<T>>>(
        &self,
        operation: impl FnOnce(u64) -> F,
    ) -> Result<T> {
        self.context.delays.record_activity();
        let leadership = *self.leadership.borrow();
        let term = leadership.ok_or_else(|| self.create_not_leader_error())?;
        let wait_for_term_end = async {
            drop(
                self.leadership
                    .subscribe()
                    .wait_for(|current| *current != Some(term))
                    .await,
            );
        };
        tokio::select! {
            biased;
            result = operation(term) => result,
            () = wait_for_term_end => Err(self.create_not_leader_error()),
        }
    }

    /// See [`Group::confirm_leadership`].
    pub(crate) async fn confirm_leadership(&self, raft: &Raft) -> Result<u64> {
        self.run_as_leader(|term| async move {
            let context = &self.context;
            // An acknowledgement from before a suspend is older than it appears.
            let resume_age = (context.environment.get_resume_time())
                .map_or(Duration::MAX, |time| time.elapsed());
            let max_age = context.config.get_read_lease().min(resume_age);
            let option = LinearizerOption::new(Some(max_age), true)
                .with_wait_timeout(context.config.get_response_timeout());
            // The read need not wait for committed entries: none is acknowledged before it is applied here.
            if let Ok(linearizer) = raft.get_local_read_linearizer(option).await
                && linearizer.read_log_id().committed_leader_id().term == term
            {
                return Ok(term);
            }
            Err(self.create_not_leader_error())
        })
        .await
    }

    fn get_leader(&self) -> Option<Member> {
        let (term, metrics) = (
            self.get_stored_term(),
            self.get_raft().ok()?.server_metrics(),
        );
        let metrics = metrics.borrow_watched();
        let leader = (metrics.current_leader).filter(|_| metrics.vote.leader_id.term == term)?;
        metrics.membership_config.get_node(&leader).cloned()
    }
}

/// This node's replica of one group.
pub struct Group<S> {
    replica: Arc<Replica>,
    raft: Raft,
    adapter: RaftAdapter,
    proposals: ProposalQueue,
    state_type: PhantomData<S>,
}

impl<S: StateMachine> Group<S> {
    pub fn id(&self) -> GroupId {
        self.replica.group
    }

    /// See [`crate::ReplicaHost::set_unreachable`].
    pub fn is_unreachable(&self) -> bool {
        self.replica.context.delays.is_unreachable()
    }

    /// Returns once `command` is confirmed (see `rejoin::quorum`) and applied here.
    ///
    /// After `NotLeader` the command may still be applied, but before any command of a later term.
    /// After any other error it was not appended. `Unavailable` means that the log is waiting for a
    /// snapshot or another leader, and `NoSpace` that no majority has space.
    pub async fn propose(&self, command: S::Command) -> Result<S::Response> {
        let is_deletion = S::is_needed_for_deletion(&command);
        let (proposal_time, command) = (Instant::now(), codec::encode(&command));
        let context = &self.replica.context;
        let size_bytes = command.len() as u64 + PROPOSAL_OVERHEAD_BYTES;
        let limit_bytes = context
            .store
            .in_flight_limit_bytes
            .min(MAX_BODY_BYTES as u64 / 2);
        if size_bytes > limit_bytes {
            return Err(Error::InvalidRequest {
                reason: format!(
                    "a command of {size_bytes} bytes exceeds the limit of {limit_bytes} bytes"
                ),
            });
        }
        let min_charge_bytes = context.store.in_flight_limit_bytes / MAX_PROPOSAL_COUNT;
        let written = self.replica.run_as_leader(|term| async move {
            let _permit = context
                .proposal_bytes
                .acquire_many(size_bytes.max(min_charge_bytes) as u32)
                .await
                .map_err(convert_raft_error)?;
            match self.replica.check_command_space(size_bytes) {
                Err(Error::File(FileError::NoSpace))
                    if is_deletion
                        && self.get_fill_ratio().is_finite()
                        && context.store.get_fill_ratio().is_finite()
                        && context.store.check_reserve_space(size_bytes).is_ok() => {}
                result => result?,
            }
            let command = EncodedCommand(command.into());
            let response = self
                .proposals
                .commit_command(term, command, proposal_time)
                .await;
            response.ok_or_else(|| self.replica.create_not_leader_error())
        });
        let response = written.await?.downcast();
        Ok(*response.expect("a command yields the response type of its state machine"))
    }

    /// Returns the term once [`Self::read`] reflects every command that completed before this call.
    /// Uses the leader's lease if that is valid, and otherwise a round of heartbeats.
    pub fn confirm_leadership(&self) -> impl Future<Output = Result<u64>> {
        self.replica.confirm_leadership(&self.raft)
    }

    /// Returns the id up to which the leader must keep freed resources, because a divergent state may
    /// refer to them. See [`StateMachine::find_max_resource_id`].
    pub fn get_max_pinned_id(&self) -> Option<u64> {
        let Ok(voters) = self.replica.list_voters() else {
            return Some(u64::MAX);
        };
        (voters
            .iter()
            .filter_map(|voter| self.replica.find_pinned_id(voter)))
        .max()
    }

    /// Returns once every live voter holds the entries that are applied here. Call it before an
    /// irreversible effect of an entry, which a bare majority can lose beyond the fault tolerance.
    ///
    /// A voter is not live if it is silent, full or behind for the term timeout.
    pub async fn wait_for_live_voters(&self) -> Result<()> {
        let timeout = self.replica.context.config.get_term_timeout();
        let deadline = Instant::now() + timeout;
        let applied = self.adapter.applied.read().meta.last_log_id;
        self.replica
            .run_as_leader(|_| async move {
                loop {
                    let voters = self.replica.list_voters()?;
                    let matched = self
                        .raft
                        .data_metrics()
                        .borrow_watched()
                        .replication
                        .clone();
                    let matched = matched.ok_or_else(|| self.replica.create_not_leader_error())?;
                    let is_awaited = |&Member { replica, .. }: &Member| {
                        (matched.get(&replica).copied().flatten()) < applied
                            && (replica == self.replica.member.replica
                                || (self.replica.contacts.lock().get_health(replica))
                                    .is_responsive(timeout))
                    };
                    if Instant::now() >= deadline || !voters.iter().any(is_awaited) {
                        return Ok(());
                    }
                    sleep(REPLICATION_POLL_INTERVAL).await;
                }
            })
            .await
    }

    /// Returns the lowest fill ratio of the metadata drives that a majority does not exceed. From 1
    /// on, the leader must refuse commands that enlarge the state, and should accept all others.
    pub fn get_fill_ratio(&self) -> f64 {
        let own_ratio = self.replica.context.store.get_fill_ratio();
        let membership = self
            .raft
            .server_metrics()
            .borrow_watched()
            .membership_config
            .clone();
        let contacts = self.replica.contacts.lock();
        let mut ratios = Vec::from_iter((membership.voter_ids()).map(|voter| {
            (contacts.reports.get(&voter)).map_or(own_ratio, |report| report.fill_ratio)
        }));
        ratios.sort_by(f64::total_cmp);
        ratios.get(ratios.len() / 2).copied().unwrap_or(own_ratio)
    }

    /// Reads the locally applied state. No entry is applied meanwhile, so `read` must be short and
    /// must not call this method again.
    pub fn read<T>(&self, read: impl FnOnce(&S) -> T) -> T {
        let applied = self.adapter.applied.read();
        let state: &dyn Any = &*applied.state;
        read(
            state
                .downcast_ref()
                .expect("the group was created with this state type"),
        )
    }

    /// `Some(term)` while this replica leads and has applied an entry of that term. A term never recurs.
    pub fn watch_leadership(&self) -> watch::Receiver<Option<u64>> {
        self.replica.leadership.subscribe()
    }

    /// A leader whose state is not verified may answer differently than its successor.
    pub fn watch_verification(&self) -> watch::Receiver<Verification> {
        self.adapter.verifier.verification.subscribe()
    }

    pub fn get_status(&self) -> GroupStatus {
        self.replica.get_status()
    }

    /// Hands leadership to the voter on `node`, and returns once this replica has stopped leading.
    pub async fn transfer_leadership(&self, node: NodeId) -> Result<()> {
        self.replica.transfer_leadership(node).await
    }
}

/// The running replicas of one state machine type on this node.
pub struct GroupSet<S> {
    groups: RwLock<BTreeMap<GroupId, Arc<Group<S>>>>,
    changes: watch::Sender<()>,
}

impl<S: StateMachine> GroupSet<S> {
    pub(crate) fn new() -> Self {
        Self {
            groups: RwLock::default(),
            changes: watch::Sender::default(),
        }
    }

    /// Fails with `NotLeader` if this node has no running replica of `group`.
    pub fn get(&self, group: GroupId) -> Result<Arc<Group<S>>> {
        self.groups
            .read()
            .get(&group)
            .cloned()
            .ok_or(Error::NotLeader {
                group,
                leader: None,
            })
    }

    pub fn list(&self) -> Vec<Arc<Group<S>>> {
        self.groups.read().values().cloned().collect()
    }

    /// Signals each start and stop of a replica.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }
}

/// The object-safe side of a [`GroupSet`].
pub(crate) trait GroupRegistry: Send + Sync {
    fn create_state(&self, group: GroupId) -> Box<dyn ErasedState>;
    fn add_group(&self, replica: Arc<Replica>, raft: Raft, adapter: RaftAdapter);
    fn remove_group(&self, replica: &Replica);
}

impl<S: StateMachine> GroupRegistry for GroupSet<S> {
    fn create_state(&self, group: GroupId) -> Box<dyn ErasedState> {
        Box::new(S::new(group))
    }

    fn add_group(&self, replica: Arc<Replica>, raft: Raft, adapter: RaftAdapter) {
        let group = Arc::new(Group {
            proposals: ProposalQueue::new(raft.clone(), replica.clone()),
            replica,
            raft,
            adapter,
            state_type: PhantomData,
        });
        self.groups.write().insert(group.id(), group);
        self.changes.send_replace(());
    }

    fn remove_group(&self, replica: &Replica) {
        let removed = self.groups.write().remove(&replica.group);
        if removed.is_some() {
            self.changes.send_replace(());
        }
    }
}
