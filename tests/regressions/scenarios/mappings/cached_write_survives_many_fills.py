# Bug: K570
"""A cached write waits for its lease, while its page is dropped and filled again. The mount then
fills 1,500 other pages of the file, which makes it try to forget its records of fills.

With --control, it fills 100.
"""

import ctypes
import mmap
import os
import signal

from harness.calls import Call
from harness.cluster import Cluster
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

PAGE_BYTES, FILL_COUNT = 4096, 100 if IS_CONTROL else 1500
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7


def check_file(cluster: Cluster, has_store: bool) -> str | None:
    path, remote_path = (f"{mount}/file-{has_store}" for mount in cluster.mounts)
    write_file(path, b"." * PAGE_BYTES * 4096)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping.madvise(mmap.MADV_RANDOM)
    remote_mapping = mmap.mmap(os.open(remote_path, os.O_RDWR), 0)
    assert mapping[:1] == b"."
    remote_mapping[:6] = b"remote"
    remote_mapping.flush()
    cluster.send_signal("mount-1", signal.SIGSTOP)
    write = Call(os.pwrite, descriptor, b"write", 6)
    assert write.wait_for_outcome(0.5) == "pending"
    os.open(path, os.O_RDONLY)
    assert mapping[:6] == b"remote"
    for index in range(FILL_COUNT):
        assert mapping[(200 + 2 * index) * PAGE_BYTES] == ord(".")
    assert write.wait_for_outcome(0) == "pending"
    if has_store:
        mapping[11:16] = b"store"
        whole_file = ctypes.c_long(0), ctypes.c_long(0)
        assert LIBC.sync_file_range(descriptor, *whole_file, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0
    cluster.send_signal("mount-1", signal.SIGCONT)
    assert write.wait_for_outcome(60) == "ok"
    os.fsync(descriptor)
    contents = mapping[:16], read_file(remote_path)[:16]
    if set(contents) != {b"remotewritestore" if has_store else b"remotewrite....."}:
        return f"with has_store={has_store}, the mapping and the file have {contents}"
    return None


def check_cluster(cluster: Cluster) -> list[str]:
    return [text for has_store in (False, True) if (text := check_file(cluster, has_store))]


run_scenario(check_cluster, nodes=5)
