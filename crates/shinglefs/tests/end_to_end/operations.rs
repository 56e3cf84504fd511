//! The procedures of `docs/operations/`, while one mount saves files and another verifies them.

use std::fs;
use std::process::Output;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use crate::fixture::{
    Server, TestCluster, assert_content, assert_error, assert_success, generate_content,
    run_binary, save_file, wait_until,
};

const RETAINED_FILE_COUNT: usize = 24;
const FILE_SIZE_BYTES: usize = 700_000;

/// Stops the load also if the procedure panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Fails if the application gets an error or a wrong byte during or after `procedure`.
fn run_under_load(cluster: &TestCluster, procedure: impl FnOnce()) {
    let (is_stopped, saved_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    let get_path = |mount, number| {
        cluster
            .mount_path(mount)
            .join(format!("file-{}", number % RETAINED_FILE_COUNT))
    };
    let verify_file = |number| {
        assert_content(
            &get_path(1, number),
            &generate_content(number, FILE_SIZE_BYTES),
        )
    };
    std::thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        scope.spawn(|| {
            for number in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                save_file(
                    &get_path(0, number),
                    &generate_content(number, FILE_SIZE_BYTES),
                );
                verify_file(number.saturating_sub(RETAINED_FILE_COUNT / 2));
                saved_count.store(number + 1, Ordering::Relaxed);
                std::thread::sleep(std::time::Duration::from_millis(50));
            }
        });
        wait_until(|| saved_count.load(Ordering::Relaxed) >= RETAINED_FILE_COUNT);
        procedure();
        let count = saved_count.load(Ordering::Relaxed);
        wait_until(|| saved_count.load(Ordering::Relaxed) > count);
    });
    let saved_count = saved_count.into_inner();
    (saved_count - RETAINED_FILE_COUNT..saved_count).for_each(verify_file);
    cluster.assert_consistent();
}

/// Returns the cells of the rows of a table that a command has printed.
fn parse_table(output: Output) -> Vec<Vec<String>> {
    let text = assert_success(output);
    let rows = text.lines().skip(1);
    rows.map(|row| row.split_whitespace().map(String::from).collect())
        .collect()
}

fn restart_node(cluster: &TestCluster, node: usize, while_stopped: impl FnOnce()) {
    assert_success(cluster.run_admin(&format!("maintenance on --node {node}")));
    cluster.kill_node(node).unwrap();
    while_stopped();
    assert_success(cluster.run_local("up"));
    assert_success(cluster.run_admin(&format!("maintenance off --node {node}")));
}

#[test]
fn rolling_restart_causes_no_application_error() {
    let cluster = TestCluster::start(5, 2);
    run_under_load(&cluster, || {
        for node in 0..5 {
            restart_node(&cluster, node, || ());
        }
    });
}

/// Starts a node with the settings of node 0, and its own id, address, drives and credentials.
fn add_node(cluster: &TestCluster, node: usize) -> Server {
    let directory = cluster.directory();
    let text = fs::read_to_string(directory.join("node-configs/node-0.toml")).unwrap();
    let mut config: toml::Table = text
        .replace("nodes/0/", &format!("nodes/{node}/"))
        .parse()
        .unwrap();
    let address: std::net::SocketAddr =
        config["node"]["address"].as_str().unwrap().parse().unwrap();
    let listeners = [(); 2].map(|()| std::net::TcpListener::bind((address.ip(), 0)).unwrap());
    for (key, listener) in ["address", "status_listen"].into_iter().zip(listeners) {
        config["node"][key] = listener.local_addr().unwrap().to_string().into();
    }
    config["node"]["id"] = (node as i64).into();
    config["cluster"]["credentials"] = "added.pem".into();
    fs::write(
        directory.join("node-configs/added.toml"),
        config.to_string(),
    )
    .unwrap();
    let run = |arguments| assert_success(run_binary(directory, arguments));
    run("credentials issue --authority authority.pem --role node node-configs/added.pem");
    run("format --config node-configs/added.toml --dry-run");
    assert!(!cluster.get_node_directory(node).exists());
    run("format --config node-configs/added.toml");
    Server::start(directory, "node --config node-configs/added.toml")
}

