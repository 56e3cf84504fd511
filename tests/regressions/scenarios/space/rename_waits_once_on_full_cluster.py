# Bug: K82
"""On a full cluster, the rename of a file with a dirty mapping waits for space once for each page,
and blocks its directory.
"""

import itertools
import mmap
import os
import threading
import time

from harness.calls import get_outcome
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

MAPPING_BYTES = 8 * MIB
TIMEOUT_SECONDS = 120


def run_with_timeout(timeout_seconds, function, *arguments):
    """Return the result of the call, or None if it has not returned."""
    results = [None]
    thread = threading.Thread(
        target=lambda: results.append(get_outcome(function, *arguments)), daemon=True
    )
    thread.start()
    thread.join(timeout_seconds)
    return results[-1]


def fill_cluster(directory):
    indexes = itertools.count()
    for size_bytes in (8 * MIB, MIB // 4, 16384, 2048):
        while (
            get_outcome(write_file, f"{directory}/fill{next(indexes)}", bytes(size_bytes)) == "ok"
        ):
            pass


def test_full_cluster(cluster):
    mount, other_mount = cluster.mounts
    descriptor = os.open(f"{mount}/temporary", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, MAPPING_BYTES)
    mapping = mmap.mmap(descriptor, MAPPING_BYTES)
    fill_cluster(other_mount)
    print("available blocks:", os.statvfs(mount).f_bavail)
    mapping[:] = b"x" * MAPPING_BYTES
    start_time = time.monotonic()
    if IS_CONTROL:
        print("msync:", get_outcome(mapping.flush))
    result = run_with_timeout(TIMEOUT_SECONDS, os.rename, f"{mount}/temporary", f"{mount}/final")
    print(f"rename: {result} after {time.monotonic() - start_time:.1f} s")
    if result is None:
        unlink_result = run_with_timeout(15, os.unlink, f"{mount}/fill0") or "also blocked for 15 s"
        return (
            f"rename has waited {TIMEOUT_SECONDS} s without ENOSPC; unlink in that directory:"
            f" {unlink_result}"
        )


run_scenario(test_full_cluster, nodes=6, drives_per_node=1, drive_size="64MiB")
