# Bug: K711
"""A former lock holder's refused `pwrite` must not replace the next holder's synced bytes.

The holder loses its lock while its mount is paused, and then writes through an `O_WRONLY`
descriptor. An unrelated process on its mount has just stored to another byte of that page. In the
control, that process only loads the byte.

With `--socket`, the holder stores instead, through a descriptor that it has received from that
process after it took the lock. That control opens the file by its path.
"""

import fcntl
import mmap
import multiprocessing
import os
import signal
import socket
import sys
import time

from harness.calls import get_outcome, wait_until
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

IS_SOCKET_USED, COUNTER_OFFSET = "--socket" in sys.argv, 2000


def run_unrelated_process(mount, descriptor_socket):
    descriptor = os.open(f"{mount}/data", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    socket.send_fds(descriptor_socket, [b"."], [descriptor] if IS_SOCKET_USED else [])
    yield mapping[COUNTER_OFFSET]
    os.close(os.open(f"{mount}/data", os.O_RDONLY))
    if not (IS_CONTROL or IS_SOCKET_USED):
        mapping[COUNTER_OFFSET] = 1
    yield mapping[:3]
    yield get_outcome(mapping.flush)


def run_holder(mount, descriptor_socket):
    lock = os.open(f"{mount}/lock", os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX)
    if not IS_SOCKET_USED:
        descriptor = os.open(f"{mount}/data", os.O_WRONLY)
    elif IS_CONTROL:
        descriptor = os.open(f"{mount}/data", os.O_RDWR)
    else:
        (descriptor,) = socket.recv_fds(descriptor_socket, 1, 1)[1]
    mapping = mmap.mmap(descriptor, 0) if IS_SOCKET_USED else None
    yield
    yield wait_until(lambda: get_outcome(os.fsync, lock) == "EIO", 60)
    if IS_SOCKET_USED:
        mapping[:3] = b"old"
        yield get_outcome(mapping.flush)
    else:
        yield get_outcome(os.pwrite, descriptor, b"old", 0)


def start_steps(steps):
    """Return a function that runs the generator `steps` in a child, up to its next result."""
    connection, child_connection = multiprocessing.Pipe()
    if os.fork() == 0:
        while child_connection.recv():
            child_connection.send(next(steps))

    def run_step():
        connection.send(True)
        return connection.recv()

    return run_step


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    write_file(f"{other_mount}/lock", b"")
    write_file(f"{other_mount}/data", b"." * mmap.PAGESIZE)
    sender, receiver = socket.socketpair()
    run_unrelated_step = start_steps(run_unrelated_process(mount, sender))
    run_holder_step = start_steps(run_holder(mount, receiver))
    run_unrelated_step()
    run_holder_step()

    cluster.send_signal("mount-0", signal.SIGSTOP)
    fcntl.flock(os.open(f"{other_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    write_file(f"{other_mount}/data", b"new", flags=0)
    cluster.send_signal("mount-0", signal.SIGCONT)
    assert run_holder_step()
    time.sleep(2)
    assert run_unrelated_step() == b"new"
    holder_outcome = run_holder_step()
    unrelated_outcome = run_unrelated_step()
    if (actual := read_file(f"{other_mount}/data")[:3]) != b"new":
        return (
            f"the former holder's change gave {holder_outcome}, the unrelated msync gave "
            f"{unrelated_outcome}, and the file starts with {actual}, expected b'new'"
        )
    return None


run_scenario(check_cluster, nodes=5, shards=1)
