//! Appends from several mounts.

use std::fs::{self, File};
use std::io::{IoSlice, Seek, Write};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::Result;
use rustix::io::{ReadWriteFlags, pwritev2};

use crate::fixture::{
    MOUNT_COUNT, Workspace, assert_same_bytes, generate_bytes, repeat_during, run_threads,
    wait_until,
};

fn open_appending(workspace: &Workspace, mount: usize) -> Result<File> {
    let path = workspace.get_path(mount, "a/log");
    Ok(File::options().append(true).create(true).open(path)?)
}

/// Checks that the log consists of `record_count` records of each writer, in their order. The first
/// byte of a record is its writer.
fn check_records(
    workspace: &Workspace,
    writer_count: usize,
    record_count: usize,
    create_record: impl Fn(usize, usize) -> Vec<u8>,
) -> Result<()> {
    let content = fs::read(workspace.get_path(1, "a/log"))?;
    let (mut offset, mut record_counts) = (0, vec![0; writer_count]);
    while offset < content.len() {
        let writer = usize::from(content[offset]);
        let record = create_record(writer, record_counts[writer]);
        assert_same_bytes(&content[offset..offset + record.len()], &record);
        record_counts[writer] += 1;
        offset += record.len();
    }
    assert_eq!(record_counts, vec![record_count; writer_count]);
    Ok(())
}

fn generate_record(writer: usize, index: usize, length_bytes: usize) -> Vec<u8> {
    let mut record = generate_bytes((writer << 32 | index) as u64, length_bytes);
    record[0] = writer as u8;
    record
}

pub fn concurrent_appends_lose_and_split_no_record(workspace: &Workspace) -> Result<()> {
    const WRITER_COUNT: usize = 2 * MOUNT_COUNT;
    const RECORD_COUNT: usize = 150;
    let create_record = |writer, index| match index {
        70 => generate_record(writer, index, 1020 << 10),
        _ => generate_record(writer, index, 1 + index * 97),
    };
    run_threads(WRITER_COUNT, |writer| {
        let mut file = open_appending(workspace, writer % MOUNT_COUNT)?;
        for index in 0..RECORD_COUNT {
            let record = create_record(writer, index);
            assert_eq!(file.write(&record)?, record.len());
            if index % 7 == writer {
                file.sync_data()?;
            }
        }
        Ok(())
    })?;
    check_records(workspace, WRITER_COUNT, RECORD_COUNT, create_record)
}

/// With `O_DSYNC`, the mount commits after each request of a call.
pub fn appends_of_several_requests_are_not_split(workspace: &Workspace) -> Result<()> {
    const LENGTHS_BYTES: [usize; 6] = [5_000_001, 3000, 1 << 20, 2_500_000, 100, 300];
    let create_record = |writer, index| generate_record(writer, index, LENGTHS_BYTES[index]);
    run_threads(MOUNT_COUNT, |writer| {
        let file = open_appending(workspace, writer)?;
        for (index, length_bytes) in LENGTHS_BYTES.into_iter().enumerate() {
            let record = create_record(writer, index);
            let written_bytes = if index % 2 == 0 {
                (&file).write(&record)?
            } else {
                let slices = Vec::from_iter(record.chunks(length_bytes / 300).map(IoSlice::new));
                pwritev2(&file, &slices, 0, ReadWriteFlags::DSYNC)?
            };
            assert_eq!(written_bytes, length_bytes);
        }
        Ok(())
    })?;
    check_records(workspace, MOUNT_COUNT, LENGTHS_BYTES.len(), create_record)
}

pub fn flags_of_pwritev2_override_append_mode(workspace: &Workspace) -> Result<()> {
    const NOAPPEND: ReadWriteFlags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
    let files = [0, 1].map(|mount| workspace.open_writable(mount, "a/log"));
    let files = files.into_iter().collect::<Result<Vec<_>, _>>()?;
    for (index, letter) in b"abcdef".chunks(1).enumerate() {
        let file = &files[index % 2];
        pwritev2(file, &[IoSlice::new(letter)], 0, ReadWriteFlags::APPEND)?;
        file.sync_data()?;
    }
    assert_eq!(fs::read(workspace.get_path(2, "a/log"))?, b"abcdef");
    match pwritev2(
        open_appending(workspace, 0)?,
        &[IoSlice::new(b"X")],
        1,
        NOAPPEND,
    ) {
        // The flag needs Linux 6.9.
        Err(rustix::io::Errno::OPNOTSUPP) => return Ok(()),
        result => result?,
    };
    assert_eq!(fs::read(workspace.get_path(2, "a/log"))?, b"aXcdef");
    Ok(())
}

pub fn offset_after_append_under_lock_is_end_of_file(workspace: &Workspace) -> Result<()> {
    let files = [open_appending(workspace, 0)?, open_appending(workspace, 1)?];
    for count in 1..=6 {
        let mut file = &files[count % 2];
        file.lock()?;
        file.write_all(b"record")?;
        assert_eq!(file.stream_position()?, 6 * count as u64);
        file.unlock()?;
    }
    Ok(())
}

pub fn stat_sees_truncation_by_other_mount_during_appends(workspace: &Workspace) -> Result<()> {
    const OLD_SIZE_BYTES: u64 = 1 << 30;
    let mut file = open_appending(workspace, 0)?;
    file.set_len(OLD_SIZE_BYTES)?;
    let append_byte = || Ok(file.write_all(b"x")?);
    repeat_during(append_byte, || {
        workspace.open_writable(1, "a/log")?.set_len(0)?;
        assert!(fs::metadata(workspace.get_path(0, "a/log"))?.len() < OLD_SIZE_BYTES);
        Ok(())
    })
}

/// Each append restores the size from before the truncation in its host's kernel.
pub fn cached_reader_gets_no_truncated_bytes_during_appends(workspace: &Workspace) -> Result<()> {
    let truncated_file = workspace.open_writable(1, "a/log")?;
    truncated_file.set_len(1 << 30)?;
    let reader = File::open(workspace.get_path(0, "a/log"))?;
    let mut file = open_appending(workspace, 0)?;
    let append_byte = || Ok(file.write_all(b"x")?);
    repeat_during(append_byte, || {
        wait_until("an append is visible", || {
            Ok(reader.metadata()?.len() > 1 << 30)
        })?;
        truncated_file.set_len(0)?;
        reader.metadata()?;
        assert_eq!(reader.read_at(&mut [0], 1 << 29)?, 0);
        Ok(())
    })
}

pub fn cached_reader_follows_log_that_is_truncated(workspace: &Workspace) -> Result<()> {
    fs::write(workspace.get_path(1, "a/log"), [])?;
    let reader = File::open(workspace.get_path(0, "a/log"))?;
    let mut file = open_appending(workspace, 0)?;
    let append_record = || {
        std::thread::sleep(Duration::from_millis(2));
        Ok(file.write_all(&[1; 100])?)
    };
    let read_end = || {
        let mut buffer = [1; 200];
        reader.read_at(&mut buffer, reader.metadata()?.len().saturating_sub(100))?;
        assert_eq!(buffer, [1; 200]);
        Ok(())
    };
    let truncate_repeatedly = || {
        for mount in [0, 1].repeat(40) {
            std::thread::sleep(Duration::from_millis(50));
            fs::write(workspace.get_path(mount, "a/log"), [])?;
        }
        Ok(())
    };
    repeat_during(append_record, || {
        repeat_during(read_end, truncate_repeatedly)
    })
}
