//! Stores to shared mappings beside other calls on the same file.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use memmap2::{Mmap, MmapMut};
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use crate::fixture::{
    MOUNT_COUNT, Workspace, assert_same_bytes, generate_bytes, get_errno, map_shared, read_all,
    repeat_during, run_threads,
};

pub fn write_back_keeps_concurrent_changes_of_its_page(workspace: &Workspace) -> Result<()> {
    fs::write(workspace.get_path(0, "a/file"), [1; 4096])?;
    let file = workspace.open_writable(0, "a/file")?;
    let (mut mapping, mut expected) = (map_shared(&file)?, vec![1; 4096]);
    let store_byte = || {
        std::hint::black_box(&mut mapping)[0] = 1;
        Ok(())
    };
    repeat_during(store_byte, || {
        for (offset, byte) in (0..2000).zip(&mut expected).skip(1) {
            *byte = (offset % 8 * 2) as u8;
            let punch_flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            match *byte {
                0 => fallocate(&file, punch_flags, offset, 1)?,
                byte => file.write_all_at(&[byte], offset)?,
            }
        }
        Ok(())
    })?;
    file.sync_all()?;
    assert_same_bytes(&fs::read(workspace.get_path(1, "a/file"))?, &expected);
    Ok(())
}

pub fn stat_during_growth_keeps_stores(workspace: &Workspace) -> Result<()> {
    const PAGE_COUNT: usize = 200;
    let file = workspace.open_writable(0, "a/file")?;
    let read_size = || Ok(fs::metadata(workspace.get_path(0, "a/file")).map(drop)?);
    let grow_file = || {
        for index in 0..PAGE_COUNT {
            file.set_len((index as u64 + 1) * 4096)?;
            let mut mapping = map_shared(&file)?;
            mapping[index * 4096..].fill(1);
            std::thread::sleep(Duration::from_millis(30));
            mapping.flush()?;
        }
        Ok(())
    };
    repeat_during(read_size, || repeat_during(read_size, grow_file))?;
    let content = fs::read(workspace.get_path(1, "a/file"))?;
    assert_same_bytes(&content, &vec![1; PAGE_COUNT * 4096]);
    Ok(())
}

pub fn lock_passes_stores_to_next_holder(workspace: &Workspace) -> Result<()> {
    fs::write(workspace.get_path(0, "a/counter"), [0])?;
    let files = [
        workspace.open_writable(0, "a/counter")?,
        workspace.open_writable(1, "a/counter")?,
    ];
    let mut mappings = [map_shared(&files[0])?, map_shared(&files[1])?];
    for mount in [0, 1].repeat(10) {
        files[mount].lock()?;
        mappings[mount][0] += 1;
        files[mount].unlock()?;
    }
    assert_eq!(fs::read(workspace.get_path(2, "a/counter"))?, [20]);
    Ok(())
}

/// A direct read pins the pages of its buffer, and an invalidation would detach them from the file.
pub fn open_keeps_pages_that_direct_read_fills(workspace: &Workspace) -> Result<()> {
    let content = generate_bytes(1, 8 << 20);
    fs::write(workspace.get_path(1, "a/source"), &content)?;
    let source = workspace.open_writable(0, "a/source")?;
    let target = workspace.open_writable(0, "a/target")?;
    target.set_len(content.len() as u64)?;
    let mut mapping = map_shared(&target)?;
    let open_target = || Ok(File::open(workspace.get_path(0, "a/target")).map(drop)?);
    repeat_during(open_target, || {
        for (offset, buffer) in (0..).step_by(1 << 18).zip(mapping.chunks_mut(1 << 18)) {
            source.read_exact_at(buffer, offset)?;
            target.sync_data()?;
        }
        Ok(())
    })?;
    assert_same_bytes(&fs::read(workspace.get_path(1, "a/target"))?, &content);
    Ok(fs::remove_dir_all(workspace.get_path(0, "a"))?)
}

