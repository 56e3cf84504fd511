//! Ranks the drives that can take a column, and picks among them.
//!
//! A drive's cost is its load in full-speed writers plus tie-breakers. For a bulk request, another
//! bulk writer outweighs all of them and the reported load, so concurrent bulk segments share no drive while idle
//! drives on enough distinct nodes remain.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use shinglefs_protocol::drive::{AllocationClass, DriveReport};
use shinglefs_protocol::{DriveId, NodeId, PARITY_COLUMN_COUNT};
use tokio::time::Instant;

use super::grants::WriterKind;

/// The cost of a bulk writer to another one.
const SHARED_BULK_WEIGHT: f32 = 3.0;
/// The load of a light grant, in full-speed writers.
const LIGHT_WRITER_LOAD: f32 = 0.25;
const DRIVE_SPACE_WEIGHT: f32 = 0.25;
const NODE_SPACE_WEIGHT: f32 = 0.25;
/// Drains the nodes' idle drives evenly, so that the last segments of a burst find distinct nodes.
const NODE_LOAD_WEIGHT: f32 = 0.4;
const READ_LOAD_WEIGHT: f32 = 0.05;
/// Varies the drive sets, so that a rebuild reads from many drives.
const NOISE_WEIGHT: f32 = 0.04;
/// A drive without a report may be on a node that has just died.
const UNREPORTED_PENALTY: f32 = 6.0;
const SLOW_DRIVE_PENALTY: f32 = 24.0;
/// Such a drive is the last resort. Its refusal of the bind makes the shard seal segments.
pub(super) const NO_OPEN_SLOT_PENALTY: f32 = 192.0;

#[derive(Default)]
pub(super) struct DriveState {
    pub id: DriveId,
    pub report: Option<DriveReport>,
    pub is_slow: bool,
    /// The unexpired grants, indexed by [`WriterKind`].
    pub grant_counts: [u16; 2],
    /// The times of the granted zones that `report` may not reflect.
    pub pending_zones: VecDeque<Instant>,
    /// Decaying count of the rebuilt columns that were sent here.
    pub column_count: f32,
    /// Rises with each data column and falls with each parity column; zero for a fair share.
    pub data_column_surplus: i64,
}

impl DriveState {
    pub fn get_load(&self) -> f32 {
        let [bulk_count, light_count] = self.grant_counts.map(f32::from);
        bulk_count + LIGHT_WRITER_LOAD * light_count + self.get_reported_load()
    }

    fn get_reported_load(&self) -> f32 {
        self.report.as_ref().map_or(0.0, |report| report.write_load)
    }

    /// The cost of writing to a zone of this drive that is already open.
    pub fn get_write_cost(&self, kind: WriterKind, load_weight: f32) -> f32 {
        let load = match kind {
            // Most light writers are the cleaner's, which a burst overtakes.
            WriterKind::Bulk => {
                SHARED_BULK_WEIGHT * f32::from(self.grant_counts[kind as usize])
                    + self.get_reported_load()
            }
            WriterKind::Light => self.get_load(),
        };
        load * load_weight
            + f32::from(self.is_slow) * SLOW_DRIVE_PENALTY
            + f32::from(self.report.is_none()) * UNREPORTED_PENALTY
    }

    /// A drive without a report is assumed to have one zone.
    fn count_empty_zones(&self) -> u32 {
        self.report.as_ref().map_or(1, |report| {
            report
                .empty_zone_count
                .saturating_sub(self.pending_zones.len() as u32)
        })
    }

    fn count_reserved_zones(&self, class: AllocationClass) -> u32 {
        self.report.as_ref().map_or(0, |report| {
            class.count_reserved_zones(report.reserved_zone_count)
        })
    }

    /// Returns the used fraction of the foreground open-zone budget.
    pub fn get_open_zone_usage(&self) -> f32 {
        self.report.as_ref().map_or(0.0, |report| {
            (report.open_zone_count as f32 + self.pending_zones.len() as f32)
                / report.foreground_open_zone_limit.max(1) as f32
        })
    }
}

/// A node that is up and active, with the indexes of its healthy drives.
pub(super) struct WritableNode {
    pub id: NodeId,
    pub rack_index: Option<usize>,
    pub drive_indexes: Vec<usize>,
}

