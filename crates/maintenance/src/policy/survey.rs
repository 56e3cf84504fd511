//! One pass over a shard's segment table, which yields its report and its queues of work.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use shinglefs_placement::tails::compute_narrow_width;
use shinglefs_protocol::cluster::MaintenanceReport;
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::segment::{OLDEST_GENERATION, Segment, SegmentState, Stream};
use shinglefs_protocol::{
    AllocationId, BLOCK_SIZE_BYTES, MAX_COLUMN_COUNT, PARITY_COLUMN_COUNT, SegmentId,
};

use super::cleaning::{scale_age, score_urgent_victim, score_victim};
use super::layout::add_max_padding;
use super::overhead::Overhead;
use super::repair::{ColumnFaults, Repair, select_repair};
use super::topology::Topology;

/// More than a shard starts between two surveys.
const MAX_QUEUE_LENGTH: usize = 1024;
/// The number of sealed staging segments at which a busy shard converts the oldest.
const STAGING_BACKLOG_LIMIT: usize = 2;
/// A younger narrow segment is not widened, in case placement keeps producing narrow ones.
const MIN_WIDENING_AGE: Duration = Duration::from_secs(10);
/// A segment of which at most this fraction is written has a long tail.
const MAX_TAIL_VICTIM_WRITTEN_FRACTION: f64 = 0.75;
/// A bulk segment of which at most this fraction is live is sparse. One that successive checkpoints share
/// has more after the first deletion, and the next deletions free it without a copy.
const MAX_SPARSE_UTILIZATION: f64 = 0.5;

pub struct SurveyInput<'a> {
    pub topology: &'a Topology,
    pub wall_time: Timestamp,
    pub shard_written_bytes: u64,
    pub cluster_written_bytes: u64,
    pub has_writable_segment: bool,
    /// Whether the writable segments are below the lower watermark.
    pub is_space_scarce: bool,
    /// Whether a node is down or has a slow drive.
    pub has_faulty_node: bool,
    /// Whether nothing is writable, and no shard has copied or released anything for a while.
    pub is_stalled: bool,
    /// Whether nothing is writable, and a mount waits for a segment of the shard. It then takes any tail.
    /// A long wait on another shard counts too, because a victim may fit into a tail or a narrower segment.
    pub needs_tail: bool,
    /// See [`shinglefs_placement::tails::are_tails_unclaimed`].
    pub are_tails_unclaimed: bool,
    /// Whether mounts have stopped writing to the shard.
    pub is_idle: bool,
    /// Whether a mount waits for a segment of the shard.
    pub has_waiting_writer: bool,
    /// The open segments that no writer is using.
    pub idle_segments: BTreeSet<SegmentId>,
    /// The open segments that bursts do not continue. Each fault leaves some beside their replacements.
    pub inactive_segments: BTreeSet<SegmentId>,
    /// The zones up to this allocation are kept for a divergent replica, so a copy would not free them.
    pub max_pinned_allocation: Option<AllocationId>,
    pub get_history: &'a (dyn Fn(SegmentId) -> TaskHistory + Sync),
}

#[derive(Clone, Copy, Default)]
pub struct TaskHistory {
    /// A task is running, or the backoff after a failed one has not ended.
    pub is_blocked: bool,
    pub failure_count: u32,
    /// The failures for lack of a destination.
    pub space_failure_count: u32,
}

#[derive(Default)]
pub struct Survey {
    pub report: MaintenanceReport,
    /// Scores and segments, best first.
    pub victims: VecDeque<(f64, SegmentId)>,
    /// Staging, narrow and too wide segments to rewrite at full width.
    pub conversions: VecDeque<SegmentId>,
    pub urgent_rebuilds: VecDeque<(SegmentId, Repair)>,
    pub rebuilds: VecDeque<(SegmentId, Repair)>,
    /// They follow `rebuilds`.
    trash_rebuilds: VecDeque<(SegmentId, Repair)>,
    /// Repairs of intact segments above the rack limit. They follow `trash_rebuilds`.
    rack_moves: VecDeque<(SegmentId, Repair)>,
    /// Repairs by cleaning, urgent ones first.
    pub evacuations: VecDeque<(SegmentId, Repair)>,
    /// Segments whose placeholders an absent zone may restore.
    pub loss_retries: VecDeque<SegmentId>,
}

#[derive(Default)]
pub struct SurveyBuilder {
    survey: Survey,
    candidates: Candidates,
    overhead: Overhead,
}

