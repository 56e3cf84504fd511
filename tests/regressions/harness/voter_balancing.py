"""Watches the balancer move voters."""

import time

from harness.cluster import log

# Balancing starts after 30 s without a change, and each move takes 10 s.
BALANCE_TIMEOUT_SECONDS, STABLE_SECONDS = 240, 70


def list_voters(cluster):
    status = cluster.get_status()
    return [sorted(group["voters"]) for group in [status["cluster_map"], *status["shards"]]]


def count_replicas(cluster, node):
    return sum(node in voters for voters in list_voters(cluster))


def check_balancing_ends(cluster, node):
    previous_voters, change_count = list_voters(cluster), 0
    start_time = change_time = time.monotonic()
    while time.monotonic() - start_time < BALANCE_TIMEOUT_SECONDS:
        time.sleep(3)
        if (voters := list_voters(cluster)) != previous_voters:
            log(voters)
            previous_voters, change_time = voters, time.monotonic()
            change_count += 1
        if time.monotonic() - change_time > STABLE_SECONDS:
            return None
    return (
        f"the voters changed {change_count} times in {BALANCE_TIMEOUT_SECONDS} s,"
        f" and node {node} has {count_replicas(cluster, node)} replicas"
    )
