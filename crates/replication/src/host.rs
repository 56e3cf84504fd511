//! The replicas of one node, and the routing of RPCs to them.
//!
//! Invariants:
//! - A node has at most one replica of a group, and only `CreateReplica` or a restore creates one.
//! - A message for any other replica id is answered with "no such replica", and so is every message
//!   while the metadata drive has failed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use shinglefs_environment::Environment;
use shinglefs_protocol::cluster::{ClusterMap, DelayCause, MetadataDriveFault};
use shinglefs_protocol::version::PROTOCOL_VERSION_10;
use shinglefs_protocol::worker::ScrubStatus;
use shinglefs_protocol::{Address, Error, GroupId, NodeId, Request, Result};
use shinglefs_rpc::{Router, RpcClient};
use shinglefs_zone::ZonedDevice;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::config::{MIN_REPORTED_STALL_DURATION, ReplicationConfig};
use crate::context::HostContext;
use crate::drive_supervisor::supervise_drive;
use crate::group::{GroupRegistry, GroupSet, GroupStatus};
use crate::messages::{
    CreateReplica, Envelope, InitializeGroup, MeasureRoundTrip, PollReplica, PollReply,
    SnapshotStep,
};
use crate::replica::Replica;
use crate::state_machine::{ErasedState, StateMachine};
use crate::store::{MarkDrives, NodeRecord, SnapshotFile, Store, StoreError, Tombstones};
use crate::supervisor::run_replica;
use crate::types::{Candidate, NULL_REPLICA, ReplicaId, SnapshotMeta};

type SupervisedReplica = (Arc<Replica>, AbortOnDropHandle<()>);
type Service = (fn(GroupId) -> bool, Arc<dyn GroupRegistry>);

fn find_registry(services: &[Service], group: GroupId) -> Option<Arc<dyn GroupRegistry>> {
    let (_, registry) = services.iter().find(|(filter, _)| filter(group))?;
    Some(registry.clone())
}

/// Dropping the host stops its replicas and all I/O on its drive.
pub struct ReplicaHost {
    /// Replaced when the drive is reopened after a failure.
    context: RwLock<Arc<HostContext>>,
    replicas: RwLock<BTreeMap<GroupId, SupervisedReplica>>,
    services: watch::Sender<Vec<Service>>,
    /// The highest term in which each group is known to have had a leader.
    leader_terms: watch::Sender<BTreeMap<GroupId, u64>>,
    /// Serializes the creation and deletion of replicas.
    life_cycle_lock: tokio::sync::Mutex<()>,
    drive_task: AbortOnDropHandle<()>,
}

impl ReplicaHost {
    /// Replays the log on `device`, a labelled metadata drive.
    ///
    /// Fails for an invalid `config`, a drive that is too small and an unknown format. A drive whose
    /// I/O fails yields a host without replicas; see [`Self::find_drive_fault`].
    pub async fn open(
        device: Arc<dyn ZonedDevice>,
        node: NodeId,
        address: Address,
        rpc: RpcClient,
        environment: Environment,
        config: ReplicationConfig,
    ) -> Result<Arc<Self>> {
        config.validate()?;
        let (store, writer) = Store::open(device.clone(), config.mark_storage.clone()).await?;
        let context = HostContext::new(node, address, rpc, environment, config, store);
        let host = Arc::new_cyclic(|host| Self {
            context: RwLock::new(context.clone()),
            replicas: RwLock::default(),
            services: watch::Sender::default(),
            leader_terms: watch::Sender::default(),
            life_cycle_lock: tokio::sync::Mutex::default(),
            drive_task: AbortOnDropHandle::new(tokio::spawn(supervise_drive(
                host.clone(),
                device,
                context,
                writer,
            ))),
        });
        host.start_stored_replicas();
        Ok(host)
    }

    pub(crate) fn get_context(&self) -> Arc<HostContext> {
        self.context.read().clone()
    }

    fn start_stored_replicas(self: &Arc<Self>) {
        for (group, replica) in self.get_context().store.list_replicas() {
            self.start_replica(group, replica, true);
        }
    }

