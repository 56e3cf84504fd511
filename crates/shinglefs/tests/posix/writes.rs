//! Unlocked, asynchronous and stalled writes.

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::Duration;

use anyhow::Result;
use rustix::io::{Errno, ReadWriteFlags, pwritev2};
use shinglefs_protocol::file::MAX_FILE_SIZE_BYTES;

use crate::fixture::{
    Workspace, assert_same_bytes, generate_bytes, get_errno, repeat_during, run_threads,
};

fn write_synchronously(file: &File, data: &[u8], offset: u64, flags: i32) -> io::Result<usize> {
    let flags = ReadWriteFlags::from_bits_retain(flags as u32);
    Ok(pwritev2(file, &[IoSlice::new(data)], offset, flags)?)
}

/// Writes through `io_submit`, and waits for the result.
fn write_asynchronously(file: &File, data: &[u8], offset: u64, flags: i32) -> io::Result<usize> {
    const IOCB_CMD_PWRITE: u16 = 1;
    let (mut context, mut event) = (0_u64, [0_i64; 4]);
    // SAFETY: an `iocb` consists of integers, `event` has the layout of an `io_event`, and all
    // buffers outlive the context.
    unsafe {
        let mut request: libc::iocb = std::mem::zeroed();
        (request.aio_lio_opcode, request.aio_rw_flags) = (IOCB_CMD_PWRITE, flags);
        (request.aio_fildes, request.aio_offset) = (file.as_raw_fd() as u32, offset as i64);
        (request.aio_buf, request.aio_nbytes) = (data.as_ptr() as u64, data.len() as u64);
        let requests = [&raw mut request];
        let results = [
            libc::syscall(libc::SYS_io_setup, 1_u64, &raw mut context),
            libc::syscall(libc::SYS_io_submit, context, 1_u64, requests.as_ptr()),
            libc::syscall(
                libc::SYS_io_getevents,
                context,
                1_u64,
                1_u64,
                &raw mut event,
                0_u64,
            ),
            libc::syscall(libc::SYS_io_destroy, context),
        ];
        assert_eq!(results, [0, 1, 1, 0]);
    }
    usize::try_from(event[2]).map_err(|_| io::Error::from_raw_os_error(-event[2] as i32))
}

type WriteFunction = fn(&File, &[u8], u64, i32) -> io::Result<usize>;
const WRITE_FUNCTIONS: [(&str, WriteFunction); 2] = [
    ("a/asynchronous", write_asynchronously),
    ("a/synchronous", write_synchronously),
];

/// Opens a new file on mount 0, and then writes `remote` at `offset` on mount 1.
fn open_before_remote_write(workspace: &Workspace, path: &str, offset: u64) -> Result<File> {
    let file = workspace.open_writable(0, path)?;
    // Some kernels complete only direct writes asynchronously.
    rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT)?;
    (workspace.open_writable(1, path)?).write_all_at(b"remote", offset)?;
    Ok(file)
}

pub fn disjoint_and_synchronized_writes_do_not_conflict(workspace: &Workspace) -> Result<()> {
    for (path, write_data) in WRITE_FUNCTIONS {
        let file = open_before_remote_write(workspace, path, 4)?;
        for (data, offset) in [(b"ab", 0), (b"cd", 2), (b"AB", 0)] {
            write_data(&file, data, offset, 0)?;
        }
        // The size was 4 until this open.
        write_data(&workspace.open_writable(0, path)?, b"R", 4, 0)?;
        (workspace.open_writable(1, path)?).write_all_at(b"xy", 10)?;
        file.lock()?;
        write_data(&file, b"X", 10, 0)?;
        write_data(&file, b"z", 0, libc::RWF_APPEND)?;
        file.unlock()?;
        assert_eq!(fs::read(workspace.get_path(2, path))?, b"ABcdRemoteXyz");
    }
    Ok(())
}