impl WritableNode {
    /// The node's drives pool their reserves.
    pub fn count_available_zones(&self, drives: &[DriveState], class: AllocationClass) -> u64 {
        let drives = self.drive_indexes.iter().map(|&index| &drives[index]);
        let count_spare_zones = |drive: &DriveState| {
            i64::from(drive.count_empty_zones()) - i64::from(drive.count_reserved_zones(class))
        };
        drives.map(count_spare_zones).sum::<i64>().max(0) as u64
    }
}

/// The cheapest drive of one node.
#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub node: NodeId,
    pub rack_index: Option<usize>,
    pub drive_index: usize,
    /// The zones of the node that the allocation class may take.
    pub node_zone_count: u64,
    pub cost: f32,
}

/// Returns a candidate for each of `nodes` that has a zone for `class`, the cheapest first.
///
/// `get_extra_cost` takes a node and a drive index, and returns `None` to exclude that drive.
pub(super) fn rank_candidates(
    nodes: &[WritableNode],
    drives: &[DriveState],
    class: AllocationClass,
    kind: WriterKind,
    load_weight: f32,
    generator: &mut impl Rng,
    get_extra_cost: impl Fn(&WritableNode, usize) -> Option<f32>,
) -> Vec<Candidate> {
    let node_zone_counts: Vec<u64> = (nodes.iter())
        .map(|node| node.count_available_zones(drives, class))
        .collect();
    let max_node_zone_count = node_zone_counts.iter().copied().max().unwrap_or(0) as f32;
    let max_drive_zone_count = (nodes.iter().flat_map(|node| &node.drive_indexes))
        .map(|&index| drives[index].count_empty_zones())
        .max()
        .unwrap_or(0) as f32;
    let mut candidates = Vec::with_capacity(nodes.len());
    for (node, node_zone_count) in nodes.iter().zip(node_zone_counts) {
        let node_load = (node.drive_indexes.iter())
            .map(|&index| drives[index].get_load())
            .sum::<f32>()
            / node.drive_indexes.len() as f32;
        let node_cost = NODE_LOAD_WEIGHT * node_load * load_weight
            - NODE_SPACE_WEIGHT * node_zone_count as f32 / max_node_zone_count;
        let node_candidates = node.drive_indexes.iter().filter_map(|&drive_index| {
            let drive = &drives[drive_index];
            let zone_count = drive.count_empty_zones();
            if zone_count == 0 || node_zone_count == 0 {
                return None;
            }
            let read_load = drive.report.as_ref().map_or(0.0, |report| report.read_load);
            let cost = get_extra_cost(node, drive_index)?
                + node_cost
                + drive.get_write_cost(kind, load_weight)
                + f32::from(drive.get_open_zone_usage() >= 1.0) * NO_OPEN_SLOT_PENALTY
                + READ_LOAD_WEIGHT * read_load.min(1.0)
                + NOISE_WEIGHT * generator.random::<f32>()
                - DRIVE_SPACE_WEIGHT * zone_count as f32 / max_drive_zone_count;
            Some(Candidate {
                node: node.id,
                rack_index: node.rack_index,
                drive_index,
                node_zone_count,
                cost,
            })
        });
        candidates.extend(node_candidates.min_by(|left, right| left.cost.total_cmp(&right.cost)));
    }
    candidates.sort_by(|left, right| left.cost.total_cmp(&right.cost));
    candidates
}

/// Returns the most columns of one segment that a rack should hold.
pub(super) fn compute_rack_limit(width: usize, rack_count: usize) -> usize {
    width.div_ceil(rack_count.max(1)).max(PARITY_COLUMN_COUNT)
}

/// Returns the drive indexes of the `width` cheapest `candidates`, exceeding `rack_limit` columns
/// in a rack only where no other choice exists.
pub(super) fn select_drives(
    candidates: &[Candidate],
    width: usize,
    rack_limit: usize,
) -> Vec<usize> {
    let mut rack_counts = BTreeMap::<usize, usize>::new();
    let mut ranked: Vec<(usize, usize)> = (candidates.iter())
        .map(|candidate| {
            let excess_count = candidate.rack_index.map_or(0, |rack_index| {
                let count = rack_counts.entry(rack_index).or_default();
                *count += 1;
                count.saturating_sub(rack_limit)
            });
            (excess_count, candidate.drive_index)
        })
        .collect();
    ranked.sort_by_key(|&(excess_count, _)| excess_count);
    ranked[..width].iter().map(|&(_, index)| index).collect()
}
