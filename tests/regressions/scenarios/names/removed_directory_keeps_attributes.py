# Bug: K279
"""An open directory loses its extended attributes when either mount removes it.

The shard does not keep one for an O_PATH descriptor, which must get an error and no empty list.
"""

import os
import time

from harness.calls import get_outcome
from harness.scenario import run_scenario


def open_removed_directory(cluster, name, flags, removing_mount):
    os.mkdir(path := f"{cluster.mounts[0]}/{name}")
    descriptor = os.open(path, flags)
    os.setxattr(f"{removing_mount}/{name}", "user.name", b"value")
    os.rmdir(f"{removing_mount}/{name}")
    return descriptor


def check_cluster(cluster):
    descriptors = [
        open_removed_directory(cluster, f"open{index}", os.O_RDONLY, mount)
        for index, mount in enumerate(cluster.mounts)
    ]
    path_descriptor = open_removed_directory(cluster, "path", os.O_PATH, cluster.mounts[0])
    time.sleep(5)  # The shard deletes an inode without a handle after 500 ms.
    violations = [
        f"the directory that mount {index} removed has the attributes {names}"
        for index, names in enumerate(map(os.listxattr, descriptors))
        if names != ["user.name"]
    ]
    if (outcome := get_outcome(os.listxattr, f"/proc/self/fd/{path_descriptor}")) != "ESTALE":
        violations.append(f"listxattr through O_PATH returned {outcome}")
    return violations


run_scenario(check_cluster, nodes=5)
