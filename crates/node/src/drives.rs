//! Identifies a node's drives by their labels and starts a service for each usable data drive.
//!
//! Invariants:
//! - All labels are checked before any drive is written, so a refused start changes nothing.
//! - The label decides which drive holds the metadata. The order matters only for blank drives.
//! - An unusable data drive is tried again until it is served.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::{ClusterId, DriveId};
use shinglefs_storage::{DriveConfig, DriveService, StorageService};
use shinglefs_zone::{
    DriveKind, DriveLabel, Emulator, LabelError, OpenedDevice, ZoneError, ZonedDevice,
    load_or_create_label, read_label,
};
use tokio::task::JoinSet;

use crate::admin::DriveDescription;
use crate::{NodeOptions, StartError};

/// A node with this many data drives reserves one zone on each instead of two.
const MIN_SHARED_RESERVE_DRIVE_COUNT: usize = 4;
/// A drive that needs longer to return its label or to recover its zones is unusable.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

type DriveOpener =
    Box<dyn Fn() -> BoxFuture<'static, Result<OpenedDevice, ZoneError>> + Send + Sync>;

/// A drive of the node's configuration.
pub struct NodeDrive {
    /// Identifies the drive in messages; usually its path.
    pub name: String,
    pub open: DriveOpener,
}

impl NodeDrive {
    pub fn from_device(name: impl Into<String>, opened: OpenedDevice) -> Self {
        Self {
            name: name.into(),
            open: Box::new(move || std::future::ready(Ok(opened.clone())).boxed()),
        }
    }
}

pub(crate) struct StartedDrives {
    pub metadata_name: String,
    pub metadata_device: Arc<dyn ZonedDevice>,
    pub metadata_emulator: Option<Emulator>,
    /// In the order of the configuration.
    pub data_drives: Vec<Arc<Mutex<DataDrive>>>,
    pub storage: Arc<StorageService>,
}

pub(crate) struct DataDrive {
    pub description: DriveDescription,
    pub emulator: Option<Emulator>,
}

struct InspectedDrive {
    name: String,
    open: DriveOpener,
    label: Option<DriveLabel>,
    emulator: Option<Emulator>,
    /// The error says why the drive is unusable.
    device: Result<Arc<dyn ZonedDevice>, String>,
}

/// What the start of a data drive needs.
struct DriveStarter {
    cluster: ClusterId,
    zone_size_bytes: u64,
    config: DriveConfig,
    environment: Environment,
    storage: Arc<StorageService>,
    /// Serializes retries, so that two drives with one label cannot both pass the check.
    retry_lock: tokio::sync::Mutex<()>,
}

fn create_refusal(name: &str, reason: impl ToString) -> StartError {
    StartError::Drive {
        name: name.to_owned(),
        reason: reason.to_string(),
    }
}

async fn run_with_timeout<T, E: ToString>(
    operation: impl Future<Output = Result<T, E>>,
) -> Result<T, String> {
    match tokio::time::timeout(START_TIMEOUT, operation).await {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => Err(format!("the drive did not answer within {START_TIMEOUT:?}")),
    }
}

async fn inspect_drive(drive: NodeDrive, cluster: ClusterId) -> Result<InspectedDrive, StartError> {
    let NodeDrive { name, open } = drive;
    let (device, label, emulator) = match open().await {
        Err(ZoneError::InUse { .. }) => return Err(create_refusal(&name, "the drive is in use")),
        Err(error) => (Err(error.to_string()), None, None),
        Ok(opened) => match run_with_timeout(read_label(&*opened.device)).await {
            Ok(label) => (Ok(opened.device), label, opened.emulator),
            Err(reason) => (Err(reason), None, opened.emulator),
        },
    };
    if let Some(label) = label.filter(|label| label.cluster != cluster) {
        let expected = cluster;
        return Err(create_refusal(
            &name,
            LabelError::WrongCluster { label, expected },
        ));
    }
    Ok(InspectedDrive {
        name,
        open,
        label,
        emulator,
        device,
    })
}

/// Moves the metadata drive to index 0, and checks that the other drives are distinct data drives.
fn arrange_drives(drives: &mut [InspectedDrive]) -> Result<(), StartError> {
    let is_metadata = |drive: &InspectedDrive| {
        drive
            .label
            .is_some_and(|label| label.kind == DriveKind::Metadata)
    };
    drives.swap(0, drives.iter().position(is_metadata).unwrap_or(0));
    let mut names = BTreeMap::new();
    for (index, drive) in drives.iter().enumerate() {
        let Some(label) = drive.label else { continue };
        let expected = if index == 0 {
            DriveKind::Metadata
        } else {
            DriveKind::Data
        };
        if label.kind != expected {
            return Err(create_refusal(
                &drive.name,
                LabelError::WrongKind { label, expected },
            ));
        }
        if let Some(other_name) = names.insert(label.drive, &drive.name) {
            let reason = format!("{other_name} has the same label, {}", label.drive);
            return Err(create_refusal(&drive.name, reason));
        }
    }
    Ok(())
}

