//! Advisory locks across mounts.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use rustix::fs::{FlockOperation, Mode, OFlags, fcntl_lock, flock};
use rustix::io::Errno;

use crate::fixture::{MOUNT_COUNT, Workspace, get_errno, map_shared, run_threads, wait_until};

type SetLock = fn(&File, FlockOperation) -> rustix::io::Result<()>;

const LOCK_FUNCTIONS: [SetLock; 2] = [
    |file, operation| flock(file, operation),
    |file, operation| fcntl_lock(file, operation),
];

/// Runs an `fcntl` lock `command`, and returns the lock that the kernel wrote back.
fn call_range_lock(
    file: &File,
    command: libc::c_int,
    (l_start, l_len): (i64, i64),
) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: libc::F_WRLCK as _,
        l_whence: libc::SEEK_SET as _,
        l_start,
        l_len,
        l_pid: 0,
    };
    // SAFETY: the descriptor is open, and `lock` outlives the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) } {
        0 => Ok(lock),
        _ => Err(io::Error::last_os_error()),
    }
}

pub fn locks_conflict_across_mounts(workspace: &Workspace) -> Result<()> {
    let first = workspace.open_writable(0, "a/file")?;
    let second = workspace.open_writable(1, "a/file")?;
    for set_lock in LOCK_FUNCTIONS {
        set_lock(&first, FlockOperation::NonBlockingLockExclusive)?;
        let result = set_lock(&second, FlockOperation::NonBlockingLockShared);
        assert_eq!(result, Err(Errno::AGAIN));
        set_lock(&first, FlockOperation::NonBlockingLockShared)?;
        set_lock(&second, FlockOperation::NonBlockingLockShared)?;
        set_lock(&first, FlockOperation::Unlock)?;
        set_lock(&second, FlockOperation::NonBlockingLockExclusive)?;
        set_lock(&second, FlockOperation::Unlock)?;
    }
    call_range_lock(&first, libc::F_SETLK, (1 << 30, 10))?;
    call_range_lock(&second, libc::F_OFD_SETLK, ((1 << 30) + 10, 10))?;
    let conflict = call_range_lock(&second, libc::F_GETLK, (0, (1 << 30) + 1))?;
    assert_eq!((conflict.l_start, conflict.l_len), (1 << 30, 10));
    let lock_first_range = || call_range_lock(&second, libc::F_OFD_SETLK, (1 << 30, 1));
    assert_eq!(get_errno(lock_first_range()), Some(Errno::AGAIN));
    // Closing any descriptor of the file releases the process's `fcntl` locks.
    drop(File::open(workspace.get_path(0, "a/file"))?);
    assert_eq!(get_errno(lock_first_range()), None);
    Ok(())
}

pub fn closing_descriptor_that_predates_lock_releases_it(workspace: &Workspace) -> Result<()> {
    let other = workspace.open_writable(1, "a/file")?;
    let reader = File::open(workspace.get_path(0, "a/file"))?;
    let holder = workspace.open_writable(0, "a/file")?;
    fcntl_lock(&holder, FlockOperation::LockExclusive)?;
    drop(reader);
    let conflict = call_range_lock(&other, libc::F_GETLK, (0, 0))?;
    assert_eq!(conflict.l_type, libc::F_UNLCK as libc::c_short);
    Ok(())
}

pub fn lock_passes_data_to_next_holder(workspace: &Workspace) -> Result<()> {
    const INCREMENT_COUNT: usize = 30;
    for set_lock in LOCK_FUNCTIONS {
        fs::write(workspace.get_path(0, "a/counter"), [0])?;
        run_threads(MOUNT_COUNT, |mount| {
            let writer = workspace.open_writable(mount, "a/counter")?;
            let cached_reader = File::open(workspace.get_path(mount, "a/counter"))?;
            for _ in 0..INCREMENT_COUNT {
                let mut counter = [0];
                set_lock(&writer, FlockOperation::LockExclusive)?;
                cached_reader.read_exact_at(&mut counter, 0)?;
                writer.write_all_at(&[counter[0] + 1], 0)?;
                set_lock(&writer, FlockOperation::Unlock)?;
            }
            Ok(())
        })?;
        let actual = fs::read(workspace.get_path(0, "a/counter"))?;
        assert_eq!(actual, [(MOUNT_COUNT * INCREMENT_COUNT) as u8]);
    }
    Ok(())
}

