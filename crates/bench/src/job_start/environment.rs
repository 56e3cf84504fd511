//! Times a program that starts from an installed environment: on a local disk, cold, warm, on many mounts, and sealed.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use super::meter::Meter;
use crate::admin::run_command;
use crate::parallel::{StopFlag, run_threads};

fn run_shell(command: &str, directory: &Path) -> Result<Option<u64>> {
    run_command(
        Command::new("sh")
            .args(["-c", command])
            .current_dir(directory),
    )
    .map(|_| None)
}

pub fn measure_starts(meter: &mut Meter, install: &str, program: &str) -> Result<()> {
    let (source, readers) = (
        meter.writer_directory.clone(),
        meter.reader_directories.clone(),
    );
    let local_directory = tempfile::tempdir()?;
    // Both installations are real, because a copy would read the files into the nodes' caches.
    run_shell(install, local_directory.path())?;
    run_shell(program, local_directory.path())?;
    meter.measure_step("local start", || run_shell(program, local_directory.path()))?;
    meter.harness.run_untimed(|| run_shell(install, &source))?;
    meter.measure_step("cold start", || run_shell(program, &readers[0]))?;
    meter.measure_step("warm start", || run_shell(program, &readers[0]))?;
    meter.measure_step("other mounts start", || {
        let start_program = |index: usize| run_shell(program, &readers[index + 1]);
        run_threads(readers.len() - 1, &StopFlag::default(), start_program).map(|_| None)
    })?;
    let binary = std::env::current_exe()?;
    let run_tree = |verb| run_command(Command::new(&binary).args(["tree", verb]).arg(&source));
    meter.measure_step("seal", || run_tree("seal").map(|_| None))?;
    run_shell(program, &readers[0])?;
    meter.measure_step("sealed warm start", || run_shell(program, &readers[0]))?;
    run_tree("unseal").map(drop)
}
