//! How evenly the segments of a burst end, on drives that report whole batches.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_protocol::DriveId;
use shinglefs_protocol::grant::{GrantEvent, GrantId, GrantedStripe};

use super::*;

const CELL_MS: u64 = 40;
const SEEK_MS: u64 = 12;
/// Of four mounts.
const UNSENT_STRIPE_COUNT: usize = 16;

/// Writes the oldest stripe, together with the next one if that is in the same segment.
#[derive(Default)]
struct Drive {
    queue: VecDeque<(GrantId, GrantedStripe)>,
    batch_count: usize,
    end_ms: u64,
}

impl Drive {
    /// Returns the stripes that have become durable.
    fn advance_time(&mut self, time_ms: u64, cell_block_count: u32) -> Vec<GrantId> {
        if time_ms < self.end_ms {
            return Vec::new();
        }
        let batch = Vec::from_iter(self.queue.drain(..self.batch_count));
        let next_segment = self.queue.front().map(|(_, stripe)| stripe.layout.id);
        let stripes = (self.queue.iter().take(2))
            .take_while(|(_, stripe)| Some(stripe.layout.id) == next_segment);
        let block_counts = Vec::from_iter(stripes.map(|entry| entry.1.address.cell_block_count));
        self.batch_count = block_counts.len();
        if self.batch_count > 0 {
            let is_seek = batch.last().map(|(_, stripe)| stripe.layout.id) != next_segment;
            let block_count = u64::from(block_counts.iter().sum::<u32>());
            self.end_ms = time_ms
                + SEEK_MS * u64::from(is_seek)
                + CELL_MS * block_count / u64::from(cell_block_count);
        }
        Vec::from_iter(batch.into_iter().map(|(id, _)| id))
    }
}

/// Returns the time at which each drive has ended, in ascending order.
fn run_burst(model: &mut Model, mut stripe_count: usize, generator: &mut ChaCha8Rng) -> Vec<u64> {
    let (usage, map) = (model.advance_time(TICK), Arc::new(model.map.clone()));
    // Each drive first ends a read.
    let mut drives = BTreeMap::<DriveId, Drive>::from_iter(map.drives.keys().map(|&id| {
        let end_ms = generator.random_range(0..CELL_MS / 2);
        let drive = Drive {
            end_ms,
            ..Drive::default()
        };
        (id, drive)
    }));
    let (mut requests, mut column_counts) = (Vec::new(), BTreeMap::new());
    let mut time_ms = 0;
    while stripe_count > 0 || !requests.is_empty() || !column_counts.is_empty() {
        time_ms += 1;
        model.now += Duration::from_millis(1);
        (model.allocator).set_inputs(map.clone(), usage.clone(), model.now);
        if stripe_count > 0 && requests.len() < UNSENT_STRIPE_COUNT {
            let request = model.build_request(BULK, 0);
            requests.push((request.id, model.send_request(request)));
            stripe_count -= 1;
        }
        for (id, mut pending) in requests.extract_if(.., |(_, pending)| !pending.is_empty()) {
            let stripe = pending.try_recv().unwrap().unwrap();
            column_counts.insert(id, stripe.layout.columns.len());
            for drive in stripe.layout.list_drives() {
                (drives.get_mut(&drive).unwrap().queue).push_back((id, stripe.clone()));
            }
        }
        for drive in drives.values_mut() {
            for id in drive.advance_time(time_ms, map.parameters.max_cell_block_count()) {
                *column_counts.get_mut(&id).unwrap() -= 1;
            }
        }
        for (id, _) in column_counts.extract_if(.., |_, count| *count == 0) {
            model.report_event(BULK, id, GrantEvent::Durable);
        }
    }
    let mut end_times_ms = Vec::from_iter(drives.values().map(|drive| drive.end_ms));
    end_times_ms.sort_unstable();
    end_times_ms
}

/// The bursts fill about three generations of segments, so many have successors.
#[test]
fn no_drive_ends_a_burst_long_after_the_others() {
    for seed in 0..4 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let mut model = Model::new(20, 6, 1000, seed);
        for burst in 0..10 {
            let stripe_count = generator.random_range(80..150);
            let end_times_ms = run_burst(&mut model, stripe_count, &mut generator);
            let (median_ms, max_ms) = (end_times_ms[60], end_times_ms[119]);
            assert!(
                max_ms <= median_ms + 3 * CELL_MS / 2,
                "seed {seed}, burst {burst}: median_ms={median_ms}, max_ms={max_ms}"
            );
        }
    }
}

#[test]
fn segment_without_reports_takes_at_most_five_cells() {
    let mut model = Model::new(10, 1, 1000, 1);
    let requests = Vec::from_iter((0..10).map(|_| {
        let request = model.build_request(BULK, 0);
        model.send_request(request)
    }));
    model.advance_time(8 * TICK);
    let granted_count = (requests.iter().filter(|pending| !pending.is_empty())).count();
    assert_eq!(granted_count, 5);
}

/// K904: a stalled drive reports the duration of its stall as the time of one block.
#[test]
fn grants_resume_when_the_drives_report_their_usual_cost_again() {
    for seed in 0..20 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let mut model = Model::new(generator.random_range(10..=24), 2, 1000, seed);
        let set_cost = |model: &mut Model, seconds_per_byte| {
            (model.reports.iter_mut())
                .for_each(|report| report.seconds_per_byte = seconds_per_byte);
            model.advance_time(TICK);
        };
        let mut requests = Vec::new();
        for _ in 0..generator.random_range(1..4) {
            set_cost(&mut model, 10f64.powf(generator.random_range(-7.0..-2.0)));
            for _ in 0..generator.random_range(1..200) {
                let request = model.build_request(BULK, 0);
                requests.push((request.id, model.send_request(request)));
            }
        }
        set_cost(&mut model, 5e-9);
        for _ in 0..50 {
            for (id, _) in requests.extract_if(.., |(_, pending)| !pending.is_empty()) {
                model.report_event(BULK, id, GrantEvent::Released);
            }
            model.advance_time(TICK);
        }
        let request = model.build_request(BULK, 0);
        let result = model.send_request(request).try_recv();
        assert!(matches!(result, Ok(Ok(_))), "seed {seed}: {result:?}");
    }
}
