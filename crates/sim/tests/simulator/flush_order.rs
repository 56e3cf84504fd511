//! The order in which the large files of one mount become durable, when its link is the limit.

use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_client::{Access, Client, File, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_sim::files::{create_path, describe_inode, generate_content, read_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::DeviceGeometry;
use tokio::time::{Instant, sleep};

const CELL_BYTES: usize = 32 << 10;
const STRIPE_BYTES: usize = 8 * CELL_BYTES;

/// A link sends a stripe with its parity in 50 ms.
fn start_cluster(seed: u64) -> Cluster {
    let mut options = ClusterOptions {
        node_count: 10,
        data_geometry: DeviceGeometry {
            zone_count: 64,
            zone_size_bytes: 32 * CELL_BYTES as u64,
            max_open_zone_count: 128,
        },
        link_bytes_per_second: Some(200.0 * CELL_BYTES as f64),
        max_drive_latency_ms: 0,
        max_network_latency_ms: 0,
        ..ClusterOptions::default()
    };
    options.client.write_buffer_bytes = 64 * STRIPE_BYTES;
    Cluster::start(seed, options)
}

async fn create_file(client: &Client, name: impl ToString) -> File {
    let new_inode = describe_inode(&create_path(InodeId::ROOT, name));
    (client.create_file(new_inode, Access::ReadWrite).await).unwrap()
}

#[test]
fn interleaved_files_become_durable_in_the_order_of_their_flushes() {
    for seed in 0..3 {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let contents = Vec::from_iter((0..6).map(|id| {
            generate_content(
                id,
                generator.random_range(4 * STRIPE_BYTES..5 * STRIPE_BYTES),
            )
        }));
        let mut indexes = Vec::from_iter(0..contents.len());
        indexes.shuffle(&mut generator);
        start_cluster(seed).run_on_client(0, async move |client| {
            let files = join_all((0..contents.len()).map(|name| create_file(&client, name))).await;
            let start_time = Instant::now();
            for offset in (0..5 * STRIPE_BYTES).step_by(CELL_BYTES) {
                for (file, content) in files.iter().zip(&contents) {
                    if let Some(cell) = content.chunks(CELL_BYTES).nth(offset / CELL_BYTES) {
                        let position = WritePosition::At(offset as u64);
                        file.write(position, cell).await.unwrap();
                    }
                }
                sleep(Duration::from_millis(1)).await;
            }
            let durations = join_all((0..).zip(&indexes).map(async |(position, &index)| {
                sleep(Duration::from_millis(20 * position)).await;
                files[index].sync_data().await.unwrap();
                start_time.elapsed()
            }))
            .await;
            assert!(
                durations.is_sorted() && durations[0] < durations[5].mul_f64(0.6),
                "seed {seed}: {durations:?}"
            );
            for (name, content) in contents.iter().enumerate() {
                let actual = read_file(&client, &create_path(InodeId::ROOT, name)).await;
                assert!(actual.unwrap() == *content, "seed {seed}: file {name}");
            }
        });
    }
}

#[test]
fn unflushed_file_is_committed_beside_flushes_that_saturate_the_link() {
    const LENGTH_BYTES: usize = 10 * STRIPE_BYTES;
    let mut cluster = start_cluster(1);
    let writer = cluster.spawn_on_client(0, async |client| {
        let end_time = Instant::now() + Duration::from_secs(6);
        let flush_files = join_all((0..8).map(async |name| {
            let (file, content) = (create_file(&client, name).await, vec![1; 2 * STRIPE_BYTES]);
            while Instant::now() < end_time {
                file.write(WritePosition::At(0), &content).await.unwrap();
                file.sync_data().await.unwrap();
            }
        }));
        let write_file = async {
            let file = create_file(&client, "unflushed").await;
            sleep(Duration::from_millis(500)).await;
            let content = generate_content(1, LENGTH_BYTES);
            file.write(WritePosition::At(0), &content).await.unwrap();
            file
        };
        futures::join!(flush_files, write_file).1.close().await
    });
    // The queue time of 2 s, the flushes that were due before, and the file's own transfer take 3.3 s.
    cluster.run_for(Duration::from_millis(5500));
    assert!(!writer.is_finished());
    let size_bytes = cluster.run_on_client(1, async |client| {
        let lookup = client.look_up(InodeId::ROOT, "unflushed".into());
        lookup.await.unwrap().size_bytes
    });
    assert_eq!(size_bytes, LENGTH_BYTES as u64);
}
