//! The reads that need several tables.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use imbl::OrdSet;
use shinglefs_allocation::ShardTables;
use shinglefs_protocol::cluster::ShardReport;
use shinglefs_protocol::file::{
    DirectoryPage, EntryTarget, ExtentPage, MAX_EXTENT_COUNT, ReadDirectory,
};
use shinglefs_protocol::maintenance::{ListLiveExtents, LiveExtent};
use shinglefs_protocol::segment::Segment;
use shinglefs_protocol::{
    BLOCK_PAYLOAD_BYTES, FileError, GroupId, InodeId, SegmentId, SessionId, ShardId,
};
use shinglefs_replication::StateMachine;

use super::ShardState;
use super::tables::directories::Directory;
use super::tables::longevity::is_long_lived;
use super::tables::quota_table::QuotaTable;
use super::tables::segments::SegmentCounters;
use super::tables::trees::ScanProgress;

const MAX_PAGE_LAYOUT_COUNT: usize = 512;
/// A file is fragmented if its mean extent is below this fraction of a column: 1 MiB of 256 MiB.
const FRAGMENT_COLUMN_DIVISOR: u64 = 256;
const MAX_FRAGMENTED_INODE_COUNT: usize = 4096;

impl ShardState {
    pub fn read_extent_page(&self, inode: InodeId, offset: u64) -> Result<ExtentPage, FileError> {
        let file = self.inodes.get_inode(inode)?;
        let mut page = ExtentPage {
            attributes: self.inodes.describe_inode(inode, file),
            lifetime: self
                .inodes
                .find_lifetime_override(inode)
                .unwrap_or(file.lifetime),
            extents: Vec::new(),
            layouts: Vec::new(),
            end_offset: u64::MAX,
            reserved_bytes: self.extents.reservations().get_inode_bytes(inode),
        };
        let mut segments = BTreeSet::new();
        for extent in self.extents.list_extents(inode, offset..u64::MAX) {
            if page.extents.len() == MAX_EXTENT_COUNT || segments.len() == MAX_PAGE_LAYOUT_COUNT {
                page.end_offset = extent.file_offset;
                break;
            }
            if !extent.is_lost() && segments.insert(extent.stripe.segment) {
                page.layouts
                    .push(self.segments.rows()[&extent.stripe.segment].layout.clone());
            }
            page.extents.push(extent);
        }
        Ok(page)
    }

    pub fn list_live_extents(&self, request: &ListLiveExtents) -> Vec<LiveExtent> {
        let row = self.segments.rows().get(&request.segment);
        self.extents
            .list_segment_extents(request.segment, request.after)
            .take(MAX_EXTENT_COUNT)
            .map(|(inode, extent)| LiveExtent {
                inode,
                extent,
                is_long_lived: row
                    .is_some_and(|row| is_long_lived(&self.inodes, &self.segments, inode, row)),
            })
            .collect()
    }

    /// Lists linked files with many small extents, starting after `cursor` and wrapping around.
    /// It omits those with shared bytes, whose rewrite would take more space.
    pub fn list_fragmented_inodes(&self, cursor: InodeId) -> Vec<InodeId> {
        let column_bytes =
            u64::from(self.segments.counters().column_block_count) * BLOCK_PAYLOAD_BYTES as u64;
        let fragment_bytes = column_bytes / FRAGMENT_COLUMN_DIVISOR;
        let following = self
            .extents
            .many_extent_inodes()
            .range((Bound::Excluded(cursor), Bound::Unbounded));
        following
            .chain(self.extents.many_extent_inodes().range(..=cursor))
            .copied()
            .filter(|inode| {
                self.inodes.get_inode(*inode).is_ok_and(|file| {
                    file.link_count > 0
                        && file.allocated_bytes / u64::from(file.extent_count) < fragment_bytes
                }) && !self.has_shared_bytes(*inode)
            })
            .take(MAX_FRAGMENTED_INODE_COUNT)
            .collect()
    }

    pub fn get_report(&self) -> ShardReport {
        ShardReport {
            shard: self.shard,
            inode_count: self.inodes.count_inodes() as u64,
            extent_count: self.extents.count_extents() as u64,
            memory_bytes: self.estimate_memory_bytes(),
            empty_directory_count: self.directories.empty_directory_count(),
            session_count: self.sessions.count_sessions() as u64,
            fallocated_bytes: self.extents.reservations().total_bytes()
                + self.extents.overwrite_reservations().total_bytes(),
            trash: self.trash.get_report(),
            ..self.segments.get_report()
        }
    }

    pub fn quota_table(&self) -> &QuotaTable {
        self.inodes.usage.quota_table()
    }

    pub fn orphans(&self) -> &OrdSet<InodeId> {
        self.inodes.orphans()
    }

    pub(super) fn get_directory(&self, inode: InodeId) -> Result<&Directory, FileError> {
        self.directories.get_directory(&self.inodes, inode)
    }

    pub fn find_entry(
        &self,
        parent: InodeId,
        name: &[u8],
    ) -> Result<Option<EntryTarget>, FileError> {
        self.directories.find_entry(&self.inodes, parent, name)
    }

    pub fn read_directory(&self, request: &ReadDirectory) -> Result<DirectoryPage, FileError> {
        self.directories.read_directory(&self.inodes, request)
    }

    pub fn is_scanning(&self) -> bool {
        self.tree_scans.is_scanning(self.quota_table())
    }

    /// See [`TreeScans::list_unassigned_inodes`].
    pub fn list_unassigned_inodes(&self, max_count: usize) -> Vec<(ScanProgress, Vec<InodeId>)> {
        self.tree_scans.list_unassigned_inodes(
            &self.inodes,
            &self.directories,
            &self.intents,
            self.rules_version,
            max_count,
        )
    }

    /// Returns an upper bound of the sequence numbers of the present intents.
    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    /// Returns a state without files, for benchmarks. The last of `segments` is the latest written.
    pub fn from_segments(shard: ShardId, segments: impl Iterator<Item = Segment>) -> Self {
        let mut state = Self::new(GroupId::Shard(shard));
        for segment in segments {
            state.segments.set_counters(SegmentCounters {
                user_bytes_written: segment.write_clock_bytes,
                ..Default::default()
            });
            state.segments.insert_segment(Arc::new(segment));
        }
        state
    }
}

impl ShardTables for ShardState {
    fn find_open_segment(&self, segment: SegmentId) -> Option<&Segment> {
        self.segments.find_open_segment(segment)
    }

    fn has_session(&self, session: SessionId) -> bool {
        self.sessions.has_session(session)
    }
}
