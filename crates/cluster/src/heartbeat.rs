//! A node's heartbeats to the map leader, and what the node does with the replies.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_protocol::NodeId;
use shinglefs_protocol::cluster::{ClusterMap, GroupReport, NodeLiveness, NodeMode};
use shinglefs_protocol::drive::DriveReport;
use shinglefs_replication::Candidate;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::context::Context;
use crate::leader::count_replicas;
use crate::messages::{Heartbeat, NodeReport};

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(25);
/// A smaller fraction of a drive's available zones waits for the next periodic heartbeat.
const SPACE_CHANGE_DIVISOR: u32 = 64;
/// A shorter use of a relay may follow a restart or an overload, and is not reported.
const MIN_RELAY_DURATION: Duration = Duration::from_secs(3);
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) async fn send_heartbeats(
    context: Arc<Context>,
    source: impl Fn() -> NodeReport,
    mut changed: watch::Receiver<()>,
) {
    let (client, config) = (&context.client, &context.config);
    let mut transfers = JoinSet::new();
    let mut candidate_inputs = (0, None);
    let mut last_refusal = None;
    loop {
        let start_time = Instant::now();
        changed.mark_unchanged();
        let heartbeat = create_heartbeat(&context, source());
        match timeout(config.down_timeout / 2, client.call_map_leader(&heartbeat)).await {
            Err(_) => continue,
            Ok(Err(error)) => {
                if last_refusal.as_ref() != Some(&error) {
                    tracing::error!(%error, "the map leader refuses this node");
                }
                last_refusal = Some(error);
                sleep(REFUSAL_RETRY_DELAY).await;
            }
            Ok(Ok(reply)) => {
                last_refusal = None;
                if let Some(time) = context.last_reply_time.lock().replace(Instant::now()) {
                    (context.host).record_round_trip(start_time.elapsed(), time.elapsed());
                }
                client.view().apply_update(reply.update);
                let map = client.get_map();
                if candidate_inputs != (map.version, reply.evicted_node) {
                    candidate_inputs = (map.version, reply.evicted_node);
                    for (&group, &term) in &map.min_terms {
                        context.host.record_leader_term(group, term);
                    }
                    context.host.set_cluster_map(map.clone());
                    context
                        .host
                        .set_candidates(list_candidates(&map, reply.evicted_node));
                }
                while transfers.try_join_next().is_some() {}
                if let Some((group, node)) = reply.leader_transfer {
                    let host = context.host.clone();
                    transfers.spawn(async move {
                        let result = host.transfer_leadership(group, node).await;
                        tracing::info!(%group, %node, ?result, "transferred leadership");
                    });
                }
            }
        }
        sleep(MIN_HEARTBEAT_INTERVAL).await;
        let wait_for_urgent_change = async {
            while changed.changed().await.is_ok() {
                if is_change_urgent(&heartbeat.report.drives, &source().drives) {
                    return Some(());
                }
                sleep(MIN_HEARTBEAT_INTERVAL).await;
            }
            None
        };
        tokio::select! {
            biased;
            Some(()) = wait_for_urgent_change => {}
            () = sleep_until(start_time + config.get_heartbeat_interval()) => {}
        }
    }
}

fn is_change_urgent(old: &[DriveReport], new: &[DriveReport]) -> bool {
    let get_condition = |report: &DriveReport| {
        (
            report.drive,
            report.is_failed,
            report.zone_count,
            report.stall_seconds,
            report.unverified_start_id,
        )
    };
    old.len() != new.len()
        || old.iter().zip(new).any(|(old, new)| {
            let available_count = new.empty_zone_count.saturating_sub(new.reserved_zone_count);
            get_condition(old) != get_condition(new)
                || old.empty_zone_count.abs_diff(new.empty_zone_count)
                    > available_count / SPACE_CHANGE_DIVISOR
        })
}

fn create_heartbeat(context: &Context, report: NodeReport) -> Heartbeat {
    let statuses = context.host.list_statuses();
    let led_groups = statuses
        .into_iter()
        .filter(|status| status.healthy_voter_count > 0)
        .map(|status| GroupReport {
            group: status.group,
            term: status.term,
            leader: Some(context.config.node),
            voters: status.voters,
            healthy_voter_count: status.healthy_voter_count,
            divergent_voters: status.divergent_voters,
            stall_duration: status.stall_duration,
        });
    Heartbeat {
        identity: context.get_identity(),
        known_map_version: context.client.get_map().version,
        known_tables: context.client.view().get_table_version(),
        report,
        led_groups: led_groups.collect(),
        metadata_drive_fault: context.host.find_drive_fault(),
        max_replica_count: context.host.get_max_replica_count(),
        delay_cause: context.host.find_delay_cause(),
        is_unreachable: context.host.is_unreachable(),
        relayed_addresses: (context.client.rpc()).list_relayed_addresses(MIN_RELAY_DURATION),
    }
}

fn list_candidates(map: &ClusterMap, evicted_node: Option<NodeId>) -> Vec<Candidate> {
    let replica_counts = count_replicas(map);
    (map.nodes.iter())
        .map(|(&node, info)| Candidate {
            node,
            address: info.address.clone(),
            rack: info.rack.clone(),
            is_available: info.liveness == NodeLiveness::Up
                && info.mode != NodeMode::Draining
                && Some(node) != evicted_node,
            is_in_maintenance: info.mode == NodeMode::Maintenance,
            is_draining: info.mode == NodeMode::Draining,
            is_evicted: Some(node) == evicted_node
                && info.liveness == NodeLiveness::Up
                && info.mode != NodeMode::Draining,
            replica_count: replica_counts[&node],
        })
        .collect()
}
