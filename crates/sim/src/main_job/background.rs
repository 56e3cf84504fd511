//! The load beside the checkpoints: paced readers of a corpus, and skewed churn that holds the fill level.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, LogNormal};
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{RenameEntry, RenameMode};
use shinglefs_rpc::run_for_requester;
use tokio::time::{Instant, sleep_until};

use super::competitor::JOB_USER;
use super::options::{MainJobOptions, SCALE};
use crate::Cluster;
use crate::files::{
    Path, create_directory_on, create_path, open_path, write_file,
};
use crate::platform::observer::Observer;

use super::lab::{generate_content, knob};
const READER_COUNT: f64 = 1436.0;
const READER_BYTES_PER_SECOND: f64 = 100e9 / SCALE as f64;
const CHURN_BYTES_PER_SECOND: f64 = 2e9 / SCALE as f64;
const MEAN_FILE_BYTES: f64 = 3e6 / SCALE as f64;
pub(super) const CORPUS_FILE_BYTES: usize = (512 << 20) / SCALE;
pub(super) const READ_BYTES: usize = (8 << 20) / SCALE;
const FILES_PER_DIRECTORY: usize = 512;
/// The files that a mount writes at once.
const WRITER_COUNT: usize = 64;
const WINDOW_SECONDS: usize = 10;

#[derive(Default)]
struct Statistics {
    start_time_ms: u64,
    read_latencies_ms: Vec<u64>,
    read_bytes_by_second: Vec<usize>,
    read_bytes_by_reader: BTreeMap<usize, usize>,
    competing_call_count: usize,
    competing_bytes: usize,
    churn_bytes: usize,
    max_replacement_ms: u64,
}

/// A file's index selects its directory and its content. Each reader has two files, which come first.
#[derive(Clone)]
pub(super) struct Background {
    directories: Arc<Vec<InodeId>>,
    pub sizes_bytes: Arc<Vec<usize>>,
    reader_count: usize,
    observer: Arc<Observer>,
    statistics: Arc<Mutex<Statistics>>,
}

impl Background {
    pub fn create_files(cluster: &mut Cluster, options: &MainJobOptions) -> Self {
        let mut generator = ChaCha8Rng::seed_from_u64(0);
        let drive_count = options.node_count * options.drives_per_node;
        let capacity_bytes = drive_count as u64
            * u64::from(options.zones_per_drive)
            * cluster.get_parameters().max_segment_payload_bytes()
            / 10;
        let live_bytes = (capacity_bytes * options.fill_percent / 100) as usize;
        let reader_count = (READER_COUNT * options.get_load_share()).round() as usize;
        let mut sizes_bytes = vec![CORPUS_FILE_BYTES; 2 * reader_count];
        let distribution = LogNormal::new(MEAN_FILE_BYTES.ln() - 0.5, 1.0).expect("it is finite");
        let mut total_bytes = sizes_bytes.iter().sum::<usize>();
        while total_bytes < live_bytes || sizes_bytes.len() < 2 * reader_count + FILES_PER_DIRECTORY
        {
            let factor = if (sizes_bytes.len() - 2 * reader_count) % 2 == 0 { 1.0 } else { 9.0 };
            sizes_bytes.push((factor * distribution.sample(&mut generator)) as usize);
            total_bytes += sizes_bytes[sizes_bytes.len() - 1];
        }
        let shard_count = options.shard_count;
        let directory_count =
            (sizes_bytes.len() / FILES_PER_DIRECTORY + 1).next_multiple_of(shard_count.into());
        let directories = cluster.run_on_client(0, async move |client| {
            let mut directories = Vec::new();
            for (index, shard) in (0..directory_count).zip((0..shard_count).cycle()) {
                let path = create_path(InodeId::ROOT, index);
                directories.push(match crate::files::find_inode(&client, &path).await.unwrap() {
                    Some(inode) => inode,
                    None => create_directory_on(&client, &path, shard).await,
                });
            }
            directories
        });
        let background = Self {
            directories: Arc::new(directories),
            sizes_bytes: Arc::new(sizes_bytes),
            reader_count,
            observer: cluster.observer.clone(),
            statistics: Arc::default(),
        };
        if options.background_mount_count > 0 && !super::lab::has_image() {
            let all_files = Vec::from_iter(0..background.sizes_bytes.len());
            background.write_files(cluster, options, &all_files, false);
            let age_bytes = (capacity_bytes - live_bytes as u64) * options.age_percent / 100;
            let file_count = (age_bytes as f64 / MEAN_FILE_BYTES / 1.088) as usize;
            let files =
                Vec::from_iter((0..file_count).map(|_| background.choose_file(&mut generator)));
            background.write_files(cluster, options, &files, true);
        }
        background
    }

