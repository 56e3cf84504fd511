//! `link-fault`: delays, loses or blocks the traffic of emulated links.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use humantime::parse_duration;
use shinglefs_protocol::{NodeId, Role};
use shinglefs_rpc::SetLinkFault;

use super::list_up_nodes;
use crate::admin::{AdminArguments, call_node};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Peers {
    Mounts,
    Nodes,
}

#[derive(clap::Args)]
pub struct LinkFaultArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// The node's id [default: all nodes that are up]
    #[arg(long, value_name = "ID")]
    node: Option<u32>,
    /// Delay the requests that the node receives. On all nodes, this lengthens every round trip
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    request_delay: Duration,
    /// Delay the requests and the responses that the node receives
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    delay: Duration,
    /// Drop this share of the packets that the node receives
    #[arg(long = "loss", value_name = "PERCENT", default_value_t = 0)]
    loss_percent: u8,
    /// Block both directions between the node and these peers
    #[arg(long = "partition", value_name = "PEERS", value_delimiter = ',')]
    blocked_peers: Vec<Peers>,
    /// Block them only in the first half of each period
    #[arg(long, value_name = "DURATION", requires = "blocked_peers", value_parser = parse_duration)]
    period: Option<Duration>,
}

pub async fn run_link_fault(arguments: LinkFaultArguments) -> Result<()> {
    let get_role = |peers: &Peers| match peers {
        Peers::Mounts => Role::Client,
        Peers::Nodes => Role::Node,
    };
    let request = SetLinkFault {
        request_delay: arguments.request_delay,
        delay: arguments.delay,
        loss_percent: arguments.loss_percent,
        blocked_roles: arguments.blocked_peers.iter().map(get_role).collect(),
        period: arguments.period,
    };
    let cluster = arguments.admin.connect_to_any_seed().await?;
    let nodes = (arguments.node).map_or_else(|| list_up_nodes(&cluster), |id| vec![NodeId(id)]);
    let calls = (nodes.into_iter()).map(|node| call_node(&cluster, node, &request));
    try_join_all(calls).await.map(drop)
}
