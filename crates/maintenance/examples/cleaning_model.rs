//! A seeded model of the cleaner's write amplification, without I/O.
//!
//! Usage: `cargo run --release -p shinglefs-maintenance --example cleaning_model [EMPTY_SEGMENTS]`

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_maintenance::policy::cleaning::{
    MIN_SCORE_RATIO, compute_max_utilization, scale_age, score_victim, select_generation,
};
use shinglefs_protocol::segment::{Lifetime, OLDEST_GENERATION, Stream};

const SEGMENT_COUNT: usize = 2450;
const SEGMENT_BYTES: u64 = 8 << 20;
const CAPACITY_BYTES: u64 = SEGMENT_COUNT as u64 * SEGMENT_BYTES;
const SHARD_COUNT: usize = 4;
const MEAN_FILE_BYTES: f64 = SEGMENT_BYTES as f64 / 680.0;
/// The reserve and the writable target, and the padding, staging and tails that the model lacks.
const DEFAULT_EMPTY_SEGMENT_COUNT: usize = 42;
/// The share of the live data that is in large files and never replaced, as in `bench churn`.
const STATIC_FRACTION: f64 = 0.1;
const RANK_COUNT: usize = 512;
const RANK_BYTES: u64 = 56 * SEGMENT_BYTES / RANK_COUNT as u64;
const CHECKPOINT_WRITER_COUNT: usize = 8;
/// Every fifth checkpoint is kept until this many newer ones exist.
const RETAINED_CHECKPOINT_SPAN: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Workload {
    Checkpoint,
    Skewed,
    Uniform,
}

/// Where the live data of a victim goes.
#[derive(Clone, Copy, Debug)]
enum Separation {
    /// To the segments of new data.
    None,
    /// To the next generation.
    Generations,
    /// The same, but long-lived data goes to the oldest generation.
    Prediction,
}

#[derive(Clone, Copy)]
struct Policy {
    name: &'static str,
    score: fn(f64, f64) -> f64,
    separation: Separation,
}

#[derive(Clone, Default)]
struct File {
    /// Segment index and length of each extent.
    extents: Vec<(u32, u32)>,
    has_replaced_old_data: bool,
}

#[derive(Clone)]
struct Segment {
    shard: usize,
    stream: Stream,
    written_bytes: u64,
    live_bytes: u64,
    write_clock_bytes: u64,
    files: Vec<u32>,
}

/// Shard, stream and writer index of an open segment.
type Destination = (usize, Stream, usize);

struct Model {
    policy: Policy,
    min_empty_segment_count: usize,
    files: Vec<File>,
    segments: Vec<Option<Segment>>,
    empty_segments: Vec<usize>,
    open_segments: BTreeMap<Destination, usize>,
    shard_written_bytes: [u64; SHARD_COUNT],
    copied_bytes: u64,
    next_shard: usize,
    live_bytes: u64,
}

impl Model {
    fn get_written_bytes(&self) -> u64 {
        self.shard_written_bytes.iter().sum()
    }

    /// The rule of `longevity.rs` in `shinglefs-metadata`.
    fn is_old_segment(&self, segment: &Segment) -> bool {
        let age_bytes = self.shard_written_bytes[segment.shard] - segment.write_clock_bytes;
        segment.stream == Stream::Survivor(OLDEST_GENERATION)
            || age_bytes > self.live_bytes / SHARD_COUNT as u64 / 2
    }

    fn append_extent(&mut self, destination: Destination, file: usize, mut length_bytes: u64) {
        let (shard, stream, _) = destination;
        while length_bytes > 0 {
            let index = *self.open_segments.entry(destination).or_insert_with(|| {
                let index = self.empty_segments.pop().expect("no empty segment");
                self.segments[index] = Some(Segment {
                    shard,
                    stream,
                    written_bytes: 0,
                    live_bytes: 0,
                    write_clock_bytes: 0,
                    files: Vec::new(),
                });
                index
            });
            let segment = self.segments[index].as_mut().unwrap();
            let part_bytes = length_bytes.min(SEGMENT_BYTES - segment.written_bytes);
            segment.written_bytes += part_bytes;
            segment.live_bytes += part_bytes;
            segment.write_clock_bytes = self.shard_written_bytes[shard];
            segment.files.push(file as u32);
            let extent = (index as u32, part_bytes as u32);
            self.files[file].extents.push(extent);
            length_bytes -= part_bytes;
            if segment.written_bytes == SEGMENT_BYTES {
                self.open_segments.remove(&destination);
            }
        }
    }

