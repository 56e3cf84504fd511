//! A client whose own link is much slower than the drives.

use std::num::NonZeroU32;
use std::time::Duration;

use shinglefs_sim::files::{generate_content, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::{get_path, measure_duration, verify_files, write_files};

const FILE_BYTES: usize = 16_000_000;
const LINK_BYTES_PER_SECOND: NonZeroU32 = NonZeroU32::new(200_000).unwrap();
/// What the link needs for the file, without its parity.
const TRANSFER_DURATION: Duration =
    Duration::from_secs(FILE_BYTES as u64 / LINK_BYTES_PER_SECOND.get() as u64);

fn start_cluster_with_slow_link(host: &str) -> Cluster {
    let mut options = ClusterOptions::default();
    options.data_geometry.zone_size_bytes = 4 << 20;
    let cluster = Cluster::start(1, options);
    cluster.network.set_host_rate(host, LINK_BYTES_PER_SECOND);
    cluster
}

#[test]
fn write_proceeds_at_the_rate_of_the_link_and_stalls_no_other_client() {
    let mut cluster = start_cluster_with_slow_link("client-0");
    let duration = measure_duration(&mut cluster, |cluster| {
        let write = cluster.spawn_on_client(0, async |client| {
            let content = generate_content(FILE_BYTES as u64, FILE_BYTES);
            write_file(&client, &get_path(FILE_BYTES), &content).await
        });
        for index in 0..20 {
            let duration = measure_duration(cluster, |cluster| {
                let result = cluster.run_on_client(1, async move |client| {
                    write_file(&client, &get_path(index), &vec![1; 1_000_000]).await
                });
                assert_eq!(result, Ok(()));
            });
            assert!(duration < Duration::from_secs(10), "{duration:?}");
            cluster.run_for(Duration::from_secs(2));
        }
        assert_eq!(cluster.wait_for_task("the slow write", write), Ok(()));
    });
    assert!(duration < TRANSFER_DURATION * 7 / 4, "{duration:?}");
    verify_files(&mut cluster, &[FILE_BYTES]);
}

#[test]
fn read_proceeds_at_the_rate_of_the_link() {
    let mut cluster = start_cluster_with_slow_link("client-1");
    write_files(&mut cluster, &[FILE_BYTES]);
    let duration = measure_duration(&mut cluster, |cluster| verify_files(cluster, &[FILE_BYTES]));
    assert!(duration < TRANSFER_DURATION * 3 / 2, "{duration:?}");
}
