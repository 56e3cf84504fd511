//! The synthetic cluster: its map, its voters and its segment tables, each computed on demand.
//!
//! The zones with one index form a ring, in which neighbours are on different nodes. Each run of ten
//! in a ring is a segment, and segments belong to the shards in turn.

use std::net::Ipv4Addr;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::cluster::{
    ClusterMap, ClusterParameters, DriveInfo, NodeInfo, NodeLiveness, NodeMode, ShardInfo,
};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::segment::{Lifetime, Segment, SegmentLayout, SegmentState, Stream};
use shinglefs_protocol::{
    Address, AllocationId, ClusterId, DriveId, GroupId, LeaseEpoch, MAX_COLUMN_COUNT, NodeId,
    SegmentId, ShardId, ZoneId,
};
use shinglefs_replication::VOTER_COUNT;

use crate::mix_bits;

pub const DRIVES_PER_NODE: u32 = 24;
/// 20 TB.
pub const ZONE_COUNT: u32 = 74_508;
/// Zones 1 to this one hold columns.
pub const USED_ZONE_COUNT: u32 = ZONE_COUNT * 85 / 100;
pub const PARAMETERS: ClusterParameters = ClusterParameters {
    cluster: ClusterId(1),
    zone_size_bytes: 256 << 20,
};
/// It follows the voters of the map and of the root's shard, and always has drives of the true size.
pub const MEASURED_NODE: NodeId = NodeId(2 * VOTER_COUNT as u32);
/// The nodes after the measured one run in this many processes.
pub const SHARED_PROCESS_COUNT: usize = 8;
pub const WIDTH: u64 = MAX_COLUMN_COUNT as u64;
/// Each ring is rotated by this many drives against the previous one.
const RING_ROTATION: u64 = 7;
/// The time between two columns of a drive, if 80 nodes write 4 GB/s.
const RING_SECONDS: i64 = 100;

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::Args)]
pub struct Layout {
    /// Storage nodes with 24 drives of 20 TB, 85% full: a multiple of 10
    #[arg(long = "nodes", value_name = "COUNT", default_value_t = 80)]
    #[arg(value_parser = clap::value_parser!(u32).range(20..=2000))]
    pub node_count: u32,
    /// Metadata shards
    #[arg(long = "shards", value_name = "COUNT", default_value_t = 64)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub shard_count: u16,
    /// Library clients, each with its own connections and sessions
    #[arg(long = "mounts", value_name = "COUNT", default_value_t = 1500)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=60_000))]
    pub mount_count: u32,
    /// Give every shard and every node its true tables, instead of one of each. 80 nodes need 80 GB
    #[arg(long = "complete")]
    pub is_complete: bool,
    /// The port of node 0. The others follow it
    #[arg(long, value_name = "PORT", default_value_t = 12_000)]
    pub first_port: u16,
    /// The host of the measured processes, and then that of each shared process.
    #[arg(skip = [Ipv4Addr::LOCALHOST; SHARED_PROCESS_COUNT + 1])]
    pub hosts: [Ipv4Addr; SHARED_PROCESS_COUNT + 1],
}

impl Layout {
    pub fn list_shared_nodes(&self, process_index: usize) -> Range<u32> {
        let (first_node, process_count) = (MEASURED_NODE.0 + 1, SHARED_PROCESS_COUNT as u32);
        let get_start =
            |index| first_node + (self.node_count - first_node) * index as u32 / process_count;
        get_start(process_index)..get_start(process_index + 1)
    }

    pub fn get_address(&self, node: NodeId) -> Address {
        let index = (0..SHARED_PROCESS_COUNT)
            .find(|&index| self.list_shared_nodes(index).contains(&node.0));
        let host = self.hosts[index.map_or(0, |index| index + 1)];
        format!("{host}:{}", u32::from(self.first_port) + node.0).into()
    }

    pub fn has_true_drives(&self, node: NodeId) -> bool {
        self.is_complete || node == MEASURED_NODE
    }

    pub fn list_drives(&self, node: NodeId) -> impl Iterator<Item = DriveId> {
        (0..DRIVES_PER_NODE).map(move |slot| DriveId((slot * self.node_count + node.0).into()))
    }

    fn count_drives(&self) -> u64 {
        (self.node_count * DRIVES_PER_NODE).into()
    }

    pub fn count_segments(&self) -> u64 {
        self.count_drives() / WIDTH * u64::from(USED_ZONE_COUNT)
    }

