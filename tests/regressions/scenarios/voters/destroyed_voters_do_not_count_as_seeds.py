# Bug: K237
"""All 15 nodes have the same five seeds, and all of those take part in a recovery. The voters that
were named as destroyed later start first. They count each other toward half of the seeds, although
none is a seed, and serve the old state.

--control keeps all nodes in `seeds`.
"""

import json

from harness import returning_voters
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    status = cluster.get_status()
    voters = {*status["cluster_map"]["voters"], *status["shards"][0]["voters"]}
    seeds = cluster.nodes if IS_CONTROL else sorted(set(cluster.nodes) - voters)[:5]
    cluster.stop_cluster()
    for node in cluster.nodes:
        addresses = json.dumps(list(map(cluster.get_address, seeds)))
        cluster.edit_config(node, r"^seeds = \[[^]]*]", f"seeds = {addresses}")
    cluster.start_nodes(cluster.nodes)
    cluster.start_mount()
    cluster.wait_until_healthy()
    returning_voters.IS_CONTROL = False  # The destroyed nodes start first in the control too.
    return returning_voters.check_returning_voters(cluster)


run_scenario(check_cluster, nodes=15, mounts=1, shards=1, drives_per_node=1)
