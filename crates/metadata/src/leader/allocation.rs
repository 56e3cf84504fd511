//! Leases segments to writers, with one commit each.
//!
//! Invariants:
//! - An allocation id is pending from before its first bind until its commit is applied (I8).
//! - A pooled segment is handed over by one request at a time, and is sealed if that fails, because
//!   some of its columns may have the new epoch (I6).
//! - Streams share a segment only if placement has refused a bulk or an overdue writer.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::cluster::{MAX_PACING_DELAY, PlaceSegment, Placement};
use shinglefs_protocol::drive::{
    AllocationClass, BindZone, ColumnLocation, HandOverZone, ResetZone,
};
use shinglefs_protocol::segment::{
    AcquireSegment, SegmentLayout, SegmentLease, SegmentState, Stream,
};
use shinglefs_protocol::session::RequestId;
use shinglefs_protocol::{AllocationId, DriveId, Error, LeaseEpoch, Request, Result, SegmentId};

use super::{ShardLeader, SoftGuard};
use crate::state::{Action, Change, RequestResult, get_next_epoch};

const MAX_PLACEMENT_COUNT: usize = 16;
/// The most attempts of one request in which a drive fails or refuses.
const MAX_FAILED_ATTEMPT_COUNT: u32 = 4;
/// The timeout of a drive request that no writer waits for.
pub const BACKGROUND_DRIVE_TIMEOUT: Duration = Duration::from_secs(10);

enum Attempt {
    Recorded(RequestResult),
    /// Another request took or sealed the pooled segment.
    Conflict,
    Refused(Vec<(DriveId, Error)>),
}

impl ShardLeader {
    pub(super) async fn call_drive<R: Request>(
        &self,
        drive: DriveId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        Ok(self
            .cluster
            .call_drive(drive, request, Vec::new(), timeout)
            .await?
            .0)
    }

    /// Returns a new allocation id, which is pending while the guard exists.
    pub(super) fn issue_allocation(self: &Arc<Self>) -> (AllocationId, SoftGuard) {
        let allocation = {
            let mut soft = self.soft_state.lock();
            soft.last_allocation_sequence += 1;
            let allocation =
                AllocationId::new(self.shard, self.term, soft.last_allocation_sequence);
            soft.pending_allocations.insert(allocation);
            allocation
        };
        (
            allocation,
            self.create_guard(move |soft| _ = soft.pending_allocations.remove(&allocation)),
        )
    }

    pub(crate) async fn acquire_segment(
        self: Arc<Self>,
        id: RequestId,
        request: AcquireSegment,
    ) -> Result<RequestResult> {
        self.confirm_leadership().await?;
        if let Some(result) = self.group.read(|state| state.find_result(id))? {
            return Ok(result);
        }
        match self.lease_segment(id, request).await {
            Err(error) => self.clone().record_failure(id, error).await,
            result => result,
        }
    }

