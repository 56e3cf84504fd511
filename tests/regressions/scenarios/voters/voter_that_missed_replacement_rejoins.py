# Bug: K3
"""A voter is stopped while another is replaced. It returns with its current drive after two further
voters have failed, and distrusts its log mark, so three current voters form no quorum.
"""

import os
import time

from harness.calls import Call, wait_until
from harness.scenario import run_scenario


def check_cluster(cluster):
    def get_voters():
        return cluster.get_status()["shards"][0]["voters"]

    stopped_node, drained_node, *other_nodes = get_voters()
    cluster.check_admin(f"maintenance on --node {stopped_node}")
    cluster.stop_nodes([stopped_node])
    cluster.check_admin(f"drain --node {drained_node}")
    assert wait_until(lambda: drained_node not in get_voters(), 60, 1)
    time.sleep(3)
    cluster.kill_nodes(other_nodes[:2])
    cluster.start_node(stopped_node)
    outcome = Call(os.mkdir, f"{cluster.mounts[0]}/directory").wait_for_outcome(40)
    if outcome != "ok":
        return f"with three current voters of five, mkdir is {outcome} after 40 s"


run_scenario(check_cluster, drives_per_node=1, mounts=1, nodes=7, shards=1)
