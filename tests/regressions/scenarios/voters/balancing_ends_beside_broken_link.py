# Bug: K340
"""A node without replicas is up, but its links to the leaders of the shards are broken. The
balancer evicts voters in order to fill it, which must not move between the other nodes without end.

With --control, the links work.
"""

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario
from harness.voter_balancing import check_balancing_ends, count_replicas


def check_cluster(cluster):
    status = cluster.get_status()
    leaders = {group["leader"] for group in [status["cluster_map"], *status["shards"]]}
    node = max(set(cluster.nodes) - leaders, key=lambda node: count_replicas(cluster, node))
    cluster.kill_nodes([node])
    assert wait_until(lambda: count_replicas(cluster, node) == 0, 60, 1)
    cluster.start_nodes([node])
    cluster.wait_until_healthy()
    status = cluster.get_status()
    peers = {group["leader"] for group in status["shards"]} - {status["cluster_map"]["leader"]}
    if not IS_CONTROL:
        routes = [(f"node-{peer}", node) for peer in peers]
        cluster.network.block_connections(routes + [(f"node-{node}", peer) for peer in peers])
    return check_balancing_ends(cluster, node)


settings = {"grace_period": "15s"}
flags = {"nodes": 7, "mounts": 1, "shards": 2, "has_network_faults": True}
run_scenario(check_cluster, timeout=400, settings=settings, **flags)
