//! The commit marks that the node stores as a delegate of other nodes' groups.
//!
//! Invariant: a group's mark only rises within one filesystem. It stays true, so it is never dropped.

use std::collections::BTreeMap;

use shinglefs_protocol::GroupId;
use shinglefs_protocol::file::Timestamp;

use super::record::Record;
use super::{Store, StoreError, StoreState};
use crate::types::{LogId, NULL_REPLICA};

/// A committed entry of each group, and the creation time of its filesystem.
pub type DelegatedMarks = BTreeMap<GroupId, (LogId, Option<Timestamp>)>;

impl StoreState {
    fn get_creation_time(&self) -> Option<Timestamp> {
        Some(self.node_record.filesystem.as_ref()?.creation_time)
    }

    fn find_delegated_mark(&self, group: GroupId) -> Option<LogId> {
        let &(log_id, creation_time) = self.delegated_marks.get(&group)?;
        (creation_time == self.get_creation_time()).then_some(log_id)
    }

    pub(super) fn queue_delegated_marks(&mut self, marks: DelegatedMarks) {
        if !marks.is_empty() {
            self.delegated_marks.extend(&marks);
            self.queue_record(NULL_REPLICA, Record::DelegatedMarks(marks));
        }
    }
}

impl Store {
    /// Fails if the drive has failed, because its marks are unknown then.
    pub fn find_delegated_mark(&self, group: GroupId) -> Result<Option<LogId>, StoreError> {
        let state = self.state.lock();
        state.check_failure()?;
        Ok(state.find_delegated_mark(group))
    }

    /// Returns once `log_id` or a later mark of `group` is durable.
    pub async fn save_delegated_mark(
        &self,
        group: GroupId,
        log_id: LogId,
    ) -> Result<(), StoreError> {
        self.check_space(0)?;
        self.commit_update(|state| {
            let log_id = log_id.max(state.find_delegated_mark(group).unwrap_or(log_id));
            let mark = (log_id, state.get_creation_time());
            state.queue_delegated_marks(DelegatedMarks::from([(group, mark)]));
            Ok(())
        })
        .await
    }
}
