//! The data drives that may hold the node's commit marks, so that a restart does not miss those that
//! had failed before it.
//!
//! Invariant: a drive leaves the list only while the node needs no mark and all its replicas are current.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::DriveId;

use super::record::Record;
use super::{Store, StoreState};
use crate::rejoin::Freshness;
use crate::types::NULL_REPLICA;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MarkDrives {
    /// Includes the drives that have failed.
    pub configured_count: usize,
    pub drives: BTreeSet<DriveId>,
}

impl StoreState {
    pub(super) fn queue_mark_drives(&mut self) {
        if let Some(mark_drives) = self.mark_drives.clone() {
            self.queue_record(NULL_REPLICA, Record::MarkDrives(mark_drives));
        }
    }
}

impl Store {
    /// `None` stands for all configured drives.
    pub fn get_mark_drives(&self) -> Option<MarkDrives> {
        self.state.lock().mark_drives.clone()
    }

    /// Adds the `working` drives, and drops the others if the invariant permits it. The list becomes
    /// durable with the next batch.
    pub fn update_mark_drives(&self, working: MarkDrives, has_marks: bool) {
        let mut state = self.state.lock();
        let may_drop = !has_marks
            && (state.logs.keys()).all(|&id| state.mark.get_freshness(id) == Freshness::Current);
        let next = match &state.mark_drives {
            None if !may_drop || working.drives.len() == working.configured_count => return,
            Some(stored) if !may_drop => MarkDrives {
                drives: &stored.drives | &working.drives,
                ..*stored
            },
            _ => working,
        };
        if state.mark_drives.as_ref() != Some(&next) {
            state.mark_drives = Some(next);
            state.queue_mark_drives();
            self.queue_signal.notify_one();
        }
    }
}
