//! Directories and their entries.
//!
//! One map, ordered by parent and cookie, serves both lookups and listings. A cookie is 55 bits of
//! a keyed hash of the name, then 8 bits that separate colliding names. It never changes while its
//! entry exists, so a listing returns every surviving entry exactly once.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes as ByteSlice;
use shinglefs_protocol::file::{
    DirectoryEntry, DirectoryPage, EntryTarget, FileKind, MAX_NAME_BYTES, ReadDirectory, Timestamp,
};
use shinglefs_protocol::segment::Lifetime;
use shinglefs_protocol::{FileError, InodeId};
use siphasher::sip::SipHasher13;

use super::inodes::InodeTable;
use super::lifetime::LifetimeHistory;
use super::paged_map::{Page, PagedMap};
use super::row_sizes::{ENTRY_ROW_BYTES, TABLE_ROW_BYTES};
use crate::state::context::check_condition;
use crate::state::rules::RulesVersion;
use crate::transaction::NewInode;

/// The number of names in one directory that may have the same hash.
const BUCKET_SIZE: u64 = 256;
const MAX_INLINE_NAME_BYTES: usize = 29;
const MAX_PAGE_ENTRY_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    pub parent: InodeId,
    pub hash_seed: u64,
    pub entry_count: u64,
    pub history: LifetimeHistory,
    /// The removal time of its last entry that the trash has purged, or 0.
    #[serde(default)]
    pub purged_time_ns: u64,
    /// The modification time with which it last returned from the trash, from the rules `V8` on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_time_ns: Option<i64>,
}

impl Directory {
    fn get_first_cookie(&self, name: &[u8]) -> u64 {
        let hash = SipHasher13::new_with_keys(self.hash_seed, 0).hash(name) >> 1;
        (hash - hash % BUCKET_SIZE).max(BUCKET_SIZE)
    }
}

/// The variants repeat `inode` and `kind` so that no byte is padding.
#[derive(Clone)]
pub enum Entry {
    Inline {
        inode: InodeId,
        kind: FileKind,
        name_length: u8,
        name: [u8; MAX_INLINE_NAME_BYTES],
    },
    Allocated {
        inode: InodeId,
        kind: FileKind,
        name: Arc<[u8]>,
    },
}

const _: () = assert!(size_of::<Entry>() == 40);

impl Entry {
    pub fn new(name: &[u8], EntryTarget { inode, kind }: EntryTarget) -> Self {
        if name.len() > MAX_INLINE_NAME_BYTES {
            return Self::Allocated {
                inode,
                kind,
                name: name.into(),
            };
        }
        let mut buffer = [0; MAX_INLINE_NAME_BYTES];
        buffer[..name.len()].copy_from_slice(name);
        Self::Inline {
            inode,
            kind,
            name_length: name.len() as u8,
            name: buffer,
        }
    }

    pub fn name(&self) -> &[u8] {
        match self {
            Self::Inline {
                name, name_length, ..
            } => &name[..usize::from(*name_length)],
            Self::Allocated { name, .. } => name,
        }
    }

    pub fn target(&self) -> EntryTarget {
        let (Self::Inline { inode, kind, .. } | Self::Allocated { inode, kind, .. }) = *self;
        EntryTarget { inode, kind }
    }

    pub fn estimate_heap_bytes(&self) -> u64 {
        match self {
            Self::Inline { .. } => 0,
            Self::Allocated { name, .. } => name.len() as u64 + 32,
        }
    }
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (ByteSlice::new(self.name()), self.target()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (name, target) = <(&ByteSlice, EntryTarget)>::deserialize(deserializer)?;
        Ok(Self::new(name, target))
    }
}

pub fn validate_name(name: &[u8]) -> Result<(), FileError> {
    check_condition(name.len() <= MAX_NAME_BYTES, FileError::NameTooLong)?;
    let is_reserved = matches!(name, b"" | b"." | b"..");
    let has_separator = name.iter().any(|byte| matches!(byte, b'/' | 0));
    check_condition(!is_reserved && !has_separator, FileError::InvalidArgument)
}

pub fn is_directory(target: Option<EntryTarget>) -> bool {
    target.is_some_and(|target| target.kind == FileKind::Directory)
}

type EntryMap = PagedMap<(InodeId, u64), Entry>;

#[derive(Clone, Default)]
pub struct DirectoryTable {
    directories: OrdMap<InodeId, Arc<Directory>>,
    /// By parent and cookie.
    entries: EntryMap,
    /// Derived: the directories without an entry.
    empty_directory_count: u64,
    /// Derived: the memory of long names.
    variable_bytes: u64,
}

impl DirectoryTable {
    pub fn estimate_memory_bytes(&self) -> u64 {
        self.entries.len() as u64 * ENTRY_ROW_BYTES
            + self.directories.len() as u64 * TABLE_ROW_BYTES
            + self.variable_bytes
    }

