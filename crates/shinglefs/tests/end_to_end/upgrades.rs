//! Rolling upgrades between this binary and copies of it that have later protocol and rules versions.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use shinglefs_bench::ClusterOptions;
use shinglefs_faults::release::install_release;
use shinglefs_protocol::codec;
use shinglefs_protocol::version::VersionRange;

use crate::fixture::*;

const FILE_COUNT: usize = 8;

fn find_bytes(content: &[u8], pattern: &[u8]) -> Option<usize> {
    (content.windows(pattern.len())).position(|window| window == pattern)
}

fn get_own_version() -> u16 {
    VersionRange::get_supported().max
}

/// Returns a binary that supports `version` and the one before it.
fn create_release(directory: &Path, version: u16) -> PathBuf {
    let path = directory.join(format!("shinglefs-{version}"));
    let (min, max) = (version - 1, version);
    install_release(Path::new(BINARY), VersionRange { min, max }, &path).unwrap();
    path
}

fn run_release(binary: &Path, cluster: &TestCluster, arguments: &str) -> Output {
    let location = match arguments.starts_with("local ") {
        true => ["--dir", "."],
        false => ["--config", "admin.toml"],
    };
    let mut command = Command::new(binary);
    command.args(arguments.split(' ')).args(location);
    command.current_dir(cluster.directory()).output().unwrap()
}

fn list_node_binaries(cluster: &TestCluster) -> Vec<PathBuf> {
    let pids =
        (0..cluster.options().node_count).map(|node| cluster.read_pid(&format!("node-{node}")));
    Vec::from_iter(pids.map(|pid| fs::read_link(format!("/proc/{}/exe", pid.trim())).unwrap()))
}

/// Saves files on the first mount and reads them on the last, for as long as `operation` runs.
fn run_under_load<T>(cluster: &TestCluster, operation: impl FnOnce() -> T) -> T {
    let mounts = cluster.list_mount_paths();
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for index in 0.. {
                let directory = format!("directory-{}", index % FILE_COUNT);
                let content = generate_content(index, [5000, 600_000][index % 2]);
                fs::create_dir_all(mounts[0].join(&directory)).unwrap();
                save_file(&mounts[0].join(&directory).join("file"), &content);
                assert_content(
                    &mounts[mounts.len() - 1].join(directory).join("file"),
                    &content,
                );
                if index >= FILE_COUNT && is_finished.load(Ordering::Relaxed) {
                    break;
                }
                std::thread::sleep(std::time::Duration::from_millis(50));
            }
        });
        let _guard = scopeguard::guard((), |()| is_finished.store(true, Ordering::Relaxed));
        operation()
    })
}

/// Expects that no call fails, nothing is rebuilt, and no replica is replaced or differs.
fn upgrade_nodes(binary: &Path, cluster: &TestCluster) -> String {
    let get_placement = || {
        let status = assert_success(run_release(binary, cluster, "status --json"));
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        let shards = status["shards"].as_array().unwrap().iter();
        let voters = Vec::from_iter(shards.map(|shard| shard["voters"].clone()));
        (status["repair_bytes_written"].as_u64().unwrap(), voters)
    };
    let placement = get_placement();
    let output = run_under_load(cluster, || run_release(binary, cluster, "local upgrade"));
    let output = assert_success(output);
    assert!(
        list_node_binaries(cluster)
            .iter()
            .all(|path| path == binary)
    );
    assert_success(run_release(binary, cluster, "wait-healthy --timeout 2m"));
    assert_eq!(get_placement(), placement);
    output
}

/// Expects that the latest rules in any snapshot are those of the protocol `version`. A shard stores
/// them with its next command, so an idle one may have earlier rules or none.
fn assert_rules(binary: &Path, cluster: &TestCluster, version: u16) {
    assert_success(run_release(binary, cluster, "metadata export export"));
    let directory = cluster.directory().join("export");
    let rules_numbers = fs::read_dir(&directory).unwrap().filter_map(|entry| {
        let (content, variant) = (fs::read(entry.unwrap().path()).unwrap(), b"ActiveRules");
        let value = &content[find_bytes(&content, variant)? + variant.len()..];
        let name: String = codec::decode(value).unwrap();
        name[1..].parse::<u16>().ok()
    });
    assert_eq!(rules_numbers.max(), Some(version - 2));
    fs::remove_dir_all(directory).unwrap();
}

