# Possible violation: ^\d+ calls of \('\w+', 'ESTALE'\)$
# Bug: K194
"""`stat` of a name that always exists fails with ESTALE, while its directory is moved between
parents.

Both mounts exchange two directories. One also has them open, lists and stats them, and moves an
unrelated file between other directories. In the control, it renames nothing.
"""

import collections
import ctypes
import multiprocessing
import os
import random
import time

from harness.calls import get_outcome
from harness.libc import LIBC
from harness.scenario import IS_CONTROL, run_scenario

AT_FDCWD, RENAME_EXCHANGE = -100, 2
DURATION = 30
NAMES = ["first/directory", "second/directory"]


def exchange_directories(root):
    paths = [f"{root}/{name}".encode() for name in NAMES]
    if LIBC.renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), "renameat2")
    time.sleep(random.random() * 0.02)


def move_file(root):
    os.rename(f"{root}/third/file", f"{root}/fourth/file")
    time.sleep(random.random() * 0.01)
    os.rename(f"{root}/fourth/file", f"{root}/third/file")
    time.sleep(random.random() * 0.01)


def list_directory(root):
    os.listdir(f"{root}/{random.choice(NAMES)}")


def stat_directory(root):
    os.stat(f"{root}/{random.choice(NAMES)}")


def repeat_call(function, root):
    deadline, counts = time.monotonic() + DURATION, collections.Counter()
    while time.monotonic() < deadline:
        counts[function.__name__, get_outcome(function, root)] += 1
    return counts


def check_cluster(cluster):
    first_mount, second_mount = cluster.mounts
    for name in [*NAMES, "third", "fourth"]:
        os.makedirs(f"{first_mount}/{name}")
    os.mknod(f"{first_mount}/third/file")
    calls = [(exchange_directories, first_mount)]
    calls += [(list_directory, second_mount), (stat_directory, second_mount)] * 3
    if not IS_CONTROL:
        calls += [(exchange_directories, second_mount), (move_file, second_mount)]
    for name in NAMES:
        os.open(f"{second_mount}/{name}", os.O_RDONLY)
    with multiprocessing.Pool(len(calls)) as pool:
        counts = sum(pool.starmap(repeat_call, calls, 1), collections.Counter())
    print(dict(counts))
    return [f"{count} calls of {key}" for key, count in counts.items() if key[1] != "ok"]


run_scenario(check_cluster, nodes=5)
