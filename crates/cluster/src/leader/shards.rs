//! Creates the shards that the map lacks. Any later map leader can continue after any step.
//!
//! Invariant: a shard starts in a term that supersedes every group that may have had its id: that of an
//! abandoned plan, or one that a restored map has forgotten.

use futures::future::{join_all, try_join_all};
use shinglefs_protocol::cluster::NodeLiveness;
use shinglefs_protocol::{Error, GroupId, NodeId, Result, ShardId};
use shinglefs_replication::{
    Group, RESTORE_TERM_MARGIN, create_replicas, initialize_group_in_term,
};

use super::commit_changes;
use crate::context::Context;
use crate::state::{MapChange, MapState};

const MAX_BATCH_SHARD_COUNT: usize = 64;

pub(super) async fn create_missing_shards(
    context: &Context,
    group: &Group<MapState>,
) -> Result<()> {
    let state = group.read(MapState::clone);
    let first_index = state.map.shards.len();
    let get_shard = |offset: usize| ShardId((first_index + offset) as u16);
    let missing_count = usize::from(state.target_shard_count).saturating_sub(first_index);
    let rpc = context.client.rpc();
    if missing_count == 0 {
        return Ok(());
    }
    let create_members = |offset: usize, voters: Vec<NodeId>| {
        let nodes: Vec<_> = (voters.into_iter())
            .filter_map(|node| Some((node, state.map.nodes.get(&node)?.address.clone())))
            .collect();
        async move { create_replicas(rpc, GroupId::Shard(get_shard(offset)), &nodes).await }
    };

    if state.planned_shards.is_empty() {
        let mut planner = context.with_monitor(|monitor, _| Ok(monitor.create_voter_planner()))?;
        let mut creations = Vec::new();
        for offset in 0..missing_count.min(MAX_BATCH_SHARD_COUNT) {
            creations.push(create_members(offset, planner.choose_voters()?));
        }
        let plans = try_join_all(creations).await?;
        return commit_changes(context, group, vec![MapChange::PlanShards(plans)]).await;
    }

    let get_first_term = |offset| {
        let min_term = state.map.get_min_term(GroupId::Shard(get_shard(offset)));
        min_term.max(state.map.get_min_term(GroupId::ClusterMap))
    };
    let initializations = (state.planned_shards.iter().enumerate()).map(|(offset, members)| {
        initialize_group_in_term(
            rpc,
            GroupId::Shard(get_shard(offset)),
            members,
            get_first_term(offset),
        )
    });
    let results = join_all(initializations).await;
    let ready_count = results.iter().take_while(|result| result.is_ok()).count();
    let mut changes: Vec<_> = (0..ready_count)
        .map(|offset| MapChange::PublishShard(get_shard(offset)))
        .collect();
    if let Some(Err(error)) = results.get(ready_count) {
        // The group gets new members. A lost one may have a log, and start the old group when it returns.
        let mut plans = state.planned_shards[ready_count..].to_vec();
        let has_lost_member = plans[0].iter().any(|member| {
            (state.map.nodes.get(&member.node))
                .is_none_or(|node| node.liveness == NodeLiveness::Lost)
        });
        if has_lost_member || matches!(error, Error::InvalidRequest { .. }) {
            let voters = context
                .with_monitor(|monitor, _| monitor.create_voter_planner().choose_voters())?;
            plans[0] = create_members(ready_count, voters).await?;
            let first_term = get_first_term(ready_count) + RESTORE_TERM_MARGIN;
            changes.push(MapChange::SetMinTerm(
                GroupId::Shard(get_shard(ready_count)),
                first_term,
            ));
            changes.push(MapChange::PlanShards(plans));
        }
    }
    if !changes.is_empty() {
        commit_changes(context, group, changes).await?;
    }
    results.into_iter().collect()
}
