//! Packs the small flushes of many mounts into shared stripes, on one node for each shard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shinglefs_protocol::cluster::NodeLiveness;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::grant::AggregateFlush;
use shinglefs_protocol::segment::{Extent, Lifetime, SegmentLease, Stream};
use shinglefs_protocol::{Result, ShardId};
use shinglefs_session::Sessions;
use tokio::sync::{Semaphore, oneshot};

use crate::{SegmentWriter, WrittenPiece};

/// Further flushes wait for one of these stripes and then share the next one.
const MAX_PENDING_STRIPE_COUNT: usize = 8;
/// A mount commits within this time, or else writes its bytes again.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

type Location = Vec<(Extent, SegmentLease)>;

struct ShardQueue {
    flushes: Mutex<Vec<(Bytes, oneshot::Sender<Result<Location>>)>>,
    stripe_permits: Semaphore,
}

pub struct FlushAggregator {
    writer: SegmentWriter,
    cell_bytes: usize,
    queues: Mutex<BTreeMap<ShardId, Arc<ShardQueue>>>,
}

impl FlushAggregator {
    pub fn new(cluster: shinglefs_cluster::ClusterClient) -> Self {
        Self {
            cell_bytes: cluster.get_map().parameters.max_cell_payload_bytes(),
            writer: SegmentWriter::new(Sessions::for_worker(cluster)),
            queues: Mutex::default(),
        }
    }

    pub async fn write_flush(&self, shard: ShardId, data: Bytes) -> Result<Location> {
        let create_queue = || {
            Arc::new(ShardQueue {
                flushes: Mutex::default(),
                stripe_permits: Semaphore::new(MAX_PENDING_STRIPE_COUNT),
            })
        };
        let queue = (self.queues.lock().entry(shard).or_insert_with(create_queue)).clone();
        let (reply, location) = oneshot::channel();
        queue.flushes.lock().push((data, reply));
        let (writer, cell_bytes) = (self.writer.clone(), self.cell_bytes);
        tokio::spawn(async move {
            let permit = queue.stripe_permits.acquire().await;
            let (pieces, replies): (Vec<Bytes>, Vec<_>) = queue.flushes.lock().drain(..).unzip();
            let stream = match pieces.iter().map(Bytes::len).sum::<usize>() < cell_bytes {
                true => Stream::Staging,
                false => Stream::Packed(Lifetime::default()),
            };
            let result = (writer.write_pieces(shard, stream, IoClass::SmallWrite, pieces)).await;
            drop(permit);
            for (index, reply) in replies.into_iter().enumerate() {
                let locate = |pieces: &Vec<WrittenPiece>| {
                    std::iter::zip(pieces[index].to_extents(0), pieces[index].list_leases())
                        .collect()
                };
                let _ = reply.send(result.as_ref().map(locate).map_err(Clone::clone));
            }
            tokio::time::sleep(COMMIT_TIMEOUT).await;
        });
        location.await.expect("each flush is answered")
    }
}

/// Returns `None` if the mount must write `pieces` itself.
pub(crate) async fn send_flush(
    sessions: &Sessions,
    shard: ShardId,
    pieces: Vec<Bytes>,
) -> Option<WrittenPiece> {
    let (cluster, session) = (
        sessions.cluster(),
        Some(sessions.wait_for_session(shard).await),
    );
    let map = cluster.get_map();
    let nodes = Vec::from_iter(
        map.nodes
            .values()
            .filter(|node| node.liveness == NodeLiveness::Up),
    );
    let address = &nodes[usize::from(shard.0).checked_rem(nodes.len())?].address;
    let request = AggregateFlush { shard };
    let (location, _) = cluster
        .rpc()
        .call_with_payload(address, &request, pieces, COMMIT_TIMEOUT)
        .await
        .ok()?;
    Some(WrittenPiece::from_location(location.into_iter().map(
        |(extent, lease)| (extent, SegmentLease { session, ..lease }),
    )))
}
