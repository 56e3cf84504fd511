//! Which requests get stripes, in which order, and on how many segments.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::grant::{BurstSize, GrantEvent, GrantId, GrantStripe, GrantedStripe, Lag};
use shinglefs_protocol::{SegmentId, SessionId};

use super::*;

#[test]
fn burst_of_any_mount_count_uses_every_drive_once() {
    for mount_count in [1, 4, 48] {
        let mut model = Model::new(20, 6, 1000, mount_count);
        set_available_zones(&mut model, 0..30, 3);
        let stripes =
            Vec::from_iter((0..36).map(|index| model.grant_stripe(BULK, index % mount_count).1));
        let drives = BTreeSet::from_iter(
            stripes[..12]
                .iter()
                .flat_map(|stripe| stripe.layout.list_drives()),
        );
        assert_eq!((drives.len(), model.tables.open_segments.len()), (120, 12));
    }
}

/// Requests full stripes until one has to wait, and returns the grants.
fn fill_backlogs(model: &mut Model) -> Vec<(GrantId, GrantedStripe)> {
    let mut grants = Vec::new();
    loop {
        let request = model.build_request(BULK, 0);
        let id = request.id;
        let Ok(result) = model.send_request(request).try_recv() else {
            model.report_event(BULK, id, GrantEvent::Retired);
            return grants;
        };
        grants.push((id, result.unwrap()));
    }
}

/// K501. A segment that stalls is replaced, and overlaps its replacements once it has recovered.
#[test]
fn backlog_of_each_drive_is_bounded_however_many_segments_share_it() {
    let mut overlap_count = 0;
    for seed in 0..20 {
        let (mut model, mut random) = (
            Model::new(20, 6, 1000, seed),
            ChaCha8Rng::seed_from_u64(seed),
        );
        for _ in 0..6 {
            let (mut drive_cell_counts, mut segment_drives) = (BTreeMap::new(), BTreeSet::new());
            let grants = fill_backlogs(&mut model);
            for layout in grants.iter().map(|(_, stripe)| &stripe.layout) {
                for drive in layout.list_drives() {
                    *drive_cell_counts.entry(drive).or_insert(0) += 1;
                    segment_drives.insert((layout.id, drive));
                }
            }
            // A segment that opens during the burst can add one backlog of four cells.
            let max_cell_count = *drive_cell_counts.values().max().unwrap();
            assert!(
                max_cell_count <= 8,
                "seed {seed}: max_cell_count={max_cell_count}"
            );
            overlap_count += usize::from(segment_drives.len() > drive_cell_counts.len());

            let stalled_segments = BTreeSet::from_iter(
                (grants.iter().map(|(_, stripe)| stripe.layout.id))
                    .filter(|_| random.random_bool(0.25)),
            );
            let (mut late_grants, prompt_grants): (Vec<_>, Vec<_>) = (grants.into_iter())
                .partition(|(_, stripe)| stalled_segments.contains(&stripe.layout.id));
            for (id, _) in prompt_grants {
                model.report_event(BULK, id, GrantEvent::Durable);
            }
            model.advance_time(SECOND);
            late_grants.extend(fill_backlogs(&mut model));
            for (id, _) in late_grants {
                model.report_event(BULK, id, GrantEvent::Durable);
            }
            model.advance_time(TICK);
        }
    }
    assert!(overlap_count >= 10, "overlap_count={overlap_count}");
}

#[test]
fn light_writers_share_one_segment() {
    let mut model = Model::new(20, 6, 1000, 1);
    for session in 0..512 {
        let request = GrantStripe {
            length_bytes: 4000,
            ..model.build_request(Stream::Staging, session)
        };
        assert!(model.send_request(request).try_recv().unwrap().is_ok());
    }
    assert_eq!(model.tables.open_segments.len(), 1);
}

