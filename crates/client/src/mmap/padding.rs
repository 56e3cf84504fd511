//! The bytes of cached pages that the kernel may have zeroed.
//!
//! The kernel pads a short fill with zeros, and zeroes a page in place from a size that it has had.
//! A write-back shows no difference between those zeros and stores, so it commits no zero in padding.

use std::ops::Range;

use rangemap::RangeSet;

use super::merge::Page;

#[derive(Default)]
pub(super) struct Padding(RangeSet<u64>);

/// The padding of one written-back page.
#[derive(Default, Debug, PartialEq)]
pub(super) struct PaddingComparison {
    /// The bytes that must not be committed: all but the stores of other values than zero.
    pub omitted_ranges: RangeSet<u64>,
    /// Spans those that have become zeros, and so may be stores.
    pub ambiguous_range: Option<Range<u64>>,
}

impl Padding {
    pub fn add_range(&mut self, range: Range<u64>) {
        self.0.extend((!range.is_empty()).then_some(range));
    }

    /// Call it when a fill or a write replaces `range`.
    pub fn remove_range(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.0.remove(range);
        }
    }

    pub fn retain_ranges(&mut self, is_retained: impl Fn(&Range<u64>) -> bool) {
        self.0 = (std::mem::take(&mut self.0).into_iter().filter(is_retained)).collect();
    }

    /// Compares the written-back `page` at `offset` with its base, which it reads only if there is padding.
    pub fn compare_page(
        &self,
        offset: u64,
        page: &[u8],
        read_base: impl FnOnce() -> Option<Page>,
    ) -> PaddingComparison {
        let (range, mut comparison) = (
            offset..offset + page.len() as u64,
            PaddingComparison::default(),
        );
        let base = self.0.overlaps(&range).then(read_base).flatten();
        for padding in self.0.overlapping(&range) {
            for byte_offset in padding.start.max(range.start)..padding.end.min(range.end) {
                let index = (byte_offset - offset) as usize;
                let base_byte = base.as_ref().map_or(0, |base| base[index]);
                if page[index] == 0 || page[index] == base_byte {
                    (comparison.omitted_ranges).insert(byte_offset..byte_offset + 1);
                }
                if page[index] == 0 && base_byte != 0 {
                    let ambiguous_range = &mut comparison.ambiguous_range;
                    ambiguous_range.get_or_insert(byte_offset..0).end = byte_offset + 1;
                }
            }
        }
        comparison
    }
}

#[cfg(test)]
mod tests {
    use super::super::merge::pad_page;
    use super::*;

    const OFFSET: u64 = 8192;

    fn compare_page(base: &[u8], page: &[u8]) -> (Vec<Range<u64>>, Option<Range<u64>>) {
        let mut padding = Padding::default();
        padding.add_range(OFFSET + 2..OFFSET + 4096);
        let comparison = padding.compare_page(OFFSET, page, || Some(pad_page(base)));
        let to_indexes = |range: Range<u64>| range.start - OFFSET..range.end - OFFSET;
        (
            Vec::from_iter(comparison.omitted_ranges.into_iter().map(to_indexes)),
            comparison.ambiguous_range.map(to_indexes),
        )
    }

    #[test]
    fn only_stores_of_other_values_than_zero_are_committed_in_padding() {
        let actual = compare_page(b"ab\0\0\0f", b"\0\0\0X\0f");
        assert_eq!(actual, (vec![2..3, 4..6], None));
    }

    #[test]
    fn zeroed_data_in_padding_is_omitted_and_ambiguous() {
        let actual = compare_page(b"abcd\0fg", b"ab\0X\0\0g");
        assert_eq!(actual, (vec![2..3, 4..7], Some(2..6)));
    }
}
