//! Identifies a node's drives by their labels and starts a service for each usable data drive.
//!
//! Invariants:
//! - All labels are checked before any drive is written, so a refused start changes nothing.
//! - The label decides which drive holds the metadata. The order matters only for blank drives.
//! - An unusable data drive is tried again until it is served. So is a physical drive that stays
//!   failed, because the kernel makes a new device for a drive that returns to the bus.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::drive::{DriveHardware, DriveSlot};
use shinglefs_protocol::{ClusterId, DriveId};
use shinglefs_storage::{DriveConfig, DriveService, StorageService};
use shinglefs_zone::{
    DriveKind, DriveLabel, Emulator, LabelError, OpenedDevice, ZoneError, ZonedDevice,
    load_or_create_label, read_label,
};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::admin::DriveDescription;
use crate::{NodeOptions, StartError};

/// A node with this many data drives reserves one zone on each instead of two.
const MIN_SHARED_RESERVE_DRIVE_COUNT: usize = 4;
/// A drive that needs longer to return its label or to recover its zones is unusable.
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// Between attempts to open a drive, so that one that works again is readable within 10 s.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A physical drive is closed once two successive polls have found it failed.
const FAILURE_POLL_INTERVAL: Duration = Duration::from_secs(10);
const ABSENCE_POLL_INTERVAL: Duration = Duration::from_millis(500);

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
    metadata_hardware: DriveHardware,
    pub metadata_device: Arc<dyn ZonedDevice>,
    pub metadata_emulator: Option<Emulator>,
    /// In the order of the configuration.
    pub data_drives: Vec<Arc<Mutex<DataDrive>>>,
    pub storage: Arc<StorageService>,
}

pub(crate) struct DataDrive {
    pub description: DriveDescription,
    pub emulator: Option<Emulator>,
    /// Of the drive that was last opened, so that `status` can name it after it has vanished.
    hardware: DriveHardware,
    last_id: Option<DriveId>,
}

impl DataDrive {
    fn set_result(&mut self, result: Result<DriveId, String>) {
        let name = &self.description.name;
        match &result {
            Ok(drive) => self.last_id = Some(*drive),
            Err(_) if result == self.description.drive => {}
            Err(reason) => tracing::error!(name, reason, "continuing without a data drive"),
        }
        self.description.drive = result;
    }
}

impl StartedDrives {
    /// Lists the metadata drive, then the data drives.
    pub fn list_slots(&self) -> Vec<DriveSlot> {
        let metadata_slot = DriveSlot {
            path: self.metadata_name.clone(),
            hardware: self.metadata_hardware.clone(),
            ..DriveSlot::default()
        };
        let data_slots = self.data_drives.iter().map(|drive| {
            let drive = drive.lock();
            let failure = match &drive.description.drive {
                Ok(id) => (self.storage.get_drive(*id).ok())
                    .and_then(|service| service.get_failure_reason()),
                Err(reason) => Some(reason.clone()),
            };
            DriveSlot {
                path: drive.description.name.clone(),
                hardware: drive.hardware.clone(),
                drive: drive.last_id,
                failure,
            }
        });
        std::iter::once(metadata_slot).chain(data_slots).collect()
    }
}

