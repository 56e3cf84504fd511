//! Bounds the number and the duration of HTTP connections, which take the node's file descriptors.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Further connections wait in the listener's backlog.
const MAX_CONNECTION_COUNT: usize = 64;
/// Covers the request, its handler and the response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);

/// Answers one request on each connection, so a well-behaved client never holds an idle one.
pub async fn serve_connections(mut listener: impl Listener, router: Router) -> ! {
    let slots = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    loop {
        let slot = slots.clone().acquire_owned().await;
        let (stream, _) = listener.accept().await;
        let service = TowerToHyperService::new(router.clone());
        let connection = http1::Builder::new()
            .keep_alive(false)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            let result = timeout(CONNECTION_TIMEOUT, connection).await;
            tracing::debug!(?result, "closed an HTTP connection");
            drop(slot);
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::time::Instant;

    use super::*;

    struct MemoryListener(std::vec::IntoIter<DuplexStream>);

    impl Listener for MemoryListener {
        type Io = DuplexStream;
        type Addr = ();

        async fn accept(&mut self) -> (DuplexStream, ()) {
            match self.0.next() {
                Some(stream) => (stream, ()),
                None => std::future::pending().await,
            }
        }

        fn local_addr(&self) -> std::io::Result<()> {
            Ok(())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn connection_above_the_limit_waits_for_the_timeout_of_idle_ones() {
        let (mut clients, servers): (Vec<_>, Vec<_>) =
            (0..=MAX_CONNECTION_COUNT).map(|_| duplex(4096)).unzip();
        let router = Router::new().fallback(|| async { "body" });
        tokio::spawn(serve_connections(
            MemoryListener(servers.into_iter()),
            router,
        ));
        let start_time = Instant::now();
        let request = b"GET / HTTP/1.1\r\nHost: node\r\n\r\n";
        clients[0].write_all(&request[..10]).await.unwrap();
        let mut last_client = clients.pop().unwrap();
        last_client.write_all(request).await.unwrap();

        let mut response = String::new();
        last_client.read_to_string(&mut response).await.unwrap();
        assert!(response.ends_with("body"), "{response}");
        assert_eq!(start_time.elapsed(), CONNECTION_TIMEOUT);
        for mut client in clients {
            assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
        }
    }
}
