//! The rack limit in bursts, in outages, and when the smaller racks fill.

use shinglefs_protocol::cluster::{NodeLiveness, PlaceColumn};
use shinglefs_protocol::{DriveId, NodeId};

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
    let mut model = create_model(&[3, 4, 4, 4, 5]);
    set_available_zones(&mut model, 0..3, 0);
    assert_eq!(model.advance_time(TICK).writable_segment_count, 0);
    assert!(is_waiting(model.allocate_segment(BULK)));
}

#[test]
fn rack_full_of_live_data_leaves_other_racks_writable() {
    let mut model = create_model(&[3, 4, 4, 4, 5]);
    model.shard.live_bytes = 290 * model.map.parameters.max_segment_payload_bytes();
    set_available_zones(&mut model, 0..3, 0);
    assert!(model.advance_time(TICK).are_racks_full);
    let drives = model.allocate_segment(BULK).unwrap();
    assert_eq!(
        (drives.len(), count_max_rack_columns(&model, &drives)),
        (10, 3)
    );
}

#[test]
fn racks_stay_full_while_live_bytes_vary_around_the_threshold() {
    let mut model = create_model(&[3, 3, 2, 2, 2]);
    for (segment_count, expected) in [(179, false), (181, true), (175, true), (169, false)] {
        model.shard.live_bytes = segment_count * model.map.parameters.max_segment_payload_bytes();
        assert_eq!(model.advance_time(TICK).are_racks_full, expected);
    }
}

#[test]
fn only_required_rebuild_exceeds_rack_limit() {
    let mut model = create_model(&[3; 5]);
    set_available_zones(&mut model, 0..3, 0);
    for is_optional in [false, true] {
        let request = PlaceColumn {
            sibling_drives: [0, 3, 4, 6, 7, 9, 10, 12, 13].map(DriveId).into(),
            excluded_drives: Vec::new(),
            is_optional,
        };
        assert_eq!(is_waiting(model.place_column(&request)), is_optional);
    }
}
