//! When a follower stands for election.
//!
//! The timing affects only availability: every voter refuses its vote until its own lease has ended.
//! All leases end at about the same time, so the voters stand in turn, which avoids a split vote.

use std::time::Duration;

use shinglefs_protocol::Result;
use tokio::time::{Instant, sleep_until};

use crate::messages::Readiness;
use crate::replica::{Replica, convert_raft_error};
use crate::state_machine::Raft;
use crate::types::ReplicaId;

/// A turn is this fraction of the lease. It covers a round trip, and the spread of the leases' ends.
const TURN_DIVISOR: u32 = 20;
/// The most leases between two attempts. The wait doubles, so that slow drives complete their votes.
const MAX_RETRY_FACTOR: u32 = 4;
/// A failover costs 5% of this time. Terms that are shorter on average add up to an unstable group.
const STABLE_TERM_DURATION: Duration = Duration::from_secs(10);
/// Two failed leaders and the balancer explain this many terms in quick succession. Further ones show that
/// the delays of all voters exceed the lease, so each adds a lease to the election timeout.
const EXPECTED_TERM_COUNT: u32 = 3;

pub(crate) struct ElectionTimer {
    /// The start of the first turn.
    start_time: Instant,
    /// The leader that has reached this replica last, and when.
    leader: Option<(ReplicaId, Instant)>,
    retry_factor: u32,
    /// The last term that had a leader.
    term: u64,
    /// Each such term advances this by [`STABLE_TERM_DURATION`].
    stable_time: Instant,
    /// The term of the last granted pre-vote, and until when its request for a vote is expected.
    pre_vote: Option<(u64, Instant)>,
}

impl ElectionTimer {
    pub fn new() -> Self {
        Self {
            start_time: Instant::now(),
            leader: None,
            retry_factor: 1,
            term: 0,
            stable_time: Instant::now(),
            pre_vote: None,
        }
    }

    pub fn record_term(&mut self, term: u64) {
        if std::mem::replace(&mut self.term, term) != term {
            let now = Instant::now();
            let max_time = now + STABLE_TERM_DURATION * (EXPECTED_TERM_COUNT + MAX_RETRY_FACTOR);
            self.stable_time = self.stable_time.clamp(now, max_time) + STABLE_TERM_DURATION;
        }
    }

    /// Counts the recent terms after the first that exceed [`EXPECTED_TERM_COUNT`].
    pub fn count_excess_terms(&self) -> u32 {
        let remaining = self.stable_time.saturating_duration_since(Instant::now());
        (remaining.div_duration_f64(STABLE_TERM_DURATION) as u32)
            .saturating_sub(EXPECTED_TERM_COUNT)
    }

    /// Starts no election within `delay`.
    pub fn postpone_election(&mut self, delay: Duration) {
        self.start_time = self.start_time.max(Instant::now() + delay);
    }

    /// Expects a request for a vote in `term` within `delay`.
    pub fn record_pre_vote(&mut self, term: u64, delay: Duration) {
        self.postpone_election(delay);
        self.pre_vote = Some((term, Instant::now() + delay));
    }

    /// Returns the time until which a message from the leader of `term` must wait. It would renew the
    /// lease, so a candidate that this replica has encouraged would depose that leader and still lose.
    pub fn find_append_time(&self, term: u64) -> Option<Instant> {
        let (pre_vote_term, time) = self.pre_vote?;
        (term < pre_vote_term && Instant::now() < time).then_some(time)
    }

    /// Returns the time since the previous message, or zero if that came from another leader.
    pub fn record_leader(&mut self, leader: ReplicaId, lease: Duration) -> Duration {
        let now = Instant::now();
        let timeout = lease * (1 + self.count_excess_terms());
        (self.start_time, self.retry_factor) = (now + timeout, 1);
        let previous = self.leader.replace((leader, now));
        (previous.filter(|(previous, _)| *previous == leader))
            .map_or(Duration::ZERO, |(_, time)| now - time)
    }

    /// A candidate can depose this leader and still lose. Only this replica then knows that the
    /// group has no leader, so excess terms do not lengthen its timeout.
    fn record_own_leadership(&mut self, replica: ReplicaId, lease: Duration) {
        self.record_leader(replica, lease);
        self.start_time = Instant::now() + 2 * lease;
    }
}

impl Replica {
    /// Returns the start of this replica's turn. One that is unfit to lead comes after all others.
    fn get_election_time(&self) -> Result<Instant> {
        let (voters, is_ready) = (
            self.list_voters()?,
            self.get_readiness() == Readiness::Ready,
        );
        let timer = self.election_timer.lock();
        let leader = timer.leader.map(|(leader, _)| leader);
        let predecessors = (voters.iter())
            .filter(|voter| voter.replica < self.member.replica && Some(voter.replica) != leader);
        let turn = 1 + predecessors.count() + if is_ready { 0 } else { voters.len() };
        Ok(timer.start_time + self.context.config.leader_lease * turn as u32 / TURN_DIVISOR)
    }

    /// Runs until Raft stops.
    pub async fn run_election_timer(&self, raft: &Raft) -> Result<()> {
        let config = &self.context.config;
        let (lease, heartbeat_interval) = (config.leader_lease, config.get_heartbeat_interval());
        self.election_timer.lock().postpone_election(lease);
        let mut was_paused = false;
        loop {
            let wake_time = self.get_election_time()?.min(Instant::now() + lease);
            sleep_until(wake_time).await;
            // Never twice in succession, or an overloaded group would hold no election.
            was_paused = !was_paused && wake_time.elapsed() > heartbeat_interval;
            if raft.is_leader() {
                self.election_timer
                    .lock()
                    .record_own_leadership(self.member.replica, lease);
            } else if was_paused {
                // The leader's messages may be unread.
                self.election_timer
                    .lock()
                    .postpone_election(heartbeat_interval);
            } else if self.get_election_time()? <= Instant::now() {
                raft.trigger()
                    .elect(true)
                    .await
                    .map_err(convert_raft_error)?;
                let mut timer = self.election_timer.lock();
                let delay = self
                    .context
                    .environment
                    .add_jitter(lease * timer.retry_factor);
                timer.postpone_election(delay);
                timer.retry_factor = MAX_RETRY_FACTOR.min(2 * timer.retry_factor);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn excess_terms_delay_a_follower_but_not_a_deposed_leader() {
        let (mut timer, lease) = (ElectionTimer::new(), Duration::from_millis(360));
        (1..20).for_each(|term| timer.record_term(term));
        timer.record_leader(1, lease);
        assert!(timer.start_time - Instant::now() >= 5 * lease);
        timer.record_own_leadership(2, lease);
        assert_eq!(timer.start_time - Instant::now(), 2 * lease);
    }
}
