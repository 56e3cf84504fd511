# Bug: K145
"""A worker that has inherited a mapping and lost its own lock replaces the next holder's fsynced
bytes, if its parent has filled the pages.

With --control, the worker fills them.
"""

import fcntl
import mmap
import multiprocessing
import os

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

SIZE_BYTES = 8192


def run_worker(lock_path, mapping, connection):
    fcntl.flock(os.open(lock_path, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    connection.send("locked")
    mapping[:] = connection.recv()
    connection.send(get_outcome(mapping.flush))


def check_cluster(cluster):
    (first_mount, second_mount), context = cluster.mounts, multiprocessing.get_context("fork")
    write_file(f"{first_mount}/array", bytes(SIZE_BYTES))
    mapping = mmap.mmap(os.open(f"{first_mount}/array", os.O_RDWR), 0)
    connection, worker_connection = context.Pipe()
    arguments = f"{first_mount}/lock", mapping, worker_connection
    context.Process(target=run_worker, args=arguments).start()
    assert connection.recv() == "locked"
    cluster.network.isolate_mount("mount-0")
    fcntl.flock(os.open(f"{second_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    write_file(f"{second_mount}/array", b"B" * SIZE_BYTES, flags=0)
    cluster.network.remove_partitions()
    os.close(os.open(f"{first_mount}/array", os.O_RDONLY))
    assert IS_CONTROL or mapping[:] == b"B" * SIZE_BYTES
    connection.send(b"A" * SIZE_BYTES)
    outcome = connection.recv()
    if lost_bytes := SIZE_BYTES - read_file(f"{second_mount}/array").count(b"B"):
        return f"the former holder's msync returned {outcome}, and replaced {lost_bytes} bytes"


run_scenario(check_cluster, nodes=5, has_network_faults=True)
