# Bug: K189
"""A mount appends a record, a second mount writes to that range, and the first then overwrites it
and calls fsync. The second mount's earlier write replaces those bytes when it closes the file.

With --control, the first mount writes the record with pwrite instead of O_APPEND.
"""

import os
import time

from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

LENGTH_BYTES, ROUND_COUNT = 16, 5


def run_round(paths):
    """Return the content after the three writes."""
    appender = os.open(paths[0], os.O_CREAT | os.O_WRONLY | (0 if IS_CONTROL else os.O_APPEND))
    late_writer, early_writer = (os.open(path, os.O_WRONLY) for path in paths)
    for descriptor, value in (appender, b"1"), (early_writer, b"2"), (late_writer, b"3"):
        os.write(descriptor, value * LENGTH_BYTES)
        time.sleep(0.2)
    os.fsync(late_writer)
    for descriptor in appender, late_writer, early_writer:
        os.close(descriptor)
    return read_file(paths[1])


def check_cluster(cluster):
    results = [
        run_round([f"{mount}/file{index}" for mount in cluster.mounts])
        for index in range(ROUND_COUNT)
    ]
    if wrong_results := [result for result in results if result != b"3" * LENGTH_BYTES]:
        return f"{len(wrong_results)} of {ROUND_COUNT} files lack the last write: {wrong_results}"


run_scenario(check_cluster, timeout=60, nodes=5)
