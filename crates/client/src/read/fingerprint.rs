//! Finds the part of a file that a change has left alone, so that its cached pages can stay.
//!
//! Stripe addresses are never reused. So a range without holes that has the same extents at two versions
//! had the same bytes at all versions between them.

use shinglefs_protocol::Result;
use shinglefs_protocol::segment::hash_extents;

use super::extent_cache::Page;
use crate::File;

/// Identifies a version of a file, and the content of its first `prefix_bytes`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fingerprint {
    pub data_version: u64,
    prefix_bytes: u64,
    prefix_hash: u64,
}

fn hash_prefix(first_page: &Page, prefix_bytes: u64) -> u64 {
    let extents = first_page.find_extents(0..prefix_bytes);
    hash_extents(extents.iter().copied(), &(0..prefix_bytes))
}

fn calculate_fingerprint(first_page: &Page) -> Fingerprint {
    let mut prefix_bytes = 0;
    for extent in first_page.find_extents(0..u64::MAX) {
        if extent.file_offset == prefix_bytes {
            prefix_bytes = extent.end_offset();
        }
    }
    Fingerprint {
        data_version: first_page.data_version,
        prefix_bytes,
        prefix_hash: hash_prefix(first_page, prefix_bytes),
    }
}

impl File {
    /// Describes the newest version that this mount has received. It sends no request.
    pub fn get_fingerprint(&self) -> Fingerprint {
        match self.inode.find_page(0) {
            Some(page) => calculate_fingerprint(&page),
            None => Fingerprint {
                data_version: self.get_cached_attributes().data_version,
                ..Fingerprint::default()
            },
        }
    }

    /// Returns the length of a prefix that is unchanged since `old`, and the present fingerprint.
    pub async fn compare_fingerprint(&self, old: Fingerprint) -> Result<(u64, Fingerprint)> {
        let page = self.inode.get_page(0).await?;
        let new = calculate_fingerprint(&page);
        let is_unchanged = hash_prefix(&page, old.prefix_bytes) == old.prefix_hash;
        let unchanged_bytes = if is_unchanged { old.prefix_bytes } else { 0 };
        Ok((unchanged_bytes, new))
    }
}
