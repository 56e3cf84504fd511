# Bug: K726
"""A repeated `tree copy` separates two names that are no longer links of one inode.

In the source, `b` was a link of `a`, and is now a copy with the same size and time and mode 0600.
Each has got one further link. The copy must have two inodes. `--control` copies only once.
"""

import os

from harness.commands import BINARY, check_command
from harness.scenario import IS_CONTROL, run_scenario
from harness.trees import list_differences

GROUP_COUNT = 20


def check_cluster(cluster):
    os.mkdir(source := f"{cluster.scratch_directory}/source")
    destination = f"{cluster.mounts[0]}/copy"
    loop = f"set -e; for i in $(seq {GROUP_COUNT}); do %s; done"
    check_command(loop % "echo data > a$i; ln a$i b$i", cwd=source)
    if not IS_CONTROL:
        check_command(BINARY, "tree", "copy", source, destination)
    changes = "rm b$i; cp -a a$i b$i; chmod 600 b$i; mkdir -p z; ln a$i z/a$i; ln b$i z/b$i"
    check_command(loop % changes, cwd=source)
    check_command(BINARY, "tree", "copy", source, destination)
    return list_differences(destination, source)


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")