#[test]
fn staging_opens_one_segment_for_each_quarter_cell_of_backlog() {
    let mut model = Model::new(20, 6, 1000, 1);
    for session in 0..512 {
        let request = GrantStripe {
            length_bytes: 50_000,
            ..model.build_request(Stream::Staging, session)
        };
        assert!(model.send_request(request).try_recv().unwrap().is_ok());
    }
    // Each request takes 13 blocks, and a quarter cell has 512.
    assert_eq!(model.tables.open_segments.len(), 13);
}

#[test]
fn longest_wait_gets_the_next_stripe_of_busy_drives() {
    let mut model = Model::new(10, 1, 1000, 2);
    let (first_id, _) = model.grant_stripe(BULK, 0);
    let mut send_request = |wait_duration| {
        let request = GrantStripe {
            wait_duration,
            ..model.build_request(BULK, 1)
        };
        model.send_request(request)
    };
    let newer =
        std::iter::repeat_with(|| send_request(Duration::ZERO)).find(|pending| pending.is_empty());
    let older = send_request(SECOND);
    model.report_event(BULK, first_id, GrantEvent::Durable);
    assert!(!older.is_empty() && newer.unwrap().is_empty());
    assert_eq!(model.allocator.get_report().waiting_request_count, 0);
}

#[test]
fn hedge_avoids_the_lagging_drive_and_the_late_segment_continues_afterwards() {
    let mut model = Model::new(12, 1, 1000, 3);
    let (late_id, late) = model.grant_stripe(BULK, 0);
    let lagging_drive = late.layout.columns[0].drive;
    let request = GrantStripe {
        lag: Some(Lag::Unexplained(vec![lagging_drive])),
        ..model.build_request(BULK, 0)
    };
    assert!(
        !model
            .place_request(request)
            .unwrap()
            .contains(&(lagging_drive.0 as usize))
    );
    model.advance_time(10 * SECOND);
    model.report_event(BULK, late_id, GrantEvent::Released);
    model.advance_time(TICK);
    assert_eq!(
        model.grant_stripe(BULK, 0).1.address.first_block,
        late.address.end_block()
    );
}

#[test]
fn unwritten_stripe_of_a_dead_mount_diverts_other_writers_until_its_session_ends() {
    let mut model = Model::new(12, 1, 1000, 4);
    let blocked = model.grant_stripe(BULK, 7).1.layout.id;
    model.advance_time(SECOND);
    assert_ne!(model.grant_stripe(BULK, 0).1.layout.id, blocked);
    model.tables.ended_session = Some(SessionId(7));
    model.advance_time(2 * TICK);
    assert!(!model.tables.open_segments.contains_key(&blocked));
}

#[test]
fn writer_without_a_pause_leaves_the_last_segments_to_a_burst() {
    let mut model = Model::new(20, 2, 1000, 5);
    model.shard.maintenance.reclaimable_zone_count = 1000;
    for report in &mut model.reports {
        report.seconds_per_byte = 5e-9;
    }
    set_available_zones(&mut model, 0..40, 1);
    let request = GrantStripe {
        burst: BurstSize {
            sent_bytes: 10 * model.map.parameters.max_segment_payload_bytes(),
            unsent_bytes: 4 * model.map.parameters.max_stripe_payload_bytes() as u64,
        },
        ..model.build_request(BULK, 0)
    };
    let paced = model.send_request(request);
    model.grant_stripe(BULK, 1);
    // Five of the eight segments below the lower watermark are missing.
    model.advance_time(6 * TICK);
    assert!(paced.is_empty());
    model.advance_time(TICK);
    assert!(!paced.is_empty());
}

#[test]
fn freed_segment_goes_to_the_shard_with_the_longest_wait() {
    let mut model = Model::new(10, 1, 1000, 6);
    model.shard.allocation.longest_wait = 5 * SECOND;
    set_available_zones(&mut model, 0..10, 1);
    let request = model.build_request(BULK, 0);
    let pending = model.send_request(request);
    model.advance_time(SECOND);
    let report = model.allocator.get_report();
    assert_eq!(
        (report.waiting_request_count, report.longest_wait),
        (1, SECOND)
    );
    set_available_zones(&mut model, 0..10, 2);
    assert!(!pending.is_empty());
}

