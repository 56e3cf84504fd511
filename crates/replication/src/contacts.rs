//! When a replica last heard from its leader, its peers and a quorum.
//!
//! Invariant: once a candidate or leader has gone for the term timeout without a quorum, it counts
//! no further response in that term, even if its process was paused. So a vote or acknowledgement
//! that its sender has since lost cannot complete a quorum later. The lost-state rule relies on it.
//! A suspend of the host counts as a timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shinglefs_environment::Environment;
use shinglefs_protocol::{Error, Result};
use tokio::time::Instant;

use crate::comparison::Verification;
use crate::delay::round_trips::RoundTrips;
use crate::messages::Readiness;
use crate::types::ReplicaId;

pub(crate) struct Contacts {
    /// The last message from a leader, or the start of the replica.
    pub leader_contact_time: Instant,
    environment: Environment,
    term_timeout: Duration,
    /// The last term in which this replica campaigned.
    term: u64,
    term_start_time: Instant,
    term_deadline: Instant,
    /// The host's last resume before the start or renewal of `term`.
    resume_time: Option<Instant>,
    /// The last response of each peer in `term`, and whether its node had the replica.
    responses: BTreeMap<ReplicaId, (Instant, bool)>,
    /// Since when each peer has reported in `term` that its drive is too full to follow the log.
    full_times: BTreeMap<ReplicaId, Instant>,
    /// The peers that have answered nothing since this replica asked for their pre-vote.
    pub silent_peers: BTreeSet<ReplicaId>,
    /// From the last reply of each peer in `term`.
    pub reports: BTreeMap<ReplicaId, PeerReport>,
    /// The [`crate::Member::max_pinned_id`] that each peer has reported in `term`.
    pub pinned_ids: BTreeMap<ReplicaId, Option<u64>>,
    /// Those of `term`.
    pub round_trips: RoundTrips,
}

/// See [`crate::messages::AppendReply`].
#[derive(Clone, Copy)]
pub(crate) struct PeerReport {
    pub readiness: Readiness,
    pub verification: Verification,
    pub fill_ratio: f64,
    pub delay: Duration,
    pub stall_duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum PeerHealth {
    /// The time since the last response, or since the start of the term. The responses of a peer
    /// whose drive is full or hung do not count.
    SilentFor(Duration),
    /// The peer's node has responded that it does not have the replica.
    Lost,
}

impl PeerHealth {
    pub fn is_responsive(self, timeout: Duration) -> bool {
        matches!(self, Self::SilentFor(duration) if duration < timeout)
    }
}

impl Contacts {
    pub fn new(environment: Environment, term_timeout: Duration) -> Self {
        let now = Instant::now();
        Self {
            leader_contact_time: now,
            environment,
            term_timeout,
            term: 0,
            term_start_time: now,
            term_deadline: now,
            resume_time: None,
            responses: BTreeMap::new(),
            full_times: BTreeMap::new(),
            silent_peers: BTreeSet::new(),
            reports: BTreeMap::new(),
            pinned_ids: BTreeMap::new(),
            round_trips: RoundTrips::default(),
        }
    }

    /// Fails if `term` has timed out. The first call for a term starts its timeout.
    pub fn check_term(&mut self, term: u64) -> Result<()> {
        let (now, resume_time) = (Instant::now(), self.environment.get_resume_time());
        if term > self.term {
            (self.term, self.term_start_time, self.term_deadline) =
                (term, now, now + self.term_timeout);
            self.resume_time = resume_time;
            self.responses.clear();
            self.full_times.clear();
            self.reports.clear();
            self.round_trips = RoundTrips::default();
            self.pinned_ids.clear();
        }
        if term == self.term && now < self.term_deadline && resume_time == self.resume_time {
            return Ok(());
        }
        Err(Error::Unavailable {
            reason: format!("term {term} has had no quorum for {:?}", self.term_timeout),
        })
    }

    /// Restarts the timeout of `term` at the time of a quorum's acknowledgement, unless it has expired.
    pub fn extend_term(&mut self, term: u64, acknowledgement_age: Duration) -> Result<()> {
        self.check_term(term)?;
        let deadline = Instant::now() + self.term_timeout.saturating_sub(acknowledgement_age);
        self.term_deadline = self.term_deadline.max(deadline);
        Ok(())
    }

    /// Starts a new timeout for `term`, expired or not. Only for the sole voter of a group.
    pub fn renew_term(&mut self, term: u64) {
        (self.term, self.term_deadline) = (term, Instant::now() + self.term_timeout);
        self.resume_time = self.environment.get_resume_time();
    }

    pub fn record_response(&mut self, peer: ReplicaId, has_replica: bool) {
        self.responses.insert(peer, (Instant::now(), has_replica));
        self.silent_peers.remove(&peer);
    }

    /// Whether the replica `peer` has responded within `timeout`, even if its drive is full.
    pub fn has_responded(&self, peer: ReplicaId, timeout: Duration) -> bool {
        (self.responses.get(&peer))
            .is_some_and(|(time, has_replica)| *has_replica && time.elapsed() < timeout)
            && (self.reports.get(&peer)).is_some_and(|report| report.stall_duration.is_zero())
    }

    pub fn record_report(&mut self, peer: ReplicaId, report: PeerReport) {
        self.reports.insert(peer, report);
    }

    pub fn record_verification(
        &mut self,
        peer: ReplicaId,
        verification: Verification,
        max_pinned_id: Option<u64>,
    ) {
        if let Some(report) = self.reports.get_mut(&peer) {
            report.verification = verification;
        }
        // An old drive may have lost the result of a comparison, so only a new one ends the record.
        if max_pinned_id.is_some() || verification == Verification::Verified {
            self.pinned_ids.insert(peer, max_pinned_id);
        }
    }

    pub fn record_drive_state(&mut self, peer: ReplicaId, is_full: bool) {
        if is_full {
            self.full_times.entry(peer).or_insert_with(Instant::now);
        } else {
            self.full_times.remove(&peer);
        }
    }

    /// Lists the peers that report a full drive, and for how long they have done so.
    pub fn list_full_peers(&self) -> Vec<(ReplicaId, Duration)> {
        Vec::from_iter(
            self.full_times
                .iter()
                .map(|(&peer, time)| (peer, time.elapsed())),
        )
    }

    /// Whether `peer` has reported that it lacks the space to lead or to follow.
    pub fn is_out_of_space(&self, peer: ReplicaId) -> bool {
        (self.reports.get(&peer)).is_some_and(|report| report.readiness == Readiness::OutOfSpace)
            || self.full_times.contains_key(&peer)
    }

    pub fn get_health(&self, peer: ReplicaId) -> PeerHealth {
        match self.responses.get(&peer) {
            Some((_, false)) => PeerHealth::Lost,
            Some((time, true)) => {
                let stall_duration = (self.reports.get(&peer))
                    .map_or(Duration::ZERO, |report| report.stall_duration);
                let duration = self.full_times.get(&peer).unwrap_or(time).elapsed();
                PeerHealth::SilentFor(duration.max(time.elapsed() + stall_duration))
            }
            None => PeerHealth::SilentFor(self.term_start_time.elapsed()),
        }
    }
}
