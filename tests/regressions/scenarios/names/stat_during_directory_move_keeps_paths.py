# Possible violation: 'incomplete file published': 0, 'getcwd failed': \d+\}$
# Bug: K105
"""A stat during a directory's move, on the same mount, breaks getcwd and makes a later rename
publish an empty file.
"""

import collections
import multiprocessing
import os

from harness.calls import get_outcome
from harness.files import read_file
from harness.scenario import IS_CONTROL, run_scenario

ROUND_COUNT = 200
DATA = b"w" * 5000


def test_polled_rename(cluster):
    root, other_root = cluster.mounts
    round_index, failures = multiprocessing.RawValue("i", 0), collections.Counter()

    def poll_directory():
        while round_index.value >= 0:
            os.path.exists(f"{root}/staging/{'unrelated' if IS_CONTROL else round_index.value}")

    os.makedirs(f"{root}/staging/unrelated")
    pollers = [multiprocessing.Process(target=poll_directory) for _ in range(2)]
    try:
        for poller in pollers:
            poller.start()
        for index in range(ROUND_COUNT):
            os.mkdir(f"{root}/temporary")
            os.mkdir(f"{root}/staging/{index}")
            os.chdir(f"{root}/staging/{index}")
            with open("shard", "wb", buffering=0) as file:
                round_index.value = index
                os.rename(f"{root}/staging/{index}", f"{root}/temporary/rank0")
                file.write(DATA)
                os.rename(f"{root}/temporary", f"{root}/final{index}")
                failures["incomplete file published"] += (
                    read_file(f"{other_root}/final{index}/rank0/shard") != DATA
                )
            os.stat(f"{root}/final{index}/rank0")
            failures["getcwd failed"] += get_outcome(os.getcwd) != "ok"
    finally:
        round_index.value = -1
        os.chdir("/")
    if any(failures.values()):
        return f"in {ROUND_COUNT} rounds: {dict(failures)}"


run_scenario(test_polled_rename, nodes=6)