#[test]
fn adding_draining_and_removing_nodes_causes_no_application_error() {
    let cluster = TestCluster::start(5, 2);
    let mut added_node = None;
    run_under_load(&cluster, || {
        assert_error(cluster.run_admin("drain --node 1"), "leaves 4 active nodes");
        added_node = Some(add_node(&cluster, 5));
        let list_nodes = || parse_table(cluster.run_admin("list-nodes"));
        wait_until(|| {
            list_nodes()
                .get(5)
                .is_some_and(|row| row[3..6] == ["up", "active", "2"])
        });

        assert!(assert_success(cluster.run_admin("drain --node 1 --dry-run")).contains("5 voters"));
        assert_eq!(list_nodes()[1][4], "active");
        assert_error(cluster.run_admin("remove --node 1"), "node 1 is up");
        assert_success(cluster.run_admin("drain --node 1 --wait"));
        assert_error(
            cluster.run_admin("maintenance on --node 1"),
            "node 1 is draining",
        );
        cluster.kill_node(1).unwrap();
        assert_success(cluster.run_admin("remove --node 1"));
        assert_success(cluster.run_admin("set-shards 6"));
        assert_error(cluster.run_admin("set-shards 5"), "cannot decrease");
        assert_success(cluster.run_admin("wait-healthy --timeout 2m"));
        let ids: Vec<_> = list_nodes().into_iter().map(|row| row[0].clone()).collect();
        assert_eq!(ids, ["0", "2", "3", "4", "5"]);
    });
    assert_success(cluster.run_local("down"));
}

#[test]
fn replacing_drives_causes_no_application_error() {
    let cluster = TestCluster::start(5, 2);
    run_under_load(&cluster, || {
        let list_drives =
            |node| parse_table(cluster.run_admin(&format!("list-drives --node {node}")));
        let (drained, failed) = (list_drives(2).remove(0), list_drives(3).remove(1));
        assert_success(cluster.run_admin(&format!("drain --drive {} --wait", drained[1])));
        assert_error(
            cluster.run_admin(&format!("remove --drive {}", drained[1])),
            "still has",
        );
        assert_success(cluster.run_admin("drive-fault --node 3 --drive 1 dead"));
        wait_until(|| list_drives(3)[1][2] == "failed");
        for (node, row) in [(2, drained), (3, failed)] {
            assert_success(cluster.run_admin("wait-healthy --timeout 2m"));
            restart_node(&cluster, node, || fs::remove_file(&row[4]).unwrap());
            assert_success(cluster.run_admin("wait-healthy --timeout 2m"));
            assert_success(cluster.run_admin(&format!("remove --drive {}", row[1])));
            let drives = list_drives(node);
            assert_eq!(drives.len(), 2);
            assert!(
                drives
                    .iter()
                    .all(|drive| drive[1] != row[1] && drive[2] == "healthy"),
                "{drives:?}"
            );
        }
    });
}

#[test]
fn maintenance_refuses_third_node() {
    let cluster = TestCluster::start(5, 0);
    assert_success(cluster.run_admin("wait-healthy --timeout 2m"));
    assert_success(cluster.run_admin("maintenance on --node 0"));
    assert_success(cluster.run_admin("maintenance on --node 1"));
    for suffix in ["", " --dry-run"] {
        assert_error(
            cluster.run_admin(&format!("maintenance on --node 2{suffix}")),
            "refused: stopping node 2",
        );
    }
    assert_error(
        cluster.run_admin("drain --cancel --node 0"),
        "is in maintenance",
    );
    assert_error(
        cluster.run_admin("maintenance on --node 9"),
        "has no node 9",
    );
    assert_error(
        cluster.run_admin("remove --drive 00000000000012ab"),
        "has no drive",
    );
    assert_success(cluster.run_admin("maintenance off --node 0"));
    assert_success(cluster.run_admin("maintenance on --node 2"));
}

#[test]
fn scrub_finds_corruption_in_zone_that_file_info_names() {
    let cluster = TestCluster::start(5, 1);
    let (path, content) = (
        cluster.mount_path(0).join("file"),
        generate_content(1, 30_000_000),
    );
    save_file(&path, &content);
    let text = assert_success(cluster.run_admin("file-info mnt/0/file"));
    assert!(text.contains("30000000 bytes"), "{text}");
    assert_error(
        cluster.run_admin("file-info admin.toml"),
        "is not in a mount of cluster",
    );
    assert_error(cluster.run_admin("file-info mnt/0"), "not a regular file");

    let row = text.lines().find(|line| line.starts_with("P ")).unwrap();
    let [_, node, drive, zone, "healthy"] = row.split_whitespace().collect::<Vec<_>>()[..] else {
        panic!("unexpected row: {row}");
    };
    let drives = parse_table(cluster.run_admin(&format!("list-drives --node {node}")));
    let index = drives.iter().position(|row| row[1] == drive).unwrap();
    assert_success(cluster.run_admin(&format!(
        "drive-fault --node {node} --drive {index} bit-flip:{zone}:1:7"
    )));
    let report = assert_success(cluster.run_admin("scrub --wait"));
    assert!(report.contains("reported 1 damaged columns"), "{report}");
    wait_until(|| {
        assert_success(cluster.run_admin("scrub --wait")).contains("reported 0 damaged columns")
    });
    assert_content(&path, &content);
}
