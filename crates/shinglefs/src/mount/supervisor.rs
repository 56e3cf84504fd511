//! Owns the kernel's connection, and replaces the worker that serves it after a crash or for an upgrade.
//!
//! Invariants:
//! - At most one worker executes code with a device, and requests are resent only while none does.
//! - `records` are those of the last worker that may have answered a request.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rustix::fs::{Mode, OFlags};
use rustix::process::Signal;
use shinglefs_fuse::{Connection, MountOptions, create_marker, read_device};
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, sleep, timeout};

use super::control_peer::authorize_peer;
use super::messages::{
    CRASH_EXIT_CODE, Channel, ControlRequest, Listener, WorkerCommand, register_descriptor,
    take_descriptor, wait_for_message,
};
use super::worker_process::WorkerProcess;
use super::{MAX_SHUTDOWN_TIME, WORKER_PID_FILE_VARIABLE};
use crate::mount_point::{detach_mount, is_dead_mount, replace_dead_mount};
use crate::process::{exit_with_code, watch_termination};

/// Without a resend, a thread that waits for its killed worker's own request stays until the connection is aborted.
const HUNG_WORKER_TIMEOUT: Duration = Duration::from_secs(10);
/// A crash within this time after the start counts as one of a series.
const STABLE_DURATION: Duration = Duration::from_secs(10);
/// From this crash of a series on, the unanswered requests fail, because one of them may be the cause.
const RESENT_CRASH_LIMIT: u32 = 3;
/// That many crashes in a series, or failed starts, end the mount.
const MAX_FAILURE_COUNT: u32 = 6;
pub const RETRY_DELAY: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A worker without the cluster's active version can commit only through the connections that it still has.
const REFUSED_DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// A session outlasts its worker by 30 s, unless a successor replaces it.
const MAX_PREDECESSOR_COUNT: usize = 256;

struct Supervisor {
    connection: Connection,
    listener: Listener,
    worker: WorkerProcess,
    /// `None` between two workers.
    start_time: Option<Instant>,
    records: Option<File>,
    predecessor_ids: Vec<u64>,
    is_predecessor_drained: bool,
    unread_request_id: Option<u64>,
    crash_count: u32,
}

pub fn open_own_executable() -> Result<File> {
    let result = rustix::fs::open(
        "/proc/self/exe",
        OFlags::PATH | OFlags::CLOEXEC,
        Mode::empty(),
    );
    Ok(result
        .context("cannot open /proc/self/exe; is /proc mounted?")?
        .into())
}

pub async fn supervise_mount(mount_point: &Path, options: &MountOptions) -> Result<()> {
    let mut worker = WorkerProcess::spawn(Arc::new(open_own_executable()?))?;
    let command = WorkerCommand::Prepare {
        connection: None,
        is_replacement: false,
    };
    worker.prepare(&command, None).await?;

    let dead_device = is_dead_mount(mount_point).then(|| read_device(mount_point));
    let termination = watch_termination()?;
    let mut supervisor = (Supervisor::attach_mount(worker, mount_point, options).await)
        .with_context(|| format!("cannot mount at {}", mount_point.display()))?;
    let _marker = create_marker(supervisor.connection.info.device);
    sd_notify::notify(&[sd_notify::NotifyState::Ready]).context("cannot notify systemd")?;
    let result = tokio::select! {
        result = supervisor.run_workers() => result,
        () = termination => supervisor.stop_worker().await,
    };
    // A thread of a killed worker could keep the connection open.
    if let Ok(mut file) = supervisor.connection.info.open_abort_file()
        && !supervisor.connection.has_ended()
    {
        let _ = file.write_all(b"1");
    }
    if dead_device == Some(read_device(mount_point)) {
        while is_dead_mount(mount_point) && detach_mount(mount_point).is_ok() {}
    }
    if let Some(path) = find_pid_path() {
        let _ = std::fs::remove_file(path);
    }
    match result?.code() {
        // The worker has printed its error.
        Some(code @ 1..) => exit_with_code(code),
        _ => Ok(()),
    }
}

