//! A byte stream over TLS 1.3 records, after the handshake.
//!
//! Data is copied once for sending. A large read receives and decrypts in the caller's buffer.
//! rustls's own record layer makes four more copies (`journal/rpc.md`).
//!
//! Invariants:
//! - Only authenticated bytes are returned, and no byte after an invalid record.
//! - A key protects at most the cipher suite's limit of records. rustls derives the next key.
//! - An idle stream holds no large buffer.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustls::kernel::KernelConnection;
use rustls::{AlertDescription, ContentType, Error, ExtractedSecrets, InvalidMessage};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::record::{
    MAX_PLAINTEXT_BYTES, MAX_RECORD_BYTES, RecordCipher, convert_error, parse_record_length,
};
use crate::Stream;

/// The most bytes of one system call. They stay in the L2 cache between the cipher and the kernel.
const BULK_BUFFER_BYTES: usize = 256 << 10;
/// The plaintext of the records that fill such a buffer.
const MAX_BATCH_BYTES: usize = BULK_BUFFER_BYTES - MAX_PLAINTEXT_BYTES;
/// A batch up to this size needs no bulk buffer.
const SMALL_BATCH_BYTES: usize = 4 << 10;
/// A `KeyUpdate` message that requests no update in return, and one that does.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const REQUESTING_KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 1];

thread_local! {
    /// An empty bulk buffer, which is probably still in this core's cache.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The concatenation of `slices` from `offset`, up to `remaining_bytes`.
struct SliceCursor<'a> {
    slices: &'a [IoSlice<'a>],
    offset: usize,
    remaining_bytes: usize,
}

impl Buf for SliceCursor<'_> {
    fn remaining(&self) -> usize {
        self.remaining_bytes
    }

    fn chunk(&self) -> &[u8] {
        let slice = self
            .slices
            .first()
            .map_or(&[][..], |slice| &slice[self.offset..]);
        &slice[..slice.len().min(self.remaining_bytes)]
    }

    fn advance(&mut self, length_bytes: usize) {
        self.remaining_bytes -= length_bytes;
        self.offset += length_bytes;
        while let Some((first, rest)) = self.slices.split_first()
            && self.offset >= first.len()
        {
            (self.slices, self.offset) = (rest, self.offset - first.len());
        }
    }
}

pub(super) struct RecordStream<S, Data> {
    socket: S,
    key_schedule: Box<KernelConnection<Data>>,
    receive_cipher: RecordCipher,
    /// The received part of the next record.
    partial_record: Vec<u8>,
    /// Decrypted bytes that did not fit into the caller's buffer.
    plaintext: Bytes,
    /// Ends the receiving direction.
    receive_error: Option<Error>,
    send_cipher: RecordCipher,
    max_record_count: u64,
    is_key_update_requested: bool,
    output: Vec<u8>,
    sent_bytes: usize,
    is_shut_down: bool,
}

impl<S: Stream, Data> RecordStream<S, Data> {
    pub fn new(socket: S, secrets: ExtractedSecrets, key_schedule: KernelConnection<Data>) -> Self {
        let suite = key_schedule.negotiated_cipher_suite().tls13();
        let suite = suite.expect("only TLS 1.3 is configured");
        Self {
            socket,
            key_schedule: Box::new(key_schedule),
            receive_cipher: RecordCipher::new(secrets.rx),
            partial_record: Vec::new(),
            plaintext: Bytes::new(),
            receive_error: None,
            send_cipher: RecordCipher::new(secrets.tx),
            max_record_count: suite.common.confidentiality_limit,
            is_key_update_requested: false,
            output: Vec::new(),
            sent_bytes: 0,
            is_shut_down: false,
        }
    }

    /// Discards any buffered bytes.
    pub fn into_socket(self) -> S {
        self.socket
    }

