# Bug: K340
"""A node is down beyond the grace period, and returns after its voters were replaced. The balancer
then evicts voters in order to fill it, but the leaders avoid that node. So voters move between the
other nodes without end, each with a copy of its shard.

With --control, the node loses its voters by a drain, which is then canceled.
"""

import time

from harness.calls import wait_until
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

# Balancing starts after 30 s without a change, and each move takes 10 s.
BALANCE_TIMEOUT_SECONDS, STABLE_SECONDS = 240, 70


def list_voters(cluster):
    status = cluster.get_status()
    return [sorted(group["voters"]) for group in [status["cluster_map"], *status["shards"]]]


def count_replicas(cluster, node):
    return sum(node in voters for voters in list_voters(cluster))


def check_cluster(cluster):
    status = cluster.get_status()
    leaders = {group["leader"] for group in [status["cluster_map"], *status["shards"]]}
    node = max(set(cluster.nodes) - leaders, key=lambda node: count_replicas(cluster, node))
    if IS_CONTROL:
        cluster.check_admin(f"drain --node {node}")
    else:
        cluster.kill_nodes([node])
    assert wait_until(lambda: count_replicas(cluster, node) == 0, 60, 1)
    if IS_CONTROL:
        cluster.check_admin(f"drain --cancel --node {node}")
    else:
        cluster.start_nodes([node])
    cluster.wait_until_healthy()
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


settings = {"grace_period": "15s"}
run_scenario(check_cluster, timeout=400, nodes=7, mounts=1, shards=2, settings=settings)
