//! Decides who may replace the worker of a mount.
//!
//! Invariant: only a process that could unmount the mount may, because the new worker runs with all of the
//! supervisor's privileges. A peer that cannot be inspected is refused.

use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::{Context, Result, ensure};
use nix::sys::socket::{getsockopt, sockopt};
use procfs::FromRead;
use procfs::process::Status;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::thread::CapabilitySet;

use super::messages::Channel;

/// The links in `/proc` that a peer must share with this process, and their descriptions.
const SHARED_LINKS: [(&str, &str); 3] = [
    ("ns/user", "user namespace"),
    ("ns/mnt", "mount namespace"),
    ("root", "root directory"),
];

/// Returns `None` if the process has exited, or is outside the pid namespace of `/proc`.
fn read_process_id(pidfd: &OwnedFd) -> Option<u32> {
    let text = std::fs::read_to_string(format!("/proc/self/fdinfo/{}", pidfd.as_raw_fd())).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix("Pid:"))?;
    value.trim().parse().ok().filter(|id| *id != 0)
}

/// It sends no request to the target's filesystem, which the peer may control.
fn identify_link_target(process: &str, name: &str) -> Option<(u64, u64)> {
    let (path, fields) = (
        format!("/proc/{process}/{name}"),
        StatxFlags::INO | StatxFlags::MNT_ID,
    );
    let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, fields).ok()?;
    Some((status.stx_mnt_id, status.stx_ino))
}

/// Fails unless the process that has connected `channel` could unmount the mounts of this process.
pub fn authorize_peer(channel: &Channel) -> Result<()> {
    let own_uid = rustix::process::geteuid().as_raw();
    // This id dates from the `connect`, so a later `execve` of a setuid program does not help.
    let peer_uid = getsockopt(&channel.0, sockopt::PeerCredentials)?.uid();
    ensure!(
        [0, own_uid].contains(&peer_uid),
        "only root or the mount's user can upgrade it"
    );
    let pidfd = getsockopt(&channel.0, sockopt::PeerPidfd)
        .context("an upgrade in place needs Linux 6.9; unmount and mount again")?;
    let process_id =
        read_process_id(&pidfd).context("the command must run in the mount's pid namespace")?;
    let peer = process_id.to_string();
    // A process can gain capabilities in a new user namespace, but cannot return from it. So they are those
    // of the namespace that it has afterwards, or of an ancestor.
    let [peer_status, own_status] =
        [&peer, "self"].map(|process| Status::from_file(format!("/proc/{process}/status")));
    for (name, description) in SHARED_LINKS {
        // A kernel without user namespaces has no such link for either process.
        ensure!(
            identify_link_target(&peer, name) == identify_link_target("self", name),
            "the command must run in the mount's {description}, and the mount must be able to inspect it"
        );
    }
    let (peer_status, own_status) = (peer_status?, own_status?);
    let is_administrator =
        CapabilitySet::from_bits_retain(peer_status.capeff).contains(CapabilitySet::SYS_ADMIN);
    // Another user unmounts with the setuid program `fusermount3`, which a sandbox cannot use.
    let is_owner = own_uid != 0 && peer_status.nonewprivs <= own_status.nonewprivs;
    ensure!(
        is_administrator || is_owner,
        "the command needs CAP_SYS_ADMIN, as an unmount does"
    );
    // Otherwise, the files above may have described a later process with that id.
    ensure!(
        read_process_id(&pidfd) == Some(process_id),
        "the command has ended"
    );
    Ok(())
}
