//! Writes one entry into the filesystem.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;
use shinglefs_client::{Access, Client, File, NewInode, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{
    Attributes, CreateLink, FileKind, RenameMode, SetAttributes, SetXattr, XattrPrecondition,
    is_xattr_supported,
};
use twox_hash::XxHash3_64;

use crate::chunks::{Chunk, list_data_ranges, split_chunks};
use crate::directories::find_directory;
use crate::entry::{CHUNK_BYTES, Content, EntryAttributes, FileContent, SourceEntry};
use crate::names::{
    describe_inode, describe_temporary, find_existing, remove_temporary, rename_temporary,
};

#[derive(Clone)]
pub(crate) struct EntryWriter {
    client: Client,
    destination: InodeId,
    is_verified: bool,
    /// The inodes that stand for an entry of this import. Only a hard link may share one.
    assigned_inodes: Arc<Mutex<RangeSet<u64>>>,
}

impl EntryWriter {
    pub fn new(client: Client, destination: InodeId, is_verified: bool) -> Self {
        Self {
            client,
            destination,
            is_verified,
            assigned_inodes: Arc::default(),
        }
    }

    /// Returns `false` if the destination already has `entry`.
    pub async fn write_entry(&self, mut entry: SourceEntry, parent: InodeId) -> Result<bool> {
        if let Content::Invalid(error) = entry.content {
            return Err(error);
        }
        let client = &self.client;
        // A change of the owner checks no quota.
        let new_inode = NewInode {
            uid: entry.attributes.uid,
            ..describe_inode(parent, &entry.path, 0o600)
        };
        ensure!(!new_inode.name.is_empty(), "the entry has no name");
        let Some(existing) = find_existing(client, &new_inode).await? else {
            self.create_entry(entry, new_inode).await?;
            return Ok(true);
        };
        ensure!(
            existing.kind != FileKind::Directory,
            "the destination has a directory of that name"
        );
        if self.is_current(&mut entry, &existing).await? {
            return Ok(false);
        }
        remove_temporary(client, &new_inode).await?;
        let replacement = async {
            self.create_entry(entry, describe_temporary(&new_inode))
                .await?;
            rename_temporary(client, &new_inode, RenameMode::Replace).await?;
            Ok(true)
        };
        let result = replacement.await;
        if result.is_err() {
            // If this fails too, a repeated import removes the name.
            let _ = remove_temporary(client, &new_inode).await;
        }
        result
    }

    async fn find_link_target(&self, target: &Path) -> Result<InodeId> {
        let lookup = async {
            let parent = find_directory(
                &self.client,
                self.destination,
                target.parent().unwrap_or(target),
            )
            .await?;
            self.client
                .look_up(parent, describe_inode(parent, target, 0).name)
                .await
        };
        let entry = lookup
            .await
            .with_context(|| format!("cannot find its link target {target:?}"))?;
        Ok(entry.inode)
    }

    /// Returns `false` if `inode` already stands for another entry.
    fn assign_inode(&self, InodeId(id): InodeId) -> bool {
        let mut assigned_inodes = self.assigned_inodes.lock();
        let is_unassigned = !assigned_inodes.contains(&id);
        assigned_inodes.insert(id..id + 1);
        is_unassigned
    }

    /// If it returns `false`, `entry` still has its whole content.
    async fn is_current(&self, entry: &mut SourceEntry, existing: &Attributes) -> Result<bool> {
        let has_content = match &mut entry.content {
            Content::HardLink { target } => {
                return Ok(self.find_link_target(target).await? == existing.inode);
            }
            Content::File(content) => {
                (existing.kind, existing.size_bytes) == (FileKind::Regular, content.size_bytes)
            }
            Content::Symlink { target } => {
                existing.kind == FileKind::Symlink
                    && self.client.read_symlink(existing.inode).await? == *target
            }
            Content::Node {
                kind,
                device_number,
            } => (existing.kind, existing.device_number) == (*kind, *device_number),
            Content::Directory { .. } | Content::Invalid(_) => false,
        };
        if !(has_content
            && !(entry.is_separated && existing.link_count > 1)
            && self.has_attributes(existing, &entry.attributes).await?
            && self.assign_inode(existing.inode))
        {
            return Ok(false);
        }
        match &mut entry.content {
            Content::File(content) if content.is_compared => {
                self.compare_content(existing.inode, content).await
            }
            _ => Ok(true),
        }
    }

    async fn has_attributes(
        &self,
        existing: &Attributes,
        expected: &EntryAttributes,
    ) -> Result<bool> {
        if existing.modification_time != expected.modification_time
            || (existing.get_mode_bits(), existing.uid, existing.gid)
                != (expected.mode, expected.uid, expected.gid)
        {
            return Ok(false);
        }
        let actual = EntryAttributes::read_inode(&self.client, *existing).await?;
        let expected_xattrs = (expected.xattrs.iter()).filter(|(name, _)| is_xattr_supported(name));
        Ok(actual.create_acl_change() == expected.create_acl_change()
            && std::collections::BTreeMap::from_iter(actual.xattrs)
                == expected_xattrs.cloned().collect())
    }

    /// Returns whether `inode` is readable and has the bytes of `content`. If not, the equal chunks
    /// that the comparison has consumed are read from `inode` instead.
    async fn compare_content(&self, inode: InodeId, content: &mut FileContent) -> Result<bool> {
        let file = Arc::new(self.client.open_file(inode, Access::ReadOnly).await?);
        let Ok(ranges) = list_data_ranges(&file).await else {
            return Ok(false);
        };
        let read_chunk = move |(offset, length_bytes)| {
            let file = file.clone();
            async move {
                let buffers = file.read(offset, length_bytes).await;
                let data = buffers.map_err(std::io::Error::other)?.concat().into();
                Ok(Chunk { offset, data })
            }
        };
        let (mut equal_ranges, mut read_bytes) = (RangeSet::new(), 0);
        let different_chunk = loop {
            let Some(chunk) = content.chunks.try_next().await? else {
                break None;
            };
            let stored = read_chunk((chunk.offset, chunk.data.len())).await;
            if !stored.is_ok_and(|stored| stored.data == chunk.data) {
                break Some(chunk);
            }
            equal_ranges.insert(chunk.get_range());
            read_bytes += chunk.data.len() as u64;
        };
        let mut is_equal = different_chunk.is_none();
        if is_equal {
            check_length(read_bytes, content.data_bytes)?;
            let gaps = Vec::from_iter(ranges.iter().flat_map(|range| equal_ranges.gaps(range)));
            let chunks = stream::iter(split_chunks(gaps)).then(&read_chunk);
            is_equal = (chunks
                .all(|chunk| std::future::ready(chunk.is_ok_and(|chunk| chunk.is_zero()))))
            .await;
        }
        if !is_equal {
            let later_chunks = std::mem::replace(&mut content.chunks, stream::empty().boxed());
            content.chunks = (stream::iter(split_chunks(equal_ranges)).then(read_chunk))
                .chain(stream::iter(different_chunk.map(Ok)))
                .chain(later_chunks)
                .boxed();
        }
        Ok(is_equal)
    }

    async fn create_entry(&self, entry: SourceEntry, new_inode: NewInode) -> Result<()> {
        let client = &self.client;
        let created = match entry.content {
            Content::File(mut content) => {
                let unnamed = NewInode {
                    name: Bytes::new(),
                    ..new_inode
                };
                let file = client.create_file(unnamed, Access::ReadWrite).await?;
                let inode = file.get_cached_attributes().inode;
                self.assign_inode(inode);
                let copy = async {
                    self.copy_content(&file, &mut content).await?;
                    set_attributes(client, inode, &entry.attributes).await?;
                    self.create_link(new_inode, inode).await
                };
                return copy.await.and(file.close().await.map_err(Into::into));
            }
            Content::HardLink { target } => {
                return self
                    .create_link(new_inode, self.find_link_target(&target).await?)
                    .await;
            }
            Content::Symlink { target } => client.create_symlink(new_inode, target).await?,
            Content::Node {
                kind,
                device_number,
            } => client.create_node(new_inode, kind, device_number).await?,
            Content::Directory { .. } => client.create_directory(new_inode).await?,
            Content::Invalid(error) => return Err(error),
        };
        self.assign_inode(created.inode);
        Ok(set_attributes(client, created.inode, &entry.attributes).await?)
    }

    async fn create_link(
        &self,
        NewInode { parent, name, .. }: NewInode,
        inode: InodeId,
    ) -> Result<()> {
        self.client
            .create_link(CreateLink {
                parent,
                name,
                inode,
            })
            .await?;
        Ok(())
    }

    async fn copy_content(&self, file: &File, content: &mut FileContent) -> Result<()> {
        let (mut hashes, mut read_bytes, mut end_offset) = (Vec::new(), 0, 0);
        while let Some(chunk) = content.chunks.try_next().await? {
            let length_bytes = chunk.data.len();
            read_bytes += length_bytes as u64;
            if self.is_verified {
                hashes.push((chunk.offset, length_bytes, XxHash3_64::oneshot(&chunk.data)));
            }
            // Whole chunks of zeros become holes.
            if length_bytes as u64 != CHUNK_BYTES || !chunk.is_zero() {
                end_offset = chunk.get_range().end;
                (file.write_owned(WritePosition::At(chunk.offset), chunk.data)).await?;
            }
        }
        check_length(read_bytes, content.data_bytes)?;
        file.flush().await?;
        if end_offset < content.size_bytes {
            let changes = SetAttributes {
                inode: file.get_cached_attributes().inode,
                size_bytes: Some(content.size_bytes),
                ..SetAttributes::default()
            };
            self.client.set_attributes(changes).await?;
        }
        for (offset, length_bytes, expected) in hashes {
            let buffers = file.read(offset, length_bytes).await?;
            let actual = match &buffers[..] {
                [buffer] => XxHash3_64::oneshot(buffer),
                _ => XxHash3_64::oneshot(&buffers.concat()),
            };
            ensure!(
                actual == expected,
                "the copy differs from the source in the chunk at offset {offset}"
            );
        }
        Ok(())
    }
}

fn check_length(read_bytes: u64, size_bytes: u64) -> Result<()> {
    ensure!(
        read_bytes == size_bytes,
        "the source ends after {read_bytes} of {size_bytes} bytes"
    );
    Ok(())
}

pub(crate) async fn set_attributes(
    client: &Client,
    inode: InodeId,
    attributes: &EntryAttributes,
) -> shinglefs_protocol::Result<()> {
    for (name, value) in attributes
        .xattrs
        .iter()
        .filter(|(name, _)| is_xattr_supported(name))
    {
        let request = SetXattr {
            inode,
            name: name.clone(),
            value: Some(value.clone()),
            precondition: XattrPrecondition::None,
        };
        client.set_xattr(request).await?;
    }
    let changes = SetAttributes {
        inode,
        mode: Some(attributes.mode),
        uid: Some(attributes.uid),
        gid: Some(attributes.gid),
        access_time: attributes.access_time,
        modification_time: Some(attributes.modification_time),
        acls: Some(attributes.create_acl_change()),
        ..SetAttributes::default()
    };
    client.set_attributes(changes).await?;
    Ok(())
}
