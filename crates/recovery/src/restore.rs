//! Executes the plans of a recovery.
//!
//! No old replica is deleted before all five new ones are durable. After an interruption, a new plan
//! finds either the old replicas or a new one as the most recent source.

use futures::future::try_join_all;
use shinglefs_cluster::encode_map_snapshot;
use shinglefs_environment::Environment;
use shinglefs_metadata::state::SnapshotChunk;
use shinglefs_protocol::{GroupId, Request, Result};
use shinglefs_replication::Member;
use shinglefs_rpc::RpcClient;

use crate::column_locator::ColumnLocator;
use crate::messages::{
    BeginRestore, Cursor, DRIVE_SCAN_TIMEOUT, RestoreChunk, StartRestoredReplica,
    StoreRestoredReplica,
};
use crate::{GroupPlan, Source, Survey};

/// Sends each member its request, and returns the responses in the same order.
async fn call_members<R: Request>(
    rpc: &RpcClient,
    members: &[Member],
    requests: Vec<R>,
    payload: Vec<bytes::Bytes>,
) -> Result<Vec<R::Response>> {
    let mut calls = Vec::new();
    for (member, request) in members.iter().zip(&requests) {
        calls.push(rpc.call_with_payload(
            &member.address,
            request,
            payload.clone(),
            DRIVE_SCAN_TIMEOUT,
        ));
    }
    Ok(Vec::from_iter(
        try_join_all(calls)
            .await?
            .into_iter()
            .map(|(response, _)| response),
    ))
}

async fn restore_group(survey: &Survey, plan: &GroupPlan, environment: &Environment) -> Result<()> {
    let (rpc, group, term) = (&survey.rpc, plan.group, plan.term);
    let members = Vec::from_iter(plan.voters.iter().map(|&node| Member {
        replica: environment.generate_u64().max(1),
        node,
        address: survey.nodes[&node].0.address.clone(),
        max_pinned_id: None,
    }));
    let send_chunk = |cursors: Vec<Cursor>, chunk| {
        call_members(
            rpc,
            &members,
            cursors.into_iter().map(RestoreChunk).collect(),
            vec![chunk],
        )
    };
    // It can take longer than a transfer may be idle.
    let locator = match group {
        GroupId::Shard(shard) if plan.source != Source::Empty => {
            Some(ColumnLocator::scan_drives(survey, shard).await?)
        }
        _ => None,
    };
    let requests = members.iter().map(|_| BeginRestore(group)).collect();
    let mut cursors = call_members(rpc, &members, requests, Vec::new()).await?;
    if let Some(map) = plan.map.clone() {
        cursors = send_chunk(cursors, encode_map_snapshot(map).into()).await?;
    } else if let Some(locator) = locator
        && let Some(mut reader) = plan.source.open_archive(survey, group).await?
    {
        while let Some(chunk) = reader.read_chunk().await? {
            cursors = send_chunk(cursors, locator.correct_chunk(&chunk).await?.into()).await?;
        }
        if let Source::Copy(_, header) | Source::File(_, header) = &plan.source {
            let chunk = SnapshotChunk::from_loss_time(header.time);
            cursors = send_chunk(cursors, chunk.encode().into()).await?;
        }
    }
    let requests = (cursors.into_iter())
        .map(|cursor| StoreRestoredReplica {
            cursor,
            term,
            members: members.clone(),
        })
        .collect();
    let cursors = call_members(rpc, &members, requests, Vec::new()).await?;
    let requests = cursors.into_iter().map(StartRestoredReplica).collect();
    call_members(rpc, &members, requests, Vec::new())
        .await
        .map(drop)
}

/// Returns once the replicas of every group have started. Their elections follow.
pub async fn restore_groups(
    survey: &Survey,
    plans: &[GroupPlan],
    environment: &Environment,
) -> Result<()> {
    // The map is last, so that no node acts on a map with a shard that is yet to be restored.
    for plan in plans.iter().rev() {
        restore_group(survey, plan, environment).await?;
    }
    Ok(())
}
