//! Compares the states of a group's voters at one log position.
//!
//! Raft compares only logs, but a snapshot may be from a release that applied the log differently.
//!
//! Invariants:
//! - A state is unverified from each start and each received snapshot until a comparison.
//! - A divergent replica is kept, because nothing proves that the other state is the correct one.

use std::cmp::Reverse;
use std::hash::Hasher;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Error, Result};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use twox_hash::XxHash3_64;

use crate::messages::{BeginComparison, DigestReply, FinishComparison, GetDigest};
use crate::network::PeerConnection;
use crate::replica::{Replica, convert_raft_error};
use crate::state_machine::RaftAdapter;
use crate::types::{LogId, Member, ReplicaId, VOTER_COUNT};

const APPLY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The result of a replica's last comparison.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verification {
    #[default]
    Unverified,
    /// The replica has the state that its group serves.
    Verified,
    Divergent,
}

/// A replica's part in the comparisons.
#[derive(Default)]
pub(crate) struct Verifier {
    pub verification: watch::Sender<Verification>,
    comparison: Mutex<Option<Comparison>>,
}

#[derive(Clone)]
struct Comparison {
    id: u64,
    position: Arc<SetOnce<Option<LogId>>>,
    digest: Shared<BoxFuture<'static, Result<u64>>>,
}

impl Verifier {
    pub fn reset(&self) {
        let mut comparison = self.comparison.lock();
        *comparison = None;
        self.verification.send_replace(Verification::Unverified);
    }

    fn with_comparison<T>(&self, id: u64, read: impl FnOnce(&Comparison) -> T) -> Result<T> {
        match &*self.comparison.lock() {
            Some(comparison) if comparison.id == id => Ok(read(comparison)),
            _ => Err(Error::Unavailable {
                reason: format!("comparison {id:016x} has ended"),
            }),
        }
    }
}

/// Returns the digest of the state to serve: that of a majority, else that of a verified replica, else
/// the most frequent one of all voters. `results` has each digest with the previous verification.
fn select_digest(results: &[(u64, Verification)], voter_count: usize) -> Option<u64> {
    let count_replicas = |digest| results.iter().filter(|other| other.0 == digest).count();
    let &(most_frequent, _) =
        (results.iter()).min_by_key(|&&(digest, _)| (Reverse(count_replicas(digest)), digest))?;
    if count_replicas(most_frequent) > voter_count.min(VOTER_COUNT) / 2 {
        return Some(most_frequent);
    }
    let verified = (results.iter()).find(|result| result.1 == Verification::Verified);
    (verified.map(|result| result.0)).or((results.len() == voter_count).then_some(most_frequent))
}

impl Replica {
    pub fn get_verification(&self) -> Verification {
        (self.read_running(|_, adapter| *adapter.verifier.verification.borrow()))
            .unwrap_or_default()
    }

    /// Whether the replica was divergent in its last comparison, also before a restart.
    pub fn is_divergent(&self) -> bool {
        self.context.store.is_divergent(self.member.replica)
    }

    /// Returns what this leader knows of `voter`, or `None` if that does not respond.
    pub fn find_verification(&self, voter: &Member) -> Option<Verification> {
        if voter.replica == self.member.replica {
            return Some(self.get_verification());
        }
        let contacts = self.contacts.lock();
        let report = contacts.reports.get(&voter.replica)?;
        (contacts.get_health(voter.replica))
            .is_responsive(self.context.config.get_term_timeout())
            .then_some(report.verification)
    }

    /// A voter with a full drive may never reach the position of a comparison. So it takes part only while this
    /// leader is unverified, and could otherwise not serve the deletions that free that drive.
    fn is_comparable(&self, voter: &Member) -> bool {
        let timeout = self.context.config.get_term_timeout();
        self.find_verification(voter).is_some()
            || self.get_verification() == Verification::Unverified
                && self.contacts.lock().has_responded(voter.replica, timeout)
    }

    /// Keeps the applied state, so that a digest at its position or any later one can follow.
    pub fn begin_comparison(
        self: &Arc<Self>,
        BeginComparison { id, is_periodic }: BeginComparison,
    ) -> Result<(Option<LogId>, Verification)> {
        let adapter = self.read_running(|_, adapter| adapter.clone())?;
        let mut comparison = adapter.verifier.comparison.lock();
        let (copy, position) = (adapter.copy_state(), Arc::new(SetOnce::new()));
        let log_id = copy.get_applied_log_id();
        let task =
            self.clone()
                .compute_digest(adapter.clone(), copy, position.clone(), is_periodic);
        let digest = AbortOnDropHandle::new(tokio::spawn(task))
            .map(|result| result.map_err(convert_raft_error)?);
        *comparison = Some(Comparison {
            id,
            position,
            digest: digest.boxed().shared(),
        });
        Ok((log_id, *adapter.verifier.verification.borrow()))
    }

