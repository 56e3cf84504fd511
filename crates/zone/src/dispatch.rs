//! [`ZonedDevice`] for every back end: the zone rules, and the order in which they are checked.
//!
//! Invariant: a back end receives only commands that obey the rules (P4).

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use shinglefs_protocol::ZoneId;

use crate::device::{Command, ZoneAction, sum_lengths};
use crate::{DeviceGeometry, DeviceStatistics, ZoneCondition, ZoneError, ZoneReport, ZonedDevice};

/// The blocking commands of a back end.
pub(crate) trait Zones {
    fn geometry(&self) -> DeviceGeometry;

    /// Returns the last known state of an existing zone, without I/O.
    fn get_report(&self, zone: ZoneId) -> ZoneReport;

    fn count_active_zones(&self) -> u32;

    /// Updates the last known state of one or more existing zones.
    fn refresh_zones(&mut self, zone_indexes: Range<u32>) -> Result<(), ZoneError>;

    fn write(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: &[Bytes],
    ) -> Result<(), ZoneError>;

    fn read(
        &mut self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Bytes, ZoneError>;

    fn flush(&mut self) -> Result<(), ZoneError>;

    fn change_zone(&mut self, zone: ZoneId, action: ZoneAction) -> Result<(), ZoneError>;
}

/// Runs the commands of a back end one at a time, in arrival order, and counts them.
pub(crate) trait CommandQueue: Send + Sync {
    type Zones: Zones;
    const READ_QUEUE_DEPTH: usize = 1;

    fn get_geometry(&self) -> DeviceGeometry;

    fn copy_statistics(&self) -> DeviceStatistics;

    fn execute<T: Send + 'static>(
        &self,
        command: Command,
        operation: impl FnOnce(&mut Self::Zones) -> Result<T, ZoneError> + Send + 'static,
    ) -> impl Future<Output = Result<T, ZoneError>> + Send;

    /// A back end may run consecutive reads concurrently.
    fn execute_read(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> impl Future<Output = Result<Bytes, ZoneError>> + Send {
        self.execute(
            Command::Read(zone, offset_bytes, length_bytes as u64),
            move |zones| {
                (zones.geometry()).check_range(zone, offset_bytes, length_bytes as u64)?;
                zones.read(zone, offset_bytes, length_bytes)
            },
        )
    }
}

pub(crate) fn get_writable_report(
    zones: &impl Zones,
    zone: ZoneId,
) -> Result<ZoneReport, ZoneError> {
    zones.geometry().check_zone(zone)?;
    let report = zones.get_report(zone);
    match report.condition {
        condition @ (ZoneCondition::ReadOnly | ZoneCondition::Offline) => {
            Err(ZoneError::ZoneFailed { zone, condition })
        }
        _ => Ok(report),
    }
}

fn list_reports(zones: &impl Zones, zone_indexes: Range<u32>) -> Vec<ZoneReport> {
    Vec::from_iter(zone_indexes.map(|index| zones.get_report(ZoneId(index))))
}

/// Checks that `zone` may be opened. The limit counts closed zones too, as ZNS drives do.
fn check_open_slot(zones: &impl Zones, zone: ZoneId) -> Result<(), ZoneError> {
    let max_open_zone_count = zones.geometry().max_open_zone_count;
    if zones.get_report(zone).condition == ZoneCondition::Empty
        && zones.count_active_zones() >= max_open_zone_count
    {
        return Err(ZoneError::TooManyOpenZones {
            zone,
            max_open_zone_count,
        });
    }
    Ok(())
}

async fn change_zone(
    queue: &impl CommandQueue,
    zone: ZoneId,
    action: ZoneAction,
) -> Result<(), ZoneError> {
    let execution = queue.execute(Command::Change(action), move |zones| {
        match (action, get_writable_report(zones, zone)?.condition) {
            // Devices differ on whether a transition that changes nothing is an error.
            (ZoneAction::Open | ZoneAction::Close, ZoneCondition::Full)
            | (ZoneAction::Close, ZoneCondition::Empty) => return Ok(()),
            // Finishing an empty zone opens it first.
            (ZoneAction::Open | ZoneAction::Finish, _) => check_open_slot(zones, zone)?,
            _ => {}
        }
        zones.change_zone(zone, action)
    });
    execution.await
}

#[async_trait]
impl<Q: CommandQueue> ZonedDevice for Q {
    fn geometry(&self) -> DeviceGeometry {
        self.get_geometry()
    }

    fn get_statistics(&self) -> DeviceStatistics {
        self.copy_statistics()
    }

    async fn report_zones(&self) -> Result<Vec<ZoneReport>, ZoneError> {
        let zone_indexes = 0..self.get_geometry().zone_count;
        let operation = |zones: &mut Q::Zones| Ok(list_reports(zones, zone_indexes));
        self.execute(Command::Report, operation).await
    }

    async fn refresh_zones(&self, zone_indexes: Range<u32>) -> Result<Vec<ZoneReport>, ZoneError> {
        let execution = self.execute(Command::Report, |zones| {
            if let Some(last_index) = zone_indexes.clone().next_back() {
                zones.geometry().check_zone(ZoneId(last_index))?;
                zones.refresh_zones(zone_indexes.clone())?;
            }
            Ok(list_reports(zones, zone_indexes))
        });
        execution.await
    }

    async fn write(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        buffers: Vec<Bytes>,
    ) -> Result<(), ZoneError> {
        let length_bytes = sum_lengths(&buffers);
        let command = Command::Write(zone, offset_bytes, length_bytes);
        let execution = self.execute(command, move |zones| {
            (zones.geometry()).check_range(zone, offset_bytes, length_bytes)?;
            get_writable_report(zones, zone)?.check_offset(zone, offset_bytes)?;
            check_open_slot(zones, zone)?;
            zones.write(zone, offset_bytes, &buffers)
        });
        execution.await
    }

    async fn read(
        &self,
        zone: ZoneId,
        offset_bytes: u64,
        length_bytes: usize,
    ) -> Result<Bytes, ZoneError> {
        self.execute_read(zone, offset_bytes, length_bytes).await
    }

    fn get_read_queue_depth(&self) -> usize {
        Q::READ_QUEUE_DEPTH
    }

    async fn flush(&self) -> Result<(), ZoneError> {
        self.execute(Command::Flush, |zones| zones.flush()).await
    }

    async fn open_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        change_zone(self, zone, ZoneAction::Open).await
    }

    async fn close_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        change_zone(self, zone, ZoneAction::Close).await
    }

    async fn finish_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        change_zone(self, zone, ZoneAction::Finish).await
    }

    async fn reset_zone(&self, zone: ZoneId) -> Result<(), ZoneError> {
        change_zone(self, zone, ZoneAction::Reset).await
    }
}
