//! Encodes `fuse_entry_out`. fuser has one field for the node id and `st_ino`, which differ here.

use std::time::Duration;

use bytes::BufMut;
use fuser::{FileAttr, FileType, INodeNo, ReplyData, ReplyEntry};
use shinglefs_protocol::file::Timestamp;

use crate::convert::GENERATION;

const ENTRY_OUT_BYTES: usize = 128;

fn get_type_bits(kind: FileType) -> u32 {
    match kind {
        FileType::RegularFile => libc::S_IFREG,
        FileType::Directory => libc::S_IFDIR,
        FileType::Symlink => libc::S_IFLNK,
        FileType::NamedPipe => libc::S_IFIFO,
        FileType::Socket => libc::S_IFSOCK,
        FileType::CharDevice => libc::S_IFCHR,
        FileType::BlockDevice => libc::S_IFBLK,
    }
}

/// `ttls` are those of the name and of `attributes`.
pub fn send_entry_reply(
    reply: ReplyEntry, node: INodeNo, attributes: &FileAttr, ttls: [Duration; 2],
) {
    let times = [attributes.atime, attributes.mtime, attributes.ctime].map(Timestamp::from);
    let mut buffer = [0; ENTRY_OUT_BYTES];
    let mut output = &mut buffer[..];
    for value in [node.0, GENERATION.0]
        .into_iter()
        .chain(ttls.map(|ttl| ttl.as_secs()))
    {
        output.put_u64_ne(value);
    }
    for ttl in ttls {
        output.put_u32_ne(ttl.subsec_nanos());
    }
    for value in [attributes.ino.0, attributes.size, attributes.blocks] {
        output.put_u64_ne(value);
    }
    for time in times {
        output.put_i64_ne(time.seconds);
    }
    let mode = get_type_bits(attributes.kind) | u32::from(attributes.perm);
    let FileAttr {
        nlink,
        uid,
        gid,
        rdev,
        blksize,
        ..
    } = *attributes;
    let nanoseconds = times.map(|time| time.nanoseconds).into_iter();
    for value in nanoseconds.chain([mode, nlink, uid, gid, rdev, blksize]) {
        output.put_u32_ne(value);
    }
    // SAFETY: in the pinned version of fuser, the only field of both types is a `ReplyRaw`.
    unsafe { std::mem::transmute::<ReplyEntry, ReplyData>(reply) }.data(&buffer);
}
