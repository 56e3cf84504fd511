//! The three-way merge of a mapped page, of whose base only a hash is known. It does no I/O.
//!
//! If two mounts changed different bytes, each byte of the base is in one of their versions. So the
//! merge tries the combinations that programs produce, until one has the base's hash.

use twox_hash::XxHash3_64;

/// The unit of a merge. Every kernel's page size is a multiple of it.
pub const PAGE_BYTES: usize = 4096;

pub(crate) type Page = [u8; PAGE_BYTES];

pub(crate) fn pad_page(content: &[u8]) -> Page {
    let mut page = [0; PAGE_BYTES];
    page[..content.len()].copy_from_slice(content);
    page
}

/// Hashes `content`, padded with zeros to [`PAGE_BYTES`].
pub fn hash_page(content: &[u8]) -> u64 {
    match content.len() {
        PAGE_BYTES => XxHash3_64::oneshot(content),
        _ => XxHash3_64::oneshot(&pad_page(content)),
    }
}

/// Returns `committed` with the bytes that `stored` has changed, or `None` if those are unknown.
pub(crate) fn merge_page(stored: &Page, committed: &Page, base_hash: u64) -> Option<Page> {
    if stored == committed {
        return Some(*stored);
    }
    let base = find_base(stored, committed, base_hash)?;
    Some(std::array::from_fn(|index| {
        match stored[index] == base[index] {
            true => committed[index],
            false => stored[index],
        }
    }))
}

fn find_base(stored: &Page, committed: &Page, base_hash: u64) -> Option<Page> {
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
    fn merge_keeps_both_changes_or_fails() {
        for (base, stored, committed, expected) in [
            ("abcd", "aXcd", "abcd", Some("aXcd")),
            ("abcd", "abcd", "YbcY", Some("YbcY")),
            ("abcd", "XXcd", "abYY", Some("XXYY")),
            ("abcd", "abcX", "Ybcd", Some("YbcX")),
            ("abcd", "XXcd", "XXcd", Some("XXcd")),
            ("ab", "Xb", "abYY", Some("XbYY")),
            ("a", "aX\0X", "a\0Y\0Y", Some("aXYXY")),
            ("", "XX", "\0YY", Some("XXY")),
            ("abcd", "XbXd", "aYcY", None),
            ("abcd", "Xbcd", "Ybcd", None),
        ] {
            let to_page = |text: &str| pad_page(text.as_bytes());
            let base_hash = hash_page(base.as_bytes());
            let actual = merge_page(&to_page(stored), &to_page(committed), base_hash);
            assert!(actual == expected.map(to_page), "{stored:?}, {committed:?}");
        }
    }
}
