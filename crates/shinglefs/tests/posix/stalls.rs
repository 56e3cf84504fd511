//! Writers that wait for a cluster that does not answer.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;

use crate::fixture::{Workspace, assert_same_bytes, read_all, run_threads, wait_until};

const WRITER_COUNT: usize = 160;
/// One request, at any alignment.
const WRITE_BYTES: usize = 1020 << 10;
/// The write buffer, and the default memory for stalled writes.
const MEMORY_BYTES: u64 = (32 + 64) << 20;

fn count_spilled_bytes(process_id: Pid) -> Result<u64> {
    let links = fs::read_dir(format!("/proc/{process_id}/fd"))?;
    let files = links.filter_map(|link| fs::metadata(link.ok()?.path()).ok());
    Ok(files
        .filter(|file| file.is_file() && file.nlink() == 0)
        .map(|file| file.len())
        .sum())
}

pub fn stalled_writers_delay_no_reader_and_stay_within_memory(workspace: &Workspace) -> Result<()> {
    let fixture = workspace.fixture;
    let cluster = fixture
        .cluster
        .as_ref()
        .context("the nodes run elsewhere")?;
    let mount = workspace.start_mount(toml::toml! { write_buffer = "32MiB" })?;
    let directory = mount.path.join(workspace.name).join("a");

    let create_file = |index: usize| File::create_new(directory.join(index.to_string()));
    let files = (0..=WRITER_COUNT)
        .map(create_file)
        .collect::<Result<Vec<_>, _>>()?;
    let reader = &files[WRITER_COUNT];
    reader.write_all_at(b"buffered", 0)?;
    let content = Vec::from_iter((0..WRITE_BYTES + WRITER_COUNT).map(|index| (index % 251) as u8));
    let open_writer = |index: usize| {
        File::options()
            .write(true)
            .open(directory.join(index.to_string()))
    };
    let writers = (0..WRITER_COUNT)
        .map(open_writer)
        .collect::<Result<Vec<_>, _>>()?;
    rustix::fs::fcntl_setfl(reader, rustix::fs::OFlags::DIRECT)?;
    let nodes = 0..cluster.options().node_count;
    nodes
        .clone()
        .try_for_each(|node| cluster.pause_node(node))?;
    run_threads(WRITER_COUNT + 1, |index| {
        if let Some(writer) = writers.get(index) {
            return Ok(writer.write_all_at(&content[index..][..WRITE_BYTES], 0)?);
        }
        let result = wait_until("the data above the memory limit is spilled", || {
            let is_spilled = count_spilled_bytes(mount.get_pid())? + MEMORY_BYTES
                >= (WRITER_COUNT * WRITE_BYTES) as u64;
            let mut buffer = [0; 8];
            reader.read_exact_at(&mut buffer, 0)?;
            ensure!(buffer == *b"buffered", "the read returned {buffer:?}");
            Ok(is_spilled)
        });
        nodes
            .clone()
            .try_for_each(|node| cluster.resume_node(node))
            .and(result)
    })?;
    for (index, writer) in writers.iter().enumerate() {
        writer.sync_data()?;
        let actual = read_all(&File::open(workspace.get_path(0, format!("a/{index}")))?)?;
        assert_same_bytes(&actual, &content[index..][..WRITE_BYTES]);
    }
    Ok(fs::remove_dir_all(directory)?)
}
