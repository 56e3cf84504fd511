//! What the replicas of one node share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::{Address, Error, NodeId, Result};
use shinglefs_rpc::RpcClient;
use tokio::sync::Semaphore;

use crate::config::ReplicationConfig;
use crate::delay::DelayMonitor;
use crate::directory::PeerDirectory;
use crate::scrub::Scrubber;
use crate::store::{FilesystemRecord, Store, StoreError};
use crate::types::Candidate;

/// Each digest of a state occupies a core.
const MAX_CONCURRENT_DIGEST_COUNT: usize = 2;

/// What all replicas of a node share.
pub(crate) struct HostContext {
    pub node: NodeId,
    pub address: Address,
    pub rpc: RpcClient,
    pub environment: Environment,
    pub config: ReplicationConfig,
    pub store: Arc<Store>,
    pub candidates: Mutex<Arc<BTreeMap<NodeId, Candidate>>>,
    pub directory: Mutex<PeerDirectory>,
    pub proposal_bytes: Semaphore,
    pub digest_permits: Semaphore,
    pub scrubber: Scrubber,
    pub delays: DelayMonitor,
}

impl HostContext {
    pub fn new(
        node: NodeId,
        address: Address,
        rpc: RpcClient,
        environment: Environment,
        config: ReplicationConfig,
        store: Arc<Store>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            address,
            rpc,
            environment,
            config,
            proposal_bytes: Semaphore::new(store.in_flight_limit_bytes as usize),
            digest_permits: Semaphore::new(MAX_CONCURRENT_DIGEST_COUNT),
            store,
            candidates: Mutex::default(),
            directory: Mutex::default(),
            scrubber: Scrubber::default(),
            delays: DelayMonitor::new(),
        })
    }

    /// Fails if a request for `node` has reached another node at its address.
    pub fn check_node(&self, node: NodeId) -> Result<()> {
        if node == self.node {
            return Ok(());
        }
        Err(Error::InvalidRequest {
            reason: format!("{} is {}, expected {node}", self.address, self.node),
        })
    }

    /// Lists the addresses that the local log of the cluster map has retired. That log may be old and a
    /// lost node may return, so a member list from the same or a later map overrides it.
    pub fn list_retired_addresses(&self) -> BTreeSet<Address> {
        let record = self.store.get_node_record();
        let directory = self.directory.lock();
        let mut addresses = directory.retired_addresses.clone();
        if let Some(FilesystemRecord { members, .. }) = &record.filesystem
            && members.map_version >= directory.logged_map_version
        {
            addresses.retain(|address| members.addresses.values().all(|other| other != address));
        }
        addresses
    }

    pub fn choose_candidate_address(&self) -> Option<Address> {
        let candidates = self.candidates.lock();
        let index = self
            .environment
            .generate_u64()
            .checked_rem(candidates.len() as u64)?;
        candidates
            .values()
            .nth(index as usize)
            .map(|candidate| candidate.address.clone())
    }

    /// Stops all replicas if `error` comes from the drive. Returns `error`.
    pub fn stop_on_drive_failure(&self, error: StoreError) -> StoreError {
        if matches!(error, StoreError::Device(_)) {
            self.store.stop(error.clone());
        }
        error
    }
}
