//! Files whose ids a mount has reserved before their creation.

use std::collections::BTreeSet;
use std::time::Duration;

use shinglefs_client::{Access, Client, ReservedIds};
use shinglefs_protocol::file::RESERVED_INODE_COUNT;
use shinglefs_protocol::{FileError, GroupId, InodeId, Result, ShardId};
use shinglefs_sim::files::{create_directory_on, create_path, describe_inode, find_inode};
use shinglefs_sim::main_job::{MainJob, MainJobOptions};
use shinglefs_sim::{Cluster, ClusterOptions};

use crate::fixture::get_seed;
use crate::metadata_drives::list_voters;

/// Creates a file as the FUSE adapter does.
async fn create_file(client: &Client, parent: InodeId, name: String) -> Result<InodeId> {
    let (path, ids) = (create_path(parent, name), client.take_reserved_ids(parent));
    let expected = ids.as_ref().map(|ids| (ids.inode, ids.file_id));
    let file = (client.create_file_with_ids(describe_inode(&path), Access::ReadWrite, ids)).await?;
    let inode = file.get_cached_attributes().inode;
    assert!(expected.is_none_or(|expected| expected == (inode, file.id())));
    assert_eq!(find_inode(client, &path).await?, Some(inode));
    file.close().await.map(|()| inode)
}

#[test]
fn ids_stay_unique_across_mounts_and_leaders() {
    let mut cluster = Cluster::start(get_seed(), ClusterOptions::default());
    let mut inodes = BTreeSet::new();
    for round in 0..4 {
        let new_inodes = cluster.run_on_client(round % 2, async move |client| {
            let mut inodes = Vec::new();
            for index in 0..RESERVED_INODE_COUNT + 10 {
                let name = format!("{round}-{index}");
                inodes.push(create_file(&client, InodeId::ROOT, name).await.unwrap());
            }
            let ids = client.take_reserved_ids(InodeId::ROOT).unwrap();
            let inode = inodes[0];
            let ids = Some(ReservedIds { inode, ..ids });
            let new_inode = describe_inode(&create_path(InodeId::ROOT, "duplicate"));
            let result = client.create_file_with_ids(new_inode, Access::ReadWrite, ids);
            assert_eq!(result.await.err(), Some(FileError::InvalidArgument.into()));
            inodes
        });
        assert!(new_inodes.into_iter().all(|inode| inodes.insert(inode)));
        let leader = list_voters(&mut cluster, GroupId::Shard(ShardId::ROOT))[0];
        cluster.cut_power(leader);
        cluster.run_for(Duration::from_secs(2));
        cluster.start_node(leader);
    }
}

#[test]
fn files_of_large_directory_still_spread_over_shards() {
    let options = ClusterOptions {
        adjust_node_options: |options| options.metadata.shard_memory_cap_bytes = 512 << 10,
        ..ClusterOptions::default()
    };
    Cluster::start(get_seed(), options).run_on_client(0, async |client| {
        let parent = create_directory_on(&client, &create_path(InodeId::ROOT, "large"), 1).await;
        let (mut remote_count, mut refusal_count) = (0, 0);
        for index in 0..1400 {
            match create_file(&client, parent, format!("{index:0200}")).await {
                Ok(inode) => remote_count += u32::from(inode.shard() != parent.shard()),
                Err(error) => {
                    assert_eq!(error, FileError::PreconditionFailed.into());
                    refusal_count += 1;
                }
            }
        }
        assert!(
            remote_count > 50 && (1..10).contains(&refusal_count),
            "remote_count={remote_count} refusal_count={refusal_count}"
        );
    });
}

#[test]
fn many_files_checkpoint_meets_its_target() {
    let mut job = MainJob::start(MainJobOptions {
        seed: get_seed(),
        shard_count: 1,
        files_per_rank: 16,
        background_mount_count: 0,
        ..MainJobOptions::default()
    });
    job.save_checkpoint(|_, _| Vec::new());
    let times = job.save_checkpoint(|_, _| Vec::new());
    assert!(times.get_duration_ms() <= 2000, "{times}");
}
