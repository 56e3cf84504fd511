//! Read-only views of the state: pages for clients and maintenance, and the leader's work lists.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, OrdSet};
use shinglefs_protocol::cluster::ShardReport;
use shinglefs_protocol::drive::ColumnLocation;
use shinglefs_protocol::file::{Attributes, ExtentPage, MAX_EXTENT_COUNT};
use shinglefs_protocol::maintenance::{
    ListColumns, ListInodes, ListLiveExtents, ListedColumn, LiveExtent, MAX_PAGE_COLUMN_COUNT,
};
use shinglefs_protocol::segment::{Extent, Segment, SegmentState};
use shinglefs_protocol::{
    BLOCK_PAYLOAD_BYTES, BLOCK_SIZE_BYTES, FileError, InodeId, PARITY_COLUMN_COUNT, SegmentId,
    SessionId, ShardId, TreeId,
};

use super::{ShardState, ZoneTask};
use crate::transaction::TransactionId;

const MAX_PAGE_LAYOUT_COUNT: usize = 512;
const MAX_PAGE_INODE_COUNT: usize = 4096;
/// A file is fragmented if its mean extent is below this fraction of a column: 1 MiB of 256 MiB.
const FRAGMENT_COLUMN_DIVISOR: u64 = 256;
const MAX_FRAGMENTED_INODE_COUNT: usize = 4096;

impl ShardState {
    pub fn read_symlink(&self, inode: InodeId) -> Result<Bytes, FileError> {
        self.get_inode(inode)?;
        self.symlinks
            .get(&inode)
            .cloned()
            .ok_or(FileError::InvalidArgument)
    }

    pub fn read_extent_page(&self, inode: InodeId, offset: u64) -> Result<ExtentPage, FileError> {
        let file = self.get_inode(inode)?;
        let mut page = ExtentPage {
            attributes: self.describe_inode(inode, file),
            lifetime: self.find_lifetime_override(inode).unwrap_or(file.lifetime),
            extents: Vec::new(),
            layouts: Vec::new(),
            end_offset: u64::MAX,
            reserved_bytes: self.reservations.get_inode_bytes(inode),
        };
        let mut segments = BTreeSet::new();
        for extent in self.list_extents(inode, offset..u64::MAX) {
            if page.extents.len() == MAX_EXTENT_COUNT || segments.len() == MAX_PAGE_LAYOUT_COUNT {
                page.end_offset = extent.file_offset;
                break;
            }
            if !extent.is_lost() && segments.insert(extent.stripe.segment) {
                page.layouts
                    .push(self.segments[&extent.stripe.segment].layout.clone());
            }
            page.extents.push(extent);
        }
        Ok(page)
    }

    /// Iterates over the extents that refer to `segment`, by inode and file offset.
    pub(super) fn list_segment_extents(
        &self,
        segment: SegmentId,
        after: Option<(InodeId, u64)>,
    ) -> impl Iterator<Item = (InodeId, Extent)> {
        let (inode, offset) = after.unwrap_or_default();
        self.segment_index
            .iter_from((segment, inode, offset))
            .take_while(move |((owner, ..), ())| *owner == segment)
            .map(|((_, inode, offset), ())| (inode, offset))
            .filter(move |key| Some(*key) != after)
            .map(|(inode, offset)| {
                let item = self.extents.get_previous(&(inode, offset));
                (inode, item.expect("the index is exact").1.to_extent(offset))
            })
    }

    pub fn list_live_extents(&self, request: &ListLiveExtents) -> Vec<LiveExtent> {
        let row = self.segments.get(&request.segment);
        self.list_segment_extents(request.segment, request.after)
            .take(MAX_EXTENT_COUNT)
            .map(|(inode, extent)| LiveExtent {
                inode,
                extent,
                is_long_lived: row.is_some_and(|row| self.is_long_lived(inode, row)),
            })
            .collect()
    }

    pub fn list_columns(&self, request: &ListColumns) -> Vec<ListedColumn> {
        let describe_column = |id| {
            let segment: &Segment = &self.segments[id];
            let reference =
                (segment.list_columns()).find(|column| column.location.drive == request.drive);
            let reference = reference.expect("the index is exact");
            ListedColumn {
                reference,
                is_sealed: segment.state == SegmentState::Sealed,
                is_damaged: segment.is_column_damaged(reference.column),
                creation_seconds: segment.creation_time.seconds,
            }
        };
        let segments = self.drive_index.list_segments(request.drive, request.after);
        segments
            .iter()
            .take(MAX_PAGE_COLUMN_COUNT)
            .map(describe_column)
            .collect()
    }

