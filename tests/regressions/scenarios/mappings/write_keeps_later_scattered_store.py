# Bug: K138
"""A buffered write replaces another mount's later, synced store, which is one of 32 in its page.

With --control, the page has only 8 stores.
"""

import mmap
import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

OFFSET, STRIDE_BYTES = 1024, 512 if IS_CONTROL else 128


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, bytes(mmap.PAGESIZE))
    mapping = mmap.mmap(os.open(other_path, os.O_RDWR), 0)
    os.pwrite(descriptor := os.open(path, os.O_WRONLY), b"old", OFFSET)
    time.sleep(0.3)
    for offset in range(0, len(mapping), STRIDE_BYTES):
        mapping[offset : offset + 3] = b"new"
    mapping.flush()
    outcome = get_outcome(os.close, descriptor)
    if (actual := read_file(other_path)[OFFSET : OFFSET + 3]) != b"new":
        return f"close returned {outcome}, and offset {OFFSET} has {actual}, expected b'new'"


run_scenario(check_cluster, nodes=5)
