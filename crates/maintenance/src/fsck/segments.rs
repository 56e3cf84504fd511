//! Checks extents against segments, and segments against the zones on the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use shinglefs_placement::RackRule;
use shinglefs_protocol::clone::remove_shared_bytes;
use shinglefs_protocol::cluster::ClusterMap;
use shinglefs_protocol::file::GetExtents;
use shinglefs_protocol::loss::ColumnLoss;
use shinglefs_protocol::segment::{Extent, Segment};
use shinglefs_protocol::worker::{ColumnReference, InspectColumns};
use shinglefs_protocol::{
    DriveId, Error, FileError, InodeId, PARITY_COLUMN_COUNT, Result, SegmentId,
};
use shinglefs_routing::ClusterClient;

use super::namespace::Namespace;
use super::{QUERY_CONCURRENCY, Suspect};
use crate::query::{find_segment, list_live_extents, list_segments, query_shard};

/// Each column costs up to two seeks at the lowest priority.
const INSPECTION_BATCH_LENGTH: usize = 32;
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(60);
const DRIVE_CONCURRENCY: usize = 512;

#[derive(Default)]
pub struct SegmentCheck {
    pub suspects: BTreeSet<Suspect>,
    pub segment_count: u64,
    pub live_bytes: u64,
    pub degraded_segment_count: u64,
    pub rack_violation_segment_count: u64,
    /// Unsorted, and they may overlap.
    pub lost_ranges: BTreeMap<InodeId, Vec<Range<u64>>>,
}

/// The result for each column whose drive answered.
pub type Inspections = BTreeMap<ColumnReference, bool>;

impl SegmentCheck {
    /// Reads only those columns that `inspections` does not know to be valid.
    pub async fn check_segments(
        cluster: &ClusterClient,
        namespace: &Namespace,
        inspections: &mut Inspections,
    ) -> Result<Self> {
        let map = cluster.get_map();
        let mut segments = Vec::new();
        for shard in map.list_shards() {
            segments.extend(list_segments(cluster, shard).await?);
        }
        inspect_columns(cluster, &segments, inspections).await;

        let mut check = Self::default();
        check.add_suspects(find_shared_zones(&segments));
        let rack_violations = find_rack_violations(&map, &segments);
        check.rack_violation_segment_count = rack_violations.len() as u64;
        check.add_suspects(rack_violations);
        let mut mapped_bytes = BTreeMap::<InodeId, u64>::new();
        let mut listings = stream::iter(segments)
            .map(|segment| list_extents(cluster, segment))
            .buffered(QUERY_CONCURRENCY);
        while let Some(listing) = listings.next().await {
            let Some((listed, extents, current)) = listing? else {
                continue;
            };
            for (inode, extent) in &extents {
                *mapped_bytes.entry(*inode).or_default() += u64::from(extent.length_bytes);
            }
            check.add_segment(&listed, &extents, &current, &map, inspections);
        }
        for segment in map.list_shards().map(SegmentId::for_lost_bytes) {
            for live in list_live_extents(cluster, segment, usize::MAX).await? {
                *mapped_bytes.entry(live.inode).or_default() += u64::from(live.extent.length_bytes);
                check.add_lost_extent(live.inode, live.extent);
            }
        }
        for (inode, attributes) in &namespace.inodes {
            if mapped_bytes.get(inode).copied().unwrap_or(0) != attributes.allocated_bytes {
                check.add_suspects(check_file(cluster, *inode).await?);
            }
        }
        Ok(check)
    }

    fn add_lost_extent(&mut self, inode: InodeId, extent: Extent) {
        let ranges = self.lost_ranges.entry(inode).or_default();
        ranges.push(extent.file_offset..extent.end_offset());
    }

    fn add_suspects(&mut self, messages: impl IntoIterator<Item = String>) {
        let suspects = messages.into_iter().map(|message| Suspect {
            message,
            change_time: None,
        });
        self.suspects.extend(suspects);
    }

