//! Remembers the users whose latest files were read so selectively that their prefetches were wasted.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// One wasteful file may be a job's last, or an inspection of its header.
const MIN_WASTEFUL_FILE_COUNT: u32 = 2;
/// A user's next job is not judged by the previous one.
const RETENTION: Duration = Duration::from_secs(10);

/// How a closed file was read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileUse {
    /// Fetching it whole was, or would have been, about as cheap as exact reads.
    Dense,
    Selective,
    /// It was selective, and much of what was prefetched went unread.
    Wasteful,
}

/// By user id: the wasteful files since the last dense one, and the time of the last selective one.
#[derive(Default)]
pub struct Backoff(BTreeMap<Option<u32>, (u32, Instant)>);

impl Backoff {
    pub fn record_file(&mut self, uid: Option<u32>, file_use: FileUse) {
        let now = Instant::now();
        self.0.retain(|_, (_, time)| now < *time + RETENTION);
        if file_use == FileUse::Dense {
            self.0.remove(&uid);
            return;
        }
        let (count, time) = self.0.entry(uid).or_insert((0, now));
        (*count, *time) = (
            count.saturating_add((file_use == FileUse::Wasteful).into()),
            now,
        );
    }

    pub fn is_active(&self, uid: Option<u32>) -> bool {
        (self.0.get(&uid)).is_some_and(|(count, time)| {
            *count >= MIN_WASTEFUL_FILE_COUNT && time.elapsed() < RETENTION
        })
    }
}

#[cfg(test)]
mod tests {
    use super::FileUse::*;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn two_wasteful_files_start_it_and_a_dense_file_or_a_pause_ends_it() {
        let mut backoff = Backoff::default();
        let uses = [
            Wasteful, Wasteful, Selective, Dense, Selective, Wasteful, Wasteful,
        ];
        let actual = uses.map(|file_use| {
            backoff.record_file(Some(1), file_use);
            backoff.is_active(Some(1))
        });
        assert_eq!(actual, [false, true, true, false, false, false, true]);
        assert!(!backoff.is_active(Some(2)));
        tokio::time::sleep(RETENTION).await;
        assert!(!backoff.is_active(Some(1)));
    }
}
