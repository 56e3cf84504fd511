//! Data drives that return with an earlier state.

use std::time::Duration;

use shinglefs_protocol::drive::IoClass;
use shinglefs_protocol::file::CommitWrites;
use shinglefs_protocol::segment::Stream;
use shinglefs_protocol::{Error, ShardId};
use shinglefs_segment::SegmentWriter;
use shinglefs_session::Sessions;
use shinglefs_sim::{Cluster, ClusterOptions};

#[test]
fn late_commit_is_refused_if_a_drive_has_lost_its_stripe() {
    for earlier_stripe_count in 0..2 {
        let mut cluster = Cluster::start(1, ClusterOptions::default());
        let (shard, stream) = (ShardId(0), Stream::Survivor(0));
        let (sessions, writer) = cluster.run_on_client(0, async |client| {
            let sessions = Sessions::new(client.cluster().clone());
            let writer = SegmentWriter::new(sessions.clone());
            (sessions, writer)
        });
        let write_stripe = |cluster: &mut Cluster| {
            let (writer, pieces) = (writer.clone(), vec![vec![1].into()]);
            cluster.run_on_client(0, async move |_| {
                let result = writer
                    .write_pieces(shard, stream, IoClass::Clean, pieces)
                    .await;
                result.unwrap().remove(0)
            })
        };
        let _pieces = Vec::from_iter((0..earlier_stripe_count).map(|_| write_stripe(&mut cluster)));
        let nodes = &cluster.hosts[..ClusterOptions::default().node_count];
        let snapshots = Vec::from_iter(nodes.iter().map(|host| host.drives[1].take_snapshot()));
        let piece = write_stripe(&mut cluster);
        let leases = Vec::from_iter(piece.list_leases());
        let id = leases[0].segment;
        let segments = cluster.run_on_admin(async |auditor| auditor.audit_segments().await);
        let segment = segments.iter().find(|segment| segment.layout.id == id);
        let node = (cluster.get_auditor()).get_node_index(segment.unwrap().layout.columns[0]);

        cluster.kill_process(node);
        cluster.hosts[node].drives[1].restore_snapshot(&snapshots[node]);
        cluster.start_node(node);
        cluster.run_for(Duration::from_secs(5));

        let request = CommitWrites {
            shard,
            leases,
            updates: Vec::new(),
        };
        let result = cluster.run_on_client(0, async move |_| sessions.mutate(request).await);
        assert_eq!(result.err(), Some(Error::LeaseLost { segments: vec![id] }));
    }
}
