# Bug: K616
"""A mapping sees each write or append of another mount to its last page as soon as that returns,
and its stores to those bytes commit.
"""

import ctypes
import mmap
import os
from random import Random

from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import run_scenario

PAGE_BYTES = mmap.PAGESIZE


def check_extensions(path, remote_path, random):
    expected = bytearray(b"a" * (PAGE_BYTES + 1))
    write_file(path, expected)
    descriptor, protection = os.open(path, os.O_RDWR), mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, 2 * PAGE_BYTES, protection, mmap.MAP_SHARED, descriptor, 0)
    writer, appender = (os.open(remote_path, os.O_WRONLY | flag) for flag in (0, os.O_APPEND))
    while len(expected) < 2 * PAGE_BYTES - 200:
        record = random.randbytes(random.randint(1, 200))
        if random.random() < 0.5:
            os.write(appender, record)
        else:
            os.pwrite(writer, record, len(expected))
        expected += record
        if ctypes.string_at(address, len(expected)) != expected:
            return f"the mapping lacks an extension to {len(expected)} bytes"
        if random.random() < 0.5:
            expected[-1] = random.choice((0, 1))
            ctypes.memset(address + len(expected) - 1, expected[-1], 1)
    os.fsync(descriptor)
    if read_file(remote_path) != expected:
        return "the file differs from the mapping"
    return None


def check_cluster(cluster):
    results = [
        check_extensions(*(f"{mount}/{seed}" for mount in cluster.mounts), Random(seed))
        for seed in range(3)
    ]
    return [result for result in results if result]


run_scenario(check_cluster, nodes=5, drive_model="none")
