//! Unpaced reads with no other load, like `shinglefs bench corpus` and the hot file of `bench job-start`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_rpc::run_for_requester;

use super::background::{Background, READ_BYTES};
use super::checkpoint::RANK_BYTES;
use super::competitor::JOB_USER;
use super::drive_meter::DriveMeter;
use super::options::{MainJobOptions, SCALE};
use super::{WARM_UP_DURATION, create_cluster};
use crate::Cluster;
use crate::files::{Path, create_path, generate_content, open_path, write_file};

const DEPLOYMENT_DRIVE_COUNT: f64 = 1840.0;
const READERS_PER_DRIVE: usize = 4;
/// Small files are this fraction of the churn's files.
const SMALL_FILE_DIVISOR: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum ReadPattern {
    /// The corpus, the least recently read file first
    Large,
    /// The churn's files in shuffled order, each once
    Mixed,
    /// The smallest eighth of those
    Small,
    /// One file of a rank's size, on all mounts at once
    HotFile,
}

/// What the readers of a file set share.
#[derive(Default)]
struct Progress {
    idle_files: VecDeque<usize>,
    read_bytes: usize,
    file_count: usize,
}

/// Prints the rate of `pattern` during at most one interval of `options`.
pub fn run_read_benchmark(options: MainJobOptions, pattern: ReadPattern) {
    let (mut cluster, background) = create_cluster(&options);
    cluster.run_for(WARM_UP_DURATION);
    match pattern {
        ReadPattern::HotFile => measure_hot_file(&mut cluster, &options),
        _ => measure_file_set(&mut cluster, &options, &background, pattern),
    }
}

/// Reads the file at `path`, and calls `record_read` with the length of each call.
async fn verify_file(client: &Client, path: &Path, content: &[u8], record_read: impl Fn(usize)) {
    let file = open_path(client, path).await.unwrap().unwrap();
    for (offset, expected) in (0..).step_by(READ_BYTES).zip(content.chunks(READ_BYTES)) {
        let actual = file.read(offset, expected.len()).await.unwrap().concat();
        assert!(actual == expected, "P5: {path:?} is wrong at {offset}");
        record_read(expected.len());
    }
}

fn measure_hot_file(cluster: &mut Cluster, options: &MainJobOptions) {
    let path = create_path(InodeId::ROOT, "hot-file");
    let size_bytes = (RANK_BYTES as f64 * options.size_factor) as usize;
    let file = Arc::new((path, generate_content(0, size_bytes)));
    let written = file.clone();
    cluster.run_on_client(0, async move |client| {
        write_file(&client, &written.0, &written.1).await.unwrap();
    });
    let (meter, start_time_ms) = (DriveMeter::start(cluster), cluster.observer.get_time_ms());
    let tasks = Vec::from_iter((0..options.rank_mount_count).map(|mount| {
        let file = file.clone();
        cluster.spawn_on_client(mount, async move |client| {
            run_for_requester(JOB_USER, verify_file(&client, &file.0, &file.1, drop)).await
        })
    }));
    for task in tasks {
        cluster.wait_for_task("a reader", task);
    }
    let link_seconds = (options.rank_mount_count * size_bytes) as f64
        / (options.node_count as f64 * options.get_link_bytes_per_second());
    println!(
        "slowest mount: {} ms; the nodes' links need {:.0} ms\n{}",
        cluster.observer.get_time_ms() - start_time_ms,
        link_seconds * 1e3,
        meter.summarize(cluster)
    );
}

fn measure_file_set(
    cluster: &mut Cluster,
    options: &MainJobOptions,
    background: &Background,
    pattern: ReadPattern,
) {
    let (corpus_count, is_cyclic) = (
        background.count_corpus_files(),
        pattern == ReadPattern::Large,
    );
    let mut files = Vec::from_iter(match is_cyclic {
        true => 0..corpus_count,
        false => corpus_count..background.sizes_bytes.len(),
    });
    if pattern == ReadPattern::Small {
        files.sort_by_key(|&index| background.sizes_bytes[index]);
        files.truncate(files.len() / SMALL_FILE_DIVISOR);
    }
    files.shuffle(&mut ChaCha8Rng::seed_from_u64(options.seed));
    let drive_count = options.node_count * options.drives_per_node;
    let mount_count = options.rank_mount_count + options.background_mount_count;
    let reader_count = ((crate::knob("RPD", READERS_PER_DRIVE as f64) as usize) * drive_count).min(files.len() / 2);
    let progress = Arc::new(Mutex::new(Progress {
        idle_files: files.into(),
        ..Progress::default()
    }));
    for mount in 0..mount_count {
        cluster.spawn_on_client(mount, |client| {
            let readers = (mount..reader_count).step_by(mount_count).map(|_| {
                read_files(
                    client.clone(),
                    background.clone(),
                    progress.clone(),
                    is_cyclic,
                )
            });
            run_for_requester(JOB_USER, join_all(readers))
        });
    }
    // The measurement starts, as it ends, with full prefetch buffers.
    cluster.run_for(WARM_UP_DURATION * u32::from(is_cyclic) + Duration::from_millis(300));
    let get_counts = || {
        let progress = progress.lock();
        [progress.read_bytes as f64, progress.file_count as f64]
    };
    let (meter, start_counts, mut elapsed_ms) = (DriveMeter::start(cluster), get_counts(), 0);
    while elapsed_ms < options.interval_seconds * 1000 && !progress.lock().idle_files.is_empty() {
        cluster.run_step();
        elapsed_ms += 1;
    }
    let [bytes_per_second, files_per_second] =
        [0, 1].map(|index| (get_counts()[index] - start_counts[index]) * 1e3 / elapsed_ms as f64);
    let factor = DEPLOYMENT_DRIVE_COUNT / drive_count as f64;
    println!(
        "{reader_count} readers for {elapsed_ms} ms: {:.1} MB/s; extrapolated: {:.0} GB/s, {:.0} files/s\n{}",
        bytes_per_second / 1e6,
        bytes_per_second * factor * SCALE as f64 / 1e9,
        files_per_second * factor,
        meter.summarize(cluster)
    );
}

async fn read_files(
    client: Client,
    background: Background,
    progress: Arc<Mutex<Progress>>,
    is_cyclic: bool,
) {
    let take_file = || progress.lock().idle_files.pop_front();
    while let Some(index) = take_file() {
        let content = generate_content(index as u64, background.sizes_bytes[index]);
        let record_read = |length_bytes| progress.lock().read_bytes += length_bytes;
        verify_file(&client, &background.get_path(index), &content, record_read).await;
        let mut progress = progress.lock();
        progress.file_count += 1;
        progress.idle_files.extend(is_cyclic.then_some(index));
    }
}
