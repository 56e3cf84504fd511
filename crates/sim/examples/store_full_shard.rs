//! Writes a stored cluster whose shard has crossed its memory cap many times; see `docs/internals/format.md`.
//!
//! Usage: store_full_shard OUTPUT_DIRECTORY [DIRECTORY_OF_A_CLUSTER_TO_CONTINUE]

use std::path::PathBuf;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shinglefs_client::Client;
use shinglefs_protocol::file::FileKind;
use shinglefs_protocol::{Error, FileError, InodeId, Result};
use shinglefs_sim::Cluster;
use shinglefs_sim::files::{
    create_path, describe_inode, list_directory, read_file, remove_path, write_file,
};
use shinglefs_sim::stored::{
    ARCHIVE_NAME, MANIFEST_NAME, create_full_shard_options, create_manifest, load_cluster,
    store_cluster,
};

const REFUSAL_COUNT: usize = 100;

/// Removes the first entry of the root directory, and waits until its inode is deleted.
async fn remove_file(client: &Client) -> Result<()> {
    let entry = list_directory(client, InodeId::ROOT).await?.remove(0);
    remove_path(client, &(InodeId::ROOT, entry.name), false).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    Ok(())
}

/// Removes the files that 2004859 has damaged, and 50 others, so that the shard is below its cap.
async fn prepare_continuation(client: Client) -> Result<()> {
    for entry in list_directory(&client, InodeId::ROOT).await? {
        let path = (InodeId::ROOT, entry.name);
        if read_file(&client, &path).await.is_err() {
            remove_path(&client, &path, false).await?;
        }
    }
    for _ in 0..50 {
        remove_file(&client).await?;
    }
    Ok(())
}

/// Writes files that contain their names, and removes one after each `NoSpace`.
async fn fill_shard(client: Client, seed: u64) -> Result<()> {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let (mut file_count, mut refusal_count) = (0, 0);
    while refusal_count < REFUSAL_COUNT {
        file_count += 1;
        let padding = "x".repeat(generator.random_range(20..80));
        let path = create_path(InodeId::ROOT, format!("{seed}-{file_count}-{padding}"));
        match write_file(&client, &path, &path.1).await {
            Err(Error::File(FileError::NoSpace)) => {
                refusal_count += 1;
                remove_file(&client).await?;
            }
            result => result?,
        }
    }
    Ok(())
}

fn main() {
    let mut directories = std::env::args_os().skip(1).map(PathBuf::from);
    let output_directory = directories.next().expect("an output directory");
    std::fs::create_dir(&output_directory).expect("a new directory");
    let options = create_full_shard_options();
    let (mut cluster, seed) = match directories.next() {
        None => (Cluster::start(1, options), 1),
        Some(directory) => {
            let mut cluster = load_cluster(2, options, &directory.join(ARCHIVE_NAME));
            cluster.run_on_client(0, prepare_continuation).unwrap();
            (cluster, 2)
        }
    };
    // The shard keeps the result of each session's last request, and counts it toward its memory.
    for index in 1..cluster.options.client_count {
        let path = create_path(InodeId::ROOT, format!("{seed}-fifo-{index}"));
        let create_fifo = async move |client: Client| {
            (client.create_node(describe_inode(&path), FileKind::Fifo, 0)).await
        };
        cluster.run_on_client(index, create_fifo).unwrap();
    }
    (cluster.run_on_client(0, |client| fill_shard(client, seed))).unwrap();
    let manifest = cluster.run_on_client(1, create_manifest).unwrap();
    store_cluster(&mut cluster, &output_directory.join(ARCHIVE_NAME));
    let path = output_directory.join(MANIFEST_NAME);
    std::fs::write(path, manifest.join("\n") + "\n").expect("a writable directory");
}
