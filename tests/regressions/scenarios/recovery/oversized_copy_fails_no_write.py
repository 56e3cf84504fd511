# Possible violation: the writes to a cluster at 60% ended with .*'ENOSPC'
# Bug: K864
"""A write gets ENOSPC only on a full cluster, also during a metadata copy that does not fit.

Two writers overwrite files on ten nodes at 60%. `--control` attempts no copy.
"""

import collections
import os
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES, LINK_COUNT, DURATION_SECONDS = 4 * MIB, 4000, 35


def check_cluster(cluster):
    mount = cluster.mounts[0]
    cluster.check_admin("drive-model off")
    cluster.check_admin("metadata copy")
    for index in range(int(0.6 * cluster.get_status()["capacity_bytes"] / FILE_BYTES)):
        write_file(f"{mount}/old-{index}", os.urandom(FILE_BYTES))
    for index in range(LINK_COUNT):
        os.symlink(os.urandom(2000).hex(), f"{mount}/link-{index}")
    cluster.check_admin("drive-model on")
    deadline, outcomes, available_bytes = time.monotonic() + DURATION_SECONDS, [], []

    def overwrite_file(path):
        while time.monotonic() < deadline:
            outcomes.append(get_outcome(write_file, path, os.urandom(FILE_BYTES)))
            statistics = os.statvfs(mount)
            available_bytes.append(statistics.f_bavail * statistics.f_frsize)
            time.sleep(0.2)

    writers = [
        start_thread(lambda path=f"{root}/new-{index}": overwrite_file(path))
        for index, root in enumerate(cluster.mounts)
    ]
    while not IS_CONTROL and time.monotonic() < deadline:
        cluster.log_admin("metadata copy")
    for writer in writers:
        writer.result()
    counts = collections.Counter(outcomes)
    log(f"{dict(counts)}, at least {min(available_bytes) // MIB} MiB available")
    if set(counts) != {"ok"}:
        return f"the writes to a cluster at 60% ended with {dict(counts)}"


run_scenario(
    check_cluster,
    nodes=10,
    shards=1,
    drives_per_node=1,
    drive_size="32MiB",
    drive_model="hdd",
    metadata_drive_size="256MiB",
)
