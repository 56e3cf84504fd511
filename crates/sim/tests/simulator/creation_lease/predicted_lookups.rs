//! The lookups that a mount leases with its mutations, before the kernel makes them.

use futures::FutureExt;
use shinglefs_client::{Access, Client, WritePosition};
use shinglefs_protocol::InodeId;
use shinglefs_protocol::file::{RenameEntry, RenameMode, SetAttributes};
use shinglefs_protocol::lease::RENEWAL_DURATION;
use shinglefs_sim::files::{create_path, describe_inode, find_inode, write_file};
use shinglefs_sim::{Cluster, ClusterOptions};
use shinglefs_zone::TimingModel;

const PARENT: InodeId = InodeId::ROOT;

/// Each commit takes longer than a renewal lasts.
fn start_cluster() -> Cluster {
    let options = ClusterOptions {
        max_network_latency_ms: 0,
        max_drive_latency_ms: 0,
        metadata_drive_timing: Some(TimingModel {
            command_time: RENEWAL_DURATION,
            ..TimingModel::for_hard_disk(1)
        }),
        ..ClusterOptions::default()
    };
    Cluster::start(1, options)
}

/// Whether the client answers a lookup of `name` without a request.
fn is_leased(client: &Client, name: &str) -> bool {
    let lookup = client.look_up(PARENT, name.to_owned().into());
    lookup.now_or_never().is_some()
}

async fn write_temporary_file(client: &Client, name: &str) -> InodeId {
    let path = create_path(PARENT, format!("{name}.tmp"));
    let creation = client.create_file(describe_inode(&path), Access::ReadWrite);
    let file = creation.await.unwrap();
    file.write(WritePosition::At(0), b"data").await.unwrap();
    file.close().await.unwrap();
    file.get_cached_attributes().inode
}

/// Returns whether the lookups before the create and before the rename were leased.
async fn save_file(client: &Client, name: &str) -> [bool; 3] {
    let source = format!("{name}.tmp");
    let is_creation_leased = is_leased(client, &source);
    write_temporary_file(client, name).await;
    let leases = [
        is_creation_leased,
        is_leased(client, &source),
        is_leased(client, name),
    ];
    let rename = RenameEntry {
        source_parent: PARENT,
        source_name: source.into(),
        target_parent: PARENT,
        target_name: name.to_owned().into(),
        mode: RenameMode::Replace,
    };
    client.rename_entry(rename).await.unwrap();
    leases
}

#[test]
fn series_of_temporary_files_needs_no_lookup() {
    let actual = start_cluster().run_on_client(0, async |client| {
        let mut leases = Vec::new();
        for index in 0..5 {
            leases.push(save_file(&client, &format!("part-{index}")).await);
        }
        leases
    });
    assert_eq!(actual[..2], [[false; 3], [false, true, true]]);
    assert_eq!(actual[2..], [[true; 3]; 3]);
}

#[test]
fn change_by_other_mount_recalls_predicted_lookups() {
    const NAMES: [&str; 3] = ["part-1.tmp", "part-1", "part-2.tmp"];
    let mut cluster = start_cluster();
    let inode = cluster.run_on_client(0, async |client| {
        save_file(&client, "part-0").await;
        let inode = write_temporary_file(&client, "part-1").await;
        assert!(NAMES.iter().all(|name| is_leased(&client, name)));
        inode
    });
    cluster.run_on_client(1, async move |client| {
        let changes = SetAttributes {
            inode,
            size_bytes: Some(5),
            ..SetAttributes::default()
        };
        client.set_attributes(changes).await.unwrap();
        for name in &NAMES[1..] {
            let path = create_path(PARENT, name);
            write_file(&client, &path, b"other").await.unwrap();
        }
    });
    cluster.run_on_client(0, async |client| {
        // It renews every lease that has not been recalled.
        let renewal = find_inode(&client, &create_path(PARENT, "absent")).await;
        assert_eq!(renewal, Ok(None));
        for name in NAMES {
            let attributes = client.look_up(PARENT, name.into()).await;
            assert_eq!(attributes.map(|found| found.size_bytes), Ok(5), "{name}");
        }
    });
}
