//! The handle through which mounts and nodes reach shards, drives and the map leader.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{ClusterMap, ClusterUsage, NodeLiveness};
use shinglefs_protocol::cluster_update::{ClusterUpdate, GetClusterUsage, MapUpdate};
use shinglefs_protocol::session::ShardRequest;
use shinglefs_protocol::{Address, DriveId, Error, GroupId, Request, Result, ShardId};
use shinglefs_rpc::RpcClient;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::messages::GetCurrentMap;
use crate::router::LeaderRouter;
use crate::view::{self, View};

/// How long a call to an unknown drive waits for a map that has it.
const UNKNOWN_DRIVE_TIMEOUT: Duration = Duration::from_secs(1);
const FETCH_USAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// One of them may be the second node that has failed.
const RELAY_CANDIDATE_COUNT: usize = 2;

/// A shared handle to the cached cluster map and the routes to all leaders.
#[derive(Clone)]
pub struct ClusterClient {
    shared: Arc<Shared>,
}

struct Shared {
    rpc: RpcClient,
    environment: Environment,
    view: Arc<View>,
    router: LeaderRouter,
    _poll_task: Option<AbortOnDropHandle<()>>,
}

impl ClusterClient {
    /// Waits, without a timeout, until one of `seeds` returns a cluster map that has shards.
    pub async fn connect(rpc: RpcClient, seeds: Vec<Address>, environment: Environment) -> Self {
        let view = Arc::new(View::new(&rpc));
        let poll_task = AbortOnDropHandle::new(tokio::spawn(view::poll_updates(
            view.clone(),
            rpc.clone(),
            seeds.clone(),
            environment.clone(),
        )));
        view.wait_for_shards().await;
        Self::new(rpc, None, seeds, environment, view, Some(poll_task))
    }

    /// Returns a client whose view changes only when its owner updates it.
    pub fn create_detached(
        rpc: RpcClient,
        own_address: Option<Address>,
        seeds: Vec<Address>,
        environment: Environment,
    ) -> Self {
        let view = Arc::new(View::new(&rpc));
        Self::new(rpc, own_address, seeds, environment, view, None)
    }

    /// Returns a client with its own connections and routes, which shares this one's map and summary
    /// while this one exists.
    pub fn with_rpc(&self, rpc: RpcClient) -> Self {
        let (environment, view) = (self.environment().clone(), self.shared.view.clone());
        Self::new(rpc, None, Vec::new(), environment, view, None)
    }

    pub fn view(&self) -> &View {
        &self.shared.view
    }

    pub fn router(&self) -> &LeaderRouter {
        &self.shared.router
    }

    fn new(
        rpc: RpcClient,
        own_address: Option<Address>,
        seeds: Vec<Address>,
        environment: Environment,
        view: Arc<View>,
        poll_task: Option<AbortOnDropHandle<()>>,
    ) -> Self {
        let rpc = rpc.with_relays({
            let (view, seeds, environment) = (view.clone(), seeds.clone(), environment.clone());
            move |target| {
                let is_eligible =
                    |address: &_| address != target && Some(address) != own_address.as_ref();
                choose_relay_candidates(&view.get_map(), &seeds, is_eligible, &environment)
            }
        });
        let router = LeaderRouter::new(
            rpc.clone(),
            environment.clone(),
            seeds,
            view.map.subscribe(),
        );
        Self {
            shared: Arc::new(Shared {
                rpc,
                environment,
                view,
                router,
                _poll_task: poll_task,
            }),
        }
    }

    pub fn rpc(&self) -> &RpcClient {
        &self.shared.rpc
    }

    pub fn environment(&self) -> &Environment {
        &self.shared.environment
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.shared.view.get_map()
    }

    /// Waits, without a timeout, until the cached map is as recent as the map leader's. The first map
    /// can be of any age, because it comes from any seed. Needs admin credentials.
    pub async fn refresh_map(&self) -> Result<()> {
        let map = self.call_map_leader(&GetCurrentMap).await?;
        self.view().apply_update(ClusterUpdate {
            map: Some(MapUpdate::Whole(map)),
            usage: None,
        });
        Ok(())
    }

