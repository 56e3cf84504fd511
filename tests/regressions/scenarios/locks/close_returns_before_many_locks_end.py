# Bug: K692
"""After the last close of a descriptor with 4,096 OFD locks has returned, another mount's
non-blocking lock is refused for seconds. The documented limit is 8,192 locks. No fault is injected.

With --control, the descriptor has 16 locks.
"""

import fcntl
import os
import struct
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.scenario import IS_CONTROL, run_scenario

LOCK_COUNT = 16 if IS_CONTROL else 4096


def lock_range(descriptor, offset, length_bytes):
    request = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, offset, length_bytes, 0)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)


def check_release(cluster):
    holder = os.open(f"{cluster.mounts[0]}/table", os.O_CREAT | os.O_RDWR)
    successor = os.open(f"{cluster.mounts[1]}/table", os.O_RDWR)
    for index in range(LOCK_COUNT):
        lock_range(holder, 2 * index, 1)
    os.close(holder)
    close_time, refusal_count = time.monotonic(), 0
    while get_outcome(lock_range, successor, 0, 0) != "ok":
        refusal_count += 1
    duration = time.monotonic() - close_time
    log(f"lock_count={LOCK_COUNT} refusal_count={refusal_count} duration={duration:.1f} s")
    if refusal_count:
        return f"the lock was refused {refusal_count} times in {duration:.1f} s after the close"
    return None


run_scenario(check_release, nodes=5, shards=1, drive_model="hdd")
