//! The data versions of a file that this mount's changes have produced. It does no I/O.

use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use shinglefs_protocol::range_lease::NewerRange;

/// Above this count, the oldest versions count as another mount's.
const MAX_RANGE_COUNT: usize = 16;
/// Above this count, all earlier stores count as another mount's.
const MAX_STORED_RANGE_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct LocalVersions {
    versions: RangeSet<u64>,
    /// By file offset, the version that has committed bytes of the kernel's mapped pages.
    stored_ranges: RangeMap<u64, u64>,
}

impl LocalVersions {
    pub(super) fn add_version(&mut self, version: u64) {
        self.versions.insert(version..version + 1);
        if self.versions.len() > MAX_RANGE_COUNT {
            let oldest = self.versions.first().cloned();
            self.versions.remove(oldest.expect("the set is not empty"));
        }
    }

    pub(super) fn add_stored_range(&mut self, range: Range<u64>, version: u64) {
        if self.stored_ranges.len() >= MAX_STORED_RANGE_COUNT {
            self.stored_ranges.clear();
        }
        self.stored_ranges.insert(range, version);
    }

    /// Returns the latest version to which only this mount's changes lead from `version`.
    pub(super) fn advance_version(&self, version: u64) -> u64 {
        (self.versions.get(&(version + 1))).map_or(version, |range| range.end - 1)
    }

    /// Returns the parts of `newer` that other mounts may have changed after `old_version`. Joined extents
    /// have the latest of their versions, so a local version does not show that all their bytes are local.
    pub(super) fn list_remote_parts(
        &self,
        newer: &NewerRange,
        old_version: u64,
    ) -> Vec<NewerRange> {
        if newer.data_version <= self.advance_version(old_version)
            || newer.is_single_write && self.versions.contains(&newer.data_version)
        {
            return Vec::new();
        }
        let local_ranges = RangeSet::from_iter(
            (self.stored_ranges.overlapping(&newer.range))
                .filter(|(_, version)| **version == newer.data_version)
                .map(|(range, _)| range.clone()),
        );
        let gaps = local_ranges.gaps(&newer.range);
        Vec::from_iter(gaps.map(|range| NewerRange { range, ..*newer }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_advances_up_to_first_change_by_other_mount() {
        let mut versions = LocalVersions::default();
        for version in [4, 3, 6] {
            versions.add_version(version);
        }
        let actual = [1, 2, 3, 4, 5, 6].map(|version| versions.advance_version(version));
        assert_eq!(actual, [1, 4, 4, 4, 6, 6]);
    }

    #[test]
    fn joined_extent_is_local_only_where_its_latest_commit_has_stored() {
        let mut versions = LocalVersions::default();
        for (range, version) in [(0..10, 2), (10..20, 4)] {
            versions.add_version(version);
            versions.add_stored_range(range, version);
        }
        for (data_version, is_single_write, expected) in [
            (2, false, vec![]),
            (3, true, vec![(0, 30)]),
            (4, true, vec![]),
            (4, false, vec![(0, 10), (20, 30)]),
        ] {
            let newer = NewerRange {
                range: 0..30,
                data_version,
                is_single_write,
            };
            let parts = versions.list_remote_parts(&newer, 1).into_iter();
            let actual = Vec::from_iter(parts.map(|part| (part.range.start, part.range.end)));
            assert_eq!(actual, expected, "{newer:?}");
        }
    }
}
