//! Saves, verifies, restores and expires checkpoints: one directory each, one file per rank.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Barrier, OnceLock};
use std::time::Instant;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::content::{FileSpec, VerifyingReader, create_directory, mix_bits};
use crate::harness::Mounts;
use crate::hosts::HostGroup;
use crate::parallel::{Progress, StopFlag, run_threads};
use crate::settings::Settings;

const DIRECTORY_NAME: &str = "checkpoints";
const RECENT_COUNT: i64 = 3;
const MILESTONE_INTERVAL: i64 = 5;

/// Whether retention keeps checkpoint `number` after checkpoint `latest` is saved.
fn is_retained(number: i64, latest: i64) -> bool {
    latest - number < RECENT_COUNT || number % MILESTONE_INTERVAL == 0
}

/// The largest number of checkpoints that retention keeps in a run of `checkpoint_count`.
pub fn count_retained(checkpoint_count: usize) -> usize {
    let latest = checkpoint_count as i64;
    (1..=latest)
        .filter(|&number| is_retained(number, latest))
        .count()
}

/// Seconds from the barrier until the slowest rank has finished each step.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SaveTimes {
    pub create_seconds: f64,
    pub write_seconds: f64,
    pub fsync_seconds: f64,
    /// The checkpoint time.
    pub rename_seconds: f64,
}

/// Seconds from the barrier until the slowest rank has read each file.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RestoreTimes {
    pub shared_file_seconds: f64,
    /// The restore time.
    pub rank_file_seconds: f64,
}

/// Releases all threads at once, and reports the time at which the first one was released.
struct StartBarrier {
    barrier: Barrier,
    start: OnceLock<Instant>,
}

impl StartBarrier {
    fn new(thread_count: usize) -> Self {
        Self {
            barrier: Barrier::new(thread_count),
            start: OnceLock::new(),
        }
    }

    fn wait(&self) -> Instant {
        self.barrier.wait();
        *self.start.get_or_init(Instant::now)
    }
}

fn find_slowest<const STEP_COUNT: usize>(times: &[[f64; STEP_COUNT]]) -> [f64; STEP_COUNT] {
    std::array::from_fn(|step| times.iter().map(|rank| rank[step]).fold(0.0, f64::max))
}

pub struct CheckpointStore<'a> {
    settings: &'a Settings,
    mounts: &'a Mounts,
    hosts: &'a HostGroup,
    /// Makes the content differ from that of earlier runs.
    run_seed: u64,
    /// The number of the checkpoint that is saved next, from 1.
    next_number: i64,
    /// Oldest first. Numbers below 1 are placeholders for the checkpoints of an earlier job.
    stored_numbers: Vec<i64>,
    max_stored_count: usize,
}

impl<'a> CheckpointStore<'a> {
    /// Deletes the checkpoints of earlier runs. Retention will keep at most `max_stored_count`.
    pub fn create(
        settings: &'a Settings,
        mounts: &'a Mounts,
        hosts: &'a HostGroup,
        max_stored_count: usize,
    ) -> Result<Self> {
        let directory = mounts.ranks[0].join(DIRECTORY_NAME);
        hosts.run_once(|| {
            if directory.exists() {
                fs::remove_dir_all(&directory)
                    .with_context(|| format!("cannot delete {}", directory.display()))?;
            }
            create_directory(&directory)
        })?;
        let run_seed = rand::random();
        Ok(Self {
            settings,
            mounts,
            hosts,
            run_seed,
            next_number: 1,
            stored_numbers: Vec::new(),
            max_stored_count,
        })
    }

    /// Occupies the space of all retained checkpoints. Retention deletes one placeholder for each
    /// checkpoint that it adds, so the fill level is the same from the first checkpoint on.
    pub fn save_placeholders(&mut self) -> Result<()> {
        let size_bytes = self.settings.checkpoint_size_bytes();
        let progress = Progress::new(
            "write checkpoints",
            self.max_stored_count as u64 * size_bytes,
        );
        self.next_number = 1 - self.max_stored_count as i64;
        while self.next_number < 1 {
            self.save_checkpoint(|_| Ok(()))?;
            progress.add_bytes(size_bytes);
        }
        Ok(())
    }

