//! Converts paths in a mount to inodes, and directories to their paths in the filesystem.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use shinglefs_protocol::file::{CLUSTER_XATTR, ExtentPage, FileKind, GetExtents, ReadDirectory};
use shinglefs_protocol::maintenance::FindName;
use shinglefs_protocol::{Error, FileError, InodeId};
use shinglefs_routing::ClusterClient;

use super::query_shard;

/// Fails unless `path` is in a mount of `cluster`, and is a regular file or a directory as `kind` says.
pub async fn fetch_first_extents(
    cluster: &ClusterClient,
    path: &Path,
    kind: FileKind,
) -> Result<ExtentPage> {
    let metadata =
        std::fs::metadata(path).with_context(|| format!("cannot stat {}", path.display()))?;
    let mut buffer = [0; 64];
    let mounted_cluster =
        rustix::fs::getxattr(path, CLUSTER_XATTR, &mut buffer).map(|length| &buffer[..length]);
    let (inode, map, path) = (
        InodeId::from_number(metadata.ino()),
        cluster.get_map(),
        path.display(),
    );
    let mismatch = format!("{path} is not in a mount of {}", map.parameters.cluster);
    match kind {
        FileKind::Directory => ensure!(metadata.is_dir(), "{path} is not a directory"),
        _ => ensure!(metadata.is_file(), "{path} is not a regular file"),
    }
    ensure!(
        mounted_cluster == Ok(map.parameters.cluster.to_string().as_bytes())
            && map.list_shards().any(|shard| shard == inode.shard()),
        "{mismatch}"
    );
    let page = query_shard(cluster, &GetExtents { inode, offset: 0 }).await;
    let page = page.with_context(|| mismatch.clone())?;
    // A cluster keeps its id when it is created again. Reads and writes keep the access time.
    ensure!(
        page.attributes.access_time == metadata.accessed()?.into(),
        "{mismatch}"
    );
    Ok(page)
}

pub async fn resolve_directory(cluster: &ClusterClient, path: &Path) -> Result<InodeId> {
    let page = fetch_first_extents(cluster, path, FileKind::Directory).await?;
    Ok(page.attributes.inode)
}

/// Returns `None` for a removed directory. The root's path is empty.
pub async fn find_directory_path(
    cluster: &ClusterClient,
    mut directory: InodeId,
) -> Result<Option<Vec<u8>>> {
    let mut path = Vec::new();
    while directory != InodeId::ROOT {
        let request = ReadDirectory {
            directory,
            after_cookie: u64::MAX,
        };
        let parent = match query_shard(cluster, &request).await {
            Err(error) if error.downcast_ref() == Some(&Error::File(FileError::StaleInode)) => {
                return Ok(None);
            }
            result => result?.parent,
        };
        let Some(name) = query_shard(
            cluster,
            &FindName {
                parent,
                inode: directory,
            },
        )
        .await?
        else {
            return Ok(None);
        };
        (path, directory) = ([b"/", &name[..], &path].concat(), parent);
    }
    Ok(Some(path))
}

/// Escapes control characters, so that a name cannot affect the terminal.
pub fn format_path(path: &[u8]) -> String {
    decode_path(path).escape_debug().to_string()
}

/// Like [`format_path`], without escapes.
pub fn decode_path(path: &[u8]) -> String {
    match path {
        [] => "/".to_owned(),
        _ => String::from_utf8_lossy(path).into_owned(),
    }
}
