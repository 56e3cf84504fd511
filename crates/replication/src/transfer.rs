//! The transfer of leadership: on request, and away from a leader that is slow, unreachable or
//! divergent, or whose drive is full.
//!
//! Invariant: a leader hands over by itself only to a voter that is better in the same respect, so
//! leadership settles when all nodes are slow, even in bursts, or all drives are full.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shinglefs_protocol::{Error, NodeId, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::comparison::Verification;
use crate::contacts::PeerReport;
use crate::delay::round_trips::SLOW_ROUND_TRIP;
use crate::delay::{SLOW_DELAY, is_much_slower};
use crate::messages::{MeasureRoundTrip, Readiness};
use crate::network::PeerConnection;
use crate::rejoin::poll_replica;
use crate::replica::{Replica, convert_raft_error};
use crate::types::Member;

/// Several polls in succession tell a fast link from one whose delay varies.
const POLL_COUNT: usize = 3;
/// The checks of a leader's fitness in one interval of heartbeats.
const CHECKS_PER_HEARTBEAT: u32 = 3;
/// The pause after a follower's link has proved no faster, which bounds the polls if all links are slow.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

type Follower = (Member, PeerReport);

impl Replica {
    pub fn get_readiness(&self) -> Readiness {
        let store = &self.context.store;
        if self.is_out_of_space.load(Ordering::Relaxed) || store.check_space(0).is_err() {
            Readiness::OutOfSpace
        } else if self.is_divergent() || self.min_state.lock().is_some() {
            Readiness::Recovering
        } else if self.context.delays.is_unreachable() {
            Readiness::Unreachable
        } else if self.context.delays.has_penalty() {
            Readiness::Unreliable
        } else {
            Readiness::Ready
        }
    }

    /// Returns the other verified voters that respond, except those behind a slow link. The fittest is first.
    fn list_followers(&self) -> Result<Vec<Follower>> {
        let (voters, contacts) = (self.list_voters()?, self.contacts.lock());
        let mut followers = Vec::from_iter(voters.into_iter().filter_map(|voter| {
            let report = *contacts.reports.get(&voter.replica)?;
            let health = contacts.get_health(voter.replica);
            (health.is_responsive(self.context.config.leader_lease)
                && report.verification == Verification::Verified)
                .then_some((voter, report))
        }));
        let get_round_trip =
            |(voter, _): &Follower| contacts.round_trips.get_recent_mean(voter.replica);
        let min_round_trip = followers
            .iter()
            .map(get_round_trip)
            .min()
            .unwrap_or_default();
        followers.retain(|follower| {
            !is_much_slower(get_round_trip(follower), min_round_trip, SLOW_ROUND_TRIP)
        });
        followers.sort_by_key(|follower @ (_, report)| {
            let excess =
                (get_round_trip(follower) - min_round_trip).saturating_sub(SLOW_ROUND_TRIP / 4);
            (report.readiness != Readiness::Ready, report.delay, excess)
        });
        Ok(followers)
    }

    /// Whether a majority has space without this replica, if the silent voters have.
    pub fn is_successor_possible(&self) -> Result<bool> {
        let voters = self.list_voters()?;
        let contacts = self.contacts.lock();
        let candidates = (voters.iter().map(|voter| voter.replica))
            .filter(|&voter| voter != self.member.replica && !contacts.is_out_of_space(voter));
        Ok(candidates.count() > voters.len() / 2)
    }

    /// A node that is in maintenance or draining hands over to another voter if `node` is unfit.
    pub async fn transfer_leadership(&self, node: NodeId) -> Result<()> {
        if self.leadership.borrow().is_none() {
            return Err(self.create_not_leader_error());
        }
        if node == self.member.node {
            return Ok(());
        }
        let config = &self.context.config;
        let deadline = Instant::now() + config.get_response_timeout();
        let is_unverified = |voter: &Member| {
            voter.node == node && self.find_verification(voter) == Some(Verification::Unverified)
        };
        while Instant::now() < deadline && self.list_voters()?.iter().any(is_unverified) {
            sleep(config.get_heartbeat_interval()).await;
        }
        let is_leaving = (self.context.candidates.lock().get(&self.member.node))
            .is_some_and(|candidate| candidate.is_in_maintenance || !candidate.is_available);
        let is_acceptable = |readiness| match readiness {
            Readiness::Ready => true,
            Readiness::Unreliable => is_leaving,
            Readiness::OutOfSpace => self.get_readiness() == Readiness::OutOfSpace,
            Readiness::Recovering | Readiness::Unreachable => false,
        };
        let target = (self.list_followers()?.into_iter())
            .filter(|(voter, report)| {
                (voter.node == node || is_leaving) && is_acceptable(report.readiness)
            })
            .min_by_key(|(voter, report)| {
                (report.readiness != Readiness::Ready, voter.node != node)
            });
        let (target, _) = target.ok_or_else(|| Error::Unavailable {
            reason: format!(
                "{node} has no voter of the {} that responds promptly, has caught up and has free space",
                self.group
            ),
        })?;
        self.transfer_to_voter(&target).await
    }

    async fn transfer_to_voter(&self, target: &Member) -> Result<()> {
        let mut leadership = self.leadership.subscribe();
        let raft = self.get_raft()?;
        (raft.trigger().transfer_leader(target.replica).await).map_err(convert_raft_error)?;
        let result = timeout(self.context.config.get_term_timeout(), leadership.changed()).await;
        result.map(drop).map_err(|_| Error::Unavailable {
            reason: format!("{} did not take over the {}", target.node, self.group),
        })
    }

