//! Runs a [`ShardLeader`] for each term in which this node leads a shard, and routes requests to it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use shinglefs_environment::Environment;
use shinglefs_protocol::file::{
    CommitWrites, Conditional, CreateInode, CreateLink, RemoveEntry, RenameEntry, SetXattr,
};
use shinglefs_protocol::lookups::WithLookups;
use shinglefs_protocol::session::{Mutation, RequestId, SessionRequest, ShardRequest};
use shinglefs_protocol::{Error, GroupId, Result, ShardId};
use shinglefs_replication::{Group, GroupSet, ReplicaHost, Verification};
use shinglefs_routing::ClusterClient;
use shinglefs_rpc::Router;
use tokio::sync::SetOnce;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::state::{Change, Operation, RequestResult, ShardState};
use crate::{MetadataConfig, ShardLeader};

/// What the service shares with its background tasks.
struct Shared {
    groups: Arc<GroupSet<ShardState>>,
    environment: Environment,
    config: MetadataConfig,
    cluster: SetOnce<ClusterClient>,
    leaders: RwLock<BTreeMap<ShardId, Arc<ShardLeader>>>,
}

pub struct MetadataService {
    shared: Arc<Shared>,
    host: Arc<ReplicaHost>,
    _supervisor: AbortOnDropHandle<()>,
}

impl MetadataService {
    /// Starts this node's shard replicas. Their leaders serve after [`Self::attach_cluster`].
    pub fn start(
        host: Arc<ReplicaHost>,
        environment: Environment,
        config: MetadataConfig,
    ) -> Arc<Self> {
        let shared = Arc::new(Shared {
            groups: host.serve_groups(|group| matches!(group, GroupId::Shard(_))),
            environment,
            config,
            cluster: SetOnce::new(),
            leaders: RwLock::default(),
        });
        let supervisor = AbortOnDropHandle::new(tokio::spawn(supervise_groups(shared.clone())));
        Arc::new(Self {
            shared,
            host,
            _supervisor: supervisor,
        })
    }

    /// Only the first call has an effect.
    pub fn attach_cluster(&self, cluster: ClusterClient) {
        let _ = self.shared.cluster.set(cluster);
    }

    pub fn replica_host(&self) -> &ReplicaHost {
        &self.host
    }

    pub fn list_led_shards(&self) -> Vec<Arc<ShardLeader>> {
        self.shared.leaders.read().values().cloned().collect()
    }

    async fn find_leader(&self, shard: ShardId) -> Result<Arc<ShardLeader>> {
        if let Some(leader) = self.shared.leaders.read().get(&shard) {
            return Ok(leader.clone());
        }
        self.shared
            .groups
            .get(GroupId::Shard(shard))?
            .confirm_leadership()
            .await?;
        Err(Error::Unavailable {
            reason: format!("the leader of {shard} is starting"),
        })
    }