    fn get_directory(root: &Path, number: i64) -> PathBuf {
        root.join(format!("{DIRECTORY_NAME}/step{number:+05}"))
    }

    fn get_spec(&self, root: &Path, number: i64, rank: usize) -> FileSpec {
        let rank = self.settings.hosts.host_index * self.settings.rank_count + rank;
        FileSpec {
            path: Self::get_directory(root, number).join(format!("rank-{rank:05}")),
            seed: mix_bits(mix_bits(self.run_seed ^ number as u64) ^ rank as u64),
            size_bytes: self.settings.rank_size_bytes,
        }
    }

    fn get_mount_index(&self, rank: usize) -> usize {
        rank * self.mounts.ranks.len() / self.settings.rank_count
    }

    fn get_writer_root(&self, rank: usize) -> &Path {
        &self.mounts.ranks[self.get_mount_index(rank)]
    }

    /// A mount that did not write the file of `rank`.
    fn get_reader_root(&self, rank: usize) -> &Path {
        match self.mounts.ranks.len() {
            1 => &self.mounts.churn[0],
            count => &self.mounts.ranks[(self.get_mount_index(rank) + 1) % count],
        }
    }

    fn run_ranks<T: Send>(&self, work: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
        run_threads(self.settings.rank_count, &StopFlag::default(), work)
    }

    /// Creates the directory of the next checkpoint.
    pub fn create_next_directory(&self) -> Result<PathBuf> {
        let directory = Self::get_directory(&self.mounts.ranks[0], self.next_number);
        create_directory(&directory).map(|()| directory)
    }

