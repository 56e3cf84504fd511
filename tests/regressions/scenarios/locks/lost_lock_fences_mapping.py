# Bug: K145
"""A process that has lost its exclusive lock replaces the next holder's fsynced bytes by a mapping.

The control uses `write` instead of the mapping.
"""

import fcntl
import mmap
import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES = 8192


def store_bytes(path, data):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:] = data
        mapping.flush()


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    write_file(f"{first_mount}/array", bytes(SIZE_BYTES))
    fcntl.flock(os.open(f"{first_mount}/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    cluster.network.isolate_mount("mount-0")
    fcntl.flock(os.open(f"{second_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    write_file(f"{second_mount}/array", b"B" * SIZE_BYTES)
    cluster.network.remove_partitions()
    change_file = write_file if IS_CONTROL else store_bytes
    outcome = get_outcome(change_file, f"{first_mount}/array", b"A" * SIZE_BYTES)
    if lost_bytes := SIZE_BYTES - read_file(f"{second_mount}/array").count(b"B"):
        return f"the former holder's msync returned {outcome}, and replaced {lost_bytes} bytes"


run_scenario(check_cluster, nodes=5, has_network_faults=True)
