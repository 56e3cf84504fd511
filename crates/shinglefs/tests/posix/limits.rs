//! The limits on names, sizes and space.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, symlink};

use anyhow::Result;
use rustix::fs::{FallocateFlags, XattrFlags, fallocate, fsetxattr};
use rustix::io::Errno;

use crate::fixture::{
    Workspace, assert_same_bytes, generate_bytes, get_errno, map_shared, wait_until,
};

pub fn oversized_requests_fail_with_documented_errno(workspace: &Workspace) -> Result<()> {
    const MAX_SIZE_BYTES: u64 = 1 << 50;
    let directory = workspace.get_path(0, "a");
    let create_file = |name_bytes| File::create(directory.join("n".repeat(name_bytes)));
    let file = create_file(255)?;
    assert_eq!(get_errno(create_file(256)), Some(Errno::NAMETOOLONG));
    assert_eq!(rustix::fs::statvfs(&directory)?.f_namemax, 255);

    let create_symlink = |target_bytes| symlink("t".repeat(target_bytes), directory.join("link"));
    assert_eq!(get_errno(create_symlink(4096)), Some(Errno::NAMETOOLONG));
    create_symlink(4095)?;
    let target = fs::read_link(workspace.get_path(1, "a/link"))?;
    assert_eq!(target.as_os_str().len(), 4095);

    file.write_all_at(b"x", MAX_SIZE_BYTES - 1)?;
    file.sync_all()?;
    let actual = [
        get_errno(file.write_at(b"x", MAX_SIZE_BYTES)),
        get_errno(file.set_len(MAX_SIZE_BYTES + 1)),
        get_errno(fallocate(&file, FallocateFlags::empty(), MAX_SIZE_BYTES, 1)),
    ];
    assert_eq!(actual, [Some(Errno::FBIG); 3]);
    assert_eq!(file.metadata()?.len(), MAX_SIZE_BYTES);

    let set_xattr =
        |name, value_bytes| fsetxattr(&file, name, &vec![1; value_bytes], XattrFlags::empty());
    let max_value_bytes = (64 << 10) - "user.a".len();
    assert_eq!(set_xattr("user.a", max_value_bytes + 1), Err(Errno::TOOBIG));
    set_xattr("user.a", max_value_bytes)?;
    assert_eq!(set_xattr("user.b", 0), Err(Errno::TOOBIG));
    // The kernel itself refuses this namespace to other users than root.
    let is_root = rustix::process::geteuid().is_root();
    let expected = if is_root {
        Errno::OPNOTSUPP
    } else {
        Errno::PERM
    };
    assert_eq!(set_xattr("security.a", 0), Err(expected));
    Ok(())
}

pub fn full_filesystem_reports_enospc_and_recovers(workspace: &Workspace) -> Result<()> {
    let content = generate_bytes(5, 16 << 20);
    let get_path = |mount, index: u64| workspace.get_path(mount, format!("a/{index}"));
    let write_file = |index| {
        let mut file = File::create(get_path(0, index))?;
        file.write_all(&content)?;
        file.sync_all()
    };
    let [mapped_path, final_path] = ["b/mapped", "b/final"].map(|name| workspace.get_path(0, name));
    let mapped = File::create_new(&mapped_path)?;
    mapped.set_len(4 * content.len() as u64)?;
    let mut mapping = map_shared(&mapped)?;
    drop(mapped);
    let statistics = rustix::fs::statvfs(&mapped_path)?;
    // More than the drives hold, parity included.
    let max_file_count = 2 * statistics.f_blocks * statistics.f_frsize / content.len() as u64;
    let failure =
        (0..max_file_count).find_map(|index| Some((index, get_errno(write_file(index))?)));
    let (file_count, errno) = failure.expect("the files exceed the capacity");
    assert_eq!(errno, Errno::NOSPC);
    // No call is left that could report the loss of these stores.
    mapping.fill(1);
    drop(mapping);
    // Lets the mount release the handle, which holds the error of a buffered write.
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(
        get_errno(fs::rename(&mapped_path, final_path)),
        Some(Errno::NOSPC)
    );
    fs::remove_file(mapped_path)?;
    for index in 0..file_count {
        assert_same_bytes(&fs::read(get_path(1, index))?, &content);
        fs::remove_file(get_path(1, index))?;
    }
    wait_until("a write succeeds again", || Ok(write_file(0).is_ok()))?;
    assert_same_bytes(&fs::read(get_path(1, 0))?, &content);
    Ok(())
}
