//! Decides which removals of a directory a restore may undo without asking.
//!
//! The absence of a file can have a meaning: an unlink commits a SQLite transaction and releases a
//! lock file. The trash does not record why a file was removed, so signs of such work are used.

use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{Attributes, DirectoryEntry, FileKind};
use shinglefs_protocol::trash::TrashEntry;

/// A write that precedes a removal by more than this is unrelated to it.
const MAX_WRITE_AGE: Duration = Duration::from_secs(60);

/// Why a restore of a tree leaves a removed entry out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Omission {
    NameExists,
    /// A directory whose name was removed again later.
    NameRemovedAgain,
    /// Another kind of entry whose name was removed again later.
    EarlierFile,
    /// Its name recurs or extends another file's name, and one of the two was written just before its removal.
    TemporaryFile,
    /// A program was writing to a file that remains in its directory.
    ActiveDirectory,
}

impl Omission {
    /// Whether the entry can be restored only under another name.
    pub fn is_name_taken(self) -> bool {
        matches!(
            self,
            Self::NameExists | Self::NameRemovedAgain | Self::EarlierFile
        )
    }
}

/// Returns, for each name that `removed_entries` has with several files, the last removal of an earlier
/// one that was not empty.
pub(crate) fn list_earlier_files<'a>(
    removed_entries: &'a [TrashEntry],
    attributes: &BTreeMap<InodeId, Option<Attributes>>,
) -> Vec<&'a TrashEntry> {
    let (mut last_targets, mut files) = (BTreeMap::new(), BTreeMap::new());
    for entry in removed_entries.iter().rev() {
        if *last_targets.entry(&entry.name).or_insert(entry.target) != entry.target
            && entry.target.kind != FileKind::Directory
            && !entry.name.is_empty()
            && attributes[&entry.target.inode].is_none_or(|file| file.size_bytes > 0)
        {
            files.entry(&entry.name).or_insert(entry);
        }
    }
    files.into_values().collect()
}

/// Returns the last of `removed_entries`, which are sorted by time, for each name.
pub(crate) fn classify_removals(
    removed_entries: &[TrashEntry],
    live_entries: &[DirectoryEntry],
    attributes: &BTreeMap<InodeId, Option<Attributes>>,
) -> Vec<(TrashEntry, Option<Omission>)> {
    let get_file_times_ns = |inode| {
        let file = attributes
            .get(&inode)?
            .filter(|file| file.kind == FileKind::Regular)?;
        Some(
            [file.modification_time, file.change_time]
                .map(|time| time.to_nanoseconds().max(0) as u64),
        )
    };
    let mut removals = BTreeMap::<&[u8], Vec<&TrashEntry>>::new();
    for entry in removed_entries {
        removals.entry(&entry.name).or_default().push(entry);
    }
    let live_inodes = BTreeMap::from_iter(
        live_entries
            .iter()
            .map(|entry| (&entry.name[..], entry.target.inode)),
    );
    let newest_live_times_ns = live_inodes
        .values()
        .filter_map(|&inode| get_file_times_ns(inode))
        .max();
    let find_omission = |entry: &TrashEntry, is_recurring: bool| {
        let name = &entry.name[..];
        if live_inodes.contains_key(name) {
            return Some(Omission::NameExists);
        }
        let [write_time_ns, _] = get_file_times_ns(entry.target.inode)?;
        let start_ns = entry
            .time_ns
            .saturating_sub(MAX_WRITE_AGE.as_nanos() as u64);
        let find_surviving_inode = |stem: &[u8]| {
            let removal = (removals.get(stem).and_then(|entries| entries.last()))
                .filter(|other| other.time_ns > entry.time_ns);
            (live_inodes.get(stem).copied()).or(removal.map(|other| other.target.inode))
        };
        let is_recent = write_time_ns >= start_ns;
        let extends_active_name = (1..name.len())
            .filter(|&index| name[index].is_ascii_punctuation())
            .filter_map(|index| find_surviving_inode(&name[..index]))
            .any(|inode| {
                is_recent || get_file_times_ns(inode).is_some_and(|times| times[0] >= start_ns)
            });
        if (is_recent && is_recurring) || extends_active_name {
            return Some(Omission::TemporaryFile);
        }
        // A file that an earlier restore has brought back has only a later change time.
        let [write_time_ns, change_time_ns] = newest_live_times_ns?;
        (write_time_ns >= start_ns && !(write_time_ns..change_time_ns).contains(&entry.time_ns))
            .then_some(Omission::ActiveDirectory)
    };
    Vec::from_iter(removals.values().map(|entries| {
        let entry = entries[entries.len() - 1];
        (entry.clone(), find_omission(entry, entries.len() > 1))
    }))
}
