//! `bench restore`: a cold read of a checkpoint and of one file that every rank reads (T3).

use std::num::NonZeroUsize;

use anyhow::Result;

use crate::background::run_with_background;
use crate::checkpoint::{count_reserved_checkpoints, estimate_extra_bytes};
use crate::harness::Harness;
use crate::parallel::Progress;
use crate::report::Report;
use crate::settings::{Profile, Settings, SetupArguments};

#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    /// Number of restores, each of a new checkpoint
    #[arg(long = "restores", value_name = "COUNT", default_value = "5")]
    restore_count: NonZeroUsize,
    #[command(flatten)]
    setup: SetupArguments,
}

pub fn run_restore(arguments: &RestoreArguments) -> Result<Report> {
    let settings = Settings::new(&arguments.setup, Profile::ModelSmall)?;
    let count = arguments.restore_count.get();
    let size_bytes = settings.checkpoint_size_bytes() + settings.rank_size_bytes;
    let extra_bytes = estimate_extra_bytes(&settings, count);
    let harness = Harness::start(&arguments.setup, settings, extra_bytes)?;
    let (dataset, mut store) = harness.prepare_data(count_reserved_checkpoints(count))?;
    let mut report = harness.create_report("restore");
    let records = run_with_background(&harness, dataset.as_ref(), &mut report, |background| {
        let progress = Progress::new("restores", count as u64 * size_bytes);
        let mut records = Vec::new();
        for number in 1..=count {
            store.save_checkpoint(|_| Ok(()))?;
            store.save_shared_file()?;
            store.apply_retention()?;
            // Readers catch up after the save, before the measurement starts.
            background.sleep_until(
                std::time::Instant::now() + harness.settings.get_default_interval() / 4,
            )?;
            let times = store.restore_latest()?;
            background.record_event("restore", times.rank_file_seconds);
            progress.print_line(&format!(
                "restore {number}/{count}: {:.3} s (shared file read at {:.3})",
                times.rank_file_seconds, times.shared_file_seconds
            ));
            progress.add_bytes(size_bytes);
            records.push(times);
        }
        Ok(records)
    })?;
    let roofline_seconds = harness
        .get_drive_bytes_per_second()
        .map(|rate| size_bytes as f64 / rate);
    let seconds = records
        .iter()
        .map(|times| times.rank_file_seconds)
        .collect();
    report.add_times("restore time", seconds, size_bytes, roofline_seconds);
    report.add_field("restores", records);
    harness.verify_final_state(dataset.as_ref(), &store, &mut report)?;
    Ok(report)
}