    fn add_route<R, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handle: impl Fn(Arc<ShardLeader>, R) -> F + Copy + Send + Sync + 'static,
    ) where
        R: ShardRequest,
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        let service = self.clone();
        router.add::<R>(move |request: R| {
            let service = service.clone();
            async move {
                let leader = service.find_leader(request.shard()).await?;
                leader.request_rate.count_request();
                leader.run_in_term(handle(leader.clone(), request)).await
            }
        });
    }

    fn add_mutation<M, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handle: impl Fn(Arc<ShardLeader>, RequestId, M) -> F + Copy + Send + Sync + 'static,
    ) where
        M: Mutation,
        F: Future<Output = Result<RequestResult>> + Send + 'static,
    {
        self.add_route(
            router,
            move |leader, request: SessionRequest<M>| async move {
                let _slot = leader.admit_mutation(request.deadline).await?;
                let execution = handle(leader.clone(), request.id, request.mutation);
                leader.execute_mutation(request.id, execution).await
            },
        );
    }

    /// Adds [`WithLookups`] for a mutation, which `handle` executes.
    fn add_lookups<M, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handle: impl Fn(Arc<ShardLeader>, RequestId, M) -> F + Copy + Send + Sync + 'static,
    ) where
        M: Mutation,
        F: Future<Output = Result<M::Response>> + Send + 'static,
    {
        self.add_route(
            router,
            move |leader, request: SessionRequest<WithLookups<M>>| async move {
                let _slot = leader.admit_mutation(request.deadline).await?;
                let WithLookups {
                    mutation,
                    holder,
                    locations,
                } = request.mutation;
                let arrival_time = Instant::now();
                let response = handle(leader.clone(), request.id, mutation).await?;
                let lookups = leader.look_up_after_mutation(holder, &locations, arrival_time);
                Ok((response, lookups.await))
            },
        );
    }

    /// Adds a mutation that is one log entry and needs no soft state.
    fn add_change<M: Mutation>(self: &Arc<Self>, router: &mut Router, wrap: fn(M) -> Change) {
        self.add_mutation(router, move |leader, id, request| {
            leader.commit_change(id, wrap(request))
        });
    }

    fn add_operation<M: Mutation>(self: &Arc<Self>, router: &mut Router, wrap: fn(M) -> Operation) {
        self.add_mutation(router, move |leader, id, request| {
            leader.change_namespace(id, wrap(request), Vec::new(), Default::default())
        });
    }

    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        self.add_route(router, ShardLeader::open_session);
        self.add_route(router, ShardLeader::replace_sessions);
        self.add_route(router, ShardLeader::close_session);
        self.add_route(router, ShardLeader::renew_session);
        self.add_route(router, ShardLeader::list_holders);

        self.add_route(router, ShardLeader::look_up);
        self.add_route(router, ShardLeader::get_attributes);
        self.add_route(router, ShardLeader::list_directory);
        self.add_route(router, ShardLeader::wait_for_recalls);
        self.add_route(router, ShardLeader::read_directory);
        self.add_route(router, ShardLeader::read_symlink);
        self.add_route(router, ShardLeader::open_file);
        self.add_route(router, ShardLeader::get_extents);
        self.add_route(router, ShardLeader::exchange_leases);
        self.add_route(router, ShardLeader::find_changed_ranges);
        self.add_route(router, ShardLeader::list_newer_ranges);
        self.add_route(router, ShardLeader::get_xattrs);
        self.add_route(router, ShardLeader::get_batch_attributes);
        self.add_route(router, ShardLeader::find_lock_conflict);
        self.add_route(router, ShardLeader::announce_close);
        self.add_route(router, ShardLeader::reserve_inodes);
        self.add_operation::<CreateInode>(router, Operation::Create);
        self.add_lookups(router, ShardLeader::create_leased_file);
        self.add_operation(router, Operation::Clone);
        self.add_route(router, |leader, request| {
            leader.change_file(request, Change::CloneRange)
        });
        self.add_operation::<CreateLink>(router, Operation::Link);
        self.add_operation::<RemoveEntry>(router, Operation::Remove);
        self.add_operation::<RenameEntry>(router, Operation::Rename);
        self.add_mutation(router, |leader, id, removal: Conditional<RemoveEntry>| {
            let operation = Operation::Remove(removal.request);
            leader.change_namespace(id, operation, removal.expected_entries, Default::default())
        });
        self.add_lookups(
            router,
            |leader, id, rename: Conditional<RenameEntry>| async move {
                let (operation, entries) =
                    (Operation::Rename(rename.request), rename.expected_entries);
                let execution =
                    (leader.clone()).change_namespace(id, operation, entries, Default::default());
                leader.execute_mutation(id, execution).await
            },
        );
        self.add_lookups(router, |leader, id, commit: CommitWrites| async move {
            let execution = (leader.clone()).commit_change(id, Change::CommitWrites(commit));
            leader.execute_mutation(id, execution).await
        });
        self.add_route(router, |leader, request| {
            leader.change_file(request, |request| Change::SetAttributes {
                request,
                is_lease_expired: true,
            })
        });
        self.add_route(router, |leader, request| {
            leader.change_file(request, Change::ChangeRange)
        });
        self.add_change::<CommitWrites>(router, Change::CommitWrites);
        self.add_change::<SetXattr>(router, Change::SetXattr);
        self.add_mutation(router, ShardLeader::set_lock);
        self.add_mutation(router, ShardLeader::change_seals);

        self.add_route(router, ShardLeader::grant_stripe);
        self.add_route(router, ShardLeader::report_grants);
        self.add_route(router, ShardLeader::get_segment);
        self.add_route(router, ShardLeader::reserve_space);

        self.add_mutation(router, ShardLeader::relocate_extents);
        self.add_route(router, ShardLeader::list_live_extents);
        self.add_route(router, ShardLeader::seal_segment);
        self.add_route(router, ShardLeader::list_segments);
        self.add_route(router, ShardLeader::list_columns);
        self.add_route(router, ShardLeader::list_inodes);
        self.add_route(router, ShardLeader::find_name);
        self.add_route(router, ShardLeader::repair_namespace);
        self.add_route(router, ShardLeader::get_loss_time);
        self.add_route(router, ShardLeader::list_link_changes);
        self.add_route(router, ShardLeader::list_applied_transactions);
        self.add_route(router, ShardLeader::find_orphan_zones);
        self.add_route(router, ShardLeader::adopt_column);
        self.add_route(router, ShardLeader::report_damaged_column);
        self.add_route(router, ShardLeader::mark_extents_lost);
        self.add_route(router, ShardLeader::record_lost_blocks);
        self.add_route(router, ShardLeader::find_dependent_segment);
        self.add_route(router, ShardLeader::list_absent_zones);
        self.add_route(router, ShardLeader::allocate_column);
        self.add_route(router, ShardLeader::replace_column);

        self.add_route(router, ShardLeader::acquire_credit);
        self.add_route(router, ShardLeader::change_quota);
        self.add_route(router, ShardLeader::synchronize_quotas);
        self.add_route(router, ShardLeader::get_tree_quotas);
        self.add_route(router, ShardLeader::answer_exchange);
        self.add_route(router, ShardLeader::assign_tree);
        self.add_route(router, ShardLeader::adopt_unnamed_file);
        self.add_route(router, ShardLeader::rescan_trees);
        self.add_route(router, ShardLeader::correct_trees);
        self.add_route(router, ShardLeader::find_links);
        self.add_route(router, ShardLeader::start_link_search);
        self.add_route(router, ShardLeader::refresh_usage);
        self.add_route(router, ShardLeader::report_usage);
        self.add_route(router, ShardLeader::check_orphans);
        self.add_route(router, ShardLeader::list_inode_trees);
        self.add_route(router, ShardLeader::list_trash);
        self.add_route(router, ShardLeader::describe_trash);
        self.add_route(router, ShardLeader::list_damaged_trash);
        self.add_route(router, ShardLeader::purge_trash);
        self.add_route(router, ShardLeader::pin_segments);
        self.add_operation(router, Operation::Restore);

        self.add_route(router, ShardLeader::prepare_transaction);
        self.add_route(router, ShardLeader::finish_transaction);
        self.add_route(router, ShardLeader::get_decision);
        self.add_route(router, ShardLeader::read_entry);
        self.add_route(router, ShardLeader::find_ancestor);
    }
}

