//! The I/O that the allocator asks of the shard's leader.

use std::time::Duration;

use shinglefs_protocol::drive::AllocationClass;
use shinglefs_protocol::segment::{SegmentLayout, Stream};
use shinglefs_protocol::{DriveId, LeaseEpoch, SegmentId};

#[derive(Debug)]
pub enum Task {
    Open(OpenTask),
    Fence(FenceTask),
    Resume(ResumeTask),
    /// Finishes the zones of a segment that still accepts commits. It is repeated, so it may fail.
    FinishZones(SegmentLayout),
    Seal(Vec<SegmentId>),
}

/// Binds a zone for each column and commits the segment. Ends with [`crate::Allocator::finish_open`].
#[derive(Debug)]
pub struct OpenTask {
    pub(crate) sequence: u64,
    pub stream: Stream,
    /// Of each column.
    pub classes: Vec<AllocationClass>,
    pub epoch: LeaseEpoch,
    /// The `BindNodeZone::drives` of each column.
    pub columns: Vec<Vec<(DriveId, bool)>>,
    /// How long the oldest request has waited.
    pub wait_duration: Duration,
}

/// Installs `epoch` on each column. Ends with [`crate::Allocator::finish_fence`].
#[derive(Debug)]
pub struct FenceTask {
    pub stream: Stream,
    pub layout: SegmentLayout,
    pub epoch: LeaseEpoch,
}

/// Rebuilds the first `block_count` blocks of `columns` into zones that stay open. The other columns are
/// fenced at that length. Ends with [`crate::Allocator::finish_resume`].
#[derive(Debug)]
pub struct ResumeTask {
    pub stream: Stream,
    pub layout: SegmentLayout,
    pub columns: Vec<u8>,
    pub block_count: u32,
}
