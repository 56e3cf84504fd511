# Bug: K411
"""Shard 0 has no leader, and each of two other shards spends the whole remaining quota."""

import itertools
import os
import time

from harness.calls import Call
from harness.files import KIB, MIB
from harness.scenario import run_scenario
from harness.shards import create_shard_directories

LIMIT_BYTES, RECORD = 16 * MIB, bytes(64 * KIB)


def fill_file(descriptor, committed_sizes):
    while True:
        size_bytes = os.write(descriptor, RECORD)
        os.fsync(descriptor)
        committed_sizes.append(size_bytes)


def check_cluster(cluster):
    os.mkdir(tree := f"{cluster.mounts[0]}/team")
    names = create_shard_directories(tree, 4)
    cluster.check_admin("quota set --path", tree, "--bytes", LIMIT_BYTES)
    paths = [f"{tree}/{names[shard]}/file" for shard in (1, 2)]
    descriptors = [os.open(path, os.O_CREAT | os.O_WRONLY) for path in paths]
    status = cluster.get_status()
    required_groups = [status["cluster_map"], *status["shards"][1:3]]
    cluster.kill_nodes(
        next(
            nodes
            for nodes in itertools.combinations(status["shards"][0]["voters"], 3)
            if not any(set(nodes) <= set(group["voters"]) for group in required_groups)
        )
    )
    committed_sizes, deadline = ([], []), time.monotonic() + 25
    calls = [Call(fill_file, *pair) for pair in zip(descriptors, committed_sizes, strict=True)]
    for call in calls:
        call.wait_for_outcome(deadline - time.monotonic())
    assert all(committed_sizes), "a shard has committed nothing"
    if (total_bytes := sum(map(sum, committed_sizes))) > LIMIT_BYTES:
        return f"{total_bytes} bytes were committed under a limit of {LIMIT_BYTES}"


run_scenario(check_cluster, mounts=1)
