# Bug: K211
"""A host mounts two clusters, and `cp -a` copies the same tree to both. `quota set` and
`trash restore` take the second copy for the first, because their inode numbers and access times are
equal. They exit with 0, and change the wrong filesystem.

--control changes the access time of the second copy.
"""

import os
import time

from harness.calls import get_outcome
from harness.cluster import Cluster
from harness.files import MIB, write_file
from harness.scenario import DEFAULT_FLAGS, IS_CONTROL, create_cluster, run_scenario

FLAGS = {"nodes": 5, "mounts": 1, "shards": 1}


def check_commands(cluster, other_mount):
    root, other_root, violations = f"{cluster.mounts[0]}/project", f"{other_mount}/project", []
    for directory in (root, other_root):
        os.mkdir(directory)
        os.utime(directory, (1_700_000_000, 1_700_000_000))
        write_file(f"{directory}/notes", b"text")
        os.unlink(f"{directory}/notes")
    if IS_CONTROL:
        os.utime(other_root)
    time.sleep(2)
    exit_status, _ = cluster.log_admin(f"trash restore {other_root}/notes")
    if os.path.exists(f"{root}/notes"):
        violations.append(f"trash restore exited with {exit_status}, and used the wrong cluster")
    exit_status, _ = cluster.log_admin(f"quota set --path {other_root} --bytes 1MB")
    if (outcome := get_outcome(write_file, f"{root}/checkpoint", b"x" * 2 * MIB)) != "ok":
        violations.append(f"quota set exited with {exit_status}; the wrong cluster gives {outcome}")
    return violations


def check_cluster(cluster):
    os.mkdir(base_directory := f"{cluster.scratch_directory}/other")
    other_cluster = Cluster(base_directory, cluster.launcher, cluster.binary, 5, 1)
    try:
        create_cluster(other_cluster, DEFAULT_FLAGS | FLAGS, None, (), False)
        return check_commands(cluster, other_cluster.mounts[0])
    finally:
        other_cluster.remove_cluster()


run_scenario(check_cluster, **FLAGS)
