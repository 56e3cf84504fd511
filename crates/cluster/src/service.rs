//! The cluster service of one node: its tasks and its routes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shinglefs_environment::Environment;
use shinglefs_protocol::activity::{GetActivitySummary, ListMounts, ReportActivity};
use shinglefs_protocol::cluster::{
    ChangeCluster, ClusterMap, FindLeader, GetClusterStatus, LeaderHint, PlaceColumn,
};
use shinglefs_protocol::cluster_update::{
    ClusterUpdate, GetClusterUsage, UsageUpdate, WatchCluster,
};
use shinglefs_protocol::{GroupId, Request, Result};
use shinglefs_replication::{ReplicaHost, StateMachine};
use shinglefs_routing::{
    ClusterClient, GetCurrentMap, LeaderWatch, WATCH_HOLD_TIME, WaitForLeader,
};
use shinglefs_rpc::{Router, RpcClient};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::context::Context;
use crate::leader;
use crate::messages::{
    AnnounceLeader, Heartbeat, InitializeMap, InspectNode, NodeInspection, NodeReport,
};
use crate::state::MapState;
use crate::{ClusterConfig, heartbeat, reachability};

/// A node that has not heard from the map leader for this long sends its mounts to other nodes.
const STALE_VIEW_TIMEOUT: Duration = Duration::from_secs(3);

impl Context {
    fn find_leader(&self, group: GroupId) -> Option<LeaderHint> {
        let mut statuses = self.host.list_statuses().into_iter();
        let Some(status) = statuses.find(|status| status.group == group && status.leader.is_some())
        else {
            // Any node can be the seed of a joining node.
            return (group == GroupId::ClusterMap).then(|| self.client.router().get_hint(group))?;
        };
        let address = if status.leader == Some(self.config.node) {
            self.config.address.clone()
        } else {
            self.client
                .get_map()
                .nodes
                .get(&status.leader?)?
                .address
                .clone()
        };
        Some(LeaderHint {
            term: status.term,
            address,
        })
    }

    async fn wait_for_leader(
        self: Arc<Self>,
        request: WaitForLeader,
    ) -> Result<Option<LeaderHint>> {
        let WaitForLeader {
            group,
            known_leader,
        } = request;
        let find_leader = || self.find_leader(group);
        Ok(
            match self
                .client
                .get_map()
                .get_voters(group)
                .contains(&self.config.node)
            {
                true => {
                    self.leader_watch
                        .wait_for_new_leader(group, &known_leader, find_leader)
                        .await
                }
                false => find_leader(),
            },
        )
    }

    fn is_view_current(&self) -> bool {
        (self.last_reply_time.lock()).is_some_and(|time| time.elapsed() < STALE_VIEW_TIMEOUT)
    }

    async fn watch_cluster(self: Arc<Self>, request: WatchCluster) -> Result<ClusterUpdate> {
        let view = self.client.view();
        let mut usage = view.usage.subscribe();
        tokio::select! {
            biased;
            _ = timeout(WATCH_HOLD_TIME, view.wait_for_map(request.known_map_version)) => {}
            _ = usage.changed() => {}
        }
        Ok(ClusterUpdate {
            map: view.create_map_update(request.known_map_version),
            usage: self.is_view_current().then(|| UsageUpdate {
                summary: Arc::new(self.client.get_usage().summarize_for_mount()),
                tables: None,
            }),
        })
    }

    async fn get_current_map(self: Arc<Self>) -> Result<Arc<ClusterMap>> {
        let group = self.groups.get(GroupId::ClusterMap)?;
        group.confirm_leadership().await?;
        let map = group.read(|state| state.map.clone());
        if map.version > 0 {
            // A leader without a monitor may be from before a recovery.
            self.with_monitor(|_, _| Ok(()))?;
        }
        Ok(map)
    }

    /// Keeps a restarted replica of the map from waiting for the seeds that its own log has removed.
    async fn exclude_retired_seeds(self: Arc<Self>) {
        let mut state = MapState::default();
        if let Ok((_, mut chunks)) = self.host.export_state(GroupId::ClusterMap, true).await
            && chunks.all(|chunk| state.restore_chunk(&chunk).is_ok())
        {
            let addresses = state.map.nodes.values().map(|node| &node.address);
            let addresses = addresses.chain(&self.config.seeds);
            let addresses = addresses.filter(|address| state.is_address_retired(address));
            (self.host).set_logged_map(&state.map, addresses.cloned().collect());
        }
    }

    fn inspect_node(&self) -> NodeInspection {
        let statuses = self.host.list_statuses();
        NodeInspection {
            identity: self.get_identity(),
            is_cluster_member: self.client.get_map().version > 0
                || self.host.get_min_map_term() > 0
                || statuses
                    .iter()
                    .any(|status| status.group != GroupId::ClusterMap),
            max_replica_count: self.host.get_max_replica_count(),
            metadata_drive_fault: self.host.find_drive_fault(),
            has_map_log: statuses.iter().any(|status| !status.voters.is_empty()),
        }
    }
}

/// Dropping the service ends its tasks.
pub struct ClusterService {
    context: Arc<Context>,
    tasks: Mutex<JoinSet<()>>,
}

