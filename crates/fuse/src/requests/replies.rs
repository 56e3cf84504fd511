//! Sends the results of successful requests to the kernel.

use std::ffi::OsStr;
use std::io::IoSlice;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, INodeNo, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyStatfs, ReplyXattr,
};
use shinglefs_client::SpaceStatistics;
use shinglefs_protocol::file::{Attributes, DirectoryEntry, MAX_NAME_BYTES};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, InodeId};

use crate::convert::{GENERATION, to_file_attr, to_file_type};
use crate::inodes::ttls::NameTtl;
use crate::kernel::entry_reply::send_entry_reply;

/// The size of the shortest entry in a `READDIR` reply.
pub const MIN_DIRECTORY_ENTRY_BYTES: usize = 32;
/// Inodes are limited by the shards' memory, not by a count.
const REPORTED_FREE_INODE_COUNT: u64 = 1 << 32;

pub fn send_empty(reply: ReplyEmpty, (): ()) {
    reply.ok();
}

pub fn send_entry(reply: ReplyEntry, entry: NodeEntry) {
    send_cached_entry(reply, (entry, None));
}

/// A concurrent `stat` of cached attributes can read the inode number of this reply. An alias has none cached.
pub fn send_cached_entry(
    reply: ReplyEntry, ((node, attributes), ttl): (NodeEntry, Option<NameTtl>),
) {
    let file_attr = FileAttr {
        ino: match node.0 == attributes.inode.0 {
            true => INodeNo(attributes.inode.to_number()),
            false => node,
        },
        ..to_file_attr(&attributes)
    };
    let duration = ttl.as_ref().map_or(Duration::ZERO, |_| NameTtl::DURATION);
    send_entry_reply(reply, node, &file_attr, [duration, Duration::ZERO]);
}

pub fn send_buffers(reply: ReplyData, buffers: Vec<Bytes>) {
    reply.data_vectored(&Vec::from_iter(
        buffers.iter().map(|buffer| IoSlice::new(buffer)),
    ));
}

/// A `capacity_bytes` of 0 asks for the size of `value`.
pub fn send_xattr(reply: ReplyXattr, value: Bytes, capacity_bytes: u32) {
    if capacity_bytes == 0 {
        reply.size(value.len() as u32);
    } else if value.len() > capacity_bytes as usize {
        reply.error(Errno::ERANGE);
    } else {
        reply.data(&value);
    }
}

/// `.` and `..` have the cookies 1 and 2, which no stored entry has.
pub fn send_listing(
    mut reply: ReplyDirectory, directory: InodeId, after_cookie: u64,
    (parent, entries): (InodeId, Vec<DirectoryEntry>),
) {
    let dot_entries = [
        (INodeNo(directory.to_number()), 1, "."),
        (INodeNo(parent.to_number()), 2, ".."),
    ]
    .map(|(inode, cookie, name)| (inode, cookie, FileType::Directory, OsStr::new(name)));
    let stored_entries = entries.iter().map(|entry| {
        let (inode, kind) = (
            INodeNo(entry.target.inode.to_number()),
            to_file_type(entry.target.kind),
        );
        (inode, entry.cookie, kind, OsStr::from_bytes(&entry.name))
    });
    for (inode, cookie, kind, name) in dot_entries.into_iter().chain(stored_entries) {
        if cookie > after_cookie && reply.add(inode, cookie, kind, name) {
            break;
        }
    }
    reply.ok();
}

pub fn send_attributes(reply: ReplyAttr, attributes: Attributes) {
    send_cached_attributes(reply, (attributes, Duration::ZERO));
}

pub fn send_cached_attributes(reply: ReplyAttr, (attributes, ttl): (Attributes, Duration)) {
    let file_attr = FileAttr {
        ino: INodeNo(attributes.inode.to_number()),
        ..to_file_attr(&attributes)
    };
    reply.attr(&ttl, &file_attr);
}

pub fn send_statistics(reply: ReplyStatfs, statistics: SpaceStatistics) {
    let block_bytes = BLOCK_SIZE_BYTES as u32;
    let to_block_count = |size_bytes| size_bytes / u64::from(block_bytes);
    let free_inode_count = statistics
        .free_inode_count
        .unwrap_or(REPORTED_FREE_INODE_COUNT);
    reply.statfs(
        to_block_count(statistics.capacity_bytes),
        to_block_count(statistics.free_bytes),
        to_block_count(statistics.available_bytes),
        statistics.inode_count + free_inode_count,
        free_inode_count,
        block_bytes,
        MAX_NAME_BYTES as u32,
        block_bytes,
    );
}

pub fn send_created_file(
    reply: ReplyCreate, (attributes, (handle, flags)): (Attributes, (FileHandle, FopenFlags)),
) {
    let file_attr = to_file_attr(&attributes);
    reply.created(&Duration::ZERO, &file_attr, GENERATION, handle, flags);
}

/// An entry whose lookup has been counted, so it must be sent.
pub type NodeEntry = (INodeNo, Attributes);
