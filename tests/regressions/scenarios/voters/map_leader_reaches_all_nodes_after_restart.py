# Bug: K291
"""After a restart of all nodes, two voters of the map reach its voters, but no other node.

The other voters reach all nodes, so the map must serve. Those two need not win the election, so a
second restart cuts off the elected leader, before five of the nodes start. --control cuts no link.
"""

import time

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario

TIMEOUT_SECONDS = 60
CONFIRMATION_LEASE_SECONDS = 8
WAIT_WARNING = "this node is isolated"


def check_restart(cluster):
    voters = cluster.get_status()["cluster_map"]["voters"]
    other_nodes = set(cluster.nodes) - set(voters)
    cluster.kill_nodes(cluster.nodes)

    def cut_links(nodes):
        routes = [(f"node-{node}", other) for node in nodes for other in other_nodes]
        routes += [(f"node-{other}", node) for node in nodes for other in other_nodes]
        cluster.network.block_connections([] if IS_CONTROL else routes)

    def count_warnings():
        return [cluster.read_log(f"node-{node}").count(WAIT_WARNING) for node in voters]

    old_counts = count_warnings()
    cluster.start_nodes(voters)
    assert wait_until(lambda: count_warnings() != old_counts, TIMEOUT_SECONDS)
    cut_links(voters[:2])
    cluster.start_nodes(other_nodes)
    time.sleep(3)
    if not wait_until(lambda: "did not answer" not in cluster.format_status(), TIMEOUT_SECONDS):
        return f"the cluster map did not serve within {TIMEOUT_SECONDS} s"

    cluster.kill_nodes(cluster.nodes)
    cut_links([])
    first_nodes = set(voters) | set(sorted(other_nodes)[:2])
    cluster.start_nodes(first_nodes)
    assert wait_until(lambda: "did not answer" not in cluster.format_status(), TIMEOUT_SECONDS)
    leader = cluster.get_status()["cluster_map"]["leader"]
    cut_links([leader])
    cluster.start_nodes(set(cluster.nodes) - first_nodes)

    def are_all_nodes_up():
        nodes = cluster.get_status()["nodes"]
        return sum(node["liveness"] == "up" for node in nodes) == len(cluster.nodes)

    time.sleep(CONFIRMATION_LEASE_SECONDS)
    if not wait_until(are_all_nodes_up, TIMEOUT_SECONDS):
        return f"without the links of node {leader}, the cluster is {cluster.format_status()}"


run_scenario(
    check_restart, has_network_faults=True, drives_per_node=1, mounts=0, nodes=12, shards=1
)
