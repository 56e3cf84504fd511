//! A seeded model that compares the placer with copysets and with random placement.
//!
//! Run it with `cargo run --release -p shinglefs-cluster --example compare_placement`.

#[path = "../tests/placement/model.rs"]
mod model;

use std::time::{Duration, Instant};

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use model::{BULK, Model};

const WIDTH: usize = 10;
const SHUFFLE_COUNT: usize = 200;
const BURST_TRIAL_COUNT: u64 = 20;
const SAMPLE_SEGMENT_COUNT: usize = 200_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Policy {
    Greedy,
    /// The copyset whose busiest drive has the fewest writers, then the one with the most space.
    Copysets,
    /// A uniform choice among the nodes and drives that have space.
    Random,
}

struct Experiment {
    policy: Policy,
    model: Model,
    drives_per_node: usize,
    copysets: Vec<Vec<usize>>,
    writer_counts: Vec<u32>,
    generator: ChaCha8Rng,
}

impl Experiment {
    fn new(
        policy: Policy,
        node_count: usize,
        drives_per_node: usize,
        zone_count: u32,
        seed: u64,
    ) -> Self {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let mut nodes: Vec<Vec<usize>> = (0..node_count)
            .map(|node| (node * drives_per_node..(node + 1) * drives_per_node).collect())
            .collect();
        let mut copysets = Vec::new();
        for _ in 0..SHUFFLE_COUNT {
            nodes.shuffle(&mut generator);
            nodes
                .iter_mut()
                .for_each(|drives| drives.shuffle(&mut generator));
            let order: Vec<usize> = (0..drives_per_node)
                .flat_map(|round| nodes.iter().map(move |drives| drives[round]))
                .collect();
            copysets.extend(order.chunks_exact(WIDTH).map(<[usize]>::to_vec));
        }
        Self {
            policy,
            model: Model::new(node_count as u32, drives_per_node as u32, zone_count, seed),
            drives_per_node,
            copysets,
            writer_counts: vec![0; node_count * drives_per_node],
            generator,
        }
    }

    fn allocate_segment(&mut self) -> Option<Vec<usize>> {
        let reports = &self.model.reports;
        let count_zones = |drive: usize| {
            reports[drive]
                .empty_zone_count
                .saturating_sub(reports[drive].reserved_zone_count)
        };
        let drives = match self.policy {
            Policy::Greedy => self.model.allocate_segment(BULK).ok()?,
            Policy::Copysets => (self.copysets.iter())
                .filter(|drives| drives.iter().all(|&drive| count_zones(drive) > 0))
                .min_by_key(|drives| {
                    let max_writer_count =
                        drives.iter().map(|&drive| self.writer_counts[drive]).max();
                    let zone_count: u32 = drives.iter().map(|&drive| count_zones(drive)).sum();
                    (max_writer_count, std::cmp::Reverse(zone_count))
                })?
                .clone(),
            Policy::Random => {
                let mut drives: Vec<usize> = (0..reports.len() / self.drives_per_node)
                    .filter_map(|node| {
                        let drives = node * self.drives_per_node..(node + 1) * self.drives_per_node;
                        let drives: Vec<usize> =
                            drives.filter(|&drive| count_zones(drive) > 0).collect();
                        drives.choose(&mut self.generator).copied()
                    })
                    .collect();
                drives.shuffle(&mut self.generator);
                drives.get(..WIDTH)?.to_vec()
            }
        };
        for &drive in &drives {
            self.writer_counts[drive] += 1;
            self.model.reports[drive].empty_zone_count -= u32::from(self.policy != Policy::Greedy);
        }
        Some(drives)
    }

    fn end_writers(&mut self) {
        self.writer_counts.fill(0);
        self.model.advance_time(Duration::from_secs(1));
    }
}

