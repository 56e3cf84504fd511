//! Moves the columns of sealed segments, and decides which zones are orphans (I8).

use std::collections::BTreeSet;
use std::sync::Arc;

use shinglefs_placement::RackRule;
use shinglefs_protocol::cluster::{ClusterMap, DriveHealth, PlaceColumn};
use shinglefs_protocol::drive::{AllocationClass, BindZone, ColumnLocation, ResetZone};
use shinglefs_protocol::loss::{ListAbsentZones, MarkExtentsLost, RecordLostBlocks, count_blocks};
use shinglefs_protocol::maintenance::{
    AdoptColumn, AllocateColumn, FindOrphanZones, ReplaceColumn, ReportDamagedColumn,
};
use shinglefs_protocol::segment::{Segment, SegmentLayout, SegmentState};
use shinglefs_protocol::{
    AllocationId, DriveId, Error, GroupId, LeaseEpoch, Request, Result, SegmentId, ZoneId,
};
use shinglefs_replication::is_term_superseded;

use super::context::{
    BACKGROUND_DRIVE_TIMEOUT, LeaderContext, SHARD_CALL_TIMEOUT, SoftGuard, SoftState,
};
use super::keyed_mutex::KeyedMutex;
use super::pending_zones::PendingColumn;
use crate::state::{Action, ShardState};

const MAX_PENDING_COLUMN_COUNT: usize = 8192;
const MAX_BIND_ATTEMPT_COUNT: u32 = 3;

/// Whether `drive` is in `map`, on a node that has no column of `layout` other than `column`.
fn is_node_distinct(map: &ClusterMap, layout: &SegmentLayout, column: u8, drive: DriveId) -> bool {
    let find_node = |drive| map.drives.get(&drive).map(|info| info.node);
    let mut siblings = layout.list_sibling_drives(column).into_iter();
    find_node(drive).is_some_and(|node| siblings.all(|sibling| find_node(sibling) != Some(node)))
}

/// Whether `column` is readable, undamaged and alone on its node.
fn is_column_redundant(map: &ClusterMap, row: &Segment, column: u8) -> bool {
    let drive = row.layout.columns[usize::from(column)].drive;
    map.get_drive_health(drive).is_readable()
        && !row.is_column_damaged(column)
        && is_node_distinct(map, &row.layout, column, drive)
}

/// Any location adds redundancy to a column that has none. A draining column stays within the rack limit,
/// unless its segment cannot be copied to a narrower one instead.
fn may_exceed_rack_limit(map: &ClusterMap, row: &Segment, column: u8) -> bool {
    let drive = row.layout.columns[usize::from(column)].drive;
    !is_column_redundant(map, row, column) || row.is_uncopyable() && map.is_drive_draining(drive)
}

fn create_placement_request(
    map: &ClusterMap,
    row: &Segment,
    column: u8,
    excluded_drives: &[DriveId],
) -> PlaceColumn {
    let drive = row.layout.columns[usize::from(column)].drive;
    let sibling_drives = row.layout.list_sibling_drives(column);
    PlaceColumn {
        is_optional: is_column_redundant(map, row, column)
            && map.get_drive_health(drive) == DriveHealth::Healthy,
        is_urgent: !is_node_distinct(map, &row.layout, column, drive)
            && map.get_drive_health(drive).is_readable()
            || (sibling_drives.iter()).any(|&sibling| !map.get_drive_health(sibling).is_readable()),
        may_exceed_rack_limit: may_exceed_rack_limit(map, row, column),
        sibling_drives,
        excluded_drives: excluded_drives.to_vec(),
    }
}

/// Names a drive that may not have offered its orphan zones to the restored shards.
fn describe_unsearched_drive(map: &ClusterMap) -> Option<String> {
    if map.get_min_term(GroupId::ClusterMap) > 0 {
        return Some("a drive that the restored cluster map lacks".to_owned());
    }
    (map.list_drives())
        .find(|(_, info, health)| !health.is_readable() || info.unverified_start_id.is_some())
        .map(|(drive, ..)| drive.to_string())
}

