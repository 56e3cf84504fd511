//! The requests that a mount sends because of a delay, and not because of a call.

use std::time::Duration;

use shinglefs_client::{Access, Client, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_directory_on, create_path, describe_inode};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::{Instant, sleep};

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

/// Returns the requests for each 100 walks, while five threads walk four directories for 10 s.
fn count_requests_of_walks(delay: Duration) -> u64 {
    let mut cluster = start_cluster();
    cluster.run_on_client(0, async |client| {
        let mut parent = InodeId::ROOT;
        for _ in 0..4 {
            parent = create_directory_on(&client, &create_path(parent, "directory"), 0).await;
        }
    });
    let mount = &cluster.hosts[cluster.options.node_count].name;
    cluster.network.set_host_delay(mount, delay);
    let mut walk_count = 0;
    let request_count = count_requests(&mut cluster, &["LookUp", "GetAttributes"], |cluster| {
        let walk_paths = async |client: Client| {
            let (end_time, mut count) = (Instant::now() + Duration::from_secs(10), 0);
            while Instant::now() < end_time {
                let mut parent = InodeId::ROOT;
                for _ in 0..4 {
                    let attributes = client.look_up(parent, "directory".into()).await.unwrap();
                    parent = attributes.inode;
                }
                sleep(
                    client
                        .cluster()
                        .environment()
                        .add_jitter(Duration::from_millis(20)),
                )
                .await;
                count += 1;
            }
            count
        };
        for task in [(); 5].map(|()| cluster.spawn_on_client(0, walk_paths)) {
            walk_count += cluster.wait_for_task("the walks", task);
        }
    });
    println!("delay={delay:?} walk_count={walk_count} request_count={request_count}");
    request_count * 100 / walk_count
}

#[test]
#[ignore = "K502 is open: a reply that takes longer than a renewal lasts renews no lease"]
fn walks_need_few_requests_however_slowly_the_shard_answers() {
    let counts =
        [1, 50, 100, 150, 250].map(|ms| count_requests_of_walks(Duration::from_millis(ms)));
    assert!(counts.iter().all(|&count| count < 100), "{counts:?}");
}
