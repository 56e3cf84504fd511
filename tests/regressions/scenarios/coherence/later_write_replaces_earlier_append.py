# Bug: K185
"""A write that is issued last and committed last is discarded, although its fsync succeeds.

Another mount has appended that range earlier, and then appended again. In the control, it does not
append again.
"""

import os
import time

from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

LENGTH_BYTES, ROUND_COUNT = 16, 5


def run_round(paths):
    """Return the bytes of the range that both mounts have written."""
    appender = os.open(paths[0], os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.write(appender, b"A" * LENGTH_BYTES)
    time.sleep(0.2)
    writer = os.open(paths[1], os.O_WRONLY)
    os.pwrite(writer, b"B" * LENGTH_BYTES, 0)
    time.sleep(0.2)
    if not IS_CONTROL:
        os.write(appender, b"A" * LENGTH_BYTES)
    os.close(appender)
    os.fsync(writer)
    os.close(writer)
    return read_file(paths[1])[:LENGTH_BYTES]


def check_cluster(cluster):
    results = [
        run_round([f"{mount}/file{index}" for mount in cluster.mounts])
        for index in range(ROUND_COUNT)
    ]
    if count := sum(result != b"B" * LENGTH_BYTES for result in results):
        return f"{count} of {ROUND_COUNT} files lack the later, fsynced write"


run_scenario(check_cluster, timeout=60, nodes=5)
