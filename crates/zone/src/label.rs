//! The label that identifies a drive, in two copies at the start of zone 0.
//!
//! A drive outlives that zone. A metadata drive repeats the label in its last zone, and each zone
//! header of a data drive contains it.
//!
//! The label is flushed before its zone is finished, so a crash leaves the drive blank or labelled.

use std::time::Duration;

use serde::de::IgnoredAny;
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
/// The magic of a data zone's header, whose body starts with the cluster, the drive and the zone.
pub const ZONE_HEADER_MAGIC: &[u8; 8] = b"SHGLZONE";
/// A medium is dead if none of this many zones is readable. Each failed read can take seconds.
const SAMPLED_ZONE_COUNT: usize = 8;
/// A metadata drive spends a zone on its second label only while it has this many empty ones.
const MIN_EMPTY_ZONE_COUNT: usize = 24;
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
    let written_zones = Vec::from_iter(list_written_zones(&reports));
    let error = match written_zones.first() {
        None if reports[0].condition != ZoneCondition::ReadOnly => return Ok(None),
        Some(&zone) if reports[0].write_pointer_bytes == 0 => LabelError::ForeignData { zone },
        _ => match read_zone_label(device, LABEL_ZONE).await {
            Ok(label) => return Ok(Some(label)),
            Err(error) => error,
        },
    };
    let is_overwritten = match error {
        LabelError::Device(_) | LabelError::InvalidLabel(RecordError::Corrupt) => false,
        LabelError::ForeignData { zone: LABEL_ZONE } => true,
        _ => return Err(error),
    };
    // Zone 0 may also have a new owner, who has left some old zones. So most zones of a data drive must agree.
    let (mut labels, mut foreign_count) = (Vec::new(), 0);
    let step = written_zones.len().div_ceil(SAMPLED_ZONE_COUNT).max(1);
    for &zone in written_zones.iter().rev().step_by(step) {
        match read_zone_label(device, zone).await {
            Ok(label) if is_overwritten && label.kind == DriveKind::Data => labels.push(label),
            Ok(label) => return Ok(Some(label)),
            Err(LabelError::ForeignData { .. }) if zone != LABEL_ZONE => foreign_count += 1,
            Err(_) => {}
        }
    }
    match labels.len() > foreign_count {
        true => Ok(Some(labels[0])),
        false => Err(error),
    }
}

/// Returns the drive's label, after labelling the drive if it is blank.
pub async fn load_or_create_label(
    device: &dyn ZonedDevice,
    cluster: ClusterId,
    kind: DriveKind,
    environment: &Environment,
) -> Result<DriveLabel, LabelError> {
    let label = read_label(device).await?.unwrap_or_else(|| DriveLabel {
        cluster,
        drive: DriveId(environment.generate_u64()),
        kind,
    });
    if label.cluster != cluster {
        let expected = cluster;
        return Err(LabelError::WrongCluster { label, expected });
    }
    if label.kind != kind {
        let expected = kind;
        return Err(LabelError::WrongKind { label, expected });
    }
    let reports = device.report_zones().await?;
    store_label(device, LABEL_ZONE, reports[0], label).await?;
    let count_zones = |predicate: fn(ZoneCondition) -> bool| {
        (reports.iter().filter(|report| predicate(report.condition))).count()
    };
    let (last_zone, last_report) = (get_last_zone(device), reports[reports.len() - 1]);
    let is_last_zone_spare = last_report.condition == ZoneCondition::Empty
        && count_zones(|condition| condition == ZoneCondition::Empty) >= MIN_EMPTY_ZONE_COUNT
        && count_zones(ZoneCondition::is_active) < device.geometry().max_open_zone_count as usize;
    if kind == DriveKind::Metadata && (is_last_zone_spare || has_second_label(device).await) {
        store_label(device, last_zone, last_report, label).await?;
    }
    Ok(label)
}

