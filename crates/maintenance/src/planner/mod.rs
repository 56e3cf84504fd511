//! Plans the maintenance of one shard, beside its leader, and sends tasks to all nodes.
//!
//! A planner holds only soft state. After a change of leader the new one derives the same work
//! from the segment table.

mod survey_schedule;
mod task;
mod task_table;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_metadata::ShardLeader;
use shinglefs_placement::tails::{are_tails_unclaimed, has_stalled_writer};
use shinglefs_protocol::cluster::{ClusterUsage, MaintenanceReport, NodeLiveness};
use shinglefs_protocol::drive::{AllocationClass, IoClass};
use shinglefs_protocol::segment::{Segment, SegmentState};
use shinglefs_protocol::worker::DefragmentFile;
use shinglefs_protocol::{
    AllocationId, InodeId, MAX_COLUMN_COUNT, MAX_DATA_COLUMN_COUNT, NodeId, SegmentId,
};
use shinglefs_routing::ClusterClient;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::policy::cleaning::{
    MIN_SCORE_RATIO, MIN_URGENT_SCORE, compute_max_task_count, compute_shard_task_limit,
    compute_task_count, compute_victim_task_limit,
};
use crate::policy::rebalance::select_move;
use crate::policy::repair::{ColumnFaults, Repair, select_repair};
use crate::policy::survey::{Survey, SurveyBuilder, SurveyInput};
use crate::policy::topology::Topology;
use crate::policy::trash::{count_segments_to_release, is_deficit_reliable};
use crate::worker::retry_lost_blocks;
use survey_schedule::SurveyRecord;
use task_table::{Subject, TaskKind, TaskTable};

const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the busy planners' requests to the map leader, to 3,200 a second in all.
const FETCH_INTERVAL_PER_SHARD: Duration = Duration::from_micros(312);
/// A survey yields to requests after this many segments.
const SURVEY_BATCH_LENGTH: usize = 512;
/// A shard is idle after this long without a commit by a mount.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that is down for this long makes the repair of unprotected segments start.
const OVERDUE_TIMEOUT: Duration = Duration::from_secs(5);
/// If no shard has copied anything for this long, the scores of the others are ignored.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const DEFRAGMENTATION_SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// The segments among which a move is chosen. On 80 nodes, each node is in about 16 of them.
const MOVE_CANDIDATE_COUNT: usize = 128;
/// The most moves to one drive at once, below the lower watermark.
const MAX_DRIVE_MOVE_COUNT: usize = 4;

/// A value, and the time of its latest change.
struct Observed<T> {
    value: T,
    change_time: Instant,
}

impl<T: Default + PartialEq> Observed<T> {
    fn new() -> Self {
        Self {
            value: T::default(),
            change_time: Instant::now(),
        }
    }

    fn set_value(&mut self, value: T) {
        if value != self.value {
            *self = Self {
                value,
                change_time: Instant::now(),
            };
        }
    }
}

pub struct Planner {
    cluster: ClusterClient,
    leader: Arc<ShardLeader>,
    report: Arc<Mutex<MaintenanceReport>>,
    tasks: TaskTable,
    /// The running moves and ordinary repairs. Each cancels its token when it ends.
    throttled_tasks: BTreeMap<SegmentId, CancellationToken>,
    usage: Arc<ClusterUsage>,
    topology: Topology,
    /// The map version and the overdue nodes from which `topology` was built.
    topology_inputs: (u64, BTreeSet<NodeId>),
    /// The allocations that were pending when `topology` was built, and may thus follow an older map.
    earlier_allocations: BTreeSet<AllocationId>,
    /// The latest map version whose `earlier_allocations` have all ended.
    settled_map_version: u64,
    survey: Survey,
    /// `None` if `topology` has changed since the survey.
    survey_record: Option<SurveyRecord<[bool; 6]>>,
    /// Where the next search for a column to move starts.
    move_cursor: SegmentId,
    fragmented_inodes: VecDeque<InodeId>,
    down_times: BTreeMap<NodeId, Instant>,
    written_bytes: Observed<u64>,
    /// Rises when any shard copies bytes or releases a segment; `None` while there is no deficit.
    cleaner_progress: Observed<Option<u64>>,
    next_worker_index: usize,
    defragmentation_survey_time: Instant,
}