    pub fn list_inodes(&self, request: &ListInodes) -> Vec<Attributes> {
        self.inodes
            .iter_from(request.after.unwrap_or_default())
            .filter(|(id, _)| Some(*id) != request.after)
            .take(MAX_PAGE_INODE_COUNT)
            .map(|(id, inode)| self.describe_inode(*id, inode))
            .collect()
    }

    pub fn list_inode_trees(&self, after: InodeId) -> Vec<(InodeId, TreeId)> {
        let rows = self
            .inode_trees
            .iter_from(after)
            .filter(|row| row.0 != after);
        rows.take(MAX_PAGE_INODE_COUNT).collect()
    }

    /// Lists linked files with many small extents, starting after `cursor` and wrapping around.
    /// It omits those with shared bytes, whose rewrite would take more space.
    pub fn list_fragmented_inodes(&self, cursor: InodeId) -> Vec<InodeId> {
        let column_bytes = u64::from(self.counters.column_block_count) * BLOCK_PAYLOAD_BYTES as u64;
        let fragment_bytes = column_bytes / FRAGMENT_COLUMN_DIVISOR;
        let following = self
            .many_extent_inodes
            .range((Bound::Excluded(cursor), Bound::Unbounded));
        following
            .chain(self.many_extent_inodes.range(..=cursor))
            .copied()
            .filter(|inode| {
                self.get_inode(*inode).is_ok_and(|file| {
                    file.link_count > 0
                        && file.allocated_bytes / u64::from(file.extent_count) < fragment_bytes
                }) && !self.has_shared_bytes(*inode)
            })
            .take(MAX_FRAGMENTED_INODE_COUNT)
            .collect()
    }

    pub fn get_report(&self) -> ShardReport {
        let live_raw_bytes = (1..)
            .zip(self.live_bytes_by_width)
            .map(|(width, live_bytes)| {
                let raw_stripe_bytes = ((width + PARITY_COLUMN_COUNT) * BLOCK_SIZE_BYTES) as u128;
                (u128::from(live_bytes) * raw_stripe_bytes / (width * BLOCK_PAYLOAD_BYTES) as u128)
                    as u64
            });
        ShardReport {
            shard: self.shard,
            inode_count: self.inodes.len() as u64,
            extent_count: self.extents.len() as u64,
            memory_bytes: self.estimate_memory_bytes(),
            empty_directory_count: self.empty_directory_count,
            session_count: self.sessions.len() as u64,
            segment_count: self.segments.len() as u64,
            open_segment_count: self.open_segments.len() as u64,
            live_bytes: self.live_bytes_by_width.iter().sum(),
            fallocated_bytes: self.reservations.total_bytes(),
            lost_bytes: self.counters.lost_bytes,
            live_raw_bytes: live_raw_bytes.sum(),
            user_bytes_written: self.counters.user_bytes_written,
            cleaner_bytes_written: self.counters.cleaner_bytes_written,
            repair_bytes_written: self.counters.repair_bytes_written,
            trash: self.trash.get_report(),
            ..ShardReport::default()
        }
    }

    pub fn segments(&self) -> &OrdMap<SegmentId, Arc<Segment>> {
        &self.segments
    }

    pub fn list_open_segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.open_segments
            .iter()
            .map(|segment| &self.segments[segment])
    }

    pub fn zone_tasks(&self) -> &OrdMap<ColumnLocation, ZoneTask> {
        &self.zone_tasks
    }

    pub fn orphans(&self) -> &OrdSet<InodeId> {
        &self.orphans
    }

    pub fn decisions(&self) -> &OrdMap<TransactionId, Vec<(ShardId, u64)>> {
        &self.decisions
    }

    /// Returns the sequence number of the intent that was committed on `participant`, if any.
    pub fn find_decision(&self, transaction: TransactionId, participant: ShardId) -> Option<u64> {
        let votes = self.decisions.get(&transaction)?;
        Some(votes.iter().find(|(shard, _)| *shard == participant)?.1)
    }

    pub fn list_intents(&self) -> Vec<TransactionId> {
        self.intents.keys().copied().collect()
    }

    /// Returns an upper bound of the sequence numbers of the present intents.
    pub fn last_sequence(&self) -> u64 {
        self.counters.last_sequence
    }

    pub fn list_sessions(&self) -> Vec<SessionId> {
        self.sessions.keys().copied().collect()
    }

    /// Lists the handles of created files whose replies their sessions may not have received.
    pub fn list_recorded_handles(&self) -> Vec<(SessionId, (u64, InodeId))> {
        let results = self.results.iter();
        results
            .filter_map(|((session, _), result)| Some((*session, result.handle?)))
            .collect()
    }
}
