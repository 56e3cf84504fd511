//! The `trash` commands, after deletions in a mount.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use crate::fixture::{
    TestCluster, assert_content, assert_error, assert_success, save_file, wait_until,
};

const TREE_SCRIPT: &str = "mkdir -p tree/run/empty && head -c 5000000 /dev/urandom > tree/run/model \
    && seq 200 | split -l 1 - tree/part- && ln tree/part-aa tree/run/link && ln tree/part-ab outside \
    && ln -s run/model tree/symlink && mkfifo tree/fifo && chmod 2750 tree/run && chmod 400 tree/part-ac";
/// A directory's link count is exact once `ls` has opened it.
const DESCRIPTION_SCRIPT: &str = "ls -R tree \
    && find tree -printf '%p %y %m %U %G %n %s %l\\n' -type f -printf '%p %T@\\n' \
    | sort && find tree -type f -exec cksum {} + | sort";

fn run_script(directory: &Path, script: &str) -> String {
    assert_success(
        Command::new("sh")
            .args(["-c", script])
            .current_dir(directory)
            .output()
            .unwrap(),
    )
}

#[test]
fn trash_restores_removed_trees_and_replaced_files() {
    let cluster = TestCluster::start(5, 2);
    let (root, model) = (
        cluster.mount_path(0),
        cluster.mount_path(0).join("tree/run/model"),
    );
    run_script(&root, TREE_SCRIPT);
    rustix::fs::setxattr(&model, "user.step", b"7", rustix::fs::XattrFlags::empty()).unwrap();
    let expected = run_script(&root, DESCRIPTION_SCRIPT);
    let expected_usage =
        assert_success(cluster.run_admin("quota set --path mnt/0/tree --bytes 1GB"));
    // The kernel refuses all use of a removed directory for as long as a process holds it.
    let _held_directory = File::open(root.join("tree/run")).unwrap();
    for (script, paths) in [
        ("rm -rf tree", &["tree"][..]),
        ("rm -rf tree/*", &["tree"]),
        ("rm -rf tree", &["tree/run/model", "tree"]),
    ] {
        run_script(&root, script);
        wait_until(|| {
            assert_success(cluster.run_admin("status")).contains("entries, 4.8 MiB; complete for")
        });
        assert!(assert_success(cluster.run_admin("trash list mnt/1")).contains("4.8 MiB  /tree"));
        for path in paths {
            assert_success(cluster.run_admin(&format!("trash restore mnt/1/{path}")));
        }
        for mount in cluster.list_mount_paths() {
            assert_eq!(run_script(&mount, DESCRIPTION_SCRIPT), expected, "{script}");
        }
        assert_eq!(
            rustix::fs::getxattr(&model, "user.step", &mut [0; 1]),
            Ok(1)
        );
        assert_eq!(
            assert_success(cluster.run_admin("quota set --path mnt/0/tree")),
            expected_usage
        );
    }

    save_file(&root.join("latest"), b"first");
    save_file(&root.join("latest"), b"second");
    assert_error(
        cluster.run_admin("trash restore mnt/0/latest"),
        "were not restored",
    );
    assert_error(
        cluster.run_admin("trash restore mnt/0/latest --as tree/other"),
        "were not restored",
    );
    assert_success(cluster.run_admin("trash restore mnt/0/latest --as previous"));
    assert_content(&root.join("previous"), b"first");
    assert_content(&root.join("latest"), b"second");
    fs::remove_file(root.join("latest")).unwrap();
    assert_success(cluster.run_admin("trash purge"));
    assert_error(
        cluster.run_admin("trash restore mnt/0/latest"),
        "is not in the trash",
    );
    cluster.assert_consistent();
}

#[test]
fn restore_names_ambiguous_removals_and_undoes_them_on_request() {
    let cluster = TestCluster::start(5, 1);
    let root = cluster.mount_path(0);
    for (directory, script, omitted_name, expected_names) in [
        (
            "companion",
            "touch db db-journal; rm db-journal; rm -r $PWD",
            "db-journal",
            "db\n",
        ),
        (
            "recurring",
            "touch a lock; rm lock; touch lock; rm lock a",
            "lock",
            "a\n",
        ),
        (
            "active",
            "touch incomplete model; rm incomplete",
            "incomplete",
            "model\n",
        ),
    ] {
        run_script(
            &root,
            &format!("set -e; mkdir {directory}; cd {directory}; {script}"),
        );
        let command = format!("trash restore mnt/0/{directory}");
        let output = cluster.run_admin(&command);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(1)
                && stderr.contains(&format!("{directory}/{omitted_name}:")),
            "{directory}: {stderr}"
        );
        assert_eq!(run_script(&root.join(directory), "ls"), expected_names);
        assert_success(cluster.run_admin(&format!("{command} --all")));
        assert!(root.join(directory).join(omitted_name).exists());
    }
    run_script(&root, "mkdir -p run/old && rm -r run && mkdir run");
    let stderr = cluster.run_admin("trash restore mnt/0/run/old").stderr;
    assert!(String::from_utf8_lossy(&stderr).contains("run: the name exists"));
}
