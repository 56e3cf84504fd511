//! One background process of a local cluster, tracked by its pid file.
//!
//! Invariant: a pid is signalled only while its command line is this daemon's, so a stale pid file
//! never affects a process that has reused the pid.

use std::ffi::OsString;
use std::fs::{self, OpenOptions};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use procfs::process::{Process, StatFlags};
use rustix::process::{Pid, Signal, kill_process};

use crate::mount::{MAX_SHUTDOWN_TIME, WORKER_PID_FILE_VARIABLE};
use crate::process::{ERROR_PREFIX, wait_until};

/// How long the kernel may take to release the resources of a killed process.
const EXIT_TIMEOUT: Duration = Duration::from_secs(20);
const STOP_TIMEOUT: Duration = MAX_SHUTDOWN_TIME.saturating_add(Duration::from_secs(5));
const MAX_LOG_TAIL_BYTES: u64 = 8192;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Running(Pid),
    /// It will not run again, but may still hold its port, drives or mount.
    Exiting,
    Stopped,
}

pub struct Daemon {
    name: String,
    arguments: Vec<OsString>,
    pid_path: PathBuf,
    log_path: PathBuf,
    /// The process, if this command has started it.
    child: Option<Child>,
}

impl Daemon {
    /// `arguments` must contain an absolute path that no other daemon has.
    pub fn new(directory: &Path, name: String, arguments: Vec<OsString>) -> Self {
        let pid_path = directory.join(format!("pids/{name}.pid"));
        let log_path = directory.join(format!("logs/{name}.log"));
        Self::with_paths(name, arguments, pid_path, log_path)
    }

    pub fn with_paths(
        name: String,
        arguments: Vec<OsString>,
        pid_path: PathBuf,
        log_path: PathBuf,
    ) -> Self {
        Self {
            pid_path,
            log_path,
            name,
            arguments,
            child: None,
        }
    }

    /// Only a mount writes it.
    fn get_worker_pid_path(&self) -> PathBuf {
        let mut path = self.pid_path.with_extension("").into_os_string();
        path.push("-worker.pid");
        path.into()
    }

    fn get_state(&self) -> State {
        self.read_state().unwrap_or(State::Stopped)
    }

    fn read_state(&self) -> Option<State> {
        let number = fs::read_to_string(&self.pid_path)
            .ok()?
            .trim()
            .parse()
            .ok()?;
        let process = Process::new(number).ok()?;
        // `Process::cmdline` would refuse a path that is not UTF-8.
        let command_line = fs::read(format!("/proc/{number}/cmdline")).ok()?;
        if command_line.is_empty() {
            // The main thread has released its memory. Files are closed when the last thread ends.
            let status = process.stat().ok()?;
            let is_zombie = status.state == 'Z' && status.num_threads == 1;
            let is_kernel_thread = status.flags & StatFlags::PF_KTHREAD.bits() != 0;
            return (!is_zombie && !is_kernel_thread).then_some(State::Exiting);
        }
        let arguments = command_line
            .strip_suffix(&[0])?
            .split(|&byte| byte == 0)
            .skip(1);
        if !arguments.eq(self.arguments.iter().map(|argument| argument.as_bytes())) {
            return None;
        }
        let is_killed = process.status().ok()?.shdpnd >> (Signal::KILL.as_raw() - 1) & 1 == 1;
        Some(if is_killed {
            State::Exiting
        } else {
            State::Running(Pid::from_raw(number)?)
        })
    }

    /// Waits for a process that is exiting, so that `false` permits a restart.
    pub async fn is_running(&self) -> bool {
        wait_until(EXIT_TIMEOUT, || self.get_state() != State::Exiting).await;
        matches!(self.get_state(), State::Running(_))
    }

    pub fn was_started(&self) -> bool {
        self.child.is_some()
    }

    /// Starts the process in its own session, so that it outlives this command and its terminal.
    pub fn start(&mut self, uses_huge_pages: bool) -> Result<()> {
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .open(&self.log_path);
        let log = log.with_context(|| format!("cannot open {}", self.log_path.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(&self.arguments)
            .env(WORKER_PID_FILE_VARIABLE, self.get_worker_pid_path())
            .current_dir("/")
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        if !uses_huge_pages {
            command.env("MIMALLOC_ALLOW_THP", "0");
        }
        // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
        unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        let mut child = command
            .spawn()
            .with_context(|| format!("cannot start {}", self.name))?;
        if let Err(error) = fs::write(&self.pid_path, format!("{}\n", child.id())) {
            child.kill()?;
            return Err(error).with_context(|| format!("cannot write {}", self.pid_path.display()));
        }
        self.child = Some(child);
        Ok(())
    }

    /// Fails, with the process's own error, if it was started by this command and has exited.
    pub fn check_child(&mut self) -> Result<()> {
        let Some(status) = self
            .child
            .as_mut()
            .map(Child::try_wait)
            .transpose()?
            .flatten()
        else {
            return Ok(());
        };
        let reason = self.read_last_error().unwrap_or_else(|| status.to_string());
        bail!(
            "{} failed: {reason} (log: {})",
            self.name,
            self.log_path.display()
        )
    }

    fn read_last_error(&self) -> Option<String> {
        let mut log = fs::File::open(&self.log_path).ok()?;
        log.seek(SeekFrom::Start(
            log.metadata()
                .ok()?
                .len()
                .saturating_sub(MAX_LOG_TAIL_BYTES),
        ))
        .ok()?;
        let mut tail = Vec::new();
        log.read_to_end(&mut tail).ok()?;
        Some(
            String::from_utf8_lossy(&tail)
                .lines()
                .last()?
                .strip_prefix(ERROR_PREFIX)?
                .to_owned(),
        )
    }

    pub fn send_signal(&self, signal: Signal) {
        if let State::Running(pid) = self.get_state() {
            // The process may have exited since; `stop` checks the outcome.
            let _ = kill_process(pid, signal);
        }
    }

    /// Asks the process to exit, also if it is paused, and kills it after a timeout.
    pub async fn stop(&self) -> Result<()> {
        let is_stopped = || self.get_state() == State::Stopped;
        if self.is_running().await {
            self.send_signal(Signal::TERM);
            self.send_signal(Signal::CONT);
            if !wait_until(STOP_TIMEOUT, is_stopped).await {
                eprintln!(
                    "warning: killing {}, which did not exit within {STOP_TIMEOUT:?}",
                    self.name
                );
                self.send_signal(Signal::KILL);
                ensure!(
                    wait_until(EXIT_TIMEOUT, is_stopped).await,
                    "cannot stop {}",
                    self.name
                );
            }
        }
        for path in [&self.get_worker_pid_path(), &self.pid_path] {
            if path.exists() {
                fs::remove_file(path)
                    .with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(())
    }
}
