//! Snapshots: a sequence of records, cut into chunks at record boundaries.
//!
//! The encoder owns an O(1) clone of the state, so the shard keeps serving meanwhile. Derived
//! fields are not stored; restoring a record rebuilds its part of them.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::EntryTarget;
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::{Error, InodeId, Result, SessionId, ShardId, codec};

use super::entries::{Directory, Entry};
use super::extents::ExtentLocation;
use super::inode::{Inode, MANY_EXTENTS_COUNT};
use super::intents::Intent;
use super::locks::HeldLock;
use super::sessions::Session;
use super::{Counters, RequestResult, ShardState, ZoneTask};
use crate::transaction::TransactionId;

/// A chunk ends with the first record that takes it above this size.
const CHUNK_SIZE_BYTES: usize = 896 << 10;

#[derive(Serialize, Deserialize)]
enum Record {
    Counters(Counters),
    Inode(InodeId, Inode),
    Entry(InodeId, u64, Bytes, EntryTarget),
    Extent(InodeId, u64, ExtentLocation),
    Directory(InodeId, Arc<Directory>),
    Symlink(InodeId, Bytes),
    Xattrs(InodeId, Arc<Vec<(Bytes, Bytes)>>),
    Locks(InodeId, Arc<Vec<HeldLock>>),
    Segment(Arc<Segment>),
    ZoneTask(ColumnLocation, ZoneTask),
    Session(SessionId, Session),
    Result((SessionId, u64), RequestResult),
    Intent(TransactionId, Arc<Intent>),
    Decision(TransactionId, Vec<(ShardId, u64)>),
}

impl ShardState {
    fn into_records(self) -> impl Iterator<Item = Record> + Send {
        let inodes = self.inodes.into_items();
        let entries = self.entries.into_items().map(|((parent, cookie), entry)| {
            Record::Entry(
                parent,
                cookie,
                Bytes::copy_from_slice(entry.name()),
                entry.target(),
            )
        });
        let extents = self.extents.into_items();
        let directories = self.directories.into_iter();
        let tasks = self.zone_tasks.into_iter();
        std::iter::once(Record::Counters(self.counters))
            .chain(inodes.map(|(id, inode)| Record::Inode(id, inode)))
            .chain(entries)
            .chain(extents.map(|((id, offset), location)| Record::Extent(id, offset, location)))
            .chain(directories.map(|(id, directory)| Record::Directory(id, directory)))
            .chain(
                self.symlinks
                    .into_iter()
                    .map(|(id, target)| Record::Symlink(id, target)),
            )
            .chain(
                self.xattrs
                    .into_iter()
                    .map(|(id, xattrs)| Record::Xattrs(id, xattrs)),
            )
            .chain(
                self.locks
                    .into_iter()
                    .map(|(id, locks)| Record::Locks(id, locks)),
            )
            .chain(
                self.segments
                    .into_iter()
                    .map(|(_, segment)| Record::Segment(segment)),
            )
            .chain(tasks.map(|(location, task)| Record::ZoneTask(location, task)))
            .chain(
                self.sessions
                    .into_iter()
                    .map(|(id, session)| Record::Session(id, session)),
            )
            .chain(
                self.results
                    .into_iter()
                    .map(|(key, result)| Record::Result(key, result)),
            )
            .chain(
                self.intents
                    .into_iter()
                    .map(|(id, intent)| Record::Intent(id, intent)),
            )
            .chain(
                self.decisions
                    .into_iter()
                    .map(|(id, votes)| Record::Decision(id, votes)),
            )
    }

    pub(super) fn encode_chunks(self) -> impl Iterator<Item = Vec<u8>> + Send {
        let mut records = self.into_records();
        std::iter::from_fn(move || {
            let mut chunk = Vec::new();
            while chunk.len() < CHUNK_SIZE_BYTES
                && let Some(record) = records.next()
            {
                codec::encode_into(&mut chunk, &record);
            }
            (!chunk.is_empty()).then_some(chunk)
        })
    }

    pub(super) fn restore_records(&mut self, chunk: &[u8]) -> Result<()> {
        let mut deserializer = rmp_serde::Deserializer::new(chunk);
        while !deserializer.get_ref().is_empty() {
            let record = Record::deserialize(&mut deserializer).map_err(|error| {
                let reason = format!("cannot decode a snapshot record of {}: {error}", self.shard);
                Error::InvalidRequest { reason }
            })?;
            self.restore_record(record);
        }
        Ok(())
    }

    fn restore_record(&mut self, record: Record) {
        match record {
            Record::Counters(counters) => self.counters = counters,
            Record::Inode(id, inode) => {
                if inode.link_count == 0 {
                    self.orphans.insert(id);
                }
                if inode.extent_count >= MANY_EXTENTS_COUNT {
                    self.many_extent_inodes.insert(id);
                }
                self.inodes.insert(id, inode);
            }
            Record::Entry(parent, cookie, name, target) => {
                self.insert_entry(parent, cookie, Entry::new(&name, target));
            }
            Record::Extent(id, offset, location) => {
                self.segment_index
                    .insert((location.stripe.segment, id, offset), ());
                self.extents.insert((id, offset), location);
            }
            Record::Directory(id, directory) => _ = self.directories.insert(id, directory),
            Record::Symlink(id, target) => self.insert_symlink(id, target),
            Record::Xattrs(id, xattrs) => self.store_xattrs(id, Arc::unwrap_or_clone(xattrs)),
            Record::Locks(id, locks) => self.store_locks(id, Arc::unwrap_or_clone(locks)),
            Record::Segment(segment) => self.insert_segment(segment),
            Record::ZoneTask(location, task) => _ = self.zone_tasks.insert(location, task),
            Record::Session(id, session) => _ = self.sessions.insert(id, session),
            Record::Result(key, result) => self.insert_result(key, result),
            Record::Intent(id, intent) => self.insert_intent(id, intent),
            Record::Decision(id, votes) => _ = self.decisions.insert(id, votes),
        }
    }
}
