//! The kernel's end of a mount, which outlives the workers that serve it.

use std::ffi::OsString;
use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use fuser::{
    Config, Filesystem, InitFlags, KernelConfig, MountOption, Notifier, Request, Session,
    SessionACL,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};

use crate::kernel::queue::{QueueReader, QueueSettings, QueuedMessage};
use crate::mount::abort::open_abort_file;
use crate::mount::capabilities::{NEGOTIATED_PAGE_COUNT, REQUEST_PAGE_COUNT, request_capabilities};
use crate::mount::point::read_device;
use crate::options::MountOptions;
use crate::requests::filesystem::FuseFilesystem;

const FUSE_INIT: u32 = 26;
/// `_IOR(229, 0, uint32_t)`
const FUSE_DEV_IOC_CLONE: libc::Ioctl = libc::_IOR::<u32>(229, 0);
/// `fuse_out_header` and `fuse_init_out`.
const INIT_REPLY_WORD_COUNT: usize = 20;

/// What each worker must know of the connection. A later release can add fields with defaults.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectionInfo {
    pub device: (u32, u32),
    pub mount_point: OsString,
    kernel_abi: (u32, u32),
    kernel_flags: u64,
    settings: NegotiatedSettings,
    request_page_count: usize,
}

/// The parts of the reply to `FUSE_INIT` on which the form of requests depends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct NegotiatedSettings {
    flags: u64,
    max_write_bytes: u32,
}

/// Answers only `FUSE_INIT`, and keeps the kernel's version and flags.
#[derive(Clone, Default)]
struct Handshake(Arc<OnceLock<((u32, u32), u64)>>);

impl Filesystem for Handshake {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let abi = config.kernel_abi();
        self.0
            .get_or_init(|| ((abi.0, abi.1), config.capabilities().bits()));
        request_capabilities(config).map(drop)
    }
}

fn create_config(options: &MountOptions) -> Config {
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName(options.source.clone()),
        MountOption::Subtype("shinglefs".into()),
        MountOption::DefaultPermissions,
        MountOption::NoAtime,
    ];
    let mount_options = &mut config.mount_options;
    mount_options.extend(match options.is_privileged_content_allowed {
        true => [MountOption::Suid, MountOption::Dev],
        false => [MountOption::NoSuid, MountOption::NoDev],
    });
    mount_options.extend(options.is_read_only.then_some(MountOption::RO));
    mount_options.extend(options.is_execution_denied.then_some(MountOption::NoExec));
    config.acl = match rustix::process::geteuid().is_root() {
        true => SessionACL::All,
        false => SessionACL::Owner,
    };
    // The requests of a further clone would fail when the worker dies, before they can be resent.
    config.n_threads = Some(options.thread_count);
    config
}

impl ConnectionInfo {
    /// A session of `fuser` begins with `FUSE_INIT`, which the kernel sends only once. So this one gets
    /// it from a socket, with `flags`.
    fn replay_handshake<T: Filesystem>(
        &self, filesystem: T, flags: u64, options: &MountOptions,
    ) -> io::Result<(Session<T>, NegotiatedSettings)> {
        let (mut kernel_socket, socket) = UnixStream::pair()?;
        // Without it, the upper half of the flags is ignored.
        let flags = flags
            | if flags >> 32 == 0 {
                0
            } else {
                InitFlags::FUSE_INIT_EXT.bits()
            };
        // `fuse_in_header` and `fuse_init_in`.
        let mut words = [0; 26];
        words[..3].copy_from_slice(&[26 * 4, FUSE_INIT, 2]);
        let (major, minor) = self.kernel_abi;
        words[10..15].copy_from_slice(&[major, minor, 0, flags as u32, (flags >> 32) as u32]);
        kernel_socket.write_all(words.map(u32::to_ne_bytes).as_flattened())?;
        let config = create_config(options);
        let session = Session::from_fd(filesystem, socket.into(), config.acl, config)?;
        let mut reply = [[0; 4]; INIT_REPLY_WORD_COUNT];
        kernel_socket.read_exact(reply.as_flattened_mut())?;
        let words = reply.map(u32::from_ne_bytes);
        let settings = NegotiatedSettings {
            flags: u64::from(words[7]) | u64::from(words[12]) << 32,
            max_write_bytes: words[9],
        };
        Ok((session, settings))
    }

    /// Returns a session without a device. Fails unless this binary can use what the kernel has agreed to.
    fn create_session<T: Filesystem>(
        &self, filesystem: T, options: &MountOptions,
    ) -> io::Result<Session<T>> {
        let (_, preferred) =
            self.replay_handshake(Handshake::default(), self.kernel_flags, options)?;
        let flags = self.kernel_flags & !(preferred.flags & !self.settings.flags);
        let (session, settings) = self.replay_handshake(filesystem, flags, options)?;
        match settings == self.settings {
            true => Ok(session),
            false => Err(io::Error::other(format!(
                "the kernel's connection has {:x?}, and this binary needs {settings:x?}",
                self.settings
            ))),
        }
    }

    /// Fails if this binary cannot serve the connection.
    pub fn check_compatibility(&self) -> io::Result<()> {
        self.create_session(Handshake::default(), &MountOptions::default())
            .map(drop)
    }

