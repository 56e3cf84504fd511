# Bug: K117
"""The map leader loses its links to three nodes that lead nothing, on a cluster that is 75% full.
All other links work. The control kills the map leader instead.
"""

import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def write_checkpoint(path, data):
    write_file(f"{path}.tmp", data)
    os.rename(f"{path}.tmp", path)


def check_cluster(cluster):
    data = os.urandom(4 * MIB)
    for index in range(int(0.75 * cluster.get_status()["capacity_bytes"] / len(data))):
        write_checkpoint(f"{cluster.mounts[0]}/file{index}", data)
    status = cluster.get_status()
    leader = status["cluster_map"]["leader"]
    peers = [
        node
        for node in cluster.nodes
        if node not in [*status["cluster_map"]["voters"], status["shards"][0]["leader"]]
    ][-3:]
    if IS_CONTROL:
        cluster.kill_process(f"node-{leader}")
    else:
        routes = [(f"node-{leader}", peer) for peer in peers]
        cluster.network.block_connections(routes + [(f"node-{peer}", leader) for peer in peers])
    log("map leader", leader, "peers", peers)
    for index in range(90):
        if (
            outcome := get_outcome(write_checkpoint, f"{cluster.mounts[0]}/file{index % 4}", data)
        ) != "ok":
            status = cluster.get_status()
            log(
                status["health"],
                [problem["description"] for problem in status["problems"]],
                "map leader",
                status["cluster_map"]["leader"],
                "shard leader",
                status["shards"][0]["leader"],
            )
            return (
                f"checkpoint {index}: {outcome}; file9 is"
                f" {'intact' if read_file(f'{cluster.mounts[1]}/file9') == data else 'corrupt'},"
                f" and status is {status['health']}"
            )
        time.sleep(0.5)


run_scenario(
    check_cluster, drive_size="64MiB", shards=1, has_network_faults=True, node_grace_period="20s"
)
