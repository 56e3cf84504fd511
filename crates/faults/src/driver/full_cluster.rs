//! Faults on a cluster that is 85% full, and then on one that refuses writes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use anyhow::{Result, ensure};

use super::harness::{Harness, MOUNT_COUNT, log_step};
use super::node_faults::{DriveKind, NodeFault, run_fault_pair};
use crate::content::generate_content;
use crate::history::{ExemptionScope, get_time};

const FILE_BYTES: u64 = 2 << 20;
const FILL_RATIO: f64 = 0.85;

/// Adds the file with the content id `file_count + 1`, and counts it.
fn add_file(directory: &Path, file_count: &mut u64) -> io::Result<()> {
    let id = *file_count + 1;
    let mut file = File::create(directory.join(id.to_string()))?;
    file.write_all(&generate_content(id, 0, FILE_BYTES))?;
    file.sync_all()?;
    *file_count = id;
    Ok(())
}

pub fn run_full_cluster(harness: &mut Harness) -> Result<()> {
    let directory = harness.cluster.mount_path(MOUNT_COUNT).join("fill");
    fs::create_dir(&directory)?;
    let mut file_count = 0;
    while harness.cluster.admin().get_status()?.get_fill() < FILL_RATIO {
        add_file(&directory, &mut file_count)?;
    }
    run_fault_pair(
        harness,
        [NodeFault::Kill, NodeFault::EmptyDrives(DriveKind::Data)],
    )?;
    harness.wait_until_healthy()?;

    let start_time = get_time();
    let error = loop {
        if let Err(error) = add_file(&directory, &mut file_count) {
            break error;
        }
    };
    let fill_ratio = harness.cluster.admin().get_status()?.get_fill();
    let description = format!("a write failed at fill_ratio={fill_ratio:.3}: {error}");
    ensure!(
        error.kind() == ErrorKind::StorageFull && fill_ratio > 0.9,
        description
    );
    log_step(description);
    let victims = harness.choose_victims(2)?;
    harness.kill_nodes(&victims)?;
    for id in 1..=file_count {
        let content = fs::read(harness.cluster.mount_path(0).join(format!("fill/{id}")))?;
        ensure!(
            content == generate_content(id, 0, FILE_BYTES),
            "fill/{id} has wrong bytes"
        );
    }
    fs::remove_dir_all(&directory)?;
    harness.start_nodes(&victims)?;
    harness.wait_for_progress()?;
    harness.record_exemption(ExemptionScope::Space, start_time)
}