    async fn lease_segment(
        self: &Arc<Self>,
        id: RequestId,
        request: AcquireSegment,
    ) -> Result<RequestResult> {
        let AcquireSegment {
            stream,
            mut avoided_nodes,
            filled_segments,
            wait_duration,
            ..
        } = request;
        let filled_segments: Vec<_> = self.group.read(|state| {
            let segments = filled_segments
                .iter()
                .filter_map(|&id| state.get_segment(id).ok());
            segments
                .map(|segment| segment.layout.list_drives().collect())
                .collect()
        });
        let mut failed_attempt_count = 0;
        let mut reason = format!("other writers took all {MAX_PLACEMENT_COUNT} placed segments");
        let mut is_last_resort = false;
        for _ in 0..MAX_PLACEMENT_COUNT {
            let pooled_segments =
                self.list_pooled_segments(stream, is_last_resort.then_some(wait_duration));
            let placement = PlaceSegment {
                stream,
                avoided_nodes: avoided_nodes.clone(),
                pooled_segments,
                filled_segments: filled_segments.clone(),
                session: id.session,
                wait_duration,
            };
            let timeout = self.config.bind_timeout * (1 << failed_attempt_count);
            let placement = match self.cluster.place_segment(placement).await {
                Err(Error::NoWritableSegment { .. })
                    if !is_last_resort
                        && (wait_duration >= MAX_PACING_DELAY
                            || matches!(stream, Stream::Bulk(_)))
                        && stream.allocation_class() == AllocationClass::Foreground =>
                {
                    is_last_resort = true;
                    continue;
                }
                result => result?,
            };
            let attempt = match placement {
                Placement::Pooled(segment) => self.resume_segment(id, segment, timeout).await?,
                Placement::New(drives) => self.create_segment(id, stream, drives, timeout).await?,
            };
            let failures = match attempt {
                Attempt::Recorded(result) => return Ok(result),
                Attempt::Conflict => continue,
                Attempt::Refused(failures) => failures,
            };
            reason = failures[0].1.to_string();
            tracing::debug!(shard = %self.shard, ?failures, "segment allocation failed");
            let map = self.cluster.get_map();
            // Avoiding a node can narrow the segment, so a mere refusal is no reason for it.
            let faulty = failures.iter().filter(|(_, error)| {
                error.is_transient() || matches!(error, Error::DriveFailed { .. })
            });
            avoided_nodes.extend(faulty.filter_map(|(drive, _)| Some(map.drives.get(drive)?.node)));
            failed_attempt_count += 1;
            // Until a segment can be sealed, further placements would only add load.
            let is_out_of_slots = failures
                .iter()
                .all(|(_, error)| matches!(error, Error::NoOpenZoneSlot { .. }));
            if is_out_of_slots || failed_attempt_count == MAX_FAILED_ATTEMPT_COUNT {
                break;
            }
        }
        Err(Error::NoWritableSegment { reason })
    }

    async fn create_segment(
        self: &Arc<Self>,
        id: RequestId,
        stream: Stream,
        drives: Vec<DriveId>,
        timeout: Duration,
    ) -> Result<Attempt> {
        let (allocation, _pending_guard) = self.issue_allocation();
        let segment = SegmentId(allocation.0);
        let epoch =
            get_next_epoch(LeaseEpoch(0), self.term).expect("the term fits an allocation id");
        let class = stream.allocation_class();
        let binds: Vec<_> = (0..)
            .zip(drives)
            .map(|(column, drive)| BindZone {
                drive,
                allocation,
                segment,
                column,
                epoch,
                class,
            })
            .collect();
        let locations = self.bind_zones(&binds, timeout).await;
        let attempt = match locations.iter().cloned().collect() {
            Ok(columns) => {
                let column_block_count = self.cluster.get_map().parameters.column_block_count();
                let layout = SegmentLayout {
                    id: segment,
                    columns,
                };
                match self
                    .try_change(
                        id,
                        Change::CreateSegment {
                            layout,
                            stream,
                            column_block_count,
                        },
                    )
                    .await
                {
                    Ok(Some(result)) => return Ok(Attempt::Recorded(result)),
                    Err(error @ Error::NotLeader { .. }) => return Err(error),
                    result => result.map(|_| Attempt::Conflict),
                }
            }
            Err(_) => {
                let results = binds.iter().zip(&locations);
                let failures =
                    results.filter_map(|(bind, result)| Some((bind.drive, result.clone().err()?)));
                Ok(Attempt::Refused(failures.collect()))
            }
        };
        for (bind, location) in binds.into_iter().zip(locations) {
            self.spawn_in_term(self.clone().release_zone(bind, location));
        }
        attempt
    }

