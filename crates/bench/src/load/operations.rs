//! The operations of the load, through the client library and through a mount.

use std::fmt;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use shinglefs_client::{Access, Client, NewInode, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{RenameEntry, RenameMode};

use super::tree::{
    FILE_SIZE_BYTES, Tree, create_file_spec, create_new_inode, format_name, verify_attributes,
    walk_path,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Operation {
    /// Look a file up in a known directory: one request. On a mount it equals `stat`
    Lookup,
    /// Resolve a file's path from the root
    Stat,
    /// Resolve, open, read and close a file
    Read,
    /// Create an empty file, which is durable when the call returns
    Create,
    /// Create, write and fsync a file
    Write,
    /// Write a temporary file and rename it
    Save,
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let value = self.to_possible_value().expect("no operation is hidden");
        formatter.write_str(value.get_name())
    }
}

impl Operation {
    pub fn is_mutation(self) -> bool {
        matches!(self, Self::Create | Self::Write | Self::Save)
    }
}

/// Creates a durable file whose content is that of index `new_inode.uid`.
pub async fn write_file(client: &Client, new_inode: NewInode) -> Result<()> {
    let content = create_file_spec(PathBuf::new(), new_inode.uid).generate_content();
    let file = client.create_file(new_inode, Access::ReadWrite).await?;
    file.write(WritePosition::At(0), &content).await?;
    Ok(file.close().await?)
}

/// Reads file `index` of the tree, whose directory is `parent`.
pub async fn query_with_library(
    client: &Client,
    operation: Operation,
    (tree, parent): (Tree, InodeId),
    index: u32,
) -> Result<()> {
    let attributes = if operation == Operation::Lookup {
        client.look_up(parent, format_name(index).into()).await?
    } else {
        walk_path(client, &tree.get_file_path(index)).await?
    };
    verify_attributes(index, attributes.uid, attributes.size_bytes)?;
    if operation == Operation::Read {
        let file = client.open_file(attributes.inode, Access::ReadOnly).await?;
        let content = file.read(0, FILE_SIZE_BYTES as usize).await?.concat();
        file.close().await?;
        verify_content(tree.get_file_path(index), index, &content)?;
    }
    Ok(())
}

pub fn query_with_mount(operation: Operation, path: PathBuf, index: u32) -> Result<()> {
    let describe_error = || format!("cannot {operation} {}", path.display());
    if operation == Operation::Read {
        let content = fs::read(&path).with_context(describe_error)?;
        return verify_content(path, index, &content);
    }
    let metadata = fs::metadata(&path).with_context(describe_error)?;
    verify_attributes(index, metadata.uid(), metadata.len())
}

pub fn verify_content(path: PathBuf, index: u32, content: &[u8]) -> Result<()> {
    let spec = create_file_spec(path, index);
    spec.verify_size(content.len() as u64)?;
    spec.verify_bytes(0, content)
}

/// Adds file `index` to the directory `parent`.
pub async fn mutate_with_library(
    client: &Client,
    operation: Operation,
    parent: InodeId,
    index: u32,
) -> Result<()> {
    let name = format_name(index);
    match operation {
        Operation::Create => {
            let new_inode = create_new_inode(parent, name, index);
            let file = client.create_file(new_inode, Access::ReadWrite).await?;
            let uid = file.get_cached_attributes().uid;
            ensure!(uid == index, "a new file has uid {uid}, expected {index}");
            Ok(file.close().await?)
        }
        Operation::Write => write_file(client, create_new_inode(parent, name, index)).await,
        _ => {
            let temporary_name = format!("{name}.tmp");
            write_file(
                client,
                create_new_inode(parent, temporary_name.clone(), index),
            )
            .await?;
            rename_file(client, parent, temporary_name, name).await
        }
    }
}

pub async fn rename_file(
    client: &Client,
    parent: InodeId,
    source_name: String,
    target_name: String,
) -> Result<()> {
    let request = RenameEntry {
        source_parent: parent,
        source_name: source_name.into(),
        target_parent: parent,
        target_name: target_name.into(),
        mode: RenameMode::Replace,
    };
    Ok(client.rename_entry(request).await?)
}

pub fn mutate_with_mount(operation: Operation, directory: &Path, index: u32) -> Result<()> {
    let spec = create_file_spec(directory.join(format_name(index)), index);
    match operation {
        Operation::Create => File::create_new(&spec.path)
            .map(drop)
            .with_context(|| format!("cannot create {}", spec.path.display())),
        Operation::Write => spec.write(),
        _ => spec.write_atomically(),
    }
}
