# Bug: K668
"""A file has reserved most of the free space with `fallocate`. A drain after which the reservation
does not fit must be refused, or else the reserved range must stay writable.

--control writes the bytes before the drain, which is then refused.
"""

import os
import threading
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 60


def check_cluster(cluster):
    time.sleep(3)
    statistics = os.statvfs(cluster.mounts[0])
    size_mib = statistics.f_bavail * statistics.f_frsize * 9 // 10 // MIB
    descriptor = os.open(f"{cluster.mounts[0]}/reserved", os.O_WRONLY | os.O_CREAT)
    os.posix_fallocate(descriptor, 0, size_mib * MIB)
    progress = {"durable_mib": 0, "outcome": None}

    def write_range():
        for index in range(size_mib):
            os.pwrite(descriptor, b"x" * MIB, index * MIB)
            if index % 4 == 3 or index == size_mib - 1:
                os.fsync(descriptor)
                progress["durable_mib"] = index + 1

    writer = threading.Thread(target=lambda: progress.update(outcome=get_outcome(write_range)))
    if IS_CONTROL:
        writer.start(), writer.join()
    time.sleep(3)
    log(f"{size_mib} MiB are reserved")
    cluster.log_admin("status")
    cluster.log_admin("drain --node 5 --dry-run")
    if cluster.log_admin("drain --node 5 --wait")[0] == 0:
        cluster.stop_nodes([5])
        cluster.check_admin("remove --node 5")
    if not IS_CONTROL:
        writer.start(), writer.join(TIMEOUT_SECONDS)
    cluster.log_admin("status")
    if progress["outcome"] != "ok":
        outcome = progress["outcome"] or f"still blocked after {TIMEOUT_SECONDS} s"
        return f"writing the reserved {size_mib} MiB: {outcome}, at {progress['durable_mib']} MiB"


run_scenario(check_cluster, nodes=6, mounts=1, drive_size="48MiB", shards=1)
