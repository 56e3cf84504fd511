//! The steps that a planner takes around a worker's task.
//!
//! A task whose `preemption` token is cancelled stops waiting for its worker and returns `Ok`.

use std::sync::Arc;
use std::time::Duration;

use shinglefs_metadata::ShardLeader;
use shinglefs_protocol::cluster::{ClusterMap, NodeLiveness};
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::maintenance::{AllocateColumn, ReplaceColumn};
use shinglefs_protocol::segment::{OLDEST_GENERATION, Segment, SegmentState, Stream};
use shinglefs_protocol::worker::{CleanSegment, FindTask, RebuildColumn};
use shinglefs_protocol::{DriveId, Error, NodeId, PARITY_COLUMN_COUNT, Request, Result, codec};
use shinglefs_routing::ClusterClient;
use tokio::time::{sleep, timeout};
use tokio_util::sync::DropGuard;

use crate::policy::cleaning::select_generation;
use crate::query::{query_shard, seal_segment};

/// In effect none: a task takes as long as its budget requires, and its worker limits each step.
const TASK_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);
/// How often a planner asks whether a task is still running, and renews its destination.
const TASK_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// After this many checks in a row without the task, its request or its reply is lost.
const MAX_FAILED_CHECK_COUNT: u32 = 2;
/// A move has no other destination, so it outlasts the pauses of a flapping node, as an append does.
const MOVE_OUTAGE_TIMEOUT: Duration = Duration::from_secs(15);

/// Runs a task on `node`, and gives up once the cluster map has shown it as down for `outage_timeout`.
pub async fn call_worker<R: Request>(
    cluster: &ClusterClient,
    node: NodeId,
    request: R,
    outage_timeout: Duration,
) -> Result<R::Response> {
    let create_error = || Error::Unavailable {
        reason: format!("the worker on {node} is down or has lost its task"),
    };
    let mut maps = cluster.watch_map();
    let address = cluster
        .get_map()
        .nodes
        .get(&node)
        .ok_or_else(create_error)?
        .address
        .clone();
    let is_up = |map: &ClusterMap| {
        (map.nodes.get(&node)).is_some_and(|info| info.liveness == NodeLiveness::Up)
    };
    let failure = async {
        while maps.wait_for(|map| !is_up(map)).await.is_ok()
            && timeout(outage_timeout, maps.wait_for(|map| is_up(map)))
                .await
                .is_ok_and(|result| result.is_ok())
        {}
    };
    let loss = async {
        let mut failed_count = 0;
        while failed_count < MAX_FAILED_CHECK_COUNT {
            sleep(TASK_CHECK_INTERVAL).await;
            let check = FindTask {
                encoded_request: codec::encode(&request).into(),
            };
            let result = cluster
                .rpc()
                .call(&address, &check, TASK_CHECK_INTERVAL)
                .await;
            failed_count = if result == Ok(true) {
                0
            } else {
                failed_count + 1
            };
        }
    };
    tokio::select! {
        biased;
        result = cluster.rpc().call(&address, &request, TASK_TIMEOUT) => result,
        () = failure => Err(create_error()),
        () = loss => Err(create_error()),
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
    let call = call_worker(&cluster, node, request, Duration::ZERO);
    (preemption.token().run_until_cancelled(call).await).unwrap_or(Ok(()))
}

/// Without a `drive`, the map leader chooses the destination.
pub async fn rebuild_column(
    cluster: ClusterClient,
    leader: Arc<ShardLeader>,
    segment: Segment,
    column: u8,
    drive: Option<DriveId>,
    class: IoClass,
    preemption: DropGuard,
) -> Result<()> {
    let row = seal_segment(&cluster, segment).await?;
    let map = cluster.get_map();
    let erasure_count = row.count_erasures(|drive| !map.get_drive_health(drive).is_readable());
    // Wrong parity passes its CRC, so parity is copied only if it cannot be computed from the data.
    let is_decoded = row.is_column_damaged(column)
        || column >= row.layout.data_column_count() && erasure_count <= PARITY_COLUMN_COUNT;
    let (layout, block_count) = (row.layout, row.committed_block_count);
    let (segment, source) = (layout.id, layout.columns[usize::from(column)]);
    let destination = query_shard(
        &cluster,
        AllocateColumn {
            segment,
            column,
            drive,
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
                is_decoded,
                class,
            };
            let outage_timeout = drive.map_or(Duration::ZERO, |_| MOVE_OUTAGE_TIMEOUT);
            let call = call_worker(&cluster, node, request, outage_timeout);
            let renewal = async {
                loop {
                    sleep(TASK_CHECK_INTERVAL).await;
                    leader.renew_pending_column(destination);
                }
            };
            tokio::select! {
                biased;
                result = preemption.token().run_until_cancelled(call) => result,
                never = renewal => never,
            }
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
