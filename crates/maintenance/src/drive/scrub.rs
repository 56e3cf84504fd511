//! Verifies every committed block of one drive, without network traffic for the data.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use shinglefs_cluster::ClusterClient;
use shinglefs_protocol::worker::ScrubStatus;
use shinglefs_protocol::{BLOCK_SIZE_BYTES, Error, Result, ZoneId};
use shinglefs_storage::DriveService;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::{report_damage, verify_blocks};
use crate::query::find_segment;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct Scrubber {
    cluster: ClusterClient,
    drive: Arc<DriveService>,
    state: Mutex<State>,
    requested: Notify,
}

#[derive(Default)]
struct State {
    /// Zones that remain of a requested pass.
    requested_zone_count: u32,
    verified_bytes: u64,
    damaged_column_count: u64,
}

impl Scrubber {
    pub fn new(cluster: ClusterClient, drive: Arc<DriveService>) -> Self {
        Self {
            cluster,
            drive,
            state: Mutex::default(),
            requested: Notify::new(),
        }
    }

    /// Zone 0 holds the label.
    fn count_data_zones(&self) -> u32 {
        self.drive.geometry().zone_count - 1
    }

    pub fn request_pass(&self) {
        self.state.lock().requested_zone_count = self.count_data_zones();
        self.requested.notify_one();
    }

    pub fn add_to_status(&self, status: &mut ScrubStatus) {
        let state = self.state.lock();
        status.pending_drive_count += u32::from(state.requested_zone_count > 0);
        status.verified_bytes += state.verified_bytes;
        status.damaged_column_count += state.damaged_column_count;
    }

    /// Visits each zone once per `period`, and all zones within the first half of it.
    pub async fn run_periodic_scrubs(self: Arc<Self>, period: Duration) {
        let zone_count = self.count_data_zones();
        let interval = (period / zone_count).max(Duration::from_millis(1));
        // The position follows from the wall time, so a restart resumes without stored state.
        let wall_time = self.cluster.environment().get_wall_time();
        let elapsed = wall_time.duration_since(UNIX_EPOCH).unwrap_or_default();
        let mut index =
            (elapsed.as_millis() / interval.as_millis() % u128::from(zone_count)) as u32;
        // The length of the downtime is unknown, so a second cursor moves backward through the zones
        // that it may have skipped, until it meets the first. The unvisited zones start at `index`.
        let mut unvisited_count = zone_count;
        let mut deadline = Instant::now() + self.cluster.environment().add_jitter(interval);
        loop {
            tokio::select! {
                biased;
                () = self.requested.notified() => self.run_requested_pass().await,
                () = sleep_until(deadline) => {
                    deadline = Instant::now() + interval;
                    self.scrub_zone(ZoneId(index + 1)).await;
                    if unvisited_count >= 2 {
                        let last_index = (index + unvisited_count - 1) % zone_count;
                        self.scrub_zone(ZoneId(last_index + 1)).await;
                        unvisited_count -= 2;
                    }
                    index = (index + 1) % zone_count;
                    if self.drive.get_report().is_failed {
                        unvisited_count = zone_count;
                    }
                }
            }
        }
    }

    /// A new request restarts the pass.
    async fn run_requested_pass(&self) {
        loop {
            let zone = self.state.lock().requested_zone_count;
            if zone == 0 {
                return;
            }
            self.scrub_zone(ZoneId(zone)).await;
            let mut state = self.state.lock();
            if state.requested_zone_count == zone {
                state.requested_zone_count -= 1;
            }
        }
    }

    async fn scrub_zone(&self, zone: ZoneId) {
        while let Err(error) = self.verify_zone(zone).await {
            let drive = self.drive.id();
            if matches!(
                error,
                Error::InvalidRequest { .. } | Error::ZoneFailed { .. }
            ) {
                tracing::error!(%drive, %zone, %error, "scrub refuses the zone");
                return;
            }
            tracing::debug!(%drive, %zone, %error, "cannot scrub the zone");
            if !error.is_transient() {
                return;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Leaves zones that are unreferenced or have no valid header to reconciliation.
    async fn verify_zone(&self, zone: ZoneId) -> Result<()> {
        let Some(header) = self.drive.load_header(zone).await? else {
            return Ok(());
        };
        let Some(segment) = find_segment(&self.cluster, header.segment).await? else {
            return Ok(());
        };
        let reference = segment.list_columns().find(|reference| {
            let location = reference.location;
            (location.drive, location.zone, location.allocation)
                == (self.drive.id(), zone, header.allocation)
        });
        let Some(reference) = reference else {
            return Ok(());
        };
        let cell_block_count = self.cluster.get_map().parameters.max_cell_block_count();
        let end_block = reference.committed_block_count;
        for first_block in (0..end_block).step_by(cell_block_count as usize) {
            let blocks = first_block..end_block.min(first_block + cell_block_count);
            if !verify_blocks(&self.drive, reference, blocks.clone()).await? {
                report_damage(&self.cluster, reference).await?;
                // The zone of a freed or moved column has lost its header.
                let is_damaged = self.drive.load_header(zone).await? == Some(header);
                self.state.lock().damaged_column_count += u64::from(is_damaged);
                return Ok(());
            }
            self.state.lock().verified_bytes += (blocks.len() * BLOCK_SIZE_BYTES) as u64;
        }
        Ok(())
    }
}
