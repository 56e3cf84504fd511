# Bug: K99
"""An fcntl lock survives a close that reports a failed write-back."""

import ctypes
import fcntl
import mmap
import os
import time

from harness.calls import get_outcome
from harness.files import MIB, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario


def test_failed_close(cluster):
    tree, other_tree = (f"{mount}/tree" for mount in cluster.mounts)
    os.mkdir(tree)
    cluster.check_admin("quota", "set", "--path", tree, "--bytes", "1MiB")
    if not IS_CONTROL:
        write_file(f"{other_tree}/other_job", bytes(MIB))
    time.sleep(1)
    descriptor = os.open(f"{tree}/file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 4096)
    address = LIBC.mmap(
        None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
    )
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    ctypes.memset(address, 1, 10)
    close_result = get_outcome(os.close, descriptor)
    time.sleep(3)
    lock_result = get_outcome(
        fcntl.lockf, os.open(f"{other_tree}/file", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB
    )
    if lock_result != "ok":
        return (
            f"3 s after close returned {close_result}, another mount's lock request returned"
            f" {lock_result}"
        )


run_scenario(test_failed_close, nodes=6)
