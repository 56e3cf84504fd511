//! Lists the trees of the filesystem through a client.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use shinglefs_client::Client;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, FileKind};

use super::members::skip_deleted;

/// The entries of a directory that are looked ahead, to list its next subdirectories.
const LOOKAHEAD_ENTRY_COUNT: usize = 32;

/// Sorted by name.
pub(super) type Listing = Arc<Vec<(Bytes, Attributes)>>;
/// Only a directory has a listing, which is later than its attributes.
type TreeEntry = (PathBuf, Attributes, Option<Listing>);

/// Returns entries in the order of `Path`, so each directory precedes its entries.
pub(super) struct TreeWalker {
    client: Client,
    open_directories: Vec<BoxStream<'static, Result<TreeEntry>>>,
}

/// A directory that has been removed has no further entries.
async fn list_directory(client: &Client, directory: InodeId) -> Result<Listing> {
    let (mut entries, mut cookie) = (Vec::new(), Some(0));
    while let Some(after_cookie) = cookie {
        let result = client.list_attributes(directory, after_cookie, <[_]>::len);
        let Some((page, next_cookie)) = skip_deleted(result.await)? else {
            ensure!(
                client.get_batch_attributes([directory]).await?.is_empty(),
                "one of its names has no inode; run `shinglefs fsck`"
            );
            break;
        };
        entries.extend(page);
        cookie = next_cookie;
    }
    entries.sort_by(|left, right| left.0.cmp(&right.0));
    // A name that is removed and created again during the listing can occur twice.
    entries.dedup_by(|left, right| left.0 == right.0);
    Ok(entries.into())
}

async fn read_entry(client: Client, path: PathBuf, attributes: Attributes) -> Result<TreeEntry> {
    if attributes.kind != FileKind::Directory {
        return Ok((path, attributes, None));
    }
    let listing =
        tokio::spawn(async move { list_directory(&client, attributes.inode).await }).await?;
    let listing = listing.with_context(|| format!("cannot list {path:?}"))?;
    Ok((path, attributes, Some(listing)))
}

impl TreeWalker {
    pub async fn new(client: &Client, root: InodeId) -> Result<Self> {
        // The cached times of a directory can lag.
        let attributes = client.get_batch_attributes([root]).await?.remove(&root);
        let root = read_entry(
            client.clone(),
            PathBuf::new(),
            attributes.context("it was removed")?,
        );
        Ok(Self {
            client: client.clone(),
            open_directories: vec![stream::once(root).boxed()],
        })
    }

    pub async fn next_entry(&mut self) -> Result<Option<TreeEntry>> {
        while let Some(entries) = self.open_directories.last_mut() {
            let Some(entry) = entries.next().await.transpose()? else {
                self.open_directories.pop();
                continue;
            };
            if let (path, _, Some(listing)) = &entry {
                let (client, path, listing) = (self.client.clone(), path.clone(), listing.clone());
                let children = stream::iter(0..listing.len()).map(move |index| {
                    let (name, attributes) = &listing[index];
                    read_entry(
                        client.clone(),
                        path.join(OsStr::from_bytes(name)),
                        *attributes,
                    )
                });
                self.open_directories
                    .push(children.buffered(LOOKAHEAD_ENTRY_COUNT).boxed());
            }
            return Ok(Some(entry));
        }
        Ok(None)
    }
}
