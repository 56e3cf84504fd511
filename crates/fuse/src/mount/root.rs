//! The directory that a mount shows at its mount point.

use std::ffi::OsString;
use std::io;
use std::path::{Component, Path};

use serde::{Deserialize, Serialize};
use shinglefs_client::{Client, RecordKind, RecordValue};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::FileKind;

use crate::convert::to_bytes;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MountRoot {
    pub(crate) inode: InodeId,
    /// From the root of the filesystem, at the time of the mount.
    pub(crate) path: OsString,
}

impl RecordValue for MountRoot {
    const KIND: RecordKind = RecordKind::Root;
}

impl Default for MountRoot {
    fn default() -> Self {
        let (inode, path) = (InodeId::ROOT, "/".into());
        Self { inode, path }
    }
}

impl MountRoot {
    /// Follows no symbolic link, because another user could redirect the mount with one.
    pub async fn resolve_path(client: &Client, path: &Path) -> io::Result<Self> {
        let mut root = Self::default();
        for component in path.components() {
            let name = match component {
                Component::Normal(name) => name,
                Component::ParentDir => return Err(io::Error::other("the path contains `..`")),
                _ => continue,
            };
            root.path = Path::new(&root.path).join(name).into();
            let entry = client.look_up(root.inode, to_bytes(name)).await;
            let attributes = entry.map_err(io::Error::other)?;
            if attributes.kind != FileKind::Directory {
                return Err(io::Error::other(format!(
                    "{:?} is not a directory",
                    root.path
                )));
            }
            root.inode = attributes.inode;
        }
        Ok(root)
    }
}
