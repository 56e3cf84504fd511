//! Applies the commands with which 8881a29 leased a segment to one session. Its logs contain them, and
//! no leader proposes them.

use serde::{Deserialize, Serialize};
use shinglefs_protocol::segment::{Segment, SegmentLayout, SegmentLease, SegmentState};
use shinglefs_protocol::{LeaseEpoch, SessionId};

use super::SegmentTable;
use crate::state::context::Refusal;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AcquiredSegment {
    pub layout: SegmentLayout,
    pub epoch: LeaseEpoch,
    pub committed_block_count: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseSegment {
    pub lease: SegmentLease,
    /// `Some(n)`: the committed length becomes `n` and the segment is pooled, unless it is full.
    /// `None`: the segment is sealed.
    pub flushed_block_count: Option<u32>,
}

pub fn describe_lease(segment: &Segment) -> AcquiredSegment {
    AcquiredSegment {
        layout: segment.layout.clone(),
        epoch: segment.epoch,
        committed_block_count: segment.committed_block_count,
    }
}

impl SegmentTable {
    /// Seals the segments whose holders no longer have a session.
    pub fn seal_abandoned_segments(&mut self, has_session: impl Fn(SessionId) -> bool) {
        for segment in self.open_segments.clone() {
            if let SegmentState::Leased(holder) = self.segments[&segment].state
                && !has_session(holder)
            {
                self.seal_segment(segment);
            }
        }
    }

    pub fn has_exclusive_lease(&self, lease: SegmentLease, state: SegmentState) -> bool {
        let segment = self.segments.get(&lease.segment);
        segment.is_some_and(|segment| segment.state == state && segment.epoch == lease.epoch)
    }

    pub fn resume_segment(
        &mut self,
        session: SessionId,
        lease: SegmentLease,
    ) -> Result<AcquiredSegment, Refusal> {
        let is_available = self.segments.get(&lease.segment).is_some_and(|segment| {
            segment.state == SegmentState::Pooled && segment.epoch < lease.epoch
        });
        if !is_available {
            return Err(Refusal::Outdated);
        }
        let segment = self.get_segment_mut(lease.segment);
        segment.state = SegmentState::Leased(session);
        segment.epoch = lease.epoch;
        Ok(describe_lease(segment))
    }

    pub fn release_segment(&mut self, session: SessionId, request: &ReleaseSegment) {
        if !self.has_exclusive_lease(request.lease, SegmentState::Leased(session)) {
            return;
        }
        let id = request.lease.segment;
        let column_block_count = self.counters.column_block_count;
        let segment = self.get_segment_mut(id);
        let valid_counts = segment.committed_block_count..=column_block_count;
        let flushed_count = request
            .flushed_block_count
            .filter(|count| valid_counts.contains(count));
        if let Some(count) = flushed_count {
            segment.committed_block_count = count;
        }
        if flushed_count.is_some_and(|count| count < column_block_count) {
            segment.state = SegmentState::Pooled;
            self.emptied_segments.push(id);
        } else {
            self.seal_segment(id);
        }
    }

    pub fn seal_pooled_segments(&mut self, leases: &[SegmentLease]) {
        for lease in leases {
            if self.has_exclusive_lease(*lease, SegmentState::Pooled) {
                self.seal_segment(lease.segment);
            }
        }
    }
}
