//! Calls through another server during a partial partition.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shinglefs_protocol::{
    Address, Error, FileError, Request, Role, TrafficClass, codec, define_requests,
};
use shinglefs_rpc::{MemoryNetwork, Network, RpcClient, RpcServer};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

/// The wire format of a relayed call: target, method, traffic class, body, timeout and version.
#[derive(Serialize, Deserialize)]
struct RelayCall(Address, u16, TrafficClass, Bytes, Duration, u16);

#[derive(Serialize, Deserialize)]
struct NodeRelayCall(RelayCall);

define_requests! {
    901: RelayCall => Bytes, Client, Bulk;
    903: NodeRelayCall => Bytes, Node, Bulk;
}

const DETECTION_TIME: Duration = Duration::from_secs(3);

/// Starts `server`, `relay-0` and `relay-1`, which relay only to `server`.
async fn start_servers() -> (MemoryNetwork, RpcClient, Vec<RpcServer>) {
    let (network, mut servers) = (MemoryNetwork::new(1), Vec::new());
    for name in ["server", "relay-0", "relay-1"] {
        let host = network.create_host(name, Role::Node);
        let mut router = create_router(RecordedValues::default());
        router.add_relay(RpcClient::new(host.clone()), |target| &**target == "server");
        servers.push(RpcServer::start(host.listen(name).await.unwrap(), router));
    }
    let client = RpcClient::new(network.create_host("client", Role::Client))
        .with_relays(|_| vec!["relay-0".into(), "relay-1".into()]);
    call_echo(&client).await.unwrap();
    (network, client, servers)
}

async fn call_echo(client: &RpcClient) -> Result<(), Error> {
    let (address, payload) = ("server".into(), vec!["payload".into()]);
    let reply = (client.call_with_payload(&address, &Echo(7), payload, TIMEOUT)).await?;
    assert_eq!(reply, (7, "payload".into()));
    Ok(())
}

async fn retry_echo(client: &RpcClient) -> Duration {
    let start_time = Instant::now();
    while call_echo(client).await.is_err() {}
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn calls_use_whichever_path_reaches_the_server() {
    let (network, client, _servers) = start_servers().await;
    network.partition_one_way("server", "client");
    network.isolate_host("relay-1");
    assert!(retry_echo(&client).await < DETECTION_TIME);
    network.heal_host("relay-1");
    network.isolate_host("relay-0");
    assert!(retry_echo(&client).await < 2 * DETECTION_TIME);
    network.heal_partitions();
    sleep(DETECTION_TIME).await;
    network.isolate_host("relay-1");
    assert_eq!(call_echo(&client).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn slow_handler_and_full_partition_end_no_call() {
    let (network, client, _servers) = start_servers().await;
    let result = (client.call(&"server".into(), &PointRead(20_000), TIMEOUT)).await;
    assert_eq!(result, Ok(20_000));
    for host in ["server", "client"] {
        for duration_ms in (1000..8000).step_by(70) {
            sleep(DETECTION_TIME).await;
            network.isolate_host(host);
            let heal = async {
                sleep(Duration::from_millis(duration_ms)).await;
                network.heal_partitions();
            };
            assert_eq!(tokio::join!(call_echo(&client), heal).0, Ok(()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn relay_refuses_higher_roles_further_relays_and_unknown_targets() {
    let (_network, client, _servers) = start_servers().await;
    let relay = async |target: &str, method| {
        let body = codec::encode(&Release).into();
        let call = RelayCall(
            target.into(),
            method,
            TrafficClass::Control,
            body,
            TIMEOUT,
            u16::MAX,
        );
        client.call(&"relay-0".into(), &call, TIMEOUT).await
    };
    assert!(relay("server", Release::METHOD).await.is_ok());
    for (target, method) in [
        ("server", Administer::METHOD),
        ("server", Vote::METHOD),
        ("server", RelayCall::METHOD),
        ("relay-1", Release::METHOD),
    ] {
        let message = relay(target, method).await.unwrap_err().to_string();
        assert!(message.contains("does not relay"), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_node_has_the_methods_of_nodes_relayed() {
    let (network, _client, _servers) = start_servers().await;
    for role in [Role::Client, Role::Admin, Role::Node] {
        let client = RpcClient::new(network.create_host("caller", role));
        let (target, body) = ("server".into(), codec::encode(&Vote).into());
        let call = RelayCall(
            target,
            Vote::METHOD,
            TrafficClass::Control,
            body,
            TIMEOUT,
            u16::MAX,
        );
        match (
            role,
            (client.call(&"relay-0".into(), &NodeRelayCall(call), TIMEOUT)).await,
        ) {
            (Role::Node, result) => assert_eq!(result, Err(FileError::NotFound.into())),
            (_, result) => assert!(matches!(result, Err(Error::Unauthorized { .. }))),
        }
    }
}

async fn start_relays(network: &MemoryNetwork, count: usize) -> (Vec<Address>, Vec<RpcServer>) {
    let mut servers = Vec::new();
    let addresses =
        Vec::from_iter((0..count).map(|index| Address::from(format!("server-{index}"))));
    for address in &addresses {
        let host = network.create_host(address, Role::Node);
        let mut router = create_router(RecordedValues::default());
        router.add_relay(RpcClient::new(host.clone()), |_| true);
        servers.push(RpcServer::start(
            host.listen(address).await.unwrap(),
            router,
        ));
    }
    (addresses, servers)
}

#[tokio::test(start_paused = true)]
async fn searches_for_relays_do_not_grow_with_the_number_of_slow_servers() {
    let network = MemoryNetwork::new(1);
    let (addresses, _servers) = start_relays(&network, 80).await;
    for address in &addresses {
        network.set_host_delay(address, Duration::from_secs(2));
    }
    let search_count = Arc::new(AtomicUsize::new(0));
    let client = RpcClient::new(network.create_host("client", Role::Client)).with_relays({
        let (search_count, candidates) = (search_count.clone(), addresses[..2].to_vec());
        move |_| {
            search_count.fetch_add(1, Ordering::Relaxed);
            candidates.clone()
        }
    });
    let calls = (addresses.iter()).map(|address| client.call(address, &PointRead(6000), TIMEOUT));
    futures::future::try_join_all(calls).await.unwrap();
    let search_count = search_count.load(Ordering::Relaxed);
    assert!(search_count < 25, "search_count={search_count}");
}

#[tokio::test(start_paused = true)]
async fn loss_on_the_callers_own_link_fails_hardly_any_call() {
    const CALL_COUNT: usize = 100;
    let network = MemoryNetwork::new(1);
    let (addresses, _servers) = start_relays(&network, 40).await;
    let candidates = addresses[..2].to_vec();
    let client = RpcClient::new(network.create_host("client", Role::Client))
        .with_relays(move |_| candidates.clone());
    let count_failures = async |address| {
        let mut failure_count = 0;
        for _ in 0..CALL_COUNT {
            // It waits as an append does in a drive's queue.
            let result = client.call(address, &PointRead(300), TIMEOUT).await;
            failure_count += usize::from(matches!(result, Err(Error::Unreachable { .. })));
        }
        failure_count
    };
    network.set_host_loss("client", 0.15);
    let counts = futures::future::join_all(addresses[2..].iter().map(count_failures)).await;
    let failure_count: usize = counts.into_iter().sum();
    println!("{failure_count} calls failed");
    assert!(failure_count <= 10, "{failure_count} calls failed");
}