    pub fn count_corpus_files(&self) -> usize {
        2 * self.reader_count
    }

    pub fn record_competing_call(&self, length_bytes: usize) {
        let mut statistics = self.statistics.lock();
        statistics.competing_call_count += 1;
        statistics.competing_bytes += length_bytes;
    }

    pub fn get_path(&self, index: usize) -> Path {
        create_path(self.directories[index % self.directories.len()], index)
    }

    /// Nine of ten replacements hit a tenth of the small files.
    fn choose_file(&self, generator: &mut ChaCha8Rng) -> usize {
        let first_index = 2 * self.reader_count;
        // Every second file is hot, and a ninth as long as the others.
        let offset = usize::from(generator.random_bool(0.011));
        first_index + generator.random_range(0..self.sizes_bytes.len() - first_index - 2) / 2 * 2 + offset
    }

    async fn write_file(&self, client: &Client, index: usize, is_replacement: bool) {
        let content = generate_content(index as u64, self.sizes_bytes[index]);
        let target = self.get_path(index);
        if !is_replacement {
            return write_file(client, &target, &content).await.unwrap();
        }
        let source = create_path(target.0, format!("{}.tmp", self.observer.generate_id()));
        write_file(client, &source, &content).await.unwrap();
        let rename = RenameEntry {
            source_parent: source.0,
            source_name: source.1,
            target_parent: target.0,
            target_name: target.1,
            mode: RenameMode::Replace,
        };
        client.rename_entry(rename).await.unwrap();
    }

    fn write_files(
        &self,
        cluster: &mut Cluster,
        options: &MainJobOptions,
        indexes: &[usize],
        is_replacement: bool,
    ) {
        let mount_count = options.background_mount_count.min(self.directories.len());
        // Each batch ends within the cluster's timeout for progress.
        for batch in indexes.chunks(20_000) {
            let tasks = Vec::from_iter((0..mount_count).map(|mount| {
                let is_own = |index: &usize| index % self.directories.len() % mount_count == mount;
                let indexes = Vec::from_iter(batch.iter().copied().filter(is_own));
                let background = self.clone();
                cluster.spawn_on_client(options.rank_mount_count + mount, async move |client| {
                    let write_file = |index| background.write_file(&client, index, is_replacement);
                    (stream::iter(indexes).for_each_concurrent(WRITER_COUNT, write_file)).await
                })
            }));
            for task in tasks {
                cluster.wait_for_task("filling the cluster", task);
            }
            eprintln!("batch of {} at {}", indexes.len(), cluster.observer.get_time_ms());
        }
    }

    pub fn start_tasks(&self, cluster: &Cluster, options: &MainJobOptions) {
        self.statistics.lock().start_time_ms = self.observer.get_time_ms();
        let mount_count = options.background_mount_count;
        let mounts = options.rank_mount_count..options.rank_mount_count + mount_count;
        for (reader, mount) in (0..self.reader_count).zip(mounts.clone().cycle()) {
            cluster.spawn_on_client(mount, |client| {
                run_for_requester(JOB_USER, self.clone().run_reader(client, reader))
            });
        }
        let bytes_per_second = CHURN_BYTES_PER_SECOND * options.get_load_share();
        for mount in mounts.rev() {
            let bytes_per_second = knob("CHURN", 1.0) * bytes_per_second / mount_count as f64;
            cluster.spawn_on_client(mount, |client| {
                run_for_requester(JOB_USER, self.clone().run_churn(client, bytes_per_second))
            });
        }
    }

    async fn run_reader(self, client: Client, reader: usize) {
        let interval =
            Duration::from_secs_f64(READ_BYTES as f64 * READER_COUNT / READER_BYTES_PER_SECOND);
        let phase = reader as f64 / self.reader_count as f64;
        let mut read_time = Instant::now() + interval.mul_f64(phase);
        // Readers that read their first files whole would all change files at once.
        let mut length_bytes = (CORPUS_FILE_BYTES as f64 * phase) as usize;
        for index in [reader, self.reader_count + reader].into_iter().cycle() {
            let expected = generate_content(index as u64, CORPUS_FILE_BYTES);
            let mut file = None;
            for offset in (0..length_bytes).step_by(READ_BYTES) {
                sleep_until(read_time).await;
                read_time += interval;
                let start_time_ms = self.observer.get_time_ms();
                if file.is_none() {
                    file = open_path(&client, &self.get_path(index)).await.unwrap();
                }
                let read = file.as_ref().unwrap().read(offset as u64, READ_BYTES);
                let is_expected = read.await.unwrap().concat() == expected[offset..][..READ_BYTES];
                assert!(is_expected, "P5: file {index} has wrong bytes at {offset}");
                let (time_ms, mut statistics) =
                    (self.observer.get_time_ms(), self.statistics.lock());
                statistics.read_latencies_ms.push(time_ms - start_time_ms);
                let second = (time_ms - statistics.start_time_ms) as usize / 1000;
                statistics.read_bytes_by_second.resize(second + 1, 0);
                statistics.read_bytes_by_second[second] += READ_BYTES;
                *statistics.read_bytes_by_reader.entry(reader).or_default() += READ_BYTES;
            }
            length_bytes = CORPUS_FILE_BYTES;
        }
    }

