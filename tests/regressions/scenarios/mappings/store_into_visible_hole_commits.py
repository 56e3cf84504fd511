# Possible violation: \d+ of \d+ stores are lost
# Bug: K44
"""A process stores to its mapping as soon as it sees the zeros of a hole. The kernel then discards
the range once more, before fallocate returns. With --control, the store follows that return.
"""

import ctypes
import mmap
import multiprocessing
import os

from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT, PAGE_BYTES, PUNCH_HOLE_AND_KEEP_SIZE = 100, 4096, 3
HOLE_BYTES = 256 * PAGE_BYTES


def punch_holes(descriptor, barrier):
    os.nice(19)
    for _ in range(ROUND_COUNT):
        barrier.wait()
        arguments = map(ctypes.c_long, (PUNCH_HOLE_AND_KEEP_SIZE, 0, HOLE_BYTES))
        assert LIBC.fallocate(descriptor, *arguments) == 0
        barrier.wait()


def check_cluster(cluster):
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"x")
    os.ftruncate(descriptor, HOLE_BYTES)
    mapping, barrier, lost_count = mmap.mmap(descriptor, 0), multiprocessing.Barrier(2), 0
    multiprocessing.Process(target=punch_holes, args=(descriptor, barrier)).start()
    for _ in range(ROUND_COUNT):
        mapping[0] = 1
        barrier.wait()
        if IS_CONTROL:
            barrier.wait()
        while mapping[0]:
            os.sched_yield()
        mapping[0] = 2
        if not IS_CONTROL:
            barrier.wait()
        lost_count += mapping[0] != 2
    return f"{lost_count} of {ROUND_COUNT} stores are lost" * (lost_count > 0)


run_scenario(check_cluster, nodes=5, mounts=1)
