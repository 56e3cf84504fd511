# Bug: K351
"""A truncation commits, but its reply is lost until the session expires, so it fails with EIO.
While the file has an O_RDWR descriptor, even a new open on that mount reads the removed bytes.

With --control, the partition ends before the session expires.
"""

import os
import time

from harness.calls import Call, get_outcome, wait_until
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES = 8192
PARTITION_SECONDS = 5 if IS_CONTROL else 40


def check_cluster(cluster):
    paths = [f"{mount}/file" for mount in cluster.mounts]
    write_file(paths[0], b"A" * FILE_BYTES)
    descriptor = os.open(paths[0], os.O_RDWR)
    assert os.pread(descriptor, FILE_BYTES, 0) == b"A" * FILE_BYTES
    get_outcome(os.getxattr, descriptor, "security.capability")
    selector = f"meta skgid {cluster.get_group_id('mount-0')}"
    rules = f"{selector} ct mark set 7 accept\nct mark 7 meta mark set 1"
    cluster.network.replace_table("partition", rules)
    truncation = Call(os.ftruncate, descriptor, 0)
    # On a slow host, the call may wait for an earlier reply instead. The mounts must agree anyway.
    wait_until(lambda: os.stat(paths[1]).st_size == 0, 10)
    cluster.network.drop_packets([selector, "ct mark 7"])
    time.sleep(PARTITION_SECONDS)
    cluster.network.remove_partitions()
    outcome = truncation.wait_for_outcome(90)
    os.truncate(paths[1], FILE_BYTES)
    actual, expected = (read_file(path).count(0) for path in paths)
    if actual != expected:
        return f"after ftruncate returned {outcome}, zero_count={actual}, expected {expected}"
    return None


run_scenario(check_cluster, nodes=5, has_network_faults=True)
