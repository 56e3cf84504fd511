//! Calls over a network without faults.

use bytes::Bytes;
use futures::future::join_all;
use shinglefs_protocol::share::Requester;
use shinglefs_protocol::{Error, FileError, Role};
use shinglefs_rpc::{
    MAX_PAYLOAD_BYTES, MemoryNetwork, Network, Router, RpcClient, RpcServer, get_requester,
    run_for_requester,
};
use tokio::time::Duration;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn call_returns_concatenated_payload() {
    let Fixture {
        client,
        address,
        server: _server,
        ..
    } = Fixture::start(1).await;
    for size_bytes in [0, 1, 16_383, 16_384, 5_000_001, MAX_PAYLOAD_BYTES] {
        let expected: Bytes = (0..size_bytes).map(|index| (index % 251) as u8).collect();
        let split = size_bytes / 3;
        let pieces = vec![
            expected.slice(..split),
            Bytes::new(),
            expected.slice(split..),
        ];
        let actual = client
            .call_with_payload(&address, &Echo(9), pieces, TIMEOUT)
            .await
            .unwrap();
        assert!(actual == (9, expected), "size_bytes={size_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn handler_runs_for_the_requester_of_its_call() {
    let (network, mut router) = (MemoryNetwork::new(1), Router::new());
    router.add::<Echo>(|_| async {
        Ok(get_requester().map_or(0, |user| u64::from(user.uid) + u64::from(user.weight.get())))
    });
    let listener = network
        .create_host("server", Role::Node)
        .listen("server:1")
        .await;
    let server = RpcServer::start(listener.unwrap(), router);
    let (client, address) = (
        RpcClient::new(network.create_host("client", Role::Client)),
        server.local_address(),
    );
    for (uid, expected) in [(Some(7), 107), (None, 0), (Some(0), 100)] {
        let call = client.call(&address, &Echo(0), TIMEOUT);
        assert_eq!(
            run_for_requester(uid.map(Requester::with_default_weight), call).await,
            Ok(expected)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn responses_reach_their_callers_out_of_order() {
    let fixture = Fixture::start(1).await;
    let calls = (0..20).map(|value| fixture.record_value(value, 100 - value, TIMEOUT));
    assert_eq!(join_all(calls).await, (0..20).map(Ok).collect::<Vec<_>>());
    assert_eq!(
        *fixture.recorded_values.lock(),
        (0..20).rev().collect::<Vec<_>>()
    );
}

#[tokio::test(start_paused = true)]
async fn requests_arrive_in_call_order_despite_latency() {
    let fixture = Fixture::start(1).await;
    fixture
        .network
        .set_latency(Duration::ZERO..=Duration::from_millis(20));
    let calls = (0..500).map(async |value| {
        tokio::time::sleep(Duration::from_millis(value)).await;
        fixture.record_value(value, 0, TIMEOUT).await.unwrap()
    });
    assert_eq!(join_all(calls).await, *fixture.recorded_values.lock());
}

#[tokio::test(start_paused = true)]
async fn server_checks_role_of_each_method() {
    let Fixture {
        network,
        address,
        server: _server,
        ..
    } = Fixture::start(1).await;
    let refuse = |method, required, actual| {
        Err(Error::Unauthorized {
            method,
            required,
            actual,
        })
    };
    for (role, expected_administer, expected_vote) in [
        (
            Role::Client,
            refuse(6, Role::Admin, Role::Client),
            refuse(7, Role::Node, Role::Client),
        ),
        (Role::Admin, Ok(()), refuse(7, Role::Node, Role::Admin)),
        (Role::Node, Ok(()), Err(FileError::NotFound.into())),
    ] {
        let client = RpcClient::new(network.create_host("caller", role));
        assert_eq!(
            client.call(&address, &Administer, TIMEOUT).await,
            expected_administer
        );
        assert_eq!(client.call(&address, &Vote, TIMEOUT).await, expected_vote);
    }
}

#[tokio::test(start_paused = true)]
async fn invalid_calls_fail_without_affecting_calls_in_flight() {
    let Fixture {
        client,
        address,
        server: _server,
        ..
    } = Fixture::start(1).await;
    let oversized = vec![Bytes::from(vec![0; MAX_PAYLOAD_BYTES + 1])];
    let skipped = vec![Bytes::from(vec![0; 100_000])];
    let (valid, large_request, large_response, unregistered) = tokio::join!(
        client.call(
            &address,
            &Record {
                value: 1,
                delay_ms: 50
            },
            TIMEOUT
        ),
        client.call_with_payload(&address, &Echo(0), oversized, TIMEOUT),
        client.call(&address, &Download(33), TIMEOUT),
        client.call_with_payload(&address, &Unregistered, skipped, TIMEOUT),
    );
    assert_eq!(valid, Ok(1));
    for (error, expected) in [
        (large_request.unwrap_err(), "payload_bytes=33554433"),
        (large_response.unwrap_err(), "payload_bytes=34603008"),
        (unregistered.unwrap_err(), "method 8 has no handler"),
    ] {
        assert!(matches!(&error, Error::InvalidRequest { reason } if reason.contains(expected)));
    }
}

#[tokio::test(start_paused = true)]
async fn handler_completes_after_caller_disconnects() {
    let fixture = Fixture::start(1).await;
    let result = fixture
        .record_value(5, 1000, Duration::from_millis(100))
        .await;
    assert_eq!(
        result,
        Err(Error::Timeout {
            address: fixture.address,
            timeout_ms: 100
        })
    );
    fixture.network.reset_connections("client");
    drop(fixture.client);
    tokio::time::sleep(TIMEOUT).await;
    assert_eq!(*fixture.recorded_values.lock(), [5]);
}

#[tokio::test(start_paused = true)]
async fn stopping_server_cancels_handlers_and_fails_calls() {
    let Fixture {
        client,
        address,
        server,
        recorded_values,
        ..
    } = Fixture::start(1).await;
    let call = client.call(
        &address,
        &Record {
            value: 1,
            delay_ms: 1000,
        },
        TIMEOUT,
    );
    let (result, ()) = tokio::join!(call, async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        server.stop().await;
    });
    assert!(
        matches!(result, Err(Error::Unreachable { .. })),
        "{result:?}"
    );
    tokio::time::sleep(TIMEOUT).await;
    assert!(recorded_values.lock().is_empty());
}

#[test]
#[should_panic(expected = "method 6 is registered for both")]
fn router_rejects_duplicate_method() {
    create_router(RecordedValues::default()).add::<Administer>(|_| async { Ok(()) });
}
