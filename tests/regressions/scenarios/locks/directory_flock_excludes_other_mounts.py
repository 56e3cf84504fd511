# Expected violation: both mounts got LOCK_EX
# Bug: K404
"""Two mounts both get an exclusive `flock` on one directory. With --control, it is a file."""

import fcntl
import os

from harness.calls import get_outcome
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    (os.mknod if IS_CONTROL else os.mkdir)(f"{cluster.mounts[0]}/locked")
    descriptors = [os.open(f"{mount}/locked", os.O_RDONLY) for mount in cluster.mounts]
    flags = fcntl.LOCK_EX | fcntl.LOCK_NB
    outcomes = [get_outcome(fcntl.flock, descriptor, flags) for descriptor in descriptors]
    if outcomes == ["ok", "ok"]:
        return "both mounts got LOCK_EX"
    assert outcomes == ["ok", "EAGAIN"]


run_scenario(check_cluster, nodes=5)
