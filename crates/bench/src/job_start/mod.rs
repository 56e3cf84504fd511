//! `bench job-start`: what a job reads when it starts. Its Python environment (T14), a file that all
//! its hosts read (T15), and parts of large files.

mod environment;
mod large_files;
mod meter;

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;

use crate::checkpoint_store::CheckpointStore;
use crate::content::create_directory;
use crate::harness::Harness;
use crate::report::Report;
use crate::settings::{Profile, Settings, SetupArguments, parse_seconds};
use meter::Meter;

const DEFAULT_MOUNT_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();
/// An upper estimate of an installed environment.
const ENVIRONMENT_BYTES: u64 = 512 << 20;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Part {
    /// Install a Python environment on one mount, and start a program from it on the others
    Environment,
    /// Read one cold file of a rank's size on all mounts
    HotFile,
    /// Read parts of cold files of a rank's size
    Selective,
}

#[derive(Debug, clap::Args)]
pub struct JobStartArguments {
    /// What to measure
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "environment,hot-file,selective"
    )]
    parts: Vec<Part>,
    /// The shell command that installs the environment in its working directory
    #[arg(long, value_name = "COMMAND")]
    #[arg(default_value = "python3 -m venv env && env/bin/pip install --quiet pandas scipy")]
    install: String,
    /// The shell command that is timed in that directory
    #[arg(long, value_name = "COMMAND")]
    #[arg(default_value = "env/bin/python -B -c 'import pandas, scipy.stats'")]
    program: String,
    /// The time between the starts of two mounts, in the second read of a hot file
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, default_value = "1")]
    stagger: Duration,
    #[command(flatten)]
    setup: SetupArguments,
}

pub fn run_job_start(arguments: &JobStartArguments) -> Result<Report> {
    let mut setup = arguments.setup.clone();
    setup.rank_mount_count.get_or_insert(DEFAULT_MOUNT_COUNT);
    setup.fill.get_or_insert(0.0);
    let settings = Settings::new(&setup, Profile::Hdd)?;
    // Each file is deleted after its measurement.
    let extra_bytes = ENVIRONMENT_BYTES + 2 * settings.rank_size_bytes;
    let harness = Harness::start(&setup, settings, extra_bytes)?;
    let (dataset, store): (_, CheckpointStore) = harness.prepare_data(0)?;
    let name = format!("job-start-{:08x}", rand::random::<u32>());
    create_directory(&harness.mounts.churn[0].join(&name))?;
    let mut meter = Meter::new(&harness, &name);
    for part in &arguments.parts {
        match part {
            Part::Environment => {
                environment::measure_starts(&mut meter, &arguments.install, &arguments.program)?
            }
            Part::HotFile => large_files::measure_hot_file(&mut meter, arguments.stagger)?,
            Part::Selective => large_files::measure_selective_reads(&mut meter)?,
        }
    }
    harness.run_untimed(|| Ok(std::fs::remove_dir_all(&meter.writer_directory)?))?;
    let mut report = harness.create_report("job-start");
    meter.add_to_report(&mut report);
    harness.verify_final_state(dataset.as_ref(), &store, &mut report)?;
    Ok(report)
}
