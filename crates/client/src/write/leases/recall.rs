//! Applies the events of the shards, and commits or drops what a recalled lease covers.
//!
//! A recall takes no lock that the kernel holds for a request, and continues around the pages of requests
//! that wait for a lease. Writes and pages are recalled by separate tasks, so neither waits for the other.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use rangemap::RangeSet;
use shinglefs_protocol::InodeId;
use shinglefs_protocol::range_lease::LeaseMode::Map;
use shinglefs_protocol::range_lease::{LeaseEvent, LeaseMessage, LeaseMode};
use shinglefs_session::{LeaseDelivery, LeaseEpoch};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::PageInvalidator;
use super::table::list_overlaps;
use crate::write::file_state::FileState;
use crate::write::handle_checks::take_checks;
use crate::write::shard_buffer::{ShardBuffer, State};
use crate::write::{FileBuffer, Shards};

/// Two truncations that have waited this long for each other's pages proceed without them.
const TRUNCATION_DEADLOCK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Task {
    Recall(LeaseMode),
    Reclaim,
}

/// Runs for the life of a mount.
pub(in crate::write) async fn receive_events(
    shards: Arc<Shards>,
    mut deliveries: UnboundedReceiver<LeaseDelivery>,
) {
    let mut tasks = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = tasks.join_next() => {
                assert!(!result.is_err_and(|error| error.is_panic()), "a recall has panicked");
            }
            Some(mut delivery) = deliveries.recv() => {
                if let Some(answer) = take_checks(&shards, &mut delivery) {
                    tasks.spawn(answer);
                }
                for (buffer, task) in shards.get_buffer(delivery.shard).apply_delivery(delivery) {
                    tasks.spawn(buffer.run_task(task));
                }
            }
            else => return,
        }
    }
}

impl FileState {
    /// Returns whether the caller must run `task`.
    pub(super) fn claim_task(&mut self, task: Task) -> bool {
        self.has_work(task) && self.get_leases().running_tasks.insert(task)
    }

    fn has_work(&mut self, task: Task) -> bool {
        let table = &self.get_leases().table;
        match task {
            Task::Recall(mode) => !table.recalled_ranges(mode).is_empty(),
            Task::Reclaim => table.expired_session.is_some(),
        }
    }
}

impl ShardBuffer {
    /// Returns the tasks to start.
    fn apply_delivery(self: Arc<Self>, delivery: LeaseDelivery) -> Vec<(FileBuffer, Task)> {
        let state = &mut *self.state.lock();
        let mut inodes = self.begin_epoch(state, delivery.epoch);
        for attributes in delivery.attributes {
            if state.leases.inodes.contains(&attributes.inode) {
                let file = state.get_file(attributes.inode);
                file.known_version = file.known_version.max(attributes.data_version);
                file.get_leases().attributes = Some(attributes);
            }
        }
        for (inode, event) in delivery.events {
            if event == LeaseEvent::Report {
                state.leases.record_change(inode);
            }
            if state.leases.inodes.contains(&inode) {
                inodes.insert(inode);
                self.change_leases(state, inode, |file| {
                    if file.is_clean() && !matches!(event, LeaseEvent::Grant { .. }) {
                        file.forget_committed_ranges();
                    }
                    file.get_leases().table.apply_event(event)
                });
                continue;
            } else if event == LeaseEvent::Report {
                state.leases.send_message(inode, LeaseMessage::Close);
            }
            state.leases.channel.expedite_messages();
        }
        let mut tasks = Vec::new();
        inodes.retain(|inode| state.leases.inodes.contains(inode));
        for inode in inodes {
            let file = state.get_file(inode);
            file.progressed.notify_waiters();
            for task in LeaseMode::ALL
                .map(Task::Recall)
                .into_iter()
                .chain([Task::Reclaim])
            {
                if file.claim_task(task) {
                    file.reference_count += 1;
                    tasks.push((FileBuffer::new(self.clone(), inode, u64::MAX), task));
                }
            }
        }
        tasks
    }

    /// Returns the files that `epoch` affects, if it is new.
    fn begin_epoch(&self, state: &mut State, epoch: LeaseEpoch) -> BTreeSet<InodeId> {
        let old_epoch = state.leases.epoch.replace(epoch);
        if old_epoch == Some(epoch) {
            return BTreeSet::new();
        }
        let ended_session = (old_epoch.map(|old| old.session)).filter(|old| *old != epoch.session);
        let inodes = state.leases.inodes.clone();
        for &inode in &inodes {
            self.change_leases(state, inode, |file| {
                if let Some(session) = ended_session {
                    file.forget_committed_ranges();
                    file.get_leases().table.end_session(session);
                }
                file.get_leases().table.resend_requests();
            });
        }
        self.changed.notify_one();
        inodes
    }
}