/// Keeps one `follow_leadership` task per running replica.
async fn supervise_groups(shared: Arc<Shared>) {
    let mut changes = shared.groups.subscribe();
    let mut followers: Vec<(Arc<Group<ShardState>>, AbortOnDropHandle<()>)> = Vec::new();
    loop {
        let groups = shared.groups.list();
        followers.retain(|(followed, _)| groups.iter().any(|group| Arc::ptr_eq(group, followed)));
        for group in groups {
            if !followers
                .iter()
                .any(|(followed, _)| Arc::ptr_eq(&group, followed))
            {
                let task = tokio::spawn(follow_leadership(shared.clone(), group.clone()));
                followers.push((group, AbortOnDropHandle::new(task)));
            }
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}

/// Stops and unregisters a leader when it is dropped.
struct LeaderRegistration<'a> {
    shared: &'a Shared,
    leader: Arc<ShardLeader>,
}

impl Drop for LeaderRegistration<'_> {
    fn drop(&mut self) {
        self.leader.stop();
        self.shared
            .leaders
            .write()
            .retain(|_, leader| !Arc::ptr_eq(leader, &self.leader));
    }
}

async fn follow_leadership(shared: Arc<Shared>, group: Arc<Group<ShardState>>) {
    let GroupId::Shard(shard) = group.id() else {
        return;
    };
    let cluster = shared.cluster.wait().await;
    let mut leadership = group.watch_leadership();
    let mut verification = group.watch_verification();
    let is_verified = |result: &Verification| *result == Verification::Verified;
    loop {
        let term = *leadership.borrow_and_update();
        let serve_term = async {
            let term = term?;
            verification.wait_for(is_verified).await.ok()?;
            let (environment, config) = (shared.environment.clone(), shared.config.clone());
            let leader = ShardLeader::start(
                shard,
                term,
                group.clone(),
                cluster.clone(),
                environment,
                config,
            );
            shared.leaders.write().insert(shard, leader.clone());
            let _registration = LeaderRegistration {
                shared: &shared,
                leader,
            };
            let end = verification.wait_for(|result| !is_verified(result));
            end.await.ok().map(drop)
        };
        let serve_once = async {
            serve_term.await;
            std::future::pending().await
        };
        let is_running = tokio::select! {
            biased;
            result = leadership.wait_for(|current| *current != term) => result.is_ok(),
            never = serve_once => never,
        };
        if !is_running {
            return;
        }
    }
}
