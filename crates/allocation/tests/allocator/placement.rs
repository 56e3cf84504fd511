//! The nodes and the width of new segments and columns.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::cluster::{NodeLiveness, NodeMode, PlaceColumn};
use shinglefs_protocol::grant::{GrantStripe, Lag};
use shinglefs_protocol::{DriveId, NodeId};

use super::*;

/// Allocates `batch_size` segments per tick until no bytes are available, and returns the used share of all zones.
fn fill_cluster(model: &mut Model, stream: Stream, batch_size: usize) -> f64 {
    let segment_bytes = 8 * model.map.parameters.column_payload_bytes();
    loop {
        for _ in 0..batch_size {
            match model.allocate_segment(stream) {
                Ok(drives) => {
                    assert_eq!(drives.len(), 10);
                    model.shard.live_bytes += segment_bytes;
                }
                Err(_) => break,
            }
        }
        if model.advance_time(TICK).get_reported_available_bytes() == 0 {
            assert!(
                (model.reports.iter())
                    .all(|report| report.empty_zone_count >= report.reserved_zone_count)
            );
            let zone_count: u32 = model.reports.iter().map(|report| report.zone_count).sum();
            return (model.shard.live_bytes / segment_bytes * 10) as f64 / f64::from(zone_count);
        }
    }
}

