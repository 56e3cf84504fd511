//! What `/proc` says about the thread that has sent a request.
//!
//! A thread outside the mount's pid namespace is unknown. So is the system call of a thread that the
//! mount may not trace. `None` and errors mean unknown, and a predicate is true only if that is known,
//! unless its name starts with `may`.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::task::Poll;
use std::time::Duration;

use fuser::Request;
use procfs::FromRead;
use procfs::process::{MMPermissions, MemoryMaps, Schedstat, Stat, StatFlags, Status};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use crate::context::host::IS_PROC_USABLE;
use crate::context::own_threads::{IDLE_WAIT_WORDS, PAGE_WAIT_WORDS, is_waiting_in};

/// A request can arrive before its thread has gone to sleep.
const MAX_YIELD_COUNT: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const RESUMPTION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a thread that waits for a reply may need to get a CPU and go to sleep.
pub const SLEEP_TIMEOUT: Duration = Duration::from_secs(30);
/// The link of an `O_RDWR` descriptor has these permissions, and that of an `O_PATH` descriptor has none.
pub const READ_WRITE_MODE: u32 = 0o600;
/// The default action of each other signal ends the process.
const HARMLESS_SIGNALS: [i32; 8] = [
    libc::SIGCHLD,
    libc::SIGCONT,
    libc::SIGSTOP,
    libc::SIGTSTP,
    libc::SIGTTIN,
    libc::SIGTTOU,
    libc::SIGURG,
    libc::SIGWINCH,
];

thread_local! {
    /// The latest caller's `syscall` file, whose open costs more than its read.
    static SYSCALL_FILE: RefCell<Option<(Caller, File)>> = const { RefCell::new(None) };
}

