"""A full export and two incremental ones, of which the last runs with two dead nodes. GNU tar and
`import` must restore each state exactly.
"""

import os
import shutil

from harness.commands import BINARY, check_command, run_command
from harness.files import read_file, write_file
from harness.scenario import run_scenario
from harness.trees import create_sample_tree, list_differences, list_paths


def create_tree(root):
    create_sample_tree(root, 60)
    write_file(f"{root}/old", b"time and owner")
    os.utime(f"{root}/old", ns=(0, -1_500_000_001))
    os.chown(f"{root}/old", 4_000_000_000, 3_000_000)
    os.setxattr(f"{root}/old", "user.a=b%c", b"")
    os.symlink("target/" * 100, f"{root}/long-symlink")
    os.mknod(f"{root}/device", 0o20600, os.makedev(259, 70_000))
    with open(f"{root}/many/{'s' * 200}", "wb") as file:
        for offset in 100, 700, 9001:
            os.pwrite(file.fileno(), b"unaligned", offset)


def change_names(root):
    os.rename(f"{root}/shared/deep", f"{root}/a-moved")
    shutil.rmtree(f"{root}/many/0")
    write_file(f"{root}/many/0", b"was a directory")
    os.unlink(f"{root}/sparse")
    os.makedirs(f"{root}/sparse/was-a-file")
    os.unlink(f"{root}/shared/before")


def change_inodes(root):
    times = os.stat(f"{root}/large")
    write_file(f"{root}/large", b"same size and time", 0)
    os.utime(f"{root}/large", ns=(times.st_atime_ns, times.st_mtime_ns))
    check_command("setfacl", "-b", f"{root}/shared/after")
    os.chmod(f"{root}/old", 0o600)


def check_cluster(cluster):
    root, scratch, violations = f"{cluster.mounts[0]}/data", cluster.scratch_directory, []
    config, previous_paths = f"--config {cluster.directory}/mount.toml", set()
    export = f"{BINARY} export {config} /data --manifest {scratch}/manifest"
    os.mkdir(restored := f"{scratch}/restored")
    for index, change in enumerate([create_tree, change_names, change_inodes]):
        change(root)
        if index == 2:
            cluster.kill_nodes([0, 1])
        since = f"--since {scratch}/manifest --removals {scratch}/removals" if index else ""
        print(check_command(f"{export} {since} > {scratch}/archive"))
        flags = "--incremental --delay-directory-restore --acls --xattrs --numeric-owner -xpf"
        check_command(f"tar {flags} {scratch}/archive -C {restored}")
        check_command(f"{BINARY} import {config} --incremental {scratch}/archive /copy")
        for copy in restored, f"{cluster.mounts[1]}/copy":
            violations += list_differences(copy, root)
        if index:
            removals = set(os.fsdecode(read_file(f"{scratch}/removals")).split("\0")[:-1])
            if removals != previous_paths - set(list_paths(root)):
                violations.append(f"export {index} lists the removals {removals}")
            members = check_command(f"tar -tvf {scratch}/archive | grep -v ^d").splitlines()
            if len(members) != [0, 2, 4][index]:
                violations.append(f"export {index} has the members {members}")
        previous_paths = set(list_paths(root))

    manifest = read_file(f"{scratch}/manifest")
    write_file(f"{scratch}/truncated", manifest[:-4])
    for command in f"{export} > /dev/full", f"{export} --since {scratch}/truncated > /dev/null":
        os.chmod(f"{root}/old", 0o640)
        if run_command(command)[0] != 1 or read_file(f"{scratch}/manifest") != manifest:
            violations.append(f"`{command}` succeeded or replaced the manifest")
    return violations


run_scenario(check_cluster)
