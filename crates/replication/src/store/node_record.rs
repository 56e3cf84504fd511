//! What a node must know before it has a cluster map, and while its map is outdated.
//!
//! Invariant: the record of one filesystem only grows. It grows in memory even while the drive has failed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::{Address, GroupId, NodeId};
use shinglefs_zone::ZonedDevice;

use super::record::Record;
use super::{Store, StoreError, StoreState};
use crate::types::NULL_REPLICA;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// They outlive a filesystem, because the next one has the same authority.
    pub revoked_serials: BTreeSet<u64>,
    /// `None` until the node has had a cluster map.
    pub filesystem: Option<FilesystemRecord>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FilesystemRecord {
    /// That of the cluster map. It distinguishes the filesystems of one cluster id.
    pub creation_time: Timestamp,
    /// The term of each group's last restore, which supersedes its earlier replicas.
    pub min_terms: BTreeMap<GroupId, u64>,
    pub members: MemberList,
}

/// The nodes of which a node must reach a majority. The greater of two lists is the more recent.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberList {
    pub map_version: u64,
    pub addresses: BTreeMap<NodeId, Address>,
}

impl NodeRecord {
    /// Adds the revocations of `other`, and its other fields if both belong to the same filesystem.
    pub fn merge(&mut self, other: &Self) {
        self.revoked_serials.extend(&other.revoked_serials);
        if let (Some(own), Some(other)) = (&mut self.filesystem, &other.filesystem)
            && own.creation_time == other.creation_time
        {
            for (&group, &term) in &other.min_terms {
                let own_term = own.min_terms.entry(group).or_default();
                *own_term = term.max(*own_term);
            }
            if own.members < other.members {
                own.members = other.members.clone();
            }
        }
    }

    /// Like [`Self::merge`], but first switches to the filesystem of `other`, if that names one.
    pub fn adopt(&mut self, other: &Self) {
        let get_time = |record: &Self| Some(record.filesystem.as_ref()?.creation_time);
        if other.filesystem.is_some() && get_time(self) != get_time(other) {
            self.filesystem.clone_from(&other.filesystem);
        }
        self.merge(other);
    }

    pub(super) fn estimate_encoded_bytes(&self) -> u64 {
        const SERIAL_BYTES: usize = 9;
        const ROW_BYTES: usize = 64;
        let row_count = (self.filesystem.as_ref()).map_or(0, |record| {
            record.min_terms.len() + record.members.addresses.len()
        });
        (SERIAL_BYTES * self.revoked_serials.len() + ROW_BYTES * row_count) as u64
    }
}

/// Adds `serials` to the revocations on a labelled metadata drive that no node uses, and returns all.
/// A drive that fails yields those that were read before.
pub async fn merge_revoked_serials(
    device: Arc<dyn ZonedDevice>,
    serials: &BTreeSet<u64>,
) -> shinglefs_protocol::Result<BTreeSet<u64>> {
    let (store, writer) = Store::open(device, None).await?;
    if store.update_node_record(|record| record.revoked_serials.extend(serials)) {
        store.sync_node_record().await?;
    }
    store.stop(StoreError::Stopped);
    // The caller may open the drive again.
    drop(writer.await);
    Ok(store.get_node_record().revoked_serials.clone())
}

impl StoreState {
    pub(super) fn queue_node_record(&mut self) {
        if *self.node_record != NodeRecord::default() {
            self.queue_record(NULL_REPLICA, Record::Node(self.node_record.clone()));
        }
    }
}

impl Store {
    pub fn get_node_record(&self) -> Arc<NodeRecord> {
        self.state.lock().node_record.clone()
    }

    /// Returns whether `update` has changed the record. The change becomes durable with the next batch.
    pub fn update_node_record(&self, update: impl FnOnce(&mut NodeRecord)) -> bool {
        let mut state = self.state.lock();
        let mut record = NodeRecord::clone(&state.node_record);
        update(&mut record);
        let is_changed = record != *state.node_record;
        if is_changed {
            state.node_record = Arc::new(record);
            state.queue_node_record();
            self.queue_signal.notify_one();
        }
        is_changed
    }

    /// Waits until the record in memory is durable.
    pub async fn sync_node_record(&self) -> Result<(), StoreError> {
        self.commit_update(|state| {
            state.queue_node_record();
            Ok(())
        })
        .await
    }
}
