//! The steps that a planner takes around a worker's task.
//!
//! A task whose `preemption` token is cancelled stops waiting for its worker and returns `Ok`.

use std::time::Duration;

use shinglefs_cluster::ClusterClient;
use shinglefs_protocol::cluster::NodeLiveness;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::maintenance::{AllocateColumn, ReplaceColumn};
use shinglefs_protocol::segment::{OLDEST_GENERATION, Segment, SegmentState, Stream};
use shinglefs_protocol::worker::{CleanSegment, RebuildColumn};
use shinglefs_protocol::{DriveId, Error, NodeId, Request, Result};
use tokio_util::sync::DropGuard;

use crate::policy::cleaning::select_generation;
use crate::query::{query_shard, seal_segment};

/// Only a lost reply reaches this, because a worker limits each step of a task.
const TASK_TIMEOUT: Duration = Duration::from_secs(900);

/// Runs a task on `node`, and gives up as soon as the cluster map shows that the node is down.
pub async fn call_worker<R: Request>(
    cluster: &ClusterClient,
    node: NodeId,
    request: R,
) -> Result<R::Response> {
    let create_error = || Error::Unavailable {
        reason: format!("the worker on {node} is down"),
    };
    let mut maps = cluster.watch_map();
    let address = cluster
        .get_map()
        .nodes
        .get(&node)
        .ok_or_else(create_error)?
        .address
        .clone();
    let failure = maps.wait_for(|map| {
        map.nodes
            .get(&node)
            .is_none_or(|info| info.liveness != NodeLiveness::Up)
    });
    tokio::select! {
        biased;
        result = cluster.rpc().call(&address, &request, TASK_TIMEOUT) => result,
        _ = failure => Err(create_error()),
    }
}

pub async fn clean_segment(
    cluster: ClusterClient,
    node: NodeId,
    segment: Segment,
    free_segment_count: u64,
    class: IoClass,
    preemption: DropGuard,
) -> Result<()> {
    // All open survivors share one destination, so that each task removes one unwritten tail.
    let generation = match (segment.state, segment.stream) {
        (SegmentState::Shared, Stream::Survivor(_)) => OLDEST_GENERATION,
        _ => select_generation(segment.stream, free_segment_count),
    };
    let layout = seal_segment(&cluster, segment).await?.layout;
    let request = CleanSegment {
        layout,
        generation,
        class,
    };
    let call = call_worker(&cluster, node, request);
    (preemption.token().run_until_cancelled(call).await).unwrap_or(Ok(()))
}

pub async fn rebuild_column(
    cluster: ClusterClient,
    segment: Segment,
    column: u8,
    excluded_drives: Vec<DriveId>,
    class: IoClass,
    preemption: DropGuard,
) -> Result<()> {
    let row = seal_segment(&cluster, segment).await?;
    let is_damaged = row.is_column_damaged(column);
    let (layout, block_count) = (row.layout, row.committed_block_count);
    let (segment, source) = (layout.id, layout.columns[usize::from(column)]);
    let destination = query_shard(
        &cluster,
        AllocateColumn {
            segment,
            column,
            excluded_drives,
        },
    )
    .await?;
    let result = match cluster.get_map().find_drive_node(destination.drive) {
        Some((node, _)) => {
            let request = RebuildColumn {
                layout,
                column,
                block_count,
                destination,
                is_damaged,
                class,
            };
            let call = call_worker(&cluster, node, request);
            preemption.token().run_until_cancelled(call).await
        }
        None => Some(Err(Error::Unavailable {
            reason: format!("the cluster map lacks {}", destination.drive),
        })),
    };
    // The column is not at `destination`, so that source makes the shard release the zone.
    let (source, loss) = match &result {
        Some(Ok(loss)) => (source, loss.clone()),
        _ => (destination, Default::default()),
    };
    let is_replaced = query_shard(
        &cluster,
        ReplaceColumn {
            segment,
            column,
            source,
            destination,
            loss,
        },
    )
    .await?;
    let is_preempted = result.transpose()?.is_none();
    if is_replaced || is_preempted {
        return Ok(());
    }
    let reason = format!("the shard refused {destination:?} for column {column} of {segment}");
    Err(Error::Unavailable { reason })
}
