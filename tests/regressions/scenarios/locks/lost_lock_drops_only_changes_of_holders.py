# Bug: K147
"""Of the changes that are buffered or mapped during a partition, only those of lock holders fail.

One holder is killed, and one closes its lock before its msync. A further process has opened the
lock file without a lock. In the control, nobody takes a lock, and each change must commit.
"""

import fcntl
import mmap
import multiprocessing
import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.scenario import IS_CONTROL, run_scenario

NAMES = ["killed", "mapped", "cached", "unlocked"]


def change_file(mount, name, barrier):
    lock = os.open(f"{mount}/lock", os.O_RDWR)
    if name != "unlocked" and not IS_CONTROL:
        fcntl.lockf(lock, fcntl.LOCK_EX, 1, NAMES.index(name))
    is_append = name in ("killed", "unlocked")
    descriptor = os.open(f"{mount}/{name}", os.O_RDWR | os.O_APPEND * is_append)
    if is_append:
        # Without a lease from an earlier append, the next one would wait for the cluster.
        os.ftruncate(descriptor, 0)
        os.write(descriptor, b"old")
        os.fsync(descriptor)
    barrier.wait()
    barrier.wait()
    if is_append:
        os.write(descriptor, b"new")
    barrier.wait()
    if name == "killed":
        time.sleep(600)
    wait_for_file(f"{mount}/connected")
    if name == "mapped":
        read_file(f"{mount}/{name}")
        mapping = mmap.mmap(descriptor, 0)
        mapping[:] = b"new"
        get_outcome(os.close, lock)
        get_outcome(mapping.flush)
    elif name == "cached":
        os.pread(descriptor, 3, 0)
        outcome = get_outcome(os.pwrite, descriptor, b"new", 0)
        assert (os.pread(descriptor, 3, 0) == b"new") == (outcome == "ok")
    else:
        os.write(descriptor, b"er")
        os.fsync(descriptor)


def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.1)


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    for name in [*NAMES, "lock"]:
        write_file(f"{second_mount}/{name}", b"old")
    barrier = multiprocessing.Barrier(len(NAMES) + 1, timeout=60)
    processes = [
        multiprocessing.Process(target=change_file, args=(first_mount, name, barrier))
        for name in NAMES
    ]
    for process in processes:
        process.start()
    barrier.wait()
    cluster.network.isolate_mount("mount-0")
    barrier.wait()
    barrier.wait()
    time.sleep(2)  # The process must have left the barrier.
    processes[0].kill()
    fcntl.lockf(os.open(f"{second_mount}/lock", os.O_RDWR), fcntl.LOCK_EX)
    cluster.network.remove_partitions()
    write_file(f"{first_mount}/connected", b"")
    for process in processes:
        process.join(45)
    problems = [f"{process} has failed" for process in processes[1:] if process.exitcode != 0]
    contents = [b"oldnew", b"new", b"new"] if IS_CONTROL else [b"old"] * 3
    for name, expected in zip(NAMES, [*contents, b"oldnewer"], strict=True):
        # It commits the appends.
        get_outcome(os.stat, f"{first_mount}/{name}")
        if (actual := read_file(f"{second_mount}/{name}")) != expected:
            problems.append(f"{name} has {actual}, expected {expected}")
    return problems


run_scenario(check_cluster, nodes=5, has_network_faults=True)
