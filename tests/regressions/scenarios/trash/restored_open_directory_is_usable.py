# Bug: K181
"""A process has a directory open while `rm -r` on the same mount removes it. After `trash restore`,
`fstat` identifies its descriptor as the restored directory, although it lists no entry, and its
exclusive flock is also granted to a descriptor of that directory.

A descriptor may instead be that of another, removed directory, as after a restore from a backup.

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
    inode_number = os.fstat(descriptor).st_ino
    shutil.rmtree(f"{cluster.mounts[IS_CONTROL]}/run")
    assert os.fstat(descriptor).st_ino == inode_number
    time.sleep(2)
    cluster.check_admin(f"trash restore {path}")
    other_descriptor, violations = os.open(path, os.O_RDONLY), []
    assert os.listdir(other_descriptor) == ["model.pt"]
    assert os.fstat(other_descriptor).st_ino == inode_number
    names, link_count = os.listdir(descriptor), os.fstat(descriptor).st_nlink
    if not os.path.sameopenfile(descriptor, other_descriptor):
        if names or link_count:
            return f"the removed directory lists {names}, and has {link_count} links"
        return None
    if names != ["model.pt"]:
        violations.append(f"the open directory lists {names}")
    if get_outcome(fcntl.flock, other_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) == "ok":
        violations.append("two descriptors hold its exclusive flock")
    return violations


run_scenario(check_cluster, nodes=5, shards=1)
