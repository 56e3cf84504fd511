# Bug: K71
"""The open file description lock of a closed descriptor passes to the next descriptor that locks
the file.
"""

import fcntl
import mmap
import os
import struct
import time

from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 200
RELEASE_TIMEOUT_SECONDS = 10
FLOCK_FORMAT = "hhqqi4x"


def call_fcntl(descriptor, command, offset):
    """Run `command` for a write lock on one byte, and return the resulting lock type."""
    request = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, offset, 1, 0)
    return struct.unpack(FLOCK_FORMAT, fcntl.fcntl(descriptor, command, request))[0]


def test_lock_release(cluster):
    path, other_path = (f"{mount}/table" for mount in cluster.mounts)
    write_file(path, bytes(MIB))
    mapping, observer = mmap.mmap(os.open(path, os.O_RDWR), MIB), os.open(other_path, os.O_RDWR)
    # On one CPU, the kernel reuses the address of a closed file sooner.
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    for index in range(ROUND_COUNT):
        descriptor = os.open(path, os.O_RDWR)
        call_fcntl(descriptor, fcntl.F_OFD_SETLKW, 0)
        mapping[:] = bytes([index]) * MIB
        os.close(descriptor)
        while IS_CONTROL and call_fcntl(observer, fcntl.F_OFD_GETLK, 0) != fcntl.F_UNLCK:
            time.sleep(0.01)
        descriptor = os.open(path, os.O_RDWR)
        call_fcntl(descriptor, fcntl.F_OFD_SETLKW, 10)
        deadline = time.monotonic() + RELEASE_TIMEOUT_SECONDS
        while call_fcntl(observer, fcntl.F_OFD_GETLK, 0) != fcntl.F_UNLCK:
            if time.monotonic() > deadline:
                return (
                    f"in round {index}, byte 0 is still locked {RELEASE_TIMEOUT_SECONDS} s after"
                    " the close of its descriptor"
                )
            time.sleep(0.01)
        os.close(descriptor)


run_scenario(test_lock_release, nodes=6)
