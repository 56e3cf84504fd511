//! The latest differences of the cluster map, from which a process updates the copies of others.

use std::collections::VecDeque;
use std::sync::Arc;

use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::cluster_update::{MapDifference, MapUpdate};

/// The map changes at most ten times a second, and a mount polls at least every three seconds.
const MAX_DIFFERENCE_COUNT: usize = 32;

/// Each difference is based on its predecessor.
#[derive(Default)]
pub struct MapHistory(VecDeque<Arc<MapDifference>>);

impl MapHistory {
    fn get_last_version(&self) -> Option<u64> {
        self.0.back().map(|last| last.changes.version)
    }

    pub fn add_difference(&mut self, difference: Arc<MapDifference>) {
        if self.get_last_version() != Some(difference.base_version) {
            self.0.clear();
        } else if self.0.len() == MAX_DIFFERENCE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(difference);
    }

    /// Returns what turns the map of `known_version` into `map`.
    pub fn create_update(&self, map: Arc<ClusterMap>, known_version: u64) -> Option<MapUpdate> {
        if map.version <= known_version {
            return None;
        }
        let index = (self.0.iter()).position(|difference| difference.base_version == known_version);
        Some(
            match index.filter(|_| self.get_last_version() >= Some(map.version)) {
                Some(index) => MapUpdate::Differences(self.0.range(index..).cloned().collect()),
                None => MapUpdate::Whole(map),
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::cluster::{DriveInfo, ShardInfo};
    use shinglefs_protocol::cluster_update::ClusterUpdate;
    use shinglefs_protocol::{DriveId, NodeId, codec};

    use super::*;
    use crate::View;

    #[test]
    fn recent_maps_are_updated_by_differences_also_through_a_node() {
        let info = DriveInfo {
            node: NodeId(0),
            zone_count: 1,
            is_failed: false,
            is_draining: false,
            unverified_start_id: None,
        };
        let mut maps = vec![Arc::new(ClusterMap {
            version: 1,
            drives: (0..2000).map(|index| (DriveId(index), info)).collect(),
            shards: vec![ShardInfo { voters: Vec::new() }; 64],
            ..ClusterMap::default()
        })];
        let (mut history, node) = (MapHistory::default(), View::default());
        for index in 0..40 {
            let mut map = ClusterMap::clone(&maps[index]);
            map.version += 1;
            map.drives.insert(
                DriveId(100 * index as u64),
                DriveInfo {
                    is_failed: true,
                    ..info
                },
            );
            map.shards[index].voters.push(NodeId(1));
            map.revoked_serials.insert(1);
            history.add_difference(Arc::new(MapDifference::new(&maps[index], &map).unwrap()));
            maps.push(Arc::new(map));
            let map = history.create_update(maps[index + 1].clone(), node.get_map().version);
            node.apply_update(ClusterUpdate { map, usage: None });
        }
        for (age, known_map) in maps.iter().rev().enumerate() {
            let (mount, map) = (View::default(), node.create_map_update(known_map.version));
            assert_eq!(
                codec::encode(&map).len() < 2000,
                age <= MAX_DIFFERENCE_COUNT
            );
            mount.map.send_replace(known_map.clone());
            mount.apply_update(ClusterUpdate { map, usage: None });
            assert!(mount.get_map() == maps[40], "age={age}");
        }
        assert!(MapDifference::new(&maps[40], &maps[0]).is_none());
    }
}