impl Planner {
    pub fn new(
        cluster: ClusterClient,
        leader: Arc<ShardLeader>,
        report: Arc<Mutex<MaintenanceReport>>,
    ) -> Self {
        Self {
            usage: cluster.get_usage(),
            topology: Topology::new(&cluster.get_map(), &BTreeSet::new()),
            topology_inputs: Default::default(),
            next_worker_index: usize::from(cluster.environment().generate_u64() as u16),
            cluster,
            leader,
            report,
            tasks: TaskTable::default(),
            throttled_tasks: BTreeMap::new(),
            earlier_allocations: BTreeSet::new(),
            settled_map_version: 0,
            survey: Survey::default(),
            survey_record: None,
            move_cursor: SegmentId(0),
            fragmented_inodes: VecDeque::new(),
            down_times: BTreeMap::new(),
            written_bytes: Observed::new(),
            cleaner_progress: Observed::new(),
            defragmentation_survey_time: Instant::now(),
        }
    }

    pub async fn run(mut self) {
        loop {
            let is_busy = !self.is_idle() || !self.tasks.is_empty();
            let (usage, interval) = match is_busy {
                true => (
                    self.cluster.fetch_usage().await,
                    BUSY_POLL_INTERVAL.max(FETCH_INTERVAL_PER_SHARD * self.count_shards() as u32),
                ),
                false => (self.cluster.get_usage(), IDLE_POLL_INTERVAL),
            };
            self.usage = usage;
            self.update_inputs();
            self.release_trash().await;
            self.survey_segments().await;
            self.publish_report();
            self.preempt_throttled_tasks();
            self.survey_fragmented_files();
            self.start_moves();
            let deadline = Instant::now() + interval;
            loop {
                self.start_tasks();
                tokio::select! {
                    biased;
                    () = self.tasks.wait_for_task() => {}
                    () = sleep_until(deadline) => break,
                }
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.written_bytes.change_time.elapsed() >= IDLE_TIMEOUT
    }

    fn has_waiting_writer(&self) -> bool {
        let report = self.usage.shards.get(usize::from(self.leader.shard().0));
        report.is_some_and(|report| report.allocation.waiting_request_count > 0)
    }

    fn get_deficit(&self) -> u64 {
        let usage = &self.usage;
        usage
            .target_writable_segment_count
            .saturating_sub(usage.writable_segment_count)
    }

    fn is_stalled(&self) -> bool {
        self.cleaner_progress.change_time.elapsed() >= STALL_TIMEOUT
    }

    /// Counts the segments that all shards can free without a copy.
    fn count_retained_segments(&self) -> u64 {
        self.usage
            .sum_shards(|shard| shard.trash.retained_segment_count)
            * u64::from(!self.is_stalled())
    }

    async fn release_trash(&mut self) {
        let (shard, report) = (self.leader.shard(), self.leader.get_load_report().trash);
        let count = match is_deficit_reliable(&self.usage, self.topology.writable_nodes.len()) {
            true => count_segments_to_release(&self.usage, shard, report, self.is_stalled()),
            false => 0,
        };
        let segments = self
            .leader
            .list_retained_segments(SURVEY_BATCH_LENGTH.min(count as usize));
        if !segments.is_empty()
            && let Err(error) = self.leader.clone().release_segments(segments).await
        {
            tracing::debug!(%shard, %error, "cannot release segments of the trash");
        }
    }

    fn update_inputs(&mut self) {
        let map = self.cluster.get_map();
        let down_nodes = map
            .nodes
            .iter()
            .filter(|(_, info)| info.liveness != NodeLiveness::Up);
        self.down_times = down_nodes
            .map(|(node, _)| {
                (
                    *node,
                    self.down_times
                        .get(node)
                        .copied()
                        .unwrap_or_else(Instant::now),
                )
            })
            .collect();
        let overdue_nodes = self
            .down_times
            .iter()
            .filter(|(_, time)| time.elapsed() >= OVERDUE_TIMEOUT);
        let inputs = (map.version, overdue_nodes.map(|(node, _)| *node).collect());
        if inputs != self.topology_inputs {
            self.topology = Topology::new(&map, &inputs.1);
            self.topology_inputs = inputs;
            self.earlier_allocations = self.leader.list_pending_allocations();
            self.survey_record = None;
        }
        self.topology.record_usage(&self.usage);

        let shards = &self.usage.shards;
        let progress = shards
            .iter()
            .map(|shard| shard.cleaner_bytes_written + shard.trash.released_segment_count)
            .sum();
        self.cleaner_progress
            .set_value((self.get_deficit() > 0).then_some(progress));
        self.written_bytes
            .set_value(self.leader.get_load_report().user_bytes_written);
        self.tasks.expire_records();
    }

    /// Replaces the queues if they are outdated.
    async fn survey_segments(&mut self) {
        let (map, shards) = (self.cluster.get_map(), &self.usage.shards);
        let has_faulty_node = !self.usage.slow_drives.is_empty()
            || (map.nodes.values()).any(|node| node.liveness == NodeLiveness::Down);
        let input = SurveyInput {
            max_pinned_allocation: self.leader.get_max_pinned_allocation(),
            topology: &self.topology,
            wall_time: self.cluster.environment().get_wall_time().into(),
            shard_written_bytes: self.written_bytes.value,
            cluster_written_bytes: shards.iter().map(|shard| shard.user_bytes_written).sum(),
            has_writable_segment: self.usage.writable_segment_count > 0,
            is_space_scarce: self.usage.is_below_lower_watermark(),
            has_faulty_node,
            needs_tail: self.usage.writable_segment_count == 0 && self.has_waiting_writer()
                || has_stalled_writer(&self.usage),
            are_tails_unclaimed: are_tails_unclaimed(&self.usage, self.leader.shard()),
            is_stalled: self.is_stalled() && self.usage.writable_segment_count == 0,
            is_idle: self.is_idle(),
            has_waiting_writer: self.has_waiting_writer(),
            idle_segments: self.leader.list_idle_segments(),
            inactive_segments: self.leader.list_inactive_segments(),
            get_history: &|segment| self.tasks.get_history(Subject::Segment(segment)),
        };
        let record = SurveyRecord {
            segments: self.leader.get_segments(),
            inputs: [
                input.has_writable_segment,
                input.is_space_scarce,
                input.has_faulty_node,
                input.is_stalled,
                input.needs_tail,
                self.usage.is_rack_limited,
            ],
            time: Instant::now(),
        };
        if (self.survey_record.as_ref()).is_some_and(|previous| !previous.is_outdated(&record)) {
            return;
        }
        let mut builder = SurveyBuilder::default();
        for (count, segment) in (1..).zip(record.segments.values()) {
            builder.add_segment(segment, &input);
            if count % SURVEY_BATCH_LENGTH == 0 {
                tokio::task::yield_now().await;
            }
        }
        (self.survey, self.survey_record) = (builder.finish_survey(&input), Some(record));
    }

    fn publish_report(&mut self) {
        if (self.earlier_allocations).is_disjoint(&self.leader.list_pending_allocations()) {
            self.settled_map_version = self.topology_inputs.0;
        }
        self.survey.report.map_version = Some(self.settled_map_version);
        self.survey.report.cleaning_task_count = self.tasks.count_tasks(TaskKind::Cleaning) as u64;
        let reset_count = self
            .leader
            .count_pending_resets(|drive| !self.topology.is_faulty(drive));
        self.survey.report.pending_reset_count = (reset_count / MAX_DATA_COLUMN_COUNT) as u64;
        let mut report = self.survey.report.clone();
        report.unreclaimable_bytes += self.leader.count_pinned_zones() as u64
            * self
                .cluster
                .get_map()
                .parameters
                .max_segment_payload_bytes()
            / MAX_COLUMN_COUNT as u64;
        *self.report.lock() = report;
    }

    /// Ends each throttled task whose segment now needs an urgent repair, which it would block.
    fn preempt_throttled_tasks(&mut self) {
        let segments = self.leader.get_segments();
        let has_writable_segment = self.usage.writable_segment_count > 0;
        self.throttled_tasks.retain(|segment, preemption| {
            let repair = segments.get(segment).and_then(|row| {
                let faults = ColumnFaults::new(row, &self.topology);
                select_repair(row, faults, &self.topology, has_writable_segment, 0)
            });
            if repair.is_some_and(|repair| repair.is_urgent) {
                preemption.cancel();
            }
            !preemption.is_cancelled()
        });
    }

    fn create_preemption(&mut self, segment: SegmentId, is_throttled: bool) -> DropGuard {
        let preemption = CancellationToken::new();
        if is_throttled && !self.tasks.get_history(Subject::Segment(segment)).is_blocked {
            self.throttled_tasks.insert(segment, preemption.clone());
        }
        preemption.drop_guard()
    }

    fn survey_fragmented_files(&mut self) {
        if self.fragmented_inodes.is_empty()
            && self.defragmentation_survey_time.elapsed() >= DEFRAGMENTATION_SURVEY_INTERVAL
        {
            self.defragmentation_survey_time = Instant::now();
            self.fragmented_inodes = self.leader.list_fragmented_inodes().into();
        }
    }

    fn start_moves(&mut self) {
        let (usage, segments) = (self.usage.clone(), self.leader.get_segments());
        let class = match self.get_deficit() {
            0 if self.survey.report.pending_repair_bytes > 0 => return,
            0 => IoClass::Repair,
            deficit if deficit <= self.count_retained_segments() => return,
            _ => IoClass::Clean,
        };
        for &destination in &usage.move_destinations {
            let kind = TaskKind::Rebalancing(destination.drive);
            // A slow or flapping node mostly adds latency, so concurrent moves free zones faster.
            let zone_count = (self.topology.find_node(destination.drive))
                .filter(|_| usage.is_below_lower_watermark())
                .map_or(0, |node| {
                    usage.count_available_zones(node, AllocationClass::Foreground)
                });
            let max_count = (zone_count as usize / 2).clamp(1, MAX_DRIVE_MOVE_COUNT);
            if destination.shard != self.leader.shard() || self.tasks.count_tasks(kind) >= max_count
            {
                continue;
            }
            let candidates = (segments.range(self.move_cursor..))
                .chain(segments.range(..self.move_cursor))
                .take(MOVE_CANDIDATE_COUNT)
                .inspect(|(id, _)| self.move_cursor = **id)
                .filter(|(id, _)| !self.tasks.get_history(Subject::Segment(**id)).is_blocked)
                .map(|(_, segment)| &**segment);
            if let Some((segment, column)) =
                select_move(candidates, destination, &usage, &self.topology)
            {
                self.start_rebuild(kind, segment, column, class);
            }
        }
    }

    fn count_shards(&self) -> usize {
        self.cluster.get_map().shards.len().max(1)
    }

    fn get_segment_bytes(&self) -> u64 {
        self.topology.parameters.max_segment_payload_bytes()
    }

    fn start_tasks(&mut self) {
        let max_copy_count = compute_max_task_count(
            self.usage.capacity_bytes / self.get_segment_bytes(),
            self.cluster.get_map().drives.len(),
            self.topology.writable_nodes.len(),
        );
        // Beside readers a copy mostly waits for its busiest drive, so more copies free more.
        let is_urgent = self.usage.is_below_lower_watermark()
            || self.survey.report.best_victim_score >= MIN_URGENT_SCORE;
        let max_copy_count = max_copy_count << u32::from(is_urgent);
        // Further destinations would be taken from the writable segments.
        let reserved_zones = self
            .usage
            .nodes
            .values()
            .map(|node| node.reserved_zone_count as usize);
        let max_copy_count =
            max_copy_count.min((reserved_zones.sum::<usize>() / MAX_COLUMN_COUNT).max(2));
        let copy_count = max_copy_count.div_ceil(self.count_shards());
        // A rebuild keeps one request queued on each of nine drives, so this occupies all drives.
        let rebuild_count = self
            .cluster
            .get_map()
            .drives
            .len()
            .div_ceil(2 * self.count_shards());

        self.start_repairs(TaskKind::UrgentRebuild, rebuild_count, |survey| {
            &mut survey.urgent_rebuilds
        });
        self.start_repairs(TaskKind::Rebuild, rebuild_count, |survey| {
            &mut survey.rebuilds
        });
        self.start_repairs(TaskKind::Evacuation, copy_count, |survey| {
            &mut survey.evacuations
        });
        while self.tasks.count_tasks(TaskKind::LossRetry) < rebuild_count
            && let Some(segment) = self.survey.loss_retries.pop_front()
            && let Some(row) = self.find_segment(segment)
        {
            let task = retry_lost_blocks(self.cluster.clone(), row);
            (self.tasks).start_task(TaskKind::LossRetry, Subject::Loss(segment), task);
        }
        self.start_cleaning(max_copy_count);
        while self.tasks.count_tasks(TaskKind::Conversion) < copy_count
            && let Some(segment) = self.survey.conversions.pop_front()
        {
            self.start_copy(TaskKind::Conversion, segment, IoClass::Clean);
        }
        // Defragmentation frees no segment, so it must not draw on the cleaner's reserve.
        while self.usage.writable_segment_count > 0
            && self.tasks.count_tasks(TaskKind::Defragmentation) == 0
            && let Some(inode) = self.fragmented_inodes.pop_front()
            && let Some(node) = self.select_worker()
        {
            // The file may have been cloned since the survey.
            if self.leader.has_shared_bytes(inode) {
                continue;
            }
            let cluster = self.cluster.clone();
            let task = async move {
                task::call_worker(&cluster, node, DefragmentFile { inode }, Duration::ZERO).await
            };
            self.tasks
                .start_task(TaskKind::Defragmentation, Subject::File(inode), task);
        }
    }

    fn start_repairs(
        &mut self,
        kind: TaskKind,
        max_count: usize,
        get_queue: fn(&mut Survey) -> &mut VecDeque<(SegmentId, Repair)>,
    ) {
        while self.tasks.count_tasks(kind) < max_count
            && let Some((segment, repair)) = get_queue(&mut self.survey).pop_front()
        {
            let class = if repair.is_urgent {
                IoClass::UrgentRepair
            } else {
                IoClass::Repair
            };
            match repair.column {
                Some(column) => self.start_rebuild(kind, segment, column, class),
                None => self.start_copy(kind, segment, class),
            }
        }
    }

    fn start_cleaning(&mut self, max_task_count: usize) {
        let others = self
            .usage
            .shards
            .iter()
            .filter(|other| other.shard != self.leader.shard());
        let other_task_count: u64 = others
            .clone()
            .map(|other| other.maintenance.cleaning_task_count)
            .sum();
        let scores: Vec<_> = others
            .map(|other| other.maintenance.best_victim_score)
            .collect();
        let best_score = scores.iter().copied().fold(0.0, f64::max);
        let min_score = if self.is_stalled() {
            0.0
        } else {
            best_score * MIN_SCORE_RATIO
        };
        let min_comparable_score =
            best_score.max(self.survey.report.best_victim_score) * MIN_SCORE_RATIO;
        let comparable_count = scores
            .iter()
            .filter(|score| **score >= min_comparable_score)
            .count();
        let reset_count = self
            .usage
            .sum_shards(|shard| shard.maintenance.pending_reset_count);
        // A victim that is being copied has no score, so every shard in turn has the best one.
        let total_task_count =
            (self.usage).sum_shards(|shard| shard.maintenance.cleaning_task_count);
        let task_limit = compute_shard_task_limit(
            max_task_count,
            (total_task_count - other_task_count) as usize,
            other_task_count as usize,
            self.count_shards(),
        );
        let task_count = compute_task_count(
            self.get_deficit()
                .saturating_sub(reset_count + self.count_retained_segments()),
            max_task_count,
            comparable_count + 1,
        )
        .min(task_limit);
        while let Some((_, segment)) = self.survey.victims.pop_front_if(|&mut (score, _)| {
            score >= min_score
                && self.tasks.count_tasks(TaskKind::Cleaning)
                    < compute_victim_task_limit(score, task_count)
        }) {
            self.start_copy(TaskKind::Cleaning, segment, IoClass::Clean);
        }
    }

    fn find_segment(&self, segment: SegmentId) -> Option<Segment> {
        self.leader
            .get_segments()
            .get(&segment)
            .map(|row| Segment::clone(row))
    }

    /// Avoids the nodes of slow drives, which include flapping nodes.
    fn select_worker(&mut self) -> Option<NodeId> {
        let mut nodes = self.topology.writable_nodes.clone();
        for &drive in &self.usage.slow_drives {
            if let Some(node) = self.topology.find_node(drive).filter(|_| nodes.len() > 1) {
                nodes.remove(&node);
            }
        }
        self.next_worker_index = (self.next_worker_index + 1).checked_rem(nodes.len())?;
        nodes.iter().nth(self.next_worker_index).copied()
    }

    fn start_copy(&mut self, kind: TaskKind, segment: SegmentId, class: IoClass) {
        // A writer may have used an open victim since the survey.
        if let Some(row) = self.find_segment(segment)
            && (kind != TaskKind::Cleaning
                || row.state == SegmentState::Sealed
                || self.leader.list_idle_segments().contains(&segment))
            && let Some(node) = self.select_worker()
        {
            let preemption = self.create_preemption(segment, class == IoClass::Repair);
            let free_bytes = (self.usage.capacity_bytes).saturating_sub(self.usage.live_bytes);
            let free_count = free_bytes / self.get_segment_bytes() / self.count_shards() as u64;
            let cluster = self.cluster.clone();
            let task = task::clean_segment(cluster, node, row, free_count, class, preemption);
            self.tasks.start_task(kind, Subject::Segment(segment), task);
        }
    }

    fn start_rebuild(&mut self, kind: TaskKind, segment: SegmentId, column: u8, class: IoClass) {
        if let Some(row) = self.find_segment(segment) {
            let (cluster, preemption) = (
                self.cluster.clone(),
                self.create_preemption(segment, kind != TaskKind::UrgentRebuild),
            );
            let drive = match kind {
                TaskKind::Rebalancing(drive) => Some(drive),
                _ => None,
            };
            let task = task::rebuild_column(
                cluster,
                self.leader.clone(),
                row,
                column,
                drive,
                class,
                preemption,
            );
            self.tasks.start_task(kind, Subject::Segment(segment), task);
        }
    }
}
