//! File data across mounts.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use memmap2::{Mmap, MmapOptions};
use rustix::fs::{FallocateFlags, Mode, OFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use crate::fixture::{
    MOUNT_COUNT, Workspace, assert_same_bytes, generate_bytes, map_shared, read_all, repeat_during,
    run_threads, wait_until,
};

pub fn open_sees_overwrite_after_close_on_other_mount(workspace: &Workspace) -> Result<()> {
    for seed in 0..30 {
        let content = generate_bytes(seed, 70_000);
        let writer = workspace.open_writable(seed as usize % MOUNT_COUNT, "a/file")?;
        writer.write_all_at(&content, 0)?;
        // Equal sizes and times leave only the data version to reveal the change.
        writer.set_modified(UNIX_EPOCH)?;
        drop(writer);
        for mount in 0..MOUNT_COUNT {
            assert_same_bytes(&fs::read(workspace.get_path(mount, "a/file"))?, &content);
        }
    }
    Ok(())
}

pub fn removed_file_stays_usable_until_last_close(workspace: &Workspace) -> Result<()> {
    const FILE_BYTES: usize = 16 << 20;
    let content = generate_bytes(1, FILE_BYTES);
    let mut handles = Vec::new();
    for name in ["a/unlinked", "a/replaced"] {
        fs::write(workspace.get_path(0, name), &content)?;
        // SAFETY: the mapped range is not changed.
        let mapping = unsafe { Mmap::map(&File::open(workspace.get_path(2, name))?) }?;
        handles.push((workspace.open_writable(1, name)?, mapping));
    }
    fs::remove_file(workspace.get_path(0, "a/unlinked"))?;
    fs::write(workspace.get_path(0, "b/new"), "new")?;
    fs::rename(
        workspace.get_path(0, "b/new"),
        workspace.get_path(0, "a/replaced"),
    )?;
    // Several keep-alives and garbage collections pass.
    std::thread::sleep(Duration::from_secs(3));
    for (file, _) in &handles {
        assert_eq!(file.metadata()?.nlink(), 0);
        file.write_all_at(b"tail", FILE_BYTES as u64)?;
        file.sync_all()?;
        assert_same_bytes(&read_all(file)?, &[&content[..], b"tail"].concat());
    }
    let mappings: Vec<Mmap> = handles.into_iter().map(|(_, mapping)| mapping).collect();
    std::thread::sleep(Duration::from_secs(2));
    for mapping in &mappings {
        assert_same_bytes(mapping, &content);
    }
    let live_bytes = workspace.get_live_bytes()?;
    drop(mappings);
    wait_until("the space of both files is released", || {
        Ok(workspace.get_live_bytes()? + 2 * FILE_BYTES as u64 <= live_bytes)
    })
}

pub fn tailing_readers_never_see_size_before_bytes(workspace: &Workspace) -> Result<()> {
    let writer = workspace.open_writable(0, "a/log")?;
    // One reader shares the writer's mount.
    let open_reader = |index| File::open(workspace.get_path(usize::from(index > 0), "a/log"));
    check_tailing_readers(&writer, (0..7).map(open_reader).collect::<Result<_, _>>()?)
}

/// The readers open an idle file, which both mounts then open for writing.
pub fn tailing_readers_follow_file_that_is_reopened_for_writing(
    workspace: &Workspace,
) -> Result<()> {
    fs::write(workspace.get_path(2, "a/log"), "")?;
    let open_reader = |index| workspace.open_cached(usize::from(index > 1), "a/log");
    let readers = (0..7).map(open_reader).collect::<Result<_, _>>()?;
    let _idle_writer = workspace.open_writable(1, "a/log")?;
    check_tailing_readers(&workspace.open_writable(0, "a/log")?, readers)
}

fn check_tailing_readers(writer: &File, readers: Vec<File>) -> Result<()> {
    let mut content = generate_bytes(2, 400 * 1237);
    content.iter_mut().for_each(|byte| *byte |= 1);
    let is_finished = AtomicBool::new(false);
    run_threads(1 + readers.len(), |index| {
        if index == 0 {
            let mut writer = writer;
            let result = content.chunks(1237).try_for_each(|record| {
                writer.write_all(record)?;
                writer.sync_data()
            });
            is_finished.store(true, Ordering::SeqCst);
            return Ok(result?);
        }
        let mut reader = &readers[index - 1];
        let (mut offset, mut buffer) = (0, vec![0; 512 << (index % 4)]);
        loop {
            let is_last_round = is_finished.load(Ordering::SeqCst);
            let size_bytes = reader.metadata()?.len() as usize;
            let length_bytes = reader.read(&mut buffer)?;
            ensure!(
                buffer[..length_bytes] == content[offset..offset + length_bytes],
                "reader {index}: {length_bytes} bytes at offset {offset} are wrong"
            );
            ensure!(
                length_bytes > 0 || offset >= size_bytes,
                "reader {index}: end of file at offset {offset}, but the size was {size_bytes}"
            );
            offset += length_bytes;
            if is_last_round && length_bytes == 0 {
                assert_eq!(offset, content.len());
                return Ok(());
            }
        }
    })?;
    Ok(())
}

pub fn path_descriptor_sees_size_after_truncation_on_other_mount(
    workspace: &Workspace,
) -> Result<()> {
    let writer = workspace.open_writable(0, "a/file")?;
    for size_bytes in 1..=300 {
        if size_bytes % 30 == 0 {
            // Lets the shard lease the file again.
            std::thread::sleep(Duration::from_millis(150));
        }
        let path = workspace.get_path(1, "a/file");
        let descriptor = rustix::fs::open(path, OFlags::PATH, Mode::empty())?;
        writer.set_len(size_bytes)?;
        assert_eq!(rustix::fs::fstat(descriptor)?.st_size as u64, size_bytes);
    }
    Ok(())
}

pub fn open_sees_size_of_other_mount_during_local_writes(workspace: &Workspace) -> Result<()> {
    let local_writer = workspace.open_writable(0, "a/file")?;
    let remote_writer = workspace.open_writable(1, "a/file")?;
    let write_byte = || Ok(local_writer.write_all_at(b"x", 0)?);
    repeat_during(write_byte, || {
        (1..=50).try_for_each(|round| {
            let offset = round * 100;
            remote_writer.write_all_at(b"y", offset)?;
            remote_writer.sync_data()?;
            let reader = File::open(workspace.get_path(0, "a/file"))?;
            let length_bytes = reader.read_at(&mut [0], offset)?;
            ensure!(length_bytes == 1, "end of file at offset {offset}");
            Ok(())
        })
    })
}

pub fn cached_reader_sees_each_write_of_its_mount(workspace: &Workspace) -> Result<()> {
    fs::write(workspace.get_path(1, "a/file"), [0; 8192])?;
    let reader = File::open(workspace.get_path(0, "a/file"))?;
    let writer = workspace.open_writable(0, "a/file")?;
    // Loads the page again while a write is in progress.
    let read_page = || Ok(reader.read_exact_at(&mut [0; 4], 0)?);
    repeat_during(read_page, || {
        let mut actual = [0; 4];
        (1..=500).map(u32::to_le_bytes).try_for_each(|expected| {
            writer.write_all_at(&expected, 0)?;
            reader.read_exact_at(&mut actual, 0)?;
            ensure!(actual == expected, "read {actual:?}, expected {expected:?}");
            Ok(())
        })
    })
}

pub fn unaligned_writers_keep_each_others_bytes(workspace: &Workspace) -> Result<()> {
    const RANGE_BYTES: usize = 1001;
    let content = generate_bytes(3, 900 * RANGE_BYTES);
    fs::write(workspace.get_path(0, "a/file"), vec![0xff; 400_000])?;
    run_threads(MOUNT_COUNT, |mount| {
        let cached_reader = File::open(workspace.get_path(mount, "a/file"))?;
        read_all(&cached_reader)?;
        let file = workspace.open_writable(mount, "a/file")?;
        let ranges = content.chunks(RANGE_BYTES).enumerate();
        for (index, range) in ranges.skip(mount).step_by(MOUNT_COUNT) {
            file.write_all_at(range, (index * RANGE_BYTES) as u64)?;
            if index % 50 == 0 {
                file.sync_data()?;
            }
        }
        Ok(())
    })?;
    for mount in 0..MOUNT_COUNT {
        assert_same_bytes(&fs::read(workspace.get_path(mount, "a/file"))?, &content);
    }
    Ok(())
}

pub fn late_flush_keeps_explicit_modification_time(workspace: &Workspace) -> Result<()> {
    let expected = UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789);
    let written = workspace.open_writable(0, "a/written")?;
    written.write_all_at(b"content", 0)?;
    written.set_modified(expected)?;
    let mapped = workspace.open_writable(0, "b/mapped")?;
    mapped.set_len(7)?;
    let mut mapping = map_shared(&mapped)?;
    mapping.copy_from_slice(b"content");
    mapped.set_modified(expected)?;
    drop((mapping, written, mapped));
    for name in ["a/written", "b/mapped"] {
        let path = workspace.get_path(1, name);
        assert_eq!(fs::read(&path)?, b"content");
        assert_eq!(fs::metadata(&path)?.modified()?, expected, "{name}");
    }
    Ok(())
}