/// A mapping delays the kernel's release of the handle, here until its mount is paused.
pub fn lock_is_free_after_close_although_release_is_delayed(workspace: &Workspace) -> Result<()> {
    let other_file = workspace.open_writable(1, "a/file")?;
    other_file.set_len(1)?;
    // A round fails if the host is so slow that the announcement of the close ends first.
    wait_until("a request waits for the release", || {
        let file = workspace.open_writable(0, "a/file")?;
        file.lock()?;
        let mapping = map_shared(&file)?;
        drop(file);
        workspace.mounts[0].pause_process()?;
        std::thread::sleep(Duration::from_millis(200));
        drop(mapping);
        let results = run_threads(2, |index| match index {
            0 => Ok(other_file.try_lock().is_ok()),
            _ => {
                std::thread::sleep(Duration::from_secs(1));
                workspace.mounts[0].resume_process().map(|()| true)
            }
        })?;
        Ok(results[0])
    })
}

/// The first holder asks again right after its release, and so comes last.
pub fn waiters_get_lock_in_arrival_order(workspace: &Workspace) -> Result<()> {
    const WAITER_COUNT: usize = 6;
    const ARRIVAL_INTERVAL: Duration = Duration::from_millis(400);
    let open_file = |index| workspace.open_writable(index % MOUNT_COUNT, "a/file");
    let files = (0..=WAITER_COUNT).map(open_file);
    let files = files.collect::<io::Result<Vec<_>>>()?;
    files[WAITER_COUNT].lock()?;
    let actual = Mutex::new(Vec::new());
    run_threads(files.len(), |index| {
        std::thread::sleep(ARRIVAL_INTERVAL * index as u32);
        if index == WAITER_COUNT {
            files[index].unlock()?;
        }
        files[index].lock()?;
        actual.lock().unwrap().push(index);
        Ok(files[index].unlock()?)
    })?;
    assert_eq!(actual.into_inner()?, Vec::from_iter(0..=WAITER_COUNT));
    Ok(())
}

pub fn locks_are_released_when_holder_is_killed(workspace: &Workspace) -> Result<()> {
    let file = workspace.open_writable(1, "a/file")?;
    for set_lock in LOCK_FUNCTIONS {
        let path = CString::new(workspace.get_path(0, "a/file").into_os_string().into_vec())?;
        let take_lock = move || {
            let file = File::from(rustix::fs::open(&*path, OFlags::RDWR, Mode::empty())?);
            set_lock(&file, FlockOperation::LockExclusive)?;
            let _inherited_descriptor = file.into_raw_fd();
            Ok(())
        };
        let mut command = Command::new("sleep");
        // SAFETY: `take_lock` makes only system calls and does not allocate.
        let mut holder = unsafe { command.pre_exec(take_lock) }.arg("600").spawn()?;
        let result = set_lock(&file, FlockOperation::NonBlockingLockShared);
        holder.kill()?;
        holder.wait()?;
        assert_eq!(result, Err(Errno::AGAIN));
        wait_until("the killed process's lock is released", || {
            Ok(set_lock(&file, FlockOperation::NonBlockingLockExclusive).is_ok())
        })?;
        set_lock(&file, FlockOperation::Unlock)?;
    }
    Ok(())
}

/// Mount 1 is paused and mount 2 is killed, so that both cases share one session timeout.
pub fn session_expiry_releases_locks_and_fails_buffered_writes(
    workspace: &Workspace,
) -> Result<()> {
    let mut paused_holder = workspace.open_writable(1, "a/paused")?;
    let killed_holder = workspace.open_writable(2, "b/killed")?;
    paused_holder.lock()?;
    fcntl_lock(&killed_holder, FlockOperation::LockExclusive)?;
    let mut next_holder = workspace.open_writable(0, "a/paused")?;
    let waiter = workspace.open_writable(0, "b/killed")?;
    paused_holder.write_all(b"stale")?;
    workspace.mounts[1].pause_process()?;
    workspace.mounts[2].end_process(rustix::process::Signal::KILL)?;
    drop(killed_holder);

    assert!(next_holder.try_lock().is_err());
    let result = wait_until("both sessions have expired", || {
        let is_released = fcntl_lock(&waiter, FlockOperation::NonBlockingLockExclusive).is_ok();
        Ok(is_released && next_holder.try_lock().is_ok())
    });
    next_holder.write_all(b"fresh")?;
    next_holder.sync_all()?;
    workspace.mounts[1].resume_process()?;
    workspace.mounts[2].restart_process()?;
    result?;

    assert_eq!(get_errno(paused_holder.sync_all()), Some(Errno::IO));
    assert_eq!(get_errno(paused_holder.write(b"stale")), Some(Errno::IO));
    // SAFETY: the descriptor is open and is not used again.
    let result = unsafe { rustix::io::try_close(paused_holder.into_raw_fd()) };
    assert_eq!(result, Err(Errno::IO));
    wait_until("the file is readable again on the paused mount", || {
        Ok(fs::read(workspace.get_path(1, "a/paused")).is_ok())
    })?;
    for mount in 0..MOUNT_COUNT {
        assert_eq!(fs::read(workspace.get_path(mount, "a/paused"))?, b"fresh");
    }
    Ok(())
}
