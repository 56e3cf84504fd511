//! Identifies a node's drives by their labels and starts a service for each usable data drive.
//!
//! Invariants:
//! - All labels are checked before any drive is written, so a refused start changes nothing.
//! - The label decides which drive holds the metadata. The order matters only for blank drives.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shinglefs_environment::Environment;
use shinglefs_protocol::ClusterId;
use shinglefs_storage::{DriveConfig, DriveService, StorageService};
use shinglefs_zone::{
    DriveKind, DriveLabel, Emulator, LabelError, OpenedDevice, ZoneError, ZonedDevice,
    load_or_create_label, read_label,
};

use crate::admin::DriveDescription;
use crate::{NodeOptions, StartError};

/// A node with this many data drives reserves one zone on each instead of two.
const MIN_SHARED_RESERVE_DRIVE_COUNT: usize = 4;
/// A drive that needs longer to return its label or to recover its zones is unusable.
const START_TIMEOUT: Duration = Duration::from_secs(30);

/// A drive of the node's configuration, and the result of opening it.
pub struct NodeDrive {
    /// Identifies the drive in messages; usually its path.
    pub name: String,
    pub opened: Result<OpenedDevice, ZoneError>,
}

impl NodeDrive {
    pub fn from_emulator(name: impl Into<String>, emulator: Emulator) -> Self {
        Self {
            name: name.into(),
            opened: Ok(OpenedDevice {
                device: Arc::new(emulator.clone()),
                emulator: Some(emulator),
            }),
        }
    }
}

pub(crate) struct StartedDrives {
    pub metadata_name: String,
    pub metadata_device: Arc<dyn ZonedDevice>,
    pub metadata_emulator: Option<Emulator>,
    /// In the order of the configuration.
    pub data_drives: Vec<(DriveDescription, Option<Emulator>)>,
    pub storage: Arc<StorageService>,
}

struct InspectedDrive {
    name: String,
    label: Option<DriveLabel>,
    emulator: Option<Emulator>,
    /// The error says why the drive is unusable.
    device: Result<Arc<dyn ZonedDevice>, String>,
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
    let name = drive.name;
    let (device, label, emulator) = match drive.opened {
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

async fn start_data_drive(
    drive: &InspectedDrive,
    options: &NodeOptions,
    config: &DriveConfig,
    environment: &Environment,
) -> Result<Arc<DriveService>, String> {
    let device = drive.device.clone()?;
    let (actual, expected) = (device.geometry().zone_size_bytes, options.zone_size_bytes);
    if actual != expected {
        return Err(format!(
            "its zone size is {actual} bytes, expected {expected}"
        ));
    }
    let cluster = options.cluster.cluster;
    let labelling = load_or_create_label(&*device, cluster, DriveKind::Data, environment);
    let label = run_with_timeout(labelling).await?;
    run_with_timeout(DriveService::start(device, label, config.clone())).await
}

pub(crate) async fn start_drives(
    options: &NodeOptions,
    metadata_drive: NodeDrive,
    data_drives: Vec<NodeDrive>,
    environment: &Environment,
) -> Result<StartedDrives, StartError> {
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
    let starts = drives
        .iter()
        .map(|drive| start_data_drive(drive, options, &config, environment));
    let results = join_all(starts).await;
    let storage = StorageService::new();
    let mut data_drives = Vec::new();
    for (InspectedDrive { name, emulator, .. }, result) in drives.into_iter().zip(results) {
        match &result {
            Ok(service) => {
                tracing::info!(name, drive = %service.id(), "serving a data drive");
                storage.add_drive(service.clone());
            }
            Err(reason) => tracing::error!(name, reason, "continuing without a data drive"),
        }
        let drive = result.map(|service| service.id());
        data_drives.push((DriveDescription { name, drive }, emulator));
    }
    Ok(StartedDrives {
        metadata_name: metadata.name,
        metadata_device,
        metadata_emulator: metadata.emulator,
        data_drives,
        storage,
    })
}
