//! Decides when a drive has failed and when it has recovered, and finds its failed zones.
//!
//! A drive fails if it reports a fatal error, hangs, has no readable zone, fails several writes in
//! a row, or has lost flushed writes. It recovers as after a restart, once a read and a write succeed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::{BLOCK_SIZE_BYTES, Error, ZoneId};
use shinglefs_zone::{IDLE_PROBE_INTERVAL, ZoneCondition, ZoneError, ZonedDevice, probe_drive};
use tokio::time::{Instant, timeout};

use crate::state::SharedDrive;

/// A command's time is counted in steps, so a pause of the process uses up only one.
const HANG_STEP: Duration = Duration::from_secs(1);
/// The request timeout of callers. A drive refuses requests while a command takes longer.
const STALL_SECONDS: u32 = 15;
/// A failed write closes its zone, so these are writes to distinct zones.
const MAX_CONSECUTIVE_WRITE_ERROR_COUNT: u32 = 3;
/// One report command, of about 25 ms. One per probe interval covers 20 TB in six minutes.
const SCAN_SLICE_ZONE_COUNT: u32 = 1024;

pub(crate) struct HealthMonitor {
    device: Arc<dyn ZonedDevice>,
    shared: Arc<SharedDrive>,
    hang_timeout: Duration,
    consecutive_write_error_count: u32,
    is_probe_due: bool,
    scan_index: u32,
    next_scan_time: Instant,
    /// The zones to scan without a pause, because the head of a failed zone serves many more.
    urgent_scan_count: u32,
}

impl HealthMonitor {
    pub fn new(
        device: Arc<dyn ZonedDevice>,
        shared: Arc<SharedDrive>,
        hang_timeout: Duration,
    ) -> Self {
        Self {
            device,
            shared,
            hang_timeout,
            consecutive_write_error_count: 0,
            is_probe_due: false,
            scan_index: 1,
            next_scan_time: Instant::now() + IDLE_PROBE_INTERVAL,
            urgent_scan_count: 0,
        }
    }

    /// Tests the drive, finishes every partly written zone and loads the zone table.
    pub async fn start_drive(&self) -> Result<(), ZoneError> {
        let ignore_zone_failure = |result| match result {
            Err(ZoneError::ZoneFailed { .. } | ZoneError::FilesystemFull { .. }) => Ok(()),
            result => result,
        };
        probe_drive(&*self.device).await?;
        let mut empty_zone = None;
        for (zone, report) in (0..).map(ZoneId).zip(self.device.report_zones().await?) {
            ignore_zone_failure(
                match (report.condition.is_active(), report.write_pointer_bytes) {
                    (false, _) => Ok(()),
                    (true, 0) => self.device.close_zone(zone).await,
                    (true, _) => {
                        self.shared
                            .state
                            .lock()
                            .findings
                            .partly_written_zones
                            .insert(zone);
                        self.device.finish_zone(zone).await
                    }
                },
            )?;
            if report.write_pointer_bytes == 0 {
                empty_zone = Some(zone);
            }
        }
        if let Some(zone) = empty_zone {
            ignore_zone_failure(self.test_write(zone, BLOCK_SIZE_BYTES).await)?;
        }
        self.device.flush().await?;
        let reports = self.device.report_zones().await?;
        self.shared.state.lock().start_serving(&reports);
        Ok(())
    }

    async fn test_write(&self, empty_zone: ZoneId, length_bytes: usize) -> Result<(), ZoneError> {
        let blocks = vec![0; length_bytes].into();
        self.device.write(empty_zone, 0, vec![blocks]).await?;
        let flush_result = self.device.flush().await;
        self.device.reset_zone(empty_zone).await.and(flush_result)
    }