    pub fn directories(&self) -> &OrdMap<InodeId, Arc<Directory>> {
        &self.directories
    }

    pub fn entries(&self) -> &EntryMap {
        &self.entries
    }

    pub fn empty_directory_count(&self) -> u64 {
        self.empty_directory_count
    }

    pub fn has_directory(&self, inode: InodeId) -> bool {
        self.directories.contains_key(&inode)
    }

    fn get_directory_mut(&mut self, inode: InodeId) -> Option<&mut Directory> {
        self.directories.get_mut(&inode).map(Arc::make_mut)
    }

    pub fn create_directory(&mut self, inode: InodeId, template: &NewInode) {
        let directory = Directory {
            parent: template.parent,
            hash_seed: template.hash_seed,
            entry_count: 0,
            purged_time_ns: 0,
            restored_time_ns: None,
            history: LifetimeHistory::new(template.lifetime, template.time.seconds),
        };
        self.insert_directory(inode, Arc::new(directory));
    }

    pub fn remove_directory(&mut self, inode: InodeId) -> Option<Arc<Directory>> {
        let directory = self.directories.remove(&inode)?;
        self.empty_directory_count -= u64::from(directory.entry_count == 0);
        Some(directory)
    }

    /// Returns whether `inode` is an empty directory, and does nothing otherwise.
    pub fn seed_empty_directory(&mut self, inode: InodeId, hash_seed: u64) -> bool {
        let directory = self
            .get_directory_mut(inode)
            .filter(|found| found.entry_count == 0);
        directory.map(|found| found.hash_seed = hash_seed).is_some()
    }

    /// Does nothing unless `inode` is a directory.
    pub fn set_parent(&mut self, inode: InodeId, parent: InodeId) {
        if let Some(directory) = self.get_directory_mut(inode) {
            directory.parent = parent;
        }
    }

    /// Returns whether `inode` is a directory, and does nothing otherwise.
    pub fn set_purged_time(&mut self, inode: InodeId, time_ns: u64) -> bool {
        self.get_directory_mut(inode)
            .map(|found| found.purged_time_ns = time_ns)
            .is_some()
    }

    /// Returns the modification time of a restored directory that only restores have changed since.
    pub fn find_restored_time(&self, inodes: &InodeTable, inode: InodeId) -> Option<i64> {
        let time_ns = inodes.get_inode(inode).ok()?.modification_time_ns;
        (self.directories.get(&inode)?.restored_time_ns)
            .filter(|&restored_ns| restored_ns == time_ns)
    }

    /// Sets the modification time of `inode`. Does nothing unless it is a directory.
    pub fn set_restored_time(&mut self, inodes: &mut InodeTable, inode: InodeId, time_ns: i64) {
        if let Some(directory) = self.get_directory_mut(inode) {
            directory.restored_time_ns = Some(time_ns);
            let record = inodes
                .find_inode_mut(inode)
                .expect("a directory has an inode");
            record.modification_time_ns = time_ns;
        }
    }

    pub fn record_file_deletion(&mut self, parent: InodeId, age_ms: i64, time: Timestamp) {
        if let Some(directory) = self.get_directory_mut(parent) {
            directory
                .history
                .record_file_deletion(age_ms, directory.entry_count, time.seconds);
        }
    }

    /// Returns the lifetime of the files that are created in `directory` at `time`.
    pub fn infer_lifetime(
        &self,
        inodes: &InodeTable,
        directory: InodeId,
        time: Timestamp,
    ) -> Lifetime {
        inodes
            .find_lifetime_override(directory)
            .or_else(|| {
                Some(
                    self.directories
                        .get(&directory)?
                        .history
                        .get_lifetime(time.seconds),
                )
            })
            .unwrap_or_default()
    }

    pub fn record_young_directory(
        &mut self,
        inodes: &InodeTable,
        parent: InodeId,
        time: Timestamp,
    ) {
        let link_count = inodes.get_inode(parent).map_or(0, |inode| inode.link_count);
        if let Some(directory) = self.get_directory_mut(parent) {
            let remaining_count = link_count.saturating_sub(2).into();
            directory
                .history
                .record_young_directory(remaining_count, time.seconds);
        }
    }

    pub fn is_young_directory(&self, inode: InodeId, time: Timestamp) -> bool {
        self.directories
            .get(&inode)
            .is_some_and(|found| found.history.is_young(time.seconds))
    }

    pub fn into_rows(self) -> (OrdMap<InodeId, Arc<Directory>>, EntryMap) {
        (self.directories, self.entries)
    }

    /// Returns whether the page is valid.
    pub fn restore_page(&mut self, page: Page<(InodeId, u64), Entry>) -> bool {
        for (_, entry) in page.items.iter() {
            self.variable_bytes += entry.estimate_heap_bytes();
        }
        self.entries.append_page(page)
    }

