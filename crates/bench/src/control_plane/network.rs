//! The production network, with a count of the bytes that this process sends and receives.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use futures::{FutureExt, TryFutureExt};
use shinglefs_protocol::Address;
use shinglefs_rpc::{Connection, Handshake, Listener, Network, TlsNetwork};
use tokio_util::io::{InspectReader, InspectWriter};

/// Without the overhead of TLS and TCP.
pub static TRAFFIC_BYTES: AtomicU64 = AtomicU64::new(0);

pub struct Counted<T>(pub T);

fn count_traffic(connection: Connection) -> Connection {
    let count_bytes = |bytes: &[u8]| _ = TRAFFIC_BYTES.fetch_add(bytes.len() as u64, Relaxed);
    let stream = InspectWriter::new(
        InspectReader::new(connection.stream, count_bytes),
        count_bytes,
    );
    Connection {
        stream: Box::new(stream),
        ..connection
    }
}

#[async_trait]
impl Network for Counted<TlsNetwork> {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        self.0.connect(address).await.map(count_traffic)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(Counted(self.0.listen(address).await?)))
    }
}

#[async_trait]
impl Listener for Counted<Box<dyn Listener>> {
    async fn accept(&mut self) -> io::Result<Handshake> {
        Ok(self.0.accept().await?.map_ok(count_traffic).boxed())
    }

    fn local_address(&self) -> Address {
        self.0.local_address()
    }
}
