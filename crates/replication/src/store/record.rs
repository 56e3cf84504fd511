//! The records of the log and the in-memory state that they produce.
//!
//! Invariant: replaying any suffix of the log that contains the latest copy of each live entry and
//! each replica's latest [`Record::Replica`] yields the same state. Relocation relies on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Buf;
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{GroupId, codec};

use super::divergence::PreservedState;
use super::entry_table::{EntryTable, StoredEntry};
use super::snapshot::SnapshotLayout;
use super::{DelegatedMarks, MarkDrives, NodeRecord, PlanSummary, StoreError, Tombstones};
use crate::rejoin::Generations;
use crate::types::{Entry, LogId, ReplicaId, SnapshotMeta, StoredMembership, Vote};

/// Everything that is stored about a replica, except its entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaHeader {
    pub group: GroupId,
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
    pub snapshot: Option<(SnapshotMeta, SnapshotLayout)>,
    #[serde(default)]
    pub generations: Generations,
    #[serde(default)]
    pub preserved: Option<PreservedState>,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// Creates the replica or replaces its header, and drops the purged entries.
    Replica(Box<ReplicaHeader>),
    /// Stores each entry at its index.
    Entries(Vec<Entry>),
    /// Drops the entries from this index on.
    Truncate(u64),
    Delete,
    /// The revoked certificates in logs up to a4452cf6. Its replica id is `NULL_REPLICA`, which has no log.
    RevokedSerials(BTreeSet<u64>),
    /// Replaces the plan of a recovery that an operator has read. Its replica id is the same.
    DisplayedPlan(Option<PlanSummary>),
    /// Adds to the removed replicas of the cluster map. Its replica id is the same.
    Tombstones(Tombstones),
    /// Raises the term of the cluster map's last restore. Its replica id is the same.
    MinMapTerm(u64),
    /// Sets whether the replica was divergent in its last comparison.
    Divergence(bool),
    /// Adds to the node's record. Its replica id is `NULL_REPLICA`.
    Node(Arc<NodeRecord>),
    /// Replaces the marks of these groups. Its replica id is the same.
    DelegatedMarks(DelegatedMarks),
    /// Replaces the data drives that may hold commit marks. Its replica id is the same.
    MarkDrives(MarkDrives),
}

/// Appends `record` to `batch`, prefixed with its length.
pub fn encode_record(batch: &mut Vec<u8>, replica: ReplicaId, record: &Record) {
    let start = batch.len();
    batch.extend([0; 4]);
    codec::encode_into(batch, &(replica, record));
    let length_bytes =
        u32::try_from(batch.len() - start - 4).expect("admission bounds a record's size");
    batch[start..start + 4].copy_from_slice(&length_bytes.to_le_bytes());
}

/// Removes the first record from `batch`.
pub fn decode_record(batch: &mut &[u8]) -> Result<(ReplicaId, Record), StoreError> {
    let length_bytes = batch
        .try_get_u32_le()
        .map_or(usize::MAX, |length| length as usize);
    let bytes = batch.split_off(..length_bytes).unwrap_or_default();
    codec::decode(bytes).map_err(|error| StoreError::UndecodableRecord {
        reason: error.to_string(),
    })
}

#[derive(Default)]
pub struct ReplicaLog {
    /// `None` only during replay, because a header can follow the entries of its replica.
    pub header: Option<ReplicaHeader>,
    pub entries: EntryTable,
    /// No entry below this index has its latest copy in the zone that is being reclaimed.
    pub relocation_index: u64,
    pub is_divergent: bool,
    memberships: BTreeMap<u64, StoredMembership>,
}

impl ReplicaLog {
    pub fn get_header(&self) -> &ReplicaHeader {
        self.header
            .as_ref()
            .expect("recovery drops replicas that have no header")
    }

    pub fn get_snapshot_bytes(&self) -> u64 {
        let snapshot = self.get_header().snapshot.as_ref();
        snapshot.map_or(0, |(_, layout)| layout.get_size_bytes())
    }

    /// Returns the id of the last entry, purged or not.
    pub fn get_last_log_id(&self) -> Option<LogId> {
        let last_entry = self.entries.list_entries(0..u64::MAX).next_back();
        last_entry
            .map(|stored| stored.entry.log_id)
            .or(self.get_header().last_purged)
    }

    /// Returns the newest membership in the log or the snapshot, committed or not.
    pub fn get_membership(&self) -> StoredMembership {
        let in_snapshot = self
            .get_header()
            .snapshot
            .iter()
            .map(|(meta, _)| &meta.last_membership);
        let memberships = in_snapshot.chain(self.memberships.values().next_back());
        memberships
            .max_by_key(|membership| *membership.log_id())
            .cloned()
            .unwrap_or_default()
    }

    /// Whether the replica has a header, and its entries follow the purged ones without a gap.
    pub fn is_complete(&self) -> bool {
        self.header.as_ref().is_some_and(|header| {
            let entries = self.entries.list_entries(0..u64::MAX);
            (entries.zip(header.last_purged.next_index()..))
                .all(|(stored, index)| stored.get_index() == index)
        })
    }

    fn insert_entry(&mut self, entry: Entry, batch: u64) {
        let index = entry.log_id.index;
        if let EntryPayload::Membership(membership) = &entry.payload {
            self.memberships.insert(
                index,
                StoredMembership::new(Some(entry.log_id), membership.clone()),
            );
        }
        self.entries.insert_entry(StoredEntry { entry, batch });
    }

    fn remove_entries(&mut self, indexes: std::ops::Range<u64>) {
        self.memberships.retain(|index, _| !indexes.contains(index));
        self.entries.remove_entries(indexes);
    }
}

pub type ReplicaLogs = BTreeMap<ReplicaId, ReplicaLog>;

pub fn apply_record(logs: &mut ReplicaLogs, replica: ReplicaId, record: Record, batch: u64) {
    let log = logs.entry(replica).or_default();
    match record {
        Record::Replica(header) => {
            log.remove_entries(0..header.last_purged.next_index());
            log.header = Some(*header);
        }
        Record::Entries(entries) => {
            for entry in entries {
                log.insert_entry(entry, batch);
            }
        }
        Record::Truncate(index) => log.remove_entries(index..u64::MAX),
        Record::Divergence(is_divergent) => log.is_divergent = is_divergent,
        Record::Delete
        | Record::RevokedSerials(_)
        | Record::Node(_)
        | Record::DelegatedMarks(_)
        | Record::DisplayedPlan(_)
        | Record::MinMapTerm(_)
        | Record::MarkDrives(_)
        | Record::Tombstones(_) => drop(logs.remove(&replica)),
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_schema::Schema;

    use super::*;

    #[test]
    fn stored_types_match_the_format() {
        Schema::default()
            .add_root::<(ReplicaId, Record)>("record")
            .assert_unchanged("raft-log");
    }
}
