# Bug: K352
# Bug: K174
"""A write a few bytes beyond the end must not wait for the page that it has locked itself.

One process writes aligned records, verifies each, and evicts the cached pages. It repeats that on a
mount that sees the `/proc` of an outer pid namespace.
The control leaves no gaps between the records.
"""

import os
import time

from harness.pid_namespace import start_isolated_mount
from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"x" * 100
STRIDE_BYTES = len(RECORD) if IS_CONTROL else 128
LOCKED_PAGE_TIMEOUT = 0.2


def check_writes(path):
    descriptor, durations = os.open(path, os.O_RDWR | os.O_CREAT), []
    for offset in range(0, 30 * STRIDE_BYTES, STRIDE_BYTES):
        start_time = time.monotonic()
        os.pwrite(descriptor, RECORD, offset)
        durations.append(time.monotonic() - start_time)
        assert os.pread(descriptor, len(RECORD), offset) == RECORD
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)
    # A slow host delays some writes, and the timeout nearly all.
    duration = sorted(durations)[4]
    print(message := f"{path}: the fifth fastest write takes {duration * 1000:.2f} ms")
    return message if duration >= LOCKED_PAGE_TIMEOUT else None


def check_mounts(cluster):
    paths = f"{cluster.mounts[0]}/records", f"{start_isolated_mount(cluster)}/isolated"
    return list(filter(None, map(check_writes, paths)))


run_scenario(check_mounts, nodes=5, mounts=1, drive_model="none")
