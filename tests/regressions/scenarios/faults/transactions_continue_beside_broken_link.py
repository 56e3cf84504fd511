# Bug: K78
"""One broken link between the leaders of two shards blocks their transactions until the link
returns.

With --control, the link between one leader and a node that leads no group is cut instead.
"""

import os
import time

from harness.calls import Call, call_with_timeout
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

TIMEOUT = 45


def check_transactions(cluster):
    first, second = cluster.mounts
    names = call_with_timeout(create_shard_directories, first, 4)
    status = cluster.get_status()
    leaders, map_leader = (
        [shard["leader"] for shard in status["shards"]],
        status["cluster_map"]["leader"],
    )
    shard = next(shard for shard in (1, 2, 3) if leaders[shard] not in (leaders[0], map_leader))
    source, target = names[0], names[shard]

    def create_files():
        write_file(f"{first}/{source}/checkpoint.tmp", b"data")
        write_file(f"{first}/{source}/corpus", b"data")
        write_file(f"{first}/{target}/other", b"data")

    call_with_timeout(create_files)
    peer = (
        next(node for node in range(12) if node not in [*leaders, map_leader])
        if IS_CONTROL
        else leaders[shard]
    )
    log(f"cutting the link between nodes {leaders[0]} and {peer}")
    cluster.network.cut_link(leaders[0], peer)
    calls = {
        "rename": Call(
            os.rename, f"{first}/{source}/checkpoint.tmp", f"{first}/{target}/checkpoint"
        )
    }
    time.sleep(1)
    calls["read of another file in the source directory"] = Call(
        read_file, f"{first}/{source}/corpus"
    )
    calls["listing of the target directory"] = Call(os.listdir, f"{first}/{target}")
    for name in (source, target):
        call_with_timeout(write_file, f"{second}/{name}/probe", b"data")
    log("both shards accept writes from the other mount")
    deadline = time.monotonic() + TIMEOUT
    outcomes = {
        name: call.wait_for_outcome(deadline - time.monotonic()) for name, call in calls.items()
    }
    health = cluster.format_status()
    log(outcomes, health)
    cluster.network.remove_partitions()
    log(
        "after the link has returned:",
        {name: call.wait_for_outcome(30) for name, call in calls.items()},
    )
    if failures := {name: outcome for name, outcome in outcomes.items() if outcome != "ok"}:
        return f"after {TIMEOUT} s with one broken link: {failures}; status: {health}"


run_scenario(check_transactions, drives_per_node=1, shards=4, has_network_faults=True)
