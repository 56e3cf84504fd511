# Bug: K195
"""`link` into a directory that another mount has removed fails with ESTALE instead of ENOENT.

That of an unlinked, open file must give ENOENT too. In the control, one mount makes all calls.
"""

import os
import time

from harness.calls import get_outcome
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    mount, removing_mount = cluster.mounts[0], cluster.mounts[not IS_CONTROL]
    os.mkdir(f"{mount}/directory")
    os.mknod(f"{mount}/source")
    root, directory = (os.open(path, os.O_RDONLY) for path in (mount, f"{mount}/directory"))
    descriptor = os.open(f"{mount}/file", os.O_CREAT | os.O_RDWR)
    os.rmdir(f"{removing_mount}/directory")
    os.unlink(f"{removing_mount}/file")
    time.sleep(3)
    outcomes = {
        "directory": get_outcome(os.link, f"{mount}/source", "name", dst_dir_fd=directory),
        "file": get_outcome(os.link, f"/proc/self/fd/{descriptor}", "name", dst_dir_fd=root),
    }
    return [
        f"link with a removed {kind} gave {outcome}, expected ENOENT"
        for kind, outcome in outcomes.items()
        if outcome != "ENOENT"
    ]


run_scenario(check_cluster, timeout=60, nodes=5)