/// Writes `label` to `zone` if that is empty, and finishes the zone. Skips a failed zone.
async fn store_label(
    device: &dyn ZonedDevice,
    zone: ZoneId,
    report: ZoneReport,
    label: DriveLabel,
) -> Result<(), ZoneError> {
    if report.write_pointer_bytes == 0 {
        let copies = vec![encode_record(LABEL_MAGIC, &label); 2];
        device.write(zone, 0, copies).await?;
    } else if !report.condition.is_active() {
        return Ok(());
    }
    device.flush().await?;
    device.finish_zone(zone).await?;
    device.flush().await
}

fn get_last_zone(device: &dyn ZonedDevice) -> ZoneId {
    ZoneId(device.geometry().zone_count - 1)
}

async fn has_second_label(device: &dyn ZonedDevice) -> bool {
    let label = read_zone_label(device, get_last_zone(device)).await;
    label.is_ok_and(|label| label.kind == DriveKind::Metadata)
}

/// Reports the zones that the drive's owner may use, in zone order.
pub async fn list_unlabelled_zones(
    device: &dyn ZonedDevice,
) -> Result<impl Iterator<Item = (ZoneId, ZoneReport)> + use<>, ZoneError> {
    let mut reports = device.report_zones().await?;
    if reports[reports.len() - 1].write_pointer_bytes > 0 && has_second_label(device).await {
        reports.pop();
    }
    Ok((0..).map(ZoneId).zip(reports).skip(1))
}

/// Fails if the drive or its medium is dead. Neither a read nor a flush suffices alone: a flush may
/// not reach a drive that has no write cache, and the page cache may answer an emulator's read.
pub async fn probe_drive(device: &dyn ZonedDevice) -> Result<(), ZoneError> {
    let reports = device.report_zones().await?;
    if (reports[1..].iter()).all(|report| report.condition == ZoneCondition::Offline) {
        return Err(ZoneError::from_fatal("all zones are offline"));
    }
    let zones = Vec::from_iter(list_written_zones(&reports));
    // Each probe starts at another zone, because the drive's cache would answer a repeated read.
    let first_index = device.get_statistics().read_count as usize;
    let step = zones.len().div_ceil(SAMPLED_ZONE_COUNT).max(1);
    let mut result = Ok(());
    for offset in (0..zones.len()).step_by(step) {
        let zone = zones[(first_index + offset) % zones.len()];
        result = device.read(zone, 0, BLOCK_SIZE_BYTES).await.map(drop);
        if zone == LABEL_ZONE && matches!(result, Err(ZoneError::Unreadable { .. })) {
            result = device
                .read(zone, BLOCK_BYTES, BLOCK_SIZE_BYTES)
                .await
                .map(drop);
        }
        match result {
            Ok(()) => break,
            Err(ZoneError::DriveFailed { .. }) => return result,
            Err(_) => {}
        }
    }
    result
        .map_err(|error| ZoneError::from_fatal(format!("no probed zone is readable; {error}")))?;
    device.flush().await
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

/// Returns the label in either of the first two blocks of `zone`, or the error of the first.
async fn read_zone_label(device: &dyn ZonedDevice, zone: ZoneId) -> Result<DriveLabel, LabelError> {
    let read_block = async |offset_bytes| {
        let block = device.read(zone, offset_bytes, BLOCK_SIZE_BYTES).await?;
        decode_label(zone, &block)
    };
    match read_block(0).await {
        Err(error) => read_block(BLOCK_BYTES).await.map_err(|_| error),
        result => result,
    }
}

/// Returns the label in `block`, which is one of the first two of `zone`.
pub fn decode_label(zone: ZoneId, block: &[u8]) -> Result<DriveLabel, LabelError> {
    if let Ok((cluster, drive, header_zone, IgnoredAny)) = decode_record(ZONE_HEADER_MAGIC, block)
        && zone == header_zone
    {
        let kind = DriveKind::Data;
        return Ok(DriveLabel {
            cluster,
            drive,
            kind,
        });
    }
    decode_record(LABEL_MAGIC, block).map_err(|error| match error {
        RecordError::WrongMagic => LabelError::ForeignData { zone },
        error => LabelError::InvalidLabel(error),
    })
}
