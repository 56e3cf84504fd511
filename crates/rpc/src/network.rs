//! The interface to a network of authenticated byte streams.

use std::convert::Infallible;
use std::{fmt, io};

use async_trait::async_trait;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Address, NodeId, Role};
use tokio::io::{AsyncRead, AsyncWrite, ReadHalf, WriteHalf};

use crate::Link;

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// The serial number of a certificate, written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CertificateSerial(pub u64);

impl CertificateSerial {
    /// Every issued serial is a multiple of this prime, so a wrong or transposed digit is detectable.
    const CHECKSUM_MODULUS: u64 = 65_521;

    pub(crate) fn from_random_value(value: u64) -> Self {
        Self(value - value % Self::CHECKSUM_MODULUS)
    }

    pub fn has_valid_checksum(self) -> bool {
        self.0.is_multiple_of(Self::CHECKSUM_MODULUS)
    }
}

impl fmt::Display for CertificateSerial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// The authenticated identity of one end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    pub role: Role,
    pub serial: CertificateSerial,
    /// The node that the certificate names, if it has that role and a name of the form `node-ID`.
    pub node: Option<NodeId>,
}

impl Peer {
    pub(crate) fn new(role: Role, serial: CertificateSerial, name: &str) -> Self {
        let id = name.strip_prefix("node-").filter(|_| role == Role::Node);
        let node = id.and_then(|id| id.parse().ok()).map(NodeId);
        Self { role, serial, node }
    }
}

pub struct Connection {
    pub stream: Box<dyn Stream>,
    pub peer: Peer,
    /// The link of this end.
    pub link: Link,
    /// Completes when the peer's certificate is revoked. The connection must then be closed.
    pub revocation: BoxFuture<'static, io::Error>,
}

impl Connection {
    /// Runs a receive loop and a send loop until either fails or the peer is revoked.
    pub(crate) async fn run<R, W>(
        self,
        create_loops: impl FnOnce(ReadHalf<Box<dyn Stream>>, WriteHalf<Box<dyn Stream>>) -> (R, W),
    ) -> io::Result<Infallible>
    where
        R: Future<Output = io::Result<Infallible>>,
        W: Future<Output = io::Result<Infallible>>,
    {
        let (reader, writer) = tokio::io::split(self.stream);
        let (receive_loop, send_loop) = create_loops(reader, writer);
        tokio::select! {
            biased;
            error = self.revocation => Err(error),
            // `try_join!` alternates the polling order, so neither direction starves the other.
            Err(error) = async { tokio::try_join!(receive_loop, send_loop) } => Err(error),
        }
    }
}

/// Authenticates an accepted connection. It runs outside the accept loop.
pub type Handshake = BoxFuture<'static, io::Result<Connection>>;

#[async_trait]
pub trait Listener: Send {
    async fn accept(&mut self) -> io::Result<Handshake>;

    /// Returns the bound address, with the assigned port if port 0 was requested.
    fn local_address(&self) -> Address;
}

#[async_trait]
pub trait Network: Send + Sync {
    async fn connect(&self, address: &str) -> io::Result<Connection>;

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    fn get_link(&self) -> Link {
        Link::default()
    }
}

/// Defines `poll_write` inside the `impl AsyncWrite` of a stream that has only vectored writes.
#[macro_export]
macro_rules! define_poll_write {
    () => {
        fn poll_write(
            self: std::pin::Pin<&mut Self>,
            context: &mut std::task::Context<'_>,
            bytes: &[u8],
        ) -> std::task::Poll<std::io::Result<usize>> {
            self.poll_write_vectored(context, &[std::io::IoSlice::new(bytes)])
        }
    };
}