    /// `listed` and `current` are the segment before and after the listing of `extents`.
    fn add_segment(
        &mut self,
        listed: &Segment,
        extents: &[(InodeId, Extent)],
        current: &Segment,
        map: &ClusterMap,
        inspections: &Inspections,
    ) {
        let id = current.layout.id;
        self.segment_count += 1;
        self.live_bytes += current.live_bytes;
        let mut problems = Vec::new();
        let mut stored_extents = extents.to_vec();
        remove_shared_bytes(&mut stored_extents, |(_, extent)| extent);
        let extent_bytes: u64 = stored_extents
            .iter()
            .map(|(_, extent)| u64::from(extent.length_bytes))
            .sum();
        if listed == current && extent_bytes != current.live_bytes {
            problems.push(format!(
                "has live_bytes {}, but extents cover {extent_bytes}",
                current.live_bytes
            ));
        }
        let data_column_count = u64::from(current.layout.data_column_count());
        for (inode, extent) in extents {
            let stripe_bytes = data_column_count * u64::from(extent.stripe.cell_payload_bytes());
            if extent.stripe.end_block() > current.committed_block_count
                || u64::from(extent.stripe_offset) + u64::from(extent.length_bytes) > stripe_bytes
            {
                problems.push(format!(
                    "does not contain {extent:?} of {inode} in its committed stripes"
                ));
            }
        }

        let mut nodes = BTreeSet::new();
        let mut erased_columns = BTreeSet::new();
        for reference in listed.list_columns() {
            let ColumnReference {
                column, location, ..
            } = reference;
            if current.layout.columns[usize::from(column)] != location {
                continue;
            }
            if let Some((node, _)) = map
                .find_drive_node(location.drive)
                .filter(|(node, _)| !nodes.insert(*node))
            {
                problems.push(format!("has two columns on {node}"));
            }
            let is_valid = inspections.get(&reference).copied();
            let is_damaged = current.is_column_damaged(column);
            if is_valid == Some(false) && !is_damaged {
                problems.push(format!(
                    "expects column {column} at {location:?}, but that zone lacks it"
                ));
            }
            if is_valid != Some(true) || is_damaged {
                erased_columns.insert(column);
            }
        }
        self.degraded_segment_count += u64::from(!erased_columns.is_empty());
        let whole_column = ColumnLoss {
            blocks: Vec::from_iter(std::iter::once(0..u32::MAX)),
            ..ColumnLoss::default()
        };
        // A column that is not rebuilt yet cannot be decoded where another has a placeholder.
        let erased_losses = match erased_columns.len() > PARITY_COLUMN_COUNT {
            true => vec![&whole_column],
            false => current.list_losses().map(|(_, loss)| loss).collect(),
        };
        for &(inode, extent) in extents {
            let erased_parts = (erased_columns.iter()).flat_map(|&column| {
                erased_losses
                    .iter()
                    .flat_map(move |loss| loss.clip_extent(column, extent))
            });
            for part in erased_parts.chain(current.list_lost_parts(extent)) {
                self.add_lost_extent(inode, part);
            }
        }
        self.add_suspects(
            problems
                .into_iter()
                .map(|problem| format!("{id} {problem}")),
        );
    }
}

/// Returns `listed`, its extents and its state after their listing; `None` if it has been freed.
async fn list_extents(
    cluster: &ClusterClient,
    listed: Segment,
) -> Result<Option<(Segment, Vec<(InodeId, Extent)>, Segment)>> {
    let extents = match list_live_extents(cluster, listed.layout.id, usize::MAX).await {
        Err(Error::UnknownSegment { .. }) => return Ok(None),
        result => result?,
    };
    let extents = Vec::from_iter(extents.iter().map(|live| (live.inode, live.extent)));
    let current = find_segment(cluster, listed.layout.id).await?;
    Ok(current.map(|current| (listed, extents, current)))
}

async fn inspect_columns(
    cluster: &ClusterClient,
    segments: &[Segment],
    inspections: &mut Inspections,
) {
    let map = cluster.get_map();
    inspections.retain(|reference, is_valid| {
        *is_valid && map.get_drive_health(reference.location.drive).is_readable()
    });
    let mut columns_by_drive = BTreeMap::<DriveId, Vec<_>>::new();
    for reference in segments.iter().flat_map(Segment::list_columns) {
        let drive = reference.location.drive;
        if map.get_drive_health(drive).is_readable() && !inspections.contains_key(&reference) {
            columns_by_drive.entry(drive).or_default().push(reference);
        }
    }
    let results = stream::iter(columns_by_drive)
        .map(|(drive, columns)| inspect_drive(cluster, drive, columns))
        .buffer_unordered(DRIVE_CONCURRENCY);
    inspections.extend(results.concat().await);
}

/// Omits the columns from the first failed request on, which then count as unreadable.
async fn inspect_drive(
    cluster: &ClusterClient,
    drive: DriveId,
    columns: Vec<ColumnReference>,
) -> Vec<(ColumnReference, bool)> {
    let mut results = Vec::new();
    for batch in columns.chunks(INSPECTION_BATCH_LENGTH) {
        let request = InspectColumns {
            drive,
            columns: batch.to_vec(),
        };
        match cluster
            .call_drive(drive, &request, Vec::new(), INSPECTION_TIMEOUT)
            .await
        {
            Ok((validities, _)) => results.extend(request.columns.into_iter().zip(validities)),
            Err(error) => {
                tracing::warn!(%drive, %error, "cannot inspect the drive");
                break;
            }
        }
    }
    results
}

fn find_rack_violations(map: &ClusterMap, segments: &[Segment]) -> Vec<String> {
    let rule = RackRule::new(map);
    (segments.iter())
        .filter(|segment| rule.is_violated_by(segment))
        .map(|segment| {
            let id = segment.layout.id;
            format!("{id} has more than {PARITY_COLUMN_COUNT} columns in one rack")
        })
        .collect()
}

