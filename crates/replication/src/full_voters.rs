//! Frees the drives of voters whose snapshot and log leave no space for the next snapshot.
//!
//! Such a voter cannot purge its log. So the leader removes it from the group, which makes it delete its
//! replica, and `replacement` adds a new one. That receives the leader's applied state instead of the log.
//!
//! Invariant: a voter is removed only from a complete group whose voters all respond, so one at a time.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shinglefs_protocol::{NodeId, Result};
use tokio::time::Instant;

use crate::comparison::Verification;
use crate::replica::Replica;
use crate::types::{Candidate, Member, VOTER_COUNT};

/// Exceeds the time in which a snapshot in progress or a compaction of the log frees space.
const MIN_FULL_DURATION: Duration = Duration::from_secs(10);
/// With fewer voters, a removal would leave a single copy.
const MIN_VOTER_COUNT: usize = 3;

/// The state of one leader's term.
pub(crate) struct FullVoters<'a> {
    replica: &'a Replica,
    /// Since when the leader's own drive has had no space for a snapshot or for commands.
    full_time: Option<Instant>,
    /// Encoding the state takes CPU time, so one that does not fit is not measured again before this.
    next_check_time: Instant,
}

impl<'a> FullVoters<'a> {
    pub fn new(replica: &'a Replica) -> Self {
        Self {
            replica,
            full_time: None,
            next_check_time: Instant::now(),
        }
    }

    /// Returns the voter that this leader should remove now. It is the leader itself after all others.
    pub async fn select_full_voter(
        &mut self,
        candidates: &BTreeMap<NodeId, Candidate>,
    ) -> Result<Option<Member>> {
        let replica = self.replica;
        if self.find_full_voter(candidates)?.is_none() || Instant::now() < self.next_check_time {
            return Ok(None);
        }
        let state =
            replica.read_running(|_, adapter| adapter.applied.read().state.clone_state())?;
        let mut state_bytes = 0;
        for chunk in state.encode_chunks() {
            state_bytes += chunk.len() as u64;
            tokio::task::yield_now().await;
        }
        match (replica.context.store).can_recreate_replica(replica.member.replica, state_bytes)? {
            true => self.find_full_voter(candidates),
            false => {
                self.next_check_time = Instant::now() + MIN_FULL_DURATION;
                Ok(None)
            }
        }
    }

    fn find_full_voter(
        &mut self,
        candidates: &BTreeMap<NodeId, Candidate>,
    ) -> Result<Option<Member>> {
        let replica = self.replica;
        let (config, voters) = (&replica.context.config, replica.list_voters()?);
        let is_out_of_space = replica.is_out_of_space.load(Ordering::Relaxed);
        let is_leader_full = is_out_of_space && replica.context.store.is_nearly_full();
        self.full_time = is_leader_full.then(|| self.full_time.unwrap_or_else(Instant::now));
        let full_peers = replica.contacts.lock().list_full_peers();
        if full_peers.is_empty() && !is_leader_full {
            return Ok(None);
        }
        let is_present = |voter: &Member| {
            // A divergent voter may hold the only correct state.
            replica.find_pinned_id(voter).is_none()
                && (candidates.get(&voter.node)).is_none_or(|node| !node.is_in_maintenance)
                && (voter.replica == replica.member.replica
                    || (replica.contacts.lock())
                        .has_responded(voter.replica, config.get_response_timeout()))
        };
        let available_count = candidates.values().filter(|node| node.is_available).count();
        if voters.len() < available_count.clamp(MIN_VOTER_COUNT, VOTER_COUNT)
            || !voters.iter().all(is_present)
            || replica.get_verification() != Verification::Verified
        {
            return Ok(None);
        }
        // A leader with space prefers a replacement on another node, which loses no redundancy.
        let min_duration = match is_out_of_space {
            true => MIN_FULL_DURATION,
            false => config.replacement_grace.max(MIN_FULL_DURATION),
        };
        let mut full_voters = Vec::from_iter(full_peers.iter().filter_map(|(peer, duration)| {
            Some((
                voters.iter().find(|voter| voter.replica == *peer)?,
                *duration,
            ))
        }));
        if full_voters.is_empty() {
            let is_due = (self.full_time).is_some_and(|time| time.elapsed() >= min_duration);
            return Ok(is_due.then(|| replica.member.clone()));
        }
        full_voters.retain(|(_, duration)| *duration >= min_duration);
        Ok(full_voters.first().map(|(voter, _)| (*voter).clone()))
    }
}
