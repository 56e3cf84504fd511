//! A write whose appends keep failing or being hedged.

use shinglefs_protocol::ShardId;
use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::segment::Stream;
use shinglefs_segment::SegmentWriter;
use shinglefs_session::Sessions;
use shinglefs_sim::{Cluster, ClusterOptions};

/// An eighth of a runtime worker's stack, which shortens the fault that would overflow it.
const STACK_SIZE_BYTES: usize = 256 << 10;
const NODE_COUNT: usize = 6;
/// An append then times out, but its drive does not fail and still binds zones.
const COMMAND_LATENCY_MS: u64 = 14_000;
/// Each is a staging stripe of three cells.
const ATTEMPT_COUNT: u64 = 400;

fn write_to_slow_drives(slow_node_count: usize) {
    let mut options = ClusterOptions {
        node_count: NODE_COUNT,
        client_count: 1,
        shard_count: 1,
        ..ClusterOptions::default()
    };
    options.data_geometry.zone_count = 2048;
    options.data_geometry.max_open_zone_count = 2048;
    let mut cluster = Cluster::start(11, options);
    let set_latency = |cluster: &Cluster, latency_ms| {
        for host in &cluster.hosts[..slow_node_count] {
            host.drives[1].pending_faults.lock().extra_latency_ms = latency_ms;
        }
    };
    set_latency(&cluster, COMMAND_LATENCY_MS);
    let sessions = cluster.run_on_client(0, async |client| Sessions::new(client.cluster().clone()));
    let write = cluster.spawn_task(NODE_COUNT, async move {
        let writer = SegmentWriter::new(sessions);
        let pieces = vec![vec![1; 100].into()];
        let write = writer.write_pieces(ShardId(0), Stream::Staging, IoClass::Write, pieces);
        write.await.map(drop)
    });
    let observer = cluster.observer.clone();
    for attempt_count in 1..=ATTEMPT_COUNT {
        cluster.wait_until("the next attempt", || {
            observer.get_event_count("AppendBlocks") >= 3 * attempt_count
        });
    }
    assert!(!write.is_finished());
    set_latency(&cluster, 0);
    assert_eq!(cluster.wait_for_task("the write", write), Ok(()));
}

#[test]
fn retries_and_hedges_do_not_grow_the_stack() {
    // With one fast column, a stripe is hedged before it fails.
    for slow_node_count in [NODE_COUNT, NODE_COUNT - 1] {
        let builder = std::thread::Builder::new().stack_size(STACK_SIZE_BYTES);
        let thread = builder.spawn(move || write_to_slow_drives(slow_node_count));
        thread.unwrap().join().unwrap();
    }
}
