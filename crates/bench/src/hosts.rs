//! Coordinates the processes of one run on several hosts, through files in the filesystem under
//! test. With one host, no operation touches a file or waits.
//!
//! Invariants:
//! - All hosts call the same operations in the same order, so their round numbers agree.
//! - A host that ends before [`HostGroup::finish_run`] leaves a marker, which fails the others.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::content::create_directory;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Covers the difference between the hosts' fill times.
const GATHER_TIMEOUT: Duration = Duration::from_secs(3600);
/// The time in which all hosts must learn the agreed start.
const START_DELAY: Duration = Duration::from_secs(3);
const MAX_LINK_TARGET_BYTES: usize = 512;
const FAILURE_MARKER_NAME: &str = "failed";

#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(next_help_heading = "Several hosts")]
pub struct HostArguments {
    /// Divide the ranks, readers, churn and data between this many hosts, which each run this
    /// command with their own mounts
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(requires_all = ["existing_mounts", "host_index", "run_id"])]
    pub host_count: usize,
    /// This host's index, from 0
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    #[arg(requires = "host_count")]
    pub host_index: usize,
    /// Run the ranks only on the first COUNT hosts, and the readers and churn only on the others
    #[arg(long = "rank-hosts", value_name = "COUNT", requires = "host_count")]
    pub rank_host_count: Option<usize>,
    /// A number that is the same on all hosts and differs from that of earlier runs
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    #[arg(requires = "host_count")]
    pub run_id: u64,
}

impl Default for HostArguments {
    fn default() -> Self {
        Self {
            host_count: 1,
            host_index: 0,
            rank_host_count: None,
            run_id: 0,
        }
    }
}

impl HostArguments {
    pub fn get_rank_hosts(&self) -> Range<usize> {
        0..self.rank_host_count.unwrap_or(self.host_count)
    }

    /// The hosts that own the dataset and run the background load.
    pub fn get_background_hosts(&self) -> Range<usize> {
        self.rank_host_count.unwrap_or(0)..self.host_count
    }

    pub fn has_ranks(&self) -> bool {
        self.get_rank_hosts().contains(&self.host_index)
    }

    pub fn has_background_load(&self) -> bool {
        self.get_background_hosts().contains(&self.host_index)
    }

    /// The name of this host's instance of a file or directory that each host has. A background host's
    /// name does not depend on `rank_host_count`, so runs with different counts can reuse one dataset.
    pub fn format_private_name(&self, name: &str) -> String {
        let first_index = self.get_background_hosts().start;
        match self.host_index.checked_sub(first_index) {
            _ if self.host_count == 1 => name.to_owned(),
            Some(index) => format!("{name}-{index}"),
            None => format!("{name}-ranks-{}", self.host_index),
        }
    }
}

pub struct HostGroup {
    index: usize,
    count: usize,
    directory: PathBuf,
    next_round: AtomicU64,
    is_finished: AtomicBool,
}

impl HostGroup {
    /// Waits until all hosts have joined, and checks that they have the same `options`.
    pub fn join_run(arguments: &HostArguments, root: &Path, options: String) -> Result<Self> {
        let (index, count) = (arguments.host_index, arguments.host_count);
        let directory = root.join(format!("run-{}", arguments.run_id));
        if count > 1 {
            create_directory(&directory)?;
            let path = directory.join(format!("host-{index}"));
            fs::File::create_new(&path).with_context(|| {
                format!(
                    "cannot create {}; --run-id must be new and --host-index unique",
                    path.display()
                )
            })?;
        }
        let group = Self {
            index,
            count,
            directory,
            next_round: AtomicU64::new(0),
            is_finished: AtomicBool::new(count == 1),
        };
        for (host, other_options) in group.gather_values(options.clone())?.iter().enumerate() {
            ensure!(
                *other_options == options,
                "host {host} runs with {other_options}, but host {index} with {options}"
            );
        }
        Ok(group)
    }

    pub fn is_first_host(&self) -> bool {
        self.index == 0
    }

