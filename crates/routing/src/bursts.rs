//! Joins the writes to each directory into bursts, on a mount and on the map leader. It does no I/O.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_protocol::InodeId;
use shinglefs_protocol::activity::{MAX_REPORTED_BURST_COUNT, WriteBurst};
use tokio::time::Instant;

/// A longer pause ends a burst. It exceeds the uncertainty of a report's time of arrival.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A full table drops half of its bursts: first those below the size limit, and the oldest first.
const MAX_BURST_COUNT: usize = 4096;
/// Bounds the times in a report, so that no arithmetic on them overflows.
const MAX_AGE: Duration = Duration::from_secs(365 * 86_400);

pub struct BurstTable {
    min_size_bytes: u64,
    /// By directory and end time. The bursts of one directory are over [`MAX_PAUSE`] apart.
    bursts: BTreeMap<(InodeId, Instant), WriteBurst>,
}

impl BurstTable {
    /// Bursts below `min_size_bytes` are not listed.
    pub fn new(min_size_bytes: u64) -> Self {
        let bursts = BTreeMap::new();
        Self {
            min_size_bytes,
            bursts,
        }
    }

    pub fn add_burst(&mut self, mut burst: WriteBurst, now: Instant) {
        let mut end_time = now - burst.age.min(MAX_AGE);
        let mut start_time = end_time - burst.duration.min(MAX_AGE);
        let keys = (burst.directory, start_time - MAX_PAUSE)..=(burst.directory, now);
        while let Some((&key, other)) = self.bursts.range(keys.clone()).next()
            && key.1 - other.duration <= end_time + MAX_PAUSE
        {
            start_time = start_time.min(key.1 - other.duration);
            if key.1 > end_time {
                (end_time, burst.wait_times) = (key.1, other.wait_times.clone());
            }
            burst.size_bytes = burst.size_bytes.saturating_add(other.size_bytes);
            burst.longest_wait = burst.longest_wait.max(other.longest_wait);
            self.bursts.remove(&key);
        }
        burst.duration = end_time - start_time;
        self.bursts.insert((burst.directory, end_time), burst);
        if self.bursts.len() > MAX_BURST_COUNT {
            let mut bursts = Vec::from_iter(std::mem::take(&mut self.bursts));
            bursts
                .sort_by_key(|((_, time), burst)| (burst.size_bytes >= self.min_size_bytes, *time));
            self.bursts.extend(bursts.drain(MAX_BURST_COUNT / 2..));
        }
    }

    /// Returns the [`MAX_REPORTED_BURST_COUNT`] bursts with the highest `get_priority`, in that order.
    pub fn list_bursts<P: Ord>(
        &self,
        now: Instant,
        get_priority: impl Fn(&WriteBurst) -> P,
    ) -> Vec<WriteBurst> {
        let large =
            (self.bursts.iter()).filter(|(_, burst)| burst.size_bytes >= self.min_size_bytes);
        let mut bursts = Vec::from_iter(large.map(|((_, end_time), burst)| WriteBurst {
            age: now - *end_time,
            ..burst.clone()
        }));
        bursts.sort_by_key(|burst| Reverse(get_priority(burst)));
        bursts.truncate(MAX_REPORTED_BURST_COUNT);
        bursts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_burst(
        directory: u64,
        size_bytes: u64,
        duration_seconds: u64,
        age_seconds: u64,
    ) -> WriteBurst {
        WriteBurst {
            directory: InodeId(directory),
            path: String::new(),
            size_bytes,
            duration: Duration::from_secs(duration_seconds),
            age: Duration::from_secs(age_seconds),
            longest_wait: None,
            wait_times: Default::default(),
        }
    }

    #[test]
    fn late_report_joins_only_the_bursts_that_it_touches() {
        let (mut table, now) = (BurstTable::new(2), Instant::now());
        for (directory, size_bytes, age_seconds) in
            [(1, 2, 30), (1, 1, 10), (1, 1, 4), (2, 1, 7), (1, 1, 7)]
        {
            table.add_burst(create_burst(directory, size_bytes, 2, age_seconds), now);
        }
        let expected = [create_burst(1, 2, 2, 30), create_burst(1, 3, 8, 4)];
        assert_eq!(table.list_bursts(now, |burst| burst.age), expected);
    }

    #[test]
    fn small_writes_do_not_displace_a_burst() {
        let (mut table, now) = (BurstTable::new(2), Instant::now());
        table.add_burst(create_burst(0, 2, 1, 60), now);
        for directory in 1..3 * MAX_BURST_COUNT as u64 {
            table.add_burst(create_burst(directory, 1, u64::MAX, 0), now);
        }
        assert!(table.bursts.len() <= MAX_BURST_COUNT);
        assert_eq!(
            table.list_bursts(now, |burst| burst.age),
            [create_burst(0, 2, 1, 60)]
        );
    }
}
