//! Processes with different ranges of protocol versions.

use shinglefs_protocol::version::VersionRange;
use shinglefs_protocol::{Result, Role};
use shinglefs_rpc::{MemoryNetwork, Network, RpcClient, RpcServer, VersionPolicy};

use crate::fixture::*;

/// The lowest and the highest supported version, and the active one or 0.
type Versions = (u16, u16, u16);

fn create_client(network: &MemoryNetwork, name: &str, versions: Versions) -> RpcClient {
    let (min, max, active_version) = versions;
    let policy = VersionPolicy::new(VersionRange { min, max });
    policy.raise_active_version(active_version);
    RpcClient::with_version_policy(network.create_host(name, Role::Node), policy)
}

async fn start_server(
    network: &MemoryNetwork,
    name: &str,
    versions: Versions,
) -> (RpcServer, VersionPolicy) {
    let listener = network.create_host(name, Role::Node).listen(name).await;
    let rpc = create_client(network, name, versions);
    let policy = rpc.version_policy().clone();
    let mut router = create_router(RecordedValues::default());
    router.set_version_policy(policy.clone());
    router.add_relay(rpc, |_| true);
    (RpcServer::start(listener.unwrap(), router), policy)
}

async fn call_echo(client: &RpcClient) -> Result<u64> {
    client.call(&"server".into(), &Echo(7), TIMEOUT).await
}

#[tokio::test(start_paused = true)]
async fn peers_connect_only_if_both_support_the_active_version() {
    for (first, second, expected_error) in [
        ((9, 9, 0), (9, 10, 0), None),
        ((9, 9, 9), (9, 10, 9), None),
        ((10, 11, 10), (9, 10, 9), None),
        // After a stop of the whole cluster, whose map has a version that neither supports.
        ((11, 12, 9), (11, 12, 9), None),
        ((9, 9, 0), (10, 11, 0), Some("upgrade the older one")),
        ((9, 9, 9), (9, 10, 10), Some("active version 10")),
        ((10, 11, 0), (9, 10, 9), Some("active version 9")),
    ] {
        for (caller, callee) in [(first, second), (second, first)] {
            let network = MemoryNetwork::new(1);
            let _server = start_server(&network, "server", callee).await;
            let result = call_echo(&create_client(&network, "client", caller)).await;
            let Some(advice) = expected_error else {
                assert_eq!(result, Ok(7), "{caller:?} calls {callee:?}");
                continue;
            };
            let [peer, own] = [callee, caller].map(|(min, max, _)| VersionRange { min, max });
            let ranges = format!("protocol version {peer}, and this process version {own};");
            let message = result.unwrap_err().to_string();
            assert!(
                message.contains(&ranges) && message.ends_with(advice),
                "{message}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn activation_ends_only_the_connections_of_old_callers() {
    let network = MemoryNetwork::new(1);
    let (_server, policy) = start_server(&network, "server", (9, 10, 9)).await;
    let old_client = create_client(&network, "old", (9, 9, 9));
    let new_client = create_client(&network, "new", (9, 10, 9));
    assert_eq!(call_echo(&new_client).await, Ok(7));
    assert_eq!(policy.get_old_request_age(), None);
    assert_eq!(call_echo(&old_client).await, Ok(7));
    assert!(policy.get_old_request_age().is_some());

    policy.raise_active_version(10);
    assert_eq!(call_echo(&new_client).await, Ok(7));
    assert!(call_echo(&old_client).await.is_err());
    let message = call_echo(&old_client).await.unwrap_err().to_string();
    assert!(message.ends_with("active version 10"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn server_refuses_old_caller_behind_a_relay_that_has_missed_the_activation() {
    let network = MemoryNetwork::new(1);
    let (_server, policy) = start_server(&network, "server", (9, 10, 9)).await;
    let _relay = start_server(&network, "relay", (9, 10, 9)).await;
    let [old_client, new_client] = [("old", 9), ("new", 10)].map(|(name, max)| {
        let client = create_client(&network, name, (9, max, 9));
        network.partition_one_way("server", name);
        client.with_relays(|_| vec!["relay".into()])
    });
    for client in [&old_client, &new_client] {
        while call_echo(client).await.is_err() {}
    }
    policy.raise_active_version(10);
    let message = call_echo(&old_client).await.unwrap_err().to_string();
    assert!(
        message.ends_with("versions up to 9, but this node needs version 10"),
        "{message}"
    );
    assert_eq!(call_echo(&new_client).await, Ok(7));
}
