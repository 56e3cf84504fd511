//! The written-back stores of one file that could not be committed, as for lack of space.
//!
//! The kernel may drop a page after any write-back, and no call reports that to the program. So the
//! stores stay here, where reads find them, until a flush commits them or the last handle is closed.
//!
//! Invariant: each part is newer than every buffered chunk that overlaps it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use shinglefs_protocol::range_lease::intersect_ranges;
use shinglefs_protocol::{Error, FileError, Result};

use super::file_state::FileState;
use super::{FileBuffer, PagePart, Registration, Stores, WritePosition};
use crate::PAGE_BYTES;

#[derive(Default)]
pub(crate) struct RefusedStores {
    /// The parts of each page, oldest first, by the page's offset.
    pages: BTreeMap<u64, VecDeque<RefusedPart>>,
    /// Rises when stores leave the buffer without a commit.
    refusal_count: u64,
    /// The cause of the latest refusal.
    error: Option<Error>,
}

#[derive(Clone)]
struct RefusedPart {
    part: PagePart,
    /// Whether it was in a commit that may have succeeded.
    is_in_doubt: bool,
}

/// Whether stores that failed with `error` may still be committed later.
pub(super) fn is_refusal(error: &Error) -> bool {
    match error {
        Error::File(error) => matches!(error, FileError::NoSpace | FileError::QuotaExceeded),
        error => !matches!(error, Error::SessionExpired { .. }),
    }
}

impl RefusedStores {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// Fails with the cause of the latest refusal unless all stores have left.
    pub fn check_empty(&self) -> Result<()> {
        self.fail_if(!self.is_empty())
    }

    pub fn refusal_count(&self) -> u64 {
        self.refusal_count
    }

    /// Fails if there have been more than `refusal_count` refusals.
    pub fn check_refusals(&self, refusal_count: u64) -> Result<()> {
        self.fail_if(self.refusal_count > refusal_count)
    }

    fn fail_if(&self, condition: bool) -> Result<()> {
        match &self.error {
            Some(error) if condition => Err(error.clone()),
            _ => Ok(()),
        }
    }

    pub(super) fn record_refusal(&mut self, error: Error) {
        self.refusal_count += 1;
        self.error = Some(error);
    }

    /// Adds a part that was buffered, and so precedes all others.
    pub(super) fn add_oldest_part(&mut self, part: PagePart, is_in_doubt: bool) {
        let parts = self.pages.entry(part.get_page_offset()).or_default();
        parts.reserve_exact(1);
        parts.push_front(RefusedPart { part, is_in_doubt });
    }

    fn add_newest_part(&mut self, part: PagePart) {
        let parts = self.pages.entry(part.get_page_offset()).or_default();
        match parts.back_mut() {
            Some(last) if !last.is_in_doubt && part.is_based_on(&last.part) => {
                last.part.content = part.content;
            }
            _ => {
                let is_in_doubt = false;
                parts.reserve_exact(1);
                parts.push_back(RefusedPart { part, is_in_doubt });
            }
        }
    }

    /// Returns the parts of the pages that overlap `range`, each page's oldest first.
    pub fn list_parts(&self, range: &Range<u64>) -> Vec<PagePart> {
        let pages = self.pages.range(to_page_offsets(range));
        (pages.flat_map(|(_, parts)| parts))
            .map(|refused| refused.part.clone())
            .collect()
    }

    /// Records that a later change has replaced or removed the bytes of `range`.
    pub fn remove_range(&mut self, range: &Range<u64>) {
        let clip_parts = |_: &u64, parts: &mut VecDeque<RefusedPart>| {
            for refused in std::mem::take(parts) {
                let Range { start, end } = refused.part.range;
                let rests = [start..end.min(range.start), start.max(range.end)..end];
                for rest in rests.into_iter().filter(|rest| !rest.is_empty()) {
                    let mut refused = refused.clone();
                    refused.part.range = rest;
                    parts.push_back(refused);
                }
            }
            parts.is_empty()
        };
        (self.pages.extract_if(to_page_offsets(range), clip_parts)).for_each(drop);
    }

