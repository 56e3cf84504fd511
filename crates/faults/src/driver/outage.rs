//! What applications can do while the whole cluster is down.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::harness::{Harness, MOUNT_COUNT, list_nodes, log_step};
use super::process::{STEP_TIMEOUT, run_command, wait_for_exit, wait_for_success, wait_for_value};
use super::scenarios::BEYOND_SESSION_TIMEOUT;
use crate::content::generate_content;
use crate::history::{ExemptionScope, get_time};

/// The limit for ending a process or a mount, neither of which needs the cluster.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// Fits in a pipe, so the driver never blocks.
const PART_BYTES: u64 = 32 << 10;

/// Starts a process that opens `path` and copies its standard input there.
fn start_writer(path: &Path, bytes: &[u8]) -> Result<Child> {
    let mut child = (Command::new("tee").arg(path))
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()?;
    send_input(&mut child, bytes)?;
    let has_bytes = || fs::metadata(path).is_ok_and(|status| status.len() == bytes.len() as u64);
    wait_for_value(STEP_TIMEOUT, || Ok(has_bytes().then_some(())))?;
    Ok(child)
}

fn send_input(child: &mut Child, bytes: &[u8]) -> Result<()> {
    Ok((child.stdin.as_mut().expect("stdin is piped")).write_all(bytes)?)
}

fn kill_blocked_process(child: &mut Child, description: &str) -> Result<()> {
    let status = child.try_wait()?;
    ensure!(status.is_none(), "{description} did not block: {status:?}");
    Ok(child.kill()?)
}

pub fn run_outage(harness: &mut Harness) -> Result<()> {
    let mounts = harness.cluster.list_mount_paths();
    let content = generate_content(1, 0, 3 * PART_BYTES);
    let parts: Vec<_> = content.chunks(PART_BYTES as usize).collect();
    let mut survivor = start_writer(&mounts[0].join("survivor"), parts[0])?;
    let mut closing_writer = start_writer(&mounts[1].join("closing"), parts[0])?;
    let mut idle_writer = start_writer(&mounts[1].join("idle"), parts[0])?;
    // Gives the idle mount sessions and open segments, which it cannot release during the outage.
    fs::write(mounts[MOUNT_COUNT].join("before-unmount"), &content)?;

    let start_time = get_time();
    harness.kill_nodes(&list_nodes())?;
    for writer in [&mut survivor, &mut closing_writer, &mut idle_writer] {
        send_input(writer, parts[1])?;
    }
    drop(closing_writer.stdin.take());
    let mut reader = Command::new("cat")
        .arg(mounts[2].join("survivor"))
        .spawn()?;
    sleep(Duration::from_secs(2));
    kill_blocked_process(&mut reader, "a process in open")?;
    kill_blocked_process(&mut closing_writer, "a process in close")?;
    kill_blocked_process(&mut idle_writer, "a process with buffered writes")?;
    wait_for_exit(&mut reader, EXIT_TIMEOUT).context("open was not interrupted")?;
    wait_for_exit(&mut closing_writer, EXIT_TIMEOUT).context("close was not interrupted")?;
    wait_for_exit(&mut idle_writer, EXIT_TIMEOUT).context("a killed writer did not exit")?;
    let mut unmount = Command::new("fusermount3");
    run_command(unmount.arg("-u").arg(&mounts[MOUNT_COUNT]), EXIT_TIMEOUT)?;
    harness.wait_for_mount_exit(MOUNT_COUNT, EXIT_TIMEOUT)?;
    log_step("blocked processes were killed and a mount was unmounted");

    sleep(BEYOND_SESSION_TIMEOUT);
    harness.start_nodes(&list_nodes())?;
    harness.record_exemption(ExemptionScope::Locks, start_time)?;
    send_input(&mut survivor, parts[2])?;
    drop(survivor.stdin.take());
    wait_for_success(&mut survivor, STEP_TIMEOUT).context("an open file did not continue")?;
    for name in ["survivor", "before-unmount"] {
        let is_intact = fs::read(mounts[2].join(name))? == content;
        ensure!(is_intact, "{name} has the wrong content after the outage");
    }
    Ok(())
}