#[test]
fn reservation_is_whole_or_refused_and_its_unused_segments_return() {
    let mut model = Model::new(10, 1, 100, 7);
    set_available_zones(&mut model, 0..10, 0);
    let first = model.reserve_segments(0.9, 10).unwrap();
    assert!(is_waiting(model.reserve_segments(1.2, 10)));
    let second = model.reserve_segments(1.0, 10).unwrap();
    model.advance_time(30 * SECOND);
    assert_eq!(model.tables.open_segments.len(), 2);
    for id in [first, second] {
        model.report_event(Stream::Survivor(0), id, GrantEvent::Released);
    }
    model.advance_time(2 * SECOND);
    assert!(model.tables.open_segments.is_empty());
}

#[test]
fn reservation_uses_zones_on_few_nodes_only_if_it_accepts_that_width() {
    let mut model = Model::new(12, 1, 100, 8);
    model.reports[4..]
        .iter_mut()
        .for_each(|report| report.empty_zone_count = 0);
    model.advance_time(TICK);
    assert!(is_waiting(model.reserve_segments(0.1, 3)));
    model.reservation_wait = 10 * SECOND;
    assert!(is_waiting(model.reserve_segments(0.1, 5)));
    assert!(model.reserve_segments(0.1, 3).is_ok());
}

#[test]
fn cleaner_leaves_a_few_slow_nodes_even_at_its_reserve() {
    let mut model = Model::new(20, 1, 100, 9);
    set_available_zones(&mut model, 0..20, 0);
    let slow_drive = model.grant_stripe(Stream::Survivor(0), 0).1.layout.columns[0].drive;
    for report in &mut model.reports {
        report.seconds_per_byte = if report.drive == slow_drive {
            5e-7
        } else {
            5e-9
        };
    }
    model.advance_time(TICK);
    let layout = model.grant_stripe(Stream::Survivor(0), 0).1.layout;
    assert!(layout.list_drives().all(|drive| drive != slow_drive));
}

#[test]
fn hedge_gets_a_segment_however_many_have_stalled_on_its_lagging_drive() {
    let mut model = Model::new(10, 1, 1000, 9);
    for _ in 0..8 {
        model.grant_stripe(BULK, 0);
        model.advance_time(SECOND);
    }
    let request = GrantStripe {
        lag: Some(Lag::Unexplained(vec![model.reports[0].drive])),
        ..model.build_request(BULK, 0)
    };
    assert!(!model.place_request(request).unwrap().contains(&0));
}

#[test]
fn late_copy_of_a_retired_request_gets_no_space() {
    let mut model = Model::new(12, 1, 1000, 1);
    let (id, _) = model.grant_stripe(BULK, 0);
    let reservation = model.reserve_segments(1.0, 10).unwrap();
    for event in [GrantEvent::Released, GrantEvent::Retired] {
        model.report_event(BULK, id, event.clone());
        model.report_event(Stream::Survivor(0), reservation, event);
    }
    let request = GrantStripe {
        id,
        ..model.build_request(BULK, 0)
    };
    assert!(model.send_request(request).try_recv().unwrap().is_err());
    assert!(model.send_reservation(reservation, 1.0, 10).is_err());
}

#[test]
fn segment_is_sealed_although_its_writer_never_reports_a_stripe() {
    let mut model = Model::new(12, 1, 1000, 1);
    model.grant_stripe(BULK, 0);
    model.advance_time(290 * SECOND);
    assert_eq!(model.tables.open_segments.len(), 1);
    model.advance_time(20 * SECOND);
    assert!(model.tables.open_segments.is_empty());
}

