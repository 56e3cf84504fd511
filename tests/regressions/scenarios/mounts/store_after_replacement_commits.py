# Bug: K613
"""A store must commit if it follows a worker's death and a successful `msync` through the new
worker.

The mappings are clean when the worker is killed. The control waits 5 s between that `msync` and the
stores.
"""

import mmap
import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_COUNT, SIZE_BYTES, ROUND_COUNT = 100, 256 << 10, 6


def count_dropped_stores(cluster, prefix: str) -> int:
    mount, other_mount = cluster.mounts
    mappings = []
    for index in range(FILE_COUNT):
        write_file(f"{other_mount}/{prefix}{index}", b"x" * SIZE_BYTES)
        descriptor = os.open(f"{mount}/{prefix}{index}", os.O_RDWR)
        mappings.append(mmap.mmap(descriptor, 0))
        os.close(descriptor)
        assert mappings[-1][:] == b"x" * SIZE_BYTES
    cluster.kill_worker()
    mappings[-1].flush()
    time.sleep(5 if IS_CONTROL else 0)
    mappings[-1][-1] = ord("y")
    outcome = get_outcome(mappings[-1].flush)
    is_committed = read_file(f"{other_mount}/{prefix}{FILE_COUNT - 1}").endswith(b"y")
    for mapping in mappings:
        mapping.close()
    return int(outcome != "ok" or not is_committed)


def check_cluster(cluster) -> str | None:
    dropped_count = sum(count_dropped_stores(cluster, f"{index}-") for index in range(ROUND_COUNT))
    return f"{dropped_count} of {ROUND_COUNT} stores were dropped" if dropped_count else None


run_scenario(check_cluster, nodes=5, scale=2, drive_size="256MiB", zone_size="2MiB")
