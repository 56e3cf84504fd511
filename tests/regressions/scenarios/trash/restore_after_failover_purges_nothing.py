# Bug: K341
"""After a change of the shard's leader, restoring one removed directory purges another, although
the shard uses under a tenth of `shard_memory`. With --control, the leader stays.
"""

import os
import time

from harness.calls import wait_until
from harness.commands import check_command
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, EXTENT_COUNT, STRIDE_BYTES = 100, 100, 8192
PURGE_DELAY_SECONDS = 3


def write_sparse_files(directory):
    os.mkdir(directory)
    for index in range(FILE_COUNT):
        with open(f"{directory}/{index:03}", "wb", buffering=0) as file:
            for offset in range(0, EXTENT_COUNT * STRIDE_BYTES, STRIDE_BYTES):
                os.pwrite(file.fileno(), b"data", offset)


def check_cluster(cluster):
    directories = [f"{cluster.mounts[0]}/{name}" for name in ("first", "second")]
    for directory in directories:
        write_sparse_files(directory)
    time.sleep(10)  # The cleaner converts the staging segments.
    check_command("rm", "-r", *directories)
    time.sleep(PURGE_DELAY_SECONDS)
    if not IS_CONTROL:
        cluster.kill_nodes([leader := cluster.get_status()["shards"][0]["leader"]])
        cluster.start_node(leader)
    cluster.wait_until_healthy()
    time.sleep(PURGE_DELAY_SECONDS)
    entry_count = len(directories) * (FILE_COUNT + 1)
    assert wait_until(lambda: cluster.get_status()["trash"]["entry_count"] == entry_count, 10)
    for directory in directories:
        cluster.log_admin("trash list")
        cluster.log_admin(f"trash restore {directory}")
        actual = len(os.listdir(directory)) if os.path.exists(directory) else 0
        if actual != FILE_COUNT:
            return f"{os.path.basename(directory)} has file_count={actual}, expected {FILE_COUNT}"
        time.sleep(PURGE_DELAY_SECONDS)
    return None


run_scenario(check_cluster, nodes=5, mounts=1, shards=1, settings={"shard_memory": "16MiB"})
