//! The load that runs beside a measurement: paced readers of the corpus, paced and skewed churn,
//! light writers, the metadata probe and a competing user.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::Serialize;

use crate::competitor::{add_competitor_to_report, run_competitor};
use crate::dataset::{ChurnDistribution, Dataset, FileSet};
use crate::harness::Harness;
use crate::hosts::HostGroup;
use crate::light_writers::LightWriters;
use crate::metadata_probe::{add_probe_to_report, run_probe};
use crate::parallel::{Pacer, StopFlag, run_threads};
use crate::report::{Report, format_bytes, format_verdict};

const WINDOW_SECONDS: usize = 10;
const MIN_OVERALL_PACE: f64 = 0.99;
const MIN_WINDOW_PACE: f64 = 0.9;
const MAX_P99_SECONDS: f64 = 1.0;
/// Churn has enough threads to hold its pace if a replacement takes this long.
const CHURN_LATENCY_SECONDS: f64 = 1.5;

/// The latency and the completion time of reads.
pub struct ReadRecorder {
    start: Instant,
    latencies_us: Histogram<u64>,
    bytes_by_second: Vec<u64>,
}

impl ReadRecorder {
    pub fn new(start: Instant) -> Self {
        let latencies_us = Histogram::new(3).expect("3 significant digits are supported");
        Self {
            start,
            latencies_us,
            bytes_by_second: Vec::new(),
        }
    }

    pub fn record_read(&mut self, start: Instant, end: Instant, length_bytes: u64) {
        (self.latencies_us.record((end - start).as_micros() as u64))
            .expect("the histogram resizes itself");
        self.add_bytes((end - self.start).as_secs() as usize, length_bytes);
    }

    fn add_bytes(&mut self, second: usize, length_bytes: u64) {
        self.bytes_by_second
            .resize(self.bytes_by_second.len().max(second + 1), 0);
        self.bytes_by_second[second] += length_bytes;
    }

    pub fn total_bytes(&self) -> u64 {
        self.bytes_by_second.iter().sum()
    }

    pub fn get_latency_seconds(&self, quantile: f64) -> f64 {
        self.latencies_us.value_at_quantile(quantile) as f64 / 1e6
    }

    /// Returns the reads of all hosts.
    fn merge_hosts(self, hosts: &HostGroup) -> Result<Self> {
        let latency_counts: Vec<(u64, u64)> = (self.latencies_us.iter_recorded())
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect();
        let mut merged = Self::new(self.start);
        for (latency_counts, bytes_by_second) in
            hosts.gather_values((latency_counts, self.bytes_by_second))?
        {
            for (latency_us, count) in latency_counts {
                merged.latencies_us.record_n(latency_us, count)?;
            }
            for (second, length_bytes) in bytes_by_second.into_iter().enumerate() {
                merged.add_bytes(second, length_bytes);
            }
        }
        Ok(merged)
    }

    fn build_summary(mut self, bytes_per_second: f64, duration: Duration) -> ReaderSummary {
        let overall_pace = self.total_bytes() as f64 / (bytes_per_second * duration.as_secs_f64());
        self.bytes_by_second.resize(duration.as_secs() as usize, 0);
        let worst_window_pace = (self.bytes_by_second.windows(WINDOW_SECONDS))
            .map(|window| {
                window.iter().sum::<u64>() as f64 / (bytes_per_second * WINDOW_SECONDS as f64)
            })
            .reduce(f64::min)
            .unwrap_or(overall_pace);
        let p99_seconds = self.get_latency_seconds(0.99);
        ReaderSummary {
            bytes_per_second,
            overall_pace,
            worst_window_pace,
            p50_seconds: self.get_latency_seconds(0.5),
            p99_seconds,
            max_seconds: self.get_latency_seconds(1.0),
            bytes_by_second: self.bytes_by_second,
            is_guard_met: overall_pace >= MIN_OVERALL_PACE
                && worst_window_pace >= MIN_WINDOW_PACE
                && p99_seconds < MAX_P99_SECONDS,
        }
    }
}

