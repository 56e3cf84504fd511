# Expected: failure
"""A process has a directory open, or as its working directory, while `rm -r` on the same mount
removes it. After `trash restore`, the process sees it empty and cannot create files in it. Its
exclusive flock on the directory is also granted to another descriptor of the same mount.

--control removes the directory through another mount.
"""

import fcntl
import os
import shutil
import time

from harness.calls import get_outcome
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_files({"run/model.pt": 1000})
    descriptor = os.open(path := cluster.dataset.get_path("run"), os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    shutil.rmtree(f"{cluster.mounts[IS_CONTROL]}/run")
    time.sleep(2)
    cluster.check_admin(f"trash restore {path}")
    other_descriptor, violations = os.open(path, os.O_RDONLY), []
    assert os.path.sameopenfile(descriptor, other_descriptor)
    if (names := os.listdir(descriptor)) != ["model.pt"]:
        violations.append(f"the open directory lists {names}")
    if get_outcome(fcntl.flock, other_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) == "ok":
        violations.append("two descriptors hold its exclusive flock")
    return violations


run_scenario(check_cluster, nodes=5, shards=1)