/// Prints the writers on the busiest drive, when `full_fraction` of the drives have no empty zone.
fn measure_burst(policy: Policy, segment_count: usize, full_fraction: f64) {
    let mut maxima: Vec<u32> = (0..BURST_TRIAL_COUNT)
        .map(|seed| {
            let mut experiment = Experiment::new(policy, 80, 23, 1000, seed);
            for report in &mut experiment.model.reports {
                let is_full = experiment.generator.random_bool(full_fraction);
                report.empty_zone_count = if is_full {
                    0
                } else {
                    experiment.generator.random_range(50..150)
                };
            }
            experiment.end_writers();
            for _ in 0..segment_count {
                experiment
                    .allocate_segment()
                    .expect("the drives have space");
            }
            experiment.writer_counts.into_iter().max().unwrap_or(0)
        })
        .collect();
    maxima.sort();
    println!(
        "  burst of {segment_count}, {full_fraction} of the drives full: median {}, worst {} writers on a drive",
        maxima[maxima.len() / 2],
        maxima[maxima.len() - 1]
    );
}

/// Prints the used share of all zones when no full-width segment is left.
fn measure_fill(policy: Policy, node_count: usize, drives_per_node: usize, zone_count: u32) {
    let mut experiment = Experiment::new(policy, node_count, drives_per_node, zone_count, 1);
    let mut segment_count = 0;
    let mut spread_at_85_percent = None;
    let total_zone_count = (node_count * drives_per_node) as f64 * f64::from(zone_count);
    while experiment.allocate_segment().is_some() {
        segment_count += 1;
        experiment.end_writers();
        if (segment_count * WIDTH) as f64 >= 0.85 * total_zone_count {
            let empty_counts = experiment
                .model
                .reports
                .iter()
                .map(|report| report.empty_zone_count);
            spread_at_85_percent.get_or_insert((empty_counts.clone().min(), empty_counts.max()));
        }
    }
    println!(
        "  {node_count} x {drives_per_node} x {zone_count} zones: fills to {:.1}%; empty zones per drive at 85%: {spread_at_85_percent:?}",
        100.0 * (segment_count * WIDTH) as f64 / total_zone_count
    );
}

/// Prints how drive 0's rebuild sources spread, and the share of drive triples that share a segment.
fn measure_scatter(policy: Policy) {
    let mut experiment = Experiment::new(policy, 80, 23, 74_507, 1);
    let drive_count = experiment.writer_counts.len();
    let mut source_counts = vec![0u32; drive_count];
    let mut triples = Vec::new();
    let start_time = Instant::now();
    for index in 0..SAMPLE_SEGMENT_COUNT {
        let mut drives = match policy {
            // Over a long time all copysets are used equally often.
            Policy::Copysets => experiment.copysets[index % experiment.copysets.len()].clone(),
            _ => experiment
                .allocate_segment()
                .expect("the drives have space"),
        };
        if index % 128 == 127 {
            experiment.end_writers();
        }
        drives.sort();
        if drives[0] == 0 {
            drives[1..]
                .iter()
                .for_each(|&drive| source_counts[drive] += 1);
        }
        for first in 0..WIDTH {
            for second in first + 1..WIDTH {
                let prefix = (drives[first] * drive_count + drives[second]) * drive_count;
                triples.extend(drives[second + 1..].iter().map(|third| prefix + third));
            }
        }
    }
    let microseconds = start_time.elapsed().as_secs_f64() * 1e6 / SAMPLE_SEGMENT_COUNT as f64;
    triples.sort_unstable();
    triples.dedup();
    let triple_count = drive_count * (drive_count - 1) * (drive_count - 2) / 6;
    let mean_count = f64::from(source_counts.iter().sum::<u32>()) / (drive_count - 23) as f64;
    println!(
        "  {SAMPLE_SEGMENT_COUNT} segments ({microseconds:.0} us each): a rebuild reads from {} drives, the busiest {:.1} times the mean; {:.3}% of the triples lose data",
        source_counts.iter().filter(|&&count| count > 0).count(),
        f64::from(source_counts.iter().copied().max().unwrap_or(0)) / mean_count,
        100.0 * triples.len() as f64 / triple_count as f64
    );
}

fn main() {
    for policy in [Policy::Greedy, Policy::Copysets, Policy::Random] {
        println!("{policy:?}");
        for (segment_count, full_fraction) in [(128, 0.0), (128, 0.2), (256, 0.0)] {
            measure_burst(policy, segment_count, full_fraction);
        }
        measure_fill(policy, 12, 2, 1023);
        measure_fill(policy, 20, 6, 63);
        measure_scatter(policy);
    }
}
