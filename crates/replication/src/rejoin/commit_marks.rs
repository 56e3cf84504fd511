//! A node's commit marks in memory, shared by its replicas and the task that stores them.
//!
//! A mark names an entry that is committed, so any mark that was ever stored remains true. It is
//! needed until more than a majority holds that entry. A replica's generation is stored the same
//! way until every voter knows it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::delegates::Delegates;
use super::freshness::Generation;
use crate::types::{LogId, ReplicaId, create_log_id};

/// How many of the node's stored marks are in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MarkCoverage {
    Loading,
    /// The drives that hold the last marks may be unreadable.
    Partial,
    #[default]
    Complete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MarkKey {
    replica: ReplicaId,
    is_generation: bool,
}

/// A committed entry. The marks of later entries of its term may be on `delegates`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommitMark {
    pub log_id: LogId,
    pub delegates: Delegates,
}

/// A term and an index, or the two fields of a generation. The greater of two values is the later.
type MarkValue = ((u64, u64), Delegates);
pub type Mark = (MarkKey, MarkValue);

fn create_key(replica: ReplicaId, is_generation: bool) -> MarkKey {
    MarkKey {
        replica,
        is_generation,
    }
}

#[derive(Debug, Default)]
struct MarkState {
    positions: BTreeMap<MarkKey, MarkValue>,
    /// Rises whenever a replica waits for a mark.
    version: u64,
    saved_version: u64,
    coverage: MarkCoverage,
}

/// Its owner stores the marks on other drives than the metadata drive.
#[derive(Debug)]
pub struct CommitMarks(watch::Sender<MarkState>);

impl Default for CommitMarks {
    fn default() -> Self {
        Self(watch::Sender::new(MarkState {
            coverage: MarkCoverage::Loading,
            ..MarkState::default()
        }))
    }
}

impl CommitMarks {
    /// Adds marks that were read from a drive.
    pub fn merge_marks(&self, marks: impl IntoIterator<Item = Mark>) {
        self.0.send_modify(|state| {
            for (key, position) in marks {
                let known = state.positions.entry(key).or_default();
                *known = position.max(*known);
            }
        });
    }

    pub fn set_coverage(&self, coverage: MarkCoverage) {
        (self.0)
            .send_if_modified(|state| std::mem::replace(&mut state.coverage, coverage) != coverage);
    }

    /// Waits for a version above `version`, and returns it with all marks.
    pub async fn wait_for_version(&self, version: u64) -> (u64, Vec<Mark>) {
        let mut receiver = self.0.subscribe();
        let state = receiver.wait_for(|state| state.version > version).await;
        let state = state.expect("`self` holds the sender");
        (state.version, Vec::from_iter(state.positions.clone()))
    }

    /// Releases the replicas that wait for `version` or an earlier one.
    pub fn record_saved_version(&self, version: u64) {
        (self.0).send_modify(|state| state.saved_version = state.saved_version.max(version));
    }

    pub fn get_saved_version(&self) -> u64 {
        self.0.borrow().saved_version
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().positions.is_empty()
    }

    /// Returns once `mark` or a later one is stored.
    async fn save_value(&self, mark: Mark) {
        self.merge_marks([mark]);
        let mut version = 0;
        self.0.send_modify(|state| {
            state.version += 1;
            version = state.version;
        });
        let mut receiver = self.0.subscribe();
        drop(
            receiver
                .wait_for(|state| state.saved_version >= version)
                .await,
        );
    }

    /// Drops the mark of `key` unless it exceeds `max_value`.
    fn release_value(&self, key: MarkKey, max_value: (u64, u64)) {
        self.0.send_if_modified(|state| {
            (state.positions.get(&key)).is_some_and(|(value, _)| *value <= max_value)
                && state.positions.remove(&key).is_some()
        });
    }

    pub(crate) async fn save_mark(&self, replica: ReplicaId, mark: CommitMark) {
        let value = (
            (mark.log_id.leader_id.term, mark.log_id.index),
            mark.delegates,
        );
        self.save_value((create_key(replica, false), value)).await;
    }

    pub(crate) fn get_mark(&self, replica: ReplicaId) -> (Option<CommitMark>, MarkCoverage) {
        let state = self.0.borrow();
        let value = state.positions.get(&create_key(replica, false));
        (
            value.map(|&((term, index), delegates)| CommitMark {
                log_id: create_log_id(term, index),
                delegates,
            }),
            state.coverage,
        )
    }

    /// Drops the mark of `replica` unless it follows `released`.
    pub(crate) fn release_mark(&self, replica: ReplicaId, released: Option<LogId>) {
        if let Some(log_id) = released.filter(|_| !self.is_empty()) {
            self.release_value(
                create_key(replica, false),
                (log_id.leader_id.term, log_id.index),
            );
        }
    }

    pub(crate) async fn save_generation(&self, replica: ReplicaId, generation: Generation) {
        let value = (generation.counter, generation.incarnation);
        self.save_value((create_key(replica, true), (value, Delegates::default())))
            .await;
    }

    pub(crate) fn get_generation(&self, replica: ReplicaId) -> Option<Generation> {
        let ((counter, incarnation), _) =
            *self.0.borrow().positions.get(&create_key(replica, true))?;
        Some(Generation {
            counter,
            incarnation,
        })
    }

    pub(crate) fn release_generation(&self, replica: ReplicaId, generation: Generation) {
        let value = (generation.counter, generation.incarnation);
        self.release_value(create_key(replica, true), value);
    }

    pub(crate) fn retain_replicas(&self, is_needed: impl Fn(ReplicaId) -> bool) {
        (self.0).send_modify(|state| state.positions.retain(|key, _| is_needed(key.replica)));
    }
}
