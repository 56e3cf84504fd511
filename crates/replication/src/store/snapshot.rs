//! Snapshots as sequences of chunks in zones of their own.
//!
//! A snapshot exists after a crash only if a replica header in the log names it. Its zones are
//! released when the last [`SnapshotFile`] handle is dropped, so a transfer outlives a replacement.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::ZoneId;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::StoreError;
use super::frame::{FrameHeader, FrameKind, FrameReader, Position, encode_frame};
use super::zones::ZonePool;

/// Frames are written once they have this size, whose transfer takes about as long as two seeks.
const TURN_BYTES: usize = 4 << 20;
/// A turn starts no further write or read after this time.
const MAX_TURN_DURATION: Duration = Duration::from_millis(40);
/// The time of one turn and of the seek back to the log, on the inner zones of a hard disk.
pub const MAX_COMMIT_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotLayout {
    pub id: u64,
    /// Each zone and the bytes written to it.
    pub zones: Vec<(ZoneId, u64)>,
    pub frame_count: u64,
}

impl SnapshotLayout {
    pub fn get_size_bytes(&self) -> u64 {
        self.zones
            .iter()
            .map(|(_, length_bytes)| length_bytes)
            .sum()
    }
}

pub struct SnapshotFile {
    pool: Arc<ZonePool>,
    layout: Mutex<SnapshotLayout>,
    /// Held while the last zone is open.
    permit: Mutex<Option<OwnedSemaphorePermit>>,
}

impl SnapshotFile {
    pub(super) fn new(
        pool: Arc<ZonePool>,
        layout: SnapshotLayout,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Arc<Self> {
        Arc::new(Self {
            pool,
            layout: Mutex::new(layout),
            permit: Mutex::new(permit),
        })
    }

    pub fn get_layout(&self) -> SnapshotLayout {
        self.layout.lock().clone()
    }

    pub fn create_reader(self: &Arc<Self>) -> SnapshotReader {
        let layout = self.get_layout();
        let zones = layout.zones.iter().rev();
        SnapshotReader {
            zones: zones
                .map(|&(zone, length_bytes)| FrameReader::new(zone, length_bytes))
                .collect(),
            file: self.clone(),
            layout,
            sequence: 0,
        }
    }

    /// Yields the chunks for a transfer, during which the replica commits. The reads take turns
    /// with the commits, as the writes of a snapshot do.
    pub fn read_paced_chunks(
        self: &Arc<Self>,
    ) -> impl Stream<Item = Result<Vec<u8>, StoreError>> + use<> {
        let turns = stream::try_unfold(self.create_reader(), |mut reader| async move {
            let chunks = reader.read_turn().await?;
            let is_complete = chunks.is_empty();
            let chunks = stream::iter(chunks.into_iter().map(Ok));
            Ok::<_, StoreError>((!is_complete).then_some((chunks, reader)))
        });
        turns.try_flatten()
    }
}

impl Drop for SnapshotFile {
    fn drop(&mut self) {
        let zones = self
            .layout
            .get_mut()
            .zones
            .iter()
            .map(|(zone, _)| *zone)
            .collect();
        self.pool.release_zones(zones, self.permit.get_mut().take());
    }
}

/// Must be dropped after an error or a cancelled call.
pub struct SnapshotWriter {
    file: Arc<SnapshotFile>,
    /// Free bytes that the snapshot leaves to the log.
    reserve_bytes: u64,
    unwritten_frames: VecDeque<(Position, Bytes)>,
}

impl SnapshotWriter {
    pub(super) fn new(file: Arc<SnapshotFile>, reserve_bytes: u64) -> Self {
        Self {
            file,
            reserve_bytes,
            unwritten_frames: VecDeque::new(),
        }
    }

