//! Finishes the zones of sealed segments and resets those of freed ones.
//!
//! The tasks are replicated, so a failover loses none. A task on a lost or removed drive is dropped:
//! a restart finishes all zones, and reconciliation resets orphans.
//! A reset waits until every live voter holds the entry that freed the zone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{StreamExt, TryFutureExt};
use imbl::OrdMap;
use rustc_hash::FxHashMap;
use shinglefs_protocol::DriveId;
use shinglefs_protocol::cluster::DriveHealth;
use shinglefs_protocol::drive::{ColumnLocation, FinishZone, ResetFreedZone};
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::context::{BACKGROUND_DRIVE_TIMEOUT, LeaderContext};
use super::garbage::GarbageCollector;
use crate::state::ZoneTask;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RUNNING_TASK_COUNT: usize = 1024;
/// Keeps one slow drive from occupying all slots.
const MAX_RUNNING_TASK_COUNT_PER_DRIVE: usize = 32;

pub struct ZoneTaskRunner {
    context: Arc<LeaderContext>,
    garbage: Arc<GarbageCollector>,
}

impl ZoneTaskRunner {
    pub fn new(context: Arc<LeaderContext>, garbage: Arc<GarbageCollector>) -> Self {
        Self { context, garbage }
    }

    /// Counts the zones that wait for a reset, on the drives that `is_counted` accepts.
    pub fn count_pending_resets(&self, is_counted: impl Fn(DriveId) -> bool) -> usize {
        let tasks = self
            .context
            .group
            .read(|state| state.segments.zone_tasks().clone());
        let max_pinned = self.context.get_max_pinned_allocation();
        (tasks.iter())
            .filter(|(location, _)| Some(location.allocation) > max_pinned)
            .filter(|(location, task)| **task == ZoneTask::Reset && is_counted(location.drive))
            .count()
    }

    /// Counts the freed zones that a divergent state may refer to, and that are therefore not reset.
    pub fn count_pinned_zones(&self) -> usize {
        let Some(max_pinned) = self.context.get_max_pinned_allocation() else {
            return 0;
        };
        let tasks = (self.context.group).read(|state| state.segments.zone_tasks().clone());
        (tasks.iter())
            .filter(|(location, task)| {
                **task == ZoneTask::Reset && location.allocation <= max_pinned
            })
            .count()
    }

    pub async fn run_zone_tasks(self: Arc<Self>) {
        let mut running = FuturesUnordered::new();
        // Started tasks, until their removal from the replicated state.
        let mut started = BTreeSet::new();
        let mut running_counts = FxHashMap::<_, usize>::default();
        // Copies of the tasks whose entries every live voter holds, and of those that wait for that.
        let (mut replicated_tasks, mut awaited_tasks) = (OrdMap::new(), OrdMap::new());
        let mut replication = FuturesOrdered::new();
        let mut ticks = interval(POLL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some((item, is_done)) = running.next() => {
                    let (location, task): (ColumnLocation, _) = item;
                    *running_counts.entry(location.drive).or_default() -= 1;
                    if is_done {
                        self.garbage.add_zone_task(location, task);
                    } else {
                        started.remove(&item);
                    }
                    continue;
                }
                Some(result) = replication.next() => match result {
                    Ok(tasks) => replicated_tasks = tasks,
                    Err(_) => {
                        awaited_tasks.clear();
                        continue;
                    }
                },
                () = self.context.zone_tasks_changed.notified() => {}
                _ = ticks.tick() => {}
            }
            let tasks = self
                .context
                .group
                .read(|state| state.segments.zone_tasks().clone());
            started.retain(|(location, task)| tasks.get(location) == Some(task));
            let is_unreplicated = |location: &ColumnLocation, task: &ZoneTask| {
                *task == ZoneTask::Reset && replicated_tasks.get(location) != Some(task)
            };
            if (tasks.iter()).any(|(location, task)| {
                is_unreplicated(location, task) && awaited_tasks.get(location) != Some(task)
            }) {
                awaited_tasks = tasks.clone();
                let tasks = tasks.clone();
                replication.push_back(self.context.group.wait_for_live_voters().map_ok(|()| tasks));
            }
            let map = self.context.cluster.get_map();
            let max_pinned = (!tasks.is_empty())
                .then(|| self.context.get_max_pinned_allocation())
                .flatten();
            for (location, task) in tasks {
                if task == ZoneTask::Reset && Some(location.allocation) <= max_pinned {
                    continue;
                }
                if running.len() == MAX_RUNNING_TASK_COUNT {
                    break;
                }
                let health = map.get_drive_health(location.drive);
                let running_count = running_counts.entry(location.drive).or_default();
                // A drive that is only partitioned keeps its zone and open-zone slot until it is told.
                let is_postponed =
                    health == DriveHealth::Down && map.drives.contains_key(&location.drive);
                if !is_postponed
                    && !is_unreplicated(&location, &task)
                    && *running_count < MAX_RUNNING_TASK_COUNT_PER_DRIVE
                    && started.insert((location, task))
                {
                    *running_count += 1;
                    let service = &self;
                    running.push(async move {
                        (
                            (location, task),
                            !health.is_readable() || service.run_zone_task(location, task).await,
                        )
                    });
                }
            }
        }
    }

    /// Returns whether the task is done or can never succeed.
    async fn run_zone_task(&self, location: ColumnLocation, task: ZoneTask) -> bool {
        let (drive, timeout) = (location.drive, BACKGROUND_DRIVE_TIMEOUT);
        let result = match task {
            ZoneTask::Finish => {
                self.context
                    .call_drive(drive, &FinishZone { location }, timeout)
                    .await
            }
            ZoneTask::Reset => {
                let term = self.context.term;
                self.context
                    .call_drive(drive, &ResetFreedZone { location, term }, timeout)
                    .await
            }
        };
        let is_retried = result.is_err_and(|error| error.is_transient());
        if is_retried {
            sleep(RETRY_DELAY).await;
        }
        !is_retried
    }
}
