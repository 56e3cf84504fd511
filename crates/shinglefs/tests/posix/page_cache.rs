//! Calls beside the write-backs, invalidations and size changes of the kernel's pages.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use memmap2::{MmapMut, UncheckedAdvice};
use rustix::fs::{Advice, SeekFrom, fadvise, seek};
use rustix::io::Errno;

use crate::fixture::{
    Workspace, assert_same_bytes, generate_bytes, get_errno, map_shared, read_all, repeat_during,
    run_threads, wait_until,
};

fn set_quota(workspace: &Workspace, limit: &str) -> Result<()> {
    let path = workspace.get_path(0, "a");
    let arguments = ["--path", &path.to_string_lossy(), "--bytes", limit];
    (workspace
        .get_admin()
        .run_subcommand("quota set", &arguments))
    .map(drop)
}

/// Evicts the clean pages, as the kernel may at any time.
fn evict_pages(file: &File, mapping: &MmapMut) -> Result<()> {
    // SAFETY: a shared mapping of a file keeps its content.
    unsafe { mapping.unchecked_advise(UncheckedAdvice::DontNeed) }?;
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

/// The quota fills after the open, so the shard refuses the first write-back and the mount the later ones.
pub fn refused_stores_stay_visible_and_commit_later(workspace: &Workspace) -> Result<()> {
    const QUOTA_BYTES: usize = 1 << 20;
    set_quota(workspace, &QUOTA_BYTES.to_string())?;
    let mut expected = generate_bytes(1, 300_000);
    let [file, other_file] = [0, 1].map(|mount| workspace.open_writable(mount, "a/file"));
    let (file, other_file) = (file?, other_file?);
    file.write_all_at(&expected[..1], 0)?;
    file.set_len(expected.len() as u64)?;
    fs::write(workspace.get_path(1, "a/filler"), vec![1; QUOTA_BYTES - 1])?;
    let mut mapping = map_shared(&file)?;
    file.lock()?;
    mapping.copy_from_slice(&expected);
    for offset in [5, 6, 100_000] {
        assert_eq!(get_errno(file.unlock()), Some(Errno::DQUOT));
        evict_pages(&file, &mapping)?;
        assert_same_bytes(&mapping, &expected);
        (mapping[offset], expected[offset]) = (0, 0);
    }
    assert!(other_file.try_lock().is_err());
    let [source, target] = ["a/file", "a/target"].map(|path| workspace.get_path(0, path));
    assert_eq!(get_errno(fs::rename(source, target)), Some(Errno::DQUOT));

    expected[0] ^= 1;
    other_file.write_all_at(&expected[..1], 0)?;
    other_file.sync_data()?;
    file.set_len(200_001)?;
    file.set_len(expected.len() as u64)?;
    expected[200_001..].fill(0);
    file.lock()?;
    assert_same_bytes(&mapping, &expected);

    fs::write(workspace.get_path(1, "a/filler"), [])?;
    wait_until("the quota has space", || {
        Ok(file.write_at(b"new", 9).is_ok())
    })?;
    expected[9..12].copy_from_slice(b"new");
    file.unlock()?;
    other_file.try_lock()?;
    assert_same_bytes(&read_all(&other_file)?, &expected);
    Ok(())
}

pub fn failed_write_leaves_no_bytes_in_cache(workspace: &Workspace) -> Result<()> {
    set_quota(workspace, "1")?;
    let file = workspace.open_writable(0, "a/file")?;
    file.set_len(20_000)?;
    for (offset, length_bytes) in [(0, 5000), (10, 10), (4096, 8192)] {
        let result = file.write_at(&vec![1; length_bytes], offset);
        assert_eq!(get_errno(result), Some(Errno::DQUOT));
        assert_same_bytes(&read_all(&file)?, &[0; 20_000]);
    }
    Ok(())
}

/// A handle that is opened before the mapping bypasses the pages, and a later one copies into them.
pub fn store_after_visible_write_is_kept(workspace: &Workspace) -> Result<()> {
    const SIZE_BYTES: usize = 2000;
    for is_opened_first in [true, false] {
        let name = format!("a/{is_opened_first}");
        let first_file = File::create(workspace.get_path(0, &name))?;
        first_file.set_len(SIZE_BYTES as u64)?;
        let file = workspace.open_writable(0, &name)?;
        let writer = if is_opened_first { &first_file } else { &file };
        run_threads(2, |index| {
            let mut mapping = map_shared(&file)?;
            for offset in 0..SIZE_BYTES {
                if index == 0 {
                    writer.write_all_at(&[1], offset as u64)?;
                    continue;
                }
                while std::hint::black_box(&mut mapping)[offset] == 0 {
                    std::thread::yield_now();
                }
                mapping[offset] = 2;
            }
            Ok(())
        })?;
        file.sync_data()?;
        assert_same_bytes(&fs::read(workspace.get_path(1, name))?, &[2; SIZE_BYTES]);
    }
    Ok(())
}

/// Mount 1 has its own pid namespace. A direct read pins the pages of its buffer.
pub fn write_back_keeps_pages_that_direct_read_fills(workspace: &Workspace) -> Result<()> {
    let content = generate_bytes(2, 8 << 20);
    fs::write(workspace.get_path(0, "a/source"), &content)?;
    let mut options = File::options();
    options.read(true).custom_flags(libc::O_DIRECT);
    let source = options.open(workspace.get_path(1, "a/source"))?;
    let target = workspace.open_writable(1, "a/target")?;
    target.write_all_at(&[1], content.len() as u64 - 1)?;
    let mut mapping = map_shared(&target)?;
    target.set_len(content.len() as u64 + 1)?;
    let other_file = workspace.open_writable(2, "a/target")?;
    let paths = ["a/target", "a/moved"].map(|path| workspace.get_path(1, path));
    let write_back = || {
        // The lock must drop only the page of this change.
        other_file.write_all_at(&[1], content.len() as u64)?;
        other_file.sync_data()?;
        target.lock()?;
        target.unlock()?;
        seek(&target, SeekFrom::Data(0))?;
        target.set_modified(UNIX_EPOCH)?;
        fs::rename(&paths[0], &paths[1])?;
        fs::rename(&paths[1], &paths[0])?;
        map_shared(&target).map(drop)
    };
    repeat_during(write_back, || {
        let mut chunks = (0..).step_by(1 << 16).zip(mapping.chunks_mut(1 << 16));
        Ok(chunks.try_for_each(|(offset, buffer)| source.read_exact_at(buffer, offset))?)
    })?;
    mapping.flush()?;
    target.set_len(content.len() as u64)?;
    assert_same_bytes(&fs::read(workspace.get_path(0, "a/target"))?, &content);
    Ok(fs::remove_dir_all(workspace.get_path(0, "a"))?)
}

/// Each open drops the page after the other mount's change, and the read fills it again.
pub fn cached_write_survives_refill_of_its_page(workspace: &Workspace) -> Result<()> {
    const SIZE_BYTES: usize = 256 << 10;
    let file = workspace.open_writable(0, "a/file")?;
    let other_file = workspace.open_writable(1, "a/file")?;
    let drop_pages = || {
        other_file.write_all_at(&[1], SIZE_BYTES as u64 + 1)?;
        other_file.sync_data()?;
        Ok(File::open(workspace.get_path(0, "a/file")).map(drop)?)
    };
    let fill_page = || Ok(file.read_at(&mut [0], 0).map(drop)?);
    let write_and_read = || {
        for byte in (1..=200).cycle().take(400) {
            let mut actual = [0];
            file.write_all_at(&vec![byte; SIZE_BYTES], 0)?;
            file.read_exact_at(&mut actual, 0)?;
            ensure!(actual == [byte], "read {actual:?} after a write of {byte}");
        }
        Ok(())
    };
    repeat_during(drop_pages, || repeat_during(fill_page, write_and_read))?;
    Ok(fs::remove_file(workspace.get_path(0, "a/file"))?)
}

/// The `fstat` calls make the kernel ignore the size of a short fill.
pub fn cached_read_ends_at_size_of_shortened_file(workspace: &Workspace) -> Result<()> {
    let writer = File::create(workspace.get_path(0, "a/file"))?;
    let file = workspace.open_cached(1, "a/file")?;
    for (old_bytes, new_bytes) in [(135_000, 100_000), (20_000, 10_000), (9000, 0)].repeat(20) {
        writer.write_all_at(&vec![1; old_bytes], 0)?;
        writer.sync_data()?;
        file.metadata()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        writer.set_len(new_bytes as u64)?;
        file.lock_shared()?;
        run_threads(4, |index| {
            match index {
                0 => assert_eq!(file.metadata()?.len(), new_bytes as u64),
                _ => assert_same_bytes(&read_all(&file)?, &vec![1; new_bytes]),
            }
            Ok(())
        })?;
    }
    Ok(())
}
