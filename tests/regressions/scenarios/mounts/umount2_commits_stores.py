# Possible violation: ^umount2 has succeeded, and the file starts with b'old'
# Bug: K402
"""Stores to a closed mapping are lost if the mount dies after `umount2` has succeeded.

The nodes are paused from the store on. The control calls `msync` instead.
"""

import ctypes
import mmap
import os
import signal

from harness.calls import call_with_timeout
from harness.files import read_file, write_file
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

MS_SYNC = 4


def signal_nodes(cluster, number: int) -> None:
    for node in cluster.nodes:
        cluster.send_signal(f"node-{node}", number)


def check_cluster(cluster) -> str | None:
    path, other_path = (f"{mount}/file" for mount in cluster.mounts)
    write_file(path, b"old".ljust(mmap.PAGESIZE))
    descriptor, protection = os.open(path, os.O_RDWR), mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, mmap.PAGESIZE, protection, mmap.MAP_SHARED, descriptor, 0)
    os.close(descriptor)
    ctypes.memmove(address, b"new", 3)
    if IS_CONTROL:
        assert LIBC.msync(ctypes.c_void_p(address), mmap.PAGESIZE, MS_SYNC) == 0
    signal_nodes(cluster, signal.SIGSTOP)
    assert call_with_timeout(LIBC.munmap, address, mmap.PAGESIZE) == 0
    is_unmounted = call_with_timeout(LIBC.umount2, cluster.mounts[0].encode(), 0) == 0
    cluster.kill_process("mount-0")
    signal_nodes(cluster, signal.SIGCONT)
    if is_unmounted and (actual := read_file(other_path)[:3]) != b"new":
        return f"umount2 has succeeded, and the file starts with {actual}, expected b'new'"
    return None


run_scenario(check_cluster, nodes=5)
