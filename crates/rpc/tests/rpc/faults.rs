//! Partitions, resets and cancellation.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use shinglefs_protocol::{Error, Role};
use shinglefs_rpc::{Connection, Listener, MemoryHost, Network, RpcClient};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

struct CountingNetwork {
    host: Arc<MemoryHost>,
    connect_count: Arc<AtomicUsize>,
}

#[async_trait]
impl Network for CountingNetwork {
    async fn connect(&self, address: &str) -> std::io::Result<Connection> {
        self.connect_count.fetch_add(1, Ordering::Relaxed);
        self.host.connect(address).await
    }

    async fn listen(&self, address: &str) -> std::io::Result<Box<dyn Listener>> {
        self.host.listen(address).await
    }
}

/// Returns a fixture whose client is connected, and its number of connection attempts.
async fn start_counting_fixture() -> (Fixture, Arc<AtomicUsize>) {
    let mut fixture = Fixture::start(1).await;
    let connect_count = Arc::new(AtomicUsize::new(0));
    let host = fixture.network.create_host("client", Role::Client);
    fixture.client = RpcClient::new(Arc::new(CountingNetwork {
        host,
        connect_count: connect_count.clone(),
    }));
    fixture.record_value(0, 0, TIMEOUT).await.unwrap();
    (fixture, connect_count)
}

#[tokio::test(start_paused = true)]
async fn refused_connection_fails_all_waiting_calls_before_their_timeout() {
    let mut fixture = Fixture::start(1).await;
    fixture.address = "absent:1".into();
    let start_time = Instant::now();
    for result in join_all((0..5).map(|value| fixture.record_value(value, 0, TIMEOUT))).await {
        assert!(
            matches!(result, Err(Error::Unreachable { .. })),
            "{result:?}"
        );
    }
    assert!(start_time.elapsed() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn connect_times_out_during_isolation_and_succeeds_after_healing() {
    let fixture = Fixture::start(1).await;
    fixture.network.isolate_host("server");
    let error = fixture.record_value(1, 0, TIMEOUT).await.unwrap_err();
    assert_eq!(
        error.to_string(),
        "server:1 is unreachable: no connection within 5s"
    );
    let (result, ()) = tokio::join!(fixture.record_value(2, 0, TIMEOUT), async {
        sleep(SECOND).await;
        fixture.network.heal_host("server");
    });
    assert_eq!(result, Ok(2));
    assert_eq!(*fixture.recorded_values.lock(), [2]);
}

#[tokio::test(start_paused = true)]
async fn one_way_partition_holds_only_its_direction() {
    for (source, destination, expected) in [
        ("server", "client", &[0, 1][..]),
        ("client", "server", &[0]),
    ] {
        let (fixture, _) = start_counting_fixture().await;
        fixture.network.partition_one_way(source, destination);
        let (result, ()) = tokio::join!(fixture.record_value(1, 0, TIMEOUT), async {
            sleep(10 * SECOND).await;
            assert_eq!(*fixture.recorded_values.lock(), expected);
            fixture.network.heal_partitions();
        });
        assert_eq!(result, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn silent_connection_is_replaced_after_timeout_or_cancellation() {
    for call_timeout in [SECOND, TIMEOUT] {
        let (fixture, connect_count) = start_counting_fixture().await;
        fixture.network.partition_hosts("client", "server");
        let result = timeout(2 * SECOND, fixture.record_value(1, 0, call_timeout)).await;
        assert!(
            matches!(result, Err(_) | Ok(Err(Error::Timeout { .. }))),
            "{result:?}"
        );
        fixture.network.heal_partitions();
        assert_eq!(fixture.record_value(2, 0, TIMEOUT).await, Ok(2));
        assert_eq!(connect_count.load(Ordering::Relaxed), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn connection_that_receives_bytes_survives_timeout() {
    let (fixture, connect_count) = start_counting_fixture().await;
    let (slow, fast) = tokio::join!(
        fixture.record_value(1, 10_000, 2 * SECOND),
        fixture.record_value(2, 500, TIMEOUT)
    );
    assert!(slow.is_err() && fast.is_ok());
    assert_eq!(fixture.record_value(3, 0, TIMEOUT).await, Ok(3));
    assert_eq!(connect_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn replaced_connection_completes_its_calls() {
    let (fixture, connect_count) = start_counting_fixture().await;
    let results = tokio::join!(fixture.record_value(1, 10_000, TIMEOUT), async {
        fixture
            .record_value(2, 10_000, 2 * SECOND)
            .await
            .unwrap_err();
        fixture.record_value(3, 0, TIMEOUT).await
    });
    assert_eq!(results, (Ok(1), Ok(3)));
    assert_eq!(connect_count.load(Ordering::Relaxed), 2);
}

#[tokio::test(start_paused = true)]
async fn reset_fails_calls_in_flight_and_next_call_reconnects() {
    let fixture = Fixture::start(1).await;
    let (result, ()) = tokio::join!(fixture.record_value(1, 10_000, TIMEOUT), async {
        sleep(SECOND).await;
        fixture.network.reset_connections("server");
    });
    assert!(
        matches!(result, Err(Error::Unreachable { .. })),
        "{result:?}"
    );
    assert_eq!(fixture.record_value(2, 0, TIMEOUT).await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn cancellation_in_the_middle_of_a_frame_preserves_framing() {
    let Fixture {
        client,
        address,
        network,
        server: _server,
        ..
    } = Fixture::start(1).await;
    client.call(&address, &Echo(0), TIMEOUT).await.unwrap();
    network.partition_one_way("client", "server");
    let payload = vec![Bytes::from(vec![1; 16 << 20])];
    client
        .call_with_payload(&address, &Echo(1), payload, SECOND / 10)
        .await
        .unwrap_err();
    network.heal_partitions();
    assert_eq!(client.call(&address, &Echo(2), TIMEOUT).await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn latency_depends_only_on_seed() {
    let measure_round_trips = async |seed| {
        let fixture = Fixture::start(seed).await;
        fixture.network.set_latency(SECOND / 1000..=SECOND / 10);
        let mut round_trips = Vec::new();
        for value in 0..20 {
            let start_time = Instant::now();
            fixture.record_value(value, 0, TIMEOUT).await.unwrap();
            round_trips.push(start_time.elapsed());
        }
        round_trips
    };
    assert_eq!(measure_round_trips(3).await, measure_round_trips(3).await);
    assert_ne!(measure_round_trips(3).await, measure_round_trips(4).await);
}
