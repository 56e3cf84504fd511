# Bug: K304
"""The leader of the cluster map dies. `drain --dry-run` must still count the columns of its node.

With --control, another node dies.
"""

import re
import time

from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("directory", 16, 3 * MIB)
    node = (cluster.get_status()["cluster_map"]["leader"] + IS_CONTROL) % len(cluster.nodes)
    segments = cluster.list_segments().values()
    expected = sum(column.node == node for columns in segments for column in columns)
    cluster.kill_nodes([node])
    time.sleep(6)
    cluster.log_admin(f"list-drives --node {node}")
    output = cluster.check_admin(f"drain --node {node} --dry-run")
    if (match := re.search(r"moves (\d+) columns", output)) and int(match[1]) < expected:
        return f"node {node} has {expected} columns of files, but: {output}"


run_scenario(check_cluster, nodes=11, mounts=1, shards=1, drives_per_node=1)