fn has_ended_mount(status: &ExitStatus) -> bool {
    status.code().is_some_and(|code| code < CRASH_EXIT_CODE)
}

fn find_pid_path() -> Option<PathBuf> {
    std::env::var_os(WORKER_PID_FILE_VARIABLE).map(PathBuf::from)
}

fn write_pid_file(path: &Path, process_id: u32) -> std::io::Result<()> {
    let temporary_path = path.with_extension("new");
    std::fs::write(&temporary_path, format!("{process_id}\n"))?;
    std::fs::rename(temporary_path, path)
}

impl Supervisor {
    /// A dead mount stays until the new one works, so that programs get errors instead of the directory below it.
    async fn attach_mount(
        worker: WorkerProcess,
        mount_point: &Path,
        options: &MountOptions,
    ) -> Result<Self> {
        let listener = Listener::bind()?;
        let mut staging_directory = None;
        if is_dead_mount(mount_point) {
            match rustix::process::geteuid().is_root() {
                // A `TempDir` would be removed recursively, even with the filesystem on it.
                true => staging_directory = Some(tempfile::tempdir()?.keep()),
                // `fusermount3` can neither move a mount nor cover a dead one.
                false => detach_mount(mount_point)?,
            }
        }
        let attach = async {
            let mut supervisor = Self {
                connection: Connection::mount(mount_point, staging_directory.as_deref(), options)?,
                listener,
                worker,
                start_time: None,
                records: None,
                predecessor_ids: Vec::new(),
                is_predecessor_drained: true,
                unread_request_id: None,
                crash_count: 0,
            };
            if let Err(error) = supervisor.start_serving().await {
                detach_mount(staging_directory.as_deref().unwrap_or(mount_point))?;
                return Err(error);
            }
            if let Some(directory) = &staging_directory {
                replace_dead_mount(directory, mount_point)?;
            }
            Ok(supervisor)
        };
        let result = attach.await;
        if let Some(directory) = staging_directory {
            let _ = std::fs::remove_dir(directory);
        }
        result
    }

    /// Returns the status of a worker that has ended the mount.
    async fn run_workers(&mut self) -> Result<ExitStatus> {
        loop {
            tokio::select! {
                biased;
                () = self.worker.wait_for_end() => {}
                result = self.listener.accept_channel() => {
                    match result {
                        Ok(channel) => self.answer_request(channel).await?,
                        Err(_) => sleep(RETRY_DELAY).await,
                    }
                    continue;
                }
            }
            let status = self.worker.wait_briefly_for_exit().await;
            if let Some(status) = status.filter(has_ended_mount) {
                return Ok(status);
            } else if self.connection.has_ended() {
                bail!("the worker has been killed during the unmount, and may have lost writes");
            }
            tracing::error!(
                ?status,
                "worker {} has ended, and is being replaced",
                self.worker.process_id
            );
            let is_killed = match status {
                Some(status) => status.signal() == Some(libc::SIGKILL),
                None => !self.worker.has_crashed(),
            };
            let is_stable = (self.start_time).is_some_and(|time| time.elapsed() >= STABLE_DURATION);
            self.crash_count = self.crash_count * u32::from(!is_stable) + u32::from(!is_killed);
            ensure!(
                self.crash_count < MAX_FAILURE_COUNT,
                "{MAX_FAILURE_COUNT} workers have crashed in a series"
            );
            self.recover_requests(is_killed || self.crash_count < RESENT_CRASH_LIMIT)
                .await?;
            self.start_replacement(self.worker.executable.clone())
                .await?;
        }
    }

