# Bug: K340
"""A node is down beyond the grace period, and returns after its voters were replaced. The balancer
then evicts voters in order to fill it, but the leaders avoid that node. So voters move between the
other nodes without end, each with a copy of its shard.

With --control, the node loses its voters by a drain, which is then canceled.
"""

from harness.calls import wait_until
from harness.scenario import IS_CONTROL, run_scenario
from harness.voter_balancing import check_balancing_ends, count_replicas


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
    return check_balancing_ends(cluster, node)


settings = {"grace_period": "15s"}
run_scenario(check_cluster, timeout=400, nodes=7, mounts=1, shards=2, settings=settings)
