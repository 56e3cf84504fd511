//! Latency histograms per operation, for the whole run and for each second.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Report;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, interval_at};

use super::operations::Operation;

/// Workers record into this many tables, so that they rarely contend.
const TABLE_COUNT: usize = 32;
const WINDOW_DURATION: Duration = Duration::from_secs(1);

type Table = BTreeMap<Operation, Histogram<u64>>;

#[derive(Serialize)]
struct Summary {
    count: u64,
    per_second: f64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

impl Summary {
    fn new(latencies_us: &Histogram<u64>, duration: Duration) -> Self {
        let get_quantile_ms = |quantile| latencies_us.value_at_quantile(quantile) as f64 / 1e3;
        Self {
            count: latencies_us.len(),
            per_second: latencies_us.len() as f64 / duration.as_secs_f64(),
            p50_ms: get_quantile_ms(0.5),
            p99_ms: get_quantile_ms(0.99),
            max_ms: get_quantile_ms(1.0),
        }
    }

    fn format_summary(&self) -> String {
        format!(
            "{:.0}/s, p50 {:.2} ms, p99 {:.2} ms, max {:.0} ms",
            self.per_second, self.p50_ms, self.p99_ms, self.max_ms
        )
    }
}

fn get_histogram(table: &mut Table, operation: Operation) -> &mut Histogram<u64> {
    (table.entry(operation))
        .or_insert_with(|| Histogram::new(2).expect("2 significant digits are supported"))
}

fn merge_table(target: &mut Table, source: &Table) {
    for (&operation, histogram) in source {
        (get_histogram(target, operation).add(histogram)).expect("the histogram resizes itself");
    }
}

#[derive(Default)]
pub struct Recorder {
    tables: [Mutex<Table>; TABLE_COUNT],
}

impl Recorder {
    pub fn record_latency(&self, worker_index: usize, operation: Operation, latency: Duration) {
        let mut table = self.tables[worker_index % TABLE_COUNT].lock();
        (get_histogram(&mut table, operation).record(latency.as_micros() as u64))
            .expect("the histogram resizes itself");
    }

    fn take_window(&self) -> Table {
        let mut window = Table::new();
        for table in &self.tables {
            let table = std::mem::take(&mut *table.lock());
            merge_table(&mut window, &table);
        }
        window
    }

    /// Runs `work`, prints a line to stderr each second, and adds a row per operation to `report`.
    pub async fn measure_work<T>(&self, report: &mut Report, work: impl Future<Output = T>) -> T {
        let start_time = Instant::now();
        let mut ticks = interval_at(start_time + WINDOW_DURATION, WINDOW_DURATION);
        let mut total = Table::new();
        let mut worst_p99_ms = BTreeMap::<Operation, f64>::new();
        let mut work = std::pin::pin!(work);
        let output = loop {
            tokio::select! {
                output = &mut work => break output,
                _ = ticks.tick() => {}
            }
            let window = self.take_window();
            let mut line = format!("{:>4} s", start_time.elapsed().as_secs());
            for (&operation, histogram) in &window {
                let summary = Summary::new(histogram, WINDOW_DURATION);
                line += &format!("  {operation} {}", summary.format_summary());
                let worst = worst_p99_ms.entry(operation).or_default();
                *worst = worst.max(summary.p99_ms);
            }
            eprintln!("{line}");
            merge_table(&mut total, &window);
        };
        merge_table(&mut total, &self.take_window());
        let duration = start_time.elapsed();
        report.add_row("duration", format!("{duration:.1?}"));
        report.add_field("duration_seconds", duration.as_secs_f64());
        for (operation, histogram) in &total {
            let summary = Summary::new(histogram, duration);
            let worst_ms = worst_p99_ms.get(operation).unwrap_or(&summary.p99_ms);
            let text = format!(
                "{}; worst second's p99 {worst_ms:.1} ms",
                summary.format_summary()
            );
            report.add_row(&operation.to_string(), text);
            report.add_field(&format!("{operation}_worst_second_p99_ms"), worst_ms);
            report.add_field(&operation.to_string(), summary);
        }
        output
    }
}