    pub(crate) fn resume_session(
        &self, filesystem: FuseFilesystem, device: &OwnedFd, options: &MountOptions,
    ) -> io::Result<Session<FuseFilesystem>> {
        NEGOTIATED_PAGE_COUNT.get_or_init(|| self.request_page_count);
        let session = self.create_session(filesystem, options)?;
        let socket = session.as_fd().as_raw_fd();
        // SAFETY: both descriptors are open, and no other thread uses the session's.
        match unsafe { libc::dup3(device.as_raw_fd(), socket, libc::O_CLOEXEC) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(session),
        }
    }

    /// Whether the kernel can return unanswered requests to its queue (Linux 6.9).
    pub fn can_resend_requests(&self) -> bool {
        InitFlags::from_bits_retain(self.kernel_flags).contains(InitFlags::FUSE_HAS_RESEND)
    }

    pub(crate) fn get_queue_settings(&self) -> QueueSettings {
        QueueSettings {
            max_write_bytes: self.settings.max_write_bytes,
            can_resend: self.can_resend_requests(),
        }
    }

    /// A write to the result fails all present and later requests.
    pub fn open_abort_file(&self) -> io::Result<File> {
        open_abort_file(self.device)
    }
}

/// It stays mounted when this is dropped.
pub struct Connection {
    pub info: ConnectionInfo,
    device: OwnedFd,
    notifier: Notifier,
}

impl Connection {
    /// Mounts a filesystem whose requests wait for a worker. A mount by root is open to all users.
    ///
    /// With a `staging_directory`, it is mounted there, and the caller moves it to `mount_point`.
    pub fn mount(
        mount_point: &Path, staging_directory: Option<&Path>, options: &MountOptions,
    ) -> io::Result<Self> {
        if rustix::process::geteuid().is_root() {
            crate::context::host::warn_of_unknown_callers();
        }
        let mount_point = mount_point.canonicalize()?;
        let (handshake, first_path) = (
            Handshake::default(),
            staging_directory.unwrap_or(&mount_point),
        );
        let session = Session::new(handshake.clone(), first_path, &create_config(options))?;
        let &(kernel_abi, kernel_flags) = handshake
            .0
            .get()
            .expect("a new session has answered FUSE_INIT");
        let mut info = ConnectionInfo {
            device: read_device(first_path)?,
            mount_point: mount_point.clone().into(),
            kernel_abi,
            kernel_flags,
            settings: NegotiatedSettings::default(),
            request_page_count: *REQUEST_PAGE_COUNT,
        };
        info.settings = info.replay_handshake(handshake, kernel_flags, options)?.1;
        // `FUSE_INIT` can only lower the readahead, so it is raised through the mount's sysfs entry.
        let path = format!(
            "/sys/class/bdi/{}:{}/read_ahead_kb",
            info.device.0, info.device.1
        );
        if rustix::process::geteuid().is_root()
            && let Err(error) = std::fs::write(path, (options.readahead_bytes / 1024).to_string())
        {
            tracing::warn!(%error, "cannot set read_ahead_kb of {}", mount_point.display());
        }
        let connection = Self {
            info,
            device: session.as_fd().try_clone_to_owned()?,
            notifier: session.notifier(),
        };
        // Its destructor would unmount whatever is at that path by then.
        std::mem::forget(session);
        Ok(connection)
    }

    /// Returns a device with a list of unanswered requests of its own. They fail with `ECONNABORTED` when
    /// its last descriptor is closed.
    pub fn clone_device(&self) -> io::Result<OwnedFd> {
        let clone = OpenOptions::new()
            .read(true)
            .write(true)
            .open("/dev/fuse")?;
        let source = self.device.as_raw_fd() as u32;
        // SAFETY: the call reads one `u32`.
        match unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE, &raw const source) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(clone.into()),
        }
    }

    /// Returns the unanswered requests of all devices to the queue. No worker may be running.
    ///
    /// Without commit f8fce75fedf7, Linux keeps the queued interrupt of a resent request, and reads freed memory
    /// if its caller is killed. So this first reads the interrupts. Only another message shows their end; if
    /// that is a request, this returns its id.
    pub fn resend_requests(&self) -> io::Result<Option<u64>> {
        let message = QueueReader::new(self.device.as_fd(), self.info.get_queue_settings())?
            .read_message()?;
        self.notifier.resend()?;
        Ok(match message {
            Some(QueuedMessage::Request(id, ..)) => Some(id.0),
            // The successor then keeps those nodes, as after a kill of a worker that has read this message.
            Some(QueuedMessage::Forget(_)) | None => None,
        })
    }

    /// Whether the filesystem has been unmounted and closed, or aborted.
    pub fn has_ended(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.device, PollFlags::empty())];
        poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_uses_exactly_the_flags_that_the_supervisor_has_negotiated() {
        let (options, flag) = (
            MountOptions::default(),
            InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP.bits(),
        );
        let mut info = ConnectionInfo {
            device: (0, 0),
            mount_point: OsString::new(),
            kernel_abi: (7, 44),
            kernel_flags: (InitFlags::all() - InitFlags::FUSE_INIT_EXT).bits(),
            settings: NegotiatedSettings::default(),
            request_page_count: 1,
        };
        for (flags, expected) in [
            (info.kernel_flags, true),
            (info.kernel_flags & !flag, false),
        ] {
            info.settings = (info.replay_handshake(Handshake::default(), flags, &options))
                .unwrap()
                .1;
            let filesystem = FuseFilesystem::default();
            info.create_session(filesystem.clone(), &options).unwrap();
            assert_eq!(
                filesystem.features.get().unwrap().is_direct_handle_mappable,
                expected
            );
        }
        info.settings.max_write_bytes += 1;
        assert!(info.check_compatibility().is_err());
    }
}
