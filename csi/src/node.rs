//! Binds volumes into pods.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{AtFlags, CWD, Mode, StatVfsMountFlags, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{MountAttrFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags};
use tonic::{Request, Status};

use crate::Reply;
use crate::access::parse_access;
use crate::messages::node_server::Node;
use crate::messages::{
    Capabilities, Empty, NodeInfo, Publication, PublishedVolume, Usage, VolumeStatistics,
};
use crate::volumes::{Volumes, describe_error, parse_volume_id, require_field};

const GET_VOLUME_STATS: i32 = 2;
const BYTES_UNIT: i32 = 1;
const INODES_UNIT: i32 = 2;

pub struct NodeService {
    pub node_id: String,
    pub volumes: Arc<Volumes>,
}

/// Returns whether `target` is a mount of `volume`, or `None` if it is no mount point.
fn compare_mount(target: &Path, volume: &OwnedFd) -> rustix::io::Result<Option<bool>> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
    let actual = match rustix::fs::statx(CWD, target, flags, StatxFlags::BASIC_STATS) {
        Err(Errno::NOENT) => return Ok(None),
        result => result?,
    };
    let (device, expected) = (
        rustix::fs::makedev(actual.stx_dev_major, actual.stx_dev_minor),
        rustix::fs::fstat(volume)?,
    );
    let is_same = (device, actual.stx_ino) == (expected.st_dev, expected.st_ino);
    Ok(actual
        .stx_attributes
        .contains(StatxAttributes::MOUNT_ROOT)
        .then_some(is_same))
}

/// The mount has its attributes before it appears, so a crash never leaves a read-only volume writable.
fn bind_volume(volume: &OwnedFd, target: &Path, attributes: MountAttrFlags) -> io::Result<()> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_EMPTY_PATH;
    let mount = rustix::mount::open_tree(volume, "", flags)?;
    // A peer of the host's mount would show a pod's own mounts in the volume to all other pods.
    let change = libc::mount_attr {
        attr_set: attributes.bits().into(),
        attr_clr: 0,
        propagation: libc::MS_PRIVATE,
        userns_fd: 0,
    };
    let (descriptor, size_bytes) = (mount.as_raw_fd(), size_of_val(&change));
    // SAFETY: the descriptor is open, and the path and `change` outlive the call.
    if unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            descriptor,
            c"".as_ptr(),
            libc::AT_EMPTY_PATH,
            &change,
            size_bytes,
        )
    } < 0
    {
        return Err(io::Error::last_os_error());
    }
    match rustix::fs::mkdir(target, Mode::RWXU) {
        Ok(()) | Err(Errno::EXIST) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(rustix::mount::move_mount(
        &mount,
        "",
        CWD,
        target,
        MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH,
    )?)
}

fn publish_volume(volumes: &Volumes, request: &Publication) -> Result<Empty, Status> {
    let (path, target) = (
        parse_volume_id(&request.volume_id)?,
        Path::new(&request.target_path),
    );
    require_field(target.is_absolute(), "an absolute target_path")?;
    let mut attributes = parse_access(&request.access.clone().unwrap_or_default())?;
    if request.is_read_only {
        attributes |= MountAttrFlags::MOUNT_ATTR_RDONLY;
    }
    let volume = volumes.open_volume(&path)?;
    let action = || format!("bind {path:?} at {target:?}");
    let comparison = match compare_mount(target, &volume) {
        // The host's mount has been replaced since the volume was published.
        Err(Errno::NOTCONN) => {
            rustix::mount::unmount(target, UnmountFlags::NOFOLLOW | UnmountFlags::DETACH)
                .map(|()| None)
        }
        result => result,
    };
    let Some(is_same) = comparison.map_err(describe_error(action()))? else {
        bind_volume(&volume, target, attributes).map_err(describe_error(action()))?;
        return Ok(Empty {});
    };
    let actual = rustix::fs::statvfs(target)
        .map_err(describe_error(action()))?
        .f_flag;
    let inherited = rustix::fs::fstatvfs(&volume)
        .map_err(describe_error(action()))?
        .f_flag;
    let flags = [
        (StatVfsMountFlags::RDONLY, MountAttrFlags::MOUNT_ATTR_RDONLY),
        (StatVfsMountFlags::NOEXEC, MountAttrFlags::MOUNT_ATTR_NOEXEC),
    ];
    let has_flags = flags.iter().all(|&(flag, attribute)| {
        actual.contains(flag) == (inherited.contains(flag) || attributes.contains(attribute))
    });
    match is_same && has_flags {
        true => Ok(Empty {}),
        false => Err(Status::already_exists(format!(
            "{target:?} has another volume or other options"
        ))),
    }
}

