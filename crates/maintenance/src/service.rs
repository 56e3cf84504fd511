//! Starts the planners and drive checks of one node, and routes requests to its worker.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_metadata::MetadataService;
use shinglefs_protocol::cluster::{MaintenanceReport, ShardReport};
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::worker::{
    CleanSegment, DefragmentFile, FindPlaceholders, FindTask, GetScrubStatus, InspectColumns,
    RebuildColumn, ReportSuspectBlocks, ScrubBlocks, ScrubStatus, StartScrub,
};
use shinglefs_protocol::{DriveId, Error, NodeId, Request, Result, ShardId, codec};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::Router;
use shinglefs_storage::{DriveService, StorageService};
use tokio_util::task::AbortOnDropHandle;

use crate::config::MaintenanceConfig;
use crate::drive::inspect_column;
use crate::drive::reconcile::run_reconciliation;
use crate::drive::scrub::Scrubber;
use crate::planner::Planner;
use crate::worker::Worker;

/// How soon a new leader gets its planner, and a new drive its checks.
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(100);

struct RunningPlanner {
    term: u64,
    report: Arc<Mutex<MaintenanceReport>>,
    _task: AbortOnDropHandle<()>,
}

struct DriveChecks {
    drive: Arc<DriveService>,
    scrubber: Arc<Scrubber>,
    _tasks: [AbortOnDropHandle<()>; 3],
}

/// Dropping the service stops its background tasks.
pub struct MaintenanceService {
    node: NodeId,
    storage: Arc<StorageService>,
    metadata: Arc<MetadataService>,
    config: MaintenanceConfig,
    /// The worker and the supervision task.
    attachment: OnceLock<(Worker, AbortOnDropHandle<()>)>,
    /// See [`ScrubStatus::process_id`].
    process_id: OnceLock<u64>,
    /// The encoded requests of the worker's tasks.
    running_tasks: Mutex<Vec<Weak<Bytes>>>,
    planners: Mutex<BTreeMap<ShardId, RunningPlanner>>,
    drive_checks: Mutex<BTreeMap<DriveId, DriveChecks>>,
}

