//! Takes a file's leases again after their session has ended.
//!
//! Buffered writes commit if no other mount has changed their bytes since, and are dropped otherwise. Cached
//! pages with such bytes are dropped, and so are their stores to those bytes.

use std::ops::Range;

use rangemap::RangeSet;
use shinglefs_protocol::range_lease::LeaseMode::{Append, Map, Record, Write};
use shinglefs_protocol::range_lease::{
    APPEND_RANGE, ChangedRanges, FindChangedRanges, LeaseMode, MAX_BATCH_COUNT,
};
use shinglefs_protocol::{FileError, Result, SessionId};

use super::recall::Task;
use super::table::{LeaseRequest, LeaseTable};
use crate::write::FileBuffer;
use crate::write::file_state::FileState;

/// Returns one request for all that is used. With several, two mounts could each hold what the other awaits.
fn create_request(table: &LeaseTable) -> LeaseRequest {
    let used = LeaseMode::ALL.map(|mode| table.used_ranges(mode));
    let start = used.iter().filter_map(|set| Some(set.first()?.start)).min();
    let end = used.iter().filter_map(|set| Some(set.last()?.end)).max();
    let has_writes = [Write, Append, Record]
        .iter()
        .any(|&mode| !table.used_ranges(mode).is_empty());
    LeaseRequest {
        is_awaited_by_recalls: true,
        ..LeaseRequest::new(
            if has_writes { Write } else { Map },
            start.unwrap_or(0)..end.unwrap_or(0),
        )
    }
}

impl FileBuffer {
    /// Makes one attempt, which has no effect if the new session ends too.
    pub(super) async fn reclaim_leases(&self) {
        let (shard, inode) = (&self.0.shard, self.0.inode);
        let session = shard.state.lock().leases.epoch.map(|epoch| epoch.session);
        let (request, expired_session, pages) = self.access_file(|file| {
            let table = &file.get_leases().table;
            let session = table.expired_session.expect("only this task clears it");
            (
                create_request(table),
                session,
                table.used_ranges(Map).clone(),
            )
        });
        let (lease, _) = self.acquire_lease(request).await;
        let (mut writes, has_appends) = self.access_file(|file| file.list_buffered_ranges());
        writes.extend(has_appends.then_some(APPEND_RANGE));
        let changes = tokio::try_join!(
            biased;
            self.find_changed_ranges(expired_session, Write, writes),
            self.find_changed_ranges(expired_session, Map, pages),
        );
        let has_stale_pages = {
            let state = &mut *shard.state.lock();
            if state.leases.epoch.map(|epoch| epoch.session) != session {
                return;
            }
            let has_stale_pages = shard.change_leases(state, inode, |file| {
                file.finish_reclaim(inode, changes);
                file.progressed.notify_waiters();
                file.claim_task(Task::Recall(Map))
            });
            state.update_indexes(inode);
            shard.changed.notify_one();
            has_stale_pages
        };
        // The lease on appends and on earlier requests is this one. A further reclaim must not wait for it.
        let commit_writes = async {
            let poll = |file: &mut FileState| {
                (!file.get_leases().table.has_earlier_admission(lease.id)).then_some(())
            };
            shard.wait_for_leases(inode, poll).await;
            self.wait_for_commits().await;
        };
        let has_expired =
            shard.wait_for_leases(inode, |file| file.has_expired_leases().then_some(()));
        if has_stale_pages {
            tokio::spawn(self.clone().run_task(Task::Recall(Map)));
        }
        tokio::select! {
            biased;
            () = has_expired => {}
            () = commit_writes => {}
        }
    }

    async fn find_changed_ranges(
        &self,
        session: SessionId,
        mode: LeaseMode,
        ranges: RangeSet<u64>,
    ) -> Result<ChangedRanges> {
        let mut changes = ChangedRanges::default();
        for ranges in Vec::from_iter(ranges).chunks(MAX_BATCH_COUNT) {
            let request = FindChangedRanges {
                inode: self.0.inode,
                session,
                mode,
                ranges: ranges.to_vec(),
            };
            let cluster = self.0.shard.context.sessions.cluster();
            let reply = cluster.call_shard(&request).await?;
            changes.ranges.extend(reply.ranges);
            changes.is_time_set |= reply.is_time_set;
            changes.is_exact = reply.is_exact;
        }
        Ok(changes)
    }
}

impl FileState {
    /// `changes` are those of the buffered writes, and those of the cached pages.
    fn finish_reclaim(
        &mut self,
        inode: shinglefs_protocol::InodeId,
        changes: Result<(ChangedRanges, ChangedRanges)>,
    ) {
        self.get_leases().table.expired_session = None;
        let (writes, pages) = match changes {
            Ok(changes) => changes,
            Err(error) => return self.fail_writes(error),
        };
        if let Some(range) = writes.ranges.first() {
            tracing::error!(%inode, ?range, "dropping writes to a range that another mount has changed after the end of this mount's session");
            self.fail_writes(FileError::WriteConflict.into());
            let replaced_ranges = writes.ranges.into_iter().filter(|_| writes.is_exact);
            replaced_ranges.for_each(|range: Range<u64>| self.dropped_writes.remove_range(range));
        }
        if writes.is_time_set || pages.is_time_set {
            self.supersede_times();
        }
        let leases = self.get_leases();
        for range in pages.ranges {
            leases.table.begin_recall(Map, range.clone());
            leases.stale_ranges.insert(range);
        }
    }
}