struct InspectedDrive {
    name: String,
    open: DriveOpener,
    label: Option<DriveLabel>,
    emulator: Option<Emulator>,
    hardware: DriveHardware,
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

/// Waits up to `wait_duration` for an absent drive, since drives spin up in turns at boot.
async fn inspect_drive(
    drive: NodeDrive,
    cluster: ClusterId,
    wait_duration: Duration,
) -> Result<InspectedDrive, StartError> {
    let NodeDrive { name, open } = drive;
    let start_time = Instant::now();
    let mut result = open().await;
    let is_awaited = |result: &Result<_, _>| {
        result.as_ref().is_err_and(ZoneError::is_absence) && start_time.elapsed() < wait_duration
    };
    if is_awaited(&result) {
        tracing::warn!(name, ?wait_duration, "waiting for an absent drive");
    }
    while is_awaited(&result) {
        sleep(ABSENCE_POLL_INTERVAL).await;
        result = open().await;
    }
    let hardware = (result.as_ref().map(|opened| opened.hardware.clone())).unwrap_or_default();
    if hardware.is_write_cache_disabled {
        tracing::warn!(name, "the drive's write cache is disabled");
    }
    let (device, label, emulator) = match result {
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
        hardware,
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
        let config = DriveConfig {
            start_id: self.environment.generate_u64(),
            ..self.config.clone()
        };
        let service = run_with_timeout(DriveService::start(device, label, config)).await?;
        tracing::info!(name, drive = %label.drive, "serving a data drive");
        self.storage.add_drive(service);
        Ok(label.drive)
    }

    /// A physical drive is closed between attempts, so that it can be erased or exchanged. An
    /// emulated one stays open, because it holds its injected faults.
    async fn supervise_drive(self: Arc<Self>, open: DriveOpener, drive: Arc<Mutex<DataDrive>>) {
        let mut was_failed = false;
        loop {
            let interval = match drive.lock().description.drive {
                Ok(_) => FAILURE_POLL_INTERVAL,
                Err(_) => RETRY_INTERVAL,
            };
            sleep(interval).await;
            let Ok(id) = drive.lock().description.drive else {
                let result = self.reopen_drive(&open, &drive).await;
                drive.lock().set_result(result);
                continue;
            };
            let failure = (self.storage.get_drive(id).ok())
                .filter(|_| drive.lock().emulator.is_none())
                .and_then(|service| service.get_failure_reason());
            was_failed = match failure {
                Some(reason) if was_failed => {
                    drive.lock().set_result(Err(reason));
                    self.storage.remove_drive(id);
                    false
                }
                failure => failure.is_some(),
            };
        }
    }

    async fn reopen_drive(
        &self,
        open: &DriveOpener,
        drive: &Mutex<DataDrive>,
    ) -> Result<DriveId, String> {
        let emulator = drive.lock().emulator.clone();
        let device = match emulator {
            Some(emulator) => Arc::new(emulator),
            None => {
                let opened = open().await.map_err(|error| error.to_string())?;
                let drive = &mut *drive.lock();
                (drive.emulator, drive.hardware) = (opened.emulator, opened.hardware);
                opened.device
            }
        };
        let name = drive.lock().description.name.clone();
        let _guard = self.retry_lock.lock().await;
        self.serve_drive(&name, device).await
    }
}

/// Also returns the tasks that supervise the data drives.
pub(crate) async fn start_drives(
    options: &NodeOptions,
    metadata_drive: NodeDrive,
    data_drives: Vec<NodeDrive>,
    environment: &Environment,
) -> Result<(StartedDrives, JoinSet<()>), StartError> {
    let cluster = options.cluster.cluster;
    let drives = std::iter::once(metadata_drive).chain(data_drives);
    let inspections =
        join_all(drives.map(|drive| inspect_drive(drive, cluster, options.drive_wait))).await;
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
    for (inspected, result) in drives.into_iter().zip(results) {
        let mut drive = DataDrive {
            description: DriveDescription {
                name: inspected.name,
                drive: Err(String::new()),
            },
            emulator: inspected.emulator,
            hardware: inspected.hardware,
            last_id: inspected.label.map(|label| label.drive),
        };
        drive.set_result(result);
        let drive = Arc::new(Mutex::new(drive));
        retries.spawn(
            starter
                .clone()
                .supervise_drive(inspected.open, drive.clone()),
        );
        data_drives.push(drive);
    }
    let drives = StartedDrives {
        metadata_name: metadata.name,
        metadata_hardware: metadata.hardware,
        metadata_device,
        metadata_emulator: metadata.emulator,
        data_drives,
        storage,
    };
    Ok((drives, retries))
}
