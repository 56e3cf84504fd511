//! Issuing, renewing and revoking credentials on a running cluster.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::fixture::{
    TestCluster, assert_content, assert_error, assert_success, run_binary, save_file, wait_until,
};

fn get_serial(cluster: &TestCluster, path: &str) -> String {
    let text = assert_success(run_binary(
        cluster.directory(),
        &format!("credentials show {path}"),
    ));
    text.split_once("serial ").unwrap().1[..16].to_owned()
}

#[test]
fn issued_credentials_have_their_role_until_revoked() {
    let cluster = TestCluster::start(5, 0);
    let directory = cluster.directory();
    let run = |arguments: &str| run_binary(directory, arguments);
    let config = fs::read_to_string(directory.join("admin.toml")).unwrap();
    for role in ["admin", "client"] {
        let issue =
            format!("credentials issue --authority authority.pem --role {role} new-{role}.pem");
        assert_success(run(&issue));
        assert_error(run(&issue), "exists");
        let metadata = fs::metadata(directory.join(format!("new-{role}.pem"))).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
        let text = config.replace("admin.pem", &format!("new-{role}.pem"));
        fs::write(directory.join(format!("new-{role}.toml")), text).unwrap();
    }
    assert_error(
        run("drain --node 0 --config new-client.toml"),
        "has role Client, expected Admin",
    );
    assert_success(run("list-nodes --config new-admin.toml"));

    let serial = get_serial(&cluster, "new-admin.pem");
    let mistyped_serial = u64::from_str_radix(&serial, 16).unwrap() ^ 0x100;
    assert_error(
        cluster.run_admin(&format!("credentials revoke {mistyped_serial:016x}")),
        "has a wrong checksum",
    );
    let revoke = format!("credentials revoke {serial}");
    assert_error(
        run(&format!("{revoke} --config new-admin.toml")),
        "this command uses",
    );
    assert_success(cluster.run_admin(&revoke));
    wait_until(|| {
        assert_success(run("status --config new-admin.toml"))
            .contains("5 of 5 nodes are unreachable")
    });
    assert_success(cluster.run_admin("list-nodes"));
}

#[test]
fn running_node_and_mount_switch_to_renewed_credentials() {
    let cluster = TestCluster::start(5, 1);
    let path = cluster.mount_path(0).join("file");
    save_file(&path, b"before");
    for (credentials, process_name) in [
        ("node-configs/node-0.pem", "node-0"),
        ("mount.pem", "mount-0"),
    ] {
        let revoke = format!("credentials revoke {}", get_serial(&cluster, credentials));
        if process_name == "node-0" {
            assert_error(cluster.run_admin(&revoke), "node 0 uses certificate");
        }
        let renew = format!("credentials renew --authority authority.pem {credentials}");
        assert_success(run_binary(cluster.directory(), &renew));
        let log_path = cluster.directory().join(format!("logs/{process_name}.log"));
        wait_until(|| {
            fs::read_to_string(&log_path)
                .unwrap()
                .contains("loaded renewed credentials")
        });
        assert_success(cluster.run_admin(&revoke));
        save_file(&path, process_name.as_bytes());
        assert_content(&path, process_name.as_bytes());
    }
    assert_success(cluster.run_admin("wait-healthy --timeout 2m"));
}