/// The major and minor number of a file's device, and its inode number.
pub type FileIdentity = ((u32, u32), u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Caller {
    thread_id: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SystemCall {
    pub caller: Caller,
    pub number: libc::c_long,
    pub arguments: [u64; 6],
}

impl SystemCall {
    /// Whether it reads the attributes of a descriptor, and not of a path.
    pub fn is_fstat(&self) -> bool {
        let has_empty_path = |index: usize| self.arguments[index] & libc::AT_EMPTY_PATH as u64 != 0;
        match self.number {
            libc::SYS_fstat => true,
            libc::SYS_newfstatat => has_empty_path(3),
            libc::SYS_statx => has_empty_path(2),
            _ => false,
        }
    }

    pub fn is_rename(&self) -> bool {
        #[cfg(target_arch = "x86_64")]
        if [libc::SYS_rename, libc::SYS_renameat].contains(&self.number) {
            return true;
        }
        self.number == libc::SYS_renameat2
    }

    /// Whether it only reads attributes or data, and so holds no inode's lock during a `GETATTR`.
    pub fn is_query(&self) -> bool {
        use libc::{SYS_fstat, SYS_newfstatat, SYS_statx};
        use libc::{SYS_pread64, SYS_preadv, SYS_preadv2, SYS_read, SYS_readv};
        #[cfg(target_arch = "x86_64")]
        if [libc::SYS_stat, libc::SYS_lstat].contains(&self.number) {
            return true;
        }
        [SYS_fstat, SYS_newfstatat, SYS_statx].contains(&self.number)
            || [SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2].contains(&self.number)
    }
}

impl Caller {
    pub fn from_request(request: &Request) -> Option<Self> {
        Self::from_thread_id(request.pid())
    }

    pub fn from_thread_id(thread_id: u32) -> Option<Self> {
        (thread_id != 0 && *IS_PROC_USABLE).then_some(Self { thread_id })
    }

    /// Whether the thread sleeps until a page is unlocked or written back.
    pub fn is_waiting_for_page(self) -> bool {
        is_waiting_in(self.thread_id, PAGE_WAIT_WORDS)
    }

    /// Whether the thread sleeps for a timer or an event, and so is in no call on a regular file.
    pub fn is_idle(self) -> bool {
        is_waiting_in(self.thread_id, IDLE_WAIT_WORDS)
    }

    /// Unlike most files of a thread, this one needs no lock that `execve` holds.
    pub fn read_status(self) -> Option<Status> {
        let bytes = fs::read(format!("/proc/{}/status", self.thread_id)).ok()?;
        // The name of a thread need not be UTF-8.
        Status::from_read(String::from_utf8_lossy(&bytes).as_bytes()).ok()
    }

    /// Whether the thread runs the program `umount`, as root or with its setuid bit.
    pub fn is_umount(self) -> bool {
        (self.read_status()).is_some_and(|status| status.name == "umount" && status.euid == 0)
    }

    /// Lists the id of the thread's process, and then those of its ancestors, up to the first one whose
    /// status is unknown.
    pub fn list_process_ids(self) -> Option<Vec<i32>> {
        let status = self.read_status()?;
        let read_parent_id = |id: &i32| Some(Self::from_thread_id(*id as u32)?.read_status()?.ppid);
        let ancestors = std::iter::successors(Some(status.ppid), read_parent_id);
        let ids = std::iter::once(status.tgid).chain(ancestors);
        Some(ids.take_while(|id| *id != 0).collect())
    }

    /// Whether the thread has ended. Unlike `/proc`, `kill` tells that from a hidden one.
    pub fn has_exited(self) -> bool {
        let id = Pid::from_raw(self.thread_id as i32);
        id.is_some_and(|id| test_kill_process(id) == Err(Errno::SRCH))
    }

    /// Whether a signal ends the process. Only one without a core dump stays pending during the exit.
    pub fn is_killed(self) -> bool {
        let harmless_mask: u64 = HARMLESS_SIGNALS
            .iter()
            .map(|signal| 1 << (signal - 1))
            .sum();
        self.read_status().is_some_and(|status| {
            let survived_mask = harmless_mask | status.sigblk | status.sigign | status.sigcgt;
            (status.sigpnd | status.shdpnd) & !survived_mask != 0
                // A thread without memory is in no `execve`, whose lock `stat` needs.
                || (status.vmsize.is_none() && self.is_exiting_by_signal())
        })
    }

    /// `PF_SIGNALED` does not show that, because a normal exit sets it in all other threads.
    fn is_exiting_by_signal(self) -> bool {
        self.read_stat().is_some_and(|stat| {
            stat.flags & StatFlags::PF_EXITING.bits() != 0
                && stat.exit_code.is_some_and(|code| libc::WIFSIGNALED(code))
        })
    }

    /// Whether the thread writes a core file. It then still shows the call that its signal has ended.
    pub fn is_dumping_core(self) -> bool {
        (self.read_stat()).is_some_and(|stat| stat.flags & StatFlags::PF_DUMPCORE.bits() != 0)
    }

    /// Returns the clock ticks for which the thread has run.
    pub async fn read_cpu_ticks(self) -> Option<u64> {
        let stat = tokio::task::spawn_blocking(move || self.read_stat())
            .await
            .ok()??;
        Some(stat.utime + stat.stime)
    }

    /// Returns that time as of the thread's latest tick or context switch. It needs no lock that `execve` holds.
    pub fn read_cpu_time(self) -> Option<Duration> {
        let statistics =
            Schedstat::from_file(format!("/proc/{}/schedstat", self.thread_id)).ok()?;
        Some(Duration::from_nanos(statistics.sum_exec_runtime))
    }

    /// Waits until a thread that a reply has woken has run: it has slept again, ended or used a whole tick.
    /// If `/proc` hides the thread, it waits for `timeout`.
    pub async fn wait_for_resumption(self, timeout: Duration) {
        let mut first_ticks = None;
        loop {
            match tokio::task::spawn_blocking(move || self.read_stat()).await {
                Ok(Some(stat)) => {
                    let ticks = stat.utime + stat.stime;
                    // Each of the two counts is rounded down.
                    if stat.state != 'R' || ticks > *first_ticks.get_or_insert(ticks) + 2 {
                        return;
                    }
                }
                _ if self.has_exited() => return,
                _ => return tokio::time::sleep(timeout).await,
            }
            tokio::time::sleep(RESUMPTION_POLL_INTERVAL).await;
        }
    }

    /// Whether the process may not have called `execve`, and so may have its parent's mappings.
    pub fn may_be_forked(self) -> bool {
        (self.read_stat()).is_none_or(|stat| stat.flags & StatFlags::PF_FORKNOEXEC.bits() != 0)
    }

    /// Returns an upper bound on the thread's start, in `CLOCK_BOOTTIME`. It blocks.
    pub fn read_start_time(self) -> Option<Duration> {
        let ticks = self.read_stat()?.starttime + 1;
        Some(Duration::from_secs(ticks) / procfs::ticks_per_second() as u32)
    }

    fn read_stat(self) -> Option<Stat> {
        let bytes = fs::read(format!("/proc/{0}/task/{0}/stat", self.thread_id)).ok()?;
        Stat::from_read(String::from_utf8_lossy(&bytes).as_bytes()).ok()
    }

    /// Returns the call in which the thread sleeps, or is pending while it runs. It blocks while the
    /// process is in `execve`, which a thread that waits for a reply prevents.
    pub fn poll_system_call(self) -> Poll<Option<SystemCall>> {
        let mut buffer = [0; 256];
        for _ in 0..MAX_YIELD_COUNT {
            let length_bytes = self.read_syscall_file(&mut buffer).unwrap_or(0);
            match str::from_utf8(&buffer[..length_bytes]).unwrap_or_default() {
                "running\n" => std::thread::yield_now(),
                line => return Poll::Ready(self.parse_system_call(line)),
            }
        }
        Poll::Pending
    }

    /// Does the same for any thread, and waits up to `timeout` until it sleeps.
    pub async fn read_system_call(self, timeout: Duration) -> Option<SystemCall> {
        match self.wait_for_sleep(timeout).await {
            Poll::Ready(call) => call,
            Poll::Pending => None,
        }
    }

    /// Does the same, but is pending if the thread still runs after `timeout`.
    pub async fn wait_for_sleep(self, timeout: Duration) -> Poll<Option<SystemCall>> {
        for _ in 0..timeout.div_duration_f64(POLL_INTERVAL) as u64 {
            match tokio::task::spawn_blocking(move || self.poll_system_call()).await {
                Ok(Poll::Pending) => tokio::time::sleep(POLL_INTERVAL).await,
                result => return result.unwrap_or(Poll::Ready(None)),
            }
        }
        Poll::Pending
    }

    fn read_syscall_file(self, buffer: &mut [u8]) -> io::Result<usize> {
        SYSCALL_FILE.with_borrow_mut(|entry| {
            // The read fails if the file belongs to an earlier thread with this id.
            if let Some((_, file)) = entry.as_ref().filter(|(caller, _)| *caller == self)
                && let Ok(length_bytes) = file.read_at(buffer, 0)
            {
                return Ok(length_bytes);
            }
            let file = File::open(format!("/proc/{}/syscall", self.thread_id))?;
            entry.insert((self, file)).1.read_at(buffer, 0)
        })
    }

    fn parse_system_call(self, line: &str) -> Option<SystemCall> {
        let (number, registers) = line.trim_end().split_once(' ')?;
        let parse_register = |text: &str| u64::from_str_radix(text.strip_prefix("0x")?, 16).ok();
        let registers: Vec<u64> = registers
            .split(' ')
            .map(parse_register)
            .collect::<Option<_>>()?;
        // A worker of `io_uring` shows the call of its creator, with a program counter of 0.
        let (&arguments, &[_, 1..=u64::MAX]) = registers.split_first_chunk()? else {
            return None;
        };
        Some(SystemCall {
            caller: self,
            number: number.parse().ok()?,
            arguments,
        })
    }

    /// Returns the content of `buffers`, each an address and a length. It blocks.
    pub fn read_memory(self, buffers: &[[usize; 2]]) -> Option<Vec<u8>> {
        let mut content = vec![0_u8; buffers.iter().map(|[_, length_bytes]| length_bytes).sum()];
        let to_vector = |&[address, iov_len]: &[usize; 2]| libc::iovec {
            iov_base: address as *mut _,
            iov_len,
        };
        let local = to_vector(&[content.as_mut_ptr() as usize, content.len()]);
        let remote = Vec::from_iter(buffers.iter().map(to_vector));
        // SAFETY: the kernel writes only to `content`, and checks each remote address.
        let length_bytes = unsafe {
            libc::process_vm_readv(
                self.thread_id as _,
                &local,
                1,
                remote.as_ptr(),
                remote.len() as _,
                0,
            )
        };
        (length_bytes == content.len() as isize).then_some(content)
    }

    pub fn get_descriptor_link(self, descriptor: u32) -> PathBuf {
        format!("/proc/{}/fd/{descriptor}", self.thread_id).into()
    }

    /// Identifies the file of `descriptor` without a request to its filesystem. A descriptor that is not
    /// open gives [`io::ErrorKind::NotFound`].
    pub fn query_file(self, descriptor: u32) -> io::Result<FileIdentity> {
        let path = self.get_descriptor_link(descriptor);
        let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
        Ok(((status.stx_dev_major, status.stx_dev_minor), status.stx_ino))
    }

    pub fn identify_file(self, descriptor: u32) -> Option<FileIdentity> {
        self.query_file(descriptor).ok()
    }

    /// Lists the files of the shared mappings that are writable, or that `mprotect` may make so. It blocks.
    pub fn list_mapped_files(self) -> Option<Vec<FileIdentity>> {
        let bytes = fs::read(format!("/proc/{}/maps", self.thread_id)).ok()?;
        let mut maps = MemoryMaps::from_read(String::from_utf8_lossy(&bytes).as_bytes())
            .ok()?
            .0;
        maps.retain(|map| {
            let (start, end) = map.address;
            map.perms.contains(MMPermissions::SHARED)
                && (map.perms.contains(MMPermissions::WRITE)
                    || (self
                        .read_access_mode(&format!("map_files/{start:x}-{end:x}"))
                        .ok())
                    .is_none_or(|mode| mode == READ_WRITE_MODE))
        });
        Some(Vec::from_iter(maps.iter().map(|map| {
            ((map.dev.0 as u32, map.dev.1 as u32), map.inode)
        })))
    }

    /// Returns the bits of [`READ_WRITE_MODE`] with which the file of the link `name` was opened.
    pub fn read_access_mode(self, name: &str) -> io::Result<u32> {
        let status = rustix::fs::lstat(format!("/proc/{}/{name}", self.thread_id))?;
        Ok(status.st_mode & READ_WRITE_MODE)
    }

    pub fn list_descriptors(self) -> io::Result<Vec<u32>> {
        let parse_entry = |entry: io::Result<fs::DirEntry>| {
            (entry?.file_name().to_string_lossy().parse()).map_err(io::Error::other)
        };
        let entries = fs::read_dir(format!("/proc/{}/fd", self.thread_id))?;
        entries.map(parse_entry).collect()
    }

    fn read_descriptor_info(self, descriptor: u32) -> Option<String> {
        fs::read_to_string(format!("/proc/{}/fdinfo/{descriptor}", self.thread_id)).ok()
    }

    pub fn read_file_position(self, descriptor: u32) -> Option<u64> {
        let text = self.read_descriptor_info(descriptor)?;
        let value = text.lines().find_map(|line| line.strip_prefix("pos:"))?;
        value.trim().parse().ok()
    }

    /// Returns the locks and leases of `descriptor`, in the format of `/proc/locks`.
    pub fn read_locks(self, descriptor: u32) -> Option<String> {
        let text = self.read_descriptor_info(descriptor)?;
        Some(
            text.split_inclusive('\n')
                .filter_map(|line| line.strip_prefix("lock:"))
                .collect(),
        )
    }

    /// Whether the kernel may shorten the thread's writes at an `RLIMIT_FSIZE` below `size_bytes`.
    pub fn may_have_size_limit_below(self, size_bytes: u64) -> bool {
        let limits = procfs::process::Limits::from_file(format!("/proc/{}/limits", self.thread_id));
        limits.ok().is_none_or(|limits| {
            matches!(limits.max_file_size.soft_limit, procfs::process::LimitValue::Value(limit) if limit < size_bytes)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_of_io_uring_worker_is_unknown() {
        let actual = [
            "1 0x4 0x5 0x6 0x7 0x8 0x10 0x7ffc 0x7f28\n",
            "1 0x4 0x5 0x6 0x7 0x8 0x10 0x0 0x0\n",
            "-1 0x7ffc 0x7f28\n",
        ]
        .map(|line| {
            Caller { thread_id: 1 }
                .parse_system_call(line)
                .map(|call| (call.number, call.arguments))
        });
        assert_eq!(actual, [Some((1, [4, 5, 6, 7, 8, 16])), None, None]);
    }
}