/// Paces are fractions of `bytes_per_second`.
#[derive(Debug, Serialize)]
pub struct ReaderSummary {
    bytes_per_second: f64,
    pub overall_pace: f64,
    worst_window_pace: f64,
    p50_seconds: f64,
    p99_seconds: f64,
    max_seconds: f64,
    bytes_by_second: Vec<u64>,
    is_guard_met: bool,
}

impl ReaderSummary {
    fn add_to_report(&self, report: &mut Report) {
        report.add_row(
            "readers",
            format!(
                "{:.1}% of {}/s, {:.1}% in the worst 10 s, p99 {:.3} s; guard {}",
                100.0 * self.overall_pace,
                format_bytes(self.bytes_per_second),
                100.0 * self.worst_window_pace,
                self.p99_seconds,
                format_verdict(self.is_guard_met)
            ),
        );
        report.add_field("readers", self);
    }
}

/// A period of foreground work, in seconds since the start of the background load.
#[derive(Serialize)]
pub struct Event {
    pub name: &'static str,
    pub start_seconds: f64,
    pub end_seconds: f64,
}

impl Event {
    pub fn overlaps(&self, start_seconds: f64, end_seconds: f64) -> bool {
        self.start_seconds < end_seconds && start_seconds < self.end_seconds
    }
}

/// The default describes a run without background load.
#[derive(Clone, Copy, Default)]
pub struct BackgroundSummary {
    pub is_reader_guard_met: bool,
    pub churn_pace: f64,
}

/// Lets the foreground wait, record its events, and learn that the background load has failed.
pub struct Background {
    stop: StopFlag,
    start: Instant,
    events: Mutex<Vec<Event>>,
}

impl Background {
    fn new(start: Instant) -> Self {
        Self {
            stop: StopFlag::default(),
            start,
            events: Mutex::default(),
        }
    }

    /// Records that the foreground did `name` for `seconds` from `start`.
    pub fn record_event(&self, name: &'static str, start: Instant, seconds: f64) {
        let start_seconds = (start - self.start).as_secs_f64();
        self.events.lock().push(Event {
            name,
            start_seconds,
            end_seconds: start_seconds + seconds,
        });
    }

    pub fn sleep_until(&self, deadline: Instant) -> Result<()> {
        ensure!(
            self.stop.sleep_until(deadline),
            "the background load failed"
        );
        Ok(())
    }
}

/// Runs `foreground` beside the background load, and adds that load's results to `report`.
pub fn run_with_background<T>(
    harness: &Harness,
    dataset: Option<&Dataset>,
    report: &mut Report,
    foreground: impl FnOnce(&Background) -> Result<T>,
) -> Result<(T, BackgroundSummary)> {
    let light_writers = (harness.settings.light_writer_count > 0)
        .then(|| LightWriters::start(harness))
        .transpose()?;
    let start = harness.hosts.wait_for_start()?.unwrap_or_else(Instant::now);
    let background = Background::new(start);
    let output = match dataset {
        Some(dataset) => run_with_dataset_load(harness, dataset, &background, report, foreground)?,
        None => (foreground(&background)?, BackgroundSummary::default()),
    };
    let events = background.events.into_inner();
    if let Some(writers) = light_writers {
        writers.finish_run(harness, start, &events, report)?;
    }
    report.add_field("events", events);
    Ok(output)
}

