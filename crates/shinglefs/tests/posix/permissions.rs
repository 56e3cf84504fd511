//! Permissions after a change by mount 2. Only mount 0 can inspect its callers.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::sync::Barrier;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use procfs::KernelVersion;
use rustix::fs::{Access, AtFlags, CWD, FallocateFlags, Gid, Mode, OFlags, Uid, inotify};
use rustix::io::Errno;
use rustix::thread::{CapabilitySet, CapabilitySets};

use crate::fixture::{Workspace, get_errno, repeat_during, run_threads, wait_until};

pub const USER_ID: u32 = 4321;
pub const GROUP_ID: u32 = 77;
const SUPPLEMENTARY_GROUP_ID: u32 = 78;

type Operation<'a> = &'a (dyn Fn() -> io::Result<()> + Sync);

pub fn run_as_user(run_operation: Operation) -> Result<Option<Errno>> {
    run_with_capabilities(CapabilitySet::empty(), run_operation)
}

/// Linux keeps credentials per thread.
fn run_with_capabilities(
    effective: CapabilitySet,
    run_operation: Operation,
) -> Result<Option<Errno>> {
    let errnos = run_threads(1, |_| {
        rustix::thread::set_keep_capabilities(true)?;
        rustix::thread::set_thread_groups(&[Gid::from_raw(SUPPLEMENTARY_GROUP_ID)])?;
        rustix::thread::set_thread_gid(Gid::from_raw(USER_ID))?;
        rustix::thread::set_thread_uid(Uid::from_raw(USER_ID))?;
        let sets = CapabilitySets {
            effective,
            permitted: effective,
            inheritable: CapabilitySet::empty(),
        };
        rustix::thread::set_capabilities(None, sets)?;
        Ok(get_errno(run_operation()))
    });
    Ok(errnos?[0])
}

pub fn change_of_mode_applies_beside_writers(workspace: &Workspace) -> Result<()> {
    for (mount, is_readable) in [(0, false), (0, true), (1, false), (1, true)] {
        let [path, remote_path] = [mount, 2].map(|mount| workspace.get_path(mount, "a/file"));
        File::create(&remote_path)?;
        chown(&remote_path, None, Some(SUPPLEMENTARY_GROUP_ID))?;
        let mut file = File::options().read(is_readable).write(true).open(&path)?;
        let open = || File::open(&path).map(drop);
        let access = || {
            Ok(rustix::fs::accessat(
                CWD,
                &path,
                Access::READ_OK,
                AtFlags::empty(),
            )?)
        };
        repeat_during(
            || Ok(file.write_all(b"x")?),
            || {
                for operation in [&open as Operation, &access].repeat(5) {
                    for (mode, expected) in [(0o640, None), (0o604, Some(Errno::ACCESS))] {
                        fs::set_permissions(&remote_path, Permissions::from_mode(mode))?;
                        assert_eq!(run_as_user(operation)?, expected, "mount {mount}");
                    }
                }
                Ok(())
            },
        )?;
    }
    Ok(())
}

pub fn descriptor_calls_follow_change_of_owner(workspace: &Workspace) -> Result<()> {
    let remote_path = workspace.get_path(2, "a/file");
    for mount in [0, 1] {
        let file = workspace.open_writable(mount, "a/file")?;
        std::os::unix::fs::fchown(&file, Some(USER_ID), Some(SUPPLEMENTARY_GROUP_ID))?;
        let set_setgid = || file.set_permissions(Permissions::from_mode(0o2755));
        for (group, expected) in [(SUPPLEMENTARY_GROUP_ID, 0o2755), (GROUP_ID, 0o755)] {
            chown(&remote_path, None, Some(group))?;
            fs::set_permissions(&remote_path, Permissions::from_mode(0o600))?;
            assert_eq!(run_as_user(&set_setgid)?, None);
            assert_eq!(fs::metadata(&remote_path)?.mode() & 0o7777, expected);
        }
        chown(&remote_path, Some(0), None)?;
        assert_eq!(
            run_as_user(&|| file.set_modified(UNIX_EPOCH))?,
            Some(Errno::PERM)
        );
    }
    Ok(())
}

pub fn capabilities_apply_after_change_of_owner(workspace: &Workspace) -> Result<()> {
    fs::set_permissions(workspace.get_path(2, "a"), Permissions::from_mode(0o1777))?;
    for mount in [0, 1] {
        let path = workspace.get_path(mount, "a/file");
        File::create(&path)?;
        chown(workspace.get_path(2, "a/file"), Some(1), Some(1))?;
        let change_and_remove = || {
            fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            chown(&path, Some(2), None)?;
            fs::remove_file(&path)
        };
        let capabilities = CapabilitySet::FOWNER | CapabilitySet::CHOWN;
        assert_eq!(
            run_with_capabilities(capabilities, &change_and_remove)?,
            None
        );
    }
    Ok(())
}

