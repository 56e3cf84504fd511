//! The order and the delay of writers while segments are scarce.

use std::time::Duration;

use shinglefs_protocol::cluster::{MAX_PACING_DELAY, NodeLiveness, PlaceColumn, PlaceSegment};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{DriveId, NodeId, Result, SessionId};

use crate::model::{BULK, Model};
use crate::{NO_SPACE, PACKED, SECOND, TICK, is_waiting, set_available_zones};

impl Model {
    /// Allocates a new segment for writer `session`, whose stripe has waited for `wait_duration`.
    fn allocate_after_wait(
        &mut self,
        session: u64,
        stream: Stream,
        wait_duration: Duration,
    ) -> Result<Vec<usize>> {
        self.place_request(&PlaceSegment {
            stream,
            avoided_nodes: Vec::new(),
            pooled_segments: Vec::new(),
            filled_segments: Vec::new(),
            session: SessionId(session),
            wait_duration,
        })
    }
}

/// Returns a cluster with garbage, and `zone_count` available zones on each drive.
fn create_aged_model(node_count: u32, drives_per_node: u32, zone_count: u32) -> Model {
    let mut model = Model::new(node_count, drives_per_node, 1000, 1);
    model.shard.maintenance.reclaimable_zone_count = 5000;
    model.shard.maintenance.best_victim_score = 1.0;
    let drive_count = model.reports.len();
    set_available_zones(&mut model, 0..drive_count, zone_count);
    model
}

/// Returns a cluster that has 20 writable segments, and holds 30 for a burst.
fn create_holding_model() -> Model {
    let mut model = create_aged_model(10, 30, 0);
    free_segments(&mut model, 20);
    model.advance_time(2 * SECOND);
    model
}

/// The same after a bulk writer has taken all freed segments, so that the light share is full.
fn create_holding_model_with_share() -> Model {
    let mut model = create_holding_model();
    for _ in 0..70 {
        free_segments(&mut model, 1);
        model.allocate_after_wait(0, BULK, SECOND).unwrap();
        model.advance_time(TICK);
    }
    model
}

/// Applies to the model of [`create_holding_model`].
fn free_segments(model: &mut Model, segment_count: u32) {
    for report in model.reports.iter_mut().step_by(30) {
        report.empty_zone_count += segment_count;
    }
}

/// Frees one segment in each of 200 ticks, while 20 overdue writers ask for one and, if
/// `has_bulk_writer`, a bulk writer takes what exceeds 20. Returns the overdue writers' segments.
fn count_overdue_grants(model: &mut Model, has_bulk_writer: bool) -> usize {
    let mut grant_count = 0;
    for _ in 0..200 {
        free_segments(model, 1);
        model.advance_time(TICK);
        grant_count += (1..=20)
            .filter(|&session| {
                (model.allocate_after_wait(session, PACKED, MAX_PACING_DELAY)).is_ok()
            })
            .count();
        if has_bulk_writer && count_writable_segments(model) > 20 {
            model.allocate_after_wait(0, BULK, 60 * SECOND).unwrap();
        }
    }
    grant_count
}

fn count_writable_segments(model: &mut Model) -> u64 {
    model.advance_time(Duration::ZERO).writable_segment_count
}

#[test]
fn burst_space_is_held_from_other_streams() {
    let mut model = create_holding_model();
    assert!(model.allocate_segment(PACKED).is_ok());
    model.advance_time(5 * TICK);
    assert!(is_waiting(model.allocate_after_wait(1, PACKED, 5 * TICK)));
    assert!(model.allocate_segment(BULK).is_ok());
}

#[test]
fn overdue_writers_leave_the_space_of_a_burst() {
    let mut model = create_holding_model();
    let grant_count = count_overdue_grants(&mut model, false);
    assert!(grant_count >= 190, "{grant_count}");
    assert!(count_writable_segments(&mut model) >= 25);
}

