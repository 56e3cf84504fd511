# Bug: K482
"""A cached write waits for its lease, while its page is dropped, filled again and written back for
a store to other bytes. The mount takes the write's bytes from that page, which lacks them.
"""

import ctypes
import mmap
import os
import signal

from harness.calls import Call
from harness.cluster import Cluster
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import run_scenario

PAGE_BYTES = 4096
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7


def check_cluster(cluster: Cluster) -> str | None:
    path, remote_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"." * PAGE_BYTES)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    remote_mapping = mmap.mmap(os.open(remote_path, os.O_RDWR), 0)
    assert mapping[:1] == b"."
    remote_mapping[:6] = b"remote"
    remote_mapping.flush()
    cluster.send_signal("mount-1", signal.SIGSTOP)
    write = Call(os.pwrite, descriptor, b"write", 6)
    assert write.wait_for_outcome(0.5) == "pending"
    # The open drops the page. Unlike msync, sync_file_range does not wait for the write's call.
    os.open(path, os.O_RDONLY)
    mapping[11:16] = b"store"
    whole_file = ctypes.c_long(0), ctypes.c_long(0)
    assert LIBC.sync_file_range(descriptor, *whole_file, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0
    cluster.send_signal("mount-1", signal.SIGCONT)
    assert write.wait_for_outcome(60) == "ok"
    os.fsync(descriptor)
    contents = mapping[:16], read_file(remote_path)[:16]
    if set(contents) != {b"remotewritestore"}:
        return f"the mapping and the file have {contents}"
    return None


run_scenario(check_cluster, nodes=5)
