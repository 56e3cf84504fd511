//! Runs this host's ranks, which save, verify, restore and delete checkpoints.

use std::cmp::Reverse;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Barrier, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::breakdown::{Breakdown, RankTimes};
use crate::checkpoint_files::{Checkpoint, DIRECTORY_NAME, RankId};
use crate::content::{FileSpec, create_directory, mix_bits};
use crate::harness::Mounts;
use crate::host_load::measure_host_load;
use crate::hosts::HostGroup;
use crate::parallel::{Progress, StopFlag, run_threads};
use crate::settings::Settings;
use crate::shape::{Shape, Workload};
use crate::slowest_rank::Step;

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

/// Seconds from the barrier until the last call of each kind has returned.
#[derive(Clone, Debug, Serialize)]
pub struct SaveTimes {
    pub create_seconds: f64,
    pub write_seconds: f64,
    pub fsync_seconds: f64,
    /// The checkpoint time.
    pub rename_seconds: f64,
    /// The part of `rename_seconds` in which rank 0 renamed a directory or a shared file.
    pub publish_seconds: Option<f64>,
    /// The time of each job, from its own start.
    pub job_seconds: Vec<f64>,
    #[serde(flatten)]
    pub breakdown: Breakdown,
}

/// Seconds from the barrier until the slowest rank has read each file.
#[derive(Clone, Debug, Serialize)]
pub struct RestoreTimes {
    pub shared_file_seconds: Option<f64>,
    /// The restore time.
    pub rank_file_seconds: f64,
    /// The time of each job, from its own start.
    pub job_seconds: Vec<f64>,
    #[serde(flatten)]
    pub breakdown: Breakdown,
}

fn raise_maxima(maxima: &mut [f64], values: &[f64]) {
    for (maximum, &value) in maxima.iter_mut().zip(values) {
        *maximum = maximum.max(value);
    }
}

/// Runs beside the ranks and gets the time of their barrier.
pub type StartHook<'a> = &'a dyn Fn(Instant) -> Result<()>;

pub struct CheckpointStore<'a> {
    settings: &'a Settings,
    mounts: &'a Mounts,
    hosts: &'a HostGroup,
    /// The checkpoint that is saved next.
    next: Arc<Checkpoint>,
    stored: Vec<Arc<Checkpoint>>,
    /// Of all hosts.
    max_stored_bytes: u64,
    /// The checkpoint that has a file that every rank reads.
    shared_file_number: Option<i64>,
}

