//! Measures a step's time, and the cluster's work for it, which does not depend on the host's load.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::harness::Harness;
use crate::local_cluster::LocalCluster;
use crate::report::{Report, format_bytes};

/// Covers a report of the mounts and of the nodes, and the age of a node's copy of the status.
const COUNTER_DELAY: Duration = Duration::from_secs(4);
const CALL_COUNT_METRIC: &str = "shinglefs_mount_request_seconds_count";

#[derive(Clone, Copy, Serialize)]
struct Counters {
    drive_seconds: f64,
    drive_read_count: u64,
    drive_read_bytes: u64,
    /// `None` on existing mounts.
    fuse_request_count: Option<u64>,
}

#[derive(Serialize)]
struct StepRecord {
    name: String,
    seconds: f64,
    /// The bytes that the step has read, if it knows them.
    requested_bytes: Option<u64>,
    /// Includes what the cluster did by itself from before the step until `COUNTER_DELAY` after it.
    #[serde(flatten)]
    counters: Option<Counters>,
}

pub struct Meter<'a> {
    pub harness: &'a Harness,
    /// The directory of the benchmark's files, on the mount that writes them.
    pub writer_directory: PathBuf,
    /// The same on each mount that reads them.
    pub reader_directories: Vec<PathBuf>,
    records: Vec<StepRecord>,
}

/// Sums the calls of all mounts, from the metrics of the first node.
fn count_fuse_requests(cluster: &LocalCluster) -> Result<u64> {
    let path = cluster.directory().join("node-configs/node-0.toml");
    let config = std::fs::read_to_string(&path)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let address = (config
        .lines()
        .find(|line| line.starts_with("status_listen")))
    .and_then(|line| line.split('"').nth(1))
    .with_context(|| format!("{} has no status_listen", path.display()))?;
    let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    stream.read_to_string(&mut response)?;
    let samples = (response.lines()).filter(|line| line.starts_with(CALL_COUNT_METRIC));
    let counts = samples.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
    Ok(counts.sum::<f64>() as u64)
}

impl<'a> Meter<'a> {
    pub fn new(harness: &'a Harness, directory_name: &str) -> Self {
        let mounts = &harness.mounts;
        Self {
            harness,
            writer_directory: mounts.churn[0].join(directory_name),
            reader_directories: Vec::from_iter(
                mounts.ranks.iter().map(|root| root.join(directory_name)),
            ),
            records: Vec::new(),
        }
    }

    fn read_counters(&self) -> Result<Option<Counters>> {
        if self.harness.require_admin().is_ok() {
            std::thread::sleep(COUNTER_DELAY);
        }
        let Some(status) = self.harness.get_status()? else {
            return Ok(None);
        };
        Ok(Some(Counters {
            drive_seconds: status.drives.iter().map(|drive| drive.busy_seconds).sum(),
            drive_read_count: status.drives.iter().map(|drive| drive.read_count).sum(),
            drive_read_bytes: status.drives.iter().map(|drive| drive.read_bytes).sum(),
            fuse_request_count: self
                .harness
                .require_cluster()
                .ok()
                .map(count_fuse_requests)
                .transpose()?,
        }))
    }

    /// `step` returns the bytes that it has read, if it knows them.
    pub fn measure_step(
        &mut self,
        name: &str,
        step: impl FnOnce() -> Result<Option<u64>>,
    ) -> Result<()> {
        let (before, start) = (self.read_counters()?, Instant::now());
        let (requested_bytes, seconds) = (step()?, start.elapsed().as_secs_f64());
        let counters = before
            .zip(self.read_counters()?)
            .map(|(before, after)| Counters {
                drive_seconds: after.drive_seconds - before.drive_seconds,
                drive_read_count: after
                    .drive_read_count
                    .saturating_sub(before.drive_read_count),
                drive_read_bytes: after
                    .drive_read_bytes
                    .saturating_sub(before.drive_read_bytes),
                fuse_request_count: (after.fuse_request_count.zip(before.fuse_request_count))
                    .map(|(after, before)| after.saturating_sub(before)),
            });
        let record = StepRecord {
            name: name.to_owned(),
            seconds,
            requested_bytes,
            counters,
        };
        eprintln!("{name}: {record}");
        self.records.push(record);
        Ok(())
    }

    pub fn add_to_report(self, report: &mut Report) {
        for record in &self.records {
            report.add_row(&record.name, record.to_string());
        }
        report.add_field("steps", self.records);
    }
}

impl std::fmt::Display for StepRecord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:.2} s", self.seconds)?;
        if let Some(length_bytes) = self.requested_bytes {
            write!(formatter, " for {}", format_bytes(length_bytes as f64))?;
        }
        let Some(counters) = self.counters else {
            return Ok(());
        };
        write!(
            formatter,
            "; drives: {:.2} s, {} in {} commands",
            counters.drive_seconds,
            format_bytes(counters.drive_read_bytes as f64),
            counters.drive_read_count
        )?;
        (counters.fuse_request_count)
            .map_or(Ok(()), |count| write!(formatter, "; {count} FUSE requests"))
    }
}