    fn delete_file(&mut self, file: usize) {
        while let Some((index, length_bytes)) = self.files[file].extents.pop() {
            let segment = self.segments[index as usize].as_mut().unwrap();
            segment.live_bytes -= u64::from(length_bytes);
            if segment.live_bytes == 0 && segment.written_bytes == SEGMENT_BYTES {
                self.segments[index as usize] = None;
                self.empty_segments.push(index as usize);
            }
        }
    }

    fn write_file(&mut self, destination: Destination, file: usize, length_bytes: u64) {
        self.files[file].has_replaced_old_data = (self.files[file].extents.first())
            .and_then(|extent| self.segments[extent.0 as usize].as_ref())
            .is_some_and(|segment| self.is_old_segment(segment));
        self.delete_file(file);
        while self.empty_segments.len() < self.min_empty_segment_count {
            let victim = self.select_victim();
            self.clean_segment(victim);
        }
        self.shard_written_bytes[destination.0] += length_bytes;
        self.append_extent(destination, file, length_bytes);
    }

    /// Shards take turns, and each skips its turn while its best score is below the threshold.
    fn select_victim(&mut self) -> usize {
        let mut best = [(0.0, 0); SHARD_COUNT];
        let cluster_bytes = self.get_written_bytes();
        for (index, segment) in self.segments.iter().enumerate() {
            let Some(segment) = segment else { continue };
            let utilization = segment.live_bytes as f64 / SEGMENT_BYTES as f64;
            if segment.written_bytes < SEGMENT_BYTES || utilization > compute_max_utilization(255) {
                continue;
            }
            let shard_bytes = self.shard_written_bytes[segment.shard];
            let age_bytes = shard_bytes - segment.write_clock_bytes;
            let age = scale_age(age_bytes, shard_bytes, cluster_bytes);
            let score = (self.policy.score)(utilization, age);
            if score > best[segment.shard].0 {
                best[segment.shard] = (score, index);
            }
        }
        let best_score = best.iter().map(|entry| entry.0).fold(0.0, f64::max);
        assert!(best_score > 0.0, "no victim has a net yield");
        loop {
            self.next_shard = (self.next_shard + 1) % SHARD_COUNT;
            if best[self.next_shard].0 >= best_score * MIN_SCORE_RATIO {
                return best[self.next_shard].1;
            }
        }
    }

    fn clean_segment(&mut self, index: usize) {
        let victim = self.segments[index].take().unwrap();
        let is_old = self.is_old_segment(&victim);
        for file in victim.files.into_iter().map(|file| file as usize) {
            let length_bytes = self.files[file]
                .extents
                .extract_if(.., |extent| extent.0 as usize == index)
                .map(|extent| u64::from(extent.1))
                .sum();
            let is_long_lived = is_old || self.files[file].has_replaced_old_data;
            let stream = match self.policy.separation {
                Separation::None => Stream::Packed(Lifetime::Long),
                Separation::Prediction if is_long_lived => Stream::Survivor(OLDEST_GENERATION),
                _ => Stream::Survivor(select_generation(victim.stream, u64::MAX)),
            };
            self.append_extent((victim.shard, stream, 0), file, length_bytes);
        }
        self.copied_bytes += victim.live_bytes;
        self.empty_segments.push(index);
    }

    /// Keeps the last three checkpoints and every fifth. Their files have the lowest indexes.
    fn save_checkpoint(&mut self, checkpoint: usize) {
        let list_files = |checkpoint: usize| {
            let first_file = checkpoint % (RETAINED_CHECKPOINT_SPAN + 1) * RANK_COUNT;
            first_file..first_file + RANK_COUNT
        };
        for file in list_files(checkpoint) {
            let writer = file % CHECKPOINT_WRITER_COUNT;
            // One directory holds all checkpoints, and unequal ranks misalign them with segments.
            let length_bytes = RANK_BYTES - writer as u64 * RANK_BYTES / 100;
            self.write_file(
                (0, Stream::Bulk(Lifetime::Short), writer),
                file,
                length_bytes,
            );
        }
        if let Some(expired) = checkpoint.checked_sub(3).filter(|index| index % 5 != 0) {
            list_files(expired).for_each(|file| self.delete_file(file));
        }
    }
}

/// Draws from a lognormal distribution with sigma 1.
fn draw_file_bytes(generator: &mut ChaCha8Rng) -> u64 {
    let radius = (-2.0 * (1.0 - generator.random::<f64>()).ln()).sqrt();
    let normal = radius * (std::f64::consts::TAU * generator.random::<f64>()).cos();
    (MEAN_FILE_BYTES * (normal - 0.5).exp()).ceil() as u64
}