impl SurveyBuilder {
    pub fn add_segment(&mut self, segment: &Segment, input: &SurveyInput) {
        let faults = ColumnFaults::new(segment, input.topology);
        let history = (input.get_history)(segment.layout.id);
        // Lost blocks of the trash are no fault, but a returned zone must restore them too.
        if faults != ColumnFaults::default() || segment.loss.is_some() {
            self.survey
                .add_faulty_segment(segment, faults, history, input);
        }
        let is_pinned = faults.is_pinned
            || Some(AllocationId(segment.layout.id.0)) <= input.max_pinned_allocation;
        if !faults.is_unreadable() && !is_pinned && !segment.is_retained() {
            self.candidates.add_segment(segment, history, input);
        }
        (self.overhead).add_segment(segment, is_pinned, input.topology);
    }

    pub fn finish_survey(mut self, input: &SurveyInput) -> Survey {
        self.candidates.fill_queues(&mut self.survey, input);
        let has_writer = !input.is_idle || input.has_waiting_writer;
        self.survey.report.unreclaimable_bytes =
            (self.overhead).compute_unreclaimable_bytes(has_writer, input.topology);
        (self.survey.rebuilds).append(&mut self.survey.trash_rebuilds);
        (self.survey.rebuilds).append(&mut self.survey.rack_moves);
        self.survey
    }
}

impl Survey {
    fn count_faulty_segment(
        &mut self,
        segment: &Segment,
        faults: ColumnFaults,
        input: &SurveyInput,
    ) {
        let erasure_count = faults.count_erasures();
        // One node's failure erases all its columns, so each but the first adds no tolerance.
        let missing_count = erasure_count + faults.shared_node_count;
        let report = &mut self.report;
        report.degraded_segment_count += u64::from(faults.is_degraded());
        report.unprotected_segment_count +=
            u64::from((erasure_count..=missing_count).contains(&PARITY_COLUMN_COUNT));
        report.unreadable_segment_count += u64::from(erasure_count > PARITY_COLUMN_COUNT);
        let mut pending_columns = faults.lost | faults.draining | faults.colocated;
        if input.topology.get_rack_rule().is_violated_by(segment) {
            report.rack_violation_segment_count += 1;
            pending_columns |= faults.rack_excess;
        }
        report.pending_repair_bytes += u64::from(pending_columns.count_ones())
            * u64::from(segment.committed_block_count)
            * BLOCK_SIZE_BYTES as u64;
    }

    fn add_faulty_segment(
        &mut self,
        segment: &Segment,
        faults: ColumnFaults,
        history: TaskHistory,
        input: &SurveyInput,
    ) {
        let is_unrepairable = faults.is_unrepairable_trash(segment, input.topology);
        if is_unrepairable {
            self.report.unrepairable_trash_segment_count += 1;
        } else {
            self.count_faulty_segment(segment, faults, input);
        }
        let erasure_count = faults.count_erasures();
        // A damaged column that no node can take must not delay the lost blocks of the others.
        let awaits_rebuild = segment.damaged_columns != 0 && !is_unrepairable;
        if !awaits_rebuild && segment.list_absent_zones().next().is_some() {
            self.loss_retries.push_back(segment.layout.id);
        }
        // A lost node degrades an eighth of all segments, so skip the selection once it is futile.
        let is_backlogged = self.rebuilds.len().max(self.evacuations.len()) >= MAX_QUEUE_LENGTH;
        // No column is lost yet, so this precaution takes no space that writers need.
        let is_deferred = faults.is_transient() && input.is_space_scarce;
        let is_rack_move = faults.is_transient() && erasure_count == 0;
        if history.is_blocked
            || is_deferred
            || (is_rack_move && self.rack_moves.len() >= MAX_QUEUE_LENGTH)
            || (is_backlogged
                && erasure_count < PARITY_COLUMN_COUNT
                && faults.shared_node_count == 0)
        {
            return;
        }
        let Some(repair) = select_repair(
            segment,
            faults,
            input.topology,
            input.has_writable_segment,
            history.failure_count,
        ) else {
            return;
        };
        let entry = (segment.layout.id, repair);
        let is_unprotected = erasure_count >= PARITY_COLUMN_COUNT || repair.is_urgent;
        match (repair.column, is_unprotected) {
            _ if is_rack_move => self.rack_moves.push_back(entry),
            (Some(_), _) if segment.is_retained() => self.trash_rebuilds.push_back(entry),
            (Some(_), _) if repair.is_urgent => self.urgent_rebuilds.push_back(entry),
            (Some(_), true) => self.rebuilds.push_front(entry),
            (Some(_), false) => self.rebuilds.push_back(entry),
            (None, true) if !faults.is_unreadable() => self.evacuations.push_front(entry),
            (None, _) => self.evacuations.push_back(entry),
        }
        self.urgent_rebuilds.truncate(MAX_QUEUE_LENGTH);
        self.rebuilds.truncate(MAX_QUEUE_LENGTH);
        self.trash_rebuilds.truncate(MAX_QUEUE_LENGTH);
        self.evacuations.truncate(MAX_QUEUE_LENGTH);
    }
}

