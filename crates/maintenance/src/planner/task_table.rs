//! The running tasks of one planner, and the backoff of their subjects.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shinglefs_protocol::{DriveId, Error, FileError, InodeId, Result, SegmentId};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::policy::survey::TaskHistory;

const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// The rebuilds that wait for a zone together make an attempt this often. With the full backoff, copies
/// and moves would take each freed zone before the last of them.
const ZONE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A file that stays fragmented, such as a sparse one, is not visited again for this long.
const DEFRAGMENTATION_INTERVAL: Duration = Duration::from_secs(10);

/// Each kind has its own concurrency limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TaskKind {
    UrgentRebuild,
    Rebuild,
    Evacuation,
    LossRetry,
    Cleaning,
    Conversion,
    /// A move of a column to this drive.
    Rebalancing(DriveId),
    Defragmentation,
}

/// What a task works on. A subject has at most one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    Segment(SegmentId),
    /// The placeholders of a segment. Their backoff delays no repair of it.
    Loss(SegmentId),
    File(InodeId),
}

#[derive(Default)]
struct Record {
    /// `None` while a task runs.
    retry_time: Option<Instant>,
    failure_count: u32,
    /// See [`TaskHistory::space_failure_count`].
    space_failure_count: u32,
    /// Whether the last failure was that of a rebuild without a zone.
    lacks_zone: bool,
}

/// Dropping the table cancels its tasks.
#[derive(Default)]
pub struct TaskTable {
    tasks: JoinSet<(TaskKind, Subject, Result<()>)>,
    counts: FxHashMap<TaskKind, usize>,
    records: FxHashMap<Subject, Record>,
    /// The records with `lacks_zone`, at the last [`Self::expire_records`].
    zone_waiter_count: u32,
}

impl TaskTable {
    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn count_tasks(&self, kind: TaskKind) -> usize {
        self.counts.get(&kind).copied().unwrap_or(0)
    }

    pub fn get_history(&self, subject: Subject) -> TaskHistory {
        self.records
            .get(&subject)
            .map_or_else(TaskHistory::default, |record| TaskHistory {
                is_blocked: record.retry_time.is_none_or(|time| Instant::now() < time),
                failure_count: record.failure_count,
                space_failure_count: record.space_failure_count,
            })
    }

    /// Does nothing if `subject` is blocked.
    pub fn start_task(
        &mut self,
        kind: TaskKind,
        subject: Subject,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        if !self.get_history(subject).is_blocked {
            tracing::debug!(?kind, ?subject, "starting a maintenance task");
            self.records.entry(subject).or_default().retry_time = None;
            *self.counts.entry(kind).or_default() += 1;
            self.tasks.spawn(async move { (kind, subject, task.await) });
        }
    }

    /// Waits for a task to end; for ever if none runs. Cancel-safe.
    pub async fn wait_for_task(&mut self) {
        let (kind, subject, result) = match self.tasks.join_next().await {
            Some(Ok(output)) => output,
            Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // Only the shutdown of the runtime cancels a task.
            _ => return std::future::pending().await,
        };
        *self.counts.entry(kind).or_default() -= 1;
        let lacks_zone = matches!(kind, TaskKind::Rebuild | TaskKind::UrgentRebuild)
            && matches!(result, Err(Error::NoWritableSegment { .. }));
        let max_backoff = match lacks_zone {
            true => (ZONE_POLL_INTERVAL * (self.zone_waiter_count + 1)).min(MAX_BACKOFF),
            false => MAX_BACKOFF,
        };
        let record = self.records.entry(subject).or_default();
        record.lacks_zone = lacks_zone;
        let backoff = match (result, subject) {
            (Ok(()) | Err(Error::File(FileError::StaleInode)), Subject::File(_)) => {
                DEFRAGMENTATION_INTERVAL
            }
            (
                Ok(()) | Err(Error::UnknownSegment { .. }),
                Subject::Segment(_) | Subject::Loss(_),
            ) => {
                self.records.remove(&subject);
                return;
            }
            (Err(error), _) => {
                let failure_count = record.failure_count + 1;
                tracing::warn!(?kind, ?subject, failure_count, %error, "a maintenance task failed");
                record.failure_count = failure_count;
                record.space_failure_count +=
                    u32::from(matches!(error, Error::NoWritableSegment { .. }));
                max_backoff.min(MIN_BACKOFF * (1 << (failure_count - 1).min(16)))
            }
        };
        record.retry_time = Some(Instant::now() + backoff);
    }

    /// Drops the records of subjects that have not been retried for a long time.
    pub fn expire_records(&mut self) {
        self.records.retain(|_, record| {
            record
                .retry_time
                .is_none_or(|time| time.elapsed() < MAX_BACKOFF)
        });
        self.zone_waiter_count = self
            .records
            .values()
            .filter(|record| record.lacks_zone)
            .count() as u32;
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tokio::time::{sleep, timeout};

    use super::*;

    const SUBJECT: Subject = Subject::Segment(SegmentId(1));

    #[tokio::test(start_paused = true)]
    async fn cancelled_task_causes_no_panic() {
        let mut table = TaskTable::default();
        table.start_task(TaskKind::Cleaning, SUBJECT, std::future::pending());
        table.tasks.abort_all();
        assert!(timeout(MAX_BACKOFF, table.wait_for_task()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn backoff_doubles_with_each_failure_and_ends_after_success() {
        let mut table = TaskTable::default();
        for factor in [1, 2, 4] {
            table.start_task(
                TaskKind::Cleaning,
                SUBJECT,
                ready(Err(FileError::NoSpace.into())),
            );
            table.wait_for_task().await;
            sleep(MIN_BACKOFF * factor - Duration::from_millis(1)).await;
            assert!(table.get_history(SUBJECT).is_blocked);
            sleep(Duration::from_millis(1)).await;
            assert!(!table.get_history(SUBJECT).is_blocked);
        }
        table.start_task(TaskKind::Cleaning, SUBJECT, ready(Ok(())));
        table.wait_for_task().await;
        assert_eq!(table.get_history(SUBJECT).failure_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn last_rebuild_without_a_zone_is_retried_soon() {
        let mut table = TaskTable::default();
        for _ in 0..10 {
            let error = Error::NoWritableSegment {
                reason: String::new(),
            };
            table.start_task(TaskKind::Rebuild, SUBJECT, ready(Err(error)));
            table.wait_for_task().await;
            sleep(Duration::from_secs(1)).await;
            table.expire_records();
            assert!(!table.get_history(SUBJECT).is_blocked);
        }
    }

    #[tokio::test]
    async fn subject_has_at_most_one_task() {
        let mut table = TaskTable::default();
        table.start_task(TaskKind::Cleaning, SUBJECT, std::future::pending());
        table.start_task(TaskKind::Rebuild, SUBJECT, std::future::pending());
        assert_eq!(table.count_tasks(TaskKind::Cleaning), 1);
        assert_eq!(table.count_tasks(TaskKind::Rebuild), 0);
    }
}
