# Bug: K182
"""A lock holder had a file open when it took its lock, and has closed it. After the loss of that
lock, the stores of an unrelated process without any lock are discarded.

With --control, the holder closes the file before it takes the lock.
"""

import fcntl
import mmap
import multiprocessing
import os
import signal

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def run_holder(mount, connection):
    connection.recv()
    descriptor = os.open(f"{mount}/data", os.O_RDWR)
    if IS_CONTROL:
        os.close(descriptor)
    fcntl.flock(os.open(f"{mount}/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    if not IS_CONTROL:
        os.close(descriptor)
    connection.send("locked")
    signal.pause()


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    for name in ["data", "other"]:
        write_file(f"{first_mount}/{name}", b"." * 4096)
    connection, holder_connection = multiprocessing.Pipe()
    if os.fork() == 0:
        run_holder(first_mount, holder_connection)
    # Another process's O_RDWR descriptor makes the mount scan the holder.
    if os.fork() == 0:
        os.open(f"{first_mount}/other", os.O_RDWR)
        connection.send("opened")
        signal.pause()
    assert connection.recv() == "locked"
    cluster.network.isolate_mount("mount-0")
    fcntl.flock(descriptor := os.open(f"{second_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    os.close(descriptor)
    cluster.network.remove_partitions()

    def store_bytes():
        mapping = mmap.mmap(os.open(f"{first_mount}/data", os.O_RDWR), 0)
        mapping[:3] = b"new"
        connection.send(get_outcome(mapping.flush))

    multiprocessing.Process(target=store_bytes).start()
    outcome, actual = holder_connection.recv(), read_file(f"{second_mount}/data")[:3]
    if (outcome, actual) != ("ok", b"new"):
        return f"msync of a process without a lock returned {outcome}, and the file has {actual}"


run_scenario(check_cluster, nodes=5, has_network_faults=True, timeout=180)
