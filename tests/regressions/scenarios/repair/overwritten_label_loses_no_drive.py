# Bug: K33
"""One misdirected write lands on zone 0 of a data drive. After scrub and repair the cluster is
healthy. The node restarts, and two other nodes fail.

With --control the misdirected write lands on a data zone.
"""

import os
import time

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("d", 60, 4 * MIB)
    cluster.inject_fault(3, 0, "misdirect:1:0" if IS_CONTROL else "misdirect:0:0")
    cluster.dataset.write_tree("e", 20, 4 * MIB)
    for _ in range(2):
        log(cluster.check_admin("scrub --wait").splitlines()[-1])
        cluster.wait_until_healthy()
    log(cluster.check_admin("fsck"), "|", cluster.format_status())
    cluster.stop_cluster()
    for node in (6, 10):
        for index in range(2):
            os.remove(cluster.get_drive_path(node, index))
    cluster.start_cluster()
    time.sleep(10)
    refusals = [
        line
        for line in cluster.read_log("node-3").splitlines()
        if "continuing without a data drive" in line
    ]
    log(*refusals[:1])
    bad_counts = cluster.dataset.count_bad_files()
    log(cluster.run_admin("status")[1])
    if bool(refusals) or bad_counts:
        return (
            f"node 3 refused its drive: {bool(refusals)}; failed reads after a restart with two"
            f" blank nodes: {bad_counts}"
        )


run_scenario(check_cluster, drive_size="64MiB")
