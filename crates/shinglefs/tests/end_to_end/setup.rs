//! Setting up a cluster from one definition with `init`, `format`, `node`, `create` and `mount`.

use std::fs;
use std::net::TcpListener;

use tempfile::TempDir;

use crate::fixture::{
    Server, assert_content, assert_error, assert_success, generate_content, reserve_cores,
    run_binary, save_file, wait_until,
};

const NODE_COUNT: usize = 5;
const INIT: &str = "init --config definition/cluster.toml --output files";

/// Returns a definition as a Windows editor saves it, with free ports of an address of this process.
fn create_definition() -> String {
    let mut text =
        "\u{feff}zone_size = \"1 MiB\"\nshards = 2\n[emulator]\ndrive_size = \"64MiB\"\n"
            .to_owned();
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let ip = std::net::Ipv4Addr::new(127, high + 1, middle, low);
    let listeners = [(); NODE_COUNT].map(|()| TcpListener::bind((ip, 0)).unwrap());
    for (id, listener) in listeners.iter().enumerate() {
        text += &format!(
            "[[nodes]]\nid = {id}\naddress = \"{}\"\nmetadata_drive = \"{id}/m\"\ndata_drives = [\"{id}/a\", \"{id}/b\"]\n",
            listener.local_addr().unwrap()
        );
    }
    text.replace('\n', "\r\n")
}

fn write_definition(text: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("definition")).unwrap();
    fs::write(directory.path().join("definition/cluster.toml"), text).unwrap();
    directory
}

fn get_node_arguments(command: &str, node: usize) -> String {
    format!("{command} --config files/node-configs/node-{node}.toml")
}

#[test]
fn cluster_from_definition_stores_files() {
    let (_cores, directory) = (reserve_cores(), write_definition(&create_definition()));
    let directory = directory.path();
    let run = |arguments: &str| run_binary(directory, arguments);
    assert_success(run(INIT));
    let start_node = |node| {
        assert_success(run(&get_node_arguments("format", node)));
        Server::start(directory, &get_node_arguments("node", node))
    };
    let nodes: Vec<_> = (0..NODE_COUNT).map(start_node).collect();
    let status = assert_success(run("status --config files/admin.toml --timeout 2"));
    assert!(status.contains("unavailable"), "{status}");
    assert_success(run("create --config files/admin.toml"));
    assert_error(
        run("create --config files/admin.toml"),
        "already belongs to a cluster",
    );
    assert_error(run(&get_node_arguments("node", 0)), "the drive is in use");
    assert_error(
        run(&get_node_arguments("format --force", 0)),
        "the drive is in use",
    );

    // A second `init` keeps the identity, so the files that it writes still reach the nodes.
    assert_success(run(INIT));
    let (mount_point, content) = (directory.join("mnt"), generate_content(3, 1_000_000));
    assert_error(
        run("mount --config files/mount.toml mnt"),
        "cannot mount at mnt",
    );
    fs::create_dir(&mount_point).unwrap();
    let start_mount = || {
        let server = Server::start(directory, "mount --config files/mount.toml mnt");
        wait_until(|| {
            fs::read_to_string("/proc/self/mounts")
                .unwrap()
                .contains(mount_point.to_str().unwrap())
        });
        server
    };
    let mount = start_mount();
    save_file(&mount_point.join("file"), &content);
    drop(mount);
    assert!(!mount_point.join("file").exists());
    let mount = start_mount();
    assert_content(&mount_point.join("file"), &content);
    assert_success(run("fsck --config files/admin.toml"));
    drop((mount, nodes));

    assert_error(run(&get_node_arguments("format", 0)), "holds data");
    assert_success(run(&get_node_arguments("format --force", 0)));
    assert_success(run(&get_node_arguments("format", 0)));
}

#[test]
fn format_and_node_refuse_foreign_drives() {
    let directory = write_definition(&create_definition());
    let run = |arguments: &str| run_binary(directory.path(), arguments);
    assert_success(run(INIT));
    let foreign_path = directory.path().join("definition/0/b");
    fs::create_dir(foreign_path.parent().unwrap()).unwrap();
    fs::write(&foreign_path, "precious").unwrap();
    let format = get_node_arguments("format", 0);
    assert_error(run(&format), "0/b holds data");
    assert_error(
        run(&format!("{format} definition/1/a")),
        "is not a drive of node 0",
    );
    assert_eq!(
        fs::read_dir(foreign_path.parent().unwrap())
            .unwrap()
            .count(),
        1
    );
    assert_success(run(&format!("{format} definition/0/a")));
    assert_eq!(fs::read(&foreign_path).unwrap(), b"precious");
    assert_success(run(&format!("{format} --force")));

    assert_success(run(&INIT.replace("files", "other")));
    assert_error(
        run("format --config other/node-configs/node-0.toml"),
        "holds data",
    );
    assert_error(
        run("node --config other/node-configs/node-0.toml"),
        "belongs to cluster",
    );
}

#[test]
fn definition_errors_name_line_and_key() {
    let definition = create_definition();
    for (original, replacement, expected) in [
        ("shards = 2", "shard = 2", "line 2: `shard`: unknown field"),
        (
            "shards = 2",
            "shards = \"two\"",
            "line 2: `shards`: invalid type",
        ),
        (
            "shards = 2",
            "shards = 0",
            "line 2: `shards`: expected 1 to 4096",
        ),
        ("shards = 2", "shards 2", "line 2: "),
        (
            "1 MiB",
            "1 MB",
            "line 1: `zone_size`: expected a multiple of 4KiB",
        ),
        (
            "64MiB",
            "64 parsecs",
            "line 4: `emulator.drive_size`: expected a positive size",
        ),
        (
            "64MiB",
            "2MiB",
            "line 4: `emulator.drive_size`: 2MiB holds 2 zones",
        ),
        (
            "id = 2",
            "id = 1",
            "line 16: `nodes.2.id`: another node also has id 1",
        ),
        ("id = 2\r\n", "", "line 15: `nodes.2`: missing field `id`"),
        ("\"1/b\"", "\"1/m\"", "line 14: `nodes.1.data_drives`: "),
    ] {
        let directory = write_definition(&definition.replace(original, replacement));
        assert_error(run_binary(directory.path(), INIT), expected);
        assert!(!directory.path().join("files").exists());
    }
}
