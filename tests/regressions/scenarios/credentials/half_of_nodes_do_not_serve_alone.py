# Bug: K54
"""Half of the nodes are down during a forced revocation, which only the others store. They later
start alone, and serve the revoked admin.
"""

import re

from harness.calls import wait_until
from harness.commands import check_success
from harness.scenario import run_scenario


def check_cluster(cluster):
    nodes = set(cluster.nodes) - set(cluster.get_status()["cluster_map"]["voters"][:3])
    path = f"{cluster.directory}/admin.pem"
    output = check_success(cluster.run_binary("credentials", "show", path))
    cluster.stop_nodes(nodes)
    cluster.log_admin("credentials revoke --force " + re.search(r"serial (\w+)", output)[1], 20)
    assert wait_until(lambda: cluster.run_admin("list-nodes")[0], 30)
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(nodes)
    if wait_until(lambda: "shard 0" in cluster.run_admin("metadata list")[1], 15):
        return f"nodes {nodes} listed their replicas for the revoked credentials"


run_scenario(check_cluster, drives_per_node=1, mounts=0, nodes=6, shards=1)