    /// Ends `is_filesystem_full` if a whole transfer fits. No zone is bound meanwhile.
    async fn probe_filesystem_space(&self) -> Result<(), ZoneError> {
        let zone = {
            let zones = &self.shared.state.lock().zones;
            zones.find_empty_zone().filter(|_| zones.is_filesystem_full)
        };
        let Some(zone) = zone else { return Ok(()) };
        let length_bytes =
            (self.shared.max_transfer_bytes).min(self.shared.geometry.zone_size_bytes);
        match self.test_write(zone, length_bytes as usize).await {
            Ok(()) => self.set_filesystem_full(false),
            Err(ZoneError::FilesystemFull { .. } | ZoneError::ZoneFailed { .. }) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn set_filesystem_full(&self, is_full: bool) {
        let mut state = self.shared.state.lock();
        state.zones.is_filesystem_full = is_full;
        state.changed.send_replace(());
    }

    pub async fn recover_drive(&mut self) -> Result<(), ZoneError> {
        probe_drive(&*self.device).await?;
        (self
            .device
            .refresh_zones(0..self.shared.geometry.zone_count))
        .await?;
        self.consecutive_write_error_count = 0;
        self.start_drive().await
    }

    /// Awaits a device command. A command that hangs yields `ZoneError::DriveFailed`.
    pub async fn await_command<T>(
        &self,
        command: impl Future<Output = Result<T, ZoneError>>,
    ) -> Result<T, ZoneError> {
        // A dropped command could still execute, but before any command of the recovery.
        let mut command = std::pin::pin!(command);
        let mut seconds = 0;
        while HANG_STEP * seconds < self.hang_timeout {
            if let Ok(result) = timeout(HANG_STEP, &mut command).await {
                if seconds >= STALL_SECONDS {
                    self.shared.state.lock().set_stall(0);
                }
                return result;
            }
            seconds += 1;
            if seconds >= STALL_SECONDS {
                self.shared.state.lock().set_stall(seconds);
            }
        }
        let reason = format!("a command took longer than {:?}", self.hang_timeout);
        Err(ZoneError::DriveFailed { reason })
    }

    /// Fails the drive, and returns `None`, unless `command` succeeds.
    pub async fn check_command<T>(
        &self,
        command: impl Future<Output = Result<T, ZoneError>>,
    ) -> Option<T> {
        let result = self.await_command(command).await;
        (result.map_err(|error| self.shared.state.lock().fail_drive(error.to_string()))).ok()
    }

    /// Applies the consequences of a device error and returns the error for the caller.
    pub fn handle_error(&mut self, zone: ZoneId, error: ZoneError) -> Error {
        let mut state = self.shared.state.lock();
        if let ZoneError::DriveFailed { reason } = error {
            return state.fail_drive(reason);
        }
        let drive = self.shared.label.drive;
        let reason = error.to_string();
        let zone_error = Error::ZoneFailed {
            drive,
            zone,
            reason,
        };
        match error {
            ZoneError::ZoneFailed { .. } => {
                state.close_zone(zone, Some(zone_error.clone()));
                if !state.zones.retire_zone(zone) {
                    return zone_error;
                }
                state.findings.damaged_zones.insert(zone);
                state.changed.send_replace(());
                self.urgent_scan_count = self.shared.geometry.zone_count;
            }
            ZoneError::Unreadable { .. } => {
                state.findings.damaged_zones.insert(zone);
                state.read_error_count += 1;
            }
            _ => {}
        }
        tracing::warn!(%drive, %zone, %error, "device command failed");
        self.is_probe_due = true;
        if state.failure_reason.is_none() && state.zones.has_lost_slots() {
            return state.fail_drive("over a quarter of the open zones failed".to_owned());
        }
        zone_error
    }

    pub fn record_write(&mut self, result: &Result<(), ZoneError>) {
        match result {
            Ok(()) => self.consecutive_write_error_count = 0,
            Err(error @ ZoneError::Io { .. }) => {
                let mut state = self.shared.state.lock();
                state.write_error_count += 1;
                self.consecutive_write_error_count += 1;
                let count = self.consecutive_write_error_count;
                if count >= MAX_CONSECUTIVE_WRITE_ERROR_COUNT {
                    state.fail_drive(format!("writes to {count} zones failed in a row; {error}"));
                }
            }
            Err(ZoneError::FilesystemFull { .. }) => self.set_filesystem_full(true),
            Err(_) => {}
        }
    }

    /// Rereads the state of data zones. Retires the failed ones, and fails the drive if one has lost
    /// flushed commands: other zones may have too, and recovery has all of them inspected.
    pub async fn verify_zones(&mut self, zone_indexes: Range<u32>) {
        if self.shared.is_failed() {
            return;
        }
        let command = self.device.refresh_zones(zone_indexes.clone());
        let reports = self.check_command(command).await.unwrap_or_default();
        for (zone, report) in zone_indexes.map(ZoneId).zip(reports) {
            if let condition @ (ZoneCondition::ReadOnly | ZoneCondition::Offline) = report.condition
            {
                self.handle_error(zone, ZoneError::ZoneFailed { zone, condition });
                continue;
            }
            let mut state = self.shared.state.lock();
            let durable_bytes = state.zones.get_entry(zone).get_durable_bytes();
            if report.write_pointer_bytes < durable_bytes
                || (report.condition.is_active() && !state.zones.has_slot(zone))
            {
                state.fail_drive(format!(
                    "it has lost completed commands: {zone} has {report:?}, with \
                     durable_bytes={durable_bytes}"
                ));
                return;
            }
        }
    }

    pub fn is_check_due(&self) -> bool {
        self.is_probe_due || self.urgent_scan_count > 0
    }

    /// Scans at most one slice of the zones, and probes the drive, as far as those are due.
    pub async fn run_due_checks(&mut self) {
        if self.urgent_scan_count > 0 || self.next_scan_time <= Instant::now() {
            let zone_count = self.shared.geometry.zone_count;
            let slice = self.scan_index..zone_count.min(self.scan_index + SCAN_SLICE_ZONE_COUNT);
            self.scan_index = (slice.end % zone_count).max(1);
            self.urgent_scan_count = self.urgent_scan_count.saturating_sub(slice.len() as u32);
            self.next_scan_time = Instant::now() + IDLE_PROBE_INTERVAL;
            self.verify_zones(slice).await;
            if !self.shared.is_failed() {
                self.check_command(self.probe_filesystem_space()).await;
            }
        }
        if std::mem::take(&mut self.is_probe_due) && !self.shared.is_failed() {
            self.check_command(probe_drive(&*self.device)).await;
        }
    }
}
