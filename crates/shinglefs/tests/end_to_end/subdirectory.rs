//! A mount of a subdirectory, started as systemd starts it.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::os::unix::net::UnixDatagram;

use crate::fixture::*;

#[test]
fn subdirectory_mount_notifies_when_ready_and_follows_its_directory() {
    let cluster = TestCluster::start(5, 1);
    let [whole, part, socket_path] =
        ["mnt/0", "part", "notify"].map(|name| cluster.directory().join(name));
    fs::create_dir_all(whole.join("teams/a")).unwrap();
    fs::create_dir(&part).unwrap();
    symlink("teams", whole.join("link")).unwrap();
    let format_arguments = |path| format!("mount --config mount.toml -o subdir={path} part");
    for (path, expected) in [
        ("", "lacks a path"),
        ("/absent", "cannot mount the subdirectory \"/absent\""),
        ("link/a", "\"/link\" is not a directory"),
        ("teams/..", "contains `..`"),
    ] {
        assert_error(
            run_binary(cluster.directory(), &format_arguments(path)),
            expected,
        );
    }

    let socket = UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut command = create_command(cluster.directory(), &format_arguments("/teams//a/"));
    let _mount = Server::spawn(command.env("NOTIFY_SOCKET", socket_path));
    let mut message = [0; 7];
    socket.recv(&mut message).unwrap();
    assert_eq!(&message, b"READY=1");

    fs::create_dir(part.join("step.tmp")).unwrap();
    save_file(&part.join("step.tmp/model"), b"weights");
    fs::rename(part.join("step.tmp"), part.join("step")).unwrap();
    fs::rename(whole.join("teams/a"), whole.join("moved")).unwrap();
    assert_content(&whole.join("moved/step/model"), b"weights");
    for (mode, old_name, new_name) in [(0o750, "step", "best"), (0o700, "best", "step")] {
        // The kernel caches a name that is in frequent use.
        (0..100).for_each(|_| assert!(part.join(old_name).exists()));
        fs::set_permissions(whole.join("moved"), PermissionsExt::from_mode(mode)).unwrap();
        assert_eq!(part.metadata().unwrap().mode() & 0o777, mode);
        fs::rename(
            whole.join("moved").join(old_name),
            whole.join("moved").join(new_name),
        )
        .unwrap();
        assert!(!part.join(old_name).exists());
    }
    let names = fs::read_dir(&part)
        .unwrap()
        .map(|entry| entry.unwrap().file_name());
    assert_eq!(Vec::from_iter(names), ["step"]);
    assert_eq!(
        part.metadata().unwrap().ino(),
        whole.join("moved").metadata().unwrap().ino()
    );
}
