# Bug: K352
"""A write a few bytes beyond the end must not wait for the page that it has locked itself.

One process on one mount writes aligned records, verifies each, and evicts the cached pages.
The control leaves no gaps between the records.
"""

import os
import time

from harness.scenario import IS_CONTROL, run_scenario

RECORD = b"x" * 100
STRIDE_BYTES = len(RECORD) if IS_CONTROL else 128
LOCKED_PAGE_TIMEOUT = 0.2


def check_writes(cluster):
    descriptor, durations = os.open(f"{cluster.mounts[0]}/records", os.O_RDWR | os.O_CREAT), []
    for offset in range(0, 30 * STRIDE_BYTES, STRIDE_BYTES):
        start_time = time.monotonic()
        os.pwrite(descriptor, RECORD, offset)
        durations.append(time.monotonic() - start_time)
        assert os.pread(descriptor, len(RECORD), offset) == RECORD
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)
    # A slow host delays some writes, and the timeout nearly all.
    duration = sorted(durations)[4]
    print(message := f"the fifth fastest write takes {duration * 1000:.2f} ms")
    return message if duration >= LOCKED_PAGE_TIMEOUT else None


run_scenario(check_writes, nodes=5, mounts=1, drive_model="none")
