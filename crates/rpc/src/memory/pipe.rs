//! The byte streams of the in-process network.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

use super::{Direction, LatencyModel, PACKET_BYTES};

/// A write waits while this many bytes are in transit.
const WINDOW_BYTES: usize = 4 << 20;
/// The same on a link with a limited rate. One packet for each connection gives them equal shares.
const RATE_LIMITED_WINDOW_BYTES: usize = 1500;

/// One direction of a connection.
#[derive(Default)]
pub(super) struct Pipe {
    /// Non-empty chunks in sending order, each with its earliest delivery time.
    chunks: VecDeque<(Instant, Bytes)>,
    queued_bytes: usize,
    /// Whether it leads to the end that accepted the connection.
    pub is_to_server: bool,
    /// A longer write is held, with all later ones.
    max_packet_bytes: Option<usize>,
    is_held: bool,
    is_reset: bool,
    is_writer_closed: bool,
    reader_waker: Option<Waker>,
    writer_waker: Option<Waker>,
}

impl Pipe {
    pub fn set_held(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.is_held, is_held) && !is_held {
            wake_task(&mut self.reader_waker);
        }
    }

    pub fn set_max_packet_bytes(&mut self, max_packet_bytes: Option<usize>) {
        if std::mem::replace(&mut self.max_packet_bytes, max_packet_bytes) != max_packet_bytes {
            wake_task(&mut self.reader_waker);
        }
    }

    pub fn reset(&mut self) {
        self.is_reset = true;
        self.chunks.clear();
        wake_task(&mut self.reader_waker);
        wake_task(&mut self.writer_waker);
    }

    fn close_writer(&mut self) {
        self.is_writer_closed = true;
        wake_task(&mut self.reader_waker);
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

/// One end of a connection. The other end learns that it was dropped by reading end-of-file.
pub(super) struct MemoryStream {
    /// Of `outgoing`.
    direction: Direction,
    incoming: Arc<Mutex<Pipe>>,
    outgoing: Arc<Mutex<Pipe>>,
    latency: Arc<Mutex<LatencyModel>>,
    delivery_timer: Pin<Box<Sleep>>,
}

impl MemoryStream {
    pub fn new(
        direction: Direction,
        incoming: Arc<Mutex<Pipe>>,
        outgoing: Arc<Mutex<Pipe>>,
        latency: Arc<Mutex<LatencyModel>>,
    ) -> Self {
        let delivery_timer = Box::pin(tokio::time::sleep_until(Instant::now()));
        Self {
            direction,
            incoming,
            outgoing,
            latency,
            delivery_timer,
        }
    }
}

impl Drop for MemoryStream {
    fn drop(&mut self) {
        self.outgoing.lock().close_writer();
    }
}

impl AsyncRead for MemoryStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        let pipe = &mut *stream.incoming.lock();
        if pipe.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        pipe.reader_waker = Some(context.waker().clone());
        if pipe.is_held || (pipe.chunks.is_empty() && !pipe.is_writer_closed) {
            return Poll::Pending;
        }
        if let Some((delivery_time, chunk)) = pipe.chunks.front_mut() {
            if chunk.len() > pipe.max_packet_bytes.unwrap_or(usize::MAX) {
                return Poll::Pending;
            }
            if *delivery_time > Instant::now() {
                stream.delivery_timer.as_mut().reset(*delivery_time);
                ready!(stream.delivery_timer.as_mut().poll(context));
            }
            let length_bytes = chunk.len().min(output.remaining());
            output.put_slice(&chunk[..length_bytes]);
            chunk.advance(length_bytes);
            if chunk.is_empty() {
                pipe.chunks.pop_front();
            }
            pipe.queued_bytes -= length_bytes;
            wake_task(&mut pipe.writer_waker);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MemoryStream {
    crate::define_poll_write!();

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut pipe = self.outgoing.lock();
        if pipe.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let mut latency = self.latency.lock();
        let window_bytes = match latency.is_rate_limited(&self.direction) {
            true => RATE_LIMITED_WINDOW_BYTES,
            false => WINDOW_BYTES,
        };
        if pipe.queued_bytes >= window_bytes {
            pipe.writer_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let offered_bytes: usize = slices.iter().map(|slice| slice.len()).sum();
        let length_bytes = offered_bytes.min(window_bytes - pipe.queued_bytes);
        if length_bytes > 0 {
            let mut chunk = Vec::with_capacity(length_bytes);
            for slice in slices {
                chunk.extend_from_slice(&slice[..slice.len().min(length_bytes - chunk.len())]);
            }
            let packet_count = length_bytes.div_ceil(PACKET_BYTES);
            let timeout = latency.retransmission_timeout;
            let delivery_time = latency.reserve_links(&self.direction, length_bytes)
                + latency.generate_latency(&self.direction.0)
                + latency.generate_loss_delay(&self.direction, packet_count, timeout);
            pipe.chunks.push_back((delivery_time, chunk.into()));
            pipe.queued_bytes += length_bytes;
            wake_task(&mut pipe.reader_waker);
        }
        Poll::Ready(Ok(length_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.outgoing.lock().close_writer();
        Poll::Ready(Ok(()))
    }
}
