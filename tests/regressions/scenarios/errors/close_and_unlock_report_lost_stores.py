# Bug: K38
"""close and unlock succeed although the write-back of a shared mapping was refused for a quota."""

import ctypes
import fcntl
import mmap
import os

from harness.calls import get_outcome
from harness.files import MIB, read_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES = 4 * MIB


def create_mapped_file(cluster, name):
    """Return a descriptor and a shared mapping of a sparse file in a new quota tree."""
    directory = f"{cluster.mounts[0]}/{name}"
    os.mkdir(directory)
    cluster.check_admin(
        "quota", "set", "--path", directory, "--bytes", "64MiB" if IS_CONTROL else "1MiB"
    )
    descriptor = os.open(f"{directory}/array", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_BYTES)
    return descriptor, LIBC.mmap(
        None, FILE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
    )


def store_and_unlock(cluster, name):
    descriptor, address = create_mapped_file(cluster, name)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    ctypes.memset(address, 1, FILE_BYTES)
    return get_outcome(fcntl.flock, descriptor, fcntl.LOCK_UN)


def store_and_close_after_reader(cluster, name):
    descriptor, address = create_mapped_file(cluster, name)
    ctypes.memset(address, 1, FILE_BYTES)
    LIBC.munmap(address, FILE_BYTES)
    get_outcome(read_file, f"{cluster.mounts[0]}/{name}/array")
    return get_outcome(os.close, descriptor)


def store_and_close_python_mmap(cluster, name):
    descriptor, address = create_mapped_file(cluster, name)
    LIBC.munmap(address, FILE_BYTES)
    with mmap.mmap(descriptor, FILE_BYTES) as mapping:
        mapping[:] = b"\1" * FILE_BYTES
    return get_outcome(os.close, descriptor)


def test_lost_stores(cluster):
    failures = []
    for scenario in (store_and_unlock, store_and_close_after_reader, store_and_close_python_mmap):
        name = scenario.__name__
        result = scenario(cluster, name)
        lost_bytes = FILE_BYTES - read_file(f"{cluster.mounts[1]}/{name}/array").count(1)
        print(f"{name}: result={result} lost_bytes={lost_bytes}")
        if result == "ok" and lost_bytes:
            failures.append(f"{name} succeeded and lost {lost_bytes} bytes")
    return "; ".join(failures)


run_scenario(test_lost_stores, nodes=6)
