//! Sends the results of successful requests to the kernel.

use std::time::Duration;

use fuser::{
    FileHandle, FopenFlags, Generation, ReplyAttr, ReplyCreate, ReplyEmpty, ReplyEntry, ReplyStatfs,
};
use shinglefs_client::{LeasedAttributes, SpaceStatistics};
use shinglefs_protocol::BLOCK_SIZE_BYTES;
use shinglefs_protocol::file::MAX_NAME_BYTES;

use crate::convert::{to_file_attr, to_ttl};
use crate::page_cache::PinnedAttributes;

/// Inode ids are never reused.
pub const GENERATION: Generation = Generation(0);
/// Inodes are limited by the shards' memory, not by a count.
const REPORTED_FREE_INODE_COUNT: u64 = 1 << 32;

pub fn send_empty(reply: ReplyEmpty, (): ()) {
    reply.ok();
}

pub fn send_new_entry(reply: ReplyEntry, pinned: impl Into<PinnedAttributes>) {
    let pinned = pinned.into();
    reply.entry(
        &Duration::ZERO,
        &to_file_attr(&pinned.attributes),
        GENERATION,
    );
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
    reply: ReplyCreate, (pinned, (handle, flags)): (PinnedAttributes, (FileHandle, FopenFlags)),
) {
    reply.created(
        &Duration::ZERO,
        &to_file_attr(&pinned.attributes),
        GENERATION,
        handle,
        flags,
    );
}
