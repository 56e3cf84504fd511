//! A read buffer that grows with its traffic, so that a node's many quiet connections stay small.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::io::poll_read_buf;

/// Holds a typical control message.
const MIN_CAPACITY_BYTES: usize = 1 << 10;

pub(crate) struct BufferedStream<S> {
    stream: S,
    buffer: Vec<u8>,
    consumed_bytes: usize,
    max_capacity_bytes: usize,
}

impl<S> BufferedStream<S> {
    pub fn new(stream: S, max_capacity_bytes: usize) -> Self {
        let buffer = Vec::with_capacity(MIN_CAPACITY_BYTES);
        Self {
            stream,
            buffer,
            consumed_bytes: 0,
            max_capacity_bytes,
        }
    }

    pub fn get_ref(&self) -> &S {
        &self.stream
    }

    /// Discards the buffered bytes.
    pub fn into_inner(self) -> S {
        self.stream
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for BufferedStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self {
            stream,
            buffer,
            consumed_bytes,
            max_capacity_bytes,
        } = self.get_mut();
        if *consumed_bytes == buffer.len() {
            if output.remaining() >= *max_capacity_bytes {
                return Pin::new(stream).poll_read(context, output);
            }
            let capacity_bytes = (4 * buffer.len()).min(*max_capacity_bytes);
            let was_full = buffer.len() == buffer.capacity();
            buffer.clear();
            *consumed_bytes = 0;
            if was_full {
                buffer.reserve_exact(capacity_bytes);
            }
            ready!(poll_read_buf(Pin::new(stream), context, buffer))?;
        }
        let length_bytes = output.remaining().min(buffer.len() - *consumed_bytes);
        output.put_slice(&buffer[*consumed_bytes..][..length_bytes]);
        *consumed_bytes += length_bytes;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for BufferedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
