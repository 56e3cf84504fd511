//! Orders the writers that wait for a new segment, so that none of them starves.
//!
//! Writers poll. A request is *overdue* once it has waited for [`MAX_PACING_DELAY`]. It is then
//! exempt from pacing, except for the space of a burst, and one writable segment is kept for it from
//! all later requests.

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
/// Further writers wait behind all of these.
const MAX_ENTRY_COUNT: usize = 1024;

pub(super) fn is_overdue(request: &PlaceSegment) -> bool {
    request.wait_duration >= MAX_PACING_DELAY
}

/// Returns the duration by which `request` is ordered.
fn compute_seniority(request: &PlaceSegment) -> Duration {
    match request.stream {
        Stream::Staging if is_overdue(request) => request.wait_duration + STAGING_SENIORITY,
        _ => request.wait_duration,
    }
}

/// The latest refusal of an overdue request.
struct Entry {
    time: Instant,
    seniority: Duration,
}

#[derive(Default)]
pub(super) struct WriterQueue {
    entries: BTreeMap<(SessionId, Stream), Entry>,
    /// The columns that repair has taken since a writer last left the queue with a segment.
    column_count: usize,
}

impl WriterQueue {
    pub fn record_refusal(&mut self, request: &PlaceSegment, now: Instant) {
        let key = (request.session, request.stream);
        if is_overdue(request)
            && (self.entries.len() < MAX_ENTRY_COUNT || self.entries.contains_key(&key))
        {
            let entry = Entry {
                time: now,
                seniority: compute_seniority(request),
            };
            self.entries.insert(key, entry);
        }
    }

    pub fn remove_writer(&mut self, request: &PlaceSegment) {
        if (self.entries.remove(&(request.session, request.stream))).is_some() {
            self.column_count = 0;
        }
    }

    pub fn expire_entries(&mut self, now: Instant) {
        (self.entries).retain(|_, entry| now < entry.time + ENTRY_TIMEOUT);
    }

    /// Returns the number of other writers that have waited longer than `request`.
    pub fn count_earlier_writers(&self, request: &PlaceSegment, now: Instant) -> u64 {
        let is_earlier = |(key, entry): &(&(SessionId, Stream), &Entry)| {
            **key != (request.session, request.stream)
                && entry.seniority + (now - entry.time) > compute_seniority(request)
        };
        self.entries.iter().filter(is_earlier).count() as u64
    }

    pub fn record_column(&mut self) {
        self.column_count += 1;
    }

    /// Repair may take zones that writers may not, so without turns it would take every freed zone.
    pub fn is_writer_turn(&self) -> bool {
        !self.entries.is_empty() && self.column_count >= MAX_COLUMN_COUNT
    }
}
