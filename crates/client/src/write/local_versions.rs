//! The data versions of a file that this mount's changes have produced. It does no I/O.

use rangemap::RangeSet;

/// Above this count, the oldest versions count as another mount's.
const MAX_RANGE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct LocalVersions(RangeSet<u64>);

impl LocalVersions {
    pub(super) fn add_version(&mut self, version: u64) {
        self.0.insert(version..version + 1);
        if self.0.len() > MAX_RANGE_COUNT {
            let oldest = self.0.first().cloned();
            self.0.remove(oldest.expect("the set is not empty"));
        }
    }

    pub(super) fn contains_version(&self, version: u64) -> bool {
        self.0.contains(&version)
    }

    /// Returns the latest version to which only this mount's changes lead from `version`.
    pub(super) fn advance_version(&self, version: u64) -> u64 {
        (self.0.get(&(version + 1))).map_or(version, |range| range.end - 1)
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
}
