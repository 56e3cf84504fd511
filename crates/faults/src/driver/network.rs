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
