//! Connects the shard's [`Allocator`] to writers, drives and the log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use shinglefs_allocation::{Allocator, FenceTask, OpenTask, Reply, ResumeTask, Task};
use shinglefs_protocol::cluster::AllocationReport;
use shinglefs_protocol::drive::{BindNodeZone, FenceZone, FinishZone};
use shinglefs_protocol::grant::{
    AdmitStripe, GrantStripe, GrantedStripe, ReportGrants, ReserveSpace,
};
use shinglefs_protocol::maintenance::SealSegment;
use shinglefs_protocol::segment::{SegmentLayout, SegmentState};
use shinglefs_protocol::{DriveId, Error, Result, SegmentId, SessionId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::columns::ColumnService;
use super::context::{BACKGROUND_DRIVE_TIMEOUT, LeaderContext};
use super::credits::CreditService;
use super::resume::SegmentResumer;
use crate::state::Action;

/// About the time that a drive takes for one cell.
const TICK_INTERVAL: Duration = Duration::from_millis(50);

pub(super) type AllocatorChange = Box<dyn FnOnce(&mut Allocator) + Send>;

pub struct AllocationService {
    context: Arc<LeaderContext>,
    columns: Arc<ColumnService>,
    credits: Arc<CreditService>,
    resumer: Arc<SegmentResumer>,
    /// Locked before the replicated state is read, and never together with the soft state.
    allocator: Mutex<Allocator>,
    allocator_changes: mpsc::UnboundedSender<AllocatorChange>,
}

impl AllocationService {
    pub fn new(
        context: Arc<LeaderContext>,
        columns: Arc<ColumnService>,
        credits: Arc<CreditService>,
        resumer: Arc<SegmentResumer>,
        allocator_changes: mpsc::UnboundedSender<AllocatorChange>,
    ) -> Self {
        let allocator = context.group.read(|state| {
            let segments = state
                .segments
                .list_open_segments()
                .map(|segment| &**segment);
            let shared_segments = segments.filter(|segment| segment.state == SegmentState::Shared);
            Allocator::new(
                context.term,
                shared_segments,
                context.environment.create_generator(),
                Instant::now(),
            )
        });
        Self {
            allocator: Mutex::new(allocator),
            allocator_changes,
            context,
            columns,
            credits,
            resumer,
        }
    }

    /// Queues `change` for the next batch. The queue is bounded by the requests and tasks in progress.
    fn change_allocator(&self, change: impl FnOnce(&mut Allocator) + Send + 'static) {
        // It fails only after the end of the term.
        let _ = self.allocator_changes.send(Box::new(change));
    }

    pub async fn run_allocator_changes(
        self: Arc<Self>,
        mut receiver: mpsc::UnboundedReceiver<AllocatorChange>,
    ) {
        let mut changes = Vec::new();
        while receiver.recv_many(&mut changes, usize::MAX).await > 0 {
            self.apply_allocator_change(|allocator| {
                changes.drain(..).for_each(|change| change(allocator))
            });
            // The handlers that are ready then form one batch.
            tokio::task::yield_now().await;
        }
    }

    /// Runs `change` on the current inputs, and starts the tasks that it causes.
    fn apply_allocator_change(self: &Arc<Self>, change: impl FnOnce(&mut Allocator)) {
        let mut allocator = self.allocator.lock();
        allocator.set_inputs(
            self.context.cluster.get_map(),
            self.context.cluster.get_usage(),
            Instant::now(),
        );
        change(&mut allocator);
        for task in allocator.dispatch_requests() {
            match task {
                Task::Open(task) => self.context.spawn_in_term(self.clone().open_segment(task)),
                Task::Fence(task) => self.context.spawn_in_term(self.clone().fence_segment(task)),
                Task::Resume(task) => self
                    .context
                    .spawn_in_term(self.clone().resume_segment(task)),
                Task::FinishZones(layout) => self
                    .context
                    .spawn_in_term(self.clone().finish_zones(layout)),
                Task::Seal(segments) => self
                    .context
                    .spawn_in_term(self.clone().seal_segments(segments)),
            }
        }
    }

    pub fn advance_allocator(self: &Arc<Self>) {
        self.apply_allocator_change(|allocator| {
            self.context
                .group
                .read(|state| allocator.advance_time(state))
        });
    }

    pub async fn run_allocator(self: Arc<Self>) {
        let pooled_segments: Vec<_> = self.context.group.read(|state| {
            let pooled = state
                .segments
                .list_open_segments()
                .filter(|row| row.state == SegmentState::Pooled);
            pooled.map(|row| row.layout.id).collect()
        });
        if !pooled_segments.is_empty() {
            self.clone().seal_segments(pooled_segments).await;
        }
        loop {
            sleep(TICK_INTERVAL).await;
            self.advance_allocator();
        }
    }

    pub fn get_report(&self) -> AllocationReport {
        self.allocator.lock().get_report()
    }

    /// See [`Allocator::list_idle_segments`].
    pub fn list_idle_segments(&self) -> BTreeSet<SegmentId> {
        self.allocator.lock().list_idle_segments()
    }

    /// See [`Allocator::list_inactive_segments`].
    pub fn list_inactive_segments(&self) -> BTreeSet<SegmentId> {
        self.allocator.lock().list_inactive_segments()
    }

    pub async fn grant_stripe(self: Arc<Self>, request: GrantStripe) -> Result<GrantedStripe> {
        self.credits.check_backed_session(request.session).await?;
        let requester = shinglefs_rpc::get_requester();
        self.queue_request(request.session, move |allocator, reply| {
            allocator.request_stripe(request, requester, reply)
        })
        .await
    }

    pub async fn admit_stripe(self: Arc<Self>, request: AdmitStripe) -> Result<bool> {
        let Some(requester) = shinglefs_rpc::get_requester() else {
            return Ok(false);
        };
        self.queue_request(request.session, move |allocator, reply| {
            allocator.request_admission(request, requester, reply)
        })
        .await
    }

    pub async fn reserve_space(self: Arc<Self>, request: ReserveSpace) -> Result<u8> {
        self.queue_request(request.session, |allocator, reply| {
            allocator.request_reservation(request, reply)
        })
        .await
    }

    pub async fn report_grants(self: Arc<Self>, request: ReportGrants) -> Result<()> {
        self.change_allocator(move |allocator| {
            allocator.record_events(request.stream, request.events)
        });
        Ok(())
    }

    /// A deposed leader's answer only wastes a write, because its successor fences each segment first.
    async fn queue_request<T: Send + 'static>(
        self: Arc<Self>,
        session: SessionId,
        enqueue: impl FnOnce(&mut Allocator, Reply<T>) + Send + 'static,
    ) -> Result<T> {
        self.context.confirm_leadership().await?;
        self.context
            .group
            .read(|state| state.sessions.get_mount_id(session))?;
        let (reply, receiver) = oneshot::channel();
        self.change_allocator(move |allocator| enqueue(allocator, reply));
        receiver.await.unwrap_or_else(|_| {
            let reason = "a duplicate has replaced this request".to_owned();
            Err(Error::Unavailable { reason })
        })
    }

    async fn open_segment(self: Arc<Self>, task: OpenTask) {
        let result = self.create_segment(&task).await;
        tracing::debug!(shard = %self.context.shard, stream = ?task.stream, ?result, "opened a segment");
        self.change_allocator(move |allocator| allocator.finish_open(task, result));
    }

    async fn create_segment(
        self: &Arc<Self>,
        task: &OpenTask,
    ) -> Result<SegmentLayout, Vec<(DriveId, Error)>> {
        let (allocation, _pending_guard) = self.columns.issue_allocation();
        let OpenTask { stream, epoch, .. } = *task;
        let segment = SegmentId(allocation.0);
        let create_bind = |(column, drives): (u8, &Vec<(DriveId, bool)>)| {
            (
                drives[0].0,
                BindNodeZone {
                    drives: drives.clone(),
                    segment,
                    column,
                    epoch,
                    stream,
                    class: task.classes[usize::from(column)],
                },
            )
        };
        let binds = Vec::from_iter((0..).zip(&task.columns).map(create_bind));
        let timeout = (task.wait_duration / 4)
            .clamp(self.context.config.bind_timeout, BACKGROUND_DRIVE_TIMEOUT);
        let calls = binds
            .iter()
            .map(|(drive, bind)| self.context.call_drive(*drive, bind, timeout));
        let results = join_all(calls).await;
        let map = self.context.cluster.get_map();
        if !(results.iter().flatten()).any(|location| map.is_drive_draining(location.drive))
            && let Ok(columns) = results.iter().cloned().collect()
        {
            let layout = SegmentLayout {
                id: segment,
                columns,
            };
            let column_block_count = map.parameters.column_block_count();
            let action = Action::OpenSegment {
                layout: layout.clone(),
                stream,
                column_block_count,
            };
            match self.context.commit_uncharged(action).await {
                Ok(Ok(_)) => return Ok(layout),
                // The segment may still be created, and no allocator of this term would know it.
                Err(Error::NotLeader { .. }) => {
                    self.clone().seal_segments(vec![segment]).await;
                    return Err(Vec::new());
                }
                _ => sleep(TICK_INTERVAL).await,
            }
        }
        let mut failures = Vec::new();
        for ((drive, bind), result) in binds.into_iter().zip(results) {
            failures.extend(result.clone().err().map(|error| (drive, error)));
            self.context
                .spawn_in_term(self.columns.clone().release_zone(drive, bind, result));
        }
        Err(failures)
    }

    async fn fence_segment(self: Arc<Self>, task: FenceTask) {
        let fence_zone = async |location| {
            let request = FenceZone {
                location,
                epoch: task.epoch,
            };
            self.context
                .call_drive(
                    request.location.drive,
                    &request,
                    self.context.config.bind_timeout,
                )
                .await
        };
        let results = join_all(task.layout.columns.clone().into_iter().map(fence_zone)).await;
        tracing::debug!(segment = %task.layout.id, ?results, "fenced a segment");
        self.change_allocator(move |allocator| allocator.finish_fence(task, results));
    }

    async fn finish_zones(self: Arc<Self>, layout: SegmentLayout) -> Vec<Result<()>> {
        let finish_zone = async |location| {
            let request = FinishZone { location };
            self.context
                .call_drive(
                    request.location.drive,
                    &request,
                    self.context.config.bind_timeout,
                )
                .await
        };
        join_all(layout.columns.into_iter().map(finish_zone)).await
    }

    async fn seal_segments(self: Arc<Self>, segments: Vec<SegmentId>) {
        while self
            .context
            .commit_action(Action::SealSegments(segments.clone()))
            .await
            .is_err()
        {
            sleep(TICK_INTERVAL).await;
        }
    }

    pub async fn seal_segment(self: Arc<Self>, request: SealSegment) -> Result<()> {
        self.context
            .commit_action(Action::SealSegments(vec![request.segment]))
            .await?;
        self.advance_allocator();
        Ok(())
    }

    async fn resume_segment(self: Arc<Self>, task: ResumeTask) {
        let result = self.resumer.replace_columns(&task).await;
        match &result {
            Ok(layout) => tracing::debug!(segment = %layout.id, "resumed a segment"),
            Err(error) => {
                tracing::debug!(segment = %task.layout.id, %error, "cannot resume a segment")
            }
        }
        self.change_allocator(move |allocator| allocator.finish_resume(task, result.ok()));
    }
}
