# Bug: K43
"""On a mount in its own pid namespace, `ftruncate` to 0 fails with ESTALE after `fallocate`, if
another mount has written since. One to the present size leaves the modification time.

With --control, the mount shares its callers' pid namespace.
"""

import os
import time

from harness.calls import get_outcome
from harness.files import write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario


def check_cluster(cluster):
    path, other_path = f"{start_isolated_mount(cluster)}/file", f"{cluster.mounts[0]}/file"
    problems = []
    with open(path, "wb", 0) as file:
        os.posix_fallocate(file.fileno(), 0, 4096)
        modification_time = os.stat(other_path).st_mtime_ns
        time.sleep(0.1)
        file.truncate(4096)
        if os.stat(other_path).st_mtime_ns == modification_time:
            problems.append("ftruncate left the modification time")
    with open(path, "wb", 0) as file:
        os.posix_fallocate(file.fileno(), 0, 4096)
        write_file(other_path, b"other", flags=0)
        if (outcome := get_outcome(file.truncate, 0)) != "ok":
            problems.append(f"ftruncate failed with {outcome}")
    return problems


run_scenario(check_cluster, nodes=5, mounts=1)
