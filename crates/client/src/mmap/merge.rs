//! The three-way merge of a mapped page. It does no I/O.

use std::ops::Range;

use twox_hash::XxHash3_64;

/// The unit of a merge. Every kernel's page size is a multiple of it.
pub const PAGE_BYTES: usize = 4096;

pub(crate) type Page = [u8; PAGE_BYTES];

pub(super) fn pad_page(content: &[u8]) -> Page {
    let mut page = [0; PAGE_BYTES];
    page[..content.len()].copy_from_slice(content);
    page
}

pub(super) fn hash_page(page: &Page) -> u64 {
    XxHash3_64::oneshot(page)
}

/// Returns the fewest ranges that contain every change of `stored` and no other change of
/// `committed`, or `None` if they gave one byte different values.
pub(super) fn list_changed_ranges(
    base: &[u8],
    stored: &[u8],
    committed: &[u8],
) -> Option<Vec<Range<usize>>> {
    let (mut ranges, mut is_separated) = (Vec::<Range<usize>>::new(), true);
    for (index, &base_byte) in base.iter().enumerate() {
        match (stored[index] != base_byte, committed[index] != base_byte) {
            (true, true) if stored[index] != committed[index] => return None,
            (true, _) if std::mem::take(&mut is_separated) => ranges.push(index..index + 1),
            (true, _) => ranges.last_mut()?.end = index + 1,
            (false, is_committed) => is_separated |= is_committed,
        }
    }
    Some(ranges)
}

/// Copies the bytes in which `stored` differs from `base` to `target`.
pub(super) fn apply_changes(base: &[u8], stored: &[u8], target: &mut [u8]) {
    for index in (0..stored.len()).filter(|&index| stored[index] != base[index]) {
        target[index] = stored[index];
    }
}

/// Recovers a base of which only the hash is left. If two mounts changed different bytes, each byte
/// of the base is in one of their pages, so this tries the combinations that programs produce.
pub(super) fn recover_base(stored: &Page, committed: &Page, base_hash: u64) -> Option<Page> {
    let is_base = |page: &Page| hash_page(page) == base_hash;
    let is_different = |index: &usize| stored[*index] != committed[*index];
    // The base if both mounts replaced only zeros.
    let common_bytes = std::array::from_fn(|index| stored[index] * u8::from(!is_different(&index)));
    // The base if all changes of `second` precede those of `first`.
    let find_split = |first: &Page, second: &Page| {
        let mut page = *second;
        let is_found = (0..PAGE_BYTES).filter(is_different).any(|index| {
            page[index] = first[index];
            is_base(&page)
        });
        is_found.then_some(page)
    };
    ([*committed, *stored, [0; PAGE_BYTES], common_bytes].into_iter())
        .find(is_base)
        .or_else(|| find_split(stored, committed))
        .or_else(|| find_split(committed, stored))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changed_ranges_exclude_only_changes_of_other_mount() {
        let list_ranges = |committed| list_changed_ranges(b"abcdefg", b"aXcXeXg", committed);
        assert_eq!(list_ranges(b"abcdYfg"), Some(vec![1..4, 5..6]));
        assert_eq!(list_ranges(b"YXYdefY"), Some(vec![1..2, 3..6]));
        assert_eq!(list_ranges(b"aYcdefg"), None);
    }

    #[test]
    fn base_is_recovered_for_slices_and_for_replaced_zeros() {
        for (base, stored, committed, is_expected) in [
            ("abcd", "aXcd", "abcd", true),
            ("abcd", "abcd", "YbcY", true),
            ("abcd", "XXcd", "abYY", true),
            ("abcd", "abcX", "Ybcd", true),
            ("ab", "Xb", "abYY", true),
            ("a", "aX\0X", "a\0Y\0Y", true),
            ("", "XX", "\0XY", true),
            ("abcd", "XbXd", "aYcY", false),
        ] {
            let [base, first, second] =
                [base, stored, committed].map(|text| pad_page(text.as_bytes()));
            let actual = recover_base(&first, &second, hash_page(&base));
            assert!(
                actual == is_expected.then_some(base),
                "{stored:?}, {committed:?}"
            );
        }
    }
}