#[test]
fn mount_without_a_segment_shares_a_committed_and_unreserved_survivor_tail() {
    let mut model = Model::new(10, 1, 100, 1);
    let reservation = model.reserve_segments(1.0, 10).unwrap();
    (model.reports.iter_mut()).for_each(|report| report.empty_zone_count = 0);
    model.advance_time(SECOND / 10);
    let request = GrantStripe {
        wait_duration: 3 * SECOND,
        ..model.build_request(BULK, 0)
    };
    let set_committed_blocks = |model: &mut Model, block_count| {
        let mut row = model.tables.open_segments.first_entry().unwrap();
        row.get_mut().committed_block_count = block_count;
        model.advance_time(SECOND / 10);
    };
    let mut pending = model.send_request(request.clone());
    set_committed_blocks(&mut model, 1);
    assert!(pending.is_empty());
    model.report_event(Stream::Survivor(0), reservation, GrantEvent::Released);
    set_committed_blocks(&mut model, 0);
    assert!(pending.is_empty());
    set_committed_blocks(&mut model, 1);
    let stripe = pending.try_recv().unwrap().unwrap();
    let repeated_stripe = model.send_request(request.clone()).try_recv().unwrap();
    assert_eq!(repeated_stripe.unwrap().address, stripe.address);
    // The segment is sealed only after the release has reached its stream.
    model.report_event(BULK, request.id, GrantEvent::Released);
    model.change_map(|map| {
        map.drives
            .values_mut()
            .for_each(|drive| drive.is_draining = true)
    });
    assert!(model.tables.open_segments.is_empty());
}

#[test]
fn sustained_burst_with_late_stripes_fills_the_segments_that_it_opens() {
    const TICK_COUNT: u64 = 200;
    let mut model = Model::new(80, 23, 1000, 7);
    let (mut requests, mut appends) = (Vec::new(), VecDeque::new());
    let (mut end_ticks, mut max_open_count) = (BTreeMap::<SegmentId, u64>::new(), 0);
    let mut stripe_count = 0;
    for tick in 0..TICK_COUNT {
        while requests.len() < 400 {
            let request = model.build_request(BULK, 0);
            requests.push((request.id, model.send_request(request)));
        }
        for (id, mut pending) in requests.extract_if(.., |(_, pending)| !pending.is_empty()) {
            let Ok(stripe) = pending.try_recv().unwrap() else {
                continue;
            };
            stripe_count += 1;
            // A segment takes one stripe in a tick, but a slow host delays it by 1.5 s.
            let end_tick = end_ticks.entry(stripe.layout.id).or_default();
            *end_tick = tick.max(*end_tick) + if stripe_count % 23 == 0 { 15 } else { 1 };
            appends.push_back((*end_tick, id));
        }
        model.advance_time(TICK);
        appends.retain(|&(end_tick, id)| {
            if end_tick <= tick + 1 {
                model.report_event(BULK, id, GrantEvent::Released);
            }
            end_tick > tick + 1
        });
        max_open_count = max_open_count.max(model.tables.open_segments.len());
    }
    // 184 segments have a column on each drive.
    assert!(max_open_count <= 400, "max_open_count={max_open_count}");
    assert!(
        stripe_count >= 138 * TICK_COUNT,
        "stripe_count={stripe_count}"
    );
}

#[test]
fn waiting_write_gets_the_zones_of_stripes_whose_commit_it_blocks() {
    let mut model = Model::new(10, 1, 1000, 8);
    set_available_zones(&mut model, 0..10, 1);
    let mut end_block = 0;
    while end_block < model.map.parameters.column_block_count() {
        let (id, stripe) = model.grant_stripe(BULK, 0);
        model.report_event(BULK, id, GrantEvent::Durable);
        end_block = stripe.address.end_block();
    }
    model.advance_time(20 * SECOND);
    for (wait_duration, expected_count) in [(SECOND, 1), (15 * SECOND, 0)] {
        let request = GrantStripe {
            wait_duration,
            ..model.build_request(BULK, 0)
        };
        assert!(model.send_request(request).is_empty());
        model.advance_time(2 * TICK);
        assert_eq!(model.tables.open_segments.len(), expected_count);
    }
}
