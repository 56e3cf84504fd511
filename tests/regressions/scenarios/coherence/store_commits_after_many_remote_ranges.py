# Bug: K310
"""One mount commits 600,000 separate ranges of a file in a burst, after a stall of the data drives.
A second mount then stores to another page of that file, which it had mapped before. The list of
changes that its merge requests exceeds the size limit of a reply.

With --control, the first mount writes 100,000 ranges.
"""

import mmap
import os
import time
from unittest import SkipTest

from harness.calls import Call
from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

PAGE_BYTES, RANGE_COUNT = 4096, 100_000 if IS_CONTROL else 600_000


def inject_data_fault(cluster, fault):
    for node in cluster.nodes:
        cluster.inject_fault(node, 0, fault)


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, bytes(PAGE_BYTES))
    mapping = mmap.mmap(descriptor := os.open(path, os.O_RDWR), PAGE_BYTES)
    assert mapping[0] == 0
    other_descriptor = os.open(other_path, os.O_WRONLY)
    inject_data_fault(cluster, "stall:150000")
    # Writes fail after 60 s without a writable drive.
    deadline = time.monotonic() + 55
    for index in range(RANGE_COUNT):
        os.pwrite(other_descriptor, b"b", (1 << 32) + 2 * index)
        if time.monotonic() > deadline:
            raise SkipTest(f"the host made only {index} writes before the deadline")
    inject_data_fault(cluster, "clear")
    start_time = time.monotonic()
    os.close(other_descriptor)
    log(f"the commits took {time.monotonic() - start_time:.1f} s")
    mapping[:2] = b"aa"
    outcome = Call(os.fsync, descriptor).wait_for_outcome(40)
    log(outcome, cluster.read_log("mount-0")[-800:])
    actual = os.pread(os.open(other_path, os.O_RDONLY | os.O_DIRECT), 2, 0)
    if outcome != "ok" or actual != b"aa":
        return f"fsync: {outcome}; the file starts with {actual}"


run_scenario(
    check_cluster, nodes=5, shards=1, drives_per_node=1, metadata_drive_size="512MiB", scale=1
)
