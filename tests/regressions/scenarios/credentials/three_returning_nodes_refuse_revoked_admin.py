# Bug: K54
"""Three nodes that were down during a forced revocation reach only each other, and serve the
revoked admin.
"""

from harness.scenario import run_scenario
from harness.stopped_nodes import check_revocation_holds


def check_cluster(cluster):
    nodes = set(cluster.nodes) - set(cluster.get_status()["cluster_map"]["voters"])
    return check_revocation_holds(cluster, nodes)


run_scenario(check_cluster, drives_per_node=1, mounts=0, nodes=8, shards=1)
