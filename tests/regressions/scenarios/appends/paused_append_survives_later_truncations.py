# Bug: K342
"""One mount truncates a log that another has open. Seconds later that mount appends, and is paused.
The shard evicts the truncation before the commit, and the append is dropped with ESTALE.

With --control, too few truncations of other files follow for an eviction.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.calls import get_outcome
from harness.forgotten_changes import run_forgotten_change
from harness.scenario import IS_CONTROL, run_scenario

# A shard stores 65,536 removed ranges.
FILE_COUNT, TRUNCATION_COUNT = 64, 512 if IS_CONTROL else 1024


def truncate_file(path):
    with open(path, "ab") as file:
        for _ in range(TRUNCATION_COUNT):
            file.truncate(1)


def check_cluster(cluster):
    path, other_path = (f"{mount}/log" for mount in cluster.mounts)

    def truncate_files():
        with ThreadPoolExecutor(FILE_COUNT) as pool:
            list(pool.map(truncate_file, (f"{other_path}{index}" for index in range(FILE_COUNT))))

    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"old")
    os.fsync(descriptor)
    os.truncate(other_path, 0)
    time.sleep(3)
    os.write(descriptor, b"new")
    run_forgotten_change(cluster, truncate_files, is_forgotten=True)
    if (outcome := get_outcome(os.fsync, descriptor)) != "ok":
        return f"fsync returned {outcome}"
    return None


run_scenario(check_cluster, nodes=5, shards=1)
