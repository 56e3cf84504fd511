//! The `metadata` commands.

use std::fs;

use crate::fixture::*;

#[test]
fn files_survive_the_loss_of_all_metadata_drives() {
    const NODE_COUNT: usize = 5;
    let cluster = TestCluster::start(NODE_COUNT, 1);
    let (path, content) = (
        cluster.mount_path(0).join("file"),
        generate_content(1, 4 << 20),
    );
    save_file(&path, &content);
    assert_success(cluster.run_admin("metadata copy"));
    fs::create_dir(cluster.mount_path(0).join("exported")).unwrap();
    assert_success(cluster.run_admin("metadata export export"));
    assert_error(cluster.run_admin("metadata export export"), "File exists");
    let output = assert_success(cluster.run_admin("metadata restore --from export --accept-loss"));
    assert!(output.contains("none is restored"), "{output}");

    assert_success(cluster.run_local("down"));
    let nodes = Vec::from_iter((0..NODE_COUNT).map(|node| {
        let flags = format!("--config node-configs/node-{node}.toml");
        let drive = format!("node-configs/../nodes/{node}/metadata.drive");
        fs::remove_file(cluster.directory().join(&drive)).unwrap();
        assert_success(run_binary(
            cluster.directory(),
            &format!("format {flags} {drive}"),
        ));
        Server::start(cluster.directory(), &format!("node {flags}"))
    }));
    wait_until(|| cluster.run_admin("metadata list").stderr.is_empty());
    assert_error(cluster.run_admin("create"), "shinglefs metadata recover");
    let output = assert_success(cluster.run_admin("metadata recover"));
    assert!(
        output.contains("from the copy on node") && output.contains("Nothing was changed"),
        "{output}"
    );
    assert_error(
        cluster.run_admin("metadata recover --from node-configs"),
        "is no metadata export",
    );
    let output = assert_success(cluster.run_admin("metadata recover --from export --accept-loss"));
    assert!(
        output.contains("from export/shard-0, and loses its changes after"),
        "{output}"
    );
    drop(nodes);

    assert_success(cluster.run_local("up"));
    assert_content(&path, &content);
    assert!(cluster.mount_path(0).join("exported").is_dir());
    cluster.assert_consistent();
}
