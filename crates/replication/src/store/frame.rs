//! Checksummed, block-aligned frames: the unit of every write to the metadata drive.
//!
//! A message (a log batch or a snapshot chunk) is split into frames that never span zones. The
//! header checksum is seeded with the frame's position, so a misdirected write is invalid.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use shinglefs_protocol::{BLOCK_SIZE_BYTES, FORMAT_VERSION, ZoneId};
use shinglefs_zone::{ZoneError, ZonedDevice};
use tokio::time::Instant;
use twox_hash::XxHash3_64;

use super::StoreError;

const HEADER_BYTES: usize = 48;
const MAX_FRAME_BYTES: u64 = 4 << 20;
pub const READ_AHEAD_BYTES: u64 = 1 << 20;
/// A zone ends at the unreadable block with which its failed reads reach this duration. It is four
/// of the kernel's command timeouts, and a single bad sector fails two reads.
const MAX_FAILED_READ_DURATION: Duration = Duration::from_secs(120);
const FIRST_FLAG: u16 = 1;
const LAST_FLAG: u16 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FrameKind {
    Log,
    Snapshot,
}

impl FrameKind {
    fn get_magic(self) -> u32 {
        u32::from_le_bytes(match self {
            Self::Log => *b"SFRL",
            Self::Snapshot => *b"SFRS",
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct FrameHeader {
    pub kind: FrameKind,
    /// Whether the frame starts a message.
    pub is_first: bool,
    /// Whether the frame ends a message.
    pub is_last: bool,
    /// Consecutive within the log and within a snapshot.
    pub sequence: u64,
    /// In the log, the sequence of the oldest frame that recovery requires. In a snapshot, its id.
    pub tag: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Position {
    pub zone: ZoneId,
    pub offset_bytes: u64,
}

impl Position {
    /// Returns the largest payload of a frame at this position, or `None` if the zone is full.
    pub fn get_payload_capacity(self, zone_size_bytes: u64) -> Option<usize> {
        let frame_bytes = (zone_size_bytes - self.offset_bytes).min(MAX_FRAME_BYTES);
        (frame_bytes as usize).checked_sub(HEADER_BYTES)
    }

    fn hash_header(self, header: &[u8]) -> u64 {
        let seed = u64::from(self.zone.0) << 40 ^ self.offset_bytes;
        XxHash3_64::oneshot_with_seed(seed, header)
    }
}

fn get_frame_size_bytes(payload_bytes: usize) -> usize {
    (HEADER_BYTES + payload_bytes).next_multiple_of(BLOCK_SIZE_BYTES)
}

pub fn encode_frame(position: Position, header: FrameHeader, payload: &[u8]) -> Bytes {
    let size_bytes = get_frame_size_bytes(payload.len());
    let mut frame = BytesMut::with_capacity(size_bytes);
    frame.put_u32_le(header.kind.get_magic());
    frame.put_u16_le(FORMAT_VERSION);
    frame.put_u16_le(
        u16::from(header.is_first) * FIRST_FLAG + u16::from(header.is_last) * LAST_FLAG,
    );
    frame.put_u64_le(header.sequence);
    frame.put_u64_le(header.tag);
    frame.put_u64_le(payload.len() as u64);
    frame.put_u64_le(XxHash3_64::oneshot(payload));
    frame.put_u64_le(position.hash_header(&frame));
    frame.put_slice(payload);
    frame.resize(size_bytes, 0);
    frame.freeze()
}

struct DecodedHeader {
    header: FrameHeader,
    payload_bytes: usize,
    payload_checksum: u64,
}

/// Returns `None` if `block` does not start with a valid header.
fn decode_header(position: Position, block: &[u8]) -> Result<Option<DecodedHeader>, StoreError> {
    let (mut fields, mut checksum) = block[..HEADER_BYTES].split_at(HEADER_BYTES - 8);
    if checksum.get_u64_le() != position.hash_header(fields) {
        return Ok(None);
    }
    let (magic, version, flags) = (
        fields.get_u32_le(),
        fields.get_u16_le(),
        fields.get_u16_le(),
    );
    if version != FORMAT_VERSION {
        return Err(StoreError::UnsupportedVersion {
            zone: position.zone,
            version,
        });
    }
    let mut kinds = [FrameKind::Log, FrameKind::Snapshot].into_iter();
    Ok(kinds
        .find(|kind| kind.get_magic() == magic)
        .map(|kind| DecodedHeader {
            header: FrameHeader {
                kind,
                is_first: flags & FIRST_FLAG != 0,
                is_last: flags & LAST_FLAG != 0,
                sequence: fields.get_u64_le(),
                tag: fields.get_u64_le(),
            },
            payload_bytes: fields.get_u64_le().min(MAX_FRAME_BYTES) as usize,
            payload_checksum: fields.get_u64_le(),
        }))
}

/// Reads the valid frames of a zone in order. It skips invalid blocks; the caller detects a lost
/// frame by a gap in the sequence.
pub struct FrameReader {
    position: Position,
    end_bytes: u64,
    /// The bytes from `position` on that have been read.
    buffer: BytesMut,
    /// The total time of the failed reads, if there was one.
    failed_read_duration: Option<Duration>,
}

impl FrameReader {
    pub fn new(zone: ZoneId, end_bytes: u64) -> Self {
        Self {
            position: Position {
                zone,
                offset_bytes: 0,
            },
            end_bytes,
            buffer: BytesMut::new(),
            failed_read_duration: None,
        }
    }

    /// Returns the kind of the frame in the zone's first block, which is all that it reads.
    pub async fn read_first_kind(
        &mut self,
        device: &dyn ZonedDevice,
    ) -> Result<Option<FrameKind>, StoreError> {
        if !self.buffer_range(device, BLOCK_SIZE_BYTES).await? {
            self.buffer.put_bytes(0, BLOCK_SIZE_BYTES);
        }
        Ok(decode_header(self.position, &self.buffer)?.map(|decoded| decoded.header.kind))
    }

    pub fn has_failed_read(&self) -> bool {
        self.failed_read_duration.is_some()
    }

    pub async fn read_frame(
        &mut self,
        device: &dyn ZonedDevice,
    ) -> Result<Option<(FrameHeader, Bytes)>, StoreError> {
        while self.fill_buffer(device, BLOCK_SIZE_BYTES).await? {
            if let Some(decoded) = decode_header(self.position, &self.buffer)? {
                let size_bytes = get_frame_size_bytes(decoded.payload_bytes);
                let payload = HEADER_BYTES..HEADER_BYTES + decoded.payload_bytes;
                if self.fill_buffer(device, size_bytes).await?
                    && XxHash3_64::oneshot(&self.buffer[payload.clone()])
                        == decoded.payload_checksum
                {
                    return Ok(Some((
                        decoded.header,
                        self.consume_bytes(size_bytes).slice(payload),
                    )));
                }
            }
            self.consume_bytes(BLOCK_SIZE_BYTES);
        }
        Ok(None)
    }

    pub fn get_offset_bytes(&self) -> u64 {
        self.position.offset_bytes
    }

    fn consume_bytes(&mut self, length_bytes: usize) -> Bytes {
        self.position.offset_bytes += length_bytes as u64;
        self.buffer.split_to(length_bytes).freeze()
    }

    /// Buffers at least `length_bytes`. Returns false if the zone ends before that.
    async fn fill_buffer(
        &mut self,
        device: &dyn ZonedDevice,
        length_bytes: usize,
    ) -> Result<bool, StoreError> {
        while self.buffer.len() < length_bytes {
            if self.position.offset_bytes + length_bytes as u64 > self.end_bytes {
                return Ok(false);
            }
            let read_bytes = READ_AHEAD_BYTES.min(self.end_bytes - self.get_buffer_end()) as usize;
            if !self.buffer_range(device, read_bytes).await? {
                self.buffer_single_blocks(device, read_bytes / BLOCK_SIZE_BYTES)
                    .await?;
            }
        }
        Ok(true)
    }

    /// Buffers zeros for each unreadable block, which makes it invalid like any other corrupt block.
    async fn buffer_single_blocks(
        &mut self,
        device: &dyn ZonedDevice,
        block_count: usize,
    ) -> Result<(), ZoneError> {
        for _ in 0..block_count {
            if !self.buffer_range(device, BLOCK_SIZE_BYTES).await? {
                if self.failed_read_duration >= Some(MAX_FAILED_READ_DURATION) {
                    self.end_bytes = self.get_buffer_end();
                    let zone = self.position.zone;
                    tracing::error!(%zone, self.end_bytes, "skipping the rest of an unreadable zone");
                    break;
                }
                self.buffer.put_bytes(0, BLOCK_SIZE_BYTES);
            }
        }
        Ok(())
    }

    /// Returns false if the next `length_bytes` are unreadable.
    async fn buffer_range(
        &mut self,
        device: &dyn ZonedDevice,
        length_bytes: usize,
    ) -> Result<bool, ZoneError> {
        let start_time = Instant::now();
        match device
            .read(self.position.zone, self.get_buffer_end(), length_bytes)
            .await
        {
            Err(ZoneError::Unreadable { .. } | ZoneError::ZoneFailed { .. }) => {
                *self.failed_read_duration.get_or_insert_default() += start_time.elapsed();
                Ok(false)
            }
            result => {
                self.buffer.extend_from_slice(&result?);
                Ok(true)
            }
        }
    }

    fn get_buffer_end(&self) -> u64 {
        self.position.offset_bytes + self.buffer.len() as u64
    }
}
