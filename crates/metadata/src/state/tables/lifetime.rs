//! Infers from deletions whether a directory's new files will be short-lived.
//!
//! `Short` means that data written together dies together, and soon. Two patterns show that:
//! whole subdirectories that are removed while young, and files that all die at about the same
//! young age. Random churn shows neither, however fast it is, because its ages at death are
//! spread widely. Evidence expires, so a tree that stops being deleted reverts to `Long`.
//!
//! The arithmetic is in integers, so that all replicas agree.

use serde::{Deserialize, Serialize};
use shinglefs_protocol::segment::Lifetime;

/// The highest age that counts as young, and the time for which evidence is valid.
const YOUNG_AGE_SECONDS: i64 = 3 * 3600;
const MIN_REMOVED_DIRECTORY_COUNT: u64 = 2;
const MIN_DELETED_FILE_COUNT: u64 = 8;
/// The moving averages cover about this many deletions.
const AVERAGE_SAMPLE_COUNT: u64 = 16;

pub fn parse_lifetime(value: &[u8]) -> Option<Lifetime> {
    match value {
        b"short" => Some(Lifetime::Short),
        b"long" => Some(Lifetime::Long),
        _ => None,
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LifetimeHistory {
    creation_seconds: i64,
    /// New files are `Short` before this time.
    short_until_seconds: i64,
    young_directory_count: u64,
    deleted_file_count: u64,
    mean_age_ms: i64,
    mean_age_deviation_ms: i64,
}

impl LifetimeHistory {
    pub fn new(inherited: Lifetime, now_seconds: i64) -> Self {
        let mut history = Self {
            creation_seconds: now_seconds,
            ..Self::default()
        };
        history.set_lifetime(inherited == Lifetime::Short, now_seconds);
        history
    }

    fn set_lifetime(&mut self, is_short: bool, now_seconds: i64) {
        self.short_until_seconds = if is_short {
            now_seconds.saturating_add(YOUNG_AGE_SECONDS)
        } else {
            i64::MIN
        };
    }

    pub fn get_lifetime(&self, now_seconds: i64) -> Lifetime {
        if now_seconds < self.short_until_seconds {
            Lifetime::Short
        } else {
            Lifetime::Long
        }
    }

    /// Whether removing this directory now is evidence for its parent. An unused one is not.
    pub fn is_young(&self, now_seconds: i64) -> bool {
        self.deleted_file_count + self.young_directory_count > 0
            && now_seconds.saturating_sub(self.creation_seconds) < YOUNG_AGE_SECONDS
    }

    pub fn record_young_directory(&mut self, remaining_directory_count: u64, now_seconds: i64) {
        self.young_directory_count += 1;
        if self.young_directory_count
            >= MIN_REMOVED_DIRECTORY_COUNT.max(remaining_directory_count / 2)
        {
            self.set_lifetime(true, now_seconds);
        }
    }

    pub fn record_file_deletion(
        &mut self,
        age_ms: i64,
        remaining_entry_count: u64,
        now_seconds: i64,
    ) {
        let age_ms = age_ms.max(0);
        self.deleted_file_count += 1;
        let weight = self.deleted_file_count.min(AVERAGE_SAMPLE_COUNT) as i64;
        self.mean_age_ms += (age_ms - self.mean_age_ms) / weight;
        let deviation_ms = (age_ms - self.mean_age_ms).abs();
        self.mean_age_deviation_ms += (deviation_ms - self.mean_age_deviation_ms) / weight;
        // Before one turnover, the files of a bulk import have equal ages under any pattern.
        if self.deleted_file_count >= MIN_DELETED_FILE_COUNT.max(remaining_entry_count)
            && self.young_directory_count < MIN_REMOVED_DIRECTORY_COUNT
        {
            let is_short = self.mean_age_ms < YOUNG_AGE_SECONDS * 1000
                && self.mean_age_deviation_ms * 5 < self.mean_age_ms;
            self.set_lifetime(is_short, now_seconds);
        }
    }
}