    async fn compute_digest(
        self: Arc<Self>,
        adapter: RaftAdapter,
        mut copy: RaftAdapter,
        position: Arc<SetOnce<Option<LogId>>>,
        is_periodic: bool,
    ) -> Result<u64> {
        let position = timeout(2 * self.context.config.get_term_timeout(), position.wait());
        let position = *position.await.map_err(convert_raft_error)?;
        while copy.get_applied_log_id() < position {
            let later_copy = adapter.copy_state();
            if later_copy.get_applied_log_id() > position {
                self.apply_log(&copy, position.next_index()).await?;
            } else {
                copy = later_copy;
                sleep(APPLY_POLL_INTERVAL).await;
            }
        }
        let state = copy.applied.read().state.clone_for_comparison();
        drop(copy);
        let _permit = self.context.digest_permits.acquire().await;
        let mut hasher = XxHash3_64::new();
        let mut start_time = Instant::now();
        for chunk in state.encode_chunks() {
            hasher.write(&chunk);
            // All voters do this at once, so no quorum hides it.
            if is_periodic {
                sleep(start_time.elapsed()).await;
                start_time = Instant::now();
            }
            tokio::task::yield_now().await;
        }
        Ok(hasher.finish())
    }

    pub async fn get_digest(&self, GetDigest { id, position }: GetDigest) -> Result<DigestReply> {
        let verifier = self.read_running(|_, adapter| adapter.verifier.clone())?;
        let comparison = verifier.with_comparison(id, Comparison::clone)?;
        // A repeated request has the same position.
        let _ = comparison.position.set(position);
        let result = timeout(self.context.config.leader_lease, comparison.digest);
        let digest = result.await.ok().transpose()?;
        Ok(DigestReply { digest })
    }

    pub fn finish_comparison(
        &self,
        FinishComparison { id, verification }: FinishComparison,
    ) -> Result<Verification> {
        let verifier = self.read_running(|_, adapter| adapter.verifier.clone())?;
        if verification == Verification::Divergent {
            tracing::error!(group = %self.group, "the state of this replica differs from that of the other voters");
        }
        verifier.with_comparison(id, |_| {
            let is_divergent = verification == Verification::Divergent;
            (self.context.store).set_divergence(self.member.replica, is_divergent);
            verifier.verification.send_replace(verification)
        })
    }

    /// While this replica leads, compares the states whenever a voter is unverified, and once in each
    /// scrub period. Runs until Raft stops.
    pub async fn run_comparisons(self: &Arc<Self>) -> Result<()> {
        let config = &self.context.config;
        let mut leadership = self.leadership.subscribe();
        // Groups that start together do not repeat their comparisons together.
        let choose_due_time = || {
            let half_period = config.scrub_period / 2;
            Instant::now() + half_period / 2 + self.context.environment.add_jitter(half_period)
        };
        let mut due_time = choose_due_time();
        loop {
            let term = leadership.wait_for(Option::is_some).await.map(|term| *term);
            let term = term.map_err(convert_raft_error)?;
            let voters = self.list_voters()?;
            let is_unverified =
                |voter| self.find_verification(voter) == Some(Verification::Unverified);
            let is_periodic = !voters.iter().any(is_unverified);
            if !is_periodic || Instant::now() >= due_time {
                due_time = choose_due_time();
                tokio::select! {
                    biased;
                    _ = leadership.wait_for(|current| *current != term) => continue,
                    () = self.compare_states(&voters, is_periodic) => {}
                }
            }
            // The next replies of the voters carry their results.
            sleep(2 * config.get_heartbeat_interval()).await;
        }
    }

    /// Returns once a voter is unverified that the current comparison will not verify. A participant
    /// that receives a large snapshot would otherwise keep it waiting.
    async fn wait_for_new_participant(
        &self,
        participants: &[Participant],
        ended_replicas: &[ReplicaId],
    ) {
        let is_pending = |voter: &Member| {
            !ended_replicas.contains(&voter.replica)
                && (participants.iter())
                    .any(|other| other.connection.target.replica == voter.replica)
        };
        let is_waiting = |voter: &Member| {
            !is_pending(voter) && self.find_verification(voter) == Some(Verification::Unverified)
        };
        loop {
            sleep(self.context.config.get_term_timeout()).await;
            if self
                .list_voters()
                .unwrap_or_default()
                .iter()
                .any(is_waiting)
            {
                return;
            }
        }
    }