/// Runs `foreground` beside the readers, the churn and the probe.
fn run_with_dataset_load<T>(
    harness: &Harness,
    dataset: &Dataset,
    background: &Background,
    report: &mut Report,
    foreground: impl FnOnce(&Background) -> Result<T>,
) -> Result<(T, BackgroundSummary)> {
    let (settings, hosts, start) = (&harness.settings, &harness.hosts, background.start);
    let stop = &background.stop;
    let (result, duration, readers, probe, churn, competitor) = std::thread::scope(|scope| {
        let readers = (settings.has_readers)
            .then(|| scope.spawn(|| run_readers(harness, &dataset.corpus, start, stop)));
        let churn = scope.spawn(|| run_churn(harness, &dataset.tree, start, stop));
        let probe = scope.spawn(|| run_probe(harness, start, stop));
        let competitor = scope.spawn(|| run_competitor(harness, &dataset.corpus, stop));
        let result = foreground(background);
        let duration = start.elapsed();
        stop.set();
        let readers = readers.map(|readers| readers.join().expect("a reader panicked"));
        (
            result,
            duration,
            readers,
            probe.join().expect("a probe thread panicked"),
            churn.join().expect("a churn thread panicked"),
            competitor.join().expect("a competitor's thread panicked"),
        )
    });
    // An error of the background load is the cause of the foreground's error.
    let competitor = competitor?;
    let (readers, rounds, churn_bytes, result) = (readers.transpose()?, probe?, churn?, result?);
    let durations = hosts.gather_values(duration)?;
    let duration = durations.iter().sum::<Duration>() / durations.len() as u32;
    let host_count = settings.hosts.get_background_hosts().len() as f64;
    let mut is_reader_guard_met = false;
    if let Some((recorder, min_reader_bytes)) = readers {
        let reader_bytes = settings.reader_bytes_per_second / settings.reader_count as f64
            * duration.as_secs_f64();
        let paces =
            hosts.gather_values(min_reader_bytes.map(|bytes| bytes as f64 / reader_bytes))?;
        let min_pace = paces.into_iter().flatten().fold(f64::INFINITY, f64::min);
        let summary = recorder
            .merge_hosts(hosts)?
            .build_summary(host_count * settings.reader_bytes_per_second, duration);
        summary.add_to_report(report);
        report.add_row(
            "slowest reader",
            format!("{:.1}% of its pace", 100.0 * min_pace),
        );
        report.add_field("slowest_reader_pace", min_pace);
        is_reader_guard_met = summary.is_guard_met;
    }
    let churn_bytes: u64 = hosts.gather_values(churn_bytes)?.iter().sum();
    let churn_bytes_per_second = host_count * settings.churn_bytes_per_second;
    let churn_pace = churn_bytes as f64 / (churn_bytes_per_second * duration.as_secs_f64());
    report.add_row(
        "churn",
        format!(
            "{:.1}% of {}/s",
            100.0 * churn_pace,
            format_bytes(churn_bytes_per_second)
        ),
    );
    report.add_field("churn_pace", churn_pace);
    add_competitor_to_report(harness, competitor, duration.as_secs_f64(), report)?;
    let rounds: Vec<_> = hosts.gather_values(rounds)?.into_iter().flatten().collect();
    add_probe_to_report(&rounds, &background.events.lock(), report);
    let summary = BackgroundSummary {
        is_reader_guard_met,
        churn_pace,
    };
    Ok((result, summary))
}

