# Bug: K192
"""An append whose commit is in flight at the start of a partition commits after the next holder's.

A lock file protects logs on other shards. The sessions of a mount expire at different times on
those shards, and the partition ends after the lock's. In the control, it ends after the last one.
"""

import concurrent.futures
import fcntl
import multiprocessing
import os
import time

from harness.calls import get_outcome, start_thread
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario
from harness.shards import create_shard_directories

SHARD_COUNT = 6


def append_records(path, holder_name, barrier):
    """Append the next sequence number. With a `barrier`, append two more, each after a wait."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    first_sequence = len(read_file(path).splitlines())
    for index in range(3 if barrier else 1):
        if index:
            barrier.wait()
            barrier.wait()
        os.write(descriptor, f"{first_sequence + index} {holder_name}\n".encode())
        os.fsync(descriptor)


def run_holder(mount, lock_name, log_names, holder_name, barrier=None):
    fcntl.flock(os.open(f"{mount}/{lock_name}", os.O_RDWR), fcntl.LOCK_EX)
    futures = [
        start_thread(get_outcome, append_records, f"{mount}/{name}", holder_name, barrier)
        for name in log_names
    ]
    return [future.result() for future in futures]


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    directories = list(create_shard_directories(second_mount, SHARD_COUNT).values())
    lock_name = f"{directories[0]}/lock"
    log_names = [f"{directory}/log" for directory in directories[1:]]
    for name in [lock_name, *log_names, *(f"{directory}/marker" for directory in directories)]:
        write_file(f"{second_mount}/{name}", b"")
    barrier = multiprocessing.Barrier(len(log_names) + 1, timeout=60)
    arguments = first_mount, lock_name, log_names, "first", barrier
    (process := multiprocessing.Process(target=run_holder, args=arguments)).start()
    barrier.wait()
    # A change of its open files makes a mount send a keep-alive, which otherwise takes 3 s.
    write_file(f"{first_mount}/{directories[0]}/marker", b"")
    deadline = time.monotonic() + 1.8
    while time.monotonic() < deadline:
        for directory in directories[1:]:
            write_file(f"{first_mount}/{directory}/marker", b"")
    barrier.wait()
    barrier.wait()
    # The stall lets the partition begin between the writes to the drives and their commits.
    faults = [(node, 0, "stall:900") for node in cluster.nodes]
    list(
        concurrent.futures.ThreadPoolExecutor().map(lambda row: cluster.inject_fault(*row), faults)
    )
    barrier.wait()
    time.sleep(0.1)
    cluster.network.isolate_mount("mount-0")
    successor = start_thread(run_holder, second_mount, lock_name, log_names, "second")
    # Other writers keep the segments open. An idle one is sealed, and then takes no commit.
    while not concurrent.futures.wait([successor], 2).done:
        for directory in directories[1:]:
            write_file(f"{second_mount}/{directory}/marker", b"x")
    assert set(successor.result()) == {"ok"}
    time.sleep(15 * IS_CONTROL)
    cluster.network.remove_partitions()
    process.join(45)
    problems = []
    for name in log_names:
        records = read_file(f"{second_mount}/{name}").decode().splitlines()
        if len({record.split()[0] for record in records}) < len(records):
            problems.append(f"{name} ends with {records[-2:]}")
    return problems


run_scenario(check_cluster, nodes=5, drives_per_node=1, shards=SHARD_COUNT, has_network_faults=True)
