//! Interrupts one copy at an exact step, and changes the files that it is copying.
//!
//! The workload is stopped and the victim is an idle staging segment, so that only its copy
//! reaches the breakpoint.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use shinglefs_maintenance::CLEANING_STEPS;

use super::harness::{Harness, list_nodes};
use super::node_faults::{DriveKind, erase_drives};

use super::process::{STEP_TIMEOUT, wait_for_value};
use crate::content::generate_content;

/// Below one cell, so that each flush is staged.
const FILE_SIZE_BYTES: u64 = 4000;
const TRUNCATED_SIZE_BYTES: usize = 100;
const OVERWRITE: (usize, &[u8]) = (10, b"new");
/// A writer releases its segment within this time, and its shard seals it only later.
const RELEASE_DELAY: Duration = Duration::from_secs(5);
const NAMES: [&str; 4] = ["overwritten", "truncated", "unlinked", "opened"];

/// The files of one victim.
struct Round {
    /// The files' directory on the writing mount and on the reading mount.
    directories: [PathBuf; 2],
    contents: [Vec<u8>; 4],
    /// Has the victim's locations cached, and no data.
    stale_reader: File,
    /// The nodes of the victim's columns.
    victim_nodes: Vec<usize>,
}

/// Waits until the output of an administrative command names no staging segment.
fn wait_for_conversion(harness: &Harness, subcommand: &str, arguments: &[&str]) -> Result<()> {
    wait_for_value(STEP_TIMEOUT, || {
        sleep(Duration::from_millis(200));
        let text = (harness.cluster.admin()).run_subcommand(subcommand, arguments);
        // A converted segment stays as trash, without live bytes.
        let is_unconverted = |row: &str| row.contains("Staging") && !row.contains("trash");
        Ok(text
            .is_ok_and(|text| !text.lines().any(is_unconverted))
            .then_some(()))
    })
    .with_context(|| format!("{subcommand} {arguments:?} still shows a staging segment"))
}

/// The trash keeps a converted segment for its unlinked file, which is deleted only after a delay.
fn wait_until_freed(harness: &Harness) -> Result<()> {
    let admin = harness.cluster.admin();
    wait_for_value(STEP_TIMEOUT, || {
        admin.run_subcommand("trash purge", &[])?;
        Ok((!admin.run_subcommand("space", &[])?.contains("Staging")).then_some(()))
    })
    .context("a staging segment remains after `trash purge`")
}

impl Round {
    /// All rounds use the root directory, and so the survivor segments of one shard.
    fn write_files(harness: &Harness, index: usize) -> Result<Self> {
        let directories = [0, 1].map(|mount| harness.cluster.mount_path(mount));
        let contents = [1, 2, 3, 4]
            .map(|number| generate_content((4 * index + number) as u64, 0, FILE_SIZE_BYTES));
        for (name, content) in NAMES.iter().zip(&contents) {
            let file = File::create(directories[0].join(name))?;
            file.write_all_at(content, 0)?;
            file.sync_all()?;
        }
        Ok(Self {
            stale_reader: File::open(directories[1].join("opened"))?,
            victim_nodes: (harness.list_segment_nodes(&directories[0].join("opened"))?).concat(),
            directories,
            contents,
        })
    }

    /// Returns the node that has stopped at `step` of the victim's copy.
    fn stop_copy(&self, harness: &Harness, step: &str) -> Result<usize> {
        sleep(RELEASE_DELAY);
        harness.set_breakpoint(step)?;
        harness.wait_for_breakpoint(step)
    }

    fn change_files(&mut self) -> Result<()> {
        let get_path = |name| self.directories[0].join(name);
        let open_file = |name| File::options().write(true).open(get_path(name));
        open_file("truncated")?.set_len(TRUNCATED_SIZE_BYTES as u64)?;
        fs::remove_file(get_path("unlinked"))?;
        let ((offset, bytes), file) = (OVERWRITE, open_file("overwritten")?);
        file.write_all_at(bytes, offset as u64)?;
        file.sync_all()?;
        self.contents[0][offset..][..bytes.len()].copy_from_slice(bytes);
        self.contents[1].truncate(TRUNCATED_SIZE_BYTES);
        Ok(())
    }

    /// Waits until the victim is copied, and reads the files on the other mount.
    fn verify_files(mut self, harness: &mut Harness, step: &str) -> Result<()> {
        harness.wait_until_healthy()?;
        let get_path = |name| self.directories[1].join(name);
        wait_for_conversion(
            harness,
            "file-info",
            &[&get_path("truncated").to_string_lossy()],
        )?;
        // The stale reader must meet freed zones.
        wait_until_freed(harness)?;
        let mut opened = Vec::new();
        self.stale_reader.read_to_end(&mut opened)?;
        let [overwritten, truncated, _, expected_opened] = &self.contents;
        for (name, actual, expected) in [
            (
                "overwritten",
                fs::read(get_path("overwritten"))?,
                overwritten,
            ),
            ("truncated", fs::read(get_path("truncated"))?, truncated),
            ("opened", opened, expected_opened),
        ] {
            ensure!(
                actual == *expected,
                "the file {name:?} has wrong bytes after the step {step:?}"
            );
        }
        ensure!(
            !get_path("unlinked").try_exists()?,
            "the unlinked file exists after the step {step:?}"
        );
        harness.cluster.admin().run_fsck().map(drop)
    }
}

/// Kills the node that executes each step. The files change before and while the copy is repeated.
pub fn crash_at_each_step(harness: &mut Harness) -> Result<()> {
    harness.stop_workload()?;
    wait_for_conversion(harness, "space", &[])?;
    for (index, &step) in CLEANING_STEPS.iter().enumerate() {
        if step == "BindNodeZone" {
            // A restart finishes the zones of the pooled destinations, so the copy needs a new one.
            wait_for_conversion(harness, "space", &[])?;
            harness.kill_nodes(&list_nodes())?;
            harness.start_nodes(&list_nodes())?;
            harness.wait_until_healthy()?;
        }
        let mut round = Round::write_files(harness, index)?;
        let node = round.stop_copy(harness, step)?;
        harness.kill_nodes(&[node])?;
        round.change_files()?;
        harness.start_nodes(&[node])?;
        round.verify_files(harness, step)?;
    }
    Ok(())
}

/// Delays a copy of old bytes until the files have changed, and then also until a node with a
/// column of the victim has returned blank, which starts rebuilds.
pub fn race_with_delayed_copies(harness: &mut Harness) -> Result<()> {
    harness.stop_workload()?;
    wait_for_conversion(harness, "space", &[])?;
    let steps = ["copy window read", "copy window written"];
    let cases = [false, true].map(|has_rebuild| steps.map(|step| (step, has_rebuild)));
    for (index, (step, has_rebuild)) in cases.into_iter().flatten().enumerate() {
        let mut round = Round::write_files(harness, index)?;
        let worker = round.stop_copy(harness, step)?;
        round.change_files()?;
        if has_rebuild {
            let node = round.victim_nodes.iter().find(|&&node| node != worker);
            let node = *node.context("file-info lists no column")?;
            harness.kill_nodes(&[node])?;
            erase_drives(harness, node, DriveKind::Data)?;
            harness.start_nodes(&[node])?;
            harness.sleep_random_duration(500, 3000);
        }
        harness.cluster.resume_node(worker)?;
        round.verify_files(harness, step)?;
    }
    Ok(())
}
