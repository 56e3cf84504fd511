//! The tasks that run on a node while it leads the cluster map.
//!
//! All of their state is soft: a new leader rebuilds it from one round of heartbeats.

mod admin;
mod balance;
mod flapping;
mod monitor;
mod mounts;
mod problems;
mod publisher;
mod rebuilds;
mod shards;
mod status;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shinglefs_protocol::cluster::{AdminAction, LeaderHint};
use shinglefs_protocol::{Address, Error, GroupId, NodeId, Result};
use shinglefs_replication::Group;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

pub(crate) use admin::change_cluster;
pub(crate) use balance::count_replicas;
pub use balance::{VoterPlanner, list_groups};
pub(crate) use monitor::Monitor;

use crate::messages::{AnnounceLeader, AnnouncementReply, InitializeMap, InspectNode};
use crate::service::Context;
use crate::state::{MapChange, MapState};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_WARNING_INTERVAL: Duration = Duration::from_secs(10);
const MIN_ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) fn create_refusal(reason: String) -> Error {
    Error::InvalidRequest { reason }
}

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
    if !context.has_map() {
        tokio::select! {
            biased;
            () = wait_for_accepting_nodes(context, group, term) => {}
            never = transfer_leadership_after_timeout(context, group) => match never {},
        }
    }
    tracing::info!(term, "leading the cluster map");
    *context.monitor.lock() = Some(Monitor::new(
        context.config.clone(),
        term,
        group.read(|state| state.map.clone()),
        context.client.get_usage(),
        Instant::now(),
    ));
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
    let changes = context.with_monitor(|monitor, now| {
        let tick = TICK_INTERVAL * u32::from(monitor.has_recent_heartbeat(now));
        Ok(monitor.advance_time(tick, now))
    })?;
    if changes.is_empty() {
        return Ok(());
    }
    commit_changes(context, group, changes).await
}

async fn commit_changes(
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

/// Returns the node at `address` if it accepts this leader.
async fn send_announcement(context: Arc<Context>, address: Address, term: u64) -> Option<NodeId> {
    let request = AnnounceLeader(LeaderHint {
        term,
        address: context.config.address.clone(),
    });
    let (client, timeout) = (&context.client, context.config.get_heartbeat_interval() * 4);
    match client.rpc().call(&address, &request, timeout).await.ok()? {
        AnnouncementReply::Accepted(node) => Some(node),
        AnnouncementReply::Superseded(hint) => {
            // The next heartbeat then brings the map that makes this replica delete itself.
            client.router().apply_hint(GroupId::ClusterMap, hint?);
            None
        }
    }
}

/// The nodes that took part in a recovery refuse the replaced voters afterwards. So after a restart, a
/// leader publishes no map until half of its map's nodes, or half of its seeds, have accepted it.
async fn wait_for_accepting_nodes(context: &Arc<Context>, group: &Group<MapState>, term: u64) {
    let map = group.read(|state| state.map.clone());
    let seeds = BTreeSet::from_iter(context.config.seeds.clone());
    let mut addresses = seeds.clone();
    addresses.extend(map.nodes.values().map(|node| node.address.clone()));
    let wait_for_acceptance = |address: Address| async move {
        loop {
            if let Some(node) = send_announcement(context.clone(), address.clone(), term).await {
                return (address, node);
            }
            sleep(TICK_INTERVAL).await;
        }
    };
    let mut calls = FuturesUnordered::from_iter(addresses.iter().cloned().map(wait_for_acceptance));
    // A node may have changed its address while it was down.
    let mut sender_addresses = context.sender_addresses.subscribe();
    sender_addresses.mark_changed();
    let (mut accepting_nodes, mut accepting_seed_count) =
        (BTreeSet::from([context.config.node]), 0);
    while 2 * accepting_nodes.len() < map.nodes.len() && 2 * accepting_seed_count < seeds.len() {
        tokio::select! {
            biased;
            Some((address, node)) = calls.next() => {
                accepting_nodes.insert(node);
                accepting_seed_count += usize::from(seeds.contains(&address));
            }
            Ok(()) = sender_addresses.changed() => {
                for address in sender_addresses.borrow_and_update().iter() {
                    if addresses.insert(address.clone()) {
                        calls.push(wait_for_acceptance(address.clone()));
                    }
                }
            }
            () = sleep(WAIT_WARNING_INTERVAL) => {
                tracing::warn!(?accepting_nodes, accepting_seed_count, "the cluster map waits for more nodes; start them, or delete destroyed nodes from `seeds`");
            }
        }
    }
}

/// Hands over to the next voter, which may reach more nodes. The timeout doubles with each handover, so
/// that the terms of replaced voters stay far below that of a recovery.
async fn transfer_leadership_after_timeout(
    context: &Context,
    group: &Group<MapState>,
) -> Infallible {
    let (own_node, call_timeout) = (
        context.config.node,
        context.config.get_heartbeat_interval() * 4,
    );
    loop {
        let factor = 2_u32.saturating_pow(context.handover_count.load(Ordering::Relaxed));
        sleep(MIN_ACCEPTANCE_TIMEOUT * factor).await;
        context.handover_count.fetch_add(1, Ordering::Relaxed);
        let (map, mut voters) = (
            group.read(|state| state.map.clone()),
            group.get_status().voters,
        );
        voters.retain(|&voter| voter != own_node);
        voters.sort_by_key(|&voter| (voter < own_node, voter));
        for voter in voters {
            // A voter that has a map would serve without waiting for any node.
            if let Some(info) = map.nodes.get(&voter)
                && let Ok(inspection) = (context.client.rpc())
                    .call(&info.address, &InspectNode, call_timeout)
                    .await
                && inspection.identity.node == voter
                && !inspection.has_map
                && group.transfer_leadership(voter).await.is_ok()
            {
                break;
            }
        }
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
