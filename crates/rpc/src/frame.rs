//! The wire format.
//!
//! Each end first sends its [versions](crate::versions). Frames follow, little-endian:
//!
//! `call_id u64 | method u16 | kind u16 | max_version u16 | uid u32 | weight u16 | body_bytes u32 | payload_bytes u32 | body | payload`
//!
//! The body is MessagePack and the payload is opaque. Both lengths are checked before any
//! allocation. This module neither copies nor zero-fills a payload.

use std::io::{self, IoSlice};
use std::num::NonZeroU16;

use bytes::{BufMut, Bytes, BytesMut};
use serde::Serialize;
use shinglefs_buffer::allocate_aligned;
use shinglefs_protocol::share::Requester;
use shinglefs_protocol::{Error, Result, codec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::link::RateLimit;
use crate::read_buffer::BufferedStream;
use crate::requester::get_requester;
use crate::saturation::TransferMeter;

/// Limit of the encoded size of a request or response.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// Limit of the payload of a request or response.
pub const MAX_PAYLOAD_BYTES: usize = 32 << 20;

const HEADER_BYTES: usize = 28;
/// Reads of at least this size bypass the buffer. It is the plaintext size of a TLS record.
const READ_BUFFER_BYTES: usize = 16 << 10;
/// A batch takes no further frame once it has this size.
const BATCH_BYTES: usize = 256 << 10;
/// rustls walks all slices for each record. A cell has two for each block, so these fill its send buffer.
const MAX_WRITE_SLICE_COUNT: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    Request = 1,
    Response = 2,
    /// A response whose body is an [`Error`].
    Error = 3,
    /// Tells the caller that its payloads are arriving, and keep the connection busy. It ends no call.
    Progress = 4,
    /// See [`crate::NoticeSender`].
    Notice = 5,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub call_id: u64,
    pub method: u16,
    pub kind: FrameKind,
    /// Of a request: the highest protocol version that its caller and any relay support.
    pub max_version: u16,
    /// Of a request. `None` is encoded as a weight of 0.
    pub requester: Option<Requester>,
    pub body_bytes: usize,
    pub payload_bytes: usize,
}

impl Header {
    fn encode(&self, mut output: &mut [u8]) {
        output.put_u64_le(self.call_id);
        output.put_u16_le(self.method);
        output.put_u16_le(self.kind as u16);
        output.put_u16_le(self.max_version);
        output.put_u32_le(self.requester.map_or(0, |requester| requester.uid));
        output.put_u16_le(self.requester.map_or(0, |requester| requester.weight.get()));
        output.put_u32_le(self.body_bytes as u32);
        output.put_u32_le(self.payload_bytes as u32);
    }

    fn decode(bytes: &[u8; HEADER_BYTES]) -> io::Result<Self> {
        use bytes::Buf;
        let mut input = &bytes[..];
        let header = Self {
            call_id: input.get_u64_le(),
            method: input.get_u16_le(),
            kind: match input.get_u16_le() {
                1 => FrameKind::Request,
                2 => FrameKind::Response,
                3 => FrameKind::Error,
                4 => FrameKind::Progress,
                5 => FrameKind::Notice,
                kind => return Err(create_protocol_error(format!("unknown frame kind {kind}"))),
            },
            max_version: input.get_u16_le(),
            requester: {
                let uid = input.get_u32_le();
                NonZeroU16::new(input.get_u16_le()).map(|weight| Requester { uid, weight })
            },
            body_bytes: input.get_u32_le() as usize,
            payload_bytes: input.get_u32_le() as usize,
        };
        header.check_limits().map_err(create_protocol_error)?;
        Ok(header)
    }

    fn check_limits(&self) -> Result<(), String> {
        if self.body_bytes <= MAX_BODY_BYTES && self.payload_bytes <= MAX_PAYLOAD_BYTES {
            return Ok(());
        }
        Err(format!(
            "a frame of method {} has body_bytes={} and payload_bytes={}, but the limits are \
             {MAX_BODY_BYTES} and {MAX_PAYLOAD_BYTES}",
            self.method, self.body_bytes, self.payload_bytes
        ))
    }

    pub fn content_bytes(&self) -> usize {
        self.body_bytes + self.payload_bytes
    }
}

