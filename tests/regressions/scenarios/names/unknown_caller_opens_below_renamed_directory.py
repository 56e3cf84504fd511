# Bug: K109
"""On a mount in its own pid namespace, opens below a directory that another mount has renamed fail
with ESTALE.
"""

import collections
import multiprocessing
import os
import time

from harness.calls import get_outcome
from harness.files import read_file, write_file
from harness.pid_namespace import start_isolated_mount
from harness.scenario import run_scenario

DURATION_SECONDS = 15


def test_two_paths(cluster):
    root, other_root = start_isolated_mount(cluster), cluster.mounts[0]
    os.makedirs(f"{other_root}/incoming/train/part0")
    write_file(f"{other_root}/incoming/train/part0/index", b"x")
    os.chdir(f"{root}/incoming")
    os.rename(f"{other_root}/incoming", f"{other_root}/dataset")
    time.sleep(2)
    deadline, queue = time.monotonic() + DURATION_SECONDS, multiprocessing.SimpleQueue()

    def read_repeatedly(path):
        results = collections.Counter()
        while time.monotonic() < deadline:
            results[get_outcome(read_file, path)] += 1
        queue.put(results)

    paths = ["train/part0/index", f"{root}/dataset/train/part0/index"] * 2
    for path in paths:
        multiprocessing.Process(target=read_repeatedly, args=(path,)).start()
    os.chdir("/")
    results = sum((queue.get() for _ in paths), collections.Counter())
    print(dict(results))
    if set(results) != {"ok"}:
        return f"reads of an unchanged file returned {dict(results)}"


run_scenario(test_two_paths, nodes=6, mounts=1)