    async fn run_churn(self, client: Client, bytes_per_second: f64) {
        let mut generator = client.cluster().environment().create_generator();
        let mut write_time = Instant::now();
        let choose_file = || {
            let index = self.choose_file(&mut generator);
            write_time +=
                Duration::from_secs_f64(self.sizes_bytes[index] as f64 / bytes_per_second);
            (index, write_time)
        };
        let (background, client) = (&self, &client);
        let replace_file = |(index, write_time)| async move {
            sleep_until(write_time).await;
            let start_time_ms = background.observer.get_time_ms();
            background.write_file(client, index, true).await;
            let duration_ms = background.observer.get_time_ms() - start_time_ms;
            let mut statistics = background.statistics.lock();
            statistics.churn_bytes += background.sizes_bytes[index];
            statistics.max_replacement_ms = statistics.max_replacement_ms.max(duration_ms);
        };
        (stream::repeat_with(choose_file).for_each_concurrent(WRITER_COUNT, replace_file)).await
    }

    fn get_reader_pace(&self) -> f64 {
        READER_BYTES_PER_SECOND * self.reader_count as f64 / READER_COUNT
    }

    /// Returns the readers' percentage of their pace, given their bytes in each of some seconds.
    fn compute_reader_percent(&self, counts: &[usize]) -> f64 {
        100.0 * counts.iter().sum::<usize>() as f64 / (self.get_reader_pace() * counts.len() as f64)
    }

    /// Returns that percentage for the worst window of the complete seconds so far.
    pub fn find_worst_reader_percent(&self) -> f64 {
        let statistics = self.statistics.lock();
        let seconds = (self.observer.get_time_ms() - statistics.start_time_ms) as usize / 1000;
        let mut counts = statistics.read_bytes_by_second.clone();
        counts.resize(seconds, 0);
        let percents =
            (counts.windows(WINDOW_SECONDS)).map(|window| self.compute_reader_percent(window));
        percents.fold(f64::NAN, f64::min)
    }

    /// Describes the paces and latencies since [`Self::start_tasks`].
    pub fn summarize(&self, options: &MainJobOptions) -> String {
        let worst_percent = self.find_worst_reader_percent();
        let mut statistics = self.statistics.lock();
        let seconds = (self.observer.get_time_ms() - statistics.start_time_ms) as usize / 1000;
        statistics.read_latencies_ms.sort_unstable();
        statistics.read_bytes_by_second.resize(seconds, 0);
        let latencies_ms = &statistics.read_latencies_ms;
        let Some(max_latency_ms) = latencies_ms.last() else {
            return "no readers and no churn".to_owned();
        };
        let reader_pace = self.get_reader_pace();
        let get_percent = |counts: &[usize]| self.compute_reader_percent(counts);
        let periods = statistics.read_bytes_by_second.chunks(WINDOW_SECONDS);
        let period_percents = Vec::from_iter(periods.map(get_percent));
        let churn_pace = CHURN_BYTES_PER_SECOND * options.get_load_share();
        let min_reader_bytes = statistics.read_bytes_by_reader.values().min().unwrap_or(&0);
        format!(
            "readers: {:.1}% of their pace, {worst_percent:.1}% in the worst {WINDOW_SECONDS} s, p99 {} ms, longest read {max_latency_ms} ms\n\
             readers in each {WINDOW_SECONDS} s: {period_percents:.0?}%\n\
             churn: {:.1}% of its pace, longest replacement {} ms\n\
             slowest reader: {:.1}% of its pace; competitor: {} calls/s, {:.1} MB/s",
            get_percent(&statistics.read_bytes_by_second),
            latencies_ms[latencies_ms.len() * 99 / 100],
            100.0 * statistics.churn_bytes as f64 / (churn_pace * seconds as f64),
            statistics.max_replacement_ms,
            100.0 * (min_reader_bytes * self.reader_count) as f64 / (reader_pace * seconds as f64),
            statistics.competing_call_count / seconds,
            statistics.competing_bytes as f64 / 1e6 / seconds as f64,
        )
    }
}