fn find_shared_zones(segments: &[Segment]) -> Vec<String> {
    let mut owners = BTreeMap::<_, SegmentId>::new();
    let references = segments.iter().flat_map(|segment| {
        let columns = segment.list_columns();
        // A zone is bound again if a restart dropped its unwritten binding, or if an old drive has
        // forgotten it and its column is not replaced yet.
        columns.filter(|reference| {
            reference.committed_block_count > 0 && !segment.is_column_damaged(reference.column)
        })
    });
    references
        .filter_map(
            |ColumnReference {
                 segment, location, ..
             }| {
                let other = owners.insert((location.drive, location.zone), segment)?;
                Some(format!(
                    "{other} and {segment} share {} of {}",
                    location.zone, location.drive
                ))
            },
        )
        .collect()
}

/// Checks a file whose extents the segments did not account for. Each page is one snapshot.
async fn check_file(cluster: &ClusterClient, inode: InodeId) -> Result<Vec<String>> {
    let (mut problems, mut data_versions) = (Vec::new(), BTreeSet::new());
    let (mut offset, mut extent_bytes, mut allocated_bytes) = (0, 0, 0);
    while offset != u64::MAX {
        let page = match query_shard(cluster, GetExtents { inode, offset }).await {
            Err(Error::File(FileError::StaleInode | FileError::NotFound)) => return Ok(Vec::new()),
            result => result?,
        };
        for extent in page
            .extents
            .iter()
            .filter_map(|extent| extent.clip_to_range(offset..page.end_offset))
        {
            extent_bytes += u64::from(extent.length_bytes);
            if !extent.is_lost()
                && !page
                    .layouts
                    .iter()
                    .any(|layout| layout.id == extent.stripe.segment)
            {
                problems.push(format!(
                    "{inode} refers to the missing {}",
                    extent.stripe.segment
                ));
            }
        }
        data_versions.insert(page.attributes.data_version);
        allocated_bytes = page.attributes.allocated_bytes - page.reserved_bytes;
        offset = page.end_offset;
    }
    if data_versions.len() == 1 && extent_bytes != allocated_bytes {
        problems.push(format!(
            "{inode} has allocated_bytes {allocated_bytes}, but extents cover {extent_bytes}"
        ));
    }
    Ok(problems)
}

#[cfg(test)]
mod tests {
    use shinglefs_protocol::segment::StripeAddress;

    use super::*;
    use crate::policy::test_fixture::{create_map, create_segment};

    /// Checks a segment in which inode `i` has 10 bytes in column `i`, for `i` below 4.
    fn check_segment(adjust: impl Fn(&mut Segment, &mut Inspections)) -> SegmentCheck {
        let mut segment = Segment {
            live_bytes: 40,
            ..create_segment(1, 10, 0.0)
        };
        let stripe = StripeAddress {
            segment: SegmentId(1),
            first_block: 0,
            cell_block_count: 2,
        };
        let extents = [0, 1, 2, 3].map(|column| {
            let stripe_offset = column * stripe.cell_payload_bytes();
            (
                InodeId(column.into()),
                Extent {
                    file_offset: 0,
                    length_bytes: 10,
                    stripe,
                    stripe_offset,
                },
            )
        });
        let mut inspections = segment
            .list_columns()
            .map(|reference| (reference, true))
            .collect();
        adjust(&mut segment, &mut inspections);
        let mut check = SegmentCheck::default();
        check.add_segment(&segment, &extents, &segment, &create_map(10), &inspections);
        check
    }

    #[test]
    fn two_unreadable_columns_are_degraded_and_not_inconsistent() {
        let check =
            check_segment(|_, inspections| inspections.retain(|reference, _| reference.column > 1));
        assert_eq!(check.degraded_segment_count, 1);
        assert!(check.suspects.is_empty() && check.lost_ranges.is_empty());
    }

    #[test]
    fn three_erasures_lose_only_files_in_those_columns() {
        let check = check_segment(|segment, _| segment.damaged_columns = 0b10_0000_0101);
        assert!(check.lost_ranges.into_keys().eq([InodeId(0), InodeId(2)]));
    }

    #[test]
    fn check_reports_each_disagreement() {
        type Adjustment = fn(&mut Segment, &mut Inspections);
        let adjustments: [(Adjustment, &str); 4] = [
            (|segment, _| segment.live_bytes = 41, "live_bytes 41"),
            (
                |segment, _| segment.committed_block_count = 1,
                "committed stripes",
            ),
            (
                |segment, _| segment.layout.columns[1].drive = DriveId(0),
                "two columns on node 0",
            ),
            (
                |_, inspections| *inspections.values_mut().next().unwrap() = false,
                "zone lacks it",
            ),
        ];
        for (adjust, expected) in adjustments {
            let suspects = check_segment(adjust).suspects;
            assert!(
                suspects
                    .iter()
                    .any(|suspect| suspect.message.contains(expected)),
                "{expected}"
            );
        }
    }
}
