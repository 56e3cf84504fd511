//! The generations of a replica and of its peers. A log mark misses what its node writes on another
//! host, so the peers record each start that had no matching mark.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Store, StoreError};
use crate::types::{ReplicaId, VOTER_COUNT};

/// Beyond this many peers, those that are no longer members are dropped.
const MAX_PEER_COUNT: usize = 3 * VOTER_COUNT;

/// Rises with each start of a replica that is not current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    pub counter: u64,
    /// Separates the starts from two copies of one drive.
    pub incarnation: u64,
}

/// The highest known generation of each replica of a group.
pub type Generations = BTreeMap<ReplicaId, Generation>;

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
        let is_durable = state.generation_batch_count <= state.durable_batch_count;
        Ok((generation.copied().unwrap_or_default(), is_durable))
    }

    /// Queues `generation` for `subject`, unless the header of `replica` has a higher or equal one.
    pub fn raise_generation(
        &self,
        replica: ReplicaId,
        subject: ReplicaId,
        generation: Generation,
    ) -> Result<(), StoreError> {
        // An update that queues nothing would postpone the probe of an idle drive.
        if self.get_generation(replica, subject)?.0 >= generation {
            return Ok(());
        }
        self.queue_update(|state| {
            let log = state.get_log(replica)?;
            if log.get_header().generations.get(&subject) >= Some(&generation) {
                return Ok(());
            }
            let stored = log.get_membership();
            state.generation_batch_count = state.batch + 1;
            state.update_header(replica, |header| {
                if header.generations.len() > MAX_PEER_COUNT {
                    (header.generations).retain(|id, _| {
                        *id == replica || stored.membership().get_node(id).is_some()
                    });
                }
                header.generations.insert(subject, generation);
            })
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
