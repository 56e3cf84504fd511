//! Sends the results of successful requests to the kernel.

use std::time::Duration;

use fuser::{
    FileHandle, FopenFlags, Generation, ReplyAttr, ReplyCreate, ReplyEmpty, ReplyEntry, ReplyStatfs,
};
use parking_lot::Mutex;
use shinglefs_client::{Entry, LeasedAttributes, SpaceStatistics};
use shinglefs_protocol::BLOCK_SIZE_BYTES;
use shinglefs_protocol::file::{Attributes, FileKind, MAX_NAME_BYTES};

use crate::convert::{to_file_attr, to_ttl};
use crate::directory_nodes::{DirectoryNodes, Location};

/// Inode ids are never reused.
const GENERATION: Generation = Generation(0);
/// Inodes are limited by the shards' memory, not by a count.
const REPORTED_FREE_INODE_COUNT: u64 = 1 << 32;

pub fn send_empty(reply: ReplyEmpty, (): ()) {
    reply.ok();
}

pub fn send_new_entry(reply: ReplyEntry, attributes: Attributes) {
    reply.entry(&Duration::ZERO, &to_file_attr(&attributes), GENERATION);
}

/// Sends an entry that may be a directory.
pub fn send_entry(
    reply: ReplyEntry, nodes: &Mutex<DirectoryNodes>, location: Location, entry: Entry,
) {
    let attributes = entry.target.attributes;
    let mut file_attr = to_file_attr(&attributes);
    if attributes.kind == FileKind::Directory {
        file_attr.ino = nodes.lock().register_lookup(attributes.inode, location);
    }
    // The reply has one field for the node id and `st_ino`, so `stat` of an alias must ask again.
    let attribute_expiry =
        (entry.target.lease_expiry).filter(|_| file_attr.ino.0 == attributes.inode.0);
    let (attribute_ttl, entry_ttl) = (to_ttl(attribute_expiry), to_ttl(entry.lease_expiry));
    reply.entry_with_ttls(&attribute_ttl, &entry_ttl, &file_attr, GENERATION);
}

pub fn send_attributes(reply: ReplyAttr, record: impl Into<LeasedAttributes>) {
    let record = record.into();
    reply.attr(
        &to_ttl(record.lease_expiry),
        &to_file_attr(&record.attributes),
    );
}

pub fn send_statistics(reply: ReplyStatfs, statistics: SpaceStatistics) {
    let block_bytes = BLOCK_SIZE_BYTES as u32;
    let to_block_count = |size_bytes| size_bytes / u64::from(block_bytes);
    reply.statfs(
        to_block_count(statistics.capacity_bytes),
        to_block_count(statistics.free_bytes),
        to_block_count(statistics.available_bytes),
        statistics.inode_count + REPORTED_FREE_INODE_COUNT,
        REPORTED_FREE_INODE_COUNT,
        block_bytes,
        MAX_NAME_BYTES as u32,
        block_bytes,
    );
}

pub fn send_created_file(
    reply: ReplyCreate, (attributes, (handle, flags)): (Attributes, (FileHandle, FopenFlags)),
) {
    reply.created(
        &Duration::ZERO,
        &to_file_attr(&attributes),
        GENERATION,
        handle,
        flags,
    );
}