    /// Does what a restart of the process would do, with the reopened store in `context`.
    pub(crate) async fn replace_context(self: &Arc<Self>, context: Arc<HostContext>) {
        let _guard = self.life_cycle_lock.lock().await;
        let replicas = std::mem::take(&mut *self.replicas.write());
        for (_, task) in replicas.into_values() {
            task.abort();
            drop(task.await);
        }
        {
            let mut current = self.context.write();
            *context.candidates.lock() = current.candidates.lock().clone();
            *context.directory.lock() = current.directory.lock().clone();
            let node_record = current.store.get_node_record();
            (context.store).update_node_record(|record| record.adopt(&node_record));
            (context.store).raise_min_map_term(current.store.get_min_map_term());
            (context.store).set_displayed_plan(current.store.get_displayed_plan());
            *current = context;
        }
        self.start_stored_replicas();
    }

    /// Runs the stored and later created replicas of the groups that match `filter` with state `S`.
    /// Call it once per state machine type.
    pub fn serve_groups<S: StateMachine>(&self, filter: fn(GroupId) -> bool) -> Arc<GroupSet<S>> {
        let groups = Arc::new(GroupSet::new());
        self.services
            .send_modify(|services| services.push((filter, groups.clone())));
        groups
    }

    /// Sets the nodes from which the leaders on this node choose replacement voters.
    pub fn set_candidates(&self, candidates: Vec<Candidate>) {
        let candidates = candidates
            .into_iter()
            .map(|candidate| (candidate.node, candidate));
        *self.context.read().candidates.lock() = Arc::new(candidates.collect());
    }

    /// Makes restarted replicas of the cluster map poll `seeds`, and those of shards wait for
    /// [`Self::set_cluster_map`]. Call it before [`Self::serve_groups`].
    pub fn set_seeds(&self, seeds: Vec<Address>) {
        self.context.read().directory.lock().seeds = Some(seeds);
    }

    /// Sets the `map` at the end of the local log, and the `addresses` of the nodes that are retired in
    /// it. Their silence does not block a restarted replica of the map.
    pub fn set_logged_map(&self, map: &ClusterMap, addresses: BTreeSet<Address>) {
        let context = self.context.read();
        let mut directory = context.directory.lock();
        (directory.retired_addresses, directory.logged_map_version) = (addresses, map.version);
        directory.logged_protocol_version = map.active_protocol_version;
    }

    /// Sets the map from which replicas take the addresses and the current voters of their groups.
    pub fn set_cluster_map(&self, map: Arc<ClusterMap>) {
        let context = self.context.read();
        (context.store).raise_min_map_term(map.get_min_term(GroupId::ClusterMap));
        context.directory.lock().set_map(map);
    }

    /// Returns the highest minimum term of the cluster map's group in any map, also before a restart.
    pub fn get_min_map_term(&self) -> u64 {
        self.context.read().store.get_min_map_term()
    }

    /// Deletes the replica of `group`, now or when its drive works again, if a restore has superseded it.
    pub fn record_leader_term(&self, group: GroupId, term: u64) {
        self.leader_terms.send_if_modified(|terms| {
            let known_term = terms.entry(group).or_default();
            std::mem::replace(known_term, term.max(*known_term)) < term
        });
    }

    pub fn get_node_record(&self) -> Arc<NodeRecord> {
        self.context.read().store.get_node_record()
    }

    /// Returns whether `update` has changed the record. Does not wait for the drive.
    pub fn update_node_record(&self, update: impl FnOnce(&mut NodeRecord)) -> bool {
        self.context.read().store.update_node_record(update)
    }

    /// Waits until the record is durable.
    pub async fn sync_node_record(&self) -> Result<()> {
        Ok(self.get_context().store.sync_node_record().await?)
    }

    /// Returns the data drives that may hold commit marks. `None` stands for all configured drives.
    pub fn get_mark_drives(&self) -> Option<MarkDrives> {
        self.get_context().store.get_mark_drives()
    }

    /// Records the data drives that work. `has_marks` tells whether the node needs a commit mark.
    pub fn update_mark_drives(&self, working: MarkDrives, has_marks: bool) {
        let context = self.get_context();
        // Only version 10 defines the record. A stored one proves that it is active.
        if context.directory.lock().get_protocol_version() >= PROTOCOL_VERSION_10
            || context.store.get_mark_drives().is_some()
        {
            context.store.update_mark_drives(working, has_marks);
        }
    }