    /// Resends the unanswered requests of the worker, which has ended, or else fails them.
    async fn recover_requests(&mut self, may_resend: bool) -> Result<()> {
        self.start_time = None;
        if may_resend && self.connection.info.can_resend_requests() {
            let result = self.connection.resend_requests();
            self.worker.device = None;
            self.unread_request_id = result.context("cannot resend the requests of a worker")?;
            return Ok(());
        }
        self.worker.device = None;
        let exit = timeout(HUNG_WORKER_TIMEOUT, self.worker.wait_for_exit()).await;
        exit.map(drop)
            .context("a killed worker waits for its own requests, which cannot be resent")
    }

    /// Makes the prepared worker take over.
    async fn start_serving(&mut self) -> Result<()> {
        let command = WorkerCommand::Serve {
            connection: self.connection.info.clone(),
            predecessor_ids: self.predecessor_ids.clone(),
            is_predecessor_drained: self.is_predecessor_drained,
            control_address: self.listener.address.clone(),
            is_control_guarded: true,
            unread_request_id: self.unread_request_id.take(),
        };
        self.predecessor_ids.insert(0, self.worker.mount_id);
        self.predecessor_ids.truncate(MAX_PREDECESSOR_COUNT);
        let device = self
            .connection
            .clone_device()
            .context("cannot clone /dev/fuse")?;
        if let Some(path) = find_pid_path()
            && let Err(error) = write_pid_file(&path, self.worker.process_id)
        {
            tracing::warn!(%error, "cannot write {}", path.display());
        }
        self.records = Some(
            self.worker
                .serve(&command, device, self.records.as_ref())
                .await?,
        );
        (self.start_time, self.is_predecessor_drained) = (Some(Instant::now()), false);
        Ok(())
    }

    fn create_preparation(&self, is_replacement: bool) -> WorkerCommand {
        WorkerCommand::Prepare {
            connection: Some(self.connection.info.clone()),
            is_replacement,
        }
    }

