# Bug: K115
"""One link fails, between the leader of shard 0 and a node that leads nothing and is no voter of
that leader's groups. Checkpoints are replaced on a cluster that is 3% full. The control breaks the
link of two nodes that lead nothing.
"""

import concurrent.futures
import os
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario


def write_checkpoint(path, data):
    write_file(f"{path}.tmp", data)
    os.rename(f"{path}.tmp", path)


def check_cluster(cluster):
    data = os.urandom(8 * MIB)
    # The replaced files fill the free zones with trash, as in steady state.
    for index in range(160):
        write_checkpoint(f"{cluster.mounts[0]}/rank{index % 4}", data)
    status = cluster.get_status()
    groups, leader = [status["cluster_map"], *status["shards"]], status["shards"][0]["leader"]
    peers = [
        node
        for node in cluster.nodes
        if all(
            node != group["leader"] and (group["leader"] != leader or node not in group["voters"])
            for group in groups
        )
    ]
    first, second = peers[:2] if IS_CONTROL else (leader, peers[0])
    cluster.network.cut_link(first, second)
    log(f"nodes {first} and {second} are partitioned; the leader of shard 0 is {leader}")
    for index in range(300):
        future = start_thread(
            get_outcome, write_checkpoint, f"{cluster.mounts[0]}/rank{index % 4}", data
        )
        outcome = (
            future.result()
            if concurrent.futures.wait([future], 90).done
            else "no result within 90 s"
        )
        if outcome != "ok":
            status = cluster.get_status()
            log(
                status["health"],
                status["problems"],
                "pending_reset_count",
                [shard["maintenance"]["pending_reset_count"] for shard in status["shards"]],
            )
            return (
                f"checkpoint {index}: {outcome}, with"
                f" {status['live_bytes'] / status['capacity_bytes']:.0%} of the capacity in use"
            )
        time.sleep(0.05)


run_scenario(check_cluster, drive_size="64MiB", mounts=1, has_network_faults=True)