impl ClusterService {
    pub fn start(
        host: Arc<ReplicaHost>,
        rpc: RpcClient,
        environment: Environment,
        config: ClusterConfig,
    ) -> Arc<Self> {
        host.set_seeds(config.seeds.clone());
        let context = Arc::new(Context {
            groups: host.serve_groups(|group| group == GroupId::ClusterMap),
            client: ClusterClient::create_detached(
                rpc,
                Some(config.address.clone()),
                config.seeds.clone(),
                environment,
            ),
            config,
            host,
            last_reply_time: Mutex::default(),
            monitor: Mutex::default(),
            admin_lock: tokio::sync::Mutex::default(),
            leader_watch: LeaderWatch::default(),
        });
        // Otherwise the node would follow a leader from before the last restore.
        if let term @ 1.. = context.host.get_min_map_term() {
            (context.client.view().map).send_modify(|map| {
                (Arc::make_mut(map).min_terms).insert(GroupId::ClusterMap, term);
            });
        }
        let mut tasks = JoinSet::new();
        tasks.spawn(leader::follow_leadership(context.clone()));
        tasks.spawn(context.clone().exclude_retired_seeds());
        Arc::new(Self {
            context,
            tasks: Mutex::new(tasks),
        })
    }

    /// Sends `source`'s report periodically, and early if it has changed much after a signal on `changed`.
    ///
    /// Call it once, after all drives have been started: a drive that is not reported has failed.
    pub fn start_heartbeats(
        &self,
        source: impl Fn() -> NodeReport + Send + Sync + 'static,
        changed: watch::Receiver<()>,
    ) {
        let heartbeats = heartbeat::send_heartbeats(self.context.clone(), source, changed);
        let mut tasks = self.tasks.lock();
        tasks.spawn(heartbeats);
        tasks.spawn(reachability::monitor_reachability(self.context.clone()));
    }

    /// Returns the node's client, whose map has version 0 until the first one has arrived.
    pub fn client(&self) -> &ClusterClient {
        &self.context.client
    }

    /// Waits for a cluster map, which may have no shards yet.
    pub async fn wait_for_map(&self) -> Arc<ClusterMap> {
        self.context.client.view().wait_for_map(0).await;
        self.context.client.get_map()
    }

    /// Waits for a cluster map that has shards. Maps arrive only after [`Self::start_heartbeats`].
    pub async fn wait_for_client(&self) -> ClusterClient {
        self.context.client.view().wait_for_shards().await;
        self.context.client.clone()
    }

    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        self.add_route(router, |context, request: FindLeader| {
            Ok(context.find_leader(request.group))
        });
        self.add_route(router, |context, _: InspectNode| Ok(context.inspect_node()));
        self.add_route(router, |context, AnnounceLeader(hint)| {
            let (router, group) = (context.client.router(), GroupId::ClusterMap);
            if hint.term < context.client.get_map().get_min_term(group) {
                return Ok(router.get_hint(group));
            }
            router.apply_hint(group, hint);
            Ok(None)
        });
        self.add_route(router, |context, request: Heartbeat| {
            context.with_monitor(|monitor, now| monitor.handle_heartbeat(request, now))
        });
        self.add_route(router, |context, request: PlaceColumn| {
            context
                .with_monitor(|monitor, _| monitor.columns.place_column(&monitor.space, &request))
        });
        self.add_route(router, |context, request: GetClusterUsage| {
            context.with_monitor(|monitor, now| monitor.get_usage_update(request.known_tables, now))
        });
        self.add_route(router, |context, report: ReportActivity| {
            let shares = &context.client.get_map().user_shares;
            context
                .with_monitor(|monitor, now| Ok(monitor.mounts.record_report(report, shares, now)))
        });
        self.add_route(router, |context, ListMounts { after_mount_id }| {
            context.with_monitor(|monitor, now| Ok(monitor.mounts.list_mounts(after_mount_id, now)))
        });
        self.add_route(router, |context, _: GetActivitySummary| {
            context.with_monitor(|monitor, now| Ok(monitor.mounts.get_summary(now)))
        });
        self.add_route(router, |context, _: GetClusterStatus| {
            context.with_monitor(|monitor, now| monitor.get_status(now))
        });
        leader::register_upgrade_routes(self.context.clone(), router);
        let context = self.context.clone();
        router.add(move |request: WatchCluster| context.clone().watch_cluster(request));
        let context = self.context.clone();
        router.add(move |request: WaitForLeader| context.clone().wait_for_leader(request));
        let context = self.context.clone();
        router.add(move |_: GetCurrentMap| context.clone().get_current_map());
        let context = self.context.clone();
        router.add(move |request: InitializeMap| leader::initialize_map(context.clone(), request));
        let context = self.context.clone();
        router.add(move |request: ChangeCluster| leader::change_cluster(context.clone(), request));
    }

    /// Relays calls to the nodes of the map. Call it after all other routes have been registered.
    pub fn register_relay(&self, router: &mut Router) {
        let client = self.context.client.clone();
        router.add_relay(client.rpc().clone(), move |target| {
            (client.get_map().nodes.values()).any(|node| node.address == *target)
        });
    }

    fn add_route<R: Request>(
        &self,
        router: &mut Router,
        handle: fn(&Context, R) -> Result<R::Response>,
    ) {
        let context = self.context.clone();
        router.add(move |request: R| std::future::ready(handle(&context, request)));
    }
}