pub fn synchronous_and_direct_writes_reach_other_mount(workspace: &Workspace) -> Result<()> {
    for (seed, flags) in (0..).zip([OFlags::SYNC, OFlags::DSYNC, OFlags::DIRECT]) {
        let (name, content) = (format!("a/{seed}"), generate_bytes(seed, 12_345));
        let mut options = File::options();
        options.read(true).custom_flags(flags.bits() as i32);
        let path = workspace.get_path(0, &name);
        let writer = options.clone().write(true).create(true).open(path)?;
        writer.write_all_at(&content, 0)?;
        if flags == OFlags::DIRECT {
            writer.sync_data()?;
        }
        let reader = options.open(workspace.get_path(1, &name))?;
        assert_same_bytes(&read_all(&reader)?, &content);
    }
    Ok(File::open(workspace.get_path(0, "a"))?.sync_all()?)
}

pub fn shared_mapping_is_written_back_and_private_mapping_is_not(
    workspace: &Workspace,
) -> Result<()> {
    let content = generate_bytes(4, 300_001);
    let file = workspace.open_writable(0, "a/file")?;
    file.set_len(content.len() as u64)?;
    let mut shared = map_shared(&file)?;
    shared.copy_from_slice(&content);
    shared.flush()?;
    // SAFETY: the file is not changed any more.
    let mut private =
        unsafe { MmapOptions::new().map_copy(&workspace.open_writable(1, "a/file")?) }?;
    assert_same_bytes(&private, &content);
    private.fill(0);
    private.flush()?;
    drop(private);
    assert_same_bytes(&fs::read(workspace.get_path(2, "a/file"))?, &content);
    Ok(())
}

