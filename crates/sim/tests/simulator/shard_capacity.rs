//! The placement of directories, and creates on a shard that is full.

use std::time::Duration;

use shinglefs_client::{Access, WritePosition};
use shinglefs_node::NodeOptions;
use shinglefs_protocol::file::{CreateLink, FileKind};
use shinglefs_protocol::{FileError, InodeId, ShardId};
use shinglefs_sim::files::{
    create_directory_on, create_path, describe_inode, find_inode, generate_content, read_file,
    read_to_end, remove_path, write_file,
};
use shinglefs_sim::{Cluster, ClusterOptions};
use tokio::time::sleep;

use crate::metadata_drives::fetch_status;

const SHARD_COUNT: u16 = 4;

fn start_cluster(adjust_node_options: fn(&mut NodeOptions)) -> Cluster {
    let options = ClusterOptions {
        shard_count: SHARD_COUNT,
        adjust_node_options,
        ..ClusterOptions::default()
    };
    Cluster::start(1, options)
}

#[test]
fn empty_directories_spread_evenly_at_any_pace() {
    for delay in [0, 100, 1000].map(Duration::from_millis) {
        let counts = start_cluster(|_| {}).run_on_client(0, async move |client| {
            let mut counts = [0; SHARD_COUNT as usize];
            for index in 0..48 {
                let new_inode = describe_inode(&create_path(InodeId::ROOT, index));
                let directory = client.create_directory(new_inode).await.unwrap().inode;
                counts[usize::from(directory.shard().0)] += 1;
                sleep(delay).await;
            }
            counts
        });
        let is_even = counts.iter().all(|count| (6..=18).contains(count));
        assert!(is_even, "delay={delay:?}: {counts:?}");
    }
}

#[test]
fn directory_that_fills_its_shard_fails_no_create_in_others() {
    let mut cluster = start_cluster(|options| options.metadata.shard_memory_cap_bytes = 512 << 10);
    cluster.run_on_client(0, async |client| {
        let mut directories = Vec::new();
        for index in 0..17 {
            let path = create_path(InodeId::ROOT, index);
            directories.push(create_directory_on(&client, &path, 1).await);
        }
        let large_directory = directories.pop().unwrap();
        let mut remote_count = 0;
        for index in 0.. {
            let new_inode = describe_inode(&create_path(large_directory, format!("{index:0200}")));
            match client.create_node(new_inode, FileKind::Regular, 0).await {
                Ok(file) => remote_count += u32::from(file.inode.shard() != ShardId(1)),
                Err(error) => {
                    assert_eq!(error, FileError::NoSpace.into());
                    break;
                }
            }
        }
        assert!(remote_count > 50, "remote_count={remote_count}");

        for &directory in &directories {
            let path = create_path(directory, "model");
            write_file(&client, &path, b"weights").await.unwrap();
            assert_eq!(read_file(&client, &path).await.unwrap(), b"weights");
            let inode = find_inode(&client, &path).await.unwrap().unwrap();
            assert_ne!(inode.shard(), ShardId(1));
        }

        // The handles of an unlinked and of an unnamed file are registered on their inodes' shards.
        for name in ["unlinked", ""] {
            let path = create_path(directories[0], name);
            let creation = client.create_file(describe_inode(&path), Access::ReadWrite);
            let file = creation.await.unwrap();
            if !name.is_empty() {
                remove_path(&client, &path, false).await.unwrap();
            }
            sleep(Duration::from_secs(5)).await;
            file.write(WritePosition::At(0), b"kept").await.unwrap();
            file.flush().await.unwrap();
            assert_eq!(read_to_end(&file, 4096).await.unwrap(), b"kept");
            let request = CreateLink {
                inode: file.get_cached_attributes().inode,
                parent: directories[0],
                name: "linked".into(),
            };
            assert_eq!(client.create_link(request).await.is_ok(), name.is_empty());
            file.close().await.unwrap();
        }
    });
    let report = cluster.run_on_admin(async |auditor| auditor.check_filesystem().await);
    assert!(report.errors.is_empty(), "{:?}", report.errors);
}

#[test]
fn concurrent_creations_and_links_succeed_while_a_shard_reaches_its_cap() {
    let mut cluster = start_cluster(|options| options.metadata.shard_memory_cap_bytes = 256 << 10);
    cluster.run_on_client(0, async |client| {
        // The files of a single large directory would leave before the cap.
        let mut directories = Vec::new();
        for index in 0..8 {
            let path = create_path(InodeId::ROOT, index);
            directories.push(create_directory_on(&client, &path, 0).await);
        }
        let mut inodes = Vec::new();
        while (inodes.last()).is_none_or(|inode: &InodeId| inode.shard() == ShardId::ROOT) {
            let creations = (inodes.len()..inodes.len() + 50).map(|index| {
                let new_inode = describe_inode(&create_path(directories[index % 8], index));
                client.create_node(new_inode, FileKind::Regular, 0)
            });
            let files = futures::future::try_join_all(creations).await.unwrap();
            inodes.extend(files.iter().map(|file| file.inode));
        }
        let request = CreateLink {
            inode: inodes[0],
            parent: InodeId::ROOT,
            name: "link".into(),
        };
        client.create_link(request).await.unwrap();
    });
}

/// The two directories' shards have their voters on the same five of ten nodes.
#[test]
fn two_large_directories_use_the_metadata_drives_of_all_nodes() {
    let mut options = ClusterOptions {
        node_count: 10,
        shard_count: SHARD_COUNT,
        ..ClusterOptions::default()
    };
    options.metadata_geometry.zone_size_bytes = 64 << 10;
    let mut cluster = Cluster::start(1, options);
    let link_count = cluster.run_on_client(0, async |client| {
        let mut directories = Vec::new();
        for shard in [1, 3] {
            let path = create_path(InodeId::ROOT, shard);
            directories.push(create_directory_on(&client, &path, shard).await);
        }
        let mut link_count = 0;
        loop {
            let creations = (link_count..link_count + 16).map(|index| {
                let path = create_path(directories[index % 2], index);
                let target = generate_content(index as u64, 200);
                let target = Vec::from_iter(target.iter().map(|byte| byte | 1));
                client.create_symlink(describe_inode(&path), target.into())
            });
            match futures::future::try_join_all(creations).await {
                Ok(links) => link_count += links.len(),
                Err(error) => {
                    assert_eq!(error, FileError::NoSpace.into());
                    return link_count;
                }
            }
        }
    });
    cluster.run_for(Duration::from_secs(3));
    let shards = fetch_status(&mut cluster).usage.shards.clone();
    let sizes_bytes = Vec::from_iter(shards.iter().map(|report| report.memory_bytes));
    println!("link_count={link_count} sizes_bytes={sizes_bytes:?}");
    let [unused_bytes, used_bytes] =
        [0, 1].map(|index| sizes_bytes[index] + sizes_bytes[index + 2]);
    assert!(unused_bytes > used_bytes * 3 / 4, "{sizes_bytes:?}");
}
