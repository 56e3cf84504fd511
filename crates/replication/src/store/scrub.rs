//! Verifies the labels, the log and the snapshots while the store runs, and writes a damaged log again.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::BLOCK_SIZE_BYTES;
use shinglefs_zone::{DriveKind, ZoneError, decode_label};
use tokio::time::{Instant, sleep};

use super::frame::{FrameKind, FrameReader, READ_AHEAD_BYTES};
use super::{SnapshotFile, Store, StoreError};

/// Scrub is idle for this many times the duration of each read, so it delays few commits.
const IDLE_FACTOR: u32 = 4;
/// A read that takes long has waited for a stalled drive, which is no reason to wait longer.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The size of valid data, or `None` if it is damaged.
pub type VerifiedBytes = Option<u64>;

async fn wait_after_read(start_time: Instant) {
    sleep((start_time.elapsed() * IDLE_FACTOR).min(MAX_IDLE_DURATION)).await;
}

impl Store {
    /// Returns whether both copies in each zone with a label are intact.
    pub async fn verify_labels(&self) -> Result<bool, StoreError> {
        let mut is_intact = true;
        for &zone in self.pool.label_zones.get().into_iter().flatten() {
            let read = self.pool.get_device()?.read(zone, 0, 2 * BLOCK_SIZE_BYTES);
            is_intact &= match read.await {
                Ok(blocks) => blocks.chunks(BLOCK_SIZE_BYTES).all(|block| {
                    decode_label(zone, block).is_ok_and(|label| label.kind == DriveKind::Metadata)
                }),
                Err(error @ ZoneError::DriveFailed { .. }) => return Err(error.into()),
                Err(_) => false,
            };
        }
        Ok(is_intact)
    }

    /// Checks that a restart would find every frame of the log.
    pub async fn verify_log(&self) -> Result<VerifiedBytes, StoreError> {
        let mut zones = Vec::new();
        {
            let writer = self.log_writer.lock().await;
            let reports = self.pool.get_device()?.report_zones().await?;
            let mut end_sequence = writer.next_sequence;
            for log_zone in writer.zones.iter().rev() {
                let end_bytes = reports[log_zone.zone.0 as usize].write_pointer_bytes;
                let reader = FrameReader::new(log_zone.zone, end_bytes);
                zones.push((reader, log_zone.first_sequence..end_sequence));
                end_sequence = log_zone.first_sequence;
            }
        }
        let mut verified_bytes = 0;
        for (reader, sequences) in zones {
            match self.verify_log_zone(reader, sequences).await? {
                Some(size_bytes) => verified_bytes += size_bytes,
                None => return Ok(None),
            }
        }
        Ok(Some(verified_bytes))
    }

    /// Ends early if the zone is reclaimed meanwhile.
    async fn verify_log_zone(
        &self,
        mut reader: FrameReader,
        mut sequences: Range<u64>,
    ) -> Result<VerifiedBytes, StoreError> {
        while !sequences.is_empty() {
            let writer = self.log_writer.lock().await;
            if writer.zones[0].first_sequence > sequences.start {
                break;
            }
            let start_time = Instant::now();
            let end_bytes = reader.get_offset_bytes() + READ_AHEAD_BYTES;
            while reader.get_offset_bytes() < end_bytes
                && let Some(sequence) = sequences.next()
            {
                let frame = reader.read_frame(self.pool.get_device()?).await?;
                let identity = frame.map(|(header, _)| (header.kind, header.sequence));
                if identity != Some((FrameKind::Log, sequence)) {
                    return Ok(None);
                }
            }
            drop(writer);
            wait_after_read(start_time).await;
        }
        Ok(Some(reader.get_offset_bytes()))
    }

    /// Appends the live records, which are all in memory, to new zones, and resets the present ones.
    pub async fn rewrite_log(&self) -> Result<(), StoreError> {
        let end_sequence = {
            let mut writer = self.log_writer.lock().await;
            let zone = self.pool.allocate_zone(self.pool.zone_size_bytes)?;
            if let Some(head) = writer.head {
                self.pool.finish_zone(head.zone).await?;
            }
            let batch = self.state.lock().batch;
            writer.start_zone(zone, batch);
            writer.reclaim_sequence = writer.next_sequence;
            writer.next_sequence
        };
        self.queue_signal.notify_one();
        while self.log_writer.lock().await.zones[0].first_sequence < end_sequence {
            self.check_failure()?;
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

impl SnapshotFile {
    pub async fn verify_chunks(self: &Arc<Self>) -> Result<VerifiedBytes, StoreError> {
        let mut reader = self.create_reader();
        loop {
            let start_time = Instant::now();
            match reader.read_chunk().await {
                // Only the caller and `reader` hold a replaced snapshot, whose zones are needed.
                Ok(Some(_)) if Arc::strong_count(self) == 2 => return Ok(Some(0)),
                Ok(Some(_)) => wait_after_read(start_time).await,
                Ok(None) => return Ok(Some(self.get_layout().get_size_bytes())),
                Err(StoreError::CorruptSnapshot { .. }) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
    }
}
