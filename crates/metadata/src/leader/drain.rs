//! Finds the segments that a drain or a removal must wait for.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use shinglefs_cluster::DrainRule;
use shinglefs_erasure::{BlockAddress, verify_block};
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::drive::{ColumnLocation, IoClass, ReadBlocks};
use shinglefs_protocol::maintenance::{DriveDependency, FindDependentSegment};
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::{DriveId, Error, Result, SegmentId};

use super::ShardLeader;
use super::zones::BACKGROUND_DRIVE_TIMEOUT;
use crate::state::ShardState;

/// Of a zone with more lost blocks, this many evenly spaced ones are read.
const MAX_PROBED_BLOCK_COUNT: usize = 64;

impl ShardLeader {
    pub(crate) async fn find_dependent_segment(
        self: Arc<Self>,
        FindDependentSegment { drive, .. }: FindDependentSegment,
    ) -> Result<Option<DriveDependency>> {
        self.confirm_leadership().await?;
        let (map, state) = (self.cluster.get_map(), self.group.read(ShardState::clone));
        let dependency = find_recorded_dependency(
            &state,
            &DrainRule::new(&map, &self.cluster.get_usage()),
            drive,
        );
        if dependency.is_some() || !map.get_drive_health(drive).is_readable() {
            return Ok(dependency);
        }
        // The record of a loss does not say in which codewords a zone has failed, or whether it was only absent.
        for segment in self.get_segments().values() {
            let has_lost_bytes = (segment.loss.as_ref())
                .is_some_and(|loss| loss.live_bytes > 0 || segment.is_retained());
            if !has_lost_bytes {
                continue;
            }
            let zones = segment
                .list_absent_zones()
                .filter(|(_, zone)| zone.drive == drive);
            for (column, zone) in BTreeSet::from_iter(zones) {
                if !is_redundant_trash_column(segment, column, zone, &map)
                    && self.can_restore_block(segment, column, zone).await
                {
                    return Ok(Some(match segment.layout.columns.contains(&zone) {
                        true => DriveDependency::LastColumn(segment.layout.id),
                        false => DriveDependency::PendingMove(segment.layout.id),
                    }));
                }
            }
        }
        Ok(None)
    }

    /// Whether `zone` may hold the only valid copy of a block in an undecodable codeword.
    async fn can_restore_block(&self, segment: &Segment, column: u8, zone: ColumnLocation) -> bool {
        // The replacement of a zone lacks only the lost blocks of its own column.
        let is_replaced = !segment.layout.columns.contains(&zone);
        let losses = segment
            .list_losses()
            .filter(|(other, _)| !is_replaced || **other == column);
        let blocks =
            BTreeSet::from_iter(losses.flat_map(|(_, loss)| loss.blocks.iter().cloned().flatten()));
        for &block in blocks
            .iter()
            .step_by(blocks.len().div_ceil(MAX_PROBED_BLOCK_COUNT).max(1))
        {
            let request = ReadBlocks {
                location: zone,
                first_block: block,
                block_count: 1,
                class: IoClass::Repair,
                slack: Default::default(),
            };
            let address = BlockAddress {
                segment: segment.layout.id,
                column,
                block,
            };
            let read =
                self.cluster
                    .call_drive(zone.drive, &request, Vec::new(), BACKGROUND_DRIVE_TIMEOUT);
            let may_be_valid = match read.await {
                Ok((_, bytes)) => verify_block(address, segment.layout.data_column_count(), &bytes),
                Err(error) => !matches!(
                    error,
                    Error::ZoneFailed { .. } | Error::AllocationMismatch { .. }
                ),
            };
            if may_be_valid {
                return true;
            }
        }
        false
    }
}

/// Whether `zone` is a column of the trash whose other columns are all intact. No copy ends the loss
/// that is recorded for it, and without a spare node no rebuild does.
fn is_redundant_trash_column(
    segment: &Segment,
    column: u8,
    zone: ColumnLocation,
    map: &ClusterMap,
) -> bool {
    let erasure_count = segment.count_erasures(|drive| !map.get_drive_health(drive).is_readable());
    segment.is_retained()
        && segment.layout.columns.contains(&zone)
        && segment.list_losses().all(|(other, _)| *other == column)
        && erasure_count == usize::from(segment.is_column_damaged(column))
}

/// Returns a dependency that the tables show without a read of `drive`.
fn find_recorded_dependency(
    state: &ShardState,
    rule: &DrainRule,
    drive: DriveId,
) -> Option<DriveDependency> {
    let restorable_segments = LazyCell::new(|| list_restorable_segments(state, rule, drive));
    state.list_drive_segments(drive).find_map(|segment| {
        rule.find_dependency(segment, drive).filter(|dependency| {
            !matches!(dependency, DriveDependency::LastColumn(_))
                || !rule.is_destroyed_trash(segment)
                || restorable_segments.contains(&segment.layout.id)
        })
    })
}

/// Returns the segments in which `drive` holds bytes of a deleted file that has no destroyed extent.
fn list_restorable_segments(
    state: &ShardState,
    rule: &DrainRule,
    drive: DriveId,
) -> BTreeSet<SegmentId> {
    let mut segments = BTreeSet::new();
    for (_, inode) in state.trash().list_items() {
        let extents = state.trash().list_extents(inode).map(|extent| {
            let segment = state.get_segment(extent.stripe.segment).ok()?;
            (!rule.is_extent_destroyed(segment, extent)).then_some((&segment.layout, extent))
        });
        for (layout, extent) in extents.collect::<Option<Vec<_>>>().unwrap_or_default() {
            if layout
                .list_extent_drives(extent)
                .any(|other| other == drive)
            {
                segments.insert(layout.id);
            }
        }
    }
    segments
}
