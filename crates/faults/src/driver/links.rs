//! Faults of single links and ports, each of which counts as at most one failed node.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::thread::sleep;

use anyhow::{Context, Result, ensure};
use rand::seq::IteratorRandom;

use super::harness::{Harness, log_step};
use super::network;
use super::node_faults::{NodeFault, run_fault_pair};
use super::process::STEP_TIMEOUT;
use super::scenarios::BEYOND_SESSION_TIMEOUT;

const LINK_ROUND_COUNT: usize = 4;
/// About a third of what the workload transfers without a limit.
const CLIENT_RATE_MBIT: u32 = 100;

/// Every thread must make progress, and `status` must show the fault, before it ends.
fn heal_after_progress(harness: &mut Harness) -> Result<()> {
    harness.wait_for_progress()?;
    (harness.cluster.admin()).wait_for_status(STEP_TIMEOUT, |status| status.health != "healthy")?;
    network::heal_partitions()?;
    harness.wait_until_healthy().map(drop)
}

/// In each round, two nodes that lead a group lose their link to each other.
pub fn break_leader_links(harness: &mut Harness) -> Result<()> {
    for _ in 0..LINK_ROUND_COUNT {
        let status = harness.wait_until_healthy()?;
        let shard_leaders = status.shards.iter().map(|shard| shard.leader);
        let leaders = shard_leaders.chain([status.cluster_map.leader]).flatten();
        let leaders = BTreeSet::from_iter(leaders);
        let nodes = leaders.into_iter().choose_multiple(&mut harness.random, 2);
        ensure!(nodes.len() == 2, "the nodes {nodes:?} lead all groups");
        log_step(format_args!("breaking the link between nodes {nodes:?}"));
        network::break_link(nodes[0], nodes[1])?;
        harness.sleep_random_duration(3000, 8000);
        heal_after_progress(harness)?;
    }
    Ok(())
}

/// Two nodes accept no connection for longer than a session lasts. No session may expire.
pub fn block_ports(harness: &mut Harness) -> Result<()> {
    let status = (harness.cluster.admin()).run_subcommand("status", &["--json"])?;
    let status: serde_json::Value = serde_json::from_str(&status)?;
    for node in harness.choose_victims(2)? {
        let address = status["nodes"][node]["address"].as_str();
        let address: SocketAddr = address.context("status lists no address")?.parse()?;
        log_step(format_args!("blocking the port of node {node}"));
        network::block_port(address.port())?;
    }
    sleep(BEYOND_SESSION_TIMEOUT);
    heal_after_progress(harness)
}

/// The mounts saturate their link, and then two nodes fail.
pub fn limit_mount_links(harness: &mut Harness) -> Result<()> {
    network::limit_client_rate(CLIENT_RATE_MBIT)?;
    harness.sleep_random_duration(5000, 10_000);
    harness.wait_for_progress()?;
    run_fault_pair(harness, [NodeFault::Kill, NodeFault::Pause])?;
    harness.wait_for_progress()?;
    network::clear_client_rate()
}
