# Bug: K32
"""One node of five racks of three is retired at 64% full, and the drain predicts that a quarter of
the capacity stays available. After the next restart of the map's leader, writes fail with ENOSPC.

--control drains and stops the node, but leaves it in the map.
"""

import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

RACKS = [0, 1, 2, 3, 4] * 3


def log_space(cluster):
    status = os.statvfs(cluster.mounts[0])
    total, available = (n * status.f_frsize // MIB for n in (status.f_blocks, status.f_bavail))
    log(f"{available} of {total} MiB available: {cluster.format_status()}")


def check_cluster(cluster):
    cluster.dataset.write_files({f"file-{index}": 8 * MIB for index in range(60)})
    time.sleep(3)
    log_space(cluster)
    node = cluster.nodes.pop()
    log(cluster.check_admin(f"drain --node {node} --wait").splitlines()[0])
    cluster.stop_nodes([node])
    if not IS_CONTROL:
        time.sleep(5)
        log(cluster.check_admin(f"remove --node {node}"))
    time.sleep(5)
    log_space(cluster)
    cluster.stop_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    time.sleep(15)
    log_space(cluster)
    if (outcome := get_outcome(cluster.dataset.write_files, {"new": 8 * MIB})) != "ok":
        return f"a write returned {outcome}: {cluster.format_status()}"


run_scenario(
    check_cluster,
    drive_size="64MiB",
    drives_per_node=1,
    mounts=1,
    nodes=len(RACKS),
    shards=1,
    racks=RACKS,
)
