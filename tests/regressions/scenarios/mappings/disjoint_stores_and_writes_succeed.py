# Bug: K138
"""Four processes on two mounts store and write to their own ranges of one file, and lose their
changes with ESTALE or SIGBUS, although no two of them change the same byte.

With --control, the ranges share no page.
"""

import mmap
import multiprocessing
import os
import random
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

RANGE_BYTES, RANGE_COUNT, RANK_COUNT = 8192 if IS_CONTROL else 9000, 16, 4


def run_rank(path, rank):
    flags = os.O_RDWR, os.O_WRONLY, os.O_RDWR | os.O_DIRECT
    descriptors, deadline = [os.open(path, flag) for flag in flags], time.monotonic() + 10
    mapping = mmap.mmap(descriptors[0], 0)
    while time.monotonic() < deadline:
        offset = random.randrange(rank, RANGE_COUNT, RANK_COUNT) * RANGE_BYTES
        data = bytes([random.randrange(2)]) * RANGE_BYTES
        match random.randrange(5):
            case 0:
                os.close(os.open(path, os.O_RDWR))
            case 1 | 2:
                mapping[offset : offset + RANGE_BYTES] = data
            case _:
                os.pwrite(random.choice(descriptors), data, offset)
    os.fsync(descriptors[0])


def check_cluster(cluster):
    paths, context = (
        [f"{mount}/file" for mount in cluster.mounts],
        multiprocessing.get_context("fork"),
    )
    write_file(paths[0], bytes(RANGE_BYTES * RANGE_COUNT))
    ranks = [
        context.Process(target=run_rank, args=(paths[rank % 2], rank)) for rank in range(RANK_COUNT)
    ]
    for rank in ranks:
        rank.start()
    for rank in ranks:
        rank.join()
    if any(statuses := [rank.exitcode for rank in ranks]):
        return f"the ranks exited with {statuses}"


run_scenario(check_cluster, nodes=5)
