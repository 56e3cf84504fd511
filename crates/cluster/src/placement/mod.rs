//! Chooses the drives of new segments and of rebuilt columns. It does no I/O.
//!
//! Invariants:
//! - The drives of a segment are on distinct nodes that are up and active.
//! - A foreground segment is narrower than full width only by the number of nodes that are down,
//!   in maintenance or avoided. A shortage of empty zones makes the writer wait.
//! - All state is soft. A wrong choice costs a refused bind and a retry, never data.

mod candidates;
mod space;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::cluster::{
    ClusterMap, ClusterUsage, DriveHealth, NodeLiveness, NodeMode, PlaceColumn, PlaceSegment,
    Placement, ShardReport,
};
use shinglefs_protocol::drive::{AllocationClass, DriveReport};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{
    DriveId, Error, FileError, MAX_DATA_COLUMN_COUNT, NodeId, PARITY_COLUMN_COUNT, Result,
    SegmentId,
};
use tokio::time::Instant;

use candidates::{
    DriveState, NO_OPEN_SLOT_PENALTY, WritableNode, compute_rack_limit, rank_candidates,
    select_drives,
};
pub(crate) use space::Capacity;
pub use space::compute_full_width;
use space::{BurstHistory, count_segments};

pub(crate) const MIN_COLUMN_COUNT: usize = 1 + PARITY_COLUMN_COUNT;
const MAX_COLUMN_COUNT: usize = MAX_DATA_COLUMN_COUNT + PARITY_COLUMN_COUNT;

/// A grant counts as load for this long. By then the drives' reports include its writer.
const GRANT_LIFETIME: Duration = Duration::from_secs(1);
/// A shard binds granted zones, or leases a granted pooled segment, within this time.
const CLAIM_DELAY: Duration = Duration::from_millis(100);
/// The load of a grant of a stream other than `Stream::Bulk`, in full-speed writers.
const LIGHT_GRANT_LOAD: f32 = 0.25;
/// A pooled bulk segment is preferred unless its busiest drive is this much busier than a new one's.
const POOLED_COST_TOLERANCE: f32 = 0.5;
/// An older pooled segment wins unless its busiest drive is this much busier. So light traffic
/// fills one segment, and the idle ones become victims of the cleaner. A burst prefers newer ones.
const POOLED_AGE_PREFERENCE: f32 = 0.25;
/// A pool of this many times the disjoint segments gets no new one, even if its segments overlap.
const MAX_POOLED_BURST_COUNT: u64 = 3;
const COLUMN_COUNT_HALF_LIFE: Duration = Duration::from_secs(10);
/// A drive is slow if it is this much slower than the median, and needs `SLOW_CELL_SECONDS`.
const SLOW_DRIVE_FACTOR: f64 = 3.0;
const SLOW_CELL_SECONDS: f64 = 0.1;
/// A decode costs k reads, so readers avoid slow drives only while at most one in this many is slow.
const SLOW_DRIVE_DIVISOR: usize = 10;
/// Pacing would spread the remaining writable segments over this time.
const PACING_HORIZON: Duration = Duration::from_millis(500);
/// Other streams get one segment in this time from the space that is held for a burst.
const HELD_GRANT_INTERVAL: Duration = Duration::from_secs(2);
/// Writers get `NoSpace` after nothing has been writable or reclaimable for this long.
const EXHAUSTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The same while a tenth of the capacity is available, which open segments hold until they seal,
/// or while a node is absent, whose empty zones return with it.
const EARLY_EXHAUSTION_TIMEOUT: Duration = Duration::from_secs(60);

/// A cleaner that makes no segment writable for this long has lost its reserve or its yield. It
/// exceeds the session timeout, after which a crashed worker's destinations are freed.
const CLEANER_STALL_TIMEOUT: Duration = Duration::from_secs(45);