    /// Includes the replicas that are still recovering.
    pub fn list_statuses(&self) -> Vec<GroupStatus> {
        Vec::from_iter(self.list_replicas().map(|replica| replica.get_status()))
    }

    pub(crate) fn list_replicas(&self) -> impl Iterator<Item = Arc<Replica>> {
        let groups = Vec::from_iter(self.replicas.read().keys().copied());
        groups
            .into_iter()
            .filter_map(|group| self.find_replica(group))
    }

    pub(crate) fn create_state(&self, group: GroupId) -> Result<Box<dyn ErasedState>> {
        let registry =
            find_registry(&self.services.borrow(), group).ok_or_else(|| Error::Unavailable {
                reason: format!("{} does not serve the {group}", self.get_context().node),
            })?;
        Ok(registry.create_state(group))
    }

    /// Like [`crate::Group::transfer_leadership`], for a group of any state machine type.
    pub async fn transfer_leadership(&self, group: GroupId, node: NodeId) -> Result<()> {
        let replica = self.find_replica(group).ok_or(Error::NotLeader {
            group,
            leader: None,
        })?;
        replica.transfer_leadership(node).await
    }

    /// Samples the node's link. `elapsed` is the time since the previous sample.
    pub fn record_round_trip(&self, round_trip: Duration, elapsed: Duration) {
        self.context
            .read()
            .delays
            .record_round_trip(round_trip, elapsed);
    }

    /// While other processes cannot call this node, it hands over every group that it leads.
    pub fn set_unreachable(&self, is_unreachable: bool) {
        self.context.read().delays.set_unreachable(is_unreachable);
    }

    pub fn is_unreachable(&self) -> bool {
        self.context.read().delays.is_unreachable()
    }

    pub fn find_delay_cause(&self) -> Option<DelayCause> {
        self.context.read().delays.find_cause()
    }

    /// Returns the number of replicas for which the metadata drive has zones.
    pub fn get_max_replica_count(&self) -> usize {
        self.context.read().store.get_max_replica_count()
    }

    /// Returns the most severe fault of the metadata drive.
    pub fn find_drive_fault(&self) -> Option<MetadataDriveFault> {
        let store = &self.get_context().store;
        let stall_duration = store.get_stall_duration();
        let is_out_of_space = (self.replicas.read().values())
            .any(|(replica, _)| replica.is_out_of_space.load(Ordering::Relaxed));
        if let Err(error) = store.check_failure() {
            let reason = error.to_string();
            Some(MetadataDriveFault::Failed { reason })
        } else if stall_duration >= MIN_REPORTED_STALL_DURATION {
            Some(MetadataDriveFault::Hung { stall_duration })
        } else if is_out_of_space || store.get_fill_ratio() >= 1.0 {
            Some(MetadataDriveFault::Full)
        } else {
            (self.get_context().scrubber.find_fault()).or_else(|| {
                let reason = store.find_mark_error()?;
                Some(MetadataDriveFault::UnusableLogMark { reason })
            })
        }
    }

    /// Starts a scrub of the metadata drive now.
    pub fn request_scrub(&self) {
        self.get_context().scrubber.request_pass();
    }

    pub fn get_scrub_status(&self) -> ScrubStatus {
        self.get_context().scrubber.get_status()
    }

    /// Stops all replicas and all I/O on the drive, even if other handles to the host remain.
    pub fn shutdown(&self) {
        self.drive_task.abort();
        self.get_context().store.stop(StoreError::Stopped);
    }

    fn start_replica(self: &Arc<Self>, group: GroupId, id: ReplicaId, is_restarted: bool) {
        let replica = Replica::new(self.get_context().clone(), group, id, is_restarted);
        let task = tokio::spawn(supervise_replica(
            Arc::downgrade(self),
            replica.clone(),
            self.services.subscribe(),
            self.leader_terms.subscribe(),
        ));
        self.replicas
            .write()
            .insert(group, (replica, AbortOnDropHandle::new(task)));
    }

