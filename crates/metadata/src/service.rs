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

use crate::leader::Service;
use crate::leader::allocation::AllocationService;
use crate::leader::columns::ColumnService;
use crate::leader::context::LeaderContext;
use crate::leader::coordinator::Coordinator;
use crate::leader::credits::CreditService;
use crate::leader::drain::DrainService;
use crate::leader::leased_reads::LeasedReadService;
use crate::leader::lock_queue::LockService;
use crate::leader::mutations::MutationService;
use crate::leader::participant::IntentService;
use crate::leader::quotas::QuotaService;
use crate::leader::range_leases::RangeLeases;
use crate::leader::reads::ReadService;
use crate::leader::seals::SealService;
use crate::leader::sessions::SessionService;
use crate::leader::trash::TrashService;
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

    fn add_leader_route<R, F>(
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
                leader.context.capacity.request_rate.count_request();
                leader
                    .context
                    .run_in_term(handle(leader.clone(), request))
                    .await
            }
        });
    }

    fn add_route<S: Service, R, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handle: impl Fn(Arc<S>, R) -> F + Copy + Send + Sync + 'static,
    ) where
        R: ShardRequest,
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        self.add_leader_route(router, move |leader, request| {
            handle(S::select_from(&leader), request)
        });
    }

    fn add_mutation<S: Service, M, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handle: impl Fn(Arc<S>, RequestId, M) -> F + Copy + Send + Sync + 'static,
    ) where
        M: Mutation,
        F: Future<Output = Result<RequestResult>> + Send + 'static,
    {
        self.add_leader_route(
            router,
            move |leader, request: SessionRequest<M>| async move {
                let mutations = MutationService::select_from(&leader);
                let _slot = mutations.admit_mutation(request.deadline).await?;
                let execution = handle(S::select_from(&leader), request.id, request.mutation);
                mutations.execute_mutation(request.id, execution).await
            },
        );
    }

    /// Adds [`WithLookups`] for a mutation, which `handle` executes.
    fn add_lookups<S: Service, M, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handle: impl Fn(Arc<S>, RequestId, M) -> F + Copy + Send + Sync + 'static,
    ) where
        M: Mutation,
        F: Future<Output = Result<M::Response>> + Send + 'static,
    {
        self.add_leader_route(
            router,
            move |leader, request: SessionRequest<WithLookups<M>>| async move {
                let mutations = MutationService::select_from(&leader);
                let _slot = mutations.admit_mutation(request.deadline).await?;
                let WithLookups {
                    mutation,
                    holder,
                    locations,
                } = request.mutation;
                let arrival_time = Instant::now();
                let response = handle(S::select_from(&leader), request.id, mutation).await?;
                let reads = LeasedReadService::select_from(&leader);
                let lookups = reads.look_up_after_mutation(holder, &locations, arrival_time);
                Ok((response, lookups.await))
            },
        );
    }

    /// Adds a mutation that is one log entry and needs no soft state.
    fn add_change<M: Mutation>(self: &Arc<Self>, router: &mut Router, wrap: fn(M) -> Change) {
        self.add_mutation(
            router,
            move |mutations: Arc<MutationService>, id, request| {
                mutations.commit_change(id, wrap(request))
            },
        );
    }

    fn add_operation<M: Mutation>(self: &Arc<Self>, router: &mut Router, wrap: fn(M) -> Operation) {
        self.add_mutation(router, move |coordinator: Arc<Coordinator>, id, request| {
            coordinator.change_namespace(id, wrap(request), Vec::new(), Default::default())
        });
    }

    pub fn register_routes(self: &Arc<Self>, router: &mut Router) {
        self.add_route(router, SessionService::open_session);
        self.add_route(router, SessionService::replace_sessions);
        self.add_route(router, SessionService::close_session);
        self.add_route(router, SessionService::renew_session);
        self.add_route(router, SessionService::list_holders);
        self.add_change(router, Change::RetainRequests);

        self.add_route(router, LeasedReadService::look_up);
        self.add_route(router, LeasedReadService::get_attributes);
        self.add_route(router, LeasedReadService::list_directory);
        self.add_route(router, LeasedReadService::wait_for_recalls);
        self.add_route(router, ReadService::read_directory);
        self.add_route(router, ReadService::read_symlink);
        self.add_route(router, ReadService::open_file);
        self.add_route(router, ReadService::get_extents);
        self.add_route(router, RangeLeases::exchange_leases);
        self.add_route(router, RangeLeases::find_changed_ranges);
        self.add_route(router, RangeLeases::list_newer_ranges);
        self.add_route(router, ReadService::get_xattrs);
        self.add_route(router, ReadService::get_batch_attributes);
        self.add_route(router, LockService::find_lock_conflict);
        self.add_route(router, LockService::announce_close);
        self.add_route(router, Coordinator::reserve_inodes);
        self.add_operation::<CreateInode>(router, Operation::Create);
        self.add_lookups(router, Coordinator::create_leased_file);
        self.add_operation(router, Operation::Clone);
        self.add_route(router, |mutations: Arc<MutationService>, request| {
            mutations.change_file(request, Change::CloneRange)
        });
        self.add_operation::<CreateLink>(router, Operation::Link);
        self.add_operation::<RemoveEntry>(router, Operation::Remove);
        self.add_operation::<RenameEntry>(router, Operation::Rename);
        self.add_mutation(
            router,
            |coordinator: Arc<Coordinator>, id, removal: Conditional<RemoveEntry>| {
                let operation = Operation::Remove(removal.request);
                coordinator.change_namespace(
                    id,
                    operation,
                    removal.expected_entries,
                    Default::default(),
                )
            },
        );
        self.add_lookups(router, Coordinator::rename_entry);
        self.add_lookups(
            router,
            |mutations: Arc<MutationService>, id, commit: CommitWrites| async move {
                let execution = (mutations.clone()).commit_change(id, Change::CommitWrites(commit));
                mutations.execute_mutation(id, execution).await
            },
        );
        self.add_route(router, |mutations: Arc<MutationService>, request| {
            mutations.change_file(request, |request| Change::SetAttributes {
                request,
                is_lease_expired: true,
            })
        });
        self.add_route(router, |mutations: Arc<MutationService>, request| {
            mutations.change_file(request, Change::ChangeRange)
        });
        self.add_change::<CommitWrites>(router, Change::CommitWrites);
        self.add_change::<SetXattr>(router, Change::SetXattr);
        self.add_mutation(router, LockService::set_lock);
        self.add_mutation(router, SealService::change_seals);

        self.add_route(router, AllocationService::admit_stripe);
        self.add_route(router, AllocationService::grant_stripe);
        self.add_route(router, AllocationService::report_grants);
        self.add_route(router, ReadService::get_segment);
        self.add_route(router, AllocationService::reserve_space);

        self.add_mutation(router, MutationService::relocate_extents);
        self.add_route(router, ReadService::list_live_extents);
        self.add_route(router, AllocationService::seal_segment);
        self.add_route(router, ReadService::list_segments);
        self.add_route(router, ReadService::list_columns);
        self.add_route(router, ReadService::list_inodes);
        self.add_route(router, ReadService::find_name);
        self.add_route(router, SealService::repair_namespace);
        self.add_route(router, ReadService::get_loss_time);
        self.add_route(router, ReadService::list_link_changes);
        self.add_route(router, ReadService::list_applied_transactions);
        self.add_route(router, ColumnService::find_orphan_zones);
        self.add_route(router, ColumnService::adopt_column);
        self.add_route(router, ColumnService::report_damaged_column);
        self.add_route(router, ColumnService::mark_extents_lost);
        self.add_route(router, ColumnService::record_lost_blocks);
        self.add_route(router, DrainService::find_dependent_segment);
        self.add_route(router, ColumnService::list_absent_zones);
        self.add_route(router, ColumnService::allocate_column);
        self.add_route(router, ColumnService::replace_column);

        self.add_route(router, CreditService::acquire_credit);
        self.add_route(router, QuotaService::change_quota);
        self.add_route(router, QuotaService::synchronize_quotas);
        self.add_route(router, QuotaService::get_tree_quotas);
        self.add_route(router, QuotaService::answer_exchange);
        self.add_route(router, QuotaService::assign_tree);
        self.add_route(router, QuotaService::adopt_unnamed_file);
        self.add_route(router, QuotaService::rescan_trees);
        self.add_route(router, QuotaService::correct_trees);
        self.add_route(router, QuotaService::find_links);
        self.add_route(router, QuotaService::start_link_search);
        self.add_route(router, QuotaService::refresh_usage);
        self.add_route(router, QuotaService::report_usage);
        self.add_route(router, QuotaService::check_orphans);
        self.add_route(router, QuotaService::list_inode_trees);
        self.add_route(router, TrashService::list_trash);
        self.add_route(router, TrashService::describe_trash);
        self.add_route(router, TrashService::list_damaged_trash);
        self.add_route(router, TrashService::purge_trash);
        self.add_route(router, TrashService::pin_segments);
        self.add_operation(router, Operation::Restore);

        self.add_route(router, IntentService::prepare_transaction);
        self.add_route(router, IntentService::finish_transaction);
        self.add_route(router, Coordinator::get_decision);
        self.add_route(router, IntentService::read_entry);
        self.add_route(router, IntentService::find_ancestor);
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
        self.leader.context.end_term();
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
            let context = LeaderContext::new(
                shard,
                term,
                group.clone(),
                cluster.clone(),
                environment,
                config,
            );
            let leader = ShardLeader::start(context);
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