/// The segments that the cleaner could copy.
#[derive(Default)]
struct Candidates {
    reclaimable_zone_count: f64,
    refillable_zone_count: f64,
    /// Sealed segments, and the open ones of mounts. A tail scores like other garbage, so an
    /// open segment is chosen only after it has been idle.
    victims: Vec<(f64, SegmentId)>,
    open_survivors: Vec<(f64, SegmentId)>,
    /// An open segment of the oldest generation. It receives the open victims, so it is none.
    open_destination: Option<SegmentId>,
    has_blocked_victim: bool,
    /// Whether a waiting writer would find a last resort among `victims`.
    has_last_resort_victim: bool,
    /// Those `victims` whose copy helps even if it frees no segment: it returns a zone to the cleaner's
    /// reserve, turns garbage into a tail that a mount waits for, or takes fewer columns.
    last_resort_victims: Vec<(f64, SegmentId)>,
    staging: VecDeque<SegmentId>,
    /// The other segments whose width should change.
    resized: VecDeque<SegmentId>,
}

impl Candidates {
    fn add_segment(&mut self, segment: &Segment, history: TaskHistory, input: &SurveyInput) {
        /// After this many failures for lack of a destination, a victim's garbage no longer defers ENOSPC.
        const MAX_COUNTED_FAILURE_COUNT: u32 = 5;

        let (id, topology) = (segment.layout.id, input.topology);
        let Some(utilization) = topology.get_utilization(segment) else {
            return;
        };
        let is_sealed = match segment.state {
            SegmentState::Sealed => true,
            _ if input.idle_segments.contains(&id) => false,
            _ => return,
        };
        let column_count = segment.layout.columns.len();
        let destination_column_count = topology.get_destination_column_count();
        // A conversion may open a destination that is wider than its source, which the cleaner's
        // reserve must not pay for. Without writable space, these segments are ordinary victims.
        let is_convertible = is_sealed && !history.is_blocked && input.has_writable_segment;
        if is_convertible && Some(column_count) < destination_column_count {
            let age_seconds = input
                .wall_time
                .seconds
                .abs_diff(segment.creation_time.seconds);
            if segment.stream == Stream::Staging {
                self.staging.push_back(id);
            } else if destination_column_count == Some(MAX_COLUMN_COUNT)
                && !(input.is_space_scarce || input.has_faulty_node)
                && age_seconds >= MIN_WIDENING_AGE.as_secs()
            {
                self.resized.push_back(id);
            }
        }
        // A segment above the full width takes more zones of the small racks than its copy does.
        if is_sealed
            && !history.is_blocked
            && topology.is_rack_limited
            && column_count > topology.get_full_width()
        {
            self.resized.push_back(id);
        }
        if !topology.has_yield(utilization) {
            return;
        }
        if history.space_failure_count <= MAX_COUNTED_FAILURE_COUNT {
            self.reclaimable_zone_count += column_count as f64 * (1.0 - utilization);
            self.refillable_zone_count += (topology.get_reserve_utilization(segment))
                .filter(|&value| topology.has_yield(value))
                .map_or(0.0, |value| column_count as f64 * (1.0 - value));
            self.has_blocked_victim |= history.is_blocked;
        }
        if history.is_blocked {
            return;
        }
        let written_fraction = f64::from(segment.committed_block_count)
            / f64::from(topology.parameters.column_block_count());
        // Bulk data dies in large pieces, so its garbage says as little about the rest as a tail does.
        let is_sparse =
            matches!(segment.stream, Stream::Bulk(_)) && utilization <= MAX_SPARSE_UTILIZATION;
        let is_faulty = || {
            segment
                .layout
                .list_drives()
                .any(|drive| topology.is_faulty(drive))
        };
        let is_closed = is_sealed || is_faulty();
        let padded_bytes = add_max_padding(segment.live_bytes as usize) as u64;
        let is_last_resort = is_closed
            || input.are_tails_unclaimed
                && compute_narrow_width(padded_bytes, &topology.parameters)
                    < topology.count_writable_columns(segment);
        self.has_last_resort_victim |= is_last_resort;
        let age = scale_age(
            input
                .shard_written_bytes
                .saturating_sub(segment.write_clock_bytes),
            input.shard_written_bytes,
            input.cluster_written_bytes,
        );
        let holds_reserve = input.is_stalled && topology.has_depleted_node(segment);
        let is_urgent = holds_reserve
            || is_sealed && written_fraction <= MAX_TAIL_VICTIM_WRITTEN_FRACTION
            || input.is_space_scarce && is_closed && (is_sparse || input.has_faulty_node)
            || input.is_space_scarce && is_sparse && input.inactive_segments.contains(&id);
        let entry = match is_urgent {
            true => (score_urgent_victim(utilization), id),
            false => (score_victim(utilization, age), id),
        };
        self.last_resort_victims
            .extend((holds_reserve || input.needs_tail && is_last_resort).then_some(entry));
        if is_closed || holds_reserve || !matches!(segment.stream, Stream::Survivor(_)) {
            self.victims.push(entry);
        } else if segment.stream == Stream::Survivor(OLDEST_GENERATION)
            && self.open_destination.is_none()
        {
            self.open_destination = Some(id);
        } else {
            self.open_survivors.push(entry);
        }
    }

