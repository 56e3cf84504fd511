//! Copies and clones of regular files.
//!
//! Invariant: a copy gets its name when it is complete and durable, and has one version of its source.

use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use shinglefs_protocol::acl::{AclChange, AclKind};
use shinglefs_protocol::clone::{CloneFile, CloneRange, CopySource};
use shinglefs_protocol::file::{
    CreateInode, CreateLink, FileKind, SetAttributes, SetXattr, XattrPrecondition,
    is_xattr_supported,
};
use shinglefs_protocol::{Error, FileError, InodeId, Result};

use crate::Access;
use crate::{Client, File, NewInode, SeekTarget, WritePosition};

const CHUNK_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum CopyMode {
    /// The copy has its own stored bytes.
    Write,
    /// The copy shares the stored bytes of its source.
    Clone,
}

fn check_unchanged(is_unchanged: bool) -> Result<()> {
    (is_unchanged.then_some(())).ok_or(FileError::PreconditionFailed.into())
}

impl Client {
    /// Call [`Client::commit_file`] before the source's attributes are read.
    pub async fn copy_file(&self, request: CloneFile, mode: CopyMode) -> Result<()> {
        if mode == CopyMode::Clone {
            match self.state.sessions.mutate(request.clone()).await {
                Err(Error::File(FileError::FileTooLarge)) => {}
                result => return result.map(|parent| self.leases().refresh_parent(parent)),
            }
        }
        self.copy_in_steps(request, mode).boxed().await
    }

    async fn copy_in_steps(&self, request: CloneFile, mode: CopyMode) -> Result<()> {
        let CloneFile {
            parent,
            name,
            source,
        } = request;
        let source_inode = source.attributes.inode;
        let new_inode = NewInode {
            parent,
            name: Bytes::new(),
            mode: source.permissions.mode,
            umask: None,
            uid: source.permissions.uid,
            gid: source.permissions.gid,
        };
        let creation = CreateInode {
            inode_shard: (mode == CopyMode::Clone).then_some(source_inode.shard()),
            ..new_inode.into_request(FileKind::Regular)?
        };
        let open_input = async {
            let input = self.open_file(source_inode, Access::ReadOnly).await?;
            if mode == CopyMode::Write {
                input.prefetch_small_file();
            }
            Ok((input.inode.handle.clone_for_own_use(), input))
        };
        let ((_input_handle, input), output, xattrs) = futures::try_join!(
            open_input,
            self.send_creation(creation, Access::ReadWrite, None),
            self.get_xattrs(source_inode)
        )?;
        // A refusal by a quota waits for each unnamed file that is not in use, also the refusal of this copy.
        let (inode, _output_handle) = (output.inode.id, output.inode.handle.clone_for_own_use());
        let copy = async {
            copy_content(&input, &output, &source, mode).await?;
            let mut actual = input.get_cached_attributes();
            if mode == CopyMode::Clone {
                actual = self.get_attributes(source_inode).await?;
            }
            check_unchanged(actual == source.attributes)?;
            self.copy_attributes(&output, &source, xattrs).await?;
            let link = CreateLink {
                parent,
                name,
                inode,
            };
            self.create_link(link).await.map(drop)
        };
        (copy.await).and(output.close().await.and(input.close().await))
    }

    async fn copy_attributes(
        &self,
        output: &File,
        source: &CopySource,
        xattrs: Vec<(Bytes, Bytes)>,
    ) -> Result<()> {
        let (inode, expected) = (output.inode.id, source.attributes);
        let acls = AclKind::Access.find_value(&xattrs).map(|value| AclChange {
            access: Some(value.clone()),
            default: None,
        });
        for (name, value) in xattrs {
            if is_xattr_supported(&name) && source.is_xattr_copied(&name) {
                let request = SetXattr {
                    inode,
                    name,
                    value: Some(value),
                    precondition: XattrPrecondition::None,
                };
                self.set_xattr(request).await?;
            }
        }
        let has_acl = acls.is_some();
        let changes = SetAttributes {
            inode,
            gid: Some(source.permissions.gid)
                .filter(|gid| *gid != output.get_cached_attributes().gid),
            size_bytes: (expected.allocated_bytes != expected.size_bytes)
                .then_some(expected.size_bytes),
            modification_time: Some(expected.modification_time),
            acls,
            ..SetAttributes::default()
        };
        self.set_attributes(changes).await?;
        if has_acl {
            // A stored ACL lacks the later changes of the mode.
            let changes = SetAttributes {
                inode,
                mode: Some(source.permissions.mode),
                ..SetAttributes::default()
            };
            self.set_attributes(changes).await?;
        }
        Ok(())
    }
}

/// Returns the first range with data from `offset` on.
async fn find_data(input: &File, offset: u64, source: &CopySource) -> Result<Option<Range<u64>>> {
    let attributes = source.attributes;
    if offset >= attributes.size_bytes || attributes.allocated_bytes == attributes.size_bytes {
        return Ok((offset < attributes.size_bytes).then_some(offset..attributes.size_bytes));
    }
    match input.seek(offset, SeekTarget::Data).await {
        Err(Error::File(FileError::OffsetBeyondEnd)) => Ok(None),
        result => {
            let start = result?;
            Ok(Some(start..input.seek(start, SeekTarget::Hole).await?))
        }
    }
}

/// Keeps holes.
async fn copy_content(
    input: &File,
    output: &File,
    source: &CopySource,
    mode: CopyMode,
) -> Result<()> {
    let mut offset = 0;
    while let Some(range) = find_data(input, offset, source).await? {
        offset = range.start;
        while offset < range.end {
            let (start, length_bytes) = (offset, range.end - offset);
            if mode == CopyMode::Clone {
                offset +=
                    match (output.clone_range(input.inode.id, start, start, length_bytes)).await {
                        // The shard of the source has refused the new inode.
                        Err(Error::File(FileError::NotSupported)) => Err(FileError::NoSpace.into()),
                        result => result,
                    }?;
            } else {
                let chunk_bytes = length_bytes.min(CHUNK_BYTES) as usize;
                for data in input.read(offset, chunk_bytes).await? {
                    let position = WritePosition::At(offset);
                    offset += data.len() as u64;
                    output.write(position, &data).await?;
                }
            }
            check_unchanged(offset > start)?;
        }
    }
    Ok(())
}

impl File {
    /// Makes a hole at `offset` share the committed bytes of `source`, and returns their number, which can be
    /// below `length_bytes`. Fails with `NotSupported` if `source` is on another shard, and with
    /// `WriteConflict` if the range has data.
    pub async fn clone_range(
        &self,
        source: InodeId,
        source_offset: u64,
        offset: u64,
        length_bytes: u64,
    ) -> Result<u64> {
        let inode = &self.inode;
        if source.shard() != inode.id.shard() {
            return Err(FileError::NotSupported.into());
        }
        self.check_write(WritePosition::At(offset), length_bytes)?;
        // It must not follow a write that has been dropped (I4).
        self.flush().await?;
        let request = CloneRange {
            source,
            source_offset,
            inode: inode.id,
            offset,
            length_bytes,
            is_privilege_cleared: self.buffer.is_unprivileged(),
            max_data_bytes: None,
        };
        let cloned = inode.mutate_data(request).await?;
        if cloned.length_bytes > 0 {
            let range = offset..offset + cloned.length_bytes;
            (inode.buffer).record_version(cloned.attributes.data_version, range.clone());
            self.access_dropped_writes(|record| record.remove_range(range));
        }
        inode.client.observe_attributes(cloned.attributes, None);
        Ok(cloned.length_bytes)
    }
}