/// Each mount maps the pages that it shares while its neighbors have stored only half of their bytes.
pub fn mounts_fill_unaligned_ranges_of_new_file(workspace: &Workspace) -> Result<()> {
    for half_bytes in [2, 1001, 300_001] {
        let path = format!("a/{half_bytes}");
        let content = generate_bytes(2, 2 * half_bytes * MOUNT_COUNT);
        workspace
            .open_writable(0, &path)?
            .set_len(content.len() as u64)?;
        let map_file = |mount| map_shared(&workspace.open_writable(mount, &path)?);
        let mut mappings = (0..MOUNT_COUNT).map(map_file).collect::<Result<Vec<_>>>()?;
        for half in 0..2 {
            for (mount, mapping) in mappings.iter_mut().enumerate() {
                let offset = (2 * mount + half) * half_bytes;
                mapping[offset..][..half_bytes].copy_from_slice(&content[offset..][..half_bytes]);
                mapping.flush()?;
            }
        }
        assert_same_bytes(&fs::read(workspace.get_path(0, &path))?, &content);
        mappings[0].fill(0);
        mappings[0].flush()?;
        assert_same_bytes(
            &fs::read(workspace.get_path(1, &path))?,
            &vec![0; content.len()],
        );
    }
    Ok(())
}

/// Returns one mapping on each mount, whose pages are all cached.
fn map_on_all_mounts(workspace: &Workspace, path: &str) -> Result<Vec<MmapMut>> {
    let map_file = |mount| {
        let mapping = map_shared(&workspace.open_writable(mount, path)?)?;
        std::hint::black_box(mapping.to_vec());
        Ok(mapping)
    };
    (0..MOUNT_COUNT).map(map_file).collect()
}

/// All mounts store their rows of `content` at once, and each syncs after every `sync_row_count` rows.
fn store_rows(
    workspace: &Workspace,
    path: &str,
    content: &[u8],
    row_bytes: usize,
    sync_row_count: usize,
) -> Result<()> {
    let mappings = Mutex::new(map_on_all_mounts(workspace, path)?);
    run_threads(MOUNT_COUNT, |index| {
        let mut mapping = mappings.lock().unwrap().pop().unwrap();
        let rows = (0..).step_by(row_bytes).zip(content.chunks(row_bytes));
        for (count, (offset, row)) in (1..).zip(rows.skip(index).step_by(MOUNT_COUNT)) {
            mapping[offset..][..row.len()].copy_from_slice(row);
            if count % sync_row_count == 0 {
                mapping.flush()?;
            }
        }
        Ok(mapping.flush()?)
    })?;
    assert_same_bytes(&fs::read(workspace.get_path(0, path))?, content);
    Ok(())
}

pub fn mounts_fill_interleaved_rows_of_new_file(workspace: &Workspace) -> Result<()> {
    for row_bytes in [1, 100, 3001] {
        let (path, content) = (format!("a/{row_bytes}"), generate_bytes(3, 600 * row_bytes));
        (workspace.open_writable(0, &path)?).set_len(content.len() as u64)?;
        store_rows(workspace, &path, &content, row_bytes, 30)?;
    }
    Ok(fs::remove_dir_all(workspace.get_path(0, "a"))?)
}

pub fn mounts_overwrite_unaligned_ranges(workspace: &Workspace) -> Result<()> {
    for (row_bytes, row_count) in [(8, 90), (512, 90), (4097, 60), (300_001, MOUNT_COUNT)] {
        let (path, length_bytes) = (format!("a/{row_bytes}"), row_bytes * row_count);
        fs::write(
            workspace.get_path(0, &path),
            generate_bytes(4, length_bytes),
        )?;
        store_rows(
            workspace,
            &path,
            &generate_bytes(5, length_bytes),
            row_bytes,
            7,
        )?;
    }
    Ok(fs::remove_dir_all(workspace.get_path(0, "a"))?)
}

pub fn write_back_keeps_writes_and_truncation_of_other_mount(workspace: &Workspace) -> Result<()> {
    fs::write(workspace.get_path(0, "a/file"), [b'.'; 10_000])?;
    let mut mapping = map_shared(&workspace.open_writable(0, "a/file")?)?;
    let other_file = workspace.open_writable(1, "a/file")?;
    mapping[0] = b'a';
    other_file.write_all_at(b"b", 2)?;
    other_file.sync_data()?;
    // This open writes the page back.
    assert_eq!(fs::read(workspace.get_path(0, "a/file"))?[..4], *b"a.b.");
    (mapping[1], mapping[9000]) = (b'c', b'd');
    other_file.set_len(4)?;
    mapping.flush()?;
    assert_eq!(fs::read(workspace.get_path(2, "a/file"))?, b"acb.");
    Ok(())
}

