//! The names, attributes and content of the files in `/tree-N/DIRECTORY/FILE`.
//!
//! All of them are functions of a file's index, so any process can verify any answer. The owner of
//! a file is its index. Directories are placed on the shards in turn, so runs are comparable.

use std::fmt;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use crate::{FileSpec, mix_bits};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use shinglefs_client::{Client, NewInode};
use shinglefs_protocol::file::{Attributes, CreateInode, FileKind};
use shinglefs_protocol::{Error, FileError, InodeId, ShardId};
use shinglefs_session::Sessions;

pub const FILE_SIZE_BYTES: u64 = 100;
const DIRECTORY_CONCURRENCY: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, clap::Args)]
pub struct Tree {
    /// Files of 100 bytes in the tree
    #[arg(long = "files", value_name = "COUNT", default_value = "100000")]
    pub file_count: NonZeroU32,
    /// Each value names a tree of its own
    #[arg(long, value_name = "COUNT", default_value = "1000")]
    pub files_per_directory: NonZeroU32,
}

impl fmt::Display for Tree {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} files in /{}",
            self.file_count,
            self.format_name()
        )
    }
}

pub fn format_name(index: u32) -> String {
    format!("{index:020}")
}

pub fn create_new_inode(parent: InodeId, name: String, uid: u32) -> NewInode {
    NewInode {
        parent,
        name: name.into(),
        mode: 0o666,
        umask: None,
        uid,
        gid: 0,
    }
}

pub fn create_file_spec(path: PathBuf, index: u32) -> FileSpec {
    FileSpec {
        path,
        seed: mix_bits(index.into()),
        size_bytes: FILE_SIZE_BYTES,
    }
}

pub fn verify_attributes(index: u32, uid: u32, size_bytes: u64) -> Result<()> {
    ensure!(
        (uid, size_bytes) == (index, FILE_SIZE_BYTES),
        "file {index} has uid {uid} and {size_bytes} bytes, expected uid {index} and {FILE_SIZE_BYTES} bytes"
    );
    Ok(())
}

impl Tree {
    pub fn format_name(&self) -> String {
        format!("tree-{}", self.files_per_directory)
    }

    pub fn count_directories(&self) -> u32 {
        (self.file_count.get()).div_ceil(self.files_per_directory.get())
    }

    pub fn get_directory_index(&self, file_index: u32) -> u32 {
        file_index / self.files_per_directory
    }

    pub fn get_directory_path(&self, directory_index: u32) -> PathBuf {
        Path::new(&self.format_name()).join(format_name(directory_index))
    }

    pub fn get_file_path(&self, file_index: u32) -> PathBuf {
        (self.get_directory_path(self.get_directory_index(file_index)))
            .join(format_name(file_index))
    }

    pub async fn find_directories(&self, client: &Client) -> Result<Vec<InodeId>> {
        stream::iter(0..self.count_directories())
            .map(async |index| {
                Ok(walk_path(client, &self.get_directory_path(index))
                    .await?
                    .inode)
            })
            .buffered(DIRECTORY_CONCURRENCY)
            .try_collect()
            .await
    }
}

/// Looks up each component of the relative `path`, as the kernel does.
pub async fn walk_path(client: &Client, path: &Path) -> Result<Attributes> {
    let mut target: Option<Attributes> = None;
    for component in path {
        let parent = target.map_or(InodeId::ROOT, |attributes| attributes.inode);
        let name = Bytes::copy_from_slice(component.as_encoded_bytes());
        let entry = (client.look_up(parent, name).await)
            .with_context(|| format!("cannot look up /{}", path.display()))?;
        target = Some(entry);
    }
    target.context("the path is empty")
}

/// Creates `/name` and its numbered subdirectories, unless they exist, and returns the latter.
pub async fn create_directories(client: &Client, name: String, count: u32) -> Result<Vec<InodeId>> {
    let sessions = Sessions::new(client.cluster().clone());
    let shard_count = client.cluster().get_map().shards.len() as u32;
    let create_directory = async |parent, name: String, index: u32| {
        let name = Bytes::from(name);
        let request = CreateInode {
            parent,
            name: name.clone(),
            kind: FileKind::Directory,
            mode: 0o777,
            uid: 0,
            gid: 0,
            device_number: 0,
            symlink_target: Bytes::new(),
            handle_sequence: None,
            inode_shard: Some(ShardId((index % shard_count) as u16)),
            umask: None,
        };
        match sessions.mutate(request).await {
            Err(Error::File(FileError::AlreadyExists)) => {
                Ok(client.look_up(parent, name).await?.inode)
            }
            result => result.map(|entry| entry.attributes.inode),
        }
    };
    let parent = create_directory(InodeId::ROOT, name.clone(), 0).await?;
    let directories = stream::iter(0..count)
        .map(|index| create_directory(parent, format_name(index), index))
        .buffered(DIRECTORY_CONCURRENCY)
        .try_collect()
        .await;
    sessions.close().await;
    directories.with_context(|| format!("cannot create the directories in /{name}"))
}
