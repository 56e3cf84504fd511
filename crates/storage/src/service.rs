//! The data drives of one node, and the routes that reach them by drive id.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use shinglefs_protocol::drive::{
    AppendBlocks, BindZone, DriveReport, FinishZone, HandOverZone, ReadBlocks, ResetZone,
};
use shinglefs_protocol::{DriveId, Error, Result, ZoneId};
use shinglefs_rpc::Router;
use tokio::sync::watch;

use crate::DriveService;

#[derive(Default)]
pub struct StorageService {
    drives: RwLock<BTreeMap<DriveId, Arc<DriveService>>>,
    changed: watch::Sender<()>,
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

    /// The drives' reserves are pooled, because the cleaner needs zones on distinct nodes, not on
    /// particular drives. A burst can then use every drive that has an empty zone.
    fn bind_zone(&self, request: BindZone) -> Result<ZoneId> {
        let drive = self.get_drive(request.drive)?;
        // Exclusive, so that concurrent binds cannot count the same spare zone.
        let drives = self.drives.write();
        let others = drives.values().filter(|other| other.id() != request.drive);
        let spare_zone_count = others
            .map(|other| other.count_spare_zones(request.class))
            .sum();
        drive.bind_zone(request, spare_zone_count)
    }

    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        let service = self.clone();
        router.add(move |request: BindZone| std::future::ready(service.bind_zone(request)));
        let service = self.clone();
        router.add(move |request: HandOverZone| {
            let drive = service.get_drive(request.location.drive);
            async move { drive?.hand_over_zone(request) }
        });
        let service = self.clone();
        router.add(move |request: FinishZone| {
            let drive = service.get_drive(request.location.drive);
            async move { drive?.finish_zone(request).await }
        });
        let service = self.clone();
        router.add(move |request: ResetZone| {
            let drive = service.get_drive(request.location.drive);
            async move { drive?.reset_zone(request).await }
        });
        let service = self.clone();
        router.add_with_payload(move |request: AppendBlocks, payload| {
            let drive = service.get_drive(request.location.drive);
            async move { Ok((drive?.append_blocks(request, payload).await?, Vec::new())) }
        });
        let service = self.clone();
        router.add_with_payload(move |request: ReadBlocks, _| {
            let drive = service.get_drive(request.location.drive);
            async move { Ok(((), drive?.read_pieces(request).await?)) }
        });
    }
}
