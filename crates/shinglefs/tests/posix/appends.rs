//! Appends from several mounts.

use std::fs::{self, File};
use std::io::{IoSlice, Seek, Write};
use std::time::Duration;

use anyhow::Result;
use memmap2::Mmap;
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
        let actual = rustix::io::pread(&reader, &mut [0], 1 << 29);
        assert_eq!(actual, Ok(0));
        Ok(())
    })
}

pub fn reader_follows_log_that_is_truncated(workspace: &Workspace) -> Result<()> {
    fs::write(workspace.get_path(1, "a/log"), [])?;
    let reader = File::open(workspace.get_path(0, "a/log"))?;
    let release = fs::read_to_string("/proc/sys/kernel/osrelease")?;
    // On later kernels the mount itself makes the reader of a new log bypass the cache.
    let is_cached = release.split('.').flat_map(str::parse::<u32>).lt([6, 6]);
    if is_cached {
        rustix::fs::fcntl_setfl(&reader, rustix::fs::OFlags::DIRECT)?;
    }
    let mut file = open_appending(workspace, 0)?;
    let append_record = || {
        std::thread::sleep(Duration::from_millis(2));
        Ok(file.write_all(&[1; 100])?)
    };
    let read_end = || {
        let mut buffer = [1; 200];
        let offset = reader.metadata()?.len().saturating_sub(100);
        rustix::io::pread(&reader, &mut buffer, offset)?;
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

/// The kernel sends each call in several requests, between which other mounts can append.
pub fn appends_of_several_requests_lose_and_reorder_no_byte(workspace: &Workspace) -> Result<()> {
    const WRITER_MASK: u8 = 3;
    let create_content = |writer: usize| {
        let bytes = generate_bytes(writer as u64, 5_000_001).into_iter();
        Vec::from_iter(bytes.map(|byte| byte & !WRITER_MASK | writer as u8))
    };
    run_threads(MOUNT_COUNT, |writer| {
        let (mut file, content) = (open_appending(workspace, writer)?, create_content(writer));
        let (first, second) = content.split_at(3000);
        let slices = Vec::from_iter(first.chunks(10).map(IoSlice::new));
        assert_eq!(
            pwritev2(&file, &slices, 0, ReadWriteFlags::DSYNC)?,
            first.len()
        );
        assert_eq!(file.write(second)?, second.len());
        Ok(())
    })?;
    let content = fs::read(workspace.get_path(1, "a/log"))?;
    for writer in 0..MOUNT_COUNT {
        let bytes = content
            .iter()
            .copied()
            .filter(|byte| byte & WRITER_MASK == writer as u8);
        assert_same_bytes(&Vec::from_iter(bytes), &create_content(writer));
    }
    Ok(fs::remove_file(workspace.get_path(0, "a/log"))?)
}

/// A round fails if the kernel reclaims a page by itself.
pub fn append_keeps_other_cached_pages(workspace: &Workspace) -> Result<()> {
    const WHOLE_PAGE_BYTES: usize = 1 << 20;
    let path = workspace.get_path(0, "a/log");
    for (mount, is_reader_open) in [(0, true), (0, false), (1, true), (1, false)] {
        wait_until("an append leaves all whole pages cached", || {
            let mut expected = generate_bytes(6, WHOLE_PAGE_BYTES + 100);
            fs::write(workspace.get_path(2, "a/log"), &expected)?;
            assert_same_bytes(&fs::read(&path)?, &expected);
            let reader = is_reader_open.then(|| File::open(&path)).transpose()?;
            open_appending(workspace, mount)?.write_all(b"line\n")?;
            expected.extend(b"line\n");
            reader.map(|reader| reader.metadata()).transpose()?;
            // Lets the mount release the writer, beside which a mapping would drop the pages.
            std::thread::sleep(Duration::from_millis(50));
            let mut states = vec![0; WHOLE_PAGE_BYTES / rustix::param::page_size()];
            // SAFETY: the file does not change any more, and `states` has one byte for each page.
            let mapping = unsafe {
                let mapping = Mmap::map(&File::open(&path)?)?;
                assert_eq!(
                    libc::mincore(mapping.as_ptr() as _, WHOLE_PAGE_BYTES, states.as_mut_ptr()),
                    0
                );
                mapping
            };
            assert_same_bytes(&mapping, &expected);
            Ok(states.iter().all(|state| state & 1 == 1))
        })?;
    }
    Ok(())
}
