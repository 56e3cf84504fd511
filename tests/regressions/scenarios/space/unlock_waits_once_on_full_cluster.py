# Bug: K82
"""On a full cluster, an unlock waits 0.3 s for each dirty mapped page of the file.

With --control the cluster is not filled.
"""

import fcntl
import mmap
import time

from harness.files import fill_drives
from harness.scenario import IS_CONTROL, run_scenario

PAGE_COUNT = 300
# The longest wait for space in docs/internals/allocation.md.
MAX_WAIT_SECONDS = 60


def check_unlock(cluster):
    if not IS_CONTROL:
        fill_drives(cluster.mounts[0])
    file = open(f"{cluster.mounts[0]}/array", "w+b")
    file.truncate(PAGE_COUNT * mmap.PAGESIZE)
    fcntl.flock(file, fcntl.LOCK_EX)
    mapping = mmap.mmap(file.fileno(), 0)
    mapping[:] = b"x" * len(mapping)
    start_time = time.monotonic()
    try:
        fcntl.flock(file, fcntl.LOCK_UN)
    except OSError as error:
        print("the unlock reports", error)
    duration = time.monotonic() - start_time
    return [f"unlocking a file with {PAGE_COUNT} dirty pages took {duration:.0f} s"] * (
        duration > MAX_WAIT_SECONDS + 10
    )


run_scenario(check_unlock, nodes=5, drive_size="64MiB")
