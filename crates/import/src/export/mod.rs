//! Writes a directory tree as a tar stream, whole or since an earlier export.
//!
//! Invariants:
//! - A directory precedes its entries, and the target of a hard link precedes the link.
//! - The manifest has the version that an entry had before it was read. So the next export repeats
//!   whatever changed during this one.
//! - A restore has exactly the paths of the manifest, each as a directory or not, less deleted files.

mod listing;
mod manifest;
mod members;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use shinglefs_client::Client;
use shinglefs_protocol::file::{Attributes, FileKind, GetExtents};
use shinglefs_protocol::{Error, FileError, InodeId};

use crate::directories::find_directory;
use crate::names::describe_inode;
use listing::TreeWalker;
pub use manifest::Manifests;
use members::{Member, encode_dumpdir, skip_deleted};

/// So many entries are sorted by their position on the drives.
const WINDOW_ENTRY_COUNT: usize = 256 * 1024;
/// Each holds its first chunk.
const CONCURRENT_MEMBER_COUNT: usize = 256;
const END_BLOCKS: [u8; 1024] = [0; 1024];

#[derive(Default)]
pub struct ExportSummary {
    pub member_count: u64,
    pub unchanged_count: u64,
    pub removed_count: u64,
    pub size_bytes: u64,
    /// The files that changed while they were read.
    pub changed_count: u64,
}

struct PendingEntry {
    path: PathBuf,
    attributes: Attributes,
    dumpdir: Option<Vec<u8>>,
    /// Further paths of the inode, which the archive needs.
    links: Vec<PathBuf>,
    /// Whether an earlier archive has `path` in this version.
    is_unchanged: bool,
}

struct Exporter<'a, W> {
    client: &'a Client,
    root: InodeId,
    output: W,
    summary: ExportSummary,
}

/// Writes the tree of the directory `root` to `output`, which may block.
pub async fn export_tree(
    client: &Client,
    root: InodeId,
    manifests: &mut Manifests,
    output: impl Write,
) -> Result<ExportSummary> {
    let mut exporter = Exporter {
        client,
        root,
        output,
        summary: ExportSummary::default(),
    };
    let mut walker = TreeWalker::new(client, root).await?;
    // An inode's unchanged path may be its last, so those with several links wait for the end.
    let (mut window, mut linked_inodes) = (Vec::new(), BTreeMap::<_, PendingEntry>::new());
    while let Some((path, attributes, listing)) = walker.next_entry().await? {
        if attributes.kind == FileKind::Socket {
            tracing::warn!(?path, "a tar archive cannot hold a socket");
            continue;
        }
        let dumpdir = listing.map(|listing| encode_dumpdir(&listing));
        let is_unchanged = manifests.record_entry(&path, &attributes, dumpdir.as_deref())?;
        let dumpdir = dumpdir.filter(|_| manifests.is_incremental() && !is_unchanged);
        // A restore replaces a changed entry, and must then reset the time of its directory.
        let is_unchanged = is_unchanged && attributes.kind != FileKind::Directory;
        exporter.summary.unchanged_count += u64::from(is_unchanged);
        let entry = PendingEntry {
            path,
            attributes,
            dumpdir,
            links: Vec::new(),
            is_unchanged,
        };
        if let Some(first) = linked_inodes.get_mut(&attributes.inode) {
            let get_version = |inode: Attributes| (inode.change_time, inode.data_version);
            if get_version(attributes) != get_version(first.attributes) {
                // The inode changed between two listings, so no earlier archive has all of it.
                first.attributes =
                    std::cmp::max_by_key(first.attributes, attributes, |inode| get_version(*inode));
                first.is_unchanged = false;
                first.links.push(entry.path);
            } else if !is_unchanged {
                first.links.push(entry.path);
            } else if !std::mem::replace(&mut first.is_unchanged, true) {
                first
                    .links
                    .push(std::mem::replace(&mut first.path, entry.path));
            }
        } else if attributes.kind != FileKind::Directory && attributes.link_count > 1 {
            linked_inodes.insert(attributes.inode, entry);
        } else if !is_unchanged {
            window.push(entry);
        }
        if window.len() == WINDOW_ENTRY_COUNT {
            exporter.write_window(std::mem::take(&mut window)).await?;
        }
    }
    window.extend(
        linked_inodes
            .into_values()
            .filter(|entry| !entry.is_unchanged || !entry.links.is_empty()),
    );
    exporter.write_window(window).await?;
    exporter.summary.removed_count = manifests.finish_records()?;
    let Exporter {
        mut output,
        summary,
        ..
    } = exporter;
    (output.write_all(&END_BLOCKS).and_then(|()| output.flush()))
        .context("cannot write the archive")?;
    Ok(summary)
}

/// If the inode of `entry` has been deleted, it returns what has replaced each of its paths.
async fn open_members(
    client: Client,
    root: InodeId,
    entry: PendingEntry,
) -> Result<Vec<Member>, Error> {
    let (mut entries, mut members) = (vec![entry], Vec::new());
    while let Some(entry) = entries.pop() {
        let paths = [std::slice::from_ref(&entry.path), &entry.links].concat();
        if let Some(member) = skip_deleted(Member::open(&client, entry).await)? {
            members.push(member);
            continue;
        }
        for path in paths {
            let lookup = async {
                let parent = find_directory(&client, root, path.parent().unwrap_or(&path)).await?;
                client
                    .look_up(parent, describe_inode(parent, &path, 0).name)
                    .await
            };
            match lookup.await {
                Ok(attributes)
                    if !matches!(attributes.kind, FileKind::Directory | FileKind::Socket) =>
                {
                    entries.push(PendingEntry {
                        path,
                        attributes,
                        dumpdir: None,
                        links: Vec::new(),
                        is_unchanged: false,
                    });
                }
                Ok(_)
                | Err(Error::File(
                    FileError::NotFound | FileError::NotDirectory | FileError::StaleInode,
                )) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(members)
}

impl<W: Write> Exporter<'_, W> {
    async fn write_window(&mut self, entries: Vec<PendingEntry>) -> Result<()> {
        let client = self.client;
        let locate_entry = async |entry: PendingEntry| {
            let (inode, mut position) = (entry.attributes.inode, None);
            if entry.attributes.allocated_bytes > 0 && !entry.is_unchanged {
                let page = client
                    .cluster()
                    .call_shard(&GetExtents { inode, offset: 0 })
                    .await;
                let extent = skip_deleted(page)?.and_then(|page| page.extents.first().copied());
                position = extent.map(|extent| (extent.stripe, extent.stripe_offset));
            }
            anyhow::Ok((position, entry))
        };
        let positions = stream::iter(entries)
            .map(locate_entry)
            .buffered(CONCURRENT_MEMBER_COUNT);
        let mut entries: Vec<_> = positions.try_collect().await?;
        // The sort is stable, and directories have no position.
        entries.sort_by_key(|(position, _)| *position);
        let root = self.root;
        let members = stream::iter(entries).map(|(_, entry)| {
            let path = entry.path.clone();
            let member = tokio::spawn(open_members(client.clone(), root, entry));
            member.map(move |member| (member.expect("the task does not panic"), path))
        });
        let mut members = members.buffered(CONCURRENT_MEMBER_COUNT);
        while let Some((member, path)) = members.next().await {
            let write = async {
                for member in member? {
                    member
                        .write(client, &mut self.output, &mut self.summary)
                        .await?;
                }
                anyhow::Ok(())
            };
            write
                .await
                .with_context(|| format!("cannot export {path:?}"))?;
        }
        Ok(())
    }
}