    fn fill_queues(mut self, survey: &mut Survey, input: &SurveyInput) {
        if !input.is_idle {
            let excess_count = self.staging.len().saturating_sub(STAGING_BACKLOG_LIMIT - 1);
            self.staging.truncate(excess_count);
        }
        let conversions = self.staging.into_iter().chain(self.resized);
        survey.conversions = conversions.take(MAX_QUEUE_LENGTH).collect();

        // Less garbage than one destination would only move into that destination's tail.
        let column_count = input.topology.get_destination_column_count();
        if column_count.is_none_or(|count| self.reclaimable_zone_count < count as f64) {
            survey.victims = select_best_victims(self.last_resort_victims, 1).into();
            if !input.has_writable_segment
                && (self.has_blocked_victim || self.has_last_resort_victim)
            {
                survey.report.reclaimable_zone_count = self.reclaimable_zone_count.ceil() as u64;
                survey.report.best_victim_score = f64::MIN_POSITIVE;
            }
            return;
        }
        survey.report.reclaimable_zone_count = self.reclaimable_zone_count as u64;
        survey.report.refillable_zone_count = self.refillable_zone_count as u64;
        // Copying an open survivor segment mostly moves its tail, so it is the last resort.
        let is_exhausted =
            self.victims.is_empty() && !self.has_blocked_victim && !input.has_writable_segment;
        let victims = match is_exhausted {
            true => select_best_victims(self.open_survivors, 1),
            false => select_best_victims(self.victims, MAX_QUEUE_LENGTH),
        };
        // A zero score would turn waiting writers away with ENOSPC while the last victims are copied.
        let min_score = if self.has_blocked_victim {
            f64::MIN_POSITIVE
        } else {
            0.0
        };
        survey.report.best_victim_score = victims.first().map_or(min_score, |victim| victim.0);
        survey.victims = victims.into();
    }
}