    async fn try_start_replacement(&mut self, executable: Arc<File>) -> Result<()> {
        let command = self.create_preparation(true);
        self.worker = WorkerProcess::spawn(executable)?;
        let wait_for_unmount = async {
            while !self.connection.has_ended() {
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            result = self.worker.prepare(&command, self.records.as_ref()) => result?,
            () = wait_for_unmount => bail!("the filesystem has been unmounted"),
        }
        self.start_serving().await
    }

    /// A worker that has failed to take over may have read requests, to drop the mapped pages.
    async fn end_failed_worker(&mut self) -> Result<()> {
        self.worker.send_signal(Signal::KILL);
        if self.worker.device.is_some() && self.connection.info.can_resend_requests() {
            self.worker.wait_for_end().await;
            self.recover_requests(true).await?;
        }
        Ok(())
    }

    async fn start_replacement(&mut self, executable: Arc<File>) -> Result<()> {
        let mut failure_count = 0;
        while let Err(error) = self.try_start_replacement(executable.clone()).await {
            let status = self.worker.wait_briefly_for_exit().await;
            let is_killed = status.is_some_and(|status| status.signal() == Some(libc::SIGKILL));
            failure_count += u32::from(!is_killed);
            if failure_count == MAX_FAILURE_COUNT || self.connection.has_ended() {
                return Err(error.context("cannot replace the worker"));
            }
            tracing::error!("cannot replace the worker: {error:#}");
            self.end_failed_worker().await?;
            sleep((RETRY_DELAY * failure_count).max(MIN_RETRY_DELAY)).await;
        }
        Ok(())
    }

    /// Fails only if the mount cannot continue.
    async fn answer_request(&mut self, channel: Channel) -> Result<()> {
        if let Err(error) = authorize_peer(&channel) {
            channel.send_upgrade_reply(Err(error));
            return Ok(());
        }
        let channel = register_descriptor(channel)?;
        let result = match self.prepare_upgrade(&channel).await {
            Ok((worker, is_drained)) => self.switch_worker(worker, is_drained).await?,
            Err(error) => Err(error.context("the old worker continues")),
        };
        match &result {
            Ok(()) => tracing::info!("upgraded to worker {}", self.worker.process_id),
            Err(error) => tracing::error!("the upgrade has failed: {error:#}"),
        }
        (channel.get_ref()).send_upgrade_reply(result.map(|()| self.worker.process_id));
        Ok(())
    }

    /// Returns the prepared successor and whether the worker has drained, which only a refused one need not.
    async fn prepare_upgrade(&self, channel: &AsyncFd<Channel>) -> Result<(WorkerProcess, bool)> {
        let request = timeout(REQUEST_TIMEOUT, wait_for_message(channel)).await??;
        let (ControlRequest::Upgrade, mut files) = request.context("the command has ended")?;
        ensure!(
            self.connection.info.can_resend_requests(),
            "an upgrade in place needs Linux 6.9; unmount and mount again"
        );
        let executable = take_descriptor(&mut files)?;
        let path = format!("/proc/self/fd/{}", executable.as_raw_fd());
        ensure!(
            read_device(path.as_ref())? != self.connection.info.device,
            "a worker cannot run from its own mount; copy the binary to a local filesystem"
        );
        let mut successor = WorkerProcess::spawn(Arc::new(executable.into()))?;
        let command = self.create_preparation(false);
        let mut result = tokio::select! {
            result = successor.prepare(&command, self.records.as_ref()) => {
                result.context("the new worker cannot start")
            }
            () = self.worker.wait_for_end() => Err(anyhow!("the worker has ended meanwhile")),
        };
        if result.is_ok() && self.worker.versions.max < successor.versions.active {
            let drain = timeout(REFUSED_DRAIN_TIMEOUT, self.worker.drain()).await;
            let is_drained = matches!(drain, Ok(Ok(())));
            if !is_drained {
                tracing::error!(
                    "the cluster refuses worker {}, which cannot commit its writes",
                    self.worker.process_id
                );
            }
            return Ok((successor, is_drained));
        } else if result.is_ok() {
            result = self.worker.drain().await.context("cannot drain the worker");
        }
        if result.is_err() {
            successor.kill_process().await;
        }
        result.map(|()| (successor, true))
    }

    /// The inner error is that of a `successor` that has been replaced by the old binary.
    async fn switch_worker(
        &mut self,
        successor: WorkerProcess,
        is_drained: bool,
    ) -> Result<Result<()>> {
        self.is_predecessor_drained = is_drained;
        self.worker.stop_and_kill().await;
        self.recover_requests(true).await?;
        // The old binary of a refused worker would never connect.
        let is_refused = self.worker.versions.max < successor.versions.active;
        let fallback = if is_refused { &successor } else { &self.worker };
        let fallback_executable = fallback.executable.clone();
        self.worker = successor;
        let Err(error) = self.start_serving().await else {
            self.crash_count = 0;
            return Ok(Ok(()));
        };
        self.end_failed_worker().await?;
        self.start_replacement(fallback_executable).await?;
        if is_refused {
            return Ok(Ok(()));
        }
        Ok(Err(error.context(
            "the new worker cannot take over, so the old binary continues",
        )))
    }

    async fn stop_worker(&mut self) -> Result<ExitStatus> {
        let mut status = None;
        if self.start_time.is_some() {
            self.worker.send_command(&WorkerCommand::Stop, &[]);
            self.worker.send_signal(Signal::CONT);
            let stop = async {
                self.worker.wait_for_end().await;
                self.worker.wait_briefly_for_exit().await;
            };
            let _ = timeout(MAX_SHUTDOWN_TIME + Duration::from_secs(2), stop).await;
            status = self.worker.find_exit_status();
        }
        if let Some(status) = status.filter(has_ended_mount) {
            return Ok(status);
        }
        self.worker.send_signal(Signal::KILL);
        let mount_point = Path::new(&self.connection.info.mount_point);
        if !self.connection.has_ended()
            && read_device(mount_point) == Ok(self.connection.info.device)
        {
            detach_mount(mount_point)?;
        }
        Err(anyhow!(
            "no worker has committed the buffered writes before the unmount"
        ))
    }
}
