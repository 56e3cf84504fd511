# Bug: K70
"""A mount is cut off for 36 s, and another mount takes its lock and changes the file. The old
holder then still reads old bytes, and overwrites the new holder's mode and extended attribute,
without EIO. The control cuts it off for 5 s.
"""

import fcntl
import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    paths = [f"{mount}/state" for mount in cluster.mounts]
    write_file(paths[1], b"old " * 10_000)
    os.utime(paths[1], (1e9, 1e9))
    old_holder, new_holder = os.open(paths[0], os.O_RDONLY), os.open(paths[1], os.O_RDWR)
    fcntl.flock(old_holder, fcntl.LOCK_EX)
    os.pread(old_holder, 4, 0)
    cluster.network.isolate_mount("mount-0")
    time.sleep(5 if IS_CONTROL else 36)
    if (
        is_lock_lost := get_outcome(
            fcntl.flock, new_holder, fcntl.LOCK_EX | fcntl.LOCK_NB * IS_CONTROL
        )
        == "ok"
    ):
        os.pwritev(new_holder, [b"new "], 0, os.RWF_SYNC)
        os.setxattr(new_holder, "user.owner", b"new")
    cluster.network.remove_partitions()
    os.listdir(cluster.mounts[0])
    time.sleep(5)
    data = bytearray(4)
    outcomes = {
        "read": get_outcome(os.preadv, old_holder, [data], 0),
        "fsetxattr": get_outcome(os.setxattr, old_holder, "user.owner", b"old"),
        "fchmod": get_outcome(os.fchmod, old_holder, 0o400),
        "close": get_outcome(os.close, old_holder),
    }
    log(f"is_lock_lost={is_lock_lost}", outcomes)
    if is_lock_lost and "ok" in (outcomes["read"], outcomes["fsetxattr"], outcomes["fchmod"]):
        return (
            f"the old holder got {outcomes}; it read {bytes(data)}, and the new holder now finds"
            f" user.owner={os.getxattr(new_holder, 'user.owner')}"
        )


run_scenario(check_cluster, drive_size="64MiB", nodes=5, has_network_faults=True)
