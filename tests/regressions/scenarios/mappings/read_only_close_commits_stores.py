# Bug: K49
"""Mapped stores are not durable after a later close, if the closed descriptor is read-only."""

import ctypes
import mmap
import os
import signal

from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES = 8192


def test_later_close(cluster):
    path, other_path = (f"{mount}/array" for mount in cluster.mounts)
    write_file(path, bytes(FILE_BYTES))
    descriptor = os.open(path, os.O_RDWR)
    address = LIBC.mmap(
        None, FILE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
    )
    os.close(descriptor)
    ctypes.memset(address, 1, FILE_BYTES)
    os.close(os.open(path, os.O_RDWR if IS_CONTROL else os.O_RDONLY))
    cluster.send_signal("mount-0", signal.SIGKILL)
    if lost_bytes := FILE_BYTES - read_file(other_path).count(1):
        return (
            f"{lost_bytes} of {FILE_BYTES} stored bytes are lost after a successful close and the"
            " death of the mount"
        )


run_scenario(test_later_close, nodes=6)
