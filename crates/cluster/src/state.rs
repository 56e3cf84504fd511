//! The replicated state of the cluster map's Raft group.
//!
//! Invariants:
//! - Every command increments the map's version. Version 0 means that no cluster exists.
//! - Every drive's node is in the map.
//! - A shard is in the map only after its Raft group has been initialized.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::cluster::{
    AdminAction, ClusterMap, DriveInfo, NodeInfo, NodeLiveness, NodeMode, ShardInfo,
};
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::share::UserShare;
use shinglefs_protocol::{Address, DriveId, GroupId, NodeId, Result, ShardId, codec};
use shinglefs_replication::{Member, StateMachine};

use crate::messages::{InitializeMap, NodeIdentity};

/// Every process receives the list. Changing this changes the effect of stored commands.
const MAX_EVICTED_MOUNT_COUNT: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MapChange {
    Initialize(InitializeMap),
    /// Adds the node, or updates its address and rack.
    RegisterNode(NodeIdentity),
    SetLiveness(NodeId, NodeLiveness),
    /// Adds or updates the drive. `is_draining` is ignored.
    RegisterDrive(DriveId, DriveInfo),
    SetVoters(GroupId, Vec<NodeId>),
    /// Replaces the members of the shards that follow the map's last shard.
    PlanShards(Vec<Vec<Member>>),
    /// Adds the first planned shard to the map, if it has this id.
    PublishShard(ShardId),
    Administer(AdminAction),
    SetMinTerm(GroupId, u64),
    /// Has an effect only in the first command.
    SetCreationTime(Timestamp),
    /// Records the address of a node that is being removed.
    RetireAddress(Address),
    /// Raises the active protocol version.
    ActivateVersion(u16),
    /// Since protocol version 10.
    SetFallocatedBytes(ShardId, u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MapState {
    pub map: Arc<ClusterMap>,
    pub target_shard_count: u16,
    /// Recorded before a group is initialized, so that a new map leader continues with the same one.
    pub planned_shards: Arc<Vec<Vec<Member>>>,
    /// The addresses of removed nodes. Later nodes may have them again.
    #[serde(default)]
    pub retired_addresses: Arc<BTreeSet<Address>>,
    /// The approximate reservations of each shard, which count until its first report after a start of all nodes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fallocated_bytes: Option<BTreeMap<ShardId, u64>>,
}

impl MapState {
    /// Whether `address` is that of a removed, lost or draining node, which cannot become a voter.
    pub fn is_address_retired(&self, address: &Address) -> bool {
        let mut nodes = (self.map.nodes.values()).filter(|node| node.address == *address);
        (self.retired_addresses.contains(address) || nodes.clone().next().is_some())
            && nodes
                .all(|node| node.liveness == NodeLiveness::Lost || node.mode == NodeMode::Draining)
    }

    pub fn apply_change(&mut self, change: MapChange) {
        let map = Arc::make_mut(&mut self.map);
        match change {
            MapChange::Initialize(request) if map.version == 0 => {
                map.parameters = request.parameters;
                map.map_voters = request.map_voters;
                for identity in request.nodes {
                    register_node(map, identity);
                }
                self.target_shard_count = request.shard_count;
            }
            MapChange::SetCreationTime(time) if map.version == 0 => map.creation_time = time,
            MapChange::Initialize(_) | MapChange::SetCreationTime(_) => {}
            MapChange::RegisterNode(identity) => register_node(map, identity),
            MapChange::SetLiveness(node, liveness) => {
                map.nodes
                    .entry(node)
                    .and_modify(|node| node.liveness = liveness);
            }
            MapChange::RegisterDrive(id, info) => {
                if map.nodes.contains_key(&info.node) {
                    let is_draining = map.drives.get(&id).is_some_and(|drive| drive.is_draining);
                    map.drives.insert(
                        id,
                        DriveInfo {
                            is_draining,
                            ..info
                        },
                    );
                }
            }
            MapChange::SetVoters(GroupId::ClusterMap, voters) => map.map_voters = voters,
            MapChange::SetVoters(GroupId::Shard(shard), voters) => {
                if let Some(shard) = map.shards.get_mut(usize::from(shard.0)) {
                    shard.voters = voters;
                }
            }
            MapChange::SetMinTerm(group, term) => _ = map.min_terms.insert(group, term),
            MapChange::RetireAddress(address) => {
                Arc::make_mut(&mut self.retired_addresses).insert(address);
            }
            MapChange::ActivateVersion(version) => {
                map.active_protocol_version = map.active_protocol_version.max(version);
            }
            MapChange::SetFallocatedBytes(shard, bytes) => {
                self.fallocated_bytes
                    .get_or_insert_default()
                    .insert(shard, bytes);
            }
            MapChange::PlanShards(plans) => self.planned_shards = Arc::new(plans),
            MapChange::PublishShard(shard) => {
                if usize::from(shard.0) == map.shards.len() && !self.planned_shards.is_empty() {
                    let members = Arc::make_mut(&mut self.planned_shards).remove(0);
                    let mut voters: Vec<NodeId> =
                        members.iter().map(|member| member.node).collect();
                    voters.sort();
                    map.shards.push(ShardInfo { voters });
                }
            }
            MapChange::Administer(AdminAction::SetShardCount(count)) => {
                self.target_shard_count = self.target_shard_count.max(count);
            }
            MapChange::Administer(AdminAction::SetNodeMode(node, mode)) => {
                map.nodes.entry(node).and_modify(|node| node.mode = mode);
            }
            MapChange::Administer(AdminAction::SetDriveDraining(drive, is_draining)) => {
                map.drives
                    .entry(drive)
                    .and_modify(|drive| drive.is_draining = is_draining);
            }
            MapChange::Administer(AdminAction::RemoveNode(node)) => {
                map.nodes.remove(&node);
                map.drives.retain(|_, drive| drive.node != node);
            }
            MapChange::Administer(AdminAction::RemoveDrive(drive)) => {
                map.drives.remove(&drive);
            }
            MapChange::Administer(AdminAction::RevokeCertificate(serial)) => {
                map.revoked_serials.insert(serial);
            }
            MapChange::Administer(AdminAction::EvictMount(mount_id)) => {
                map.evicted_mounts.retain(|other_id| *other_id != mount_id);
                map.evicted_mounts.insert(0, mount_id);
                map.evicted_mounts.truncate(MAX_EVICTED_MOUNT_COUNT);
            }
            MapChange::Administer(AdminAction::SetUserShare(uid, share)) => {
                match share == UserShare::default() {
                    true => map.user_shares.remove(&uid),
                    false => map.user_shares.insert(uid, share),
                };
            }
        }
    }
}

fn register_node(map: &mut ClusterMap, identity: NodeIdentity) {
    let mode = map
        .nodes
        .get(&identity.node)
        .map_or(NodeMode::Active, |node| node.mode);
    let info = NodeInfo {
        address: identity.address,
        rack: identity.rack,
        liveness: NodeLiveness::Up,
        mode,
    };
    map.nodes.insert(identity.node, info);
}

impl StateMachine for MapState {
    type Command = Vec<MapChange>;
    type Response = ();

    fn new(_: GroupId) -> Self {
        Self::default()
    }

    fn apply(&mut self, _: u64, changes: Vec<MapChange>) {
        for change in changes {
            self.apply_change(change);
        }
        Arc::make_mut(&mut self.map).version += 1;
    }

    fn encode_snapshot(self) -> impl Iterator<Item = Vec<u8>> + Send {
        std::iter::once(codec::encode(&self))
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        *self = codec::decode(chunk)?;
        Ok(())
    }

    /// Running processes accept only a map with a higher version than theirs.
    fn skip_lost_ids(&mut self, term: u64) {
        let map = Arc::make_mut(&mut self.map);
        map.version = (map.version + 1).max(term << 24);
    }
}

/// Returns the map in the only chunk of a snapshot of the cluster map's group.
pub fn decode_map_snapshot(chunk: &[u8]) -> Result<Arc<ClusterMap>> {
    Ok(codec::decode::<MapState>(chunk)?.map)
}

/// Returns the only chunk of a snapshot with `map`, in which no shard is being added.
pub fn encode_map_snapshot(map: ClusterMap) -> Vec<u8> {
    codec::encode(&MapState {
        target_shard_count: map.shards.len() as u16,
        map: Arc::new(map),
        ..MapState::default()
    })
}

#[cfg(test)]
mod tests {
    use shinglefs_schema::Schema;

    use super::*;

    #[test]
    fn stored_types_match_the_format() {
        Schema::default()
            .add_root::<<MapState as StateMachine>::Command>("command")
            .add_root::<MapState>("snapshot chunk")
            .assert_unchanged("cluster-map");
    }
}
