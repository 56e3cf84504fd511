//! Aborts the FUSE connection when the mount's process is killed.
//!
//! A notification waits uninterruptibly for a page that has a request in progress. If the threads
//! that would answer are killed, the notifying thread keeps `/dev/fuse` open, and it and all callers
//! would wait forever. Only another process can end that: the watchdog, or else the next mount.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use procfs::process::{Process, all_processes};
use rustix::fs::{MemfdFlags, Mode, OFlags, memfd_create, open, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Signal, geteuid, set_parent_process_death_signal};

use crate::read_device;

/// It ignores the signals that ask the mount to shut down, which takes time.
const SCRIPT: &str = "trap '' HUP INT TERM; trap 'echo 1; exit' USR1; read line";

/// Starts a process that writes to `abort_file` when the calling thread ends. It exits without that
/// once its standard input is closed.
pub fn start_watchdog(abort_file: File) -> io::Result<Child> {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", SCRIPT, "shinglefs-watchdog"]);
    command
        .stdin(Stdio::piped())
        .stdout(abort_file)
        .stderr(Stdio::null());
    // SAFETY: the closure makes one system call and does not allocate.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::USR1))?)) };
    command.spawn()
}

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

/// Returns a descriptor that identifies this process as the one that serves `device`.
pub fn create_marker(device: (u32, u32)) -> io::Result<File> {
    Ok(memfd_create(get_marker_name(device), MemfdFlags::CLOEXEC)?.into())
}

/// Whether `process` has served `device`, and has been killed but cannot exit.
fn is_hung_server(process: &Process, device: (u32, u32)) -> bool {
    let marker = format!("/memfd:{} (deleted)", get_marker_name(device));
    let has_marker = |thread_id| {
        let entries = std::fs::read_dir(format!("/proc/{}/task/{thread_id}/fd", process.pid));
        (entries.into_iter().flatten().flatten())
            .any(|entry| (entry.path().read_link()).is_ok_and(|path| path == Path::new(&marker)))
    };
    (process.status())
        .is_ok_and(|status| status.state.starts_with('Z') && status.euid == geteuid().as_raw())
        && (process.tasks().into_iter().flatten().flatten()).any(|thread| has_marker(thread.tid))
}

/// Aborts the connection of the mount at `path` if its process has been killed. The mount stays.
pub fn abort_hung_connection(path: &Path) -> io::Result<()> {
    if let (Ok(device), Ok(processes)) = (read_device(path), all_processes())
        && (processes.flatten()).any(|process| is_hung_server(&process, device))
    {
        open_abort_file(device)?.write_all(b"1")?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::fd::OwnedFd;

    use super::*;

    #[test]
    fn watchdog_aborts_when_its_thread_ends_although_the_process_remains() {
        let (reader, writer) = io::pipe().unwrap();
        let thread = std::thread::spawn(|| {
            let child = start_watchdog(OwnedFd::from(writer).into()).unwrap();
            let process = procfs::process::Process::new(child.id() as i32).unwrap();
            while process.status().unwrap().sigcgt & 1 << (libc::SIGUSR1 - 1) == 0
                || process.stat().unwrap().state != 'S'
            {
                std::thread::yield_now();
            }
            child
        });
        let mut child = thread.join().unwrap();
        assert_eq!(io::read_to_string(reader).unwrap(), "1\n");
        child.wait().unwrap();
    }
}
