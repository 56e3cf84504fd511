//! Writes one entry into the filesystem.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use futures::TryStreamExt;
use shinglefs_client::{Access, Client, File, NewInode, WritePosition};
use shinglefs_protocol::file::{
    Attributes, CreateLink, FileKind, RemoveEntry, RenameEntry, RenameMode, SetAttributes,
    SetXattr, Timestamp, XattrPrecondition, is_xattr_supported,
};
use shinglefs_protocol::{Error, FileError, InodeId};
use twox_hash::XxHash3_64;

use crate::directories::{PendingDirectory, describe_inode};
use crate::entry::{CHUNK_BYTES, Content, EntryAttributes, FileContent, SourceEntry};

#[derive(Clone)]
pub(crate) struct EntryWriter {
    pub client: Client,
    pub is_verified: bool,
    pub start_time: Timestamp,
}

impl EntryWriter {
    /// Returns `false` if the destination already has `entry`. `link_parent` holds the target of a hard link.
    pub async fn write_entry(
        &self,
        mut entry: SourceEntry,
        parent: PendingDirectory,
        link_parent: PendingDirectory,
    ) -> Result<bool> {
        let (client, parent, link_parent) = (&self.client, parent.await?, link_parent.await?);
        let new_inode = describe_inode(parent, &entry.path, 0o600);
        ensure!(!new_inode.name.is_empty(), "the entry has no name");
        if self
            .try_create_entry(&mut entry, new_inode.clone(), link_parent)
            .await?
        {
            return Ok(true);
        }
        let existing = self.find_attributes(parent, &entry.path).await?;
        ensure!(
            existing.kind != FileKind::Directory,
            "the destination has a directory of that name"
        );
        if self.is_current(&mut entry, &existing, link_parent).await? {
            return Ok(false);
        }
        // The old content stays until the new one is complete. A repeated run finds the same name.
        let name = bytes::Bytes::from(format!(".shinglefs-import-{:x}", existing.inode.0));
        let temporary = NewInode {
            name: name.clone(),
            ..new_inode.clone()
        };
        while !self
            .try_create_entry(&mut entry, temporary.clone(), link_parent)
            .await?
        {
            client
                .remove_entry(RemoveEntry {
                    parent,
                    name: name.clone(),
                    is_directory: false,
                })
                .await?;
        }
        let rename = RenameEntry {
            source_parent: parent,
            source_name: name,
            target_parent: parent,
            target_name: new_inode.name,
            mode: RenameMode::Replace,
        };
        client.rename_entry(rename).await?;
        Ok(true)
    }

    async fn find_attributes(&self, parent: InodeId, path: &Path) -> Result<Attributes> {
        let name = describe_inode(parent, path, 0).name;
        Ok(self.client.look_up(parent, name).await?.target.attributes)
    }

    /// The modification time is set last, so it marks an entry as complete and verified.
    async fn is_current(
        &self,
        entry: &mut SourceEntry,
        existing: &Attributes,
        link_parent: InodeId,
    ) -> Result<bool> {
        let has_content = match &mut entry.content {
            Content::HardLink { target } => {
                return Ok(self.find_attributes(link_parent, target).await?.inode == existing.inode);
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
            Content::Directory => false,
        };
        let expected = &entry.attributes;
        // An archive may hold two versions of a name that differ only in their bytes.
        Ok(has_content
            && existing.change_time < self.start_time
            && existing.modification_time == expected.modification_time
            && (existing.mode, existing.uid, existing.gid)
                == (expected.mode, expected.uid, expected.gid))
    }

    /// Returns `false`, and consumes no content, if the name exists.
    async fn try_create_entry(
        &self,
        entry: &mut SourceEntry,
        new_inode: NewInode,
        link_parent: InodeId,
    ) -> Result<bool> {
        let client = &self.client;
        let result = match &mut entry.content {
            Content::File(content) => {
                match client.create_file(new_inode, Access::ReadWrite).await {
                    Ok(file) => {
                        let result = self.copy_content(&file, content).await;
                        file.close().await?;
                        result?;
                        Ok(file.get_cached_attributes())
                    }
                    Err(error) => Err(error),
                }
            }
            Content::Symlink { target } => client.create_symlink(new_inode, target.clone()).await,
            Content::Node {
                kind,
                device_number,
            } => client.create_node(new_inode, *kind, *device_number).await,
            Content::HardLink { target } => {
                let inode = self.find_attributes(link_parent, target).await?.inode;
                client
                    .create_link(CreateLink {
                        parent: new_inode.parent,
                        name: new_inode.name,
                        inode,
                    })
                    .await
            }
            Content::Directory => client.create_directory(new_inode).await,
        };
        match result {
            Err(Error::File(FileError::AlreadyExists)) => return Ok(false),
            Err(error) => bail!(error),
            Ok(_) if matches!(entry.content, Content::HardLink { .. }) => {}
            Ok(created) => {
                self.set_attributes(created.inode, &entry.attributes)
                    .await?
            }
        }
        Ok(true)
    }

    async fn copy_content(&self, file: &File, content: &mut FileContent) -> Result<()> {
        let (mut hashes, mut offset) = (Vec::new(), 0);
        while let Some(chunk) = content.chunks.try_next().await? {
            let end_offset = offset + chunk.len() as u64;
            hashes.extend(self.is_verified.then(|| XxHash3_64::oneshot(&chunk)));
            // Chunks of zeros become holes.
            if end_offset == content.size_bytes || chunk.iter().any(|&byte| byte != 0) {
                file.write_owned(WritePosition::At(offset), chunk).await?;
            }
            offset = end_offset;
        }
        let size_bytes = content.size_bytes;
        ensure!(
            offset == size_bytes,
            "the source ends after {offset} of {size_bytes} bytes"
        );
        file.flush().await?;
        for (expected, offset) in hashes.into_iter().zip((0..).step_by(CHUNK_BYTES as usize)) {
            let buffers = file
                .read(offset, CHUNK_BYTES.min(size_bytes - offset) as usize)
                .await?;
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

    pub async fn set_attributes(&self, inode: InodeId, attributes: &EntryAttributes) -> Result<()> {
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
            self.client.set_xattr(request).await?;
        }
        let changes = SetAttributes {
            inode,
            mode: Some(attributes.mode),
            uid: Some(attributes.uid),
            gid: Some(attributes.gid),
            access_time: attributes.access_time,
            modification_time: Some(attributes.modification_time),
            ..SetAttributes::default()
        };
        self.client.set_attributes(changes).await?;
        Ok(())
    }
}
