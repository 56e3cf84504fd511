//! The requests that administer one node's drives, and their handlers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shinglefs_protocol::{DriveId, Error, Request, Result, define_requests};
use shinglefs_rpc::Router;
use shinglefs_storage::{ZoneState, ZoneSummary};
use shinglefs_zone::Fault;

use crate::drives::StartedDrives;

/// Lists the node's data drives in the order of its configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDataDrives;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveDescription {
    pub name: String,
    /// The id in its label, or the reason why the node cannot use the drive.
    pub drive: Result<DriveId, String>,
}

/// Lists the working data drives that may have old contents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUnverifiedDrives;

/// Lists every zone of a data drive, except the label's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetZoneMap {
    pub drive: DriveId,
}

/// Lists the node's data drives, each with one `ZoneState::get_symbol` per zone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListZoneMaps;

/// Counts the zones of the node's data drives that are written or bound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountUsedZones;

/// Switches the timing model of the drives that have one, until a restart. Returns their count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetDriveTiming {
    pub is_enabled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriveSelector {
    Metadata,
    /// An index into the result of [`ListDataDrives`].
    Data(usize),
}

/// Injects a fault into an emulated drive. A physical drive refuses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetDriveFault {
    pub drive: DriveSelector,
    /// `None` clears all faults.
    pub fault: Option<Fault>,
}

define_requests! {
    800: ListDataDrives => Vec<DriveDescription>, Admin, Control;
    801: GetZoneMap => Vec<ZoneSummary>, Admin, Bulk;
    802: SetDriveTiming => usize, Admin, Control;
    803: SetDriveFault => (), Admin, Control;
    804: ListZoneMaps => Vec<(DriveDescription, String)>, Admin, Bulk;
    805: CountUsedZones => usize, Admin, Control;
    809: ListUnverifiedDrives => Vec<DriveId>, Admin, Control;
}

pub(crate) fn register_query_routes(drives: Arc<StartedDrives>, router: &mut Router) {
    add_route(&drives, router, |drives, _: ListDataDrives| {
        Ok(drives
            .data_drives
            .iter()
            .map(|drive| drive.lock().description.clone())
            .collect())
    });
    add_route(&drives, router, |drives, request: GetZoneMap| {
        Ok(drives.storage.get_drive(request.drive)?.list_zones())
    });
    add_route(&drives, router, list_zone_maps);
    add_route(&drives, router, |drives, _: CountUsedZones| {
        let zones = (drives.storage.list_drives().into_iter()).flat_map(|drive| drive.list_zones());
        Ok(zones
            .filter(|zone| matches!(zone.state, ZoneState::Open | ZoneState::Finished))
            .count())
    });
    add_route(&drives, router, |drives, _: ListUnverifiedDrives| {
        Ok((drives.storage.list_reports().iter())
            .filter(|report| !report.is_failed && report.unverified_start_id.is_some())
            .map(|report| report.drive)
            .collect())
    });
}

pub(crate) fn register_emulator_routes(drives: Arc<StartedDrives>, router: &mut Router) {
    add_route(&drives, router, set_drive_timing);
    add_route(&drives, router, set_drive_fault);
}

fn add_route<R: Request>(
    drives: &Arc<StartedDrives>,
    router: &mut Router,
    handler: fn(&StartedDrives, R) -> Result<R::Response>,
) {
    let drives = drives.clone();
    router.add(move |request: R| std::future::ready(handler(&drives, request)));
}

fn list_zone_maps(
    drives: &StartedDrives,
    _: ListZoneMaps,
) -> Result<Vec<(DriveDescription, String)>> {
    let zone_maps = drives.data_drives.iter().map(|drive| {
        let description = drive.lock().description.clone();
        let zones = match description.drive {
            Ok(drive) => drives.storage.get_drive(drive)?.list_zones(),
            Err(_) => Vec::new(),
        };
        Ok((
            description,
            zones.iter().map(|zone| zone.state.get_symbol()).collect(),
        ))
    });
    zone_maps.collect()
}

fn set_drive_timing(drives: &StartedDrives, request: SetDriveTiming) -> Result<usize> {
    let data_emulators = drives
        .data_drives
        .iter()
        .flat_map(|drive| drive.lock().emulator.clone());
    let emulators: Vec<_> = data_emulators
        .chain(drives.metadata_emulator.clone())
        .filter(|emulator| emulator.has_timing_model())
        .collect();
    for emulator in &emulators {
        emulator.set_timing_enabled(request.is_enabled);
    }
    Ok(emulators.len())
}

fn set_drive_fault(drives: &StartedDrives, request: SetDriveFault) -> Result<()> {
    let create_refusal = |reason| Error::InvalidRequest { reason };
    let (name, emulator) = match request.drive {
        DriveSelector::Metadata => (
            drives.metadata_name.clone(),
            drives.metadata_emulator.clone(),
        ),
        DriveSelector::Data(index) => {
            let drive_count = drives.data_drives.len();
            let drive = drives.data_drives.get(index).ok_or_else(|| {
                create_refusal(format!(
                    "drive index is {index}, but the node has {drive_count} data drives"
                ))
            })?;
            let drive = drive.lock();
            (drive.description.name.clone(), drive.emulator.clone())
        }
    };
    let emulator =
        emulator.ok_or_else(|| create_refusal(format!("{name} is not an open emulated drive")))?;
    match request.fault {
        Some(fault) => emulator
            .inject_fault(fault)
            .map_err(|error| create_refusal(error.to_string()))?,
        None => emulator.clear_faults(),
    }
    tracing::warn!(name, fault = ?request.fault, "set the fault of an emulated drive");
    Ok(())
}
