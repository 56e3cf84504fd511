# Bug: K26
"""Two restarted voters of five elect a leader with the vote of a node whose credentials are
revoked.

With --control the revoked node stays stopped.
"""

import re
import time

from harness.calls import wait_until
from harness.commands import BINARY, check_command
from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

NODE_COUNT = 5
ELECTION_TIMEOUT_SECONDS = 40


def check_revocation(cluster):
    revoked_node = (cluster.get_status()["cluster_map"]["leader"] + 1) % NODE_COUNT
    valid_nodes = [(revoked_node + offset) % NODE_COUNT for offset in (1, 2)]
    output = check_command(
        BINARY, "credentials", "show", f"{cluster.directory}/node-configs/node-{revoked_node}.pem"
    )
    cluster.check_admin("credentials", "revoke", "--force", re.search(r"serial (\w+)", output)[1])
    time.sleep(3)
    cluster.kill_nodes(range(NODE_COUNT))

    def count_joins():
        return sum(
            read_file(f"{cluster.directory}/logs/node-{node}.log").count(b"joined the cluster")
            for node in valid_nodes
        )

    previous_count = count_joins()
    for node in valid_nodes + ([] if IS_CONTROL else [revoked_node]):
        cluster.start_node(node)
    if wait_until(lambda: count_joins() > previous_count, ELECTION_TIMEOUT_SECONDS):
        return [f"nodes {valid_nodes} formed a quorum with revoked node {revoked_node}"]
    return []


run_scenario(check_revocation, nodes=NODE_COUNT)