    fn list_voters(&self, group: GroupId) -> Vec<NodeId> {
        let group_index = match group {
            GroupId::ClusterMap => 0,
            GroupId::Shard(shard) => u32::from(shard.0) + 1,
        };
        let indexes = (group_index * VOTER_COUNT as u32..).take(VOTER_COUNT);
        Vec::from_iter(indexes.map(|index| NodeId(index % self.node_count)))
    }

    pub fn create_map(&self) -> ClusterMap {
        let create_shard = |index| ShardInfo {
            voters: self.list_voters(GroupId::Shard(ShardId(index))),
        };
        let mut map = ClusterMap {
            parameters: PARAMETERS,
            map_voters: self.list_voters(GroupId::ClusterMap),
            shards: (0..self.shard_count).map(create_shard).collect(),
            ..ClusterMap::default()
        };
        for node in (0..self.node_count).map(NodeId) {
            let info = NodeInfo {
                address: self.get_address(node),
                rack: Some(format!("rack-{}", node.0 % (self.node_count / 4))),
                liveness: NodeLiveness::Up,
                mode: NodeMode::Active,
            };
            map.nodes.insert(node, info);
            let info = DriveInfo {
                node,
                zone_count: ZONE_COUNT - 1,
                is_failed: false,
                is_draining: false,
                unverified_start_id: None,
            };
            (map.drives).extend(self.list_drives(node).map(|drive| (drive, info)));
        }
        map
    }

    fn get_segment_id(&self, index: u64) -> SegmentId {
        let shard = ShardId((index % u64::from(self.shard_count)) as u16);
        SegmentId(AllocationId::new(shard, 1, index).0)
    }

    /// Returns the segment and the column in a used zone.
    pub fn find_column(&self, drive: DriveId, zone: ZoneId) -> (SegmentId, u8) {
        let (ring, drive_count) = (u64::from(zone.0 - 1), self.count_drives());
        let position = ring * drive_count + (drive.0 + ring * RING_ROTATION) % drive_count;
        (
            self.get_segment_id(position / WIDTH),
            (position % WIDTH) as u8,
        )
    }

    /// Omits the segments that neither the root's shard nor a drive of the true size has.
    pub fn list_segments(&self, shard: ShardId) -> impl Iterator<Item = Segment> {
        let drive_count = self.count_drives();
        let indexes = (u64::from(shard.0)..self.count_segments()).step_by(self.shard_count.into());
        indexes.filter_map(move |index| {
            let ring = index * WIDTH / drive_count;
            let first_drive = index * WIDTH - ring * RING_ROTATION;
            let first_node = first_drive % u64::from(self.node_count);
            let is_needed = self.is_complete
                || shard == ShardId::ROOT
                || (first_node..first_node + WIDTH).contains(&MEASURED_NODE.0.into());
            is_needed.then(|| self.create_segment(index, ring, first_drive))
        })
    }

    fn create_segment(&self, index: u64, ring: u64, first_drive: u64) -> Segment {
        let (id, capacity_bytes) = (
            self.get_segment_id(index),
            PARAMETERS.max_segment_payload_bytes(),
        );
        let columns = (first_drive..first_drive + WIDTH).map(|drive| ColumnLocation {
            drive: DriveId(drive % self.count_drives()),
            zone: ZoneId(ring as u32 + 1),
            allocation: AllocationId(id.0),
        });
        Segment {
            layout: SegmentLayout {
                id,
                columns: columns.collect(),
            },
            stream: Stream::Packed(Lifetime::Long),
            state: SegmentState::Sealed,
            epoch: LeaseEpoch(1),
            committed_block_count: PARAMETERS.column_block_count(),
            live_bytes: capacity_bytes - mix_bits(index) % (capacity_bytes / 4),
            damaged_columns: 0,
            loss: None,
            creation_time: Timestamp {
                seconds: ring as i64 * RING_SECONDS,
                ..Timestamp::default()
            },
            write_clock_bytes: index / u64::from(self.shard_count) * capacity_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_and_drives_agree_on_every_column_of_the_measured_node() {
        let layout = Layout {
            node_count: 30,
            shard_count: 4096,
            mount_count: 1,
            is_complete: false,
            first_port: 0,
            hosts: [Ipv4Addr::LOCALHOST; _],
        };
        let drive = layout.list_drives(MEASURED_NODE).last().unwrap();
        let mut column_count = 0;
        for segment in
            (0..layout.shard_count).flat_map(|index| layout.list_segments(ShardId(index)))
        {
            for reference in segment
                .list_columns()
                .filter(|column| column.location.drive == drive)
            {
                let expected = (reference.segment, reference.column);
                assert_eq!(layout.find_column(drive, reference.location.zone), expected);
                column_count += 1;
            }
        }
        assert_eq!(column_count, USED_ZONE_COUNT);
    }
}
