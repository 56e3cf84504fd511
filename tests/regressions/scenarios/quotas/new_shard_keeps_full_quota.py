# Bug: K337
"""The leader of shard 0 restarts during `set-shards`. The new shard then creates directories in a
tree that has long been at its inode limit. With --control, no node restarts.
"""

import itertools
import os
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import get_shard

DIRECTORY_COUNT, THREAD_COUNT, MAX_SHARD_COUNT = 300, 8, 6


def add_shard(cluster, shard_count):
    leader = cluster.get_status()["shards"][0]["leader"]
    command = start_thread(cluster.check_admin, f"set-shards {shard_count}")
    time.sleep(0.05 * (1 + shard_count % 6))
    if not IS_CONTROL:
        cluster.kill_nodes([leader])
        cluster.start_node(leader)
    command.result()
    cluster.wait_until_healthy()


def create_directories(prefix, future):
    """Return the shard of each directory that is created before `future` is done."""
    paths = (f"{prefix}-{index}" for index in itertools.count())
    paths = itertools.takewhile(lambda _: not future.done(), paths)
    return [get_shard(path) for path in paths if get_outcome(os.mkdir, path) == "ok"]


def check_cluster(cluster):
    os.mkdir(tree := f"{cluster.mounts[0]}/tree")
    cluster.check_admin(f"quota set --path {tree} --inodes {DIRECTORY_COUNT + 1}")
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{tree}/{index}")
    time.sleep(2)
    for shard_count in range(3, MAX_SHARD_COUNT + 1):
        future = start_thread(add_shard, cluster, shard_count)
        prefixes = [f"{tree}/{index}/{shard_count}" for index in range(THREAD_COUNT)]
        threads = [start_thread(create_directories, prefix, future) for prefix in prefixes]
        future.result()
        if shards := [shard for thread in threads for shard in thread.result(60)]:
            log(cluster.check_admin("quota list"))
            return f"with shard_count={shard_count}, mkdir succeeded on the shards {shards}"
    return None


run_scenario(check_cluster, nodes=6, mounts=1, shards=2, settings={"shard_memory": "16MiB"})