pub fn unprivileged_changes_clear_bits_that_other_mount_set(workspace: &Workspace) -> Result<()> {
    let (file, remote_path) = (
        workspace.open_writable(1, "a/file")?,
        workspace.get_path(2, "a/file"),
    );
    let write = || file.write_all_at(b"x", 0);
    let allocate = || {
        Ok(rustix::fs::fallocate(
            &file,
            FallocateFlags::empty(),
            0,
            100,
        )?)
    };
    let write_and_set_bits =
        || write().and_then(|()| file.set_permissions(Permissions::from_mode(0o4755)));
    std::os::unix::fs::fchown(&file, Some(USER_ID), None)?;
    for (operation, expected) in [
        (&write as Operation, 0o755),
        (&allocate, 0o755),
        (&write_and_set_bits, 0o4755),
    ] {
        fs::set_permissions(&remote_path, Permissions::from_mode(0o6755))?;
        assert_eq!(run_as_user(operation)?, None);
        file.sync_all()?;
        assert_eq!(file.metadata()?.mode() & 0o7777, expected);
    }
    Ok(())
}

/// The user's files are its own, and those of root have the group of the directory.
pub fn supplementary_group_opens_file_of_concurrent_create(workspace: &Workspace) -> Result<()> {
    let directory = workspace.get_path(2, "a");
    chown(&directory, None, Some(SUPPLEMENTARY_GROUP_ID))?;
    fs::set_permissions(directory, Permissions::from_mode(0o2770))?;
    let open_and_remove = |mount| {
        let (path, flags) = (
            workspace.get_path(mount, "a/lock"),
            OFlags::RDONLY | OFlags::CREATE,
        );
        rustix::fs::open(&path, flags, Mode::RUSR | Mode::RGRP)?;
        // Another mount may have removed it.
        let _ = fs::remove_file(path);
        io::Result::Ok(())
    };
    // Older kernels do not tell mount 1 of the group.
    let mount = usize::from(KernelVersion::current()? >= KernelVersion::new(6, 3, 0));
    let run_user = || {
        let actual = run_as_user(&|| (0..500).try_for_each(|_| open_and_remove(mount)))?;
        assert_eq!(actual, None);
        Ok(())
    };
    repeat_during(
        || Ok(open_and_remove(2)?),
        || repeat_during(|| Ok(open_and_remove(1 - mount)?), run_user),
    )
}

/// The host's setting decides which result is checked. `tests/kernel/posix_init` turns it on.
pub fn concurrent_create_in_sticky_directory_follows_protected_regular(
    workspace: &Workspace,
) -> Result<()> {
    let is_protected = fs::read_to_string("/proc/sys/fs/protected_regular")?.trim() != "0";
    fs::set_permissions(workspace.get_path(2, "a"), Permissions::from_mode(0o1777))?;
    for index in 0..100 {
        let (barrier, name) = (Barrier::new(2), format!("a/{index}"));
        let source = workspace.get_path(2, format!("{name}.new"));
        fs::write(&source, "content")?;
        chown(&source, Some(USER_ID), None)?;
        let outcomes = run_threads(2, |thread| {
            barrier.wait();
            Ok(match thread {
                0 => get_errno(File::create(workspace.get_path(0, &name))),
                _ => {
                    // The delays move the link across the other mount's lookup and create.
                    std::thread::sleep(Duration::from_micros(index * index * 5));
                    get_errno(fs::hard_link(&source, workspace.get_path(2, &name)))
                }
            })
        })?;
        let expected = match outcomes[1] {
            Some(_) => ([None, Some(Errno::EXIST)], "content"),
            None if is_protected => ([Some(Errno::ACCESS), None], "content"),
            None => ([None, None], ""),
        };
        assert_eq!(outcomes, expected.0);
        assert_eq!(fs::read_to_string(source)?, expected.1);
    }
    Ok(())
}

pub fn deletion_is_notified_after_removal_of_hard_links(workspace: &Workspace) -> Result<()> {
    let paths = ["a/file", "a/link", "b/link"].map(|name| workspace.get_path(0, name));
    for _ in 0..30 {
        let watcher = inotify::init(inotify::CreateFlags::NONBLOCK)?;
        File::create(&paths[0])?;
        inotify::add_watch(&watcher, &paths[0], inotify::WatchFlags::DELETE_SELF)?;
        (paths[1..].iter()).try_for_each(|path| fs::hard_link(&paths[0], path))?;
        paths.iter().try_for_each(fs::remove_file)?;
        wait_until("the watcher has an event", || {
            Ok(rustix::io::read(&watcher, &mut [0_u8; 256]).is_ok())
        })?;
    }
    Ok(())
}

pub fn deletion_is_notified_after_change_of_mode(workspace: &Workspace) -> Result<()> {
    let (path, watcher) = (
        workspace.get_path(0, "a/file"),
        inotify::init(inotify::CreateFlags::NONBLOCK)?,
    );
    File::create(&path)?;
    inotify::add_watch(&watcher, &path, inotify::WatchFlags::DELETE_SELF)?;
    fs::set_permissions(
        workspace.get_path(2, "a/file"),
        Permissions::from_mode(0o400),
    )?;
    fs::remove_file(path)?;
    wait_until("the watcher has an event", || {
        Ok(rustix::io::read(&watcher, &mut [0_u8; 256]).is_ok())
    })
}
