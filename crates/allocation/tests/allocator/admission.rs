//! When writers wait, and when the cluster counts as full.

use shinglefs_protocol::NodeId;
use shinglefs_protocol::cluster::NodeLiveness;
use shinglefs_protocol::grant::GrantStripe;

use super::*;

const HOUR: Duration = Duration::from_secs(3600);

/// Asserts that a writer still waits after an hour without a writable segment.
fn assert_writer_waits(mut model: Model) {
    (model.reports.iter_mut()).for_each(|report| report.empty_zone_count = 0);
    model.shard.allocation.waiting_request_count = 1;
    let usage = model.advance_time(HOUR);
    assert_eq!(
        usage.get_reported_available_bytes(),
        usage.capacity_bytes - usage.reserved_bytes - usage.live_bytes
    );
    let request = GrantStripe {
        wait_duration: HOUR,
        ..model.build_request(BULK, 0)
    };
    assert!(is_waiting(model.place_request(request)));
}

#[test]
fn writer_waits_for_a_cleaner_of_any_speed_at_any_fill() {
    for percentage in [50, 90, 99] {
        let mut model = create_model_with_garbage();
        let usage = model.advance_time(TICK);
        model.shard.live_bytes = (usage.capacity_bytes - usage.reserved_bytes) / 100 * percentage;
        assert_writer_waits(model);
    }
}

#[test]
fn writer_waits_without_a_victim_while_space_can_return() {
    let changes: [fn(&mut Model); 4] = [
        |model| {
            model.change_map(|map| {
                map.nodes.get_mut(&NodeId(0)).unwrap().liveness = NodeLiveness::Down
            })
        },
        |model| {
            (model.reports.iter_mut()).for_each(|report| report.seconds_per_byte = 5e-9);
            model.reports[0].seconds_per_byte = 5e-7;
        },
        |model| model.shard.maintenance.pending_reset_count = 1,
        |model| model.shard.live_bytes /= 2,
    ];
    for change_model in changes {
        let mut model = create_model_with_garbage();
        model.shard.maintenance = Default::default();
        change_model(&mut model);
        assert_writer_waits(model);
    }
}

/// Only reserved zones are left, and the cluster is not exhausted.
#[test]
fn accepted_write_gets_a_narrow_segment_after_a_bounded_wait() {
    let stop_node: fn(&mut Model) = |model| {
        model.change_map(|map| map.nodes.get_mut(&NodeId(0)).unwrap().liveness = NodeLiveness::Down)
    };
    let remove_victims: fn(&mut Model) = |model| model.shard.maintenance = Default::default();
    let keep_victims: fn(&mut Model) = |_| {};
    for (change_model, max_wait_duration) in [
        (stop_node, 15 * SECOND),
        (remove_victims, 15 * SECOND),
        (keep_victims, 60 * SECOND),
    ] {
        let mut model = create_model_with_garbage();
        model.shard.live_bytes = model.shard.live_bytes / 90 * 85;
        model.shard.outstanding_credit_bytes = 1;
        change_model(&mut model);
        set_available_zones(&mut model, 0..12, 0);
        for wait_duration in [max_wait_duration - 5 * SECOND, max_wait_duration] {
            model.shard.allocation.longest_wait = wait_duration;
            assert!(!model.advance_time(TICK).is_exhausted);
            let request = GrantStripe {
                wait_duration,
                ..model.build_request(BULK, 0)
            };
            let width = model.place_request(request).ok().map(|drives| drives.len());
            assert_eq!(width, (wait_duration == max_wait_duration).then_some(3));
        }
    }
}

#[test]
fn last_available_bytes_are_exhausted_without_a_victim_and_after_narrowing() {
    let mut model = create_model_with_garbage();
    set_available_zones(&mut model, 0..4, 0);
    assert_eq!(model.advance_time(30 * SECOND).writable_segment_count, 0);
    assert!(is_waiting(model.allocate_segment(BULK)));
    model.shard.maintenance = Default::default();
    assert!(is_waiting(model.allocate_segment(BULK)));
    assert!(model.advance_time(4 * SECOND).is_exhausted);
    assert_eq!(model.allocate_segment(BULK).unwrap().len(), 8);
    set_available_zones(&mut model, 0..5, 0);
    // Accepted writes take the zones that are reserved for repair, but not those of the cleaner.
    while model.allocate_segment(BULK).is_ok() {}
    assert!(model.reports[0].empty_zone_count < model.reports[0].reserved_zone_count);
    assert!(is_waiting(model.allocate_segment(BULK)));
    assert_eq!(model.advance_time(TICK).get_reported_available_bytes(), 0);
    assert!(model.allocate_segment(Stream::Survivor(0)).is_ok());
    model.shard.live_bytes /= 2;
    assert!(model.advance_time(TICK).get_reported_available_bytes() > 0);
}

#[test]
fn unreclaimable_bytes_reduce_available_bytes_once_they_exceed_the_reserve() {
    let mut model = Model::new(10, 1, 1000, 5);
    let capacity_bytes = model.advance_time(TICK).capacity_bytes;
    for (unreclaimable_percentage, expected_percentage) in [(0, 96.0), (2, 96.0), (30, 68.5)] {
        model.shard.maintenance.unreclaimable_bytes =
            capacity_bytes * unreclaimable_percentage / 100;
        let available_bytes = model.advance_time(TICK).available_bytes();
        let percentage = 100.0 * available_bytes as f64 / capacity_bytes as f64;
        assert!(
            (percentage - expected_percentage).abs() < 0.01,
            "{percentage}"
        );
    }
}

#[test]
fn accepted_write_gets_a_stripe_without_available_bytes() {
    let mut model = Model::new(12, 1, 1000, 6);
    model.shard.live_bytes = model.advance_time(TICK).available_bytes();
    assert_eq!(model.advance_time(TICK).available_bytes(), 0);
    assert!(model.allocate_segment(BULK).is_ok());
}
