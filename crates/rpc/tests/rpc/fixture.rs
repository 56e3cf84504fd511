//! The requests and the service that the tests call.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{Address, FileError, Result, Role, define_requests};
use shinglefs_rpc::{MemoryNetwork, Network, Router, RpcClient, RpcServer};
use tokio_util::sync::CancellationToken;

pub const TIMEOUT: Duration = Duration::from_secs(30);

/// Returns its value and its payload.
#[derive(Serialize, Deserialize)]
pub struct Echo(pub u64);
/// Sleeps, then records and returns its value.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub value: u64,
    pub delay_ms: u64,
}
/// Completes after `Release`.
#[derive(Serialize, Deserialize)]
pub struct LongPoll;
#[derive(Serialize, Deserialize)]
pub struct Release;
/// Returns a payload of this many MiB.
#[derive(Serialize, Deserialize)]
pub struct Download(pub usize);
#[derive(Serialize, Deserialize)]
pub struct Administer;
/// Fails with `NotFound`.
#[derive(Serialize, Deserialize)]
pub struct Vote;
#[derive(Serialize, Deserialize)]
pub struct Unregistered;
/// Sleeps for this many milliseconds, and returns them.
#[derive(Serialize, Deserialize)]
pub struct PointRead(pub u64);

define_requests! {
    1: Echo => u64, Client, Bulk;
    2: Record => u64, Client, Control;
    3: LongPoll => (), Client, Control;
    4: Release => (), Client, Control;
    5: Download => (), Client, Bulk;
    6: Administer => (), Admin, Control;
    7: Vote => (), Node, Control;
    8: Unregistered => (), Client, Control;
    9: PointRead => u64, Client, Control, IS_POINT_READ;
}

pub type RecordedValues = Arc<Mutex<Vec<u64>>>;

pub fn create_router(recorded_values: RecordedValues) -> Router {
    let mut router = Router::new();
    router.add_with_payload::<Echo>(|echo, payload| async move { Ok((echo.0, vec![payload])) });
    router.add(move |request: Record| {
        let recorded_values = recorded_values.clone();
        async move {
            if request.delay_ms > 0 {
                tokio::time::sleep(Duration::from_millis(request.delay_ms)).await;
            }
            recorded_values.lock().push(request.value);
            Ok(request.value)
        }
    });
    let released = CancellationToken::new();
    let release = released.clone();
    router.add::<LongPoll>(move |_| {
        let released = released.clone();
        async move {
            released.cancelled().await;
            Ok(())
        }
    });
    router.add::<Release>(move |_| {
        release.cancel();
        async { Ok(()) }
    });
    let mebibyte = Bytes::from(vec![7; 1 << 20]);
    router.add_with_payload::<Download>(move |request, _| {
        std::future::ready(Ok(((), vec![mebibyte.clone(); request.0])))
    });
    router.add::<Administer>(|_| async { Ok(()) });
    router.add::<Vote>(|_| async { Err(FileError::NotFound.into()) });
    router.add(|PointRead(delay_ms)| async move {
        if delay_ms > 0 {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
        Ok(delay_ms)
    });
    router
}

/// A server on host `server` and a client on host `client` of an in-process network.
pub struct Fixture {
    pub network: MemoryNetwork,
    pub address: Address,
    pub server: RpcServer,
    pub client: RpcClient,
    pub recorded_values: RecordedValues,
}

impl Fixture {
    pub async fn start(seed: u64) -> Self {
        let network = MemoryNetwork::new(seed);
        let recorded_values = RecordedValues::default();
        let listener = network
            .create_host("server", Role::Node)
            .listen("server:1")
            .await
            .unwrap();
        let server = RpcServer::start(listener, create_router(recorded_values.clone()));
        Self {
            address: server.local_address(),
            client: RpcClient::new(network.create_host("client", Role::Client)),
            network,
            server,
            recorded_values,
        }
    }

    pub async fn record_value(&self, value: u64, delay_ms: u64, timeout: Duration) -> Result<u64> {
        self.client
            .call(&self.address, &Record { value, delay_ms }, timeout)
            .await
    }
}
