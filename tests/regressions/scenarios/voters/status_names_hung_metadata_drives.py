# Bug: K251
"""Hung metadata drives on three voters stop the cluster map. `status` must name those drives."""

import time

from harness.scenario import run_scenario


def check_status(cluster):
    hung_nodes = cluster.get_status()["cluster_map"]["voters"][:3]
    for node in hung_nodes:
        cluster.inject_fault(node, "metadata", "stall:300000")
    cluster.kill_nodes(set(cluster.nodes) - set(hung_nodes))
    phrases = [f"metadata drive of {cluster.get_address(node)} has not" for node in hung_nodes]
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        status = cluster.format_status()
        if all(phrase in status for phrase in phrases):
            return None
    return f"status does not name the metadata drives of nodes {hung_nodes}: {status}"


run_scenario(check_status, drives_per_node=1, mounts=0, nodes=5, shards=1)
