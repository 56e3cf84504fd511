# Bug: K350
"""After a lock, a mapping must show its mount's buffered append behind another mount's append.

The control calls `fsync` before the lock.
"""

import ctypes
import fcntl
import mmap
import os

from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

RECORD_BYTES = 100


def check_mapping(cluster):
    path, remote_path = (f"{mount}/log" for mount in cluster.mounts)
    write_file(path, b"0" * RECORD_BYTES)
    descriptor, appender = os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY | os.O_APPEND)
    # `mmap.mmap` refuses a mapping that exceeds the size.
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, mmap.PAGESIZE, protection, mmap.MAP_SHARED, descriptor, 0)
    address += 2 * RECORD_BYTES
    write_file(remote_path, b"B" * RECORD_BYTES, os.O_APPEND)
    os.write(appender, b"A" * RECORD_BYTES)
    if IS_CONTROL:
        os.fsync(appender)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    problems = []
    if (actual := ctypes.string_at(address, 4)) != b"AAAA":
        problems.append(f"the mapping shows {actual} for the mount's own append")
    ctypes.memmove(address, b"SSSS", 4)
    os.fsync(descriptor)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    if (actual := read_file(remote_path)[2 * RECORD_BYTES :][:4]) != b"SSSS":
        problems.append(f"a store under the lock is {actual} after a successful fsync")
    return problems


run_scenario(check_mapping, nodes=5, drive_model="none")
