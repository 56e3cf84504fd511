//! What the nodes hold of each group. It needs no leader and no cluster map.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::{Address, ClusterId, DriveId, Error, GroupId, NodeId, Result};
use shinglefs_replication::{LogPosition, Member, ReplicaSummary, is_term_superseded};
use shinglefs_rpc::RpcClient;
use tokio::time::{Instant, sleep};

use crate::messages::{
    CALL_TIMEOUT, DRIVE_SCAN_TIMEOUT, DriveScan, InspectReplicas, ReplicaInspection, ScanDataDrives,
};
use crate::{ArchiveHeader, GroupPlan, create_refusal};

const NODE_START_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Survey {
    pub(crate) rpc: RpcClient,
    pub(crate) cluster: ClusterId,
    pub(crate) nodes: BTreeMap<NodeId, (ReplicaInspection, DriveScan)>,
    pub silent_nodes: BTreeMap<Address, Error>,
    /// Of nodes that answer, but cannot list the copies on their data drives now.
    pub scan_errors: BTreeMap<NodeId, Error>,
    visited_addresses: BTreeSet<Address>,
}

pub(crate) fn list_addresses(map: &ClusterMap) -> Vec<Address> {
    Vec::from_iter(map.nodes.values().map(|node| node.address.clone()))
}

impl Survey {
    /// Asks `seeds`, and every node that one of the answers names.
    pub async fn collect(rpc: RpcClient, cluster: ClusterId, seeds: Vec<Address>) -> Self {
        let mut survey = Self {
            rpc,
            cluster,
            nodes: BTreeMap::new(),
            silent_nodes: BTreeMap::new(),
            scan_errors: BTreeMap::new(),
            visited_addresses: BTreeSet::new(),
        };
        survey.visit_nodes(seeds).await;
        survey
    }

    pub(crate) async fn visit_nodes(&mut self, mut addresses: Vec<Address>) {
        while !addresses.is_empty() {
            addresses.retain(|address| self.visited_addresses.insert(address.clone()));
            let results =
                join_all(addresses.iter().map(|address| self.inspect_node(address))).await;
            for (address, result) in std::mem::take(&mut addresses).into_iter().zip(results) {
                match result {
                    Ok((inspection, scan)) => {
                        addresses.extend(list_addresses(&inspection.cached_map));
                        for replica in &inspection.replicas {
                            addresses.extend(
                                replica
                                    .voter_sets
                                    .iter()
                                    .flatten()
                                    .map(|voter| voter.address.clone()),
                            );
                        }
                        let scan = scan.unwrap_or_else(|error| {
                            self.scan_errors.insert(inspection.node, error);
                            DriveScan::default()
                        });
                        self.nodes.insert(inspection.node, (inspection, scan));
                    }
                    Err(error) => drop(self.silent_nodes.insert(address, error)),
                }
            }
        }
    }

    /// Waits for a node that has yet to reach a majority.
    async fn inspect_replicas(&self, address: &Address) -> Result<ReplicaInspection> {
        let deadline = Instant::now() + NODE_START_TIMEOUT;
        loop {
            match self.rpc.call(address, &InspectReplicas, CALL_TIMEOUT).await {
                Err(error) if error.is_node_waiting() && Instant::now() >= deadline => {
                    let reason = format!("{address}: {error}");
                    return Err(Error::Unavailable { reason });
                }
                Err(error) if error.is_node_waiting() => sleep(NODE_START_TIMEOUT / 32).await,
                result => return result,
            }
        }
    }

    async fn inspect_node(
        &self,
        address: &Address,
    ) -> Result<(ReplicaInspection, Result<DriveScan>)> {
        let inspection = self.inspect_replicas(address).await?;
        if inspection.cluster != self.cluster {
            return Err(create_refusal(format!(
                "{address} belongs to {}, expected {}",
                inspection.cluster, self.cluster
            )));
        }
        Ok((
            inspection,
            self.rpc
                .call(address, &ScanDataDrives, DRIVE_SCAN_TIMEOUT)
                .await,
        ))
    }

    /// Lists the groups that have a replica or a copy.
    pub fn list_groups(&self) -> BTreeSet<GroupId> {
        let groups = self.nodes.values().flat_map(|(inspection, scan)| {
            let copies = scan.copies.iter().map(|copy| copy.group);
            copies.chain(inspection.replicas.iter().map(|replica| replica.group))
        });
        groups.collect()
    }

