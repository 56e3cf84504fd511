//! The label that identifies a drive, in two copies at the start of zone 0.
//!
//! The label is flushed before its zone is finished, so a crash leaves the drive blank or labelled.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shinglefs_environment::Environment;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, ClusterId, DriveId, ZoneId};

use crate::device::BLOCK_BYTES;
use crate::record::{RecordError, decode_record, encode_record};
use crate::{ZoneCondition, ZoneError, ZoneReport, ZonedDevice};

/// The zone that holds the label and nothing else.
pub const LABEL_ZONE: ZoneId = ZoneId(0);
/// How long a drive may be idle before its owner calls [`probe_drive`].
pub const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const LABEL_MAGIC: &[u8; 8] = b"SHGLABEL";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriveKind {
    Data,
    Metadata,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveLabel {
    pub cluster: ClusterId,
    pub drive: DriveId,
    pub kind: DriveKind,
}

#[derive(Debug, thiserror::Error)]
pub enum LabelError {
    #[error("the drive has no shinglefs label, but {zone} holds data")]
    ForeignData { zone: ZoneId },
    #[error("the drive's label is invalid: {0}")]
    InvalidLabel(RecordError),
    #[error("{} belongs to {}, expected {expected}", .label.drive, .label.cluster)]
    WrongCluster {
        label: DriveLabel,
        expected: ClusterId,
    },
    #[error("{} has kind {:?}, expected {expected:?}", .label.drive, .label.kind)]
    WrongKind {
        label: DriveLabel,
        expected: DriveKind,
    },
    #[error(transparent)]
    Device(#[from] ZoneError),
}

/// Returns the label, or `None` for a blank drive. Fails if the drive holds any other data.
pub async fn read_label(device: &dyn ZonedDevice) -> Result<Option<DriveLabel>, LabelError> {
    let reports = device.report_zones().await?;
    if reports[0].write_pointer_bytes == 0 {
        return match list_written_zones(&reports).next() {
            Some(zone) => Err(LabelError::ForeignData { zone }),
            None => Ok(None),
        };
    }
    match read_label_copy(device, 0).await {
        Ok(label) => Ok(Some(label)),
        Err(error) => read_label_copy(device, 1)
            .await
            .map(Some)
            .map_err(|_| error),
    }
}

/// Returns the drive's label, after labelling the drive if it is blank.
pub async fn load_or_create_label(
    device: &dyn ZonedDevice,
    cluster: ClusterId,
    kind: DriveKind,
    environment: &Environment,
) -> Result<DriveLabel, LabelError> {
    let label = match read_label(device).await? {
        Some(label) => label,
        None => {
            let label = DriveLabel {
                cluster,
                drive: DriveId(environment.generate_u64()),
                kind,
            };
            let copies = vec![encode_record(LABEL_MAGIC, &label); 2];
            device.write(LABEL_ZONE, 0, copies).await?;
            label
        }
    };
    if label.cluster != cluster {
        let expected = cluster;
        return Err(LabelError::WrongCluster { label, expected });
    }
    if label.kind != kind {
        let expected = kind;
        return Err(LabelError::WrongKind { label, expected });
    }
    device.flush().await?;
    if device.report_zones().await?[0].condition.is_active() {
        device.finish_zone(LABEL_ZONE).await?;
        device.flush().await?;
    }
    Ok(label)
}

/// Fails if the drive is dead. Neither command suffices alone: a flush may not reach a drive that
/// has no write cache, and the page cache may answer a read of an emulated drive.
pub async fn probe_drive(device: &dyn ZonedDevice) -> Result<(), ZoneError> {
    match device.read(LABEL_ZONE, 0, BLOCK_SIZE_BYTES).await {
        Err(error @ ZoneError::DriveFailed { .. }) => Err(error),
        _ => device.flush().await,
    }
}

/// Resets every zone. The label goes first, so an interrupted erase leaves a drive that is refused.
pub async fn erase_drive(device: &dyn ZonedDevice) -> Result<(), ZoneError> {
    for zone in list_written_zones(&device.report_zones().await?) {
        device.reset_zone(zone).await?;
        if zone == LABEL_ZONE {
            device.flush().await?;
        }
    }
    device.flush().await
}

/// Lists the zones that hold data and can be reset.
fn list_written_zones(reports: &[ZoneReport]) -> impl Iterator<Item = ZoneId> {
    (0..).zip(reports).filter_map(|(index, report)| {
        (report.condition.is_active() || report.condition == ZoneCondition::Full)
            .then_some(ZoneId(index))
    })
}

async fn read_label_copy(
    device: &dyn ZonedDevice,
    copy_index: u64,
) -> Result<DriveLabel, LabelError> {
    let block = device
        .read(LABEL_ZONE, copy_index * BLOCK_BYTES, BLOCK_SIZE_BYTES)
        .await?;
    decode_record(LABEL_MAGIC, &block).map_err(|error| match error {
        RecordError::WrongMagic => LabelError::ForeignData { zone: LABEL_ZONE },
        error => LabelError::InvalidLabel(error),
    })
}
