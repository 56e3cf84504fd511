"""Revokes credentials while some nodes are stopped, and then starts only those nodes."""

import re

from harness.calls import wait_until
from harness.commands import check_success


def check_revocation_holds(cluster, nodes):
    path = f"{cluster.directory}/admin.pem"
    output = check_success(cluster.run_binary("credentials", "show", path))
    cluster.stop_nodes(nodes)
    cluster.log_admin("credentials revoke --force " + re.search(r"serial (\w+)", output)[1], 20)
    assert wait_until(lambda: cluster.run_admin("list-nodes")[0], 30)
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(nodes)
    if wait_until(lambda: "shard 0" in cluster.run_admin("metadata list")[1], 15):
        return f"nodes {nodes} listed their replicas for the revoked credentials"
