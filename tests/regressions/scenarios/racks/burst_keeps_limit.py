# Bug: K32
"""20 nodes in 6 racks, nearly empty and without a fault. 16 ranks write checkpoints, and then one
rack stops.

With --control the racks are five of equal size, so the drives that a burst has not used yet are
always balanced.
"""

import collections
import time

from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

NODE_COUNT, RACK_COUNT = 20, 5 if IS_CONTROL else 6


def check_cluster(cluster):
    time.sleep(10)
    cluster.wait_until_healthy()
    assert all(node["rack"] for node in cluster.get_status()["nodes"])
    for checkpoint_index in range(8):
        cluster.dataset.write_tree(f"checkpoint{checkpoint_index}-", 16, 8 * MIB, thread_count=16)
    segments = cluster.list_segments()
    rack_counts = [
        collections.Counter(column.node % RACK_COUNT for column in columns)
        for columns in segments.values()
    ]
    violation_count = sum(max(counts.values()) > 2 for counts in rack_counts)
    log(
        f"{violation_count} of {len(segments)} segments have over two columns in a rack;",
        cluster.format_status(),
    )
    log("fsck:", cluster.run_admin("fsck"))
    rack = max(range(RACK_COUNT), key=lambda rack: sum(counts[rack] > 2 for counts in rack_counts))
    for node in range(rack, NODE_COUNT, RACK_COUNT):
        cluster.kill_process(f"node-{node}")
    time.sleep(4)
    bad_counts = cluster.dataset.count_bad_files()
    if violation_count > 0 or bad_counts:
        return (
            f"{violation_count} of {len(segments)} segments exceed the rack limit; failed reads"
            f" without rack-{rack}: {bad_counts}"
        )


run_scenario(
    check_cluster,
    drive_size="256MiB",
    nodes=NODE_COUNT,
    drives_per_node=1,
    drive_model="hdd",
    racks=[node % RACK_COUNT for node in range(NODE_COUNT)],
)
