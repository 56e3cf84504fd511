# Bug: K43
"""A failed io_submit write truncates the file, and destroys bytes that another mount
has fsynced.
"""

import ctypes
import errno
import os
import time

from harness.files import MIB, read_file
from harness.libc import LIBC, write_asynchronously
from harness.scenario import IS_CONTROL, run_scenario

DATA = b"x" * MIB
DATA_OFFSET = 4 * MIB
BUFFER = ctypes.create_string_buffer(MIB)


def write_buffer(descriptor, address, offset):
    """Write 1 MiB with io_submit, or with pwrite in the control. Return the errno name or the byte
    count.
    """
    if IS_CONTROL:
        result = LIBC.pwrite(
            descriptor, ctypes.c_void_p(address), ctypes.c_size_t(MIB), ctypes.c_long(offset)
        )
        return errno.errorcode[ctypes.get_errno()] if result < 0 else result
    return write_asynchronously(descriptor, address, MIB, offset)


def write_beyond_quota(descriptor):
    return [
        write_buffer(descriptor, ctypes.addressof(BUFFER), offset)
        for offset in range(0, 4 * MIB, MIB)
    ]


def write_from_invalid_address(descriptor):
    return [write_buffer(descriptor, 4096, 0)]


def test_failed_writes(cluster):
    failures = []
    for scenario in (write_beyond_quota, write_from_invalid_address):
        directory, other_directory = (f"{mount}/{scenario.__name__}" for mount in cluster.mounts)
        os.mkdir(directory)
        cluster.check_admin("quota", "set", "--path", directory, "--bytes", "1MiB")
        descriptor = os.open(f"{directory}/shared", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        other_descriptor = os.open(f"{other_directory}/shared", os.O_WRONLY)
        os.pwrite(other_descriptor, DATA, DATA_OFFSET)
        os.fsync(other_descriptor)
        os.close(other_descriptor)
        time.sleep(1)
        results = scenario(descriptor)
        content = read_file(f"{other_directory}/shared")[DATA_OFFSET:]
        print(f"{scenario.__name__}: results={results} remaining_bytes={len(content)}")
        if content != DATA:
            failures.append(f"{scenario.__name__} left {len(content)} of {len(DATA)} fsynced bytes")
    return "; ".join(failures)


run_scenario(test_failed_writes, nodes=6)
