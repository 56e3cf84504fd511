//! The transactions that this leader coordinates and has not decided.

use std::collections::BTreeSet;

use shinglefs_protocol::ShardId;

use crate::transaction::TransactionId;

pub struct OpenTransactions {
    last_id: TransactionId,
    undecided_ids: BTreeSet<TransactionId>,
}

impl OpenTransactions {
    pub fn new(coordinator: ShardId, term: u64) -> Self {
        Self {
            last_id: TransactionId {
                coordinator,
                term,
                sequence: 0,
            },
            undecided_ids: BTreeSet::new(),
        }
    }

    pub fn begin_transaction(&mut self) -> TransactionId {
        self.last_id.sequence += 1;
        self.undecided_ids.insert(self.last_id);
        self.last_id
    }

    pub fn end_transaction(&mut self, id: TransactionId) {
        self.undecided_ids.remove(&id);
    }

    /// All entries of earlier terms are applied, so their transactions are decided.
    pub fn is_undecided(&self, id: TransactionId) -> bool {
        id.term > self.last_id.term || self.undecided_ids.contains(&id)
    }
}
