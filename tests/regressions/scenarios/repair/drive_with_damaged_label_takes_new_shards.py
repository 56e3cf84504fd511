# Bug: K33
"""A metadata drive with a damaged label gets no new replica, so five nodes add no shard."""

from harness.calls import wait_until
from harness.scenario import run_scenario


def check_cluster(cluster):
    cluster.inject_fault(3, "metadata", "bit-flip:0:0:0")
    cluster.check_admin("scrub --wait")
    assert wait_until(lambda: "node 3 has a damaged label" in cluster.format_status(), 30)
    cluster.log_admin("set-shards 2", 30)
    if not wait_until(lambda: len(cluster.get_status()["shards"]) == 2, 30):
        return f"no shard was added: {cluster.format_status()}"


run_scenario(check_cluster, drives_per_node=1, mounts=0, nodes=5, shards=1)
