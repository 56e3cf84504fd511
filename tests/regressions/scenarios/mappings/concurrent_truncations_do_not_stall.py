# Possible violation: ^a round took [\d.]+ s on a healthy cluster$
# Bug: K63
"""Calls on a mapped file stall for seconds while processes on two mounts store, lock and truncate.

The control omits the truncations.
"""

import fcntl
import functools
import mmap
import multiprocessing
import operator
import os
import random
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

PROCESS_COUNT, FILE_COUNT, MAPPED_BYTES = 8, 3, 5000
DURATION_SECONDS, MAX_ROUND_SECONDS = 30, 0.95


def measure_rounds(mount, index):
    generator, offset, durations = random.Random(index), 4200 + index, []
    deadline = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        with (
            open(f"{mount}/file{generator.randrange(FILE_COUNT)}", "r+b") as file,
            mmap.mmap(file.fileno(), MAPPED_BYTES) as mapping,
        ):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, offset)
            mapping[offset] ^= 1
            if (sample := generator.random()) < 0.2:
                os.pwrite(file.fileno(), b"x" * 100, generator.randrange(9000, 30_000))
            elif sample < 0.6 and not IS_CONTROL:
                os.ftruncate(file.fileno(), generator.randrange(MAPPED_BYTES, 12_000))
            fcntl.lockf(file, fcntl.LOCK_UN, 1, offset)
        durations.append(time.monotonic() - start_time)
    return durations


def test_truncations(cluster):
    for index in range(FILE_COUNT):
        write_file(f"{cluster.mounts[0]}/file{index}", bytes(9000))
    arguments = [(cluster.mounts[index % 2], index) for index in range(PROCESS_COUNT)]
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        durations = sorted(
            functools.reduce(operator.iadd, pool.starmap(measure_rounds, arguments), [])
        )
    median_seconds = durations[len(durations) // 2]
    print(f"{len(durations)} rounds, median {median_seconds:.2f} s, max {durations[-1]:.2f} s")
    if durations[-1] > MAX_ROUND_SECONDS:
        return f"a round took {durations[-1]:.1f} s on a healthy cluster"


run_scenario(test_truncations, nodes=5, timeout=100)
