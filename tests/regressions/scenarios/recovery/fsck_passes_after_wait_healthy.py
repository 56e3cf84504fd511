# Bug: K68
"""Recovers a shard from a copy whose data was freed since, and runs `wait-healthy` and `fsck` as
the next step.

The drives have 8,192 zones, so reconciliation runs every 7 minutes. --control frees nothing.
"""

import os
import time

from harness.calls import call_with_timeout
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    sizes = cluster.dataset.write_files({f"file-{index}": 4_000_000 for index in range(10)})
    time.sleep(10)
    cluster.check_admin("metadata copy")
    for name in [] if IS_CONTROL else sizes:
        call_with_timeout(os.truncate, f"{cluster.mounts[0]}/{name}", 0, timeout=30)
    time.sleep(5)
    cluster.stop_processes(["mount-0"])
    for node in cluster.get_status()["shards"][0]["voters"]:
        cluster.check_admin(f"drive-fault --node {node} --drive metadata dead")
    time.sleep(12)
    cluster.check_admin("metadata recover")
    cluster.check_admin("metadata recover --accept-loss")
    cluster.start_mount()
    _, output = cluster.log_admin("fsck")
    status = cluster.get_status()
    counts = {
        key: status[key]
        for key in ("lost_bytes", "unreadable_segment_count", "degraded_segment_count")
    }
    inconsistency_count, unreadable_count = (
        output.count("inconsistent:"),
        output.count("unreadable:"),
    )
    has_bug = inconsistency_count or (unreadable_count and not any(counts.values()))
    if has_bug:
        return (
            f"fsck reports {inconsistency_count} inconsistencies and {unreadable_count} unreadable"
            f" files; status has {counts}"
        )


run_scenario(check_cluster, mounts=1, drive_size="8GiB", drives_per_node=1, shards=1)
