//! `local up`, `local down` and the administrative commands on an existing cluster.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};

use shinglefs_bench::DriveFault;

use crate::fixture::{
    TIMEOUT, TestCluster, assert_content, assert_error, assert_nothing_running, assert_success,
    generate_content, run_binary, save_file,
};

#[test]
fn up_restarts_only_dead_processes() {
    let cluster = TestCluster::start(5, 2);
    save_file(&cluster.mount_path(0).join("file"), b"content");
    let read_pids =
        || ["node-0", "mount-0", "node-1", "mount-1"].map(|name| cluster.read_pid(name));
    let old_pids = read_pids();
    cluster.kill_node(1).unwrap();
    cluster.kill_mount(1).unwrap();
    assert_success(cluster.run_local("up"));
    let new_pids = read_pids();
    assert_eq!(old_pids[..2], new_pids[..2]);
    assert!(old_pids[2] != new_pids[2] && old_pids[3] != new_pids[3]);
    assert_content(&cluster.mount_path(1).join("file"), b"content");

    assert_success(cluster.run_local("up --nodes 5 --zone-size 16384KiB"));
    assert_error(
        cluster.run_local("up --nodes 6"),
        "--nodes is 6, but the cluster was created with 5",
    );
    assert_eq!(read_pids(), new_pids);
}

#[test]
fn down_commits_buffered_writes_of_busy_mount() {
    let cluster = TestCluster::start(5, 1);
    let (path, content) = (
        cluster.mount_path(0).join("file"),
        generate_content(1, 100_000),
    );
    let mut file = File::create(&path).unwrap();
    cluster.pause_node(2).unwrap();
    // Spawning a process closes its copy of the descriptor, which would flush the file.
    let mut shell = Command::new("sh")
        .args([
            "-c",
            "read -r line; exec \"$0\" local down --dir \"$1\"",
            crate::fixture::BINARY,
        ])
        .arg(cluster.directory())
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    file.write_all(&content).unwrap();
    assert!(shell.wait().unwrap().success());
    assert_nothing_running(cluster.directory());

    let status = assert_success(run_binary(
        cluster.directory(),
        "status --config admin.toml --json --timeout 1s",
    ));
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["health"], "unavailable");
    assert_success(cluster.run_local("up"));
    assert_content(&path, &content);
}

#[test]
fn stale_pid_file_does_not_affect_other_process() {
    let cluster = TestCluster::start(5, 0);
    assert_success(cluster.run_local("down"));
    let mut other = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let pid_path = cluster.directory().join("pids/node-0.pid");
    for action in ["down", "up"] {
        fs::write(&pid_path, other.id().to_string()).unwrap();
        assert_success(cluster.run_local(action));
    }
    cluster
        .admin()
        .wait_for_status(TIMEOUT, |status| status.health == "healthy")
        .unwrap();
    assert!(other.wait().unwrap().success());
}

#[test]
fn status_reports_dead_drive_and_its_rebuild() {
    let cluster = TestCluster::start(5, 1);
    let (path, content) = (
        cluster.mount_path(0).join("file"),
        generate_content(2, 120_000_000),
    );
    save_file(&path, &content);
    let admin = cluster.admin();
    let zone_map = admin
        .run_subcommand("zone-map", &["--node=3", "--drive=0"])
        .unwrap();
    assert!(
        zone_map
            .lines()
            .skip(1)
            .any(|line| line.contains(['#', 'o'])),
        "{zone_map}"
    );
    admin.set_drive_fault(3, 0, DriveFault::Dead).unwrap();
    assert_content(&path, &content);
    let is_rebuilt = |status: &shinglefs_bench::ClusterStatus| {
        status.health == "healthy" && status.repair_bytes_written > 0
    };
    admin.wait_for_status(TIMEOUT, is_rebuilt).unwrap();
    let text = admin.run_subcommand("status", &[]).unwrap();
    assert!(
        text.contains("9 of 10 readable")
            && text.contains(".drive (serial number unknown) in node 3, then run"),
        "{text}"
    );
    cluster.assert_consistent();

    assert_error(
        cluster.run_admin("drive-model on"),
        "no drive has a timing model",
    );
    let set_fault = |arguments| {
        run_binary(
            cluster.directory(),
            &format!("drive-fault --config admin.toml {arguments}"),
        )
    };
    assert_error(
        set_fault("--node 3 --drive 2 dead"),
        "the node has 2 data drives",
    );
    assert_error(
        set_fault("--node 5 --drive 0 dead"),
        "the cluster has no node 5",
    );
    assert_error(set_fault("--node 3 --drive 0 slow:0"), "from 1 to 65535");
    assert_error(
        set_fault("--node 3 --drive 0 broken"),
        "expected dead, clear",
    );
}

#[test]
fn drive_model_switches_every_drive_that_has_a_timing_model() {
    let cluster = TestCluster::start_with_options(shinglefs_bench::ClusterOptions {
        node_count: 5,
        mount_count: 0,
        drive_model: shinglefs_bench::DriveModel::Smr,
        ..Default::default()
    });
    let text = cluster
        .admin()
        .run_subcommand("drive-model", &["off"])
        .unwrap();
    assert_eq!(text.trim(), "Switched 15 emulated drives.");
}

/// A destructor that runs beside a TLS handshake can abort the process.
#[test]
fn command_exits_without_running_library_destructors() {
    let cluster = TestCluster::start(5, 1);
    let output = Command::new(crate::fixture::BINARY)
        .args(["status", "--config"])
        .arg(cluster.directory().join("admin.toml"))
        .env("LD_DEBUG", "files")
        .output()
        .unwrap();
    let loader_log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && !output.stdout.is_empty());
    assert!(loader_log.contains("calling init") && !loader_log.contains("calling fini"));
}