/// Each reader has its own pace, so a fast reader cannot compensate for a stalled one. Also returns the bytes of the slowest.
fn run_readers(
    harness: &Harness,
    corpus: &FileSet,
    start: Instant,
    stop: &StopFlag,
) -> Result<(ReadRecorder, Option<u64>)> {
    let settings = &harness.settings;
    if !settings.hosts.has_background_load() {
        return Ok((ReadRecorder::new(start), None));
    }
    // The least recently read file is next, which is the worst case for every cache.
    let idle_files = Mutex::new(VecDeque::from_iter(0..corpus.count_files()));
    let recorder = Mutex::new(ReadRecorder::new(start));
    let read_size_bytes = settings
        .read_size_bytes
        .min(corpus.size_bytes(0).next_multiple_of(8) as usize);
    let reader_bytes = run_threads(settings.reader_count, stop, |reader| {
        let mut total_bytes = 0;
        let root = &harness.mounts.readers[reader % harness.mounts.readers.len()];
        let phase_seconds = (reader * read_size_bytes) as f64 / settings.reader_bytes_per_second;
        let pacer = Pacer::new(
            start + Duration::from_secs_f64(phase_seconds),
            settings.reader_bytes_per_second / settings.reader_count as f64,
        );
        let mut buffer = vec![0; read_size_bytes];
        // All files have one size, so readers that read their first file whole would stay in phase.
        let read_count = corpus.size_bytes(0) as usize / read_size_bytes;
        let first_read_count = (read_count * (reader + 1)).div_ceil(settings.reader_count);
        let mut first_length_bytes = Some((first_read_count * read_size_bytes) as u64);
        loop {
            let index = idle_files
                .lock()
                .pop_front()
                .expect("there are more files than readers");
            let mut remaining_bytes = first_length_bytes
                .take()
                .unwrap_or(corpus.size_bytes(index));
            let mut open_file = None;
            while remaining_bytes > 0 {
                if !stop
                    .sleep_until(pacer.reserve_bytes(remaining_bytes.min(read_size_bytes as u64)))
                {
                    return Ok(total_bytes);
                }
                let read_start = Instant::now();
                let file = match &mut open_file {
                    Some(file) => file,
                    None => open_file.insert(corpus.open_file(root, index)?),
                };
                let length_bytes = file.read_chunk(&mut buffer)?;
                let read_end = Instant::now();
                // A read that completes after the end counts for latency only.
                let counted_bytes = if stop.is_set() { 0 } else { length_bytes };
                recorder
                    .lock()
                    .record_read(read_start, read_end, counted_bytes);
                total_bytes += counted_bytes;
                remaining_bytes -= length_bytes;
            }
            idle_files.lock().push_back(index);
        }
    })?;
    Ok((recorder.into_inner(), reader_bytes.into_iter().min()))
}

/// Returns the number of bytes written.
fn run_churn(harness: &Harness, tree: &FileSet, start: Instant, stop: &StopFlag) -> Result<u64> {
    let settings = &harness.settings;
    if !settings.hosts.has_background_load() {
        return Ok(0);
    }
    let pacer = Pacer::new(start, settings.churn_bytes_per_second);
    let files_per_second = settings.churn_bytes_per_second / settings.mean_file_size_bytes as f64;
    let written_bytes = AtomicU64::new(0);
    run_threads(
        (files_per_second * CHURN_LATENCY_SECONDS).ceil() as usize,
        stop,
        |thread| {
            let root = &harness.mounts.churn[thread % harness.mounts.churn.len()];
            loop {
                let index = tree.choose_file(ChurnDistribution::Skewed, &mut rand::rng());
                if !stop.sleep_until(pacer.reserve_bytes(tree.size_bytes(index))) {
                    return Ok(());
                }
                tree.replace_file(root, index)?;
                written_bytes.fetch_add(tree.size_bytes(index), Relaxed);
            }
        },
    )?;
    Ok(written_bytes.into_inner())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Summarizes 40 s at a pace of 100 bytes per second, with one read in each second.
    fn summarize_reads(latency: Duration, get_bytes: impl Fn(u64) -> u64) -> ReaderSummary {
        let start = Instant::now();
        let mut recorder = ReadRecorder::new(start + latency);
        for second in 0..40 {
            let read_start = start + Duration::from_secs(second);
            recorder.record_read(read_start, read_start + latency, get_bytes(second));
        }
        recorder.build_summary(100.0, Duration::from_secs(40))
    }

    #[test]
    fn guard_fails_on_low_pace_stall_or_high_latency() {
        let latency = Duration::from_millis(10);
        assert!(summarize_reads(latency, |_| 100).is_guard_met);
        assert!(!summarize_reads(latency, |_| 98).is_guard_met);
        assert!(!summarize_reads(Duration::from_secs(2), |_| 100).is_guard_met);
        let stalled = summarize_reads(latency, |second| match second {
            19 | 20 => 0,
            21 => 300,
            _ => 100,
        });
        assert_eq!(
            (
                stalled.overall_pace,
                stalled.worst_window_pace,
                stalled.is_guard_met
            ),
            (1.0, 0.8, false)
        );
    }
}
