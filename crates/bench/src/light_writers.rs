//! Runs `shinglefs bench light-writers` as part of the background load.
//!
//! The process prints one line when its clients have started. When its stdin closes, it verifies
//! their files and prints its samples as JSON.

use std::io::{BufRead, BufReader};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::background::Event;
use crate::harness::Harness;
use crate::report::{Report, format_verdict};

const MAX_P99_MS: u32 = 250;

/// One file of a light writer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LightWrite {
    /// Since the process printed its first line.
    pub start_ms: u32,
    /// Of the write and the fsync.
    pub fsync_ms: u32,
    /// From the create to the end of the rename.
    pub total_ms: u32,
}

#[derive(Serialize)]
struct PhaseSummary {
    phase: &'static str,
    file_count: usize,
    /// The median, the p99 and the maximum.
    fsync_ms: [u32; 3],
    total_ms: [u32; 3],
}

pub struct LightWriters {
    process: Child,
    output: BufReader<ChildStdout>,
    start: Instant,
}

impl LightWriters {
    pub fn start(harness: &Harness) -> Result<Self> {
        let admin = harness.require_admin()?;
        let mut process = Command::new(&admin.binary)
            .args(["bench", "light-writers", "--config"])
            .arg(&admin.config)
            .arg(format!("--clients={}", harness.settings.light_writer_count))
            .arg("--directory")
            .arg(
                harness
                    .settings
                    .hosts
                    .format_private_name("shinglefs-light-writers"),
            )
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot start the light writers")?;
        let mut output = BufReader::new(process.stdout.take().expect("stdout is piped"));
        let line_bytes = output.read_line(&mut String::new())?;
        ensure!(
            line_bytes > 0,
            "the light writers ended with {}",
            process.wait()?
        );
        let start = Instant::now();
        Ok(Self {
            process,
            output,
            start,
        })
    }

    /// Stops the writers. `events` are relative to `background_start`, and earlier files are ignored.
    pub fn finish_run(
        mut self,
        harness: &Harness,
        background_start: Instant,
        events: &[Event],
        report: &mut Report,
    ) -> Result<()> {
        drop(self.process.stdin.take());
        let due_count = (harness.settings.hosts.host_count * harness.settings.light_writer_count)
            as f64
            * background_start.elapsed().as_secs_f64();
        let writes = serde_json::from_reader::<_, Vec<LightWrite>>(self.output);
        let status = self.process.wait()?;
        ensure!(status.success(), "the light writers ended with {status}");
        let offset_seconds = (background_start - self.start).as_secs_f64();
        let classify_write = |write: LightWrite| {
            let start_seconds = f64::from(write.start_ms) / 1e3 - offset_seconds;
            let end_seconds = start_seconds + f64::from(write.total_ms) / 1e3;
            let is_in_event = events
                .iter()
                .any(|event| event.overlaps(start_seconds, end_seconds));
            (end_seconds >= 0.0).then_some(([write.fsync_ms, write.total_ms], is_in_event))
        };
        let writes: Vec<_> = writes?.into_iter().filter_map(classify_write).collect();
        let writes = harness.hosts.gather_values(writes)?.concat();
        let pace = writes.len() as f64 / due_count;
        report.add_row(
            "light writers",
            format!("{:.1}% of one file per second each", 100.0 * pace),
        );
        report.add_field("light_writer_pace", pace);

        let mut summaries = Vec::new();
        for phase in ["all"]
            .into_iter()
            .chain(events.first().map(|event| event.name))
        {
            let mut latencies: Vec<[u32; 2]> = (writes.iter())
                .filter_map(|&(latency, is_in_event)| {
                    (phase == "all" || is_in_event).then_some(latency)
                })
                .collect();
            let file_count = latencies.len();
            if file_count == 0 {
                continue;
            }
            let [fsync_ms, total_ms] = [0, 1].map(|column| {
                latencies.sort_unstable_by_key(|latency| latency[column]);
                [50, 99, 100]
                    .map(|percent| latencies[(file_count * percent).div_ceil(100) - 1][column])
            });
            report.add_row(
                "light writers",
                format!(
                    "{phase}: p50, p99, max of fsync {fsync_ms:?} ms, with create and rename \
                     {total_ms:?} ms, {file_count} files; {MAX_P99_MS} ms {}",
                    format_verdict(fsync_ms[1] < MAX_P99_MS)
                ),
            );
            summaries.push(PhaseSummary {
                phase,
                file_count,
                fsync_ms,
                total_ms,
            });
        }
        report.add_field("light_writers", summaries);
        Ok(())
    }
}
