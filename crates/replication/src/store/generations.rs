//! The generations of a replica and of its peers. A log mark misses what its node writes on another
//! host, so the peers record each start that had no matching mark.

use super::{Store, StoreError, StoreState};
use crate::rejoin::{Generation, Generations};
use crate::types::{ReplicaId, VOTER_COUNT};

/// Beyond this many peers, those that are no longer members are dropped.
const MAX_PEER_COUNT: usize = 3 * VOTER_COUNT;

impl StoreState {
    pub(super) fn are_generations_durable(&self) -> bool {
        self.generation_batch_count <= self.durable_batch_count
    }

    /// Omits the generation of `replica` itself: a higher one must stay the evidence of an old drive.
    fn select_higher_generations(
        &self,
        replica: ReplicaId,
        mut generations: Generations,
    ) -> Result<Generations, StoreError> {
        let known = &self.get_log(replica)?.get_header().generations;
        generations.retain(|id, generation| *id != replica && known.get(id) < Some(generation));
        Ok(generations)
    }

    /// Queues the higher of `generations` for the header of `replica`, and adds them to the next log mark.
    pub(super) fn queue_generations(
        &mut self,
        replica: ReplicaId,
        generations: Generations,
    ) -> Result<(), StoreError> {
        let generations = self.select_higher_generations(replica, generations)?;
        if generations.is_empty() {
            return Ok(());
        }
        let stored = self.get_log(replica)?.get_membership();
        self.generation_batch_count = self.batch + 1;
        (self.mark.queued_generations.entry(replica).or_default()).extend(&generations);
        self.update_header(replica, |header| {
            if header.generations.len() > MAX_PEER_COUNT {
                (header.generations)
                    .retain(|id, _| *id == replica || stored.membership().get_node(id).is_some());
            }
            header.generations.extend(generations);
        })
    }
}

impl Store {
    /// Returns the generation of `subject` in the header of `replica`, and whether it is durable.
    pub fn get_generation(
        &self,
        replica: ReplicaId,
        subject: ReplicaId,
    ) -> Result<(Generation, bool), StoreError> {
        let state = self.state.lock();
        let generation = state
            .get_log(replica)?
            .get_header()
            .generations
            .get(&subject);
        let is_durable = state.are_generations_durable();
        Ok((generation.copied().unwrap_or_default(), is_durable))
    }

    /// Returns the generations that `replica` knows of its group's members, itself included.
    pub fn list_member_generations(&self, replica: ReplicaId) -> Result<Generations, StoreError> {
        self.read_log(replica, |log| {
            let mut generations = log.get_header().generations.clone();
            if !generations.is_empty() {
                let stored = log.get_membership();
                generations.retain(|id, _| stored.membership().get_node(id).is_some());
            }
            generations
        })
    }

    /// Queues the peers' `generations` that exceed those in the header of `replica`. The log mark holds
    /// them until they are durable.
    pub fn raise_generations(
        &self,
        replica: ReplicaId,
        generations: Generations,
    ) -> Result<(), StoreError> {
        if generations.is_empty() {
            return Ok(());
        }
        let generations = (self.state.lock()).select_higher_generations(replica, generations)?;
        // An update that queues nothing would postpone the probe of an idle drive.
        if generations.is_empty() {
            return Ok(());
        }
        self.queue_update(|state| {
            state.queue_generations(replica, generations)?;
            self.rewrite_mark(state);
            Ok(())
        })
    }

    /// Waits until the replica's own `generation` is durable.
    pub async fn save_generation(
        &self,
        replica: ReplicaId,
        generation: Generation,
    ) -> Result<(), StoreError> {
        self.commit_update(|state| {
            state.update_header(replica, |header| {
                header.generations.insert(replica, generation);
            })
        })
        .await
    }
}
