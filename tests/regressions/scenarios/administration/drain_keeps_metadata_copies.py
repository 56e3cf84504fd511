# Bug: K127
"""Drains and removes the three nodes that hold the copies of shard 0.

--control runs `metadata copy` after the drains have started.
"""

import re
import time

from harness.scenario import IS_CONTROL, run_scenario


def list_holders(listing):
    return re.findall(r"\d+", re.search(r"shard 0 +\w+ +\S+ +(\S+)", listing)[1])


def check_cluster(cluster):
    holders = list_holders(cluster.check_admin("metadata copy"))
    for node in holders:
        cluster.check_admin(f"drain --node {node}")
    time.sleep(2)
    if IS_CONTROL:
        cluster.check_admin("metadata copy")
    for node in holders:
        cluster.check_admin(f"drain --node {node} --wait")
        cluster.stop_nodes([node])
        cluster.check_admin(f"remove --node {node}")
    cluster.check_admin("wait-healthy")
    copy_count = len(list_holders(cluster.check_admin("metadata list")))
    if copy_count < 3:
        return f"shard 0 has {copy_count} copies"


run_scenario(check_cluster, mounts=0, shards=1)
