# Bug: K712
"""A holder's buffered store is dropped with its lock, also through a descriptor from a socket.

The mount is cut off before the store, which it writes back while the lock is valid. The control
opens the file by its path.
"""

import fcntl
import mmap
import multiprocessing
import os
import socket
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario


def send_descriptor(path: str, sender: socket.socket) -> None:
    mapping = mmap.mmap(descriptor := os.open(path, os.O_RDWR), 0)
    socket.send_fds(sender, [mapping[:1]], [descriptor])
    time.sleep(300)


def run_holder(mount: str, receiver: socket.socket, connection) -> None:
    fcntl.flock(os.open(f"{mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    connection.send("locked")
    (descriptor,) = socket.recv_fds(receiver, 1, 1)[1]
    mapping = mmap.mmap(os.open(f"{mount}/data", os.O_RDWR) if IS_CONTROL else descriptor, 0)
    connection.send(mapping[:3])
    connection.recv()
    mapping[:3] = b"old"
    connection.send(get_outcome(mapping.flush))
    time.sleep(300)


def check_cluster(cluster) -> str | None:
    mount, other_mount = cluster.mounts
    write_file(f"{other_mount}/lock", b"")
    write_file(f"{other_mount}/data", b"." * mmap.PAGESIZE)
    sender, receiver = socket.socketpair()
    connection, holder_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=run_holder, args=(mount, receiver, holder_connection)).start()
    assert connection.recv() == "locked"
    multiprocessing.Process(target=send_descriptor, args=(f"{mount}/data", sender)).start()
    assert connection.recv() == b"..."
    cluster.network.isolate_mount("mount-0")
    connection.send("store")
    fcntl.flock(os.open(f"{other_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    cluster.network.remove_partitions()
    outcome = connection.recv()
    if (actual := read_file(f"{other_mount}/data")[:3]) != b"...":
        return f"the file starts with {actual} after the loss of the lock, and msync gave {outcome}"
    return None


run_scenario(check_cluster, nodes=5, shards=1, has_network_faults=True)
