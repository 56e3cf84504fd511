//! Detects a log mark that matches an old drive, because the node has since run on another host.
//!
//! Invariant: a replica that starts without a matching mark takes part in Raft only once each majority
//! of its voters includes a peer that has stored its new generation.
//!
//! Appends and polls pass the generations on to later voters, and to a peer that had one only in its mark.

use std::collections::{BTreeMap, BTreeSet};

use crate::lost_state::Freshness;
use crate::messages::PollReply;
use crate::replica::Replica;
use crate::store::{Generation, StoreError};
use crate::types::{Member, ReplicaId};

#[derive(Default)]
pub(crate) struct GenerationCheck {
    /// The highest generation of the replica in any answer.
    reported_generation: Generation,
    /// The generation of this start, if the replica is not current.
    new_generation: Option<Generation>,
    /// The peers that have stored `new_generation`, or that no longer exist.
    informed_peers: BTreeSet<ReplicaId>,
}

impl GenerationCheck {
    /// Returns the generation that the peers must store, once it is durable on the replica's own drive.
    pub async fn prepare_round(
        &mut self,
        replica: &Replica,
    ) -> Result<Option<Generation>, StoreError> {
        let (store, id) = (&replica.context.store, replica.member.replica);
        if store.get_freshness(id) != Freshness::Current
            && self.new_generation < Some(self.reported_generation)
        {
            let previous = store
                .get_generation(id, id)?
                .0
                .max(self.reported_generation);
            let generation = Generation {
                counter: previous.counter + 1,
                incarnation: replica.incarnation,
            };
            store.save_generation(id, generation).await?;
            self.new_generation = Some(generation);
            self.informed_peers.clear();
        }
        Ok(self.new_generation)
    }

    /// Returns the replica's freshness after these answers, and whether the invariant holds.
    pub fn evaluate_round(
        &mut self,
        replica: &Replica,
        voter_sets: &[BTreeSet<ReplicaId>],
        peers: &[(Member, Option<PollReply>)],
    ) -> Result<(Freshness, bool), StoreError> {
        let (store, id) = (&replica.context.store, replica.member.replica);
        let mut reports = BTreeMap::new();
        for (peer, reply) in peers {
            let Some(reply) = reply else { continue };
            let report = (reply.report.as_ref()).filter(|report| report.replica == peer.replica);
            if report.is_none_or(|report| {
                report.is_generation_stored && Some(report.sender_generation) == self.new_generation
            }) {
                self.informed_peers.insert(peer.replica);
            }
            if let Some(report) = report {
                reports.insert(peer.replica, report.sender_generation);
                store.raise_generations(id, report.generations.clone())?;
            }
        }
        self.reported_generation = reports
            .values()
            .copied()
            .fold(self.reported_generation, Ord::max);
        if store.get_freshness(id) == Freshness::Current
            && self.reported_generation > store.get_generation(id, id)?.0
        {
            tracing::warn!(group = %replica.group, "the replica has run on another host since this drive was last written");
            store.mark_as_old(id);
        }

        let freshness = store.get_freshness(id);
        let is_stored = freshness == Freshness::Current
            || voter_sets.iter().all(|voters| {
                let mut uninformed = voters.difference(&self.informed_peers);
                uninformed.clone().count() <= voters.len() / 2
                    || uninformed.all(|voter| *voter == id)
            });
        Ok((freshness, is_stored))
    }
}
