# Expected: failure in some runs
"""An open directory loses its extended attributes when it is removed. With --control, it stays."""

import os
import time

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    os.mkdir(path := f"{cluster.mounts[0]}/directory")
    os.setxattr(path, "user.name", b"value")
    descriptor = os.open(path, os.O_RDONLY)
    if not IS_CONTROL:
        os.rmdir(path)
    time.sleep(5)
    names = os.listxattr(descriptor)
    os.close(descriptor)
    if names != ["user.name"]:
        return f"the directory has the attributes {names}"


run_scenario(check_cluster, nodes=5, mounts=1)
