//! The tasks that run on a node while it leads the cluster map.
//!
//! All of their state is soft: a new leader rebuilds it from one round of heartbeats.

mod admin;
mod availability;
mod balance;
mod flapping;
mod monitor;
mod mounts;
mod problems;
mod publisher;
mod rate_limits;
mod rebuilds;
mod reservations;
mod shards;
mod status;
mod upgrade;

use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::cluster::{AdminAction, LeaderHint};
use shinglefs_protocol::version::VersionRange;
use shinglefs_protocol::{Address, GroupId, Result};
use shinglefs_replication::Group;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

pub(crate) use admin::change_cluster;
pub(crate) use balance::count_replicas;
pub use balance::{VoterPlanner, list_groups};
pub(crate) use monitor::Monitor;
use reservations::list_reservation_changes;
pub use upgrade::fetch_node_versions;
use upgrade::find_required_activation;
pub(crate) use upgrade::register_upgrade_routes;

use crate::context::Context;
use crate::messages::{AnnounceLeader, InitializeMap, create_refusal};
use crate::state::{MapChange, MapState};

const TICK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) async fn follow_leadership(context: Arc<Context>) {
    let mut replica_changes = context.groups.subscribe();
    loop {
        let follow_replica = async {
            let group = context.groups.get(GroupId::ClusterMap).ok()?;
            let mut leadership = group.watch_leadership();
            loop {
                let term = *leadership.borrow_and_update();
                tokio::select! {
                    biased;
                    result = leadership.changed() => result.ok()?,
                    Some(()) = async { lead_map(&context, &group, term?).await; None } => {}
                }
                *context.monitor.lock() = None;
            }
        };
        tokio::select! {
            biased;
            _ = replica_changes.changed() => {}
            Some(()) = follow_replica => {}
        }
        *context.monitor.lock() = None;
    }
}

/// Runs until it is dropped at the end of `term`.
async fn lead_map(context: &Arc<Context>, group: &Group<MapState>, term: u64) {
    while group.read(|state| state.map.version == 0) {
        sleep(TICK_INTERVAL).await;
    }
    tracing::info!(term, "leading the cluster map");
    let mut monitor = Monitor::new(
        context.config.clone(),
        term,
        group.read(|state| state.map.clone()),
        context.client.get_usage(),
        Instant::now(),
    );
    let fallocated_bytes = group.read(|state| state.fallocated_bytes.clone());
    monitor.add_recorded_reservations(fallocated_bytes.unwrap_or_default());
    *context.monitor.lock() = Some(monitor);
    let update_map = async {
        loop {
            if let Err(error) = run_tick(context, group).await {
                tracing::debug!(%error, "cannot update the cluster map");
            }
            sleep(TICK_INTERVAL).await;
        }
    };
    let create_shards = async {
        loop {
            if let Err(error) = shards::create_missing_shards(context, group).await {
                tracing::warn!(%error, "cannot create shards");
                sleep(context.config.down_timeout).await;
            }
            sleep(TICK_INTERVAL).await;
        }
    };
    futures::join!(update_map, create_shards, announce_leader(context, term));
}

async fn run_tick(context: &Context, group: &Group<MapState>) -> Result<()> {
    // A leader that is cut off from its quorum must not count the nodes' silence.
    group.confirm_leadership().await?;
    let (mut changes, usage) = context.with_monitor(|monitor, now| {
        let tick = TICK_INTERVAL * u32::from(monitor.has_recent_heartbeat(now));
        Ok((monitor.advance_time(tick, now), monitor.space.get_usage()))
    })?;
    changes.extend(group.read(|state| list_reservation_changes(state, &usage)));
    changes.extend(group.read(|state| find_required_activation(&state.map)));
    if changes.is_empty() {
        return Ok(());
    }
    commit_changes(context, group, changes).await
}

pub(crate) async fn commit_changes(
    context: &Context,
    group: &Group<MapState>,
    changes: Vec<MapChange>,
) -> Result<()> {
    for change in &changes {
        match change {
            MapChange::RegisterDrive(_, info) if !info.is_failed => {
                tracing::debug!(?change, "changing the cluster map");
            }
            _ => tracing::info!(?change, "changing the cluster map"),
        }
    }
    group.propose(changes).await?;
    let map = group.read(|state| state.map.clone());
    context.with_monitor(|monitor, now| {
        monitor.set_map(map, now);
        Ok(())
    })
}

async fn send_announcement(context: Arc<Context>, address: Address, term: u64) {
    let request = AnnounceLeader(LeaderHint {
        term,
        address: context.config.address.clone(),
    });
    let (client, timeout) = (&context.client, context.config.get_heartbeat_interval() * 4);
    if let Ok(Some(hint)) = client.rpc().call(&address, &request, timeout).await {
        // The next heartbeat then brings the map that makes this replica delete itself.
        client.router().apply_hint(GroupId::ClusterMap, hint);
    }
}

async fn announce_leader(context: &Arc<Context>, term: u64) {
    let mut calls = JoinSet::new();
    loop {
        let addresses = context.with_monitor(|monitor, _| Ok(monitor.list_silent_addresses()));
        for address in addresses.unwrap_or_default() {
            calls.spawn(send_announcement(context.clone(), address, term));
        }
        sleep(context.config.get_heartbeat_interval()).await;
        while calls.try_join_next().is_some() {}
    }
}

pub(crate) async fn initialize_map(context: Arc<Context>, request: InitializeMap) -> Result<bool> {
    let _guard = context.admin_lock.lock().await;
    let group = context.groups.get(GroupId::ClusterMap)?;
    group.confirm_leadership().await?;
    let map = group.read(|state| state.map.clone());
    if map.version == 0 {
        let time = context.client.environment().get_wall_time().into();
        let mut changes = vec![
            MapChange::Initialize(request),
            MapChange::SetCreationTime(time),
            MapChange::ActivateVersion(VersionRange::get_supported().max),
        ];
        // Those of an earlier filesystem with the same authority.
        let serials = context
            .host
            .get_node_record()
            .revoked_serials
            .clone()
            .into_iter();
        changes.extend(
            serials.map(|serial| MapChange::Administer(AdminAction::RevokeCertificate(serial))),
        );
        group.propose(changes).await?;
    } else if map.parameters != request.parameters {
        return Err(create_refusal(format!(
            "the nodes already have a cluster map with {:?}",
            map.parameters
        )));
    }
    Ok(map.version == 0)
}
