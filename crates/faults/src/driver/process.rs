//! Waits with timeouts, so that a hung filesystem fails a scenario and does not block it.

use std::process::{Child, Command, ExitStatus};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The limit for every step that must complete, even while faults are in effect.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(120);

/// Polls until `poll` returns a value.
pub fn wait_for_value<T>(
    timeout: Duration,
    mut poll: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        if let Some(value) = poll()? {
            return Ok(value);
        }
        ensure!(Instant::now() < deadline, "timed out after {timeout:?}");
        sleep(POLL_INTERVAL);
    }
}

pub fn wait_for_exit(child: &mut Child, timeout: Duration) -> Result<ExitStatus> {
    wait_for_value(timeout, || Ok(child.try_wait()?))
}

pub fn wait_for_success(child: &mut Child, timeout: Duration) -> Result<()> {
    let status = wait_for_exit(child, timeout)?;
    ensure!(status.success(), "{status}");
    Ok(())
}

pub fn run_command(command: &mut Command, timeout: Duration) -> Result<()> {
    (command.spawn().map_err(Into::into))
        .and_then(|mut child| wait_for_success(&mut child, timeout))
        .with_context(|| format!("{command:?} failed"))
}
