# Bug: K182
"""Former lock holders replace the next holder's fsynced bytes through a file that a running process
has opened and read, which is not their parent. One has inherited only a descriptor, and the other
only a read-only mapping. The stores of a process without a lock must still succeed.
"""

import ctypes
import fcntl
import mmap
import multiprocessing
import os
import select
import signal

from harness.calls import get_outcome, wait_until
from harness.capabilities import is_ptrace_capability_dropped
from harness.files import read_file, write_file
from harness.scenario import run_scenario

LIBC, PAGE_BYTES = ctypes.CDLL(None), ctypes.c_size_t(4096)
LIBC.mmap.restype = ctypes.c_void_p
KINDS, READ_WRITE = ["descriptor", "mapping"], mmap.PROT_READ | mmap.PROT_WRITE


def map_file(descriptor, protection):
    address = LIBC.mmap(None, PAGE_BYTES, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    return ctypes.c_void_p(address)


def run_opener(mount, kind, connection):
    descriptor = os.open(f"{mount}/{kind}", os.O_RDWR)
    assert os.pread(descriptor, 3, 0) == b"..."
    if kind == "mapping":
        address = map_file(descriptor, mmap.PROT_READ)
        os.close(descriptor)
    if os.fork():
        return
    parent_pid = os.getpid()
    if os.fork():
        os._exit(0)
    wait_until(lambda: os.getppid() != parent_pid, 10)
    fcntl.flock(os.open(f"{mount}/{kind}.lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    connection.send(os.getpid())
    connection.recv()
    if kind == "descriptor":
        address = map_file(descriptor, mmap.PROT_READ)
    assert LIBC.mprotect(address, PAGE_BYTES, READ_WRITE) == 0
    ctypes.memmove(address, b"old", 3)
    connection.send(LIBC.msync(address, PAGE_BYTES, 4))
    os._exit(0)


def check_cluster(cluster):
    (first_mount, second_mount), connections, process_descriptors = cluster.mounts, [], []
    for kind in KINDS:
        write_file(f"{first_mount}/{kind}", b"." * 4096)
        connection, daemon_connection = multiprocessing.Pipe()
        if os.fork() == 0:
            run_opener(first_mount, kind, daemon_connection)
            signal.pause()
        process_descriptors.append(os.pidfd_open(connection.recv()))
        connections.append(connection)
    write_file(f"{first_mount}/unrelated", b"." * 4096)
    unrelated_mapping = mmap.mmap(os.open(f"{first_mount}/unrelated", os.O_RDWR), 0)
    cluster.network.isolate_mount("mount-0")
    for kind in KINDS:
        fcntl.flock(os.open(f"{second_mount}/{kind}.lock", os.O_RDWR), fcntl.LOCK_EX)
        write_file(f"{second_mount}/{kind}", b"new", flags=0)
    cluster.network.remove_partitions()
    violations = []
    for kind, connection in zip(KINDS, connections, strict=True):
        # This process fills the page, so that the daemon needs no request.
        read_file(f"{first_mount}/{kind}")
        connection.send("continue")
        result = connection.recv()
        if (actual := read_file(f"{second_mount}/{kind}")[:3]) != b"new":
            violations.append(f"msync of the {kind} returned {result}, and the file has {actual}")
    # Such a mount must take this process for a holder, until the exits of the real ones have ended.
    if is_ptrace_capability_dropped():
        for descriptor in process_descriptors:
            assert select.select([descriptor], [], [], 60)[0]
    unrelated_mapping[:3] = b"new"
    if (outcome := get_outcome(unrelated_mapping.flush)) != "ok":
        violations.append(f"msync of a process without a lock returned {outcome}")
    return violations


run_scenario(check_cluster, nodes=5, has_network_faults=True, timeout=180)
