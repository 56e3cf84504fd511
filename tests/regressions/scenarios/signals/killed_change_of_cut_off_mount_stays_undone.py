# Bug: K606
"""A truncation that a killed process began on a cut-off mount does not empty its successor's file.

The successor runs on another mount after the exit. When the partition ends, TCP's retransmissions
arrive before the mount has new connections. The control has no partition.
"""

import os
import time

from harness.calls import call_with_timeout
from harness.cluster import log
from harness.files import read_file, write_file
from harness.killed_calls import kill_child, start_call
from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"written after the exit"


def check_cluster(cluster) -> str | None:
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(other_path, b"old")
    descriptor = os.open(path, os.O_WRONLY)
    os.ftruncate(descriptor, 2)
    if not IS_CONTROL:
        cluster.network.isolate_mount("mount-0")
    kill_child(start_call(os.ftruncate, descriptor, 0))
    log("the process has exited")
    write_file(other_path, RECORD)
    log("the successor has closed the file")
    cluster.network.drop_packets([f"meta skgid {cluster.get_group_id('mount-0')} tcp flags syn"])
    time.sleep(8)
    cluster.network.remove_partitions()
    call_with_timeout(os.mkdir, f"{cluster.mounts[0]}/directory")
    if (actual := read_file(other_path)) != RECORD:
        return f"the file holds {actual}, expected {RECORD}"
    return None


run_scenario(check_cluster, nodes=5, shards=1, has_network_faults=True)
