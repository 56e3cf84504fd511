# Bug: K671
"""`tree copy` and `tree clone` of many directories stay within an inode quota.

An unprivileged user copies a dataset with 1,000 class directories into a tree with a limit of
100 inodes. With --control, `cp -a` makes the copy.
"""

import os
import shutil
import time

from harness.commands import BINARY, run_command
from harness.scenario import IS_CONTROL, run_scenario
from harness.trees import list_paths

UID, INODE_LIMIT, DIRECTORY_COUNT = 1001, 100, 1000


def check_cluster(cluster):
    os.chmod(cluster.directory, 0o755)
    binary, mount = shutil.copy(BINARY, cluster.scratch_directory), cluster.mounts[0]
    for index in range(DIRECTORY_COUNT):
        os.makedirs(f"{mount}/source/{index}")
    violations = []
    for command in "copy", "clone":
        os.mkdir(root := f"{mount}/{command}")
        os.chown(root, UID, UID)
        cluster.check_admin(f"quota set --path {root} --inodes {INODE_LIMIT}")
        program = ["cp", "-aT"] if IS_CONTROL else [binary, "tree", command]
        arguments = *program, f"{mount}/source", f"{root}/dataset"
        exit_status, _ = run_command(*arguments, user=UID, group=UID, extra_groups=[])
        time.sleep(2)
        used_count = cluster.get_quotas()[f"/{command}"]["used_inode_count"]
        text = (
            f"after `{' '.join(program[-2:])}` with exit status {exit_status}, the tree has"
            f" {len(list_paths(root))} entries and uses {used_count} of {INODE_LIMIT} inodes"
        )
        print(text)
        violations += [text] * (used_count > INODE_LIMIT)
    return violations


run_scenario(check_cluster, nodes=5, mounts=1)