fn set_slow_drives(model: &mut Model, slow_count: usize) {
    for (index, report) in model.reports.iter_mut().enumerate() {
        report.seconds_per_byte = if index < slow_count { 5e-8 } else { 5e-9 };
    }
    model.advance_time(TICK);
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
fn mount_without_a_segment_shares_a_tail_on_a_slow_drive_as_a_last_resort() {
    let mut model = Model::new(10, 1, 100, 1);
    model.grant_stripe(BULK, 0);
    (model.reports.iter_mut()).for_each(|report| report.empty_zone_count = 0);
    set_slow_drives(&mut model, 1);
    let request = model.build_request(Stream::Staging, 0);
    let pending = model.send_request(request);
    model.advance_time(SECOND);
    assert!(pending.is_empty());
    let request = GrantStripe {
        wait_duration: 3 * SECOND,
        ..model.build_request(Stream::Staging, 0)
    };
    let mut pending = model.send_request(request);
    model.advance_time(SECOND / 10);
    assert_eq!(
        pending.try_recv().unwrap().unwrap().layout.columns.len(),
        10
    );
}

#[test]
fn slow_drives_are_published_only_while_they_are_few() {
    let mut model = Model::new(20, 1, 1000, 7);
    for (slow_count, expected_count) in [(0, 0), (2, 2), (3, 0), (1, 1)] {
        set_slow_drives(&mut model, slow_count);
        let usage = model.advance_time(TICK);
        let expected = model.reports[..expected_count]
            .iter()
            .map(|report| report.drive);
        assert_eq!(usage.slow_drives, expected.collect());
    }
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
            excluded_drives: vec![DriveId(lost_drive as u64)],
            ..create_rebuild_request(drives.iter().copied())
        };
        let destination = model.place_column(&request).unwrap().0 as usize;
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
        let request = create_rebuild_request(sibling_nodes.iter().map(|node| 6 * node));
        let drive = model.place_column(&request).unwrap().0 as usize;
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
fn ten_nodes_keep_their_capacity_after_one_of_two_drives_fails() {
    let mut model = Model::new(10, 2, 1000, 1);
    let capacity_bytes = model.advance_time(TICK).capacity_bytes;
    model.shard.live_bytes = capacity_bytes / 2;
    model.change_map(|map| map.drives.get_mut(&DriveId(0)).unwrap().is_failed = true);
    assert!(model.advance_time(TICK).capacity_bytes > capacity_bytes / 10 * 9);
    assert_eq!(model.allocate_segment(BULK).unwrap().len(), 9);
}

#[test]
fn width_narrows_for_down_or_slow_nodes_but_not_for_full_ones() {
    let mut model = Model::new(10, 1, 1000, 4);
    assert_eq!(model.allocate_segment(Stream::Staging).unwrap().len(), 3);
    set_slow_drives(&mut model, 1);
    let drives = model.allocate_segment(BULK).unwrap();
    assert!(drives.len() == 9 && !drives.contains(&0));
    assert_eq!(
        model.allocate_segment(Stream::Survivor(0)).unwrap().len(),
        9
    );
    model.shard.live_bytes = model.advance_time(TICK).capacity_bytes / 10 * 9;
    model.advance_time(TICK);
    assert_eq!(
        model.allocate_segment(Stream::Survivor(0)).unwrap().len(),
        10
    );

    model.shard.live_bytes = 0;
    model.reports[0].empty_zone_count = 0;
    set_slow_drives(&mut model, 0);
    assert!(is_waiting(model.allocate_segment(BULK)));
    assert_eq!(
        model.allocate_segment(Stream::Survivor(0)).unwrap().len(),
        9
    );
    let request = GrantStripe {
        wait_duration: 3 * SECOND,
        ..model.build_request(BULK, 0)
    };
    assert_eq!(model.place_request(request).unwrap().len(), 9);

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
fn slow_nodes_receive_moved_columns_and_only_overdue_writes() {
    let mut model = Model::new(12, 1, 1000, 7);
    set_slow_drives(&mut model, 2);
    for stream in [BULK, Stream::Survivor(0)] {
        assert!(
            model
                .allocate_segment(stream)
                .unwrap()
                .iter()
                .all(|&drive| drive >= 2)
        );
    }
    set_available_zones(&mut model, 2..12, 0);
    assert!(
        model
            .allocate_segment(Stream::Survivor(0))
            .unwrap()
            .iter()
            .all(|&drive| drive >= 2)
    );
    model.shard.segment_count = 100;
    let destinations = model.advance_time(TICK).move_destinations.clone();
    assert_eq!(
        Vec::from_iter(destinations.iter().map(|entry| entry.drive.0)),
        [0, 1]
    );
    set_available_zones(&mut model, 2..9, 1);
    assert!(is_waiting(model.allocate_segment(BULK)));
    let request = GrantStripe {
        wait_duration: 3 * SECOND,
        ..model.build_request(BULK, 0)
    };
    let drives = model.place_request(request).unwrap();
    assert!(drives.contains(&0) && drives.contains(&1), "{drives:?}");
}

#[test]
fn mounts_borrow_from_the_reserve_only_while_a_copy_runs() {
    let mut model = Model::new(10, 1, 1000, 5);
    set_available_zones(&mut model, 0..10, 0);
    assert!(is_waiting(model.allocate_segment(BULK)));
    model.shard.maintenance.cleaning_task_count = 1;
    model.shard.maintenance.refillable_zone_count = 1000;
    for index in 0..11 {
        model.advance_time(TICK);
        assert_eq!(model.allocate_segment(BULK).is_ok(), index < 10);
    }
}

#[test]
fn mounts_borrow_no_more_than_the_garbage_can_refill() {
    let mut model = Model::new(10, 1, 1000, 5);
    set_available_zones(&mut model, 0..10, 0);
    model.shard.maintenance.cleaning_task_count = 1;
    model.shard.maintenance.refillable_zone_count = 25;
    for index in 0..3 {
        model.advance_time(TICK);
        assert_eq!(model.allocate_segment(BULK).is_ok(), index < 2);
    }
}

#[test]
fn starved_repair_gets_zones_although_writers_wait() {
    let mut model = Model::new(10, 1, 1000, 5);
    set_available_zones(&mut model, 0..10, 0);
    model.shard.maintenance.cleaning_task_count = 1;
    model.shard.maintenance.refillable_zone_count = 1000;
    model.shard.maintenance.pending_repair_bytes = 1;
    model.shard.allocation.waiting_request_count = 1;
    model.advance_time(11 * SECOND);
    assert!(is_waiting(model.allocate_segment(BULK)));
    let request = create_rebuild_request(1..10);
    for _ in 0..2 {
        assert!(is_waiting(model.place_column(&request)));
        model.advance_time(SECOND);
        assert_eq!(model.place_column(&request), Ok(DriveId(0)));
    }
}

#[test]
fn copy_takes_the_last_zones_only_where_its_victim_returns_them() {
    let mut model = Model::new(12, 1, 100, 5);
    (model.reports.iter_mut()).for_each(|report| report.empty_zone_count = 1);
    model.advance_time(TICK);
    model.victim_drives = (0..3).map(DriveId).collect();
    assert!(is_waiting(model.reserve_segments(0.1, 3)));
    model.victim_drives = (0..8).map(DriveId).collect();
    assert!(is_waiting(model.reserve_segments(0.8, 8)));
    assert!(model.tables.open_segments.is_empty());
    model.reserve_segments(0.7, 8).unwrap();
    for (index, report) in model.reports.iter().enumerate() {
        assert_eq!(report.empty_zone_count, u32::from(index >= 8));
    }
}

#[test]
fn copy_opens_no_segment_that_is_too_narrow_for_a_yield() {
    let mut model = Model::new(10, 1, 100, 5);
    model.reports[0].empty_zone_count = 0;
    model.advance_time(TICK);
    assert!(is_waiting(model.reserve_segments(0.5, 10)));
    assert!(model.reserve_segments(0.5, 9).is_ok());
}

#[test]
fn reserved_zones_are_not_bound_until_all_nodes_have_reported_a_freed_segment() {
    for is_copy in [false, true] {
        let mut model = Model::new(10, 1, 1000, 5);
        model.shard.maintenance.cleaning_task_count = 1;
        model.shard.maintenance.refillable_zone_count = 1000;
        for reported_count in [8, 9, 10] {
            for (index, report) in model.reports.iter_mut().enumerate() {
                report.empty_zone_count = u32::from(index < reported_count)
                    + u32::from(!is_copy) * report.reserved_zone_count / 3;
            }
            model.advance_time(TICK);
            let request = GrantStripe {
                wait_duration: 3 * SECOND,
                ..model.build_request(BULK, 0)
            };
            let is_placed = match is_copy {
                true => model.reserve_segments(0.1, 3).is_ok(),
                false => model.place_request(request).is_ok(),
            };
            assert_eq!(is_placed, reported_count == 10, "is_copy={is_copy}");
        }
    }
}

#[test]
fn staging_takes_no_zones_that_an_earlier_writer_waits_for() {
    let mut model = create_model_with_garbage();
    set_available_zones(&mut model, 0..10, 0);
    set_available_zones(&mut model, 0..3, 1);
    for (longest_wait, is_wait_expected) in [(10 * SECOND, true), (SECOND, false)] {
        model.shard.allocation.longest_wait = longest_wait;
        model.advance_time(TICK);
        let result = model.allocate_segment(Stream::Staging);
        assert_eq!(is_waiting(result), is_wait_expected);
    }
}

#[test]
fn reserves_are_granted_by_allocation_class() {
    let mut model = Model::new(10, 1, 1000, 5);
    let request = create_rebuild_request(1..10);
    set_available_zones(&mut model, 0..10, 0);
    assert!(is_waiting(model.allocate_segment(PACKED)));
    for index in 0..15 {
        assert_eq!(model.place_column(&request).is_ok(), index < 10);
        assert!(model.allocate_segment(Stream::Survivor(0)).is_ok());
        model.advance_time(TICK);
    }
    assert!(is_waiting(model.allocate_segment(Stream::Survivor(0))));
}

#[test]
fn only_urgent_repair_takes_the_last_zone_from_waiting_writers() {
    let mut model = Model::new(10, 1, 1000, 5);
    let request = create_rebuild_request(1..10);
    model.shard.allocation.waiting_request_count = 1;
    set_available_zones(&mut model, 0..10, 1);
    assert!(is_waiting(model.place_column(&request)));
    let request = PlaceColumn {
        is_urgent: true,
        ..request
    };
    assert_eq!(model.place_column(&request), Ok(DriveId(0)));
}

#[test]
fn target_is_four_zones_per_drive_within_a_fifth_of_the_free_space() {
    let mut model = Model::new(20, 6, 128, 11);
    let usage = model.advance_time(TICK);
    assert_eq!(usage.target_writable_segment_count, 48);
    model.shard.live_bytes = usage.capacity_bytes / 10 * 9;
    assert_eq!(model.advance_time(TICK).target_writable_segment_count, 30);
}

#[test]
fn every_drive_gets_its_share_of_parity_columns() {
    let mut model = Model::new(20, 2, 1000, 0);
    let mut parity_counts = [0; 40];
    for _ in 0..2000 {
        for drive in model.allocate_segment(BULK).unwrap().split_off(8) {
            parity_counts[drive] += 1;
        }
        model.advance_time(TICK);
    }
    // The columns are shuffled, so this allows four standard deviations.
    assert!(
        parity_counts.iter().all(|count| (60..=140).contains(count)),
        "{parity_counts:?}"
    );
}

#[test]
fn survivor_segment_is_replaced_only_after_a_copy_has_found_its_drive_faulty() {
    let survivor = Stream::Survivor(0);
    for (hedged_stream, is_replaced) in [(BULK, false), (survivor, true)] {
        let mut model = Model::new(20, 1, 100, 3);
        model.reserve_segments(0.5, 10).unwrap();
        let layout = model.grant_stripe(survivor, 0).1.layout;
        let hedge = GrantStripe {
            lag: Some(Lag::Faulty(vec![layout.columns[0].drive])),
            ..model.build_request(hedged_stream, 0)
        };
        model.send_request(hedge).try_recv().unwrap().unwrap();
        model.advance_time(TICK);
        let next_layout = model.grant_stripe(survivor, 0).1.layout;
        assert_eq!(next_layout != layout, is_replaced, "{hedged_stream:?}");
    }
}
