# Bug: K320
"""A truncation commits after its caller was killed. While the file is mapped, even a new mapping
on that mount has the removed bytes. With --control, no caller is killed.

Each round pauses all nodes but one, so that in one of them the leader logs the truncation.
"""

import mmap
import multiprocessing
import os
import signal
import time

from harness.files import write_file
from harness.scenario import IS_CONTROL, run_scenario

FILE_BYTES = 8192


def signal_nodes(cluster, number, running_node):
    for node in set(range(5)) - {running_node}:
        cluster.send_signal(f"node-{node}", number)


def count_zeros(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), FILE_BYTES) as mapping:
        return mapping[:].count(0)


def check_truncation(cluster, running_node):
    paths = [f"{mount}/file" for mount in cluster.mounts]
    write_file(paths[0], b"A" * FILE_BYTES)
    with open(paths[0], "r+b") as file, mmap.mmap(file.fileno(), FILE_BYTES) as mapping:
        assert mapping[:] == b"A" * FILE_BYTES
        os.fstat(file.fileno())
        signal_nodes(cluster, signal.SIGSTOP, running_node)
        process = multiprocessing.Process(target=os.ftruncate, args=[file.fileno(), 0])
        process.start()
        time.sleep(0.5)
        if not IS_CONTROL:
            process.kill()
        process.join(3)
        signal_nodes(cluster, signal.SIGCONT, running_node)
        process.join()
        time.sleep(2)
        os.truncate(paths[1], FILE_BYTES)
        actual, expected = map(count_zeros, paths)
    if actual != expected:
        return f"with running_node={running_node}, zero_count={actual}, expected {expected}"


def check_cluster(cluster):
    violations = [check_truncation(cluster, node) for node in range(5)]
    return list(filter(None, violations))


run_scenario(check_cluster, nodes=5)