    /// Saves the next checkpoint. `on_start` runs beside the ranks and gets the barrier's time.
    pub fn save_checkpoint(
        &mut self,
        on_start: impl FnOnce(Instant) -> Result<()>,
    ) -> Result<SaveTimes> {
        self.create_next_directory()?;
        let barrier = StartBarrier::new(self.settings.rank_count + 1);
        let save_rank = |rank| {
            let spec = self.get_spec(self.get_writer_root(rank), self.next_number, rank);
            let content = spec.generate_content();
            let start = barrier.wait();
            let times = save_file(&spec.path, &content, self.settings.write_size_bytes, start);
            // Freeing the content unmaps memory, which would delay the ranks that still write.
            Ok((
                times.with_context(|| format!("cannot save {}", spec.path.display()))?,
                content,
            ))
        };
        let (times, _contents): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
            let ranks = scope.spawn(|| self.run_ranks(save_rank));
            // Placeholders are not timed.
            let is_timed = self.next_number >= 1;
            let agreed_start = is_timed.then(|| self.hosts.wait_for_start()).transpose();
            if let Ok(Some(Some(start))) = agreed_start {
                barrier.start.get_or_init(|| start);
            }
            let start = barrier.wait();
            agreed_start?;
            on_start(start)?;
            ranks.join().expect("a rank panicked")
        })?
        .into_iter()
        .unzip();
        self.stored_numbers.push(self.next_number);
        self.next_number += 1;
        let times = self.hosts.gather_values(find_slowest(&times))?;
        let [create_seconds, write_seconds, fsync_seconds, rename_seconds] = find_slowest(&times);
        Ok(SaveTimes {
            create_seconds,
            write_seconds,
            fsync_seconds,
            rename_seconds,
        })
    }

    pub fn verify_latest(&self) -> Result<()> {
        self.verify_checkpoint(self.next_number - 1)
    }

    pub fn verify_stored(&self) -> Result<()> {
        self.stored_numbers
            .iter()
            .try_for_each(|&number| self.verify_checkpoint(number))
    }

    fn verify_checkpoint(&self, number: i64) -> Result<()> {
        let verify_rank = |rank| {
            VerifyingReader::open(self.get_spec(self.get_reader_root(rank), number, rank), 0)?
                .verify_to_end()
        };
        self.run_ranks(verify_rank).map(drop)
    }

    fn get_shared_spec(&self, root: &Path) -> FileSpec {
        let spec = self.get_spec(root, self.next_number - 1, self.settings.rank_count);
        FileSpec {
            path: root.join(DIRECTORY_NAME).join("shared"),
            ..spec
        }
    }

    /// Replaces the file that every rank reads, through a mount that restores nothing if possible.
    pub fn save_shared_file(&self) -> Result<()> {
        let roots = if self.mounts.ranks.len() == 1 {
            &self.mounts.ranks
        } else {
            &self.mounts.churn
        };
        self.get_shared_spec(&roots[0]).write_atomically()
    }

    /// Each rank reads the shared file and its own file, then verifies both outside the timing.
    pub fn restore_latest(&self) -> Result<RestoreTimes> {
        let barrier = StartBarrier::new(self.settings.rank_count);
        let restore_rank = |rank| {
            let root = self.get_reader_root(rank);
            let specs = [
                self.get_shared_spec(root),
                self.get_spec(root, self.next_number - 1, rank),
            ];
            // A nonzero value faults the pages in before the barrier.
            let mut contents = specs
                .each_ref()
                .map(|spec| vec![1; spec.size_bytes as usize + 1]);
            let start = barrier.wait();
            let mut times = [0.0; 2];
            let result = (0..specs.len()).try_for_each(|index| {
                let path = &specs[index].path;
                load_file(path, &mut contents[index], self.settings.write_size_bytes)
                    .with_context(|| format!("cannot read {}", path.display()))?;
                times[index] = start.elapsed().as_secs_f64();
                anyhow::Ok(())
            });
            barrier.wait();
            result?;
            for (spec, content) in specs.iter().zip(&contents) {
                spec.verify_size(content.len() as u64)?;
                spec.verify_bytes(0, content)?;
            }
            Ok(times)
        };
        let [shared_file_seconds, rank_file_seconds] = find_slowest(&self.run_ranks(restore_rank)?);
        Ok(RestoreTimes {
            shared_file_seconds,
            rank_file_seconds,
        })
    }

    /// Keeps the last three checkpoints and every fifth, then deletes the oldest beyond the limit.
    pub fn apply_retention(&mut self) -> Result<()> {
        let latest = self.next_number - 1;
        let (mut retained, mut expired): (Vec<i64>, Vec<i64>) = (self.stored_numbers.iter())
            .partition(|&&number| number < 1 || is_retained(number, latest));
        expired.extend(retained.drain(..retained.len().saturating_sub(self.max_stored_count)));
        self.stored_numbers = retained;
        for number in expired {
            self.run_ranks(|rank| {
                let path = self.get_spec(self.get_writer_root(rank), number, rank).path;
                fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))
            })?;
            let directory = Self::get_directory(&self.mounts.ranks[0], number);
            self.hosts.run_once(|| {
                fs::remove_dir(&directory)
                    .with_context(|| format!("cannot delete {}", directory.display()))
            })?;
        }
        Ok(())
    }
}

/// Returns the seconds from `start` to the end of create, write, fsync and rename.
fn save_file(
    path: &Path,
    content: &[u8],
    write_size_bytes: usize,
    start: Instant,
) -> io::Result<[f64; 4]> {
    let get_seconds = || start.elapsed().as_secs_f64();
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create_new(&temporary_path)?;
    let create_seconds = get_seconds();
    content
        .chunks(write_size_bytes)
        .try_for_each(|chunk| file.write_all(chunk))?;
    let write_seconds = get_seconds();
    file.sync_all()?;
    let fsync_seconds = get_seconds();
    drop(file);
    fs::rename(&temporary_path, path)?;
    Ok([create_seconds, write_seconds, fsync_seconds, get_seconds()])
}

/// Reads until the end of the file or of `content`, and truncates `content` to the bytes read.
fn load_file(path: &Path, content: &mut Vec<u8>, read_size_bytes: usize) -> io::Result<()> {
    let mut file = File::open(path)?;
    let mut length_bytes = 0;
    loop {
        let end = content.len().min(length_bytes + read_size_bytes);
        match file.read(&mut content[length_bytes..end])? {
            0 => break,
            read_bytes => length_bytes += read_bytes,
        }
    }
    content.truncate(length_bytes);
    Ok(())
}
