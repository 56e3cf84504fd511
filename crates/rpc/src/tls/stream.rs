//! A byte stream over TLS 1.3 records, after the handshake.
//!
//! Data is encrypted from the caller's buffer into the socket buffer, and decrypted in the socket
//! buffer. rustls's own record layer makes four more copies (`journal/rpc.md`).
//!
//! Invariants:
//! - Only authenticated bytes are returned, and no byte after an invalid record.
//! - A key protects at most the cipher suite's limit of records. rustls derives the next key.
//! - An idle stream holds no large buffer.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use rustls::kernel::KernelConnection;
use rustls::{AlertDescription, ContentType, Error, ExtractedSecrets, InvalidMessage};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::record::{
    HEADER_BYTES, MAX_PLAINTEXT_BYTES, RecordCipher, convert_error, parse_record_length,
};
use crate::Stream;

/// The most bytes of one system call. They stay in the L2 cache between the cipher and the kernel.
const BULK_BUFFER_BYTES: usize = 256 << 10;
/// The plaintext of the records that fill such a buffer.
const MAX_BATCH_BYTES: usize = BULK_BUFFER_BYTES - MAX_PLAINTEXT_BYTES;
const IDLE_BUFFER_BYTES: usize = 4 << 10;
/// A `KeyUpdate` message that requests no update in return, and one that does.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const REQUESTING_KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 1];

thread_local! {
    /// At most two empty bulk buffers, which are probably still in this core's cache.
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Moves the contents of `buffer` to a bulk buffer, unless it is one.
fn enlarge_buffer(buffer: &mut Vec<u8>) {
    if buffer.capacity() < BULK_BUFFER_BYTES {
        let spare = SPARE_BUFFERS.with_borrow_mut(Vec::pop);
        let mut bulk = spare.unwrap_or_else(|| Vec::with_capacity(BULK_BUFFER_BYTES));
        bulk.append(buffer);
        *buffer = bulk;
    }
}

/// Replaces an empty bulk buffer with a small one.
fn shrink_buffer(buffer: &mut Vec<u8>) {
    if buffer.is_empty() && buffer.capacity() >= BULK_BUFFER_BYTES {
        let bulk = std::mem::replace(buffer, Vec::with_capacity(IDLE_BUFFER_BYTES));
        SPARE_BUFFERS.with_borrow_mut(|spares| {
            spares.truncate(1);
            spares.push(bulk);
        });
    }
}

pub(super) struct RecordStream<S, Data> {
    socket: S,
    key_schedule: Box<KernelConnection<Data>>,
    receive_cipher: RecordCipher,
    input: Vec<u8>,
    /// The decrypted bytes of `input` that the caller has not read.
    plaintext: Range<usize>,
    /// The start of the first record of `input` that is not decrypted.
    record_offset: usize,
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
            input: Vec::with_capacity(IDLE_BUFFER_BYTES),
            plaintext: 0..0,
            record_offset: 0,
            receive_error: None,
            send_cipher: RecordCipher::new(secrets.tx),
            max_record_count: suite.common.confidentiality_limit,
            is_key_update_requested: false,
            output: Vec::with_capacity(IDLE_BUFFER_BYTES),
            sent_bytes: 0,
            is_shut_down: false,
        }
    }

    /// Discards any buffered bytes.
    pub fn into_socket(self) -> S {
        self.socket
    }

    /// Decrypts the next record of `input`. Returns `false` if it is incomplete.
    fn open_next_record(&mut self) -> Result<bool, Error> {
        let unread = &mut self.input[self.record_offset..];
        let record_bytes = unread.first_chunk().map(parse_record_length).transpose()?;
        let Some(record) = record_bytes.and_then(|length| unread.get_mut(..length)) else {
            return Ok(false);
        };
        let (kind, length_bytes) = self.receive_cipher.open_record(record)?;
        let start = self.record_offset + HEADER_BYTES;
        self.record_offset += record.len();
        match (kind, &record[HEADER_BYTES..][..length_bytes]) {
            (ContentType::ApplicationData, _) => self.plaintext = start..start + length_bytes,
            (ContentType::Handshake, message @ (KEY_UPDATE | REQUESTING_KEY_UPDATE)) => {
                self.is_key_update_requested |= message == REQUESTING_KEY_UPDATE;
                self.receive_cipher = RecordCipher::new(self.key_schedule.update_rx_secret()?);
            }
            (ContentType::Alert, &[_, description]) => {
                return Err(Error::AlertReceived(description.into()));
            }
            _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
        Ok(true)
    }

    /// Appends to `input`, which holds no plaintext and no whole record.
    fn poll_receive(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let was_filled = self.input.len() == self.input.capacity();
        self.input.drain(..std::mem::take(&mut self.record_offset));
        if was_filled {
            enlarge_buffer(&mut self.input);
        }
        let result = pin!(self.socket.read_buf(&mut self.input)).poll(context);
        shrink_buffer(&mut self.input);
        Poll::Ready(match ready!(result)? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        })
    }

    /// Queues one record, after a key update if that is due.
    fn queue_record(&mut self, kind: ContentType, plaintext: &[u8]) -> io::Result<()> {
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

    /// Queues a prefix of `slices` and returns its length. Short slices share a record.
    fn queue_slices(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let mut length_bytes = 0;
        let slice_count = slices
            .iter()
            .take_while(|slice| {
                let is_taken = length_bytes < MAX_BATCH_BYTES;
                length_bytes = MAX_BATCH_BYTES.min(length_bytes + slice.len());
                is_taken
            })
            .count();
        if length_bytes > IDLE_BUFFER_BYTES / 2 {
            enlarge_buffer(&mut self.output);
        }
        let mut gathered = Vec::with_capacity(length_bytes.min(MAX_PLAINTEXT_BYTES));
        let mut remaining_bytes = length_bytes;
        for slice in &slices[..slice_count] {
            let slice = &slice[..slice.len().min(remaining_bytes)];
            remaining_bytes -= slice.len();
            for part in slice.chunks(MAX_PLAINTEXT_BYTES) {
                if gathered.len() + part.len() > MAX_PLAINTEXT_BYTES {
                    self.queue_record(ContentType::ApplicationData, &gathered)?;
                    gathered.clear();
                }
                if part.len() == MAX_PLAINTEXT_BYTES {
                    self.queue_record(ContentType::ApplicationData, part)?;
                } else {
                    gathered.extend_from_slice(part);
                }
            }
        }
        if !gathered.is_empty() {
            self.queue_record(ContentType::ApplicationData, &gathered)?;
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
        while this.plaintext.is_empty() {
            match &this.receive_error {
                Some(Error::AlertReceived(AlertDescription::CloseNotify)) => {
                    return Poll::Ready(Ok(()));
                }
                Some(error) => return Poll::Ready(Err(convert_error(error.clone()))),
                None => match this.open_next_record() {
                    Ok(true) => {}
                    Ok(false) => ready!(this.poll_receive(context))?,
                    Err(error) => this.receive_error = Some(error),
                },
            }
        }
        let length_bytes = this.plaintext.len().min(buffer.remaining());
        buffer.put_slice(&this.input[this.plaintext.start..][..length_bytes]);
        this.plaintext.start += length_bytes;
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
        shrink_buffer(&mut this.output);
        Pin::new(&mut this.socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if !std::mem::replace(&mut this.is_shut_down, true) {
            const WARNING_LEVEL: u8 = 1;
            let alert = [WARNING_LEVEL, AlertDescription::CloseNotify.into()];
            this.queue_record(ContentType::Alert, &alert)?;
        }
        ready!(this.poll_send(context))?;
        Pin::new(&mut this.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests;
