//! Checks that the replicas of a group have the same state after the same log.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use shinglefs_protocol::GroupId;
use shinglefs_replication::{LogPosition, ReplicaHost};

use crate::Cluster;

/// In each attempt, the logs of a busy group may all end at different positions.
const MAX_ATTEMPT_COUNT: usize = 1000;

async fn compute_digests(host: Arc<ReplicaHost>) -> Vec<(GroupId, LogPosition, u64)> {
    let mut digests = Vec::new();
    for summary in host.list_summaries() {
        if let Ok((position, chunks)) = host.export_state(summary.group, true).await {
            let mut hasher = DefaultHasher::new();
            chunks.for_each(|chunk| hasher.write(&chunk));
            digests.push((summary.group, position, hasher.finish()));
        }
    }
    digests
}

impl Cluster {
    /// Returns `None` unless the node runs.
    pub fn get_replica_host(&self, node: usize) -> Option<Arc<ReplicaHost>> {
        self.hosts[node].process.as_ref()?;
        self.hosts[node].replica_host.lock().upgrade()
    }

    /// Panics if two replicas differ. Compares at least two of each group. No node may be paused.
    pub fn compare_replicas(&mut self) {
        let (mut digests, mut compared_groups) = (BTreeMap::new(), BTreeSet::new());
        for _ in 0..MAX_ATTEMPT_COUNT {
            let tasks = Vec::from_iter((0..self.options.node_count).filter_map(|node| {
                let host = self.get_replica_host(node)?;
                Some((node, self.spawn_task(node, compute_digests(host))))
            }));
            for (node, task) in tasks {
                for (group, position, digest) in self.wait_for_task("computing digests", task) {
                    let (other_node, expected) =
                        *digests.entry((group, position)).or_insert((node, digest));
                    assert_eq!(
                        digest, expected,
                        "the {group} differs on nodes {node} and {other_node} at {position:?}"
                    );
                    compared_groups.extend((node != other_node).then_some(group));
                }
            }
            if !digests.is_empty() && digests.keys().all(|key| compared_groups.contains(&key.0)) {
                return;
            }
        }
        panic!("only {compared_groups:?} had two replicas at one log position");
    }
}