    pub fn watch_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.shared.view.map.subscribe()
    }

    /// Returns the cached summary. Its `capacity_bytes` is zero until the first one has arrived.
    pub fn get_usage(&self) -> Arc<ClusterUsage> {
        self.shared.view.usage.borrow().clone()
    }

    /// Returns the map leader's summary, or the cached one if it does not answer within a second.
    pub async fn fetch_usage(&self) -> Arc<ClusterUsage> {
        // Only a node has tables, from its heartbeats.
        let known_tables = Some(self.view().get_table_version()).filter(|known| known.term > 0);
        let request = GetClusterUsage { known_tables };
        let fetch = self.call_map_leader(&request);
        if let Ok(Ok(usage)) = timeout(FETCH_USAGE_TIMEOUT, fetch).await {
            self.shared.view.update_usage(usage);
        }
        self.get_usage()
    }

    /// Calls the shard's leader, and retries transient errors until the future is dropped.
    pub async fn call_shard<R: ShardRequest>(&self, request: &R) -> Result<R::Response> {
        self.call_shard_tracked(request).await.0
    }

    /// Like [`Self::call_shard`], but fails with `Error::Unavailable` after `limit`.
    pub async fn call_shard_with_timeout<R: ShardRequest>(
        &self,
        request: &R,
        limit: Duration,
    ) -> Result<R::Response> {
        let group = GroupId::Shard(request.shard());
        self.call_group_with_timeout(group, request, limit).await
    }

    /// Calls the leader of `group`, and retries transient errors. Fails with `Error::Unavailable`
    /// after `limit`.
    pub async fn call_group_with_timeout<R: Request>(
        &self,
        group: GroupId,
        request: &R,
        limit: Duration,
    ) -> Result<R::Response> {
        match timeout(limit, self.shared.router.call(group, request)).await {
            Ok((result, _)) => result,
            Err(_) => Err(Error::Unavailable {
                reason: format!(
                    "the {group} did not reply to method {} within {limit:?}",
                    R::METHOD
                ),
            }),
        }
    }

    /// Like [`Self::call_shard`]. Also returns whether an earlier attempt may have been executed.
    pub async fn call_shard_tracked<R: ShardRequest>(
        &self,
        request: &R,
    ) -> (Result<R::Response>, bool) {
        let group = GroupId::Shard(request.shard());
        self.shared.router.call(group, request).await
    }

    /// Returns when a call to `shard` was last answered after a failed attempt or a change of leader.
    pub fn get_recovery_time(&self, shard: ShardId) -> Option<Instant> {
        self.shared.router.get_recovery_time(GroupId::Shard(shard))
    }

    /// Makes one attempt at the node that other requests found to lead the shard. It is for a long
    /// poll, whose delay must not start the search for another leader.
    pub async fn call_known_leader<R: ShardRequest>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        let address = self
            .shared
            .router
            .get_last_address(GroupId::Shard(request.shard()));
        self.rpc()
            .for_long_polls()
            .call(&address, request, timeout)
            .await
    }

    /// Calls the map leader, and retries transient errors until the future is dropped.
    pub async fn call_map_leader<R: Request>(&self, request: &R) -> Result<R::Response> {
        self.shared
            .router
            .call(GroupId::ClusterMap, request)
            .await
            .0
    }

    /// Makes one attempt to call the node of `drive`.
    pub async fn call_drive<R: Request>(
        &self,
        drive: DriveId,
        request: &R,
        payload: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes)> {
        (self.call_drive_with_notices(drive, request, payload, timeout, None)).await
    }

    /// See [`RpcClient::call_with_notices`].
    pub async fn call_drive_with_notices<R: Request>(
        &self,
        drive: DriveId,
        request: &R,
        payload: Vec<Bytes>,
        timeout: Duration,
        notices: Option<Arc<Notify>>,
    ) -> Result<(R::Response, Bytes)> {
        let address = self
            .resolve_drive(drive, timeout.min(UNKNOWN_DRIVE_TIMEOUT))
            .await?;
        self.rpc()
            .call_with_notices(&address, request, payload, timeout, notices)
            .await
    }

    async fn resolve_drive(&self, drive: DriveId, timeout: Duration) -> Result<Address> {
        if !self.get_map().drives.contains_key(&drive) {
            let mut receiver = self.watch_map();
            let has_drive = receiver.wait_for(|map| map.drives.contains_key(&drive));
            let _ = tokio::time::timeout(timeout, has_drive).await;
        }
        let map = self.get_map();
        match map.find_drive_node(drive) {
            Some((_, node)) => Ok(node.address.clone()),
            None => Err(Error::DriveFailed {
                drive,
                reason: format!("version {} of the cluster map lacks it", map.version),
            }),
        }
    }
}

/// A node without a map uses its `seeds`, since it may need a relay to get one.
fn choose_relay_candidates(
    map: &ClusterMap,
    seeds: &[Address],
    is_eligible: impl Fn(&Address) -> bool,
    environment: &Environment,
) -> Vec<Address> {
    (map.nodes.values())
        .filter(|node| node.liveness == NodeLiveness::Up)
        .map(|node| &node.address)
        .chain(seeds.iter().filter(|_| map.version == 0))
        .filter(|address| is_eligible(address))
        .cloned()
        .choose_multiple(&mut environment.create_generator(), RELAY_CANDIDATE_COUNT)
}
