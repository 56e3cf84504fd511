//! The last plan of a recovery that an operator has read.

use std::collections::BTreeMap;

use shinglefs_protocol::GroupId;

use super::record::Record;
use super::{Store, StoreError, StoreState};
use crate::types::{LogPosition, NULL_REPLICA};

/// The position from which each lost group starts again, and that of its most recent source.
pub type PlanSummary = BTreeMap<GroupId, (LogPosition, LogPosition)>;

impl StoreState {
    pub(super) fn queue_displayed_plan(&mut self) {
        let record = Record::DisplayedPlan(self.displayed_plan.clone());
        self.queue_record(NULL_REPLICA, record);
    }
}

impl Store {
    pub fn get_displayed_plan(&self) -> Option<PlanSummary> {
        self.state.lock().displayed_plan.clone()
    }

    /// Changes only the memory.
    pub fn set_displayed_plan(&self, plan: Option<PlanSummary>) {
        self.state.lock().displayed_plan = plan;
    }

    /// Waits until the plan in memory is durable.
    pub async fn save_displayed_plan(&self) -> Result<(), StoreError> {
        self.commit_update(|state| {
            state.queue_displayed_plan();
            Ok(())
        })
        .await
    }
}
