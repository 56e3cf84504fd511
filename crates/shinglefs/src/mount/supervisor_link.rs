//! A worker's connection to its supervisor.
//!
//! Invariant: a worker does not outlive its supervisor, so that SIGKILL of that ends the whole mount.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use nix::sys::socket::MsgFlags;
use tokio::sync::mpsc;

use super::messages::{CRASH_EXIT_CODE, Channel, WorkerCommand, WorkerReport};
use crate::process::exit_with_code;

pub struct SupervisorLink {
    channel: Arc<Channel>,
    commands: mpsc::UnboundedReceiver<(WorkerCommand, Vec<OwnedFd>)>,
    /// Without it, a thread that waits for the mount's own request would keep the connection open.
    pub abort_file: Arc<OnceLock<File>>,
}

impl SupervisorLink {
    pub fn open() -> Result<Self> {
        let channel = Arc::new(Channel(io::stdin().as_fd().try_clone_to_owned()?));
        let (sender, commands) = mpsc::unbounded_channel();
        let abort_file = Arc::new(OnceLock::<File>::new());
        let link = Self {
            channel: channel.clone(),
            commands,
            abort_file: abort_file.clone(),
        };
        let receive_commands = move || {
            while let Ok(Some(command)) = channel.receive_message(MsgFlags::empty()) {
                let _ = sender.send(command);
            }
            if let Some(mut file) = OnceLock::<File>::get(&abort_file) {
                let _ = file.write_all(b"1");
            }
            exit_with_code(libc::EXIT_FAILURE)
        };
        (std::thread::Builder::new().name("supervisor-link".into())).spawn(receive_commands)?;
        Ok(link)
    }

    /// It can be cancelled.
    pub async fn receive_command(&mut self) -> (WorkerCommand, Vec<OwnedFd>) {
        let command = self.commands.recv().await;
        command.expect("the sender lives as long as the process")
    }

    pub fn send_report(&self, report: &WorkerReport, files: &[BorrowedFd]) -> Result<()> {
        (self.channel.send_message(report, files)).context("cannot reach the supervisor")
    }
}

/// Makes the signals that would dump core end the process with [`CRASH_EXIT_CODE`] plus their number. A dump
/// waits for all threads, also for one that waits for the mount's own request, and keeps the pipe below open.
pub fn exit_on_crash() -> io::Result<()> {
    extern "C" fn handle_signal(signal: libc::c_int) {
        exit_with_code(CRASH_EXIT_CODE + signal)
    }
    use libc::{
        SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ,
    };
    for signal in [
        SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ,
    ] {
        // SAFETY: all zeros are a valid `sigaction`, and the handler makes one async-signal-safe call.
        let result = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = handle_signal as extern "C" fn(libc::c_int) as usize;
            action.sa_flags = libc::SA_ONSTACK;
            libc::sigaction(signal, &action, std::ptr::null_mut())
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Returns a pipe whose other end only one idle thread has. The process's other descriptors stay open
/// until its last thread has left the kernel.
pub fn create_liveness_pipe() -> io::Result<OwnedFd> {
    let (reader, writer) = io::pipe()?;
    let (descriptor, (sender, receiver)) = (
        writer.as_raw_fd(),
        std::sync::mpsc::channel::<io::Result<()>>(),
    );
    let hold_pipe = move || {
        // SAFETY: other threads keep their descriptors, and this one uses none.
        let close_range = |first: i32, last: i32| match unsafe {
            libc::syscall(
                libc::SYS_close_range,
                first,
                last,
                libc::CLOSE_RANGE_UNSHARE,
            )
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        };
        let result =
            close_range(descriptor + 1, i32::MAX).and_then(|()| close_range(0, descriptor - 1));
        let _ = sender.send(result);
        loop {
            std::thread::park();
        }
    };
    std::thread::Builder::new()
        .name("liveness".into())
        .spawn(hold_pipe)?;
    receiver.recv().map_err(io::Error::other)??;
    Ok(reader.into())
}
