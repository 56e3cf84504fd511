//! Converts a requested access to the attributes of a bind mount.

use rustix::mount::MountAttrFlags;
use tonic::Status;

use crate::messages::VolumeAccess;
use crate::volumes::require_field;

/// `SINGLE_NODE_READER_ONLY` and `MULTI_NODE_READER_ONLY`.
const READ_ONLY_MODES: [i32; 2] = [2, 3];
const KNOWN_MODES: std::ops::RangeInclusive<i32> = 1..=7;

pub fn parse_access(access: &VolumeAccess) -> Result<MountAttrFlags, Status> {
    let mount = access
        .mount
        .as_ref()
        .ok_or_else(|| Status::invalid_argument("the access type must be a filesystem mount"))?;
    let mode = access.mode.map_or(0, |mode| mode.number);
    require_field(KNOWN_MODES.contains(&mode), "a known access mode")?;
    if !matches!(&*mount.filesystem_type, "" | "shinglefs") {
        return Err(Status::invalid_argument(format!(
            "fs_type is {:?}, expected shinglefs",
            mount.filesystem_type
        )));
    }
    let mut attributes = MountAttrFlags::MOUNT_ATTR_NOSUID | MountAttrFlags::MOUNT_ATTR_NODEV;
    attributes.set(
        MountAttrFlags::MOUNT_ATTR_RDONLY,
        READ_ONLY_MODES.contains(&mode),
    );
    for flag in mount.flags.iter().flat_map(|flags| flags.split(',')) {
        match flag {
            "ro" => attributes |= MountAttrFlags::MOUNT_ATTR_RDONLY,
            "noexec" => attributes |= MountAttrFlags::MOUNT_ATTR_NOEXEC,
            "rw" | "nosuid" | "nodev" | "noatime" | "defaults" => {}
            _ => {
                // The specification forbids showing `flag`, which may be a secret.
                let expected = "ro, rw, noexec, nosuid, nodev or noatime";
                return Err(Status::invalid_argument(format!(
                    "a mount option is unknown, expected {expected}"
                )));
            }
        }
    }
    Ok(attributes)
}
