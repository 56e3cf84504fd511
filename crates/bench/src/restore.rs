//! `bench restore`: a cold read of a checkpoint (T3).

use std::num::{NonZeroU8, NonZeroUsize};
use std::path::PathBuf;

use anyhow::Result;

use crate::breakdown::Breakdown;
use crate::checkpoint_store::{CheckpointStore, RestoreTimes, StartHook};
use crate::report::Report;
use crate::rounds::{Operation, RoundArguments, RoundTimes, run_shapes};
use crate::shape::Shape;

#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    /// Number of restores of each shape, each of a new checkpoint
    #[arg(long = "restores", value_name = "COUNT", default_value = "5")]
    restore_count: NonZeroUsize,
    /// Each rank reads one slice from each of this many ranks' files, as a resharded load does
    #[arg(long = "slices", value_name = "COUNT", default_value = "1")]
    slice_count: NonZeroU8,
    #[command(flatten)]
    rounds: RoundArguments,
}

pub fn run_restore(arguments: &RestoreArguments) -> Result<Report> {
    run_shapes(arguments, arguments.restore_count.get(), &arguments.rounds)
}

impl Operation for RestoreArguments {
    type Times = RestoreTimes;
    const NAME: &'static str = "restore";
    const TRANSFER_FACTOR: f64 = 1.0;

    fn prepare_round(&self, store: &mut CheckpointStore, shape: Shape) -> Result<()> {
        store.save_checkpoint(&|_| Ok(()))?;
        if shape == Shape::Standard {
            store.save_shared_file()?;
        }
        store.evict_latest()
    }

    fn prepare_directory(&self, store: &CheckpointStore) -> Result<PathBuf> {
        Ok(store.get_latest_directory())
    }

    fn run_round(&self, store: &mut CheckpointStore, on_start: StartHook) -> Result<RestoreTimes> {
        store.restore_latest(self.slice_count.get().into(), on_start)
    }
}

impl RoundTimes for RestoreTimes {
    fn list_steps(&self) -> Vec<(&'static str, f64)> {
        let shared_step = self
            .shared_file_seconds
            .map(|seconds| ("shared file read", seconds));
        (shared_step
            .into_iter()
            .chain([("read", self.rank_file_seconds)]))
        .collect()
    }

    fn get_job_seconds(&self) -> &[f64] {
        &self.job_seconds
    }

    fn get_breakdown(&self) -> &Breakdown {
        &self.breakdown
    }
}