impl<'a> CheckpointStore<'a> {
    /// Deletes the checkpoints of earlier runs. Retention will keep at most the bytes of
    /// `max_stored_count` standard checkpoints.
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
        let workload = Workload::new(Shape::Standard, settings, 0);
        Ok(Self {
            settings,
            mounts,
            hosts,
            max_stored_bytes: max_stored_count as u64 * workload.size_bytes(),
            next: Arc::new(Checkpoint {
                number: 1,
                seed: hosts.gather_values(rand::random())?[0],
                workload,
            }),
            stored: Vec::new(),
            shared_file_number: None,
        })
    }

    fn set_next(&mut self, number: i64, workload: Workload) {
        let seed = self.next.seed;
        self.next = Arc::new(Checkpoint {
            number,
            seed,
            workload,
        });
    }

    /// Applies to the following checkpoints. The first workload has the standard shape.
    pub fn set_workload(&mut self, workload: Workload) {
        self.set_next(self.next.number, workload);
    }

    /// Occupies the space of all retained checkpoints. Retention deletes placeholders as it needs
    /// their space, so the fill level is the same from the first checkpoint on.
    pub fn save_placeholders(&mut self) -> Result<()> {
        let size_bytes = self.next.workload.size_bytes();
        let progress = Progress::new("write checkpoints", self.max_stored_bytes);
        let first_number = 1 - (self.max_stored_bytes / size_bytes) as i64;
        self.set_next(first_number, self.next.workload.clone());
        while self.next.number < 1 {
            self.save_checkpoint(&|_| Ok(()))?;
            progress.add_bytes(size_bytes);
        }
        Ok(())
    }

    fn get_latest(&self) -> &Checkpoint {
        (self
            .stored
            .iter()
            .max_by_key(|checkpoint| checkpoint.number))
        .expect("a checkpoint is stored")
    }

    pub fn get_max_stored_bytes(&self) -> u64 {
        self.max_stored_bytes
    }

    /// Returns the host of rank `id`, and the index of its mount there. Consecutive mounts are on different hosts.
    fn locate_rank(&self, checkpoint: &Checkpoint, id: RankId) -> (usize, usize) {
        let hosts = match checkpoint.workload.uses_all_mounts {
            true => self.settings.hosts.get_background_hosts(),
            false => self.settings.hosts.get_rank_hosts(),
        };
        let mount = checkpoint.get_rank(id).mount;
        (hosts.start + mount % hosts.len(), mount / hosts.len())
    }

    fn get_local_mount(&self, checkpoint: &Checkpoint, id: RankId) -> usize {
        self.locate_rank(checkpoint, id).1
    }

    fn list_local_ranks(&self, checkpoint: &Checkpoint) -> Vec<RankId> {
        (checkpoint.list_ranks())
            .filter(|&id| self.locate_rank(checkpoint, id).0 == self.settings.hosts.host_index)
            .collect()
    }

    fn get_rank_roots(&self, checkpoint: &Checkpoint) -> &'a [PathBuf] {
        match checkpoint.workload.uses_all_mounts {
            true => &self.mounts.all,
            false => &self.mounts.savers,
        }
    }

    fn get_writer_root(&self, checkpoint: &Checkpoint, id: RankId) -> &'a Path {
        let roots = self.get_rank_roots(checkpoint);
        &roots[self.get_local_mount(checkpoint, id) % roots.len()]
    }

    /// A mount that did not write the files of rank `id`.
    fn get_reader_root(&self, checkpoint: &Checkpoint, id: RankId) -> &'a Path {
        match self.get_rank_roots(checkpoint) {
            [_] => &self.mounts.churn[0],
            roots => &roots[(self.get_local_mount(checkpoint, id) + 1) % roots.len()],
        }
    }

    fn run_ranks(
        &self,
        checkpoint: &Checkpoint,
        work: impl Fn(RankId) -> Result<()> + Sync,
    ) -> Result<()> {
        let ranks = self.list_local_ranks(checkpoint);
        run_threads(ranks.len(), &StopFlag::default(), |index| {
            work(ranks[index])
        })
        .map(drop)
    }

    /// Each rank runs `prepare`, which returns its mount, waits for the barrier and its start time, runs
    /// `measure`, waits for this host's other ranks, and runs `finish`. `measure` returns the seconds from the
    /// barrier to the end of each step. Returns the maxima of all hosts, the time of each job, and
    /// the breakdown.
    fn measure_ranks<T, const STEP_COUNT: usize>(
        &self,
        checkpoint: &Checkpoint,
        on_start: StartHook,
        steps: [Step; STEP_COUNT],
        prepare: impl Fn(RankId) -> (&'a Path, T) + Sync,
        measure: impl Fn(&mut T, Instant) -> Result<[f64; STEP_COUNT]> + Sync,
        finish: impl Fn(T) -> Result<()> + Sync,
    ) -> Result<([f64; STEP_COUNT], Vec<f64>, Breakdown)> {
        let ranks = self.list_local_ranks(checkpoint);
        let (start_barrier, end_barrier) =
            (Barrier::new(ranks.len() + 1), Barrier::new(ranks.len()));
        let (start, end_flag) = (OnceLock::<Instant>::new(), StopFlag::default());
        let run_rank = |index: usize| {
            let (root, mut state) = prepare(ranks[index]);
            start_barrier.wait();
            let start = *start.wait();
            let delay = Duration::from_secs_f64(checkpoint.get_rank(ranks[index]).start_seconds);
            std::thread::sleep(delay.saturating_sub(start.elapsed()));
            let times = measure(&mut state, start);
            // Verifying or unmapping the content would delay the other ranks.
            end_barrier.wait();
            end_flag.set();
            times.and_then(|times| finish(state).map(|()| (root, times)))
        };
        let (times, load) = std::thread::scope(|scope| {
            let load_probe = scope.spawn(|| measure_host_load(*start.wait(), &end_flag));
            let threads = scope.spawn(|| run_threads(ranks.len(), &StopFlag::default(), run_rank));
            start_barrier.wait();
            // Placeholders are not timed.
            let agreed_start = match checkpoint.number {
                1.. => self.hosts.wait_for_start(),
                _ => Ok(None),
            };
            let start = *start.get_or_init(|| match agreed_start {
                Ok(Some(start)) => start,
                _ => Instant::now(),
            });
            let hook_result = agreed_start.and_then(|_| on_start(start));
            let times = threads.join().expect("a rank panicked");
            // A host may have no rank.
            end_flag.set();
            let load = load_probe.join().expect("the probe panicked");
            hook_result.and(times).map(|times| (times, load))
        })?;
        let local_ranks = Vec::from_iter(ranks.iter().zip(times).map(|(&id, (root, seconds))| {
            let times = RankTimes {
                job: id.job,
                rank: id.index,
                mount: checkpoint.get_rank(id).mount,
                host: self.settings.hosts.host_index,
                step_seconds: seconds.to_vec(),
            };
            (times, root)
        }));
        let local_times = Vec::from_iter(local_ranks.iter().map(|(times, _)| times.clone()));
        let all_ranks = self.hosts.gather_values(local_times)?.concat();
        let jobs = &checkpoint.workload.jobs;
        let (mut step_seconds, mut job_seconds) = ([0.0; STEP_COUNT], vec![0.0_f64; jobs.len()]);
        for rank in &all_ranks {
            raise_maxima(&mut step_seconds, &rank.step_seconds);
            let seconds = &mut job_seconds[rank.job];
            *seconds = seconds.max(rank.get_end_seconds());
        }
        for (seconds, job) in job_seconds.iter_mut().zip(jobs) {
            *seconds -= job.start_seconds();
        }
        let start = *start.wait();
        let breakdown = Breakdown::gather_from_hosts(
            self.hosts,
            &steps,
            start,
            load,
            &local_ranks,
            &all_ranks,
        )?;
        Ok((step_seconds, job_seconds, breakdown))
    }

    /// Creates the directories of the next checkpoint, and returns that of its first job.
    pub fn create_next_directories(&self) -> Result<PathBuf> {
        let get_directory = |job| self.next.get_save_directory(&self.mounts.ranks[0], job);
        (0..self.next.workload.jobs.len())
            .try_for_each(|job| create_directory(&get_directory(job)))
            .map(|()| get_directory(0))
    }

    /// The directory of the latest checkpoint's first job.
    pub fn get_latest_directory(&self) -> PathBuf {
        self.get_latest().get_directory(&self.mounts.ranks[0], 0)
    }

    pub fn save_checkpoint(&mut self, on_start: StartHook) -> Result<SaveTimes> {
        self.create_next_directories()?;
        let checkpoint = self.next.clone();
        let generate_parts = |id: RankId| {
            let root = self.get_writer_root(&checkpoint, id);
            let parts = checkpoint.list_parts(&checkpoint.get_save_directory(root, id.job), id);
            let parts = (parts.into_iter()).map(|part| (part.spec.generate_content(), part));
            (root, Vec::from_iter(parts))
        };
        let (
            [create_seconds, write_seconds, fsync_seconds, rename_seconds],
            job_seconds,
            breakdown,
        ) = self.measure_ranks(
            &checkpoint,
            on_start,
            [
                ("create", false),
                ("write", false),
                ("fsync", false),
                ("rename", true),
            ]
            .map(|(name, locks_directory)| Step {
                name,
                locks_directory,
            }),
            generate_parts,
            |parts, start| {
                parts.iter().try_fold([0.0; 4], |_, (content, part)| {
                    (part.save_content(content, self.settings.write_size_bytes, start))
                        .with_context(|| format!("cannot save {}", part.spec.path.display()))
                })
            },
            |_| Ok(()),
        )?;
        self.stored.push(checkpoint.clone());
        self.set_next(checkpoint.number + 1, checkpoint.workload.clone());
        let publish_seconds = (checkpoint.needs_publication())
            .then(|| self.publish_beside_retention(&checkpoint))
            .transpose()?;
        let add_publication = |seconds: f64| seconds + publish_seconds.unwrap_or(0.0);
        Ok(SaveTimes {
            create_seconds,
            write_seconds,
            fsync_seconds,
            rename_seconds: add_publication(rename_seconds),
            publish_seconds,
            job_seconds: job_seconds.into_iter().map(add_publication).collect(),
            breakdown,
        })
    }

    /// Returns the seconds that the publication took. The ranks' barrier before it is not timed: a
    /// job has its own network for that, whereas the hosts of a benchmark poll files.
    fn publish_beside_retention(&mut self, checkpoint: &Checkpoint) -> Result<f64> {
        let (hosts, root) = (self.hosts, &self.mounts.ranks[0]);
        let publish_jobs = || {
            let start = Instant::now();
            if hosts.is_first_host() {
                (checkpoint.publish_jobs(root))
                    .with_context(|| format!("cannot publish checkpoint {}", checkpoint.number))?;
            }
            anyhow::Ok(start.elapsed().as_secs_f64())
        };
        let seconds = std::thread::scope(|scope| {
            let publisher = scope.spawn(publish_jobs);
            self.apply_retention()?;
            publisher.join().expect("rank 0 panicked")
        })?;
        Ok(hosts.gather_values(seconds)?[0])
    }

    pub fn verify_latest(&self) -> Result<()> {
        self.verify_checkpoint(self.get_latest())
    }

    pub fn verify_stored(&self) -> Result<()> {
        (self.stored.iter()).try_for_each(|checkpoint| self.verify_checkpoint(checkpoint))
    }

    fn verify_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()> {
        self.run_ranks(checkpoint, |id| {
            let directory = checkpoint.get_directory(self.get_reader_root(checkpoint, id), id.job);
            (checkpoint.list_parts(&directory, id).iter())
                .try_for_each(|part| part.verify_content())
        })
    }

    fn get_shared_spec(&self, root: &Path) -> FileSpec {
        FileSpec {
            path: root.join(DIRECTORY_NAME).join("shared"),
            seed: mix_bits(self.next.seed ^ self.next.number as u64),
            size_bytes: self.settings.rank_size_bytes,
        }
    }

    /// Adds a file that every rank reads to the latest checkpoint, through a mount that restores
    /// nothing if possible.
    pub fn save_shared_file(&mut self) -> Result<()> {
        let root = match self.mounts.savers.as_slice() {
            [root] => root,
            _ => &self.mounts.churn[0],
        };
        self.shared_file_number = Some(self.get_latest().number);
        (self.hosts).run_once(|| self.get_shared_spec(root).write_atomically())
    }

    /// Evicts the latest checkpoint from the page caches of its writers, which may restore parts of it.
    pub fn evict_latest(&self) -> Result<()> {
        let checkpoint = self.get_latest();
        self.run_ranks(checkpoint, |id| {
            let directory = checkpoint.get_directory(self.get_writer_root(checkpoint, id), id.job);
            (checkpoint.list_parts(&directory, id).iter())
                .try_for_each(|part| part.spec.open_cold().map(drop))
        })
    }

    /// Each rank reads the shared file, if there is one, and its slices. Verification is not timed.
    pub fn restore_latest(&self, slice_count: usize, on_start: StartHook) -> Result<RestoreTimes> {
        let checkpoint = self.get_latest();
        let shared_count = usize::from(self.shared_file_number == Some(checkpoint.number));
        let allocate_slices = |id| {
            let root = self.get_reader_root(checkpoint, id);
            let spec = self.get_shared_spec(root);
            let range = 0..spec.size_bytes;
            let slices = (std::iter::once((spec.into(), range)).take(shared_count))
                .chain(checkpoint.list_slices(root, id, slice_count))
                // A nonzero value faults the pages in before the barrier.
                .map(|(part, range)| {
                    (
                        part,
                        range.start,
                        vec![1; (range.end - range.start) as usize],
                    )
                });
            (root, Vec::from_iter(slices))
        };
        let ([first_file_seconds, rank_file_seconds], job_seconds, breakdown) = self
            .measure_ranks(
                checkpoint,
                on_start,
                ["first file", "other files"].map(|name| Step {
                    name,
                    locks_directory: false,
                }),
                allocate_slices,
                |slices, start| {
                    let mut end_seconds = Vec::new();
                    for (part, start_bytes, content) in slices {
                        part.load_content(*start_bytes, content, self.settings.write_size_bytes)?;
                        end_seconds.push(start.elapsed().as_secs_f64());
                    }
                    Ok([end_seconds[0], end_seconds[end_seconds.len() - 1]])
                },
                |slices| {
                    slices.iter().try_for_each(|(part, start_bytes, content)| {
                        part.spec.verify_bytes(*start_bytes, content)?;
                        part.verify_file_size()
                    })
                },
            )?;
        Ok(RestoreTimes {
            shared_file_seconds: (shared_count > 0).then_some(first_file_seconds),
            rank_file_seconds,
            breakdown,
            job_seconds,
        })
    }

    /// Keeps what fits of the last three checkpoints and every fifth, then of the placeholders, then
    /// of the others. One that exceeds the whole limit is deleted at once.
    pub fn apply_retention(&mut self) -> Result<()> {
        let latest = self.next.number - 1;
        self.stored.sort_by_key(|checkpoint| {
            let number = checkpoint.number;
            Reverse((number < 1 || is_retained(number, latest), number))
        });
        let mut free_bytes = self.max_stored_bytes;
        let is_expired = |checkpoint: &mut Arc<Checkpoint>| {
            let remaining_bytes = free_bytes.checked_sub(checkpoint.workload.size_bytes());
            free_bytes = remaining_bytes.unwrap_or(free_bytes);
            remaining_bytes.is_none()
        };
        let expired: Vec<_> = self.stored.extract_if(.., is_expired).collect();
        for checkpoint in expired {
            self.run_ranks(&checkpoint, |id| {
                checkpoint.delete_files(self.get_writer_root(&checkpoint, id), id)
            })?;
            self.hosts.run_once(|| {
                (0..checkpoint.workload.jobs.len()).try_for_each(|job| {
                    let directory = checkpoint.get_directory(&self.mounts.ranks[0], job);
                    fs::remove_dir(&directory)
                        .with_context(|| format!("cannot delete {}", directory.display()))
                })
            })?;
        }
        Ok(())
    }
}
