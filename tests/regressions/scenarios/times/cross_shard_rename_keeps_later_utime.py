# Bug: K74
"""A completed cross-shard rename later overwrites a modification time that was set on the target
directory.

2% of the packets between the two leaders are lost. With --control, the rename stays within one
shard.
"""

import os
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

DURATION, MAX_RENAME_COUNT, EXPECTED_TIME = 60, 3000, 1_000_000_000
LOSS_PERCENT = 2


def get_modification_time(directory):
    # Opening a directory refreshes its times.
    os.listdir(directory)
    return os.stat(directory).st_mtime


def check_directory_time(cluster):
    first, second = cluster.mounts
    names = call_with_timeout(create_shard_directories, first, 2)
    coordinator, participant = [shard["leader"] for shard in cluster.get_status()["shards"]]
    if LOSS_PERCENT:
        cluster.network.block_connections(
            [(f"node-{coordinator}", participant)], loss_percent=LOSS_PERCENT
        )
    source, target = f"{first}/{names[1 if IS_CONTROL else 0]}", f"{first}/{names[1]}"

    def count_lost_times():
        deadline, rename_count, lost_count = time.monotonic() + DURATION, 0, 0
        while time.monotonic() < deadline and rename_count < MAX_RENAME_COUNT and lost_count < 3:
            os.mknod(f"{source}/file.tmp")
            os.rename(f"{source}/file.tmp", f"{target}/file")
            os.utime(target, (EXPECTED_TIME, EXPECTED_TIME))
            rename_count += 1
            if get_modification_time(target) != EXPECTED_TIME:
                time.sleep(2)
                lost_count += get_modification_time(f"{second}/{names[1]}") != EXPECTED_TIME
        return rename_count, lost_count

    rename_count, lost_count = call_with_timeout(count_lost_times, timeout=DURATION + 30)
    log(f"rename_count={rename_count}; load average {os.getloadavg()[0]:.0f}")
    if lost_count:
        return (
            f"{lost_count} of {rename_count} acknowledged changes of a directory's modification"
            " time were undone"
        )


run_scenario(check_directory_time, drives_per_node=1, nodes=10, shards=2, has_network_faults=True)
