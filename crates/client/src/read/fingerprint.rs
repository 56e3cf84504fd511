//! Finds the part of a file that a change has left alone, so that its cached pages can stay.
//!
//! A cached page can be of any version since its fingerprint. Equal extents show only that the first and the
//! last of those versions have the same bytes, because a clone or a recovery brings old extents back. So a
//! range is unchanged only if it has no hole, no later commit has mapped it, and no recovery lies between.
//! The hash of the extents saves the query for that after a rewrite.

use shinglefs_protocol::range_lease::{ListNewerRanges, NewerRange};
use shinglefs_protocol::segment::hash_extents;
use shinglefs_protocol::{RESTORED_SEQUENCE_SHIFT, Result};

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

/// Returns the length of the prefix that the sorted `ranges` have mapped since `data_version`.
fn count_unchanged_bytes(ranges: &[NewerRange], data_version: u64) -> u64 {
    let mut unchanged_bytes = 0;
    for newer in ranges {
        if newer.range.start == unchanged_bytes && newer.data_version <= data_version {
            unchanged_bytes = newer.range.end;
        }
    }
    unchanged_bytes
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
        let may_span_recovery = old.data_version >> RESTORED_SEQUENCE_SHIFT
            != new.data_version >> RESTORED_SEQUENCE_SHIFT;
        if old.prefix_bytes == 0
            || may_span_recovery
            || hash_prefix(&page, old.prefix_bytes) != old.prefix_hash
        {
            return Ok((0, new));
        }
        // The file may have changed since `page`, so one reply must show both the holes and the versions.
        let request = ListNewerRanges {
            inode: self.inode.id,
            data_version: 0,
            offset: 0,
        };
        let reply = self.inode.client.cluster().call_shard(&request).await?;
        let unchanged_bytes = count_unchanged_bytes(&reply.ranges, old.data_version);
        Ok((unchanged_bytes, new))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unchanged_prefix_ends_at_first_hole_or_later_commit() {
        let ranges = [(0..10, 2), (10..20, 4), (20..30, 1), (31..40, 1)];
        let ranges = ranges.map(|(range, data_version)| NewerRange {
            range,
            data_version,
            is_single_write: true,
        });
        let actual = [1, 3, 4].map(|version| count_unchanged_bytes(&ranges, version));
        assert_eq!(actual, [0, 10, 30]);
    }
}