pub struct ColumnService {
    context: Arc<LeaderContext>,
    segment_mutex: KeyedMutex<SegmentId>,
}

impl ColumnService {
    pub fn new(context: Arc<LeaderContext>) -> Self {
        Self {
            segment_mutex: KeyedMutex::default(),
            context,
        }
    }

    fn is_orphan_zone(
        &self,
        soft: &SoftState,
        state: &ShardState,
        segment: SegmentId,
        location: ColumnLocation,
    ) -> bool {
        segment.shard() == self.context.shard
            && soft.zones.is_concluded(location.allocation)
            && !(state.segments.get_segment(segment)).is_ok_and(|row| row.is_zone_needed(location))
    }

    pub async fn find_orphan_zones(
        self: Arc<Self>,
        request: FindOrphanZones,
    ) -> Result<Vec<ColumnLocation>> {
        self.context.confirm_leadership().await?;
        let mut orphans: Vec<_> = self.context.read_settled(|soft, state| {
            let zones = request.zones.iter();
            let orphans = zones.filter(|(segment, location)| {
                self.is_orphan_zone(soft, state, *segment, *location)
            });
            Ok(orphans.map(|(_, location)| *location).collect())
        })?;
        if !orphans.is_empty() {
            self.context.group.wait_for_live_voters().await?;
            let max_pinned = self.context.get_max_pinned_allocation();
            orphans.retain(|location| Some(location.allocation) > max_pinned);
        }
        Ok(orphans)
    }

    pub async fn adopt_column(
        self: Arc<Self>,
        AdoptColumn {
            reference,
            placeholders,
        }: AdoptColumn,
    ) -> Result<bool> {
        let (segment, column, destination) =
            (reference.segment, reference.column, reference.location);
        let _segment_guard = self.segment_mutex.lock(segment).await;
        self.context.confirm_leadership().await?;
        let row = self.context.read_settled(|_, state| {
            let has_task = state.segments.zone_tasks().contains_key(&destination);
            Ok(state
                .segments
                .get_segment(segment)
                .ok()
                .filter(|_| !has_task)
                .cloned())
        })?;
        let map = self.context.cluster.get_map();
        if let Some(row) = row
            && row.state == SegmentState::Sealed
            && row.committed_block_count == reference.committed_block_count
            && let Some(&source) = row.layout.columns.get(usize::from(column))
            && source != destination
            && (row.is_column_damaged(column)
                || !map.get_drive_health(source.drive).is_readable()
                || row.list_losses().any(|(&index, loss)| {
                    index == column && count_blocks(&loss.blocks) > count_blocks(&placeholders)
                }))
        {
            self.context
                .commit_action(Action::ReplaceColumn {
                    expected_layout: row.layout.clone(),
                    column,
                    destination,
                    loss: row.compute_adopted_loss(column, placeholders, true),
                })
                .await?;
        }
        self.context
            .read_settled(|_, state| Ok(state.segments.find_column(segment, destination).is_some()))
    }

    pub async fn report_damaged_column(
        self: Arc<Self>,
        request: ReportDamagedColumn,
    ) -> Result<()> {
        self.context
            .commit_action(Action::MarkDamagedColumn(request))
            .await
    }

    pub async fn mark_extents_lost(self: Arc<Self>, request: MarkExtentsLost) -> Result<()> {
        // The map records a restore only after the election.
        if (request.extents.iter()).any(|(_, extent)| {
            is_term_superseded(
                AllocationId(extent.stripe.segment.0).term(),
                self.context.term,
            )
        }) && let Some(drive) = describe_unsearched_drive(&self.context.cluster.get_map())
        {
            let reason = format!(
                "{drive} may hold columns that moved before the restore of {}",
                self.context.shard
            );
            return Err(Error::InvalidRequest { reason });
        }
        self.context
            .commit_action(Action::MarkExtentsLost(request))
            .await
    }

