//! Linearizable reads.
//!
//! A read waits for the intents on its scope that existed when it began. A later intent belongs to
//! a transaction that had not committed by then, so the read may precede it, and never starves.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use shinglefs_protocol::file::{
    Attributes, DirectoryPage, ExtentPage, GetBatchAttributes, GetExtents, GetXattrs, OpenFile,
    ReadDirectory, ReadSymlink,
};
use shinglefs_protocol::maintenance::{
    FindName, GetLossTime, LinkChange, ListAppliedTransactions, ListColumns, ListInodes,
    ListLinkChanges, ListLiveExtents, ListSegments, ListedColumn, LiveExtent,
};
use shinglefs_protocol::segment::{GetSegment, Segment};
use shinglefs_protocol::{Error, FileError, Result, TransactionId};

use super::ShardLeader;
use crate::state::{ReadScope, ShardState};

const MAX_PAGE_SEGMENT_COUNT: usize = 2048;

impl ShardLeader {
    pub(super) async fn wait_for_intents(&self, scope: ReadScope<'_>) {
        let max_sequence = self.group.read(|state| {
            state
                .intents
                .is_blocked(scope, u64::MAX)
                .then(|| state.last_sequence())
        });
        if let Some(max_sequence) = max_sequence {
            let check =
                |state: &ShardState| (!state.intents.is_blocked(scope, max_sequence)).then_some(());
            self.wait_until(&self.intent_finished, check).await;
        }
    }

    /// After this, the local state of `scope` reflects every operation that completed before it.
    pub(super) async fn synchronize_scope(&self, scope: ReadScope<'_>) -> Result<()> {
        self.confirm_leadership().await?;
        self.wait_for_intents(scope).await;
        Ok(())
    }

    /// Does the same for the whole state.
    pub(super) async fn synchronize_shard(&self) -> Result<()> {
        self.confirm_leadership().await?;
        let max_sequence = self.group.read(ShardState::last_sequence);
        self.wait_until(&self.intent_finished, |state| {
            (!state.intents.has_intent_up_to(max_sequence)).then_some(())
        })
        .await;
        Ok(())
    }

    pub(super) async fn read_scope<T>(
        &self,
        scope: ReadScope<'_>,
        read: impl FnOnce(&ShardState) -> Result<T, FileError>,
    ) -> Result<T> {
        self.synchronize_scope(scope).await?;
        Ok(self.group.read(read)?)
    }

    pub(crate) async fn read_directory(
        self: Arc<Self>,
        request: ReadDirectory,
    ) -> Result<DirectoryPage> {
        let scope = ReadScope::InodeAndEntries(request.directory);
        self.read_scope(scope, |state| state.read_directory(&request))
            .await
    }

    pub(crate) async fn read_symlink(
        self: Arc<Self>,
        ReadSymlink { inode }: ReadSymlink,
    ) -> Result<Bytes> {
        self.read_scope(ReadScope::Inode(inode), |state| {
            state.inodes.read_symlink(inode)
        })
        .await
    }

    pub(crate) async fn open_file(self: Arc<Self>, request: OpenFile) -> Result<ExtentPage> {
        let OpenFile {
            session,
            handle_sequence,
            inode,
        } = request;
        self.synchronize_scope(ReadScope::InodeAndEntries(inode))
            .await?;
        self.read_settled(|soft, state| {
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
        Ok(self.group.read(|state| state.read_extent_page(inode, 0))?)
    }

    pub(crate) async fn get_extents(self: Arc<Self>, request: GetExtents) -> Result<ExtentPage> {
        let GetExtents { inode, offset } = request;
        self.read_scope(ReadScope::Inode(inode), |state| {
            state.read_extent_page(inode, offset)
        })
        .await
    }

    pub(crate) async fn get_batch_attributes(
        self: Arc<Self>,
        request: GetBatchAttributes,
    ) -> Result<Vec<Option<Attributes>>> {
        self.confirm_leadership().await?;
        let mut records = Vec::with_capacity(request.inodes.len());
        for inode in request.inodes {
            self.wait_for_intents(ReadScope::InodeAndEntries(inode))
                .await;
            records.push(
                self.group
                    .read(|state| state.inodes.get_attributes(inode).ok()),
            );
        }
        Ok(records)
    }

    pub(crate) async fn get_xattrs(
        self: Arc<Self>,
        GetXattrs { inode }: GetXattrs,
    ) -> Result<Vec<(Bytes, Bytes)>> {
        self.read_scope(ReadScope::Inode(inode), |state| {
            state.inodes.get_xattrs(inode)
        })
        .await
    }

    pub(crate) async fn get_segment(self: Arc<Self>, request: GetSegment) -> Result<Segment> {
        self.confirm_leadership().await?;
        self.group
            .read(|state| Ok(Segment::clone(state.segments.get_segment(request.segment)?)))
    }

    pub(crate) async fn list_live_extents(
        self: Arc<Self>,
        request: ListLiveExtents,
    ) -> Result<Vec<LiveExtent>> {
        self.confirm_leadership().await?;
        Ok(self
            .group
            .read(ShardState::clone)
            .list_live_extents(&request))
    }

    pub(crate) async fn list_inodes(
        self: Arc<Self>,
        request: ListInodes,
    ) -> Result<Vec<Attributes>> {
        self.synchronize_shard().await?;
        Ok(self.group.read(|state| state.inodes.list_inodes(&request)))
    }

    pub(crate) async fn get_loss_time(self: Arc<Self>, _: GetLossTime) -> Result<Option<i64>> {
        self.synchronize_shard().await?;
        Ok(self.group.read(|state| state.loss_time_ns()))
    }

    pub(crate) async fn list_link_changes(
        self: Arc<Self>,
        request: ListLinkChanges,
    ) -> Result<Vec<LinkChange>> {
        self.synchronize_shard().await?;
        Ok(self
            .group
            .read(|state| state.link_log.list_link_changes(request.after)))
    }

    pub(crate) async fn list_applied_transactions(
        self: Arc<Self>,
        _: ListAppliedTransactions,
    ) -> Result<Vec<TransactionId>> {
        self.synchronize_shard().await?;
        Ok(self
            .group
            .read(|state| state.link_log.list_applied_transactions()))
    }

    pub(crate) async fn find_name(
        self: Arc<Self>,
        FindName { parent, inode }: FindName,
    ) -> Result<Option<Bytes>> {
        self.synchronize_scope(ReadScope::InodeAndEntries(parent))
            .await?;
        Ok(self
            .group
            .read(ShardState::clone)
            .directories
            .find_name(parent, inode))
    }

    pub(crate) async fn list_segments(
        self: Arc<Self>,
        request: ListSegments,
    ) -> Result<Vec<Segment>> {
        self.confirm_leadership().await?;
        let segments = self.get_segments();
        let start = request.after.map_or(Bound::Unbounded, Bound::Excluded);
        let rows = segments
            .range((start, Bound::Unbounded))
            .take(MAX_PAGE_SEGMENT_COUNT);
        Ok(rows.map(|(_, segment)| Segment::clone(segment)).collect())
    }

    pub(crate) async fn list_columns(
        self: Arc<Self>,
        request: ListColumns,
    ) -> Result<Vec<ListedColumn>> {
        self.confirm_leadership().await?;
        Ok(self
            .group
            .read(ShardState::clone)
            .segments
            .list_columns(&request))
    }
}
