//! Measures the memory of a segment table, and the time to plan a drive's rebuild from it.
//!
//! Usage: `measure_survey [SEGMENT_COUNT]`. The cluster has 80 nodes of 24 drives, one of them failed.

use std::collections::BTreeSet;
use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use imbl::OrdMap;
use procfs::process::Process;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use shinglefs_maintenance::policy::survey::{Survey, SurveyInput, TaskHistory};
use shinglefs_maintenance::policy::topology::Topology;
use shinglefs_protocol::cluster::{ClusterMap, DriveInfo, NodeInfo, NodeLiveness, NodeMode};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::segment::{Lifetime, Segment, SegmentLayout, SegmentState, Stream};
use shinglefs_protocol::{
    AllocationId, DriveId, LeaseEpoch, MAX_COLUMN_COUNT, MAX_DATA_COLUMN_COUNT, NodeId, SegmentId,
    ZoneId,
};

const NODE_COUNT: u64 = 80;
const DRIVES_PER_NODE: u64 = 24;
const ZONE_COUNT: u32 = 74_508;
const FAILED_DRIVE: DriveId = DriveId(0);

fn create_map() -> ClusterMap {
    let mut map = ClusterMap::default();
    map.parameters.zone_size_bytes = 256 << 20;
    for drive in (0..NODE_COUNT * DRIVES_PER_NODE).map(DriveId) {
        let node = NodeId((drive.0 / DRIVES_PER_NODE) as u32);
        map.nodes.entry(node).or_insert(NodeInfo {
            address: node.to_string().into(),
            rack: None,
            liveness: NodeLiveness::Up,
            mode: NodeMode::Active,
        });
        let info = DriveInfo {
            node,
            zone_count: ZONE_COUNT,
            is_failed: drive == FAILED_DRIVE,
            is_draining: false,
        };
        map.drives.insert(drive, info);
    }
    map
}

fn create_segment(id: u64, map: &ClusterMap, generator: &mut impl Rng) -> Segment {
    let nodes = sample(generator, NODE_COUNT as usize, MAX_COLUMN_COUNT);
    let columns = nodes.iter().map(|node| ColumnLocation {
        drive: DriveId(node as u64 * DRIVES_PER_NODE + generator.random_range(0..DRIVES_PER_NODE)),
        zone: ZoneId(generator.random_range(1..ZONE_COUNT)),
        allocation: AllocationId(id),
    });
    let capacity_bytes = map.parameters.column_payload_bytes() * MAX_DATA_COLUMN_COUNT as u64;
    Segment {
        layout: SegmentLayout {
            id: SegmentId(id),
            columns: columns.collect(),
        },
        stream: Stream::Packed(Lifetime::Long),
        state: SegmentState::Sealed,
        epoch: LeaseEpoch(1),
        committed_block_count: map.parameters.column_block_count(),
        live_bytes: generator.random_range(capacity_bytes * 7 / 10..capacity_bytes),
        damaged_columns: 0,
        loss: None,
        creation_time: Default::default(),
        write_clock_bytes: id * capacity_bytes,
    }
}

fn read_resident_bytes() -> Result<u64, Box<dyn Error>> {
    Ok(Process::myself()?.statm()?.resident * procfs::page_size())
}

fn main() -> Result<(), Box<dyn Error>> {
    let segment_count: u64 =
        (std::env::args().nth(1)).map_or(Ok(12_000_000), |text| text.parse())?;
    let (map, mut generator) = (create_map(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let initial_bytes = read_resident_bytes()?;
    let segments: OrdMap<SegmentId, Arc<Segment>> = (0..segment_count)
        .map(|id| (SegmentId(id), create_segment(id, &map, &mut generator)))
        .collect();
    let table_bytes = read_resident_bytes()? - initial_bytes;
    println!(
        "{segment_count} segments: {} MB, {} bytes each",
        table_bytes / 1_000_000,
        table_bytes / segment_count
    );
    let affected_segments = segments.values().filter(|segment| {
        (segment.layout.columns.iter()).any(|column| column.drive == FAILED_DRIVE)
    });
    let expected_count = affected_segments.count() as u64;
    let written_bytes = segments.values().map(|segment| segment.live_bytes).sum();
    for _ in 0..3 {
        let start = Instant::now();
        let input = SurveyInput {
            topology: &Topology::new(&map, &BTreeSet::new()),
            wall_time: Default::default(),
            shard_written_bytes: written_bytes,
            cluster_written_bytes: written_bytes,
            has_writable_segment: true,
            is_idle: false,
            idle_segments: Default::default(),
            get_history: &|_| TaskHistory::default(),
        };
        let survey = Survey::new(segments.values().map(|segment| &**segment), &input);
        assert_eq!(survey.report.degraded_segment_count, expected_count);
        println!(
            "survey: {:.3} s; {expected_count} degraded segments, {} rebuilds queued",
            start.elapsed().as_secs_f64(),
            survey.rebuilds.len()
        );
    }
    Ok(())
}
