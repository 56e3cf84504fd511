//! Allocation and resetting of the metadata drive's zones.
//!
//! Invariant: a released zone is allocated again only after it has been reset.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shinglefs_protocol::ZoneId;
use shinglefs_zone::{ZoneError, ZonedDevice, probe_drive};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio_util::sync::CancellationToken;

use super::StoreError;
use super::pacing::Pacer;

pub struct ZonePool {
    device: Arc<dyn ZonedDevice>,
    pub zone_size_bytes: u64,
    /// Set by the replay.
    pub label_zones: OnceLock<Vec<ZoneId>>,
    /// Cancelled when the store stops. No write or reset is issued afterwards.
    pub stop: CancellationToken,
    /// Held from a write until its flush. A snapshot write between the two would add a seek and a
    /// transfer to the commit, and its bytes to the flush.
    pub write_lock: tokio::sync::Mutex<()>,
    pub pacer: Pacer,
    /// The unwritten bytes of the log's newest zone, after its last frame.
    pub head_free_bytes: AtomicU64,
    empty_zones: Mutex<VecDeque<ZoneId>>,
    /// A permit is held until its zones are reset, because one of them may still be open.
    released_zones: Mutex<VecDeque<(Vec<ZoneId>, Option<OwnedSemaphorePermit>)>>,
    release_signal: Notify,
}

impl ZonePool {
    pub fn new(device: Arc<dyn ZonedDevice>) -> Self {
        Self {
            zone_size_bytes: device.geometry().zone_size_bytes,
            device,
            label_zones: OnceLock::new(),
            stop: CancellationToken::new(),
            write_lock: tokio::sync::Mutex::default(),
            pacer: Pacer::default(),
            head_free_bytes: AtomicU64::default(),
            empty_zones: Mutex::default(),
            released_zones: Mutex::default(),
            release_signal: Notify::new(),
        }
    }

    /// Fails once the store has stopped.
    pub fn get_device(&self) -> Result<&dyn ZonedDevice, StoreError> {
        if self.stop.is_cancelled() {
            return Err(StoreError::Stopped);
        }
        Ok(&*self.device)
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.empty_zones.lock().len() as u64 * self.zone_size_bytes
    }

    /// Takes an empty zone if at least `reserve_bytes` remain free afterwards.
    pub fn allocate_zone(&self, reserve_bytes: u64) -> Result<ZoneId, StoreError> {
        let mut empty_zones = self.empty_zones.lock();
        let free_bytes = empty_zones.len() as u64 * self.zone_size_bytes;
        let required_bytes = reserve_bytes + self.zone_size_bytes;
        let zone = empty_zones.pop_front_if(|_| free_bytes >= required_bytes);
        zone.ok_or(StoreError::Full {
            free_bytes,
            required_bytes,
        })
    }

    pub fn add_empty_zone(&self, zone: ZoneId) {
        self.empty_zones.lock().push_back(zone);
    }

    /// A zone that has failed needs no finish.
    pub async fn finish_zone(&self, zone: ZoneId) -> Result<(), StoreError> {
        match self.get_device()?.finish_zone(zone).await {
            Err(ZoneError::ZoneFailed { .. }) => Ok(()),
            result => Ok(result?),
        }
    }

    /// The kernel does not retry a reset, so a failed one costs only its zone until the next start,
    /// unless the drive fails a probe too.
    pub async fn reset_zone(&self, zone: ZoneId) -> Result<(), StoreError> {
        match self.get_device()?.reset_zone(zone).await {
            Ok(()) => self.add_empty_zone(zone),
            Err(error) => {
                probe_drive(self.get_device()?).await?;
                tracing::warn!(%error, "retiring a metadata zone");
            }
        }
        Ok(())
    }

    /// Queues `zones` for [`Self::reset_released_zones`].
    pub fn release_zones(&self, zones: Vec<ZoneId>, permit: Option<OwnedSemaphorePermit>) {
        self.released_zones.lock().push_back((zones, permit));
        self.release_signal.notify_one();
    }

    /// Runs until the drive fails.
    pub async fn reset_released_zones(&self) -> Result<(), StoreError> {
        loop {
            let released = self.released_zones.lock().pop_front();
            let Some((zones, _permit)) = released else {
                self.release_signal.notified().await;
                continue;
            };
            for zone in zones {
                let zone_count = self.device.geometry().zone_count as usize;
                // Commands and snapshots may be waiting for the space.
                if self.empty_zones.lock().len() < zone_count / 3 {
                    self.reset_zone(zone).await?;
                } else {
                    self.pacer.run_turn(self.reset_zone(zone)).await?;
                }
            }
        }
    }
}
