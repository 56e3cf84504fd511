//! The rack limit in bursts, in outages, and when the smaller racks fill.

use shinglefs_protocol::NodeId;
use shinglefs_protocol::cluster::{NodeLiveness, NodeMode};
use shinglefs_protocol::grant::GrantStripe;

use super::*;

/// Node `i` has the single drive `i`. The racks have consecutive nodes.
fn create_model(rack_sizes: &[usize]) -> Model {
    let mut model = Model::new(rack_sizes.iter().sum::<usize>() as u32, 1, 200, 1);
    let racks = (0..)
        .zip(rack_sizes)
        .flat_map(|(rack, &size)| vec![rack; size]);
    model.change_map(|map| {
        for (info, rack) in map.nodes.values_mut().zip(racks) {
            info.rack = Some(format!("rack-{rack}"));
        }
    });
    model
}

fn count_max_rack_columns(model: &Model, drives: &[usize]) -> usize {
    let get_rack = |drive: &usize| &model.map.nodes[&NodeId(*drive as u32)].rack;
    let count_columns = |rack| {
        drives
            .iter()
            .filter(|drive| get_rack(drive) == rack)
            .count()
    };
    drives
        .iter()
        .map(get_rack)
        .map(count_columns)
        .max()
        .unwrap()
}

#[test]
fn burst_opens_no_segment_above_rack_limit() {
    let mut model = create_model(&[5, 4, 4, 4, 3]);
    let _requests = Vec::from_iter((0..64).map(|session| {
        let request = model.build_request(BULK, session);
        model.send_request(request)
    }));
    assert!(!model.tables.open_segments.is_empty());
    for segment in model.tables.open_segments.values() {
        let drives = Vec::from_iter(segment.layout.list_drives().map(|drive| drive.0 as usize));
        assert_eq!(count_max_rack_columns(&model, &drives), 2);
    }
}

#[test]
fn rack_outage_narrows_segments_only_if_they_can_survive_loss_of_rack() {
    for (rack_count, expected) in [(5, (8, 2)), (6, (10, 2)), (4, (10, 4))] {
        let mut model = create_model(&vec![4; rack_count]);
        model.change_map(|map| {
            for info in map.nodes.values_mut().take(4) {
                info.liveness = NodeLiveness::Down;
            }
        });
        let drives = model.allocate_segment(BULK).unwrap();
        assert_eq!(
            (drives.len(), count_max_rack_columns(&model, &drives)),
            expected
        );
    }
}

#[test]
fn rack_full_of_garbage_starts_cleaner_and_delays_writers() {
    for rack_sizes in [[4; 5], [3, 4, 4, 4, 4], [2, 4, 4, 4, 4], [2, 6, 2, 2, 2]] {
        let mut model = create_model(&rack_sizes);
        set_available_zones(&mut model, 0..rack_sizes[0] as _, 0);
        let usage = model.advance_time(TICK);
        assert_eq!(usage.writable_segment_count, 0, "{rack_sizes:?}");
        assert!(is_waiting(model.allocate_segment(BULK)), "{rack_sizes:?}");
    }
}

/// These racks store most at a width of eight, for which four of them suffice.
#[test]
fn rack_full_of_garbage_delays_no_segment_that_fits_the_other_racks() {
    let mut model = create_model(&[3, 4, 4, 4, 5]);
    set_available_zones(&mut model, 0..3, 0);
    assert!(model.advance_time(TICK).writable_segment_count > 0);
    let drives = model.allocate_segment(BULK).unwrap();
    assert_eq!(
        (drives.len(), count_max_rack_columns(&model, &drives)),
        (8, 2)
    );
}

#[test]
fn full_racks_never_cause_a_segment_above_rack_limit() {
    let mut model = create_model(&[6, 6, 6, 2, 2]);
    set_available_zones(&mut model, 18..22, 0);
    assert!(model.advance_time(TICK).is_rack_limited);
    let request = GrantStripe {
        wait_duration: 3600 * SECOND,
        ..model.build_request(BULK, 0)
    };
    if let Ok(drives) = model.place_request(request) {
        assert_eq!(count_max_rack_columns(&model, &drives), 2);
    }
    set_available_zones(&mut model, 6..22, 0);
    let request = GrantStripe {
        wait_duration: 3600 * SECOND,
        ..model.build_request(BULK, 1)
    };
    assert!(is_waiting(model.place_request(request)));
}

#[test]
fn unequal_racks_get_the_width_that_stores_most_within_rack_limit() {
    for (rack_sizes, expected_width) in [
        (&[4, 4, 4, 4, 4][..], 10),
        (&[4, 4, 4, 4, 3], 9),
        (&[4, 4, 4, 4, 2], 9),
        (&[5, 4, 4, 4, 3], 8),
        (&[4, 3, 3, 3, 2], 9),
        (&[6, 2, 2, 2, 2], 10),
    ] {
        let mut model = create_model(rack_sizes);
        let available_bytes = model.advance_time(TICK).available_bytes();
        let column_bytes = model.map.parameters.column_payload_bytes();
        while let Ok(drives) = model.allocate_segment(BULK) {
            assert_eq!(count_max_rack_columns(&model, &drives), 2);
            assert_eq!(drives.len(), expected_width, "{rack_sizes:?}");
            model.shard.live_bytes += (drives.len() as u64 - 2) * column_bytes;
            model.advance_time(TICK);
        }
        let fill = model.shard.live_bytes as f64 / available_bytes as f64;
        // The rest needs rebalancing, which `simulator::racks` tests.
        assert!(fill > 0.85, "{rack_sizes:?}: {fill}");
    }
}

#[test]
fn rack_limit_outlasts_a_lost_rack_until_its_nodes_are_drained() {
    let mut model = create_model(&[4; 5]);
    for (mode, expected) in [(NodeMode::Active, (8, 2)), (NodeMode::Draining, (10, 3))] {
        model.change_map(|map| {
            for info in map.nodes.values_mut().take(4) {
                (info.liveness, info.mode) = (NodeLiveness::Lost, mode);
            }
        });
        let drives = model.allocate_segment(BULK).unwrap();
        assert_eq!(
            (drives.len(), count_max_rack_columns(&model, &drives)),
            expected
        );
    }
}

#[test]
fn only_column_without_redundancy_exceeds_rack_limit() {
    let mut model = create_model(&[3; 5]);
    (model.reports[..3].iter_mut()).for_each(|report| report.empty_zone_count = 0);
    model.advance_time(TICK);
    for may_exceed_rack_limit in [true, false] {
        let request = PlaceColumn {
            may_exceed_rack_limit,
            ..create_rebuild_request([0, 3, 4, 6, 7, 9, 10, 12, 13])
        };
        assert_eq!(model.place_column(&request).is_ok(), may_exceed_rack_limit);
    }
}
