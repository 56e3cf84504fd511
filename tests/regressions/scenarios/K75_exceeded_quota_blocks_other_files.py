"""Shard 2 has no leader. A tenant on shard 1 exceeds its quota, and `fsync` then blocks for files
of shard 1 outside that quota.

With --control the tenant stays below its quota.
"""

import itertools
import os
import time

from harness.calls import Call
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

TIMEOUT_SECONDS = 40


def create_directory_on_shard_1(parent):
    os.mkdir(parent)
    return f"{parent}/{create_shard_directories(parent, 4)[1]}"


def check_isolation(cluster):
    tenant, other = (create_directory_on_shard_1(f"{cluster.mounts[0]}/{name}") for name in "ab")
    # The paths must not pass through shard 2.
    os.rename(tenant, tenant := f"{cluster.mounts[0]}/tenant")
    os.rename(other, other := f"{cluster.mounts[0]}/other")
    cluster.check_admin("quota set --path", tenant, "--bytes", "1GB" if IS_CONTROL else "1MB")
    descriptors = [os.open(f"{tenant}/{index}", os.O_CREAT | os.O_WRONLY) for index in range(8)]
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
    for descriptor in descriptors:
        Call(os.write, descriptor, bytes(700000)).wait_for_outcome(1)
    calls = [Call(os.fsync, descriptor) for descriptor in descriptors]
    time.sleep(2)
    outcome = Call(write_file, f"{other}/after", bytes(5000)).wait_for_outcome(TIMEOUT_SECONDS)
    log("the tenant's calls:", [call.wait_for_outcome(0) for call in calls])
    return None if outcome == "ok" else f"a file outside the quota: {outcome}"


run_scenario(check_isolation, mounts=1)
