# Bug: K165
"""On a healthy cluster, a write that is issued last and committed last is discarded, although its
fsync succeeds. Another mount has written that range earlier, and then continued at a later offset.

With --control the other mount does not continue.
"""

import os
import time

from harness.files import KIB, read_file
from harness.scenario import IS_CONTROL, run_scenario

LENGTH_BYTES, ROUND_COUNT = 4 * KIB, 5


def run_round(paths):
    """Return the bytes of the range that both mounts have written."""
    earlier_descriptor = os.open(paths[0], os.O_CREAT | os.O_WRONLY)
    os.write(earlier_descriptor, b"A" * LENGTH_BYTES)
    time.sleep(0.2)
    later_descriptor = os.open(paths[1], os.O_WRONLY)
    os.write(later_descriptor, b"B" * LENGTH_BYTES)
    time.sleep(0.2)
    if not IS_CONTROL:
        os.write(earlier_descriptor, b"A" * LENGTH_BYTES)
    os.close(earlier_descriptor)
    os.fsync(later_descriptor)
    os.close(later_descriptor)
    return read_file(paths[2])[:LENGTH_BYTES]


def check_cluster(cluster):
    results = [
        run_round([f"{mount}/file{index}" for mount in cluster.mounts])
        for index in range(ROUND_COUNT)
    ]
    if count := sum(result != b"B" * LENGTH_BYTES for result in results):
        return f"{count} of {ROUND_COUNT} files lack the later, fsynced write"


run_scenario(check_cluster, timeout=60, nodes=5, mounts=3)