    pub async fn write_chunk(&mut self, mut chunk: &[u8]) -> Result<(), StoreError> {
        let mut is_first = true;
        while is_first || !chunk.is_empty() {
            let frame = self.encode_next_frame(&mut chunk, is_first)?;
            is_first = false;
            self.unwritten_frames.push_back(frame);
            let sizes_bytes = self.unwritten_frames.iter().map(|(_, frame)| frame.len());
            if sizes_bytes.sum::<usize>() >= TURN_BYTES {
                self.write_frames().await?;
            }
            // An in-memory drive never blocks.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Writes and flushes the unwritten frames. A commit waits for at most one turn of that.
    async fn write_frames(&mut self) -> Result<(), StoreError> {
        let (pool, frames) = (&self.file.pool, &mut self.unwritten_frames);
        while !frames.is_empty() {
            let turn = async {
                let _guard = pool.write_lock.lock().await;
                let deadline = Instant::now() + MAX_TURN_DURATION;
                while let Some((position, frame)) = frames.pop_front() {
                    let Position { zone, offset_bytes } = position;
                    (pool.get_device()?.write(zone, offset_bytes, vec![frame])).await?;
                    if Instant::now() >= deadline {
                        break;
                    }
                }
                Ok::<_, StoreError>(pool.get_device()?.flush().await?)
            };
            pool.pacer.run_turn(turn).await?;
        }
        Ok(())
    }

    /// Moves a prefix of `chunk` into a frame, and allocates the frame's position.
    fn encode_next_frame(
        &self,
        chunk: &mut &[u8],
        is_first: bool,
    ) -> Result<(Position, Bytes), StoreError> {
        let pool = &self.file.pool;
        let mut layout = self.file.layout.lock();
        if layout
            .zones
            .last()
            .is_none_or(|(_, length_bytes)| *length_bytes == pool.zone_size_bytes)
        {
            layout
                .zones
                .push((pool.allocate_zone(self.reserve_bytes)?, 0));
        }
        let (sequence, tag) = (layout.frame_count, layout.id);
        layout.frame_count += 1;
        let (zone, length_bytes) = layout.zones.last_mut().expect("a zone was allocated");
        let position = Position {
            zone: *zone,
            offset_bytes: *length_bytes,
        };
        let capacity = position
            .get_payload_capacity(pool.zone_size_bytes)
            .expect("the zone is not full");
        let payload;
        (payload, *chunk) = chunk.split_at(capacity.min(chunk.len()));
        let header = FrameHeader {
            kind: FrameKind::Snapshot,
            is_first,
            is_last: chunk.is_empty(),
            sequence,
            tag,
        };
        let frame = encode_frame(position, header, payload);
        *length_bytes += frame.len() as u64;
        Ok((position, frame))
    }

    /// Makes the snapshot durable.
    pub async fn finish_snapshot(mut self) -> Result<Arc<SnapshotFile>, StoreError> {
        self.write_frames().await?;
        let pool = &self.file.pool;
        let last_zone = self.file.layout.lock().zones.last().copied();
        if let Some((zone, _)) = last_zone {
            pool.get_device()?.finish_zone(zone).await?;
        }
        pool.get_device()?.flush().await?;
        self.file.permit.lock().take();
        Ok(self.file)
    }
}

pub struct SnapshotReader {
    file: Arc<SnapshotFile>,
    layout: SnapshotLayout,
    /// The unread zones, last zone first.
    zones: Vec<FrameReader>,
    sequence: u64,
}

impl SnapshotReader {
    /// Returns the chunks of one turn, or none after the last chunk.
    async fn read_turn(&mut self) -> Result<Vec<Vec<u8>>, StoreError> {
        let pool = self.file.pool.clone();
        let turn = async {
            let _guard = pool.write_lock.lock().await;
            let deadline = Instant::now() + MAX_TURN_DURATION;
            let (mut chunks, mut length_bytes) = (Vec::new(), 0);
            while let Some(chunk) = self.read_chunk().await? {
                length_bytes += chunk.len();
                chunks.push(chunk);
                if length_bytes >= TURN_BYTES || Instant::now() >= deadline {
                    break;
                }
            }
            Ok(chunks)
        };
        pool.pacer.run_turn(turn).await
    }

    /// Returns `None` after the last chunk.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>, StoreError> {
        let mut chunk = Vec::new();
        while self.sequence < self.layout.frame_count {
            let corrupt = StoreError::CorruptSnapshot {
                id: self.layout.id,
                sequence: self.sequence,
            };
            let Some(zone) = self.zones.last_mut() else {
                return Err(corrupt);
            };
            let Some((header, payload)) = zone.read_frame(self.file.pool.get_device()?).await?
            else {
                self.zones.pop();
                continue;
            };
            if (header.kind, header.tag, header.sequence)
                != (FrameKind::Snapshot, self.layout.id, self.sequence)
            {
                return Err(corrupt);
            }
            self.sequence += 1;
            chunk.extend_from_slice(&payload);
            if header.is_last {
                return Ok(Some(chunk));
            }
        }
        Ok(None)
    }
}
