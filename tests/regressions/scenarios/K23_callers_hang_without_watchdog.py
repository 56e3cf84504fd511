# Expected: failure in some runs
"""Callers end when a mount and its watchdog are killed together, as with their whole cgroup."""

import fcntl
import itertools
import mmap
import multiprocessing
import os
import signal
import time

from harness.calls import wait_until
from harness.commands import run_command
from harness.files import MIB, write_file
from harness.libc import LIBC, MNT_DETACH, MNT_FORCE
from harness.scenario import run_scenario


def store_and_lock(path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    for index in itertools.count():
        mapping[::4096] = bytes([index % 256]) * (len(mapping) // 4096)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)


def check_kills(cluster):
    for round_index in range(12):
        paths = [f"{mount}/{round_index}" for mount in cluster.mounts]
        write_file(paths[0], bytes(MIB))
        callers = [
            multiprocessing.Process(target=store_and_lock, args=(path,)) for path in paths * 3
        ]
        for caller in callers:
            caller.start()
        time.sleep(1)
        pid = cluster.get_pid("mount-0")
        for killed_pid in [*run_command("pgrep", "--parent", pid)[1].split(), pid]:
            os.kill(int(killed_pid), signal.SIGKILL)
        for caller in callers:
            caller.kill()
        if not wait_until(lambda: not multiprocessing.active_children(), 45):
            return f"in round {round_index}, killed callers still exist after 45 s"
        LIBC.umount2(cluster.mounts[0].encode(), MNT_FORCE | MNT_DETACH)
        cluster.start_mount()


run_scenario(check_kills, nodes=5)
