//! Keeps the segments that a copy or an export of the metadata refers to, after the cleaner has emptied them.
//!
//! Without them, a recovery could not read a file that nobody has changed since its source. They are
//! retained and released as those of the trash are, so they take no space that a writer needs.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use shinglefs_protocol::SegmentId;

#[derive(Serialize, Deserialize)]
pub enum PinRecord {
    LastSegment(SegmentId),
    /// The time of the segment's last relocation, and whether it is retained.
    Segment(SegmentId, u64, bool),
}

#[derive(Clone, Default)]
pub struct PinnedSegments {
    /// Segment ids ascend, so no copy refers to a later one.
    last_segment: Option<SegmentId>,
    /// The pinned segments from which the cleaner has moved bytes, each with the time of the last move.
    move_times_ns: OrdMap<SegmentId, u64>,
    /// Those of them that exist for no other reason.
    retained_segments: OrdSet<(u64, SegmentId)>,
}

impl PinnedSegments {
    pub fn is_pinned(&self, segment: SegmentId) -> bool {
        Some(segment) <= self.last_segment
    }

    pub fn pin_up_to(&mut self, last_segment: SegmentId) {
        self.last_segment = self.last_segment.max(Some(last_segment));
    }

    pub fn record_move(&mut self, segment: SegmentId, time_ns: u64) {
        self.set_retained(segment, false);
        self.move_times_ns.insert(segment, time_ns);
    }

    pub fn has_moved_bytes(&self, segment: SegmentId) -> bool {
        self.move_times_ns.contains_key(&segment)
    }

    /// Does nothing unless [`Self::has_moved_bytes`].
    pub fn set_retained(&mut self, segment: SegmentId, is_retained: bool) {
        match self.move_times_ns.get(&segment) {
            Some(&time_ns) if is_retained => _ = self.retained_segments.insert((time_ns, segment)),
            Some(&time_ns) => _ = self.retained_segments.remove(&(time_ns, segment)),
            None => {}
        }
    }

    pub fn is_retained(&self, segment: SegmentId) -> bool {
        (self.move_times_ns.get(&segment))
            .is_some_and(|&time_ns| self.retained_segments.contains(&(time_ns, segment)))
    }

    pub fn remove_segment(&mut self, segment: SegmentId) {
        self.set_retained(segment, false);
        self.move_times_ns.remove(&segment);
    }

    /// Lists the segments whose last move was before `time_ns`.
    pub fn list_expired_segments(&self, time_ns: u64) -> impl Iterator<Item = SegmentId> {
        (self.move_times_ns.iter())
            .filter(move |(_, move_time_ns)| **move_time_ns < time_ns)
            .map(|(&segment, _)| segment)
    }

    /// Ordered by the time of the last move.
    pub fn retained_segments(&self) -> &OrdSet<(u64, SegmentId)> {
        &self.retained_segments
    }

    pub fn into_records(self) -> impl Iterator<Item = PinRecord> {
        let rows = self
            .move_times_ns
            .into_iter()
            .map(move |(segment, time_ns)| {
                let is_retained = self.retained_segments.contains(&(time_ns, segment));
                PinRecord::Segment(segment, time_ns, is_retained)
            });
        self.last_segment
            .map(PinRecord::LastSegment)
            .into_iter()
            .chain(rows)
    }

    pub fn restore_record(&mut self, record: PinRecord) {
        match record {
            PinRecord::LastSegment(segment) => self.pin_up_to(segment),
            PinRecord::Segment(segment, time_ns, is_retained) => {
                self.move_times_ns.insert(segment, time_ns);
                self.set_retained(segment, is_retained);
            }
        }
    }
}
