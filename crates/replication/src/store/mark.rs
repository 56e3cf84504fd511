//! The log mark: the end of the log, kept in host memory, by which a restarted process recognizes an
//! old copy of its drive.
//!
//! Invariant: the mark is written after each frame and before that frame is acknowledged. So the log
//! of a current drive ends at the mark or one frame later.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::codec;
use twox_hash::XxHash3_64;

use super::{Store, StoreError, StoreState};
use crate::rejoin::{Freshness, Generations};
use crate::types::ReplicaId;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LogMark {
    next_sequence: u64,
    replicas: BTreeMap<ReplicaId, Freshness>,
    /// The generations of each replica's peers that may not be durable yet.
    #[serde(default)]
    pub queued_generations: BTreeMap<ReplicaId, Generations>,
}

impl LogMark {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (body, hash) = bytes.split_last_chunk()?;
        (XxHash3_64::oneshot(body).to_le_bytes() == *hash).then(|| codec::decode(body).ok())?
    }

    /// A replica that is not listed was created by this process.
    pub fn get_freshness(&self, replica: ReplicaId) -> Freshness {
        *self.replicas.get(&replica).unwrap_or(&Freshness::Current)
    }
}

impl Store {
    /// Compares the replayed log, which ends before `next_sequence`, with the previous process's mark.
    pub(super) fn load_mark(&self, next_sequence: u64) {
        let previous = (self.mark_storage.as_ref())
            .and_then(|storage| LogMark::decode(&storage.read_mark()))
            .unwrap_or_default();
        let extra_frame_count = next_sequence.checked_sub(previous.next_sequence);
        let get_freshness = |replica| match (previous.replicas.get(&replica), extra_frame_count) {
            (Some(_), None) => Freshness::Old,
            (Some(&freshness), Some(0 | 1)) => freshness,
            _ => Freshness::Unknown,
        };
        let mut state = self.state.lock();
        let replicas = state.logs.keys();
        state.mark.replicas = replicas.map(|&id| (id, get_freshness(id))).collect();
        for (replica, generations) in previous.queued_generations {
            // This fails only if the log no longer has `replica`.
            drop(state.queue_generations(replica, generations));
        }
        self.save_mark(&mut state, next_sequence);
    }

    pub(super) fn save_mark(&self, state: &mut StoreState, next_sequence: u64) {
        let replicas = (state.logs.keys()).map(|&id| (id, state.mark.get_freshness(id)));
        state.mark.replicas = replicas.collect();
        state.mark.next_sequence = next_sequence;
        if state.are_generations_durable() {
            state.mark.queued_generations.clear();
        }
        if let Some(storage) = &self.mark_storage {
            let mut bytes = codec::encode(&state.mark);
            bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
            storage.write_mark(&bytes);
        }
    }

    pub fn get_freshness(&self, replica: ReplicaId) -> Freshness {
        self.state.lock().mark.get_freshness(replica)
    }

    /// Records that `replica` has caught up, once its queued entries are durable.
    pub async fn mark_as_current(&self, replica: ReplicaId) -> Result<(), StoreError> {
        if self.get_freshness(replica) != Freshness::Current {
            self.commit_update(|state| state.update_header(replica, |_| ()))
                .await?;
            self.set_freshness(replica, Freshness::Current);
        }
        Ok(())
    }

    /// Records that the log of `replica` is an old copy. Returns false if that was known.
    pub fn mark_as_old(&self, replica: ReplicaId) -> bool {
        let was_old = self.get_freshness(replica) == Freshness::Old;
        self.set_freshness(replica, Freshness::Old);
        !was_old
    }

    /// Returns why the log mark cannot be written.
    pub fn find_mark_error(&self) -> Option<String> {
        self.mark_storage.as_ref()?.find_error()
    }

    fn set_freshness(&self, replica: ReplicaId, freshness: Freshness) {
        let mut state = self.state.lock();
        state.mark.replicas.insert(replica, freshness);
        self.rewrite_mark(&mut state);
    }

    pub(super) fn rewrite_mark(&self, state: &mut StoreState) {
        self.save_mark(state, state.mark.next_sequence);
    }
}
