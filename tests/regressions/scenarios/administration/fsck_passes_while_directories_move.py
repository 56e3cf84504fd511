# Bug: K132
"""Runs `fsck` up to 25 times while 100 directories move between two parents.

--control moves nothing.
"""

import concurrent.futures
import os
import random
import tempfile
import threading

from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster):
    names = [f"pending/job-{index}/output" for index in range(100)] + [
        f"data/{index}" for index in range(20_000)
    ]
    for name in names:
        os.makedirs(f"{cluster.mounts[0]}/{name}")
    # fsck lists the directories in inode order, so it reads "pending" first and "running" last.
    while os.stat(path := tempfile.mkdtemp(dir=cluster.mounts[0])).st_ino >> 52 != 1:
        pass
    os.rename(path, f"{cluster.mounts[0]}/running")
    is_stopped = threading.Event()

    def move_directory(index):
        source, target = (
            f"{cluster.mounts[0]}/{parent}/job-{index}" for parent in ("pending", "running")
        )
        while not is_stopped.wait(random.uniform(0, 0.1)):
            os.rename(source, target)
            source, target = target, source

    results = concurrent.futures.ThreadPoolExecutor(100).map(
        move_directory, range(0 if IS_CONTROL else 100)
    )
    has_bug = any("inconsistent: " in cluster.log_admin("fsck")[1] for _ in range(25))
    is_stopped.set()
    list(results)
    cluster.check_admin("fsck")
    if has_bug:
        return "fsck reported a false inconsistency"


run_scenario(check_cluster, mounts=1, nodes=5, shards=2, timeout=1200)
