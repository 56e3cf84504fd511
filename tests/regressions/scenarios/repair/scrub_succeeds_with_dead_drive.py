# Bug: K646
"""`scrub --wait` must fail while a drive is down.

--control stops the drive's node instead.
"""

import time

from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    cluster.dataset.write_tree("data", 40, 2_000_000)
    column = next(iter(cluster.list_segments().values()))[0]
    if IS_CONTROL:
        cluster.kill_nodes([column.node])
    else:
        cluster.inject_fault(column.node, 0, "dead")
    time.sleep(4)
    exit_status, output = cluster.log_admin("scrub --wait")
    degraded_count = cluster.get_status()["degraded_segment_count"]
    log(cluster.format_status())
    if exit_status == 0:
        return f"scrub passed beside a dead drive and {degraded_count} degraded segments: {output}"


settings = {"repair_bytes_per_second": "100KB"}
run_scenario(check_cluster, nodes=11, mounts=1, drives_per_node=1, settings=settings)