    /// A voter whose request fails keeps its previous result.
    async fn compare_states(self: &Arc<Self>, voters: &[Member], is_periodic: bool) {
        let id = self.context.environment.generate_u64();
        let starts = (voters.iter())
            .filter(|voter| self.is_comparable(voter))
            .map(|voter| {
                Participant::begin_comparison(self, voter, BeginComparison { id, is_periodic })
            });
        let participants = Vec::from_iter(join_all(starts).await.into_iter().flatten());
        let positions = participants.iter().map(|participant| participant.position);
        let position = positions.max().flatten();
        let mut digests = FuturesUnordered::from_iter(participants.iter().map(|participant| {
            (participant.wait_for_digest(position)).map(move |digest| (participant, digest))
        }));
        let (mut results, mut unfinished) = (Vec::new(), Vec::new());
        let (mut expected_digest, mut ended_replicas) = (None, Vec::new());
        loop {
            let (participant, digest) = tokio::select! {
                biased;
                result = digests.next() => match result {
                    Some(result) => result,
                    None => return,
                },
                () = self.wait_for_new_participant(&participants, &ended_replicas),
                    if expected_digest.is_some() => return,
            };
            ended_replicas.push(participant.connection.target.replica);
            if let Some(digest) = digest {
                results.push((digest, participant.verification));
                unfinished.push((participant, digest));
            }
            // Voters that lag delay the result only if no state has a majority without them.
            let matching_results = results.iter().filter(|result| Some(result.0) == digest);
            let has_majority = matching_results.count() > voters.len() / 2;
            if expected_digest.is_none() && (has_majority || digests.is_empty()) {
                expected_digest = select_digest(&results, voters.len());
            }
            if let Some(expected) = expected_digest {
                let calls = (unfinished.drain(..))
                    .map(|(participant, digest)| participant.finish_comparison(digest == expected));
                join_all(calls).await;
            }
        }
    }
}

/// The leader's handle to one voter in a comparison, which may be the leader itself.
struct Participant {
    connection: PeerConnection,
    id: u64,
    /// This field and the next are from the start of the comparison.
    position: Option<LogId>,
    verification: Verification,
}

impl Participant {
    async fn begin_comparison(
        leader: &Arc<Replica>,
        voter: &Member,
        request: BeginComparison,
    ) -> Result<Self> {
        let connection = PeerConnection {
            replica: leader.clone(),
            target: voter.clone(),
        };
        let id = request.id;
        let (position, verification) = match connection.is_local() {
            true => leader.begin_comparison(request)?,
            false => connection.call_with_term_timeout(request).await?,
        };
        Ok(Self {
            connection,
            id,
            position,
            verification,
        })
    }

    async fn wait_for_digest(&self, position: Option<LogId>) -> Option<u64> {
        let (connection, id) = (&self.connection, self.id);
        loop {
            (connection.replica.is_comparable(&connection.target)).then_some(())?;
            let request = GetDigest { id, position };
            let result = match connection.is_local() {
                true => connection.replica.get_digest(request).await,
                false => connection.call_with_term_timeout(request).await,
            };
            if let Some(digest) = result.ok()?.digest {
                return Some(digest);
            }
        }
    }

    async fn finish_comparison(&self, is_expected_state: bool) -> Result<()> {
        let (connection, id) = (&self.connection, self.id);
        let verification = match is_expected_state {
            true => Verification::Verified,
            false => Verification::Divergent,
        };
        let request = FinishComparison { id, verification };
        if connection.is_local() {
            return connection.replica.finish_comparison(request).map(drop);
        }
        connection.call_with_term_timeout(request).await?;
        let mut contacts = connection.replica.contacts.lock();
        // The voter's next reply tells what it pins.
        let peer = connection.target.replica;
        let known_id =
            (contacts.pinned_ids.get(&peer)).map_or(connection.target.max_pinned_id, |id| *id);
        let max_pinned_id = known_id.or((!is_expected_state).then_some(u64::MAX));
        contacts.record_verification(peer, verification, max_pinned_id);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::Verification::{Unverified, Verified};
    use super::*;

    #[test]
    fn selection_needs_a_majority_or_a_verified_replica_or_all_voters() {
        let mut results = vec![(7, Unverified), (7, Unverified), (3, Unverified)];
        assert_eq!(select_digest(&results, 5), None);
        assert_eq!(select_digest(&results, 3), Some(7));
        results.extend([(3, Unverified), (1, Unverified)]);
        assert_eq!(select_digest(&results, 5), Some(3));
        results[4].1 = Verified;
        assert_eq!(select_digest(&results[2..], 5), Some(1));
        results[2].0 = 7;
        assert_eq!(select_digest(&results, 5), Some(7));
    }
}
