"""The tree commands do no more than their caller may, and stay within the tree and its mount."""

import os
import shutil

from harness.commands import BINARY, check_command, run_command
from harness.files import read_file, write_file
from harness.scenario import run_scenario
from harness.trees import create_sample_tree, list_differences, list_paths

UID, OTHER_UID = 1001, 1002


def create_directory(path, mode, uid):
    os.mkdir(path)
    write_file(f"{path}/file", b"data")
    for owned_path in path, f"{path}/file":
        os.chown(owned_path, uid, uid)
    os.chmod(path, mode)


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    binary, mount, violations = (
        shutil.copy(BINARY, cluster.scratch_directory),
        cluster.mounts[0],
        [],
    )

    def check_tree(arguments, exit_status, text="", uid=UID):
        result = run_command(binary, "tree", *arguments, user=uid, group=uid, extra_groups=[])
        if result[0] != exit_status or text not in result[1]:
            violations.append(f"tree {arguments} returned {result}, expected {exit_status, text}")

    def check_paths(root, expected):
        if list_paths(root)[1:] != sorted(expected):
            violations.append(f"{root} has {list_paths(root)}, expected {expected}")

    os.chmod(mount, 0o777)
    create_directory(outside := f"{mount}/outside", 0o777, UID)
    create_directory(tree := f"{mount}/tree", 0o755, UID)
    modes = {
        "private": 0o700,
        "read-only": 0o755,
        "sticky": 0o1777,
        "denied": 0o777,
        "granted": 0o700,
    }
    for name, mode in modes.items():
        create_directory(f"{tree}/{name}", mode, OTHER_UID)
    check_command("setfacl", "-m", f"u:{UID}:r-x", f"{tree}/denied")
    check_command("setfacl", "-m", f"u:{UID}:rwx", f"{tree}/granted")
    os.symlink(outside, f"{tree}/symlink")
    os.mkdir(f"{tree}/bind")
    check_command("mount", "--bind", outside, f"{tree}/bind")
    os.chmod(f"{tree}/read-only/file", 0o6755)

    check_tree(["usage", tree], 1, "6 files and 7 directories")
    check_tree(["copy", tree, f"{tree}/granted/copy"], 1, "is inside")
    check_tree(["copy", tree, copy := f"{mount}/copy"], 1, "2 entries failed")
    if os.path.exists(f"{copy}/private/file") or not os.path.islink(f"{copy}/symlink"):
        violations.append(f"the copy has {list_paths(copy)}")
    if (status := os.stat(f"{copy}/read-only/file")).st_uid != UID or status.st_mode & 0o6000:
        violations.append(f"the copy of another user's setuid file has {status}")
    # A link in the destination does not redirect a copy.
    shutil.rmtree(f"{copy}/sticky")
    os.symlink(outside, f"{copy}/sticky")
    write_file(f"{tree}/sticky/file", b"changed")
    check_tree(["copy", tree, copy], 1, "3 entries failed")

    os.mkdir(read_only := f"{cluster.scratch_directory}/read-only")
    check_command("mount", "--bind", "-o", "ro", mount, read_only)
    check_tree(["remove", f"{read_only}/outside"], 1, "Read-only file system", uid=0)
    for path in f"{tree}/.", f"{tree}/sticky/..":
        check_tree(["remove", path], 1, "does not end in a name")
    check_tree(["remove", binary], 1, "is not below a shinglefs mount point", uid=0)
    check_tree(["remove", tree], 1, "5 entries failed")
    kept_names = ["bind", *list(modes)[:-1]]
    check_paths(tree, kept_names + [f"{name}/file" for name in kept_names])
    check_tree(["remove", f"{copy}/sticky/"], 0, "Removed 1 entries")
    if read_file(f"{outside}/file") != b"data":
        violations.append("a file outside the tree has changed")

    # An unprivileged owner copies read-only entries, and repeats that.
    create_sample_tree(source := f"{mount}/source")
    check_command("chown", "-hR", f"{UID}:{UID}", source)
    for _ in range(2):
        check_tree(["copy", source, f"{mount}/own"], 0)
        violations += list_differences(f"{mount}/own", source)
    return violations


run_scenario(check_cluster, nodes=5, mounts=1)