#[test]
fn mixed_releases_serve_jobs_and_roll_back_until_the_upgrade_is_finalized() {
    let cluster = TestCluster::start_with_options(ClusterOptions {
        node_count: 5,
        shard_count: 2,
        ..ClusterOptions::default()
    });
    let (old_version, new_version) = (get_own_version(), get_own_version() + 1);
    let (old_binary, directory) = (fs::canonicalize(BINARY).unwrap(), cluster.directory());
    let new_binary = create_release(directory, new_version);
    let run_new = |arguments| run_release(&new_binary, &cluster, arguments);
    let output = assert_success(cluster.run_admin("upgrade status"));
    assert!(output.contains("No upgrade is pending"), "{output}");
    assert_error(run_new("upgrade finalize"), "7 processes may lack");

    let output = upgrade_nodes(&new_binary, &cluster);
    assert!(output.contains("All 5 nodes and 2 mounts run"), "{output}");
    assert_rules(&new_binary, &cluster, old_version);
    let upgrade_mount = |binary| {
        let mut command = Command::new(binary);
        command
            .args(["upgrade", "mount"])
            .arg(cluster.mount_path(1));
        run_under_load(&cluster, || command.output().unwrap())
    };
    assert_success(upgrade_mount(&old_binary));
    assert_error(run_new("upgrade finalize"), "mnt/1\" supports version");
    assert_error(cluster.run_admin("upgrade finalize"), "with the new binary");
    assert_success(upgrade_mount(&new_binary));

    upgrade_nodes(&old_binary, &cluster);
    assert_error(run_new("upgrade finalize"), "7 processes may lack");
    upgrade_nodes(&new_binary, &cluster);
    cluster.kill_node(3).unwrap();
    assert_error(run_new("upgrade finalize"), "node 3 must be started");
    assert_success(run_new("local up"));
    run_under_load(&cluster, || assert_success(run_new("upgrade finalize")));
    run_under_load(&cluster, || assert_success(run_new("fsck")));
    assert_rules(&new_binary, &cluster, new_version);

    let advice =
        format!("this process needs a release with the cluster's active version {new_version}");
    assert_error(cluster.run_local("upgrade"), &advice);
    assert_error(upgrade_mount(&old_binary), "the old worker continues");
    assert!(
        list_node_binaries(&cluster)
            .iter()
            .all(|path| *path == new_binary)
    );
    let pid = Pid::from_raw(cluster.read_pid("node-3").trim().parse().unwrap()).unwrap();
    let process = pidfd_open(pid, PidfdFlags::empty()).unwrap();
    cluster.kill_node(3).unwrap();
    // The process keeps its port and its drives' locks until it has exited.
    poll(&mut [PollFd::new(&process, PollFlags::IN)], None).unwrap();
    let config_path = directory.join("node-configs/node-3.toml");
    let log_path = directory.join("old-node.log");
    let mut command = create_command(directory, "node --config");
    let log = fs::File::create(&log_path).unwrap();
    let old_node = command.arg(config_path).stderr(log).spawn().unwrap();
    let old_node = scopeguard::guard(old_node, |mut child| {
        child.kill().and_then(|()| child.wait()).unwrap();
    });
    wait_until(|| fs::read_to_string(&log_path).unwrap().contains(&advice));
    drop(old_node);
    assert_success(run_new("local up"));
    assert_success(run_new("wait-healthy --timeout 2m"));
    run_under_load(&cluster, || assert_success(run_new("fsck")));
}

#[test]
fn release_after_the_next_needs_a_stop_of_the_cluster_and_then_activates_its_version() {
    let cluster = TestCluster::start(5, 1);
    let (old_version, version) = (get_own_version(), get_own_version() + 2);
    let binary = create_release(cluster.directory(), version);
    let (path, content) = (
        cluster.mount_path(0).join("file"),
        generate_content(1, 5000),
    );
    save_file(&path, &content);
    let expected = format!(
        "{old_version}, and this process version {} to {version}; this process needs a release \
         with the cluster's active version {old_version}",
        version - 1
    );
    assert_error(run_release(&binary, &cluster, "local upgrade"), &expected);

    assert_success(cluster.run_local("down"));
    assert_success(run_release(&binary, &cluster, "local up"));
    assert_content(&path, &content);
    let output = assert_success(run_release(&binary, &cluster, "upgrade status"));
    assert!(
        output.contains(&format!("version {} is active", version - 1)),
        "{output}"
    );
}

#[test]
fn upgrade_takes_one_rack_at_a_time_and_resumes_after_an_interruption() {
    let cluster = TestCluster::start_with_options(ClusterOptions {
        node_count: 15,
        drives_per_node: 1,
        shard_count: 1,
        mount_count: 1,
        ..ClusterOptions::default()
    });
    assert_success(cluster.run_local("down"));
    // The voters were chosen without racks, on consecutive nodes.
    for node in 0..15 {
        let path = cluster
            .directory()
            .join(format!("node-configs/node-{node}.toml"));
        let rack_setting = format!("[node]\nrack = \"rack-{}\"\n", node % 5);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace("[node]\n", &rack_setting)).unwrap();
    }
    assert_success(cluster.run_local("up"));
    assert_success(cluster.run_admin("wait-healthy --timeout 2m"));
    assert_success(cluster.run_admin("maintenance on --node 14"));
    let refusal = cluster.run_admin("maintenance on --rack rack-0");
    assert_error(refusal, "refused: stopping node 5");
    assert_error(cluster.run_admin("maintenance on --rack 9"), "has no rack");
    cluster.kill_node(14).unwrap();

    let output = upgrade_nodes(&fs::canonicalize(BINARY).unwrap(), &cluster);
    let expected = "Restarted node 14.\nRestarted node 0, node 5, node 10.\n";
    let lines = output
        .split_inclusive('\n')
        .filter(|line| line.starts_with("Restarted"));
    assert!(String::from_iter(lines).starts_with(expected), "{output}");
    cluster.assert_consistent();
}
