//! A write whose appends keep failing.

use std::time::Duration;

use shinglefs_protocol::ShardId;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::segment::Stream;
use shinglefs_segment::{SegmentWriter, WriterConfig};
use shinglefs_session::Sessions;
use shinglefs_sim::{Cluster, ClusterOptions};

/// An eighth of a runtime worker's stack, which shortens the partition that would overflow it.
const STACK_SIZE_BYTES: usize = 256 << 10;
const PARTITION_DURATION: Duration = Duration::from_secs(600);

fn write_during_partition() {
    let options = ClusterOptions {
        node_count: 6,
        client_count: 1,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    let client_index = options.node_count;
    let mut cluster = Cluster::start(11, options);
    let status = cluster.run_on_admin(async |auditor| auditor.get_status().await);
    // The client reaches only the shard's leader, so it acquires segments that it cannot write.
    let leader_index = status.groups[1].leader.unwrap().0 as usize;
    for node_index in (0..client_index).filter(|index| *index != leader_index) {
        let [node, client] = [node_index, client_index].map(|index| &cluster.hosts[index].name);
        cluster.network.partition_hosts(node, client);
    }
    let sessions = cluster.run_on_client(0, async |client| Sessions::new(client.cluster().clone()));
    let write = cluster.spawn_task(client_index, async move {
        let writer = SegmentWriter::new(sessions, WriterConfig::default());
        let pieces = vec![vec![1; 100].into()];
        let write = writer.write_pieces(ShardId(0), Stream::Staging, IoClass::Write, pieces);
        write.await.map(drop)
    });
    cluster.run_for(PARTITION_DURATION);
    assert!(!write.is_finished());
    cluster.network.heal_partitions();
    assert_eq!(cluster.wait_for_task("the write", write), Ok(()));
}

#[test]
fn retries_do_not_grow_the_stack() {
    let builder = std::thread::Builder::new().stack_size(STACK_SIZE_BYTES);
    let thread = builder.spawn(write_during_partition).unwrap();
    thread.join().unwrap();
}