#[test]
fn overdue_writers_share_freed_segments_with_a_bulk_writer() {
    let grant_count = count_overdue_grants(&mut create_holding_model(), true);
    // The fall to 20 writable segments left a debt of 16.
    assert!((83..=100).contains(&grant_count), "{grant_count}");
}

#[test]
fn bulk_grants_do_not_postpone_the_grants_from_held_space() {
    let mut model = create_holding_model();
    for _ in 0..3 {
        model.allocate_segment(BULK).unwrap();
        model.advance_time(SECOND);
        assert!(model.allocate_segment(PACKED).is_ok());
        model.advance_time(SECOND);
    }
}

#[test]
fn overdue_grants_do_not_starve_writers_that_have_written_much() {
    let mut model = create_holding_model_with_share();
    model.allocate_segment(PACKED).unwrap();
    let (mut waiting_sessions, mut grants) = (Vec::new(), Vec::new());
    for tick in 1..=80 {
        if tick % 10 == 0 {
            free_segments(&mut model, 3);
            model.allocate_segment(BULK).unwrap();
            model.allocate_after_wait(9, PACKED, SECOND).unwrap();
        }
        model.advance_time(TICK);
        // The latest arrival retries first.
        if tick <= 3 {
            waiting_sessions.insert(0, tick);
        }
        waiting_sessions.retain(|&session| {
            let result = model.allocate_after_wait(session, PACKED, Duration::ZERO);
            grants.extend(result.is_ok().then_some((session, tick)));
            result.is_err()
        });
    }
    assert_eq!(grants, [(1, 20), (2, 40), (3, 60)]);
}

#[test]
fn writers_that_have_written_much_get_nothing_beyond_the_light_share() {
    let count_grants = |wait_durations: &[Duration]| {
        let mut model = create_holding_model_with_share();
        let mut grant_count = 0;
        for _ in 0..70 {
            for (session, &wait_duration) in (1..).zip(wait_durations) {
                let result = model.allocate_after_wait(session, PACKED, wait_duration);
                grant_count += usize::from(result.is_ok());
            }
            model.advance_time(TICK);
        }
        grant_count
    };
    assert_eq!(
        count_grants(&[Duration::ZERO, SECOND]),
        count_grants(&[SECOND])
    );
}

#[test]
fn segment_beyond_the_held_space_goes_to_the_earlier_light_writer() {
    for wait_duration in [Duration::ZERO, SECOND] {
        let mut model = create_holding_model();
        while model.allocate_after_wait(1, PACKED, wait_duration).is_ok() {}
        model.advance_time(SECOND);
        let missing_count = 30 - count_writable_segments(&mut model);
        free_segments(&mut model, missing_count as u32);
        model.advance_time(TICK);
        assert!(is_waiting(model.allocate_segment(PACKED)));
        assert!(model.allocate_after_wait(1, PACKED, wait_duration).is_ok());
    }
}

#[test]
fn wait_on_a_nearly_full_cluster_ends_with_no_space_unless_a_node_is_down() {
    for (live_percent, liveness, expected_seconds) in [
        (95, NodeLiveness::Up, Some(20)),
        (94, NodeLiveness::Up, None),
        (95, NodeLiveness::Down, None),
    ] {
        let mut model = create_aged_model(12, 1, 0);
        model.shard.live_bytes = model.advance_time(TICK).capacity_bytes / 100 * live_percent;
        model.change_map(|map| map.nodes.get_mut(&NodeId(11)).unwrap().liveness = liveness);
        let no_space_seconds = (0..60).find(|&seconds| {
            // The cleaner frees a segment in 10 s, which an earlier writer takes.
            if seconds % 10 == 5 {
                set_available_zones(&mut model, 0..10, 1);
                model.allocate_after_wait(2, PACKED, 99 * SECOND).unwrap();
            }
            model.advance_time(SECOND);
            // A shard repeats the request to confirm `NoSpace`.
            (0..2).all(|_| model.allocate_after_wait(1, PACKED, seconds * SECOND) == Err(NO_SPACE))
        });
        assert_eq!(no_space_seconds, expected_seconds);
    }
}

