# Bug: K670
"""After `fallocate` has reserved all available space, `statfs` still reports it as available, while
writes fail with ENOSPC. No fault is injected.

With --control, the same space is written instead.
"""

import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_statistics(cluster):
    mount = cluster.mounts[0]

    def get_available_mib():
        statistics = os.statvfs(mount)
        return statistics.f_bavail * statistics.f_frsize // MIB

    size_mib = get_available_mib() * 9 // 10
    if IS_CONTROL:
        write_file(f"{mount}/large", b"x" * (size_mib * MIB))
    else:
        os.posix_fallocate(os.open(f"{mount}/large", os.O_CREAT | os.O_WRONLY), 0, size_mib * MIB)
    time.sleep(20)
    statfs_mib, status_mib = get_available_mib(), cluster.get_status()["available_bytes"] // MIB
    outcome = get_outcome(write_file, f"{mount}/half", b"x" * (statfs_mib // 2 * MIB))
    result = (
        f"after {size_mib} MiB were allocated, statfs reports {statfs_mib} MiB available and"
        f" status {status_mib} MiB; writing half of the former gives {outcome}"
    )
    log(result)
    return result if abs(statfs_mib - status_mib) > 16 else None


run_scenario(check_statistics, nodes=6, drives_per_node=1, shards=1, mounts=1)
