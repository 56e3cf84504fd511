//! A placer together with drives that bind what it grants and report ten times per second.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shinglefs_cluster::Placer;
use shinglefs_protocol::cluster::{
    ClusterMap, ClusterParameters, ClusterUsage, DriveInfo, NodeInfo, NodeLiveness, NodeMode,
    PlaceSegment, Placement, ShardReport,
};
use shinglefs_protocol::drive::DriveReport;
use shinglefs_protocol::segment::{Lifetime, Stream};
use shinglefs_protocol::{ClusterId, DriveId, NodeId, Result, SessionId};
use tokio::time::Instant;

pub const BULK: Stream = Stream::Bulk(Lifetime::Short);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Drive `i` is `reports[i]`, and is on node `i / drives_per_node`.
pub struct Model {
    pub placer: Placer,
    pub map: ClusterMap,
    pub reports: Vec<DriveReport>,
    pub shard: ShardReport,
    pub now: Instant,
}

impl Model {
    pub fn new(node_count: u32, drives_per_node: u32, zone_count: u32, seed: u64) -> Self {
        let parameters = ClusterParameters {
            cluster: ClusterId(1),
            zone_size_bytes: 256 << 20,
        };
        let mut map = ClusterMap {
            parameters,
            ..ClusterMap::default()
        };
        let mut reports = Vec::new();
        for index in 0..node_count * drives_per_node {
            let (drive, node) = (DriveId(index.into()), NodeId(index / drives_per_node));
            map.nodes.insert(
                node,
                NodeInfo {
                    address: node.to_string().into(),
                    rack: None,
                    liveness: NodeLiveness::Up,
                    mode: NodeMode::Active,
                },
            );
            map.drives.insert(
                drive,
                DriveInfo {
                    node,
                    zone_count,
                    is_failed: false,
                    is_draining: false,
                },
            );
            reports.push(DriveReport {
                drive,
                zone_count,
                empty_zone_count: zone_count,
                reserved_zone_count: (zone_count * 15 / 1000).max(2),
                foreground_open_zone_limit: 100,
                ..DriveReport::default()
            });
        }
        let now = Instant::now();
        let placer = Placer::new(ChaCha8Rng::seed_from_u64(seed), now);
        let mut model = Self {
            placer,
            map,
            reports,
            shard: ShardReport::default(),
            now,
        };
        model.change_map(|_| {});
        model
    }

    pub fn change_map(&mut self, change: impl FnOnce(&mut ClusterMap)) {
        change(&mut self.map);
        self.map.version += 1;
        self.placer.set_map(Arc::new(self.map.clone()));
        self.advance_time(REPORT_INTERVAL);
    }

    pub fn advance_time(&mut self, duration: Duration) -> Arc<ClusterUsage> {
        let end_time = self.now + duration;
        loop {
            self.now += REPORT_INTERVAL;
            for report in &self.reports {
                self.placer.record_report(report, self.now);
            }
            let usage = self
                .placer
                .update_usage(vec![self.shard.clone()], true, self.now);
            if self.now >= end_time {
                return usage;
            }
        }
    }

    /// Returns the indexes of the drives of a new segment, and takes one zone from each.
    pub fn allocate_disjoint_segment(
        &mut self,
        stream: Stream,
        avoided_nodes: Vec<NodeId>,
    ) -> Result<Vec<usize>> {
        let request = PlaceSegment {
            stream,
            avoided_nodes,
            pooled_segments: Vec::new(),
            filled_segments: Vec::new(),
            session: SessionId(0),
            wait_duration: Duration::ZERO,
        };
        self.place_request(&request)
    }

    pub fn place_request(&mut self, request: &PlaceSegment) -> Result<Vec<usize>> {
        let Placement::New(drives) = self.placer.place_segment(request, self.now)? else {
            panic!("no pooled segment was offered");
        };
        let indexes: Vec<usize> = drives.iter().map(|drive| drive.0 as usize).collect();
        for &index in &indexes {
            self.reports[index].empty_zone_count -= 1;
        }
        Ok(indexes)
    }

    pub fn allocate_segment(&mut self, stream: Stream) -> Result<Vec<usize>> {
        self.allocate_disjoint_segment(stream, Vec::new())
    }
}