    /// Returns the oldest parts of up to `max_count` of the first pages from `offset` on, as far as they are
    /// adjacent.
    fn list_first_parts(&self, offset: u64, max_count: usize) -> Option<Vec<PagePart>> {
        let pages = self.pages.range(offset..).take(max_count);
        let parts = Vec::from_iter(pages.map(|(_, parts)| parts[0].part.clone()));
        parts
            .chunk_by(PagePart::is_followed_by)
            .next()
            .map(Vec::from)
    }

    /// Returns `false`, and does nothing, unless `parts` are still the first ones.
    fn remove_first_parts(&mut self, parts: &[PagePart]) -> bool {
        let is_unchanged = self
            .list_first_parts(parts[0].get_page_offset(), parts.len())
            .as_deref()
            == Some(parts);
        for offset in (parts.iter().filter(|_| is_unchanged)).map(PagePart::get_page_offset) {
            let mut rest = self.pages.remove(&offset).expect("the page has a part");
            rest.pop_front();
            self.pages
                .extend((!rest.is_empty()).then_some((offset, rest)));
        }
        is_unchanged
    }
}

fn to_page_offsets(range: &Range<u64>) -> Range<u64> {
    range.start - range.start % PAGE_BYTES as u64..range.end
}

impl FileState {
    /// Keeps the invariant for a new write. Returns `false` if it has `stores` and has joined the refused ones.
    pub(super) fn order_after_refusals(
        &mut self,
        position: WritePosition,
        length_bytes: usize,
        stores: Option<&Stores>,
    ) -> bool {
        let Err(error) = self.refused_stores.check_empty() else {
            return true;
        };
        match (stores, position.get_offset()) {
            (Some(stores), _) => self.refuse_parts(&stores.parts, error),
            (None, Some(offset)) => {
                (self.refused_stores).remove_range(&(offset..offset + length_bytes as u64))
            }
            (None, None) => {}
        }
        stores.is_none()
    }

    /// Keeps the `parts` of a write-back that is refused with `error`.
    pub(super) fn refuse_parts(&mut self, parts: &[PagePart], error: Error) {
        self.refused_stores.error = Some(error.clone());
        let mut dropped_ranges = Vec::new();
        for part in parts.iter().cloned() {
            match is_refusal(&error) && !part.content.exceeds_memory_limit() {
                true => {
                    let Range { start, end } = part.range;
                    self.record.add_write(WritePosition::At(start), end - start);
                    self.refused_stores.add_newest_part(part);
                }
                false => dropped_ranges.push(part.range),
            }
        }
        if !dropped_ranges.is_empty() {
            self.record_drop(dropped_ranges, error);
        }
    }

    /// Drops the refused stores in `range`, whose lease ends.
    pub(super) fn drop_refused_range(&mut self, range: &Range<u64>) {
        let Err(error) = self.refused_stores.check_empty() else {
            return;
        };
        let parts = self.refused_stores.list_parts(range).into_iter();
        let stored_ranges = Vec::from_iter(parts.filter_map(|mut part| {
            part.range = intersect_ranges(&part.range, range)?;
            part.find_stored_range()
        }));
        self.refused_stores.remove_range(range);
        if !stored_ranges.is_empty() {
            tracing::error!(
                ?range,
                "dropping refused stores to bytes that another mount changes"
            );
            self.record_drop(stored_ranges, error);
        }
    }

    pub(super) fn drop_refused_stores(&mut self) {
        if let Err(error) = self.refused_stores.check_empty() {
            let parts = self.refused_stores.list_parts(&(0..u64::MAX));
            self.refused_stores.pages.clear();
            self.refused_stores.record_refusal(error.clone());
            self.record_drop(parts.into_iter().map(|part| part.range).collect(), error);
        }
    }
}

impl FileBuffer {
    pub(crate) fn access_refused_stores<T>(
        &self,
        access: impl FnOnce(&mut RefusedStores) -> T,
    ) -> T {
        self.access_file(|file| access(&mut file.refused_stores))
    }

