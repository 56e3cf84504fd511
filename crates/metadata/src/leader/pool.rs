//! Decides which open segments are offered to writers, and which are sealed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::cluster::{ClusterMap, DriveHealth};
use shinglefs_protocol::drive::{ColumnLocation, FinishZone};
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::maintenance::SealSegment;
use shinglefs_protocol::segment::{Segment, SegmentLease, SegmentState, Stream};
use shinglefs_protocol::{DriveId, LeaseEpoch, Result, SegmentId, ShardId, define_queries};

use super::ShardLeader;
use crate::state::Action;

const MAX_POOLED_CANDIDATE_COUNT: usize = 256;
/// A lease is not broken before its writer has had this long, so that waiting writers cannot
/// take segments from each other faster than they commit.
const MIN_LEASE_TIME: Duration = Duration::from_secs(3);
/// The same for a segment that has no commit yet.
const MIN_UNCOMMITTED_LEASE_TIME: Duration = Duration::from_secs(15);
const SEAL_CANDIDATE_TIMEOUT: Duration = Duration::from_millis(300);

/// How long an open segment has had one state and epoch under this leader.
pub struct SegmentAge {
    state: (SegmentState, LeaseEpoch),
    duration: Duration,
}

/// Returns the shard's best segment to seal in order to free an open-zone slot of `drive`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindSealCandidate {
    shard: ShardId,
    drive: DriveId,
}

/// The greatest is sealed first: pooled segments, then the oldest leases.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SealCandidate {
    is_pooled: bool,
    age: Duration,
    segment: SegmentId,
    columns: Vec<ColumnLocation>,
}

define_queries! {
    510: FindSealCandidate => Option<SealCandidate>, Node, |request| request.shard;
}

fn has_only_healthy_drives(segment: &Segment, map: &ClusterMap) -> bool {
    let mut columns = segment.layout.columns.iter();
    columns.all(|column| map.get_drive_health(column.drive) == DriveHealth::Healthy)
}

impl ShardLeader {
    /// Returns a predicate for whether a pooled segment may get another writer.
    fn create_reuse_filter(&self) -> impl Fn(&Segment) -> bool + use<> {
        let map = self.cluster.get_map();
        let min_creation_time =
            Timestamp::from(self.environment.get_wall_time() - self.config.pooled_segment_max_age);
        move |segment| {
            segment.creation_time >= min_creation_time && has_only_healthy_drives(segment, &map)
        }
    }

    /// `is_last_resort` adds the full-width segments of the mounts' other streams.
    pub(super) fn list_pooled_segments(
        &self,
        stream: Stream,
        is_last_resort: bool,
    ) -> Vec<(SegmentId, Vec<DriveId>)> {
        let is_reusable = self.create_reuse_filter();
        // The cleaner's reserve may consist of the tail of another generation's segment.
        let is_reserve_low = self.cluster.get_usage().is_reserve_low;
        let is_suitable = |other: Stream| match (stream, other) {
            (Stream::Survivor(_), Stream::Survivor(_)) if is_reserve_low => true,
            (_, Stream::Packed(_) | Stream::Bulk(_)) if is_last_resort => true,
            _ => other == stream,
        };
        let soft = self.soft_state.lock();
        self.group.read(|state| {
            state
                .list_open_segments()
                .filter(|segment| {
                    segment.state == SegmentState::Pooled && is_suitable(segment.stream)
                })
                .filter(|segment| {
                    !soft.reserved_segments.contains(&segment.layout.id) && is_reusable(segment)
                })
                .take(MAX_POOLED_CANDIDATE_COUNT)
                .map(|segment| (segment.layout.id, segment.layout.list_drives().collect()))
                .collect()
        })
    }

    /// Ages the open segments by `elapsed`, and seals the pooled ones that get no further writer.
    pub(super) async fn seal_unused_segments(&self, elapsed: Duration) -> Result<()> {
        let is_reusable = self.create_reuse_filter();
        let unused = self.read_settled(|soft, state| {
            let previous_ages = std::mem::take(&mut soft.segment_ages);
            let mut unused = Vec::new();
            for segment in state.list_open_segments() {
                let (id, state) = (segment.layout.id, (segment.state, segment.epoch));
                let previous_age = previous_ages.get(&id).filter(|age| age.state == state);
                let duration = previous_age.map_or(Duration::ZERO, |age| age.duration + elapsed);
                soft.segment_ages.insert(id, SegmentAge { state, duration });
                let is_idle = segment.stream == Stream::Staging
                    && duration >= self.config.staging_idle_timeout;
                if segment.state == SegmentState::Pooled && (is_idle || !is_reusable(segment)) {
                    unused.push(SegmentLease {
                        segment: id,
                        epoch: segment.epoch,
                    });
                }
            }
            Ok(unused)
        })?;
        if unused.is_empty() {
            return Ok(());
        }
        self.commit_action(Action::SealPooledSegments(unused)).await
    }

    pub(crate) async fn find_seal_candidate(
        self: Arc<Self>,
        request: FindSealCandidate,
    ) -> Result<Option<SealCandidate>> {
        self.read_settled(|soft, state| {
            let candidates = state.list_open_segments().filter_map(|segment| {
                let id = segment.layout.id;
                let age = soft
                    .segment_ages
                    .get(&id)
                    .filter(|age| age.state == (segment.state, segment.epoch));
                let age = age.map_or(Duration::ZERO, |age| age.duration);
                let is_pooled = segment.state == SegmentState::Pooled;
                let min_age = match segment.committed_block_count {
                    _ if is_pooled => Duration::ZERO,
                    0 => MIN_UNCOMMITTED_LEASE_TIME,
                    _ => MIN_LEASE_TIME,
                };
                let is_eligible = age >= min_age
                    && !soft.reserved_segments.contains(&id)
                    && segment
                        .layout
                        .columns
                        .iter()
                        .any(|column| column.drive == request.drive);
                is_eligible.then(|| SealCandidate {
                    columns: segment.layout.columns.clone(),
                    is_pooled,
                    age,
                    segment: id,
                })
            });
            Ok(candidates.max())
        })
    }

    /// Seals the best segment of any shard that has a column on `drive`, and finishes its zones.
    /// Returns whether a bind may now succeed.
    pub(super) async fn free_open_zone_slot(
        &self,
        drive: DriveId,
        drive_timeout: Duration,
    ) -> bool {
        // One search per drive at a time bounds the requests that waiting writers cause.
        let guard = self.drive_mutex.lock(drive).await;
        if guard.was_contended {
            return true;
        }
        let queries = self
            .cluster
            .get_map()
            .list_shards()
            .map(|shard| async move {
                let request = FindSealCandidate { shard, drive };
                tokio::time::timeout(SEAL_CANDIDATE_TIMEOUT, self.call_shard(&request))
                    .await
                    .ok()?
                    .ok()?
            });
        let Some(SealCandidate {
            segment, columns, ..
        }) = join_all(queries).await.into_iter().flatten().max()
        else {
            return false;
        };
        if self.call_shard(&SealSegment { segment }).await.is_err() {
            return false;
        }
        // The owner finishes them too, but the caller cannot wait for that.
        let finishes = columns.into_iter().map(|location| async move {
            self.call_drive(location.drive, &FinishZone { location }, drive_timeout)
                .await
        });
        join_all(finishes).await;
        true
    }

    pub(crate) async fn seal_segment(self: Arc<Self>, request: SealSegment) -> Result<()> {
        self.commit_action(Action::SealSegments(vec![request.segment]))
            .await
    }
}
