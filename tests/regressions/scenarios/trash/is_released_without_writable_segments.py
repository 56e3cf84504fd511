# Bug: K80
"""12 nodes, 85% full. Two nodes are lost, and repair runs out of space. After a restart of the
other nodes, every sixth file is deleted, which leaves the remaining nodes 85% full. The bug shows
in some runs only.

With --control the files are deleted and the trash is purged before the nodes are lost.
"""

import os
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.files import MIB
from harness.scenario import IS_CONTROL, run_scenario

FILL_FRACTION = 0.85
LOST_NODES = (3, 7)
RECOVERY_TIMEOUT = 110
FILE_SIZE = MIB // 4


def delete_files(cluster):
    names = [name for index, name in enumerate(cluster.dataset.sizes) if index // 8 % 6 == 0]
    call_with_timeout(
        lambda: [os.remove(cluster.dataset.get_path(name)) for name in names], timeout=100
    )
    for name in names:
        del cluster.dataset.sizes[name]


def wait_until_repair_stops(cluster, timeout=90):
    deadline, previous_counters = time.time() + timeout, None
    while time.time() < deadline:
        time.sleep(12)
        status = cluster.get_status()
        counters = status.get("repair_bytes_written"), status.get("cleaner_bytes_written")
        if counters == previous_counters:
            return
        previous_counters = counters


def check_cluster(cluster):
    cluster.dataset.write_tree(
        "d",
        int(cluster.get_status()["capacity_bytes"] * FILL_FRACTION / FILE_SIZE),
        FILE_SIZE,
        thread_count=8,
    )
    log("filled:", cluster.format_status())
    if IS_CONTROL:
        delete_files(cluster)
        time.sleep(2)
        cluster.check_admin("trash purge")
    for node in LOST_NODES:
        cluster.kill_process(f"node-{node}")
    wait_until_repair_stops(cluster)
    log("repair has stopped:", cluster.format_status())
    nodes = [node for node in range(12) if node not in LOST_NODES]
    for node in nodes:
        cluster.kill_process(f"node-{node}")
    cluster.start_nodes(nodes)
    time.sleep(15)
    if not IS_CONTROL:
        delete_files(cluster)
    time.sleep(2)
    log("deleted:", cluster.format_status())
    deadline = time.time() + RECOVERY_TIMEOUT
    while time.time() < deadline and not cluster.get_status().get("writable_segment_count"):
        time.sleep(2)
    status = cluster.get_status()
    retained_count = sum(shard["trash"]["retained_segment_count"] for shard in status["shards"])
    if time.time() >= deadline and retained_count:
        return (
            f"no segment was writable for {RECOVERY_TIMEOUT} s, and the trash retains"
            f" {retained_count}; {cluster.format_status()}"
        )
    log(cluster.run_admin("status")[1], cluster.run_admin("space")[1])
    try:
        cluster.dataset.write_tree("new", 8, FILE_SIZE, 70, 8)
    except OSError as error:
        return (
            f"{RECOVERY_TIMEOUT} s after the deletion a write fails with {error!r};"
            f" {cluster.format_status()}"
        )
    return None


run_scenario(check_cluster, drive_size="32MiB", zone_size="512KiB", node_grace_period="5s")
