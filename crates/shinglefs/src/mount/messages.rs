//! The messages between a supervisor, its workers and `upgrade mount`, as JSON with descriptors.
//!
//! A supervisor keeps the binary that has mounted, so its peers can be of any other release. A message may
//! only gain fields with defaults.

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

use anyhow::{Context, Result};
use nix::sys::socket::{
    AddressFamily, Backlog, ControlMessage, ControlMessageOwned, MsgFlags, SockFlag, SockType,
    UnixAddr, accept4, bind, connect, listen, recvmsg, sendmsg, socket, socketpair,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shinglefs_fuse::ConnectionInfo;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// A worker that exits with a lower code has ended the mount.
pub const CRASH_EXIT_CODE: i32 = 128;
const MAX_MESSAGE_BYTES: usize = 64 << 10;
const MAX_DESCRIPTOR_COUNT: usize = 4;

#[derive(Debug, Serialize, Deserialize)]
pub enum WorkerCommand {
    /// Connect to the cluster. With a `connection`, it has the predecessor's records.
    Prepare {
        connection: Option<ConnectionInfo>,
        /// Whether no other worker is running, so that this one waits for the cluster without a timeout.
        is_replacement: bool,
    },
    /// It has the device, and then the records of the predecessor if there is one.
    Serve {
        connection: ConnectionInfo,
        /// The mount ids of the earlier workers that may still have sessions.
        predecessor_ids: Vec<u64>,
        is_predecessor_drained: bool,
        control_address: String,
        /// Whether the supervisor refuses each peer that could not unmount the mount.
        #[serde(default)]
        is_control_guarded: bool,
        /// A resent request that no worker has read.
        #[serde(default)]
        unread_request_id: Option<u64>,
    },
    Drain,
    /// Unmount, commit and exit.
    Stop,
}

/// Protocol versions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WorkerVersions {
    /// The latest of the worker's binary.
    pub max: u16,
    /// That of the cluster when the worker connected.
    pub active: u16,
}

