# Bug: K736
"""Deleted files occupy all zones that writers do not need, and the cluster is under 5% full. The
trash counts as free space, so `metadata copy` and `drain --wait` must succeed.

--control purges the trash first.
"""

import os
import time

from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    root = cluster.mounts[0]
    for index in range(40):
        write_file(f"{root}/file-{index}", b"x" * 16 * MIB)
        os.unlink(f"{root}/file-{index}")
    if IS_CONTROL:
        cluster.check_admin("trash purge")
    time.sleep(4)
    cluster.log_admin("status")
    cluster.log_admin("list-drives")
    results = []
    for _ in range(3):
        results.append(cluster.run_admin("metadata copy"))
        time.sleep(2)
    results.append(cluster.run_admin("drain --node 0 --wait", timeout=60))
    log(results)
    if errors := [output.splitlines()[-1] for exit_status, output in results if exit_status]:
        return f"{len(errors)} of {len(results)} commands have failed: {errors}"


run_scenario(check_cluster, nodes=12, mounts=1, shards=4, drives_per_node=1, drive_size="48MiB")