    pub async fn record_lost_blocks(self: Arc<Self>, request: RecordLostBlocks) -> Result<()> {
        self.context.confirm_leadership().await?;
        match self
            .context
            .group
            .read(|state| state.segments.compute_merged_loss(&request))
        {
            Some(_) => {
                self.context
                    .commit_action(Action::RecordLostBlocks(request))
                    .await
            }
            None => Ok(()),
        }
    }

    pub async fn list_absent_zones(
        self: Arc<Self>,
        request: ListAbsentZones,
    ) -> Result<Vec<ZoneId>> {
        self.context.confirm_leadership().await?;
        let segments = self.context.get_segments();
        let locations = segments.values().flat_map(|row| row.list_absent_zones());
        Ok(locations
            .filter(|(_, location)| location.drive == request.drive)
            .map(|(_, location)| location.zone)
            .collect())
    }

    pub async fn allocate_column(
        self: Arc<Self>,
        request: AllocateColumn,
    ) -> Result<ColumnLocation> {
        let AllocateColumn {
            segment,
            column,
            drive: required_drive,
        } = request;
        self.context.confirm_leadership().await?;
        let row = self
            .context
            .group
            .read(|state| state.segments.get_segment(segment).cloned())?;
        if row.state != SegmentState::Sealed || usize::from(column) >= row.layout.columns.len() {
            let reason = format!("{segment} is not sealed or has no column {column}");
            return Err(Error::InvalidRequest { reason });
        }
        self.bind_column(&row, column, required_drive).await
    }

    /// Binds a zone that is pending until [`Self::replace_column`].
    pub async fn bind_column(
        self: &Arc<Self>,
        row: &Segment,
        column: u8,
        required_drive: Option<DriveId>,
    ) -> Result<ColumnLocation> {
        let segment = row.layout.id;
        if self.context.soft_state.lock().zones.count_columns() >= MAX_PENDING_COLUMN_COUNT {
            let reason = format!(
                "{} has {MAX_PENDING_COLUMN_COUNT} pending columns",
                self.context.shard
            );
            return Err(Error::NoWritableSegment { reason });
        }
        let (mut reason, mut excluded_drives) = (String::new(), Vec::new());
        for attempt_index in 0..MAX_BIND_ATTEMPT_COUNT {
            let placement = create_placement_request(
                &self.context.cluster.get_map(),
                row,
                column,
                &excluded_drives,
            );
            let drive = match required_drive {
                Some(drive) => drive,
                None => {
                    (self.context.cluster)
                        .call_group_with_timeout(
                            GroupId::ClusterMap,
                            &placement,
                            SHARD_CALL_TIMEOUT,
                        )
                        .await?
                }
            };
            let (allocation, _pending_guard) = self.issue_allocation();
            let class = AllocationClass::Repair;
            let bind = BindZone {
                drive,
                allocation,
                segment,
                column,
                epoch: LeaseEpoch(0),
                class,
                is_outer_zone_preferred: false,
            };
            match self
                .context
                .call_drive(
                    drive,
                    &bind,
                    self.context.config.bind_timeout * (1 << attempt_index),
                )
                .await
            {
                Ok(location) => {
                    let pending = PendingColumn {
                        segment,
                        column,
                        source: row.layout.columns[usize::from(column)],
                        location,
                    };
                    self.context
                        .soft_state
                        .lock()
                        .zones
                        .insert_column(allocation, pending);
                    return Ok(location);
                }
                Err(error) => {
                    reason = error.to_string();
                    excluded_drives.push(drive);
                    self.context
                        .spawn_in_term(self.clone().release_zone(drive, bind, Err(error)));
                }
            }
        }
        Err(Error::NoWritableSegment { reason })
    }

