# Bug: K161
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


def check_rewrite(cluster, delay_seconds):
    path, other_path = (f"{mount}/array-{delay_seconds}" for mount in cluster.mounts)
    os.ftruncate(descriptor := os.open(path, os.O_RDWR | os.O_CREAT), SIZE_BYTES)
    mapping = mmap.mmap(descriptor, 0)
    mapping[100:200] = b"A" * 100
    time.sleep(delay_seconds)
    write_file(other_path, bytes(SIZE_BYTES))
    time.sleep(delay_seconds)
    os.pwrite(descriptor, b"h", 4096 if IS_CONTROL else 0)
    outcome = get_outcome(mapping.flush)
    if count := read_file(other_path).count(b"A"):
        return f"msync returned {outcome}, and {count} bytes from before the truncation are back"


def check_cluster(cluster):
    # The mount writes stores back every 2 s. The first three rounds together take less, so in most
    # of them the page is still dirty at the `pwrite`.
    results = [check_rewrite(cluster, delay_seconds) for delay_seconds in (0.1, 0.2, 0.3, 1)]
    return list(filter(None, results))


run_scenario(check_cluster, nodes=5)
