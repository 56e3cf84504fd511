# Bug: K612
"""A cached write waits for a paused mount, which has stored to one of its bytes. Meanwhile its page
is written back for a store to another byte. The control does not write that page back.
"""

import ctypes
import mmap
import os
import signal
import time

from harness.calls import Call, get_outcome
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
COMMIT_DELAY = 3


def check_cluster(cluster) -> str | None:
    path, remote_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"." * mmap.PAGESIZE)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    remote_mapping = mmap.mmap(os.open(remote_path, os.O_RDWR), 0)
    assert mapping[:1] == remote_mapping[:1] == b"."
    cluster.send_signal("mount-1", signal.SIGSTOP)
    remote_mapping[:6] = b"remote"
    if not IS_CONTROL:
        mapping[11:16] = b"store"
    write = Call(os.pwrite, descriptor, b"a write", 4)
    assert write.wait_for_outcome(0.5) == "pending"
    whole_file = ctypes.c_long(0), ctypes.c_long(0)
    assert LIBC.sync_file_range(descriptor, *whole_file, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0
    time.sleep(COMMIT_DELAY)
    cluster.send_signal("mount-1", signal.SIGCONT)
    assert write.wait_for_outcome(60) == "ok"
    outcomes = get_outcome(remote_mapping.flush), get_outcome(mapping.flush)
    if set(outcomes) != {"ok"}:
        return f"msync gave {outcomes} on mounts 1 and 0"
    expected = b"remoa write" + (b"....." if IS_CONTROL else b"store")
    if (actual := read_file(remote_path)[:16]) != expected:
        return f"the file starts with {actual}, expected {expected}"
    return None


run_scenario(check_cluster, nodes=5)
