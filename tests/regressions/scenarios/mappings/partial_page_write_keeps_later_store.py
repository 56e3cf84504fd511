# Bug: K138
"""A buffered write to a part of a page replaces another mount's later, synced stores to its bytes.

With --control the write is fsynced first.
"""

import mmap
import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, bytes(mmap.PAGESIZE))
    os.write(descriptor := os.open(path, os.O_WRONLY), b"old")
    if IS_CONTROL:
        os.fsync(descriptor)
    time.sleep(0.3)
    with open(other_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:3] = b"new"
        mapping.flush()
    get_outcome(os.close, descriptor)
    if (actual := read_file(other_path)[:3]) != b"new":
        return f"the file starts with {actual}, expected b'new'"


run_scenario(check_cluster, nodes=5)
