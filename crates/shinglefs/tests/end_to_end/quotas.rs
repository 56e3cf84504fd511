//! The `quota` commands, and their effect in a mount.

use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Result};
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use serde_json::{Value, json};

use crate::fixture::{TestCluster, assert_error, assert_success};

const MIB: usize = 1 << 20;

#[track_caller]
fn assert_exceeded(result: Result<()>) {
    assert_eq!(result.unwrap_err().kind(), ErrorKind::QuotaExceeded);
}

#[test]
fn quotas_limit_a_tree_and_a_user() {
    let cluster = TestCluster::start(5, 2);
    let (team, other) = (
        cluster.mount_path(0).join("team"),
        cluster.mount_path(0).join("other"),
    );
    fs::create_dir_all(team.join("run")).unwrap();
    fs::write(team.join("run/old"), vec![1; 3 * MIB]).unwrap();
    assert_success(cluster.run_admin("quota set --path mnt/1/team --bytes 4MiB --inodes 4"));
    let statistics = statvfs(team.join("run")).unwrap();
    assert_eq!(
        [
            statistics.f_blocks,
            statistics.f_bavail,
            statistics.f_files,
            statistics.f_ffree
        ],
        [1024, 256, 4, 1]
    );

    assert_exceeded(fs::write(team.join("new"), vec![2; 2 * MIB]));
    assert_exceeded(fs::create_dir(team.join("directory")));
    fs::write(&other, vec![3; 8 * MIB]).unwrap();
    for result in [
        fs::rename(&other, team.join("moved")),
        fs::hard_link(&other, team.join("linked")),
    ] {
        assert_eq!(result.unwrap_err().kind(), ErrorKind::CrossesDevices);
    }

    assert_success(cluster.run_admin("quota set --path mnt/0/team --bytes 1MiB"));
    let file = OpenOptions::new()
        .write(true)
        .open(team.join("run/old"))
        .unwrap();
    file.write_all_at(b"replacement", 5).unwrap();
    assert_exceeded(file.write_all_at(b"growth", 3 << 20));
    assert_exceeded(fallocate(&file, FallocateFlags::empty(), 0, 4 << 20).map_err(Into::into));
    file.set_len(100).unwrap();
    fs::remove_file(team.join("new")).unwrap();
    file.write_all_at(b"growth", 100).unwrap();
    file.sync_all().unwrap();
    let rows: Value =
        serde_json::from_str(&assert_success(cluster.run_admin("quota list --json"))).unwrap();
    let expected = json!({
        "path": "/team", "user": null, "used_bytes": 106, "limit_bytes": MIB,
        "used_inode_count": 3, "limit_inode_count": 4,
    });
    assert_eq!(rows[0], expected);
    cluster.assert_consistent();

    for expected in ["Removed the quota", "There is no such quota"] {
        let output = assert_success(cluster.run_admin("quota remove --path mnt/0/team"));
        assert!(output.starts_with(expected), "{output}");
    }
    fs::rename(&other, team.join("moved")).unwrap();
    let uid = file.metadata().unwrap().uid();
    assert_success(cluster.run_admin(&format!("quota set --user {uid} --bytes 8MiB")));
    assert_exceeded(fs::write(cluster.mount_path(1).join("file"), b"data"));
    assert_success(cluster.run_admin(&format!("quota set --user {uid} --bytes none")));
    fs::write(cluster.mount_path(1).join("file"), b"data").unwrap();
    assert_error(
        cluster.run_admin("quota set --path mnt/0/file --inodes 1"),
        "is not a directory",
    );
    assert_error(
        cluster.run_admin("quota set --path logs --inodes 1"),
        "is not in a mount",
    );
    cluster.assert_consistent();
}
