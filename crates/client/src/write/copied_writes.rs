//! Keeps the bytes that the kernel has copied into its pages for a write from being committed as stores.
//!
//! The kernel unlocks those pages before the write has its lease, and sends the write only after their write-back
//! in progress. So a write-back can have the write's bytes, which would conflict with the stores of another mount
//! that still maps them. It cannot wait for the write, because that mount's recall may wait for it. So the write
//! takes over its range of each write-back that is not yet being committed.
//!
//! Invariant: reads return those deferred bytes, and flushes wait for them, until the buffered write replaces them.
//! After any other outcome they are refused stores, because the kernel's copy may have overwritten earlier stores.

use std::collections::BTreeMap;
use std::ops::Range;

use shinglefs_protocol::Error;
use shinglefs_protocol::range_lease::intersect_ranges;

use super::file_state::FileState;
use super::records::DroppedPages;
use super::{FileBuffer, LockRequirement, PagePart, Registration};
use crate::Record;

/// Those of one file, by the order of their arrival.
#[derive(Default)]
pub(super) struct CopiedWrites {
    writes: BTreeMap<u64, Deferral>,
    next_id: u64,
    /// The writes that have ended with deferred parts.
    finished_deferral_count: u64,
}

/// What write-backs have deferred to one write.
#[derive(Default)]
struct Deferral {
    range: Range<u64>,
    /// Oldest first.
    parts: Vec<PagePart>,
    /// Those of the write-backs.
    locks: Vec<LockRequirement>,
    /// Present if there are `parts`.
    record: Record,
}

impl CopiedWrites {
    pub fn has_parts(&self) -> bool {
        self.writes.values().any(|write| !write.parts.is_empty())
    }

    /// Returns the deferred parts that overlap `range`, oldest first.
    pub fn list_parts(&self, range: &Range<u64>) -> impl Iterator<Item = PagePart> {
        (self.writes.values().flat_map(|write| &write.parts))
            .filter(|part| intersect_ranges(&part.range, range).is_some())
            .cloned()
    }
}

/// Removes the bytes of `range` from `parts`, and returns them.
pub(super) fn take_range(parts: &mut Vec<PagePart>, range: &Range<u64>) -> Vec<PagePart> {
    let mut taken_parts = Vec::new();
    for part in std::mem::take(parts) {
        let clip_part = |range: Range<u64>| {
            let range = intersect_ranges(&part.range, &range)?;
            Some(PagePart {
                range,
                ..part.clone()
            })
        };
        parts.extend(
            [0..range.start, range.end..u64::MAX]
                .into_iter()
                .filter_map(clip_part),
        );
        taken_parts.extend(clip_part(range.clone()));
    }
    taken_parts
}

impl FileState {
    /// Gives the copied write `id` its `parts`, which precede its other ones if they `are_oldest`.
    fn defer_parts(
        &mut self,
        registration: &Registration,
        id: u64,
        parts: Vec<PagePart>,
        are_oldest: bool,
    ) {
        let write = self.copied_writes.writes.get_mut(&id);
        let Some(write) = write.filter(|_| !parts.is_empty()) else {
            return;
        };
        let index = if are_oldest { 0 } else { write.parts.len() };
        write.parts.splice(index..index, parts);
        write.locks = Vec::from_iter(self.required_locks.values().cloned());
        let (records, Range { start, end }) = (&registration.shard.context.records, &write.range);
        write.record = records.add_record(&DroppedPages(registration.inode), [*start, *end, 0]);
    }

    fn end_copied_write(&mut self, id: u64) -> Option<Deferral> {
        let write = self.copied_writes.writes.remove(&id)?;
        if !write.parts.is_empty() {
            self.copied_writes.finished_deferral_count += 1;
            self.progressed.notify_waiters();
        }
        Some(write)
    }
}

impl FileBuffer {
    /// Returns the write's id, for one of the next two methods.
    pub(crate) fn add_copied_write(&self, range: Range<u64>) -> u64 {
        self.access_file(|file| {
            let (parts, table) = (file.take_unsent_parts(&range), &mut file.copied_writes);
            let id = table.next_id;
            table.next_id += 1;
            table.writes.insert(
                id,
                Deferral {
                    range,
                    ..Deferral::default()
                },
            );
            file.defer_parts(&self.0, id, parts, true);
            id
        })
    }

    pub(crate) fn discard_deferred_parts(&self, id: u64) {
        (self.0.shard).change_file(self.0.inode, |file| file.end_copied_write(id));
    }

    /// Returns whether the write `id` had any with stores.
    pub(crate) fn refuse_deferred_parts(&self, id: u64) -> bool {
        let Registration { shard, inode, .. } = &*self.0;
        // The result has a record, which must last until that of the file has been updated.
        let refusal = shard.change_file(*inode, |file| {
            let mut write = file.end_copied_write(id)?;
            write
                .parts
                .retain(|part| part.find_stored_range().is_some());
            (!write.parts.is_empty()).then(|| {
                let reason = "a write to mapped pages has failed during their write-back".into();
                (file.record).create_record(&shard.context.records, *inode);
                file.refuse_parts(&write.parts, Error::Unavailable { reason });
                write
            })
        });
        refusal.flatten().is_some()
    }

    /// Moves what the copied writes overlap of `parts` to them. Those of a failed commit `are_oldest`, and so
    /// also precede each buffered write.
    pub(crate) fn defer_copied_parts(&self, parts: &mut Vec<PagePart>, are_oldest: bool) {
        self.access_file(|file| {
            let writes = file.copied_writes.writes.iter();
            for (id, mut parts) in
                Vec::from_iter(writes.map(|(id, write)| (*id, take_range(parts, &write.range))))
            {
                for (range, _) in file
                    .list_ranges()
                    .filter(|(_, stores)| are_oldest && stores.is_none())
                {
                    take_range(&mut parts, &range);
                }
                file.defer_parts(&self.0, id, parts, are_oldest);
            }
        });
    }

    pub(crate) fn count_finished_deferrals(&self) -> u64 {
        self.access_file(|file| file.copied_writes.finished_deferral_count)
    }

    /// Waits until the parts that are deferred now have been replaced or refused. Returns that count then.
    pub(crate) async fn wait_for_deferrals(&self) -> u64 {
        let end_id = self.access_file(|file| file.copied_writes.next_id);
        let poll = |file: &mut FileState| {
            let table = &file.copied_writes;
            let mut writes = table.writes.range(..end_id);
            (writes.all(|(_, write)| write.parts.is_empty()))
                .then_some(table.finished_deferral_count)
        };
        self.0.shard.wait_for_file(self.0.inode, poll).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PAGE_BYTES;
    use crate::mmap::PageCopy;

    #[test]
    fn taken_range_splits_the_parts_that_it_overlaps() {
        let content = PageCopy::from_page([1; PAGE_BYTES]);
        let create_part = |range| PagePart {
            range,
            base: None,
            content: content.clone(),
        };
        let mut parts = Vec::from([0..4096, 4096..8192, 8192..9000].map(create_part));
        let taken_parts = take_range(&mut parts, &(4000..5000));
        assert!(taken_parts == [4000..4096, 4096..5000].map(create_part));
        assert!(parts == [0..4000, 5000..8192, 8192..9000].map(create_part));
    }
}
