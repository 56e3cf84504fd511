//! Deletes unused orphans, purges the trash, and drops the records of finished work.

use std::sync::Arc;

use parking_lot::Mutex;
use shinglefs_protocol::Result;
use shinglefs_protocol::drive::ColumnLocation;
use tokio::time::sleep;

use super::context::LeaderContext;
use super::trash::{GARBAGE_INTERVAL, TrashService};
use crate::state::{Action, Garbage, ShardState, ZoneTask};
use crate::transaction::TransactionId;

/// The most items of each kind in one log entry.
const MAX_GARBAGE_COUNT: usize = 4096;

pub struct GarbageCollector {
    context: Arc<LeaderContext>,
    trash: Arc<TrashService>,
    /// Nothing else is locked while one of these two is.
    finished_decisions: Mutex<Vec<TransactionId>>,
    finished_zone_tasks: Mutex<Vec<(ColumnLocation, ZoneTask)>>,
}

impl GarbageCollector {
    pub fn new(context: Arc<LeaderContext>, trash: Arc<TrashService>) -> Self {
        Self {
            finished_decisions: Mutex::default(),
            finished_zone_tasks: Mutex::default(),
            context,
            trash,
        }
    }

    pub async fn run_garbage_collection(self: Arc<Self>) {
        loop {
            match self.collect_garbage().await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(shard = %self.context.shard, %error, "garbage collection failed")
                }
            }
            sleep(GARBAGE_INTERVAL).await;
        }
    }

    /// Whether the data of deleted files will be freed without any program's action.
    pub fn is_freeing_space(&self) -> bool {
        let soft = self.context.soft_state.lock();
        self.context.group.read(|state| {
            let mut orphans = soft.handles.list_unused_orphans(state.orphans());
            let has_data = |inode| {
                (state.inodes.get_attributes(inode)).is_ok_and(|file| file.allocated_bytes > 0)
            };
            state.extents.has_discarded_extents() || orphans.any(has_data)
        })
    }

    /// Call it once all participants have applied the decision.
    pub fn add_decision(&self, transaction: TransactionId) {
        self.finished_decisions.lock().push(transaction);
    }

    pub fn add_zone_task(&self, location: ColumnLocation, task: ZoneTask) {
        self.finished_zone_tasks.lock().push((location, task));
    }

    /// Commits one batch, and returns whether more remains. The commit also settles earlier proposals.
    async fn collect_garbage(&self) -> Result<bool> {
        let orphans = self.context.group.read(ShardState::list_deletable_orphans);
        let horizon_ns = self.trash.compute_trash_horizon();
        let (garbage, indeterminate_count, is_in_doubt) = {
            let soft = &mut *self.context.soft_state.lock();
            if !orphans.is_empty() {
                // The request that created an orphan may have been cancelled before it added its handle.
                let recorded_handles = self
                    .context
                    .group
                    .read(|state| state.sessions.list_recorded_handles());
                soft.handles.add_recorded_handles(recorded_handles);
            }
            let garbage = Garbage {
                trash_horizon_ns: Some(horizon_ns),
                orphans: soft.handles.choose_orphans(&orphans, MAX_GARBAGE_COUNT),
                decisions: self
                    .finished_decisions
                    .lock()
                    .iter()
                    .copied()
                    .take(MAX_GARBAGE_COUNT)
                    .collect(),
                zone_tasks: self
                    .finished_zone_tasks
                    .lock()
                    .iter()
                    .copied()
                    .take(MAX_GARBAGE_COUNT)
                    .collect(),
            };
            (
                garbage,
                soft.indeterminate_proposal_count(),
                soft.is_in_doubt(),
            )
        };
        let counts = [
            garbage.orphans.len(),
            garbage.decisions.len(),
            garbage.zone_tasks.len(),
        ];
        let has_removals = |state: &ShardState| {
            state.extents.has_discarded_extents() || state.trash.has_item_up_to(horizon_ns)
        };
        if counts == [0; 3] && !is_in_doubt && !self.context.group.read(has_removals) {
            return Ok(false);
        }
        self.context
            .commit_action(Action::CollectGarbage(garbage))
            .await?;
        self.context.zone_tasks_changed.notify_one();
        let mut soft = self.context.soft_state.lock();
        soft.settle_proposals(indeterminate_count);
        self.finished_decisions.lock().drain(..counts[1]);
        self.finished_zone_tasks.lock().drain(..counts[2]);
        let (deferred_count, has_removals) = self.context.group.read(|state| {
            (
                soft.handles.release_chosen(state.orphans()),
                has_removals(state),
            )
        });
        Ok(counts.contains(&MAX_GARBAGE_COUNT)
            || has_removals
            || (1..counts[0]).contains(&deferred_count))
    }
}