    /// Whether stores are buffered, refused or deferred.
    pub(crate) fn has_stores(&self) -> bool {
        self.access_file(|file| {
            file.has_buffered_stores()
                || !file.refused_stores.is_empty()
                || file.copied_writes.has_parts()
        })
    }

    /// Keeps the `parts` of a write-back that has failed with `error`, or records them as dropped.
    pub(crate) fn refuse_stores(&self, parts: &[PagePart], error: Error) {
        let Registration { shard, inode, .. } = &*self.0;
        shard.change_file(*inode, |file| {
            file.record.create_record(&shard.context.records, *inode);
            file.refuse_parts(parts, error);
        });
    }

    /// Call it when no handle is left that could read or flush them.
    pub(crate) fn drop_refused_stores(&self) {
        (self.0.shard).change_file(self.0.inode, FileState::drop_refused_stores);
    }

    /// Returns up to `max_count` adjacent parts from `offset` on, for [`Self::retry_stores`]. They agree in
    /// [`PagePart::changes_only_zeros`].
    pub(crate) fn list_refused_parts(
        &self,
        offset: u64,
        max_count: usize,
    ) -> Option<Vec<PagePart>> {
        let mut parts =
            self.access_refused_stores(|stores| stores.list_first_parts(offset, max_count))?;
        let changes_only_zeros = parts[0].changes_only_zeros();
        let end = (parts.iter()).position(|part| part.changes_only_zeros() != changes_only_zeros);
        parts.truncate(end.unwrap_or(max_count));
        Some(parts)
    }

    /// Moves `parts` back into the buffer, unless they have changed since they were listed.
    pub(crate) async fn retry_stores(&self, parts: Vec<PagePart>) -> Result<()> {
        let Registration { shard, inode, .. } = &*self.0;
        let read_part =
            |part: &PagePart| Some(part.content.read_page()?[part.get_indexes()].to_vec());
        let Some(data) = parts.iter().map(read_part).collect::<Option<Vec<_>>>() else {
            tracing::error!(%inode, "dropping refused stores, because their copies cannot be read");
            self.drop_refused_stores();
            return Ok(());
        };
        let (position, data) = (WritePosition::At(parts[0].range.start), data.concat());
        let permit = self.acquire_store_budget(&data).await;
        let (time, chunk_bytes) = (
            shard.context.get_time(),
            shard.context.parameters.max_cell_payload_bytes(),
        );
        shard.write_file(&self.0, |file| {
            if file.refused_stores.remove_first_parts(&parts) {
                // The file may have changed since. The version 0 makes the commit merge the parts.
                let stores = Some(Stores::new(parts, 0));
                file.push_small_write(position, &data, stores, time, permit, chunk_bytes);
                file.close_tail();
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mmap::PageCopy;

    /// Returns a part that changes all bytes of the first page from `base_byte` to `byte`.
    fn create_part(base_byte: u8, byte: u8) -> PagePart {
        PagePart {
            range: 0..PAGE_BYTES as u64,
            base: Some(PageCopy::from_page([base_byte; PAGE_BYTES])),
            content: PageCopy::from_page([byte; PAGE_BYTES]),
        }
    }

    #[test]
    fn successive_parts_are_combined_unless_one_may_be_committed() {
        let mut stores = RefusedStores::default();
        stores.add_oldest_part(create_part(0, 1), true);
        stores.add_newest_part(create_part(1, 2));
        stores.add_newest_part(create_part(2, 3));
        assert!(stores.list_parts(&(5..6)) == [create_part(0, 1), create_part(1, 3)]);
    }

    #[test]
    fn retry_skips_part_that_a_write_has_split() {
        let mut stores = RefusedStores::default();
        stores.add_newest_part(create_part(0, 1));
        let listed_parts = stores.list_first_parts(0, 16).unwrap();
        stores.remove_range(&(10..20));
        assert!(!stores.remove_first_parts(&listed_parts));
        for expected in [0..10, 20..PAGE_BYTES as u64] {
            let parts = stores.list_first_parts(0, 16).unwrap();
            assert!(parts[0].range == expected && stores.remove_first_parts(&parts));
        }
        assert!(stores.is_empty());
    }
}
