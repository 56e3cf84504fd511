//! Guards a supervisor of release 7321e86e, which runs the executable of any peer with user id 0.
//!
//! Its worker clears `SO_PASSRIGHTS` (Linux 6.16) on the supervisor's listener, so that no connection can
//! deliver an executable, and publishes the address of a listener of its own. For each authorized peer, it
//! starts a relay, which sets that option on one connection only. The relay is a process, because the
//! worker is killed before the reply. See `journal/bugs/K620-container-replaces-worker.md`.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::socket::{MsgFlags, UnixAddr, getsockname, getsockopt, sockopt};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, getpid, getppid, pidfd_getfd, pidfd_open};
use shinglefs_fuse::read_control_address;

use super::control_peer::authorize_peer;
use super::messages::{Channel, ControlRequest, Listener, UpgradeReply, take_descriptor};
use super::supervisor::RETRY_DELAY;
use super::upgrade::send_upgrade_request;

/// It is set in a relay, to the supervisor's process id and address. Standard input leads to the peer.
pub const RELAY_VARIABLE: &str = "SHINGLEFS_UPGRADE_RELAY";
const SO_PASSRIGHTS: libc::c_int = 83;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

fn set_descriptor_passing(socket: &OwnedFd, is_enabled: bool) -> io::Result<()> {
    let value = libc::c_int::from(is_enabled);
    // SAFETY: the call reads one `c_int`.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            SO_PASSRIGHTS,
            (&raw const value).cast(),
            size_of_val(&value) as libc::socklen_t,
        )
    };
    match result {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

struct UnguardedSupervisor {
    process_id: Pid,
    pidfd: OwnedFd,
    address: String,
}

impl UnguardedSupervisor {
    fn open(process_id: Option<Pid>, address: &str) -> Result<Self> {
        let process_id = process_id.context("the supervisor has no process id")?;
        Ok(Self {
            process_id,
            pidfd: pidfd_open(process_id, PidfdFlags::empty())?,
            address: address.into(),
        })
    }

    /// Returns a duplicate of its listener or of an accepted connection.
    fn find_socket(&self, is_match: impl Fn(&OwnedFd) -> bool) -> Result<Option<OwnedFd>> {
        let expected_address = UnixAddr::new_abstract(self.address.as_bytes())?;
        for entry in std::fs::read_dir(format!("/proc/{}/fd", self.process_id))? {
            let entry = entry?;
            // The `close` of a file on the mount would wait for a worker.
            let is_socket = |target: PathBuf| target.to_string_lossy().starts_with("socket:");
            if !entry.path().read_link().is_ok_and(is_socket) {
                continue;
            }
            let number = entry.file_name().to_string_lossy().parse()?;
            let socket = match pidfd_getfd(&self.pidfd, number, PidfdGetfdFlags::empty()) {
                Err(rustix::io::Errno::BADF) => continue,
                result => result?,
            };
            if getsockname(socket.as_raw_fd()) == Ok(expected_address) && is_match(&socket) {
                return Ok(Some(socket));
            }
        }
        Ok(None)
    }

    /// Later connections inherit the setting.
    fn set_listener_passing(&self, is_enabled: bool) -> Result<()> {
        let listener =
            self.find_socket(|socket| getsockopt(socket, sockopt::AcceptConn) == Ok(true))?;
        let listener = listener.context("the supervisor has no listener")?;
        Ok(set_descriptor_passing(&listener, is_enabled)?)
    }

    /// `channel` is this process's only connection to the supervisor.
    fn send_request(&self, channel: &Channel, executable: &OwnedFd) -> Result<u32> {
        let is_own_connection = |socket: &OwnedFd| {
            getsockopt(socket, sockopt::PeerCredentials)
                .is_ok_and(|peer| peer.pid() == getpid().as_raw_pid())
        };
        loop {
            if let Some(socket) = self.find_socket(is_own_connection)? {
                set_descriptor_passing(&socket, true)?;
                drop(socket);
                return send_upgrade_request(channel, executable.as_fd());
            }
            match channel.receive_message::<UpgradeReply>(MsgFlags::MSG_DONTWAIT) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    std::thread::sleep(POLL_INTERVAL)
                }
                _ => bail!("the supervisor has closed the connection"),
            }
        }
    }

    async fn start_relays(&self, listener: &Listener) {
        loop {
            let Ok(channel) = listener.accept_channel().await else {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            };
            if let Err(error) = authorize_peer(&channel).and_then(|()| self.start_relay(&channel)) {
                channel.send_upgrade_reply(Err(error));
            }
        }
    }

    fn start_relay(&self, channel: &Channel) -> Result<()> {
        let value = format!("{} {}", self.process_id, self.address);
        tokio::process::Command::new("/proc/self/exe")
            .args(std::env::args_os().skip(1))
            .env(RELAY_VARIABLE, value)
            .stdin(channel.0.try_clone()?)
            .spawn()
            .context("cannot start a relay")?;
        Ok(())
    }
}

/// Guards the parent process, which listens on `address`. Returns the address for `upgrade mount`.
pub fn guard_supervisor(address: &str) -> String {
    let start_guard = || -> Result<String> {
        let (supervisor, listener) = (
            UnguardedSupervisor::open(getppid(), address)?,
            Listener::bind()?,
        );
        supervisor.set_listener_passing(false)?;
        let relay_address = listener.address.clone();
        tokio::spawn(async move { supervisor.start_relays(&listener).await });
        Ok(relay_address)
    };
    start_guard().unwrap_or_else(|error| {
        tracing::warn!(
            "any process with user id 0 in this network namespace can replace the worker until you \
             mount again; guarding an old supervisor needs Linux 6.16 and CAP_SYS_PTRACE: {error:#}"
        );
        address.into()
    })
}

/// Does the work of a relay for the supervisor behind `channel`. The caller needs `CAP_SYS_PTRACE`.
pub fn request_guarded_upgrade(
    channel: &Channel,
    address: &str,
    executable: &OwnedFd,
) -> Result<u32> {
    let process_id = getsockopt(&channel.0, sockopt::PeerCredentials)?.pid();
    let supervisor = UnguardedSupervisor::open(Pid::from_raw(process_id), address)?;
    supervisor.send_request(channel, executable)
}

/// `value` is that of [`RELAY_VARIABLE`].
pub fn run_relay(value: &str, mount_point: &Path) -> Result<()> {
    let channel = Channel(io::stdin().as_fd().try_clone_to_owned()?);
    let relay_request = || -> Result<u32> {
        let (process_id, address) = value.split_once(' ').context("the relay has no address")?;
        let supervisor = UnguardedSupervisor::open(Pid::from_raw(process_id.parse()?), address)?;
        let request = channel.receive_message(MsgFlags::empty())?;
        let (ControlRequest::Upgrade, mut files) = request.context("the command has ended")?;
        let connection = Channel::connect(address.as_bytes())?;
        let worker_id = supervisor.send_request(&connection, &take_descriptor(&mut files)?)?;
        // After a rollback, no worker starts relays.
        if read_control_address(mount_point).is_ok_and(|actual| actual == address.as_bytes()) {
            supervisor.set_listener_passing(true)?;
        }
        Ok(worker_id)
    };
    channel.send_upgrade_reply(relay_request());
    Ok(())
}
