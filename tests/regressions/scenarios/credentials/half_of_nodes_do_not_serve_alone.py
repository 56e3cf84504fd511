# Bug: K54
"""Half of the nodes are down during a forced revocation, which only the others store. They later
start alone, and serve the revoked admin.
"""

from harness.scenario import run_scenario
from harness.stopped_nodes import check_revocation_holds


def check_cluster(cluster):
    nodes = set(cluster.nodes) - set(cluster.get_status()["cluster_map"]["voters"][:3])
    return check_revocation_holds(cluster, nodes)


run_scenario(check_cluster, drives_per_node=1, mounts=0, nodes=6, shards=1)
