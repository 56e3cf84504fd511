//! The part of a directory's path that every user may see, for the routes without authentication.
//!
//! Invariant: a name is shown only if every user could list it and each of its ancestors. The path that a
//! mount has reported is never used, because the directory may have moved. Only names are cached, and no permission.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::acl::{Acl, AclKind, AclTag};
use shinglefs_protocol::activity::WriteBurst;
use shinglefs_protocol::file::{GetExtents, GetXattrs, ReadDirectory};
use shinglefs_protocol::maintenance::FindName;
use shinglefs_routing::ClusterClient;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::operations::paths::decode_path;

/// Read and search permission for the group and for others.
const PUBLIC_MODE: u16 = 0o055;
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(1);
/// A name costs its shard a scan of the parent directory.
const NAME_LIFETIME: Duration = Duration::from_secs(60);

/// A parent, and one of its subdirectories.
type EntryKey = (InodeId, InodeId);

#[derive(Default)]
pub struct PublicPaths(Mutex<BTreeMap<EntryKey, (Instant, Vec<u8>)>>);

fn hide_path(ancestor_path: &str, directory: InodeId) -> String {
    format!(
        "{}/<inode {}>",
        ancestor_path.trim_end_matches('/'),
        directory.to_number()
    )
}

/// Whether every user may list and search `inode`. Its owner can permit that for itself.
async fn is_public(cluster: &ClusterClient, inode: InodeId) -> Result<bool> {
    let page = cluster.call_shard(&GetExtents { inode, offset: 0 }).await?;
    let has_public_mode = page.attributes.mode & PUBLIC_MODE == PUBLIC_MODE;
    if !has_public_mode || page.attributes.acl_digest.is_none() {
        return Ok(has_public_mode);
    }
    let xattrs = cluster.call_shard(&GetXattrs { inode }).await?;
    let Some(value) = AclKind::Access.find_value(&xattrs) else {
        return Ok(true);
    };
    // The mode has the current bits of the other entries.
    Ok(Acl::decode(value)?.entries().iter().all(|(tag, bits)| {
        matches!(tag, AclTag::Owner | AclTag::Mask | AclTag::Other) || bits & 0o5 == 0o5
    }))
}

impl PublicPaths {
    async fn fetch_name(
        &self,
        cluster: &ClusterClient,
        parent: InodeId,
        inode: InodeId,
    ) -> Result<Vec<u8>> {
        if let Some((_, name)) = self.0.lock().await.get(&(parent, inode)) {
            return Ok(name.clone());
        }
        let name = cluster.call_shard(&FindName { parent, inode }).await?;
        let name = name.context("the directory was moved or removed")?.to_vec();
        (self.0.lock().await).insert((parent, inode), (Instant::now(), name.clone()));
        Ok(name)
    }

    async fn resolve_path(&self, cluster: &ClusterClient, directory: InodeId) -> Result<String> {
        let (mut current, mut entries) = (directory, Vec::new());
        while current != InodeId::ROOT {
            let request = ReadDirectory {
                directory: current,
                after_cookie: u64::MAX,
            };
            let parent = cluster.call_shard(&request).await?.parent;
            entries.push((parent, std::mem::replace(&mut current, parent)));
        }
        let mut path = Vec::new();
        for (parent, inode) in entries.into_iter().rev() {
            if !is_public(cluster, parent).await? {
                return Ok(hide_path(&decode_path(&path), directory));
            }
            path.push(b'/');
            path.extend(self.fetch_name(cluster, parent, inode).await?);
        }
        Ok(decode_path(&path))
    }

    /// Replaces the path of each burst. A removed directory, or one on a silent shard, has only a number.
    pub async fn replace_paths(&mut self, cluster: &ClusterClient, bursts: &mut [WriteBurst]) {
        (self.0.get_mut()).retain(|_, (time, _)| time.elapsed() < NAME_LIFETIME);
        let directories = BTreeSet::from_iter(bursts.iter().map(|burst| burst.directory));
        let public_paths = &*self;
        let resolutions = directories.into_iter().map(|directory| async move {
            let result = timeout(
                RESOLUTION_TIMEOUT,
                public_paths.resolve_path(cluster, directory),
            )
            .await;
            let path = result.ok().and_then(Result::ok);
            (directory, path.unwrap_or_else(|| hide_path("", directory)))
        });
        let paths = BTreeMap::from_iter(join_all(resolutions).await);
        for burst in bursts {
            burst.path.clone_from(&paths[&burst.directory]);
        }
    }
}
