//! The metadata load generator, the memory cap, and adding shards to a running cluster.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use shinglefs_bench::ClusterOptions;

use crate::fixture::{
    TestCluster, assert_content, assert_error, assert_success, run_binary, save_file, wait_until,
};

#[test]
fn metadata_load_verifies_answers_of_library_clients_and_mounts() {
    let cluster = TestCluster::start(5, 1);
    let run_phase = |phase: &str| {
        let options = "--config admin.toml --pids pids --files 250 --files-per-directory 60 --json";
        run_binary(
            cluster.directory(),
            &format!("bench metadata {options} {phase}"),
        )
    };
    assert_error(run_phase("run"), "`fill` must first create");
    assert_success(run_phase("fill --concurrency 16"));
    assert_success(run_phase("list"));
    assert_success(run_phase("burst --clients 2 --rounds 1"));
    assert_success(run_phase("list --mount mnt/0"));
    let mix = "lookup=1,stat=1,read=1,create=1,write=1,save=1";
    let output = run_phase(&format!(
        "run --clients 3 --seconds 2 --mix {mix} --mounts mnt/0"
    ));
    let report: serde_json::Value = serde_json::from_str(&assert_success(output)).unwrap();
    for operation in ["lookup", "stat", "read", "create", "write", "save"] {
        assert!(report[operation]["count"].as_u64() > Some(0), "{report}");
    }
    cluster.assert_consistent();

    let directory = cluster.mount_path(0).join(format!("tree-60/{:020}", 0));
    for entry in fs::read_dir(&directory).unwrap() {
        fs::write(entry.unwrap().path(), [0; 100]).unwrap();
    }
    assert_error(run_phase("run --clients 1 --mix read=1"), "wrong data");
    fs::remove_file(directory.join(format!("{:020}", 7))).unwrap();
    assert_error(run_phase("list"), "listed 59 entries");
}

/// Returns the number of files created before `ENOSPC`.
fn fill_directory(directory: &Path) -> usize {
    let create_file = |index: usize| File::create_new(directory.join(format!("{index:0200}")));
    let (file_count, error) = (0..10_000)
        .find_map(|index| Some((index, create_file(index).err()?)))
        .expect("the cap is below 10,000 files");
    assert_eq!(error.kind(), ErrorKind::StorageFull, "{error}");
    file_count
}

#[test]
fn full_shard_refuses_new_names_until_shard_is_added() {
    let cluster = TestCluster::start_with_options(ClusterOptions {
        node_count: 5,
        mount_count: 1,
        shard_count: 1,
        ..ClusterOptions::default()
    });
    assert_success(cluster.run_local("down"));
    for node in 0..5 {
        let path = cluster
            .directory()
            .join(format!("node-configs/node-{node}.toml"));
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config["node_settings"]["shard_memory"] = "64KiB".into();
        fs::write(&path, config.to_string()).unwrap();
    }
    cluster.start_missing_processes().unwrap();
    let root = cluster.mount_path(0);
    save_file(&root.join("kept"), b"written before the cap");
    let file_count = fill_directory(&root);
    assert!((100..200).contains(&file_count), "{file_count} files");
    assert_eq!(fs::read_dir(&root).unwrap().count(), file_count + 1);

    let command = "set-shards --config admin.toml 2";
    assert_success(run_binary(cluster.directory(), command));
    // The full shard's leader learns of the new one with its next cluster map.
    wait_until(|| fs::create_dir(root.join("added")).is_ok());
    assert!(fill_directory(&root.join("added")) > 100);
    assert_content(&root.join("kept"), b"written before the cap");

    fs::remove_dir_all(root.join("added")).unwrap();
    for index in 0..file_count / 2 {
        fs::remove_file(root.join(format!("{index:0200}"))).unwrap();
    }
    save_file(&root.join("new"), b"written after deletions");
    cluster.assert_consistent();
}
