//! The binary under the name `mount.shinglefs`. `tests/kernel/run` tests it through mount(8).

use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::fixture::BINARY;

#[test]
fn mount_helper_refuses_invalid_arguments_with_exit_code_32() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("mount.toml"), "").unwrap();
    for (arguments, expected) in [
        (
            "mount.toml . -n -v -o rw,sync",
            "mount option \"sync\" is unknown",
        ),
        ("absent.toml . -o rw,_netdev", "cannot read absent.toml"),
        ("mount.toml absent", "cannot mount at absent"),
    ] {
        let mut command = Command::new(BINARY);
        command
            .arg0("/sbin/mount.shinglefs")
            .current_dir(&directory);
        let output = command.args(arguments.split(' ')).output().unwrap();
        assert_eq!(output.status.code(), Some(32), "{output:?}");
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
}