impl DriveStarter {
    async fn serve_drive(
        &self,
        name: &str,
        device: Arc<dyn ZonedDevice>,
    ) -> Result<DriveId, String> {
        let (actual, expected) = (device.geometry().zone_size_bytes, self.zone_size_bytes);
        if actual != expected {
            return Err(format!(
                "its zone size is {actual} bytes, expected {expected}"
            ));
        }
        let labelling =
            load_or_create_label(&*device, self.cluster, DriveKind::Data, &self.environment);
        let label = run_with_timeout(labelling).await?;
        if self.storage.get_drive(label.drive).is_ok() {
            return Err(format!("another drive has the same label, {}", label.drive));
        }
        let service =
            run_with_timeout(DriveService::start(device, label, self.config.clone())).await?;
        tracing::info!(name, drive = %label.drive, "serving a data drive");
        self.storage.add_drive(service);
        Ok(label.drive)
    }

    /// A physical drive is closed between attempts, so that it can be erased or exchanged. An
    /// emulated one stays open, because it holds its injected faults.
    async fn retry_drive(self: Arc<Self>, open: DriveOpener, drive: Arc<Mutex<DataDrive>>) {
        let name = drive.lock().description.name.clone();
        while drive.lock().description.drive.is_err() {
            tokio::time::sleep(RETRY_INTERVAL).await;
            let attempt = async {
                let emulator = drive.lock().emulator.clone();
                let opened = match emulator {
                    Some(emulator) => emulator.into(),
                    None => open().await.map_err(|error| error.to_string())?,
                };
                drive.lock().emulator = opened.emulator;
                let _guard = self.retry_lock.lock().await;
                self.serve_drive(&name, opened.device).await
            };
            let result = attempt.await;
            drive.lock().description.drive = result;
        }
    }
}

/// Also returns the tasks that retry the unusable data drives.
pub(crate) async fn start_drives(
    options: &NodeOptions,
    metadata_drive: NodeDrive,
    data_drives: Vec<NodeDrive>,
    environment: &Environment,
) -> Result<(StartedDrives, JoinSet<()>), StartError> {
    let cluster = options.cluster.cluster;
    let drives = std::iter::once(metadata_drive).chain(data_drives);
    let inspections = join_all(drives.map(|drive| inspect_drive(drive, cluster))).await;
    let mut drives = inspections.into_iter().collect::<Result<Vec<_>, _>>()?;
    arrange_drives(&mut drives)?;

    let metadata = drives.remove(0);
    let refuse_metadata_drive = |reason| create_refusal(&metadata.name, reason);
    let metadata_device = metadata.device.map_err(refuse_metadata_drive)?;
    let labelling =
        load_or_create_label(&*metadata_device, cluster, DriveKind::Metadata, environment);
    run_with_timeout(labelling)
        .await
        .map_err(refuse_metadata_drive)?;

    let mut config = options.drive.clone();
    // A segment takes one zone of a node, so the node's drives can share the cleaner's reserve.
    if drives.len() >= MIN_SHARED_RESERVE_DRIVE_COUNT {
        config.min_reserved_zone_count = 1;
    }
    let storage = StorageService::new();
    let starter = Arc::new(DriveStarter {
        cluster,
        zone_size_bytes: options.zone_size_bytes,
        config,
        environment: environment.clone(),
        storage: storage.clone(),
        retry_lock: tokio::sync::Mutex::default(),
    });
    let starts = (drives.iter()).map(|drive| async {
        starter
            .serve_drive(&drive.name, drive.device.clone()?)
            .await
    });
    let results = join_all(starts).await;
    let (mut data_drives, mut retries) = (Vec::new(), JoinSet::new());
    for (
        InspectedDrive {
            name,
            open,
            emulator,
            ..
        },
        drive,
    ) in drives.into_iter().zip(results)
    {
        if let Err(reason) = &drive {
            tracing::error!(name, reason, "continuing without a data drive");
        }
        let description = DriveDescription { name, drive };
        let drive = Arc::new(Mutex::new(DataDrive {
            description,
            emulator,
        }));
        retries.spawn(starter.clone().retry_drive(open, drive.clone()));
        data_drives.push(drive);
    }
    let drives = StartedDrives {
        metadata_name: metadata.name,
        metadata_device,
        metadata_emulator: metadata.emulator,
        data_drives,
        storage,
    };
    Ok((drives, retries))
}
