# Bug: K197
"""A process appends through an O_RDWR descriptor to which `fcntl` has added O_APPEND, beside
another mount's appends. A reader on its mount gets those bytes at offsets that hold the other
mount's.

With --control, the descriptor is opened with O_APPEND.
"""

import fcntl
import multiprocessing
import os
import random
import time

from harness.cluster import log
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

DURATION_SECONDS, FILE_COUNT = 50, 6
LOCAL_FLAGS = os.O_APPEND if IS_CONTROL else 0


def append_records(path, deadline, character, flags):
    descriptor = os.open(path, os.O_RDWR | flags)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
    while time.monotonic() < deadline:
        length_bytes = random.choice([100, 4096, 5000, 9000])
        assert os.write(descriptor, character * (length_bytes - 1) + b"\n") == length_bytes
        if random.random() < 0.2:
            os.fsync(descriptor)
        time.sleep(random.random() * 0.01)
    os.close(descriptor)
    return []


def read_tail(path, deadline):
    descriptor, reads = os.open(path, os.O_RDWR), []
    while time.monotonic() < deadline:
        offset = max(0, os.fstat(descriptor).st_size - random.randrange(12000))
        reads.append((path, offset, os.pread(descriptor, 20000, offset)))
        time.sleep(0.003)
    return reads


def check_cluster(cluster):
    other_mount, mount = cluster.mounts
    deadline, calls = time.monotonic() + DURATION_SECONDS, []
    for index in range(FILE_COUNT):
        write_file(path := f"{mount}/{index}", b"")
        calls += [
            (append_records, (path, deadline, b"L", LOCAL_FLAGS)),
            *[(read_tail, (path, deadline))] * 2,
        ]
        calls += [(append_records, (f"{other_mount}/{index}", deadline, b"R", os.O_APPEND))]
    with multiprocessing.Pool(len(calls)) as pool:
        results = [pool.apply_async(*call) for call in calls]
        reads = [read for result in results for read in result.get()]
    contents = {f"{mount}/{i}": read_file(f"{other_mount}/{i}") for i in range(FILE_COUNT)}
    wrong_count = 0
    for path, offset, actual in reads:
        if actual != (expected := contents[path][offset : offset + len(actual)]):
            wrong_count += 1
            indexes = [i for i in range(len(actual)) if actual[i : i + 1] != expected[i : i + 1]]
            first, last = indexes[0], indexes[-1]
            log(
                f"{last + 1 - first} bytes from {offset + first} (page offset"
                f" {(offset + first) % 4096}) are {actual[first : first + 4]},"
                f" expected {expected[first : first + 4]}"
            )
    log(description := f"{wrong_count} of {len(reads)} reads returned wrong bytes")
    return description if wrong_count else None


run_scenario(check_cluster, nodes=5)