    pub(crate) fn find_replica(&self, group: GroupId) -> Option<Arc<Replica>> {
        self.get_context().store.check_failure().ok()?;
        self.replicas
            .read()
            .get(&group)
            .map(|(replica, _)| replica.clone())
    }

    /// Drops the commit marks of replicas that the node no longer has.
    pub fn prune_commit_marks(&self) {
        let context = self.get_context();
        if let Some(marks) =
            (context.config.commit_marks.as_ref()).filter(|marks| !marks.is_empty())
        {
            marks.retain_replicas(|replica| {
                let result = context.store.read_log(replica, |_| ());
                !matches!(result, Err(StoreError::DeletedReplica(_)))
            });
        }
    }

    fn find_target<B>(&self, envelope: &Envelope<B>) -> Result<Option<Arc<Replica>>> {
        self.check_running()?;
        let replica = self
            .find_replica(envelope.group)
            .filter(|replica| replica.member.replica == envelope.target);
        Ok(
            replica
                .inspect(|replica| replica.suggest_peers(std::slice::from_ref(&envelope.sender))),
        )
    }

    /// A host that was shut down still has its replicas, so it must not report them as lost.
    fn check_running(&self) -> Result<()> {
        match self.get_context().store.check_failure() {
            Err(error @ StoreError::Stopped) => Err(error.into()),
            _ => Ok(()),
        }
    }

    async fn create_replica(
        self: Arc<Self>,
        CreateReplica {
            group,
            node,
            leader_term,
        }: CreateReplica,
    ) -> Result<ReplicaId> {
        let context = &self.get_context();
        context.check_node(node)?;
        let _guard = self.life_cycle_lock.lock().await;
        if let Some(replica) = self.find_replica(group) {
            // As a learner, it would pass the leader's term on to the other superseded replicas.
            if replica.is_superseded(leader_term) {
                self.record_leader_term(group, leader_term);
                let reason = format!("{node} is deleting a superseded replica of the {group}");
                return Err(Error::Unavailable { reason });
            }
            if let Some(owner) = replica.find_other_owner() {
                let reason = format!("{node} is deleting the replica of the {group} from {owner}");
                return Err(Error::Unavailable { reason });
            }
            // A removed replica on a full drive deletes itself, and a new one then takes its space.
            if context.store.is_nearly_full() {
                let reason = format!("the replica of the {group} on {node} has a full drive");
                return Err(Error::Unavailable { reason });
            }
            // A leader is about to add this replica, so it must not delete itself now.
            replica.record_leader_contact();
            return Ok(replica.member.replica);
        }
        context.store.check_failure()?;
        context.store.check_space(0)?;
        let max_count = self.get_max_replica_count();
        if context.store.count_replicas() >= max_count {
            let reason =
                format!("the metadata drive of {node} has zones for only {max_count} replicas");
            return Err(Error::Unavailable { reason });
        }
        let id = context.environment.generate_u64().max(NULL_REPLICA + 1);
        context.store.create_replica(group, id).await?;
        self.start_replica(group, id, false);
        Ok(id)
    }

    async fn delete_replica(&self, replica: &Replica) {
        let _guard = self.life_cycle_lock.lock().await;
        if self
            .get_context()
            .store
            .delete_replica(replica.member.replica)
            .await
            .is_ok()
        {
            self.replicas.write().remove(&replica.group);
        }
    }

    /// Starts replica `id` from the snapshot `file`, in place of the node's replica of `group`.
    pub(crate) async fn replace_replica(
        self: &Arc<Self>,
        group: GroupId,
        id: ReplicaId,
        meta: SnapshotMeta,
        file: Arc<SnapshotFile>,
    ) -> Result<()> {
        let _guard = self.life_cycle_lock.lock().await;
        let mut previous = self.replicas.write().remove(&group);
        if let Some((_, task)) = &mut previous {
            task.abort();
            drop(task.await);
        }
        let previous = previous.map(|(replica, _)| replica.member.replica);
        (self
            .get_context()
            .store
            .replace_replica(group, previous, id, meta, file))
        .await?;
        self.start_replica(group, id, true);
        Ok(())
    }