impl MaintenanceService {
    pub fn new(
        node: NodeId,
        storage: Arc<StorageService>,
        metadata: Arc<MetadataService>,
        config: MaintenanceConfig,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            storage,
            metadata,
            config,
            attachment: OnceLock::new(),
            process_id: OnceLock::new(),
            running_tasks: Mutex::default(),
            planners: Mutex::default(),
            drive_checks: Mutex::default(),
        })
    }

    /// Starts all maintenance. Until then, requests fail with `Error::Unavailable`.
    pub fn attach_cluster(self: &Arc<Self>, cluster: ClusterClient) {
        self.attachment.get_or_init(|| {
            self.start_drive_checks(&cluster);
            let task = tokio::spawn(Self::supervise_tasks(Arc::downgrade(self), cluster.clone()));
            (
                Worker::new(cluster, &self.config),
                AbortOnDropHandle::new(task),
            )
        });
    }

    /// Returns the report of each shard that this node leads, with its latest survey.
    pub fn list_shard_reports(&self) -> Vec<ShardReport> {
        let leaders = self.metadata.list_led_shards();
        let mut reports = Vec::from_iter(leaders.iter().map(|leader| leader.get_report()));
        for (report, leader) in reports.iter_mut().zip(&leaders) {
            if let Some(planner) = self.planners.lock().get(&report.shard)
                && planner.term == leader.term()
            {
                report.maintenance = planner.report.lock().clone();
            }
        }
        reports
    }

    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        self.add_route(router, |service, request: CleanSegment| async move {
            let _task = service.register_task(&request);
            service.get_worker()?.clean_segment(request).await
        });
        self.add_route(router, |service, request: DefragmentFile| async move {
            let _task = service.register_task(&request);
            service.get_worker()?.defragment_file(request).await
        });
        self.add_route(router, |service, request: FindTask| async move {
            let tasks = service.running_tasks.lock();
            Ok(tasks
                .iter()
                .filter_map(Weak::upgrade)
                .any(|task| *task == request.encoded_request))
        });
        self.add_route(router, |service, request: RebuildColumn| async move {
            let _task = service.register_task(&request);
            let drive = service.storage.get_drive(request.destination.drive)?;
            service.get_worker()?.rebuild_column(&drive, request).await
        });
        self.add_route(router, |service, request: ScrubBlocks| async move {
            let drive = request.reference.location.drive;
            service.get_scrubber(drive)?.scrub_blocks(request).await
        });
        self.add_route(router, |service, request: ReportSuspectBlocks| async move {
            service
                .get_scrubber(request.drive)?
                .queue_suspect_blocks(request)
        });
        self.add_route(router, |service, request: InspectColumns| async move {
            let drive = service.storage.get_drive(request.drive)?;
            let mut results = Vec::new();
            for reference in request.columns {
                results.push(inspect_column(&drive, reference, IoClass::Scrub).await?);
            }
            Ok(results)
        });
        self.add_route(router, |service, FindPlaceholders(reference)| async move {
            let drive = service.storage.get_drive(reference.location.drive)?;
            crate::drive::find_placeholders(&drive, reference).await
        });
        self.add_route(router, |service, _: StartScrub| async move {
            let environment = service.get_worker()?.cluster.environment();
            service
                .process_id
                .get_or_init(|| environment.generate_u64());
            let status = service.get_scrub_status();
            service.metadata.replica_host().request_scrub();
            service
                .drive_checks
                .lock()
                .values()
                .for_each(|checks| checks.scrubber.request_pass());
            Ok(status)
        });
        self.add_route(router, |service, _: GetScrubStatus| async move {
            Ok(service.get_scrub_status())
        });
    }

    pub fn get_scrub_status(&self) -> ScrubStatus {
        let mut status = self.metadata.replica_host().get_scrub_status();
        status.process_id = self.process_id.get().copied();
        for checks in self.drive_checks.lock().values() {
            checks.scrubber.add_to_status(&mut status);
        }
        status
    }

    fn add_route<R: Request, F: Future<Output = Result<R::Response>> + Send + 'static>(
        self: &Arc<Self>,
        router: &mut Router,
        handler: fn(Arc<Self>, R) -> F,
    ) {
        let service = self.clone();
        router.add(move |request: R| handler(service.clone(), request));
    }

    /// [`FindTask`] finds `request` until the result is dropped.
    fn register_task(&self, request: &impl Request) -> Arc<Bytes> {
        let task = Arc::new(Bytes::from(codec::encode(request)));
        let mut tasks = self.running_tasks.lock();
        tasks.retain(|task| task.strong_count() > 0);
        tasks.push(Arc::downgrade(&task));
        task
    }

    fn get_scrubber(&self, drive: DriveId) -> Result<Arc<Scrubber>> {
        let scrubber = (self.drive_checks.lock().get(&drive)).map(|checks| checks.scrubber.clone());
        let reason = format!("{} does not scrub it", self.node);
        scrubber.ok_or(Error::DriveFailed { drive, reason })
    }

    fn get_worker(&self) -> Result<&Worker> {
        let (worker, _) = self.attachment.get().ok_or_else(|| Error::Unavailable {
            reason: format!("{} has not joined the cluster yet", self.node),
        })?;
        Ok(worker)
    }

    async fn supervise_tasks(service: Weak<Self>, cluster: ClusterClient) {
        while let Some(service) = service.upgrade() {
            service.replace_planners(&cluster);
            service.start_drive_checks(&cluster);
            drop(service);
            tokio::time::sleep(SUPERVISION_INTERVAL).await;
        }
    }

    /// Keeps exactly one planner for each shard and term that this node leads.
    fn replace_planners(&self, cluster: &ClusterClient) {
        let leaders = self.metadata.list_led_shards();
        let mut planners = self.planners.lock();
        planners.retain(|shard, planner| {
            leaders
                .iter()
                .any(|leader| (leader.shard(), leader.term()) == (*shard, planner.term))
        });
        for leader in leaders {
            planners.entry(leader.shard()).or_insert_with(|| {
                let (term, report) = (leader.term(), Arc::<Mutex<_>>::default());
                let task =
                    tokio::spawn(Planner::new(cluster.clone(), leader, report.clone()).run());
                RunningPlanner {
                    term,
                    report,
                    _task: AbortOnDropHandle::new(task),
                }
            });
        }
    }

    fn start_drive_checks(&self, cluster: &ClusterClient) {
        let drives = self.storage.list_drives();
        // A failed drive's device closes only when its checks have ended.
        (self.drive_checks.lock())
            .retain(|_, checks| drives.iter().any(|drive| Arc::ptr_eq(drive, &checks.drive)));
        for drive in drives {
            self.drive_checks
                .lock()
                .entry(drive.id())
                .or_insert_with(|| {
                    let scrubber =
                        Arc::new(Scrubber::new(cluster.clone(), self.node, drive.clone()));
                    let tasks = [
                        tokio::spawn(scrubber.clone().run_suspect_checks()),
                        tokio::spawn(
                            scrubber
                                .clone()
                                .run_periodic_scrubs(self.config.scrub_period),
                        ),
                        tokio::spawn(run_reconciliation(
                            cluster.clone(),
                            self.node,
                            drive.clone(),
                        )),
                    ];
                    DriveChecks {
                        drive,
                        scrubber,
                        _tasks: tasks.map(AbortOnDropHandle::new),
                    }
                });
        }
    }
}
