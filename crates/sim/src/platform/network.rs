//! Connects a process to the shared [`MemoryNetwork`](shinglefs_rpc::MemoryNetwork).
//!
//! Every operation runs in the context of the network's own runtime, so that all delivery times
//! are on one clock. A halted process sends nothing.

use std::future::{poll_fn, ready};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use async_trait::async_trait;
use futures::FutureExt;
use shinglefs_protocol::Address;
use shinglefs_rpc::{Connection, Handshake, Link, Listener, MemoryHost, Network, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::Handle;

use super::executor::ProcessState;

#[derive(Clone)]
pub struct ProcessNetwork {
    pub host: Arc<MemoryHost>,
    pub link: Link,
    pub network_runtime: Handle,
    pub process: Arc<ProcessState>,
}

impl ProcessNetwork {
    fn wrap_connection(&self, connection: Connection) -> Connection {
        let stream = ProcessStream {
            id: self.process.observer.generate_id(),
            stream: Some(connection.stream),
            network: self.clone(),
        };
        Connection {
            stream: Box::new(stream),
            link: self.link.clone(),
            ..connection
        }
    }

    fn poll_network<T>(&self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        if self.process.is_halted() {
            return Poll::Pending;
        }
        let _guard = self.network_runtime.enter();
        poll()
    }
}

#[async_trait]
impl Network for ProcessNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let mut connect = self.host.connect(address);
        let connection = poll_fn(|context| self.poll_network(|| connect.poll_unpin(context)));
        Ok(self.wrap_connection(connection.await?))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let listener = self.host.listen(address).await?;
        Ok(Box::new(ProcessListener {
            listener,
            network: self.clone(),
        }))
    }
}

struct ProcessListener {
    listener: Box<dyn Listener>,
    network: ProcessNetwork,
}

#[async_trait]
impl Listener for ProcessListener {
    async fn accept(&mut self) -> io::Result<Handshake> {
        let connection = self.listener.accept().await?.await?;
        Ok(ready(Ok(self.network.wrap_connection(connection))).boxed())
    }

    fn local_address(&self) -> Address {
        self.listener.local_address()
    }
}

struct ProcessStream {
    id: u64,
    stream: Option<Box<dyn Stream>>,
    network: ProcessNetwork,
}

impl ProcessStream {
    fn poll_stream<T>(&mut self, poll: impl FnOnce(Pin<&mut dyn Stream>) -> Poll<T>) -> Poll<T> {
        let stream = self
            .stream
            .as_deref_mut()
            .expect("only drop takes the stream");
        self.network.poll_network(|| poll(Pin::new(stream)))
    }
}

impl Drop for ProcessStream {
    fn drop(&mut self) {
        let process = &self.network.process;
        if let Some(stream) = self.stream.take_if(|_| process.is_halted()) {
            process.dropped_streams.lock().insert(self.id, stream);
        }
    }
}

impl AsyncRead for ProcessStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = output.filled().len();
        let result = self.poll_stream(|stream| stream.poll_read(context, output));
        if result.is_ready() {
            let observer = &self.network.process.observer;
            observer.record_transfer(self.id, &output.filled()[start..]);
        }
        result
    }
}

impl AsyncWrite for ProcessStream {
    shinglefs_rpc::define_poll_write!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_stream(|stream| stream.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_shutdown(context))
    }
}
