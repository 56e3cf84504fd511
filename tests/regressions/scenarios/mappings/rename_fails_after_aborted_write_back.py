# Bug: K718
"""`rename` must not publish a file whose stores were lost in the third rapid crash.

The worker crashes while a write-back waits for paused nodes. In the control, that is its first
crash, after two upgrades.
"""

import ctypes
import mmap
import os
import signal
import time

from harness.calls import get_outcome
from harness.files import MIB, read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

RECORD, SYNC_FILE_RANGE_WRITE = b"record", 2


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    write_file(f"{mount}/temporary", b"." * MIB)
    descriptor = os.open(f"{mount}/temporary", os.O_RDWR)
    for _ in range(2):
        cluster.upgrade_mount() if IS_CONTROL else cluster.kill_worker(0, signal.SIGABRT)
        os.fstat(descriptor)
    time.sleep(0.5)
    mapping = mmap.mmap(descriptor, 0)
    mapping[: len(RECORD)] = RECORD

    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", signal.SIGSTOP)
    zero = ctypes.c_long(0)
    assert LIBC.sync_file_range(descriptor, zero, zero, SYNC_FILE_RANGE_WRITE) == 0
    time.sleep(0.3)
    cluster.kill_worker(0, signal.SIGABRT)
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", signal.SIGCONT)
    os.stat(mount)
    time.sleep(3)

    if get_outcome(os.rename, f"{mount}/temporary", f"{mount}/final") != "ok":
        return None
    if (actual := read_file(f"{other_mount}/final")[: len(RECORD)]) != RECORD:
        return f"rename has published a file that starts with {actual}, expected {RECORD} or EIO"
    return None


run_scenario(check_cluster, nodes=5, timeout=120)