/// It needs neither the volume nor the cluster, and removes only an empty directory.
fn unpublish_volume(request: &PublishedVolume) -> Result<Empty, Status> {
    let target = Path::new(&request.target_path);
    require_field(!request.volume_id.is_empty(), "volume_id")?;
    require_field(target.is_absolute(), "an absolute target_path")?;
    match rustix::mount::unmount(target, UnmountFlags::NOFOLLOW)
        .or_else(|error| match error {
            Errno::INVAL => Ok(()),
            _ => Err(error),
        })
        .and_then(|()| rustix::fs::rmdir(target))
    {
        Ok(()) | Err(Errno::NOENT) => Ok(Empty {}),
        Err(error) => Err(describe_error(format!("remove {target:?}"))(error)),
    }
}

fn measure_volume(
    volumes: &Volumes,
    request: &PublishedVolume,
) -> Result<VolumeStatistics, Status> {
    let (path, target) = (
        parse_volume_id(&request.volume_id)?,
        Path::new(&request.target_path),
    );
    require_field(!request.target_path.is_empty(), "volume_path")?;
    let volume = volumes.open_volume(&path)?;
    if compare_mount(target, &volume).map_err(describe_error(format!("inspect {target:?}")))?
        != Some(true)
    {
        return Err(Status::not_found(format!(
            "{path:?} is not mounted at {target:?}"
        )));
    }
    let status =
        rustix::fs::fstatvfs(&volume).map_err(describe_error(format!("measure {path:?}")))?;
    let create_usage = |unit, scale: u64, [available, total, free]: [u64; 3]| {
        let [available, total, used] = [available, total, total.saturating_sub(free)]
            .map(|count| count.saturating_mul(scale).try_into().unwrap_or(i64::MAX));
        Usage {
            available,
            total,
            used,
            unit,
        }
    };
    let usages = vec![
        create_usage(
            BYTES_UNIT,
            status.f_frsize,
            [status.f_bavail, status.f_blocks, status.f_bfree],
        ),
        create_usage(
            INODES_UNIT,
            1,
            [status.f_favail, status.f_files, status.f_ffree],
        ),
    ];
    Ok(VolumeStatistics { usages })
}

#[tonic::async_trait]
impl Node for NodeService {
    async fn node_get_capabilities(&self, _: Request<Empty>) -> Reply<Capabilities> {
        Ok(Capabilities::from_services(&[GET_VOLUME_STATS]).into())
    }

    async fn node_get_info(&self, _: Request<Empty>) -> Reply<NodeInfo> {
        Ok(NodeInfo {
            node_id: self.node_id.clone(),
        }
        .into())
    }

    async fn node_publish_volume(&self, request: Request<Publication>) -> Reply<Empty> {
        let key = format!("target {}", request.get_ref().target_path);
        self.volumes
            .run_call(key, move |volumes| {
                publish_volume(volumes, request.get_ref())
            })
            .await
    }

    async fn node_unpublish_volume(&self, request: Request<PublishedVolume>) -> Reply<Empty> {
        let key = format!("target {}", request.get_ref().target_path);
        self.volumes
            .run_call(key, move |_| unpublish_volume(request.get_ref()))
            .await
    }

    async fn node_get_volume_stats(
        &self,
        request: Request<PublishedVolume>,
    ) -> Reply<VolumeStatistics> {
        let key = format!("the statistics of {}", request.get_ref().target_path);
        self.volumes
            .run_call(key, move |volumes| {
                measure_volume(volumes, request.get_ref())
            })
            .await
    }
}
