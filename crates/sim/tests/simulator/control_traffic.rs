//! The requests that a mount sends because of a delay, and not because of a call.

use std::time::Duration;

use shinglefs_client::{Access, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_path, describe_inode};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{get_seed, measure_duration, write_files};

/// Returns a cluster whose first mount has a session and a route.
fn start_cluster() -> Cluster {
    let options = ClusterOptions {
        shard_count: 1,
        ..ClusterOptions::default()
    };
    let mut cluster = Cluster::start(get_seed(), options);
    write_files(&mut cluster, &[100]);
    cluster.run_for(Duration::from_secs(15));
    cluster
}

fn count_requests(cluster: &mut Cluster, names: &[&str], run: impl FnOnce(&mut Cluster)) -> u64 {
    let sum_counts = |cluster: &Cluster| {
        names
            .iter()
            .map(|name| cluster.observer.get_event_count(name))
            .sum::<u64>()
    };
    let initial_count = sum_counts(cluster);
    run(cluster);
    sum_counts(cluster) - initial_count
}

#[test]
fn slow_replies_cause_two_probes_a_second() {
    let mut cluster = start_cluster();
    let mount = &cluster.hosts[cluster.options.node_count].name;
    (cluster.network).set_host_delay(mount, Duration::from_millis(250));
    let mut duration = Duration::ZERO;
    let probe_count = count_requests(&mut cluster, &["FindLeader", "WaitForLeader"], |cluster| {
        duration = measure_duration(cluster, |cluster| {
            cluster.run_on_client(0, async |client| {
                for name in 0..10 {
                    let inode = describe_inode(&create_path(InodeId::ROOT, format!("slow-{name}")));
                    client.create_file(inode, Access::ReadWrite).await.unwrap();
                }
            })
        });
    });
    assert!(duration > Duration::from_secs(1), "{duration:?}");
    assert!(
        probe_count <= 2 * (duration.as_secs() + 1),
        "{probe_count} probes in {duration:?}"
    );
}

#[test]
fn poll_for_recalls_causes_no_ping() {
    let mut cluster = start_cluster();
    let file = cluster.run_on_client(0, async |client| {
        let inode = describe_inode(&create_path(InodeId::ROOT, "leased"));
        let file = client.create_file(inode, Access::ReadWrite).await.unwrap();
        file.write(WritePosition::At(0), b"content").await.unwrap();
        file.sync_data().await.unwrap();
        file
    });
    let count_callbacks = |cluster: &Cluster| cluster.observer.get_event_count("RequestCallback");
    let initial_count = count_callbacks(&cluster);
    let ping_count = count_requests(&mut cluster, &["Ping"], |cluster| {
        cluster.run_for(Duration::from_secs(30))
    });
    // Each node tests its inbound path, and its ping can arrive after the start of the count.
    let max_count = count_callbacks(&cluster) - initial_count + cluster.options.node_count as u64;
    assert!(
        ping_count <= max_count,
        "{ping_count} pings, expected at most {max_count}"
    );
    cluster.run_on_client(0, async move |_| file.close().await.unwrap());
}