pub fn large_asynchronous_append_keeps_its_order(workspace: &Workspace) -> Result<()> {
    let content = generate_bytes(1, 24 << 20);
    let mut options = File::options();
    options
        .append(true)
        .create(true)
        .custom_flags(libc::O_DIRECT);
    let file = options.open(workspace.get_path(0, "a/log"))?;
    // The last request of each record is so short that it could overtake the others.
    for record in content.chunks((2 << 20) + 1) {
        assert_eq!(write_asynchronously(&file, record, 0, 0)?, record.len());
    }
    file.sync_data()?;
    assert_same_bytes(&fs::read(workspace.get_path(1, "a/log"))?, &content);

    // The second request of this record starts at the size before the truncation.
    let record = &content[content.as_ptr().align_offset(4096)..][..(1 << 20) + 1];
    for _ in 0..20 {
        file.set_len(1 << 20)?;
        file.set_len(0)?;
        write_asynchronously(&file, record, 0, 0)?;
        assert_same_bytes(&fs::read(workspace.get_path(0, "a/log"))?, record);
    }
    Ok(fs::remove_file(workspace.get_path(0, "a/log"))?)
}

pub fn failed_asynchronous_write_keeps_bytes_of_other_mount(workspace: &Workspace) -> Result<()> {
    let file = open_before_remote_write(workspace, "a/file", 0)?;
    let result = write_asynchronously(&file, b"x", MAX_FILE_SIZE_BYTES, 0);
    assert_eq!(get_errno(result), Some(Errno::FBIG));
    assert_eq!(fs::read(workspace.get_path(2, "a/file"))?, b"remote");
    file.set_len(0)?;
    assert_eq!(fs::read(workspace.get_path(2, "a/file"))?, b"");

    file.write_all_at(b"abc", 0)?;
    file.sync_data()?;
    fs::write(workspace.get_path(1, "a/file"), "r")?;
    assert!(write_asynchronously(&file, b"x", MAX_FILE_SIZE_BYTES, 0).is_err());
    assert_eq!(fs::read(workspace.get_path(2, "a/file"))?, b"r");

    // A program's own truncation after a failed write succeeds.
    for size_bytes in [3, 1] {
        file.write_all_at(b"abc", 0)?;
        assert!(write_synchronously(&file, b"x", MAX_FILE_SIZE_BYTES, 0).is_err());
        file.set_len(size_bytes)?;
        assert_eq!(file.metadata()?.len(), size_bytes);
    }
    Ok(())
}

pub fn writes_never_conflict_on_one_mount(workspace: &Workspace) -> Result<()> {
    let path = workspace.get_path(0, "a/file");
    let mut log = File::options().append(true).create(true).open(&path)?;
    let rewrite_file = |_| (0..50).try_for_each(|_| Ok(fs::write(&path, "content")?));
    run_threads(4, rewrite_file)?;
    repeat_during(|| Ok(log.write_all(b"x")?), || rewrite_file(0))?;
    Ok(log.sync_data()?)
}

pub fn append_succeeds_after_open_that_overlaps_truncation(workspace: &Workspace) -> Result<()> {
    let run_round = |index: usize| {
        let name = format!("a/{index}");
        let remote_file = workspace.open_writable(1, &name)?;
        remote_file.set_len(1)?;
        let path = workspace.get_path(0, name);
        let reader = File::open(&path)?;
        reader.read_at(&mut [0], 0)?;
        let mut files = Vec::new();
        let open_file = || {
            if files.len() < 500 {
                files.push(File::options().append(true).open(&path)?);
            }
            Ok(())
        };
        repeat_during(open_file, || {
            // A change of a leased file suspends its leases, so that each open asks the shard.
            for size_bytes in [1, 1 << 20, 1] {
                std::thread::sleep(Duration::from_millis(3));
                remote_file.set_len(size_bytes)?;
            }
            Ok(reader.metadata().map(drop)?)
        })?;
        (files.iter())
            .try_for_each(|file| Ok(write_synchronously(file, b"x", u64::MAX, 0).map(drop)?))
    };
    (0..40).try_for_each(run_round)
}

pub fn writes_onto_unseen_bytes_of_other_mount_succeed(workspace: &Workspace) -> Result<()> {
    for (first, second) in [(0, 1), (1, 0)] {
        let get_path = |mount| workspace.get_path(mount, format!("a/config-{first}"));
        let mut file = File::create(get_path(first))?;
        fs::write(get_path(second), "{}")?;
        file.write_all(b"{}")?;
        file.sync_data()?;
        assert_eq!(fs::read(get_path(2))?, b"{}");
    }
    for (path, write_data) in WRITE_FUNCTIONS {
        let file = open_before_remote_write(workspace, path, 0)?;
        write_data(&file, b"MO", 2, 0)?;
        file.sync_data()?;
        assert_eq!(fs::read(workspace.get_path(2, path))?, b"reMOte");
    }
    Ok(())
}
