//! The data drives of one node, and the routes that reach them by drive id.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use shinglefs_protocol::drive::{
    AllocationClass, AppendBlocks, BindNodeZone, BindZone, ColumnLocation, DriveReport, FenceZone,
    FinishZone, GetDriveSpeed, ReadBlocks, ReadOrRedirect, ReadOutcome, ResetFreedZone, ResetZone,
};
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::share::{DriveShares, GetDriveShares};
use shinglefs_protocol::{AllocationId, DriveId, Error, GroupId, Result};
use shinglefs_rpc::Router;
use tokio::sync::watch;

use crate::DriveService;
use crate::drive_choice::DriveChooser;

#[derive(Default)]
pub struct StorageService {
    drives: RwLock<BTreeMap<DriveId, Arc<DriveService>>>,
    changed: watch::Sender<()>,
    chooser: Mutex<DriveChooser>,
    min_terms: Mutex<BTreeMap<GroupId, u64>>,
}

impl StorageService {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// Replaces any drive with the same id.
    pub fn add_drive(&self, drive: Arc<DriveService>) {
        drive.set_change_sender(self.changed.clone());
        self.drives.write().insert(drive.id(), drive);
        self.changed.send_replace(());
    }

    pub fn remove_drive(&self, drive: DriveId) {
        self.drives.write().remove(&drive);
        self.changed.send_replace(());
    }

    pub fn get_drive(&self, drive: DriveId) -> Result<Arc<DriveService>> {
        let service = self.drives.read().get(&drive).cloned();
        service.ok_or_else(|| Error::DriveFailed {
            drive,
            reason: "this node does not have it".to_owned(),
        })
    }

    pub fn list_drives(&self) -> Vec<Arc<DriveService>> {
        self.drives.read().values().cloned().collect()
    }

    pub fn list_reports(&self) -> Vec<DriveReport> {
        let drives = self.list_drives();
        drives.iter().map(|drive| drive.get_report()).collect()
    }

    /// Signals when the set of drives, an empty-zone count or a failure state changes.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    /// Takes `ClusterMap::min_terms`.
    pub fn set_min_terms(&self, min_terms: &BTreeMap<GroupId, u64>) {
        self.min_terms.lock().clone_from(min_terms);
    }

    async fn reset_freed_zone(
        self: Arc<Self>,
        ResetFreedZone { location, term }: ResetFreedZone,
    ) -> Result<()> {
        let group = GroupId::Shard(location.allocation.shard());
        if Some(&term) < self.min_terms.lock().get(&group) {
            let reason = format!("a recovery has superseded term {term} of the {group}");
            return Err(Error::InvalidRequest { reason });
        }
        self.get_drive(location.drive)?
            .reset_zone(ResetZone { location })
            .await
    }

    /// The drives' reserves are pooled, because the cleaner needs zones on distinct nodes, not on
    /// particular drives. A burst can then use every drive that has an empty zone.
    fn bind_zone(&self, request: BindZone) -> Result<ColumnLocation> {
        let drive = self.get_drive(request.drive)?;
        // Exclusive, so that concurrent binds cannot count the same spare zone.
        let drives = self.drives.write();
        let sum_spare_zones = |class| {
            drives
                .values()
                .map(|drive| drive.count_spare_zones(class))
                .sum::<i64>()
        };
        let empty_count = sum_spare_zones(AllocationClass::Clean);
        let reserve_count = (empty_count - sum_spare_zones(AllocationClass::Foreground)).max(0);
        let spare_zone_count = empty_count
            - i64::from(request.class.count_reserved_zones(reserve_count as u32))
            - drive.count_spare_zones(request.class);
        Ok(ColumnLocation {
            drive: request.drive,
            allocation: request.allocation,
            zone: drive.bind_zone(request, spare_zone_count)?,
        })
    }

    fn bind_node_zone(&self, request: BindNodeZone) -> Result<ColumnLocation> {
        let mut chooser = self.chooser.lock();
        let find_report = |drive| Some(self.get_drive(drive).ok()?.get_report());
        let mut last_error = Error::InvalidRequest {
            reason: format!("the bind for {} lists no drives", request.segment),
        };
        let node_drives = Vec::from_iter(self.drives.read().keys().copied());
        for drive in chooser.rank_drives(&request, &node_drives, find_report) {
            let result = self.bind_zone(BindZone {
                drive,
                allocation: AllocationId(request.segment.0),
                segment: request.segment,
                column: request.column,
                epoch: request.epoch,
                class: request.class,
                is_outer_zone_preferred: matches!(request.stream, Stream::Bulk(_)),
            });
            match result {
                Ok(location) => {
                    chooser.record_bind(&request, drive);
                    return Ok(location);
                }
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        let service = self.clone();
        router.add(move |request: BindZone| std::future::ready(service.bind_zone(request)));
        let service = self.clone();
        router
            .add(move |request: BindNodeZone| std::future::ready(service.bind_node_zone(request)));
        let service = self.clone();
        router.add(move |request: FenceZone| {
            let drive = service.get_drive(request.location.drive);
            async move { drive?.fence_zone(request) }
        });
        let service = self.clone();
        router.add(move |request: GetDriveSpeed| {
            let drive = service.get_drive(request.drive);
            async move { Ok(drive?.estimate_seconds_per_byte()) }
        });
        let service = self.clone();
        router.add(move |_: GetDriveShares| {
            let mut shares = DriveShares::default();
            for drive in service.list_drives() {
                shares.add_shares(drive.get_shares());
            }
            std::future::ready(Ok(shares))
        });
        let service = self.clone();
        router.add(move |request: FinishZone| {
            let drive = service.get_drive(request.location.drive);
            async move { drive?.finish_zone(request).await }
        });
        let service = self.clone();
        router.add(move |request: ResetFreedZone| service.clone().reset_freed_zone(request));
        let service = self.clone();
        router.add(move |request: ResetZone| {
            let drive = service.get_drive(request.location.drive);
            async move { drive?.reset_zone(request).await }
        });
        let service = self.clone();
        router.add_with_notices(move |request: AppendBlocks, payload, notices| {
            let drive = service.get_drive(request.location.drive);
            async move {
                let report_gap = || notices.send_notice();
                (drive?.append_reporting_gap(request, payload, report_gap)).await?;
                Ok(((), Vec::new()))
            }
        });
        let service = self.clone();
        router.add_with_payload(move |ReadOrRedirect(request), _| {
            let drive = service.get_drive(request.location.drive);
            async move {
                Ok(match drive? {
                    drive if drive.should_redirect(&request) => (ReadOutcome::Redirect, Vec::new()),
                    drive => (ReadOutcome::Blocks, drive.read_pieces(request).await?),
                })
            }
        });
        let service = self.clone();
        router.add_with_payload(move |request: ReadBlocks, _| {
            let drive = service.get_drive(request.location.drive);
            async move { Ok(((), drive?.read_pieces(request).await?)) }
        });
    }
}
