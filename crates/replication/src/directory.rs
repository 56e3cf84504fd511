//! What a node knows about its peers apart from the memberships in its logs, which may be outdated.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::{Address, GroupId, NodeId};

use crate::types::Member;

#[derive(Clone, Default)]
pub(crate) struct PeerDirectory {
    /// `None` if the host's groups are not listed in a cluster map.
    pub seeds: Option<Vec<Address>>,
    /// The addresses of removed, lost and draining nodes, by the local log of the cluster map.
    pub retired_addresses: BTreeSet<Address>,
    /// The version of the map at the end of that log.
    pub logged_map_version: u64,
    /// The active protocol version in that map.
    pub logged_protocol_version: u16,
    /// Has version 0 until the first map arrives.
    map: Arc<ClusterMap>,
    /// The addresses that nodes have reported in polls. Each holds until the map changes it.
    polled_addresses: BTreeMap<NodeId, Address>,
}

fn find_address(map: &ClusterMap, node: NodeId) -> Option<&Address> {
    Some(&map.nodes.get(&node)?.address)
}

impl PeerDirectory {
    /// Also works before the cluster map's own group has a leader.
    pub fn get_known_protocol_version(&self) -> u16 {
        self.get_protocol_version()
            .max(self.logged_protocol_version)
    }

    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        self.polled_addresses.retain(|&node, polled_address| {
            let (previous, current) = (find_address(&self.map, node), find_address(&map, node));
            current != Some(polled_address) && (previous.is_none() || previous == current)
        });
        self.map = map;
    }

    pub fn get_protocol_version(&self) -> u16 {
        self.map.active_protocol_version
    }

    pub fn record_address(&mut self, node: NodeId, address: Address) {
        self.polled_addresses.insert(node, address);
    }

    pub fn resolve_address(&self, member: &Member) -> Address {
        (self.polled_addresses.get(&member.node))
            .or_else(|| find_address(&self.map, member.node))
            .unwrap_or(&member.address)
            .clone()
    }

    /// Whether the voters of `group` are listed in a map that has not arrived yet.
    pub fn is_map_pending(&self, group: GroupId) -> bool {
        group != GroupId::ClusterMap && self.seeds.is_some() && self.map.version == 0
    }

    pub fn list_voter_addresses(&self, group: GroupId) -> Vec<Address> {
        let voters = self.map.get_voters(group).iter();
        Vec::from_iter(voters.filter_map(|&node| find_address(&self.map, node).cloned()))
    }

    /// Lists the nodes that may know a later membership of `group` than the local replica does.
    pub fn list_witness_addresses(&self, group: GroupId) -> Vec<Address> {
        match (group, self.map.version) {
            (GroupId::ClusterMap, 0) => self.seeds.clone().unwrap_or_default(),
            _ => self.list_voter_addresses(group),
        }
    }
}
