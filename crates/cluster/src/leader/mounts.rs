//! The map leader's record of the mounts' reports. It does no I/O.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use shinglefs_protocol::activity::{
    ActivityReply, ActivitySummary, MAX_REPORTED_BURST_COUNT, MAX_REPORTED_TEXT_BYTES,
    MountActivity, OperationTable, ReportActivity,
};
use shinglefs_protocol::cluster::ClusterParameters;
use shinglefs_protocol::session::SESSION_TIMEOUT;
use shinglefs_protocol::share::{RateLimit, UserShare};
use shinglefs_routing::BurstTable;
use tokio::time::Instant;

use super::rate_limits::divide_limits;

const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// The leader gets at most 1,000 reports a second, which take a few percent of a core.
const REPORT_INTERVAL_PER_MOUNT: Duration = Duration::from_millis(1);
/// As many as a shard has sessions.
const MAX_MOUNT_COUNT: usize = 65_536;
/// A page of mounts ends with the one that reaches this many rows, about 1 MB.
const MAX_PAGE_ROW_COUNT: usize = 8192;

pub(crate) struct MountTable {
    mounts: BTreeMap<u64, (MountActivity, Instant)>,
    operations: OperationTable,
    bursts: BurstTable,
    start_time: Instant,
    next_expiry_time: Instant,
    /// By user id, for one mount.
    limits: BTreeMap<u32, RateLimit>,
    next_division_time: Instant,
}

fn truncate_text(text: &mut String) {
    text.truncate(text.floor_char_boundary(MAX_REPORTED_TEXT_BYTES));
    text.shrink_to_fit();
}

impl MountTable {
    pub fn new(parameters: &ClusterParameters, now: Instant) -> Self {
        Self {
            mounts: BTreeMap::new(),
            operations: OperationTable::default(),
            bursts: BurstTable::new(parameters.max_stripe_payload_bytes() as u64),
            start_time: now,
            next_expiry_time: now,
            limits: BTreeMap::new(),
            next_division_time: now,
        }
    }

    pub fn record_report(
        &mut self,
        report: ReportActivity,
        shares: &BTreeMap<u32, UserShare>,
        now: Instant,
    ) -> ActivityReply {
        self.remove_silent_mounts(now);
        for mut burst in report.bursts.into_iter().take(MAX_REPORTED_BURST_COUNT) {
            truncate_text(&mut burst.path);
            self.bursts.add_burst(burst, now);
        }
        let mut activity = report.activity;
        let operations = std::mem::take(&mut activity.operations);
        self.operations.add_table(&operations);
        activity.operations.add_table(&operations);
        truncate_text(&mut activity.binary.release);
        truncate_text(&mut activity.identity.host);
        truncate_text(&mut activity.identity.mount_point);
        self.mounts.remove(&activity.identity.mount_id);
        if !report.is_final && self.mounts.len() < MAX_MOUNT_COUNT {
            self.mounts
                .insert(activity.identity.mount_id, (activity, now));
        }
        let interval = self.get_report_interval();
        if now >= self.next_division_time {
            // A mount that has missed two reports has no current rate.
            let reports = (self.mounts.values()).filter(|(_, time)| now < *time + 3 * interval);
            self.limits =
                divide_limits(shares, &self.limits, reports.map(|(activity, _)| activity));
            self.next_division_time = now + interval / 2;
        }
        let limits = self.limits.clone();
        ActivityReply { interval, limits }
    }

    pub fn list_mounts(
        &mut self,
        after_mount_id: u64,
        now: Instant,
    ) -> Vec<(MountActivity, Duration)> {
        self.remove_silent_mounts(now);
        let mut row_count = 0;
        let mounts = self.mounts.range((Excluded(after_mount_id), Unbounded));
        Vec::from_iter(mounts.map_while(|(_, (activity, time))| {
            let is_in_page = row_count < MAX_PAGE_ROW_COUNT;
            row_count += 1 + activity.operations.0.len();
            is_in_page.then(|| (activity.clone(), now - *time))
        }))
    }

    pub fn list_activities(&mut self, now: Instant) -> impl Iterator<Item = &MountActivity> {
        self.remove_silent_mounts(now);
        self.mounts.values().map(|(activity, _)| activity)
    }

    /// Whether the table has every mount that an earlier leader would still list.
    pub fn is_complete(&self, now: Instant) -> bool {
        now >= self.start_time + self.get_silence_timeout()
    }

    pub fn get_summary(&mut self, now: Instant) -> ActivitySummary {
        self.remove_silent_mounts(now);
        let waits = self
            .mounts
            .values()
            .filter_map(|(activity, _)| activity.pending_wait);
        ActivitySummary {
            mount_count: self.mounts.len(),
            pending_wait: waits.max(),
            operations: self.operations.clone(),
            bursts: self.bursts.list_bursts(now, |burst| Reverse(burst.age)),
        }
    }

    fn get_report_interval(&self) -> Duration {
        MIN_REPORT_INTERVAL.max(REPORT_INTERVAL_PER_MOUNT * self.mounts.len() as u32)
    }

    /// A silent mount stays listed for as long as it can hold a lock.
    fn get_silence_timeout(&self) -> Duration {
        SESSION_TIMEOUT + 2 * self.get_report_interval()
    }

    fn remove_silent_mounts(&mut self, now: Instant) {
        if now >= self.next_expiry_time {
            let timeout = self.get_silence_timeout();
            self.mounts.retain(|_, (_, time)| now < *time + timeout);
            self.next_expiry_time = now + MIN_REPORT_INTERVAL;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_mounts_report_less_often_and_are_listed_in_pages_until_silent() {
        let parameters = ClusterParameters {
            zone_size_bytes: 1 << 20,
            ..Default::default()
        };
        let now = Instant::now();
        let mut table = MountTable::new(&parameters, now);
        for mount_id in 1..=15_000 {
            let mut report = ReportActivity::default();
            report.activity.identity.mount_id = mount_id;
            table.record_report(report, &BTreeMap::new(), now);
        }
        assert_eq!(table.get_report_interval(), Duration::from_secs(15));
        let page_lengths = [0, 8192, 15_000].map(|after| table.list_mounts(after, now).len());
        assert_eq!(page_lengths, [8192, 6808, 0]);
        assert_eq!(
            table.get_summary(now + Duration::from_secs(60)).mount_count,
            0
        );
    }
}