pub fn holes_are_punched_and_found_on_other_mount(workspace: &Workspace) -> Result<()> {
    const DATA_OFFSET: u64 = 1 << 40;
    let writer = workspace.open_writable(0, "a/sparse")?;
    writer.write_all_at(&[1; 13_000], DATA_OFFSET)?;
    let punch_hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    fallocate(&writer, punch_hole, DATA_OFFSET + 100, 9000)?;
    assert_eq!(fs::metadata(workspace.get_path(1, "a/sparse"))?.blocks(), 8);
    fallocate(&writer, FallocateFlags::empty(), DATA_OFFSET, 20_000)?;
    fallocate(&writer, FallocateFlags::KEEP_SIZE, DATA_OFFSET, 30_000)?;

    let reader = File::open(workspace.get_path(1, "a/sparse"))?;
    let metadata = reader.metadata()?;
    assert_eq!(
        (metadata.len(), metadata.blocks()),
        (DATA_OFFSET + 20_000, 30_000_u64.div_ceil(512))
    );
    let actual = [
        SeekFrom::Hole(0),
        SeekFrom::Data(0),
        SeekFrom::Hole(DATA_OFFSET),
        SeekFrom::Data(DATA_OFFSET + 100),
        SeekFrom::Data(DATA_OFFSET + 4096),
        SeekFrom::Hole(DATA_OFFSET + 9000),
        SeekFrom::Data(DATA_OFFSET + 16_384),
    ]
    .map(|position| seek(&reader, position));
    let expected = [0, 4096, 100, 8192, 16_384].map(|offset| Ok(DATA_OFFSET + offset));
    assert_eq!(
        (actual[0], &actual[1..6], actual[6]),
        (Ok(0), &expected[..], Err(Errno::NXIO))
    );
    let mut buffer = [9; 4];
    reader.read_exact_at(&mut buffer, DATA_OFFSET + 98)?;
    assert_eq!(buffer, [1, 1, 0, 0]);
    Ok(())
}

/// The reads that race with the truncations may leave padding in the cache.
pub fn open_sees_no_zeros_after_reads_that_raced_with_rewrite(workspace: &Workspace) -> Result<()> {
    const SIZE_BYTES: usize = 30_000;
    fs::write(workspace.get_path(1, "a/file"), [])?;
    let file = workspace.open_cached(0, "a/file")?;
    let read_file = || {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(file.read_at(&mut [0; SIZE_BYTES], 0).map(drop)?)
    };
    let read_size = || Ok(file.metadata().map(drop)?);
    for index in 0..100 {
        let content = vec![1; SIZE_BYTES - index / 2 % 3 * 9000];
        let rewrite_file = || Ok(fs::write(workspace.get_path(1, "a/file"), &content)?);
        repeat_during(read_size, || {
            repeat_during(read_size, || repeat_during(read_file, rewrite_file))
        })?;
        assert_same_bytes(&fs::read(workspace.get_path(0, "a/file"))?, &content);
    }
    Ok(())
}

/// The kernel keeps the old size until a read, and reads ahead with several requests.
pub fn lock_lets_cached_reader_see_shorter_file(workspace: &Workspace) -> Result<()> {
    for seed in 0..20 {
        workspace.open_writable(1, "a/file")?.set_len(16 << 20)?;
        let reader = File::open(workspace.get_path(0, "a/file"))?;
        let (content, mut buffer) = (generate_bytes(seed, 70_000), vec![0; 16 << 20]);
        fs::write(workspace.get_path(1, "a/file"), &content)?;
        reader.lock_shared()?;
        let length_bytes = reader.read_at(&mut buffer, 0)?;
        assert_same_bytes(&buffer[..length_bytes], &content);
    }
    Ok(())
}