pub(crate) fn create_protocol_error(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

/// An outgoing frame that is within the limits.
pub(crate) struct Frame {
    pub header: Header,
    /// Space for the header, followed by the body.
    prefix: Vec<u8>,
    payload: Vec<Bytes>,
}

impl Frame {
    /// Encodes a frame with call id 0, which the sender replaces.
    pub fn encode(
        method: u16,
        kind: FrameKind,
        body: &impl Serialize,
        payload: Vec<Bytes>,
    ) -> Result<Self> {
        let mut prefix = Vec::with_capacity(256);
        prefix.resize(HEADER_BYTES, 0);
        codec::encode_into(&mut prefix, body);
        Self::from_parts(method, kind, prefix, payload)
    }

    pub fn from_encoded_request(method: u16, body: &[u8], payload: Vec<Bytes>) -> Result<Self> {
        let prefix = [&[0; HEADER_BYTES], body].concat();
        Self::from_parts(method, FrameKind::Request, prefix, payload)
    }

    fn from_parts(
        method: u16,
        kind: FrameKind,
        prefix: Vec<u8>,
        payload: Vec<Bytes>,
    ) -> Result<Self> {
        let header = Header {
            call_id: 0,
            method,
            kind,
            max_version: u16::MAX,
            requester: get_requester().filter(|_| kind == FrameKind::Request),
            body_bytes: prefix.len() - HEADER_BYTES,
            payload_bytes: payload.iter().map(Bytes::len).sum(),
        };
        header
            .check_limits()
            .map_err(|reason| Error::InvalidRequest { reason })?;
        Ok(Self {
            header,
            prefix,
            payload,
        })
    }

    pub fn encode_error(method: u16, error: &Error) -> Self {
        Self::encode(method, FrameKind::Error, error, Vec::new())
            .unwrap_or_else(|size_error| Self::encode_error(method, &size_error))
    }
}

/// Frames that are sent with one vectored write.
#[derive(Default)]
pub(crate) struct Batch {
    buffers: Vec<Bytes>,
    size_bytes: usize,
    payload_bytes: usize,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.size_bytes == 0
    }

    pub fn is_full(&self) -> bool {
        self.size_bytes >= BATCH_BYTES
    }

    pub fn push(&mut self, mut frame: Frame) {
        frame.header.encode(&mut frame.prefix);
        self.size_bytes += HEADER_BYTES + frame.header.content_bytes();
        self.payload_bytes += frame.header.payload_bytes;
        self.buffers.push(frame.prefix.into());
        self.buffers
            .extend(frame.payload.into_iter().filter(|piece| !piece.is_empty()));
    }

    pub async fn write_to(
        self,
        writer: &mut (impl AsyncWrite + Unpin),
        limit: &RateLimit,
    ) -> io::Result<()> {
        limit.wait_for_turn(self.payload_bytes).await;
        let mut slices: Vec<_> = self
            .buffers
            .iter()
            .map(|buffer| IoSlice::new(buffer))
            .collect();
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            let slice_count = remaining.len().min(MAX_WRITE_SLICE_COUNT);
            match writer.write_vectored(&remaining[..slice_count]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written_bytes => IoSlice::advance_slices(&mut remaining, written_bytes),
            }
        }
        writer.flush().await
    }
}

pub(crate) struct FrameReader<R> {
    reader: BufferedStream<R>,
    limit: RateLimit,
    meter: TransferMeter,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(reader: R, limit: RateLimit) -> Self {
        let reader = BufferedStream::new(reader, READ_BUFFER_BYTES);
        Self {
            reader,
            limit,
            meter: TransferMeter::new(),
        }
    }

    pub async fn read_header(&mut self) -> io::Result<Header> {
        let mut bytes = [0; HEADER_BYTES];
        self.reader.read_exact(&mut bytes).await?;
        Header::decode(&bytes)
    }

    /// Returns the body and the payload that follow `header`. A request's payload is aligned, so
    /// that a drive writes it without a copy. Calls `report_progress` while the connection is busy.
    pub async fn read_content(
        &mut self,
        header: &Header,
        report_progress: impl Fn(),
    ) -> io::Result<(Bytes, Bytes)> {
        self.limit.wait_for_turn(header.payload_bytes).await;
        let body = self
            .read_bytes(header.body_bytes, BytesMut::with_capacity, |_| {})
            .await?;
        if header.payload_bytes == 0 {
            return Ok((body, Bytes::new()));
        }
        let allocate = match header.kind {
            FrameKind::Request => allocate_aligned,
            _ => BytesMut::with_capacity,
        };
        self.meter.begin_payload();
        let payload = self.read_bytes(header.payload_bytes, allocate, move |meter| {
            if meter.record_read() {
                report_progress();
            }
        });
        Ok((body, payload.await?))
    }

    /// Discards the body and the payload that follow `header`, without allocating.
    pub async fn skip_content(&mut self, header: &Header) -> io::Result<()> {
        let mut content = (&mut self.reader).take(header.content_bytes() as u64);
        tokio::io::copy(&mut content, &mut tokio::io::sink()).await?;
        if content.limit() > 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(())
    }

    async fn read_bytes(
        &mut self,
        length_bytes: usize,
        allocate: fn(usize) -> BytesMut,
        record_read: impl Fn(&mut TransferMeter),
    ) -> io::Result<Bytes> {
        let mut buffer = allocate(length_bytes).limit(length_bytes);
        while buffer.has_remaining_mut() {
            if self.reader.read_buf(&mut buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            record_read(&mut self.meter);
        }
        Ok(buffer.into_inner().into())
    }
}