    /// Binds all zones in parallel. If only open-zone slots are missing, it frees those and binds again.
    async fn bind_zones(
        &self,
        binds: &[BindZone],
        timeout: Duration,
    ) -> Vec<Result<ColumnLocation>> {
        let lacks_slot = |result: &Result<_>| matches!(result, Err(Error::NoOpenZoneSlot { .. }));
        let mut results = join_all(binds.iter().map(|bind| self.bind_zone(bind, timeout))).await;
        if results
            .iter()
            .all(|result| result.is_ok() || lacks_slot(result))
        {
            let mut is_slot_freed = false;
            for (bind, result) in binds
                .iter()
                .zip(&mut results)
                .filter(|(_, result)| result.is_err())
            {
                // A segment that was sealed for an earlier column may have had a zone here too.
                if is_slot_freed {
                    *result = self.bind_zone(bind, timeout).await;
                }
                if lacks_slot(result) && self.free_open_zone_slot(bind.drive, timeout).await {
                    is_slot_freed = true;
                    *result = self.bind_zone(bind, timeout).await;
                }
                if result.is_err() {
                    break;
                }
            }
        }
        results
    }

    pub(super) async fn bind_zone(
        &self,
        bind: &BindZone,
        timeout: Duration,
    ) -> Result<ColumnLocation> {
        let zone = self.call_drive(bind.drive, bind, timeout).await?;
        Ok(ColumnLocation {
            drive: bind.drive,
            zone,
            allocation: bind.allocation,
        })
    }

    /// Resets the zone of a bind that will never be committed. Reconciliation covers a failure.
    pub(super) async fn release_zone(
        self: Arc<Self>,
        bind: BindZone,
        result: Result<ColumnLocation>,
    ) -> Result<()> {
        let location = match result {
            // The bind may have been executed. Repeating it returns the same zone.
            Err(Error::Timeout { .. }) => self.bind_zone(&bind, BACKGROUND_DRIVE_TIMEOUT).await?,
            result => result?,
        };
        self.call_drive(
            location.drive,
            &ResetZone { location },
            BACKGROUND_DRIVE_TIMEOUT,
        )
        .await
    }

    async fn resume_segment(
        self: &Arc<Self>,
        id: RequestId,
        segment_id: SegmentId,
        timeout: Duration,
    ) -> Result<Attempt> {
        let reserved = self.read_settled(|soft, state| {
            let segment = state.get_segment(segment_id).ok().cloned();
            Ok(segment.filter(|segment| {
                segment.state == SegmentState::Pooled && soft.reserved_segments.insert(segment_id)
            }))
        })?;
        let Some(segment) = reserved else {
            return Ok(Attempt::Conflict);
        };
        let reservation =
            self.create_guard(move |soft| _ = soft.reserved_segments.remove(&segment_id));
        let mut attempt = Ok(Attempt::Conflict);
        if let Some(epoch) = get_next_epoch(segment.epoch, self.term) {
            let expected_block_count = segment.committed_block_count;
            let hand_overs = segment.layout.columns.iter().map(|&location| async move {
                let request = HandOverZone {
                    location,
                    epoch,
                    expected_block_count,
                };
                Some((
                    location.drive,
                    self.call_drive(location.drive, &request, timeout)
                        .await
                        .err()?,
                ))
            });
            let failures = Vec::from_iter(join_all(hand_overs).await.into_iter().flatten());
            attempt = if failures.is_empty() {
                match self
                    .try_change(
                        id,
                        Change::ResumeSegment(SegmentLease {
                            segment: segment_id,
                            epoch,
                        }),
                    )
                    .await
                {
                    Ok(Some(result)) => return Ok(Attempt::Recorded(result)),
                    result => result.map(|_| Attempt::Conflict),
                }
            } else {
                Ok(Attempt::Refused(failures))
            };
        }
        let leader = self.clone();
        self.spawn_in_term(async move {
            let _reservation = reservation;
            let lease = SegmentLease {
                segment: segment_id,
                epoch: segment.epoch,
            };
            leader
                .commit_action(Action::SealPooledSegments(vec![lease]))
                .await
        });
        attempt
    }
}
