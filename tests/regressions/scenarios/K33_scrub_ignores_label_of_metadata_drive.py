# Expected: failure in some runs
"""Scrub does not find a damaged label on a metadata drive.

--control damages the label of a data drive.
"""

import time

from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    for block in range(2):
        cluster.inject_fault(3, 0 if IS_CONTROL else "metadata", f"bit-flip:0:{block}:0")
    output = cluster.check_admin("scrub --wait")
    cluster.stop_nodes([3])
    cluster.start_node(3)
    time.sleep(8)
    log(cluster.format_status(), cluster.read_log("node-3")[-900:])
    if "damaged label" not in output:
        return f"scrub missed the flipped bits: {output}"


run_scenario(check_cluster, mounts=1, nodes=5, shards=1)
