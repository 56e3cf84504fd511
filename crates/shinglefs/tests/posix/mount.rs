//! The processes of one `shinglefs mount`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Mutex;

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use shinglefs_protocol::InodeId;

use crate::fixture::{BINARY_PATH, run_threads, wait_until};

pub struct Mount {
    pub path: PathBuf,
    config_path: PathBuf,
    /// Whether it has its own pid namespace, as in a container.
    is_isolated: bool,
    process: Mutex<Child>,
}

fn start_process(config_path: &Path, path: &Path, is_isolated: bool) -> Result<Child> {
    let log_path = path.with_extension("log");
    let mut processes = run_threads(1, |_| {
        // SAFETY: the call changes only the pid namespace of this thread's children.
        let has_failed = is_isolated && unsafe { libc::unshare(libc::CLONE_NEWPID) } != 0;
        ensure!(
            !has_failed,
            "cannot create a pid namespace: {}",
            io::Error::last_os_error()
        );
        let mut command = Command::new(BINARY_PATH);
        command
            .args(["mount", "--config"])
            .args([config_path, path]);
        Ok(command.stderr(File::create(&log_path)?).spawn()?)
    })?;
    wait_until("the mount has started", || {
        ensure!(
            processes[0].try_wait()?.is_none(),
            "{}",
            fs::read_to_string(&log_path)?
        );
        Ok(
            fs::metadata(path).is_ok_and(|root| root.ino() == InodeId::ROOT.0)
                && rustix::fs::statfs(path).is_ok(),
        )
    })?;
    Ok(processes.remove(0))
}

impl Mount {
    pub fn start(config_path: PathBuf, path: PathBuf, is_isolated: bool) -> Result<Self> {
        fs::create_dir(&path)?;
        let process = start_process(&config_path, &path, is_isolated)?.into();
        Ok(Self {
            path,
            config_path,
            is_isolated,
            process,
        })
    }

    /// Returns the worker.
    pub fn get_pid(&self) -> Pid {
        let supervisor = self.process.lock().unwrap().id();
        let children = fs::read_to_string(format!("/proc/{supervisor}/task/{supervisor}/children"));
        Pid::from_raw(children.unwrap().trim().parse().unwrap()).unwrap()
    }

    pub fn pause_process(&self) -> Result<()> {
        Ok(kill_process(self.get_pid(), Signal::STOP)?)
    }

    pub fn resume_process(&self) -> Result<()> {
        Ok(kill_process(self.get_pid(), Signal::CONT)?)
    }

    pub fn end_process(&self, signal: Signal) -> Result<()> {
        let mut process = self.process.lock().unwrap();
        if process.try_wait()?.is_none() {
            kill_process(Pid::from_child(&process), signal)?;
            process.wait()?;
            // The worker of a killed supervisor ends by itself.
            wait_until("the mount has ended", || {
                Ok(signal != Signal::KILL || rustix::fs::statfs(&self.path).is_err())
            })?;
        }
        Ok(())
    }

    pub fn restart_process(&self) -> Result<()> {
        *self.process.lock().unwrap() =
            start_process(&self.config_path, &self.path, self.is_isolated)?;
        Ok(())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.end_process(Signal::TERM)
            .expect("the process is a child");
    }
}
