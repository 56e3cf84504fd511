# Bug: K228
"""A shard's leader is cut off from the other nodes, and its successor acknowledges a `mkdir`. An
export that starts afterwards still reaches the old leader, and lacks the directory.

With --control, the export cannot reach the old leader.
"""

import os
import time

from harness.calls import start_thread
from harness.cluster import log
from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    for index in range(5):
        shard = cluster.get_status()["shards"][0]
        leader = shard["leader"]
        others = [node for node in cluster.nodes if node != leader]
        routes = [(f"node-{leader}", node) for node in others] + [("mount-0", leader)]
        routes += [(f"node-{node}", leader) for node in others]
        hidden_nodes = [leader] if IS_CONTROL else set(shard["voters"]) - {leader}
        cluster.network.block_connections(routes + [("admin", node) for node in hidden_nodes])
        log("cut off node", leader)
        name, output_directory = f"acknowledged-{index}", f"{cluster.scratch_directory}/{index}"
        os.mkdir(f"{cluster.mounts[0]}/{name}")
        log("created", name)
        export = start_thread(cluster.check_admin, "metadata export", output_directory)
        time.sleep(2)
        cluster.network.remove_partitions()
        export.result(120)
        if name.encode() not in read_file(f"{output_directory}/shard-0"):
            return f"the export lacks {name}, which was created before it started"
        cluster.wait_until_healthy()


run_scenario(check_cluster, has_network_faults=True, mounts=1, shards=1, drives_per_node=1)
