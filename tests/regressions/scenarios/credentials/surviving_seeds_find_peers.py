# Bug: K54
"""Nodes 0 to 4 list only each other as seeds, as in a cluster that has grown. Three of them are
destroyed. The other two restart, know no further peer, and refuse the recovery.
"""

import json

from harness.calls import wait_until
from harness.scenario import run_scenario

DESTROYED_NODES = [0, 1, 2]


def check_cluster(cluster):
    seeds = json.dumps([cluster.get_address(node) for node in range(5)])
    for node in range(5):
        cluster.edit_config(node, r"^seeds = \[[^]]*]", f"seeds = {seeds}")
    command = "metadata recover --destroyed " + ",".join(map(cluster.get_address, DESTROYED_NODES))
    cluster.kill_nodes(DESTROYED_NODES)
    for nodes in ([3, 4], range(3, 12)):
        cluster.kill_nodes(nodes)
        cluster.start_nodes(nodes)
        if not wait_until(lambda: "starts again" in cluster.log_admin(command)[1], 40):
            return f"no plan after a restart of nodes {list(nodes)}"
    cluster.check_admin(command, "--accept-loss")


run_scenario(check_cluster, drives_per_node=1, mounts=0, nodes=12, shards=1)