    pub fn get_directory(
        &self,
        inodes: &InodeTable,
        inode: InodeId,
    ) -> Result<&Directory, FileError> {
        match self.directories.get(&inode) {
            Some(directory) => Ok(directory),
            None => inodes.get_inode(inode).and(Err(FileError::NotDirectory)),
        }
    }

    pub fn insert_directory(&mut self, inode: InodeId, directory: Arc<Directory>) {
        self.empty_directory_count += u64::from(directory.entry_count == 0);
        if let Some(replaced) = self.directories.insert(inode, directory) {
            self.empty_directory_count -= u64::from(replaced.entry_count == 0);
        }
    }

    /// Returns 0 unless `directory` is a directory of this shard.
    pub fn count_entries(&self, directory: InodeId) -> u64 {
        (self.directories.get(&directory)).map_or(0, |found| found.entry_count)
    }

    /// Returns the cookie and target of `name`, or else an unused cookie for it.
    fn search_entry(
        &self,
        inodes: &InodeTable,
        parent: InodeId,
        name: &[u8],
    ) -> Result<(u64, Option<EntryTarget>), FileError> {
        validate_name(name)?;
        let first_cookie = self.get_directory(inodes, parent)?.get_first_cookie(name);
        let end_cookie = first_cookie + BUCKET_SIZE;
        let mut unused_cookie = first_cookie;
        let following = self.entries.iter_from((parent, first_cookie));
        for ((_, cookie), entry) in following.take_while(|(key, _)| *key < (parent, end_cookie)) {
            if entry.name() == name {
                return Ok((*cookie, Some(entry.target())));
            }
            if *cookie == unused_cookie {
                unused_cookie += 1;
            }
        }
        check_condition(unused_cookie < end_cookie, FileError::NoSpace)?;
        Ok((unused_cookie, None))
    }

    pub fn find_entry(
        &self,
        inodes: &InodeTable,
        parent: InodeId,
        name: &[u8],
    ) -> Result<Option<EntryTarget>, FileError> {
        Ok(self.search_entry(inodes, parent, name)?.1)
    }

    pub fn find_name(&self, parent: InodeId, inode: InodeId) -> Option<Bytes> {
        (self.entries.iter_from((parent, 0)))
            .take_while(|(key, _)| key.0 == parent)
            .find(|(_, entry)| entry.target().inode == inode)
            .map(|(_, entry)| Bytes::copy_from_slice(entry.name()))
    }

    pub fn insert_entry(&mut self, parent: InodeId, cookie: u64, entry: Entry) {
        self.variable_bytes += entry.estimate_heap_bytes();
        if let Some(replaced) = self.entries.insert((parent, cookie), entry) {
            self.variable_bytes -= replaced.estimate_heap_bytes();
        }
    }

    /// Creates, replaces or removes a validated entry, and updates its directory.
    pub fn set_entry(
        &mut self,
        inodes: &mut InodeTable,
        rules_version: RulesVersion,
        parent: InodeId,
        name: &[u8],
        target: Option<EntryTarget>,
        time: Timestamp,
    ) {
        let (cookie, previous) = self
            .search_entry(inodes, parent, name)
            .expect("the entry was validated");
        if let Some(target) = target {
            self.insert_entry(parent, cookie, Entry::new(name, target));
        } else if let Some(removed) = self.entries.remove(&(parent, cookie)) {
            self.variable_bytes -= removed.estimate_heap_bytes();
        }
        let directory = self
            .get_directory_mut(parent)
            .expect("the parent was validated");
        let was_empty = directory.entry_count == 0;
        directory.entry_count += u64::from(target.is_some());
        directory.entry_count -= u64::from(previous.is_some());
        let is_empty = directory.entry_count == 0;
        self.empty_directory_count += u64::from(is_empty);
        self.empty_directory_count -= u64::from(was_empty);
        let inode = inodes.touch_inode(parent, time, rules_version);
        inode.modification_time_ns = time.to_nanoseconds();
        inode.link_count += u32::from(is_directory(target));
        inode.link_count -= u32::from(is_directory(previous));
    }

    pub fn read_directory(
        &self,
        inodes: &InodeTable,
        request: &ReadDirectory,
    ) -> Result<DirectoryPage, FileError> {
        let parent = self.get_directory(inodes, request.directory)?.parent;
        let mut remaining = self
            .entries
            .iter_from((request.directory, request.after_cookie.saturating_add(1)))
            .take_while(|((directory, _), _)| *directory == request.directory)
            .map(|((_, cookie), entry)| DirectoryEntry {
                cookie: *cookie,
                name: Bytes::copy_from_slice(entry.name()),
                target: entry.target(),
            });
        let entries = remaining.by_ref().take(MAX_PAGE_ENTRY_COUNT).collect();
        Ok(DirectoryPage {
            parent,
            entries,
            is_last: remaining.next().is_none(),
        })
    }
}