struct Grant {
    time: Instant,
    drives: Vec<DriveId>,
    load: f32,
}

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
    grants: VecDeque<Grant>,
    bursts: BurstHistory,
    usage: Arc<ClusterUsage>,
    usage_time: Instant,
    exhaustion_start_time: Option<Instant>,
    /// When a segment was last known to be writable.
    progress_time: Instant,
    last_foreground_grant_time: Instant,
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
            grants: VecDeque::new(),
            bursts: BurstHistory::new(now),
            usage: Arc::default(),
            usage_time: now,
            exhaustion_start_time: None,
            progress_time: now,
            last_foreground_grant_time: now,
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

    /// Takes over the summary of an earlier map leader, and with it the size of recent bursts.
    pub(crate) fn restore_usage(&mut self, usage: Arc<ClusterUsage>, now: Instant) {
        self.bursts
            .record_burst(usage.target_writable_segment_count * 2 / 3, now);
        self.usage = usage;
    }

    pub(crate) fn get_usage(&self) -> Arc<ClusterUsage> {
        self.usage.clone()
    }

    /// Returns the capacity that `map`, which may be hypothetical, gives with the known reserves.
    pub(crate) fn compute_capacity(&self, map: &ClusterMap) -> Capacity {
        Capacity::compute(map, |id| {
            let report =
                (self.find_drive_index(id)).and_then(|index| self.drives[index].report.as_ref());
            report.map_or(0, |report| report.reserved_zone_count)
        })
    }

    /// Recomputes the summary and everything else that changes with time. Call it periodically.
    ///
    /// `is_complete` says that every shard's report is recent.
    pub fn update_usage(
        &mut self,
        shards: Vec<ShardReport>,
        is_complete: bool,
        now: Instant,
    ) -> Arc<ClusterUsage> {
        self.bursts.advance_time(now);
        self.mark_slow_drives();
        let decay = 0.5f32.powf((now - self.usage_time).div_duration_f32(COLUMN_COUNT_HALF_LIFE));
        for drive in &mut self.drives {
            drive.column_count *= decay;
        }
        let capacity = self.compute_capacity(&self.map);
        let mut usage = ClusterUsage {
            capacity_bytes: capacity.total_bytes(),
            reserved_bytes: capacity.reserved_bytes,
            writable_segment_count: self.count_writable_segments(),
            target_writable_segment_count: 0,
            shards,
            slow_drives: self.list_slow_drives(),
        };
        usage.target_writable_segment_count = capacity.compute_target(
            usage.live_bytes(),
            self.bursts
                .get_largest_burst()
                .max(self.count_disjoint_segments()),
        );
        if !is_complete || usage.writable_segment_count > 0 {
            self.progress_time = now;
        }
        let is_reclaimable = !self.is_cleaner_stalled(now)
            && usage.shards.iter().any(|shard| {
                shard.maintenance.reclaimable_zone_count > 0
                    && shard.maintenance.best_victim_score > 0.0
            });
        let is_exhausted = is_complete && usage.writable_segment_count == 0 && !is_reclaimable;
        self.exhaustion_start_time =
            is_exhausted.then(|| self.exhaustion_start_time.unwrap_or(now));
        self.usage = Arc::new(usage);
        self.usage_time = now;
        self.get_usage()
    }

    fn is_exhausted_for(&self, duration: Duration, now: Instant) -> bool {
        self.exhaustion_start_time
            .is_some_and(|time| now >= time + duration)
    }

    fn is_cleaner_stalled(&self, now: Instant) -> bool {
        now >= self.progress_time.max(self.last_foreground_grant_time) + CLEANER_STALL_TIMEOUT
    }

    pub fn place_segment(&mut self, request: &PlaceSegment, now: Instant) -> Result<Placement> {
        self.expire_grants(now);
        if self.nodes.len() < MIN_COLUMN_COUNT {
            return Err(create_wait_error(format!(
                "{} nodes are writable, but {MIN_COLUMN_COUNT} are required",
                self.nodes.len()
            )));
        }
        let is_foreground = request.stream.allocation_class() == AllocationClass::Foreground;
        if is_foreground && self.usage.capacity_bytes > 0 && self.usage.available_bytes() == 0 {
            return Err(FileError::NoSpace.into());
        }
        let is_bulk = matches!(request.stream, Stream::Bulk(_));
        let grant_load = if is_bulk { 1.0 } else { LIGHT_GRANT_LOAD };
        let load_weight = self.compute_load_weight() * if is_bulk { 1.0 } else { 0.5 };
        let pooled = self.choose_pooled_segment(request, load_weight, now);
        let new_drives = self.choose_new_drives(request, load_weight, now);
        if let Some((segment, drives, pooled_cost)) = pooled {
            let is_new_better = is_bulk
                && (request.pooled_segments.len() as u64)
                    < MAX_POOLED_BURST_COUNT * self.count_disjoint_segments()
                && self.has_room_for_open_segment()
                && new_drives.as_ref().is_ok_and(|indexes| {
                    // An open-zone budget that is half used is worth more than an idle drive.
                    indexes
                        .iter()
                        .map(|&index| &self.drives[index])
                        .all(|drive| {
                            drive.get_open_zone_usage() < 0.5
                                && drive.get_write_cost(load_weight) + POOLED_COST_TOLERANCE
                                    < pooled_cost
                        })
                });
            if !is_new_better {
                self.record_grant(drives.to_vec(), grant_load, now);
                return Ok(Placement::Pooled(segment));
            }
        }
        let mut indexes = new_drives?;
        // Parity columns serve no reads, so they must not always land on the costliest drives.
        indexes.shuffle(&mut self.generator);
        if is_bulk {
            self.bursts.record_segment();
        }
        if is_foreground {
            self.last_foreground_grant_time = now;
        }
        Ok(Placement::New(self.grant_zones(&indexes, grant_load, now)))
    }

    pub fn place_column(&mut self, request: &PlaceColumn, now: Instant) -> Result<DriveId> {
        self.expire_grants(now);
        let sibling_nodes: Vec<NodeId> = (request.sibling_drives.iter())
            .filter_map(|drive| Some(self.map.drives.get(drive)?.node))
            .collect();
        let sibling_racks: Vec<usize> = (sibling_nodes.iter())
            .filter_map(|&node| self.find_rack_index(node))
            .collect();
        let rack_limit = compute_rack_limit(request.sibling_drives.len() + 1, self.racks.len());
        let load_weight = self.compute_load_weight();
        let drives = &self.drives;
        let node_costs: BTreeMap<NodeId, f32> = (self.nodes.iter())
            .filter(|node| !sibling_nodes.contains(&node.id))
            .map(|node| {
                let column_counts = node
                    .drive_indexes
                    .iter()
                    .map(|&index| drives[index].column_count);
                let rack_columns = sibling_racks
                    .iter()
                    .filter(|&&rack| Some(rack) == node.rack_index);
                let rack_cost =
                    f32::from(rack_columns.count() >= rack_limit) * NO_OPEN_SLOT_PENALTY;
                // Relative to the node's drive count, so that equal drives get equal shares.
                let column_cost = column_counts.sum::<f32>() / node.drive_indexes.len() as f32;
                (node.id, column_cost + rack_cost)
            })
            .collect();
        let candidates = rank_candidates(
            &self.nodes,
            drives,
            AllocationClass::Repair,
            load_weight,
            &mut self.generator,
            |node, index| {
                let is_excluded = request.excluded_drives.contains(&drives[index].id);
                let node_cost = node_costs.get(&node.id)?;
                (!is_excluded).then_some(node_cost + drives[index].column_count)
            },
        );
        let Some(candidate) = candidates.first() else {
            return Err(create_wait_error(format!(
                "no node other than {sibling_nodes:?} has an empty zone for a column"
            )));
        };
        self.drives[candidate.drive_index].column_count += 1.0;
        Ok(self.grant_zones(&[candidate.drive_index], LIGHT_GRANT_LOAD, now)[0])
    }

    /// Returns the usable pooled segment whose busiest drive is cheapest, with that cost.
    fn choose_pooled_segment<'a>(
        &mut self,
        request: &'a PlaceSegment,
        load_weight: f32,
        now: Instant,
    ) -> Option<(SegmentId, &'a [DriveId], f32)> {
        // Other writers, the cleaner above all, return a segment sooner than `CLAIM_DELAY`. Skipping
        // it would open a new segment for each of them; a conflict only costs the shard a retry.
        let is_bulk = matches!(request.stream, Stream::Bulk(_));
        let mut best: Option<(SegmentId, &[DriveId], f32)> = None;
        // The newest bulk segments were placed beside each other, so they share no drive.
        let mut candidates: Vec<_> = request.pooled_segments.iter().collect();
        if is_bulk {
            candidates.reverse();
        }
        for (segment, drives) in candidates {
            if let Some(index) = self
                .grants
                .iter()
                .rposition(|grant| grant.drives == *drives)
            {
                if is_bulk && now < self.grants[index].time + CLAIM_DELAY {
                    // A concurrent request of the same shard was probably granted this segment.
                    continue;
                }
                // The writer of that grant has returned the segment.
                self.remove_grant(index);
            }
            let cost = drives.iter().try_fold(0.0, |max_cost: f32, &drive| {
                let (node, info) = self.map.find_drive_node(drive)?;
                let is_usable = self.map.get_drive_health(drive) == DriveHealth::Healthy
                    && info.mode == NodeMode::Active
                    && !request.avoided_nodes.contains(&node);
                let state = &self.drives[self.find_drive_index(drive)?];
                is_usable.then(|| max_cost.max(state.get_write_cost(load_weight)))
            });
            if let Some(cost) = cost
                && best.is_none_or(|(_, _, best_cost)| cost + POOLED_AGE_PREFERENCE < best_cost)
            {
                best = Some((*segment, drives, cost));
            }
        }
        best
    }

    fn choose_new_drives(
        &mut self,
        request: &PlaceSegment,
        load_weight: f32,
        now: Instant,
    ) -> Result<Vec<usize>> {
        let class = request.stream.allocation_class();
        let mut candidates = rank_candidates(
            &self.nodes,
            &self.drives,
            class,
            load_weight,
            &mut self.generator,
            |_, _| Some(0.0),
        );
        // A victim that has lost two columns frees this many zones. Narrower segments would use up
        // the cleaner's reserve before any victim is copied completely.
        let reduced_width = (self.compute_min_width() - PARITY_COLUMN_COUNT).max(MIN_COLUMN_COUNT);
        let min_width = match request.stream {
            Stream::Staging => MIN_COLUMN_COUNT,
            Stream::Survivor(_) if self.is_cleaner_stalled(now) => MIN_COLUMN_COUNT,
            Stream::Survivor(_) => reduced_width,
            // The last empty zones may be on too few nodes for a full-width segment.
            _ if self.is_exhausted_for(EXHAUSTION_TIMEOUT, now) => reduced_width,
            Stream::Packed(_) | Stream::Bulk(_) => self.compute_min_width(),
        };
        if candidates.len() < min_width {
            return Err(self.create_shortage_error(class, candidates.len(), min_width, now));
        }
        if class == AllocationClass::Foreground {
            self.check_pace(request.stream, now)?;
        }
        // Drop the avoided nodes, the costliest first, while a segment remains possible.
        for index in (0..candidates.len()).rev() {
            if candidates.len() > MIN_COLUMN_COUNT
                && request.avoided_nodes.contains(&candidates[index].node)
            {
                candidates.remove(index);
            }
        }
        let width = match request.stream {
            Stream::Staging => MIN_COLUMN_COUNT,
            _ => candidates.len().min(self.full_width),
        };
        Ok(select_drives(
            &candidates,
            width,
            compute_rack_limit(width, self.racks.len()),
        ))
    }

    /// Returns the fewest nodes with an empty zone that a foreground segment of full width needs.
    fn compute_min_width(&self) -> usize {
        (self.nodes.len() + self.absent_node_count)
            .min(self.full_width)
            .saturating_sub(self.absent_node_count)
            .max(MIN_COLUMN_COUNT)
    }

    /// Returns the segments that share no drive: as many as a burst can use at once.
    fn count_disjoint_segments(&self) -> u64 {
        (self.drives.len() / MAX_COLUMN_COUNT) as u64
    }

    /// Whether the writable segments are those of the next burst, and the cleaner can add more.
    fn is_burst_space_held(&self) -> bool {
        let target_count = self.usage.target_writable_segment_count;
        let reclaimable_zone_count = self
            .usage
            .sum_shards(|shard| shard.maintenance.reclaimable_zone_count);
        self.count_writable_segments() < self.count_disjoint_segments().min(target_count * 2 / 3)
            && reclaimable_zone_count >= target_count * MAX_COLUMN_COUNT as u64
    }

    /// Whether open segments, whose tails the cleaner cannot use, take under half of the free space.
    fn has_room_for_open_segment(&self) -> bool {
        let segment_bytes =
            self.map.parameters.column_payload_bytes() * MAX_DATA_COLUMN_COUNT as u64;
        let open_segment_count = self.usage.sum_shards(|shard| shard.open_segment_count);
        2 * open_segment_count * segment_bytes <= self.usage.available_bytes()
    }

    fn count_writable_segments(&self) -> u64 {
        let zone_counts: Vec<u64> = (self.nodes.iter())
            .map(|node| node.count_available_zones(&self.drives, AllocationClass::Foreground))
            .collect();
        count_segments(
            &zone_counts,
            self.nodes.len().clamp(MIN_COLUMN_COUNT, self.full_width),
        )
    }

    /// Spaces foreground grants further apart as the writable segments fall below a threshold.
    /// The threshold of bulk streams is lower, because the cleaner keeps that space for bursts.
    fn check_pace(&self, stream: Stream, now: Instant) -> Result<()> {
        let is_bulk = matches!(stream, Stream::Bulk(_));
        if !is_bulk
            && self.is_burst_space_held()
            && now < self.last_foreground_grant_time + HELD_GRANT_INTERVAL
        {
            return Err(create_wait_error(
                "the writable segments are held for a burst".to_owned(),
            ));
        }
        let divisor = if is_bulk { 8 } else { 2 };
        let threshold = self.usage.target_writable_segment_count / divisor;
        let writable_count = self.count_writable_segments().max(1);
        if writable_count >= threshold {
            return Ok(());
        }
        let interval = PACING_HORIZON.mul_f64(1.0 / writable_count as f64 - 1.0 / threshold as f64);
        if now >= self.last_foreground_grant_time + interval {
            return Ok(());
        }
        Err(create_wait_error(format!(
            "{writable_count} segments are writable, so grants are paced to one per {interval:?}"
        )))
    }

    fn create_shortage_error(
        &self,
        class: AllocationClass,
        node_count: usize,
        min_width: usize,
        now: Instant,
    ) -> Error {
        let timeout = if self.absent_node_count > 0
            || self.usage.available_bytes() > self.usage.capacity_bytes / 10
        {
            EARLY_EXHAUSTION_TIMEOUT
        } else {
            EXHAUSTION_TIMEOUT
        };
        if self.is_exhausted_for(timeout, now) && class == AllocationClass::Foreground {
            return FileError::NoSpace.into();
        }
        create_wait_error(format!(
            "{node_count} nodes have an empty zone for {class:?}, but {min_width} are required"
        ))
    }

    /// Returns the cost of one writer. When all drives have several, free space matters more.
    fn compute_load_weight(&self) -> f32 {
        let total_load: f32 = self.drives.iter().map(DriveState::get_load).sum();
        (2.0 * self.drives.len() as f32 / total_load).min(1.0)
    }

    fn mark_slow_drives(&mut self) {
        let mut costs: Vec<f64> = (self.list_reports())
            .map(|report| report.seconds_per_byte)
            .filter(|&cost| cost > 0.0)
            .collect();
        if costs.is_empty() {
            return;
        }
        let middle = costs.len() / 2;
        let median = *costs.select_nth_unstable_by(middle, f64::total_cmp).1;
        let cell_bytes = self.map.parameters.max_cell_payload_bytes() as f64;
        let threshold = (median * SLOW_DRIVE_FACTOR).max(SLOW_CELL_SECONDS / cell_bytes);
        for drive in &mut self.drives {
            drive.is_slow =
                (drive.report.as_ref()).is_some_and(|report| report.seconds_per_byte > threshold);
        }
    }

    fn list_slow_drives(&self) -> BTreeSet<DriveId> {
        let slow_drives = self.drives.iter().filter(|drive| drive.is_slow);
        let is_minority = slow_drives.clone().count() <= self.drives.len() / SLOW_DRIVE_DIVISOR;
        slow_drives
            .filter(|_| is_minority)
            .map(|drive| drive.id)
            .collect()
    }

    fn grant_zones(&mut self, indexes: &[usize], load: f32, now: Instant) -> Vec<DriveId> {
        let mut ids = Vec::with_capacity(indexes.len());
        for &index in indexes {
            let drive = &mut self.drives[index];
            // Only a report removes pending zones, and without one they would accumulate.
            if drive.report.is_some() {
                drive.pending_zones.push_back(now);
            }
            ids.push(drive.id);
        }
        self.record_grant(ids.clone(), load, now);
        ids
    }

    fn record_grant(&mut self, drives: Vec<DriveId>, load: f32, time: Instant) {
        self.add_load(&drives, load);
        self.grants.push_back(Grant { time, drives, load });
    }

    fn remove_grant(&mut self, index: usize) {
        let grant = self.grants.remove(index).expect("the index is in range");
        self.add_load(&grant.drives, -grant.load);
    }

    fn expire_grants(&mut self, now: Instant) {
        while (self.grants.front()).is_some_and(|grant| now >= grant.time + GRANT_LIFETIME) {
            self.remove_grant(0);
        }
    }

    fn add_load(&mut self, drives: &[DriveId], load: f32) {
        for &drive in drives {
            if let Some(index) = self.find_drive_index(drive) {
                let drive = &mut self.drives[index];
                drive.granted_load = (drive.granted_load + load).max(0.0);
            }
        }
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