impl Default for WorkerVersions {
    /// Those of release 7321e86e, which does not report them.
    fn default() -> Self {
        Self { max: 9, active: 9 }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum WorkerReport {
    /// It has a pipe that closes when the worker is killed, also if one of its threads cannot exit.
    Prepared {
        mount_id: u64,
        #[serde(default)]
        versions: WorkerVersions,
    },
    /// It has the worker's records, and precedes its first request.
    Serving,
    /// The worker has begun none of its unanswered changes, and can be killed.
    Drained,
    Failed {
        reason: String,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ControlRequest {
    /// It has the new executable.
    Upgrade,
}

/// The process id of the new worker, or an error message.
pub type UpgradeReply = Result<u32, String>;

/// One end of a connection that keeps the boundaries of its messages.
pub struct Channel(pub OwnedFd);

fn create_socket(flags: SockFlag) -> nix::Result<OwnedFd> {
    let flags = flags | SockFlag::SOCK_CLOEXEC;
    socket(AddressFamily::Unix, SockType::SeqPacket, flags, None)
}

impl AsRawFd for Channel {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

impl From<Channel> for OwnedFd {
    fn from(channel: Channel) -> Self {
        channel.0
    }
}

impl Channel {
    pub fn create_pair() -> io::Result<(Self, Self)> {
        let flags = SockFlag::SOCK_CLOEXEC;
        let (first, second) = socketpair(AddressFamily::Unix, SockType::SeqPacket, None, flags)?;
        Ok((Self(first), Self(second)))
    }

    pub fn connect(address: &[u8]) -> io::Result<Self> {
        let socket = create_socket(SockFlag::empty())?;
        connect(socket.as_raw_fd(), &UnixAddr::new_abstract(address)?)?;
        Ok(Self(socket))
    }

    /// It does not block, because each message is answered before the next.
    pub fn send_message(&self, message: &impl Serialize, files: &[BorrowedFd]) -> io::Result<()> {
        let descriptors = Vec::from_iter(files.iter().map(AsRawFd::as_raw_fd));
        let control = [ControlMessage::ScmRights(&descriptors)];
        let (bytes, flags) = (serde_json::to_vec(message)?, MsgFlags::MSG_NOSIGNAL);
        sendmsg::<()>(
            self.as_raw_fd(),
            &[IoSlice::new(&bytes)],
            &control,
            flags,
            None,
        )?;
        Ok(())
    }

    /// Returns `None` once the peer has closed the connection.
    pub fn receive_message<T: DeserializeOwned>(
        &self,
        flags: MsgFlags,
    ) -> io::Result<Option<(T, Vec<OwnedFd>)>> {
        let mut bytes = vec![0; MAX_MESSAGE_BYTES];
        let mut control = nix::cmsg_space!([RawFd; MAX_DESCRIPTOR_COUNT]);
        let (mut buffers, flags) = (
            [IoSliceMut::new(&mut bytes)],
            flags | MsgFlags::MSG_CMSG_CLOEXEC,
        );
        let message = match recvmsg::<()>(self.as_raw_fd(), &mut buffers, Some(&mut control), flags)
        {
            // The peer has left a message unread. Those that it has sent follow.
            Err(nix::Error::EINTR | nix::Error::ECONNRESET) => return self.receive_message(flags),
            result => result?,
        };
        let mut files = Vec::new();
        for control in message.cmsgs()? {
            if let ControlMessageOwned::ScmRights(descriptors) = control {
                // SAFETY: the kernel has just opened them for this call.
                files.extend(
                    descriptors
                        .iter()
                        .map(|file| unsafe { OwnedFd::from_raw_fd(*file) }),
                );
            }
        }
        Ok(match message.bytes {
            0 => None,
            length_bytes => Some((serde_json::from_slice(&bytes[..length_bytes])?, files)),
        })
    }

    /// Ignores a failure, because the command may have been interrupted.
    pub fn send_upgrade_reply(&self, result: Result<u32>) {
        let reply: UpgradeReply = result.map_err(|error| format!("{error:#}"));
        let _ = self.send_message(&reply, &[]);
    }
}

pub fn register_descriptor<T: AsRawFd + Into<OwnedFd>>(owner: T) -> io::Result<AsyncFd<T>> {
    // SAFETY: `owner` keeps its one descriptor open.
    Ok(unsafe { AsyncFd::register_with_interest(owner, Interest::READABLE) }?)
}

/// It can be cancelled.
pub async fn wait_for_message<T: DeserializeOwned>(
    channel: &AsyncFd<Channel>,
) -> io::Result<Option<(T, Vec<OwnedFd>)>> {
    let receive = |channel: &Channel| channel.receive_message(MsgFlags::MSG_DONTWAIT);
    channel.async_io(Interest::READABLE, receive).await
}

pub fn take_descriptor(files: &mut Vec<OwnedFd>) -> Result<OwnedFd> {
    (!files.is_empty())
        .then(|| files.remove(0))
        .context("a message lacks its descriptor")
}

/// The socket on which a supervisor accepts commands.
pub struct Listener {
    socket: AsyncFd<OwnedFd>,
    /// It is abstract, and random so that no other user can take it first.
    pub address: String,
}

impl Listener {
    pub fn bind() -> io::Result<Self> {
        use std::hash::{BuildHasher, RandomState};
        let address = format!("shinglefs-mount-{:016x}", RandomState::new().hash_one(()));
        let socket = create_socket(SockFlag::SOCK_NONBLOCK)?;
        bind(
            socket.as_raw_fd(),
            &UnixAddr::new_abstract(address.as_bytes())?,
        )?;
        listen(&socket, Backlog::MAXCONN)?;
        let socket = register_descriptor(socket)?;
        Ok(Self { socket, address })
    }

    pub async fn accept_channel(&self) -> io::Result<Channel> {
        let accept = |socket: &OwnedFd| Ok(accept4(socket, SockFlag::SOCK_CLOEXEC)?);
        Ok(Channel(
            self.socket.async_io(Interest::READABLE, accept).await?,
        ))
    }
}
