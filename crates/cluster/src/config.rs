//! A node's identity, and the timeouts of failure detection.

use std::time::Duration;

use shinglefs_protocol::{Address, ClusterId, NodeId};

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub cluster: ClusterId,
    pub node: NodeId,
    /// The address at which all other processes reach this node.
    pub address: Address,
    pub rack: Option<String>,
    /// Needed only to join: the map leader contacts every node that is in the map.
    pub seeds: Vec<Address>,
    /// Silence after which a node is `Down`. Heartbeats are sent six times in it.
    pub down_timeout: Duration,
    /// Silence after which a node is `Lost` and its columns are rebuilt.
    pub lost_timeout: Duration,
}

impl ClusterConfig {
    pub fn new(cluster: ClusterId, node: NodeId, address: Address, seeds: Vec<Address>) -> Self {
        Self {
            cluster,
            node,
            address,
            rack: None,
            seeds,
            down_timeout: Duration::from_millis(1500),
            lost_timeout: Duration::from_secs(600),
        }
    }

    pub(crate) fn get_heartbeat_interval(&self) -> Duration {
        self.down_timeout / 6
    }
}
