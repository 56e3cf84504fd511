//! Decides which open segments are offered to writers, and which are sealed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::cluster::{DriveHealth, MAX_PACING_DELAY};
use shinglefs_protocol::drive::{ColumnLocation, FinishZone};
use shinglefs_protocol::file::Timestamp;
use shinglefs_protocol::maintenance::SealSegment;
use shinglefs_protocol::segment::{OLDEST_GENERATION, Segment, SegmentLease, SegmentState, Stream};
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
/// A pooled segment outlasts an outage of its nodes that is shorter than this. Sealing would turn
/// its tail into garbage, and on a small cluster one node is in half of all open segments.
const POOLED_OUTAGE_TIMEOUT: Duration = Duration::from_secs(15);

/// How long an open segment has had one state and epoch under this leader.
pub struct SegmentAge {
    state: (SegmentState, LeaseEpoch),
    duration: Duration,
    /// How long a drive of the segment has been down.
    outage_duration: Duration,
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

/// When a pooled segment may get another writer.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reusability {
    Now,
    AfterOutage,
    Never,
}

/// Whether a writer of `stream` may continue a pooled segment of `other`. `refused_wait` is the
/// writer's wait duration, if placement has refused it a new segment.
fn can_continue_stream(
    stream: Stream,
    other: Stream,
    refused_wait: Option<Duration>,
    is_reserve_low: bool,
) -> bool {
    let is_refused = refused_wait.is_some();
    match (stream, other) {
        _ if stream == other => true,
        // A low reserve may consist of the tails of survivor segments.
        (Stream::Survivor(_), Stream::Survivor(_)) => is_reserve_low,
        (Stream::Bulk(_), Stream::Survivor(..OLDEST_GENERATION)) => is_refused && !is_reserve_low,
        (Stream::Bulk(_), Stream::Bulk(_)) => is_refused,
        (_, Stream::Packed(_) | Stream::Bulk(_)) => refused_wait >= Some(MAX_PACING_DELAY),
        _ => false,
    }
}

impl ShardLeader {
    fn create_reuse_classifier(&self) -> impl Fn(&Segment) -> Reusability + use<> {
        let map = self.cluster.get_map();
        let min_creation_time =
            Timestamp::from(self.environment.get_wall_time() - self.config.pooled_segment_max_age);
        move |segment| {
            if segment.creation_time < min_creation_time {
                return Reusability::Never;
            }
            (segment.layout.list_drives())
                .map(|drive| match map.get_drive_health(drive) {
                    DriveHealth::Healthy => Reusability::Now,
                    DriveHealth::Down => Reusability::AfterOutage,
                    DriveHealth::Draining | DriveHealth::Lost => Reusability::Never,
                })
                .fold(Reusability::Now, Reusability::max)
        }
    }

    /// See [`can_continue_stream`] for `refused_wait`.
    pub(super) fn list_pooled_segments(
        &self,
        stream: Stream,
        refused_wait: Option<Duration>,
    ) -> Vec<(SegmentId, Vec<DriveId>)> {
        let get_reusability = self.create_reuse_classifier();
        let is_reserve_low = self.cluster.get_usage().is_reserve_low;
        let is_suitable = |other| can_continue_stream(stream, other, refused_wait, is_reserve_low);
        let soft = self.soft_state.lock();
        self.group.read(|state| {
            state
                .list_open_segments()
                .filter(|segment| {
                    segment.state == SegmentState::Pooled && is_suitable(segment.stream)
                })
                .filter(|segment| {
                    !soft.reserved_segments.contains(&segment.layout.id)
                        && get_reusability(segment) == Reusability::Now
                })
                .take(MAX_POOLED_CANDIDATE_COUNT)
                .map(|segment| (segment.layout.id, segment.layout.list_drives().collect()))
                .collect()
        })
    }

    /// Ages the open segments by `elapsed`, and seals the pooled ones that get no further writer.
    pub(super) async fn seal_unused_segments(&self, elapsed: Duration) -> Result<()> {
        let get_reusability = self.create_reuse_classifier();
        let unused = self.read_settled(|soft, state| {
            let previous_ages = std::mem::take(&mut soft.segment_ages);
            let mut unused = Vec::new();
            for segment in state.list_open_segments() {
                let (id, state) = (segment.layout.id, (segment.state, segment.epoch));
                let previous_age = previous_ages.get(&id).filter(|age| age.state == state);
                let duration = previous_age.map_or(Duration::ZERO, |age| age.duration + elapsed);
                let reusability = get_reusability(segment);
                let outage_duration = previous_age
                    .filter(|_| reusability == Reusability::AfterOutage)
                    .map_or(Duration::ZERO, |age| age.outage_duration + elapsed);
                let age = SegmentAge {
                    state,
                    duration,
                    outage_duration,
                };
                soft.segment_ages.insert(id, age);
                let is_unusable =
                    reusability == Reusability::Never || outage_duration >= POOLED_OUTAGE_TIMEOUT;
                let is_idle = segment.stream == Stream::Staging
                    && duration >= self.config.staging_idle_timeout;
                if segment.state == SegmentState::Pooled && (is_idle || is_unusable) {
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

#[cfg(test)]
mod tests {
    use shinglefs_protocol::segment::Lifetime::{Long, Short};

    use super::*;

    #[test]
    fn refused_writer_continues_other_streams_but_takes_neither_old_data_nor_the_reserve() {
        use Stream::{Bulk, Packed, Staging, Survivor};
        let others = [
            Staging,
            Packed(Long),
            Bulk(Long),
            Survivor(0),
            Survivor(OLDEST_GENERATION),
        ];
        let (refused, overdue) = (Some(Duration::ZERO), Some(MAX_PACING_DELAY));
        for (stream, refused_wait, is_reserve_low, expected) in [
            (Bulk(Short), None, false, vec![]),
            (Bulk(Short), refused, false, vec![Bulk(Long), Survivor(0)]),
            (Bulk(Short), overdue, true, vec![Packed(Long), Bulk(Long)]),
            (Packed(Short), refused, false, vec![]),
            (
                Packed(Short),
                overdue,
                false,
                vec![Packed(Long), Bulk(Long)],
            ),
        ] {
            let mut suitable = others.to_vec();
            suitable
                .retain(|&other| can_continue_stream(stream, other, refused_wait, is_reserve_low));
            assert_eq!(suitable, expected, "{stream:?} after {refused_wait:?}");
        }
    }
}
