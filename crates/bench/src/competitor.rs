//! Another user's unpaced job, which competes with the measured one for the drives and the shards (T13, T16).

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::Uid;
use serde::Serialize;

use crate::content::{FileSpec, WORD_BYTES, create_directory};
use crate::dataset::FileSet;
use crate::harness::Harness;
use crate::parallel::{StopFlag, run_threads};
use crate::report::{Report, format_bytes, format_variant};

const COMPETITOR_UID: u32 = 60_001;
/// At scale 1. A scaled sample is at least one page.
const SAMPLE_BYTES: u64 = 128 << 10;
const PAGE_BYTES: u64 = 4096;
const SAMPLES_PER_OPEN: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum CompetingLoad {
    /// Random reads of 128 KiB in the corpus, on four threads for each drive
    Samples,
    /// Whole corpus files, on one thread for every fourth drive
    Streams,
    /// Files of a rank's size, on eight threads for each mount
    Writes,
    /// Listings of the churn tree with a `stat` of each file, on eight threads for each mount
    Scans,
}

/// The calls and the bytes that a load has completed.
#[derive(Clone, Copy, Default, Serialize, serde::Deserialize)]
pub struct Throughput {
    call_count: u64,
    transferred_bytes: u64,
}

impl Throughput {
    fn add_call(&mut self, length_bytes: u64) {
        self.call_count += 1;
        self.transferred_bytes += length_bytes;
    }
}

impl std::iter::Sum for Throughput {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            call_count: sum.call_count + part.call_count,
            transferred_bytes: sum.transferred_bytes + part.transferred_bytes,
        })
    }
}

struct Competitor<'a> {
    harness: &'a Harness,
    corpus: &'a FileSet,
    stop: &'a StopFlag,
}

impl Competitor<'_> {
    fn get_directory_name(&self) -> String {
        (self.harness.settings.hosts).format_private_name("competitor")
    }

    fn run_load(&self, load: CompetingLoad) -> Result<Throughput> {
        let (settings, roots) = (&self.harness.settings, &self.harness.mounts.competitors);
        let drive_count =
            (settings.cluster.drive_count()).div_ceil(settings.hosts.get_background_hosts().len());
        let thread_count = match load {
            CompetingLoad::Samples => 4 * drive_count,
            CompetingLoad::Streams => drive_count.div_ceil(4),
            CompetingLoad::Writes | CompetingLoad::Scans => 8 * roots.len(),
        };
        let results = run_threads(thread_count, self.stop, |thread| {
            rustix::thread::set_thread_uid(Uid::from_raw(COMPETITOR_UID))
                .context("--competitor runs threads as another user, which needs root")?;
            let (root, mut total) = (&roots[thread % roots.len()], Throughput::default());
            while !self.stop.is_set() {
                match load {
                    CompetingLoad::Samples => self.read_samples(root, &mut total)?,
                    CompetingLoad::Streams => self.stream_file(root, &mut total)?,
                    CompetingLoad::Writes => self.write_file(root, thread, &mut total)?,
                    CompetingLoad::Scans => {
                        let tree = root.join(settings.hosts.format_private_name("tree"));
                        self.scan_directory(&tree, &mut total)?
                    }
                }
            }
            Ok(total)
        })?;
        Ok(results.into_iter().sum())
    }

    fn read_samples(&self, root: &Path, total: &mut Throughput) -> Result<()> {
        let index = rand::random_range(0..self.corpus.count_files());
        let size_bytes = self.corpus.size_bytes(index);
        let sample_bytes = (SAMPLE_BYTES / self.harness.settings.cluster.scale)
            .max(PAGE_BYTES)
            .min(size_bytes);
        let mut file = self.corpus.open_file(root, index)?;
        file.disable_readahead()?;
        // The first word tells the file's generation.
        file.read_chunk(&mut [0; WORD_BYTES])?;
        let mut buffer = vec![0; sample_bytes as usize];
        for _ in (0..SAMPLES_PER_OPEN).take_while(|_| !self.stop.is_set()) {
            let offset_bytes = rand::random_range(0..size_bytes / sample_bytes) * sample_bytes;
            file.read_at(offset_bytes, &mut buffer)?;
            total.add_call(sample_bytes);
        }
        Ok(())
    }

    fn stream_file(&self, root: &Path, total: &mut Throughput) -> Result<()> {
        let index = rand::random_range(0..self.corpus.count_files());
        let mut file = self.corpus.open_file(root, index)?;
        let mut buffer = vec![0; self.harness.settings.read_size_bytes];
        while file.remaining_bytes() > 0 && !self.stop.is_set() {
            total.add_call(file.read_chunk(&mut buffer)?);
        }
        Ok(())
    }

    fn write_file(&self, root: &Path, thread: usize, total: &mut Throughput) -> Result<()> {
        let file = FileSpec {
            path: root
                .join(self.get_directory_name())
                .join(thread.to_string()),
            seed: rand::random(),
            size_bytes: self.harness.settings.rank_size_bytes,
        };
        file.write_atomically()
            .map(|()| total.add_call(file.size_bytes))
    }

    fn scan_directory(&self, directory: &Path, total: &mut Throughput) -> Result<()> {
        for entry in fs::read_dir(directory)?.take_while(|_| !self.stop.is_set()) {
            let entry = entry?;
            match entry.metadata() {
                Ok(metadata) if metadata.is_dir() => self.scan_directory(&entry.path(), total)?,
                // The churn has renamed a temporary file.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                result => result.map(|_| total.add_call(0))?,
            }
        }
        Ok(())
    }
}

/// Runs the loads of `--competitor` until `stop` is set, and returns the throughput of each.
pub fn run_competitor(
    harness: &Harness,
    corpus: &FileSet,
    stop: &StopFlag,
) -> Result<Vec<Throughput>> {
    let loads = &harness.settings.competing_loads;
    if loads.is_empty() || !harness.settings.hosts.has_background_load() {
        return Ok(Vec::from_iter(loads.iter().map(|_| Throughput::default())));
    }
    let competitor = Competitor {
        harness,
        corpus,
        stop,
    };
    let directory = harness.mounts.all[0].join(competitor.get_directory_name());
    create_directory(&directory)?;
    fs::set_permissions(&directory, Permissions::from_mode(0o777))?;
    let results = run_threads(loads.len(), stop, |index| competitor.run_load(loads[index]))?;
    fs::remove_dir_all(&directory)?;
    Ok(results)
}

/// `results` are those of [`run_competitor`] on this host, after `seconds`.
pub fn add_competitor_to_report(
    harness: &Harness,
    results: Vec<Throughput>,
    seconds: f64,
    report: &mut Report,
) -> Result<()> {
    let mut fields = Vec::new();
    for (&load, result) in harness.settings.competing_loads.iter().zip(results) {
        let total: Throughput = harness.hosts.gather_values(result)?.into_iter().sum();
        let [calls_per_second, bytes_per_second] =
            [total.call_count, total.transferred_bytes].map(|amount| amount as f64 / seconds);
        let text = format!(
            "{}: {calls_per_second:.0} calls/s, {}/s",
            format_variant(load),
            format_bytes(bytes_per_second)
        );
        report.add_row("competitor", text);
        fields.push(serde_json::json!({ "load": load, "calls_per_second": calls_per_second, "bytes_per_second": bytes_per_second }));
    }
    report.add_field("competitor", fields);
    Ok(())
}