/// Returns the `max_count` of `victims` that have the highest values, in descending order.
fn select_best_victims(
    mut victims: Vec<(f64, SegmentId)>,
    max_count: usize,
) -> Vec<(f64, SegmentId)> {
    let compare = |left: &(f64, SegmentId), right: &(f64, SegmentId)| {
        right.0.total_cmp(&left.0).then(left.1.cmp(&right.1))
    };
    if victims.len() > max_count {
        victims.select_nth_unstable_by(max_count, compare);
        victims.truncate(max_count);
    }
    victims.sort_unstable_by(compare);
    victims
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, NodeLiveness, NodeSpace};
    use shinglefs_protocol::{DriveId, NodeId};

    use super::*;
    use crate::policy::test_fixture::{create_map, create_segment, set_liveness};

    fn run_survey(map: &ClusterMap, segments: &[Segment], adjust: fn(&mut SurveyInput)) -> Survey {
        let mut input = SurveyInput {
            max_pinned_allocation: None,
            topology: &Topology::new(map, &Default::default()),
            wall_time: Timestamp {
                seconds: 100,
                nanoseconds: 0,
            },
            shard_written_bytes: 1000,
            cluster_written_bytes: 4000,
            has_writable_segment: true,
            is_space_scarce: false,
            has_faulty_node: false,
            is_stalled: false,
            needs_tail: false,
            are_tails_unclaimed: false,
            is_idle: false,
            has_waiting_writer: false,
            idle_segments: segments.iter().map(|segment| segment.layout.id).collect(),
            inactive_segments: BTreeSet::new(),
            get_history: &|_| TaskHistory::default(),
        };
        adjust(&mut input);
        let mut builder = SurveyBuilder::default();
        for segment in segments {
            builder.add_segment(segment, &input);
        }
        builder.finish_survey(&input)
    }

    fn list_victims(survey: &Survey) -> Vec<u64> {
        survey.victims.iter().map(|victim| victim.1.0).collect()
    }

    #[test]
    fn survey_orders_victims_and_omits_those_without_yield() {
        let segments =
            [(1, 0.6), (2, 0.995), (3, 0.2)].map(|(id, live)| create_segment(id, 10, live));
        let survey = run_survey(&create_map(12), &segments, |_| {});
        assert_eq!(list_victims(&survey), [3, 1]);
        assert_eq!(survey.report.reclaimable_zone_count, 12);
    }

    #[test]
    fn survey_finds_no_victim_below_one_segment_of_garbage() {
        let survey = run_survey(&create_map(12), &[create_segment(1, 10, 0.2)], |_| {});
        assert!(survey.victims.is_empty());
        assert_eq!(survey.report, MaintenanceReport::default());
    }

    #[test]
    fn full_narrow_segment_is_a_victim_only_if_further_nodes_have_zones() {
        let (map, segment) = (create_map(5), create_segment(1, 4, 1.0));
        let mut topology = Topology::new(&map, &Default::default());
        for empty_zone_count in [1, 2] {
            let space = NodeSpace {
                empty_zone_count,
                reserved_zone_count: 2,
                ..NodeSpace::default()
            };
            topology.record_usage(&ClusterUsage {
                nodes: map.nodes.keys().map(|&node| (node, space)).collect(),
                ..ClusterUsage::default()
            });
            let utilization = topology.get_utilization(&segment).unwrap();
            assert_eq!(topology.has_yield(utilization), empty_zone_count == 2);
            assert_eq!(topology.get_reserve_utilization(&segment), Some(1.0));
        }
    }

    #[test]
    fn survey_skips_victim_during_backoff() {
        let segments = [1, 2, 3].map(|id| create_segment(id, 10, 0.1));
        let survey = run_survey(&create_map(12), &segments, |input| {
            input.get_history = &|id| TaskHistory {
                is_blocked: id.0 == 2,
                failure_count: 1,
                space_failure_count: 0,
            };
        });
        assert_eq!(list_victims(&survey), [1, 3]);
    }

    #[test]
    fn survey_reports_positive_score_while_all_victims_are_being_copied() {
        let segments = [1, 2].map(|id| create_segment(id, 10, 0.1));
        let survey = run_survey(&create_map(12), &segments, |input| {
            input.get_history = &|_| TaskHistory {
                is_blocked: true,
                ..TaskHistory::default()
            };
        });
        assert!(survey.victims.is_empty() && survey.report.best_victim_score > 0.0);
    }

    #[test]
    fn survey_takes_open_survivors_only_when_nothing_is_writable() {
        let mut segments = [(1, 0.1), (2, 0.3)].map(|(id, live)| create_segment(id, 10, live));
        segments
            .iter_mut()
            .for_each(|segment| segment.state = SegmentState::Shared);
        segments[0].stream = Stream::Survivor(OLDEST_GENERATION);
        segments[1].stream = Stream::Survivor(0);
        assert!(
            run_survey(&create_map(12), &segments, |_| {})
                .victims
                .is_empty()
        );
        let survey = run_survey(&create_map(12), &segments, |input| {
            input.has_writable_segment = false
        });
        assert_eq!(list_victims(&survey), [2]);
    }

    #[test]
    fn survey_ranks_open_segments_of_mounts_by_idle_time() {
        let mut segments =
            [(1, 0.2), (2, 0.2), (3, 0.6)].map(|(id, live)| create_segment(id, 10, live));
        for segment in &mut segments[..2] {
            segment.state = SegmentState::Shared;
            segment.stream = Stream::Bulk(Default::default());
        }
        segments[0].write_clock_bytes = 990;
        let survey = run_survey(&create_map(12), &segments, |_| {});
        assert_eq!(list_victims(&survey), [2, 3, 1]);
    }

    #[test]
    fn survey_lists_sealed_segments_with_long_tails_or_sparse_bulk_data() {
        let mut segments =
            [(1, 0.6), (2, 0.9), (3, 0.3), (4, 0.1), (5, 0.2)].map(|(id, written)| {
                let mut segment = create_segment(id, 10, written / 2.0);
                segment.committed_block_count =
                    (f64::from(segment.committed_block_count) * written) as u32;
                segment
            });
        segments[2].write_clock_bytes = 1000;
        segments[3].state = SegmentState::Shared;
        segments[4].stream = Stream::Bulk(Default::default());
        segments[4].committed_block_count = segments[1].committed_block_count;
        let survey = run_survey(&create_map(12), &segments, |_| {});
        assert_eq!(list_victims(&survey), [3, 1, 4, 5, 2]);
        let survey = run_survey(&create_map(12), &segments, |input| {
            input.is_space_scarce = true
        });
        assert_eq!(list_victims(&survey), [5, 3, 1, 4, 2]);
        segments[4].state = SegmentState::Shared;
        let survey = run_survey(&create_map(12), &segments, |input| {
            input.is_space_scarce = true
        });
        assert_eq!(list_victims(&survey), [3, 1, 4, 5, 2]);
        let survey = run_survey(&create_map(12), &segments, |input| {
            input.is_space_scarce = true;
            input.inactive_segments.insert(SegmentId(5));
        });
        assert_eq!(list_victims(&survey), [5, 3, 1, 4, 2]);
    }

    #[test]
    fn survey_converts_staging_backlog_when_busy_and_all_staging_when_idle() {
        let segments = [1, 2].map(|id| Segment {
            stream: Stream::Staging,
            ..create_segment(id, 3, 1.0)
        });
        let map = create_map(12);
        assert_eq!(
            run_survey(&map, &segments, |_| {}).conversions,
            [SegmentId(1)]
        );
        assert_eq!(
            run_survey(&map, &segments, |input| input.is_idle = true)
                .conversions
                .len(),
            2
        );
    }

    #[test]
    fn survey_widens_only_with_ten_writable_nodes() {
        let segments = [create_segment(1, 8, 1.0)];
        assert!(
            run_survey(&create_map(9), &segments, |_| {})
                .conversions
                .is_empty()
        );
        assert_eq!(
            run_survey(&create_map(10), &segments, |_| {}).conversions,
            [SegmentId(1)]
        );
    }

    #[test]
    fn survey_counts_erasures_and_only_evacuates_unreadable_segment() {
        let mut map = create_map(16);
        set_liveness(&mut map, &[7, 8, 9], NodeLiveness::Lost);
        let segments = [(8, 0.9), (9, 0.9), (10, 0.01)]
            .map(|(width, live)| create_segment(width, width, live));
        let survey = run_survey(&map, &segments, |_| {});
        let report = &survey.report;
        assert_eq!(report.degraded_segment_count, 3);
        assert_eq!(
            (
                report.unprotected_segment_count,
                report.unreadable_segment_count
            ),
            (1, 1)
        );
        assert_eq!(survey.rebuilds[0].0, SegmentId(8));
        assert_eq!(survey.urgent_rebuilds[0].0, SegmentId(9));
        assert_eq!(survey.evacuations[0].0, SegmentId(10));
        assert!(survey.victims.is_empty());
    }

    #[test]
    fn survey_counts_columns_on_one_node_as_one() {
        for (moved_drives, is_draining, damaged_columns, unprotected_count) in [
            (&[1][..], false, 0, 0),
            (&[1], true, 0, 0),
            (&[1], false, 0b10, 0),
            (&[1], false, 0b100, 1),
            (&[1, 2], false, 0, 1),
            (&[1, 2, 3], true, 0, 1),
        ] {
            let (mut map, mut segment) = (create_map(12), create_segment(1, 10, 1.0));
            segment.damaged_columns = damaged_columns;
            for &drive in moved_drives {
                let info = map.drives.get_mut(&DriveId(drive)).unwrap();
                (info.node, info.is_draining) = (NodeId(0), is_draining);
            }
            let report = run_survey(&map, &[segment], |_| {}).report;
            assert_eq!(
                (
                    report.degraded_segment_count,
                    report.unprotected_segment_count
                ),
                (1, unprotected_count)
            );
        }
    }
}
