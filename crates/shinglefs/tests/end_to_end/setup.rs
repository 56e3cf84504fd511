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
    assert_error(
        run("mount --config files/mount.toml mnt"),
        "is already a FUSE mount",
    );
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
fn format_refuses_paths_that_are_not_distinct_drives() {
    for (path, expected) in [
        ("link", "are the same drive"),
        (
            "/dev/shinglefs-absent",
            "the device /dev/shinglefs-absent does not exist",
        ),
        ("0", "neither a block device nor a regular file"),
        ("0/a/b", "cannot stat "),
    ] {
        let directory = write_definition(&create_definition().replace("0/b", path));
        let run = |arguments: &str| run_binary(directory.path(), arguments);
        let definition_directory = directory.path().join("definition");
        fs::create_dir(definition_directory.join("0")).unwrap();
        fs::write(definition_directory.join("0/a"), "existing data").unwrap();
        std::os::unix::fs::symlink("0/a", definition_directory.join("link")).unwrap();
        assert_success(run(INIT));
        assert_error(
            run(&get_node_arguments("format --force --dry-run", 0)),
            expected,
        );
    }
}

#[test]
fn commands_reject_wrong_file_kinds_and_ambiguous_values() {
    let directory = write_definition(&create_definition());
    assert_success(run_binary(directory.path(), INIT));
    for (arguments, expected) in [
        (
            "status --config definition/cluster.toml",
            "invalid admin configuration (admin.toml): definition/cluster.toml",
        ),
        (
            "node --config files/mount.toml",
            "invalid node configuration (node-I.toml): files/mount.toml",
        ),
        (
            "credentials renew --authority files/authority.pem --validity 365 files/admin.pem",
            "365 has no unit",
        ),
        (
            "credentials revoke --config files/admin.toml c555ac5e",
            "expected 16 hexadecimal digits",
        ),
        (
            "drain --config files/admin.toml --drive 1",
            "`shinglefs list-drives` prints the ids",
        ),
    ] {
        assert_error(run_binary(directory.path(), arguments), expected);
    }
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
        ("\"1/b\"", "\"sd*\"", "`~` and `*` are not expanded"),
        ("\"1/m\"", "\"~/m\"", "line 13: `nodes.1.metadata_drive`: "),
        ("\"1/m\"", "\"\"", "expected the path of one drive"),
        ("1 MiB", "256M", "256000000 bytes; expected a binary unit"),
        (
            "shards = 2",
            "node_settings.grace_period = \"10M\"",
            "could mean minutes or months",
        ),
        (
            "shards = 2",
            "node_settings.scrub_period = 30",
            "`node_settings.scrub_period`: 30 has no unit",
        ),
        (
            "shards = 2",
            "node_settings.shard_memory = 6",
            "`node_settings.shard_memory`: expected at least 64KiB, got 6B",
        ),
    ] {
        let directory = write_definition(&definition.replace(original, replacement));
        assert_error(run_binary(directory.path(), INIT), expected);
        assert!(!directory.path().join("files").exists());
    }
}
