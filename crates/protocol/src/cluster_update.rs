//! How the cluster map and the usage summary reach nodes and mounts: as differences from their copies.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::cluster::{
    ClusterMap, ClusterUsage, MoveDestination, NodeSpace, ShardInfo, ShardReport,
};
use crate::{DriveId, NodeId, ShardId, define_requests};

/// Asks any node for its cached view. It replies when it has a newer map, or after two seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchCluster {
    pub known_map_version: u64,
}

/// Asks the map leader for its latest summary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetClusterUsage {
    /// `None` if the caller needs no tables.
    pub known_tables: Option<TableVersion>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterUpdate {
    /// `None` unless the sender's map is newer than the caller's.
    pub map: Option<MapUpdate>,
    /// `None` if the sender has no recent summary.
    pub usage: Option<UsageUpdate>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MapUpdate {
    Whole(Arc<ClusterMap>),
    /// The first is based on the caller's version, and each other on its predecessor.
    Differences(Vec<Arc<MapDifference>>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapDifference {
    pub base_version: u64,
    /// The later map, with no shard and only the nodes and drives that have changed.
    pub changes: ClusterMap,
    changed_shards: Vec<(usize, ShardInfo)>,
}

/// Returns `None` if `next` lacks a key of `base`.
fn list_changed_rows<K: Copy + Ord, V: Clone + PartialEq>(
    base: &BTreeMap<K, V>,
    next: &BTreeMap<K, V>,
) -> Option<BTreeMap<K, V>> {
    let rows = next
        .iter()
        .filter(|&(key, value)| base.get(key) != Some(value));
    (base.keys().all(|key| next.contains_key(key)))
        .then(|| rows.map(|(key, value)| (*key, value.clone())).collect())
}

impl MapDifference {
    /// Returns `None` if a node or a drive was removed, or a shard added.
    pub fn new(base: &ClusterMap, next: &ClusterMap) -> Option<Self> {
        if base.shards.len() != next.shards.len() {
            return None;
        }
        let shards = next.shards.iter().cloned().enumerate();
        Some(Self {
            base_version: base.version,
            changes: ClusterMap {
                nodes: list_changed_rows(&base.nodes, &next.nodes)?,
                drives: list_changed_rows(&base.drives, &next.drives)?,
                shards: Vec::new(),
                ..next.clone()
            },
            changed_shards: shards
                .filter(|(index, shard)| base.shards[*index] != *shard)
                .collect(),
        })
    }

    pub fn apply_to(&self, base: &ClusterMap) -> ClusterMap {
        let mut map = ClusterMap {
            nodes: base.nodes.clone(),
            drives: base.drives.clone(),
            shards: base.shards.clone(),
            ..self.changes.clone()
        };
        map.nodes.extend(self.changes.nodes.clone());
        map.drives.extend(&self.changes.drives);
        for (index, shard) in &self.changed_shards {
            map.shards[*index].clone_from(shard);
        }
        map
    }
}

/// The default precedes every version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableVersion {
    /// Of the map leader.
    pub term: u64,
    pub change_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsageUpdate {
    /// See [`ClusterUsage::omit_tables`].
    pub summary: Arc<ClusterUsage>,
    /// `None` for a mount.
    pub tables: Option<TableChanges>,
}

/// The rows that have changed since the caller's version, or all if that is of another term.
/// `None` removes a row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableChanges {
    pub version: TableVersion,
    pub nodes: BTreeMap<NodeId, Option<NodeSpace>>,
    pub shards: BTreeMap<ShardId, Option<ShardReport>>,
    pub move_destinations: BTreeMap<DriveId, Option<MoveDestination>>,
    /// Whether each drive is now a member.
    pub underfilled_drives: BTreeMap<DriveId, bool>,
}

impl TableChanges {
    pub fn apply_to(self, usage: &mut ClusterUsage) {
        for (node, space) in self.nodes {
            match space {
                Some(space) => usage.nodes.insert(node, space),
                None => usage.nodes.remove(&node),
            };
        }
        for report in self.shards.into_values().flatten() {
            match usage.shards.get_mut(usize::from(report.shard.0)) {
                Some(row) => *row = report,
                None => usage.shards.push(report),
            }
        }
        let destinations = &mut usage.move_destinations;
        destinations.retain(|destination| !self.move_destinations.contains_key(&destination.drive));
        destinations.extend(self.move_destinations.into_values().flatten());
        for (drive, is_underfilled) in self.underfilled_drives {
            match is_underfilled {
                true => usage.underfilled_drives.insert(drive),
                false => usage.underfilled_drives.remove(&drive),
            };
        }
    }
}

impl ClusterUsage {
    /// Returns the summary without the tables that grow with the cluster, which only nodes need.
    pub fn omit_tables(&self) -> Self {
        Self {
            nodes: BTreeMap::new(),
            shards: Vec::new(),
            move_destinations: Vec::new(),
            underfilled_drives: Default::default(),
            slow_drives: self.slow_drives.clone(),
            ..*self
        }
    }

    /// Returns the summary for a mount, which never gets the reports of the shards.
    pub fn summarize_for_mount(&self) -> Self {
        Self {
            live_bytes: self.get_used_bytes(),
            ..self.omit_tables()
        }
    }
}

define_requests! {
    303: WatchCluster => ClusterUpdate, Client, Control;
    304: GetClusterUsage => UsageUpdate, Client, Control, IS_POINT_READ;
}
