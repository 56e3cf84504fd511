//! Tests of the placement algorithm against modelled drives.

mod model;
mod waiting;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::cluster::{NodeLiveness, NodeMode, PlaceColumn, PlaceSegment, Placement};
use shinglefs_protocol::segment::{Lifetime, Stream};
use shinglefs_protocol::{DriveId, Error, FileError, NodeId, Result, SegmentId, SessionId};

use model::{BULK, Model};

const PACKED: Stream = Stream::Packed(Lifetime::Long);
const TICK: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const NO_SPACE: Error = Error::File(FileError::NoSpace);

fn is_waiting<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::NoWritableSegment { .. }))
}

fn set_available_zones(model: &mut Model, drives: std::ops::Range<usize>, count: u32) {
    for report in &mut model.reports[drives] {
        report.empty_zone_count = report.reserved_zone_count + count;
    }
    model.advance_time(TICK);
}

fn offer_pooled_segment(model: &mut Model, stream: Stream, drives: &[usize]) -> Placement {
    let drives = drives.iter().map(|&index| DriveId(index as u64)).collect();
    let request = PlaceSegment {
        stream,
        avoided_nodes: Vec::new(),
        filled_segments: Vec::new(),
        session: SessionId(0),
        wait_duration: Duration::ZERO,
        pooled_segments: vec![(SegmentId(9), drives)],
    };
    model.placer.place_segment(&request, model.now).unwrap()
}

/// Allocates `batch_size` segments per tick until `NoSpace`, and returns the used share of all zones.
fn fill_cluster(model: &mut Model, stream: Stream, batch_size: usize) -> f64 {
    let segment_bytes = 8 * model.map.parameters.column_payload_bytes();
    loop {
        for _ in 0..batch_size {
            match model.allocate_segment(stream) {
                Ok(drives) => {
                    assert_eq!(drives.len(), 10);
                    model.shard.live_bytes += segment_bytes;
                }
                Err(NO_SPACE) => {
                    assert!(
                        model
                            .reports
                            .iter()
                            .all(|report| report.empty_zone_count >= report.reserved_zone_count)
                    );
                    let zone_count: u32 =
                        model.reports.iter().map(|report| report.zone_count).sum();
                    return (model.shard.live_bytes / segment_bytes * 10) as f64
                        / f64::from(zone_count);
                }
                Err(_) => break,
            }
        }
        model.advance_time(TICK);
    }
}

#[test]
fn bulk_burst_shares_no_drive_despite_uneven_space_and_background_load() {
    for seed in 0..3 {
        let mut model = Model::new(80, 23, 63, seed);
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        for report in &mut model.reports {
            report.empty_zone_count = generator.random_range(3..12);
            report.write_load = generator.random_range(0.0..0.1);
            report.read_load = generator.random();
        }
        model.advance_time(TICK);
        let mut used_drives = BTreeSet::new();
        for _ in 0..176 {
            let drives = model.allocate_segment(BULK).unwrap();
            assert_eq!(
                drives
                    .iter()
                    .map(|drive| drive / 23)
                    .collect::<BTreeSet<_>>()
                    .len(),
                10
            );
            assert!(
                drives.into_iter().all(|drive| used_drives.insert(drive)),
                "seed {seed}"
            );
        }
    }
}

