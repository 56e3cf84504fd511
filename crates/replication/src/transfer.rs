//! The transfer of leadership: on request, and away from a leader that is slow, unreachable or
//! divergent, or whose drive is full.
//!
//! Invariant: a leader hands over by itself only to a voter that is better in the same respect, so
//! leadership settles when all nodes are slow or all drives are full.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shinglefs_protocol::{Error, NodeId, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::comparison::Verification;
use crate::contacts::PeerReport;
use crate::delay::{DelayEstimate, is_much_slower};
use crate::messages::{MeasureRoundTrip, Readiness};
use crate::network::PeerConnection;
use crate::rejoin::poll_replica;
use crate::replica::{Replica, convert_raft_error};
use crate::types::Member;

type Follower = (Member, PeerReport);

impl Replica {
    pub fn get_readiness(&self) -> Readiness {
        let store = &self.context.store;
        if self.is_out_of_space.load(Ordering::Relaxed) || store.check_space(0).is_err() {
            Readiness::OutOfSpace
        } else if self.is_divergent() || self.floor.lock().is_some() {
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
        let min_round_trip =
            (followers.iter().map(|(_, report)| report.round_trip).min()).unwrap_or_default();
        followers.retain(|(_, report)| !is_much_slower(report.round_trip, min_round_trip));
        followers.sort_by_key(|(_, report)| (report.readiness != Readiness::Ready, report.delay));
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
        self.hand_over(&target).await
    }

    async fn hand_over(&self, target: &Member) -> Result<()> {
        let mut leadership = self.leadership.subscribe();
        let raft = self.get_raft()?;
        (raft.trigger().transfer_leader(target.replica).await).map_err(convert_raft_error)?;
        let result = timeout(self.context.config.get_term_timeout(), leadership.changed()).await;
        result.map(drop).map_err(|_| Error::Unavailable {
            reason: format!("{} did not take over the {}", target.node, self.group),
        })
    }

    pub async fn measure_round_trip(&self) -> Result<Duration> {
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
        link_delay: Duration,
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
            is_much_slower(delay, report.delay)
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
        let connection = PeerConnection {
            replica: self.clone(),
            target: voter.clone(),
        };
        if !link_delay.is_zero()
            && let Ok(round_trip) = connection.call_with_term_timeout(MeasureRoundTrip).await
            && is_much_slower(link_delay, round_trip)
        {
            context.delays.record_fault();
            return Ok(Some((voter, "its link is slow")));
        }
        Ok(None)
    }

    /// Runs until Raft stops.
    pub async fn transfer_leadership_when_unfit(self: &Arc<Self>) -> Result<()> {
        let mut leadership = self.leadership.subscribe();
        let (mut link, mut sample_time) = (DelayEstimate::default(), Instant::now());
        loop {
            if leadership.borrow().is_none() {
                drop(leadership.wait_for(Option::is_some).await);
                (link, sample_time) = (DelayEstimate::default(), Instant::now());
            }
            sleep(self.context.config.get_heartbeat_interval()).await;
            if let Some(delay) = self.contacts.lock().take_link_delay() {
                let delay = self.context.delays.subtract_queueing(delay);
                link.add_sample(
                    delay,
                    std::mem::replace(&mut sample_time, Instant::now()).elapsed(),
                );
            }
            if let Some((voter, reason)) = self.find_successor(link.get_sustained_delay()).await?
                && leadership.borrow().is_some()
            {
                let result = self.hand_over(&voter).await;
                tracing::warn!(group = %self.group, node = %voter.node, reason, ?result, "an unfit leader has handed over");
            }
        }
    }
}