    fn add_replica_route<B, T, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handle: fn(Arc<Replica>, B) -> F,
    ) where
        Envelope<B>: Request<Response = Option<T>>,
        B: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let host = self.clone();
        router.add(move |envelope: Envelope<B>| {
            let replica = host.find_target(&envelope);
            async move {
                let Some(replica) = replica? else {
                    return Ok(None);
                };
                handle(replica, envelope.body).await.map(Some)
            }
        });
    }

    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        self.register_creation_routes(router);
        self.register_peer_routes(router);
    }

    /// Registers the routes by which an admin or a leader starts a replica.
    pub fn register_creation_routes(self: &Arc<Self>, router: &mut Router) {
        let host = self.clone();
        router.add(move |request: CreateReplica| host.clone().create_replica(request));
        let host = self.clone();
        router.add(move |request: InitializeGroup| host.clone().initialize_replica(request));
    }

    /// Registers the routes that the existing replicas of a group need.
    pub fn register_peer_routes(self: &Arc<Self>, router: &mut Router) {
        self.register_delegate_routes(router);
        self.add_replica_route(router, |replica, body| async move {
            replica.handle_append(body).await
        });
        self.add_replica_route(router, |replica, body| async move {
            replica.handle_vote(body).await
        });
        self.add_replica_route(router, |replica, body| async move {
            replica.handle_transfer(body).await
        });
        self.add_replica_route(router, |replica, _: MeasureRoundTrip| async move {
            replica.measure_round_trip().await
        });
        self.add_replica_route(router, |replica, body| async move {
            replica.begin_comparison(body)
        });
        self.add_replica_route(router, |replica, body| async move {
            replica.get_digest(body).await
        });
        self.add_replica_route(router, |replica, body| async move {
            replica.finish_comparison(body)
        });
        self.add_replica_route(router, |replica, body| async move {
            replica.save_commit_mark(body).await
        });
        self.add_replica_route(router, |replica, body| async move {
            replica.list_following_entries(body).await
        });

        let host = self.clone();
        router.add_with_payload(move |envelope: Envelope<SnapshotStep>, chunk: Bytes| {
            let replica = host.find_target(&envelope);
            async move {
                let Some(replica) = replica? else {
                    return Ok((None, Vec::new()));
                };
                Ok((
                    Some(replica.handle_snapshot_step(envelope.body, &chunk).await?),
                    Vec::new(),
                ))
            }
        });
        let host = self.clone();
        router.add(move |request: PollReplica| {
            let group = request.group;
            let replica = host.check_running().map(|()| host.find_replica(group));
            let context = host.get_context();
            async move {
                let report = match replica? {
                    Some(replica) => Some(replica.handle_poll(&request).await?),
                    None => None,
                };
                Ok(PollReply {
                    node: context.node,
                    address: context.address.clone(),
                    voter_addresses: context.directory.lock().list_voter_addresses(group),
                    report,
                    min_map_term: context.store.get_min_map_term(),
                    tombstones: match group {
                        GroupId::ClusterMap => context.store.get_tombstones(),
                        GroupId::Shard(_) => Tombstones::new(),
                    },
                })
            }
        });
    }
}

impl Drop for ReplicaHost {
    fn drop(&mut self) {
        self.shutdown();
    }
}

async fn supervise_replica(
    host: Weak<ReplicaHost>,
    replica: Arc<Replica>,
    mut services: watch::Receiver<Vec<Service>>,
    mut leader_terms: watch::Receiver<BTreeMap<GroupId, u64>>,
) {
    let registry = loop {
        if let Some(registry) = find_registry(&services.borrow_and_update(), replica.group) {
            break registry;
        }
        if services.changed().await.is_err() {
            return;
        }
    };
    let group = replica.group;
    let is_superseded = |terms: &BTreeMap<_, _>| {
        terms
            .get(&group)
            .is_some_and(|&term| replica.is_superseded(term))
    };
    let is_deleted = tokio::select! {
        biased;
        true = async { leader_terms.wait_for(is_superseded).await.is_ok() } => {
            tracing::warn!(%group, "deleting a replica from before a recovery");
            true
        }
        is_deleted = run_replica(&replica, &*registry) => is_deleted,
    };
    if is_deleted && let Some(host) = host.upgrade() {
        host.delete_replica(&replica).await;
    }
}
