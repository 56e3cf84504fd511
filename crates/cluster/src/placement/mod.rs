//! Chooses the drives of new segments and of rebuilt columns. It does no I/O.
//!
//! Invariants:
//! - The drives of a segment are on distinct nodes that are up and active.
//! - A foreground segment is narrower than full width only by the number of nodes that are down,
//!   in maintenance or avoided. A shortage of empty zones makes the writer wait, and
//!   then costs at most two more columns.
//! - Scarce segments go to the longest wait, and the space that is held for a burst starves no writer.
//! - All state is soft. A wrong choice costs a refused bind and a retry, never data.

mod candidates;
mod column;
mod grants;
mod light_share;
mod queue;
mod segment;
mod slow_drives;
mod space;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, DriveHealth, NodeLiveness, NodeMode};
use shinglefs_protocol::drive::DriveReport;
use shinglefs_protocol::{DriveId, Error, MAX_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT};
use tokio::time::Instant;

use candidates::{DriveState, WritableNode};
use grants::Grant;
use light_share::LightShare;
use queue::WriterQueue;
use space::BurstHistory;
pub use space::compute_full_width;

pub(crate) const MIN_COLUMN_COUNT: usize = 1 + PARITY_COLUMN_COUNT;

/// A shard binds granted zones within this time.
const CLAIM_DELAY: Duration = Duration::from_millis(100);

/// The load and the free space of all drives, and the recent grants.
pub struct Placer {
    map: Arc<ClusterMap>,
    generator: ChaCha8Rng,
    /// Every drive of `map`, sorted by id.
    drives: Vec<DriveState>,
    nodes: Vec<WritableNode>,
    racks: Vec<String>,
    /// Nodes that would be writable if they were not down or in maintenance.
    absent_node_count: usize,
    full_width: usize,
    grants: Vec<Grant>,
    queue: WriterQueue,
    light_share: LightShare,
    bursts: BurstHistory,
    usage: Arc<ClusterUsage>,
    usage_time: Instant,
    exhaustion_start_time: Option<Instant>,
    /// When a segment was last known to be writable.
    progress_time: Instant,
    last_foreground_grant_time: Instant,
    /// The same without bulk streams.
    last_light_grant_time: Instant,
    /// The same without overdue writers either.
    last_paced_grant_time: Instant,
}

impl Placer {
    pub fn new(generator: ChaCha8Rng, now: Instant) -> Self {
        Self {
            map: Arc::default(),
            generator,
            drives: Vec::new(),
            nodes: Vec::new(),
            racks: Vec::new(),
            absent_node_count: 0,
            full_width: MAX_COLUMN_COUNT,
            grants: Vec::new(),
            queue: WriterQueue::default(),
            light_share: LightShare::default(),
            bursts: BurstHistory::new(now),
            usage: Arc::default(),
            usage_time: now,
            exhaustion_start_time: None,
            progress_time: now,
            last_foreground_grant_time: now,
            last_light_grant_time: now,
            last_paced_grant_time: now,
        }
    }

    /// Does nothing unless `map` is newer than the present one.
    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        if map.version <= self.map.version {
            return;
        }
        let mut old_drives: BTreeMap<DriveId, DriveState> = self
            .drives
            .drain(..)
            .map(|drive| (drive.id, drive))
            .collect();
        let mut node_drive_indexes = BTreeMap::<NodeId, Vec<usize>>::new();
        let mut absent_nodes = BTreeSet::new();
        for (&id, drive) in &map.drives {
            let mode = map.nodes[&drive.node].mode;
            match map.get_drive_health(id) {
                DriveHealth::Healthy if mode == NodeMode::Active => {
                    let indexes = node_drive_indexes.entry(drive.node).or_default();
                    indexes.push(self.drives.len());
                }
                DriveHealth::Healthy | DriveHealth::Down if mode != NodeMode::Draining => {
                    absent_nodes.insert(drive.node);
                }
                _ => {}
            }
            self.drives
                .push(old_drives.remove(&id).unwrap_or(DriveState {
                    id,
                    ..DriveState::default()
                }));
        }
        let racks: BTreeSet<&String> = (map.nodes.values())
            .filter(|node| node.liveness == NodeLiveness::Up)
            .filter_map(|node| node.rack.as_ref())
            .collect();
        self.racks = racks.into_iter().cloned().collect();
        self.absent_node_count = absent_nodes.len();
        self.full_width = compute_full_width(&map);
        self.map = map;
        self.nodes = (node_drive_indexes.into_iter())
            .map(|(id, drive_indexes)| WritableNode {
                id,
                rack_index: self.find_rack_index(id),
                drive_indexes,
            })
            .collect();
    }

    /// Ignores a drive that the map lacks.
    pub fn record_report(&mut self, report: &DriveReport, now: Instant) {
        let Some(index) = self.find_drive_index(report.drive) else {
            return;
        };
        let drive = &mut self.drives[index];
        let bound_count = drive.report.as_ref().map_or(0, |previous| {
            previous
                .empty_zone_count
                .saturating_sub(report.empty_zone_count)
        });
        let expired_count = drive
            .pending_zones
            .partition_point(|&time| time + CLAIM_DELAY <= now);
        let reflected_count = expired_count.max(bound_count as usize);
        drive
            .pending_zones
            .drain(..reflected_count.min(drive.pending_zones.len()));
        drive.report = Some(report.clone());
    }

    pub(crate) fn list_reports(&self) -> impl Iterator<Item = &DriveReport> {
        self.drives.iter().filter_map(|drive| drive.report.as_ref())
    }

    pub(crate) fn count_writable_nodes(&self) -> usize {
        self.nodes.len()
    }

    /// Returns the cost of one writer. When all drives have several, free space matters more.
    fn compute_load_weight(&self) -> f32 {
        let total_load: f32 = self.drives.iter().map(DriveState::get_load).sum();
        (2.0 * self.drives.len() as f32 / total_load).min(1.0)
    }

    fn find_drive_index(&self, id: DriveId) -> Option<usize> {
        self.drives.binary_search_by_key(&id, |drive| drive.id).ok()
    }

    fn find_rack_index(&self, node: NodeId) -> Option<usize> {
        self.racks
            .binary_search(self.map.nodes[&node].rack.as_ref()?)
            .ok()
    }
}

fn create_wait_error(reason: String) -> Error {
    Error::NoWritableSegment { reason }
}
