//! The metadata load generator.

use std::fs;

use crate::fixture::{TestCluster, assert_error, assert_success, run_binary};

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
