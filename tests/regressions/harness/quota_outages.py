"""Stops shard 2 beside two directories of shard 1, of which one has a quota."""

import itertools
import os
import time
from collections import Counter
from pathlib import Path

from harness.calls import Call
from harness.cluster import log
from harness.files import write_file
from harness.shards import create_shard_directories

TIMEOUT_SECONDS = 40


def count_waiting_threads():
    paths = Path("/proc/self/task").glob("*/wchan")
    return sum(path.read_text() == "request_wait_answer" for path in paths)


def create_directory_on_shard_1(parent):
    os.mkdir(parent)
    return f"{parent}/{create_shard_directories(parent, 4)[1]}"


def start_outage(cluster, quota, file_count, unit="bytes", access=os.O_WRONLY):
    """Return descriptors of `file_count` files under `quota`, and the directory without one."""
    tenant, other = (create_directory_on_shard_1(f"{cluster.mounts[0]}/{name}") for name in "ab")
    # The paths must not pass through shard 2.
    os.rename(tenant, tenant := f"{cluster.mounts[0]}/tenant")
    os.rename(other, other := f"{cluster.mounts[0]}/other")
    cluster.check_admin("quota set --path", tenant, f"--{unit}", quota)
    descriptors = [os.open(f"{tenant}/{index}", os.O_CREAT | access) for index in range(file_count)]
    status = cluster.get_status()
    required_groups = [status["cluster_map"], *status["shards"][:2]]
    cluster.kill_nodes(
        next(
            nodes
            for nodes in itertools.combinations(status["shards"][2]["voters"], 3)
            if not any(set(nodes) <= set(group["voters"]) for group in required_groups)
        )
    )
    time.sleep(6)
    write_file(f"{other}/before", bytes(5000))
    return descriptors, other


def check_other_directory(other, calls):
    """Return a violation unless a file in `other` can be written during the tenant's `calls`."""
    outcome = Call(write_file, f"{other}/after", bytes(5000)).wait_for_outcome(TIMEOUT_SECONDS)
    log("the tenant's calls:", Counter(call.wait_for_outcome(0) for call in calls))
    return None if outcome == "ok" else f"a file outside the quota: {outcome}"
