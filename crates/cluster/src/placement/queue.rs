//! Orders the writers that wait for a new segment, so that none of them starves.
//!
//! Writers poll. A request is *overdue* once it has waited for [`MAX_PACING_DELAY`]. It is then
//! exempt from pacing, except for the space of a burst, and one writable segment is kept for it from
//! all later requests.
//!
//! A light writer that has just written much becomes overdue only later. It is *paced* once it has
//! been refused for [`MAX_PACING_DELAY`]. Paced writers follow all overdue ones in arrival order,
//! and precede only light writers.

use std::collections::BTreeMap;
use std::time::Duration;

use shinglefs_protocol::cluster::{MAX_PACING_DELAY, PlaceSegment};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{MAX_COLUMN_COUNT, SessionId};
use tokio::time::Instant;

/// A staging segment takes only three zones, and a small flush waits for it. Unlimited precedence
/// would never let ten nodes accumulate a zone each.
const STAGING_SENIORITY: Duration = Duration::from_secs(5);
/// Twice the longest interval between a writer's retries.
const ENTRY_TIMEOUT: Duration = Duration::from_millis(1500);
/// Further writers wait behind all of these. Only overdue ones are admitted to the second half.
const MAX_ENTRY_COUNT: usize = 2048;
const MAX_ZONE_COUNT_KEPT_FROM_STAGING: u64 = 2;

pub(super) fn is_overdue(request: &PlaceSegment) -> bool {
    request.wait_duration >= MAX_PACING_DELAY
}

/// Returns the duration by which `request` is ordered, or `None` unless it is overdue.
fn compute_seniority(request: &PlaceSegment) -> Option<Duration> {
    is_overdue(request).then(|| match request.stream {
        Stream::Staging => request.wait_duration + STAGING_SENIORITY,
        _ => request.wait_duration,
    })
}

/// The consecutive refusals of one writer.
struct Entry {
    first_time: Instant,
    last_time: Instant,
    /// As of `last_time`.
    seniority: Option<Duration>,
}

/// The writers that precede a request.
#[derive(Clone, Copy)]
pub(super) struct QueuePosition {
    /// Whether the request itself is overdue.
    pub is_overdue: bool,
    pub overdue_count: u64,
    pub paced_count: u64,
}

impl QueuePosition {
    /// Returns the zones of each node that the request must leave to earlier overdue writers.
    pub fn count_kept_zones(self, stream: Stream, writable_count: u64) -> u64 {
        match stream {
            _ if self.overdue_count < writable_count => 0,
            // The earlier writers may be waiting for zones on other nodes.
            Stream::Staging => self.overdue_count.min(MAX_ZONE_COUNT_KEPT_FROM_STAGING),
            _ => self.overdue_count,
        }
    }
}

#[derive(Default)]
pub(super) struct WriterQueue {
    entries: BTreeMap<(SessionId, Stream), Entry>,
    /// The columns that repair has taken since an overdue writer last got a segment.
    column_count: usize,
}

impl WriterQueue {
    /// Returns the time since the writer's first consecutive refusal.
    pub fn record_refusal(&mut self, request: &PlaceSegment, now: Instant) -> Duration {
        let key = (request.session, request.stream);
        let first_time = self.entries.get(&key).map(|entry| entry.first_time);
        let max_count = MAX_ENTRY_COUNT / if is_overdue(request) { 1 } else { 2 };
        if first_time.is_some() || self.entries.len() < max_count {
            let entry = Entry {
                first_time: first_time.unwrap_or(now),
                last_time: now,
                seniority: compute_seniority(request),
            };
            self.entries.insert(key, entry);
        }
        now - first_time.unwrap_or(now)
    }

    pub fn remove_writer(&mut self, request: &PlaceSegment) {
        let entry = self.entries.remove(&(request.session, request.stream));
        if entry.is_some_and(|entry| entry.seniority.is_some()) {
            self.column_count = 0;
        }
    }

    pub fn expire_entries(&mut self, now: Instant) {
        (self.entries).retain(|_, entry| now < entry.last_time + ENTRY_TIMEOUT);
    }

    pub fn find_position(&self, request: &PlaceSegment, now: Instant) -> QueuePosition {
        let key = (request.session, request.stream);
        let first_time = self.entries.get(&key).map_or(now, |entry| entry.first_time);
        let mut position = QueuePosition {
            is_overdue: is_overdue(request),
            overdue_count: 0,
            paced_count: 0,
        };
        for (&(_, stream), entry) in self.entries.iter().filter(|(other, _)| **other != key) {
            if let Some(seniority) = entry.seniority {
                let seniority = Some(seniority + (now - entry.last_time));
                position.overdue_count += u64::from(seniority > compute_seniority(request));
            } else if !position.is_overdue
                && !matches!(stream, Stream::Bulk(_))
                && now >= entry.first_time + MAX_PACING_DELAY
            {
                position.paced_count += u64::from(entry.first_time < first_time);
            }
        }
        position
    }

    pub fn record_column(&mut self) {
        self.column_count += 1;
    }

    /// Repair may take zones that writers may not, so without turns it would take every freed zone.
    pub fn is_writer_turn(&self) -> bool {
        self.column_count >= MAX_COLUMN_COUNT
            && self.entries.values().any(|entry| entry.seniority.is_some())
    }
}
