//! Threads that wait for a CPU inside a system call. These tests need two CPUs, and the
//! permission to use the real-time policy.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Barrier, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::fs::AtFlags;
use rustix::io::Errno;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::fixture::{Workspace, get_errno, run_threads, wait_until};
use crate::mount::Mount;
use crate::ttls::{cache_path, start_caching_mount, wait_until_cached};

/// Below the time after which the kernel gives other threads a share of the CPU.
const STARVATION_DURATION: Duration = Duration::from_millis(600);
/// Above the mount's TTL for directories.
const TTL_DURATION: Duration = Duration::from_millis(50);

fn pin_thread(cpu_index: usize) -> Result<()> {
    let mut cpus = CpuSet::new();
    cpus.set(cpu_index);
    Ok(sched_setaffinity(None, &cpus)?)
}

fn avoid_cpu(cpu_index: usize) -> Result<()> {
    let mut cpus = rustix::thread::sched_getaffinity(None)?;
    cpus.unset(cpu_index);
    Ok(sched_setaffinity(None, &cpus)?)
}

/// Calls `start`, and then keeps all other threads off the CPU `cpu_index` for a while. Returns
/// when that ended.
fn occupy_cpu(cpu_index: usize, start: impl FnOnce() -> Result<()>) -> Result<Instant> {
    pin_thread(cpu_index)?;
    // SAFETY: the parameter outlives the call.
    let result = unsafe {
        libc::sched_setscheduler(
            0,
            libc::SCHED_FIFO,
            &libc::sched_param { sched_priority: 1 },
        )
    };
    let error = io::Error::last_os_error();
    start()?;
    ensure!(result == 0, "cannot set SCHED_FIFO: {error}");
    let end_time = Instant::now() + STARVATION_DURATION;
    while Instant::now() < end_time {
        std::hint::spin_loop();
    }
    Ok(end_time)
}

/// The kernel ignores the size in a reply if it has applied another since the request. Here a thread
/// applies the old size while the mount is paused with the request of the `lseek`.
pub fn seek_to_end_sees_growth_although_older_reply_is_applied_late(
    workspace: &Workspace,
) -> Result<()> {
    let (cpu_index, barrier) = (sched_getcpu(), Barrier::new(2));
    let local = workspace.open_writable(0, "a/file")?;
    let remote = workspace.open_writable(1, "a/file")?;
    workspace.mounts[0].pause_process()?;
    run_threads(3, |index| match index {
        0 => {
            pin_thread(cpu_index)?;
            Ok(local.metadata().map(drop)?)
        }
        1 => {
            std::thread::sleep(Duration::from_millis(100));
            let result = occupy_cpu(cpu_index, || {
                barrier.wait();
                workspace.mounts[0].resume_process()
            });
            std::thread::sleep(Duration::from_millis(100));
            barrier.wait();
            // Also after an error, because the other threads would wait forever.
            result.and(workspace.mounts[0].resume_process())
        }
        _ => {
            avoid_cpu(cpu_index)?;
            barrier.wait();
            std::thread::sleep(Duration::from_millis(100));
            let result = remote.set_len(100);
            let result = result
                .map_err(Into::into)
                .and(workspace.mounts[0].pause_process());
            let offset = std::thread::scope(|scope| {
                scope.spawn(|| barrier.wait());
                (&local).seek(SeekFrom::End(0))
            });
            result?;
            ensure!(offset? == 100, "lseek returned the old size");
            Ok(())
        }
    })?;
    Ok(())
}

/// A round fails if the host is too slow to finish the calls during the starvation.
pub fn growth_does_not_wait_for_preempted_reader(workspace: &Workspace) -> Result<()> {
    wait_until("the file grows while its reader has no CPU", || {
        grow_file_beside_preempted_reader(workspace)
    })
}

/// Returns whether the file grew, by both mounts' writes, before the reader got its CPU back.
fn grow_file_beside_preempted_reader(workspace: &Workspace) -> Result<bool> {
    let (cpu_index, barrier) = (sched_getcpu(), Barrier::new(2));
    let writer = File::create(workspace.get_path(0, "a/log"))?;
    writer.write_all_at(b"one", 0)?;
    writer.sync_data()?;
    let reader = workspace.open_cached(1, "a/log")?;
    reader.read_exact_at(&mut [0; 3], 0)?;
    writer.write_all_at(b"two", 3)?;
    writer.sync_data()?;
    let is_finished = AtomicBool::new(false);
    let times = run_threads(3, |index| match index {
        0 => {
            std::thread::sleep(Duration::from_millis(100));
            occupy_cpu(cpu_index, || Ok(_ = barrier.wait()))
        }
        1 => {
            avoid_cpu(cpu_index)?;
            barrier.wait();
            let metadata = reader.metadata();
            let local_writer = File::options()
                .write(true)
                .open(workspace.get_path(1, "a/log"));
            let result = local_writer.and_then(|file| file.write_all_at(b"six", 6));
            let report_time = Instant::now();
            is_finished.store(true, Ordering::SeqCst);
            result?;
            ensure!(metadata?.len() == 6, "fstat returned the old size");
            Ok(report_time)
        }
        _ => {
            pin_thread(cpu_index)?;
            let ((mut output, input), mut buffer) = (io::pipe()?, [0; 9]);
            loop {
                let is_last_round = is_finished.load(Ordering::SeqCst);
                let length_bytes = rustix::fs::sendfile(&input, &reader, Some(&mut 0), 4096)?;
                let actual = &mut buffer[..length_bytes];
                output.read_exact(actual)?;
                ensure!(
                    b"onetwosix".starts_with(actual),
                    "sendfile returned {actual:?}"
                );
                if is_last_round {
                    ensure!(length_bytes == 9, "sendfile ended before the reported size");
                    return Ok(Instant::now());
                }
            }
        }
    })?;
    Ok(times[1] < times[0])
}