    pub async fn replace_column(self: Arc<Self>, request: ReplaceColumn) -> Result<bool> {
        let ReplaceColumn {
            segment,
            column,
            source,
            destination,
            loss,
        } = request;
        let _segment_guard = self.segment_mutex.lock(segment).await;
        self.context.confirm_leadership().await?;
        let allocation = destination.allocation;
        let (row, is_pending) = self.context.read_settled(|soft, state| {
            let is_pending = soft.zones.claim_column(segment, column, destination);
            Ok((
                state.segments.get_segment(segment).ok().cloned(),
                is_pending,
            ))
        })?;
        if is_pending {
            let _pending_guard = self
                .context
                .create_guard(move |soft| soft.zones.release_allocation(allocation));
            if let Some(row) = row
                && row.layout.columns.get(usize::from(column)) == Some(&source)
                && self.is_destination_permitted(&row, column, destination.drive)
            {
                self.context
                    .commit_action(Action::ReplaceColumn {
                        expected_layout: row.layout.clone(),
                        column,
                        destination,
                        loss,
                    })
                    .await?;
            }
        }
        self.context.read_settled(|soft, state| {
            // Any other destination may belong to another segment, so it is left to reconciliation.
            if is_pending && self.is_orphan_zone(soft, state, segment, destination) {
                self.start_reset(destination);
            }
            Ok(state.segments.find_column(segment, destination) == Some(usize::from(column)))
        })
    }

    /// The map and the other columns may have changed since `drive` was chosen.
    fn is_destination_permitted(&self, row: &Segment, column: u8, drive: DriveId) -> bool {
        let map = self.context.cluster.get_map();
        is_node_distinct(&map, &row.layout, column, drive)
            && !map.is_drive_draining(drive)
            && (may_exceed_rack_limit(&map, row, column)
                || RackRule::new(&map).can_move_column(&row.layout, column, drive))
    }

    /// Keeps a zone pending whose rebuild is still running.
    pub fn renew_pending_column(&self, location: ColumnLocation) {
        self.context
            .soft_state
            .lock()
            .zones
            .renew_column(location.allocation);
    }

    /// Resets an orphan zone in the background. Reconciliation covers a failure.
    fn start_reset(self: &Arc<Self>, location: ColumnLocation) {
        let service = self.clone();
        self.context.spawn_in_term(async move {
            service
                .context
                .call_drive(
                    location.drive,
                    &ResetZone { location },
                    BACKGROUND_DRIVE_TIMEOUT,
                )
                .await
        });
    }

    /// Releases the zones that are overdue, or whose source column was replaced or freed. A repeated
    /// `AllocateColumn` leaves such a zone, which holds an open-zone slot and the repair reserve.
    pub fn expire_pending_columns(self: &Arc<Self>) {
        let has_source = |pending: &PendingColumn| {
            self.context.group.read(|state| {
                state
                    .segments
                    .find_column(pending.segment, pending.source)
                    .is_some()
            })
        };
        let expired = self
            .context
            .soft_state
            .lock()
            .zones
            .remove_expired_columns(has_source);
        for location in expired {
            self.start_reset(location);
        }
    }

    /// Lists the allocations whose bind or commit is in progress.
    pub fn list_pending_allocations(&self) -> BTreeSet<AllocationId> {
        self.context.soft_state.lock().zones.allocations().clone()
    }

    /// Returns a new allocation id, which is pending while the guard exists.
    pub fn issue_allocation(self: &Arc<Self>) -> (AllocationId, SoftGuard) {
        let allocation = self.context.soft_state.lock().zones.issue_allocation();
        (
            allocation,
            self.context
                .create_guard(move |soft| soft.zones.release_allocation(allocation)),
        )
    }

    /// Resets the zone of a bind that will never be committed. Reconciliation covers a failure.
    pub async fn release_zone(
        self: Arc<Self>,
        drive: DriveId,
        bind: impl Request<Response = ColumnLocation>,
        result: Result<ColumnLocation>,
    ) -> Result<()> {
        let location = match result {
            // The bind may have been executed. Repeating it returns the same zone.
            Err(Error::Timeout { .. }) => {
                self.context
                    .call_drive(drive, &bind, BACKGROUND_DRIVE_TIMEOUT)
                    .await?
            }
            result => result?,
        };
        self.context
            .call_drive(
                location.drive,
                &ResetZone { location },
                BACKGROUND_DRIVE_TIMEOUT,
            )
            .await
    }
}