    /// Returns the longest of a few round trips to the nearest voter.
    pub async fn measure_round_trip(&self) -> Result<Duration> {
        let mut round_trip = Duration::ZERO;
        for _ in 0..POLL_COUNT {
            round_trip = round_trip.max(self.poll_nearest_voter().await?);
        }
        Ok(round_trip)
    }

    async fn poll_nearest_voter(&self) -> Result<Duration> {
        let (context, start_time) = (&self.context, Instant::now());
        let (voters, limit) = (self.list_voters()?, context.config.leader_lease);
        let mut polls = FuturesUnordered::new();
        for voter in voters
            .iter()
            .filter(|voter| voter.replica != self.member.replica)
        {
            polls.push(poll_replica(
                &context.rpc,
                &voter.address,
                self.group,
                self.member.replica,
                limit,
            ));
        }
        while let Some(result) = polls.next().await {
            if result.is_ok() {
                return Ok(start_time.elapsed());
            }
        }
        Ok(limit)
    }

    /// Returns a voter that responds and was not divergent in its last comparison. It may be unverified.
    fn find_non_divergent_follower(&self) -> Result<Option<Member>> {
        let (voters, contacts) = (self.list_voters()?, self.contacts.lock());
        Ok(voters.into_iter().find(|voter| {
            (contacts.get_health(voter.replica)).is_responsive(self.context.config.leader_lease)
                && contacts.reports.get(&voter.replica).is_some_and(|report| {
                    matches!(report.readiness, Readiness::Ready | Readiness::Unreliable)
                })
        }))
    }

    /// Returns a voter that should take over, and the reason.
    async fn find_successor(
        self: &Arc<Self>,
        comparison_time: &mut Instant,
    ) -> Result<Option<(Member, &'static str)>> {
        let context = &self.context;
        let mut followers = self.list_followers()?;
        followers.retain(|(_, report)| {
            matches!(report.readiness, Readiness::Ready | Readiness::Unreliable)
        });
        let stall_duration =
            Some((context.delays).subtract_queueing(context.store.get_stall_duration()))
                .filter(|duration| *duration > context.config.leader_lease);
        let delay = stall_duration.unwrap_or(context.delays.get_sustained_delay());
        // In an unstable group, a voter that was slow recently would soon hand over again.
        let is_stable = self.election_timer.lock().count_excess_terms() == 0;
        if let Some((voter, _)) = followers.iter().find(|(_, report)| {
            is_much_slower(delay, report.delay, SLOW_DELAY)
                && (is_stable || report.readiness == Readiness::Ready)
        }) {
            return Ok(Some((
                voter.clone(),
                "its process or metadata drive is slow",
            )));
        }
        let Some((voter, _)) = followers.first().cloned() else {
            // No voter may become verified until a leader has replaced a lost one.
            if self.is_divergent() {
                let voter = self.find_non_divergent_follower()?;
                return Ok(
                    voter.map(|voter| (voter, "its state was divergent in its last comparison"))
                );
            }
            return Ok(None);
        };
        if self.get_verification() == Verification::Divergent {
            return Ok(Some((
                voter,
                "its state differs from that of the other voters",
            )));
        }
        if context.delays.is_unreachable() {
            return Ok(Some((voter, "other nodes cannot reach it")));
        }
        if self.get_readiness() == Readiness::OutOfSpace
            && followers.len() > self.list_voters()?.len() / 2
        {
            return Ok(Some((voter, "its metadata drive is full")));
        }
        let peers = self.list_voters()?.into_iter().map(|voter| voter.replica);
        let link = self.contacts.lock().round_trips.estimate_own_link(peers);
        let is_slower = |round_trip| is_much_slower(link.recent, round_trip, SLOW_ROUND_TRIP);
        let Some((voter, report)) =
            (followers.into_iter()).find(|(_, report)| is_slower(report.delay))
        else {
            return Ok(None);
        };
        // A comparison takes a further round trip on the slow link. Without one, each voter hands over at
        // most twice during its penalty. All followers get one if the delay of this leader jumps by a lease.
        let is_unpenalized = report.readiness == Readiness::Ready || !context.delays.has_penalty();
        let mut is_link_slow = is_slower(link.usual) && is_stable && is_unpenalized;
        if !is_link_slow && Instant::now() >= *comparison_time {
            let connection = PeerConnection {
                replica: self.clone(),
                target: voter.clone(),
            };
            is_link_slow =
                (connection.call_with_term_timeout(MeasureRoundTrip).await).is_ok_and(is_slower);
            *comparison_time = Instant::now() + COMPARISON_INTERVAL;
        }
        if is_link_slow {
            tracing::debug!(group = %self.group, ?link, "the leader's round trips are long");
            context.delays.record_fault();
            return Ok(Some((voter, "its link is slow")));
        }
        Ok(None)
    }

    /// Runs until Raft stops.
    pub async fn transfer_leadership_when_unfit(self: &Arc<Self>) -> Result<()> {
        let mut leadership = self.leadership.subscribe();
        let mut comparison_time = Instant::now();
        loop {
            drop(leadership.wait_for(Option::is_some).await);
            sleep(self.context.config.get_heartbeat_interval() / CHECKS_PER_HEARTBEAT).await;
            if let Some((voter, reason)) = self.find_successor(&mut comparison_time).await?
                && leadership.borrow().is_some()
            {
                let result = self.transfer_to_voter(&voter).await;
                tracing::warn!(group = %self.group, node = %voter.node, reason, ?result, "an unfit leader has handed over");
            }
        }
    }
}
