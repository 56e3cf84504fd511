//! A worker, as its supervisor sees it.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use procfs::process::{Process, Stat};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process, set_parent_process_death_signal, waitid,
};
use tokio::io::unix::AsyncFd;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use super::messages::{
    CRASH_EXIT_CODE, Channel, WorkerCommand, WorkerReport, WorkerVersions, register_descriptor,
    take_descriptor, wait_for_message,
};

/// After this time, the remaining threads of a killed worker are taken to wait for its own requests.
const EXIT_TIMEOUT: Duration = Duration::from_millis(500);

/// A thread gets a CPU within this time, also on an overloaded host.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(10);
/// A thread that sleeps uninterruptibly for this many polls is taken to wait for a request.
const IDLE_POLL_COUNT: u32 = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Dropping it kills the process.
pub struct WorkerProcess {
    pub executable: Arc<File>,
    pub process_id: u32,
    pub mount_id: u64,
    pub versions: WorkerVersions,
    /// Its clone of `/dev/fuse`, whose unanswered requests outlive the process while this is open.
    pub device: Option<OwnedFd>,
    child: Child,
    channel: AsyncFd<Channel>,
    liveness_pipe: Option<AsyncFd<OwnedFd>>,
}

impl WorkerProcess {
    /// Runs `executable` with this process's arguments.
    pub fn spawn(executable: Arc<File>) -> Result<Self> {
        let (channel, worker_channel) = Channel::create_pair()?;
        // A package may have replaced the file at its path.
        let mut command = Command::new(format!("/proc/self/fd/{}", executable.as_raw_fd()));
        let mut arguments = std::env::args_os();
        command
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments);
        command
            .env(super::WORKER_VARIABLE, "1")
            .stdin(worker_channel.0)
            .kill_on_drop(true);
        let prepare_process = || {
            // A terminal sends them to both processes, and the supervisor decides.
            for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGTERM] {
                // SAFETY: no handler is installed.
                unsafe { libc::signal(signal, libc::SIG_IGN) };
            }
            // A paused worker must notice the end of its supervisor too.
            Ok(set_parent_process_death_signal(Some(Signal::CONT))?)
        };
        // SAFETY: the closure makes only async-signal-safe system calls, and does not allocate.
        unsafe { command.pre_exec(prepare_process) };
        let child = command.spawn().context("cannot start a worker")?;
        Ok(Self {
            executable,
            process_id: child.id().context("a new worker has no process id")?,
            mount_id: 0,
            versions: WorkerVersions::default(),
            device: None,
            child,
            channel: register_descriptor(channel)?,
            liveness_pipe: None,
        })
    }

    /// A failure means that the process has ended, which each wait shows.
    pub fn send_command(&self, command: &WorkerCommand, files: &[BorrowedFd]) {
        if let Err(error) = self.channel.get_ref().send_message(command, files) {
            tracing::warn!(%error, "cannot send a command to worker {}", self.process_id);
            self.send_signal(Signal::KILL);
        }
    }

    pub fn send_signal(&self, signal: Signal) {
        // The id is absent once the process has been reaped.
        if let Some(pid) = self.child.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process(pid, signal);
        }
    }

    /// Returns once the worker executes no more code. It can be cancelled and repeated.
    pub async fn wait_for_end(&self) {
        match &self.liveness_pipe {
            Some(pipe) => drop(pipe.readable().await),
            None => std::future::pending().await,
        }
    }

    /// Also waits for threads that are in the kernel, possibly for an unanswered request.
    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        let result = self.child.wait().await;
        result.expect("nothing else reaps a worker")
    }

    /// Returns `None` after [`EXIT_TIMEOUT`].
    pub async fn wait_briefly_for_exit(&mut self) -> Option<ExitStatus> {
        timeout(EXIT_TIMEOUT, self.wait_for_exit()).await.ok()
    }

    /// Returns `None` if `/proc` belongs to another pid namespace.
    fn read_thread_statuses(&self) -> Option<impl Iterator<Item = Stat>> {
        let own_pid = Process::myself().ok()?.pid;
        let process = Process::new(self.child.id()? as i32).ok();
        let process = process.filter(|_| own_pid as u32 == std::process::id())?;
        Some((process.tasks().ok()?).filter_map(|task| task.ok()?.stat().ok()))
    }

    fn has_unstopped_thread(&self) -> Option<bool> {
        Some((self.read_thread_statuses()?).any(|status| matches!(status.state, 'R' | 'S')))
    }

    /// Whether a worker that has ended, and whose last threads still wait in the kernel, has crashed by itself.
    pub fn has_crashed(&self) -> bool {
        let is_crash = |code| ExitStatus::from_raw(code).code() >= Some(CRASH_EXIT_CODE);
        (self.read_thread_statuses().into_iter().flatten())
            .any(|status| status.exit_code.is_some_and(is_crash))
    }

    /// Kills a drained worker without a failed request. The kernel fails one that it is copying for a thread
    /// with a fatal signal, so each thread must first stop, or wait in the kernel for an unanswered request.
    pub async fn stop_and_kill(&mut self) {
        self.send_signal(Signal::STOP);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let find_pid = || Pid::from_raw(self.child.id()? as i32);
        let is_running = |pid| matches!(waitid(WaitId::Pid(pid), options), Ok(None));
        let (start_time, mut idle_poll_count) = (Instant::now(), 0);
        while find_pid().is_some_and(is_running) && idle_poll_count < IDLE_POLL_COUNT {
            sleep(POLL_INTERVAL).await;
            match self.has_unstopped_thread() {
                Some(false) => idle_poll_count += 1,
                Some(true) if start_time.elapsed() < PAUSE_TIMEOUT => idle_poll_count = 0,
                None if start_time.elapsed() < EXIT_TIMEOUT => {}
                _ => break,
            }
        }
        self.send_signal(Signal::KILL);
        self.wait_for_end().await;
        if idle_poll_count < IDLE_POLL_COUNT {
            self.wait_briefly_for_exit().await;
        }
    }

    pub async fn kill_process(&mut self) {
        self.send_signal(Signal::KILL);
        self.wait_briefly_for_exit().await;
    }

    pub fn find_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok()?
    }

    async fn wait_for_report(&self) -> Result<(WorkerReport, Vec<OwnedFd>)> {
        let message = tokio::select! {
            biased;
            result = wait_for_message(&self.channel) => result?,
            // The runtime may not have noticed the last message yet.
            () = self.wait_for_end() => {
                let flags = nix::sys::socket::MsgFlags::MSG_DONTWAIT;
                self.channel.get_ref().receive_message(flags).unwrap_or(None)
            }
        };
        match message {
            Some((WorkerReport::Failed { reason }, _)) => Err(anyhow!(reason)),
            Some(report) => Ok(report),
            None => bail!("worker {} has ended", self.process_id),
        }
    }

    /// `command` is [`WorkerCommand::Prepare`].
    pub async fn prepare(&mut self, command: &WorkerCommand, records: Option<&File>) -> Result<()> {
        self.send_command(command, &Vec::from_iter(records.map(File::as_fd)));
        match self.wait_for_report().await? {
            (WorkerReport::Prepared { mount_id, versions }, mut files) => {
                self.liveness_pipe = Some(register_descriptor(take_descriptor(&mut files)?)?);
                (self.mount_id, self.versions) = (mount_id, versions);
                Ok(())
            }
            (report, _) => bail!("a worker has answered {command:?} with {report:?}"),
        }
    }

    /// `command` is [`WorkerCommand::Serve`]. Returns the worker's own records.
    pub async fn serve(
        &mut self,
        command: &WorkerCommand,
        device: OwnedFd,
        records: Option<&File>,
    ) -> Result<File> {
        let files = [Some(device.as_fd()), records.map(File::as_fd)];
        self.send_command(command, &Vec::from_iter(files.into_iter().flatten()));
        self.device = Some(device);
        match self.wait_for_report().await? {
            (WorkerReport::Serving, mut files) => Ok(take_descriptor(&mut files)?.into()),
            (report, _) => bail!("a worker has answered {command:?} with {report:?}"),
        }
    }

    /// After a failure, the worker continues unless it has ended.
    pub async fn drain(&self) -> Result<()> {
        self.send_command(&WorkerCommand::Drain, &[]);
        match self.wait_for_report().await? {
            (WorkerReport::Drained, _) => Ok(()),
            (report, _) => bail!("a worker has answered a drain with {report:?}"),
        }
    }
}
