# Bug: K164
"""On a healthy cluster, a writer writes a range twice and fsyncs, and another mount truncates the
file before that fsync. The file then has the bytes of the first write, which no order of the calls
explains: their commit passes the check beside the truncation, and the second write is discarded.

With --control the first write is committed before the truncation begins.
"""

import collections
import os
import random
import time

from harness.cluster import log
from harness.files import KIB, read_file
from harness.scenario import IS_CONTROL, run_scenario

DURATION, MAX_DELAY = 25, 0.05


def run_round(paths):
    """Return the file's first byte."""
    writer = os.open(paths[0], os.O_CREAT | os.O_WRONLY)
    truncator = os.open(paths[1], os.O_WRONLY)
    # This fills a stripe, which is sent without a flush.
    os.pwrite(writer, b"1" * 256 * KIB, 0)
    os.pwrite(writer, b"2" * 4 * KIB, 0)
    time.sleep(0.5 if IS_CONTROL else random.uniform(0, MAX_DELAY))
    os.ftruncate(truncator, 0)
    os.close(truncator)
    os.fsync(writer)
    os.close(writer)
    first_byte = read_file(paths[2])[:1]
    os.unlink(paths[0])
    return first_byte


def check_cluster(cluster):
    counts, deadline = collections.Counter(), time.monotonic() + DURATION
    while time.monotonic() < deadline:
        counts[run_round([f"{mount}/file{counts.total()}" for mount in cluster.mounts])] += 1
    log(f"first bytes: {dict(counts)}")
    if count := counts[b"1"]:
        return f"{count} of {counts.total()} files have bytes that their writer had overwritten"


run_scenario(check_cluster, timeout=80, nodes=5, mounts=3, drive_model="hdd")
