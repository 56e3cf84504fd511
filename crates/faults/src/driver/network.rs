//! Partitions the loopback network of the scenario's network namespace with nftables.
//!
//! Each node runs under a group id of its own. A packet adds its sender's bit to the connection's
//! mark, so a rule can match a connection by its two ends, whichever end opened it.

use std::process::Command;

use anyhow::Result;

use super::process::{STEP_TIMEOUT, run_command};

const FIRST_GROUP_ID: u32 = 60_000;
/// The mark of mounts and administrative commands.
const CLIENT_MARK: u32 = 1 << 30;

pub fn get_group_id(node: usize) -> u32 {
    FIRST_GROUP_ID + node as u32
}

fn run_nft(script: &str) -> Result<()> {
    run_command(Command::new("nft").arg(script), STEP_TIMEOUT)
}

pub fn install_connection_marks(node_count: usize) -> Result<()> {
    let client = (rustix::process::getegid().as_raw(), CLIENT_MARK);
    let rules: String = (0..node_count)
        .map(|node| (get_group_id(node), 1 << node))
        .chain([client])
        .map(|(group, mark)| format!("meta skgid {group} ct mark set ct mark or {mark}; "))
        .collect();
    run_nft(&format!(
        "table inet faults {{ chain marks {{ type filter hook output priority 0; {rules}}}; \
         chain partitions {{ type filter hook input priority 0; }}; }}"
    ))
}

/// Drops the packets between `node` and all other nodes, and optionally between it and the clients.
pub fn isolate_node(node: usize, includes_clients: bool) -> Result<()> {
    let mark = 1 << node;
    let peer_marks = (CLIENT_MARK - 1) & !mark | if includes_clients { CLIENT_MARK } else { 0 };
    run_nft(&format!(
        "add rule inet faults partitions ct mark and {mark} != 0 ct mark and {peer_marks} != 0 drop"
    ))
}

pub fn heal_partitions() -> Result<()> {
    run_nft("flush chain inet faults partitions")
}

pub fn break_link(first_node: usize, second_node: usize) -> Result<()> {
    let marks = 1 << first_node | 1 << second_node;
    run_nft(&format!(
        "add rule inet faults partitions ct mark and {marks} == {marks} drop"
    ))
}

/// Drops the packets to a listener. The connections that its process opens still work.
pub fn block_port(port: u16) -> Result<()> {
    run_nft(&format!(
        "add rule inet faults partitions tcp dport {port} drop"
    ))
}

fn run_tc(arguments: &str) -> Result<()> {
    run_command(Command::new("tc").args(arguments.split(' ')), STEP_TIMEOUT)
}

/// Makes all clients share one link for both directions, with a queue of 40 ms.
pub fn limit_client_rate(rate_mbit: u32) -> Result<()> {
    run_command(
        Command::new("ip").args(["link", "set", "lo", "mtu", "9000"]),
        STEP_TIMEOUT,
    )?;
    run_tc("qdisc add dev lo root handle 1: htb")?;
    run_tc(&format!(
        "class add dev lo parent 1: classid 1:10 htb rate {rate_mbit}mbit burst 128k cburst 128k quantum 60000"
    ))?;
    run_tc(&format!(
        "qdisc add dev lo parent 1:10 bfifo limit {}",
        rate_mbit * 125 * 40
    ))?;
    run_nft(&format!(
        "add rule inet faults marks ct mark and {CLIENT_MARK} != 0 meta priority set 1:10"
    ))
}

pub fn clear_client_rate() -> Result<()> {
    run_tc("qdisc delete dev lo root")
}