    /// Lists the nodes whose metadata drives have failed or hang, and may hold further replicas.
    pub fn list_failed_metadata_drives(&self) -> Vec<NodeId> {
        let inspections = self.nodes.values().map(|(inspection, _)| inspection);
        let inspections = inspections.filter(|inspection| !inspection.is_metadata_drive_usable);
        inspections.map(|inspection| inspection.node).collect()
    }

    /// Lists the data drives of the latest map that no answering node can read.
    pub fn list_absent_drives(&self, plans: &[GroupPlan]) -> Vec<(NodeId, DriveId)> {
        let cached_maps = (self.nodes.values()).map(|(inspection, _)| &*inspection.cached_map);
        let maps = cached_maps.chain(plans.iter().filter_map(|plan| plan.map.as_ref()));
        let drives = (maps.max_by_key(|map| map.version).into_iter()).flat_map(|map| &map.drives);
        let present_drives =
            BTreeSet::from_iter(self.nodes.values().flat_map(|(_, scan)| &scan.drives));
        let absent_drives = drives.filter(|(drive, _)| !present_drives.contains(drive));
        absent_drives
            .map(|(&drive, info)| (info.node, drive))
            .collect()
    }

    /// Lists where the logs of `group` on failed metadata drives may end.
    pub(crate) fn list_failed_positions(&self, group: GroupId) -> Vec<LogPosition> {
        let mut positions = Vec::new();
        for (node, (inspection, _)) in &self.nodes {
            let (map, failed_replicas) = (&inspection.cached_map, &inspection.failed_replicas);
            positions.extend(
                failed_replicas
                    .iter()
                    .filter(|replica| replica.0 == group)
                    .map(|replica| replica.1),
            );
            let are_logs_unknown = !inspection.is_metadata_drive_usable
                && failed_replicas.is_empty()
                && inspection.replicas.is_empty();
            if are_logs_unknown && (map.version == 0 || map.get_voters(group).contains(node)) {
                positions.push(LogPosition {
                    term: u64::MAX,
                    index: u64::MAX,
                });
            }
        }
        positions
    }

    /// Lists the revocations that any node knows.
    pub fn list_revoked_serials(&self) -> BTreeSet<u64> {
        let serials = self
            .nodes
            .values()
            .flat_map(|(inspection, _)| &inspection.revoked_serials);
        serials.copied().collect()
    }

    /// The most recent replica is last.
    pub fn list_replicas(&self, group: GroupId) -> Vec<&ReplicaSummary> {
        let replicas = self
            .nodes
            .values()
            .flat_map(|(inspection, _)| &inspection.replicas);
        let mut replicas = Vec::from_iter(replicas.filter(|replica| replica.group == group));
        replicas.sort_by_key(|replica| replica.position);
        replicas
    }

    pub fn list_copies(&self, group: GroupId) -> Vec<(NodeId, ArchiveHeader)> {
        let copies = (self.nodes.iter())
            .flat_map(|(&node, (_, scan))| scan.copies.iter().map(move |&copy| (node, copy)));
        copies.filter(|(_, copy)| copy.group == group).collect()
    }

    /// Whether a group has been restored, and still has a copy from before that, or none.
    pub fn has_outdated_copies(&self) -> bool {
        self.list_groups().into_iter().any(|group| {
            let copies = self.list_copies(group);
            let copy_term = copies.iter().map(|(_, copy)| copy.position.term).min();
            (self.list_replicas(group).iter())
                .any(|replica| is_term_superseded(copy_term.unwrap_or(0), replica.term))
        })
    }

    /// Whether most voters of the most recent replica can vote, so that the group recovers unaided.
    pub fn has_quorum(&self, group: GroupId) -> bool {
        let replicas = self.list_replicas(group);
        let exists = |voter: &&Member| {
            (replicas.iter())
                .any(|replica| replica.member.replica == voter.replica && replica.can_vote)
        };
        replicas
            .last()
            .is_some_and(|ReplicaSummary { voter_sets, .. }| {
                !voter_sets.is_empty()
                    && (voter_sets.iter())
                        .all(|voters| voters.iter().filter(exists).count() > voters.len() / 2)
            })
    }
}
