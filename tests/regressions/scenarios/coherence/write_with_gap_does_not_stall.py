# Bug: K277
"""After a file was read to its end and truncated, each cached write that leaves a gap waits 200 ms
for the lock of its own page. With --control, the file is not read.
"""

import os
import time

from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

RECORD_COUNT, RECORD_BYTES, STRIDE_BYTES = 50, 1000, 1024
MAX_DURATION_SECONDS = 3


def check_cluster(cluster):
    path = f"{cluster.mounts[0]}/records"
    write_file(path, b"A" * 100_000)
    if not IS_CONTROL:
        read_file(path)
    descriptor = os.open(path, os.O_RDWR | os.O_TRUNC)
    start_time = time.monotonic()
    for index in range(RECORD_COUNT):
        os.pwrite(descriptor, b"B" * RECORD_BYTES, index * STRIDE_BYTES)
    duration_seconds = time.monotonic() - start_time
    os.close(descriptor)
    message = f"{RECORD_COUNT} buffered writes took {duration_seconds:.3f} s"
    print(message)
    if duration_seconds > MAX_DURATION_SECONDS:
        return message


run_scenario(check_cluster, nodes=5, mounts=1)