    /// Publishes `value`, and returns the values of all hosts in the order of their indexes.
    pub fn gather_values<T: Serialize + DeserializeOwned>(&self, value: T) -> Result<Vec<T>> {
        if self.count == 1 {
            return Ok(vec![value]);
        }
        let round = self.next_round.fetch_add(1, Relaxed);
        let get_path = |host: usize| self.directory.join(format!("round-{round}-host-{host}"));
        let path = get_path(self.index);
        write_value(&path, &serde_json::to_string(&value)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let deadline = Instant::now() + GATHER_TIMEOUT;
        (0..self.count)
            .map(|host| {
                let path = get_path(host);
                (self.wait_for_value(&path, deadline))
                    .with_context(|| format!("cannot read {}", path.display()))
            })
            .collect()
    }

    fn wait_for_value<T: DeserializeOwned>(&self, path: &Path, deadline: Instant) -> Result<T> {
        loop {
            match read_value(path) {
                Ok(bytes) => return Ok(serde_json::from_slice(&bytes)?),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => bail!(error),
            }
            ensure!(
                !self.directory.join(FAILURE_MARKER_NAME).try_exists()?,
                "another host has failed; see its output"
            );
            ensure!(
                Instant::now() < deadline,
                "the host did not write it within {GATHER_TIMEOUT:?}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Runs `work` on the first host, after all hosts have arrived and before any continues.
    pub fn run_once(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        self.gather_values(())?;
        if self.is_first_host() {
            work()?;
        }
        self.gather_values(()).map(drop)
    }

    /// Waits for a wall time on which all hosts agree, and returns it; `None` with one host.
    /// A host that learns the time too late gets an instant in the past, so its delay is measured.
    pub fn wait_for_start(&self) -> Result<Option<Instant>> {
        if self.count == 1 {
            return Ok(None);
        }
        let proposals = self.gather_values(SystemTime::now() + START_DELAY)?;
        let start = proposals.into_iter().max().expect("there are hosts");
        let now = Instant::now();
        Ok(Some(match start.duration_since(SystemTime::now()) {
            Ok(remaining) => {
                std::thread::sleep(remaining);
                now + remaining
            }
            Err(error) => {
                eprintln!("host {} starts {:.3?} late", self.index, error.duration());
                now - error.duration()
            }
        }))
    }

    /// Waits until all hosts have succeeded.
    pub fn finish_run(&self) -> Result<()> {
        self.gather_values(())?;
        self.is_finished.store(true, Relaxed);
        Ok(())
    }
}

/// A short value is the target of a symbolic link, because file data may wait for the cleaner.
fn write_value(path: &Path, text: &str) -> io::Result<()> {
    if text.len() <= MAX_LINK_TARGET_BYTES {
        return symlink(text, path);
    }
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, text)?;
    fs::rename(&temporary_path, path)
}

fn read_value(path: &Path) -> io::Result<Vec<u8>> {
    match fs::symlink_metadata(path)?.is_symlink() {
        true => Ok(fs::read_link(path)?.into_os_string().into_encoded_bytes()),
        false => fs::read(path),
    }
}

impl Drop for HostGroup {
    fn drop(&mut self) {
        let path = self.directory.join(FAILURE_MARKER_NAME);
        if !self.is_finished.load(Relaxed)
            && let Err(error) = fs::File::create(&path)
        {
            eprintln!("cannot create {}: {error}", path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parallel::{StopFlag, run_threads};

    fn join_run(root: &Path, host_index: usize, options: &str) -> Result<HostGroup> {
        let arguments = HostArguments {
            host_count: 3,
            host_index,
            rank_host_count: None,
            run_id: 1,
        };
        HostGroup::join_run(&arguments, root, options.to_owned())
    }

    /// Runs `work` on three hosts and returns their error messages.
    fn collect_errors(work: impl Fn(usize) -> Result<()> + Sync) -> Vec<String> {
        let run_host = |host| Ok(format!("{:#}", work(host).unwrap_err()));
        run_threads(3, &StopFlag::default(), run_host).unwrap()
    }

    #[test]
    fn gather_returns_each_round_in_host_order_and_run_id_cannot_be_reused() {
        let root = tempfile::tempdir().unwrap();
        let run_host = |host| {
            let group = join_run(root.path(), host, "")?;
            assert_eq!(group.gather_values(host)?, [0, 1, 2]);
            let expected = ["a", "b", "c"].map(|text| text.repeat(MAX_LINK_TARGET_BYTES));
            assert_eq!(group.gather_values(expected[host].clone())?, expected);
            group.finish_run()
        };
        run_threads(3, &StopFlag::default(), run_host).unwrap();
        let errors = collect_errors(run_host);
        assert!(errors.iter().all(|error| error.contains("--run-id")));
    }

    #[test]
    fn failed_host_fails_all_hosts() {
        let root = tempfile::tempdir().unwrap();
        let errors = collect_errors(|host| {
            let group = join_run(root.path(), host, "")?;
            group.run_once(|| bail!("injected error"))
        });
        assert_eq!(errors[0], "injected error");
        assert!(errors[1..].iter().all(|error| error.contains("has failed")));
    }

    #[test]
    fn join_rejects_different_options() {
        let root = tempfile::tempdir().unwrap();
        let errors =
            collect_errors(|host| join_run(root.path(), host, ["a", "a", "b"][host]).map(drop));
        assert!(errors.iter().any(|error| error.contains("runs with")));
    }
}