#[test]
fn freed_segment_goes_to_the_longest_wait() {
    let mut model = create_aged_model(10, 1, 0);
    let mut writers = vec![
        (1, BULK, 0),
        (2, PACKED, 2),
        (3, Stream::Staging, 1),
        (4, BULK, 9),
        (5, PACKED, 12),
    ];
    let (start_time, mut sessions) = (model.now, Vec::new());
    while !writers.is_empty() {
        writers.retain(|&(session, stream, wait_seconds)| {
            let wait_duration = wait_seconds * SECOND + (model.now - start_time);
            let result = model.allocate_after_wait(session, stream, wait_duration);
            sessions.extend(result.is_ok().then_some(session));
            result.is_err()
        });
        set_available_zones(&mut model, 0..10, 1);
    }
    assert_eq!(sessions, [5, 4, 3, 2, 1]);
}

#[test]
fn segment_is_not_kept_for_a_writer_that_stops_retrying() {
    let mut model = create_aged_model(10, 1, 0);
    assert!(is_waiting(model.allocate_after_wait(1, PACKED, 5 * SECOND)));
    set_available_zones(&mut model, 0..10, 1);
    assert!(is_waiting(model.allocate_segment(BULK)));
    model.advance_time(2 * SECOND);
    assert!(model.allocate_segment(BULK).is_ok());
}

#[test]
fn repair_alternates_with_overdue_writers_unless_it_is_urgent() {
    let mut model = create_aged_model(12, 1, 0);
    let request = PlaceColumn {
        sibling_drives: vec![DriveId(0)],
        excluded_drives: Vec::new(),
    };
    let count_columns = |model: &mut Model| {
        (0..25)
            .filter(|_| model.placer.place_column(&request, model.now).is_ok())
            .count()
    };
    for session in [1, 2] {
        assert!(is_waiting(
            model.allocate_after_wait(session, PACKED, SECOND)
        ));
    }
    assert_eq!(count_columns(&mut model), 10);
    set_available_zones(&mut model, 0..12, 1);
    model.allocate_after_wait(1, PACKED, 2 * SECOND).unwrap();
    assert_eq!(count_columns(&mut model), 10);
    model.change_map(|map| map.nodes.get_mut(&NodeId(0)).unwrap().liveness = NodeLiveness::Down);
    assert_eq!(count_columns(&mut model), 25);
}

#[test]
fn zones_on_nine_nodes_serve_a_writer_after_three_seconds() {
    let mut model = create_aged_model(18, 1, 0);
    set_available_zones(&mut model, 0..9, 40);
    assert!(is_waiting(model.allocate_after_wait(1, PACKED, 2 * SECOND)));
    for (session, stream) in [(2, BULK), (1, PACKED)] {
        let drives = model.allocate_after_wait(session, stream, 3 * SECOND);
        assert_eq!(drives.unwrap().len(), 9);
    }
}

#[test]
fn staging_and_repair_take_only_the_zones_that_earlier_writers_cannot_use() {
    let mut model = create_aged_model(12, 1, 0);
    set_available_zones(&mut model, 0..3, 30);
    set_available_zones(&mut model, 3..6, 1);
    for session in 1..50 {
        assert!(is_waiting(model.allocate_after_wait(
            session,
            PACKED,
            20 * SECOND
        )));
    }
    for _ in 0..5 {
        let drives = model
            .allocate_after_wait(50, Stream::Staging, SECOND)
            .unwrap();
        assert!(drives.iter().all(|&drive| drive < 3), "{drives:?}");
    }
    let request = PlaceColumn {
        sibling_drives: vec![DriveId(11)],
        excluded_drives: Vec::new(),
    };
    for index in 0..40 {
        let drive = model.placer.place_column(&request, model.now).unwrap();
        assert!(index < 10 || drive.0 < 3, "column {index} is on {drive}");
    }
}
