# Bug: K611
"""Zeros that are stored to a mapping must be committed, however many upgrades the mapping has
outlasted.

One program maps an existing file. The mount is upgraded twice, as by an upgrade and its rollback,
and the program then clears the mapping. The control has one upgrade. `--kill` kills the idle worker
instead.
"""

import mmap
import os
import sys

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES = 1 << 20


def check_cluster(cluster) -> str | None:
    path, other_path = (f"{mount}/array" for mount in cluster.mounts)
    write_file(other_path, b"x" * SIZE_BYTES)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    for _ in range(1 if IS_CONTROL else 2):
        if "--kill" in sys.argv:
            cluster.kill_worker()
        else:
            cluster.upgrade_mount()
        os.statvfs(cluster.mounts[0])
    mapping[:] = bytes(SIZE_BYTES)
    outcome = get_outcome(mapping.flush)
    lost_bytes = read_file(other_path).count(b"x")
    if outcome != "ok" or lost_bytes:
        return f"msync returned {outcome}, and {lost_bytes} of {SIZE_BYTES} stored zeros are lost"
    return None


run_scenario(check_cluster, nodes=5)
