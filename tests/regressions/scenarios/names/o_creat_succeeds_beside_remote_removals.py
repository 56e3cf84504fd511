# Bug: K73
"""open(O_CREAT) of a group-writable file fails with ESTALE while a user on another mount creates
and removes it.
"""

import collections
import multiprocessing
import os
import time

from harness.calls import get_outcome
from harness.scenario import IS_CONTROL, run_scenario

TEAM_GID = 2000
FILE_MODE = 0o666 if IS_CONTROL else 0o664
DURATION_SECONDS = 30


def test_concurrent_creates(cluster):
    os.mkdir(f"{cluster.mounts[0]}/team")
    os.chmod(f"{cluster.mounts[0]}/team", 0o777)
    deadline, queue = time.monotonic() + DURATION_SECONDS, multiprocessing.SimpleQueue()

    def create_and_remove(uid, path):
        os.setgid(TEAM_GID)
        os.setuid(uid)
        os.umask(0)
        results = collections.Counter()
        while time.monotonic() < deadline:
            results[
                get_outcome(lambda: os.close(os.open(path, os.O_RDWR | os.O_CREAT, FILE_MODE)))
            ] += 1
            get_outcome(os.unlink, path)
        queue.put(results)

    for index, mount in enumerate(cluster.mounts):
        multiprocessing.Process(
            target=create_and_remove, args=(1000 + index, f"{mount}/team/cache.lock")
        ).start()
    results = sum((queue.get() for _ in cluster.mounts), collections.Counter())
    print(dict(results))
    if set(results) != {"ok"}:
        return f"open(O_CREAT) returned {dict(results)}"


run_scenario(test_concurrent_creates, nodes=6, mounts=4)
