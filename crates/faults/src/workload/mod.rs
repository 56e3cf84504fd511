//! The three phases of the workload: prepare, run and read back. They need only mount paths.

mod recorder;
mod worker;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use shinglefs_protocol::InodeId;

pub use self::recorder::ROOT_NAME;
use self::recorder::{Mount, Recorder};
pub(crate) use self::worker::ROLES;
use self::worker::{DIRECTORY_COUNT, Worker};
use crate::check::list_final_reads;
use crate::history::{History, HistoryWriter};

/// The threads that prepare the files or read them back.
const BULK_THREAD_COUNT: u8 = 12;
const MAX_MKDIR_COUNT: usize = 300;

#[derive(Clone, Debug, clap::Args)]
pub struct ClientOptions {
    /// A mount point on this host; repeat it for up to 20 mounts
    #[arg(long = "mount", required = true)]
    pub mounts: Vec<PathBuf>,
    /// The directory of this host's history files, outside the mounts
    #[arg(long)]
    pub history: PathBuf,
    /// A number that no other host and no other run of this command on the filesystem uses
    #[arg(long, default_value_t = 0)]
    pub client_id: u8,
}

impl ClientOptions {
    /// A failed operation is only recorded, so without this check a wrong path would go unnoticed.
    fn check_mounts(&self) -> Result<()> {
        for mount in &self.mounts {
            let root = mount.join(ROOT_NAME);
            fs::read_dir(&root).with_context(|| {
                format!(
                    "--mount {} must be a mount on which `fault-test prepare` has run: cannot open {}",
                    mount.display(),
                    root.display()
                )
            })?;
        }
        Ok(())
    }

    fn list_mounts(&self) -> Vec<Mount> {
        let create_mount = |(index, path): (usize, &PathBuf)| Mount {
            name: format!("{}.{index}", self.client_id),
            path: path.clone(),
        };
        self.mounts.iter().enumerate().map(create_mount).collect()
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadOptions {
    #[command(flatten)]
    pub client: ClientOptions,
    /// The number of churned files, of mean size 256 KiB, which sets the fill level
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    pub churn_file_count: u64,
    /// The number of metadata shards that the directories must be spread over
    #[arg(long, default_value_t = 4)]
    pub shard_count: usize,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// Runs each task on its own thread, and returns the first error.
fn run_threads(tasks: impl Iterator<Item = impl FnOnce() -> Result<()> + Send>) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = tasks.map(|task| scope.spawn(task)).collect();
        (threads.into_iter()).try_for_each(|thread| thread.join().expect("a worker panicked"))
    })
}

/// Recreates each directory until it is on an unused shard, as long as there is one.
/// The rejected ones remain, because their shard would otherwise be chosen again.
fn create_directories(root: &Path, shard_count: usize) -> Result<()> {
    fs::create_dir(root)?;
    let mut shards = BTreeSet::new();
    let mut index = 0;
    let rejected_root = root.with_extension("rejected");
    fs::create_dir(&rejected_root)?;
    for attempt_index in 0..MAX_MKDIR_COUNT {
        let path = root.join(index.to_string());
        fs::create_dir(&path)?;
        if shards.len() == shard_count || shards.insert(InodeId(path.metadata()?.ino()).shard()) {
            index += 1;
        } else {
            fs::rename(&path, rejected_root.join(attempt_index.to_string()))?;
        }
        if index == DIRECTORY_COUNT {
            return Ok(());
        }
    }
    bail!("new directories are on {shards:?} only, but --shard-count is {shard_count}")
}

/// Creates the directories and files, then replaces as many files again to fragment the segments.
pub fn prepare_files(options: &WorkloadOptions) -> Result<()> {
    let mounts = &options.client.mounts;
    create_directories(&mounts[0].join(ROOT_NAME), options.shard_count)
        .with_context(|| format!("cannot create the directories in {}", mounts[0].display()))?;
    run_threads((0..BULK_THREAD_COUNT).map(|thread| {
        move || {
            let mount_index = usize::from(thread) % mounts.len();
            let mut worker = Worker::new(options, "prepare", mount_index, thread)?;
            if thread == 0 {
                worker.create_shared_files()?;
            }
            let mut indexes =
                (u64::from(thread)..options.churn_file_count).step_by(BULK_THREAD_COUNT.into());
            (indexes.clone()).try_for_each(|index| worker.replace_churn_file(index))?;
            indexes.try_for_each(|_| worker.replace_random_churn_file())
        }
    }))
}

/// Runs every role on every mount until `is_stopped` returns true.
pub fn run_workload(options: &WorkloadOptions, is_stopped: impl Fn() -> bool + Sync) -> Result<()> {
    options.client.check_mounts()?;
    let mut workers = Vec::new();
    for mount_index in 0..options.client.mounts.len() {
        for (role, step, max_delay_ms) in ROLES {
            let thread = u8::try_from(usize::from(BULK_THREAD_COUNT) + workers.len())
                .context("too many mounts for one client id")?;
            let worker = Worker::new(options, role, mount_index, thread)?;
            workers.push((worker, step, max_delay_ms));
        }
    }
    let is_stopped = &is_stopped;
    run_threads(workers.into_iter().map(|(mut worker, step, max_delay_ms)| {
        move || {
            while !is_stopped() {
                step(&mut worker)?;
                worker.sleep_random_duration(max_delay_ms);
            }
            Ok(())
        }
    }))
}

/// Reads every path that the histories in `options.history` name, and records the results there.
pub fn read_back_files(options: &ClientOptions) -> Result<()> {
    options.check_mounts()?;
    let history = History::load(std::slice::from_ref(&options.history), 0)?;
    let reads = &list_final_reads(&history);
    ensure!(
        !reads.is_empty(),
        "--history {} contains no operation",
        options.history.display()
    );
    let mounts = &options.list_mounts();
    run_threads((0..usize::from(BULK_THREAD_COUNT)).map(|thread| {
        move || {
            let mount = &mounts[thread % mounts.len()];
            let name = format!("read-back-{}-{thread}", mount.name);
            let mut recorder = Recorder::new(HistoryWriter::create(&options.history, &name)?);
            for (path, action) in reads.iter().skip(thread).step_by(BULK_THREAD_COUNT.into()) {
                recorder.run_operation(mount, path, action.clone())?;
            }
            Ok(())
        }
    }))
}
