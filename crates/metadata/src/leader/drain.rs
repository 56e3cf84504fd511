//! Finds the segments that a drain or a removal must wait for.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, btree_set};
use std::sync::{Arc, LazyLock};

use futures::future::join_all;
use shinglefs_erasure::{BlockAddress, verify_block};
use shinglefs_placement::DrainRule;
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::drive::{ColumnLocation, IoClass, ReadBlocks};
use shinglefs_protocol::loss::ColumnLoss;
use shinglefs_protocol::maintenance::{DriveDependency, FindDependentSegment};
use shinglefs_protocol::segment::{Extent, Segment};
use shinglefs_protocol::{DriveId, Error, InodeId, PARITY_COLUMN_COUNT, Result, SegmentId};

use super::context::{BACKGROUND_DRIVE_TIMEOUT, LeaderContext};
use crate::state::{ShardState, ZoneTask};

/// Of a zone with more lost blocks, this many evenly spaced ones are read.
const MAX_PROBED_BLOCK_COUNT: usize = 64;

pub struct DrainService {
    context: Arc<LeaderContext>,
}

impl DrainService {
    pub fn new(context: Arc<LeaderContext>) -> Self {
        Self { context }
    }

    pub async fn find_dependent_segment(
        self: Arc<Self>,
        FindDependentSegment { drive, .. }: FindDependentSegment,
    ) -> Result<Option<DriveDependency>> {
        self.context.confirm_leadership().await?;
        let (map, state) = (
            self.context.cluster.get_map(),
            self.context.group.read(ShardState::clone),
        );
        self.check_preserved_zones(&state, &map, drive)?;
        let dependency = find_recorded_dependency(
            &state,
            &DrainRule::new(&map, &self.context.cluster.get_usage()),
            drive,
        );
        if dependency.is_some() || !map.get_drive_health(drive).is_readable() {
            return Ok(dependency);
        }
        let trash_extents = LazyLock::new(|| list_damaged_trash_extents(&state));
        // The record of a loss does not say in which codewords a zone has failed, or whether it was only absent.
        for (&id, segment) in state.segments.rows() {
            let Some(loss) = &segment.loss else {
                continue;
            };
            let zones = list_zones(segment).filter(|(_, zone)| zone.drive == drive);
            for (column, zone) in Vec::from_iter(zones) {
                let is_replaced = !segment.layout.columns.contains(&zone);
                let is_needed = if loss.live_bytes == 0 && !trash_extents.contains_key(&id) {
                    false
                } else if loss.live_bytes > 0 || is_replaced {
                    self.can_restore_block(segment, column, zone).await
                } else {
                    !is_redundant_trash_column(segment, column, zone, &map)
                        && (self.can_restore_trash(segment, column, zone, &trash_extents[&id]))
                            .await
                };
                if is_needed {
                    return Ok(Some(match is_replaced {
                        true => DriveDependency::PendingMove(id),
                        false => DriveDependency::LastColumn(id),
                    }));
                }
                // The zone of a column that has moved during the reads may have been reset.
                if (self.context.get_segments().get(&id))
                    .is_some_and(|row| row.layout != segment.layout)
                {
                    return Ok(Some(DriveDependency::PendingMove(id)));
                }
            }
        }
        Ok(None)
    }

    /// No drain moves the freed zones to which the preserved state of a divergent replica refers.
    fn check_preserved_zones(
        &self,
        state: &ShardState,
        map: &ClusterMap,
        drive: DriveId,
    ) -> Result<()> {
        let max_pinned = self.context.get_max_pinned_allocation();
        let is_preserved = |(zone, task): (&ColumnLocation, &ZoneTask)| {
            zone.drive == drive && *task == ZoneTask::Reset && Some(zone.allocation) <= max_pinned
        };
        if map.is_drive_draining(drive) && state.segments.zone_tasks().iter().any(is_preserved) {
            return Err(Error::InvalidRequest {
                reason: format!(
                    "{drive} has zones that a divergent replica may need; first resolve the difference that `shinglefs status` reports"
                ),
            });
        }
        Ok(())
    }

    /// Whether `zone` may hold the only valid copy of a block in an undecodable codeword.
    async fn can_restore_block(&self, segment: &Segment, column: u8, zone: ColumnLocation) -> bool {
        for block in sample_blocks(&list_lost_blocks(segment, column, zone)) {
            if self.may_return_block(segment, column, zone, block).await {
                return true;
            }
        }
        false
    }

