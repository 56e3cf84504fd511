# Bug: K71
"""A process locks byte 100 with F_OFD_SETLK and closes the file. It opens the file again and locks
byte 200.

Another mount then requests byte 100. With --control, the process waits 0.5 s between the close and
the open.
"""

import contextlib
import fcntl
import mmap
import struct
import time

from harness.calls import wait_until
from harness.files import MIB, write_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT, LOCK_TIMEOUT = 10, 5


def try_lock_byte(file, offset):
    with contextlib.suppress(BlockingIOError):
        return fcntl.fcntl(
            file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, offset, 1, 0)
        )


def check_release(cluster):
    leak_count = 0
    for index in range(ROUND_COUNT):
        local_path, remote_path = (f"{mount}/file-{index}" for mount in cluster.mounts)
        write_file(local_path, bytes(8 * MIB))
        with open(local_path, "r+b") as first, mmap.mmap(first.fileno(), 0) as mapping:
            assert try_lock_byte(first, 100) and mapping[:] == bytes(8 * MIB)
        if IS_CONTROL:
            time.sleep(0.5)
        with open(local_path, "r+b") as second:
            assert try_lock_byte(second, 200)
            with open(remote_path, "r+b") as third:
                leak_count += not wait_until(lambda: try_lock_byte(third, 100), LOCK_TIMEOUT)
    if leak_count != 0:
        return (
            f"in {leak_count} of {ROUND_COUNT} rounds, byte 100 was still locked {LOCK_TIMEOUT} s"
            " after its description was closed"
        )


run_scenario(check_release)
