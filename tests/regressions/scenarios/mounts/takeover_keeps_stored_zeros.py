# Bug: K481
"""A new worker takes zeros that a program stores for the kernel's padding, and drops them."""

import itertools
import mmap
import os

from harness.calls import get_outcome
from harness.cluster import Cluster
from harness.files import read_file, write_file
from harness.scenario import run_scenario

FILE_SIZES_BYTES = 64 << 10, 70_000


def open_existing_file(path: str, size_bytes: int) -> int:
    write_file(path, b"x" * size_bytes)
    return os.open(path, os.O_RDWR)


def append_to_new_file(path: str, size_bytes: int) -> int:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND)
    assert os.write(descriptor, b"x" * size_bytes) == size_bytes
    os.fsync(descriptor)
    return descriptor


def check_cluster(cluster: Cluster) -> list[str]:
    violations = []
    for replace_worker, open_file, size_bytes in itertools.product(
        (cluster.upgrade_mount, cluster.kill_worker),
        (open_existing_file, append_to_new_file),
        FILE_SIZES_BYTES,
    ):
        name = f"{replace_worker.__name__}-{open_file.__name__}-{size_bytes}"
        mapping = mmap.mmap(open_file(f"{cluster.mounts[0]}/{name}", size_bytes), 0)
        for _ in range(2):
            replace_worker()
            os.statvfs(cluster.mounts[0])
        mapping[:] = bytes(size_bytes)
        outcome = get_outcome(mapping.flush)
        zero_count = read_file(f"{cluster.mounts[1]}/{name}").count(0)
        if (outcome, zero_count) != ("ok", size_bytes):
            violations.append(f"{name}: msync returned {outcome} with {zero_count} zeros")
    return violations


run_scenario(check_cluster, nodes=5)
