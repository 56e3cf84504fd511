# Bug: K32
"""15 nodes in 5 racks. One drive is added to node 0, and then the three nodes of its rack stop.

With --control no drive is added.
"""

import collections
import time

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

NODE_COUNT, RACK_COUNT = 15, 5


def count_violations(cluster):
    segments = cluster.list_segments()
    maxima = [
        max(collections.Counter(column.node % RACK_COUNT for column in columns).values())
        for columns in segments.values()
    ]
    return sum(maximum > 2 for maximum in maxima), len(segments)


def check_cluster(cluster):
    cluster.wait_until_healthy()
    assert all(node["rack"] for node in cluster.get_status()["nodes"])
    cluster.dataset.write_tree("d", 120, 4 * MIB)
    time.sleep(3)
    violation_count, segment_count = count_violations(cluster)
    log(
        f"before: {violation_count} of {segment_count} segments have over two columns in a rack;",
        cluster.format_status(),
    )
    assert violation_count == 0
    if not IS_CONTROL:
        cluster.edit_config(
            0,
            '    "../nodes/0/data-1.drive",\n',
            f'    "../nodes/0/data-1.drive",\n    "{cluster.get_drive_path(0, 2)}",\n',
        )
        cluster.format_drive(0, 2)
    cluster.check_admin("maintenance on --node 0")
    cluster.kill_process("node-0")
    cluster.start_node(0)
    cluster.check_admin("maintenance off --node 0")
    time.sleep(45)
    cluster.wait_until_healthy()
    violation_count, segment_count = count_violations(cluster)
    log(
        f"after: {violation_count} of {segment_count} segments have over two columns in a rack;",
        cluster.format_status(),
    )
    log("fsck:", cluster.run_admin("fsck"))
    for node in range(0, NODE_COUNT, RACK_COUNT):
        cluster.kill_process(f"node-{node}")
    time.sleep(4)
    bad_counts = cluster.dataset.count_bad_files()
    log("without rack-0:", bad_counts, cluster.format_status())
    if violation_count > 0 or bad_counts:
        return (
            f"{violation_count} of {segment_count} segments exceed the rack limit; failed reads"
            f" without one rack: {bad_counts}"
        )


run_scenario(
    check_cluster,
    drive_size="64MiB",
    nodes=NODE_COUNT,
    racks=[node % RACK_COUNT for node in range(NODE_COUNT)],
)