    /// Decrypts the record at `offset` of `buffer`. Returns how many bytes of data it had.
    fn open_record(&mut self, buffer: &mut [u8], offset: usize) -> Result<usize, Error> {
        match self.receive_cipher.open_record(buffer, offset)? {
            (ContentType::ApplicationData, data) => Ok(data.len()),
            (ContentType::Handshake, message @ (KEY_UPDATE | REQUESTING_KEY_UPDATE)) => {
                self.is_key_update_requested |= message == REQUESTING_KEY_UPDATE;
                self.receive_cipher = RecordCipher::new(self.key_schedule.update_rx_secret()?);
                Ok(0)
            }
            (ContentType::Alert, &[_, description]) => {
                Err(Error::AlertReceived(description.into()))
            }
            _ => Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
    }

    /// Decrypts the whole records of `buffer`, and counts their data, which moves to its start.
    fn open_records(&mut self, buffer: &mut [u8], data_bytes: &mut usize) -> Result<(), Error> {
        let mut start = 0;
        while let Some(header) = buffer[start..].first_chunk()
            && let end = start + parse_record_length(header)?
            && end <= buffer.len()
        {
            *data_bytes += self.open_record(&mut buffer[*data_bytes..end], start - *data_bytes)?;
            start = end;
        }
        self.partial_record = buffer[start..].to_vec();
        Ok(())
    }

    /// Makes one socket read into `buffer`, which has space for a record, and leaves only
    /// authenticated data there. That may be none.
    fn poll_receive(
        &mut self,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        buffer.put_slice(&self.partial_record);
        let mut socket = (&mut self.socket).take(BULK_BUFFER_BYTES as u64);
        let result = Pin::new(&mut socket).poll_read(context, buffer);
        let received = &mut buffer.filled_mut()[start..];
        let has_received = received.len() > self.partial_record.len();
        let mut data_bytes = 0;
        if has_received {
            self.receive_error = self.open_records(received, &mut data_bytes).err();
        }
        buffer.set_filled(start + data_bytes);
        ready!(result)?;
        Poll::Ready(match has_received {
            true => Ok(()),
            false => Err(io::ErrorKind::UnexpectedEof.into()),
        })
    }

    /// Queues one record, after a key update if that is due.
    fn queue_record(&mut self, kind: ContentType, plaintext: impl Buf) -> io::Result<()> {
        if std::mem::take(&mut self.is_key_update_requested)
            || self.send_cipher.sequence_number() + 1 >= self.max_record_count
        {
            let secrets = self.key_schedule.update_tx_secret();
            let secrets = secrets.map_err(convert_error)?;
            (self.send_cipher).seal_record(ContentType::Handshake, KEY_UPDATE, &mut self.output);
            self.send_cipher = RecordCipher::new(secrets);
        }
        (self.send_cipher).seal_record(kind, plaintext, &mut self.output);
        Ok(())
    }

    /// Queues a prefix of `slices` and returns its length.
    fn queue_slices(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let mut length_bytes = 0;
        for slice in slices {
            length_bytes = MAX_BATCH_BYTES.min(length_bytes + slice.len());
            if length_bytes == MAX_BATCH_BYTES {
                break;
            }
        }
        if length_bytes > SMALL_BATCH_BYTES && self.output.capacity() < BULK_BUFFER_BYTES {
            self.output = SPARE_BUFFER.take();
            self.output.reserve_exact(BULK_BUFFER_BYTES);
        }
        let mut cursor = SliceCursor {
            slices,
            offset: 0,
            remaining_bytes: length_bytes,
        };
        // Skips leading empty slices.
        cursor.advance(0);
        while cursor.has_remaining() {
            self.queue_record(
                ContentType::ApplicationData,
                (&mut cursor).take(MAX_PLAINTEXT_BYTES),
            )?;
        }
        Ok(length_bytes)
    }

    /// Writes all of `output` to the socket.
    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.sent_bytes < self.output.len() {
            let unsent = &self.output[self.sent_bytes..];
            match ready!(Pin::new(&mut self.socket).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_bytes => self.sent_bytes += written_bytes,
            }
        }
        self.output.clear();
        self.sent_bytes = 0;
        Poll::Ready(Ok(()))
    }
}

impl<S: Stream, Data> AsyncRead for RecordStream<S, Data> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let remaining_bytes = buffer.remaining();
        while this.plaintext.is_empty() && buffer.remaining() == remaining_bytes {
            match &this.receive_error {
                Some(Error::AlertReceived(AlertDescription::CloseNotify)) => break,
                Some(error) => return Poll::Ready(Err(convert_error(error.clone()))),
                None if remaining_bytes >= MAX_RECORD_BYTES => {
                    ready!(this.poll_receive(context, buffer))?
                }
                None => {
                    let mut storage = [MaybeUninit::uninit(); 2 * MAX_RECORD_BYTES];
                    let mut records = ReadBuf::uninit(&mut storage);
                    ready!(this.poll_receive(context, &mut records))?;
                    let (head, tail) = records
                        .filled()
                        .split_at(remaining_bytes.min(records.filled().len()));
                    buffer.put_slice(head);
                    this.plaintext = Bytes::copy_from_slice(tail);
                }
            }
        }
        let length_bytes = this.plaintext.len().min(buffer.remaining());
        buffer.put_slice(&this.plaintext.split_to(length_bytes));
        Poll::Ready(Ok(()))
    }
}

impl<S: Stream, Data> AsyncWrite for RecordStream<S, Data> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        ready!(this.poll_send(context))?;
        Poll::Ready(this.queue_slices(slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        ready!(this.poll_send(context))?;
        if this.output.capacity() >= BULK_BUFFER_BYTES {
            SPARE_BUFFER.set(std::mem::take(&mut this.output));
        }
        Pin::new(&mut this.socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if !std::mem::replace(&mut this.is_shut_down, true) {
            const WARNING_LEVEL: u8 = 1;
            let alert = [WARNING_LEVEL, AlertDescription::CloseNotify.into()];
            this.queue_record(ContentType::Alert, &alert[..])?;
        }
        ready!(this.poll_send(context))?;
        Pin::new(&mut this.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests;