/// On a preemptible kernel, such a reader may have taken the padded page without having loaded the size.
/// Mount 2 must know its callers.
pub fn growth_waits_for_preempted_read_at_end_of_file(workspace: &Workspace) -> Result<()> {
    let writer = File::create(workspace.get_path(0, "a/log"))?;
    writer.write_all_at(b"one", 0)?;
    writer.sync_data()?;
    let (reader, size_bytes) = (workspace.open_cached(2, "a/log")?, AtomicU64::new(3));
    wait_until("the growth waits while its reader has no CPU", || {
        let read_to_end = || Ok(reader.read_at(&mut [0; 4096], 0).map(drop)?);
        let growth_duration = Mutex::new(Duration::ZERO);
        let grow_file = || {
            writer.write_all_at(b"x", size_bytes.fetch_add(1, Ordering::Relaxed))?;
            writer.sync_data()?;
            let start_time = Instant::now();
            reader.metadata()?;
            *growth_duration.lock().unwrap() = start_time.elapsed();
            Ok(())
        };
        call_after_late_reply(&workspace.mounts[2], read_to_end, read_to_end, grow_file)??;
        Ok(growth_duration.into_inner()? > STARVATION_DURATION / 2)
    })
}

/// Runs `prepare` and then `call` in a thread that gets the first reply to `call` before `change`, and
/// applies it afterwards. Returns the result of a second `call`.
fn call_after_late_reply<T: Send>(
    mount: &Mount,
    prepare: impl Fn() -> Result<()> + Sync,
    call: impl Fn() -> T + Sync,
    change: impl Fn() -> io::Result<()> + Sync,
) -> Result<T> {
    let cpu_index = sched_getcpu();
    let ([paused, resumed, changed], worker) = ([(); 3].map(|()| Barrier::new(2)), mount.get_pid());
    let mut results = run_threads(3, |index| match index {
        0 => {
            let result = pin_thread(cpu_index).and_then(|()| prepare());
            rustix::process::kill_process(worker, rustix::process::Signal::STOP)?;
            paused.wait();
            std::thread::sleep(Duration::from_millis(2));
            call();
            changed.wait();
            result.map(|()| Some(call()))
        }
        1 => {
            paused.wait();
            std::thread::sleep(Duration::from_millis(50));
            let resume = || {
                resumed.wait();
                mount.resume_process()
            };
            occupy_cpu(cpu_index, resume).map(|_| None)
        }
        _ => {
            avoid_cpu(cpu_index)?;
            resumed.wait();
            std::thread::sleep(Duration::from_millis(100));
            let result = change();
            changed.wait();
            Ok(result.map(|()| None)?)
        }
    })?;
    Ok(results.remove(0).expect("the first thread has a result"))
}

pub fn late_reply_does_not_cache_old_attributes(workspace: &Workspace) -> Result<()> {
    let (mount, root) = start_caching_mount(workspace)?;
    let directory = File::open(root.join("a"))?;
    let prepare = || {
        wait_until_cached(|| Ok(directory.metadata().map(drop)?))?;
        std::thread::sleep(TTL_DURATION);
        Ok(())
    };
    let change = || fs::set_permissions(workspace.get_path(2, "a"), Permissions::from_mode(0o700));
    let actual = call_after_late_reply(&mount, prepare, || directory.metadata(), change)??;
    assert_eq!(actual.permissions().mode() & 0o777, 0o700);
    Ok(())
}

pub fn late_reply_does_not_cache_old_name(workspace: &Workspace) -> Result<()> {
    let (mount, root) = start_caching_mount(workspace)?;
    let parent = File::open(root.join("a"))?;
    for is_worker_killed in [false, true] {
        let [old_path, new_path] = ["a/old", "a/new"].map(|name| workspace.get_path(2, name));
        fs::create_dir(&old_path)?;
        // With the parent's attributes cached, the first request of the call is the lookup.
        let prepare = || {
            cache_path(&root.join("a/old"))?;
            std::thread::sleep(TTL_DURATION);
            wait_until_cached(|| Ok(parent.metadata().map(drop)?))
        };
        let call = || get_errno(rustix::fs::statat(&parent, "old", AtFlags::empty()));
        let change = || {
            if is_worker_killed {
                rustix::process::kill_process(mount.get_pid(), rustix::process::Signal::KILL)?;
            }
            fs::rename(&old_path, &new_path)
        };
        let actual = call_after_late_reply(&mount, prepare, call, change)?;
        assert_eq!(actual, Some(Errno::NOENT), "{is_worker_killed}");
    }
    Ok(())
}
