//! What a source says about one name.

use std::io;
use std::path::PathBuf;

use bytes::Bytes;
use futures::stream::BoxStream;
use shinglefs_client::Client;
use shinglefs_protocol::acl::{Acl, AclKind};
use shinglefs_protocol::file::{Attributes, FileKind, Timestamp, is_xattr_supported};

use crate::chunks::Chunk;
use crate::removals::KeptNames;

/// Sources deliver the content of a file in chunks of at most this size.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;
/// The chunks of one file that a source holds at most.
pub(crate) const BUFFERED_CHUNK_COUNT: usize = 8;

pub struct SourceEntry {
    /// Relative to the destination, with normal components only.
    pub(crate) path: PathBuf,
    pub(crate) content: Content,
    pub(crate) attributes: EntryAttributes,
    /// Whether an existing inode is replaced if it has further links. An incremental archive omits
    /// unchanged paths, so no other entry would separate them from this one.
    pub(crate) is_separated: bool,
}

pub(crate) enum Content {
    Directory {
        /// If set, the existing entries with other names are removed.
        kept_names: Option<KeptNames>,
    },
    File(FileContent),
    Symlink {
        target: Bytes,
    },
    /// `target` is the path of an earlier entry.
    HardLink {
        target: PathBuf,
    },
    Node {
        kind: FileKind,
        device_number: u32,
    },
    /// The source has the name, but cannot describe it.
    Invalid(anyhow::Error),
}

pub(crate) struct FileContent {
    pub size_bytes: u64,
    /// The total length of `chunks`.
    pub data_bytes: u64,
    /// Whether an existing file must also have the same bytes to be skipped. An archive may hold
    /// several versions of a name with one size and time.
    pub is_compared: bool,
    /// In ascending order. The ranges between them are holes.
    pub chunks: BoxStream<'static, io::Result<Chunk>>,
}

#[derive(Clone, Default)]
pub(crate) struct EntryAttributes {
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub access_time: Option<Timestamp>,
    pub modification_time: Timestamp,
    pub xattrs: Vec<(Bytes, Bytes)>,
    /// `None` if `mode` expresses it.
    pub access_acl: Option<Acl>,
    pub default_acl: Option<Acl>,
}

impl EntryAttributes {
    pub async fn read_inode(
        client: &Client,
        mut inode: Attributes,
    ) -> shinglefs_protocol::Result<Self> {
        let mut xattrs = client.get_xattrs(inode.inode).await?;
        xattrs.retain(|(name, _)| is_xattr_supported(name));
        Ok(Self {
            default_acl: client.get_acl(&mut inode, AclKind::Default).await?,
            access_acl: client.get_acl(&mut inode, AclKind::Access).await?,
            mode: inode.get_mode_bits(),
            uid: inode.uid,
            gid: inode.gid,
            access_time: Some(inode.access_time),
            modification_time: inode.modification_time,
            xattrs,
        })
    }

    /// Whether the filesystem stores another value for one of the times.
    pub fn has_clamped_time(&self) -> bool {
        let mut times = self.access_time.into_iter().chain([self.modification_time]);
        times.any(|time| {
            i128::from(time.seconds) * 1_000_000_000 + i128::from(time.nanoseconds)
                != i128::from(time.to_nanoseconds())
        })
    }
}

impl Content {
    pub fn count_data_bytes(&self) -> u64 {
        match self {
            Self::File(content) => content.data_bytes,
            _ => 0,
        }
    }

    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::File(content) => content.size_bytes,
            _ => 0,
        }
    }
}
