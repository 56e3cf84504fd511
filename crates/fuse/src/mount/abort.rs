//! Aborts a FUSE connection whose processes have been killed.
//!
//! A notification waits uninterruptibly for a page that has a request in progress. If the threads
//! that would answer are killed, the notifying thread keeps `/dev/fuse` open, and it and all callers
//! would wait forever. The supervisor and the worker each end that for the other. If both are killed,
//! the next mount does.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use procfs::process::{Process, all_processes};
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create, open, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::geteuid;

use crate::mount::point::read_device;

/// A container usually lacks the control filesystem, which root can open without attaching it.
pub fn open_abort_file((_, minor): (u32, u32)) -> io::Result<File> {
    let (path, flags) = (format!("{minor}/abort"), OFlags::WRONLY | OFlags::CLOEXEC);
    let open_detached = |_| {
        let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&context)?;
        let root = fsmount(
            context,
            FsMountFlags::FSMOUNT_CLOEXEC,
            MountAttrFlags::empty(),
        )?;
        openat(root, &path, flags, Mode::empty())
    };
    let result = open(
        format!("/sys/fs/fuse/connections/{path}"),
        flags,
        Mode::empty(),
    );
    Ok(result.or_else(open_detached)?.into())
}

fn get_marker_name((major, minor): (u32, u32)) -> String {
    format!("shinglefs-{major}:{minor}")
}

/// Returns a descriptor that identifies this process as one that serves `device`.
pub fn create_marker(device: (u32, u32)) -> io::Result<File> {
    Ok(memfd_create(get_marker_name(device), MemfdFlags::CLOEXEC)?.into())
}

/// Lists the processes of this user that have the marker of `device`, among those that have been killed
/// but cannot exit, or else among the others.
fn list_servers(device: (u32, u32), is_killed: bool) -> impl Iterator<Item = Process> {
    let marker = format!("/memfd:{} (deleted)", get_marker_name(device));
    let has_marker = move |process_id: i32, thread_id: i32| {
        let entries = std::fs::read_dir(format!("/proc/{process_id}/task/{thread_id}/fd"));
        (entries.into_iter().flatten().flatten())
            .any(|entry| (entry.path().read_link()).is_ok_and(|path| path == Path::new(&marker)))
    };
    let processes = all_processes().into_iter().flatten().flatten();
    processes.filter(move |process| {
        let mut threads = process.tasks().into_iter().flatten().flatten();
        (process.status()).is_ok_and(|status| {
            status.state.starts_with('Z') == is_killed && status.euid == geteuid().as_raw()
        }) && match is_killed {
            true => threads.any(|thread| has_marker(process.pid, thread.tid)),
            false => has_marker(process.pid, process.pid),
        }
    })
}

/// Aborts the connection of the mount at `path` if all its processes have been killed. The mount stays.
pub fn abort_hung_connection(path: &Path) -> io::Result<()> {
    if let Ok(device) = read_device(path)
        && list_servers(device, true).next().is_some()
        && list_servers(device, false).next().is_none()
    {
        open_abort_file(device)?.write_all(b"1")?;
    }
    Ok(())
}