    /// Whether a deleted file may need a block that `zone`, the current zone of `column`, holds in a
    /// codeword with a lost block. `extents` are those of the trash in `segment`.
    async fn can_restore_trash(
        &self,
        segment: &Segment,
        column: u8,
        zone: ColumnLocation,
        extents: &[(InodeId, Extent)],
    ) -> bool {
        let blocks = list_lost_blocks(segment, column, zone);
        // A sample cannot show that a returned zone completes no codeword.
        if blocks.len() > MAX_PROBED_BLOCK_COUNT
            && segment.list_absent_zones().any(|(_, other)| other == zone)
        {
            return self.can_restore_block(segment, column, zone).await;
        }
        for block in sample_blocks(&blocks) {
            if !self.may_return_block(segment, column, zone, block).await {
                continue;
            }
            let erased_columns = self.list_erased_columns(segment, block).await;
            // A file with bytes in an erased column is damaged with or without `zone`.
            if erased_columns.len() <= PARITY_COLUMN_COUNT
                || !list_block_inodes(extents, &[column].into(), block)
                    .is_subset(&list_block_inodes(extents, &erased_columns, block))
            {
                return true;
            }
        }
        false
    }

    /// Returns the columns of which no current or kept zone can return `block`.
    async fn list_erased_columns(&self, segment: &Segment, block: u32) -> BTreeSet<u8> {
        let reads = list_zones(segment).map(|(column, zone)| async move {
            (self.may_return_block(segment, column, zone, block).await).then_some(column)
        });
        let valid_columns = join_all(reads).await;
        (0..segment.layout.columns.len() as u8)
            .filter(|&column| !valid_columns.contains(&Some(column)))
            .collect()
    }

    /// Whether `zone` returns a valid `block`, or its drive is in the map and does not answer.
    async fn may_return_block(
        &self,
        segment: &Segment,
        column: u8,
        zone: ColumnLocation,
        block: u32,
    ) -> bool {
        let map = self.context.cluster.get_map();
        if !map.get_drive_health(zone.drive).is_readable() {
            return map.drives.contains_key(&zone.drive);
        }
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
        let read = (self.context.cluster).call_drive(
            zone.drive,
            &request,
            Vec::new(),
            BACKGROUND_DRIVE_TIMEOUT,
        );
        match read.await {
            Ok((_, bytes)) => verify_block(address, segment.layout.data_column_count(), &bytes),
            Err(error) => !matches!(
                error,
                Error::ZoneFailed { .. } | Error::AllocationMismatch { .. }
            ),
        }
    }
}

/// Returns each current and each kept zone once, with its column.
fn list_zones(segment: &Segment) -> btree_set::IntoIter<(u8, ColumnLocation)> {
    let columns = (0..).zip(segment.layout.columns.iter().copied());
    BTreeSet::from_iter(columns.chain(segment.list_absent_zones())).into_iter()
}

/// Returns the indexes of the lost blocks that `zone` may help to restore.
fn list_lost_blocks(segment: &Segment, column: u8, zone: ColumnLocation) -> BTreeSet<u32> {
    // The replacement of a zone lacks only the lost blocks of its own column.
    let is_replaced = !segment.layout.columns.contains(&zone);
    (segment.list_losses())
        .filter(|(other, _)| !is_replaced || **other == column)
        .flat_map(|(_, loss)| loss.blocks.iter().cloned().flatten())
        .collect()
}

fn sample_blocks(blocks: &BTreeSet<u32>) -> Vec<u32> {
    let step = blocks.len().div_ceil(MAX_PROBED_BLOCK_COUNT).max(1);
    blocks.iter().copied().step_by(step).collect()
}

/// Returns the files that have bytes in `block` of one of `columns`.
fn list_block_inodes(
    extents: &[(InodeId, Extent)],
    columns: &BTreeSet<u8>,
    block: u32,
) -> BTreeSet<InodeId> {
    let mut loss = ColumnLoss::default();
    loss.blocks.push(block..block + 1);
    (extents.iter())
        .filter(|(_, extent)| {
            (columns.iter()).any(|&column| loss.clip_extent(column, *extent).next().is_some())
        })
        .map(|(inode, _)| *inode)
        .collect()
}

/// Returns the extents of deleted files, for each segment that has some and a loss.
fn list_damaged_trash_extents(state: &ShardState) -> BTreeMap<SegmentId, Vec<(InodeId, Extent)>> {
    let mut extents = BTreeMap::<_, Vec<_>>::new();
    for (_, inode) in state.trash.list_items() {
        for extent in state.trash.list_extents(inode) {
            let id = extent.stripe.segment;
            if state
                .segments
                .get_segment(id)
                .is_ok_and(|row| row.loss.is_some())
            {
                extents.entry(id).or_default().push((inode, extent));
            }
        }
    }
    extents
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
    // `drain --wait` and `remove` replace the copies of the metadata, so no drain waits for their segments.
    let pins = &state.trash.pins;
    let mut segments = (state.segments.list_drive_segments(drive))
        .filter(|segment| !pins.is_retained(segment.layout.id));
    segments.find_map(|segment| {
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
    for (_, inode) in state.trash.list_items() {
        let extents = state.trash.list_extents(inode).map(|extent| {
            let segment = state.segments.get_segment(extent.stripe.segment).ok()?;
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
