//! `bench checkpoint`: the main job (T1), optionally with node faults (T2).

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;

use crate::breakdown::Breakdown;
use crate::checkpoint_store::{CheckpointStore, SaveTimes, StartHook};
use crate::report::Report;
use crate::rounds::{DEFAULT_CHECKPOINT_COUNT, Operation, RoundArguments, RoundTimes, run_shapes};
use crate::settings::RAW_BYTES_PER_BYTE;

#[derive(Debug, clap::Args)]
pub struct CheckpointArguments {
    /// Number of checkpoints of each shape
    #[arg(long = "checkpoints", value_name = "COUNT", default_value_t = NonZeroUsize::new(DEFAULT_CHECKPOINT_COUNT).unwrap())]
    checkpoint_count: NonZeroUsize,
    #[command(flatten)]
    rounds: RoundArguments,
}

pub fn run_checkpoint(arguments: &CheckpointArguments) -> Result<Report> {
    run_shapes(
        arguments,
        arguments.checkpoint_count.get(),
        &arguments.rounds,
    )
}

impl Operation for CheckpointArguments {
    type Times = SaveTimes;
    const NAME: &'static str = "checkpoint";
    const TRANSFER_FACTOR: f64 = RAW_BYTES_PER_BYTE;

    fn prepare_directory(&self, store: &CheckpointStore) -> Result<PathBuf> {
        store.create_next_directories()
    }

    fn run_round(&self, store: &mut CheckpointStore, on_start: StartHook) -> Result<SaveTimes> {
        let times = store.save_checkpoint(on_start)?;
        store.verify_latest().map(|()| times)
    }
}

impl RoundTimes for SaveTimes {
    fn list_steps(&self) -> Vec<(&'static str, f64)> {
        let mut steps = vec![
            ("created", self.create_seconds),
            ("written", self.write_seconds),
            ("synced", self.fsync_seconds),
            (
                "renamed",
                self.rename_seconds - self.publish_seconds.unwrap_or(0.0),
            ),
        ];
        steps.extend(
            self.publish_seconds
                .map(|_| ("published", self.rename_seconds)),
        );
        steps
    }

    fn get_job_seconds(&self) -> &[f64] {
        &self.job_seconds
    }

    fn get_breakdown(&self) -> &Breakdown {
        &self.breakdown
    }
}
