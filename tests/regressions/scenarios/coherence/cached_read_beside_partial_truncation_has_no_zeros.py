# Possible violation: reads that ended in zeros, by mount
# Bug: K2
"""Cached reads on two mounts race with truncations inside a page, whose rest the kernel zeroes.

With --control, the file keeps its size.
"""

import multiprocessing
import os
import time

from harness.cluster import log
from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, TRUNCATED_BYTES, DURATION_SECONDS = 14 * 4096, 4000, 20


def count_wrong_reads(path, barrier):
    descriptor, wrong_count = os.open(path, os.O_RDONLY), 0
    barrier.wait()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        wrong_count += os.pread(descriptor, SIZE_BYTES, 0).endswith(b"\0")
    return wrong_count


def check_reads(cluster):
    paths, new_size = [f"{mount}/file" for mount in cluster.mounts], SIZE_BYTES - TRUNCATED_BYTES
    write_file(paths[0], b"x" * SIZE_BYTES)
    # Lets the mount release the writer, beside which a reader would bypass the cache.
    time.sleep(1)
    with multiprocessing.Manager() as manager, multiprocessing.Pool(len(paths)) as pool:
        barrier, round_count = manager.Barrier(len(paths) + 1), 0
        results = pool.starmap_async(count_wrong_reads, [(path, barrier) for path in paths], 1)
        barrier.wait()
        descriptor = os.open(paths[0], os.O_WRONLY | os.O_DSYNC)
        while not results.ready():
            os.ftruncate(descriptor, SIZE_BYTES if IS_CONTROL else new_size)
            os.stat(paths[1])
            os.pwrite(descriptor, b"x" * TRUNCATED_BYTES, new_size)
            time.sleep(0.05)
            round_count += 1
        wrong_counts = results.get()
    log(f"{round_count} truncations")
    if any(wrong_counts):
        return f"reads that ended in zeros, by mount: {wrong_counts}"


run_scenario(check_reads)
