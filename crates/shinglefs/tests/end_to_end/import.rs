//! `import` from directories and archives.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use crate::fixture::{TestCluster, assert_content, assert_success, generate_content, run_binary};

/// Prints every name, attribute, link and byte below the working directory.
const ARCHIVE_COMMAND: &str =
    "tar -c --sort=name --xattrs --format=pax --pax-option=delete=atime,delete=ctime .";

fn run_shell(directory: &Path, script: &str) -> Vec<u8> {
    let output = Command::new("sh")
        .args(["-ec", script])
        .current_dir(directory)
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{script}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    output.stdout
}

fn run_import(cluster: &TestCluster, directory: &Path, arguments: &str) -> Output {
    let config = cluster
        .mount_path(0)
        .ancestors()
        .nth(2)
        .unwrap()
        .join("mount.toml");
    run_binary(
        directory,
        &format!("import --config {} {arguments}", config.display()),
    )
}

#[test]
fn import_reproduces_a_tree_and_resumes() {
    let (cluster, directory) = (TestCluster::start(6, 1), tempfile::tempdir().unwrap());
    let source = directory.path().join("source");
    fs::create_dir_all(source.join("nested/empty")).unwrap();
    for index in 0..200 {
        fs::write(
            source.join(format!("nested/{index}")),
            generate_content(index, index * 80),
        )
        .unwrap();
    }
    fs::write(source.join("large"), generate_content(1, 11_000_000)).unwrap();
    rustix::fs::setxattr(
        source.join("large"),
        "user.key",
        b"value",
        rustix::fs::XattrFlags::empty(),
    )
    .unwrap();
    run_shell(
        &source,
        "ln large nested/link; ln -s /absent symlink; mkfifo fifo; truncate -s 5M sparse",
    );
    run_shell(
        &source,
        "chmod 2750 nested; chmod 400 large; touch -d @1000.5 nested/7",
    );
    let expected = run_shell(&source, ARCHIVE_COMMAND);
    fs::write(directory.path().join("source.tar"), &expected).unwrap();
    for name in ["source", "source.tar"] {
        let copy = cluster.mount_path(0).join(name);
        for copied_count in [205, 2] {
            let output = assert_success(run_import(
                &cluster,
                directory.path(),
                &format!("{name} /{name}"),
            ));
            assert!(
                output.starts_with(&format!("Copied {copied_count} entries")),
                "{output}"
            );
            assert!(run_shell(&copy, ARCHIVE_COMMAND) == expected, "{name}");
            run_shell(&copy, "rm nested/3; truncate -s 1 nested/4");
        }
    }
    cluster.assert_consistent();
}

#[test]
fn invalid_source_fails_and_changes_no_other_file() {
    let (cluster, directory) = (TestCluster::start(6, 1), tempfile::tempdir().unwrap());
    let mount = cluster.mount_path(0);
    run_shell(&mount, "mkdir target; printf old > target/file");
    run_shell(
        directory.path(),
        "seq 99999 > file; tar -c file | head -c 9000 > truncated.tar",
    );
    run_shell(
        directory.path(),
        "tar -cPf parent.tar --transform 's,^,../,' file",
    );
    run_shell(
        directory.path(),
        "ln -s .. link; tar -cf link.tar --transform s,file,link/file, link file",
    );
    for (arguments, expected) in [
        ("truncated.tar target", "cannot read the source"),
        ("file target", "uncompressed tar archive"),
        ("parent.tar target", "contains `..`"),
        ("link.tar target", "1 entries failed"),
        ("absent target", "cannot open"),
        (". /mnt/shinglefs/target", "without a mount point"),
    ] {
        let output = run_import(&cluster, directory.path(), arguments);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(1) && stderr.contains(expected),
            "{arguments}: {stderr}"
        );
        assert_content(&mount.join("target/file"), b"old");
        assert!(!mount.join("file").exists());
    }
}
