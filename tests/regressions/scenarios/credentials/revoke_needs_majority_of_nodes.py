# Bug: K54
"""`credentials revoke` succeeds although half of the nodes are down, which serve the revoked admin
if they later start alone.
"""

import re

from harness.commands import check_success
from harness.scenario import run_scenario


def check_cluster(cluster):
    voters = cluster.get_status()["cluster_map"]["voters"]
    command = f"credentials issue --authority {cluster.directory}/authority.pem --role admin"
    output = check_success(cluster.run_binary(*command.split(), f"{cluster.directory}/revoked.pem"))
    command = "credentials revoke --force " + re.search(r"serial (\w+)", output)[1]
    nodes = sorted(set(cluster.nodes) - set(voters[:3]))
    cluster.stop_nodes(nodes)
    exit_status, output = cluster.log_admin(command)
    if exit_status == 0 or "3 of 6 nodes" not in output:
        return f"exit_status={exit_status} without nodes {nodes}: {output}"
    cluster.start_nodes(nodes)
    cluster.wait_until_healthy()
    cluster.check_admin(command)


run_scenario(check_cluster, drives_per_node=1, mounts=0, nodes=6, shards=1)
