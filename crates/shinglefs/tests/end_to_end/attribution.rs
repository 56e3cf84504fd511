//! `top`, `list-mounts`, `list-holders`, `evict`, and the log of slow flushes.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use crate::fixture::*;

/// Returns the first line of the output that has all of `parts`.
fn find_line(cluster: &TestCluster, arguments: &str, parts: &[&str]) -> Option<String> {
    let output = assert_success(cluster.run_admin(arguments));
    let has_parts = |line: &&str| parts.iter().all(|part| line.contains(part));
    output.lines().find(has_parts).map(String::from)
}

#[test]
fn slow_fsync_is_attributed_to_its_drive_user_and_directory() {
    let cluster = TestCluster::start(5, 1);
    let directory = cluster.directory().join("mnt/0/run\x1b[2J");
    fs::create_dir(&directory).unwrap();
    save_file(&directory.join("model"), &generate_content(0, 8 << 20));
    wait_until(|| find_line(&cluster, "top", &["/run\\u{1b}[2J ", "8.0 MiB"]).is_some());

    let set_faults = |fault| {
        for (node, drive) in (0..5).flat_map(|node| [(node, 0), (node, 1)]) {
            assert_success(cluster.run_admin(&format!(
                "drive-fault --node {node} --drive {drive} {fault}"
            )));
        }
    };
    set_faults("stall:600000");
    // Each command would inherit a descriptor of this process, and wait to close it.
    let mut command = Command::new("dd");
    command.current_dir(&directory).args([
        "if=/dev/zero",
        "of=slow",
        "bs=4M",
        "count=1",
        "conv=fsync",
        "status=none",
    ]);
    let mut writer = command.spawn().unwrap();
    let has_long_wait = |line: String| {
        let seconds = line.split_whitespace().nth(1).unwrap();
        seconds.parse::<f64>().unwrap() > 3.0
    };
    wait_until(|| {
        find_line(&cluster, "top", &["mnt/0 ", " s for drive "]).is_some_and(has_long_wait)
    });
    set_faults("clear");
    assert!(writer.wait().unwrap().success());
    let log = fs::read_to_string(cluster.directory().join("logs/mount-0.log")).unwrap();
    let line = log
        .lines()
        .rfind(|line| line.contains("slow fsync"))
        .unwrap();
    let uid = rustix::process::getuid().as_raw();
    for expected in [
        " s for drive ",
        " of node ",
        "/run\\u{1b}",
        &format!("uid={uid}"),
    ] {
        assert!(line.contains(expected), "expected {expected:?} in {line}");
    }
    wait_until(|| {
        save_file(&directory.join("log"), b"step");
        let output = assert_success(cluster.run_admin("top --rows 20"));
        output.contains(&format!("\n{uid} ")) && output.contains("\nfsync ")
    });
}

#[test]
fn eviction_releases_the_lock_and_the_deleted_file_and_ends_the_mount() {
    let cluster = TestCluster::start(5, 2);
    let get_path = |path| cluster.directory().join("mnt").join(path);
    let [locked, deleted] =
        ["0/locked", "0/deleted"].map(|path| File::create(get_path(path)).unwrap());
    locked.lock().unwrap();
    let inode = deleted.metadata().unwrap().ino().to_string();
    fs::remove_file(get_path("1/deleted")).unwrap();
    wait_until(|| find_line(&cluster, "list-mounts", &["mnt/0"]).is_some());
    let row = find_line(
        &cluster,
        "list-mounts",
        &["mnt/0", cluster.read_pid("mount-0").trim()],
    )
    .unwrap();
    let id = &row[..16];
    assert!(
        find_line(
            &cluster,
            "list-holders mnt/1/locked",
            &["exclusive flock", id, "mnt/0"]
        )
        .is_some()
    );
    assert!(find_line(&cluster, "list-holders", &[&inode, "open, deleted", id]).is_some());

    assert_error(cluster.run_admin("evict 0000000000000000"), "has no mount");
    assert_success(cluster.run_admin(&format!("evict {id}")));
    File::open(get_path("1/locked"))
        .unwrap()
        .try_lock()
        .unwrap();
    wait_until(|| fs::read_dir(get_path("0")).is_err());
    assert_eq!(find_line(&cluster, "list-mounts", &[id]), None);
    drop((locked, deleted));
    assert_success(cluster.run_local("up"));
    assert_content(&get_path("0/locked"), b"");
}

#[test]
fn share_shows_drive_time_and_limits_its_user() {
    let cluster = TestCluster::start(5, 2);
    let uid = rustix::process::getuid().as_raw();
    let run_share = |arguments: &str| cluster.run_admin(&format!("share {arguments} --user {uid}"));
    assert_error(run_share("set --weight 10001"), "at most 10000");
    assert_success(run_share("set --weight 250"));
    assert_success(run_share("set --bandwidth 1MiB"));
    let find_row = |command| {
        find_line(
            &cluster,
            command,
            &[&format!("{uid} "), "% ", " 250 ", "1.0 MiB/s"],
        )
    };
    wait_until(|| find_row("top").is_some() && find_row("share list").is_some());

    // A slow host only adds to these times. A call's bytes delay the next call.
    let content = generate_content(0, 3 << 20);
    let is_paced = |start_time: std::time::Instant| start_time.elapsed().as_secs_f64() > 1.5;
    let mut name = 0;
    wait_until(|| {
        name += 1;
        let get_path = |mount| cluster.directory().join(format!("mnt/{mount}/{name}"));
        let write_time = std::time::Instant::now();
        save_file(&get_path(0), &content);
        let (is_write_paced, read_time) = (is_paced(write_time), std::time::Instant::now());
        assert_content(&get_path(1), &content);
        is_write_paced && is_paced(read_time)
    });

    // Without a setting, a user is listed only for drive time.
    assert_success(run_share("remove"));
    wait_until(|| {
        save_file(&cluster.directory().join("mnt/0/1"), &content);
        find_line(&cluster, "share list", &[&format!("{uid} "), "% ", " 100 "]).is_some()
    });
}
