//! The state of one node's cluster service.

use std::sync::Arc;

use parking_lot::Mutex;
use shinglefs_protocol::{Error, GroupId, Result};
use shinglefs_replication::{GroupSet, ReplicaHost};
use shinglefs_routing::{ClusterClient, LeaderWatch};
use tokio::time::Instant;

use crate::ClusterConfig;
use crate::leader::Monitor;
use crate::messages::NodeIdentity;
use crate::state::MapState;

/// What the tasks and the handlers of a node share.
pub(crate) struct Context {
    pub config: ClusterConfig,
    pub host: Arc<ReplicaHost>,
    pub groups: Arc<GroupSet<MapState>>,
    pub client: ClusterClient,
    pub last_reply_time: Mutex<Option<Instant>>,
    /// `Some` while this node leads an initialized cluster map.
    pub monitor: Mutex<Option<Monitor>>,
    /// Held from an administrative request's safety check until its commit.
    pub admin_lock: tokio::sync::Mutex<()>,
    pub leader_watch: LeaderWatch,
}

impl Context {
    pub fn get_identity(&self) -> NodeIdentity {
        NodeIdentity {
            cluster: self.config.cluster,
            node: self.config.node,
            address: self.config.address.clone(),
            rack: self.config.rack.clone(),
        }
    }

    /// Fails with `NotLeader` unless this node leads the cluster map.
    pub fn with_monitor<T>(
        &self,
        operation: impl FnOnce(&mut Monitor, Instant) -> Result<T>,
    ) -> Result<T> {
        let mut monitor = self.monitor.lock();
        let monitor = monitor.as_mut().ok_or(Error::NotLeader {
            group: GroupId::ClusterMap,
            leader: None,
        })?;
        operation(monitor, Instant::now())
    }
}
