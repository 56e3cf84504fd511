//! Refuses a successor whose configuration does not fit the mount. It runs while the predecessor may still serve.

use std::fs::File;
use std::io;
use std::path::PathBuf;

use rustix::fs::{AtFlags, CWD, StatxFlags};
use shinglefs_client::InheritedRecords;
use shinglefs_protocol::ClusterId;
use shinglefs_protocol::file::CLUSTER_XATTR;

use crate::mount::connection::ConnectionInfo;
use crate::mount::point::MountPoint;
use crate::options::MountOptions;

fn find_mount_point(connection: &ConnectionInfo) -> io::Result<PathBuf> {
    let mount_point = MountPoint::new(
        connection.device,
        connection.mount_point.clone().into(),
        None,
    );
    (mount_point.find_path()).map_err(|_| io::Error::other("the filesystem has no mount point"))
}

/// Fails unless the nodes and handles of `records` belong to `cluster`. If the records do not say, it blocks
/// to ask a predecessor that `is_serving`.
pub fn check_cluster(
    connection: &ConnectionInfo, records: &File, cluster: ClusterId, is_serving: bool,
) -> io::Result<()> {
    let expected = match InheritedRecords::read_cluster(records)? {
        Some(expected) => expected.to_string(),
        None if is_serving => {
            let (path, mut buffer) = (find_mount_point(connection)?, [0; 64]);
            let length_bytes = rustix::fs::getxattr(path, CLUSTER_XATTR, &mut buffer)?;
            String::from_utf8_lossy(&buffer[..length_bytes]).into()
        }
        None => "an unknown cluster".into(),
    };
    match cluster.to_string() == expected {
        true => Ok(()),
        false => Err(io::Error::other(format!(
            "the configuration leads to {cluster}, and the mount belongs to {expected}; restore the configuration, or mount again"
        ))),
    }
}

/// Fails if `options` differ from the flags of the mount, which its bind mounts have copied.
pub fn check_mount_flags(connection: &ConnectionInfo, options: &MountOptions) -> io::Result<()> {
    // `statvfs` would wait for the cluster.
    let path = find_mount_point(connection)?;
    let status = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?;
    let table = std::fs::read("/proc/self/mountinfo")?;
    let (table, prefix) = (
        String::from_utf8_lossy(&table),
        format!("{} ", status.stx_mnt_id),
    );
    let flags = (table
        .lines()
        .find_map(|line| line.strip_prefix(&prefix)?.split(' ').nth(4)))
    .ok_or_else(|| io::Error::other(format!("mountinfo lacks mount {prefix}")))?;
    // `fusermount3` always sets `nosuid`.
    let expected = options.is_privileged_content_allowed && rustix::process::geteuid().is_root();
    match flags.split(',').any(|flag| flag == "nosuid") != expected {
        true => Ok(()),
        false => Err(io::Error::other(format!(
            "`mount_settings.allow_setuid = {expected}` needs a new mount; mount again, or restore that setting"
        ))),
    }
}