impl FileBuffer {
    /// Runs a claimed `task` until it has no work.
    pub(super) fn run_task(self, task: Task) -> BoxFuture<'static, ()> {
        let keep_task = move |file: &mut FileState| {
            file.has_work(task) || !file.get_leases().running_tasks.remove(&task)
        };
        Box::pin(async move {
            while self.0.shard.update_leases(self.0.inode, keep_task) {
                match task {
                    Task::Recall(mode) => self.recall_ranges(mode).await,
                    Task::Reclaim => self.reclaim_leases().await,
                }
            }
        })
    }

    async fn recall_ranges(&self, mode: LeaseMode) {
        let (shard, inode) = (&self.0.shard, self.0.inode);
        let ranges = self.access_file(|file| file.get_leases().table.recalled_ranges(mode).clone());
        if mode == Map {
            tokio::select! {
                biased;
                () = self.drop_recalled_pages(&ranges) => {}
                never = self.yield_to_truncations() => match never {},
            }
        }
        let finish_recall = |file: &mut FileState| {
            if !file.get_leases().table.has_admitted_request(mode, &ranges) {
                if file.is_clean() {
                    file.forget_committed_ranges();
                }
                let mut kept_ranges = RangeSet::new();
                for pages in ranges.iter().filter(|_| mode == Map) {
                    for range in file.get_leases().table.take_recalled_bytes(pages) {
                        file.drop_refused_range(&range);
                    }
                    let parts = file.refused_stores.list_parts(pages);
                    kept_ranges.extend(parts.into_iter().map(|part| part.range));
                    file.get_leases().stale_ranges.remove(pages.clone());
                }
                (file.get_leases().table).finish_recall(mode, &ranges, &kept_ranges);
            }
        };
        self.commit_ranges(mode, &ranges).await;
        shard.update_leases(inode, finish_recall);
        shard.state.lock().update_indexes(inode);
    }

    async fn wait_for_requests(&self, mode: LeaseMode, ranges: &RangeSet<u64>) {
        let poll = |file: &mut FileState| {
            (!file.get_leases().table.has_admitted_request(mode, ranges)).then_some(())
        };
        self.0.shard.wait_for_leases(self.0.inode, poll).await;
    }

    /// Waits until the changes of `ranges` that have been admitted in `mode` are committed or dropped.
    async fn commit_ranges(&self, mode: LeaseMode, ranges: &RangeSet<u64>) {
        let (shard, inode) = (&self.0.shard, self.0.inode);
        self.wait_for_requests(mode, ranges).await;
        let sequence = self.access_file(|file| {
            (file.find_last_chunk(mode, ranges)).inspect(|_| _ = file.begin_flush())
        });
        let poll = |file: &mut FileState| {
            // The commit of dropped chunks can still take effect.
            let has_abandoned_commit = file.is_commit_in_flight && !file.has_committing_chunks();
            let is_buffered = sequence.is_some_and(|sequence| file.has_chunk(sequence));
            (!has_abandoned_commit && !is_buffered).then_some(())
        };
        shard.wait_for_file(inode, poll).await;
    }

    /// Moves the stores to `ranges` into the write buffer, and drops their pages.
    async fn drop_recalled_pages(&self, ranges: &RangeSet<u64>) {
        self.wait_for_requests(Map, ranges).await;
        let Some((invalidator, inode)) =
            self.access_file(|file| file.get_leases().page_owner.clone())
        else {
            return;
        };
        if let Some(invalidator) = invalidator.upgrade() {
            self.invalidate_around_requests(&invalidator, ranges.clone())
                .await;
        }
        self.commit_ranges(Map, ranges).await;
        let has_refused_stores = self.access_refused_stores(|stores| {
            ranges
                .iter()
                .any(|range| !stores.list_parts(range).is_empty())
        });
        if has_refused_stores && let Some(inode) = inode.upgrade() {
            // After a failure, only the stores to the recalled bytes are dropped.
            let _ = inode.retry_mmap_writes(self).await;
        }
    }

    /// An invalidation waits for each locked page. So it is abandoned when a request that waits for a lease
    /// has locked one, and another one continues with the remaining pages.
    async fn invalidate_around_requests(
        &self,
        invalidator: &Arc<dyn PageInvalidator>,
        mut ranges: RangeSet<u64>,
    ) {
        let mut doubtful_ranges = Vec::new();
        while let Some(range) = ranges.first().cloned() {
            let find_locked_pages = |file: &mut FileState| {
                let sets = file.get_leases().table.list_locked_pages();
                (sets.iter().any(|set| set.overlaps(&range)))
                    .then(|| sets.map(|set| list_overlaps(&set, &range)))
            };
            tokio::select! {
                biased;
                [locked, possibly_locked] = self.0.shard.wait_for_leases(self.0.inode, find_locked_pages) => {
                    (locked.iter().chain(&possibly_locked)).for_each(|pages| ranges.remove(pages.clone()));
                    doubtful_ranges.extend(possibly_locked);
                }
                () = async { invalidator.clone().drop_pages(range.clone(), false).await } => {
                    ranges.remove(range.clone());
                }
            }
        }
        let drop_page = |range: Range<u64>| invalidator.clone().drop_pages(range, true);
        join_all(doubtful_ranges.into_iter().map(drop_page)).await;
    }

    /// The kernel writes back no page during a truncation. So two mounts that truncate can each wait for the
    /// other's dirty pages. This releases the range that the other one removes, whose stores are void.
    async fn yield_to_truncations(&self) -> Infallible {
        let find_range = |file: &mut FileState| {
            let is_truncating = file.truncation_count > 0;
            let offset = file.get_leases().table.truncation_offset;
            offset
                .filter(|_| is_truncating)
                .map(|offset| offset..u64::MAX)
        };
        loop {
            sleep(TRUNCATION_DEADLOCK_TIMEOUT).await;
            let Some(range) = self.access_file(find_range) else {
                continue;
            };
            let ranges = self.access_file(|file| {
                RangeSet::from_iter(list_overlaps(
                    file.get_leases().table.recalled_ranges(Map),
                    &range,
                ))
            });
            self.commit_ranges(Map, &ranges).await;
            self.0.shard.update_leases(self.0.inode, |file| {
                let leases = file.get_leases();
                for range in ranges {
                    leases.table.release_range(Map, &range);
                    leases.stale_ranges.insert(range);
                }
            });
        }
    }
}
