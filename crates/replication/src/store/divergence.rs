//! Whether a replica was divergent in its last comparison. A group without a quorum cannot compare
//! again, so its recovery depends on the stored result.

use super::Store;
use super::record::Record;
use crate::types::ReplicaId;

impl Store {
    pub fn is_divergent(&self, replica: ReplicaId) -> bool {
        (self.read_log(replica, |log| log.is_divergent)).unwrap_or_default()
    }

    /// It becomes durable with the next batch.
    pub fn set_divergence(&self, replica: ReplicaId, is_divergent: bool) {
        let mut state = self.state.lock();
        if (state.logs.get(&replica)).is_some_and(|log| log.is_divergent != is_divergent) {
            state.queue_record(replica, Record::Divergence(is_divergent));
            self.queue_signal.notify_one();
        }
    }
}
