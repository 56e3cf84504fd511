# Bug: K182
"""A daemon that has lost its lock replaces the next holder's fsynced bytes through a mapping.

Its parent mapped and read the file, forked it, and exited before the daemon took the lock.
In the control, the parent keeps running.
"""

import fcntl
import mmap
import multiprocessing
import os

from harness.calls import get_outcome, wait_until
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def run_daemon(mount, connection):
    mapping = mmap.mmap(os.open(f"{mount}/data", os.O_RDWR), 4096)
    assert mapping[:3] == b"..."
    parent_pid = os.getpid()
    if os.fork():
        if IS_CONTROL:
            os.wait()
        return
    wait_until(lambda: IS_CONTROL or os.getppid() != parent_pid, 10)
    fcntl.flock(os.open(f"{mount}/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    connection.send("locked")
    connection.recv()
    # The open and the read refresh the cached page.
    read_file(f"{mount}/data")
    mapping[:3] = b"old"
    connection.send(get_outcome(mapping.flush))


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    write_file(f"{first_mount}/data", b"." * 4096)
    connection, daemon_connection = multiprocessing.Pipe()
    if os.fork() == 0:
        run_daemon(first_mount, daemon_connection)
        os._exit(0)
    assert connection.recv() == "locked"
    cluster.network.isolate_mount("mount-0")
    fcntl.flock(os.open(f"{second_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    write_file(f"{second_mount}/data", b"new", flags=0)
    cluster.network.remove_partitions()
    connection.send("continue")
    outcome = connection.recv()
    print(f"msync: {outcome}")
    if (actual := read_file(f"{second_mount}/data")[:3]) != b"new":
        return f"the former holder's msync returned {outcome}, and the file has {actual}"


run_scenario(check_cluster, nodes=5, has_network_faults=True, timeout=120)
