"""A `pwrite` to a dirty page makes its earlier stores count as new. They are then merged, without
an error, into a file that another mount has truncated, rewritten and fsynced since.

With --control, the `pwrite` goes to another page.
"""

import mmap
import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES = 8192


def check_cluster(cluster):
    path, other_path = (f"{mount}/array" for mount in cluster.mounts)
    os.ftruncate(descriptor := os.open(path, os.O_RDWR | os.O_CREAT), SIZE_BYTES)
    mapping = mmap.mmap(descriptor, 0)
    mapping[100:200] = b"A" * 100
    time.sleep(1)
    write_file(other_path, bytes(SIZE_BYTES))
    time.sleep(1)
    os.pwrite(descriptor, b"h", 4096 if IS_CONTROL else 0)
    outcome = get_outcome(mapping.flush)
    if count := read_file(other_path).count(b"A"):
        return f"msync returned {outcome}, and {count} bytes from before the truncation are back"


run_scenario(check_cluster, nodes=5)
