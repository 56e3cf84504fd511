# Bug: K733
"""A file has reserved most of the free space with `fallocate`. A `set-shards` after which the
reservation does not fit must be refused, or else the reserved range must stay writable.

--control leaves the shard count unchanged.
"""

import os
import time

from harness.calls import Call
from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

SHARD_COUNT = 1 if IS_CONTROL else 20
TIMEOUT_SECONDS = 60


def check_cluster(cluster):
    time.sleep(3)
    statistics = os.statvfs(cluster.mounts[0])
    size_mib = statistics.f_bavail * statistics.f_frsize * 98 // 100 // MIB
    descriptor = os.open(f"{cluster.mounts[0]}/reserved", os.O_WRONLY | os.O_CREAT)
    os.posix_fallocate(descriptor, 0, size_mib * MIB)
    time.sleep(2)
    cluster.log_admin("status")
    cluster.log_admin(f"set-shards {SHARD_COUNT}")
    cluster.log_admin("metadata copy")
    durable_sizes_mib = [0]

    def write_range():
        for index in range(size_mib):
            os.pwrite(descriptor, b"x" * MIB, index * MIB)
            if index % 4 == 3 or index == size_mib - 1:
                os.fsync(descriptor)
                durable_sizes_mib.append(index + 1)

    outcome = Call(write_range).wait_for_outcome(TIMEOUT_SECONDS)
    log(f"{durable_sizes_mib[-1]} of {size_mib} MiB are durable")
    cluster.log_admin("status")
    if outcome != "ok":
        return f"writing the reserved {size_mib} MiB is {outcome}, at {durable_sizes_mib[-1]} MiB"


run_scenario(check_cluster, nodes=6, mounts=1, drive_size="48MiB", shards=1)
