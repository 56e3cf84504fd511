//! `tree seal` and `tree unseal`, which mount 2 runs.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use rustix::io::Errno;
use shinglefs_protocol::seal::{SEAL_XATTR, SealBatch};
use shinglefs_protocol::{InodeId, codec};

use crate::fixture::{BINARY_PATH, Workspace, get_errno, map_shared};
use crate::permissions::{USER_ID, run_as_user};
use crate::ttls::{count_replies, start_caching_mount, wait_until_cached};

fn run_tree_command(verb: &str, path: &Path) -> Result<()> {
    let output = Command::new(BINARY_PATH)
        .args(["tree", verb])
        .arg(path)
        .output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

pub fn sealed_tree_refuses_changes_on_every_mount(workspace: &Workspace) -> Result<()> {
    let top = workspace.get_path(2, "a");
    fs::create_dir_all(top.join("child/empty"))?;
    fs::write(workspace.get_path(2, "b/link"), "old")?;
    fs::hard_link(workspace.get_path(2, "b/link"), top.join("child/file"))?;
    std::os::unix::fs::symlink("file", top.join("child/symlink"))?;
    let expected_mode = fs::metadata(top.join("child/file"))?.mode();
    run_tree_command("seal", &top)?;
    run_tree_command("seal", &top)?;
    let try_changes = |mount| {
        let get_path = |name| workspace.get_path(mount, name);
        [
            fs::write(get_path("a/child/new"), "new"),
            fs::write(get_path("b/link"), "new"),
            fs::set_permissions(get_path("b/link"), Permissions::from_mode(0o600)),
            fs::remove_dir(get_path("a/child/empty")),
            fs::remove_file(get_path("a/child/symlink")),
            fs::rename(get_path("a/child"), get_path("b/child")),
        ]
        .map(get_errno)
    };
    for mount in 0..3 {
        assert_eq!(try_changes(mount), [Some(Errno::ROFS); 6]);
        let path = workspace.get_path(mount, "a/child/symlink");
        assert_eq!(
            (fs::read(&path)?, fs::metadata(&path)?.mode()),
            (b"old".to_vec(), expected_mode)
        );
    }
    let error = run_tree_command("unseal", &top.join("child")).unwrap_err();
    assert!(
        error.to_string().contains("its parent is sealed"),
        "{error}"
    );
    run_tree_command("unseal", &top)?;
    assert_eq!(try_changes(0), [None; 6]);
    Ok(())
}

pub fn seal_keeps_earlier_changes_and_fails_earlier_descriptors(
    workspace: &Workspace,
) -> Result<()> {
    let top = workspace.get_path(2, "a");
    for mount in 0..3 {
        let [written, appended, mapped] =
            ["written", "appended", "mapped"].map(|name| format!("a/{name}{mount}"));
        let file = workspace.open_writable(mount, &written)?;
        file.write_all_at(b"old", 0)?;
        let mut log = File::options()
            .append(true)
            .create(true)
            .open(workspace.get_path(mount, &appended))?;
        std::io::Write::write_all(&mut log, b"old")?;
        let mapped_file = workspace.open_writable(mount, &mapped)?;
        mapped_file.set_len(3)?;
        let mut mapping = map_shared(&mapped_file)?;
        mapping.copy_from_slice(b"old");
        run_tree_command("seal", &top)?;
        assert_eq!(get_errno(file.write_all_at(b"new", 0)), Some(Errno::ROFS));
        assert_eq!(get_errno(file.set_len(0)), Some(Errno::ROFS));
        assert_eq!(
            get_errno(std::io::Write::write_all(&mut log, b"new")),
            Some(Errno::ROFS)
        );
        mapping.copy_from_slice(b"new");
        assert!(mapping.flush().is_err());
        drop((mapping, mapped_file));
        for name in [&written, &appended, &mapped] {
            for reader in 0..3 {
                assert_eq!(
                    fs::read(workspace.get_path(reader, name))?,
                    b"old",
                    "{name} on {reader}"
                );
            }
        }
        run_tree_command("unseal", &top)?;
        file.write_all_at(b"new", 0)?;
        file.sync_all()?;
        assert_eq!(fs::read(workspace.get_path(1, &written))?, b"new");
        assert_eq!(fs::read(workspace.get_path(1, &mapped))?, b"old");
    }
    Ok(())
}

pub fn cached_attributes_of_sealed_file_end_with_unseal(workspace: &Workspace) -> Result<()> {
    let (top, remote_path) = (workspace.get_path(2, "a"), workspace.get_path(2, "a/file"));
    fs::write(&remote_path, "")?;
    let (_mount, root) = start_caching_mount(workspace)?;
    let file = File::open(root.join("a/file"))?;
    for size_bytes in 1..4 {
        run_tree_command("seal", &top)?;
        wait_until_cached(|| Ok(file.metadata().map(drop)?))?;
        run_tree_command("unseal", &top)?;
        fs::write(&remote_path, vec![1; size_bytes])?;
        assert_eq!(file.metadata()?.len(), size_bytes as u64);
    }
    Ok(())
}

/// An unseal stops waiting for a stopped mount, which cannot invalidate what its kernel has cached.
pub fn kernel_caches_no_sealed_attributes_by_default(workspace: &Workspace) -> Result<()> {
    fs::write(workspace.get_path(2, "a/file"), "")?;
    run_tree_command("seal", &workspace.get_path(2, "a"))?;
    let mount = workspace.start_mount(toml::Table::new())?;
    for name in ["a", "a/file"] {
        let file = File::open(mount.path.join(workspace.name).join(name))?;
        let initial_count = count_replies(&mount)?;
        (0..1000).try_for_each(|_| file.metadata().map(drop))?;
        // The last reply may not be counted yet.
        let reply_count = count_replies(&mount)? - initial_count + 1;
        assert!(reply_count >= 1000, "{name} has had {reply_count} replies");
    }
    run_tree_command("unseal", &workspace.get_path(2, "a"))
}

pub fn only_owner_changes_seal(workspace: &Workspace) -> Result<()> {
    let (top, path) = (workspace.get_path(0, "a"), workspace.get_path(0, "a/file"));
    fs::write(&path, "")?;
    let directory = InodeId::from_number(fs::metadata(&top)?.ino());
    let send_batch = |names: &[&'static str], is_sealed| {
        let names = Vec::from_iter(names.iter().map(|name| (*name).into()));
        let value = codec::encode(&SealBatch {
            directory,
            names,
            is_sealed,
        });
        run_as_user(&|| {
            Ok(rustix::fs::setxattr(
                &top,
                SEAL_XATTR,
                &value,
                rustix::fs::XattrFlags::empty(),
            )?)
        })
    };
    assert_eq!(send_batch(&[], true)?, Some(Errno::PERM));
    chown(&top, Some(USER_ID), None)?;
    assert_eq!(send_batch(&[], true)?, None);
    assert_eq!(send_batch(&["file"], true)?, Some(Errno::PERM));
    fs::write(&path, "unsealed")?;
    run_tree_command("seal", &top)?;
    assert_eq!(send_batch(&[], false)?, None);
    assert_eq!(send_batch(&["file"], false)?, Some(Errno::PERM));
    run_tree_command("unseal", &top)
}
