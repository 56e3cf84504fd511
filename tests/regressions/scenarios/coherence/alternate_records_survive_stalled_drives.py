# Bug: K310
"""Two mounts write alternate records of one file, and both write its header, while the data drives
stall. Both stay in contact with the leader. The shard summarizes the oldest changes as unknown, so
the second commit fails with ESTALE and drops its records.

With --control, the first mount writes 140,000 records.
"""

import os
import time
from unittest import SkipTest

from harness.calls import Call, start_thread
from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_COUNT = 140_000 if IS_CONTROL else 170_000


def inject_data_fault(cluster, fault):
    for node in cluster.nodes:
        cluster.inject_fault(node, 0, fault)


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"....")
    descriptor, other_descriptor = (os.open(name, os.O_WRONLY) for name in (path, other_path))
    inject_data_fault(cluster, "stall:150000")
    # Writes fail after 60 s without a writable drive.
    deadline = time.monotonic() + 55
    for index in range(RECORD_COUNT):
        os.pwrite(other_descriptor, b"b", 2 * index)
        if time.monotonic() > deadline:
            raise SkipTest(f"the host made only {index} writes before the deadline")
    for node in cluster.nodes[:2]:
        cluster.inject_fault(node, 0, "clear")
    start_time = time.monotonic()
    # They wait for the other mount's commit, and so for the drives.
    writes = start_thread(lambda: [os.pwrite(descriptor, b"aa", 0), os.pwrite(descriptor, b"a", 3)])
    for node in cluster.nodes[2:]:
        cluster.inject_fault(node, 0, "clear")
    os.close(other_descriptor)
    writes.result(40)
    log(f"the commits took {time.monotonic() - start_time:.1f} s")
    outcome = Call(os.fsync, descriptor).wait_for_outcome(40)
    actual = read_file(other_path)[:4]
    log(outcome, actual)
    if outcome != "ok" or actual[1:] != b"aba":
        return f"fsync returned {outcome}, and the file starts with {actual}"


run_scenario(
    check_cluster, nodes=5, shards=1, drives_per_node=1, metadata_drive_size="512MiB", scale=1
)
