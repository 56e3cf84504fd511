//! Bad input gives one clear error and leaves nothing running.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use crate::fixture::{
    BINARY, TestCluster, assert_error, assert_nothing_running, assert_success, run_binary,
};

#[test]
fn up_rejects_bad_flags_before_creating_directory() {
    let directory = tempfile::tempdir().unwrap();
    for (flags, expected) in [
        ("--nodes 4", "'--nodes <COUNT>': 4 is not in 5..=1000"),
        ("--drive-size large", "expected a positive size"),
        (
            "--drive-size 64MiB",
            "--drive-size: 64MiB holds 4 zones of 16MiB",
        ),
        ("--zone-size 16MB", "expected a multiple of 4KiB"),
        (
            "--metadata-drive-size 1MiB",
            "--metadata-drive-size: expected 16MiB",
        ),
        ("--shards 0", "--shards: expected 1 to 4096"),
        ("--scale 0", "'--scale <DIVISOR>'"),
        ("--drive-model ssd", "'--drive-model <MODEL>'"),
        ("--base-port 65530", "fewer than 24 ports"),
        ("--replicas 3", "unexpected argument '--replicas'"),
    ] {
        assert_error(
            run_binary(directory.path(), &format!("local up --dir cluster {flags}")),
            expected,
        );
    }
    assert_error(
        run_binary(directory.path(), "local down --dir cluster"),
        "contains no local cluster",
    );
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn up_keeps_foreign_files() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nodes");
    fs::write(&path, "precious").unwrap();
    assert_error(
        run_binary(directory.path(), "local up --dir ."),
        "contains nodes, but no local.toml",
    );
    assert_eq!(fs::read(path).unwrap(), b"precious");
}

#[test]
fn up_reports_missing_fuse_device() {
    let directory = tempfile::tempdir().unwrap();
    // The process gets an empty /dev in a mount namespace of its own.
    let output = Command::new("unshare")
        .args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"))
        .args([
            "--mount",
            "sh",
            "-c",
            "mount -t tmpfs none /dev && exec \"$0\" local up --dir cluster",
            BINARY,
        ])
        .current_dir(directory.path())
        .output();
    assert_error(output.unwrap(), "mounts need /dev/fuse");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn up_reports_busy_port_of_new_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let output = run_binary(
        directory.path(),
        &format!("local up --dir cluster --base-port {}", address.port()),
    );
    assert_error(
        output,
        &format!("cannot listen on {address}: Address already in use"),
    );
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn up_stops_everything_after_busy_port_or_bad_configuration() {
    let cluster = TestCluster::start(5, 1);
    assert_success(cluster.run_local("down"));
    let node_path = cluster.directory().join("node-configs/node-3.toml");
    let node_config: toml::Table = fs::read_to_string(&node_path).unwrap().parse().unwrap();
    let address = node_config["node"]["address"].as_str().unwrap();
    let listener = TcpListener::bind(address).unwrap();
    assert_error(
        cluster.run_local("up"),
        &format!("node-3 failed: cannot listen on {address}"),
    );
    assert_nothing_running(cluster.directory());
    drop(listener);

    for path in [node_path, cluster.directory().join("mount.toml")] {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("\ncolour = 1\n{text}")).unwrap();
        assert_error(
            cluster.run_local("up"),
            &format!("{}, line 2: `colour`: unknown field", path.display()),
        );
        assert_nothing_running(cluster.directory());
        fs::write(&path, text).unwrap();
    }
    assert_success(cluster.run_local("up"));
}

#[test]
fn fault_test_rejects_missing_mount_and_empty_history() {
    let directory = tempfile::tempdir().unwrap();
    for path in ["prepared/fault-test", "unmounted", "history"] {
        fs::create_dir_all(directory.path().join(path)).unwrap();
    }
    let run_phase = |arguments: &str| {
        let command = format!("fault-test {arguments} --mount prepared --history history");
        run_binary(directory.path(), &command)
    };
    for phase in ["workload --duration-seconds 0", "read-back"] {
        for mount in ["--mount missing", "--mount unmounted"] {
            assert_error(
                run_phase(&format!("{phase} {mount}")),
                &format!("{mount} must be a mount"),
            );
        }
    }
    assert_error(
        run_phase("read-back"),
        "--history history contains no operation",
    );
}
