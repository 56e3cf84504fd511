//! Linearizable reads.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::file::{
    Attributes, DirectoryPage, ExtentPage, GetBatchAttributes, GetExtents, GetXattrs, OpenFile,
    ReadDirectory, ReadSymlink,
};
use shinglefs_protocol::maintenance::{
    FindName, GetLossTime, LinkChange, ListAppliedTransactions, ListColumns, ListInodes,
    ListLinkChanges, ListLiveExtents, ListSegments, ListedColumn, LiveExtent,
};
use shinglefs_protocol::segment::{GetSegment, Segment};
use shinglefs_protocol::{Error, FileError, InodeId, Result, TransactionId};

use super::context::LeaderContext;
use crate::state::{ReadScope, ShardState};

const MAX_PAGE_SEGMENT_COUNT: usize = 2048;

pub struct ReadService {
    context: Arc<LeaderContext>,
    fragmented_inode_cursor: Mutex<InodeId>,
}

impl ReadService {
    pub fn new(context: Arc<LeaderContext>) -> Self {
        Self {
            fragmented_inode_cursor: Mutex::default(),
            context,
        }
    }

    pub async fn read_directory(self: Arc<Self>, request: ReadDirectory) -> Result<DirectoryPage> {
        let scope = ReadScope::InodeAndEntries(request.directory);
        self.context
            .read_scope(scope, |state| state.read_directory(&request))
            .await
    }

    pub async fn read_symlink(
        self: Arc<Self>,
        ReadSymlink { inode }: ReadSymlink,
    ) -> Result<Bytes> {
        self.context
            .read_scope(ReadScope::Inode(inode), |state| {
                state.inodes.read_symlink(inode)
            })
            .await
    }

    pub async fn open_file(self: Arc<Self>, request: OpenFile) -> Result<ExtentPage> {
        let OpenFile {
            session,
            handle_sequence,
            inode,
        } = request;
        self.context
            .synchronize_scope(ReadScope::InodeAndEntries(inode))
            .await?;
        self.context.read_settled(|soft, state| {
            state.sessions.get_mount_id(session)?;
            let link_count = state.inodes.get_attributes(inode)?.link_count;
            if soft.handles.is_deleting(inode) {
                if link_count == 0 {
                    return Err(FileError::StaleInode.into());
                }
                let reason = format!("{inode} was linked during its garbage collection");
                return Err(Error::Unavailable { reason });
            }
            soft.handles.add_handle(session, handle_sequence, inode);
            Ok(())
        })?;
        Ok(self
            .context
            .group
            .read(|state| state.read_extent_page(inode, 0))?)
    }

    pub async fn get_extents(self: Arc<Self>, request: GetExtents) -> Result<ExtentPage> {
        let GetExtents { inode, offset } = request;
        self.context
            .read_scope(ReadScope::Inode(inode), |state| {
                state.read_extent_page(inode, offset)
            })
            .await
    }

    pub async fn get_batch_attributes(
        self: Arc<Self>,
        request: GetBatchAttributes,
    ) -> Result<Vec<Option<Attributes>>> {
        self.context.confirm_leadership().await?;
        let mut records = Vec::with_capacity(request.inodes.len());
        for inode in request.inodes {
            self.context
                .wait_for_intents(ReadScope::InodeAndEntries(inode))
                .await;
            records.push(
                self.context
                    .group
                    .read(|state| state.inodes.get_attributes(inode).ok()),
            );
        }
        Ok(records)
    }

    pub async fn get_xattrs(
        self: Arc<Self>,
        GetXattrs { inode }: GetXattrs,
    ) -> Result<Vec<(Bytes, Bytes)>> {
        self.context
            .read_scope(ReadScope::Inode(inode), |state| {
                state.inodes.get_xattrs(inode)
            })
            .await
    }

    pub async fn get_segment(self: Arc<Self>, request: GetSegment) -> Result<Segment> {
        self.context.confirm_leadership().await?;
        self.context
            .group
            .read(|state| Ok(Segment::clone(state.segments.get_segment(request.segment)?)))
    }

    pub async fn list_live_extents(
        self: Arc<Self>,
        request: ListLiveExtents,
    ) -> Result<Vec<LiveExtent>> {
        self.context.confirm_leadership().await?;
        Ok(self
            .context
            .group
            .read(ShardState::clone)
            .list_live_extents(&request))
    }

    pub async fn list_inodes(self: Arc<Self>, request: ListInodes) -> Result<Vec<Attributes>> {
        self.context.synchronize_shard().await?;
        Ok(self
            .context
            .group
            .read(|state| state.inodes.list_inodes(&request)))
    }

    pub async fn get_loss_time(self: Arc<Self>, _: GetLossTime) -> Result<Option<i64>> {
        self.context.synchronize_shard().await?;
        Ok(self.context.group.read(|state| state.loss_time_ns()))
    }

    pub async fn list_link_changes(
        self: Arc<Self>,
        request: ListLinkChanges,
    ) -> Result<Vec<LinkChange>> {
        self.context.synchronize_shard().await?;
        Ok(self
            .context
            .group
            .read(|state| state.link_log.list_link_changes(request.after)))
    }

    pub async fn list_applied_transactions(
        self: Arc<Self>,
        _: ListAppliedTransactions,
    ) -> Result<Vec<TransactionId>> {
        self.context.synchronize_shard().await?;
        Ok(self
            .context
            .group
            .read(|state| state.link_log.list_applied_transactions()))
    }

    pub async fn find_name(
        self: Arc<Self>,
        FindName { parent, inode }: FindName,
    ) -> Result<Option<Bytes>> {
        self.context
            .synchronize_scope(ReadScope::InodeAndEntries(parent))
            .await?;
        Ok(self
            .context
            .group
            .read(ShardState::clone)
            .directories
            .find_name(parent, inode))
    }

    pub async fn list_segments(self: Arc<Self>, request: ListSegments) -> Result<Vec<Segment>> {
        self.context.confirm_leadership().await?;
        let segments = self.context.get_segments();
        let start = request.after.map_or(Bound::Unbounded, Bound::Excluded);
        let rows = segments
            .range((start, Bound::Unbounded))
            .take(MAX_PAGE_SEGMENT_COUNT);
        Ok(rows.map(|(_, segment)| Segment::clone(segment)).collect())
    }

    pub async fn list_columns(self: Arc<Self>, request: ListColumns) -> Result<Vec<ListedColumn>> {
        self.context.confirm_leadership().await?;
        Ok(self
            .context
            .group
            .read(ShardState::clone)
            .segments
            .list_columns(&request))
    }

    /// Whether another extent refers to a byte of `inode`.
    pub fn has_shared_bytes(&self, inode: InodeId) -> bool {
        (self.context.group.read(ShardState::clone)).has_shared_bytes(inode)
    }

    /// Lists files with many small extents. If there are thousands, successive calls rotate.
    pub fn list_fragmented_inodes(&self) -> Vec<InodeId> {
        let cursor = *self.fragmented_inode_cursor.lock();
        let inodes = self
            .context
            .group
            .read(ShardState::clone)
            .list_fragmented_inodes(cursor);
        *self.fragmented_inode_cursor.lock() = inodes.last().copied().unwrap_or_default();
        inodes
    }
}