/// Fills the cluster, writes eight times its capacity, and measures the last three.
fn measure_amplification(policy: Policy, workload: Workload, fill: f64, empty_count: usize) -> f64 {
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let static_bytes = CAPACITY_BYTES as f64 * fill * STATIC_FRACTION;
    let mut corpus_bytes = CAPACITY_BYTES as f64 * fill - static_bytes;
    if workload == Workload::Checkpoint {
        let retained_count = RETAINED_CHECKPOINT_SPAN / 5 + 3;
        corpus_bytes -= (retained_count * RANK_COUNT) as f64 * RANK_BYTES as f64;
    }
    let file_count = (corpus_bytes / MEAN_FILE_BYTES) as usize;
    let first_file = (RETAINED_CHECKPOINT_SPAN + 1) * RANK_COUNT;
    let mut model = Model {
        policy,
        min_empty_segment_count: empty_count,
        files: vec![File::default(); first_file + file_count + SHARD_COUNT],
        segments: vec![None; SEGMENT_COUNT],
        empty_segments: (0..SEGMENT_COUNT).collect(),
        open_segments: BTreeMap::new(),
        shard_written_bytes: [0; SHARD_COUNT],
        copied_bytes: 0,
        next_shard: 0,
        live_bytes: (CAPACITY_BYTES as f64 * fill) as u64,
    };
    let replace_file = |model: &mut Model, index: usize, generator: &mut ChaCha8Rng| {
        let destination = (index % SHARD_COUNT, Stream::Packed(Lifetime::Long), 0);
        model.write_file(destination, first_file + index, draw_file_bytes(generator));
    };
    for shard in 0..SHARD_COUNT {
        let destination = (shard, Stream::Bulk(Lifetime::Long), 0);
        let length_bytes = static_bytes as u64 / SHARD_COUNT as u64;
        model.write_file(destination, first_file + file_count + shard, length_bytes);
    }
    (0..file_count).for_each(|index| replace_file(&mut model, index, &mut generator));

    let mut checkpoints = 0..;
    let mut run_phase = |capacity_multiple: u64| {
        let (start_bytes, start_copied_bytes) = (model.get_written_bytes(), model.copied_bytes);
        while model.get_written_bytes() < start_bytes + capacity_multiple * CAPACITY_BYTES {
            let hot_file_count = file_count / 10;
            let range = match workload {
                Workload::Checkpoint => {
                    model.save_checkpoint(checkpoints.next().unwrap());
                    continue;
                }
                Workload::Skewed if generator.random_bool(0.9) => 0..hot_file_count,
                Workload::Skewed => hot_file_count..file_count,
                Workload::Uniform => 0..file_count,
            };
            replace_file(&mut model, generator.random_range(range), &mut generator);
        }
        let written_bytes = model.get_written_bytes() - start_bytes;
        1.0 + (model.copied_bytes - start_copied_bytes) as f64 / written_bytes as f64
    };
    run_phase(5);
    run_phase(3)
}

fn main() -> Result<(), std::num::ParseIntError> {
    let empty_count = match std::env::args().nth(1) {
        Some(argument) => argument.parse()?,
        None => DEFAULT_EMPTY_SEGMENT_COUNT,
    };
    let create_policy = |name, score, separation| Policy {
        name,
        score,
        separation,
    };
    let score_greedy: fn(f64, f64) -> f64 = |utilization, _| 1.0 - utilization;
    let score_lfs: fn(f64, f64) -> f64 =
        |utilization, age| age * (1.0 - utilization) / (1.0 + utilization);
    let policies = [
        create_policy("greedy", score_greedy, Separation::None),
        create_policy("cost-benefit", score_lfs, Separation::None),
        create_policy("greedy", score_greedy, Separation::Generations),
        create_policy("cost-benefit", score_lfs, Separation::Generations),
        create_policy("space-time", score_victim, Separation::Generations),
        create_policy("greedy", score_greedy, Separation::Prediction),
        create_policy("cost-benefit", score_lfs, Separation::Prediction),
        create_policy("space-time", score_victim, Separation::Prediction),
    ];
    println!("Write amplification at 70 / 85 / 92% full, {empty_count} empty segments (model)\n");
    println!("| Score | Survivors | Checkpoints | Skewed | Uniform |\n|---|---|---|---|---|");
    for policy in policies {
        let cells = std::thread::scope(|scope| {
            [Workload::Checkpoint, Workload::Skewed, Workload::Uniform]
                .map(|workload| {
                    [0.70, 0.85, 0.92].map(|fill| {
                        scope.spawn(move || {
                            measure_amplification(policy, workload, fill, empty_count)
                        })
                    })
                })
                .map(|runs| {
                    runs.map(|run| format!("{:.2}", run.join().unwrap()))
                        .join(" / ")
                })
        });
        let (name, separation) = (policy.name, policy.separation);
        println!("| {name} | {separation:?} | {} |", cells.join(" | "));
    }
    Ok(())
}
