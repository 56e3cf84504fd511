//! The part of a directory's path that every user may see, for the routes without authentication.
//!
//! Invariant: a name is shown only if every user could list it and each of its ancestors. The path that a
//! mount has reported is never used, because the directory may have moved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::activity::WriteBurst;
use shinglefs_protocol::file::{GetExtents, ReadDirectory};
use shinglefs_routing::ClusterClient;
use tokio::time::{Instant, timeout};

use crate::operations::paths::{decode_path, find_directory_path};

/// Read and search permission for the group and for others.
const PUBLIC_MODE: u16 = 0o055;
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(1);
/// A name costs its shard a scan of the parent directory.
const PATH_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct PublicPaths(BTreeMap<InodeId, (Instant, String)>);

fn hide_path(ancestor_path: &str, directory: InodeId) -> String {
    format!(
        "{}/<inode {}>",
        ancestor_path.trim_end_matches('/'),
        directory.to_number()
    )
}

async fn resolve_path(cluster: &ClusterClient, directory: InodeId) -> Result<String> {
    let (mut current, mut visible) = (directory, directory);
    while current != InodeId::ROOT {
        let request = ReadDirectory {
            directory: current,
            after_cookie: u64::MAX,
        };
        let inode = cluster.call_shard(&request).await?.parent;
        let page = cluster.call_shard(&GetExtents { inode, offset: 0 }).await?;
        if page.attributes.mode & PUBLIC_MODE != PUBLIC_MODE {
            visible = inode;
        }
        current = inode;
    }
    let path = find_directory_path(cluster, visible).await?;
    let path = decode_path(&path.context("the directory was removed")?);
    Ok(match visible == directory {
        true => path,
        false => hide_path(&path, directory),
    })
}

impl PublicPaths {
    /// Replaces the path of each burst. A removed directory, or one on a silent shard, has only a number.
    pub async fn replace_paths(&mut self, cluster: &ClusterClient, bursts: &mut [WriteBurst]) {
        self.0.retain(|_, (time, _)| time.elapsed() < PATH_LIFETIME);
        let mut directories = BTreeSet::from_iter(bursts.iter().map(|burst| burst.directory));
        directories.retain(|directory| !self.0.contains_key(directory));
        let resolutions = directories.into_iter().map(|directory| async move {
            let result = timeout(RESOLUTION_TIMEOUT, resolve_path(cluster, directory)).await;
            let path = result.ok()?.unwrap_or_else(|_| hide_path("", directory));
            Some((directory, (Instant::now(), path)))
        });
        self.0
            .extend(join_all(resolutions).await.into_iter().flatten());
        for burst in bursts {
            burst.path = (self.0.get(&burst.directory))
                .map_or_else(|| hide_path("", burst.directory), |(_, path)| path.clone());
        }
    }
}
