//! Directory and file leases. The clock is paused, so the durations are those of the protocol.

use std::time::Duration;

use futures::future::join_all;
use shinglefs_protocol::file::{
    CreateLink, DIRECTORY_LEASE_DURATION, FILE_LEASE_DURATION, SetAttributes,
};
use shinglefs_protocol::{InodeId, ShardId};
use tokio::time::{Instant, sleep};

use crate::fixture::{Mount, TestCluster, build_create, convert_name};

const ROOT: InodeId = InodeId::ROOT;

#[tokio::test(start_paused = true)]
async fn rmdir_waits_for_the_leases_of_other_mounts_only() {
    let cluster = TestCluster::start(1).await;
    let (mount, other) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("other").await,
    );
    for (shard, is_entry_leased) in [(0, true), (1, true), (0, false), (1, false)] {
        for (holder, is_waiting_expected) in [(&mount, false), (&other, true)] {
            let directory = mount
                .create_directory(ROOT, "directory", shard)
                .await
                .unwrap();
            let start = Instant::now();
            if is_entry_leased {
                assert!(holder.look_up(ROOT, "directory").await.unwrap().is_leased);
            } else {
                holder.get_attributes(directory).await.unwrap();
            }
            mount.remove_entry(ROOT, "directory", true).await.unwrap();
            assert_eq!(
                start.elapsed() >= DIRECTORY_LEASE_DURATION,
                is_waiting_expected
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn chmod_stops_new_leases_while_it_waits() {
    let cluster = TestCluster::start(2).await;
    let (mount, other) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("other").await,
    );
    let inode = mount.create_directory(ROOT, "directory", 0).await.unwrap();
    assert!(other.look_up(ROOT, "directory").await.unwrap().is_leased);
    let chmod = mount.sessions.mutate(SetAttributes {
        inode,
        mode: Some(0o700),
        ..SetAttributes::default()
    });
    let look_up = async {
        sleep(DIRECTORY_LEASE_DURATION / 2).await;
        other.look_up(ROOT, "directory").await.unwrap()
    };
    let (changed, response) = tokio::join!(chmod, look_up);
    assert_eq!(
        (response.is_leased, response.attributes.unwrap().mode),
        (false, 0o755)
    );
    assert_eq!(changed.unwrap().mode, 0o700);
}

#[tokio::test(start_paused = true)]
async fn new_leader_waits_out_the_leases_of_its_predecessor() {
    let cluster = TestCluster::start(3).await;
    let mount = cluster.create_mount("mount").await;
    mount.create_directory(ROOT, "old", 0).await.unwrap();
    cluster.replace_leader(ShardId::ROOT).await;
    let start = Instant::now();
    mount
        .rename_entry((ROOT, "old"), (ROOT, "new"))
        .await
        .unwrap();
    assert!(start.elapsed() >= DIRECTORY_LEASE_DURATION);
}

#[tokio::test(start_paused = true)]
async fn renamed_directory_stays_leased_to_the_renaming_mount() {
    let cluster = TestCluster::start(1).await;
    let mount = cluster.create_mount("mount").await;
    let other = cluster.create_mount("other").await;
    for (shard, name) in [(0, "local"), (1, "remote")] {
        let parent = mount.create_directory(ROOT, name, shard).await.unwrap();
        mount.create_directory(ROOT, "old", 0).await.unwrap();
        let start = Instant::now();
        assert!(mount.look_up(ROOT, "old").await.unwrap().is_leased);
        mount
            .rename_entry((ROOT, "old"), (parent, "new"))
            .await
            .unwrap();
        assert!(start.elapsed() < DIRECTORY_LEASE_DURATION);
        other
            .rename_entry((parent, "new"), (parent, "newer"))
            .await
            .unwrap();
        assert!(start.elapsed() >= DIRECTORY_LEASE_DURATION);
    }
}

#[tokio::test(start_paused = true)]
async fn directory_moves_wait_for_their_leases_concurrently() {
    let cluster = TestCluster::start(7).await;
    let mount = cluster.create_mount("mount").await;
    let other = cluster.create_mount("other").await;
    let target = mount.create_directory(ROOT, "target", 1).await.unwrap();
    let names = ["a", "b", "c", "d", "e"];
    for name in names {
        mount.create_directory(ROOT, name, 0).await.unwrap();
    }
    let move_directory = async |name| {
        assert!(other.look_up(ROOT, name).await.unwrap().is_leased);
        let renew_lease = async {
            while other.look_up(ROOT, name).await.is_ok() {
                sleep(Duration::from_millis(1)).await;
            }
        };
        let (result, ()) = tokio::join!(
            mount.rename_entry((ROOT, name), (target, name)),
            renew_lease
        );
        result.unwrap();
    };
    let start = Instant::now();
    join_all(names.map(move_directory)).await;
    let duration = start.elapsed();
    let expected_range = DIRECTORY_LEASE_DURATION..2 * DIRECTORY_LEASE_DURATION;
    assert!(expected_range.contains(&duration), "{duration:?}");
}

async fn try_lease_file(mount: &Mount, name: &str) -> bool {
    mount
        .look_up(ROOT, name)
        .await
        .unwrap()
        .file_lease
        .is_some()
}

#[tokio::test(start_paused = true)]
async fn every_change_of_a_file_waits_for_the_leases_of_other_mounts_only() {
    let cluster = TestCluster::start(4).await;
    let (mount, other) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("other").await,
    );
    let remote = mount.create_directory(ROOT, "remote", 1).await.unwrap();
    for (holder, is_waiting_expected) in [(&mount, false), (&other, true)] {
        for change in ["chmod", "unlink", "move", "replace", "link"] {
            let name = &format!("{change}-{is_waiting_expected}");
            let inode = mount.create_file(ROOT, name).await;
            mount.create_file(remote, name).await;
            sleep(DIRECTORY_LEASE_DURATION).await;
            let start = Instant::now();
            assert!(try_lease_file(holder, name).await);
            let result = match change {
                "chmod" => {
                    let request = SetAttributes {
                        inode,
                        mode: Some(0o700),
                        ..SetAttributes::default()
                    };
                    mount.sessions.mutate(request).await.map(drop)
                }
                "unlink" => mount.remove_entry(ROOT, name, false).await,
                "move" => mount.rename_entry((ROOT, name), (remote, name)).await,
                "replace" => mount.rename_entry((remote, name), (ROOT, name)).await,
                _ => {
                    let request = CreateLink {
                        parent: remote,
                        name: convert_name(&format!("{name}-link")),
                        inode,
                    };
                    mount.sessions.mutate(request).await.map(drop)
                }
            };
            result.unwrap();
            assert_eq!(
                start.elapsed() >= FILE_LEASE_DURATION,
                is_waiting_expected,
                "{name}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn file_is_not_leased_after_change_by_other_mount_or_with_two_links() {
    let cluster = TestCluster::start(5).await;
    let (mount, other) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("other").await,
    );
    other.sessions.wait_for_session(ROOT.shard()).await;
    let inode = mount.create_file(ROOT, "file").await;
    assert!(try_lease_file(&mount, "file").await);
    assert!(!try_lease_file(&other, "file").await);
    let request = CreateLink {
        parent: ROOT,
        name: convert_name("link"),
        inode,
    };
    mount.sessions.mutate(request).await.unwrap();
    sleep(DIRECTORY_LEASE_DURATION).await;
    assert!(!try_lease_file(&mount, "file").await);
}

#[tokio::test(start_paused = true)]
async fn created_file_is_leased_unless_other_mount_changed_its_name() {
    let cluster = TestCluster::start(6).await;
    let (mount, other) = (
        cluster.create_mount("mount").await,
        cluster.create_mount("other").await,
    );
    other.sessions.wait_for_session(ROOT.shard()).await;
    let create_file = async || {
        let request = build_create(ROOT, "file", None);
        mount.sessions.create_file(request).await.unwrap().1
    };
    sleep(DIRECTORY_LEASE_DURATION).await;
    let start = Instant::now();
    assert!(create_file().await.is_leased);
    other.remove_entry(ROOT, "file", false).await.unwrap();
    assert!(start.elapsed() >= FILE_LEASE_DURATION);
    assert!(!create_file().await.is_leased);
}