pub fn page_that_cannot_be_merged_fails_sync(workspace: &Workspace) -> Result<()> {
    let mut expected = vec![1; 8192];
    fs::write(workspace.get_path(0, "a/file"), &expected)?;
    let mut mappings = map_on_all_mounts(workspace, "a/file")?;
    (mappings[0][0], mappings[0][2]) = (2, 2);
    (mappings[1][2], mappings[1][4096]) = (3, 3);
    mappings[0].flush()?;
    assert_eq!(get_errno(mappings[1].flush()), Some(Errno::STALE));
    drop(mappings);
    let [source, target] = ["a/file", "a/target"].map(|path| workspace.get_path(1, path));
    assert_eq!(get_errno(fs::rename(&source, target)), Some(Errno::STALE));
    (expected[0], expected[2], expected[4096]) = (2, 2, 3);
    assert_same_bytes(&fs::read(workspace.get_path(2, "a/file"))?, &expected);
    Ok(fs::write(source, [])?)
}

pub fn store_survives_truncation_inside_its_page(workspace: &Workspace) -> Result<()> {
    fs::write(workspace.get_path(0, "a/file"), [b'.'; 10_000])?;
    let file = workspace.open_writable(0, "a/file")?;
    let mut mapping = map_shared(&file)?;
    mapping[0] = b'a';
    (workspace.open_writable(1, "a/file")?).write_all_at(b"b", 9000)?;
    file.set_len(3)?;
    file.sync_all()?;
    assert_eq!(fs::read(workspace.get_path(2, "a/file"))?, b"a..");
    Ok(())
}

pub fn write_back_keeps_appends_that_follow_truncation(workspace: &Workspace) -> Result<()> {
    for index in 0..8 {
        let path = format!("a/{index}");
        fs::write(workspace.get_path(0, &path), vec![1; 100_000])?;
        let mut mapping = map_shared(&workspace.open_writable(0, &path)?)?;
        let mut file = (File::options().append(true)).open(workspace.get_path(0, &path))?;
        let append_byte = || Ok(file.write_all(&[2])?);
        repeat_during(append_byte, || {
            workspace.open_writable(1, &path)?.set_len(100)?;
            mapping[0] = 3;
            Ok(mapping.flush()?)
        })?;
        let content = fs::read(workspace.get_path(2, &path))?;
        assert!(content[0] == 3 && !content.contains(&0));
    }
    Ok(())
}

/// Before Linux 6.16, `munmap` returns while its write-back is still queued.
pub fn lock_passes_unmapped_stores_to_next_holder(workspace: &Workspace) -> Result<()> {
    const SIZE_BYTES: usize = 1 << 20;
    let files = [
        workspace.open_writable(0, "a/counters")?,
        workspace.open_writable(1, "a/counters")?,
    ];
    files[0].set_len(SIZE_BYTES as u64)?;
    for mount in [0, 1].repeat(5) {
        files[mount].lock()?;
        map_shared(&files[mount])?
            .iter_mut()
            .rev()
            .for_each(|byte| *byte += 1);
        files[mount].unlock()?;
    }
    assert_same_bytes(
        &fs::read(workspace.get_path(2, "a/counters"))?,
        &vec![10; SIZE_BYTES],
    );
    Ok(())
}

pub fn every_view_of_sparse_file_includes_its_stores(workspace: &Workspace) -> Result<()> {
    const SIZE_BYTES: usize = 8192;
    let checks: [fn(&File, &Workspace) -> Result<bool>; 6] = [
        |file, _| Ok(seek(file, SeekFrom::Data(0)) == Ok(0)),
        |file, _| Ok(seek(file, SeekFrom::Hole(0))? == SIZE_BYTES as u64),
        |file, _| Ok(file.metadata()?.blocks() * 512 >= SIZE_BYTES as u64),
        |file, _| Ok(read_all(file)? == [1; SIZE_BYTES]),
        // SAFETY: the file does not change any more.
        |file, _| Ok(unsafe { Mmap::map(file) }?[..] == [1; SIZE_BYTES]),
        |file, workspace| {
            let copy = File::create(workspace.get_path(0, "b/copy"))?;
            rustix::fs::copy_file_range(file, None, copy, None, SIZE_BYTES)?;
            Ok(fs::read(workspace.get_path(1, "b/copy"))? == [1; SIZE_BYTES])
        },
    ];
    for (index, check_view) in checks.into_iter().enumerate() {
        let path = format!("a/{index}");
        let writer = workspace.open_writable(0, &path)?;
        writer.set_len(SIZE_BYTES as u64)?;
        let mut mapping = map_shared(&writer)?;
        mapping.fill(1);
        assert!(
            check_view(&File::open(workspace.get_path(0, path))?, workspace)?,
            "check {index}"
        );
    }
    Ok(())
}
