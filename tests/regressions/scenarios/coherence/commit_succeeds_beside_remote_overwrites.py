# Bug: K270
"""On a healthy cluster, `fsync` fails with ESTALE after 5 s and drops all of the file's writes.

Other mounts keep overwriting small parts of the written range. One of their commits falls between
each query for changes and the repeated commit, so that conflicts until the writes count as late.
With --control the other mounts write beyond that range.
"""

import os
import random
import threading
import time

from harness.calls import get_outcome, start_thread
from harness.cluster import log
from harness.files import MIB, read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES, ROUND_COUNT = 2 * MIB, 12
MAX_DURATION_SECONDS = 5


def write_records(path, stop_event):
    descriptor = os.open(path, os.O_WRONLY)
    while not stop_event.is_set():
        os.pwrite(descriptor, b"r" * 16, random.randrange(MIB) + SIZE_BYTES * IS_CONTROL)
        os.fsync(descriptor)
    os.close(descriptor)


def run_round(paths):
    """Return the outcome of an overwrite of the whole file."""
    write_file(paths[0], b"o" * SIZE_BYTES)
    stop_event = threading.Event()
    writers = [start_thread(write_records, path, stop_event) for path in paths[1:]]
    time.sleep(0.3)
    start_time = time.monotonic()
    outcome = get_outcome(write_file, paths[0], b"n" * SIZE_BYTES, flags=0)
    duration = time.monotonic() - start_time
    stop_event.set()
    for writer in writers:
        writer.result()
    log(f"{outcome} after {duration:.2f} s; {read_file(paths[1]).count(b'o')} old bytes remain")
    # A connected mount repeats its commit without an error.
    return f"{outcome} after {duration:.1f} s" if duration > MAX_DURATION_SECONDS else outcome


def check_cluster(cluster):
    outcomes = [
        run_round([f"{mount}/file{index}" for mount in cluster.mounts])
        for index in range(ROUND_COUNT)
    ]
    if set(outcomes) != {"ok"}:
        return f"the overwrites ended with {outcomes}"


run_scenario(check_cluster, timeout=90, nodes=5, mounts=13)
