# Bug: K36
"""Adds a shard after the last metadata copy, loses all metadata drives, recovers, and adds the
shard again.

--control adds the shard before the copy.
"""

import os
import time

from harness.calls import call_with_timeout, wait_until
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def write_directories(cluster):
    """Write files into several directories, so that both shards get some. Return their
    inode ids.
    """
    time.sleep(2)
    for index in range(6):
        call_with_timeout(os.mkdir, f"{cluster.mounts[0]}/directory-{index}", timeout=30)
        time.sleep(0.5)
    sizes = cluster.dataset.write_files(
        {f"directory-{index % 6}/file-{index}": 3_000_000 for index in range(30)}
    )
    return {
        call_with_timeout(os.stat, f"{cluster.mounts[0]}/{name}", timeout=30).st_ino
        for name in sizes
    }


def check_cluster(cluster):
    commands = ["metadata copy", "set-shards 2"]
    for command in reversed(commands) if IS_CONTROL else commands:
        cluster.check_admin(command)
        time.sleep(2)
    initial_empty_count = cluster.get_status()["empty_zone_count"]
    lost_inodes = write_directories(cluster)
    cluster.stop_processes(["mount-0"])
    cluster.replace_metadata_drives(cluster.nodes)
    cluster.check_admin("metadata recover --accept-loss --allow-empty")

    def count_leaked_zones():
        return initial_empty_count - cluster.get_status()["empty_zone_count"]

    time.sleep(5)
    wait_until(lambda: count_leaked_zones() <= 10, 75, 2)
    leaked_count = count_leaked_zones()
    log(
        *[
            line
            for line in cluster.read_log("node-0").splitlines()
            if "reconciliation is incomplete" in line
        ][-1:]
    )
    cluster.check_admin("set-shards 2")
    cluster.start_mount()
    recurring_count = len(lost_inodes & write_directories(cluster))
    if leaked_count > 10 or recurring_count:
        return (
            f"{leaked_count} zones of lost files were not reset, and {recurring_count} inode ids"
            " recurred"
        )


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