/// Each of 14 writers takes a segment, fills it, and takes another while some have not started.
#[test]
fn burst_stays_disjoint_while_pooled_segments_fill_and_are_replaced() {
    for seed in 0..5 {
        let mut model = Model::new(20, 8, 63, seed);
        let to_ids =
            |drives: Vec<usize>| drives.iter().map(|&index| DriveId(index as u64)).collect();
        let mut request = PlaceSegment {
            stream: BULK,
            avoided_nodes: Vec::new(),
            pooled_segments: (0..14)
                .map(|id| (SegmentId(id), to_ids(model.allocate_segment(BULK).unwrap())))
                .collect(),
            filled_segments: Vec::new(),
            session: SessionId(0),
            wait_duration: Duration::ZERO,
        };
        model.advance_time(20 * SECOND);
        let mut used_drives = BTreeSet::new();
        for _ in 0..14 {
            request.filled_segments.clear();
            let placement = model.placer.place_segment(&request, model.now).unwrap();
            let (_, filled_drives) = (request.pooled_segments)
                .extract_if(.., |(id, _)| placement == Placement::Pooled(*id))
                .next()
                .expect("every pooled segment is continued");
            for (_, drives) in &request.pooled_segments {
                assert!(drives.iter().all(|drive| !used_drives.contains(drive)));
            }
            let replacement = PlaceSegment {
                filled_segments: vec![filled_drives],
                pooled_segments: (request.pooled_segments.iter())
                    // A segment with an unknown drive is not usable, but its drives are avoided.
                    .map(|(id, drives)| (*id, [&drives[..], &[DriveId(999)]].concat()))
                    .collect(),
                ..request.clone()
            };
            let Ok(Placement::New(drives)) = model.placer.place_segment(&replacement, model.now)
            else {
                panic!("no pooled segment is usable");
            };
            assert!(
                drives.into_iter().all(|drive| used_drives.insert(drive)),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn reported_write_load_keeps_drives_disjoint_after_grant_expires() {
    let mut model = Model::new(20, 2, 1000, 1);
    let busy_drives = model.allocate_segment(BULK).unwrap();
    for &drive in &busy_drives {
        model.reports[drive].write_load = 0.9;
    }
    model.advance_time(3 * SECOND);
    for _ in 0..2 {
        assert!(
            model
                .allocate_segment(BULK)
                .unwrap()
                .iter()
                .all(|drive| !busy_drives.contains(drive))
        );
    }
}

#[test]
fn cluster_fills_to_its_reserve_at_any_rate_and_from_uneven_start() {
    for (stream, batch_size) in [(BULK, 1), (BULK, 60), (PACKED, 1), (PACKED, 60)] {
        let mut model = Model::new(12, 2, 1023, 2);
        // Drive 0 is a blank replacement among drives that are 10% full.
        for report in &mut model.reports[1..] {
            report.empty_zone_count -= 100;
        }
        model.shard.live_bytes = 230 * 8 * model.map.parameters.column_payload_bytes();
        model.advance_time(TICK);
        let fill = fill_cluster(&mut model, stream, batch_size);
        assert!(fill > 0.955, "{stream:?}, batch_size {batch_size}: {fill}");
        let fill = fill_cluster(&mut Model::new(20, 6, 63, 2), stream, batch_size.min(5));
        assert!(fill > 0.945, "{stream:?}, batch_size {batch_size}: {fill}");
    }
}

#[test]
fn every_drive_gets_its_share_of_parity_columns() {
    let mut model = Model::new(20, 6, 63, 0);
    // Five times each drive's parity columns, less all its columns.
    let mut differences = [0i32; 120];
    for _ in 0..400 {
        for (column, drive) in model
            .allocate_segment(BULK)
            .unwrap()
            .into_iter()
            .enumerate()
        {
            differences[drive] += if column < 8 { -1 } else { 4 };
        }
        model.advance_time(TICK);
    }
    assert!(
        differences.iter().all(|difference| difference.abs() <= 5),
        "{differences:?}"
    );
}

#[test]
fn grants_between_reports_never_exceed_empty_zones() {
    let mut model = Model::new(10, 1, 1000, 3);
    set_available_zones(&mut model, 0..10, 5);
    assert_eq!(
        (0..20)
            .filter(|_| model.allocate_segment(BULK).is_ok())
            .count(),
        5
    );
}

#[test]
fn width_narrows_for_down_or_avoided_nodes_but_not_for_full_ones() {
    let mut model = Model::new(10, 1, 1000, 4);
    assert_eq!(model.allocate_segment(Stream::Staging).unwrap().len(), 3);
    let drives = model
        .allocate_disjoint_segment(BULK, vec![NodeId(4)])
        .unwrap();
    assert!(drives.len() == 9 && !drives.contains(&4));
    assert_eq!(
        model
            .allocate_disjoint_segment(BULK, (0..10).map(NodeId).collect())
            .unwrap()
            .len(),
        3
    );

    model.reports[0].empty_zone_count = 0;
    model.advance_time(TICK);
    assert!(is_waiting(model.allocate_segment(BULK)));
    assert_eq!(
        model.allocate_segment(Stream::Survivor(0)).unwrap().len(),
        9
    );

    model.change_map(|map| {
        map.nodes.get_mut(&NodeId(0)).unwrap().liveness = NodeLiveness::Down;
        map.nodes.get_mut(&NodeId(1)).unwrap().mode = NodeMode::Maintenance;
    });
    let drives = model.allocate_segment(BULK).unwrap();
    assert!(drives.len() == 8 && drives.iter().all(|&drive| drive >= 2));

    model.change_map(|map| {
        map.drives
            .values_mut()
            .skip(4)
            .for_each(|drive| drive.is_failed = true)
    });
    assert!(is_waiting(model.allocate_segment(Stream::Staging)));
}

#[test]
fn reserves_are_granted_by_allocation_class() {
    let mut model = Model::new(10, 1, 1000, 5);
    let request = PlaceColumn {
        sibling_drives: (1..10).map(DriveId).collect(),
        excluded_drives: Vec::new(),
    };
    set_available_zones(&mut model, 0..10, 0);
    assert!(is_waiting(model.allocate_segment(PACKED)));
    let repair_count = (0..20)
        .filter(|_| model.placer.place_column(&request, model.now) == Ok(DriveId(0)))
        .count();
    assert_eq!(repair_count, 10);
    model.advance_time(TICK);
    assert_eq!(
        (0..20)
            .filter(|_| model.allocate_segment(Stream::Survivor(0)).is_ok())
            .count(),
        15
    );
}

#[test]
fn no_space_is_deferred_while_garbage_is_reclaimable() {
    let mut model = Model::new(12, 1, 1000, 6);
    model.shard.live_bytes = model.advance_time(TICK).capacity_bytes / 10 * 9;
    model.shard.maintenance.reclaimable_zone_count = 50;
    model.shard.maintenance.best_victim_score = 1.0;
    set_available_zones(&mut model, 0..3, 0);
    assert_eq!(model.advance_time(40 * SECOND).writable_segment_count, 0);
    assert!(is_waiting(model.allocate_segment(BULK)));
    set_available_zones(&mut model, 0..5, 0);
    assert!(is_waiting(model.allocate_segment(BULK)));
    model.shard.maintenance = Default::default();
    model.advance_time(2 * SECOND);
    assert!(is_waiting(model.allocate_segment(BULK)));
    model.advance_time(4 * SECOND);
    assert_eq!(model.allocate_segment(BULK), Err(NO_SPACE));
    assert!(model.allocate_segment(Stream::Survivor(0)).is_ok());
}

#[test]
fn no_space_ends_the_wait_for_a_cleaner_that_makes_nothing_writable() {
    let mut model = Model::new(12, 1, 1000, 6);
    model.shard.live_bytes = model.advance_time(TICK).capacity_bytes / 10 * 9;
    model.shard.maintenance.reclaimable_zone_count = 50;
    model.shard.maintenance.best_victim_score = 1.0;
    set_available_zones(&mut model, 0..5, 0);
    model.advance_time(100 * SECOND);
    assert_eq!(model.allocate_segment(BULK), Err(NO_SPACE));
}

#[test]
fn segment_loses_up_to_two_columns_before_no_space() {
    let mut model = Model::new(12, 1, 1000, 6);
    model.shard.live_bytes = model.advance_time(TICK).capacity_bytes / 10 * 9;
    set_available_zones(&mut model, 0..4, 0);
    model.advance_time(2 * SECOND);
    assert!(is_waiting(model.allocate_segment(BULK)));
    model.advance_time(4 * SECOND);
    assert_eq!(model.allocate_segment(BULK).unwrap().len(), 8);
    set_available_zones(&mut model, 0..5, 0);
    assert_eq!(model.allocate_segment(BULK), Err(NO_SPACE));
}

#[test]
fn slow_drive_and_drive_without_open_zone_slot_are_last_resorts() {
    let mut model = Model::new(12, 1, 1000, 7);
    for report in &mut model.reports {
        report.seconds_per_byte = 5e-9;
    }
    model.reports[3].seconds_per_byte = 5e-8;
    model.reports[4].open_zone_count = 100;
    model.advance_time(TICK);
    for _ in 0..20 {
        assert!(
            model
                .allocate_segment(BULK)
                .unwrap()
                .iter()
                .all(|&drive| drive != 3 && drive != 4)
        );
    }
    assert_eq!(
        model
            .allocate_disjoint_segment(BULK, vec![NodeId(0), NodeId(1)])
            .unwrap()
            .len(),
        10
    );
}

#[test]
fn slow_drives_are_published_only_while_they_are_few() {
    let mut model = Model::new(20, 1, 1000, 7);
    for (slow_count, expected_count) in [(0, 0), (2, 2), (3, 0), (1, 1)] {
        for (index, report) in model.reports.iter_mut().enumerate() {
            report.seconds_per_byte = if index < slow_count { 5e-8 } else { 5e-9 };
        }
        let usage = model.advance_time(TICK);
        let expected = model.reports[..expected_count]
            .iter()
            .map(|report| report.drive);
        assert_eq!(usage.slow_drives, expected.collect());
    }
}

#[test]
fn pooled_segment_is_preferred_unless_bulk_writer_would_share_its_drives() {
    let mut model = Model::new(20, 2, 1000, 8);
    let drives = model.allocate_segment(BULK).unwrap();
    model.advance_time(SECOND);
    let pooled = Placement::Pooled(SegmentId(9));
    assert_eq!(offer_pooled_segment(&mut model, BULK, &drives), pooled);
    // The segment is claimed by the previous request, also if this one was delayed.
    assert_ne!(offer_pooled_segment(&mut model, BULK, &drives), pooled);
    model.advance_time(5 * TICK);
    assert_ne!(offer_pooled_segment(&mut model, BULK, &drives), pooled);

    model.reports[drives[0]].write_load = 1.0;
    model.advance_time(2 * SECOND);
    assert_ne!(offer_pooled_segment(&mut model, BULK, &drives), pooled);
    assert_eq!(offer_pooled_segment(&mut model, PACKED, &drives), pooled);

    model.change_map(|map| {
        map.drives
            .get_mut(&DriveId(drives[1] as u64))
            .unwrap()
            .is_draining = true
    });
    assert_ne!(offer_pooled_segment(&mut model, PACKED, &drives), pooled);
}

#[test]
fn segment_has_at_most_two_columns_in_each_of_five_racks() {
    let mut model = Model::new(30, 1, 1000, 9);
    model.change_map(|map| {
        for (id, node) in &mut map.nodes {
            node.rack = Some(format!("rack-{}", id.0 % 5));
        }
    });
    for _ in 0..50 {
        let mut drives = model.allocate_segment(BULK).unwrap();
        assert!((0..5).all(|rack| drives.iter().filter(|&drive| drive % 5 == rack).count() == 2));
        let lost_drive = drives.pop().unwrap();
        let request = PlaceColumn {
            sibling_drives: drives.iter().map(|&drive| DriveId(drive as u64)).collect(),
            excluded_drives: vec![DriveId(lost_drive as u64)],
        };
        let destination = model.placer.place_column(&request, model.now).unwrap().0 as usize;
        assert!(
            destination % 5 == lost_drive % 5
                && destination != lost_drive
                && !drives.contains(&destination)
        );
    }
}

#[test]
fn rebuild_spreads_over_all_drives_despite_one_blank_drive() {
    let mut model = Model::new(20, 6, 1000, 10);
    set_available_zones(&mut model, 1..120, 100);
    let mut generator = ChaCha8Rng::seed_from_u64(10);
    let mut column_counts = [0; 120];
    for _ in 0..600 {
        let sibling_nodes = rand::seq::index::sample(&mut generator, 20, 9).into_vec();
        let request = PlaceColumn {
            sibling_drives: sibling_nodes
                .iter()
                .map(|&node| DriveId(6 * node as u64))
                .collect(),
            excluded_drives: Vec::new(),
        };
        let drive = model.placer.place_column(&request, model.now).unwrap().0 as usize;
        assert!(!sibling_nodes.contains(&(drive / 6)));
        column_counts[drive] += 1;
        model.advance_time(TICK);
    }
    assert!(
        column_counts.iter().all(|&count| count > 0),
        "{column_counts:?}"
    );
    assert!(
        column_counts
            .chunks(6)
            .all(|node| node.iter().sum::<u32>() <= 45),
        "{column_counts:?}"
    );
}

#[test]
fn target_follows_bursts_but_not_sustained_ingest() {
    let mut model = Model::new(20, 2, 1023, 11);
    let idle_target = model.advance_time(TICK).target_writable_segment_count;
    assert_eq!(idle_target, 7);
    for _ in 0..300 {
        model.allocate_segment(BULK).unwrap();
        model.advance_time(TICK);
    }
    assert_eq!(
        model
            .advance_time(20 * SECOND)
            .target_writable_segment_count,
        idle_target
    );
    for _ in 0..40 {
        model.allocate_segment(BULK).unwrap();
    }
    let usage = model.advance_time(10 * SECOND);
    assert_eq!(usage.target_writable_segment_count, 60);
    model.shard.live_bytes = usage.capacity_bytes / 100 * 95;
    assert_eq!(model.advance_time(TICK).target_writable_segment_count, 40);
    assert_eq!(
        model
            .advance_time(3600 * SECOND)
            .target_writable_segment_count,
        idle_target
    );
}

#[test]
fn target_forgets_burst_that_does_not_recur_during_other_writes() {
    let mut model = Model::new(20, 2, 1023, 11);
    let idle_target = model.advance_time(TICK).target_writable_segment_count;
    let mut allocate_segments = |stream, segment_count| {
        for _ in 0..segment_count {
            model.allocate_segment(stream).unwrap();
        }
        let usage = model.advance_time(10 * SECOND);
        usage.target_writable_segment_count
    };
    assert_eq!(allocate_segments(BULK, 40), 60);
    assert_eq!(allocate_segments(PACKED, 400), 60);
    assert_eq!(allocate_segments(BULK, 40), 60);
    assert_eq!(allocate_segments(PACKED, 400), 60);
    assert_eq!(allocate_segments(PACKED, 200), idle_target);
}

#[test]
fn grant_rate_falls_gradually_with_writable_space() {
    let count_grants = |writable_count: u32| {
        let mut model = Model::new(10, 1, 20_000, 12);
        (0..40)
            .map(|_| {
                set_available_zones(&mut model, 0..10, writable_count);
                (0..3)
                    .filter(|_| model.allocate_segment(PACKED).is_ok())
                    .count()
            })
            .sum::<usize>()
    };
    let grant_counts = [60, 20, 2, 1, 0].map(count_grants);
    assert!(
        grant_counts.is_sorted_by(|left, right| left > right),
        "{grant_counts:?}"
    );
    assert_eq!((grant_counts[0], grant_counts[4]), (120, 0));
}

#[test]
fn ten_nodes_keep_their_capacity_after_one_of_two_drives_fails() {
    let mut model = Model::new(10, 2, 1000, 1);
    let capacity_bytes = model.advance_time(TICK).capacity_bytes;
    model.shard.live_bytes = capacity_bytes / 2;
    model.change_map(|map| map.drives.get_mut(&DriveId(0)).unwrap().is_failed = true);
    assert!(model.advance_time(TICK).capacity_bytes > capacity_bytes / 10 * 9);
    assert_eq!(model.allocate_segment(BULK).unwrap().len(), 9);
}
