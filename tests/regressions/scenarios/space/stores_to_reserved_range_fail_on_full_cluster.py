# Bug: K661
"""On a full cluster, a program fills a mapping that `fallocate` has reserved, from start to end. It
pauses in the middle of a page. All later stores fail with ENOSPC and are dropped. No byte is
stored twice, and no fault is injected.

With --control, the pause is at the end of a page.
"""

import mmap
import os
import time

from harness.calls import get_outcome
from harness.cluster import log
from harness.files import MIB, fill_drives, read_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES, FIRST_BYTES = 16 * MIB, mmap.PAGESIZE if IS_CONTROL else 1000


def check_stores(cluster):
    descriptor = os.open(f"{cluster.mounts[0]}/matrix", os.O_CREAT | os.O_RDWR)
    os.posix_fallocate(descriptor, 0, FILE_BYTES)
    fill_drives(cluster.mounts[1])
    mapping = mmap.mmap(descriptor, FILE_BYTES)
    mapping[:FIRST_BYTES] = b"x" * FIRST_BYTES
    # The mount writes mapped pages back every 2 s.
    time.sleep(6)
    mapping[FIRST_BYTES : 2 * mmap.PAGESIZE] = b"x" * (2 * mmap.PAGESIZE - FIRST_BYTES)
    time.sleep(6)
    mapping[2 * mmap.PAGESIZE :] = b"x" * (FILE_BYTES - 2 * mmap.PAGESIZE)
    outcomes = [
        get_outcome(mapping.flush),
        get_outcome(mapping.close),
        get_outcome(os.close, descriptor),
    ]
    lost_bytes = FILE_BYTES - read_file(f"{cluster.mounts[1]}/matrix").count(b"x")
    log(result := f"msync, munmap and close: {outcomes}; lost_bytes={lost_bytes} of {FILE_BYTES}")
    return result if lost_bytes or set(outcomes) != {"ok"} else None


run_scenario(check_stores, nodes=6, shards=1, drives_per_node=1)
